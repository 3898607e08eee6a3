//! The messages between a replica and the leader about leases and batch results.

use std::collections::BTreeSet;

use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};

use super::table::SessionId;
use crate::replica::{BatchReport, CatchUpStage};
use crate::retention::RetentionReport;

/// Bounds a report and a `FinishBatch` entry. The batch that crosses the limit is included.
pub(super) const MAX_OUTCOMES_PER_MESSAGE: usize = 1024;

/// The oldest unfinished results of a session. Each message repeats them, so that neither a lost
/// message nor a leader change needs a retransmission protocol.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub session: SessionId,
    pub batches: Vec<BatchReport>,
}

impl Request for Report {
    type Response = ();
    const SERVICE: &'static str = "replica.report";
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
    /// `None` if the replica cannot use a lease, and only reports.
    pub applied_batch_count: Option<u64>,
    pub retention: RetentionReport,
    pub catch_up_stage: CatchUpStage,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LeaseReply {
    /// The number of batches that make the lease usable, or `None` if none is granted.
    pub required_batch_count: Option<u64>,
    pub committed_log_index: u64,
    pub committed_task_count: u64,
    pub finished_batch_count: u64,
    pub lease_holders: BTreeSet<NodeId>,
    pub must_recompute: bool,
    pub are_large_merges_deferred: bool,
    pub are_bulk_writes_throttled: bool,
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
