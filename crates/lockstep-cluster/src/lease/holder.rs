//! A replica's messages to the leader: batch reports, lease renewals and releases.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_types::{AppliedPosition, NodeId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, sleep_until};

use super::freshness::{CommitObservation, Freshness, Lease, LeaseState, add_drift_margin};
use super::messages::{
    LeaseReply, LeaseRequest, LogWait, MAX_OUTCOMES_PER_MESSAGE, Release, Report,
};
use super::table::SessionId;
use crate::replica::{
    CatchUpStage, Progress, ReplicaContext, ReplicaState, Restore, count_batches, count_tasks,
};
use crate::retention::RetentionPlanner;
use crate::snapshot::SnapshotClient;

/// How far the leader's wall clock may be ahead of this node's in a staleness estimate.
const WALL_CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_secs(1);

struct Renewal {
    session_nonce: u64,
    requested_at: Duration,
    reply: LeaseReply,
}

pub struct LeaseHolder {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    retention: Arc<RetentionPlanner>,
    snapshots: Arc<SnapshotClient>,
    lease_state: ArcSwap<LeaseState>,
    /// The other lease holders in the leader's last reply, without those that have failed since.
    other_holders: watch::Sender<BTreeSet<NodeId>>,
    members_changed_at: Mutex<Duration>,
    /// From the leader's last reply. The local log may be behind it.
    leader_finished_batch_count: AtomicU64,
}

impl LeaseHolder {
    pub(crate) fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        retention: Arc<RetentionPlanner>,
        snapshots: Arc<SnapshotClient>,
    ) -> Arc<Self> {
        let holder = Arc::new(Self {
            context,
            state,
            retention,
            snapshots,
            lease_state: ArcSwap::default(),
            other_holders: watch::Sender::default(),
            members_changed_at: Mutex::default(),
            leader_finished_batch_count: AtomicU64::new(0),
        });
        holder.context.register_service(&holder, Self::handle_log_wait);
        holder
    }

    /// Returns the other nodes that held a lease at the leader's last reply.
    pub(crate) fn list_other_holders(&self) -> BTreeSet<NodeId> {
        self.other_holders.borrow().clone()
    }

    pub(crate) async fn wait_for_other_holder(&self) {
        drop(self.other_holders.subscribe().wait_for(|holders| !holders.is_empty()).await);
    }

    /// Leaves `node_id` out of the other holders until the leader's next reply.
    pub(crate) fn forget_holder(&self, node_id: NodeId) {
        self.other_holders.send_if_modified(|holders| holders.remove(&node_id));
    }

    pub(crate) fn get_leader_finished_batch_count(&self) -> u64 {
        self.leader_finished_batch_count.load(Relaxed)
    }

    fn update_lease_state(&self, update: impl Fn(&mut LeaseState)) {
        self.lease_state.rcu(|current| {
            let mut next = LeaseState::clone(current);
            update(&mut next);
            next
        });
    }

    /// Returns once every node with a usable lease has applied the committed log entry at
    /// `log_index`, such as a key revocation. Takes at most one lease period. Works on any node.
    ///
    /// A lease that was requested after the commit is installed only once the entry is applied,
    /// so it is enough to outlast the earlier leases of the members that do not confirm.
    pub async fn wait_for_lease_holders(&self, log_index: u64) {
        let timeout = add_drift_margin(self.context.config.lease_duration);
        let confirmation = async {
            self.context.consensus.wait_for_applied(log_index).await;
            let replies = self.context.call_members(&LogWait(log_index), timeout).await;
            if !replies.values().all(|reply| *reply == Ok(true)) {
                std::future::pending().await
            }
            // A member that was just removed is not asked, and may still hold its last lease.
            let expires_at =
                (*self.members_changed_at.lock()).max(self.context.started_at) + timeout;
            tokio::time::sleep(expires_at.saturating_sub(self.context.get_time())).await;
        };
        tokio::time::timeout(timeout, confirmation).await.ok();
    }

    async fn handle_log_wait(self: Arc<Self>, LogWait(log_index): LogWait) -> bool {
        self.context.wait_for_log(log_index).await
    }

    /// Returns the freshness of the index version at `position`, or `None` if the node must not
    /// answer from local state. Load the version first, then call this: a lease that is usable
    /// for that version now proves that it was fresh when the request arrived.
    pub fn get_freshness(&self, position: Option<&AppliedPosition>) -> Option<Freshness> {
        let position = position.copied();
        let (state, serving) = (self.lease_state.load(), self.state.get_serving_state());
        let now = self.context.get_time();
        serving.can_serve.then(|| {
            let staleness = state.get_staleness(count_tasks(position), now);
            let staleness = staleness.unwrap_or_else(|| self.estimate_staleness(position));
            Freshness {
                stale: state.session_nonce != serving.session_nonce
                    || !state.has_usable_lease(position, now),
                staleness_ms: staleness.as_micros().div_ceil(1000) as u64,
            }
        })
    }

    /// Every task that the version lacks was acknowledged after its last task was enqueued.
    pub(crate) fn estimate_staleness(&self, position: Option<AppliedPosition>) -> Duration {
        let task_uid = position.map_or(0, |position| position.task_uid);
        let enqueued_at =
            self.context.consensus.read_state(|state| Some(state.get_task(task_uid)?.enqueued_at));
        let wall_time = self.context.runtime.clock.get_wall_time_micros();
        let age = Duration::from_micros(wall_time.saturating_sub(enqueued_at.unwrap_or(0)));
        (age + WALL_CLOCK_SKEW_ALLOWANCE)
            .max(add_drift_margin(self.context.get_time() - self.context.started_at))
    }

    /// Whether the node holds a usable read lease (`/health/fresh`).
    pub fn is_fresh(&self) -> bool {
        let position = self.state.get_position();
        let state = self.lease_state.load();
        state.session_nonce == self.state.get_serving_state().session_nonce
            && state.has_usable_lease(position, self.context.get_time())
    }

    /// Releases the read lease for good, so that a shutdown delays no batch. Reads are forwarded.
    pub async fn release_lease(&self) {
        self.state
            .update_progress(|progress| !std::mem::replace(&mut progress.is_shutting_down, true));
        self.update_lease_state(|state| state.lease = None);
        self.release_session(self.get_session_id(self.state.get_session_nonce())).await;
    }

    /// If the message is lost, the leader waits for the lease to expire.
    async fn release_session(&self, session: SessionId) {
        self.context
            .call_leader(&Release(session), self.context.config.lease_renewal_interval)
            .await;
    }

    fn get_session_id(&self, nonce: u64) -> SessionId {
        SessionId { node_id: self.context.consensus.get_view().node_id, nonce }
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
    pub(crate) async fn run_reporter(self: Arc<Self>) {
        let mut progress = self.state.watch_progress();
        let mut session = self.get_session_id(self.state.get_session_nonce());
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
                let next_report_at = Instant::now() + self.context.config.finish_grouping_interval;
                self.context
                    .call_leader(&report, self.context.config.finish_grouping_interval)
                    .await;
                if report.batches.len() > 1 {
                    sleep_until(next_report_at).await;
                }
            }
        }
    }

    /// Renewals overlap, so that one lost message or an unresponsive old leader delays no other.
    pub(crate) async fn run_renewal(self: Arc<Self>) {
        let mut view = self.context.consensus.watch_view();
        let mut interval = tokio::time::interval(self.context.config.lease_renewal_interval);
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
                        *self.members_changed_at.lock() = self.context.get_time();
                    }
                    previous_view = current_view;
                    requests.push(self.request_lease());
                }
            }
        }
    }

    async fn request_lease(&self) -> Option<Renewal> {
        let requested_at = self.context.get_time();
        let retention = self.retention.build_report();
        let catch_up_stage = self.snapshots.get_catch_up_stage();
        self.context
            .payloads
            .set_announcements_ignored(catch_up_stage == CatchUpStage::BulkWritesThrottled);
        let request = {
            let progress = self.state.get_progress();
            let can_use_lease = progress.has_verified_base() && !progress.is_shutting_down;
            LeaseRequest {
                report: self.build_report(&progress),
                applied_batch_count: can_use_lease.then(|| count_batches(progress.position)),
                retention,
                catch_up_stage,
            }
        };
        let mut reply =
            self.context.call_leader(&request, self.context.config.lease_duration).await??;
        if reply.required_batch_count.is_some()
            && !self.context.wait_for_log(reply.committed_log_index).await
        {
            reply.required_batch_count = None;
        }
        Some(Renewal { session_nonce: request.report.session.nonce, requested_at, reply })
    }

    fn install_renewal(&self, Renewal { session_nonce, requested_at, reply }: Renewal) {
        let view = self.context.consensus.get_view();
        let is_other = |id: &NodeId| {
            view.members.get(id).is_some_and(|member| member.name != self.context.name)
        };
        self.other_holders
            .send_replace(reply.lease_holders.iter().copied().filter(is_other).collect());
        self.context.engine.set_large_merges_deferred(reply.are_large_merges_deferred);
        self.retention.set_large_writes_throttled(reply.are_bulk_writes_throttled);
        self.leader_finished_batch_count.store(reply.finished_batch_count, Relaxed);

        let progress = self.state.get_progress();
        let is_same_session = progress.session_nonce == session_nonce && !progress.is_shutting_down;
        self.update_lease_state(|state| {
            let observation =
                CommitObservation { requested_at, task_count: reply.committed_task_count };
            state.add_observation(observation, count_tasks(progress.position));
            if let Some(batch_count) = reply.required_batch_count.filter(|_| is_same_session) {
                state.lease =
                    Some(Lease::new(requested_at, self.context.config.lease_duration, batch_count));
                state.session_nonce = session_nonce;
            }
        });
        if is_same_session && reply.required_batch_count == Some(0) {
            self.state.update_serving_state(|state| state.can_serve = true);
        }
        drop(progress);
        if self.is_fresh() {
            self.snapshots.finish_catch_up();
        }
        if is_same_session && reply.must_recompute {
            tracing::error!("batch results are tied; recomputing from the last checkpoint");
            self.state.end_session(Restore::FromLocalCheckpoint);
        }
    }
}
