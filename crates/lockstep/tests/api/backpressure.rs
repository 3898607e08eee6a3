//! Writes get 429 while the task backlog is full or a replica cannot keep up.

use anyhow::{Result, ensure};
use lockstep_verify::{Client, Method, Response, wait_until};
use serde_json::json;

use crate::support::*;

#[track_caller]
fn assert_backpressure(response: &Response, expected_cause: &str) {
    assert_error(response, 429, "too_many_requests");
    assert_eq!(response.parse_header("Retry-After"), Some(1));
    assert!(response.body.to_string().contains(expected_cause), "{}", response.body);
}

#[tokio::test]
async fn full_task_backlog_refuses_writes_until_it_drains() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &["--max-backlog-tasks=3"]).await?;
    load_parts(&client).await?;
    cluster.terminate_node(0).await?;
    // A directory in place of the checkpoint file is an I/O error for the applier alone.
    let checkpoint_path = cluster.get_data_directory(0).join("indexes/checkpoint");
    let saved_path = cluster.get_data_directory(0).join("saved-checkpoint");
    std::fs::rename(&checkpoint_path, &saved_path)?;
    std::fs::create_dir(&checkpoint_path)?;
    cluster.start_node(0)?;
    cluster.wait_for_leader().await?;

    let mut last_uid = 0;
    for id in 4..7 {
        last_uid = client.submit_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": id}])).await?;
    }
    let response = client.send_json(Method::POST, DOCUMENTS_PATH, &json!([{"id": 7}])).await?;
    assert_backpressure(&response, "3 tasks are waiting to be indexed");

    cluster.kill_node(0);
    std::fs::remove_dir(&checkpoint_path)?;
    std::fs::rename(&saved_path, &checkpoint_path)?;
    cluster.start_node(0)?;
    client.wait_for_task(last_uid).await?;
    let next_uid = client.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 8}])).await?;
    assert_eq!(next_uid, last_uid + 1);
    let documents = client.get_json(DOCUMENTS_PATH).await?;
    assert_eq!(collect_field(&documents["results"], "id"), [1, 2, 3, 4, 5, 6, 8]);
    cluster.verify_convergence().await
}

/// Replaces every document with more than 1 MiB of new text that compresses poorly.
async fn send_bulk_write(client: &Client) -> Result<Response> {
    let generate_word = |_| format!("{:016x} ", rand::random::<u64>());
    let generate_document =
        |id| json!({"id": id, "text": String::from_iter((0..64).map(generate_word))});
    client
        .send_json(Method::POST, DOCUMENTS_PATH, &(0..1000).map(generate_document).collect())
        .await
}

#[tokio::test]
async fn replica_that_cannot_keep_up_throttles_only_bulk_writes() -> Result<()> {
    let arguments = [
        "--retention-budget-bytes=0",
        "--preparation-timeout-ms=0",
        "--checkpoint-interval-ms=200",
        "--replay-progress-timeout-ms=200",
    ];
    let (mut cluster, _) = start_cluster(3, &arguments).await?;
    let leader = cluster.wait_for_leader().await?;
    let client = cluster.get_client(leader);
    // Each snapshot that the follower copies is obsolete before it arrives.
    cluster.throttle_node(cluster.list_other_nodes(&[leader])[0], 1 << 20);
    let refusal = wait_until("a bulk write is refused", async || {
        let response = send_bulk_write(&client).await?;
        ensure!(response.status == 429, "the status is {}", response.status);
        Ok(response)
    });
    assert_backpressure(&cluster.attach_status(refusal.await).await?, "a replica to catch up");
    client.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 1}])).await?;

    cluster.heal_network();
    wait_until("a bulk write is accepted", async || send_bulk_write(&client).await?.into_success())
        .await?;
    cluster.verify_convergence().await
}
