//! Deletions by id. A long list is validated while its write holds a position.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use lockstep_cluster::TaskRequest;
use lockstep_index::parse_document_id;
use lockstep_runtime::Priority;
use lockstep_tasks::TaskOperation;
use lockstep_types::IndexOperation;
use serde_json::json;
use serde_json::value::RawValue;

use super::{build_pending_write, start_submission};
use crate::Api;
use crate::config::MAX_SMALL_BODY_BYTES;
use crate::request::Request;
use crate::request::body::parse_json;
use crate::response::ApiResult;

/// Registers `operation`, whose payload is the JSON array `ids_json`.
pub(crate) async fn submit_deletion(
    api: &Api,
    request: &mut Request,
    operation: IndexOperation,
    ids_json: Bytes,
) -> ApiResult {
    let write = build_pending_write(request, TaskRequest::new(TaskOperation::Index(operation)))?;
    let is_small = ids_json.len() as u64 <= MAX_SMALL_BODY_BYTES;
    let id_count = Arc::new(OnceLock::new());
    let validated_count = id_count.clone();
    let validate = move || -> ApiResult<Bytes> {
        let ids: Vec<&RawValue> = parse_json(&ids_json)?;
        ids.iter().try_for_each(|id| parse_document_id(id.get()).map(drop))?;
        validated_count.get_or_init(|| ids.len());
        Ok(ids_json)
    };
    let payload = match is_small {
        true => futures::stream::iter([Ok(validate()?)]).boxed(),
        false => {
            api.node.runtime().run_blocking(Priority::Foreground, validate).into_stream().boxed()
        }
    };
    let build_details = move || json!({"providedIds": id_count.get(), "deletedDocuments": null, "originalFilter": null});
    start_submission(api, request.route.success_status, write, Some(payload), build_details).await
}
