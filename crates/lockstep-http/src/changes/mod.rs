//! `GET /changes`: the ids that finished tasks have changed, from the change logs of the replicas.
//!
//! - The receiving node passes a read barrier, and a page ends at or before its last finished batch.
//! - A replica answers if its log has that batch with the logged digest. What precedes a finished
//!   batch never changes, so the replica needs no lease.
//! - A cursor names that batch and the cluster's recoveries and epoch. In any other history it gets 410.

mod cursor;
mod replicas;

use std::sync::Arc;
use std::time::Duration;

use lockstep_cluster::read::ReadMode;
use lockstep_index::{BatchMark, Change, ChangeKind, ChangePosition};
use lockstep_tasks::TaskState;
use lockstep_types::{ApiError, ErrorCode, TaskUid};
use schemars::JsonSchema;
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

use self::cursor::{Cursor, hash_recoveries};
pub(crate) use self::replicas::register_change_service;
use self::replicas::{ChangeQuery, Refusal, gather_changes};
use crate::Api;
use crate::auth::Access;
use crate::barrier::is_connected_to_majority;
use crate::read::parse_read_mode;
use crate::request::Request;
use crate::request::body::JSON_CONTENT_TYPE;
use crate::response::{ApiResult, api_error, build_response, serialize_json, set_stale_header};

pub(crate) const PARAMETERS: &[&str] = &["after", "afterTaskUid", "indexUids", "limit", "waitMs"];

const DEFAULT_LIMIT: usize = 10_000;
/// A larger `limit` gets pages of this size.
const MAX_LIMIT: usize = 100_000;
const MAX_WAIT_MS: u64 = 60_000;
/// How often a waiting request checks for a shutdown, and that its node is not cut off.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, JsonSchema)]
#[serde(rename = "TaskChanges", rename_all = "camelCase")]
struct ChangesObject<'a> {
    task_uid: TaskUid,
    index_uid: &'a str,
    updated: Vec<&'a str>,
    deleted: Vec<&'a str>,
    /// Any document of the index may have changed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    reset: bool,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename = "ChangePage", rename_all = "camelCase")]
pub(crate) struct ChangePageObject<'a> {
    results: Vec<ChangesObject<'a>>,
    /// The `after` parameter of the next request.
    next: String,
    /// Whether `next` precedes the last finished task.
    has_more: bool,
}

fn render_changes(changes: &[Change]) -> ChangesObject<'_> {
    let Change(ChangePosition { task_uid, .. }, index_uid, _) = &changes[0];
    let (mut updated, mut deleted, mut reset) = (Vec::new(), Vec::new(), false);
    for Change(_, _, kind) in changes {
        match kind {
            ChangeKind::Updated(id) => updated.push(id.as_str()),
            ChangeKind::Deleted(id) => deleted.push(id.as_str()),
            ChangeKind::Reset => reset = true,
        }
    }
    ChangesObject { task_uid: *task_uid, index_uid, updated, deleted, reset }
}

enum Start {
    FirstTask,
    Now,
    AfterTask(TaskUid),
    Cursor(Cursor),
}

fn parse_start(request: &Request) -> ApiResult<Start> {
    let task_uid = request.query.read("afterTaskUid", ErrorCode::InvalidChangesAfterTaskUid)?;
    let start =
        request.query.parse_with("after", ErrorCode::InvalidChangesAfter, |text| match text {
            "now" => Ok(Start::Now),
            _ => Cursor::decode(text).map(Start::Cursor),
        })?;
    match (start, task_uid) {
        (Some(_), Some(_)) => {
            Err(api_error!(ErrorCode::BadRequest, "Pass either `after` or `afterTaskUid`."))
        }
        (start, task_uid) => {
            Ok(start.or(task_uid.map(Start::AfterTask)).unwrap_or(Start::FirstTask))
        }
    }
}

/// Returns the patterns of the selected indexes, or `None` for all.
fn parse_index_patterns(request: &Request, access: &Access) -> ApiResult<Option<Arc<[String]>>> {
    let Some(list) = request.query.get_text("indexUids").filter(|list| *list != "*") else {
        return Ok(access.get_index_scope().map(Arc::from));
    };
    let check_uid = |uid: &str| access.check_body_index_uid(uid).map(|()| uid.to_owned());
    list.split(',').map(check_uid).collect::<ApiResult<_>>().map(Some)
}

fn parse_limits(request: &Request) -> ApiResult<(usize, Duration)> {
    let limit = request.query.read("limit", ErrorCode::InvalidChangesLimit)?;
    let wait_ms = request.query.read("waitMs", ErrorCode::InvalidChangesWaitMs)?.unwrap_or(0);
    if limit == Some(0) {
        return Err(api_error!(ErrorCode::InvalidChangesLimit, "`limit` must be at least 1."));
    }
    if wait_ms > MAX_WAIT_MS {
        let code = ErrorCode::InvalidChangesWaitMs;
        return Err(api_error!(code, "`waitMs` must be at most {MAX_WAIT_MS}, not {wait_ms}."));
    }
    Ok((limit.unwrap_or(DEFAULT_LIMIT).min(MAX_LIMIT), Duration::from_millis(wait_ms)))
}

/// Returns the cursor of `start`, or `None` if `state` has another history.
fn resolve_start(start: Start, state: &TaskState) -> Option<Cursor> {
    let (finished, recovery_hash) = (state.last_finished_position(), hash_recoveries(state));
    let first_uid = match start {
        Start::Cursor(cursor) => {
            let is_finished = cursor.mark.map(|it| it.task_uid) <= finished.map(|it| it.task_uid);
            return Some(cursor).filter(|it| is_finished && it.recovery_hash == recovery_hash);
        }
        Start::FirstTask => 0,
        Start::Now => state.next_unfinished_task_uid(),
        Start::AfterTask(uid) => {
            let is_lost = state.list_lost_task_uids().any(|uids| uids.contains(&uid));
            // Task 0 of an empty cluster is about to exist.
            (uid < state.next_task_uid().max(1) && !is_lost).then(|| uid + 1)?
        }
    };
    Some(Cursor { position: ChangePosition::from_task(first_uid), mark: None, recovery_hash })
}

fn build_refusal_error(refusal: Refusal, is_current: bool) -> ApiError {
    const REMEDY: &str = "Get a position with `after=now`, then read the indexes again.";
    match refusal {
        Refusal::NotRetained { first_task_uid } => api_error!(
            ErrorCode::ChangesNotRetained,
            "The changes before task {first_task_uid} are not retained. {REMEDY}"
        ),
        Refusal::OtherHistory if is_current => api_error!(
            ErrorCode::ChangesNotRetained,
            "The position is not in the history of this cluster, which may have been restored, \
             replaced or started from trusted disks. {REMEDY}"
        ),
        Refusal::OtherHistory => api_error!(
            ErrorCode::ReplicaUnavailable,
            "This node does not know the position, and cannot confirm that its state is current; \
             retry, or ask another node."
        ),
    }
}

/// Returns once a batch after the task `uid` is finished, or at `deadline`.
async fn wait_for_finished_batch(api: &Api, uid: Option<TaskUid>, deadline: Instant) {
    let mut applied = api.node.consensus().watch_applied();
    let read_uid = |state: &TaskState| state.last_finished_position().map(|it| it.task_uid);
    while api.node.read_state(read_uid) == uid
        && matches!(timeout_at(deadline, applied.changed()).await, Ok(Ok(())))
    {}
}

pub(crate) async fn get_changes(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    if access.has_exclusions() {
        return Err(api_error!(
            ErrorCode::InvalidApiKey,
            "Changes require a key without `excludeAttributes` and `priceLists`."
        ));
    }
    let (start, (limit, wait)) = (parse_start(request)?, parse_limits(request)?);
    let (index_patterns, deadline) =
        (parse_index_patterns(request, access)?, Instant::now() + wait);
    let read_mode = parse_read_mode(&request.head.headers)?;
    let is_current = api.pass_read_barrier().await;
    let refuses_stale =
        read_mode == ReadMode::Fresh || api.node.config().replica.refuses_stale_reads;
    let check_staleness = |is_stale| match is_stale && refuses_stale {
        true => Err(api_error!(
            ErrorCode::ReplicaUnavailable,
            "This node cannot confirm that its state is current; retry, or ask another node."
        )),
        false => Ok(()),
    };
    check_staleness(!is_current)?;
    let refuse = |refusal| build_refusal_error(refusal, is_current);
    let cursor = api.node.read_state(|state| resolve_start(start, state));
    let mut cursor = cursor.ok_or_else(|| refuse(Refusal::OtherHistory))?;
    let mut is_stale = !is_current;
    let (changes, has_more) = loop {
        let finished = api.node.read_state(TaskState::last_finished_position);
        let (mut changes, mut has_more) = (Vec::new(), false);
        if let Some(end) = finished.map(BatchMark::from_position) {
            let (start, known_mark) = (cursor.position, cursor.mark);
            let index_patterns = index_patterns.clone();
            let query = ChangeQuery { start, known_mark, end, limit, index_patterns };
            let (page, mark) = gather_changes(api, request, query).await?.map_err(refuse)?;
            (cursor.position, cursor.mark) = (page.end.max(start), Some(mark));
            (changes, has_more) = (page.changes, page.end.task_uid <= end.task_uid);
        }
        let now = Instant::now();
        if !changes.is_empty() || now >= deadline || api.is_shutting_down() {
            break (changes, has_more);
        } else if !has_more {
            let recheck_time = deadline.min(now + RECHECK_INTERVAL);
            wait_for_finished_batch(api, finished.map(|it| it.task_uid), recheck_time).await;
            if Instant::now() >= now + RECHECK_INTERVAL && !is_connected_to_majority(api).await {
                is_stale = true;
                break (changes, has_more);
            }
        }
    };
    check_staleness(is_stale)?;
    api.authenticator.check_validity(&request.credential)?;
    let groups =
        changes.chunk_by(|left, right| (left.0.task_uid, &left.1) == (right.0.task_uid, &right.1));
    let results = groups.map(render_changes).collect();
    let json = serialize_json(&ChangePageObject { results, next: cursor.encode(), has_more });
    let mut response =
        build_response(JSON_CONTENT_TYPE, api.search_admission.admit_response(json)?);
    set_stale_header(&mut response, is_stale);
    Ok(response)
}
