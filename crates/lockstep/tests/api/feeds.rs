//! Supplier feeds through a follower: versions, full feeds, charsets, ids and the listing cursor.

use anyhow::Result;
use lockstep_verify::Method;
use serde_json::{Value, json};

use crate::support::*;

fn create_feed(count: u64, price: u64) -> Value {
    (0..count).map(|id| json!({"id": id, "price": price, "version": price})).collect()
}

#[tokio::test]
async fn a_late_or_truncated_feed_changes_nothing() -> Result<()> {
    let (mut cluster, client) = start_cluster(3, &[]).await?;
    client
        .run_task(Method::PUT, "/indexes/parts/settings/version-attribute", &json!("version"))
        .await?;
    let feed_path = format!("{DOCUMENTS_PATH}?deleteMissing=true");
    client.run_task(Method::POST, DOCUMENTS_PATH, &create_feed(10, 1)).await?;
    client.run_task(Method::DELETE, &format!("{DOCUMENTS_PATH}/0?version=3"), &json!({})).await?;
    let uid = client.run_task(Method::POST, &feed_path, &create_feed(9, 2)).await?;
    assert_eq!(
        client.wait_for_task(uid).await?["details"],
        json!({"receivedDocuments": 9, "indexedDocuments": 8, "deletedDocuments": 1, "outdatedDocuments": 1})
    );
    let summary =
        client.send_json(Method::POST, &feed_path, &create_feed(3, 4)).await?.into_success()?;
    let task = client.wait_for_task(summary["taskUid"].as_u64().unwrap()).await?;
    assert_eq!(task["error"]["code"], "max_deleted_fraction_exceeded");
    assert_eq!(collect_field(&client.get_json(DOCUMENTS_PATH).await?["results"], "price"), [2; 8]);

    for (query, code) in [
        ("filter=price=1", "invalid_delete_missing"),
        ("deleteMissing=true&filter=", "invalid_document_filter"),
        ("deleteMissing=true&maxDeletedFraction=20", "invalid_max_deleted_fraction"),
        ("version=yesterday", "invalid_document_version"),
    ] {
        assert_error(
            &post_bytes(&client, &format!("{DOCUMENTS_PATH}?{query}"), JSON, "[]").await?,
            400,
            code,
        );
    }
    let key = create_key(&client, &["documents.add"], &["*"]).await?;
    let restricted = replace_credential(&client, key["key"].as_str())?;
    assert_error(
        &restricted.send_json(Method::POST, &feed_path, &create_feed(8, 5)).await?,
        403,
        "invalid_api_key",
    );
    cluster.verify_convergence().await
}

#[tokio::test]
async fn the_rest_of_the_path_is_the_id() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    let csv = &b"id,name\nW 712/52,\xd6lfilter\nW 712/52/,x\ndelete/a.b,y\n"[..];
    let summary =
        post_bytes(&client, DOCUMENTS_PATH, "text/csv; charset=\"windows-1252\"", csv).await?;
    client.wait_for_task(summary.into_success()?["taskUid"].as_u64().unwrap()).await?;
    for (id, name) in [
        ("W 712/52", "Ölfilter"),
        ("W%20712%2F52", "Ölfilter"),
        ("W 712/52/", "x"),
        ("delete/a.b", "y"),
    ] {
        assert_eq!(client.get_json(&format!("{DOCUMENTS_PATH}/{id}")).await?["name"], name);
    }
    client.run_task(Method::DELETE, &format!("{DOCUMENTS_PATH}/W 712/52/"), &json!({})).await?;
    let response =
        post_bytes(&client, &format!("{DOCUMENTS_PATH}/delete-batch"), JSON, "[1.0]").await?;
    assert_error(&response, 400, "invalid_document_id");
    let page = client.get_json(DOCUMENTS_PATH).await?;
    assert_eq!(collect_field(&page["results"], "id"), ["W 712/52", "delete/a.b"]);
    cluster.verify_convergence().await
}

#[tokio::test]
async fn the_cursor_returns_each_document_once_beside_writes() -> Result<()> {
    let (mut cluster, client) = start_cluster(3, &[]).await?;
    client
        .run_task(Method::PATCH, "/indexes/parts/settings", &json!({"sortableAttributes": ["id"]}))
        .await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &create_feed(25, 1)).await?;
    let (fetch_path, mut ids, mut cursors) =
        (format!("{DOCUMENTS_PATH}/fetch"), Vec::new(), vec![Value::Null]);
    for reader in cluster.list_clients() {
        let request = json!({"limit": 10, "after": cursors.last()});
        let page = reader.send_json(Method::POST, &fetch_path, &request).await?.into_success()?;
        ids.extend(collect_field(&page["results"], "id"));
        cursors.push(page["next"].clone());
        client
            .run_task(Method::POST, &format!("{DOCUMENTS_PATH}/delete-batch"), &json!([ids.last()]))
            .await?;
        client
            .run_task(
                Method::POST,
                DOCUMENTS_PATH,
                &json!([{"id": 0}, {"id": 22, "name": ids.len()}]),
            )
            .await?;
    }
    assert_eq!((json!(ids), cursors.last()), (Value::from_iter(0..25), Some(&Value::Null)));

    let cursor = &cursors[1];
    let response = client
        .send_json(Method::POST, &fetch_path, &json!({"after": cursor, "sort": ["id:asc"]}))
        .await?;
    assert_error(&response, 400, "invalid_document_after");
    client.run_task(Method::DELETE, "/indexes/parts", &json!({})).await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &create_feed(25, 1)).await?;
    let response = client.send_json(Method::POST, &fetch_path, &json!({"after": cursor})).await?;
    assert_error(&response, 400, "invalid_document_after");
    cluster.verify_convergence().await
}
