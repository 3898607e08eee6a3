//! The two ways in which applying a task fails.

use std::io;

use lockstep_types::ApiError;
use serde::{Deserialize, Serialize};

#[derive(Debug, thiserror::Error)]
pub(crate) enum TaskError {
    /// Caused by the input: the outcome of the task on every replica.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// Caused by this node.
    #[error(transparent)]
    Local(#[from] io::Error),
}

impl From<ApiError> for TaskError {
    fn from(error: ApiError) -> Self {
        FailureStep::Task.reject(error).into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{error}")]
pub(crate) struct Rejection {
    pub step: FailureStep,
    pub error: ApiError,
}

/// The checks of a task, in their order. Of the rejections of all partitions, the task gets the one
/// with the lowest step and message, which is the one that the whole index gives.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum FailureStep {
    /// The first error in the payload. Only the partitions that own an invalid document may find it.
    Payload,
    /// A check that reads no single document, and so fails alike on every partition.
    Task,
    /// A check of the stored document with this sequence.
    Document(u64),
    Row(u32),
    Selection,
    KeyCase {
        row: u32,
        field_position: u32,
    },
    FieldCount,
    DeletedFraction,
    /// The floor of the absent `id`. The deleted fraction, which is checked first, needs `counts`.
    Floor {
        id: String,
        counts: SelectionCounts,
    },
}

impl FailureStep {
    pub fn reject(self, error: ApiError) -> Rejection {
        Rejection { step: self, error }
    }
}

/// How many documents a task has selected, and how many of them it has removed in whole or in part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SelectionCounts {
    pub selected_count: u64,
    pub removed_count: u64,
}

/// Separates the outcome of a task from a failure of this node.
pub(crate) fn split_error<T>(result: Result<T, TaskError>) -> io::Result<Result<T, Rejection>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(TaskError::Rejected(rejection)) => Ok(Err(rejection)),
        Err(TaskError::Local(error)) => Err(error),
    }
}

pub(crate) fn add_index_context(error: ApiError, uid: &str) -> ApiError {
    ApiError::new(error.code, format!("Index `{uid}`: {}", error.message))
}
