//! The messages between a replica and the leader about leases and batch results.

use std::time::Duration;

use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::replica::{BatchReport, CatchUpStage, ShardWork};
use crate::retention::RetentionReport;

/// Bounds a report and a `FinishBatch` entry. The batch that crosses the limit is included.
pub(super) const MAX_OUTCOMES_PER_MESSAGE: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SessionId {
    pub node_id: NodeId,
    pub nonce: u64,
}

/// A session's progress. Each message repeats the oldest unfinished results, so that neither a
/// lost message nor a leader change needs a retransmission protocol.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Report {
    pub session: SessionId,
    pub applied_batch_count: u64,
    /// The session gives no fresh answer from a version with fewer batches.
    pub held_batch_count: u64,
    pub batches: Vec<BatchReport>,
    #[serde(default, skip_serializing_if = "ShardWork::is_unused")]
    pub shard_work: ShardWork,
}

impl Request for Report {
    type Response = ();
    const SERVICE: &'static str = "replica.report";
    const LANE: Lane = Lane::Control;
}

/// Asks `session` to give no fresh answer until it has published `batch_count` batches.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HoldRequest {
    pub session: SessionId,
    pub batch_count: u64,
}

impl Request for HoldRequest {
    type Response = Report;
    const SERVICE: &'static str = "replica.hold";
    const LANE: Lane = Lane::Control;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Release(pub SessionId);

impl Request for Release {
    type Response = ();
    const SERVICE: &'static str = "replica.release";
    const LANE: Lane = Lane::Control;
}

#[derive(Serialize, Deserialize)]
pub(super) struct LeaseRequest {
    pub report: Report,
    /// `false` if the replica only reports.
    pub can_use_lease: bool,
    pub retention: RetentionReport,
    pub catch_up_stage: CatchUpStage,
    /// Whether the replica waits to retry, or is retrying, a batch on which it has crashed.
    pub needs_retry_permit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Grant {
    pub duration: Duration,
    /// The number of batches that make the lease usable.
    pub required_batch_count: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LeaseReply {
    pub grant: Option<Grant>,
    pub committed_log_index: u64,
    pub committed_task_count: u64,
    pub finished_batch_count: u64,
    /// Other nodes that hold a lease and keep up, from the requester's shard and then from each
    /// other one. Only the leader gets the complete list.
    pub lease_holders: Vec<NodeId>,
    pub must_recompute: bool,
    pub has_retry_permit: bool,
    pub are_large_merges_deferred: bool,
    pub are_large_writes_throttled: bool,
}

impl Request for LeaseRequest {
    /// `None` if the receiver cannot confirm that it leads.
    type Response = Option<LeaseReply>;
    const SERVICE: &'static str = "replica.lease";
    const LANE: Lane = Lane::Control;
}

/// Answered once the receiver has applied the log entry with this index.
#[derive(Serialize, Deserialize)]
pub(super) struct LogWait(pub u64);

impl Request for LogWait {
    /// `false` after a timeout.
    type Response = bool;
    const SERVICE: &'static str = "replica.wait_for_log";
    const LANE: Lane = Lane::Control;
}
