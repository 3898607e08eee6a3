//! `excludeAttributes`, and tenant filters that are empty.

use anyhow::Result;
use lockstep_verify::{Client, Method, Response};
use serde_json::{Value, json};

use crate::support::*;
use crate::tenant_tokens::sign_token;

const PATTERNS: [&str; 3] = ["prices.*", "!prices.42", "*.cost"];

/// Creates the indexes `first` and `other`, which differ only in excluded values.
async fn load_twin_indexes(master: &Client) -> Result<()> {
    let settings = json!({
        "filterableAttributes": ["prices", "offers"], "sortableAttributes": ["prices"],
        "partNumberAttributes": ["prices.8"], "distinctAttribute": "prices.8", "rankingRules": ["words", "sort", "prices.7:desc"],
    });
    for (index_uid, prices) in [("first", [1977, 25_000]), ("other", [2600, 2600])] {
        let create_document = |id: usize| {
            json!({
                "id": id, "name": "brake pad",
                "prices": {"42": 30 + id, "7": prices[id], "8": prices[id]},
                "offers": [{"seller": "north", "cost": prices[id]}],
            })
        };
        let path = format!("/indexes/{index_uid}");
        master.run_task(Method::PATCH, &format!("{path}/settings"), &settings).await?;
        let documents = json!([create_document(0), create_document(1)]);
        master.run_task(Method::POST, &format!("{path}/documents"), &documents).await?;
    }
    Ok(())
}

async fn create_restricted_key(master: &Client) -> Result<Value> {
    let definition = json!({
        "actions": ["*"], "indexes": ["*"], "excludeAttributes": PATTERNS, "expiresAt": null,
    });
    master.send_json(Method::POST, "/keys", &definition).await?.into_success()
}

fn remove_volatile_fields(json: &mut Value) {
    if let Value::Object(fields) = json {
        for name in ["processingTimeMs", "requestUid", "stalenessMs", "lastAppliedTaskUid"] {
            fields.remove(name);
        }
        fields.values_mut().for_each(remove_volatile_fields);
    } else if let Value::Array(elements) = json {
        elements.iter_mut().for_each(remove_volatile_fields);
    }
}

/// Sends one request to each twin index, and returns whether the responses differ.
async fn distinguishes_twins(client: &Client, path: &str, body: &Value) -> Result<bool> {
    let mut responses = Vec::new();
    for index_uid in ["first", "other"] {
        let method = if body.is_null() { Method::GET } else { Method::POST };
        let body = serde_json::from_str(&body.to_string().replace("INDEX", index_uid))?;
        let mut response =
            client.send_json(method, &path.replace("INDEX", index_uid), &body).await?;
        assert!(response.status < 500, "{path} {body}: {}", response.body);
        remove_volatile_fields(&mut response.body);
        responses.push(response.body.to_string().replace(index_uid, "INDEX"));
    }
    Ok(responses[0] != responses[1])
}

fn list_revealing_requests() -> Vec<(&'static str, Value)> {
    let mut requests = Vec::new();
    for mut search in [
        json!({}),
        json!({"filter": "prices.7 < 2000"}),
        json!({"filter": "offers.cost < 2000", "limit": 0}),
        json!({"sort": ["prices.7:desc"], "attributesToRetrieve": ["id"]}),
        json!({"distinct": "prices.7", "attributesToRetrieve": ["id"]}),
        json!({"attributesToRetrieve": ["id"]}),
        json!({"attributesToRetrieve": ["prices"], "attributesToHighlight": ["*"]}),
        json!({"attributesToRetrieve": [], "attributesToCrop": ["offers"]}),
        json!({"facets": ["prices.7"], "limit": 0}),
        json!({"facets": ["*"], "limit": 0}),
        json!({"q": "1977", "limit": 0}),
        json!({"q": "250", "limit": 0}),
        json!({"q": "pad 1977", "attributesToRetrieve": ["id"], "showMatchesPosition": true}),
        json!({"q": "pad -\"1977\"", "attributesToRetrieve": ["id"]}),
        json!({"q": "pad 1977", "matchingStrategy": "frequency", "attributesToRetrieve": ["id"], "showRankingScore": true}),
        json!({"q": "1977", "attributesToSearchOn": ["prices"], "limit": 0}),
        json!({"attributesToRetrieve": ["id"], "showRankingScoreDetails": true, "limit": 1}),
        json!({"facets": ["offers*"], "limit": 0}),
        json!({"filter": "offers.{seller = north AND cost < 2000}", "limit": 0}),
    ] {
        requests.push(("/indexes/INDEX/search", search.clone()));
        search["indexUid"] = "INDEX".into();
        requests.push(("/multi-search", json!({"queries": [search]})));
    }
    let queries = json!([{"indexUid": "INDEX", "attributesToRetrieve": ["id"]}]);
    requests.extend([
        ("/multi-search", json!({"queries": queries, "federation": {"distinct": "prices.7"}})),
        (
            "/multi-search",
            json!({"queries": queries, "federation": {"facetsByIndex": {"INDEX": ["prices.7"]}}}),
        ),
        (
            "/multi-search",
            json!({"queries": queries, "federation": {"facetsByIndex": {"INDEX": ["*"]}}}),
        ),
        (
            "/indexes/INDEX/facet-search",
            json!({"facetName": "offers.seller", "filter": "prices.7 < 2000"}),
        ),
        ("/indexes/INDEX/documents", Value::Null),
        ("/indexes/INDEX/documents/1?fields=prices.7", Value::Null),
        ("/indexes/INDEX/documents/fetch", json!({"filter": "prices.7 > 3000", "limit": 0})),
        ("/indexes/INDEX/documents/fetch", json!({"sort": ["prices.7:desc"], "fields": ["id"]})),
        ("/indexes/INDEX/stats", Value::Null),
    ]);
    requests
}

#[tokio::test]
async fn no_read_depends_on_an_excluded_value() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    load_twin_indexes(&master).await?;
    let key = create_restricted_key(&master).await?;
    let search_key = create_key(&master, &["search"], &["*"]).await?;
    let create_rules = |patterns| json!({"searchRules": {"*": {"excludeAttributes": patterns}}});
    let credentials = [
        key["key"].as_str().unwrap().to_owned(),
        sign_token(&key, "HS256", create_rules(&["!prices.7"][..])),
        sign_token(&search_key, "HS256", create_rules(&PATTERNS)),
    ];
    for credential in credentials {
        let shop = replace_credential(&master, Some(&credential))?;
        let result = shop.get_json("/indexes/first/search?filter=prices.42=31").await?;
        let expected = json!({
            "id": 1, "name": "brake pad", "prices": {"42": 31}, "offers": [{"seller": "north"}],
        });
        assert_eq!(result["hits"], json!([expected]));
        for (path, body) in list_revealing_requests() {
            assert!(distinguishes_twins(&master, path, &body).await?, "{path} {body}");
            assert!(!distinguishes_twins(&shop, path, &body).await?, "{path} {body}");
        }
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn restricted_key_cannot_reach_a_value_indirectly() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    load_twin_indexes(&master).await?;
    let key = create_restricted_key(&master).await?;
    assert_eq!(key["excludeAttributes"], json!(PATTERNS));
    let shop = replace_credential(&master, key["key"].as_str())?;

    let (path, deletion) =
        ("/indexes/first/documents/delete", json!({"filter": "prices.7 = 1977"}));
    let response = shop.send_json(Method::POST, path, &deletion).await?;
    assert_error(&response, 400, "invalid_document_filter");
    let claims = json!({"searchRules": {"*": deletion}});
    let tenant = replace_credential(&master, Some(&sign_token(&key, "HS256", claims)))?;
    assert_error(&tenant.get("/indexes/first/search").await?, 400, "invalid_search_filter");
    let response = shop.get("/indexes/first/search?filter=prices IS EMPTY").await?;
    assert_error(&response, 400, "invalid_search_filter");

    let task_uid = master.run_task(Method::POST, path, &deletion).await?;
    for path in ["/tasks", "/batches", &format!("/tasks/{task_uid}")] {
        assert!(master.get_json(path).await?.to_string().contains("= 1977"), "{path}");
        assert!(!shop.get_json(path).await?.to_string().contains("= 1977"), "{path}");
    }
    for (method, path) in [
        (Method::GET, "/tasks/1/documents"),
        (Method::GET, "/keys"),
        (Method::POST, "/keys"),
        (Method::GET, "/search-log"),
        (Method::POST, "/cluster/backups"),
        (Method::PATCH, "/indexes/first/settings"),
    ] {
        assert_error(&shop.send_json(method, path, &json!({})).await?, 403, "invalid_api_key");
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn rules_that_would_restrict_less_than_they_say_are_refused() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    load_parts(&master).await?;
    let key = create_key(&master, &["search"], &["*"]).await?;
    for (rule, expected_status) in [
        (json!({"filter": ""}), 400),
        (json!({"filter": [[]]}), 400),
        (json!({"filter": ["price > 0", []]}), 400),
        (json!({"excludeAttributes": ["prices.*.net"]}), 403),
        (json!({"excludeAttributes": "price"}), 403),
    ] {
        let token = sign_token(&key, "HS256", json!({"searchRules": {"*": rule}}));
        let response = replace_credential(&master, Some(&token))?.get(SEARCH_PATH).await?;
        assert_eq!(response.status, expected_status, "{rule}");
    }
    let definition =
        json!({"actions": [], "indexes": [], "excludeAttributes": [""], "expiresAt": null});
    let response = master.send_json(Method::POST, "/keys", &definition).await?;
    assert_error(&response, 400, "invalid_api_key_exclude_attributes");
    cluster.verify_convergence().await
}

/// Sends `documents` to both twin indexes with a restricted key. Returns whether the tasks or the
/// visible documents differ.
async fn compare_twin_writes(documents: &[Value]) -> Result<bool> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    let definition = json!({
        "actions": ["*"], "indexes": ["*"], "excludeAttributes": ["secret"], "expiresAt": null,
    });
    let key = master.send_json(Method::POST, "/keys", &definition).await?.into_success()?;
    let client = replace_credential(&master, key["key"].as_str())?;
    let mut outcomes = [Vec::new(), Vec::new()];
    for ((index_uid, secret), outcomes) in
        [("first", 10), ("other", 20)].into_iter().zip(&mut outcomes)
    {
        let path = format!("/indexes/{index_uid}/documents");
        for document in documents {
            for method in [Method::PUT, Method::POST] {
                master.run_task(Method::POST, &path, &json!([{"id": 1, "secret": secret}])).await?;
                let task = client
                    .wait_for_task(client.submit_task(method, &path, document).await?)
                    .await?;
                let stored = client.get_json(&format!("{path}/1")).await?;
                outcomes.push(json!([task["status"], task["details"], task["error"], stored]));
            }
        }
    }
    Ok(outcomes[0] != outcomes[1])
}

#[tokio::test]
async fn no_write_outcome_depends_on_an_excluded_value() -> Result<()> {
    let documents =
        [json!({"id": 1, "secret": 10}), json!({"id": 1, "secret.part": 10}), json!({"id": 1})];
    assert!(!compare_twin_writes(&documents).await?);
    Ok(())
}

#[tokio::test]
async fn a_key_that_excludes_the_version_cannot_compare_with_it() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    let settings = json!({"versionAttribute": "secret"});
    master.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    master.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 1, "secret": 10}])).await?;
    let writes = [
        (Method::POST, "", json!([{"id": 1, "secret": 15}])),
        (Method::PUT, "?version=15", json!([{"id": 1, "stock": 1}])),
        (Method::POST, "/delete-batch?version=15", json!([1])),
        (Method::DELETE, "/1?version=15", json!({})),
    ];
    for (pattern, expected_status) in [("secret", 403), ("sec*", 403), ("cost", 202)] {
        let definition = json!({
            "actions": ["*"], "indexes": ["*"], "excludeAttributes": [pattern], "expiresAt": null,
        });
        let key = master.send_json(Method::POST, "/keys", &definition).await?.into_success()?;
        let client = replace_credential(&master, key["key"].as_str())?;
        for (method, suffix, body) in &writes {
            let path = format!("{DOCUMENTS_PATH}{suffix}");
            let response = client.send_json(method.clone(), &path, body).await?;
            assert_eq!(response.status, expected_status, "{pattern}: {method} {path}");
        }
    }
    Ok(())
}

async fn create_excluding_key(master: &Client, pattern: &str) -> Result<Value> {
    let definition = json!({
        "actions": ["*"], "indexes": ["*"], "excludeAttributes": [pattern], "expiresAt": null,
    });
    master.send_json(Method::POST, "/keys", &definition).await?.into_success()
}

#[tokio::test]
async fn an_acknowledged_version_attribute_refuses_the_next_write_on_every_node() -> Result<()> {
    let (cluster, master) = start_cluster(3, &[]).await?;
    let key = create_excluding_key(&master, "secret").await?;
    for round in 0..12 {
        let client = replace_credential(&cluster.get_client(round % 3), key["key"].as_str())?;
        let (path, settings) =
            (format!("/indexes/parts{round}"), json!({"versionAttribute": "secret"}));
        master.submit_task(Method::PATCH, &format!("{path}/settings"), &settings).await?;
        let row = json!([{"id": 1, "secret": 15}]);
        let response = client.send_json(Method::POST, &format!("{path}/documents"), &row).await?;
        // A node that is slow to apply the setting refuses the write as unavailable.
        assert!([403, 503].contains(&response.status), "round {round}: {}", response.status);
    }
    Ok(())
}

#[tokio::test]
async fn a_restricted_write_does_not_wait_for_unrelated_settings() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &["--preparation-timeout-ms=0"]).await?;
    let client = replace_credential(
        &master,
        create_excluding_key(&master, "secret").await?["key"].as_str(),
    )?;
    let build_text =
        |id| String::from_iter((0..30).map(|offset| format!("w{}a{offset} ", id + offset)));
    let documents =
        Value::from_iter((0..30_000).map(|id| json!({"id": id, "text": build_text(id)})));
    master.run_task(Method::POST, DOCUMENTS_PATH, &documents).await?;
    // Each task reindexes all documents, which takes much longer than its registration.
    let (path, mut last_uid) = (DOCUMENTS_PATH.replace("documents", "settings"), 0);
    for separator in ["a", "w"].repeat(30) {
        last_uid = master
            .submit_task(Method::PATCH, &path, &json!({"separatorTokens": [separator]}))
            .await?;
    }
    let response = client.send_json(Method::PUT, DOCUMENTS_PATH, &json!([{"id": 1}])).await?;
    assert_eq!(response.status, 202, "{}", response.body);
    assert_ne!(master.get_json(&format!("/tasks/{last_uid}")).await?["status"], "succeeded");
    Ok(())
}

#[tokio::test]
async fn a_failed_check_does_not_deny_an_earlier_attempt_with_the_idempotency_key() -> Result<()> {
    let (mut cluster, master) = start_cluster(3, &[]).await?;
    let key = create_excluding_key(&master, "secret").await?;
    let client = replace_credential(&cluster.get_client(0), key["key"].as_str())?;
    let build_write =
        || client.build_request(Method::PUT, DOCUMENTS_PATH).json(&json!([{"id": 1}]));
    let send_keyed_write = || Response::receive(build_write().header("Idempotency-Key", "first"));
    assert_eq!(send_keyed_write().await?.status, 202);
    cluster.kill_nodes(&[1, 2]);
    assert_error(&send_keyed_write().await?, 500, "write_outcome_unknown");
    assert_error(&Response::receive(build_write()).await?, 503, "no_quorum");
    Ok(())
}

#[tokio::test]
async fn a_key_that_excludes_the_primary_key_cannot_name_an_id() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    master.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 1, "name": "pad"}])).await?;
    let client =
        replace_credential(&master, create_excluding_key(&master, "id").await?["key"].as_str())?;
    assert_eq!(client.get_json(DOCUMENTS_PATH).await?["results"], json!([{"name": "pad"}]));
    for id in [1, 2] {
        for suffix in [format!("/{id}"), format!("?ids={id}")] {
            assert_eq!(
                client.get(&format!("{DOCUMENTS_PATH}{suffix}")).await?.status,
                400,
                "{suffix}"
            );
        }
        for (method, suffix, body) in [
            (Method::PUT, "?skipCreation=true".to_owned(), json!([{"id": id}])),
            (Method::POST, "/delete-batch".to_owned(), json!([id])),
            (Method::DELETE, format!("/{id}"), json!({})),
        ] {
            let response =
                client.send_json(method, &format!("{DOCUMENTS_PATH}{suffix}"), &body).await?;
            assert_error(&response, 403, "invalid_api_key");
        }
    }
    Ok(())
}
