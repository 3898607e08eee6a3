//! The leader's side of leases: it grants them, asks slow holders to hold their searches, and
//! proposes `FinishBatch` entries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_tasks::{Command, FinishBatch, ReplayBatch, Reply, TaskState};
use lockstep_types::{BatchResult, BatchUid, NodeId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::members::MemberTracker;
use super::messages::{
    HoldRequest, LeaseReply, LeaseRequest, MAX_OUTCOMES_PER_MESSAGE, Release, Report,
};
use super::shard_tables::ShardTables;
use super::table::{FinishBlocker, LeaseTable};
use crate::consensus::ClusterView;
use crate::placement::{BatchDecider, MemberReport};
use crate::replica::{
    CatchUpStage, MemberCondition, PendingBatch, ReplicaContext, ReplicaState,
    count_acknowledgeable_tasks, get_revision, join_member_names,
};
use crate::retention::RetentionPlanner;

/// How often a blocked batch is reconsidered, since leases expire without an event.
const FINISH_RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// A reply names at most this many holders of each shard.
const MAX_NAMED_HOLDER_COUNT: usize = 8;

/// What the leader of one term knows beyond the log. One lock serializes grants and decisions.
struct LeaderState {
    term: u64,
    tables: ShardTables,
    members: MemberTracker,
    finish_blocker: Option<(BatchUid, FinishBlocker)>,
}

impl LeaderState {
    /// Decides the longest possible run of unfinished batches.
    fn decide_batches(&mut self, state: &TaskState, now: Duration) -> Vec<BatchResult> {
        let first_uid = state.next_unfinished_batch_uid();
        self.finish_blocker = None;
        let mut results = Vec::new();
        let mut outcome_count = 0;
        while outcome_count < MAX_OUTCOMES_PER_MESSAGE
            && let Some(batch) = state.get_replay_batch(first_uid + results.len() as u64)
        {
            match self.decide_batch(state, batch, now) {
                Ok(result) => {
                    outcome_count += result.outcomes.len();
                    results.push(result);
                }
                Err(blocker) => {
                    self.finish_blocker = Some((batch.uid, blocker));
                    break;
                }
            }
        }
        results
    }

    fn decide_batch(
        &mut self,
        state: &TaskState,
        batch: &ReplayBatch,
        now: Duration,
    ) -> Result<BatchResult, FinishBlocker> {
        if batch.sharded.is_some() {
            let decision = batch.get_decision().ok_or(FinishBlocker::Undecided)?;
            self.tables.finish_decided_batch(batch.uid, now)?;
            return Ok(decision.result.clone());
        }
        let pending =
            PendingBatch { uid: batch.uid, revision: get_revision(state, batch.last_task_uid) };
        let has_failed_task = (state.operator_failed_task_uids().iter())
            .any(|uid| (batch.first_task_uid..=batch.last_task_uid).contains(uid));
        self.tables.get_first_table().decide_batch(pending, has_failed_task, now)
    }
}

fn has_unfinished_batch(state: &TaskState) -> bool {
    state.next_unfinished_batch_uid() < state.count_decided_batches()
}

/// Returns the holders whose ids follow `node_id` cyclically, so that forwarded reads spread evenly.
fn select_holders(holders: &BTreeSet<NodeId>, node_id: NodeId, max_count: usize) -> Vec<NodeId> {
    let rotated = holders.range(node_id..).chain(holders.range(..node_id));
    rotated.copied().filter(|id| *id != node_id).take(max_count).collect()
}

pub(crate) struct BatchFinisher {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    retention: Arc<RetentionPlanner>,
    decider: Arc<BatchDecider>,
    leader: Mutex<Option<LeaderState>>,
    finish_wakeup: Notify,
    hold_wakeup: Notify,
}

impl BatchFinisher {
    pub fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        retention: Arc<RetentionPlanner>,
        decider: Arc<BatchDecider>,
    ) -> Arc<Self> {
        let (leader, finish_wakeup, hold_wakeup) = Default::default();
        let finisher = Arc::new(Self {
            context,
            state,
            retention,
            decider,
            leader,
            finish_wakeup,
            hold_wakeup,
        });
        finisher.context.register_service(&finisher, Self::handle_lease_request);
        finisher.context.register_service(&finisher, Self::handle_report);
        finisher.context.register_service(&finisher, Self::handle_release);
        finisher
    }

    /// Runs `action` with the state of `term`, which this node leads or has led, and the current
    /// time. Returns `None` if the node has since led a later term, or has not yet applied the
    /// entries of the earlier terms, which bound the leases that may still run.
    fn with_leader_state<T>(
        &self,
        term: u64,
        action: impl FnOnce(&mut LeaderState, Duration) -> T,
    ) -> Option<T> {
        let ReplicaContext { config, consensus, .. } = &*self.context;
        let mut slot = self.leader.lock();
        let now = self.context.get_time();
        slot.take_if(|leader| leader.term < term);
        if slot.is_none() && consensus.get_applied().term == term {
            let (finished_batch_count, max_lease_duration) = consensus.read_state(|state| {
                // Tasks without a logged duration come from a release that did not log it.
                let unlogged = state.last_task_uid().map(|_| config.lease_duration);
                let logged = state.lease_duration_millis().map(Duration::from_millis);
                (state.next_unfinished_batch_uid(), logged.or(unlogged).unwrap_or_default())
            });
            let table =
                LeaseTable::new(config.clone(), finished_batch_count, now + max_lease_duration);
            let (mut tables, view) = (ShardTables::new(table), consensus.get_view());
            let log_index = consensus.get_applied().index;
            consensus.read_state(|state| tables.observe_log(state, log_index, &view, now));
            let members = MemberTracker::new(config.lease_duration, now);
            *slot = Some(LeaderState { term, tables, members, finish_blocker: None });
        }
        Some(action(slot.as_mut().filter(|leader| leader.term == term)?, now))
    }

    /// Says why the oldest unfinished batch is not finished, if this node leads.
    pub fn describe_blocker(&self, view: &ClusterView) -> Option<String> {
        let term = view.get_leading_term()?;
        let (batch_uid, blocker) =
            self.with_leader_state(term, |leader, _| leader.finish_blocker.clone())??;
        let cause = match blocker {
            FinishBlocker::TooFewReports => "replicas to apply it".into(),
            FinishBlocker::Tie => "replicas with different results to recompute it".into(),
            FinishBlocker::Undecided => match self.decider.list_awaited_shards(term) {
                shards if shards.is_empty() => "the commit of its decision".into(),
                shards => format!("equal reports from the shards {shards:?}"),
            },
            FinishBlocker::PreviousLeaderLeases => "the previous leader's leases to expire".into(),
            FinishBlocker::LeaseHolders(ids) => {
                format!("the lease holders {}", join_member_names(view, &ids))
            }
        };
        Some(format!("batch {batch_uid} waits for {cause}"))
    }

    /// Returns the condition of each member by name, or nothing if this node does not lead.
    pub fn list_member_conditions(&self) -> BTreeMap<String, MemberCondition> {
        let view = self.context.consensus.get_view();
        let list = |leader: &mut LeaderState, now| {
            let mut conditions = BTreeMap::new();
            for (id, member) in &view.members {
                let max_age = self.context.config.lease_duration;
                let table = leader.tables.get_node_table(*id);
                let condition = match leader.members.find_session(*id, max_age, now) {
                    Some(id) if table.is_on_probation(id, now) => MemberCondition::Slow,
                    None if leader.members.is_absent(*id, now) => MemberCondition::Absent,
                    _ => MemberCondition::Ok,
                };
                // Two ids share a name while one replaces the other.
                let entry = conditions.entry(member.name.clone()).or_insert(condition);
                *entry = condition.min(*entry);
            }
            conditions
        };
        let term = view.get_leading_term();
        term.and_then(|term| self.with_leader_state(term, list)).unwrap_or_default()
    }

    /// Whether a lease request of `node_id` has reached this leader within two renewal intervals.
    pub fn has_recent_request(&self, term: u64, node_id: NodeId) -> bool {
        let max_age = self.context.config.lease_renewal_interval * 2;
        self.with_leader_state(term, |leader, now| {
            leader.members.find_session(node_id, max_age, now)
        })
        .is_some_and(|session| session.is_some())
    }

    /// Returns the members from which no lease request has reached this leader for a lease period.
    pub fn list_absent_members(&self, view: &ClusterView) -> BTreeSet<NodeId> {
        let list = |leader: &mut LeaderState, now| {
            view.members.keys().copied().filter(|id| leader.members.is_absent(*id, now)).collect()
        };
        self.with_leader_state(view.term, list).unwrap_or_default()
    }

    fn update_table(&self, node_id: NodeId, update: impl FnOnce(&mut LeaseTable, Duration)) {
        if let Some(term) = self.context.consensus.get_view().get_leading_term() {
            self.with_leader_state(term, |leader, now| {
                update(leader.tables.get_node_table(node_id), now)
            });
            self.wake_loops();
        }
    }

    fn wake_loops(&self) {
        self.finish_wakeup.notify_one();
        self.hold_wakeup.notify_one();
    }

    /// Hands the shard's report to the decider. Returns whether the sender must recompute.
    fn forward_report(&self, report: &mut Report) -> bool {
        let report = MemberReport {
            node_id: report.session.node_id,
            session_nonce: report.session.nonce,
            applied_batch_count: report.applied_batch_count,
            work: std::mem::take(&mut report.shard_work),
        };
        self.decider.record_report(&self.context.consensus.get_view(), report)
    }

    async fn handle_report(self: Arc<Self>, mut report: Report) {
        self.forward_report(&mut report);
        self.record_report(report);
    }

    fn record_report(&self, report: Report) {
        self.update_table(report.session.node_id, |table, now| {
            _ = table.record_report(report, now)
        });
    }

    async fn handle_release(self: Arc<Self>, Release(session): Release) {
        self.update_table(session.node_id, |table, now| table.release_session(session, now));
    }

    async fn handle_lease_request(
        self: Arc<Self>,
        mut request: LeaseRequest,
    ) -> Option<LeaseReply> {
        let is_tied = self.forward_report(&mut request.report);
        let ReplicaContext { config, consensus, .. } = &*self.context;
        let (session, view) = (request.report.session, consensus.get_view());
        let term =
            view.get_leading_term().filter(|_| view.members.contains_key(&session.node_id))?;
        // A renewal can wait for a heartbeat. A replica without a lease needs the reply at once,
        // because it names the holders to forward searches to.
        let is_renewal = self.with_leader_state(term, |leader, now| {
            leader.tables.get_node_table(session.node_id).holds_lease(session, now)
        });
        let committed_log_index = match is_renewal {
            Some(true) => consensus.confirm_leadership_passively(term).await.ok()?,
            _ => consensus.confirm_leadership(term).await.ok()?,
        };
        // After the confirmation, the task state holds every batch that an earlier leader finished.
        let (finished_batch_count, committed_task_count, logged_millis) =
            consensus.read_state(|state| {
                let task_count = count_acknowledgeable_tasks(state);
                (state.next_unfinished_batch_uid(), task_count, state.lease_duration_millis())
            });
        // A key change waits only for the members that its node knows, and the next leader may
        // discard an uncommitted membership.
        let can_use_lease = request.can_use_lease && consensus.is_committed_member(session.node_id);
        let duration = (logged_millis.filter(|_| can_use_lease))
            .map(|millis| Duration::from_millis(millis).min(config.lease_duration));
        let max_holder_count =
            if session.node_id == view.node_id { usize::MAX } else { MAX_NAMED_HOLDER_COUNT };
        self.retention.record_report(term, session.node_id, request.retention);
        self.with_leader_state(term, |LeaderState { tables, members, .. }, now| {
            let has_retry_permit = members.record_request(&request, now);
            if tables.get_node_table(session.node_id).record_report(request.report, now) {
                self.wake_loops();
            }
            let is_throttled = members.has_member_in_stage(CatchUpStage::BulkWritesThrottled);
            let lease_holders = (tables.list_timely_holders(session.node_id, now))
                .flat_map(|holders| select_holders(&holders, session.node_id, max_holder_count))
                .collect();
            let table = tables.get_node_table(session.node_id);
            LeaseReply {
                grant: duration.and_then(|duration| table.grant_lease(session, duration, now)),
                committed_log_index,
                committed_task_count,
                finished_batch_count,
                lease_holders,
                must_recompute: is_tied || table.must_recompute(session),
                has_retry_permit,
                are_large_merges_deferred: is_throttled
                    || members.has_member_in_stage(CatchUpStage::MergesDeferred),
                are_large_writes_throttled: is_throttled,
            }
        })
    }

    pub async fn run(self: Arc<Self>) {
        let mut view = self.context.consensus.watch_view();
        let mut applied = self.context.consensus.watch_applied();
        loop {
            let current_view = view.borrow_and_update().clone();
            let Some(term) = current_view.get_leading_term() else {
                match view.changed().await {
                    Ok(()) => continue,
                    Err(_) => return,
                }
            };
            let (command, mut is_blocked) =
                self.plan_command(term, &current_view).unwrap_or_default();
            if let Some(command) = command {
                if self.propose_command(term, command).await {
                    if self.context.consensus.read_state(has_unfinished_batch) {
                        sleep(self.context.config.finish_grouping_interval).await;
                    }
                    continue;
                }
                is_blocked = true;
                sleep(FINISH_RETRY_INTERVAL).await;
            }
            tokio::select! {
                biased;
                () = self.finish_wakeup.notified() => {}
                Ok(()) = applied.changed() => {}
                Ok(()) = view.changed() => {}
                () = sleep(FINISH_RETRY_INTERVAL), if is_blocked => {}
            }
        }
    }

    /// Returns the next entry to propose, and whether a batch is blocked.
    fn plan_command(&self, term: u64, view: &ClusterView) -> Option<(Option<Command>, bool)> {
        let log_index = self.context.consensus.get_applied().index;
        self.with_leader_state(term, |leader, now| {
            self.context.consensus.read_state(|state| {
                leader.tables.observe_log(state, log_index, view, now);
                // The logged duration bounds every lease that may run, so it falls only after those
                // of the earlier leaders have expired.
                let millis = self.context.config.lease_duration.as_millis() as u64;
                let logged_millis = state.lease_duration_millis();
                if logged_millis < Some(millis)
                    || (logged_millis > Some(millis)
                        && leader.tables.get_first_table().have_previous_leases_expired(now))
                {
                    return (Some(Command::SetLeaseDuration { millis }), false);
                }
                let results = leader.decide_batches(state, now);
                let entry = (!results.is_empty()).then(|| FinishBatch {
                    results,
                    replay_revision: state.replay_revision(),
                    max_task_history: self.context.max_task_history,
                    timestamp: self.context.clock.get_time_micros(),
                });
                (entry.map(Command::FinishBatch), leader.finish_blocker.is_some())
            })
        })
    }

    /// Returns whether the entry took effect, and logs the tasks that it finished as failed.
    async fn propose_command(&self, term: u64, command: Command) -> bool {
        let mut failures = Vec::new();
        if let Command::FinishBatch(entry) = &command {
            for result in &entry.results {
                let first_uid = result.position.task_uid + 1 - result.outcomes.len() as u64;
                let errors = result.outcomes.iter().map(|outcome| outcome.error.as_ref());
                let tasks = (first_uid..).zip(errors);
                failures.extend(tasks.filter_map(|(uid, error)| Some((uid, error?.code))));
            }
        }
        let result = self.context.consensus.propose(term, command).await;
        if !result.as_ref().is_ok_and(|applied| applied.reply == Reply::Applied) {
            tracing::debug!(?result, "the entry did not take effect");
            return false;
        }
        self.state.update_counters(|counters| counters.failed_task_count += failures.len() as u64);
        // The message is left out, because it can quote documents.
        for (task_uid, code) in failures {
            tracing::warn!(task_uid, code = code.as_str(), "a task failed");
        }
        true
    }

    /// Sends hold requests. It runs apart from [`Self::run`], which waits for its entries to commit.
    pub async fn run_hold_requests(self: Arc<Self>) {
        let mut calls = FuturesUnordered::new();
        loop {
            let term = self.context.consensus.get_view().get_leading_term();
            let plan = term.and_then(|term| {
                self.with_leader_state(term, |leader, now| leader.tables.plan_holds(now))
            });
            let (requests, is_any_behind) = plan.unwrap_or_default();
            calls.extend(requests.into_iter().map(|request| self.request_hold(request)));
            tokio::select! {
                biased;
                Some(()) = calls.next() => {}
                () = self.hold_wakeup.notified() => {}
                () = sleep(self.context.config.hold_delay / 2), if is_any_behind => {}
            }
        }
    }

    async fn request_hold(&self, request: HoldRequest) {
        let view = self.context.consensus.get_view();
        let Some(member) = view.members.get(&request.session.node_id) else { return };
        let timeout = self.context.config.lease_duration;
        if let Ok(report) = self.context.endpoint.call(&member.address, &request, timeout).await {
            self.record_report(report);
        }
    }

    /// Logs each change of a member's condition.
    pub async fn run_member_log(self: Arc<Self>) {
        let mut previous = BTreeMap::new();
        loop {
            sleep(self.context.config.lease_duration / 2).await;
            let conditions = self.list_member_conditions();
            for (member, condition) in &conditions {
                match condition {
                    _ if previous.get(member).unwrap_or(&MemberCondition::Ok) == condition => {}
                    MemberCondition::Ok => tracing::info!(member, "a member has recovered"),
                    MemberCondition::Slow => tracing::warn!(
                        member,
                        "a member is slow, and its read lease is not renewed until it keeps up"
                    ),
                    MemberCondition::Absent => tracing::warn!(member, "a member is absent"),
                }
            }
            previous = conditions;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reply_names_the_other_holders_that_follow_the_requester() {
        let holders = BTreeSet::from([1, 3, 5, 7]);
        assert_eq!(select_holders(&holders, 5, usize::MAX), [7, 1, 3]);
        assert_eq!(select_holders(&holders, 5, 2), [7, 1]);
        assert_eq!(select_holders(&holders, 2, 2), [3, 5]);
    }
}
