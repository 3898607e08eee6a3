//! The routes that `lockstep backup` calls. Their bodies are binary.

use lockstep_types::ErrorCode;

use crate::Api;
use crate::auth::Access;
use crate::dispatch::Request;
use crate::parameters::parse_integer;
use crate::response::{ApiResult, api_error, build_empty_response, build_response};

const BINARY_CONTENT_TYPE: &str = "application/octet-stream";

fn parse_backup_id(request: &Request) -> ApiResult<u64> {
    parse_integer(&request.resource_id)
        .map_err(|cause| api_error!(ErrorCode::BadRequest, "Invalid backup id: {cause}."))
}

pub(super) async fn open_backup(api: &Api, _: &mut Request, _: &Access) -> ApiResult {
    let manifest = api.call_node(|node| async move { node.open_backup().await }).await?;
    Ok(build_response(BINARY_CONTENT_TYPE, manifest.to_bytes()))
}

pub(super) async fn read_file(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let id = parse_backup_id(request)?;
    let hash = request.query.get_text("file").unwrap_or_default().to_owned();
    let offset = request.query.read("offset", ErrorCode::BadRequest)?.unwrap_or(0);
    let chunk = api.call_node(|node| async move { node.read_backup_file(id, &hash, offset).await });
    Ok(build_response(BINARY_CONTENT_TYPE, chunk.await?))
}

pub(super) async fn close_backup(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let id = parse_backup_id(request)?;
    api.call_node(|node| async move { node.close_backup(id).await }).await;
    Ok(build_empty_response(hyper::StatusCode::NO_CONTENT))
}
