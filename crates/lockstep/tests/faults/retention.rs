//! F1: payloads are retained for a member that is far behind, within the byte budget.

use anyhow::Result;
use lockstep_verify::{Cluster, WorkloadOptions};

use crate::catalog::*;
use crate::create_options;
use crate::lost_disks::wait_for_status_field;

/// 40 minutes of the reference update stream.
const MISSED_TASK_COUNT: u64 = 16_000;
/// With these, replay is the faster way to catch up. A replica still copies if it has to.
const SLOW_COPY_ARGUMENTS: [&str; 2] = ["--transfer-overhead-ms", "600000"];
const PAYLOAD_COUNT: &str = "/payloadStore/fileCount";

/// Registers `MISSED_TASK_COUNT` tasks across a leader crash, and checks that every other node
/// still holds their payloads after it has checkpointed them. Returns the last uid.
async fn leave_node_behind(cluster: &mut Cluster, node: usize) -> Result<u64> {
    let others = cluster.list_other_nodes(&[node]);
    let leader = cluster.wait_for_leader_among(&others).await?;
    let writer = cluster.get_client(cluster.list_other_nodes(&[node, leader])[0]);
    run_update_stream(&writer, MISSED_TASK_COUNT / 2).await?;
    cluster.kill_node(leader);
    let last_uid = run_update_stream(&writer, MISSED_TASK_COUNT / 2).await?;
    cluster.start_node(leader)?;
    for other in others {
        wait_for_status_number(cluster, other, "/replica/checkpointTaskUid", |uid| uid >= last_uid)
            .await?;
        wait_for_status_number(cluster, other, PAYLOAD_COUNT, |count| count >= MISSED_TASK_COUNT)
            .await?;
    }
    let status = writer.get_json("/cluster").await?;
    let blocker = status["replication"]["blockers"]["retentionFloor"].to_string();
    assert!(blocker.contains(&format!("pinned by {}", cluster.get_name(node))), "{status}");
    Ok(last_uid)
}

async fn wait_until_payloads_are_deleted(cluster: &Cluster) -> Result<()> {
    for node in cluster.list_nodes() {
        wait_for_status_number(cluster, node, "/payloadStore/bytes", |bytes| bytes == 0).await?;
        wait_for_status_number(cluster, node, "/log/purgedIndex", |index| index > 1000).await?;
        wait_for_empty_payload_directory(cluster, node).await?;
    }
    Ok(())
}

#[tokio::test]
async fn follower_stopped_for_16000_tasks_replays_without_snapshot() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_arguments(&SLOW_COPY_ARGUMENTS)).await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    let follower = cluster.list_other_nodes(&[cluster.wait_for_leader().await?])[0];
    wait_for_status_number(&cluster, follower, RETENTION_FLOOR, |floor| floor > 0).await?;
    cluster.kill_node(follower);
    leave_node_behind(&mut cluster, follower).await?;

    cluster.start_node(follower)?;
    cluster.wait_until_fresh(&[follower]).await?;
    cluster.verify_workload(workload).await?;
    assert_eq!(read_status_number(&cluster, follower, INSTALLED_SNAPSHOTS).await?, 0);
    wait_until_payloads_are_deleted(&cluster).await
}

#[tokio::test]
async fn applier_16000_tasks_behind_its_log_replays_without_snapshot() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_arguments(&SLOW_COPY_ARGUMENTS)).await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    let follower = cluster.list_other_nodes(&[cluster.wait_for_leader().await?])[0];
    wait_for_status_number(&cluster, follower, RETENTION_FLOOR, |floor| floor > 0).await?;

    // A directory in place of the checkpoint file is an I/O error for the applier alone.
    cluster.kill_node(follower);
    let checkpoint_path = cluster.get_data_directory(follower).join("indexes/checkpoint");
    let saved_path = cluster.get_data_directory(follower).join("tasks/saved-checkpoint");
    std::fs::rename(&checkpoint_path, &saved_path)?;
    std::fs::create_dir(&checkpoint_path)?;
    cluster.start_node(follower)?;
    let last_uid = leave_node_behind(&mut cluster, follower).await?;
    wait_for_status_number(&cluster, follower, "/lastRegisteredTaskUid", |uid| uid >= last_uid)
        .await?;
    // The error is absent only while the node tries, in vain, to install a peer's checkpoint.
    wait_for_status_field(&cluster, follower, "/replica/error").await?;
    let status = cluster.get_client(follower).get_json("/cluster").await?;
    assert!(status["lastAppliedTaskUid"].is_null(), "{status}");

    // The pause hides the moment at which the path does not exist.
    cluster.pause_node(follower);
    std::fs::remove_dir(&checkpoint_path)?;
    std::fs::rename(&saved_path, &checkpoint_path)?;
    cluster.resume_node(follower);
    cluster.wait_until_fresh(&[follower]).await?;
    cluster.verify_workload(workload).await?;
    assert_eq!(read_status_number(&cluster, follower, INSTALLED_SNAPSHOTS).await?, 0);
    wait_until_payloads_are_deleted(&cluster).await
}

#[tokio::test]
async fn follower_past_the_byte_budget_restores_from_snapshot() -> Result<()> {
    const BUDGET_BYTES: u64 = 1_500_000;
    let options =
        create_options().with_arguments(&["--retention-budget-bytes", &BUDGET_BYTES.to_string()]);
    let mut cluster = Cluster::start(options).await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    let leader = cluster.wait_for_leader().await?;
    let follower = cluster.list_other_nodes(&[leader])[0];
    cluster.kill_node(follower);
    run_update_stream(&cluster.get_client(leader), 2500).await?;
    wait_for_status_number(&cluster, leader, "/payloadStore/bytes", |bytes| bytes <= BUDGET_BYTES)
        .await?;

    cluster.start_node(follower)?;
    cluster.wait_until_fresh(&[follower]).await?;
    cluster.verify_workload(workload).await?;
    assert!(read_status_number(&cluster, follower, INSTALLED_SNAPSHOTS).await? >= 1);
    wait_until_payloads_are_deleted(&cluster).await
}
