//! I4 and I15: a replica whose state is wrong restores itself, and a batch that keeps crashing the
//! process is retried with a growing delay, until an operator fails its task.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Client, Cluster, DEFAULT_TIMEOUT, Method, Response, wait_until};
use serde_json::{Value, json};

use crate::catalog::*;
use crate::create_options;
use crate::lost_disks::wait_for_status_field;

const SEARCH_PATH: &str = "/indexes/catalog/search";

async fn set_price(client: &Client, id: u64, price: u64) -> Result<u64> {
    client.run_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": id, "price": price}])).await
}

async fn search_locally(client: &Client) -> Result<Value> {
    let request = client.build_request(Method::GET, SEARCH_PATH).header("Lockstep-Read", "local");
    Response::receive(request).await?.into_success()
}

/// The index files of another cluster pass every checksum, so only the digest exposes them.
#[tokio::test]
async fn replica_with_a_wrong_digest_restores_itself() -> Result<()> {
    let mut other_cluster = Cluster::start(create_options().with_node_count(1)).await?;
    set_price(&other_cluster.get_client(0), 1, 999).await?;
    other_cluster.verify_convergence().await?;
    other_cluster.terminate_node(0).await?;
    let saved_directory = tempfile::tempdir()?;
    let other_indexes = saved_directory.path().join("indexes");
    fs::rename(other_cluster.get_data_directory(0).join("indexes"), &other_indexes)?;
    // The harness limits the number of concurrent clusters.
    drop(other_cluster);

    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let (writer, node) = (cluster.get_client(0), 2);
    set_price(&writer, 1, 10).await?;
    // While batch 0 is retained, the replica restores itself by replay instead of from a snapshot.
    wait_until("the retention floor passes batch 0", async || {
        ensure!(read_status_number(&cluster, node, "/replication/retentionFloor").await? > 0);
        Ok(())
    })
    .await?;
    cluster.terminate_node(node).await?;
    let index_directory = cluster.get_data_directory(node).join("indexes");
    fs::remove_dir_all(&index_directory)?;
    fs::rename(other_indexes, index_directory)?;
    set_price(&writer, 2, 20).await?;
    cluster.start_node(node)?;

    let client = cluster.get_client(node);
    let get_fresh_answer = async || {
        Some(search_locally(&client).await?)
            .filter(|answer| answer["stale"] == false)
            .context("the answer is stale")
    };
    let answer = wait_until("the replica is fresh", get_fresh_answer).await?;
    assert_eq!(answer["hits"], json!([{"id": 1, "price": 10}, {"id": 2, "price": 20}]));
    assert_eq!(read_status_number(&cluster, node, "/replica/counters/divergenceCount").await?, 1);
    assert_eq!(read_status_number(&cluster, node, "/replica/counters/corruptionCount").await?, 0);
    assert_eq!(read_status_number(&cluster, node, INSTALLED_SNAPSHOTS).await?, 1);
    cluster.verify_convergence().await
}

/// Kills the node whenever it begins the batch, as the kernel does when a batch exhausts memory.
#[tokio::test]
async fn applier_backs_off_after_three_crashes_until_the_task_is_failed() -> Result<()> {
    let options = create_options().with_node_count(1);
    let mut cluster =
        Cluster::start(options.with_arguments(&["--preparation-timeout-ms", "0"])).await?;
    let client = cluster.get_client(0);
    let crashing_uid = set_price(&client, 1, 10).await? + 1;
    let attempts_path = cluster.get_data_directory(0).join("tasks/attempts");
    let mut attempt_record = fs::read(&attempts_path)?;
    // The first kill may precede the response.
    let upload = client.build_request(Method::POST, DOCUMENTS_PATH);
    tokio::spawn(upload.json(&generate_parts(2..200_000)).send());
    for _ in 0..3 {
        let attempt_start = async {
            while fs::read(&attempts_path)? == attempt_record {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(DEFAULT_TIMEOUT, attempt_start).await??;
        cluster.kill_node(0);
        attempt_record = fs::read(&attempts_path)?;
        cluster.start_node(0)?;
    }

    let error = wait_for_status_field(&cluster, 0, "/replica/error").await?.to_string();
    assert!(error.contains("panicked 3 times") && error.contains("fail-task"), "{error}");
    assert_eq!(wait_for_status_field(&cluster, 0, "/replica/phase").await?, "stopped");
    let change = json!([{"id": 1, "price": 11}]);
    let later_uid = client.submit_task(Method::PUT, DOCUMENTS_PATH, &change).await?;
    assert_eq!(search_locally(&client).await?["hits"], json!([{"id": 1, "price": 10}]));

    let uid_argument = crashing_uid.to_string();
    cluster.run_command(&["cluster", "fail-task", &uid_argument, "--url", &client.url]).await?;
    let task = client.wait_for_task(crashing_uid).await?;
    assert_eq!(task["error"]["code"], "task_failed_by_operator", "{task}");
    assert_eq!(client.wait_for_task(later_uid).await?["status"], "succeeded");
    assert_eq!(search_locally(&client).await?["hits"], change);
    cluster.verify_convergence().await
}
