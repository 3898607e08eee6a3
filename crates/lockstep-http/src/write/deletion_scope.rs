//! Before cluster version 3, refuses a filter that would delete more than a search on this node shows.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use lockstep_cluster::{Node, Precondition};
use lockstep_index::Engine;
use lockstep_index::filter::{check_version_2_deletion, parse_deletion_filter};
use lockstep_runtime::Priority;
use lockstep_types::{ErrorCode, TaskUid};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::Api;
use crate::response::{ApiResult, api_error};

/// How long the check waits for this node to apply the earlier tasks of the index.
const APPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces [`APPLY_TIMEOUT`] where other nodes are ahead, so that only this node delays later tasks.
const LAG_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The uid of an awaited task, and the end of the wait for it.
#[derive(Default)]
struct SharedDeadline(Mutex<Option<(TaskUid, Instant)>>);

impl SharedDeadline {
    /// Starts `timeout` only if the previously awaited task is below `first_missing_uid`.
    fn get_or_start(
        &self,
        first_missing_uid: TaskUid,
        awaited_uid: TaskUid,
        timeout: Duration,
    ) -> Instant {
        let mut wait = self.0.lock();
        wait.take_if(|(uid, _)| *uid < first_missing_uid);
        wait.get_or_insert_with(|| (awaited_uid, Instant::now() + timeout)).1
    }
}

/// Shared by a node's checks: each blocks later writes, so separate timeouts would add up.
#[derive(Default)]
pub(crate) struct ScopeDeadlines {
    log: SharedDeadline,
    finished_tasks: SharedDeadline,
    unfinished_tasks: SharedDeadline,
}

struct ScopeCheck {
    deadlines: Arc<ScopeDeadlines>,
    node: Arc<Node>,
    engine: Arc<Engine>,
    index_uid: String,
    filter: Value,
}

fn has_version_2_rules(node: &Node) -> bool {
    node.read_state(|state| state.cluster_version()) < 3
}

/// Returns `None` if a task and a search evaluate the valid `filter` alike.
pub(crate) fn build_scope_check(
    api: &Api,
    index_uid: &str,
    filter: Value,
) -> Option<Arc<dyn Precondition>> {
    if !has_version_2_rules(&api.node) || parse_deletion_filter(&filter).is_err() {
        return None;
    }
    let (node, engine) = (api.node.clone(), api.engine.clone());
    let deadlines = api.scope_deadlines.clone();
    Some(Arc::new(ScopeCheck { deadlines, node, engine, index_uid: index_uid.to_owned(), filter }))
}

impl ScopeCheck {
    /// Returns `None` if no task from `first_unapplied_uid` to `last_task_uid` changes the index.
    fn get_wait_deadline(
        &self,
        first_unapplied_uid: TaskUid,
        last_task_uid: TaskUid,
    ) -> Option<Instant> {
        let ScopeDeadlines { log, finished_tasks, unfinished_tasks } = &*self.deadlines;
        self.node.read_state(|state| {
            if last_task_uid >= state.next_task_uid() {
                return Some(log.get_or_start(state.next_task_uid(), last_task_uid, LAG_TIMEOUT));
            }
            // A task below the retention floor may have changed any index.
            let awaited_uid = (first_unapplied_uid..=last_task_uid).rfind(|&uid| {
                state.get_replay_tasks_from(uid).next().is_none_or(|task| {
                    let mut index_uids = task.operation.iter().flat_map(|it| it.list_index_uids());
                    task.uid != uid || index_uids.any(|it| it == self.index_uid)
                })
            })?;
            let (deadline, timeout) = match state.last_finished_position() {
                Some(position) if position.task_uid >= awaited_uid => (finished_tasks, LAG_TIMEOUT),
                _ => (unfinished_tasks, APPLY_TIMEOUT),
            };
            Some(deadline.get_or_start(first_unapplied_uid, awaited_uid, timeout))
        })
    }

    async fn check_filter(&self, last_task_uid: TaskUid) -> ApiResult<()> {
        let version = loop {
            if !has_version_2_rules(&self.node) {
                return Ok(());
            }
            let deadline = match self.engine.get_version() {
                Some(version) => {
                    let first_unapplied_uid = version.position.map_or(0, |it| it.task_uid + 1);
                    match self.get_wait_deadline(first_unapplied_uid, last_task_uid) {
                        Some(deadline) => deadline,
                        None => break version,
                    }
                }
                None => self.deadlines.finished_tasks.get_or_start(0, 0, LAG_TIMEOUT),
            };
            if Instant::now() >= deadline {
                return Err(api_error!(
                    ErrorCode::NoQuorum,
                    "The write was not registered. In cluster version 2, its `filter` is checked \
                     against the tasks up to {last_task_uid}, which this node has not applied. \
                     Retry on another node."
                ));
            }
            sleep(POLL_INTERVAL).await;
        };
        let Ok(index) = version.get_index(&self.index_uid).cloned() else { return Ok(()) };
        let (engine, filter) = (self.engine.clone(), self.filter.clone());
        let check =
            move || engine.run_checked_read(&version, || check_version_2_deletion(&index, &filter));
        self.node.runtime().run_blocking(Priority::Foreground, check).await.map_err(|error| {
            api_error!(ErrorCode::Internal, "This node cannot evaluate `filter`: {error}")
        })?
    }
}

impl Precondition for ScopeCheck {
    fn check_state(&self, last_task_uid: TaskUid) -> BoxFuture<'_, ApiResult<()>> {
        Box::pin(self.check_filter(last_task_uid))
    }
}

impl std::fmt::Debug for ScopeCheck {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter
            .debug_struct("ScopeCheck")
            .field("index_uid", &self.index_uid)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn checks_share_a_deadline_until_the_awaited_task_is_applied() {
        let deadline = SharedDeadline::default();
        let expected = deadline.get_or_start(3, 5, LAG_TIMEOUT);
        sleep(2 * LAG_TIMEOUT).await;
        assert_eq!(deadline.get_or_start(5, 8, LAG_TIMEOUT), expected);
        assert_eq!(deadline.get_or_start(6, 8, LAG_TIMEOUT), Instant::now() + LAG_TIMEOUT);
    }
}
