//! Tenant tokens.

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use lockstep_verify::Method;
use ring::hmac;
use serde_json::{Value, json};

use crate::support::*;

/// Signs with HMAC-SHA256, whatever `algorithm_name` the header states.
pub fn sign_token(key: &Value, algorithm_name: &str, claims: Value) -> String {
    sign_token_with_header(key, json!({"alg": algorithm_name}), claims)
}

fn sign_token_with_header(key: &Value, header: Value, mut claims: Value) -> String {
    claims["apiKeyUid"] = key["uid"].clone();
    let message = [header, claims].map(|part| URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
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
async fn a_token_is_refused_if_it_has_a_restriction_that_is_not_applied() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    load_parts(&master).await?;
    let key = create_key(&master, &["search"], &["*"]).await?;
    let search = async |header: Value, name: &str| {
        let claims = json!({"searchRules": ["*"], name: "shop"});
        let token = sign_token_with_header(&key, header, claims);
        anyhow::Ok(replace_credential(&master, Some(&token))?.get(SEARCH_PATH).await?)
    };
    for name in ["aud", "filter", "Filters", "exclude_attributes", "indexes", "expiresAt"] {
        assert_error(&search(json!({"alg": "HS256"}), name).await?, 403, "invalid_api_key");
    }
    for name in ["iat", "iss", "sub", "jti", "userId"] {
        search(json!({"alg": "HS256", "kid": "1"}), name).await?.into_success()?;
    }
    let header = json!({"alg": "HS256", "crit": ["region"], "region": "eu"});
    assert_error(&search(header, "sub").await?, 403, "invalid_api_key");
    Ok(())
}

#[tokio::test]
async fn the_exclusions_of_every_matching_rule_apply() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    for index_uid in ["parts", "pads", "tools"] {
        let path = format!("/indexes/{index_uid}/documents");
        master.run_task(Method::POST, &path, &json!([{"id": 1, "cost": 2, "margin": 3}])).await?;
    }
    let key = create_key(&master, &["search"], &["*"]).await?;
    let rules = json!({
        "pa*": {"excludeAttributes": ["cost"]},
        "parts": {"excludeAttributes": ["margin", "!cost"]},
        "pads": null,
        "tools": null,
    });
    let token = sign_token(&key, "HS256", json!({"searchRules": rules}));
    let queries = ["tools", "pads", "parts"].map(|index_uid| json!({"indexUid": index_uid}));
    let body = replace_credential(&master, Some(&token))?
        .send_json(Method::POST, "/multi-search", &json!({"queries": queries}))
        .await?
        .into_success()?;
    let expected = [
        json!([{"id": 1, "cost": 2, "margin": 3}]),
        json!([{"id": 1, "margin": 3}]),
        json!([{"id": 1}]),
    ];
    assert_eq!(collect_field(&body["results"], "hits"), expected);
    Ok(())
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
