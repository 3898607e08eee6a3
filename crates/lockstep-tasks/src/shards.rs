//! The placement of each index, and which shards take writes.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{ApiError, Digest, ErrorCode, IndexOperation, Placement, ShardId};
use serde::{Deserialize, Serialize};

use crate::{TaskState, TaskType};

/// What an index adds to the load of each of its shards, so that empty indexes spread too.
const INDEX_WEIGHT_BYTES: u64 = 1 << 30;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Shards {
    /// Each suspended shard, with the number of batches that had started at its suspension.
    pub suspensions: BTreeMap<ShardId, u64>,
    /// The bytes of JSON in each shard. Like `digest`, it is from the last decided batch.
    pub sizes_bytes: BTreeMap<ShardId, u64>,
    pub digest: Digest,
    /// The placement of each missing index that a queued or unbatched write may create. It is selected
    /// when the write is queued, so that the shards which prepare the write also get the index.
    pub reservations: BTreeMap<String, Placement>,
}

pub fn build_shard_unavailable_error(shard: ShardId) -> ApiError {
    let message = format!(
        "The write was not applied: it needs shard {shard}, which has too few working members. \
         Send it again later."
    );
    ApiError::new(ErrorCode::ShardUnavailable, message)
}

impl TaskState {
    /// Returns the placement as of the last decided batch. An unsharded cluster records none.
    pub fn get_placement(&self, index_uid: &str) -> Option<&Placement> {
        self.placements.get(index_uid)
    }

    /// Returns the placement that `index_uid` has, or that a pending write is going to give it.
    pub fn get_expected_placement(&self, index_uid: &str) -> Option<&Placement> {
        (self.get_placement(index_uid))
            .or_else(|| self.get_undecided_batch()?.1.placements.get(index_uid))
            .or_else(|| self.header.shards.reservations.get(index_uid))
    }

    /// Selects the placement of a missing index, to which a write of `task_type` is queued.
    pub(crate) fn reserve_placement(&mut self, task_type: TaskType, index_uid: &str) {
        if task_type == TaskType::DocumentAdditionOrUpdate
            && self.is_sharded()
            && self.get_placement(index_uid).is_none()
        {
            let placement = (self.get_expected_placement(index_uid).cloned())
                .unwrap_or_else(|| self.select_new_placement(&BTreeMap::new()));
            self.header.shards.reservations.insert(index_uid.to_owned(), placement);
        }
    }

    /// Removes the reservations of the indexes that exist, or that no pending write names.
    pub(crate) fn release_reservations(&mut self) {
        if self.header.shards.reservations.is_empty() {
            return;
        }
        let mut reservations = std::mem::take(&mut self.header.shards.reservations);
        let tasks = self.get_replay_tasks_from(self.header.next_unbatched_task_uid);
        let pending_uids = BTreeSet::from_iter(
            (tasks.filter_map(|task| task.operation.as_ref()?.index_uid()))
                .chain(self.queued_writes().flat_map(|it| &it.index_uids).map(String::as_str)),
        );
        reservations
            .retain(|uid, _| self.get_placement(uid).is_none() && pending_uids.contains(&**uid));
        self.header.shards.reservations = reservations;
    }

    pub fn list_placements(&self) -> impl Iterator<Item = (&String, &Placement)> {
        self.placements.iter()
    }

    /// Returns the bytes of JSON that `shard` holds after the last decided batch.
    pub fn get_shard_bytes(&self, shard: ShardId) -> u64 {
        self.header.shards.sizes_bytes.get(&shard).copied().unwrap_or(0)
    }

    pub fn is_shard_suspended(&self, shard: ShardId) -> bool {
        self.header.shards.suspensions.contains_key(&shard)
    }

    /// For a suspended shard, returns the number of batches that had started at its suspension.
    pub fn get_suspension_batch_count(&self, shard: ShardId) -> Option<u64> {
        self.header.shards.suspensions.get(&shard).copied()
    }

    /// Returns the shards that `operation` would involve if its batch started now.
    pub fn list_operation_shards(
        &self,
        operation: &IndexOperation,
        requested_shards: Option<&Placement>,
    ) -> BTreeSet<ShardId> {
        self.place_indexes(operation, requested_shards, &mut BTreeMap::new())
    }

    /// Fails with `shard_unavailable` if `operation` needs a suspended shard.
    pub fn check_shards_are_available(
        &self,
        operation: &IndexOperation,
        requested_shards: Option<&Placement>,
    ) -> Result<(), ApiError> {
        if self.header.shards.suspensions.is_empty() {
            return Ok(());
        }
        let mut shards = self.list_operation_shards(operation, requested_shards).into_iter();
        let suspended_shard = shards.find(|shard| self.is_shard_suspended(*shard));
        suspended_shard.map_or(Ok(()), |shard| Err(build_shard_unavailable_error(shard)))
    }

    /// Adds each index that `operation` names to `batch_placements`, and returns their shards. A
    /// missing index joins an existing one of the same task, so that a rename involves no other shard.
    pub(crate) fn place_indexes(
        &self,
        operation: &IndexOperation,
        requested_shards: Option<&Placement>,
        batch_placements: &mut BTreeMap<String, Placement>,
    ) -> BTreeSet<ShardId> {
        let index_uids = operation.list_index_uids();
        let find_placement = |uid: &&str| batch_placements.get(*uid).or(self.get_placement(uid));
        let default_placement = (index_uids.iter().find_map(find_placement).cloned())
            .or_else(|| requested_shards.cloned())
            .or_else(|| self.get_expected_placement(index_uids.first()?).cloned())
            .unwrap_or_else(|| self.select_new_placement(batch_placements));
        let mut shards = BTreeSet::from_iter(default_placement.list_shards());
        for uid in index_uids {
            let placement = self.get_placement(uid).unwrap_or(&default_placement);
            let entry = batch_placements.entry(uid.to_owned());
            shards.extend(entry.or_insert_with(|| placement.clone()).list_shards());
        }
        shards
    }

    /// Selects the least loaded shards, and a suspended one only if the others are too few.
    fn select_new_placement(&self, batch_placements: &BTreeMap<String, Placement>) -> Placement {
        let mut loads =
            BTreeMap::from_iter(self.list_shards().map(|id| (id, self.get_shard_bytes(id))));
        let new_placements = self.header.shards.reservations.iter().chain(batch_placements);
        let new_placements = BTreeMap::from_iter(
            new_placements.filter(|(uid, _)| self.get_placement(uid).is_none()),
        );
        for (_, placement) in self.placements.iter().chain(new_placements) {
            for shard in placement.list_shards() {
                *loads.entry(shard).or_default() += INDEX_WEIGHT_BYTES;
            }
        }
        let mut shards = Vec::from_iter(loads.keys().copied());
        shards.sort_by_key(|shard| (self.is_shard_suspended(*shard), loads[shard]));
        shards.truncate((self.get_default_partition_count() as usize).max(1));
        Placement::from_shards(&BTreeSet::from_iter(shards)).expect("shard 0 always exists")
    }
}
