//! Pins, the retention floor, the byte budget and backpressure (I8, F1).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lockstep_runtime::DiskSpace;
use lockstep_tasks::{Command, TaskState, UpdateRetention};
use lockstep_types::{ApiError, BatchUid, ErrorCode, NodeId};
use parking_lot::Mutex;

use super::policy::{RetentionInput, RetentionPlan, RetentionReport, plan_retention};
use crate::consensus::ClusterView;
use crate::replica::{
    ReplicaContext, ReplicaState, count_tasks, get_retention_floor, join_member_names,
};

/// The smallest payload that is refused while a replica's catch-up throttles bulk writes.
const MIN_THROTTLED_PAYLOAD_BYTES: u64 = 1 << 20;

/// A member's report to this node as the leader of `term`.
struct ReceivedReport {
    term: u64,
    received_at: Duration,
    report: RetentionReport,
}

pub struct RetentionPlanner {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    reports: Mutex<BTreeMap<NodeId, ReceivedReport>>,
    /// Why the retention floor is behind the finished batches, on the leader.
    blocker: Mutex<Option<String>>,
    disk_space: Mutex<Option<DiskSpace>>,
    are_large_writes_throttled: AtomicBool,
}

impl RetentionPlanner {
    pub(crate) fn new(context: Arc<ReplicaContext>, state: Arc<ReplicaState>) -> Arc<Self> {
        Arc::new(Self {
            context,
            state,
            reports: Mutex::default(),
            blocker: Mutex::default(),
            disk_space: Mutex::default(),
            are_large_writes_throttled: AtomicBool::new(false),
        })
    }

    pub(crate) fn record_report(&self, term: u64, node_id: NodeId, report: RetentionReport) {
        let received_at = self.context.get_time();
        self.reports.lock().insert(node_id, ReceivedReport { term, received_at, report });
    }

    pub(crate) fn get_blocker(&self) -> Option<String> {
        self.blocker.lock().clone()
    }

    pub(crate) fn get_disk_space(&self) -> Option<DiskSpace> {
        *self.disk_space.lock()
    }

    pub(crate) fn set_large_writes_throttled(&self, is_throttled: bool) {
        self.are_large_writes_throttled.store(is_throttled, Relaxed);
    }

    pub(crate) async fn run_disk_monitor(self: Arc<Self>) {
        loop {
            if let Some(space) = self.context.measure_disk_space().await {
                *self.disk_space.lock() = Some(space);
            }
            let first_task_uid = count_tasks(self.state.get_progress().checkpoint);
            let applied_task_count = count_tasks(self.state.get_position());
            self.context.consensus.read_state(|state| {
                // A replica that catches up takes checkpoints as it goes, so no single one writes
                // its backlog of finished tasks.
                let backlog_uids = applied_task_count..count_tasks(state.last_finished_position());
                let tasks = state.get_replay_tasks_from(first_task_uid);
                let tasks = tasks.filter(|task| !backlog_uids.contains(&task.uid));
                let sizes_bytes = tasks.filter_map(|task| Some(task.payload?.size_bytes));
                self.context.payloads.set_uncheckpointed_payloads(sizes_bytes);
            });
            tokio::time::sleep(self.context.config.retention_interval).await;
        }
    }

    /// Returns the disk space of the retained payloads, as the budget counts it.
    pub(crate) fn measure_retained_bytes(&self, state: &TaskState) -> u64 {
        let payload_count = state.retained_payloads().len() as u64;
        state.retained_payload_bytes() + payload_count * self.context.config.payload_overhead_bytes
    }

    /// Applies backpressure (`too_many_requests`) to a write of `payload_bytes` (0 if unknown).
    pub fn admit_write(&self, payload_bytes: u64) -> Result<(), ApiError> {
        let (unfinished_task_count, retained_bytes) = self.context.consensus.read_state(|state| {
            let first_uid = count_tasks(state.last_finished_position());
            let gaps = state.skipped_task_uids().iter().filter(|gap| gap.start >= first_uid);
            let count = state.next_task_uid()
                - first_uid
                - gaps.map(|gap| gap.end - gap.start).sum::<u64>();
            (count, self.measure_retained_bytes(state))
        });
        // Pins yield to the budget, so only a lagging majority retains more than that. Computing the
        // budget reads every payload's size, which most writes skip.
        let is_over_budget = retained_bytes > self.context.config.max_backlog_bytes
            && retained_bytes - self.context.config.max_backlog_bytes > self.get_retention_budget();
        let cause = if unfinished_task_count >= self.context.config.max_backlog_task_count {
            format!("{unfinished_task_count} tasks are waiting to be indexed")
        } else if is_over_budget {
            format!("{retained_bytes} payload bytes are waiting for a majority's checkpoints")
        } else if payload_bytes >= MIN_THROTTLED_PAYLOAD_BYTES
            && self.are_large_writes_throttled.load(Relaxed)
        {
            format!(
                "payloads of {MIN_THROTTLED_PAYLOAD_BYTES} bytes or more wait for a replica to catch up"
            )
        } else {
            return Ok(());
        };
        let message = format!("The write was not registered: {cause}. Retry later.");
        Err(ApiError::new(ErrorCode::TooManyRequests, message))
    }

    /// By default, three quarters of the space that payloads could occupy, and at most a quarter
    /// of the disk. It is below the retained bytes while these take a larger share of the inodes.
    pub(crate) fn get_retention_budget(&self) -> u64 {
        let config = &self.context.config;
        let Some(space) = self.get_disk_space() else {
            return config.retention_budget_bytes.unwrap_or(u64::MAX);
        };
        let usage = self.context.payloads.get_usage();
        let budget_bytes = config.retention_budget_bytes.unwrap_or_else(|| {
            let overhead_bytes = usage.payload_count * config.payload_overhead_bytes;
            let used_bytes = usage.payload_bytes + overhead_bytes;
            compute_share(used_bytes, space.available_bytes, space.total_bytes)
        });
        let Some(inodes) = space.inodes else { return budget_bytes };
        let max_count =
            compute_share(usage.payload_count, inodes.available_count, inodes.total_count);
        let (count, retained_bytes) = self.context.consensus.read_state(|state| {
            (state.retained_payloads().len() as u64, self.measure_retained_bytes(state))
        });
        match count > max_count {
            true => budget_bytes.min(retained_bytes / count * max_count),
            false => budget_bytes,
        }
    }

    pub(crate) fn build_report(&self) -> RetentionReport {
        let budget_bytes = self.get_retention_budget();
        let finished_batch_count =
            self.context.consensus.read_state(TaskState::next_unfinished_batch_uid);
        let checkpoint_batch_count = self.state.get_progress().count_checkpoint_batches();
        if checkpoint_batch_count >= finished_batch_count {
            self.state.record_durable_progress();
        }
        let stall_duration = self.state.get_stall_duration();
        RetentionReport { checkpoint_batch_count, stall_duration, budget_bytes }
    }

    pub(crate) async fn run(self: Arc<Self>) {
        loop {
            tokio::time::sleep(self.context.config.retention_interval).await;
            let view = self.context.consensus.get_view();
            if let Some(term) = view.get_leading_term()
                && let Some(update) = self.plan_retention_update(term, &view)
                && let Err(error) =
                    self.context.consensus.propose(term, Command::UpdateRetention(update)).await
            {
                tracing::debug!(%error, "UpdateRetention did not take effect");
            }
        }
    }

    /// Returns `None` if nothing changes. The state machine checks the majority and the pins again at
    /// the entry's position, where the voter sets may differ.
    fn plan_retention_update(&self, term: u64, view: &ClusterView) -> Option<UpdateRetention> {
        let reports: BTreeMap<NodeId, RetentionReport> = {
            let now = self.context.get_time();
            let mut reports = self.reports.lock();
            reports.retain(|_, entry| {
                entry.term == term && now < entry.received_at + self.context.config.lease_duration
            });
            reports.iter().map(|(id, entry)| (*id, entry.report)).collect()
        };
        // The median, so that one filled disk does not expire every pin.
        let mut budgets: Vec<u64> = reports.values().map(|report| report.budget_bytes).collect();
        budgets.sort_unstable();
        let budget_bytes = *budgets.get(budgets.len() / 2)?;
        let (input, finished_batch_count) = self.context.consensus.read_state(|state| {
            let input = RetentionInput {
                retention_floor: get_retention_floor(state),
                records: state.retention().members.clone(),
                members: view.members.keys().copied().collect(),
                voter_sets: state
                    .list_shards()
                    .flat_map(|it| state.list_checkpoint_sets(it))
                    .collect(),
                reports,
                first_batch_within_budget: self.find_first_batch_within_budget(state, budget_bytes),
                pin_timeout: self.context.config.pin_timeout,
                now: self.context.clock.get_time_micros(),
            };
            (input, state.next_unfinished_batch_uid())
        });
        let mut plan = plan_retention(&input);
        let mut blocker = (plan.retention_floor < finished_batch_count)
            .then(|| describe_retention_blocker(&plan, view));
        let backup_pin = self.context.consensus.read_state(|s| s.backups().find_lowest_pin());
        if let Some(pin) = backup_pin.filter(|pin| *pin < plan.retention_floor) {
            (plan.retention_floor, blocker) =
                (pin, Some(format!("batch {pin} is pinned by a backup")));
        }
        let queue_pin = self.context.consensus.read_state(find_write_queue_pin);
        let queue_pin = queue_pin.map(|pin| pin.max(input.first_batch_within_budget));
        if let Some(pin) = queue_pin.filter(|pin| *pin < plan.retention_floor) {
            (plan.retention_floor, blocker) =
                (pin, Some(format!("batch {pin} is pinned by a queued write")));
        }
        *self.blocker.lock() = blocker;

        let removed_ids = input.records.keys().filter(|id| !plan.records.contains_key(id));
        let members: Vec<_> = (plan.records.keys().chain(removed_ids))
            .filter(|id| input.records.get(id) != plan.records.get(id))
            .map(|id| (*id, plan.records.get(id).copied()))
            .collect();
        let retention_floor =
            (plan.retention_floor > input.retention_floor).then(|| plan.retention_floor - 1);
        (retention_floor.is_some() || !members.is_empty()).then(|| UpdateRetention {
            members,
            floor: retention_floor,
            ..UpdateRetention::default()
        })
    }

    /// Returns the lowest retention floor at which at most `budget_bytes` of payloads are retained.
    fn find_first_batch_within_budget(&self, state: &TaskState, budget_bytes: u64) -> BatchUid {
        let overhead_bytes = self.context.config.payload_overhead_bytes;
        let mut retention_floor = get_retention_floor(state);
        let mut retained_bytes = self.measure_retained_bytes(state);
        while retained_bytes > budget_bytes
            && let Some(batch) = state.get_replay_batch(retention_floor)
        {
            let payloads = state.get_replay_tasks(batch).filter_map(|task| task.payload);
            retained_bytes -=
                payloads.map(|payload| payload.size_bytes + overhead_bytes).sum::<u64>();
            retention_floor += 1;
        }
        retention_floor
    }
}

/// The first retained batch with a task that a queued write may have to be compared with. A truncated
/// task counts as a conflict, which refuses the write.
fn find_write_queue_pin(state: &TaskState) -> Option<BatchUid> {
    let task_uid = state.queued_writes().filter_map(|write| write.first_unchecked_uid).min()?;
    (get_retention_floor(state)..state.next_unfinished_batch_uid()).find(|uid| {
        state.get_replay_batch(*uid).is_some_and(|batch| batch.last_task_uid >= task_uid)
    })
}

/// Returns how many of a disk's bytes or inodes pins may hold, of which payloads have `used` now.
fn compute_share(used: u64, available: u64, total: u64) -> u64 {
    (available.saturating_add(used) / 4 * 3).min(total / 4)
}

fn describe_retention_blocker(plan: &RetentionPlan, view: &ClusterView) -> String {
    let retention_floor = plan.retention_floor;
    if retention_floor >= plan.majority_batch_count {
        return format!("no majority of the voters has checkpointed batch {retention_floor}");
    }
    let pinning = plan.records.iter().filter(|(_, record)| record.pin == Some(retention_floor));
    format!(
        "batch {retention_floor} is pinned by {}",
        join_member_names(view, pinning.map(|(id, _)| id))
    )
}
