//! The index replica of one node.

mod config;
mod status;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use lockstep_types::{ApiError, AppliedPosition, IndexOperation, NodeId, PayloadRef, TaskUid};

pub use config::ReplicaConfig;
pub use status::*;

/// The `stale` and `stalenessMs` fields of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Freshness {
    pub stale: bool,
    pub staleness_ms: u64,
}

/// Answers a forwarded read from local state, without forwarding it again.
pub type ReadHandler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

/// The recomputed position of one replica (`None` before the first batch), or what went wrong.
pub type ScrubResult = Result<Option<AppliedPosition>, String>;

pub struct Replica {}

#[allow(unused_variables)]
impl Replica {
    /// Returns the freshness of the index version at `position`, or `None` if the node must not
    /// answer from local state. Load the version first, then call this. Lock-free.
    pub fn get_freshness(&self, position: Option<&AppliedPosition>) -> Option<Freshness> {
        todo!()
    }

    /// Whether the node holds a usable read lease (`/health/fresh`).
    pub fn is_fresh(&self) -> bool {
        todo!()
    }

    /// Whether the node can answer reads, even stale or forwarded ones (`/health`).
    pub fn is_available(&self) -> bool {
        todo!()
    }

    /// Waits until the published version includes `task_uid`. Fails with `min_task_not_applied`
    /// after `timeout`, or at once for a uid that disaster recovery skipped. The caller still
    /// compares the version that it loads afterward, because a restore can publish an older one.
    pub async fn wait_for_task(
        &self,
        task_uid: TaskUid,
        timeout: Duration,
    ) -> Result<(), ApiError> {
        todo!()
    }

    /// Registers the handler of reads that other nodes forward to this one.
    pub fn set_read_handler(&self, handler: ReadHandler) {
        todo!()
    }

    /// Sends `request` to the read handler of a lease holder. `min_task_timeout` extends the
    /// forwarding timeout. Returns `None` if no holder is known or none answers in time.
    pub async fn forward_read(&self, request: Bytes, min_task_timeout: Duration) -> Option<Bytes> {
        todo!()
    }

    /// Returns once every node with a usable lease has applied the committed log entry at
    /// `log_index`, such as a key revocation. Takes at most one lease period. Works on any node.
    pub async fn wait_for_lease_holders(&self, log_index: u64) {
        todo!()
    }

    /// Has all replicas prepare a stored payload, and waits for them until a deadline. The leader
    /// calls this before it proposes `RegisterTask`. Returns at once for small tasks.
    pub async fn prepare_on_all_replicas(&self, operation: &IndexOperation, payload: PayloadRef) {
        todo!()
    }

    /// Applies backpressure (`too_many_requests`) to a write of `payload_bytes` (0 if unknown).
    pub fn admit_write(&self, payload_bytes: u64) -> Result<(), ApiError> {
        todo!()
    }

    /// Describes this replica without network access.
    pub fn get_status(&self) -> ReplicaStatus {
        todo!()
    }

    /// Asks every member for its status, with a short timeout.
    pub async fn get_replication_status(&self) -> ReplicationStatus {
        todo!()
    }

    /// Has every member recompute its checksums and digest from disk and compare the digest with
    /// the log (`cluster verify`). A member that fails restores itself.
    pub async fn scrub_all_replicas(&self) -> BTreeMap<NodeId, ScrubResult> {
        todo!()
    }

    /// Releases the read lease for good, so that a shutdown delays no batch. Reads are forwarded.
    pub async fn release_lease(&self) {
        todo!()
    }

    /// Commits a last checkpoint and stops the background tasks. Call it before Raft stops.
    pub async fn shut_down(&self) {
        todo!()
    }
}
