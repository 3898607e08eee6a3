//! Batch decisions and outcomes.

use croaring::Bitmap64;
use lockstep_types::{ApiError, BatchResult, ErrorCode, TaskOutcome, TaskUid, TimestampMicros};

use super::decisions::{abort_tasks, decide_batch_without_shards, select_tasks, withdraw_task};
use crate::{
    FinishBatch, MAX_BATCH_TASK_COUNT, ReplayBatch, ReplayTask, Reply, ShardedBatch, Task,
    TaskState, TaskStatus, build_shard_unavailable_error,
};

impl TaskState {
    /// Returns the record of the unfinished task `replay` as it will be once its decided `outcome` is logged.
    pub fn preview_finished_task(&self, replay: &ReplayTask, outcome: TaskOutcome) -> Option<Task> {
        let mut task = self.get_task(replay.uid)?;
        complete_task(&mut task, replay, outcome);
        Some(task)
    }

    fn is_next_batch_sharded(&self) -> bool {
        let first_uid = self.header.next_unbatched_task_uid;
        self.is_sharded() || self.get_pending_split().is_some_and(|it| it.task_uid == first_uid)
    }

    /// Whether `StartBatch` would have an effect. The first split waits until every earlier batch is
    /// finished, because `FailTask` can change those until then.
    pub fn can_start_batch(&self) -> bool {
        let is_first_split = self.is_next_batch_sharded() && !self.is_sharded();
        self.has_unbatched_tasks()
            && self.get_undecided_batch().is_none()
            && !(is_first_split && self.count_unfinished_batches() > 0)
    }
}

/// Follows each entry that may remove the obstacle to a batch that needs a decision.
pub(super) fn start_sharded_batches(
    state: &mut TaskState,
    log_index: u64,
    timestamp: TimestampMicros,
) -> Reply {
    match state.is_next_batch_sharded() {
        true => start_batch(state, log_index, timestamp, state.cluster_version()),
        false => Reply::Applied,
    }
}

pub(super) fn start_batch(
    state: &mut TaskState,
    log_index: u64,
    timestamp: TimestampMicros,
    engine_version: u32,
) -> Reply {
    while state.can_start_batch() {
        let is_sharded = state.is_next_batch_sharded();
        insert_batch(state, log_index, timestamp, engine_version);
        if !is_sharded {
            break;
        }
        abort_tasks(state, &state.header.shards.suspensions.keys().copied().collect());
    }
    Reply::Applied
}

fn insert_batch(
    state: &mut TaskState,
    log_index: u64,
    timestamp: TimestampMicros,
    engine_version: u32,
) {
    let first_task_uid = state.header.next_unbatched_task_uid;
    let required_version = state.replay_tasks[&first_task_uid].engine_version;
    let engine_version = required_version.unwrap_or(engine_version);
    let tasks = state.get_replay_tasks_from(first_task_uid).take(MAX_BATCH_TASK_COUNT as usize);
    let tasks = tasks.take_while(|task| task.engine_version == required_version);
    let (task_count, sharded) = if state.is_next_batch_sharded() {
        let (sharded, task_shards) = select_tasks(state, tasks);
        let task_count = task_shards.len();
        for (uid, shards) in (first_task_uid..).zip(task_shards) {
            state.replay_tasks.get_mut(&uid).expect("it was selected").shards = Some(shards);
        }
        (task_count, Some(Box::new(sharded)))
    } else {
        (tasks.take_while(|task| task.split.is_none()).count(), None)
    };
    let last_task_uid = first_task_uid + task_count as u64 - 1;
    push_batch(state, last_task_uid, log_index, timestamp, engine_version, sharded);
}

/// Starts a batch of the unbatched tasks through `last_task_uid`.
pub(super) fn push_batch(
    state: &mut TaskState,
    last_task_uid: TaskUid,
    log_index: u64,
    timestamp: TimestampMicros,
    engine_version: u32,
    sharded: Option<Box<ShardedBatch>>,
) {
    let first_task_uid = state.header.next_unbatched_task_uid;
    let uid = state.header.next_batch_uid;
    state.header.next_batch_uid += 1;
    state.header.next_unbatched_task_uid = last_task_uid + 1;
    let started_at = state.advance_timestamp(timestamp);
    for task_uid in first_task_uid..=last_task_uid {
        state.tasks.update(task_uid, |task| {
            task.batch_uid = Some(uid);
            task.status = TaskStatus::Processing;
            task.started_at = Some(started_at);
        });
    }
    state.tasks.mark_batch_start(first_task_uid);
    let is_full = last_task_uid - first_task_uid + 1 == MAX_BATCH_TASK_COUNT;
    let has_ended_early = state.has_unbatched_tasks() && !is_full;
    state.replay_batches.insert(
        uid,
        ReplayBatch {
            uid,
            first_task_uid,
            last_task_uid,
            engine_version,
            log_index,
            digest: None,
            sharded,
            has_ended_early,
        },
    );
}

pub(super) fn finish_batches(state: &mut TaskState, entry: FinishBatch) -> Result<(), ApiError> {
    if entry.replay_revision != state.replay_revision() {
        let message = format!(
            "FinishBatch has replay_revision {}, expected {}.",
            entry.replay_revision,
            state.replay_revision()
        );
        return Err(ApiError::new(ErrorCode::Internal, message));
    }
    for result in entry.results {
        if result.position.batch_uid >= state.next_unfinished_batch_uid() {
            finish_batch(state, result, entry.timestamp)?;
        }
    }
    if let Some(position) = state.header.last_finished_position {
        state.tasks.prune_tasks(entry.max_task_history, position.task_uid);
        state.tasks.archive_tasks(position.task_uid);
    }
    Ok(())
}

pub(super) fn finish_batch(
    state: &mut TaskState,
    result: BatchResult,
    timestamp: TimestampMicros,
) -> Result<(), ApiError> {
    let position = result.position;
    let uid = state.next_unfinished_batch_uid();
    let Some(batch) = state.replay_batches.get_mut(&uid).filter(|batch| {
        batch.matches_result(&result)
            && (batch.sharded.is_none()
                || batch.get_decision().is_some_and(|it| it.result == result))
    }) else {
        let message = format!(
            "The result of batch {} does not match the next unfinished batch {uid}.",
            position.batch_uid
        );
        return Err(ApiError::new(ErrorCode::Internal, message));
    };
    batch.digest = Some(position.digest);
    let first_task_uid = batch.first_task_uid;
    let finished_at = Some(state.advance_timestamp(timestamp));
    let mut deleted_uids = Bitmap64::new();
    for (task_uid, outcome) in (first_task_uid..).zip(result.outcomes) {
        record_outcome(state, task_uid, outcome.error.is_some());
        // A batch that disaster recovery has reopened may have deleted tasks.
        state.tasks.update(task_uid, |task| {
            complete_task(task, &state.replay_tasks[&task_uid], outcome);
            task.finished_at = finished_at;
            if task.is_deletion_pending {
                deleted_uids.add(task_uid);
            }
        });
    }
    state.delete_finished_tasks(&deleted_uids);
    state.header.last_finished_position = Some(position);
    Ok(())
}

/// Gives `task` the details, the status and the error of its `outcome`.
fn complete_task(task: &mut Task, replay: &ReplayTask, outcome: TaskOutcome) {
    if let Some(patch) = &outcome.details_json {
        task.merge_details(patch);
    }
    let error = if replay.is_failed_by_operator {
        let message = format!("An operator failed task {}.", replay.uid);
        Some(ApiError::new(ErrorCode::TaskFailedByOperator, message))
    } else {
        replay.unavailable_shard.map(build_shard_unavailable_error).or(outcome.error)
    };
    task.status = match (&error, task.canceled_by) {
        (Some(_), _) => TaskStatus::Failed,
        (None, Some(_)) => TaskStatus::Canceled,
        (None, None) => TaskStatus::Succeeded,
    };
    task.error = error.map(Box::new);
}

/// Marks the replay record as changed only if `has_failed` differs, so a success stores nothing.
fn record_outcome(state: &mut TaskState, uid: TaskUid, has_failed: bool) {
    if state.replay_tasks.get(&uid).is_some_and(|task| task.has_failed != has_failed)
        && let Some(task) = state.replay_tasks.get_mut(&uid)
    {
        task.has_failed = has_failed;
    }
}

pub(super) fn fail_task(state: &mut TaskState, uid: TaskUid) -> Result<(), ApiError> {
    let task = state.get_task(uid).ok_or_else(|| {
        ApiError::new(ErrorCode::TaskNotFound, format!("Task `{uid}` not found."))
    })?;
    if state.header.operator_failed_task_uids.contains(&uid) {
        return Ok(());
    }
    let batch = task.batch_uid.and_then(|batch_uid| state.get_replay_batch(batch_uid));
    if !task.status.is_finished()
        && batch.is_none_or(|batch| batch.get_decision().is_none())
        && let Some(replay) = state.replay_tasks.get_mut(&uid)
        && replay.operation.take().is_some()
    {
        replay.is_failed_by_operator = true;
        state.header.operator_failed_task_uids.push(uid);
        withdraw_task(state, uid);
        decide_batch_without_shards(state);
        return Ok(());
    }
    let message = format!(
        "Task `{uid}` cannot be failed: it is finished, decided or canceled, or changes no index."
    );
    Err(ApiError::new(ErrorCode::BadRequest, message))
}
