//! Index listing, creation, renaming, deletion and swapping.

use std::collections::BTreeSet;

use lockstep_index::IndexView;
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexOperation, IndexSwap};
use serde_json::{Value, json};

use crate::Api;
use crate::auth::Access;
use crate::dispatch::Request;
use crate::parameters::{Fields, Pagination};
use crate::read::{ReadContext, ReadPlan};
use crate::response::{ApiResult, api_error};
use crate::timestamp::format_timestamp;
use crate::write::submit_task;

fn render_index(uid: &str, index: &IndexView) -> Value {
    json!({
        "uid": uid,
        "createdAt": format_timestamp(index.created_at()),
        "updatedAt": format_timestamp(index.updated_at()),
        "primaryKey": index.primary_key(),
    })
}

pub(super) fn parse_list_indexes(request: &Request, _: &[u8]) -> ApiResult<ReadPlan> {
    let pagination = Pagination::parse(
        &request.query,
        ErrorCode::InvalidIndexOffset,
        ErrorCode::InvalidIndexLimit,
    )?;
    ReadPlan::from_renderer(move |ReadContext { version, access, .. }| {
        let indexes: Vec<_> =
            version.indexes.iter().filter(|(uid, _)| access.allows_index(uid)).collect();
        Ok(pagination.render_page(&indexes, |(uid, index)| render_index(uid, index)))
    })
}

pub(super) fn parse_get_index(_: &Request, _: &[u8]) -> ApiResult<ReadPlan> {
    ReadPlan::from_renderer(|ReadContext { version, request, .. }| {
        Ok(render_index(&request.index_uid, version.get_index(&request.index_uid)?))
    })
}

pub(super) async fn create_index(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let mut fields = request.read_fields().await?;
    let index_uid: String =
        fields.take_required("uid", ErrorCode::InvalidIndexUid, ErrorCode::MissingIndexUid)?;
    access.check_body_index_uid(&index_uid)?;
    let primary_key = fields.take_optional("primaryKey", ErrorCode::InvalidIndexPrimaryKey)?;
    let details = json!({"primaryKey": primary_key});
    let operation = IndexOperation::CreateIndex { index_uid, primary_key };
    submit_task(api, request, TaskOperation::Index(operation), None, details).await
}

pub(super) async fn update_index(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    const IMMUTABLE_FIELDS: &[(&str, ErrorCode)] = &[
        ("createdAt", ErrorCode::ImmutableIndexCreatedAt),
        ("updatedAt", ErrorCode::ImmutableIndexUpdatedAt),
    ];
    let mut fields = Fields::parse_update(
        request.body.read_json().await?,
        request.route.body_fields,
        IMMUTABLE_FIELDS,
    )?;
    let index_uid = request.index_uid.clone();
    let primary_key = fields.take_optional("primaryKey", ErrorCode::InvalidIndexPrimaryKey)?;
    let new_index_uid: Option<String> = fields.take_optional("uid", ErrorCode::InvalidIndexUid)?;
    let mut details = json!({"primaryKey": primary_key});
    if let Some(new_index_uid) = &new_index_uid {
        access.check_body_index_uid(new_index_uid)?;
        details["oldIndexUid"] = json!(index_uid);
        details["newIndexUid"] = json!(new_index_uid);
    }
    let operation = IndexOperation::UpdateIndex { index_uid, primary_key, new_index_uid };
    submit_task(api, request, TaskOperation::Index(operation), None, details).await
}

pub(super) async fn delete_index(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let operation = IndexOperation::DeleteIndex { index_uid: request.index_uid.clone() };
    let details = json!({"deletedDocuments": null});
    submit_task(api, request, TaskOperation::Index(operation), None, details).await
}

pub(super) async fn swap_indexes(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let mut swaps = Vec::new();
    let mut seen_uids = BTreeSet::new();
    for entry in request.body.read_json::<Vec<Value>>().await? {
        let mut fields = Fields::parse(entry, &["indexes", "rename"])?;
        let uids: Vec<String> = fields.take_required(
            "indexes",
            ErrorCode::InvalidSwapIndexes,
            ErrorCode::MissingSwapIndexes,
        )?;
        let pair: [String; 2] = uids.try_into().map_err(|uids| {
            api_error!(
                ErrorCode::InvalidSwapIndexes,
                "Two indexes must be given for each swap, but found `{uids:?}`."
            )
        })?;
        for uid in &pair {
            access.check_body_index_uid(uid)?;
            if !seen_uids.insert(uid.clone()) {
                return Err(api_error!(
                    ErrorCode::InvalidSwapDuplicateIndexFound,
                    "Indexes must be declared only once during a swap. `{uid}` was specified \
                     several times."
                ));
            }
        }
        let rename = fields.take_optional("rename", ErrorCode::InvalidSwapRename)?.unwrap_or(false);
        swaps.push(IndexSwap { indexes: pair.into(), rename });
    }
    let details = json!({"swaps": swaps});
    let operation = IndexOperation::SwapIndexes { swaps };
    submit_task(api, request, TaskOperation::Index(operation), None, details).await
}
