//! Task registration (I2, I6), including cancelation and task deletion at their log position.

use croaring::{Bitmap64, Portable};
use lockstep_types::{ApiError, TaskUid, TimestampMicros};
use serde_json::json;

use super::api_keys::check_authorizing_key;
use super::retention::{close_payload_id, retain_payload};
use super::splits::check_requested_shards;
use crate::{
    ArrivalBound, LeaderTime, PayloadStatus, RegisterTask, ReplayTask, Reply, Task, TaskArrival,
    TaskFilter, TaskOperation, TaskState, TaskStatus, TaskSummary,
};

/// The first cluster version in which every member records `Header::term_starts`.
const TERM_START_VERSION: u32 = 3;
/// The first cluster version in which every member records `Task::api_key_uid`.
const API_KEY_UID_VERSION: u32 = 4;
const MAX_TERM_START_COUNT: usize = 256;

impl TaskState {
    /// Returns the uid and `enqueued_at` of the first task of each recent term. They outlive the task
    /// history, and every fork begins with such a task.
    pub fn list_term_starts(&self) -> impl Iterator<Item = (TaskUid, TimestampMicros)> {
        self.header.term_starts.iter().map(|(_, uid, enqueued_at)| (*uid, *enqueued_at))
    }
}

fn record_term_start(state: &mut TaskState, uid: TaskUid, enqueued_at: TimestampMicros) {
    let is_supported = state.cluster_version() >= TERM_START_VERSION;
    let (term, starts) = (state.header.term, &mut state.header.term_starts);
    if is_supported && starts.back().is_none_or(|(last_term, ..)| *last_term != term) {
        if starts.len() == MAX_TERM_START_COUNT {
            starts.pop_front();
        }
        starts.push_back((term, uid, enqueued_at));
    }
}

fn record_arrival(state: &mut TaskState, latest: Option<ArrivalBound>) -> Option<TaskArrival> {
    // A task without a bound is later than every time of an earlier term.
    let time = latest.map_or(LeaderTime::from_term_start(state.header.term), |it| it.leader_time);
    let max_leader_time = time.max(state.header.max_arrival_time);
    state.header.max_arrival_time = max_leader_time;
    latest.map(|latest| TaskArrival { latest, max_leader_time })
}

pub(super) fn register_task(
    state: &mut TaskState,
    record: RegisterTask,
) -> Result<Reply, ApiError> {
    let is_fenced = record.payload.is_some_and(|payload| {
        payload.id.term != state.header.term
            || state.get_payload_status(payload.id) != PayloadStatus::Pending
            || record.membership_epoch != state.header.membership_epoch
    });
    // An id gets one attempt, so the payload of a duplicate or refused record is an orphan.
    if let Some(payload) = record.payload {
        close_payload_id(state, payload.id);
    }
    let original = state.find_original_task(&record);
    let stored_key = state.get_stored_key(&record);
    let is_out_of_order = record.preceding_request_id.is_some_and(|id| state.is_write_queued(id));
    if is_out_of_order || (is_fenced && original == Ok(None)) {
        return Ok(Reply::PayloadFenced);
    }
    let dequeued = record.request_id.map_or(Ok(()), |id| state.write_queue.remove_write(id));
    if let Some(original) = original? {
        return Ok(Reply::Task(original));
    }
    dequeued?;
    check_authorizing_key(
        state,
        record.authorizing_key_uid.as_deref(),
        record.authorizing_key.as_ref(),
    )?;
    if let TaskOperation::SplitShard(request) = &record.operation {
        state.check_split(request)?;
    }
    if let Some(shards) = &record.requested_shards {
        check_requested_shards(state, shards)?;
    }
    if let TaskOperation::Index(operation) = &record.operation {
        // A delayed copy of the request must not register it after the shard has resumed.
        (state.check_shards_are_available(operation, record.requested_shards.as_ref()))
            .inspect_err(|_| {
                record.request_id.iter().for_each(|id| state.write_queue.close_id(*id))
            })?;
    }

    let uid = state.header.next_task_uid;
    state.header.next_task_uid += 1;
    let enqueued_at = state.advance_timestamp(record.timestamp);
    if uid == 0 {
        state.header.first_enqueued_at = enqueued_at;
    }
    record_term_start(state, uid, enqueued_at);
    let task_type = record.operation.task_type();
    let (mut deleted_task_uids, mut split) = (None, None);
    let (operation, details_patch) = match record.operation {
        TaskOperation::Index(operation) => (Some(operation), None),
        TaskOperation::CancelTasks(filter) => (None, Some(cancel_tasks(state, &filter, uid))),
        TaskOperation::DeleteTasks(filter) => {
            let (details_patch, mut uids) = delete_tasks(state, &filter);
            uids.run_optimize();
            deleted_task_uids = Some(Box::new(uids.serialize::<Portable>().into()));
            (None, Some(details_patch))
        }
        TaskOperation::SplitShard(request) => {
            let (resolved_split, details_patch) = state.begin_split(uid, *request);
            split = Some(Box::new(resolved_split));
            (None, Some(details_patch))
        }
    };
    let index_uid = operation.as_ref().and_then(|operation| operation.index_uid());
    let needs_decision = state.uses_decisions();
    let summary = TaskSummary {
        uid,
        index_uid: index_uid.map(Into::into),
        task_type,
        enqueued_at,
        needs_decision,
    };
    let mut task = Task {
        uid,
        batch_uid: None,
        index_uid: index_uid.map(Into::into),
        task_type,
        status: TaskStatus::Enqueued,
        canceled_by: None,
        is_deletion_pending: false,
        details_json: record.details_json.as_deref().map(Into::into),
        error: None,
        custom_metadata: record.custom_metadata.map(Into::into),
        enqueued_at,
        started_at: None,
        finished_at: None,
        api_key_uid: (record.authorizing_key_uid.map(Into::into))
            .filter(|_| state.cluster_version() >= API_KEY_UID_VERSION),
    };
    if let Some(patch) = details_patch {
        task.merge_details(&patch);
    }
    state.tasks.insert(task);
    if let Some(payload) = record.payload {
        retain_payload(state, uid, payload);
    }
    let arrival = record_arrival(state, record.latest_arrival);
    state.replay_tasks.insert(
        uid,
        ReplayTask {
            uid,
            enqueued_at,
            operation,
            payload: record.payload,
            is_failed_by_operator: false,
            has_failed: false,
            deleted_task_uids,
            split,
            requested_shards: record.requested_shards,
            shards: None,
            unavailable_shard: None,
            request_id: record.request_id.filter(|_| needs_decision).map(Box::new),
            engine_version: record.engine_version,
            original_enqueued_at: record.original_enqueued_at,
            arrival,
            changes_version_attribute: record.changes_version_attribute,
            client_key: Some(stored_key).filter(|key| !key.is_generated).map(Box::new),
        },
    );
    state.idempotency.insert(stored_key, summary.clone());
    Ok(Reply::Task(summary))
}

/// Cancels the matching index tasks that are in no batch yet. Returns a details patch.
fn cancel_tasks(state: &mut TaskState, filter: &TaskFilter, canceled_by: TaskUid) -> String {
    let mut uids = state.tasks.find_uids(filter);
    let matched_count = uids.cardinality();
    uids.remove_range(..state.header.next_unbatched_task_uid);
    let mut canceled_count = 0;
    for uid in uids.iter() {
        if state.replay_tasks.get_mut(&uid).and_then(|replay| replay.operation.take()).is_some() {
            state.tasks.update(uid, |task| task.canceled_by = Some(canceled_by));
            canceled_count += 1;
        }
    }
    json!({"matchedTasks": matched_count, "canceledTasks": canceled_count}).to_string()
}

/// Deletes the matching tasks, except those that are in no batch yet. Returns a details patch and
/// the deleted uids.
fn delete_tasks(state: &mut TaskState, filter: &TaskFilter) -> (String, Bitmap64) {
    let mut uids = state.tasks.find_uids(filter);
    let matched_count = uids.cardinality();
    uids.remove_range(state.header.next_unbatched_task_uid..);
    let deleted_count = uids.cardinality();
    let first_unfinished_uid = state.last_finished_position().map_or(0, |last| last.task_uid + 1);
    let mut processing_uids = uids.clone();
    processing_uids.remove_range(..first_unfinished_uid);
    for uid in processing_uids.iter() {
        state.tasks.update(uid, |task| task.is_deletion_pending = true);
    }
    state.delete_finished_tasks(&uids.andnot(&processing_uids));
    (json!({"matchedTasks": matched_count, "deletedTasks": deleted_count}).to_string(), uids)
}
