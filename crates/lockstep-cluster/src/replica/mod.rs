//! What the components of a node's index replica have in common: their access
//! to the rest of the node, the position of the published version, and their status types.
//!
//! A *batch count* is the number of batches in a state, and so the uid of the next batch. The
//! *retention floor* is the first retained batch. Locks are taken in this order: the lease table,
//! the task state, the progress.

mod agreement;
mod context;
mod peer_keys;
mod position;
mod shard_work;
mod state;
mod status;

pub use crate::replica_config::ReplicaConfig;
pub(crate) use agreement::{Agreement, find_agreement_by};
pub(crate) use context::{ReplicaContext, join_member_names};
pub(crate) use peer_keys::PeerKeys;
pub(crate) use position::*;
pub(crate) use shard_work::{BatchRevision, Computation, ShardWork};
pub(crate) use state::{CopiedBatch, Progress, ReplicaState, Restore};
pub use status::*;
