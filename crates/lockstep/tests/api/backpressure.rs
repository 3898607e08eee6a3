//! Writes get 429 under overload, while the task backlog is full or while a replica cannot keep up.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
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

#[tokio::test]
async fn flood_of_one_index_gets_429_and_refuses_no_write_to_another() -> Result<()> {
    const ROW_COUNT: u64 = 200;
    let (_cluster, client) = start_cluster(1, &[]).await?;
    let [sent_count, refused_count] = [(); 2].map(|()| AtomicU64::new(0));
    let is_flooding = || refused_count.load(Relaxed) < 200 && sent_count.load(Relaxed) < 20_000;
    let send_lists = async || {
        while is_flooding() {
            let first_id = sent_count.fetch_add(1, Relaxed) * ROW_COUNT;
            let rows = (first_id..first_id + ROW_COUNT).map(|id| json!({"id": id, "name": id}));
            let response = client.send_json(Method::POST, DOCUMENTS_PATH, &rows.collect()).await?;
            if response.status != 202 {
                assert_backpressure(&response, "faster than the cluster registers them");
                assert_eq!(response.parse_header::<String>("Connection"), None);
                refused_count.fetch_add(1, Relaxed);
            }
        }
        anyhow::Ok(())
    };
    let send_changes = async {
        while is_flooding() {
            client.run_task(Method::PUT, "/indexes/tires/documents", &json!([{"id": 1}])).await?;
        }
        Ok(())
    };
    tokio::try_join!(try_join_all((0..600).map(|_| send_lists())), send_changes)?;
    let [sent_count, refused_count] = [sent_count, refused_count].map(AtomicU64::into_inner);
    ensure!(refused_count > 0, "none of {sent_count} writes was refused");
    client.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": "last"}])).await?;
    let stats = client.get_json("/indexes/parts/stats").await?;
    assert_eq!(stats["numberOfDocuments"], (sent_count - refused_count) * ROW_COUNT + 1);
    let metrics = client.get_json("/metrics").await?.to_string();
    assert!(metrics.contains(&format!("lockstep_refused_writes_total {refused_count}\\n")));
    Ok(())
}
