//! Index listing, creation, renaming, deletion and swapping.

use std::collections::BTreeSet;

use lockstep_cluster::TaskRequest;
use lockstep_index::{IndexView, Version};
use lockstep_parameters::{Fields, Parameters};
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexOperation, IndexSwap, RULES_INDEX_UID, ShardId};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::json;

use super::shards::{check_index_shards, describe_placement};
use crate::Api;
use crate::auth::Access;
use crate::index_metadata::MetadataLookup;
use crate::parameters::Pagination;
use crate::request::{ReadContext, ReadPlan, Request};
use crate::response::{ApiResult, api_error};
use crate::timestamp::{DateTimeText, format_timestamp};
use crate::write::{submit_request, submit_task};

#[derive(Serialize, JsonSchema)]
#[serde(rename = "Index", rename_all = "camelCase")]
pub(super) struct IndexObject {
    uid: String,
    created_at: DateTimeText,
    updated_at: DateTimeText,
    primary_key: Option<String>,
}

#[derive(Default)]
pub(super) struct IndexCreation {
    uid: String,
    primary_key: Option<String>,
    shards: Option<Vec<ShardId>>,
    is_replicated: Option<bool>,
}

impl Parameters for IndexCreation {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields
            .add("uid", &mut self.uid, ErrorCode::InvalidIndexUid)
            .require(ErrorCode::MissingIndexUid);
        fields.add("primaryKey", &mut self.primary_key, ErrorCode::InvalidIndexPrimaryKey);
        fields
            .add("shards", &mut self.shards, ErrorCode::BadRequest)
            .describe("The shards that hold the index. With several, it is partitioned.");
        (fields.add("replicated", &mut self.is_replicated, ErrorCode::BadRequest))
            .describe("Whether each of `shards` holds all documents, as the price index of a partitioned catalog must.");
    }
}

#[derive(Default)]
pub(super) struct IndexUpdate {
    primary_key: Option<String>,
    uid: Option<String>,
}

impl Parameters for IndexUpdate {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add("primaryKey", &mut self.primary_key, ErrorCode::InvalidIndexPrimaryKey);
        fields.add("uid", &mut self.uid, ErrorCode::InvalidIndexUid).describe("Renames the index.");
        fields.add_immutable("createdAt", ErrorCode::ImmutableIndexCreatedAt);
        fields.add_immutable("updatedAt", ErrorCode::ImmutableIndexUpdatedAt);
    }
}

#[derive(Default)]
pub(super) struct SwapEntry {
    indexes: [String; 2],
    rename: Option<bool>,
}

impl Parameters for SwapEntry {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        let check_pair = |uids: Vec<String>| {
            uids.try_into().map_err(|uids| {
                format!("Two indexes must be given for each swap, but found `{uids:?}`.").into()
            })
        };
        fields
            .add_with("indexes", &mut self.indexes, ErrorCode::InvalidSwapIndexes, check_pair)
            .require(ErrorCode::MissingSwapIndexes)
            .describe("Two index uids.");
        fields
            .add("rename", &mut self.rename, ErrorCode::InvalidSwapRename)
            .describe("Renames the first index to the second uid, which must be unused.");
    }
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
    let IndexCreation { uid: index_uid, primary_key, shards, is_replicated } =
        request.read_parameters().await?;
    access.check_body_index_uid(&index_uid)?;
    let requested_shards = check_index_shards(api, shards, is_replicated == Some(true))?;
    let mut details = json!({"primaryKey": primary_key});
    if let Some(placement) = &requested_shards {
        describe_placement(placement, &mut details);
    }
    let operation = TaskOperation::Index(IndexOperation::CreateIndex { index_uid, primary_key });
    let task = TaskRequest { requested_shards, ..TaskRequest::new(operation) };
    submit_request(api, request, task, None, details).await
}

pub(super) async fn update_index(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let IndexUpdate { primary_key, uid: new_index_uid } = request.read_parameters().await?;
    let index_uid = request.index_uid.clone();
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
    for SwapEntry { indexes: pair, rename } in request.read_parameters::<Vec<_>>().await? {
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
    if access.has_exclusions() {
        let lookup = MetadataLookup::new(api, request, &seen_uids);
        let version = lookup.fetch_permission_version().await?;
        seen_uids.iter().try_for_each(|uid| access.check_price_index(&version, uid))?;
    }
    let uids = seen_uids.iter().map(String::as_str).chain([RULES_INDEX_UID]);
    let mut lookup = MetadataLookup::new(api, request, uids);
    lookup.require_acknowledged_rules().await?;
    let validation_error =
        lookup.find_validation_error(|version| check_swapped_settings(version, &swaps)).await?;
    let operation = TaskOperation::Index(IndexOperation::SwapIndexes { swaps });
    let task = TaskRequest { validation_error, ..TaskRequest::new(operation) };
    submit_request(api, request, task, None, details).await
}

/// Fails if the replacement of an index can evaluate less of a hiding action.
fn check_swapped_settings(version: &Version, swaps: &[IndexSwap]) -> ApiResult<()> {
    let pairs = swaps.iter().map(|swap| &swap.indexes);
    pairs.flat_map(|(left, right)| [(left, right), (right, left)]).try_for_each(|(uid, other)| {
        let Ok(other) = version.get_index(other) else { return Ok(()) };
        version.check_hiding_settings((uid, other.settings()), ErrorCode::InvalidSwapIndexes)
    })
}
