//! The task object of listings, streams and webhooks.

use lockstep_tasks::{Task, TaskStatus, TaskType};
use lockstep_types::{BatchUid, TaskUid};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::{Value, json};
use strum::VariantNames;

use crate::response::{ErrorObject, render_error};
use crate::timestamp::{DateTimeText, format_duration, format_timestamp};

pub(crate) fn render_details(task: &Task) -> Value {
    let details = task.details_json.as_deref().and_then(|json| serde_json::from_str(json).ok());
    let mut details: Value = details.unwrap_or_else(|| json!({}));
    // A task that was canceled or failed has no outcome counts.
    for name in ["indexedDocuments", "deletedDocuments"] {
        if let (true, Some(count @ Value::Null)) =
            (task.status.is_finished(), details.get_mut(name))
        {
            *count = 0.into();
        }
    }
    details
}

#[derive(Serialize, JsonSchema)]
#[serde(rename = "Task", rename_all = "camelCase")]
pub(crate) struct TaskObject {
    pub uid: TaskUid,
    batch_uid: Option<BatchUid>,
    index_uid: Option<Box<str>>,
    #[schemars(extend("enum" = TaskStatus::VARIANTS))]
    status: &'static str,
    #[schemars(extend("enum" = TaskType::VARIANTS))]
    r#type: &'static str,
    canceled_by: Option<TaskUid>,
    /// The fields depend on `type`.
    #[schemars(extend("type" = "object"))]
    details: Value,
    error: Option<ErrorObject>,
    /// An ISO 8601 duration.
    duration: Option<String>,
    enqueued_at: DateTimeText,
    started_at: Option<DateTimeText>,
    finished_at: Option<DateTimeText>,
    #[serde(skip_serializing_if = "Option::is_none")]
    custom_metadata: Option<Box<str>>,
    /// Only with `showApiKeyUid=true`. It is `null` for the master key.
    #[serde(skip_serializing_if = "Option::is_none")]
    api_key_uid: Option<Option<Box<str>>>,
}

pub(crate) fn render_task(task: &Task, shows_api_key: bool) -> TaskObject {
    TaskObject {
        uid: task.uid,
        batch_uid: task.batch_uid,
        index_uid: task.index_uid.clone(),
        status: task.status.into(),
        r#type: task.task_type.into(),
        canceled_by: task.canceled_by.filter(|_| task.status == TaskStatus::Canceled),
        details: render_details(task),
        error: task.error.as_deref().map(render_error),
        duration: format_duration(task.started_at, task.finished_at),
        enqueued_at: format_timestamp(task.enqueued_at),
        started_at: task.started_at.map(format_timestamp),
        finished_at: task.finished_at.map(format_timestamp),
        custom_metadata: task.custom_metadata.clone(),
        api_key_uid: shows_api_key.then(|| task.api_key_uid.clone()),
    }
}
