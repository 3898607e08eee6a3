//! I10, I11 and I12: each node in turn has its disk rolled back, corrupted or filled, and
//! recovers with its original command line.

use anyhow::{Result, ensure};
use lockstep_verify::history::Availability;
use lockstep_verify::{Cluster, Method, Workload, WorkloadOptions, wait_until};
use serde_json::Value;

use crate::catalog::{DOCUMENTS_PATH, generate_parts};
use crate::create_options;

/// Returns once every node has truncated its log, so that recovery needs snapshots.
async fn start_cluster_with_history() -> Result<(Cluster, Workload)> {
    let options = create_options().with_arguments(&["--checkpoint-interval-ms", "500"]);
    let cluster = Cluster::start(options).await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    for node in cluster.list_nodes() {
        wait_for_status_field(&cluster, node, "/log/purgedIndex").await?;
    }
    Ok((cluster, workload))
}

/// Returns the value at `pointer` in the node's `/cluster` response, once it is not null.
pub async fn wait_for_status_field(cluster: &Cluster, node: usize, pointer: &str) -> Result<Value> {
    wait_until(&format!("node {node} reports {pointer}"), async || {
        let status = cluster.get_client(node).get_json("/cluster").await?;
        let value = status.pointer(pointer).cloned().unwrap_or_default();
        ensure!(!value.is_null(), "{status}");
        Ok(value)
    })
    .await
}

#[tokio::test]
async fn rolled_back_nodes_catch_up() -> Result<()> {
    let (mut cluster, workload) = start_cluster_with_history().await?;
    for node in cluster.list_nodes() {
        cluster.kill_node(node);
        let image = cluster.create_image(node)?;
        cluster.start_node(node)?;
        // The second rollback restores an id that the first may have retired.
        for _ in 0..2 {
            cluster.wait_until_all_vote().await?;
            workload.wait_for_writes(15).await?;
            cluster.roll_back_disk(node, &image)?;
            cluster.start_node(node)?;
        }
        cluster.wait_until_all_vote().await?;
    }
    cluster.verify_workload(workload).await.map(drop)
}

#[tokio::test]
async fn nodes_recover_from_a_flipped_bit_in_each_kind_of_file() -> Result<()> {
    let (mut cluster, workload) = start_cluster_with_history().await?;
    let (mut seed, mut payload_file_count, mut journal_count) = (0, 0, 0);
    for node in cluster.list_nodes() {
        for subdirectory in ["raft", "tasks", "payloads", "indexes"] {
            workload.wait_for_writes(5).await?;
            if subdirectory == "payloads" {
                // This payload is too large for the journal, so it gets a file of its own.
                let (client, parts) = (cluster.get_client(node), generate_parts(0..2000));
                client.run_task(Method::POST, DOCUMENTS_PATH, &parts).await?;
            }
            cluster.kill_node(node);
            seed += 1;
            let mut file_count = cluster.flip_bits(node, subdirectory, seed);
            if subdirectory == "payloads" {
                let flipped_count = cluster.flip_bits(node, "payloads.journal", seed);
                payload_file_count += file_count;
                journal_count += flipped_count;
                file_count += flipped_count;
            }
            assert_ne!(file_count, 0, "{subdirectory} is empty");
            cluster.start_node(node)?;
            cluster.wait_until_all_vote().await?;
        }
    }
    assert_ne!(payload_file_count, 0, "no payload file was corrupted");
    assert_ne!(journal_count, 0, "no payload journal was corrupted");
    cluster.verify_workload(workload).await.map(drop)
}

#[tokio::test]
async fn nodes_with_full_disks_resume_when_space_returns() -> Result<()> {
    let (mut cluster, workload) = start_cluster_with_history().await?;
    for node in cluster.list_nodes() {
        let id = wait_for_status_field(&cluster, node, "/id").await?;
        cluster.fill_disk(node)?;
        workload.wait_for_writes(20).await?;
        if node % 2 == 1 {
            cluster.restart_node(node)?;
        }
        let others = cluster.list_other_nodes(&[node]).into_iter();
        let clients: Vec<_> = others.map(|other| cluster.get_client(other)).collect();
        workload.expect_availability(Availability::Majority, &clients).await?;
        cluster.restore_disk(node)?;
        workload.expect_availability(Availability::Majority, &cluster.list_clients()).await?;
        cluster.wait_until_all_vote().await?;
        assert_eq!(wait_for_status_field(&cluster, node, "/id").await?, id);
    }
    cluster.verify_workload(workload).await.map(drop)
}

#[tokio::test]
async fn full_leader_that_reaches_a_bare_majority_hands_over() -> Result<()> {
    let (mut cluster, workload) = start_cluster_with_history().await?;
    let leader = cluster.wait_for_leader().await?;
    let followers = cluster.list_other_nodes(&[leader]);
    cluster.fill_disk(leader)?;
    cluster.partition_nodes(&[leader], &followers[..2]);
    let clients: Vec<_> = followers.iter().map(|node| cluster.get_client(*node)).collect();
    workload.expect_availability(Availability::Majority, &clients).await?;
    cluster.verify_workload(workload).await.map(drop)
}

#[tokio::test]
async fn all_nodes_are_killed_at_once() -> Result<()> {
    let (mut cluster, workload) = start_cluster_with_history().await?;
    for _ in 0..3 {
        workload.wait_for_writes(20).await?;
        cluster.kill_nodes(&cluster.list_nodes());
        cluster.recover_all()?;
    }
    // The markers verify the disks of a bare majority.
    workload.wait_for_writes(20).await?;
    cluster.kill_nodes(&cluster.list_nodes());
    (0..3).try_for_each(|node| cluster.start_node(node))?;
    workload.expect_availability(Availability::Majority, &cluster.list_clients()[..3]).await?;
    cluster.verify_workload(workload).await.map(drop)
}
