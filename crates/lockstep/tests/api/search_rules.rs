//! The `/dynamic-search-rules` routes, and the rules' effect through restarts and shards.

use anyhow::{Result, ensure};
use lockstep_verify::{Client, Cluster, Method, wait_until};
use serde_json::{Value, json};

use crate::support::*;

const RULES_PATH: &str = "/dynamic-search-rules";
const RULE_PATH: &str = "/dynamic-search-rules/sale";

async fn search_ids(client: &Client, path: &str) -> Result<Vec<Value>> {
    Ok(collect_field(&client.get_json(path).await?["hits"], "id"))
}

async fn list_uids(client: &Client, body: Value) -> Result<Vec<Value>> {
    let page = client.send_json(Method::POST, RULES_PATH, &body).await?.into_success()?;
    Ok(collect_field(&page["results"], "uid"))
}

#[tokio::test]
async fn rules_are_validated_stored_listed_and_no_index() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    let last_uid = load_parts(&client).await?;
    let actions =
        json!({"pin": [{"id": "3", "position": 0}], "scale": [{"weight": 0, "ids": ["2"]}]});
    let rule = json!({"description": "Winter brakes", "conditions": {"query": {"words": "Brake"}}, "actions": actions});
    let task =
        client.wait_for_task(client.run_task(Method::PATCH, RULE_PATH, &rule).await?).await?;
    assert_eq!((&task["type"], &task["details"]["updatedRules"]), (&json!("dsrUpdate"), &json!(1)));
    client.run_task(Method::PATCH, "/dynamic-search-rules/old", &json!({"active": false})).await?;
    client.run_task(Method::PATCH, RULE_PATH, &json!({"precedence": 5})).await?;
    cluster.terminate_node(0).await?;
    cluster.verify_convergence().await?;
    let stored = client.get_json(RULE_PATH).await?;
    assert_eq!(
        [&stored["actions"], &stored["precedence"], &stored["active"]],
        [&actions, &json!(5), &json!(true)]
    );
    assert_eq!(search_ids(&client, &format!("{SEARCH_PATH}?q=brake")).await?, [3, 1]);
    assert_eq!(search_ids(&client, &format!("{SEARCH_PATH}?q=disc")).await?, [2]);
    client.get_json(&format!("{DOCUMENTS_PATH}/2")).await?;
    assert_eq!(list_uids(&client, json!({})).await?, ["sale", "old"]);
    assert_eq!(list_uids(&client, json!({"filter": {"query": "BRAKES win"}})).await?, ["sale"]);
    assert_eq!(list_uids(&client, json!({"filter": {"active": false}})).await?, ["old"]);
    assert_eq!(client.get_json("/indexes").await?["total"], 1);
    assert_eq!(client.get_json("/stats").await?["indexes"].as_object().map(|it| it.len()), Some(1));
    assert_error(&client.get("/indexes/.meili_dsr/settings").await?, 400, "invalid_index_uid");
    let response = client
        .send_json(Method::PATCH, "/indexes/parts/settings", &json!({"searchRules": {}}))
        .await?;
    assert_eq!(response.status, 400);

    for (body, suffix) in [
        (json!({"uid": "other"}), "uid"),
        (json!({"description": 1}), "description"),
        (json!({"precedence": -1}), "priority"),
        (json!({"active": "yes"}), "active"),
        (json!({"conditions": {"query": {"words": "!"}}}), "conditions"),
        (json!({"conditions": {"time": {"start": "2030-01-01"}}}), "conditions"),
        (json!({"conditions": {"filter": {"values": {"shop": ["north"]}}}}), "conditions"),
        (json!({"actions": {"pin": [{"id": "1"}]}}), "actions"),
        (json!({"actions": {"scale": [{"weight": 0}]}}), "actions"),
        (json!({"actions": {"scale": [{"weight": -1, "ids": ["1"]}]}}), "actions"),
        (json!({"actions": {"scale": [{"weight": 0, "filter": ""}]}}), "actions"),
        (json!({"actions": {"scale": [{"weight": 2, "filter": "shop ="}]}}), "actions"),
        (json!({"actions": {"scale": [{"weight": 0, "ids": ["1"], "maxHits": 1}]}}), "actions"),
    ] {
        let response = client.send_json(Method::PATCH, RULE_PATH, &body).await?;
        assert_error(&response, 400, &format!("invalid_dynamic_search_rule_{suffix}"));
    }

    client.run_task(Method::DELETE, RULE_PATH, &json!({})).await?;
    assert_error(&client.get(RULE_PATH).await?, 404, "dynamic_search_rule_not_found");
    assert_eq!(search_ids(&client, &format!("{SEARCH_PATH}?q=brake")).await?, [1, 2]);
    for expected_count in [1, 0] {
        let task = client
            .wait_for_task(client.run_task(Method::DELETE, RULES_PATH, &json!({})).await?)
            .await?;
        assert_eq!(
            (&task["type"], &task["details"]),
            (&json!("dsrClear"), &json!({"updatedRules": expected_count}))
        );
    }
    assert_eq!(
        client.get_json(&format!("/changes?afterTaskUid={last_uid}")).await?["results"],
        json!([])
    );
    Ok(())
}

#[tokio::test]
async fn scale_filter_reads_the_effective_price() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    let settings = json!({"priceListIndex": "prices", "filterableAttributes": ["price"]});
    let format = json!({"priceListFormat": {"attribute": "price", "decimals": 2}});
    let rows = json!([{"id": 1, "list": "shop", "documentId": 2, "price": 30}]);
    for (method, path, body) in [
        (Method::PATCH, "/indexes/prices/settings", format),
        (Method::PATCH, "/indexes/parts/settings", settings),
        (Method::POST, "/indexes/prices/documents", rows),
        (Method::POST, DOCUMENTS_PATH, json!([{"id": 1, "price": 50}, {"id": 2, "price": 80}])),
    ] {
        client.run_task(method, path, &body).await?;
    }
    for (weight, expected_ids) in [(2, vec![2, 1]), (0, vec![1])] {
        let rule = json!({"actions": {"scale": [{"filter": "price < 40", "weight": weight}]}});
        client.run_task(Method::PATCH, RULE_PATH, &rule).await?;
        assert_eq!(search_ids(&client, SEARCH_PATH).await?, [1, 2]);
        let path = format!("{SEARCH_PATH}?priceLists=shop");
        assert_eq!(search_ids(&client, &path).await?, expected_ids);
    }
    Ok(())
}

#[tokio::test]
async fn with_shards_a_window_opens_by_itself_and_a_partitioned_index_only_hides() -> Result<()> {
    let cluster = Cluster::start_with_shards(create_options(3, &[]), 2).await?;
    let client = cluster.get_client(1);
    for (uid, shards) in [("parts", json!([1])), ("offers", json!([0, 1]))] {
        client.run_task(Method::POST, "/indexes", &json!({"uid": uid, "shards": shards})).await?;
        let path = format!("/indexes/{uid}/documents");
        client.run_task(Method::POST, &path, &json!([{"id": 1}, {"id": 2}, {"id": 3}])).await?;
    }
    let start = (jiff::Timestamp::now() + jiff::SignedDuration::from_secs(2)).to_string();
    let pin = json!({"id": "3", "position": 0, "indexUid": "parts"});
    let actions = json!({"pin": [pin], "scale": [{"weight": 0, "ids": ["2"]}]});
    let rule = json!({"conditions": {"time": {"start": start}}, "actions": actions});
    client.run_task(Method::PATCH, RULE_PATH, &rule).await?;
    for client in cluster.list_clients() {
        wait_until("the window opens", async || {
            ensure!(search_ids(&client, SEARCH_PATH).await? == [3, 1]);
            ensure!(search_ids(&client, "/indexes/offers/search").await? == [1, 3]);
            Ok(())
        })
        .await?;
    }
    let rule = json!({"actions": {"pin": [{"id": "3", "position": 0}]}});
    client.run_task(Method::PATCH, RULE_PATH, &rule).await?;
    let response = client.get_json("/indexes/offers/search").await?;
    assert_eq!(collect_field(&response["hits"], "id"), [1, 2, 3]);
    assert_eq!(response["degraded"], true);
    let rule = json!({"actions": {"pin": [{"id": "3", "position": 0, "indexUid": "offers"}]}});
    let response = client.send_json(Method::PATCH, RULE_PATH, &rule).await?;
    assert_error(&response, 400, "feature_not_supported");
    client.run_task(Method::DELETE, RULES_PATH, &json!({})).await?;
    assert_eq!(search_ids(&client, "/indexes/offers/search").await?, [1, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn no_write_leaves_a_hiding_rule_without_its_attribute() -> Result<()> {
    const SETTINGS_PATH: &str = "/indexes/parts/settings";
    let (_cluster, client) = start_cluster(1, &[]).await?;
    let documents = json!([{"id": 1}, {"id": 2, "recalled": true}]);
    client.run_task(Method::POST, DOCUMENTS_PATH, &documents).await?;
    client.run_task(Method::POST, "/indexes/parts_new/documents", &documents).await?;
    let action = json!({"weight": 0, "filter": "recalled = true", "indexUid": "parts"});
    let rule = json!({"actions": {"scale": [action]}});
    let response = client.send_json(Method::PATCH, RULE_PATH, &rule).await?;
    assert_error(&response, 400, "invalid_dynamic_search_rule_actions");

    // The rule does not wait for the task of the setting.
    let settings = json!({"filterableAttributes": ["recalled"]});
    client.submit_task(Method::PATCH, SETTINGS_PATH, &settings).await?;
    client.run_task(Method::PATCH, RULE_PATH, &rule).await?;
    let (reset, swap) =
        (json!({"filterableAttributes": null}), json!([{"indexes": ["parts_new", "parts"]}]));
    let response = client.send_json(Method::PATCH, SETTINGS_PATH, &reset).await?;
    assert_error(&response, 400, "invalid_settings_filterable_attributes");
    let unnamed = json!({"actions": {"scale": [{"weight": 0, "filter": "recalled = true"}]}});
    for rule in [&unnamed, &rule] {
        client.run_task(Method::PATCH, RULE_PATH, rule).await?;
        let response = client.send_json(Method::POST, "/swap-indexes", &swap).await?;
        assert_error(&response, 400, "invalid_swap_indexes");
    }

    client.run_task(Method::PATCH, "/indexes/parts_new/settings", &settings).await?;
    client.run_task(Method::POST, "/swap-indexes", &swap).await?;
    assert_eq!(search_ids(&client, SEARCH_PATH).await?, [1]);
    client.run_task(Method::PATCH, RULE_PATH, &json!({"active": false})).await?;
    client.run_task(Method::PATCH, SETTINGS_PATH, &reset).await?;
    let response = client.send_json(Method::PATCH, RULE_PATH, &json!({"active": true})).await?;
    assert_error(&response, 400, "invalid_dynamic_search_rule_actions");
    Ok(())
}

#[tokio::test]
async fn hiding_rule_and_settings_are_checked_against_acknowledged_writes() -> Result<()> {
    const SETTINGS_PATH: &str = "/indexes/parts/settings";
    let (_cluster, client) = start_cluster(3, &[]).await?;
    let documents = json!([{"id": 1}, {"id": 2, "recalled": true}]);
    client.run_task(Method::POST, DOCUMENTS_PATH, &documents).await?;
    client
        .run_task(Method::PATCH, SETTINGS_PATH, &json!({"filterableAttributes": ["recalled"]}))
        .await?;
    let rule = json!({"actions": {"scale": [{"weight": 0, "filter": "recalled = true"}]}});
    for _ in 0..20 {
        client.run_task(Method::DELETE, RULE_PATH, &json!({})).await?;
        let uid = client.submit_task(Method::PATCH, RULE_PATH, &rule).await?;
        let reset = json!({"filterableAttributes": null});
        let response = client.send_json(Method::PATCH, SETTINGS_PATH, &reset).await?;
        assert_error(&response, 400, "invalid_settings_filterable_attributes");
        client.wait_for_task(uid).await?;
        assert_eq!(search_ids(&client, SEARCH_PATH).await?, [1]);
    }
    Ok(())
}

#[tokio::test]
async fn index_that_is_rebuilt_without_a_range_still_hides() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    let documents = json!([
        {"id": 1, "fits": [{"make": "Ford", "from": 2010, "to": 2016}]},
        {"id": 2, "fits": [{"make": "Honda", "from": 2010, "to": 2016}]},
    ]);
    let filter = "fits.make = Honda AND fits.year = 2015";
    let rule =
        json!({"actions": {"scale": [{"weight": 0, "filter": filter, "indexUid": "parts"}]}});
    for elements in [json!({"fits": {"ranges": {"year": ["from", "to"]}}}), Value::Null] {
        let settings = json!({"filterableAttributes": ["fits"], "elementAttributes": elements});
        client.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
        client.run_task(Method::POST, DOCUMENTS_PATH, &documents).await?;
        if !elements.is_null() {
            client.run_task(Method::PATCH, RULE_PATH, &rule).await?;
        }
        let response = client.get_json(SEARCH_PATH).await?;
        assert_eq!(collect_field(&response["hits"], "id"), [1]);
        assert_eq!(response["degraded"] == true, elements.is_null());
        client.run_task(Method::DELETE, "/indexes/parts", &json!({})).await?;
    }
    Ok(())
}
