//! A replica's messages to the leader: batch reports, lease renewals and releases.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_types::{AppliedPosition, NodeId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, sleep_until};

use super::freshness::{CommitObservation, Freshness, LeaseState, LeaseStatus, add_drift_margin};
use super::messages::{
    HoldRequest, LeaseReply, LeaseRequest, LogWait, MAX_OUTCOMES_PER_MESSAGE, Release, Report,
    SessionId,
};
use crate::replica::{Progress, ReplicaContext, ReplicaState, Restore, count_batches, count_tasks};
use crate::retention::RetentionPlanner;
use crate::snapshot::SnapshotClient;

/// How far the leader's wall clock may be ahead of this node's in a staleness estimate.
const WALL_CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_secs(1);

struct Renewal {
    session_nonce: u64,
    requested_at: Duration,
    reply: LeaseReply,
    /// Set if the leader lacks batches that the session had before the request.
    restore_after_fork: Option<Restore>,
}

/// The leader's last reply.
#[derive(Clone, Default)]
pub(crate) struct LeaderNotice {
    /// When the request was sent. `None` before the first reply.
    pub requested_at: Option<Duration>,
    /// When the last request that was granted was sent.
    pub granted_at: Option<Duration>,
    /// Other nodes that hold a lease and keep up.
    pub holders: Vec<NodeId>,
    /// The local log may be behind it.
    pub finished_batch_count: u64,
    has_retry_permit: bool,
}

impl LeaderNotice {
    pub fn is_younger_than(&self, max_age: Duration, now: Duration) -> bool {
        self.requested_at.is_some_and(|requested_at| now < requested_at + max_age)
    }
}

pub struct LeaseHolder {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    retention: Arc<RetentionPlanner>,
    snapshots: Arc<SnapshotClient>,
    lease_state: ArcSwap<LeaseState>,
    notice: watch::Sender<LeaderNotice>,
    members_changed_at: Mutex<Duration>,
    needs_retry_permit: AtomicBool,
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
            notice: watch::Sender::default(),
            members_changed_at: Mutex::default(),
            needs_retry_permit: AtomicBool::new(false),
        });
        holder.context.register_service(&holder, Self::handle_log_wait);
        holder.context.register_service(&holder, Self::handle_hold_request);
        holder
    }

    /// Notifies after each reply of the leader, once its lease is installed.
    pub(crate) fn watch_notice(&self) -> watch::Receiver<LeaderNotice> {
        self.notice.subscribe()
    }

    pub(crate) fn get_notice(&self) -> LeaderNotice {
        self.notice.borrow().clone()
    }

    /// On the leader, returns all other nodes that hold a lease and keep up.
    pub(crate) fn list_other_holders(&self) -> BTreeSet<NodeId> {
        self.notice.borrow().holders.iter().copied().collect()
    }

    /// Asks for, or returns, the permission to retry a batch on which this replica has crashed.
    pub(crate) fn set_needs_retry_permit(&self, needs_permit: bool) {
        if self.needs_retry_permit.swap(needs_permit, Relaxed) && !needs_permit {
            self.notice.send_modify(|notice| notice.has_retry_permit = false);
        }
    }

    pub(crate) fn has_retry_permit(&self) -> bool {
        let notice = self.notice.borrow();
        notice.has_retry_permit
            && notice.is_younger_than(self.context.config.lease_duration, self.context.get_time())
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
        let started_at = Instant::now();
        let is_applied = self.context.wait_for_log(log_index).await;
        let logged_millis =
            self.context.consensus.read_state(|state| state.lease_duration_millis());
        let timeout = add_drift_margin(
            logged_millis.map_or(self.context.config.lease_duration, Duration::from_millis),
        );
        let confirmation = async {
            let replies = self.context.call_members(&LogWait(log_index), timeout).await;
            // A stopping node may no longer run the task that records changes of the members.
            let is_stopping = self.state.get_progress().is_shutting_down;
            if is_stopping || !(is_applied && replies.values().all(|reply| *reply == Ok(true))) {
                std::future::pending().await
            }
            // A member that was just removed is not asked, and may still hold its last lease.
            let expires_at =
                (*self.members_changed_at.lock()).max(self.context.started_at) + timeout;
            tokio::time::sleep(expires_at.saturating_sub(self.context.get_time())).await;
        };
        tokio::time::timeout_at(started_at + timeout, confirmation).await.ok();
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
                stale: state.get_status(serving.session_nonce, position, now)
                    != LeaseStatus::Usable
                    || !serving.can_be_fresh(position),
                staleness_ms: staleness.as_micros().div_ceil(1000) as u64,
            }
        })
    }

    /// Every task that the version lacks was acknowledged after the first of them was enqueued.
    pub(crate) fn estimate_staleness(&self, position: Option<AppliedPosition>) -> Duration {
        let uptime = add_drift_margin(self.context.get_time() - self.context.started_at);
        let enqueued_at = (self.context.consensus)
            .read_state(|state| state.get_enqueued_at_lower_bound(count_tasks(position)));
        // The later of the two, so that neither a slow clock here nor one of a peer lowers the bound.
        let own_time = self.context.runtime.clock.get_wall_time_micros();
        let wall_time = own_time.max(self.context.clock.get_median_time_micros());
        let age = Duration::from_micros(wall_time.saturating_sub(enqueued_at));
        uptime.max(age + WALL_CLOCK_SKEW_ALLOWANCE)
    }

    pub(crate) fn get_status(&self, position: Option<AppliedPosition>) -> LeaseStatus {
        let (serving, now) = (self.state.get_serving_state(), self.context.get_time());
        match self.lease_state.load().get_status(serving.session_nonce, position, now) {
            LeaseStatus::Usable if !serving.can_be_fresh(position) => LeaseStatus::Held,
            status => status,
        }
    }

    /// Whether the node holds a read lease that is usable or held. Its API keys are then current.
    pub fn is_fresh(&self) -> bool {
        let status = self.get_status(self.state.get_position());
        matches!(status, LeaseStatus::Usable | LeaseStatus::Held)
    }

    /// Unlike `is_fresh`, excludes a lease whose batches are not published yet.
    pub(crate) fn has_usable_lease(&self) -> bool {
        self.get_status(self.state.get_position()) == LeaseStatus::Usable
    }

    /// Whether the node's answers are fresh, at most after the batches of a hold, and stay so for
    /// `duration` without a renewal (`/health/fresh`).
    pub fn stays_fresh_for(&self, duration: Duration) -> bool {
        // A batch is confirmed before it is published, so the position is read first.
        let position = self.state.get_position();
        let (serving, lease) = (self.state.get_serving_state(), self.lease_state.load());
        let end = self.context.get_time().saturating_add(duration);
        let status = lease.get_status(serving.session_nonce, position, end);
        matches!(status, LeaseStatus::Usable | LeaseStatus::Held)
            && lease.has_staleness_bound(position)
            && serving.can_be_fresh(position)
    }

    /// The hold is visible to searches before the reply is built.
    async fn handle_hold_request(self: Arc<Self>, request: HoldRequest) -> Report {
        let progress = self.state.get_progress();
        if progress.session_nonce == request.session.nonce {
            self.update_lease_state(|state| {
                state.hold_reads(request.session.nonce, request.batch_count)
            });
        }
        self.build_report(&progress)
    }

    /// Releases the read lease for good, so that a shutdown delays no batch. Reads are forwarded.
    pub async fn release_lease(&self) {
        self.state
            .update_progress(|progress| !std::mem::replace(&mut progress.is_shutting_down, true));
        self.update_lease_state(LeaseState::drop_lease);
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
        let (mut outcome_count, applied_batch_count) = (0, progress.count_reportable_batches());
        let batches = progress.unverified_reports.iter().take_while(|report| {
            let has_room = outcome_count < MAX_OUTCOMES_PER_MESSAGE;
            outcome_count += report.result.outcomes.len();
            has_room && report.result.position.batch_uid < applied_batch_count
        });
        Report {
            applied_batch_count,
            held_batch_count: self.lease_state.load().get_held_batch_count(progress.session_nonce),
            batches: batches.cloned().collect(),
            shard_work: progress.shard_work.clone(),
            session: self.get_session_id(progress.session_nonce),
        }
    }

    /// Sends each result as soon as it is published, or in groups while several are unfinished.
    /// Lease requests repeat what is lost.
    pub(crate) async fn run_reporter(self: Arc<Self>) {
        let mut progress = self.state.watch_progress();
        let mut session = self.get_session_id(self.state.get_session_nonce());
        let mut last_sent_counts = (0, None);
        while progress.changed().await.is_ok() {
            let report = self.build_report(&progress.borrow_and_update());
            if report.session.nonce != session.nonce {
                self.release_session(session).await;
                last_sent_counts = (0, None);
            }
            session = report.session;
            let last_batch = report.batches.last().map(|batch| batch.result.position.batch_uid);
            if (report.applied_batch_count, last_batch) <= last_sent_counts {
                continue;
            }
            let unfinished_count = match last_batch {
                Some(_) => report.batches.len() as u64,
                None => self.count_unfinished_decisions(report.applied_batch_count),
            };
            if unfinished_count > 0 {
                last_sent_counts = (report.applied_batch_count, last_batch);
                // The reply is empty, so a distant leader's must not delay the next report.
                let next_report_at = Instant::now() + self.context.config.finish_grouping_interval;
                self.context
                    .call_leader(&report, self.context.config.finish_grouping_interval)
                    .await;
                if unfinished_count > 1 {
                    sleep_until(next_report_at).await;
                }
            }
        }
    }

    /// A decided batch has its result in the log, so the leader needs only `applied_batch_count`.
    fn count_unfinished_decisions(&self, applied_batch_count: u64) -> u64 {
        self.context.consensus.read_state(|state| {
            let count = applied_batch_count.saturating_sub(state.next_unfinished_batch_uid());
            count * u64::from(state.is_sharded())
        })
    }

    /// Sends the shard's report on each undecided batch at once, whatever other message is in flight.
    pub(crate) async fn run_shard_reporter(self: Arc<Self>) {
        let mut progress = self.state.watch_progress();
        let (mut calls, mut sent_sequence) = (FuturesUnordered::new(), 0);
        let context = &*self.context;
        loop {
            let has_new_report = |progress: &Progress| {
                progress.shard_work.has_report() && progress.shard_work.sequence != sent_sequence
            };
            let report = tokio::select! {
                biased;
                Some(_) = calls.next() => continue,
                Ok(progress) = progress.wait_for(has_new_report) => self.build_report(&progress),
            };
            sent_sequence = report.shard_work.sequence;
            calls.push(
                async move { context.call_leader(&report, context.config.lease_duration).await },
            );
        }
    }

    /// Renewals overlap, so that one lost message or an unresponsive old leader delays no other.
    pub(crate) async fn run_renewal(self: Arc<Self>) {
        let mut view = self.context.consensus.watch_view();
        let mut interval = tokio::time::interval(self.context.config.lease_renewal_interval);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut requests = FuturesUnordered::new();
        let mut previous_view = view.borrow().clone();
        let mut is_odd_tick = false;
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
                _ = interval.tick() => {
                    is_odd_tick = !is_odd_tick;
                    if !(is_odd_tick && self.may_skip_renewal()) {
                        requests.push(self.request_lease());
                    }
                }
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

    /// In a large cluster, read replicas with a young lease renew half as often.
    fn may_skip_renewal(&self) -> bool {
        let view = self.context.consensus.get_view();
        view.is_large()
            && !view.is_voter(view.node_id)
            && self.stays_fresh_for(self.context.config.lease_duration * 3 / 4)
    }

    async fn request_lease(&self) -> Option<Renewal> {
        let requested_at = self.context.get_time();
        let retention = self.retention.build_report();
        let catch_up_stage = self.snapshots.get_catch_up_stage();
        self.context.payloads.set_catching_up(self.snapshots.is_catching_up());
        let is_idle = self.context.consensus.read_state(|state| self.context.is_idle_spare(state));
        let (base, last_copy);
        let request = {
            let progress = self.state.get_progress();
            base = progress.unverified_base;
            last_copy = progress.copied_batches.back().map(|batch| batch.position);
            let can_use_lease =
                progress.has_verified_base() && !progress.is_shutting_down && !is_idle;
            LeaseRequest {
                report: self.build_report(&progress),
                can_use_lease,
                needs_retry_permit: self.needs_retry_permit.load(Relaxed),
                retention,
                catch_up_stage,
            }
        };
        let mut reply =
            self.context.call_leader(&request, self.context.config.lease_duration).await??;
        if reply.grant.is_some() && !self.context.wait_for_log(reply.committed_log_index).await {
            reply.grant = None;
        }
        // A checkpoint's batch was finished, and a copied one committed, before the request.
        let restore_after_fork = if count_batches(base) > reply.finished_batch_count {
            Some(Restore::AheadOfLog)
        } else {
            (count_tasks(last_copy) > reply.committed_task_count)
                .then_some(Restore::FromLocalCheckpoint)
        };
        let session_nonce = request.report.session.nonce;
        Some(Renewal { session_nonce, requested_at, reply, restore_after_fork })
    }

    fn install_renewal(&self, renewal: Renewal) {
        let Renewal { session_nonce, requested_at, reply, restore_after_fork } = renewal;
        self.context.engine.set_large_merges_deferred(reply.are_large_merges_deferred);
        self.retention.set_large_writes_throttled(reply.are_large_writes_throttled);

        let progress = self.state.get_progress();
        let is_same_session = progress.session_nonce == session_nonce && !progress.is_shutting_down;
        self.update_lease_state(|state| {
            let observation =
                CommitObservation { requested_at, task_count: reply.committed_task_count };
            state.add_observation(observation, count_tasks(progress.position));
            if is_same_session {
                state.renew_lease(session_nonce, reply.grant, requested_at);
            }
        });
        if is_same_session && reply.grant.is_some_and(|grant| grant.required_batch_count == 0) {
            self.state.update_serving_state(|state| state.can_serve = true);
        }
        drop(progress);
        let view = self.context.consensus.get_view();
        let mut holders = reply.lease_holders;
        holders.retain(|id| {
            view.members.get(id).is_some_and(|member| member.name != self.context.name)
        });
        let granted_at = reply.grant.map(|_| requested_at).or(self.notice.borrow().granted_at);
        self.notice.send_replace(LeaderNotice {
            granted_at,
            requested_at: Some(requested_at),
            holders,
            finished_batch_count: reply.finished_batch_count,
            has_retry_permit: reply.has_retry_permit,
        });
        if self.is_fresh() {
            self.snapshots.finish_catch_up();
        }
        if let Some(restore) = restore_after_fork.filter(|_| is_same_session) {
            tracing::warn!("the index holds batches that the leader has not finished; restoring");
            self.state.end_session(restore);
        }
        if is_same_session && reply.must_recompute {
            tracing::error!("batch results are tied; recomputing from the last checkpoint");
            self.state.end_session(Restore::FromLocalCheckpoint);
        }
    }
}
