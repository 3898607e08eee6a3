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
