//! Index listing, creation, renaming, deletion and swapping.

use std::collections::BTreeSet;

use lockstep_index::IndexView;
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexOperation, IndexSwap};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::{Value, json};

use crate::Api;
use crate::auth::Access;
use crate::dispatch::Request;
use crate::parameters::{Fields, Pagination};
use crate::read::{ReadContext, ReadPlan};
use crate::response::{ApiResult, api_error};
use crate::timestamp::{DateTimeText, format_timestamp};
use crate::write::submit_task;

#[derive(Serialize, JsonSchema)]
#[serde(rename = "Index", rename_all = "camelCase")]
pub(super) struct IndexObject {
    uid: String,
    created_at: DateTimeText,
    updated_at: DateTimeText,
    primary_key: Option<String>,
}

#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(super) struct IndexCreation {
    uid: String,
    primary_key: Option<String>,
}

#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(super) struct IndexUpdate {
    primary_key: Option<String>,
    /// Renames the index.
    uid: Option<String>,
}

#[derive(JsonSchema)]
pub(super) struct SwapEntry {
    #[schemars(length(equal = 2))]
    indexes: Vec<String>,
    /// Renames the first index to the second uid, which must be unused.
    rename: Option<bool>,
}

fn render_index(uid: &str, index: &IndexView) -> IndexObject {
    IndexObject {
        uid: uid.to_owned(),
        created_at: format_timestamp(index.created_at()),
        updated_at: format_timestamp(index.updated_at()),
        primary_key: index.primary_key().map(str::to_owned),
    }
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
    let IndexCreation { uid: index_uid, primary_key } = IndexCreation {
        uid: fields.take_required("uid", ErrorCode::InvalidIndexUid, ErrorCode::MissingIndexUid)?,
        primary_key: fields.take_optional("primaryKey", ErrorCode::InvalidIndexPrimaryKey)?,
    };
    access.check_body_index_uid(&index_uid)?;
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
        &request.route.request_schema,
        IMMUTABLE_FIELDS,
    )?;
    let index_uid = request.index_uid.clone();
    let IndexUpdate { primary_key, uid: new_index_uid } = IndexUpdate {
        primary_key: fields.take_optional("primaryKey", ErrorCode::InvalidIndexPrimaryKey)?,
        uid: fields.take_optional("uid", ErrorCode::InvalidIndexUid)?,
    };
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
        let mut fields = Fields::parse(entry, &request.route.request_schema["items"])?;
        let SwapEntry { indexes: uids, rename } = SwapEntry {
            indexes: fields.take_required(
                "indexes",
                ErrorCode::InvalidSwapIndexes,
                ErrorCode::MissingSwapIndexes,
            )?,
            rename: fields.take_optional("rename", ErrorCode::InvalidSwapRename)?,
        };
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
        swaps.push(IndexSwap { indexes: pair.into(), rename: rename.unwrap_or(false) });
    }
    let details = json!({"swaps": swaps});
    let operation = IndexOperation::SwapIndexes { swaps };
    submit_task(api, request, TaskOperation::Index(operation), None, details).await
}
