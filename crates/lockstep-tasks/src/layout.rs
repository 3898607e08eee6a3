//! Which shards exist, where each came from, and which members it has.
//!
//! The layout follows the Raft membership, so a member has its shard from the entry that admits it.
//! From then on only a split changes that shard, whatever the member's flags say.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{BatchUid, NodeId, ShardId, TaskUid};
use serde::{Deserialize, Serialize};

use crate::replacement::{Assignment, Removals};
use crate::{ReplayTask, SHARDS_VERSION, TaskState};

/// The shard of a new cluster. It has the voters, and every other shard descends from it.
pub const FIRST_SHARD: ShardId = 0;

/// What the task state knows of a member's record in the Raft membership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberRecord {
    pub name: String,
    /// Whether the member asks to vote.
    pub is_voting: bool,
    /// `serve --shard`. `None` asks for no shard, and so for no data.
    pub requested_shard: Option<ShardId>,
    /// Gives a spare its shard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assignment: Option<Assignment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardOrigin {
    pub parent: ShardId,
    /// The batch of the split. Its result is the shard's first own state.
    pub batch_uid: BatchUid,
    pub task_uid: TaskUid,
}

/// The parameters of a split task.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitRequest {
    pub source: ShardId,
    /// `None` selects the shard that all of `members` wait for, or else a new id.
    pub target: Option<ShardId>,
    /// The names of the members of `source` that form `target`.
    pub members: BTreeSet<String>,
    /// As in [`lockstep_types::ShardSplit`], like the next field.
    pub moved_indexes: BTreeSet<String>,
    pub halved_indexes: BTreeSet<String>,
}

/// A split between its registration and its decision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingSplit {
    pub task_uid: TaskUid,
    pub source: ShardId,
    pub target: ShardId,
    /// Those of the request, and every other member of `source` that asks for `target`.
    pub members: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Layout {
    /// Every shard but [`FIRST_SHARD`].
    pub origins: BTreeMap<ShardId, ShardOrigin>,
    /// The last applied membership. Two ids share a name while one replaces the other.
    pub records: BTreeMap<NodeId, MemberRecord>,
    /// By member name. A member without an entry has no shard.
    pub member_shards: BTreeMap<String, ShardId>,
    /// The shards that names had before a disaster recovery, until each is admitted again.
    pub former_shards: BTreeMap<String, ShardId>,
    pub removals: Removals,
    pub pending_split: Option<PendingSplit>,
    pub default_partition_count: Option<u32>,
}

impl Layout {
    pub fn has_shard(&self, shard: ShardId) -> bool {
        shard == FIRST_SHARD || self.origins.contains_key(&shard)
    }

    /// A name without a shard gets the one that it last had, or else the one that it asks for. If that
    /// does not exist yet, it gets the shard from which that will be split.
    pub fn set_records(&mut self, records: BTreeMap<NodeId, MemberRecord>, logs_removals: bool) {
        let names = BTreeSet::from_iter(records.values().map(|record| &record.name));
        let known_names = BTreeSet::from_iter(self.records.values().map(|record| &record.name));
        for name in known_names.difference(&names) {
            let shard = self.member_shards.remove(*name);
            if logs_removals {
                self.removals.record_removal(name, shard.filter(|shard| *shard != FIRST_SHARD));
            }
        }
        if let Some(split) = &mut self.pending_split {
            split.members.retain(|name| names.contains(name));
        }
        for record in records.values() {
            if self.member_shards.contains_key(&record.name) {
                continue;
            }
            let last_shard = self.removals.take_removal(&record.name);
            let shard = (self.former_shards.remove(&record.name))
                .or(record.assignment.as_ref().map(|assignment| assignment.shard))
                .or(record.requested_shard.map(|shard| last_shard.unwrap_or(shard)));
            let Some(mut shard) = shard else { continue };
            if let Some(split) = self.pending_split.as_mut().filter(|split| split.target == shard) {
                split.members.insert(record.name.clone());
                shard = split.source;
            } else if !self.has_shard(shard) {
                shard = FIRST_SHARD;
            }
            self.member_shards.insert(record.name.clone(), shard);
        }
        self.records = records;
    }

    pub fn forget_members(&mut self) {
        self.records.clear();
        let removals = std::mem::take(&mut self.removals);
        self.former_shards.extend(removals.into_last_shards());
        let member_shards = std::mem::take(&mut self.member_shards);
        self.former_shards.extend(member_shards.into_iter().filter(|(_, it)| *it != FIRST_SHARD));
    }

    /// Follows the origins of `shard` back while their split `is_later`.
    fn find_ancestor(
        &self,
        mut shard: ShardId,
        is_later: impl Fn(&ShardOrigin) -> bool,
    ) -> ShardId {
        while let Some(origin) = self.origins.get(&shard).filter(|origin| is_later(origin)) {
            shard = origin.parent;
        }
        shard
    }

    pub fn list_node_ids(&self, is_selected: impl Fn(&str) -> bool) -> BTreeSet<NodeId> {
        let records = self.records.iter().filter(|(_, record)| is_selected(&record.name));
        records.map(|(id, _)| *id).collect()
    }
}

impl TaskState {
    /// Sets the members of the last applied membership. Repeating the call has no effect.
    pub fn set_member_records(&mut self, records: BTreeMap<NodeId, MemberRecord>) {
        self.header.layout.set_records(records, self.header.cluster_version >= SHARDS_VERSION);
    }

    /// Whether a split has been decided.
    pub fn is_sharded(&self) -> bool {
        !self.header.layout.origins.is_empty()
    }

    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.header.layout.has_shard(shard)
    }

    /// Returns the shards in ascending order.
    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + '_ {
        std::iter::once(FIRST_SHARD).chain(self.header.layout.origins.keys().copied())
    }

    pub fn get_shard_origin(&self, shard: ShardId) -> Option<ShardOrigin> {
        self.header.layout.origins.get(&shard).copied()
    }

    /// Every earlier batch is the same for all members.
    pub fn get_first_split_batch_uid(&self) -> Option<BatchUid> {
        self.header.layout.origins.values().map(|origin| origin.batch_uid).min()
    }

    pub fn get_pending_split(&self) -> Option<&PendingSplit> {
        self.header.layout.pending_split.as_ref()
    }

    /// The number of shards of a new index whose request names none.
    pub fn get_default_partition_count(&self) -> u32 {
        self.header.layout.default_partition_count.unwrap_or(1)
    }

    /// Returns `None` for a name that is no member, or has no shard.
    pub fn get_member_shard(&self, member_name: &str) -> Option<ShardId> {
        self.header.layout.member_shards.get(member_name).copied()
    }

    /// Returns the shard that `member_name` gets in a cluster that is recovered from this state, or
    /// `None` if its flags decide.
    pub fn get_recovered_shard(&self, member_name: &str) -> Option<ShardId> {
        let shard = self.get_member_shard(member_name).filter(|shard| *shard != FIRST_SHARD);
        shard.or(self.header.layout.former_shards.get(member_name).copied())
    }

    /// Returns the shard whose data the node `node_id` holds. A node asks by its id, because its log
    /// may still show an earlier member of its name. An id that is not admitted yet has
    /// [`FIRST_SHARD`] until the first split, and `None` after it.
    pub fn get_node_shard(&self, node_id: NodeId) -> Option<ShardId> {
        match self.header.layout.records.get(&node_id) {
            Some(record) => self.get_member_shard(&record.name),
            None => (!self.is_sharded()).then_some(FIRST_SHARD),
        }
    }

    /// Whether the node `node_id` is in [`FIRST_SHARD`], and no pending split moves it.
    pub fn may_vote(&self, node_id: NodeId) -> bool {
        let (record, split) = (self.header.layout.records.get(&node_id), self.get_pending_split());
        self.get_node_shard(node_id) == Some(FIRST_SHARD)
            && record.zip(split).is_none_or(|(record, split)| !split.members.contains(&record.name))
    }

    /// Returns `shard`, or the ancestor whose state it had after batch `batch_uid`.
    pub fn find_ancestor_shard(&self, shard: ShardId, batch_uid: BatchUid) -> ShardId {
        self.header.layout.find_ancestor(shard, |origin| batch_uid < origin.batch_uid)
    }

    /// Whether a member of `shard` reads the payload of `task`, as itself or as an ancestor.
    pub fn is_payload_needed(&self, task: &ReplayTask, shard: ShardId) -> bool {
        let layout = &self.header.layout;
        task.is_payload_read_by(layout.find_ancestor(shard, |origin| task.uid < origin.task_uid))
    }

    /// Whether the node `node_id` keeps the retained payload of `task`. Every member of
    /// [`FIRST_SHARD`] does, because it votes or may become a voter (I6). The others wait until the
    /// task's batch has fixed its shards.
    pub fn is_payload_stored_by(&self, task: &ReplayTask, node_id: NodeId) -> bool {
        (self.get_node_shard(node_id)).is_some_and(|shard| {
            let is_batched = task.uid < self.header.next_unbatched_task_uid;
            shard == FIRST_SHARD || (is_batched && self.is_payload_needed(task, shard))
        })
    }

    /// Returns the shard whose state the node `node_id` has after the started batch `batch_uid`, or
    /// `None` if the node has no shard yet. For the batch of a pending split, it is the node's half.
    pub fn get_batch_shard(&self, node_id: NodeId, batch_uid: BatchUid) -> Option<ShardId> {
        let record = self.header.layout.records.get(&node_id);
        if let Some(split) = self.get_pending_split()
            && self.get_replay_batch(batch_uid).is_some_and(|it| it.last_task_uid >= split.task_uid)
            && split.members.contains(&record?.name)
        {
            return Some(split.target);
        }
        match self.get_node_shard(node_id) {
            Some(shard) => Some(self.find_ancestor_shard(shard, batch_uid)),
            None => (record.is_none() && Some(batch_uid) < self.get_first_split_batch_uid())
                .then_some(FIRST_SHARD),
        }
    }

    /// Counts the members that have the state of `shard` after the started batch `batch_uid`.
    pub fn count_batch_members(&self, shard: ShardId, batch_uid: BatchUid) -> usize {
        let mut records = Vec::from_iter(&self.header.layout.records);
        records.retain(|(id, _)| self.get_batch_shard(**id, batch_uid) == Some(shard));
        BTreeSet::from_iter(records.into_iter().map(|(_, record)| &record.name)).len()
    }

    /// Returns the names of the members of `shard`, in ascending order.
    pub fn list_shard_members(&self, shard: ShardId) -> impl Iterator<Item = &str> {
        let members = self.header.layout.member_shards.iter();
        members.filter(move |(_, it)| **it == shard).map(|(name, _)| name.as_str())
    }

    pub fn list_shard_node_ids(&self, shard: ShardId) -> BTreeSet<NodeId> {
        self.header.layout.list_node_ids(|name| self.get_member_shard(name) == Some(shard))
    }

    /// Returns each shard that does not exist yet, with the members of [`FIRST_SHARD`] that ask for it.
    pub fn list_awaited_shards(&self) -> BTreeMap<ShardId, BTreeSet<String>> {
        let mut shards = BTreeMap::<_, BTreeSet<_>>::new();
        for record in self.header.layout.records.values() {
            if let Some(shard) = record.requested_shard.filter(|shard| !self.has_shard(*shard))
                && self.get_member_shard(&record.name) == Some(FIRST_SHARD)
            {
                shards.entry(shard).or_default().insert(record.name.clone());
            }
        }
        shards
    }

    /// The sets of which the retention floor of `shard` needs a majority each (I8, I9): the voter
    /// sets for [`FIRST_SHARD`], the members for any other, and both halves during a split.
    pub fn list_checkpoint_sets(&self, shard: ShardId) -> BTreeSet<BTreeSet<NodeId>> {
        let split = self.get_pending_split().filter(|split| split.source == shard);
        self.list_split_sets(shard, split.map_or(&BTreeSet::new(), |split| &split.members))
    }

    /// Like `list_checkpoint_sets`, if the members `moved_names` leave `shard`.
    pub(crate) fn list_split_sets(
        &self,
        shard: ShardId,
        moved_names: &BTreeSet<String>,
    ) -> BTreeSet<BTreeSet<NodeId>> {
        let moved_ids = self.header.layout.list_node_ids(|name| moved_names.contains(name));
        let mut sets = match shard {
            FIRST_SHARD => self.get_required_voter_sets(),
            _ => BTreeSet::from([&self.list_counted_node_ids(shard) - &moved_ids]),
        };
        sets.extend((!moved_ids.is_empty()).then_some(moved_ids));
        sets
    }
}
