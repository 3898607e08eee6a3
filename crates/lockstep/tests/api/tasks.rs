//! Task and batch objects, their filters, and the index operations that they record.

use anyhow::Result;
use lockstep_verify::Method;
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn each_operation_records_its_details() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let cases = json!([
        ["PUT /indexes/parts/documents?skipCreation=true", [{"id": 1, "price": 21}],
            {"receivedDocuments": 1, "indexedDocuments": 1}],
        ["POST /indexes/parts/documents/delete-batch", [2, "9"],
            {"providedIds": 2, "deletedDocuments": 1, "originalFilter": null}],
        ["POST /indexes/parts/documents/delete", {"filter": "price < 9"},
            {"providedIds": 0, "deletedDocuments": 1, "originalFilter": "\"price < 9\""}],
        ["PUT /indexes/parts/settings/stop-words", ["the"], {"stopWords": ["the"]}],
        ["DELETE /indexes/parts/settings/stop-words", null, {"stopWords": null}],
        ["POST /indexes", {"uid": "next", "primaryKey": "sku"}, {"primaryKey": "sku"}],
        ["POST /swap-indexes", [{"indexes": ["parts", "next"]}],
            {"swaps": [{"indexes": ["parts", "next"], "rename": false}]}],
        ["PATCH /indexes/next", {"uid": "old"},
            {"primaryKey": null, "oldIndexUid": "next", "newIndexUid": "old"}],
        ["DELETE /indexes/old", null, {"deletedDocuments": 1}],
        ["POST /tasks/cancel?uids=0", null,
            {"matchedTasks": 1, "canceledTasks": 0, "originalFilter": "?uids=0"}],
        ["DELETE /tasks?uids=0,1", null,
            {"matchedTasks": 2, "deletedTasks": 2, "originalFilter": "?uids=0,1"}],
    ]);
    for case in cases.as_array().unwrap() {
        let (method, path) = case[0].as_str().unwrap().split_once(' ').unwrap();
        let task_uid = client.run_task(method.parse()?, path, &case[1]).await?;
        let task = client.wait_for_task(task_uid).await?;
        assert_eq!(task["details"], case[2], "{method} {path}");
        let batch = client.get_json(&format!("/batches/{}", task["batchUid"])).await?;
        assert_eq!((&batch["details"], &batch["duration"]), (&case[2], &task["duration"]));
    }
    assert_eq!(client.send_json(Method::DELETE, "/tasks?uids=0", &json!({})).await?.status, 200);
    assert_error(&client.get("/tasks/0").await?, 404, "task_not_found");
    assert_eq!(
        collect_field(&client.get_json("/indexes").await?["results"], "primaryKey"),
        ["sku"]
    );
    cluster.verify_convergence().await
}

#[tokio::test]
async fn listings_filter_and_paginate() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let failed_uid = client.submit_task(Method::DELETE, "/indexes/absent", &json!({})).await?;
    client.wait_for_task(failed_uid).await?;
    let second_task = client.wait_for_task(1).await?;
    let second_time = second_task["enqueuedAt"].as_str().unwrap();
    for resource in ["tasks", "batches"] {
        for (query, expected_uids) in [
            ("", &[2, 1, 0][..]),
            ("reverse=true&from=1", &[1, 2]),
            ("uids=0,2", &[2, 0]),
            ("uids=", &[]),
            ("batchUids=1", &[1]),
            ("statuses=failed,canceled", &[2]),
            ("types=settingsUpdate,dumpCreation", &[0]),
            ("types=dumpCreation", &[]),
            ("indexUids=parts&statuses=*", &[1, 0]),
            (&format!("afterEnqueuedAt={second_time}"), &[2]),
            (&format!("beforeFinishedAt={second_time}"), &[0]),
        ] {
            let page = client.get_json(&format!("/{resource}?{query}")).await?;
            assert_eq!(
                collect_field(&page["results"], "uid"),
                expected_uids,
                "/{resource}?{query}"
            );
        }
        let page = client.get_json(&format!("/{resource}?limit=1")).await?;
        assert_eq!(["total", "limit", "from", "next"].map(|name| page[name].clone()), [3, 1, 2, 1]);
    }
    for (query, code) in [
        ("statuses=done", "invalid_task_statuses"),
        ("uids=x", "invalid_task_uids"),
        ("beforeStartedAt=today", "invalid_task_before_started_at"),
        ("status=failed", "bad_request"),
        ("", "missing_task_filters"),
    ] {
        assert_error(
            &client.send_json(Method::DELETE, &format!("/tasks?{query}"), &json!({})).await?,
            400,
            code,
        );
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn documents_of_a_retained_task_require_document_access() -> Result<()> {
    let (mut cluster, _) = start_cluster(3, &[]).await?;
    let client = cluster.get_client(0);
    load_parts(&client).await?;
    // The pin of the stopped node retains the payload.
    cluster.kill_node(2);
    let task_uid =
        client.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 4}, {"id": 5}])).await?;
    let path = format!("/tasks/{task_uid}/documents");
    assert_eq!(client.get_json(&path).await?, "{\"id\":4}\n{\"id\":5}\n");
    assert_error(&client.get("/tasks/0/documents").await?, 404, "task_file_not_found");
    let key = create_key(&client, &["tasks.get"], &["*"]).await?;
    assert_error(
        &replace_credential(&client, key["key"].as_str())?.get(&path).await?,
        403,
        "invalid_api_key",
    );
    cluster.verify_convergence().await
}
