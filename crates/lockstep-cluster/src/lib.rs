//! Raft adapter, index applier, read leases, retention, snapshot transfer and membership.
//!
//! [`Node`] is the entry point. The crate reaches the clock, the network, the disk and randomness
//! only through [`lockstep_runtime::Runtime`], so it runs unchanged in the seeded simulator.

mod admission;
mod apply;
mod background_tasks;
pub mod backup;
mod boot_record;
mod clock;
mod clock_record;
mod cluster_version;
mod components;
mod config;
pub mod consensus;
mod inspection;
mod leader_call;
pub mod lease;
mod membership;
mod node;
mod node_context;
mod offset_clock;
mod placement;
pub mod read;
mod read_barrier;
mod repair;
pub mod replica;
mod replica_config;
mod retention;
pub mod scrub;
mod shard_status;
mod snapshot;
mod status;
mod write;

pub use admission::{AdmissionStatus, WriteAdmission, WriteHead, WritePermit};
pub use components::ReplicaComponents;
pub use config::{ClusterConfig, RaftConfig};
pub use consensus::StartError;
pub use node::Node;
pub use repair::{RepairStatus, Replacement, SilentMember};
pub use shard_status::{CriticalZone, PendingShardStatus, ShardStatus};
pub use status::{ClusterStatus, MemberStatus, NodeStatus, PayloadStoreStatus, QueuedWriteStatus};
pub use write::{
    ClientConnection, ClientState, HeldTask, MAX_UNLISTED_WRITE_COUNT, TaskRequest,
    WriteSetReceiver, build_unknown_outcome_error,
};
