//! Deletions by id. A long list is decompressed and validated while its write holds a position.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::channel::oneshot;
use futures::{FutureExt, StreamExt};
use lockstep_cluster::TaskRequest;
use lockstep_index::parse_document_id;
use lockstep_runtime::Priority;
use lockstep_tasks::TaskOperation;
use lockstep_types::IndexOperation;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::write_sets::PendingWriteSet;
use super::{build_aborted_error, build_pending_write, start_submission, submit_task};
use crate::Api;
use crate::config::MAX_ID_LIST_BODY_BYTES;
use crate::request::Request;
use crate::request::body::parse_json;
use crate::response::ApiResult;

fn count_valid_ids(ids_json: &[u8]) -> ApiResult<usize> {
    let ids: Vec<&RawValue> = parse_json(ids_json)?;
    ids.iter().try_for_each(|id| parse_document_id(id.get()).map(drop))?;
    Ok(ids.len())
}

fn build_details(id_count: Option<usize>) -> Value {
    json!({"providedIds": id_count, "deletedDocuments": null, "originalFilter": null})
}

/// Registers `operation`, whose payload is the short JSON array `ids_json`.
pub(crate) async fn submit_deletion(
    api: &Api,
    request: &mut Request,
    operation: IndexOperation,
    ids_json: Bytes,
) -> ApiResult {
    let details = build_details(Some(count_valid_ids(&ids_json)?));
    submit_task(api, request, TaskOperation::Index(operation), Some(ids_json), details).await
}

/// Registers `operation`, whose payload is the request body.
pub(crate) async fn submit_deletion_body(
    api: &Api,
    request: &mut Request,
    operation: IndexOperation,
) -> ApiResult {
    let prefix = request.body.read_prefix(MAX_ID_LIST_BODY_BYTES).await?;
    if request.body.is_finished() {
        let ids_json = request.body.finish_json_text(prefix, MAX_ID_LIST_BODY_BYTES).await?;
        return submit_deletion(api, request, operation, ids_json).await;
    }
    let task = TaskRequest::new(TaskOperation::Index(operation));
    let mut write = build_pending_write(request, task)?;
    let write_set = PendingWriteSet::announce_set(api, request, &mut write.task);
    let (id_count, (sender, receiver)) = (Arc::new(OnceLock::new()), oneshot::channel());
    let payload = receiver.map(|ids| ids.map_err(|_| build_aborted_error())).into_stream().boxed();
    let final_count = id_count.clone();
    let details = move || build_details(final_count.get().copied());
    let submission =
        start_submission(api, request.route.success_status, write, Some(payload), details);
    let ids_json = request.body.finish_json_text(prefix, MAX_ID_LIST_BODY_BYTES).await?;
    let validate = move || count_valid_ids(&ids_json).map(|count| (count, ids_json));
    let (count, ids_json) = api.node.runtime().run_blocking(Priority::Foreground, validate).await?;
    id_count.get_or_init(|| count);
    drop(sender.send(ids_json.clone()));
    let publish_write_set = async {
        let write_set = write_set?;
        let mut reader = write_set.create_reader().await?;
        let read = move || {
            reader.add_deleted_ids(&ids_json);
            reader.finish_write_set([])
        };
        write_set.publish_set(api.node.runtime().run_blocking(Priority::Foreground, read).await);
        None::<Infallible>
    };
    tokio::select! {
        biased;
        result = submission => result,
        Some(never) = publish_write_set => match never {},
    }
}
