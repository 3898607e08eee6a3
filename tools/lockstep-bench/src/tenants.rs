//! The tenant tokens of the storefront mix.

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use reqwest::Method;
use ring::hmac;
use serde_json::json;

use crate::target::{Target, fetch_json};
use crate::workload::CHANNEL_COUNT;

/// Creates a search key, and returns for each channel a token that hides it.
pub async fn create_tenant_tokens(target: &Target) -> Result<Vec<String>> {
    let body = json!({"actions": ["search"], "indexes": ["*"], "expiresAt": null});
    let key = fetch_json(target.build_request(0, Method::POST, "/keys").json(&body));
    let key = key.await.context("cannot create a key for tenant tokens")?;
    let secret = key["key"].as_str().context("the key has no value")?;
    let signing_key = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
    let sign_token = |channel| {
        let rules = json!({"*": {"filter": format!("channel != {channel}")}});
        let message =
            [json!({"alg": "HS256"}), json!({"apiKeyUid": key["uid"], "searchRules": rules})]
                .map(|part| URL_SAFE_NO_PAD.encode(part.to_string()))
                .join(".");
        let signature = hmac::sign(&signing_key, message.as_bytes());
        format!("{message}.{}", URL_SAFE_NO_PAD.encode(signature))
    };
    Ok((0..CHANNEL_COUNT).map(sign_token).collect())
}
