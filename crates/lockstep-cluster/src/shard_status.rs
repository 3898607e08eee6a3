//! The shards and zones in `GET /cluster`.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_tasks::{FIRST_SHARD, SplitRequest, TaskState};
use lockstep_types::{BatchUid, NodeId, ShardId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::consensus::ClusterView;

/// A shard takes writes with this many working members, or with all if it has fewer.
pub(crate) const WRITE_MEMBER_COUNT: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct ShardStatus {
    pub id: ShardId,
    pub members: Vec<String>,
    /// Whether writes to its indexes get `shard_unavailable`.
    pub is_suspended: bool,
    /// The indexes that it holds whole or in part.
    pub index_uids: Vec<String>,
    /// The size of its documents as JSON.
    pub document_bytes: u64,
    /// The oldest batch that its members can replay.
    pub retention_floor: BatchUid,
}

/// A shard that does not exist yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct PendingShardStatus {
    pub id: ShardId,
    pub members: Vec<String>,
    pub waiting_for: String,
}

/// A zone whose loss would refuse requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct CriticalZone {
    pub name: String,
    /// The other zones have no majority of the voters.
    pub stops_all_writes: bool,
    /// The shards that would keep too few members for writes.
    pub suspended_shards: Vec<ShardId>,
    /// Those of them that would keep no member, and so answer no search.
    pub lost_shards: Vec<ShardId>,
}

impl CriticalZone {
    /// Completes the sentence "The loss of the zone would".
    pub fn describe_effect(&self) -> String {
        let describe_shards = |effect: &str, shards: &[ShardId]| {
            let ids = Vec::from_iter(shards.iter().map(ToString::to_string)).join(", ");
            let noun = if shards.len() == 1 { "shard" } else { "shards" };
            (!shards.is_empty()).then(|| format!("stop {effect} {noun} {ids}"))
        };
        let writes = match self.stops_all_writes {
            true => Some("stop all writes".to_owned()),
            false => describe_shards("writes to", &self.suspended_shards),
        };
        let searches = describe_shards("searches of", &self.lost_shards);
        Vec::from_iter(writes.into_iter().chain(searches)).join(", and ")
    }
}

/// Returns nothing before the first split.
pub(crate) fn list_shard_statuses(state: &TaskState) -> Vec<ShardStatus> {
    let build_status = |id| ShardStatus {
        id,
        members: state.list_shard_members(id).map(str::to_owned).collect(),
        is_suspended: state.is_shard_suspended(id),
        index_uids: (state.list_placements())
            .filter(|(uid, placement)| {
                placement.contains(id) && *uid != lockstep_types::RULES_INDEX_UID
            })
            .map(|(uid, _)| uid.clone())
            .collect(),
        document_bytes: state.get_shard_bytes(id),
        retention_floor: state.get_shard_floor(id).map_or(0, |uid| uid + 1),
    };
    state.list_shards().filter(|_| state.is_sharded()).map(build_status).collect()
}

/// Returns the split that creates each shard which members ask for. It moves no index.
pub(crate) fn list_awaited_splits(state: &TaskState) -> Vec<SplitRequest> {
    let splits = state.list_awaited_shards().into_iter().map(|(target, members)| SplitRequest {
        source: FIRST_SHARD,
        target: Some(target),
        members,
        ..Default::default()
    });
    splits.collect()
}

pub(crate) fn list_pending_shards(state: &TaskState) -> Vec<PendingShardStatus> {
    let mut shards = BTreeMap::new();
    for request in list_awaited_splits(state) {
        let blocker = state.find_split_blocker(&request).map(|blocker| blocker.cause);
        let cause =
            blocker.unwrap_or_else(|| "a majority of them must be running and fresh".into());
        shards.extend(request.target.map(|id| (id, (request.members, cause))));
    }
    if let Some(split) = state.get_pending_split() {
        let cause = format!("task {} is splitting shard {}", split.task_uid, split.source);
        shards.insert(split.target, (split.members.clone(), cause));
    }
    let statuses = shards.into_iter().map(|(id, (members, waiting_for))| PendingShardStatus {
        id,
        members: Vec::from_iter(members),
        waiting_for,
    });
    statuses.collect()
}

/// Whether `shard` takes writes if only its members `is_working` do.
pub(crate) fn can_shard_write(
    state: &TaskState,
    shard: ShardId,
    is_working: impl Fn(&NodeId) -> bool,
) -> bool {
    let working_count = state.list_shard_node_ids(shard).into_iter().filter(is_working).count();
    working_count >= state.list_shard_members(shard).count().clamp(1, WRITE_MEMBER_COUNT)
}

/// Considers the members' zones, and not their current health.
pub(crate) fn list_critical_zones(state: &TaskState, view: &ClusterView) -> Vec<CriticalZone> {
    let names =
        BTreeSet::from_iter(view.members.values().filter_map(|member| member.zone.as_ref()));
    let zones = names.into_iter().map(|name| {
        let is_outside =
            |id: &NodeId| view.members.get(id).is_some_and(|it| it.zone.as_ref() != Some(name));
        let shards = state.list_shards().filter(|shard| {
            state.is_sharded() && !state.list_shard_node_ids(*shard).iter().all(is_outside)
        });
        let suspended_shards =
            Vec::from_iter(shards.filter(|shard| !can_shard_write(state, *shard, is_outside)));
        let mut lost_shards = suspended_shards.clone();
        lost_shards.retain(|shard| !state.list_shard_node_ids(*shard).iter().any(is_outside));
        let stops_all_writes = (view.voter_sets.iter())
            .any(|voters| voters.iter().filter(|id| is_outside(id)).count() <= voters.len() / 2);
        CriticalZone { name: name.clone(), stops_all_writes, suspended_shards, lost_shards }
    });
    zones.filter(|zone| zone.stops_all_writes || !zone.suspended_shards.is_empty()).collect()
}
