//! Reads one page from the change log of a replica of each shard that it needs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use lockstep_index::{BatchMark, ChangePage, ChangePosition, Version};
use lockstep_runtime::Lane;
use lockstep_tasks::{FIRST_SHARD, matches_index_pattern};
use lockstep_types::{ErrorCode, ShardId, TaskUid};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Api;
use crate::admission::Sender;
use crate::member_calls::call_members;
use crate::request::Request;
use crate::response::{ApiResult, api_error};

/// How long the members of a shard are asked before the request gets 503.
const SHARD_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChangeQuery {
    pub start: ChangePosition,
    /// The mark of the consumer's cursor.
    pub known_mark: Option<BatchMark>,
    /// The last finished batch.
    pub end: BatchMark,
    pub limit: usize,
    /// `None` selects all indexes.
    pub index_patterns: Option<Arc<[String]>>,
}

impl lockstep_runtime::Request for ChangeQuery {
    /// `None` if the replica lacks the batch `end`, or is overloaded.
    type Response = Option<ChangeReply>;
    const SERVICE: &'static str = "replica.changes";
    const LANE: Lane = Lane::Forward;
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Refusal {
    NotRetained { first_task_uid: TaskUid },
    OtherHistory,
}

/// A page, and the complete mark of the query's last batch.
type PageResult = Result<(ChangePage, BatchMark), Refusal>;

#[derive(Serialize, Deserialize)]
pub(super) struct ChangeReply {
    shard: ShardId,
    /// The shards whose logs may have selected changes. It is not empty.
    required_shards: BTreeSet<ShardId>,
    result: PageResult,
}

impl ChangeQuery {
    fn selects_index(&self, uid: &str) -> bool {
        let matches = |pattern: &String| matches_index_pattern(pattern, uid);
        self.index_patterns.as_ref().is_none_or(|patterns| patterns.iter().any(matches))
    }

    /// Both halves of a split inherit the log, so only the move of an index uid hides its past shards.
    fn list_required_shards(&self, version: &Version) -> BTreeSet<ShardId> {
        let Some(own_shard) = version.get_shard() else { return [FIRST_SHARD].into() };
        if version.changes.has_moves_since(self.start.task_uid) {
            return version.list_shards();
        }
        let indexes = version.indexes.iter().filter(|(uid, _)| self.selects_index(uid));
        let placements = indexes.filter_map(|(_, index)| index.get_placement());
        let shards = BTreeSet::from_iter(placements.flat_map(|placement| placement.list_shards()));
        if shards.is_empty() { [own_shard].into() } else { shards }
    }

    fn read_page(&self, version: &Version) -> Option<PageResult> {
        let (log, first_task_uid) = (&version.changes, version.changes.get_stats().first_task_uid);
        version.position.filter(|position| position.task_uid >= self.end.task_uid)?;
        if self.start.task_uid < first_task_uid {
            return Some(Err(Refusal::NotRetained { first_task_uid }));
        }
        let end_mark = log.find_mark(self.end.task_uid).filter(|it| it.matches_mark(&self.end))?;
        // Only a position after an unfinished task outlasts its mark.
        if let Some(known) = self.known_mark.filter(|mark| mark.task_uid + 1 >= first_task_uid)
            && !log.find_mark(known.task_uid).is_some_and(|mark| mark.matches_mark(&known))
        {
            return Some(Err(Refusal::OtherHistory));
        }
        let range = self.start..ChangePosition::from_task(self.end.task_uid + 1);
        Some(Ok((log.read_page(range, self.limit, |uid| self.selects_index(uid))?, end_mark)))
    }

    fn read_local_log(&self, api: &Api) -> Option<ChangeReply> {
        let version = api.engine.get_version()?;
        let result = api.engine.run_checked_read(&version, || self.read_page(&version));
        let reads = &api.node.replica().reads;
        let result = result.inspect_err(|error| reads.report_failed_read(error)).ok()??;
        let shard = version.get_shard().unwrap_or(FIRST_SHARD);
        Some(ChangeReply { shard, required_shards: self.list_required_shards(&version), result })
    }
}

pub(crate) fn register_change_service(api: &Arc<Api>) {
    let (weak_api, executor) = (Arc::downgrade(api), api.executor.clone());
    api.node.endpoint().register_service(move |query: ChangeQuery| {
        let api = weak_api.upgrade();
        let task = executor.spawn_task(async move {
            let (api, sender) = (api?, Sender { key_usage: None, token_hash: None });
            let _permit = api.search_admission.acquire_permit(sender, false).await.ok()?;
            query.read_local_log(&api)
        });
        async { task.await? }
    });
}

async fn fetch_reply(
    api: &Api,
    shard: Option<ShardId>,
    query: ChangeQuery,
) -> ApiResult<ChangeReply> {
    let task_uid = query.end.task_uid;
    let reply = api.call_node(move |node| async move {
        let (node, query) = (&node, &query);
        let call_member = |address: String| async move {
            let reply = node.endpoint().call(&address, query, SHARD_TIMEOUT).await.ok()??;
            shard.is_none_or(|shard| shard == reply.shard).then_some(reply)
        };
        timeout(SHARD_TIMEOUT, call_members(node, shard, call_member)).await
    });
    reply.await.map_err(|_| {
        let subject = shard.map_or("replica".to_owned(), |it| format!("member of shard {it}"));
        let code = ErrorCode::ReplicaUnavailable;
        api_error!(code, "No {subject} answers with the changes up to task {task_uid}.")
    })
}

pub(super) async fn gather_changes(
    api: &Api,
    request: &mut Request,
    query: ChangeQuery,
) -> ApiResult<PageResult> {
    let permit = request.acquire_search_permit(api, true).await?;
    let local_reply = query.read_local_log(api);
    drop(permit);
    let first_reply = match local_reply {
        Some(reply) => reply,
        None => fetch_reply(api, None, query.clone()).await?,
    };
    let ChangeReply { shard, mut required_shards, result } = first_reply;
    let first_result = required_shards.remove(&shard).then_some(result);
    let calls = required_shards.into_iter().map(|it| fetch_reply(api, Some(it), query.clone()));
    let results = try_join_all(calls).await?.into_iter().map(|reply| reply.result);
    let merged = results.chain(first_result).reduce(|merged, other| {
        let (mut page, mark) = merged?;
        page.merge_page(other?.0, query.limit);
        Ok((page, mark))
    });
    Ok(merged.expect("a query needs at least one shard"))
}
