//! `GET /changes` on a healthy cluster.

use anyhow::Result;
use lockstep_verify::{Client, Method};
use serde_json::{Value, json};

use crate::support::*;

/// Returns the results of a page, and the query that continues after it.
async fn read_page(client: &Client, query: &str) -> Result<(Value, String)> {
    let mut page = client.get_json(&format!("/changes?{query}")).await?;
    Ok((page["results"].take(), format!("after={}", page["next"].as_str().unwrap_or_default())))
}

fn build_result(task_uid: u64, updated: &[&str], deleted: &[&str]) -> Value {
    json!({"taskUid": task_uid, "indexUid": "parts", "updated": updated, "deleted": deleted})
}

fn build_reset(task_uid: u64, index_uid: &str) -> Value {
    json!({"taskUid": task_uid, "indexUid": index_uid, "updated": [], "deleted": [], "reset": true})
}

#[tokio::test]
async fn every_node_lists_the_changed_ids_of_each_kind_of_task() -> Result<()> {
    let (cluster, client) = start_cluster(3, &[]).await?;
    let (results, empty_cluster_position) = read_page(&client, "").await?;
    assert_eq!(results, json!([]));
    let mut expected = vec![build_result(load_parts(&client).await?, &["1", "2", "3"], &[])];
    let rows = json!([{"id": 1, "price": 20}, {"id": 2, "price": 44}, {"id": "a\"b", "price": 1}]);
    let uid = client.run_task(Method::PUT, DOCUMENTS_PATH, &rows).await?;
    expected.push(build_result(uid, &["2", "a\"b"], &[]));
    client.run_task(Method::PUT, DOCUMENTS_PATH, &rows).await?;
    let (path, filter) = (format!("{DOCUMENTS_PATH}/delete"), json!({"filter": "shop = south"}));
    expected.push(build_result(client.run_task(Method::POST, &path, &filter).await?, &[], &["2"]));
    let path = format!("{DOCUMENTS_PATH}/delete-batch");
    let uid = client.run_task(Method::POST, &path, &json!([2, 3])).await?;
    expected.push(build_result(uid, &[], &["3"]));
    let (path, feed) = (format!("{DOCUMENTS_PATH}?deleteMissing=true"), json!([{"id": 4}]));
    let failed_uid = client.submit_task(Method::POST, &path, &feed).await?;
    assert_eq!(client.wait_for_task(failed_uid).await?["status"], "failed");
    let uid = client.run_task(Method::POST, &format!("{path}&maxDeletedFraction=1"), &feed).await?;
    expected.push(build_result(uid, &["4"], &["1", "a\"b"]));
    let uid = client.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    expected.push(build_reset(uid, "parts"));
    client.run_task(Method::POST, "/indexes", &json!({"uid": "next"})).await?;
    let swap = json!([{"indexes": ["parts", "next"]}]);
    let swap_uid = client.run_task(Method::POST, "/swap-indexes", &swap).await?;
    expected.extend([build_reset(swap_uid, "parts"), build_reset(swap_uid, "next")]);
    let uid = client.run_task(Method::DELETE, "/indexes/next", &json!({})).await?;
    expected.push(build_reset(uid, "next"));

    let clients = cluster.list_clients();
    for client in &clients {
        for query in ["", "afterTaskUid=0", &empty_cluster_position] {
            assert_eq!(read_page(client, query).await?.0, json!(expected));
        }
    }
    let (results, _) = read_page(&client, "indexUids=next,missing").await?;
    assert_eq!(results, json!([build_reset(swap_uid, "next"), build_reset(uid, "next")]));
    let (results, position) = read_page(&clients[0], "limit=2").await?;
    assert_eq!(results, json!([build_result(1, &["1", "2"], &[])]));
    let page = clients[1].get_json(&format!("/changes?{position}&limit=2")).await?;
    assert_eq!(
        page["results"],
        json!([build_result(1, &["3"], &[]), build_result(2, &["2"], &[])])
    );
    assert_eq!(page["hasMore"], true);

    let (results, position) = read_page(&client, "after=now&waitMs=20").await?;
    assert_eq!(results, json!([]));
    let write = async {
        client.run_task(Method::POST, "/indexes/other/documents", &feed).await?;
        client.run_task(Method::POST, DOCUMENTS_PATH, &feed).await
    };
    let query = format!("{position}&indexUids=parts&waitMs=60000");
    let (page, uid) = tokio::try_join!(read_page(&clients[2], &query), write)?;
    assert_eq!(page.0, json!([build_result(uid, &["4"], &[])]));
    Ok(())
}

#[tokio::test]
async fn keys_and_parameters_are_checked() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &["--change-log-bytes", "1"]).await?;
    let (_, first_position) = read_page(&client, "").await?;
    let uid = load_parts(&client).await?;
    for (query, status, code) in [
        (&*first_position, 410, "changes_not_retained"),
        ("", 410, "changes_not_retained"),
        ("afterTaskUid=99", 410, "changes_not_retained"),
        (&first_position[..first_position.len() - 1], 400, "invalid_changes_after"),
        ("afterTaskUid=-1", 400, "invalid_changes_after_task_uid"),
        ("after=now&afterTaskUid=1", 400, "bad_request"),
        ("limit=0", 400, "invalid_changes_limit"),
        ("waitMs=60001", 400, "invalid_changes_wait_ms"),
        ("indexUids=a%20b", 400, "invalid_index_uid"),
    ] {
        // The budget is exceeded once the last batch has a chunk of its own.
        let rows = Value::from_iter((0..300).map(|id| json!({"id": id, "query": query})));
        client.run_task(Method::POST, "/indexes/other/documents", &rows).await?;
        client.run_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": 1, "query": query}])).await?;
        assert_error(&client.get(&format!("/changes?{query}")).await?, status, code);
    }
    assert_error(
        &client.get(&format!("/changes?afterTaskUid={uid}")).await?,
        410,
        "changes_not_retained",
    );

    let key = create_key(&client, &["documents.get"], &["par*"]).await?;
    let reader = replace_credential(&client, key["key"].as_str())?;
    for (index_uid, expected_count) in [("other", 0), ("parts", 1)] {
        let (_, position) = read_page(&reader, "after=now").await?;
        let path = format!("/indexes/{index_uid}/documents");
        client.run_task(Method::POST, &path, &json!([{"id": "new"}])).await?;
        assert_eq!(
            read_page(&reader, &position).await?.0.as_array().map(Vec::len),
            Some(expected_count)
        );
    }
    assert_error(&reader.get("/changes?after=now&indexUids=other").await?, 403, "invalid_api_key");
    for definition in [
        json!({"actions": ["search"], "indexes": ["*"], "expiresAt": null}),
        json!({"actions": ["documents.get"], "indexes": ["*"], "expiresAt": null, "excludeAttributes": ["price"]}),
    ] {
        let key = client.send_json(Method::POST, "/keys", &definition).await?.into_success()?;
        let response =
            replace_credential(&client, key["key"].as_str())?.get("/changes?after=now").await?;
        assert_error(&response, 403, "invalid_api_key");
    }
    Ok(())
}
