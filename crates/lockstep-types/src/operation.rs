//! Index operations and their outcomes.

use serde::{Deserialize, Serialize};

use crate::ApiError;

/// The index whose settings are the search rules. It is no valid uid, so no client can name it.
pub const RULES_INDEX_UID: &str = ".meili_dsr";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DocumentFormat {
    Json,
    Ndjson,
    /// `delimiter` is `None` when the request has no `csvDelimiter` parameter.
    Csv {
        delimiter: Option<u8>,
    },
    /// NDJSON of the documents of an index. Updates can take a stored document past the limits on
    /// the field count and the path expansion of an uploaded one, so those do not apply.
    StoredNdjson,
    /// CSV with `csvMode=strict`, to which no check for a second reading applies.
    StrictCsv {
        delimiter: Option<u8>,
    },
}

impl DocumentFormat {
    pub fn is_csv(self) -> bool {
        matches!(self, Self::Csv { .. } | Self::StrictCsv { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriteMethod {
    /// Replaces whole documents (`POST`).
    Replace,
    /// Merges top-level fields into stored documents (`PUT`).
    Update,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexSwap {
    pub indexes: (String, String),
    pub rename: bool,
}

/// The options of a write that also deletes the documents that its payload lacks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FullFeed {
    /// A filter expression that selects the documents which the feed covers. `None` selects all.
    pub filter: Option<String>,
    /// The task fails if it would delete more than this many millionths of the covered documents.
    pub max_deleted_millionths: u32,
}

/// A change to the index state. Data of unbounded size is in the task's payload.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IndexOperation {
    CreateIndex {
        index_uid: String,
        primary_key: Option<String>,
    },
    UpdateIndex {
        index_uid: String,
        primary_key: Option<String>,
        new_index_uid: Option<String>,
    },
    DeleteIndex {
        index_uid: String,
    },
    SwapIndexes {
        swaps: Vec<IndexSwap>,
    },
    /// Payload: the decompressed request body.
    WriteDocuments {
        index_uid: String,
        method: WriteMethod,
        format: DocumentFormat,
        primary_key: Option<String>,
        skip_creation: bool,
        allow_index_creation: bool,
        #[serde(default)]
        full_feed: Option<FullFeed>,
        /// The version of every document, in place of the value of its `versionAttribute`.
        #[serde(default)]
        version: Option<String>,
    },
    /// Payload: a JSON array of document ids.
    DeleteDocumentsById {
        index_uid: String,
        #[serde(default)]
        version: Option<String>,
    },
    /// Payload: the filter as a JSON string or array.
    DeleteDocumentsByFilter {
        index_uid: String,
        #[serde(default)]
        version: Option<String>,
    },
    DeleteAllDocuments {
        index_uid: String,
    },
    /// Payload: a JSON settings patch, in which `null` resets a setting.
    UpdateSettings {
        index_uid: String,
        allow_index_creation: bool,
    },
    /// Payload: versions of documents, as the index engine exports them from a restored index.
    RestoreVersions {
        index_uid: String,
    },
}

impl IndexOperation {
    /// Whether the task creates, deletes or renames an index, or sets its primary key. In a sharded
    /// cluster it is alone in its batch.
    pub fn changes_index_list(&self) -> bool {
        matches!(
            self,
            Self::CreateIndex { .. }
                | Self::UpdateIndex { .. }
                | Self::DeleteIndex { .. }
                | Self::SwapIndexes { .. }
        )
    }

    /// Whether the task changes only the documents whose ids are in its payload.
    pub fn has_write_set(&self) -> bool {
        matches!(
            self,
            Self::WriteDocuments { full_feed: None, .. } | Self::DeleteDocumentsById { .. }
        )
    }

    /// Whether the task writes documents, or deletes those that its payload selects.
    pub fn changes_documents(&self) -> bool {
        matches!(
            self,
            Self::WriteDocuments { .. }
                | Self::DeleteDocumentsById { .. }
                | Self::DeleteDocumentsByFilter { .. }
        )
    }

    /// The `version` parameter of a write or deletion.
    pub fn get_version(&self) -> Option<&str> {
        match self {
            Self::WriteDocuments { version, .. }
            | Self::DeleteDocumentsById { version, .. }
            | Self::DeleteDocumentsByFilter { version, .. } => version.as_deref(),
            _ => None,
        }
    }

    /// Every index that the task may change, create or remove.
    pub fn list_index_uids(&self) -> Vec<&str> {
        match self {
            Self::SwapIndexes { swaps } => {
                swaps.iter().flat_map(|swap| [&*swap.indexes.0, &swap.indexes.1]).collect()
            }
            Self::UpdateIndex { index_uid, new_index_uid: Some(new_uid), .. } => {
                vec![index_uid, new_uid]
            }
            _ => self.index_uid().into_iter().collect(),
        }
    }

    /// The target index, or `None` for a swap.
    pub fn index_uid(&self) -> Option<&str> {
        match self {
            Self::CreateIndex { index_uid, .. }
            | Self::UpdateIndex { index_uid, .. }
            | Self::DeleteIndex { index_uid }
            | Self::WriteDocuments { index_uid, .. }
            | Self::DeleteDocumentsById { index_uid, .. }
            | Self::DeleteDocumentsByFilter { index_uid, .. }
            | Self::DeleteAllDocuments { index_uid }
            | Self::RestoreVersions { index_uid }
            | Self::UpdateSettings { index_uid, .. } => Some(index_uid),
            Self::SwapIndexes { .. } => None,
        }
    }
}

/// The result of one task. Identical on every replica and independent of batching.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskOutcome {
    /// A JSON object whose fields are merged over the task's initial `details`, such as
    /// `{"indexedDocuments":3}`.
    pub details_json: Option<String>,
    /// `None` when the task succeeded.
    pub error: Option<ApiError>,
}
