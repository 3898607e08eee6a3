//! The tasks that change search rules, and the leader's task at each boundary of a time window.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lockstep_cluster::{Node, TaskRequest};
use lockstep_index::Engine;
use lockstep_index::search_rules::RuleChange;
use lockstep_runtime::Priority;
use lockstep_tasks::{FIRST_SHARD, TaskOperation};
use lockstep_types::{IndexOperation, Placement, RULES_INDEX_UID};
use tokio::time::sleep;

use crate::response::serialize_json;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The index of the rules is on the shard of the voters, which every write needs.
pub(crate) fn create_rule_request(operation: IndexOperation) -> TaskRequest {
    let requested_shards = Some(Placement::from_shard(FIRST_SHARD));
    TaskRequest { requested_shards, ..TaskRequest::new(TaskOperation::Index(operation)) }
}

/// Its payload is a [`RuleChange`].
pub(crate) fn create_change_request() -> TaskRequest {
    let index_uid = RULES_INDEX_UID.to_owned();
    create_rule_request(IndexOperation::UpdateSettings { index_uid, allow_index_creation: true })
}

/// Never returns.
pub(crate) async fn advance_rule_time(node: Arc<Node>, engine: Arc<Engine>) {
    let mut last_task_uid = None;
    loop {
        sleep(POLL_INTERVAL).await;
        node.consensus().wait_for_view(|view| view.get_leading_term().is_some()).await;
        let Some(version) = engine.get_version().filter(|version| {
            let is_applied = version.position.map(|it| it.task_uid) >= last_task_uid;
            is_applied && version.get_search_rules().is_some()
        }) else {
            continue;
        };
        // The first use of a rule set parses its filters.
        let find_boundary = move || version.get_search_rules()?.get_next_boundary();
        let boundary = node.runtime().run_blocking(Priority::Foreground, find_boundary).await;
        let Some(boundary) = boundary.filter(|it| *it <= node.get_cluster_time()) else { continue };
        let payload = serialize_json(&RuleChange::AdvanceTime(boundary));
        let body = futures::stream::iter([Ok(payload.into())]).boxed();
        let build_details = || Some(r#"{"rule":null,"updatedRules":null}"#.to_owned());
        match node.submit_task(create_change_request(), Some(body), build_details).await {
            Ok(task) => last_task_uid = Some(task.uid),
            Err(error) => {
                tracing::warn!(%error, "cannot register the boundary of a search rule's window");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
