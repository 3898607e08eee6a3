//! Deletions that are refused before they are registered.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;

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
