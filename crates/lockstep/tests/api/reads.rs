//! Freshness fields, the minimum task uid, CORS, metrics and unsupported features.

use anyhow::{Result, ensure};
use lockstep_verify::{Method, Response, wait_until};
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn every_index_read_reports_and_enforces_freshness() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    let task_uid = load_parts(&client).await?;
    for (suffix, status) in [
        ("/search", 200),
        ("/documents", 200),
        ("/documents/1", 200),
        ("/documents/9", 404),
        ("/stats", 200),
        ("/settings", 200),
        ("-absent/search", 404),
    ] {
        let path = format!("/indexes/parts{suffix}");
        let response = client.get(&format!("{path}?minTaskUid={task_uid}")).await?;
        assert_eq!(response.status, status, "{path}");
        assert_eq!(response.parse_header("Lockstep-Last-Applied-Task-Uid"), Some(task_uid));
        assert_eq!(response.parse_header("Lockstep-Node"), Some(client.name.clone()));
        assert!(response.parse_header::<bool>("Lockstep-Stale").is_some());
        assert!(response.parse_header::<u64>("Lockstep-Staleness-Ms").is_some());

        let request =
            client.build_request(Method::GET, &format!("{path}?minTaskUid=0&minTaskTimeoutMs=0"));
        let response =
            Response::receive(request.header("Lockstep-Min-Task-Uid", task_uid + 1)).await?;
        assert_error(&response, 503, "min_task_not_applied");
        assert_eq!(response.parse_header("Retry-After"), Some(1));
    }

    let search = json!({"q": "wiper", "minTaskUid": task_uid + 1, "minTaskTimeoutMs": 60_000});
    let documents = json!([{"id": 4, "name": "wiper"}]);
    let (response, _) = tokio::try_join!(
        client.send_json(Method::POST, SEARCH_PATH, &search),
        client.submit_task(Method::POST, DOCUMENTS_PATH, &documents),
    )?;
    assert_eq!(collect_field(&response.body["hits"], "id"), [4]);
    assert_eq!(response.body["lastAppliedTaskUid"], task_uid + 1);
    cluster.verify_convergence().await
}

#[tokio::test]
async fn minority_refuses_writes_and_marks_reads_stale() -> Result<()> {
    let (mut cluster, _) = start_cluster(3, &[]).await?;
    let client = cluster.get_client(0);
    load_parts(&client).await?;
    cluster.verify_convergence().await?;
    cluster.kill_nodes(&[1, 2]);
    wait_until("the lease has expired", async || {
        ensure!(client.get("/health/fresh").await?.status == 503);
        Ok(())
    })
    .await?;

    client.get_json("/health").await?;
    let body = client.get_json(SEARCH_PATH).await?;
    assert_eq!((&body["stale"], &body["estimatedTotalHits"]), (&json!(true), &json!(3)));
    assert_eq!(client.get("/tasks").await?.parse_header("Lockstep-Stale"), Some(true));
    client.get_json("/tasks/0").await?;
    // A majority on the other side of a partition may have created any of these.
    let key_path = "/keys/52c68755-0424-4699-8e37-197231fea38b";
    for path in ["/tasks/99", "/tasks/99/documents", "/batches/99", key_path] {
        assert_error(&client.get(path).await?, 503, "replica_unavailable");
    }
    let revocation = Response::receive(client.build_request(Method::DELETE, key_path)).await?;
    assert_error(&revocation, 503, "replica_unavailable");
    assert_error(
        &client.send_json(Method::POST, DOCUMENTS_PATH, &json!([{"id": 4}])).await?,
        503,
        "no_quorum",
    );
    cluster.verify_convergence().await
}

#[tokio::test]
async fn answers_preflights_and_exports_metrics() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let request = replace_credential(&client, None)?.build_request(Method::OPTIONS, SEARCH_PATH);
    let response =
        Response::receive(request.header("Access-Control-Request-Headers", "authorization"))
            .await?;
    assert_eq!(response.headers["Access-Control-Allow-Headers"], "authorization");
    assert_eq!(client.get(SEARCH_PATH).await?.headers["Access-Control-Allow-Origin"], "*");
    client.get("/indexes/absent").await?;

    let metrics = client.get_json("/metrics").await?;
    let metrics = metrics.as_str().unwrap();
    for expected in [
        r#"_count{method="GET",route="/indexes/{indexUid}/search",status="200"} 1"#,
        r#"lockstep_http_errors_total{code="index_not_found"} 1"#,
        r#"lockstep_index_documents{index="parts"} 3"#,
        "lockstep_last_applied_task_uid 1",
    ] {
        assert!(metrics.lines().any(|line| line.ends_with(expected)), "{expected} in {metrics}");
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn unsupported_features_are_refused_by_name() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    for path in [
        "/indexes/parts/search?hybridEmbedder=default",
        "/indexes/parts/search?personalizeUserContext=mechanic",
        "/indexes/parts/search?useNetwork=true",
        "/chats/shop/settings",
        "/dynamic-search-rules/sale/target",
    ] {
        assert_error(&client.get(path).await?, 400, "feature_not_supported");
    }
    cluster.verify_convergence().await
}
