//! Tenant tokens.

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use lockstep_verify::Method;
use ring::hmac;
use serde_json::{Value, json};

use crate::support::*;

/// Signs with HMAC-SHA256, whatever `algorithm_name` the header states.
pub fn sign_token(key: &Value, algorithm_name: &str, mut claims: Value) -> String {
    claims["apiKeyUid"] = key["uid"].clone();
    let message = [json!({"alg": algorithm_name}), claims]
        .map(|part| URL_SAFE_NO_PAD.encode(part.to_string()))
        .join(".");
    let signing_key = hmac::Key::new(hmac::HMAC_SHA256, key["key"].as_str().unwrap().as_bytes());
    format!("{message}.{}", URL_SAFE_NO_PAD.encode(hmac::sign(&signing_key, message.as_bytes())))
}

#[tokio::test]
async fn token_filter_restricts_every_kind_of_search() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    load_parts(&master).await?;
    let key = create_key(&master, &["*"], &["*"]).await?;
    let claims = json!({"searchRules": {"*": null, "part*": {"filter": "shop = north"}}});
    let tenant = replace_credential(&master, Some(&sign_token(&key, "HS256", claims)))?;

    let body =
        tenant.get_json(&format!("{SEARCH_PATH}?filter=price>40 OR price<10&facets=shop")).await?;
    assert_eq!(collect_field(&body["hits"], "id"), [3]);
    assert_eq!(body["facetDistribution"], json!({"shop": {"north": 1}}));
    let queries = json!([{"indexUid": "parts", "q": "brake"}]);
    for (path, search) in [
        (SEARCH_PATH, json!({"q": "brake"})),
        ("/multi-search", json!({"queries": queries})),
        (
            "/multi-search",
            json!({"queries": queries, "federation": {"facetsByIndex": {"parts": ["shop"]}}}),
        ),
        ("/indexes/parts/facet-search", json!({"facetName": "shop"})),
    ] {
        let body = tenant.send_json(Method::POST, path, &search).await?.into_success()?.to_string();
        assert!(body.contains("north") && !body.contains("south"), "{path}: {body}");
    }
    assert_error(&tenant.get(DOCUMENTS_PATH).await?, 403, "invalid_api_key");

    let key_path = format!("/keys/{}", key["uid"].as_str().unwrap());
    master.send_json(Method::DELETE, &key_path, &json!({})).await?.into_success()?;
    assert_error(&tenant.get(SEARCH_PATH).await?, 403, "invalid_api_key");
    cluster.verify_convergence().await
}

#[tokio::test]
async fn invalid_tokens_are_refused() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    load_parts(&master).await?;
    let key = create_key(&master, &["search"], &["*"]).await?;
    let all_indexes = || json!({"searchRules": ["*"]});
    let valid_token = sign_token(&key, "HS256", all_indexes());
    replace_credential(&master, Some(&valid_token))?.get_json(SEARCH_PATH).await?;
    for token in [
        sign_token(&json!({"uid": key["uid"], "key": "wrong"}), "HS256", all_indexes()),
        sign_token(&key, "none", all_indexes()),
        sign_token(&key, "HS512", all_indexes()),
        sign_token(&key, "HS256", json!({"searchRules": ["*"], "exp": 1})),
        sign_token(&key, "HS256", json!({"searchRules": ["*"], "nbf": 1u64 << 40})),
        sign_token(&key, "HS256", json!({"searchRules": ["other"]})),
        sign_token(&key, "HS256", json!({"searchRules": {"*": {"filters": "shop = north"}}})),
        sign_token(&create_key(&master, &["search"], &["other"]).await?, "HS256", all_indexes()),
        sign_token(&create_key(&master, &["version"], &["*"]).await?, "HS256", all_indexes()),
    ] {
        let response = replace_credential(&master, Some(&token))?.get(SEARCH_PATH).await?;
        assert_error(&response, 403, "invalid_api_key");
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn one_wrong_clock_of_three_does_not_move_expiry() -> Result<()> {
    let (cluster, master) = start_cluster(3, &[]).await?;
    master.run_task(Method::POST, "/indexes/parts/documents", &json!([{"id": 1}])).await?;
    let now = jiff::Timestamp::now();
    let get_time = |offset_hours| now + jiff::SignedDuration::from_hours(offset_hours);
    let create_expiring_key = async |offset_hours| {
        let expiry = get_time(offset_hours).to_string();
        let definition = json!({"actions": ["search"], "indexes": ["*"], "expiresAt": expiry});
        master.send_json(Method::POST, "/keys", &definition).await
    };
    for offset_seconds in [86_400, -86_400] {
        cluster.skew_clock(0, offset_seconds)?;
        // The node may not have sampled the other clocks yet.
        lockstep_verify::wait_until("expiry follows the majority's time", async || {
            anyhow::ensure!(create_expiring_key(-1).await?.status == 400);
            let key = create_expiring_key(1).await?.into_success()?;
            let [valid_token, expired_token] = [1, -1].map(|offset_hours| {
                let expiry = get_time(offset_hours).as_second();
                sign_token(&key, "HS256", json!({"searchRules": ["parts"], "exp": expiry}))
            });
            let key_value = key["key"].as_str().unwrap();
            for (credential, status) in
                [(key_value, 200), (&valid_token, 200), (&expired_token, 403)]
            {
                let client = replace_credential(&master, Some(credential))?;
                anyhow::ensure!(client.get("/indexes/parts/search").await?.status == status);
            }
            Ok(())
        })
        .await?;
    }
    Ok(())
}
