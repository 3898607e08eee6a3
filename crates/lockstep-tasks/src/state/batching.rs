//! Batch decisions and outcomes.

use croaring::Bitmap64;
use lockstep_types::{ApiError, BatchResult, ErrorCode, TaskUid, TimestampMicros};

use crate::{FinishBatch, MAX_BATCH_TASK_COUNT, ReplayBatch, Reply, TaskState, TaskStatus};

pub(super) fn start_batch(
    state: &mut TaskState,
    log_index: u64,
    timestamp: TimestampMicros,
    engine_version: u32,
) -> Reply {
    if !state.has_unbatched_tasks() {
        return Reply::Applied;
    }
    let first_task_uid = state.header.next_unbatched_task_uid;
    let required_version = state.replay_tasks[&first_task_uid].engine_version;
    let engine_version = required_version.unwrap_or(engine_version);
    let tasks = state.get_replay_tasks_from(first_task_uid).take(MAX_BATCH_TASK_COUNT as usize);
    let task_count = tasks.take_while(|task| task.engine_version == required_version).count();
    let last_task_uid = first_task_uid + task_count as u64 - 1;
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
    state.replay_batches.insert(
        uid,
        ReplayBatch { uid, first_task_uid, last_task_uid, engine_version, log_index, digest: None },
    );
    Reply::Applied
}

pub(super) fn finish_batches(state: &mut TaskState, entry: FinishBatch) -> Result<Reply, ApiError> {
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
    Ok(Reply::Applied)
}

fn finish_batch(
    state: &mut TaskState,
    result: BatchResult,
    timestamp: TimestampMicros,
) -> Result<(), ApiError> {
    let BatchResult { position, outcomes } = result;
    let uid = state.next_unfinished_batch_uid();
    let Some(batch) = state.replay_batches.get_mut(&uid).filter(|batch| {
        position.batch_uid == uid
            && position.task_uid == batch.last_task_uid
            && outcomes.len() as u64 == batch.last_task_uid - batch.first_task_uid + 1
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
    for (task_uid, outcome) in (first_task_uid..).zip(outcomes) {
        record_outcome(state, task_uid, outcome.error.is_some());
        // A batch that disaster recovery has reopened may have deleted tasks.
        state.tasks.update(task_uid, |task| {
            if let Some(patch) = &outcome.details_json {
                task.merge_details(patch);
            }
            let error = if state.replay_tasks[&task_uid].is_failed_by_operator {
                Some(ApiError::new(
                    ErrorCode::TaskFailedByOperator,
                    format!("An operator failed task {task_uid}."),
                ))
            } else {
                outcome.error
            };
            task.status = match (&error, task.canceled_by) {
                (Some(_), _) => TaskStatus::Failed,
                (None, Some(_)) => TaskStatus::Canceled,
                (None, None) => TaskStatus::Succeeded,
            };
            task.error = error.map(Box::new);
            task.finished_at = finished_at;
            if task.is_deletion_pending {
                deleted_uids.add(task_uid);
            }
        });
    }
    state.tasks.remove_tasks(&deleted_uids);
    state.header.last_finished_position = Some(position);
    Ok(())
}

/// Marks the replay record as changed only if `has_failed` differs, so a success stores nothing.
fn record_outcome(state: &mut TaskState, uid: TaskUid, has_failed: bool) {
    if state.replay_tasks.get(&uid).is_some_and(|task| task.has_failed != has_failed)
        && let Some(task) = state.replay_tasks.get_mut(&uid)
    {
        task.has_failed = has_failed;
    }
}

pub(super) fn fail_task(state: &mut TaskState, uid: TaskUid) -> Result<Reply, ApiError> {
    let task = state.get_task(uid).ok_or_else(|| {
        ApiError::new(ErrorCode::TaskNotFound, format!("Task `{uid}` not found."))
    })?;
    if state.header.operator_failed_task_uids.contains(&uid) {
        return Ok(Reply::Applied);
    }
    if !task.status.is_finished()
        && let Some(replay) = state.replay_tasks.get_mut(&uid)
        && replay.operation.take().is_some()
    {
        replay.is_failed_by_operator = true;
        state.header.operator_failed_task_uids.push(uid);
        return Ok(Reply::Applied);
    }
    let message =
        format!("Task `{uid}` cannot be failed: it is finished, is canceled or changes no index.");
    Err(ApiError::new(ErrorCode::BadRequest, message))
}
