//! `restore-index` leaves out a task that a replica had applied before `cluster fail-task`.

use anyhow::{Context, Result, ensure};
use lockstep_runtime::CrashRecord;
use lockstep_runtime::system::SystemDisk;
use lockstep_verify::{Cluster, Method, Response, wait_until};
use serde_json::json;

use crate::catalog::*;
use crate::undo::start_cluster;
use crate::undo_outcomes::{pin_tasks, read_ids, take_backup, undo_tasks};

/// Restarts `node` with a record of 20 crashes in `batch_uid`, whose retry then waits for 10 minutes.
pub async fn delay_batch(cluster: &mut Cluster, node: usize, batch_uid: u64) -> Result<()> {
    cluster.kill_node(node);
    let path = cluster.get_data_directory(node).join("tasks/attempts");
    let batch = json!({"uid": batch_uid, "revision": 0});
    let record = CrashRecord::new(std::sync::Arc::new(SystemDisk), path);
    record.update_counts(|attempts| *attempts = json!([batch, 20]));
    cluster.start_node(node)?;
    cluster.wait_until_fresh(&cluster.list_nodes()).await
}

#[tokio::test]
async fn task_that_an_operator_failed_after_one_replica_applied_it_stays_out() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let client = cluster.get_client(0);
    let uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..3)).await?;
    let batch_uid = client.wait_for_task(uid).await?["batchUid"].as_u64().context("no batch")?;
    for node in [1, 2] {
        delay_batch(&mut cluster, node, batch_uid + 1).await?;
    }
    pin_tasks(&client).await?;
    let uid = client.submit_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    wait_until("node 0 has applied the deletion, which no peer confirms", async || {
        let request = client.build_request(Method::GET, "/indexes/catalog/search");
        let response = Response::receive(request.header("Lockstep-Read", "local")).await?;
        let reply = response.into_success()?;
        ensure!(reply["hits"] == json!([]) && reply["stale"] == true, "{reply}");
        Ok(())
    })
    .await?;
    take_backup(&cluster, 0).await?;
    cluster.run_command(&["cluster", "fail-task", &uid.to_string(), "--url", &client.url]).await?;
    assert_eq!(client.wait_for_task(uid).await?["error"]["code"], "task_failed_by_operator");
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(3..4)).await?;
    let mistake_uid =
        client.run_task(Method::DELETE, &format!("{DOCUMENTS_PATH}/0"), &json!({})).await?;
    undo_tasks(&cluster, 0, &[mistake_uid]).await?;
    assert_eq!(read_ids(&client).await?, [0, 1, 2, 3]);
    cluster.verify_convergence().await
}
