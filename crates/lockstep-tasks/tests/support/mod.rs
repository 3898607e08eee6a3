//! A generated task history, and a filter of each kind over it.

use lockstep_tasks::*;
use lockstep_types::*;

fn build_operation(uid: u64) -> TaskOperation {
    let select_task =
        |uid| Box::new(TaskFilter { uids: Some([uid].into()), ..TaskFilter::default() });
    let index_uid = format!("parts-{}", uid * uid % 79);
    match uid % 53 {
        20 => TaskOperation::CancelTasks(select_task(uid - 1)),
        40 => TaskOperation::DeleteTasks(select_task(uid - 30)),
        0..3 => TaskOperation::Index(IndexOperation::DeleteIndex { index_uid }),
        _ => TaskOperation::Index(IndexOperation::DeleteAllDocuments { index_uid }),
    }
}

fn build_finish_command(state: &TaskState, max_task_history: u64) -> Command {
    let batch = state.get_replay_batch(state.next_unfinished_batch_uid()).unwrap();
    let position = AppliedPosition {
        batch_uid: batch.uid,
        task_uid: batch.last_task_uid,
        digest: Digest::default(),
    };
    let build_outcome = |uid| TaskOutcome {
        details_json: None,
        error: (uid % 97 == 0).then(|| ApiError::new(ErrorCode::IndexNotFound, "")),
    };
    let outcomes = (batch.first_task_uid..=batch.last_task_uid).map(build_outcome).collect();
    let results = vec![BatchResult { position, outcomes }];
    Command::FinishBatch(FinishBatch {
        results,
        replay_revision: 0,
        max_task_history,
        timestamp: 0,
    })
}

/// Generates tasks of every status in 40 indexes. Some are deleted and the oldest are pruned.
pub fn generate_history(task_count: u64) -> TaskState {
    let mut state = TaskState::default();
    let position = LogPosition::default();
    for uid in 0..task_count {
        let key = *blake3::hash(&uid.to_le_bytes()).as_bytes().first_chunk().unwrap();
        let key = IdempotencyKey { key, request_hash: key, is_generated: true };
        let record = RegisterTask {
            timestamp: 1_800_000_000_000_000
                + uid * 70_000
                + u64::from(u16::from_le_bytes([key.key[0], key.key[1]])),
            details_json: Some(format!(
                r#"{{"receivedDocuments":{},"indexedDocuments":null}}"#,
                key.key[2] % 30
            )),
            ..RegisterTask::new(build_operation(uid), key)
        };
        state.apply(position, Command::RegisterTask(Box::new(record)));
        if uid % 7 > 1 && uid + 5 < task_count {
            state.apply(position, Command::StartBatch { timestamp: 0, engine_version: 1 });
            if uid + 10 < task_count {
                state.apply(position, build_finish_command(&state, task_count * 97 / 100));
                state.reset_retention(state.last_finished_position().map(|last| last.batch_uid));
            }
        }
        state.take_changes();
    }
    state
}

#[rustfmt::skip]
pub fn list_filters(state: &TaskState) -> Vec<(&'static str, TaskFilter)> {
    use TaskStatus::*;
    let all = TaskFilter::default;
    let task = state.get_task(state.next_task_uid() / 2).unwrap();
    let after = |after| TimeRange { after, before: None };
    let before = |before| TimeRange { after: None, before };
    let patterns = Some(vec!["parts-1*".to_owned(), "parts-4".to_owned()]);
    vec![
        ("no filter", all()),
        ("uids", TaskFilter { uids: Some([0, task.uid, u64::MAX].into()), ..all() }),
        ("batchUids", TaskFilter { batch_uids: task.batch_uid.map(|uid| [uid].into()), ..all() }),
        ("succeeded", TaskFilter { statuses: Some([Succeeded].into()), ..all() }),
        ("failed, canceled", TaskFilter { statuses: Some([Failed, Canceled].into()), ..all() }),
        ("unfinished", TaskFilter { statuses: Some([Enqueued, Processing].into()), ..all() }),
        ("types", TaskFilter { types: Some([TaskType::IndexDeletion].into()), ..all() }),
        ("indexUids", TaskFilter { index_uids: Some(["parts-4".to_owned()].into()), ..all() }),
        ("index-scoped key", TaskFilter { authorized_index_patterns: patterns, ..all() }),
        ("canceledBy", TaskFilter { canceled_by: Some((0..400).collect()), ..all() }),
        ("afterEnqueuedAt", TaskFilter { enqueued_at: after(Some(task.enqueued_at)), ..all() }),
        ("beforeStartedAt", TaskFilter { started_at: before(task.started_at), ..all() }),
        ("afterFinishedAt", TaskFilter { finished_at: after(task.finished_at), ..all() }),
        ("beforeFinishedAt", TaskFilter { finished_at: before(Some(u64::MAX)), ..all() }),
    ]
}
