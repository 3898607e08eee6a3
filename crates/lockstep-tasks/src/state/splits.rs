//! The registration and the end of a split, which is the only way to add a shard.

use std::collections::BTreeSet;

use lockstep_types::{ApiError, BatchUid, ErrorCode, ShardId, ShardSplit, TaskUid};

use crate::layout::{PendingSplit, ShardOrigin, SplitRequest};
use crate::{FIRST_SHARD, TaskState};

/// The first cluster version with shards.
pub const SHARDS_VERSION: u32 = 4;

/// From this cluster version on, a split counts a spare and the member that it replaces as one.
const COUNTED_POSITIONS_VERSION: u32 = 5;

/// With fewer members, the loss of one stops a shard's writes.
pub const FAULT_TOLERANT_MEMBER_COUNT: usize = 3;

/// Why a split task would be rejected.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SplitBlocker {
    pub cause: String,
    /// Whether it ends without an operator's action.
    pub is_transient: bool,
}

impl TaskState {
    /// The fewest members that a split leaves in either half: three, or as many as there are voters.
    fn get_min_shard_member_count(&self) -> usize {
        let voter_count = self.header.voter_sets.iter().map(BTreeSet::len).max().unwrap_or(0);
        voter_count.clamp(1, FAULT_TOLERANT_MEMBER_COUNT)
    }

    /// Selects the new shard. Also returns its members, which include all that wait for it.
    pub fn resolve_split(&self, request: &SplitRequest) -> (ShardSplit, BTreeSet<String>) {
        let mut awaited = self.list_awaited_shards();
        let common_shard = awaited.iter().find(|(_, names)| names.is_superset(&request.members));
        let find_unused_id = || (1..).find(|id| !self.has_shard(*id) && !awaited.contains_key(id));
        let target = request.target.or(common_shard.map(|(id, _)| *id)).or_else(find_unused_id);
        let target = target.expect("there are fewer shards than ids");
        let waiting_names = awaited.remove(&target).filter(|_| request.source == FIRST_SHARD);
        let SplitRequest { source, moved_indexes, halved_indexes, .. } = request.clone();
        let split = ShardSplit { source, target, moved_indexes, halved_indexes };
        (split, &request.members | &waiting_names.unwrap_or_default())
    }

    pub fn find_split_blocker(&self, request: &SplitRequest) -> Option<SplitBlocker> {
        let (ShardSplit { source, target, .. }, members) = self.resolve_split(request);
        let version = self.cluster_version();
        let cause = if version < SHARDS_VERSION {
            Some(format!(
                "shards need cluster version {SHARDS_VERSION}, and the cluster has version {version}"
            ))
        } else if !self.has_shard(source) {
            Some(format!("the cluster has no shard {source}"))
        } else if self.has_shard(target) {
            Some(format!("shard {target} exists already"))
        } else {
            self.find_member_blocker(source, &members)
        };
        if let Some(cause) = cause {
            return Some(SplitBlocker { cause, is_transient: false });
        }
        let cause = if let Some(PendingSplit { task_uid, source, .. }) = self.get_pending_split() {
            format!("task {task_uid} is still splitting shard {source}")
        } else if self.is_shard_suspended(source) {
            format!("shard {source} is suspended")
        } else if let [moved, remaining] = self.list_split_positions(source, &members)
            && let Some(position) = moved.intersection(&remaining).next()
        {
            format!("a spare is replacing `{position}`, and the split would separate the two")
        } else {
            self.find_checkpoint_blocker(source, &members)?
        };
        Some(SplitBlocker { cause, is_transient: true })
    }

    /// Fails if a split task with `request` would be rejected now.
    pub fn check_split(&self, request: &SplitRequest) -> Result<(), ApiError> {
        let Some(blocker) = self.find_split_blocker(request) else { return Ok(()) };
        let (code, adverb) = match blocker.is_transient {
            true => (ErrorCode::ReplicaUnavailable, " yet"),
            false => (ErrorCode::BadRequest, ""),
        };
        let message =
            format!("Shard {} cannot be split{adverb}: {}.", request.source, blocker.cause);
        Err(ApiError::new(code, message))
    }

    /// Returns the positions of `members`, and those of the other members of `source`. A spare shares
    /// its position with the member that it replaces, and only one of them stays.
    fn list_split_positions(
        &self,
        source: ShardId,
        members: &BTreeSet<String>,
    ) -> [BTreeSet<&str>; 2] {
        let mut halves = [BTreeSet::new(), BTreeSet::new()];
        let records = self.header.layout.records.values();
        for record in records.filter(|record| self.get_member_shard(&record.name) == Some(source)) {
            let position = match self.cluster_version() {
                COUNTED_POSITIONS_VERSION.. => record.get_position().0,
                _ => &record.name,
            };
            halves[usize::from(!members.contains(&record.name))].insert(position);
        }
        halves
    }

    fn find_member_blocker(&self, source: ShardId, members: &BTreeSet<String>) -> Option<String> {
        if let Some(name) = members.iter().find(|it| self.get_member_shard(it) != Some(source)) {
            return Some(match self.get_member_shard(name) {
                Some(shard) => format!("`{name}` is in shard {shard}"),
                None => format!("shard {source} has no member named `{name}`"),
            });
        }
        let voters = BTreeSet::from_iter(self.get_required_voter_sets().into_iter().flatten());
        let mut records = self.header.layout.records.iter();
        if let Some((_, record)) = records.find(|(id, record)| {
            members.contains(&record.name) && (record.is_voting || voters.contains(id))
        }) {
            return Some(format!(
                "`{}` votes, and voters stay in shard {FIRST_SHARD}; restart it with `--non-voting`",
                record.name
            ));
        }
        let min_count = self.get_min_shard_member_count();
        let [moved_count, remaining_count] =
            self.list_split_positions(source, members).map(|positions| positions.len());
        if moved_count < min_count {
            Some(format!("a new shard needs {min_count} members, and has {moved_count}"))
        } else if source != FIRST_SHARD && remaining_count < min_count {
            Some(format!(
                "shard {source} needs {min_count} members, and would keep {remaining_count}"
            ))
        } else {
            None
        }
    }

    /// A majority of each half needs a checkpoint at or above the retention floor (I8).
    fn find_checkpoint_blocker(
        &self,
        source: ShardId,
        members: &BTreeSet<String>,
    ) -> Option<String> {
        let (records, floor) = (&self.header.retention.members, self.get_shard_floor(source));
        let get_checkpoint = |id| records.get(&id).and_then(|member| member.checkpoint);
        self.list_split_sets(source, members).into_iter().find_map(|ids| {
            let lacking_ids = Vec::from_iter(ids.iter().filter(|id| get_checkpoint(**id) < floor));
            let records = lacking_ids.iter().filter_map(|id| self.header.layout.records.get(id));
            let names = BTreeSet::from_iter(records.map(|record| record.name.as_str()));
            (ids.len() - lacking_ids.len() <= ids.len() / 2).then(|| {
                format!("`{}` must first copy shard {source}", Vec::from_iter(names).join("`, `"))
            })
        })
    }

    /// Makes `request` the pending split. Returns it, and the details of its task.
    pub(super) fn begin_split(
        &mut self,
        task_uid: TaskUid,
        request: SplitRequest,
    ) -> (ShardSplit, String) {
        let (split, members) = self.resolve_split(&request);
        let (source, target) = (split.source, split.target);
        let details = serde_json::json!({
            "shard": source, "newShard": target, "members": members, "moveIndexes": split.moved_indexes,
            "halveIndexes": split.halved_indexes,
        });
        self.header.layout.pending_split = Some(PendingSplit { task_uid, source, target, members });
        (split, details.to_string())
    }

    /// Adds the shard of the pending split, which the batch `batch_uid` has decided. It inherits the
    /// floor of its parent, and through its origin the retained payloads.
    pub(super) fn complete_split(&mut self, batch_uid: BatchUid) {
        let Some(split) = self.header.layout.pending_split.take() else { return };
        let PendingSplit { task_uid, source, target, members } = split;
        let floors = &mut self.header.retention.shard_floors;
        floors.extend(floors.get(&source).map(|floor| (target, *floor)));
        let layout = &mut self.header.layout;
        layout.origins.insert(target, ShardOrigin { parent: source, batch_uid, task_uid });
        layout.member_shards.extend(members.into_iter().map(|name| (name, target)));
    }

    /// Ends the pending split without an effect.
    pub(super) fn abort_split(&mut self) {
        self.header.layout.pending_split = None;
    }
}

/// Checks the `shards` of an index creation.
pub(super) fn check_requested_shards(
    state: &TaskState,
    placement: &lockstep_types::Placement,
) -> Result<(), ApiError> {
    let Some(shard) = placement.list_shards().find(|shard| !state.has_shard(*shard)) else {
        return Ok(());
    };
    let known_shards = Vec::from_iter(state.list_shards());
    let message = format!("`shards` names shard {shard}, and the cluster has {known_shards:?}.");
    Err(ApiError::new(ErrorCode::BadRequest, message))
}
