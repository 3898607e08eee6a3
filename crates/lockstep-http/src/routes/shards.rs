//! `POST /cluster/split`, and the `shards` of an index creation.

use std::collections::BTreeSet;

use lockstep_cluster::TaskRequest;
use lockstep_index::Version;
use lockstep_parameters::{Fields, Parameters};
use lockstep_tasks::{SHARDS_VERSION, SplitRequest, TaskOperation, TaskState};
use lockstep_types::{ErrorCode, Placement, ShardId};
use serde_json::json;

use crate::Api;
use crate::auth::Access;
use crate::index_metadata::MetadataLookup;
use crate::request::Request;
use crate::response::{ApiResult, api_error};
use crate::write::submit_request;

#[derive(Default)]
pub(super) struct ShardSplit {
    shard: ShardId,
    members: Vec<String>,
    move_indexes: Option<Vec<String>>,
    halve_indexes: Option<Vec<String>>,
}

impl Parameters for ShardSplit {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        let code = ErrorCode::BadRequest;
        fields.add("shard", &mut self.shard, code).require(code);
        (fields.add("members", &mut self.members, code).require(code))
            .describe("The names of the members of `shard` that form the new shard.");
        (fields.add("moveIndexes", &mut self.move_indexes, code))
            .describe("The new shard takes all that `shard` holds of these indexes.");
        (fields.add("halveIndexes", &mut self.halve_indexes, code))
            .describe("The new shard takes half of what `shard` holds of these indexes.");
    }
}

fn collect_distinct<T: Ord + std::fmt::Display>(
    name: &str,
    items: Vec<T>,
) -> ApiResult<BTreeSet<T>> {
    let mut set = BTreeSet::new();
    for item in items {
        if let Some(item) = set.replace(item) {
            return Err(api_error!(ErrorCode::BadRequest, "`{name}` lists `{item}` twice."));
        }
    }
    Ok(set)
}

/// A node of an earlier release could not read the task.
fn check_cluster_version(api: &Api) -> ApiResult<()> {
    match api.node.read_state(TaskState::cluster_version) {
        SHARDS_VERSION.. => Ok(()),
        version => Err(api_error!(
            ErrorCode::FeatureNotSupported,
            "Shards need cluster version {SHARDS_VERSION}, and the cluster has version {version}. \
             It rises once every member runs this release."
        )),
    }
}

/// The state machine checks that the shards exist.
pub(super) fn check_index_shards(
    api: &Api,
    shards: Option<Vec<ShardId>>,
    is_replicated: bool,
) -> ApiResult<Option<Placement>> {
    if shards.is_none() && !is_replicated {
        return Ok(None);
    }
    check_cluster_version(api)?;
    let placement =
        Placement::from_shards(&collect_distinct("shards", shards.unwrap_or_default())?)
            .ok_or_else(|| {
                api_error!(ErrorCode::BadRequest, "`shards` must name at least one shard.")
            })?;
    Ok(Some(if is_replicated { placement.into_replicated() } else { placement }))
}

/// Adds `shards` and `replicated` to `object`.
pub(super) fn describe_placement(placement: &Placement, object: &mut serde_json::Value) {
    object["shards"] = json!(BTreeSet::from_iter(placement.list_shards()));
    if placement.is_replicated() {
        object["replicated"] = true.into();
    }
}

fn check_split_indexes(api: &Api, version: &Version, split: &SplitRequest) -> ApiResult<()> {
    for uid in split.moved_indexes.union(&split.halved_indexes) {
        match api.node.read_state(|state| state.get_placement(uid).cloned()) {
            None => drop(version.get_index(uid)?),
            Some(placement) if placement.contains(split.source) => {}
            Some(placement) => {
                return Err(api_error!(
                    ErrorCode::BadRequest,
                    "Index `{uid}` is in the shards {:?}, and not in shard {}.",
                    Vec::from_iter(placement.list_shards()),
                    split.source
                ));
            }
        }
    }
    check_price_indexes(api, version, split)
}

/// A search with price lists needs all of the price index in each shard of the catalog, and no later
/// split could join them again.
fn check_price_indexes(api: &Api, version: &Version, split: &SplitRequest) -> ApiResult<()> {
    let shard_split = lockstep_types::ShardSplit {
        source: split.source,
        target: ShardId::MAX,
        moved_indexes: split.moved_indexes.clone(),
        halved_indexes: split.halved_indexes.clone(),
    };
    // Returns the placement before and after the split.
    let list_placements = |uid: &str| {
        let has_prices = version.get_index(uid).ok()?.settings().price_list_format.is_some();
        let placement = api.node.read_state(|state| state.get_placement(uid).cloned());
        let placement = placement.unwrap_or_else(|| Placement::from_shard(split.source));
        Some([placement.clone(), shard_split.compute_placement(uid, placement, has_prices)])
    };
    for (catalog_uid, catalog) in version.indexes.iter() {
        if let Some(price_uid) = &catalog.settings().price_list_index
            && let Some((catalog, prices)) =
                list_placements(catalog_uid).zip(list_placements(price_uid))
            && prices[0].is_whole_beside(&catalog[0])
            && !prices[1].is_whole_beside(&catalog[1])
        {
            return Err(api_error!(
                ErrorCode::BadRequest,
                "Each shard of the index `{catalog_uid}` needs all of its `priceListIndex` \
                 `{price_uid}`. Move both, or halve `{price_uid}` too, which copies it."
            ));
        }
    }
    Ok(())
}

pub(super) async fn split_shard(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let ShardSplit { shard, members, move_indexes, halve_indexes } =
        request.read_parameters().await?;
    let split = SplitRequest {
        source: shard,
        target: None,
        members: collect_distinct("members", members)?,
        moved_indexes: collect_distinct("moveIndexes", move_indexes.unwrap_or_default())?,
        halved_indexes: collect_distinct("halveIndexes", halve_indexes.unwrap_or_default())?,
    };
    if let Some(uid) = split.moved_indexes.intersection(&split.halved_indexes).next() {
        return Err(api_error!(
            ErrorCode::BadRequest,
            "Index `{uid}` cannot be both moved and halved."
        ));
    }
    let mut index_uids = split.moved_indexes.union(&split.halved_indexes);
    index_uids.try_for_each(|uid| access.check_body_index_uid(uid))?;
    let checked_split = split.clone();
    let result = api.call_node(|node| async move { node.admit_split(&checked_split).await }).await;
    check_cluster_version(api)?;
    let version = MetadataLookup::for_all_indexes(api, request).fetch_registered_version().await;
    // A repetition of a registered split fails these checks, and still gets its task.
    let index_result = version.and_then(|version| check_split_indexes(api, &version, &split));
    let validation_error = index_result.and(result).err();
    let operation = TaskOperation::SplitShard(Box::new(split));
    let task = TaskRequest { validation_error, ..TaskRequest::new(operation) };
    submit_request(api, request, task, None, json!({})).await
}
