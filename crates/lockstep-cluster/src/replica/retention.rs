//! Pins, the retention floor, the byte budget and backpressure (I8, F1).

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_tasks::{Command, TaskState, UpdateRetention};
use lockstep_types::{ApiError, BatchUid, ErrorCode, NodeId};

use super::Replica;
use super::inspection::join_member_names;
use super::progress::{count_tasks, get_floor};
use super::retention_policy::{RetentionInput, RetentionPlan, RetentionReport, plan_retention};
use crate::consensus::ClusterView;

/// The smallest payload that is refused while a replica's catch-up throttles bulk writes.
const MIN_BULK_PAYLOAD_BYTES: u64 = 1 << 20;

impl Replica {
    /// Applies backpressure (`too_many_requests`) to a write of `payload_bytes` (0 if unknown).
    pub fn admit_write(&self, payload_bytes: u64) -> Result<(), ApiError> {
        let (unfinished_task_count, retained_bytes) = self.consensus.read_state(|state| {
            let first_uid = count_tasks(state.last_finished_position());
            let gaps = state.skipped_task_uids().iter().filter(|gap| gap.start >= first_uid);
            let count = state.next_task_uid()
                - first_uid
                - gaps.map(|gap| gap.end - gap.start).sum::<u64>();
            (count, state.retained_payload_bytes())
        });
        // Pins yield to the budget, so only a lagging majority retains more than that. Computing the
        // budget reads every payload's size, which most writes skip.
        let is_over_budget = retained_bytes > self.config.max_backlog_bytes
            && retained_bytes - self.config.max_backlog_bytes > self.get_retention_budget();
        let cause = if unfinished_task_count >= self.config.max_backlog_task_count {
            format!("{unfinished_task_count} tasks are waiting to be indexed")
        } else if is_over_budget {
            format!("{retained_bytes} payload bytes are waiting for a majority's checkpoints")
        } else if payload_bytes >= MIN_BULK_PAYLOAD_BYTES
            && self.activity.lock().are_bulk_writes_throttled
        {
            format!(
                "payloads of {MIN_BULK_PAYLOAD_BYTES} bytes or more wait for a replica to catch up"
            )
        } else {
            return Ok(());
        };
        let message = format!("The write was not registered: {cause}. Retry later.");
        Err(ApiError::new(ErrorCode::TooManyRequests, message))
    }

    /// By default, three quarters of the space that payloads could occupy, and at most a quarter
    /// of the disk.
    pub(super) fn get_retention_budget(&self) -> u64 {
        self.config.retention_budget_bytes.unwrap_or_else(|| {
            let Some(space) = self.activity.lock().disk_space else { return u64::MAX };
            let usable_bytes =
                space.available_bytes.saturating_add(self.payloads.get_usage().payload_bytes);
            (usable_bytes / 4 * 3).min(space.total_bytes / 4)
        })
    }

    pub(super) fn build_retention_report(&self) -> RetentionReport {
        let budget_bytes = self.get_retention_budget();
        let finished_batch_count = self.consensus.read_state(TaskState::next_unfinished_batch_uid);
        let checkpoint_batch_count = self.progress.borrow().count_checkpoint_batches();
        let mut activity = self.activity.lock();
        let now = self.get_time();
        if checkpoint_batch_count >= finished_batch_count {
            activity.last_progress_at = now;
        }
        let stall_duration = now.saturating_sub(activity.last_progress_at);
        RetentionReport { checkpoint_batch_count, stall_duration, budget_bytes }
    }

    pub(super) async fn run_retention(self: Arc<Self>) {
        loop {
            tokio::time::sleep(self.config.retention_interval).await;
            let view = self.consensus.get_view();
            if let Some(term) = view.get_leading_term()
                && let Some(update) = self.plan_retention_update(term, &view)
                && let Err(error) =
                    self.consensus.propose(term, Command::UpdateRetention(update)).await
            {
                tracing::debug!(%error, "UpdateRetention did not take effect");
            }
        }
    }

    /// Returns `None` if nothing changes. The state machine checks I8 again at the entry's
    /// position, where the voter sets may differ.
    fn plan_retention_update(&self, term: u64, view: &ClusterView) -> Option<UpdateRetention> {
        let reports: BTreeMap<NodeId, RetentionReport> = self
            .with_leader_state(term, |leader, _| {
                leader.members.iter().map(|(id, member)| (*id, member.retention)).collect()
            })?;
        // The median, so that one filled disk does not expire every pin.
        let mut budgets: Vec<u64> = reports.values().map(|report| report.budget_bytes).collect();
        budgets.sort_unstable();
        let budget_bytes = *budgets.get(budgets.len() / 2)?;
        let (input, finished_batch_count) = self.consensus.read_state(|state| {
            let input = RetentionInput {
                floor: get_floor(state),
                records: state.retention().members.clone(),
                members: view.members.keys().copied().collect(),
                voter_sets: state.get_required_voter_sets(),
                reports,
                budget_floor: find_budget_floor(state, budget_bytes),
                pin_timeout: self.config.pin_timeout,
                now: self.runtime.clock.get_wall_time_micros(),
            };
            (input, state.next_unfinished_batch_uid())
        });
        let plan = plan_retention(&input);
        let blocker =
            (plan.floor < finished_batch_count).then(|| describe_floor_blocker(&plan, view));
        self.with_leader_state(term, |leader, _| leader.floor_blocker = blocker);

        let removed_ids = input.records.keys().filter(|id| !plan.records.contains_key(id));
        let members: Vec<_> = (plan.records.keys().chain(removed_ids))
            .filter(|id| input.records.get(id) != plan.records.get(id))
            .map(|id| (*id, plan.records.get(id).copied()))
            .collect();
        let floor = (plan.floor > input.floor).then(|| plan.floor - 1);
        (floor.is_some() || !members.is_empty()).then(|| UpdateRetention {
            members,
            floor,
            ..UpdateRetention::default()
        })
    }
}

/// Returns the lowest floor at which at most `budget_bytes` of payloads are retained.
fn find_budget_floor(state: &TaskState, budget_bytes: u64) -> BatchUid {
    let mut floor = get_floor(state);
    let mut retained_bytes = state.retained_payload_bytes();
    while retained_bytes > budget_bytes
        && let Some(batch) = state.get_replay_batch(floor)
    {
        let payloads = state.get_replay_tasks(batch).filter_map(|task| task.payload);
        retained_bytes -= payloads.map(|payload| payload.size_bytes).sum::<u64>();
        floor += 1;
    }
    floor
}

fn describe_floor_blocker(plan: &RetentionPlan, view: &ClusterView) -> String {
    let floor = plan.floor;
    if floor >= plan.majority_batch_count {
        return format!("no majority of the voters has checkpointed batch {floor}");
    }
    let pinning = plan.records.iter().filter(|(_, record)| record.pin == Some(floor));
    format!("batch {floor} is pinned by {}", join_member_names(view, pinning.map(|(id, _)| id)))
}
