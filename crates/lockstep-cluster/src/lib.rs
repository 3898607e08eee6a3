//! Raft adapter, index applier, read leases, retention, snapshot transfer and membership.
//!
//! [`Node`] is the entry point. The crate reaches the clock, the network, the disk and randomness
//! only through [`lockstep_runtime::Runtime`], so it runs unchanged in the seeded simulator.

mod config;
pub mod consensus;
mod node;
pub mod replica;
mod status;

pub use config::{ClusterConfig, RaftConfig};
pub use node::{Node, StartError, TaskRequest};
pub use status::{ClusterStatus, MemberStatus, NodeStatus, PayloadStoreStatus};
