//! The leader's service that proposes `ReviseTask`, `DecideBatch`, `SuspendShard` and `ResumeShard`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::Priority;
use lockstep_tasks::{Command, DecideBatch, MAX_BATCH_TASK_COUNT, Reply, ReviseTask, TaskState};
use lockstep_types::{EngineError, ShardId, ShardReport, Verdict};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::table::{Action, CHECK_INTERVAL, DecisionTable, MemberReport};
use crate::consensus::ClusterView;
use crate::replica::{BatchRevision, ReplicaContext};

/// Every member receives, stages and reports each decision. In a large cluster decisions are therefore
/// this far apart for each member, and the tasks that arrive meanwhile share the next batch.
const DECISION_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(250);
const MAX_DECISION_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) struct BatchDecider {
    context: Arc<ReplicaContext>,
    /// With the term that this node leads or has led. It is locked before the task state.
    table: Mutex<Option<(u64, DecisionTable)>>,
    wakeup: Notify,
}

impl BatchDecider {
    pub fn new(context: Arc<ReplicaContext>) -> Arc<Self> {
        super::acknowledgement::register_service(&context);
        Arc::new(Self { context, table: Mutex::default(), wakeup: Notify::new() })
    }

    /// Returns `None` if this node has since led a term after `term`.
    fn with_table<T>(
        &self,
        term: u64,
        action: impl FnOnce(&mut DecisionTable, Duration) -> T,
    ) -> Option<T> {
        let (mut slot, now) = (self.table.lock(), self.context.get_time());
        slot.take_if(|(table_term, _)| *table_term < term);
        let (table_term, table) = slot.get_or_insert_with(|| {
            let decided_count = self.context.consensus.read_state(TaskState::count_decided_batches);
            (term, DecisionTable::new(self.context.config.clone(), decided_count, now))
        });
        (*table_term == term).then(|| action(table, now))
    }

    /// Returns whether the sender must replay from its checkpoint.
    pub fn record_report(&self, view: &ClusterView, report: MemberReport) -> bool {
        let Some((term, member)) = view.get_leading_term().zip(view.members.get(&report.node_id))
        else {
            return false;
        };
        let record = |table: &mut DecisionTable, now| {
            if table.record_report(&member.name, report, now) {
                self.wakeup.notify_one();
            }
            table.must_recompute(&member.name)
        };
        self.with_table(term, record).unwrap_or(false)
    }

    /// Returns the shards for whose reports the undecided batch waits.
    pub fn list_awaited_shards(&self, term: u64) -> Vec<ShardId> {
        let consensus = &self.context.consensus;
        self.with_table(term, |table, _| consensus.read_state(|it| table.list_awaited_shards(it)))
            .unwrap_or_default()
    }

    pub async fn run(self: Arc<Self>) {
        let consensus = &self.context.consensus;
        let (mut view, mut applied) = (consensus.watch_view(), consensus.watch_applied());
        let mut last_decision_at = None;
        loop {
            let Some(term) = view.borrow_and_update().get_leading_term() else {
                match view.changed().await {
                    Ok(()) => continue,
                    Err(_) => return,
                }
            };
            let is_active = applied.borrow_and_update().term == term
                && consensus.read_state(TaskState::uses_decisions);
            let plan_action = |table: &mut DecisionTable, now| {
                consensus.read_state(|state| table.plan_action(state, now))
            };
            if is_active && let Some(action) = self.with_table(term, plan_action).flatten() {
                if !self.execute_action(term, action, &mut last_decision_at).await {
                    sleep(CHECK_INTERVAL).await;
                }
                continue;
            }
            tokio::select! {
                biased;
                () = self.wakeup.notified() => {}
                Ok(()) = applied.changed() => {}
                Ok(()) = view.changed() => {}
                () = sleep(CHECK_INTERVAL), if is_active => {}
            }
        }
    }

    /// Returns whether the action's entry was applied.
    async fn execute_action(
        &self,
        term: u64,
        action: Action,
        last_decision_at: &mut Option<Instant>,
    ) -> bool {
        let command = match action {
            Action::Combine(batch, reports) => {
                self.combine_reports(batch, reports).await.map_err(|error| error.to_string())
            }
            Action::Suspend(shard, cause) => {
                tracing::warn!(shard, cause, "suspending a shard; its writes get 503");
                let timestamp = self.context.clock.get_time_micros();
                Ok(Command::SuspendShard { shard, timestamp })
            }
            Action::Resume(shard) => {
                tracing::info!(shard, "resuming a shard");
                Ok(Command::ResumeShard { shard })
            }
        };
        if let Ok(Command::DecideBatch(_)) = command {
            if let Some(time) = *last_decision_at {
                self.wait_for_decision_interval(time).await;
            }
            *last_decision_at = Some(Instant::now());
        }
        let error = match command {
            Ok(command) => match self.context.consensus.propose(term, command).await {
                Ok(applied) => match applied.reply {
                    Reply::Rejected(error) => error.message,
                    _ => return true,
                },
                Err(_) => return false,
            },
            Err(error) => error,
        };
        tracing::error!(error, "the shards' reports give no decision; their tasks will be aborted");
        self.with_table(term, |table, _| table.mark_undecidable());
        false
    }

    /// A backlog of a full batch does not wait.
    async fn wait_for_decision_interval(&self, last_decision_at: Instant) {
        let (consensus, view) = (&self.context.consensus, self.context.consensus.get_view());
        let interval = DECISION_INTERVAL_PER_MEMBER * view.members.len() as u32;
        let due_at = last_decision_at + interval.min(MAX_DECISION_INTERVAL);
        if view.is_large()
            && Instant::now() < due_at
            && consensus.read_state(TaskState::count_unbatched_tasks) < MAX_BATCH_TASK_COUNT
        {
            sleep_until(due_at).await;
        }
    }

    async fn combine_reports(
        &self,
        BatchRevision { uid: batch_uid, revision, .. }: BatchRevision,
        reports: BTreeMap<ShardId, ShardReport>,
    ) -> Result<Command, EngineError> {
        let verdict = (self.context)
            .call_engine(Priority::Foreground, move |engine| engine.combine_reports(&reports));
        Ok(match verdict.await? {
            Verdict::Revise { task_uid, facts } => {
                Command::ReviseTask(ReviseTask { batch_uid, revision, task_uid, facts })
            }
            Verdict::Decide(decision) if decision.result.position.batch_uid != batch_uid => {
                return Err(EngineError::Bug(format!("the decision is not on batch {batch_uid}")));
            }
            Verdict::Decide(decision) => {
                let timestamp = self.context.clock.get_time_micros();
                Command::DecideBatch(Box::new(DecideBatch { revision, decision, timestamp }))
            }
        })
    }
}
