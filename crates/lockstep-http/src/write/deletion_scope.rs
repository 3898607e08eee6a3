//! Before cluster version 3, refuses a filter that would delete more than a search on this node shows.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use lockstep_cluster::{Node, Precondition};
use lockstep_index::Engine;
use lockstep_index::filter::{check_version_2_deletion, parse_deletion_filter};
use lockstep_runtime::Priority;
use lockstep_types::{ErrorCode, TaskUid};
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::Api;
use crate::response::{ApiResult, api_error};

/// How long the check waits for this node to apply the earlier tasks of the index.
const APPLY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

struct ScopeCheck {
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
    if !has_version_2_rules(&api.node)
        || !parse_deletion_filter(&filter).ok()?.differs_in_version_2()
    {
        return None;
    }
    let (node, engine) = (api.node.clone(), api.engine.clone());
    Some(Arc::new(ScopeCheck { node, engine, index_uid: index_uid.to_owned(), filter }))
}

impl ScopeCheck {
    /// Whether this node's log has every task in `task_uids`, and none of them changes the index.
    fn is_index_unchanged(&self, mut task_uids: std::ops::RangeInclusive<TaskUid>) -> bool {
        self.node.read_state(|state| {
            let mut tasks = state.get_replay_tasks_from(*task_uids.start());
            task_uids.all(|uid| {
                tasks.next().is_some_and(|task| {
                    let mut index_uids = task.operation.iter().flat_map(|it| it.list_index_uids());
                    task.uid == uid && index_uids.all(|it| it != self.index_uid)
                })
            })
        })
    }

    async fn check_filter(&self, last_task_uid: TaskUid) -> ApiResult<()> {
        let deadline = Instant::now() + APPLY_TIMEOUT;
        let version = loop {
            if !has_version_2_rules(&self.node) {
                return Ok(());
            }
            if let Some(version) = self.engine.get_version()
                && self.is_index_unchanged(
                    version.position.map_or(0, |it| it.task_uid + 1)..=last_task_uid,
                )
            {
                break version;
            }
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
