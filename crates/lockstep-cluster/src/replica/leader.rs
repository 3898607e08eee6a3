//! The leader's side of leases and reports, and its `FinishBatch` proposals (I13, I15).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_tasks::{Command, FinishBatch, Reply, TaskState};
use lockstep_types::{BatchResult, BatchUid, NodeId};

use super::lease::{LeaseReply, LeaseRequest, MAX_OUTCOMES_PER_MESSAGE, Release, Report};
use super::ledger::{FinishBlocker, Ledger, PendingBatch};
use super::progress::{count_registered_tasks, get_revision};
use super::retention_policy::RetentionReport;
use super::{CatchUpStage, Replica};

/// How often a blocked batch is reconsidered, since leases expire without an event.
const FINISH_RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// What the leader of one term knows beyond the log. One lock serializes grants and decisions.
pub(super) struct LeaderState {
    term: u64,
    ledger: Ledger,
    /// The members that were heard from within the last lease period.
    pub members: BTreeMap<NodeId, MemberReport>,
    pub finish_blocker: Option<(BatchUid, FinishBlocker)>,
    pub floor_blocker: Option<String>,
}

pub(super) struct MemberReport {
    received_at: Duration,
    pub retention: RetentionReport,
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
        self.ledger.observe_finished_batches(first_uid, now);
        self.finish_blocker = None;
        let mut results = Vec::new();
        let mut outcome_count = 0;
        while outcome_count < MAX_OUTCOMES_PER_MESSAGE
            && let Some(batch) = state.get_replay_batch(first_uid + results.len() as u64)
        {
            let revision = get_revision(state, batch.last_task_uid);
            match self.ledger.decide_batch(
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

impl Replica {
    /// Runs `action` with the state of `term`, which this node leads or has led, and the current
    /// time. Returns `None` if the node has since led a later term.
    pub(super) fn with_leader_state<T>(
        &self,
        term: u64,
        action: impl FnOnce(&mut LeaderState, Duration) -> T,
    ) -> Option<T> {
        let mut slot = self.leader.lock();
        let now = self.get_time();
        slot.take_if(|leader| leader.term < term);
        let leader = slot.get_or_insert_with(|| LeaderState {
            term,
            ledger: Ledger::new(self.config.clone(), now),
            members: BTreeMap::new(),
            finish_blocker: None,
            floor_blocker: None,
        });
        leader.members.retain(|_, member| now < member.received_at + self.config.lease_duration);
        (leader.term == term).then(|| action(leader, now))
    }

    /// Whether a lease request of `node_id` has reached this leader within two renewal intervals.
    pub(crate) fn has_recent_request(&self, term: u64, node_id: NodeId) -> bool {
        let max_age = self.config.lease_renewal_interval * 2;
        let is_recent = |leader: &mut LeaderState, now| {
            leader.members.get(&node_id).is_some_and(|member| now < member.received_at + max_age)
        };
        self.with_leader_state(term, is_recent) == Some(true)
    }

    fn update_ledger(&self, update: impl FnOnce(&mut Ledger, Duration)) {
        if let Some(term) = self.consensus.get_view().get_leading_term() {
            self.with_leader_state(term, |leader, now| update(&mut leader.ledger, now));
            self.report_arrived.notify_one();
        }
    }

    pub(super) async fn handle_report(self: Arc<Self>, report: Report) {
        self.update_ledger(|ledger, now| {
            ledger.record_reports(report.session, report.batches, now)
        });
    }

    pub(super) async fn handle_release(self: Arc<Self>, Release(session): Release) {
        self.update_ledger(|ledger, now| ledger.release_session(session, now));
    }

    pub(super) async fn handle_lease_request(
        self: Arc<Self>,
        request: LeaseRequest,
    ) -> Option<LeaseReply> {
        let LeaseRequest { report, applied_batch_count, retention, catch_up_stage } = request;
        let session = report.session;
        let view = self.consensus.get_view();
        let term =
            view.get_leading_term().filter(|_| view.members.contains_key(&session.node_id))?;
        self.clone().handle_report(report).await;
        // After the confirmation, the task state holds every batch that an earlier leader finished.
        // A renewal can wait for a heartbeat. A replica without a lease needs the reply at once,
        // because it names the holders to forward searches to.
        let is_renewal =
            self.with_leader_state(term, |leader, now| leader.ledger.holds_lease(session, now))?;
        let committed_log_index = match is_renewal {
            true => self.consensus.confirm_leadership_passively(term).await.ok()?,
            false => self.consensus.confirm_leadership(term).await.ok()?,
        };
        let (finished_batch_count, committed_task_count) = self
            .consensus
            .read_state(|state| (state.next_unfinished_batch_uid(), count_registered_tasks(state)));
        self.with_leader_state(term, |leader, now| {
            let member = MemberReport { received_at: now, retention, catch_up_stage };
            leader.members.insert(session.node_id, member);
            leader.ledger.observe_finished_batches(finished_batch_count, now);
            let is_throttled = leader.has_member_in_stage(CatchUpStage::BulkWritesThrottled);
            LeaseReply {
                required_batch_count: applied_batch_count
                    .and_then(|count| leader.ledger.grant_lease(session, count, now)),
                committed_log_index,
                committed_task_count,
                finished_batch_count,
                lease_holders: leader.ledger.list_lease_holders(now),
                must_recompute: leader.ledger.must_recompute(session),
                are_large_merges_deferred: is_throttled
                    || leader.has_member_in_stage(CatchUpStage::MergesDeferred),
                are_bulk_writes_throttled: is_throttled,
            }
        })
    }

    pub(super) async fn run_finisher(self: Arc<Self>) {
        let mut view = self.consensus.watch_view();
        let mut applied = self.consensus.watch_applied();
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
                match self.consensus.propose(term, Command::FinishBatch(entry)).await {
                    Ok(applied) if applied.reply == Reply::Applied => {
                        if self.consensus.read_state(has_unfinished_batch) {
                            tokio::time::sleep(self.config.finish_grouping_interval).await;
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
            let entry = self.consensus.read_state(|state| FinishBatch {
                results: leader.decide_batches(state, voter_count, now),
                replay_revision: state.replay_revision(),
                max_task_history: self.max_task_history,
                timestamp: self.runtime.clock.get_wall_time_micros(),
            });
            (entry, leader.finish_blocker.is_some())
        })
    }
}
