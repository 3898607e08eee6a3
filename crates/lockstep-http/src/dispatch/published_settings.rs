//! Waits for earlier changes of settings, for the checks of a write that read the published ones.

use std::time::{Duration, Instant};

use lockstep_tasks::{TaskOperation, TaskState, TaskType};
use lockstep_types::{ApiError, ErrorCode};

use crate::Api;
use crate::response::ApiResult;

/// How long a check waits for earlier writes that may change its result.
const EARLIER_SETTINGS_TIMEOUT: Duration = Duration::from_secs(1);
const EARLIER_SETTINGS_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Fails only if `check` does under settings of `index_uids` that reflect every acknowledged write.
/// Passes if those are not published within [`EARLIER_SETTINGS_TIMEOUT`].
pub(crate) async fn check_published_settings(
    api: &Api,
    index_uids: &[&str],
    check: impl Fn() -> ApiResult<()>,
) -> ApiResult<()> {
    let is_pending = || {
        index_uids.iter().any(|uid| {
            api.node.read_state(|state| has_queued_settings(state, uid))
                || has_unapplied_settings(api, uid)
        })
    };
    if check().is_ok() || !wait_for_settings(api, is_pending).await? {
        return Ok(());
    }
    check()
}

/// Passes a read barrier, and returns whether `is_pending` ends within [`EARLIER_SETTINGS_TIMEOUT`].
pub(super) async fn wait_for_settings(api: &Api, is_pending: impl Fn() -> bool) -> ApiResult<bool> {
    if !api.pass_read_barrier().await {
        let message = "The write was not registered: no majority confirmed the settings against \
                       which it is checked.";
        return Err(ApiError::new(ErrorCode::NoQuorum, message));
    }
    let deadline = Instant::now() + EARLIER_SETTINGS_TIMEOUT;
    while is_pending() {
        if Instant::now() >= deadline {
            return Ok(false);
        }
        tokio::time::sleep(EARLIER_SETTINGS_POLL_INTERVAL).await;
    }
    Ok(true)
}

fn may_change_settings(task_type: TaskType) -> bool {
    !matches!(task_type, TaskType::DocumentAdditionOrUpdate | TaskType::DocumentDeletion)
}

pub(crate) fn has_queued_settings(state: &TaskState, index_uid: &str) -> bool {
    state.queued_writes().any(|write| {
        may_change_settings(write.task_type) && write.index_uids.iter().any(|uid| uid == index_uid)
    })
}

/// Whether a registered task may change the published settings.
pub(super) fn has_unapplied_settings(api: &Api, index_uid: &str) -> bool {
    let position = api.engine.get_version().and_then(|version| version.position);
    api.node.read_state(|state| {
        let tasks = state.get_replay_tasks_from(position.map_or(0, |it| it.task_uid + 1));
        tasks.filter_map(|task| task.operation.as_ref()).any(|operation| {
            operation.list_index_uids().contains(&index_uid)
                && may_change_settings(TaskOperation::Index(operation.clone()).task_type())
        })
    })
}
