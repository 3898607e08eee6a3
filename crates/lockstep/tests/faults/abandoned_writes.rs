//! Clients without idempotency keys time out on a paused node, and retry on another.

use anyhow::{Result, ensure};
use lockstep_verify::history::{Availability, Failure};
use lockstep_verify::{Cluster, Workload, WorkloadOptions};

use crate::create_options;

/// Pauses a follower and then the leader until writes have timed out and later ones have succeeded.
/// The checker rejects an abandoned write that is registered after a later conflicting one.
pub async fn pause_follower_and_leader(cluster: &mut Cluster, workload: Workload) -> Result<()> {
    for is_leader in [false, true, false, true] {
        workload.expect_availability(Availability::Majority, &cluster.list_clients()).await?;
        let leader = cluster.wait_for_leader().await?;
        cluster.pause_node(if is_leader { leader } else { cluster.list_other_nodes(&[leader])[0] });
        // At 20 writes a second, this outlasts the clients' timeout of 3 s.
        workload.wait_for_writes(100).await?;
        cluster.recover_all()?;
    }
    let recorder = workload.get_recorder();
    cluster.verify_workload(workload).await?;
    let history = recorder.lock_history();
    let mut results = history.writes.iter().map(|write| &write.attempts[0].result);
    ensure!(results.any(|result| *result == Err(Failure::NoResponse)), "no write timed out");
    Ok(())
}

#[tokio::test]
async fn abandoned_writes_undo_no_later_write() -> Result<()> {
    let mut cluster = Cluster::start(create_options()).await?;
    let options = WorkloadOptions { sdk_probability: 0.8, ..Default::default() };
    let workload = cluster.start_workload(options).await?;
    pause_follower_and_leader(&mut cluster, workload).await
}

#[tokio::test]
async fn queued_feed_is_registered_before_later_changes() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let options = WorkloadOptions { bulk_probability: 0.1, ..Default::default() };
    let workload = cluster.start_workload(options).await?;
    let recorder = workload.get_recorder();
    lockstep_verify::wait_until("20 feeds were seen in the write queue", async || {
        let count = recorder.lock_history().queued_writes.len();
        ensure!(count >= 20, "only {count} were");
        Ok(())
    })
    .await?;
    cluster.verify_workload(workload).await?;
    Ok(())
}

/// The harness holds the follower's bytes, and delivers them after its clients have given up.
#[tokio::test]
async fn writes_that_were_held_in_a_partition_undo_no_later_write() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let options = WorkloadOptions { sdk_probability: 0.8, ..Default::default() };
    let workload = cluster.start_workload(options).await?;
    for held_ms in [3400, 3700, 4000] {
        workload.expect_availability(Availability::Majority, &cluster.list_clients()).await?;
        let follower = cluster.list_other_nodes(&[cluster.wait_for_leader().await?])[0];
        cluster.partition_one_way(&[follower], &cluster.list_nodes());
        tokio::time::sleep(std::time::Duration::from_millis(held_ms)).await;
        cluster.heal_network();
    }
    cluster.verify_workload(workload).await.map(drop)
}
