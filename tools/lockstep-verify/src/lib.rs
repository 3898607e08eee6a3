//! Black-box verification of a Lockstep cluster: a fault harness for real processes, a recorded
//! workload, and a checker that compares the record with the promises.
//!
//! ```no_run
//! use lockstep_verify::{Cluster, ClusterOptions, WorkloadOptions};
//!
//! # async fn run_example() -> anyhow::Result<()> {
//! let mut cluster = Cluster::start(ClusterOptions::new("target/release/lockstep")).await?;
//! let workload = cluster.start_workload(WorkloadOptions::default()).await?;
//! let leader = cluster.wait_for_leader().await?;
//! cluster.kill_node(leader);
//! workload.wait_for_writes(50).await?;
//! cluster.verify_workload(workload).await?;
//! # Ok(())
//! # }
//! ```

mod background;
pub mod checker;
mod client;
mod harness;
pub mod history;
pub mod model;
pub mod schedule;
mod workload;

pub use background::{DEFAULT_TIMEOUT, wait_until};
pub use client::{Client, Response, is_task_finished, wait_for_convergence};
pub use harness::{
    Cluster, ClusterOptions, DiskImage, DiskOperation, LinkConditions, reserve_address,
};
pub use reqwest::Method;
pub use workload::{Workload, WorkloadOptions};
