//! A replica's messages to the leader: batch reports, lease renewals and releases.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, MissedTickBehavior, sleep_until};

use super::freshness::{CommitObservation, Lease, add_drift_margin};
use super::ledger::{BatchReport, SessionId};
use super::progress::{Progress, Restore, count_batches, count_tasks};
use super::retention_policy::RetentionReport;
use super::{CatchUpStage, Replica};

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
pub(super) struct LogWait(u64);

impl Request for LogWait {
    /// `false` after a timeout.
    type Response = bool;
    const SERVICE: &'static str = "replica.wait_for_log";
    const LANE: Lane = Lane::Control;
}

struct Renewal {
    session_nonce: u64,
    requested_at: Duration,
    reply: LeaseReply,
}

impl Replica {
    /// Returns once every node with a usable lease has applied the committed log entry at
    /// `log_index`, such as a key revocation. Takes at most one lease period. Works on any node.
    ///
    /// A lease that was requested after the commit is installed only once the entry is applied,
    /// so it is enough to outlast the earlier leases of the members that do not confirm.
    pub async fn wait_for_lease_holders(&self, log_index: u64) {
        let timeout = add_drift_margin(self.config.lease_duration);
        let confirmation = async {
            self.consensus.wait_for_applied(log_index).await;
            let replies = self.call_members(&LogWait(log_index), timeout).await;
            if !replies.values().all(|reply| *reply == Ok(true)) {
                std::future::pending().await
            }
            // A member that was just removed is not asked, and may still hold its last lease.
            let expires_at = self.activity.lock().members_changed_at.max(self.started_at) + timeout;
            tokio::time::sleep(expires_at.saturating_sub(self.get_time())).await;
        };
        tokio::time::timeout(timeout, confirmation).await.ok();
    }

    pub(super) async fn handle_log_wait(self: Arc<Self>, LogWait(log_index): LogWait) -> bool {
        self.wait_for_log(log_index).await
    }

    /// Returns `false` if the entry at `log_index` is not applied within a lease period.
    pub(super) async fn wait_for_log(&self, log_index: u64) -> bool {
        let applied = self.consensus.wait_for_applied(log_index);
        tokio::time::timeout(self.config.lease_duration, applied).await.is_ok()
    }

    /// Releases the read lease for good, so that a shutdown delays no batch. Reads are forwarded.
    pub async fn release_lease(&self) {
        self.progress.send_modify(|progress| progress.is_shutting_down = true);
        self.update_read_state(|state| state.lease = None);
        self.release_session(self.get_session_id(self.get_session_nonce())).await;
    }

    /// If the message is lost, the leader waits for the lease to expire.
    async fn release_session(&self, session: SessionId) {
        self.call_leader(&Release(session), self.config.lease_renewal_interval).await;
    }

    fn get_session_id(&self, nonce: u64) -> SessionId {
        SessionId { node_id: self.consensus.get_view().node_id, nonce }
    }

    fn build_report(&self, progress: &Progress) -> Report {
        let mut outcome_count = 0;
        let batches = progress.unverified_reports.iter().take_while(|report| {
            let has_room = outcome_count < MAX_OUTCOMES_PER_MESSAGE;
            outcome_count += report.result.outcomes.len();
            has_room
        });
        Report {
            batches: batches.cloned().collect(),
            session: self.get_session_id(progress.session_nonce),
        }
    }

    /// Sends each result as soon as it is published, or in groups while several are unfinished.
    /// Lease requests repeat what is lost.
    pub(super) async fn run_reporter(self: Arc<Self>) {
        let mut progress = self.progress.subscribe();
        let mut session = self.get_session_id(self.get_session_nonce());
        let mut last_sent_batch = None;
        while progress.changed().await.is_ok() {
            let report = self.build_report(&progress.borrow_and_update());
            if report.session.nonce != session.nonce {
                self.release_session(session).await;
                last_sent_batch = None;
            }
            session = report.session;
            let last_batch = report.batches.last().map(|batch| batch.result.position.batch_uid);
            if last_batch > last_sent_batch {
                last_sent_batch = last_batch;
                // The reply is empty, so a distant leader's must not delay the next report.
                let next_report_at = Instant::now() + self.config.finish_grouping_interval;
                self.call_leader(&report, self.config.finish_grouping_interval).await;
                if report.batches.len() > 1 {
                    sleep_until(next_report_at).await;
                }
            }
        }
    }

    /// Renewals overlap, so that one lost message or an unresponsive old leader delays no other.
    pub(super) async fn run_lease_renewal(self: Arc<Self>) {
        let mut view = self.consensus.watch_view();
        let mut interval = tokio::time::interval(self.config.lease_renewal_interval);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut requests = FuturesUnordered::new();
        let mut previous_view = view.borrow().clone();
        let mut newest_requested_at = Duration::ZERO;
        loop {
            tokio::select! {
                biased;
                Some(renewal) = requests.next() => {
                    let renewal: Option<Renewal> = renewal;
                    if let Some(renewal) = renewal && renewal.requested_at >= newest_requested_at {
                        newest_requested_at = renewal.requested_at;
                        self.install_renewal(renewal);
                    }
                }
                _ = interval.tick() => requests.push(self.request_lease()),
                Ok(()) = view.changed() => {
                    let current_view = view.borrow().clone();
                    if !previous_view.members.keys().eq(current_view.members.keys()) {
                        self.activity.lock().members_changed_at = self.get_time();
                    }
                    previous_view = current_view;
                    requests.push(self.request_lease());
                }
            }
        }
    }

    async fn request_lease(&self) -> Option<Renewal> {
        let requested_at = self.get_time();
        let retention = self.build_retention_report();
        let catch_up_stage = self.activity.lock().catch_up.get_stage(requested_at);
        self.payloads
            .set_announcements_ignored(catch_up_stage == CatchUpStage::BulkWritesThrottled);
        let request = {
            let progress = self.progress.borrow();
            let can_use_lease = progress.has_verified_base() && !progress.is_shutting_down;
            LeaseRequest {
                report: self.build_report(&progress),
                applied_batch_count: can_use_lease.then(|| count_batches(progress.position)),
                retention,
                catch_up_stage,
            }
        };
        let mut reply = self.call_leader(&request, self.config.lease_duration).await??;
        if reply.required_batch_count.is_some()
            && !self.wait_for_log(reply.committed_log_index).await
        {
            reply.required_batch_count = None;
        }
        Some(Renewal { session_nonce: request.report.session.nonce, requested_at, reply })
    }

    fn install_renewal(&self, Renewal { session_nonce, requested_at, reply }: Renewal) {
        self.set_forwarding_targets(&reply.lease_holders);
        self.engine.set_large_merges_deferred(reply.are_large_merges_deferred);
        {
            let mut activity = self.activity.lock();
            activity.are_bulk_writes_throttled = reply.are_bulk_writes_throttled;
            activity.leader_finished_batch_count = reply.finished_batch_count;
        }

        let progress = self.progress.borrow();
        let is_same_session = progress.session_nonce == session_nonce && !progress.is_shutting_down;
        self.update_read_state(|state| {
            let observation =
                CommitObservation { requested_at, task_count: reply.committed_task_count };
            state.add_observation(observation, count_tasks(progress.position));
            if let Some(batch_count) = reply.required_batch_count.filter(|_| is_same_session) {
                state.lease =
                    Some(Lease::new(requested_at, self.config.lease_duration, batch_count));
                state.can_serve |= batch_count == 0;
            }
        });
        drop(progress);
        if self.is_fresh() {
            self.activity.lock().catch_up.finish_catch_up();
        }
        if is_same_session && reply.must_recompute {
            tracing::error!("batch results are tied; recomputing from the last checkpoint");
            self.end_session(Restore::FromLocalCheckpoint);
        }
    }
}
