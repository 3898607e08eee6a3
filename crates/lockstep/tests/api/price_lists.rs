//! Price lists through HTTP: their settings, rows, access rules and the isolation of shops.

use anyhow::Result;
use lockstep_verify::{Client, Method, Response};
use serde_json::{Value, json};

use crate::support::*;
use crate::tenant_tokens::sign_token;

const ROWS_PATH: &str = "/indexes/prices/documents";
const SEARCH_PATH: &str = "/indexes/parts/search";
/// List 7 has prices that no other list's holder may learn.
const SECRET_PRICE: &str = "19.77";

async fn load_catalog(master: &Client) -> Result<()> {
    let format = json!({"attribute": "price", "groupAttributes": ["brand", "category"]});
    master
        .run_task(Method::PATCH, "/indexes/prices/settings", &json!({"priceListFormat": format}))
        .await?;
    let settings = json!({
        "priceListIndex": "prices", "sortableAttributes": ["price"],
        "filterableAttributes": ["price", "brand", "category"],
    });
    master.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    let parts = json!([
        {"id": "A", "brand": "Bosch", "price": 100},
        {"id": "B", "brand": "Denso", "price": 50},
        {"id": "C", "brand": "Bosch", "price": 80},
    ]);
    master.run_task(Method::POST, "/indexes/parts/documents", &parts).await?;
    master.run_task(Method::POST, "/indexes/tools/documents", &parts).await?;
    let rows = format!(
        "id,list,documentId,price,brand,factor\n1,42,A,30,,\n2,42,,,Bosch,0.5\n3,7,B,{SECRET_PRICE},,\n"
    );
    let task = post_bytes(master, &format!("{ROWS_PATH}?primaryKey=id"), "text/csv", rows)
        .await?
        .into_success()?;
    assert_eq!(
        master.wait_for_task(task["taskUid"].as_u64().unwrap()).await?["status"],
        "succeeded"
    );
    Ok(())
}

async fn create_shop_key(master: &Client, indexes: &[&str], lists: Value) -> Result<Response> {
    let definition =
        json!({"actions": ["*"], "indexes": indexes, "priceLists": lists, "expiresAt": null});
    master.send_json(Method::POST, "/keys", &definition).await
}

fn use_key(master: &Client, key: &Value) -> Result<Client> {
    replace_credential(master, key["key"].as_str())
}

fn use_token(master: &Client, key: &Value, rules: Value) -> Result<Client> {
    replace_credential(master, Some(&sign_token(key, "HS256", json!({"searchRules": rules}))))
}

async fn search_prices(client: &Client, index_uid: &str, body: Value) -> Result<Value> {
    let response =
        client.send_json(Method::POST, &format!("/indexes/{index_uid}/search"), &body).await?;
    Ok(collect_field(&response.into_success()?["hits"], "price").into())
}

async fn get_task_error(master: &Client, method: Method, path: &str, body: Value) -> Result<Value> {
    let task_uid = master.submit_task(method, path, &body).await?;
    Ok(master.wait_for_task(task_uid).await?["error"].take())
}

#[tokio::test]
async fn a_search_shows_filters_and_sorts_by_the_effective_price() -> Result<()> {
    let (_cluster, master) = start_cluster(3, &[]).await?;
    load_catalog(&master).await?;
    let search = json!({
        "priceLists": ["42"], "filter": "price < 45", "sort": ["price:asc"], "facets": ["price"],
        "attributesToHighlight": ["price"],
    });
    let response = master.send_json(Method::POST, SEARCH_PATH, &search).await?.into_success()?;
    assert_eq!(collect_field(&response["hits"], "id"), ["A", "C"]);
    assert_eq!(collect_field(&response["hits"], "price"), [30, 40]);
    assert_eq!(response["hits"][1]["_formatted"]["price"], "40");
    assert_eq!(response["facetDistribution"]["price"], json!({"30": 1, "40": 1}));
    assert_eq!(response["facetStats"]["price"], json!({"min": 30, "max": 40}));
    let response = master.get_json(&format!("{SEARCH_PATH}?priceLists=7,42")).await?;
    assert_eq!(json!(collect_field(&response["hits"], "price")), json!([30, 19.77, 40]));
    assert_eq!(master.get_json("/indexes/parts/documents/A").await?["price"], 100);
    // The text of a search matches stored prices.
    assert_eq!(
        search_prices(&master, "parts", json!({"q": "80", "priceLists": [42]})).await?,
        json!([40])
    );

    let feed_path = format!("{ROWS_PATH}?deleteMissing=true&filter=list%3D42&maxDeletedFraction=1");
    master
        .run_task(Method::POST, &feed_path, &json!([{"id": 4, "list": 42, "factor": "0.9"}]))
        .await?;
    let settings = json!({"filterableAttributes": ["brand", "category"], "sortableAttributes": []});
    master.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    let prices = search_prices(&master, "parts", json!({"priceLists": [7, 42]})).await?;
    assert_eq!(prices, json!([90, 19.77, 72]));
    Ok(())
}

#[tokio::test]
async fn invalid_rows_and_settings_change_nothing() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    load_catalog(&master).await?;
    for mut row in [
        json!({"documentId": "A", "price": 1}),
        json!({"list": 1.5, "factor": 1}),
        json!({"list": 1}),
        json!({"list": 1, "price": 1}),
        json!({"list": 1, "documentId": "A", "price": -1}),
        json!({"list": 1, "documentId": "A", "price": "1,234"}),
        json!({"list": 1, "documentId": ["A"], "price": 1}),
        json!({"list": 1, "documentId": "A", "price": 1, "factor": 1}),
        json!({"list": 1, "factor": true}),
        json!({"list": 1, "factor": 0.5, "documentID": "A"}),
        json!({"list": 1, "factor": 0.5, "Price": 3}),
        json!({"list": 1, "factor": 0.5, "Brand": "Bosch"}),
        json!({"list": 1, "factor": 0.5, "brand": ["Bosch"]}),
    ] {
        row["id"] = "new".into();
        let rows = json!([{"id": 1, "list": 42, "documentId": "A", "price": 1}, row]);
        let error = get_task_error(&master, Method::POST, ROWS_PATH, rows).await?;
        assert_eq!(error["code"], "invalid_price_row", "{row}");
        assert!(error["message"].as_str().unwrap().contains("`new`"), "{error}");
    }
    for update in [
        json!({"id": 1, "price": null}),
        json!({"id": 2, "documentId": "A"}),
        json!({"id": 9, "price": 1}),
    ] {
        let error = get_task_error(&master, Method::PUT, ROWS_PATH, json!([update])).await?;
        assert_eq!(error["code"], "invalid_price_row", "{update}");
    }
    let format = json!({"priceListFormat": {"attribute": "price"}});
    let error = get_task_error(&master, Method::PATCH, "/indexes/tools/settings", format).await?;
    assert!(
        error["code"] == "invalid_price_row" && error["message"].as_str().unwrap().contains("`A`")
    );
    let settings = master.get_json("/indexes/tools/settings").await?;
    assert!(settings.get("priceListFormat").is_none() && settings.get("priceListIndex").is_none());
    assert_eq!(
        search_prices(&master, "parts", json!({"priceLists": [42]})).await?,
        json!([30, 50, 40])
    );

    for format in [
        json!({}),
        json!(["price"]),
        json!({"attribute": "offer.price"}),
        json!({"attribute": "price", "decimals": 10}),
        json!({"attribute": "price", "groupAttributes": ["brand", "Brand"]}),
        json!({"attribute": "price", "groupAttributes": ["list"]}),
        json!({"attribute": "price", "groups": []}),
    ] {
        let response =
            master.send_json(Method::PUT, "/indexes/prices/settings/price-list-format", &format);
        assert_error(&response.await?, 400, "invalid_settings_price_list_format");
    }
    let response = master
        .send_json(Method::PUT, "/indexes/parts/settings/price-list-index", &json!("a b"))
        .await?;
    assert_error(&response, 400, "invalid_settings_price_list_index");
    Ok(())
}

#[tokio::test]
async fn a_search_that_cannot_apply_its_lists_fails() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    load_catalog(&master).await?;
    let shop =
        use_key(&master, &create_shop_key(&master, &["*"], json!([42])).await?.into_success()?)?;
    assert_eq!(search_prices(&shop, "tools", json!({})).await?, json!([100, 50, 80]));
    for (path, body) in [
        ("/indexes/tools/search", json!({"priceLists": [42]})),
        (SEARCH_PATH, json!({"priceLists": "42"})),
        (SEARCH_PATH, json!({"priceLists": [""]})),
        (SEARCH_PATH, json!({"priceLists": Vec::from_iter(0..17)})),
        (
            "/multi-search",
            json!({"federation": {}, "queries": [{"indexUid": "parts"}, {"indexUid": "parts", "priceLists": [7]}]}),
        ),
    ] {
        assert_error(
            &master.send_json(Method::POST, path, &body).await?,
            400,
            "invalid_search_price_lists",
        );
    }
    for settings in [
        json!({"priceListIndex": "absent"}),
        json!({"priceListIndex": "tools"}),
        json!({"priceListIndex": "prices", "filterableAttributes": ["brand"]}),
    ] {
        master.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
        assert_error(&shop.get(SEARCH_PATH).await?, 400, "invalid_search_price_lists");
        assert_eq!(search_prices(&master, "parts", json!({})).await?, json!([100, 50, 80]));
    }
    Ok(())
}

#[tokio::test]
async fn keys_and_tokens_fix_the_lists() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    load_catalog(&master).await?;
    let shop_key = create_shop_key(&master, &["*"], json!([42])).await?.into_success()?;
    assert_eq!(shop_key["priceLists"], json!(["42"]));
    let signing_key = create_key(&master, &["search"], &["parts", "prices"]).await?;
    let catalog_key = create_key(&master, &["search"], &["parts"]).await?;
    let pattern_key = create_key(&master, &["search"], &["p*"]).await?;
    let own_rule = json!({"parts": {"priceLists": ["42"]}});
    let (stored, effective) = (Some(json!([100, 50, 80])), Some(json!([30, 50, 40])));
    // With the expected prices without the parameter, and with it. `None` is a refusal.
    for (client, expected) in [
        (use_key(&master, &shop_key)?, [&effective, &None]),
        (use_key(&master, &signing_key)?, [&stored, &effective]),
        (use_key(&master, &catalog_key)?, [&stored, &None]),
        (use_token(&master, &shop_key, json!(["parts"]))?, [&effective, &None]),
        (use_token(&master, &shop_key, json!({"parts": {"priceLists": [7]}}))?, [&None, &None]),
        (use_token(&master, &signing_key, json!(["*"]))?, [&stored, &None]),
        (use_token(&master, &signing_key, own_rule.clone())?, [&effective, &None]),
        (use_token(&master, &pattern_key, own_rule.clone())?, [&effective, &None]),
        (
            use_token(
                &master,
                &signing_key,
                json!({"*": {"priceLists": [7]}, "p*": {"priceLists": [42]}, "parts": {}}),
            )?,
            [&effective, &None],
        ),
        (use_token(&master, &signing_key, json!({"parts": {"priceLists": []}}))?, [&None, &None]),
        (use_token(&master, &catalog_key, own_rule)?, [&None, &None]),
    ] {
        for (lists, expected) in [(json!([]), expected[0]), (json!([42]), expected[1])] {
            let query = json!({"indexUid": "parts", "priceLists": lists, "facetName": "brand"});
            let facets =
                client.send_json(Method::POST, "/indexes/parts/facet-search", &query).await?;
            let body = json!({"queries": [{"indexUid": "parts", "priceLists": lists}]});
            let results = client.send_json(Method::POST, "/multi-search", &body).await?;
            let hits =
                client.send_json(Method::POST, SEARCH_PATH, &json!({"priceLists": lists})).await?;
            let Some(expected) = expected else {
                [facets, results, hits]
                    .iter()
                    .for_each(|it| assert_error(it, 403, "invalid_api_key"));
                continue;
            };
            assert_eq!(facets.status, 200);
            assert_eq!(
                json!(collect_field(&results.body["results"][0]["hits"], "price")),
                *expected
            );
            assert_eq!(json!(collect_field(&hits.body["hits"], "price")), *expected);
        }
    }
    let tenant = use_token(&master, &shop_key, json!({"parts": {"filter": "price > 60"}}))?;
    assert_eq!(
        search_prices(&tenant, "parts", json!({"filter": "price < 35"})).await?,
        json!([30])
    );
    let token =
        sign_token(&signing_key, "HS256", json!({"searchRules": ["*"], "priceLists": [42]}));
    assert_error(
        &replace_credential(&master, Some(&token))?.get(SEARCH_PATH).await?,
        403,
        "invalid_api_key",
    );
    assert_error(
        &create_shop_key(&master, &["*"], json!([])).await?,
        400,
        "invalid_api_key_price_lists",
    );
    let key_path = format!("/keys/{}", shop_key["uid"].as_str().unwrap());
    let response = master.send_json(Method::PATCH, &key_path, &json!({"priceLists": [7]})).await?;
    assert_error(&response, 400, "immutable_api_key_price_lists");
    Ok(())
}

/// Sends every route of the OpenAPI document, so that a new route cannot be forgotten.
#[tokio::test]
async fn no_route_gives_a_shop_the_rows_of_a_price_index() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    load_catalog(&master).await?;
    let shop_key = create_shop_key(&master, &["*"], json!([42])).await?.into_success()?;
    let plain_key = create_key(&master, &["*"], &["*"]).await?;
    let shops = [use_key(&master, &shop_key)?, use_token(&master, &plain_key, json!(["*"]))?];
    let mut stream = shops[0].build_request(Method::GET, "/tasks/stream").send().await?;
    let invalid_row = json!([{"id": 9, "list": 7, "factor": format!("-{SECRET_PRICE}")}]);
    let failed_uid = master.submit_task(Method::POST, ROWS_PATH, &invalid_row).await?;
    let deletion = json!({"filter": format!("list = {SECRET_PRICE}")});
    master.run_task(Method::POST, &format!("{ROWS_PATH}/delete"), &deletion).await?;
    master.run_task(Method::POST, "/indexes", &json!({"uid": "last"})).await?;
    let mut events = String::new();
    while !events.contains("indexCreation") {
        events += &String::from_utf8_lossy(&stream.chunk().await?.expect("the stream has ended"));
    }
    assert!(!events.contains(SECRET_PRICE), "{events}");
    let document = master.get_json("/openapi.json").await?;
    let paths = document["paths"].as_object().unwrap();
    for (template, operations) in paths.iter().filter(|(path, _)| *path != "/tasks/stream") {
        let path = (template.replace("{indexUid}", "prices").replace("{documentId}", "3"))
            .replace("{taskUid}", &failed_uid.to_string());
        for (method, operation) in operations.as_object().unwrap() {
            let (method, is_index_route) =
                (method.to_uppercase().parse::<Method>()?, template.starts_with("/indexes/"));
            let body = match template.as_str() {
                "/multi-search" => json!({"queries": [{"indexUid": "prices"}]}),
                "/indexes/{indexUid}/facet-search" => json!({"facetName": "list"}),
                _ if operation.get("requestBody").is_some() => json!({}),
                _ => Value::Null,
            };
            for shop in &shops {
                let mut request = shop.build_request(method.clone(), &path);
                if !body.is_null() {
                    request = request.json(&body);
                }
                let response = request.send().await?;
                let (status, text) = (response.status().as_u16(), response.text().await?);
                assert!(!text.contains(SECRET_PRICE), "{method} {path}: {text}");
                let is_global = [
                    "/keys",
                    "/cluster",
                    "/search-log",
                    "/multi-search",
                    "/webhooks",
                    "/dynamic-search-rules",
                ]
                .iter()
                .any(|it| path.starts_with(it));
                if (is_index_route || is_global || path.ends_with("/documents"))
                    && !text.contains("feature_not_supported")
                {
                    assert_eq!(status, 403, "{method} {path}: {text}");
                }
            }
        }
    }
    assert!(shops[0].get_json("/stats").await?["indexes"].get("prices").is_none());
    let federation = json!({"federation": {"facetsByIndex": {"prices": ["list"]}}, "queries": [{"indexUid": "parts"}]});
    for shop in &shops {
        assert_error(
            &shop.send_json(Method::POST, "/multi-search", &federation).await?,
            403,
            "invalid_api_key",
        );
    }
    assert_eq!(master.get_json(&format!("{ROWS_PATH}/3")).await?["list"], "7");
    Ok(())
}

#[tokio::test]
async fn a_former_catalog_shows_a_shop_no_stored_prices() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    load_catalog(&master).await?;
    let shop_key = create_shop_key(&master, &["*"], json!([42])).await?.into_success()?;
    let signing_key = create_key(&master, &["search"], &["*"]).await?;
    let token = use_token(&master, &signing_key, json!({"*": {"priceLists": [42]}}))?;
    let shops = [use_key(&master, &shop_key)?, token];
    let (parts, settings) = (
        json!([{"id": "A", "brand": "Bosch", "price": 100}]),
        json!({"priceListIndex": "prices", "filterableAttributes": ["brand", "category"]}),
    );
    for (uid, method, path, body) in [
        ("a", Method::POST, "/swap-indexes", json!([{"indexes": ["a", "tools"]}])),
        ("b", Method::PATCH, "/indexes/b/settings", json!({"priceListIndex": null})),
        ("c", Method::DELETE, "/indexes/c/settings", Value::Null),
        ("d", Method::DELETE, "/indexes/d", Value::Null),
        ("e", Method::PATCH, "/indexes/e", json!({"uid": "renamed"})),
    ] {
        let [settings_path, search_path, documents_path] =
            ["settings", "search", "documents"].map(|route| format!("/indexes/{uid}/{route}"));
        master.run_task(Method::PATCH, &settings_path, &settings).await?;
        master.run_task(method, path, &body).await?;
        master.run_task(Method::POST, &documents_path, &parts).await?;
        assert_eq!(search_prices(&master, uid, json!({"limit": 1})).await?, json!([100]));
        for shop in &shops {
            assert_error(&shop.get(&search_path).await?, 400, "invalid_search_price_lists");
        }
        master.run_task(Method::PATCH, &settings_path, &settings).await?;
        assert_eq!(search_prices(&shops[0], uid, json!({"limit": 1})).await?, json!([30]));
    }
    Ok(())
}

#[tokio::test]
async fn a_search_key_reads_contracts_only_if_it_names_the_price_index() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    load_catalog(&master).await?;
    let keys = master.get_json("/keys").await?;
    let is_default = |key: &&Value| key["name"] == "Default Search API Key";
    let default_key = keys["results"].as_array().unwrap().iter().find(is_default).unwrap();
    for (key, expected_status) in [
        (default_key.clone(), 403),
        (create_key(&master, &["search"], &["p*"]).await?, 403),
        (create_key(&master, &["search"], &["parts", "pr*"]).await?, 403),
        (create_key(&master, &["search"], &["*", "prices"]).await?, 200),
        (create_key(&master, &["search"], &["parts", "prices"]).await?, 200),
        (create_key(&master, &["*.get"], &["*"]).await?, 200),
    ] {
        let client = use_key(&master, &key)?;
        for (path, body) in [
            ("/indexes/prices/search", json!({})),
            ("/indexes/prices/facet-search", json!({"facetName": "list"})),
            (SEARCH_PATH, json!({"priceLists": [7]})),
            ("/indexes/parts/facet-search", json!({"facetName": "brand", "priceLists": [7]})),
            ("/multi-search", json!({"queries": [{"indexUid": "prices"}]})),
            ("/multi-search", json!({"queries": [{"indexUid": "parts", "priceLists": [7]}]})),
        ] {
            // The result cache then has the response.
            master.send_json(Method::POST, path, &body).await?.into_success()?;
            let response = client.send_json(Method::POST, path, &body).await?;
            assert_eq!(response.status, expected_status, "{path} {body} with {key}");
        }
        assert_eq!(search_prices(&client, "parts", json!({})).await?, json!([100, 50, 80]));
        let tenant = use_token(&master, &key, json!({"parts": {"priceLists": [42]}}))?;
        assert_eq!(search_prices(&tenant, "parts", json!({})).await?, json!([30, 50, 40]));
    }
    Ok(())
}

#[tokio::test]
async fn a_search_key_reads_no_staged_or_swapped_contract() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    load_catalog(&master).await?;
    let key = create_key(&master, &["search"], &["p*"]).await?;
    let row = json!([{"id": 1, "list": 42, "documentId": "A", "price": 3}]);
    master.run_task(Method::POST, "/indexes/prices_new/documents?primaryKey=id", &row).await?;
    let swap = json!([{"indexes": ["prices", "prices_new"]}]);
    master.run_task(Method::POST, "/swap-indexes", &swap).await?;
    for client in [use_key(&master, &key)?, use_token(&master, &key, json!(["*"]))?] {
        for path in ["/indexes/prices/search", "/indexes/prices_new/search"] {
            assert_error(&client.get(path).await?, 403, "invalid_api_key");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_search_key_names_no_list_through_another_shard() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    load_catalog(&master).await?;
    let key = create_key(&master, &["search"], &["*"]).await?;
    let member = cluster.join_node(0, &["--shard", "1"])?;
    let client = use_key(&cluster.get_client(member), &key)?;
    lockstep_verify::wait_until("the new shard has dropped the catalog", async || {
        let shards = master.get_json("/cluster").await?["shards"].take();
        anyhow::ensure!(shards.as_array().is_some_and(|shards| shards.len() == 2));
        Ok(())
    })
    .await?;
    cluster.verify_convergence().await?;
    let response = client.send_json(Method::POST, SEARCH_PATH, &json!({"priceLists": [7]})).await?;
    assert_error(&response, 403, "invalid_api_key");
    Ok(())
}

#[tokio::test]
async fn a_shop_cannot_swap_rename_or_delete_the_price_index() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    load_catalog(&master).await?;
    let shop =
        use_key(&master, &create_shop_key(&master, &["*"], json!([42])).await?.into_success()?)?;
    for (method, path, body) in [
        (Method::POST, "/swap-indexes", json!([{"indexes": ["prices", "tools"]}])),
        (Method::POST, "/swap-indexes", json!([{"indexes": ["tools", "prices"]}])),
        (Method::POST, "/swap-indexes", json!([{"indexes": ["prices", "new"], "rename": true}])),
        (Method::PATCH, "/indexes/prices", json!({"uid": "new"})),
        (Method::DELETE, "/indexes/prices", Value::Null),
    ] {
        assert_error(&shop.send_json(method, path, &body).await?, 403, "invalid_api_key");
    }
    assert_eq!(search_prices(&shop, "parts", json!({})).await?, json!([30, 50, 40]));
    Ok(())
}
