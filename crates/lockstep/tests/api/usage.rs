//! Search rate limits, query counts and the list of refused writes.

use std::time::Instant;

use anyhow::Result;
use lockstep_verify::{Client, Method, Response, wait_until};
use serde_json::{Value, json};

use crate::support::*;
use crate::tenant_tokens::sign_token;

/// Searches with each of `clients` in turn until 20 are refused, and checks the admitted number.
async fn assert_rate_limit(clients: &[Client], rate: u64) -> Result<()> {
    let (start, mut admitted_count, mut refused_count) = (Instant::now(), 0, 0);
    let multi_search = json!({"queries": [{"indexUid": "parts"}, {"indexUid": "parts"}]});
    for client in clients.iter().cycle() {
        let response = match (admitted_count + refused_count) % 3 {
            0 => client.send_json(Method::POST, "/multi-search", &multi_search).await?,
            _ => client.get(SEARCH_PATH).await?,
        };
        if response.status == 200 {
            admitted_count += 1;
            assert!(admitted_count as f64 <= rate as f64 * (1.0 + start.elapsed().as_secs_f64()));
            continue;
        }
        assert_error(&response, 429, "too_many_requests");
        assert_eq!(response.parse_header("retry-after"), Some(1));
        refused_count += 1;
        if refused_count == 20 {
            break;
        }
    }
    assert!(admitted_count >= rate, "{admitted_count} searches were admitted");
    Ok(())
}

#[tokio::test]
async fn keys_and_tokens_get_their_search_rate() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    load_parts(&master).await?;
    let define_key = |rate: Value| json!({"actions": ["*"], "indexes": ["*"], "expiresAt": null, "maxSearchesPerSecond": rate});
    let connect = |key: &Value, claims: Value| {
        replace_credential(&master, Some(&sign_token(key, "HS256", claims)))
    };
    let limited =
        master.send_json(Method::POST, "/keys", &define_key(3.into())).await?.into_success()?;
    assert_eq!(limited["maxSearchesPerSecond"], 3);
    let holder = replace_credential(&master, limited["key"].as_str())?;
    let token = connect(&limited, json!({"searchRules": ["*"], "maxSearchesPerSecond": 1000}))?;
    assert_rate_limit(&[holder.clone(), token], 3).await?;
    holder.get_json(DOCUMENTS_PATH).await?;

    let key = create_key(&master, &["search"], &["*"]).await?;
    assert!(key.get("maxSearchesPerSecond").is_none());
    for shop in ["north", "south"] {
        let rules = json!({"*": {"filter": format!("shop = {shop}")}});
        let tokens = [4e9, 5e9].map(|exp| {
            connect(&key, json!({"searchRules": rules, "exp": exp, "maxSearchesPerSecond": 2}))
        });
        assert_rate_limit(&tokens.into_iter().collect::<Result<Vec<_>>>()?, 2).await?;
    }
    replace_credential(&master, key["key"].as_str())?.get_json(SEARCH_PATH).await?;

    for rate in [json!(0), json!(-1), json!(0.5), json!("5")] {
        let response = master.send_json(Method::POST, "/keys", &define_key(rate.clone())).await?;
        assert_error(&response, 400, "invalid_api_key_max_searches_per_second");
        let token = connect(&key, json!({"searchRules": ["*"], "maxSearchesPerSecond": rate}))?;
        assert_error(&token.get(SEARCH_PATH).await?, 403, "invalid_api_key");
    }
    let misspelled = connect(&key, json!({"searchRules": ["*"], "max_searches_per_second": 5}))?;
    assert_error(&misspelled.get(SEARCH_PATH).await?, 403, "invalid_api_key");
    cluster.verify_convergence().await
}

#[tokio::test]
async fn query_counts_and_refused_writes_cover_all_nodes() -> Result<()> {
    const PATH: &str = "/indexes/parts/analytics/queries";
    let (mut cluster, _) = start_cluster(3, &[]).await?;
    let master = cluster.get_client(0);
    load_parts(&master).await?;
    cluster.verify_convergence().await?;
    for client in cluster.list_clients() {
        // A forwarded search would be counted on another node.
        let build_search =
            |path| client.build_request(Method::POST, path).header("Lockstep-Read", "local");
        for query in ["brake", " Brake ", "xyzzy", ""] {
            Response::receive(build_search(SEARCH_PATH).json(&json!({"q": query})))
                .await?
                .into_success()?;
        }
        // Only the first of a storefront's queries has all of its filters.
        let query = json!({"indexUid": "parts", "q": "brake"});
        let filtered = json!({"indexUid": "parts", "q": "brake", "filter": "shop = none"});
        let body = json!({"queries": [query, filtered, query]});
        Response::receive(build_search("/multi-search").json(&body)).await?.into_success()?;
        let request = build_search(SEARCH_PATH).json(&json!({"q": "xyzzy"}));
        Response::receive(request.header("Lockstep-Analytics", "false")).await?.into_success()?;
    }
    let (brake, xyzzy) = (json!({"q": "brake", "count": 9}), json!({"q": "xyzzy", "count": 3}));
    for (parameters, expected) in
        [("", json!([brake, xyzzy])), ("limit=1", json!([brake])), ("empty=true", json!([xyzzy]))]
    {
        let report = master.get_json(&format!("{PATH}?{parameters}")).await?;
        assert_eq!(report, json!({"results": expected, "unreachableNodes": []}));
    }
    assert_error(&master.get("/indexes/absent/analytics/queries").await?, 404, "index_not_found");
    let definition = json!({"actions": ["*"], "indexes": ["*"], "expiresAt": null, "excludeAttributes": ["cost"]});
    let key = master.send_json(Method::POST, "/keys", &definition).await?.into_success()?;
    let shop = replace_credential(&master, key["key"].as_str())?;
    for path in [PATH, "/refused-writes"] {
        assert_error(&shop.get(path).await?, 403, "invalid_api_key");
    }

    for client in [cluster.get_client(2), cluster.get_client(2), replace_credential(&master, None)?]
    {
        let request = client.build_request(Method::POST, DOCUMENTS_PATH).body("[{");
        Response::receive(request.header("Content-Type", JSON)).await?;
    }
    let refused = master.get_json("/refused-writes").await?["results"].take();
    let expected = [
        ("code", json!("malformed_payload")),
        ("count", json!(2)),
        ("node", json!(cluster.get_name(2))),
    ];
    for (name, value) in expected {
        assert_eq!(collect_field(&refused, name), [value]);
    }
    cluster.kill_node(2);
    let report = master.get_json(&format!("{PATH}?limit=1")).await?;
    assert_eq!(
        (&report["results"][0]["count"], &report["unreachableNodes"]),
        (&json!(6), &json!([cluster.get_name(2)]))
    );
    Ok(())
}

/// An idle spare forwards every search.
#[tokio::test]
async fn a_forwarded_query_counts_once() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let spare = cluster.join_node(0, &["--spare"])?;
    let spare = cluster.get_client(spare);
    wait_until("the spare forwards", async || spare.get_json(SEARCH_PATH).await).await?;
    spare.get_json(&format!("{SEARCH_PATH}?q=brake")).await?;
    let report = client.get_json("/indexes/parts/analytics/queries").await?;
    assert_eq!(report["results"], json!([{"q": "brake", "count": 1}]));
    Ok(())
}
