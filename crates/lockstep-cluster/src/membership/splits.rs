//! The admission of a split on the node that receives it, and its preparation on the members.
//!
//! The state machine repeats only the checks of the task state. The rest keeps the split's batch short,
//! because every later write waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_tasks::SplitRequest;
use lockstep_types::{ApiError, ErrorCode, ShardId, ShardSplit};
use serde::{Deserialize, Serialize};

use super::voters::probe_freshness;
use crate::node_context::NodeContext;

/// A longer preparation continues on the members, and the client repeats its request.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
struct PrepareSplit {
    split: ShardSplit,
    /// The receiver's shard after the split.
    shard: ShardId,
}

impl Request for PrepareSplit {
    /// Whether the receiver has found the documents that it drops.
    type Response = bool;
    const SERVICE: &'static str = "membership.prepare_split";
    const LANE: Lane = Lane::Control;
}

pub(super) fn register_preparation_service(node: &Arc<NodeContext>) {
    let (context, lock) = (node.replica.context.clone(), Arc::new(tokio::sync::Mutex::new(())));
    node.endpoint.register_service(move |PrepareSplit { split, shard }| {
        let (context, lock) = (context.clone(), lock.clone());
        async move {
            // The job holds the lock, because it outlives a call that times out.
            let guard = lock.lock_owned().await;
            let prepare = context.call_engine(Priority::Background, move |engine| {
                let _guard = guard;
                engine.prepare_split(&split, shard)
            });
            prepare.await.is_ok()
        }
    });
}

fn build_split_error(code: ErrorCode, request: &SplitRequest, cause: String) -> ApiError {
    ApiError::new(code, format!("Shard {} cannot be split yet: {cause}.", request.source))
}

fn join_names<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    Vec::from_iter(names.into_iter().map(|name| format!("`{name}`"))).join(", ")
}

/// Fails unless `request` is valid, a majority of its members is fresh, and a majority of each half
/// has prepared the halving of its indexes. An error that ends by itself is `replica_unavailable`.
pub(crate) async fn admit_split(
    node: &NodeContext,
    request: &SplitRequest,
) -> Result<(), ApiError> {
    let result = node.read_state(|state| state.check_split(request));
    if result.as_ref().is_err_and(|error| error.code == ErrorCode::BadRequest) {
        return result;
    }
    let view = node.consensus.get_view();
    let probes = request.members.iter().map(async |name| {
        let members = view.members.values().filter(|member| member.name == *name);
        let replies = join_all(members.map(|member| probe_freshness(node, member))).await;
        (name, replies.into_iter().max().flatten())
    });
    let replies = BTreeMap::from_iter(join_all(probes).await);
    let find_failing_names = |is_failing: fn(Option<bool>) -> bool| {
        let names =
            Vec::from_iter(replies.keys().copied().filter(|name| is_failing(replies[name])));
        (replies.len() - names.len() <= replies.len() / 2).then(|| join_names(names))
    };
    if let Some(names) = find_failing_names(|reply| reply.is_none()) {
        return Err(build_split_error(
            ErrorCode::BadRequest,
            request,
            format!("{names} must be running"),
        ));
    }
    result?;
    if let Some(names) = find_failing_names(|reply| reply != Some(true)) {
        let cause = format!("{names} must first catch up");
        return Err(build_split_error(ErrorCode::ReplicaUnavailable, request, cause));
    }
    if !request.halved_indexes.is_empty() && !prepare_halves(node, request).await {
        let cause = "its members are still selecting their halves of the documents".to_owned();
        return Err(build_split_error(ErrorCode::ReplicaUnavailable, request, cause));
    }
    Ok(())
}

/// Returns whether a majority of each half has prepared the split in time.
async fn prepare_halves(node: &NodeContext, request: &SplitRequest) -> bool {
    let ((split, moved_names), ids) = node.read_state(|state| {
        (state.resolve_split(request), state.list_shard_node_ids(request.source))
    });
    let view = node.consensus.get_view();
    let prepare_half = async |shard: ShardId| {
        let members = ids.iter().filter_map(|id| view.members.get(id));
        let half = members.filter(|it| moved_names.contains(&it.name) == (shard == split.target));
        let addresses = BTreeSet::from_iter(half.map(|member| member.address.clone()));
        let majority_count = addresses.len() / 2 + 1;
        // The calls run as tasks, so that the slower members go on.
        let calls = FuturesUnordered::from_iter(addresses.into_iter().map(|address| {
            let (endpoint, split) = (node.endpoint.clone(), split.clone());
            tokio::spawn(async move {
                endpoint.call(&address, &PrepareSplit { split, shard }, PREPARATION_TIMEOUT).await
            })
        }));
        let successes = calls.filter(|reply| std::future::ready(matches!(reply, Ok(Ok(true)))));
        successes.take(majority_count).count().await == majority_count
    };
    futures::join!(prepare_half(split.source), prepare_half(split.target)) == (true, true)
}
