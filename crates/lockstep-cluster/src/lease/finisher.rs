//! The leader's side of leases and reports, and its `FinishBatch` proposals (I13, I15).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_tasks::{Command, FinishBatch, Reply, TaskState};
use lockstep_types::{BatchResult, BatchUid, NodeId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::messages::{LeaseReply, LeaseRequest, MAX_OUTCOMES_PER_MESSAGE, Release, Report};
use super::table::{FinishBlocker, LeaseTable};
use crate::consensus::ClusterView;
use crate::replica::{
    CatchUpStage, PendingBatch, ReplicaContext, count_registered_tasks, get_revision,
    join_member_names,
};
use crate::retention::RetentionPlanner;

/// How often a blocked batch is reconsidered, since leases expire without an event.
const FINISH_RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// What the leader of one term knows beyond the log. One lock serializes grants and decisions.
struct LeaderState {
    term: u64,
    table: LeaseTable,
    /// The members that were heard from within the last lease period.
    members: BTreeMap<NodeId, MemberReport>,
    finish_blocker: Option<(BatchUid, FinishBlocker)>,
}

struct MemberReport {
    received_at: Duration,
    catch_up_stage: CatchUpStage,
}

impl LeaderState {
    fn has_member_in_stage(&self, stage: CatchUpStage) -> bool {
        self.members.values().any(|member| member.catch_up_stage == stage)
    }

    /// Decides the longest possible run of unfinished batches.
    fn decide_batches(
        &mut self,
        state: &TaskState,
        voter_count: usize,
        now: Duration,
    ) -> Vec<BatchResult> {
        let first_uid = state.next_unfinished_batch_uid();
        self.table.observe_finished_batches(first_uid, now);
        self.finish_blocker = None;
        let mut results = Vec::new();
        let mut outcome_count = 0;
        while outcome_count < MAX_OUTCOMES_PER_MESSAGE
            && let Some(batch) = state.get_replay_batch(first_uid + results.len() as u64)
        {
            let revision = get_revision(state, batch.last_task_uid);
            match self.table.decide_batch(
                PendingBatch { uid: batch.uid, revision },
                voter_count,
                now,
            ) {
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
}

fn has_unfinished_batch(state: &TaskState) -> bool {
    state.get_replay_batch(state.next_unfinished_batch_uid()).is_some()
}

fn describe_finish_blocker(
    batch_uid: BatchUid,
    blocker: &FinishBlocker,
    view: &ClusterView,
) -> String {
    let cause = match blocker {
        FinishBlocker::TooFewReports => "replicas to apply it".into(),
        FinishBlocker::Tie => "replicas with different results to recompute it".into(),
        FinishBlocker::PreviousLeaderLeases => "the previous leader's leases to expire".into(),
        FinishBlocker::LeaseHolders(ids) => {
            format!("the lease holders {}", join_member_names(view, ids))
        }
    };
    format!("batch {batch_uid} waits for {cause}")
}

pub(crate) struct BatchFinisher {
    context: Arc<ReplicaContext>,
    retention: Arc<RetentionPlanner>,
    leader: Mutex<Option<LeaderState>>,
    report_arrived: Notify,
}

impl BatchFinisher {
    pub fn new(context: Arc<ReplicaContext>, retention: Arc<RetentionPlanner>) -> Arc<Self> {
        let finisher = Arc::new(Self {
            context,
            retention,
            leader: Mutex::default(),
            report_arrived: Notify::new(),
        });
        finisher.context.register_service(&finisher, Self::handle_lease_request);
        finisher.context.register_service(&finisher, Self::handle_report);
        finisher.context.register_service(&finisher, Self::handle_release);
        finisher
    }

    /// Says why the oldest unfinished batch is not finished, if this node leads.
    pub fn describe_blocker(&self, view: &ClusterView) -> Option<String> {
        self.with_leader_state(view.get_leading_term()?, |leader, _| {
            let (batch_uid, blocker) = leader.finish_blocker.as_ref()?;
            Some(describe_finish_blocker(*batch_uid, blocker, view))
        })?
    }

    /// Runs `action` with the state of `term`, which this node leads or has led, and the current
    /// time. Returns `None` if the node has since led a later term.
    fn with_leader_state<T>(
        &self,
        term: u64,
        action: impl FnOnce(&mut LeaderState, Duration) -> T,
    ) -> Option<T> {
        let mut slot = self.leader.lock();
        let now = self.context.get_time();
        slot.take_if(|leader| leader.term < term);
        let leader = slot.get_or_insert_with(|| LeaderState {
            term,
            table: LeaseTable::new(self.context.config.clone(), now),
            members: BTreeMap::new(),
            finish_blocker: None,
        });
        leader
            .members
            .retain(|_, member| now < member.received_at + self.context.config.lease_duration);
        (leader.term == term).then(|| action(leader, now))
    }

    /// Whether a lease request of `node_id` has reached this leader within two renewal intervals.
    pub fn has_recent_request(&self, term: u64, node_id: NodeId) -> bool {
        let max_age = self.context.config.lease_renewal_interval * 2;
        let is_recent = |leader: &mut LeaderState, now| {
            leader.members.get(&node_id).is_some_and(|member| now < member.received_at + max_age)
        };
        self.with_leader_state(term, is_recent) == Some(true)
    }

    fn update_table(&self, update: impl FnOnce(&mut LeaseTable, Duration)) {
        if let Some(term) = self.context.consensus.get_view().get_leading_term() {
            self.with_leader_state(term, |leader, now| update(&mut leader.table, now));
            self.report_arrived.notify_one();
        }
    }

    async fn handle_report(self: Arc<Self>, report: Report) {
        self.update_table(|table, now| table.record_reports(report.session, report.batches, now));
    }

    async fn handle_release(self: Arc<Self>, Release(session): Release) {
        self.update_table(|table, now| table.release_session(session, now));
    }

    async fn handle_lease_request(self: Arc<Self>, request: LeaseRequest) -> Option<LeaseReply> {
        let LeaseRequest { report, applied_batch_count, retention, catch_up_stage } = request;
        let session = report.session;
        let view = self.context.consensus.get_view();
        let term =
            view.get_leading_term().filter(|_| view.members.contains_key(&session.node_id))?;
        self.clone().handle_report(report).await;
        // After the confirmation, the task state holds every batch that an earlier leader finished.
        // A renewal can wait for a heartbeat. A replica without a lease needs the reply at once,
        // because it names the holders to forward searches to.
        let is_renewal =
            self.with_leader_state(term, |leader, now| leader.table.holds_lease(session, now))?;
        let committed_log_index = match is_renewal {
            true => self.context.consensus.confirm_leadership_passively(term).await.ok()?,
            false => self.context.consensus.confirm_leadership(term).await.ok()?,
        };
        let (finished_batch_count, committed_task_count) = self
            .context
            .consensus
            .read_state(|state| (state.next_unfinished_batch_uid(), count_registered_tasks(state)));
        self.retention.record_report(term, session.node_id, retention);
        self.with_leader_state(term, |leader, now| {
            let member = MemberReport { received_at: now, catch_up_stage };
            leader.members.insert(session.node_id, member);
            leader.table.observe_finished_batches(finished_batch_count, now);
            let is_throttled = leader.has_member_in_stage(CatchUpStage::BulkWritesThrottled);
            LeaseReply {
                required_batch_count: applied_batch_count
                    .and_then(|count| leader.table.grant_lease(session, count, now)),
                committed_log_index,
                committed_task_count,
                finished_batch_count,
                lease_holders: leader.table.list_lease_holders(now),
                must_recompute: leader.table.must_recompute(session),
                are_large_merges_deferred: is_throttled
                    || leader.has_member_in_stage(CatchUpStage::MergesDeferred),
                are_bulk_writes_throttled: is_throttled,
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
            let voter_count =
                current_view.voter_sets.iter().map(|set| set.len()).max().unwrap_or(1);
            let (entry, mut is_blocked) = self.build_finish_entry(term, voter_count).unzip();
            if let Some(entry) = entry.filter(|entry| !entry.results.is_empty()) {
                match self.context.consensus.propose(term, Command::FinishBatch(entry)).await {
                    Ok(applied) if applied.reply == Reply::Applied => {
                        if self.context.consensus.read_state(has_unfinished_batch) {
                            tokio::time::sleep(self.context.config.finish_grouping_interval).await;
                        }
                        continue;
                    }
                    result => tracing::debug!(?result, "FinishBatch did not take effect"),
                }
                is_blocked = Some(true);
                tokio::time::sleep(FINISH_RETRY_INTERVAL).await;
            }
            tokio::select! {
                biased;
                () = self.report_arrived.notified() => {}
                Ok(()) = applied.changed() => {}
                Ok(()) = view.changed() => {}
                () = tokio::time::sleep(FINISH_RETRY_INTERVAL), if is_blocked == Some(true) => {}
            }
        }
    }

    /// Returns the entry for the batches that can be finished, and whether a later one is blocked.
    fn build_finish_entry(&self, term: u64, voter_count: usize) -> Option<(FinishBatch, bool)> {
        self.with_leader_state(term, |leader, now| {
            let entry = self.context.consensus.read_state(|state| FinishBatch {
                results: leader.decide_batches(state, voter_count, now),
                replay_revision: state.replay_revision(),
                max_task_history: self.context.max_task_history,
                timestamp: self.context.runtime.clock.get_wall_time_micros(),
            });
            (entry, leader.finish_blocker.is_some())
        })
    }
}
