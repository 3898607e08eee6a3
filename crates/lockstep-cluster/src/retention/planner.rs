//! Pins, the retention floor, the byte budget and backpressure (I8, F1).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lockstep_runtime::DiskSpace;
use lockstep_tasks::{Command, TaskState, UpdateRetention};
use lockstep_types::{ApiError, BatchUid, ErrorCode, NodeId, ShardId};
use parking_lot::Mutex;

use super::policy::{
    RetentionInput, RetentionPlan, RetentionReport, plan_retention, select_budget,
};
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
    /// The budget of the last plan, while this node leads, and otherwise `u64::MAX`.
    planned_budget_bytes: AtomicU64,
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
            planned_budget_bytes: AtomicU64::new(u64::MAX),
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
            let node_id = self.context.consensus.get_view().node_id;
            self.context.consensus.read_state(|state| {
                // A replica that catches up takes checkpoints as it goes, so no single one writes
                // its backlog of finished tasks.
                let backlog_uids = applied_task_count..count_tasks(state.last_finished_position());
                let shard = state.get_node_shard(node_id);
                let payloads = state.list_retained_payloads(first_task_uid).filter(|(task, _)| {
                    !backlog_uids.contains(&task.uid)
                        && shard.is_none_or(|shard| state.is_payload_needed(task, shard))
                });
                let sizes_bytes = payloads.map(|(_, payload)| payload.size_bytes);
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
        let (unfinished_task_count, record_count, retained_bytes) =
            self.context.consensus.read_state(|state| {
                let first_uid = count_tasks(state.last_finished_position());
                let gaps = state.skipped_task_uids().iter().filter(|gap| gap.start >= first_uid);
                let count = state.next_task_uid()
                    - first_uid
                    - gaps.map(|gap| gap.end - gap.start).sum::<u64>();
                let record_count =
                    if state.is_sharded() { state.count_retained_tasks() } else { 0 };
                (count, record_count, self.measure_retained_bytes(state))
            });
        // Pins yield to the budget, so only a lagging majority retains more than that. Computing the
        // budget reads every payload's size, which most writes skip.
        let is_over_budget = retained_bytes > self.context.config.max_backlog_bytes
            && retained_bytes - self.context.config.max_backlog_bytes > self.get_retention_budget();
        let cause = if unfinished_task_count >= self.context.config.max_backlog_task_count {
            format!("{unfinished_task_count} tasks are waiting to be indexed")
        } else if record_count >= self.context.config.max_retained_task_count {
            format!(
                "{record_count} tasks are retained for a shard that lacks a majority of its members"
            )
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

    /// On the leader, this also respects the disks of the other members.
    pub(crate) fn get_retention_budget(&self) -> u64 {
        self.compute_local_budget().min(self.planned_budget_bytes.load(Relaxed))
    }

    /// By default, three quarters of the space that payloads could occupy, and at most a quarter
    /// of the disk. It is below the retained bytes while these take a larger share of the inodes.
    fn compute_local_budget(&self) -> u64 {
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
        let budget_bytes = self.compute_local_budget();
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
            let Some(term) = view.get_leading_term() else {
                self.planned_budget_bytes.store(u64::MAX, Relaxed);
                continue;
            };
            if let Some(update) = self.plan_retention_update(term, &view)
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
        let budget_bytes = self.context.consensus.read_state(|state| {
            select_budget(
                reports.iter().map(|(id, it)| (state.get_node_shard(*id), it.budget_bytes)),
            )
        })?;
        self.planned_budget_bytes.store(budget_bytes, Relaxed);
        let mut update = UpdateRetention::default();
        let mut blockers = Vec::new();
        self.context.consensus.read_state(|state| {
            let first_batch_within_budget =
                self.find_first_batch_within_budget(state, budget_bytes);
            let mut records = BTreeMap::new();
            for shard in state.list_shards() {
                let input =
                    self.build_input(state, view, shard, &reports, first_batch_within_budget);
                let (plan, blocker) = plan_shard_retention(state, view, &input);
                let floor = (plan.retention_floor > input.retention_floor)
                    .then(|| plan.retention_floor - 1);
                if state.is_sharded() {
                    update.shard_floors.extend(floor.map(|floor| (shard, floor)));
                    blockers.extend(blocker.map(|blocker| format!("in shard {shard}, {blocker}")));
                } else {
                    update.floor = floor;
                    blockers.extend(blocker);
                }
                records.extend(plan.records);
            }
            let logged_records = &state.retention().members;
            let removed_ids = logged_records.keys().filter(|id| !records.contains_key(id));
            update.members = (records.keys().chain(removed_ids))
                .filter(|id| logged_records.get(id) != records.get(id))
                .map(|id| (*id, records.get(id).copied()))
                .collect();
        });
        *self.blocker.lock() = (!blockers.is_empty()).then(|| blockers.join("; "));
        (update != UpdateRetention::default()).then_some(update)
    }

    fn build_input(
        &self,
        state: &TaskState,
        view: &ClusterView,
        shard: ShardId,
        reports: &BTreeMap<NodeId, RetentionReport>,
        first_batch_within_budget: BatchUid,
    ) -> RetentionInput {
        let retention_floor = state.get_shard_floor(shard).map_or(0, |uid| uid + 1);
        // Pins yield before the replay records that they hold would refuse writes.
        let holds_too_many_tasks = state.is_sharded()
            && retention_floor == get_retention_floor(state)
            && state.count_retained_tasks() > self.context.config.max_retained_task_count / 2;
        let ids = view.members.keys().copied();
        RetentionInput {
            retention_floor,
            records: state.retention().members.clone(),
            members: ids.filter(|id| state.get_node_shard(*id) == Some(shard)).collect(),
            checkpoint_sets: state.list_checkpoint_sets(shard),
            reports: reports.clone(),
            first_batch_within_budget: match holds_too_many_tasks {
                true => state.next_unfinished_batch_uid(),
                false => first_batch_within_budget,
            },
            pin_timeout: self.context.config.pin_timeout,
            now: self.context.clock.get_time_micros(),
        }
    }

    /// Returns the lowest retention floor at which at most `budget_bytes` of payloads are retained.
    fn find_first_batch_within_budget(&self, state: &TaskState, budget_bytes: u64) -> BatchUid {
        let overhead_bytes = self.context.config.payload_overhead_bytes;
        let mut retained_bytes = self.measure_retained_bytes(state);
        let excess_payloads = state.list_retained_payloads(0).take_while(|(_, payload)| {
            let is_excess = retained_bytes > budget_bytes;
            retained_bytes -= payload.size_bytes + overhead_bytes;
            is_excess
        });
        let Some((task, _)) = excess_payloads.last() else { return get_retention_floor(state) };
        let batch_uid = state.find_replay_batch(task.uid).map(|batch| batch.uid);
        batch_uid.or(state.last_started_batch_uid()).map_or(0, |uid| uid + 1)
    }
}

/// Adds the pins of backups and queued writes, which hold every shard's floor. Also returns why the
/// floor is behind the finished batches.
fn plan_shard_retention(
    state: &TaskState,
    view: &ClusterView,
    input: &RetentionInput,
) -> (RetentionPlan, Option<String>) {
    let mut plan = plan_retention(input);
    let mut blocker = (plan.retention_floor < state.next_unfinished_batch_uid())
        .then(|| describe_retention_blocker(&plan, view, state.is_sharded()));
    let queue_pin = find_write_queue_pin(state).map(|pin| pin.max(input.first_batch_within_budget));
    for (pin, holder) in
        [(state.backups().find_lowest_pin(), "a backup"), (queue_pin, "a queued write")]
    {
        if let Some(pin) = pin.filter(|pin| *pin < plan.retention_floor) {
            (plan.retention_floor, blocker) =
                (pin, Some(format!("batch {pin} is pinned by {holder}")));
        }
    }
    (plan, blocker)
}

/// The first retained batch with a task that a queued write may have to be compared with. A truncated
/// task counts as a conflict, which refuses the write.
fn find_write_queue_pin(state: &TaskState) -> Option<BatchUid> {
    let task_uid = state.queued_writes().filter_map(|write| write.first_unchecked_uid).min()?;
    let batch_uid = state.find_first_batch_from_task(task_uid)?.uid;
    (batch_uid < state.next_unfinished_batch_uid()).then_some(batch_uid)
}

/// Returns how many of a disk's bytes or inodes pins may hold, of which payloads have `used` now.
fn compute_share(used: u64, available: u64, total: u64) -> u64 {
    (available.saturating_add(used) / 4 * 3).min(total / 4)
}

fn describe_retention_blocker(
    plan: &RetentionPlan,
    view: &ClusterView,
    is_sharded: bool,
) -> String {
    let retention_floor = plan.retention_floor;
    if retention_floor >= plan.majority_batch_count {
        let members = if is_sharded { "members" } else { "voters" };
        return format!("no majority of the {members} has checkpointed batch {retention_floor}");
    }
    let pinning = plan.records.iter().filter(|(_, record)| record.pin == Some(retention_floor));
    format!(
        "batch {retention_floor} is pinned by {}",
        join_member_names(view, pinning.map(|(id, _)| id))
    )
}
