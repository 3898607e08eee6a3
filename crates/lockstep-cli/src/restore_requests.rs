//! The requests that both steps of `lockstep restore-index` send: the retention pin, and lookups.

use std::time::Duration;

use anyhow::Result;
use lockstep_types::{BatchUid, TaskUid};
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};

use super::ResponseError;
use super::tasks::TaskSubmitter;

pub const RETRY_TIMEOUT: Duration = Duration::from_secs(120);

/// What the cluster retains.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RetainedRange {
    pub first_batch_uid: BatchUid,
    pub first_task_uid: TaskUid,
}

/// Sets or removes the pin.
pub async fn set_pin(
    submitter: &TaskSubmitter<'_>,
    pin_id: u64,
    batch_uid: Option<BatchUid>,
) -> Result<RetainedRange> {
    let body = json!({"pinId": pin_id, "batchUid": batch_uid});
    let reply = submitter.fetch_json(Method::POST, "/cluster/archive", Some(&body)).await?;
    Ok(serde_json::from_value(reply)?)
}

pub async fn has_index(submitter: &TaskSubmitter<'_>, uid: &str) -> Result<bool> {
    Ok(find_resource(submitter, &format!("/indexes/{uid}")).await?.is_some())
}

pub async fn find_resource(submitter: &TaskSubmitter<'_>, path: &str) -> Result<Option<Value>> {
    let is_missing = |error: &ResponseError| error.status == StatusCode::NOT_FOUND;
    match submitter.fetch_json(Method::GET, path, None).await {
        Err(error) if error.downcast_ref().is_some_and(is_missing) => Ok(None),
        result => result.map(Some),
    }
}
