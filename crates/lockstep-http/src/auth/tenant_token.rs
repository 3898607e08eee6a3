//! Tenant tokens: JSON Web Tokens, signed with an API key, that restrict searches.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use lockstep_index::validate_array_names;
use lockstep_search::{ExcludedAttributes, PriceLists};
use lockstep_tasks::matches_index_pattern;
use lockstep_types::{ApiError, ErrorCode, TimestampMicros};
use ring::hmac;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;

use super::build_invalid_key_error;
use crate::response::{ApiResult, api_error};

/// The restrictions of a key or a rule, as [`normalize_claim_name`] returns them. RFC 7519 requires
/// that any other unknown claim is ignored.
const RESTRICTION_NAMES: [&str; 10] = [
    "action",
    "excludeattribute",
    "excludedattribute",
    "expiresat",
    "filter",
    "index",
    "indexe",
    "matchedelement",
    "maxsearchespersecond",
    "pricelist",
];

#[derive(Deserialize)]
struct Header {
    alg: String,
    crit: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Claims {
    api_key_uid: String,
    search_rules: SearchRules,
    exp: Option<f64>,
    nbf: Option<f64>,
    max_searches_per_second: Option<NonZeroU32>,
    aud: Option<IgnoredAny>,
    #[serde(flatten)]
    other_claims: BTreeMap<String, IgnoredAny>,
}

/// Removes the letter case, the separators and a plural `s`.
fn normalize_claim_name(name: &str) -> String {
    name.replace(['_', '-'], "").to_lowercase().trim_end_matches('s').to_owned()
}

impl Claims {
    /// Refuses a restriction that the node would not apply.
    fn check_restrictions(&self) -> ApiResult<()> {
        if self.aud.is_some() {
            return Err(build_decode_error("`aud` names an audience, and this cluster has none"));
        }
        let is_restriction =
            |name: &&String| RESTRICTION_NAMES.contains(&normalize_claim_name(name).as_str());
        if let Some(name) = self.other_claims.keys().find(is_restriction) {
            return Err(build_decode_error(format!(
                "the top-level claim `{name}` restricts nothing. Put index patterns, `filter`, \
                 `excludeAttributes`, `matchedElements` and `priceLists` in `searchRules`, the \
                 expiry in `exp`, and the rate limit in `maxSearchesPerSecond`"
            )));
        }
        for values in self.search_rules.iterate_rules().filter_map(|it| it.price_lists.as_deref()) {
            (PriceLists::from_values(values).and_then(PriceLists::check_not_empty))
                .map_err(|cause| build_decode_error(format!("in `priceLists`: {cause}")))?;
        }
        for names in self.search_rules.iterate_rules().filter_map(|it| it.matched_elements.as_ref())
        {
            validate_array_names(names)
                .map_err(|cause| build_decode_error(format!("in `matchedElements`: {cause}")))?;
        }
        (self.search_rules.iterate_exclusions())
            .try_for_each(ExcludedAttributes::validate_patterns)
            .map_err(|cause| build_decode_error(format!("in `excludeAttributes`: {cause}")))
    }
}

/// Unknown fields are refused: a misspelled `filter` would expose every document.
#[derive(Deserialize, Hash)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub(super) struct SearchRule {
    filter: Option<Value>,
    exclude_attributes: Option<Arc<[String]>>,
    matched_elements: Option<Vec<String>>,
    price_lists: Option<Vec<Value>>,
}

#[derive(Deserialize, Hash)]
#[serde(
    untagged,
    expecting = "`searchRules` must list index patterns or map them to objects with \
                 `filter`, `excludeAttributes`, `matchedElements` and `priceLists`"
)]
pub(super) enum SearchRules {
    Patterns(Vec<String>),
    RulesByPattern(BTreeMap<String, Option<SearchRule>>),
}

impl SearchRules {
    pub(super) fn allows_index(&self, index_uid: &str) -> bool {
        let matches = |pattern: &String| matches_index_pattern(pattern, index_uid);
        match self {
            Self::Patterns(patterns) => patterns.iter().any(matches),
            Self::RulesByPattern(rules) => rules.keys().any(matches),
        }
    }

    fn iterate_matching_rules(
        &self,
        index_uid: &str,
    ) -> impl Iterator<Item = (&String, &Option<SearchRule>)> {
        let rules = match self {
            Self::Patterns(_) => None,
            Self::RulesByPattern(rules) => Some(rules),
        };
        rules.into_iter().flatten().filter(|(pattern, _)| matches_index_pattern(pattern, index_uid))
    }

    /// Returns the most specific pattern, an exact name or else the longest prefix, with its filter.
    /// That pattern determines which other patterns match.
    pub(super) fn find_filter(&self, index_uid: &str) -> Option<(&str, Option<&Value>)> {
        let rules = self.iterate_matching_rules(index_uid);
        let (pattern, rule) = rules.max_by_key(|(pattern, _)| measure_specificity(pattern))?;
        Some((pattern, rule.as_ref().and_then(|rule| rule.filter.as_ref())))
    }

    /// Returns the lists of the most specific rule for `index_uid` that has any.
    pub(super) fn find_price_lists(&self, index_uid: &str) -> PriceLists {
        let rules = self.iterate_matching_rules(index_uid);
        let lists = rules
            .filter_map(|(pattern, rule)| Some((pattern, rule.as_ref()?.price_lists.as_ref()?)));
        let values = lists.max_by_key(|(pattern, _)| measure_specificity(pattern));
        values.map_or_else(PriceLists::default, |(_, values)| {
            PriceLists::from_values(values).expect("a verified token has valid lists")
        })
    }

    /// Returns the `excludeAttributes` of every rule that matches `index_uid`.
    pub(super) fn iterate_index_exclusions(
        &self,
        index_uid: &str,
    ) -> impl Iterator<Item = Arc<[String]>> {
        let rules = self.iterate_matching_rules(index_uid);
        rules.filter_map(|(_, rule)| rule.as_ref()?.exclude_attributes.clone())
    }

    /// Returns the `matchedElements` of every rule that matches `index_uid`.
    pub(super) fn iterate_hidden_arrays(&self, index_uid: &str) -> impl Iterator<Item = &String> {
        let rules = self.iterate_matching_rules(index_uid);
        rules.filter_map(|(_, rule)| rule.as_ref()?.matched_elements.as_ref()).flatten()
    }

    pub(super) fn has_exclusions(&self) -> bool {
        self.iterate_exclusions().next().is_some()
    }

    fn iterate_exclusions(&self) -> impl Iterator<Item = &[String]> {
        self.iterate_rules().filter_map(|rule| rule.exclude_attributes.as_deref())
    }

    fn iterate_rules(&self) -> impl Iterator<Item = &SearchRule> {
        let rules = match self {
            Self::Patterns(_) => None,
            Self::RulesByPattern(rules) => Some(rules.values().flatten()),
        };
        rules.into_iter().flatten()
    }
}

fn measure_specificity(pattern: &str) -> (bool, usize) {
    (!pattern.ends_with('*'), pattern.len())
}

fn build_decode_error(cause: impl std::fmt::Display) -> ApiError {
    api_error!(ErrorCode::InvalidApiKey, "Could not decode tenant token, {cause}.")
}

fn decode_base64(segment: &str) -> ApiResult<Vec<u8>> {
    URL_SAFE_NO_PAD.decode(segment.trim_end_matches('=')).map_err(build_decode_error)
}

fn decode_segment<T: DeserializeOwned>(segment: &str) -> ApiResult<T> {
    serde_json::from_slice(&decode_base64(segment)?).map_err(build_decode_error)
}

/// A decoded token whose signature has not been checked.
pub(super) struct TenantToken<'a> {
    message: &'a str,
    signature: Vec<u8>,
    algorithm: hmac::Algorithm,
    claims: Claims,
}

impl<'a> TenantToken<'a> {
    pub(super) fn decode(text: &'a str) -> ApiResult<Self> {
        let (message, signature) = text.rsplit_once('.').ok_or_else(build_invalid_key_error)?;
        let (header, claims) = message.split_once('.').ok_or_else(build_invalid_key_error)?;
        let header: Header = decode_segment(header)?;
        if header.crit.is_some() {
            return Err(build_decode_error("`crit` requires an extension that is not supported"));
        }
        let algorithm = match header.alg.as_str() {
            "HS256" => hmac::HMAC_SHA256,
            "HS384" => hmac::HMAC_SHA384,
            "HS512" => hmac::HMAC_SHA512,
            _ => return Err(build_decode_error("`alg` must be `HS256`, `HS384` or `HS512`")),
        };
        let claims = decode_segment(claims)?;
        Ok(Self { message, signature: decode_base64(signature)?, algorithm, claims })
    }

    pub(super) fn get_key_uid(&self) -> String {
        self.claims.api_key_uid.to_ascii_lowercase()
    }

    pub(super) fn get_search_rate(&self) -> Option<NonZeroU32> {
        self.claims.max_searches_per_second
    }

    /// Checks that one of `key_values` signed the token, and that it is valid at `now`. Returns its
    /// rules and its expiry.
    pub(super) fn verify(
        self,
        key_values: &[String],
        now: TimestampMicros,
    ) -> ApiResult<(SearchRules, Option<TimestampMicros>)> {
        let is_signer = |value: &String| {
            let signing_key = hmac::Key::new(self.algorithm, value.as_bytes());
            hmac::verify(&signing_key, self.message.as_bytes(), &self.signature).is_ok()
        };
        if !key_values.iter().any(is_signer) {
            return Err(build_decode_error("InvalidSignature"));
        }
        self.claims.check_restrictions()?;
        let Claims { search_rules, exp, nbf, .. } = self.claims;
        let now_seconds = (now / 1_000_000) as f64;
        if let Some(expiry) = exp.filter(|expiry| now_seconds > *expiry) {
            return Err(api_error!(
                ErrorCode::InvalidApiKey,
                "Tenant token expired. Was valid up to `{expiry}` and we're now `{now_seconds}`."
            ));
        }
        if let Some(start) = nbf.filter(|start| now_seconds < *start) {
            return Err(api_error!(
                ErrorCode::InvalidApiKey,
                "Tenant token is not valid before `{start}`."
            ));
        }
        Ok((search_rules, exp.map(|expiry| ((expiry + 1.0) * 1e6) as TimestampMicros)))
    }
}
