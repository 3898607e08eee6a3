//! The query parameters of task and batch listings, cancelations and deletions.

use std::collections::BTreeSet;

use lockstep_tasks::{PageRequest, TaskFilter, TaskStatus, TaskType, TimeRange};
use lockstep_types::ErrorCode;
use strum::VariantNames;

use crate::auth::Access;
use crate::parameters::{
    DEFAULT_PAGE_LIMIT, Query, format_names, parse_integer, validate_index_uid,
};
use crate::response::ApiResult;
use crate::timestamp::{parse_lower_bound, parse_timestamp};

pub(super) const PAGE_PARAMETERS: &[&str] = &["limit", "from", "reverse"];
pub(super) const FILTER_PARAMETERS: &[&str] = &[
    "uids",
    "batchUids",
    "canceledBy",
    "types",
    "statuses",
    "indexUids",
    "afterEnqueuedAt",
    "beforeEnqueuedAt",
    "afterStartedAt",
    "beforeStartedAt",
    "afterFinishedAt",
    "beforeFinishedAt",
];

/// A larger `limit` is lowered to this. The response reports it, and `next` continues the listing.
const MAX_PAGE_LIMIT: usize = 10_000;

/// Meilisearch task types that are valid in a filter and match no task here.
const UNUSED_TASK_TYPES: &[&str] = &[
    "documentEdition",
    "dumpCreation",
    "snapshotCreation",
    "export",
    "upgradeDatabase",
    "indexCompaction",
];

pub(super) fn parse_page_request(query: &Query) -> ApiResult<PageRequest> {
    let limit = query.read("limit", ErrorCode::InvalidTaskLimit)?;
    let reverse = query.read("reverse", ErrorCode::InvalidTaskReverse)?;
    Ok(PageRequest {
        from: query.read("from", ErrorCode::InvalidTaskFrom)?,
        limit: limit.unwrap_or(DEFAULT_PAGE_LIMIT).min(MAX_PAGE_LIMIT),
        reverse: reverse.unwrap_or(false),
    })
}

/// Parses a comma-separated list. Returns `None` if it is absent or contains `*`.
fn parse_set<T: Ord>(
    query: &Query,
    name: &str,
    code: ErrorCode,
    parse_element: impl Fn(&str) -> Result<T, String>,
) -> ApiResult<Option<BTreeSet<T>>> {
    let parse_list = |text: &str| {
        let elements = text.split(',').filter(|element| !matches!(*element, "" | "*"));
        let set = elements.map(parse_element).collect::<Result<_, _>>()?;
        Ok(text.split(',').all(|element| element != "*").then_some(set))
    };
    Ok(query.parse_with(name, code, parse_list)?.flatten())
}

fn parse_status(text: &str) -> Result<TaskStatus, String> {
    text.parse().map_err(|_| {
        let names = format_names(TaskStatus::VARIANTS);
        format!("`{text}` is not a valid task status. Available statuses are {names}.")
    })
}

fn parse_type(text: &str) -> Result<Option<TaskType>, String> {
    if UNUSED_TASK_TYPES.iter().any(|name| name.eq_ignore_ascii_case(text)) {
        return Ok(None);
    }
    text.parse().map(Some).map_err(|_| {
        let names = format_names(TaskType::VARIANTS);
        format!("`{text}` is not a valid task type. Available types are {names}.")
    })
}

fn parse_index_uid(text: &str) -> Result<String, String> {
    validate_index_uid(text).map(|()| text.to_owned()).map_err(|error| error.message)
}

/// Parses the parameters `after{field}` and `before{field}`.
fn parse_time_range(
    query: &Query,
    field: &str,
    after_code: ErrorCode,
    before_code: ErrorCode,
) -> ApiResult<TimeRange> {
    let parse_bound = |prefix: &str, code, parse: fn(&str) -> Option<u64>| {
        let parse_text = |text: &str| match parse(text) {
            None if text != "*" => Err(format!(
                "`{text}` is an invalid date-time. It should follow the YYYY-MM-DD or RFC 3339 \
                 date-time format."
            )),
            bound => Ok(bound),
        };
        query.parse_with(&format!("{prefix}{field}"), code, parse_text).map(Option::flatten)
    };
    Ok(TimeRange {
        after: parse_bound("after", after_code, parse_lower_bound)?,
        before: parse_bound("before", before_code, parse_timestamp)?,
    })
}

pub(super) fn parse_task_filter(query: &Query, access: &Access) -> ApiResult<TaskFilter> {
    let types = parse_set(query, "types", ErrorCode::InvalidTaskTypes, parse_type)?;
    Ok(TaskFilter {
        uids: parse_set(query, "uids", ErrorCode::InvalidTaskUids, parse_integer)?,
        batch_uids: parse_set(query, "batchUids", ErrorCode::InvalidBatchUids, parse_integer)?,
        statuses: parse_set(query, "statuses", ErrorCode::InvalidTaskStatuses, parse_status)?,
        types: types.map(|types| types.into_iter().flatten().collect()),
        index_uids: parse_set(query, "indexUids", ErrorCode::InvalidIndexUid, parse_index_uid)?,
        canceled_by: parse_set(
            query,
            "canceledBy",
            ErrorCode::InvalidTaskCanceledBy,
            parse_integer,
        )?,
        enqueued_at: parse_time_range(
            query,
            "EnqueuedAt",
            ErrorCode::InvalidTaskAfterEnqueuedAt,
            ErrorCode::InvalidTaskBeforeEnqueuedAt,
        )?,
        started_at: parse_time_range(
            query,
            "StartedAt",
            ErrorCode::InvalidTaskAfterStartedAt,
            ErrorCode::InvalidTaskBeforeStartedAt,
        )?,
        finished_at: parse_time_range(
            query,
            "FinishedAt",
            ErrorCode::InvalidTaskAfterFinishedAt,
            ErrorCode::InvalidTaskBeforeFinishedAt,
        )?,
        ..access.build_task_filter()
    })
}
