//! Deletions that are refused before they are registered.

use std::cell::Cell;

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{assert_error, start_cluster};

#[tokio::test]
async fn a_deletion_that_negates_an_empty_list_is_refused() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    let path = "/indexes/parts/documents/delete";
    for filter in ["a = 1 AND sku NOT IN []", "NOT (sku IN [] OR a = 1)", "NOT fits.{sku IN []}"] {
        let response = client.send_json(Method::POST, path, &json!({"filter": filter})).await?;
        assert_error(&response, 400, "invalid_document_filter");
    }
    let feed_path = "/indexes/parts/documents?deleteMissing=true&filter=sku+NOT+IN+%5B%5D";
    let response = client.send_json(Method::POST, feed_path, &json!([{"id": 1}])).await?;
    assert_error(&response, 400, "invalid_document_filter");
    for filter in ["sku IN []", "sku NOT IN [1]", "NOT sku NOT IN []"] {
        let response = client.send_json(Method::POST, path, &json!({"filter": filter})).await?;
        assert_eq!(response.status, 202, "{filter}");
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn cluster_version_2_refuses_a_deletion_of_documents_that_a_search_excludes() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &["--max-cluster-version", "2"]).await?;
    let settings = json!({"filterableAttributes": ["offers.ended", "name"]});
    client.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    let documents = json!([
        {"id": 1, "name": "Kühler", "offers": [{"shop": "north"}]},
        {"id": 2, "name": "pad", "offers": [{"ended": true}]},
        {"id": 3, "name": "disc"},
    ]);
    client.run_task(Method::POST, "/indexes/parts/documents", &documents).await?;
    let path = "/indexes/parts/documents/delete";
    for filter in ["NOT offers.{ended != true}", "name STARTS WITH Ku"] {
        let response = client.send_json(Method::POST, path, &json!({"filter": filter})).await?;
        assert_error(&response, 400, "invalid_document_filter");
    }
    let feed_path = "/indexes/parts/documents?deleteMissing=true&filter=name+STARTS+WITH+Ku";
    let response = client.send_json(Method::POST, feed_path, &json!([{"id": 4}])).await?;
    assert_error(&response, 400, "invalid_document_filter");
    for filter in ["offers.{ended = true}", "name STARTS WITH di"] {
        client.run_task(Method::POST, path, &json!({"filter": filter})).await?;
    }
    assert_eq!(
        client.get_json("/indexes/parts/documents").await?["results"],
        json!([documents[0]])
    );
    cluster.verify_convergence().await
}

#[tokio::test]
async fn cluster_version_2_checks_a_deletion_against_the_documents_of_queued_writes() -> Result<()>
{
    let (mut cluster, client) = start_cluster(1, &["--max-cluster-version", "2"]).await?;
    let settings = json!({"filterableAttributes": ["offers.ended"]});
    client.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    let (path, filter) = ("/indexes/parts/documents", "NOT offers.{ended != true}");
    let rows = (1..5000)
        .map(|id| json!({"id": id, "name": format!("pad {id}"), "offers": [{"shop": "north"}]}));
    let feed = Value::from_iter(rows.chain([json!({"id": 0, "offers": [{"ended": true}]})]));
    let deletions = [
        (format!("{path}/delete"), json!({"filter": filter})),
        (
            format!("{path}?deleteMissing=true&maxDeletedFraction=1&filter={filter}"),
            json!([{"id": 0}]),
        ),
    ];
    // In a single round, the node may apply the feed before the deletion arrives.
    for (deletion_path, body) in deletions.into_iter().cycle().take(10) {
        client.run_task(Method::DELETE, path, &json!({})).await?;
        let is_registered = Cell::new(false);
        let upload = async {
            let result = client.submit_task(Method::POST, path, &feed).await;
            is_registered.set(true);
            result
        };
        let deletion = async {
            while !is_registered.get()
                && client.get_json("/cluster").await?["writeQueue"][0].is_null()
            {}
            client.send_json(Method::POST, &deletion_path, &body).await
        };
        let (task_uid, response) = tokio::try_join!(upload, deletion)?;
        // A node that needs over 5 s to apply the feed answers 503.
        if response.status != 503 {
            assert_error(&response, 400, "invalid_document_filter");
        }
        client.wait_for_task(task_uid).await?;
        assert_eq!(client.get_json(path).await?["total"], 5000);
    }
    cluster.verify_convergence().await
}
