//! Batch reads (I5). A batch's `details` and `stats` are computed from its tasks.

use std::collections::BTreeMap;

use lockstep_tasks::{Page, Task, TaskFilter};
use lockstep_types::{BatchUid, ErrorCode};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::{Map, Value};

use super::task_filter::{parse_page_request, parse_task_filter};
use super::tasks::{parse_path_uid, render_page};
use crate::Api;
use crate::auth::Access;
use crate::barrier::respond_after_barrier;
use crate::request::Request;
use crate::response::{ApiResult, api_error};
use crate::task_object::render_details;
use crate::timestamp::{DateTimeText, format_duration, format_timestamp};

/// Sums the counts in the tasks' details. For any other field, the last task's value wins.
fn merge_details(tasks: &[Task]) -> Map<String, Value> {
    let mut merged = Map::new();
    for task in tasks {
        let Value::Object(details) = render_details(task) else { continue };
        for (name, value) in details {
            let is_count =
                ["Documents", "Ids", "Tasks"].iter().any(|suffix| name.ends_with(suffix));
            let total = merged.entry(name).or_insert(Value::Null);
            *total = match (total.as_u64(), value.as_u64()) {
                (Some(total), count) if is_count => (total + count.unwrap_or(0)).into(),
                _ => value,
            };
        }
    }
    merged
}

fn count_names<'a>(names: impl Iterator<Item = &'a str>) -> BTreeMap<String, u64> {
    let mut counts = BTreeMap::new();
    names.for_each(|name| *counts.entry(name).or_default() += 1);
    counts.into_iter().map(|(name, count)| (name.to_owned(), count)).collect()
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
struct BatchStats {
    total_nb_tasks: usize,
    status: BTreeMap<String, u64>,
    types: BTreeMap<String, u64>,
    index_uids: BTreeMap<String, u64>,
    /// Always empty, because step timings differ between replicas.
    progress_trace: Map<String, Value>,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename = "Batch", rename_all = "camelCase")]
pub(super) struct BatchObject {
    uid: BatchUid,
    progress: (),
    details: Map<String, Value>,
    stats: BatchStats,
    /// An ISO 8601 duration.
    duration: Option<String>,
    started_at: DateTimeText,
    finished_at: Option<DateTimeText>,
    batch_strategy: &'static str,
}

/// Renders a batch from its tasks that match `access_filter`. Returns `None` if there are none.
fn render_batch(api: &Api, uid: BatchUid, access_filter: &TaskFilter) -> Option<BatchObject> {
    let (batch, tasks) = api.node.read_state(|state| {
        let batch = state.get_batch(uid)?;
        let tasks = state.get_batch_tasks(&batch).filter(|task| access_filter.matches(task));
        Some((batch.clone(), tasks.collect::<Vec<_>>()))
    })?;
    (!tasks.is_empty()).then(|| BatchObject {
        uid: batch.uid,
        progress: (),
        details: merge_details(&tasks),
        stats: BatchStats {
            total_nb_tasks: tasks.len(),
            status: count_names(tasks.iter().map(|task| task.status.into())),
            types: count_names(tasks.iter().map(|task| task.task_type.into())),
            index_uids: count_names(tasks.iter().filter_map(|task| task.index_uid.as_deref())),
            progress_trace: Map::new(),
        },
        duration: format_duration(Some(batch.started_at), batch.finished_at),
        started_at: format_timestamp(batch.started_at),
        finished_at: batch.finished_at.map(format_timestamp),
        batch_strategy: "batched consecutive tasks in log order",
    })
}

pub(super) async fn list_batches(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let filter = parse_task_filter(&request.query, access)?;
    let page_request = parse_page_request(&request.query)?;
    let access_filter = access.build_task_filter();
    let render_listing = || {
        let Page { results, total, next } =
            api.node.read_state(|state| state.list_batches(&filter, page_request)).into_page();
        let results = results
            .iter()
            .filter_map(|batch| render_batch(api, batch.uid, &access_filter))
            .collect();
        Ok(render_page(Page { results, total, next }, page_request.limit, |batch| batch.uid))
    };
    respond_after_barrier(api, render_listing).await
}

pub(super) async fn get_batch(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let uid = parse_path_uid(request, ErrorCode::InvalidBatchUids)?;
    respond_after_barrier(api, || {
        render_batch(api, uid, &access.build_task_filter())
            .ok_or_else(|| api_error!(ErrorCode::BatchNotFound, "Batch `{uid}` not found."))
    })
    .await
}
