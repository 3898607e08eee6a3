//! The replicated log and the task state that it produces.
//!
//! openraft replicates the log. This module adds the stores, the transport, cluster formation, the
//! election timer, and a quorum rule that tolerates disks restored from an old image ([`quorum`]).
//! [`Consensus`] outlives the Raft instance, which is restarted when the node takes a new id or
//! gives up leadership.

mod context;
mod discovery;
mod election;
mod formation;
mod handle;
mod leader_clock;
mod leadership;
mod monitor;
pub mod quorum;
mod startup;
mod storage;
mod supervisor;
#[cfg(test)]
mod test_node;
mod transport;
mod types;
mod view;
mod view_publisher;

pub(crate) use discovery::AddressRecord;
pub use handle::{Applied, Consensus, ConsensusError};
pub(crate) use leader_clock::{LeaderClock, compute_min_duration};
pub(crate) use leadership::MembershipChange;
pub use monitor::QuorumStatus;
pub(crate) use startup::open_consensus;
pub use storage::{
    FORK_DIRECTORY_PREFIX, StartError, StoreError, complete_founding, decode_members,
    decode_task_state, found_cluster, load_task_state,
};
pub use view::{ClusterView, LogStatus, Member, Role};
