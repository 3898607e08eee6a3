//! Tenant tokens: JSON Web Tokens, signed with an API key, that restrict searches.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use lockstep_tasks::matches_index_pattern;
use lockstep_types::{ApiError, ErrorCode, TimestampMicros};
use ring::hmac;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::build_invalid_key_error;
use super::keyring::{DerivedKey, Keyring};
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
#[serde(deny_unknown_fields)]
pub(super) struct SearchRule {
    filter: Option<Value>,
}

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "`searchRules` must list index patterns or map them to `{\"filter\": ...}`"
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

    /// Returns the filter of the most specific rule: an exact name, or else the longest prefix.
    pub(super) fn get_filter(&self, index_uid: &str) -> Option<&Value> {
        let Self::RulesByPattern(rules) = self else { return None };
        let (_, rule) = rules
            .iter()
            .filter(|(pattern, _)| matches_index_pattern(pattern, index_uid))
            .max_by_key(|(pattern, _)| (!pattern.ends_with('*'), pattern.len()))?;
        rule.as_ref()?.filter.as_ref()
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

/// Checks the signature and validity period of `token`. Returns its signing key and its rules.
pub(super) fn verify_tenant_token(
    token: &str,
    keyring: &Keyring,
    now: TimestampMicros,
) -> ApiResult<(Arc<DerivedKey>, SearchRules)> {
    let (message, signature) = token.rsplit_once('.').ok_or_else(build_invalid_key_error)?;
    let (header, claims) = message.split_once('.').ok_or_else(build_invalid_key_error)?;
    let algorithm = match decode_segment::<Header>(header)?.alg.as_str() {
        "HS256" => hmac::HMAC_SHA256,
        "HS384" => hmac::HMAC_SHA384,
        "HS512" => hmac::HMAC_SHA512,
        _ => return Err(build_decode_error("`alg` must be `HS256`, `HS384` or `HS512`")),
    };
    let claims: Claims = decode_segment(claims)?;
    let key = keyring
        .find_by_uid(&claims.api_key_uid.to_ascii_lowercase())
        .ok_or_else(build_invalid_key_error)?;
    let signing_key = hmac::Key::new(algorithm, key.value.as_bytes());
    hmac::verify(&signing_key, message.as_bytes(), &decode_base64(signature)?)
        .map_err(|_| build_decode_error("InvalidSignature"))?;

    let now_seconds = (now / 1_000_000) as f64;
    if let Some(expiry) = claims.exp.filter(|expiry| now_seconds > *expiry) {
        return Err(api_error!(
            ErrorCode::InvalidApiKey,
            "Tenant token expired. Was valid up to `{expiry}` and we're now `{now_seconds}`."
        ));
    }
    if let Some(start) = claims.nbf.filter(|start| now_seconds < *start) {
        return Err(api_error!(
            ErrorCode::InvalidApiKey,
            "Tenant token is not valid before `{start}`."
        ));
    }
    Ok((key.clone(), claims.search_rules))
}
