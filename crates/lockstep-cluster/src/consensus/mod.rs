//! The replicated log and the task state that it produces.
//!
//! openraft replicates the log. This module adds the stores, the transport, cluster formation
//! (I10), the vote floor (I12) and the election timer. [`Consensus`] outlives the Raft instance,
//! which is restarted when the node takes a new id or gives up leadership.

mod commit_filter;
mod discovery;
mod election;
mod formation;
mod handle;
mod leadership;
mod log_copy;
mod network;
mod replication;
mod snapshot_transfer;
mod storage;
mod supervisor;
mod types;
mod view;
mod vote_floor;

pub use handle::{Applied, Consensus, ConsensusError};
pub(crate) use leadership::MembershipChange;
pub use storage::{StoreError, decode_task_state, found_cluster, load_task_state};
pub use view::{ClusterView, LogStatus, Member, Role};
