//! Reads of the task state behind a read barrier (I5).

use lockstep_types::ErrorCode;
use serde::Serialize;

use crate::Api;
use crate::response::{ApiResult, api_error, build_error_response, respond_ok, set_stale_header};

/// Passes the read barrier, and returns whether it did with the result of `read`. A node that did
/// not may lack a new task, batch, key or webhook, and so cannot report one as absent.
pub(crate) async fn read_after_barrier<T>(
    api: &Api,
    read: impl FnOnce() -> ApiResult<T>,
) -> (bool, ApiResult<T>) {
    use ErrorCode::*;
    let is_current = api.pass_read_barrier().await;
    let result = read().map_err(|error| match error.code {
        TaskNotFound | BatchNotFound | ApiKeyNotFound | WebhookNotFound if !is_current => api_error!(
            ReplicaUnavailable,
            "{} This node cannot confirm that its state is current; retry, or ask another node.",
            error.message
        ),
        _ => error,
    });
    (is_current, result)
}

/// Passes the read barrier, then answers with `render`'s result and the `Lockstep-Stale` header.
pub(crate) async fn respond_after_barrier<T: Serialize>(
    api: &Api,
    render: impl FnOnce() -> ApiResult<T>,
) -> ApiResult {
    let (is_current, result) = read_after_barrier(api, render).await;
    let mut response =
        result.and_then(|json| respond_ok(&json)).unwrap_or_else(build_error_response);
    set_stale_header(&mut response, !is_current);
    Ok(response)
}

/// Whether a request that waits for log entries can expect to get them on this node.
pub(crate) async fn is_connected_to_majority(api: &Api) -> bool {
    api.node.replica().leases.is_fresh() || api.pass_read_barrier().await
}
