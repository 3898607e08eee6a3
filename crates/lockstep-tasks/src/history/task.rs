//! Task and batch objects as clients see them.

use lockstep_types::{ApiError, BatchUid, TaskUid, TimestampMicros};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::EnumString,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[strum(serialize_all = "camelCase", ascii_case_insensitive)]
pub enum TaskType {
    DocumentAdditionOrUpdate,
    DocumentDeletion,
    SettingsUpdate,
    IndexCreation,
    IndexDeletion,
    IndexUpdate,
    IndexSwap,
    TaskCancelation,
    TaskDeletion,
    /// The split of a shard. SDKs know this name from Meilisearch.
    NetworkTopologyChange,
    /// A change of a search rule, or a boundary of its time window.
    DsrUpdate,
    /// The deletion of all search rules.
    DsrClear,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::EnumString,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[strum(serialize_all = "camelCase", ascii_case_insensitive)]
pub enum TaskStatus {
    Enqueued,
    Processing,
    Succeeded,
    Failed,
    Canceled,
}

impl TaskStatus {
    pub fn is_finished(self) -> bool {
        !matches!(self, Self::Enqueued | Self::Processing)
    }
}

/// The content of a 202 response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskSummary {
    pub uid: TaskUid,
    pub index_uid: Option<String>,
    pub task_type: TaskType,
    pub enqueued_at: TimestampMicros,
    /// Whether the task was registered in a cluster with shards. It may then be aborted, so the
    /// response waits for `TaskState::get_task_decision`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_decision: bool,
}

/// Every task, a canceled one too, reaches its final status when its batch finishes, so that P5
/// holds for every finished task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    pub uid: TaskUid,
    pub batch_uid: Option<BatchUid>,
    pub index_uid: Option<Box<str>>,
    pub task_type: TaskType,
    pub status: TaskStatus,
    pub canceled_by: Option<TaskUid>,
    /// A task deletion matched this task while it was processing. It is deleted when it finishes.
    pub is_deletion_pending: bool,
    pub details_json: Option<Box<str>>,
    pub error: Option<Box<ApiError>>,
    pub custom_metadata: Option<Box<str>>,
    pub enqueued_at: TimestampMicros,
    pub started_at: Option<TimestampMicros>,
    pub finished_at: Option<TimestampMicros>,
    /// The API key of the request. `None` for the master key, and below cluster version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_key_uid: Option<Box<str>>,
}

impl Task {
    /// Overwrites fields of the details with those of the JSON object `patch_json`.
    pub(crate) fn merge_details(&mut self, patch_json: &str) {
        let parse_object =
            |json: &str| serde_json::from_str::<Map<String, Value>>(json).unwrap_or_default();
        let mut details = self.details_json.as_deref().map(parse_object).unwrap_or_default();
        details.extend(parse_object(patch_json));
        self.details_json = Some(Value::Object(details).to_string().as_str().into());
    }
}

/// Derived from its tasks: the uid range spans those that were neither deleted nor pruned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    pub uid: BatchUid,
    pub first_task_uid: TaskUid,
    pub last_task_uid: TaskUid,
    pub started_at: TimestampMicros,
    pub finished_at: Option<TimestampMicros>,
}
