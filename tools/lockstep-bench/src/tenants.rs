//! The tenant tokens of the storefront mix and of the price lists.

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use reqwest::Method;
use ring::hmac;
use serde_json::{Value, json};

use crate::target::{Target, fetch_json};
use crate::workload::CHANNEL_COUNT;

/// Returns for each channel a token that hides it.
pub async fn create_tenant_tokens(target: &Target) -> Result<Vec<String>> {
    let rules =
        (0..CHANNEL_COUNT).map(|channel| json!({"filter": format!("channel != {channel}")}));
    sign_tokens(target, rules).await
}

/// Returns for each price list a token that applies it.
pub async fn create_shop_tokens(target: &Target, list_count: u64) -> Result<Vec<String>> {
    sign_tokens(target, (0..list_count).map(|list| json!({"priceLists": [list]}))).await
}

/// Creates a search key, and signs with it a token for each of `rules`.
async fn sign_tokens(target: &Target, rules: impl Iterator<Item = Value>) -> Result<Vec<String>> {
    let body = json!({"actions": ["search"], "indexes": ["*"], "expiresAt": null});
    let key = fetch_json(target.build_request(0, Method::POST, "/keys").json(&body));
    let key = key.await.context("cannot create a key for tenant tokens")?;
    let secret = key["key"].as_str().context("the key has no value")?;
    let signing_key = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
    let sign_token = |rule: Value| {
        let rules = json!({"*": rule});
        let message =
            [json!({"alg": "HS256"}), json!({"apiKeyUid": key["uid"], "searchRules": rules})]
                .map(|part| URL_SAFE_NO_PAD.encode(part.to_string()))
                .join(".");
        let signature = hmac::sign(&signing_key, message.as_bytes());
        format!("{message}.{}", URL_SAFE_NO_PAD.encode(signature))
    };
    Ok(rules.map(sign_token).collect())
}
