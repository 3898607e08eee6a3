//! Tenant tokens: JSON Web Tokens, signed with an API key, that restrict searches.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use lockstep_search::ExcludedAttributes;
use lockstep_tasks::matches_index_pattern;
use lockstep_types::{ApiError, ErrorCode, TimestampMicros};
use ring::hmac;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::build_invalid_key_error;
use crate::response::{ApiResult, api_error};

#[derive(Deserialize)]
struct Header {
    alg: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Claims {
    api_key_uid: String,
    search_rules: SearchRules,
    exp: Option<f64>,
    nbf: Option<f64>,
}

/// Unknown fields are refused: a misspelled `filter` would expose every document.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub(super) struct SearchRule {
    pub filter: Option<Value>,
    pub exclude_attributes: Option<Arc<[String]>>,
}

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "`searchRules` must list index patterns or map them to objects with \
                 `filter` and `excludeAttributes`"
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

    /// Returns the most specific rule: an exact name, or else the longest prefix.
    pub(super) fn find_rule(&self, index_uid: &str) -> Option<&SearchRule> {
        let Self::RulesByPattern(rules) = self else { return None };
        let (_, rule) = rules
            .iter()
            .filter(|(pattern, _)| matches_index_pattern(pattern, index_uid))
            .max_by_key(|(pattern, _)| (!pattern.ends_with('*'), pattern.len()))?;
        rule.as_ref()
    }

    pub(super) fn has_exclusions(&self) -> bool {
        self.iterate_exclusions().next().is_some()
    }

    fn iterate_exclusions(&self) -> impl Iterator<Item = &[String]> {
        let rules = match self {
            Self::Patterns(_) => None,
            Self::RulesByPattern(rules) => Some(rules.values().flatten()),
        };
        rules.into_iter().flatten().filter_map(|rule| rule.exclude_attributes.as_deref())
    }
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
        let algorithm = match decode_segment::<Header>(header)?.alg.as_str() {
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
        (search_rules.iterate_exclusions().try_for_each(ExcludedAttributes::validate_patterns))
            .map_err(|cause| build_decode_error(format!("in `excludeAttributes`: {cause}")))?;
        Ok((search_rules, exp.map(|expiry| ((expiry + 1.0) * 1e6) as TimestampMicros)))
    }
}
