//! Short runs of the random fault schedule. `lockstep-verify run` does long ones.

use std::time::Duration;

use anyhow::Result;
use lockstep_verify::schedule::{Round, ScheduleOptions, run_schedule};
use lockstep_verify::{Cluster, WorkloadOptions};

use crate::{create_disk_options, create_options};

async fn run_rounds(rounds: &[Round], duration: Duration) -> Result<()> {
    let mut cluster = Cluster::start(create_disk_options()).await?;
    let options = ScheduleOptions {
        duration,
        rounds: rounds.to_vec(),
        first_rounds: Vec::new(),
        node_faults: Vec::new(),
    };
    println!("{}", run_schedule(&mut cluster, WorkloadOptions::default(), &options).await?);
    Ok(())
}

#[tokio::test]
async fn random_faults_break_no_promise() -> Result<()> {
    run_rounds(&[], Duration::from_secs(30)).await
}

#[tokio::test]
async fn split_and_loss_of_a_zone_and_a_shard_break_no_promise() -> Result<()> {
    let shard_count = 2;
    let mut cluster =
        Cluster::start_with_shards(create_options().with_node_count(3), shard_count).await?;
    let options = ScheduleOptions {
        duration: Duration::ZERO,
        rounds: Vec::new(),
        first_rounds: vec![Round::ShardLoss, Round::Split, Round::ZoneLoss],
        node_faults: Vec::new(),
    };
    let workload_options = WorkloadOptions { shard_count, ..WorkloadOptions::default() };
    println!("{}", run_schedule(&mut cluster, workload_options, &options).await?);
    Ok(())
}

#[tokio::test]
async fn minority_refuses_writes_and_serves_stale_reads() -> Result<()> {
    run_rounds(&[Round::MajorityLoss], Duration::from_secs(1)).await
}

#[tokio::test]
async fn errors_on_all_disks_at_once_break_no_promise() -> Result<()> {
    run_rounds(&[Round::FailAllDisks], Duration::from_secs(20)).await
}
