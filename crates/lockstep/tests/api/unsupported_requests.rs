//! Requests for behavior that the node lacks.

use anyhow::Result;
use lockstep_verify::{Method, Response};
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn a_write_with_a_precondition_changes_nothing() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    let last_task_uid = load_parts(&client).await?;
    for (name, value) in [
        ("If-Match", r#""1""#),
        ("If-None-Match", "*"),
        ("If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT"),
    ] {
        let build_request = |method, path| client.build_request(method, path).header(name, value);
        for write in [
            build_request(Method::PUT, DOCUMENTS_PATH).json(&json!([{"id": 1, "price": 2}])),
            build_request(Method::DELETE, "/indexes/parts"),
        ] {
            assert_error(&Response::receive(write).await?, 400, "feature_not_supported");
        }
        Response::receive(build_request(Method::GET, "/tasks")).await?.into_success()?;
    }
    assert_eq!(client.get_json("/tasks").await?["results"][0]["uid"], last_task_uid);
    Ok(())
}

#[tokio::test]
async fn routes_of_missing_features_name_them() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    for (method, path) in
        [(Method::GET, "/batches/stream"), (Method::POST, "/tasks/compact"), (Method::POST, "/mcp")]
    {
        let response = Response::receive(client.build_request(method, path)).await?;
        assert_error(&response, 400, "feature_not_supported");
    }
    Ok(())
}
