//! Raft adapter, index applier, read leases, retention, snapshot transfer and membership.
//!
//! [`Node`] is the entry point. The crate reaches the clock, the network, the disk and randomness
//! only through [`lockstep_runtime::Runtime`], so it runs unchanged in the seeded simulator.

mod background_tasks;
pub mod backup;
mod config;
pub mod consensus;
mod leader_call;
mod membership;
mod node;
mod read_barrier;
pub mod replica;
mod status;
mod write;

pub use config::{ClusterConfig, RaftConfig};
pub use node::{Node, StartError};
pub use status::{ClusterStatus, MemberStatus, NodeStatus, PayloadStoreStatus};
pub use write::TaskRequest;
