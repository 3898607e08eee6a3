//! The two ways in which applying a task fails.

use std::io;

use lockstep_types::ApiError;

#[derive(Debug, thiserror::Error)]
pub(crate) enum TaskError {
    /// Caused by the input: the outcome of the task on every replica.
    #[error(transparent)]
    Rejected(#[from] ApiError),
    /// Caused by this node.
    #[error(transparent)]
    Local(#[from] io::Error),
}

/// Separates the outcome of a task from a failure of this node.
pub(crate) fn split_error<T>(result: Result<T, TaskError>) -> io::Result<Result<T, ApiError>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(TaskError::Rejected(error)) => Ok(Err(error)),
        Err(TaskError::Local(error)) => Err(error),
    }
}

pub(crate) fn add_index_context(error: ApiError, uid: &str) -> ApiError {
    ApiError::new(error.code, format!("Index `{uid}`: {}", error.message))
}
