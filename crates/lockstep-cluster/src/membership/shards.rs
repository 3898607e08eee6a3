//! The leader's part in the layout of shards: it creates the shards that members ask for, logs the
//! default partition count, and keeps a removal from leaving a shard without its data.

use std::collections::BTreeSet;
use std::sync::Arc;

use lockstep_tasks::{Command, FIRST_SHARD, SHARDS_VERSION, TaskOperation};
use lockstep_types::{ApiError, ErrorCode, NodeId};
use tokio::time::{Instant, sleep};

use super::splits::admit_split;
use super::voters::VoterChanges;
use crate::leader_call::AttemptError;
use crate::shard_status::list_awaited_splits;
use crate::write::{TaskRequest, Writer};

/// Never returns.
pub(super) async fn run_layout_changes(writer: &Arc<Writer>) {
    let node = &writer.node;
    loop {
        sleep(node.config.maintenance_interval).await;
        let view = node.consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
        let count = node.config.default_partition_count;
        if node.read_state(|state| {
            state.cluster_version() >= SHARDS_VERSION
                && state.get_default_partition_count() != count
        }) && let Err(error) =
            node.consensus.propose(view.term, Command::SetDefaultPartitions { count }).await
        {
            tracing::debug!(%error, "cannot log the default partition count");
        }
        for request in node.read_state(list_awaited_splits) {
            if admit_split(node, &request).await.is_err() {
                continue;
            }
            tracing::info!(shard = request.target, members = ?request.members, "creating a shard");
            let task = TaskRequest::new(TaskOperation::SplitShard(Box::new(request)));
            if let Err(error) = writer.submit_task(task, None, || None).await {
                tracing::warn!(%error, "cannot create the shard");
            }
        }
    }
}

/// Waits until a majority of the members that remain in the shard of `name` holds its data. The
/// voters hold that of the first shard.
pub(super) async fn check_removal(
    changes: &VoterChanges,
    term: u64,
    name: &str,
    removed_ids: &BTreeSet<NodeId>,
    deadline: Instant,
) -> Result<(), AttemptError> {
    let node = &changes.node;
    let (shard, is_splitting) = node.read_state(|state| {
        let shard = state.get_member_shard(name);
        (shard, state.get_pending_split().is_some_and(|split| Some(split.source) == shard))
    });
    if is_splitting {
        let message = format!("`{name}` cannot be removed while its shard is being split.");
        return Err(AttemptError::Retryable(ApiError::new(ErrorCode::ShardUnavailable, message)));
    }
    let Some(shard) = shard.filter(|shard| *shard != FIRST_SHARD) else { return Ok(()) };
    let remaining_ids = &node.read_state(|state| state.list_shard_node_ids(shard)) - removed_ids;
    if remaining_ids.is_empty() {
        let message =
            format!("`{name}` is the only member of shard {shard}, so it cannot be removed.");
        return Err(AttemptError::from_bad_request(message));
    }
    let log_index = node.consensus.get_applied().index;
    if changes.wait_for_ready_majority(term, &remaining_ids, log_index, deadline).await? {
        return Ok(());
    }
    let message = format!(
        "`{name}` was not removed: too few of the other members of shard {shard} are reachable and \
         hold its data."
    );
    Err(AttemptError::Retryable(ApiError::new(ErrorCode::ShardUnavailable, message)))
}
