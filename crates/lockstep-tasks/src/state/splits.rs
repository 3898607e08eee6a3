//! The registration and the end of a split, which is the only way to add a shard.

use std::collections::BTreeSet;

use lockstep_types::{ApiError, BatchUid, ErrorCode, ShardId, ShardSplit, TaskUid};

use crate::layout::{PendingSplit, ShardOrigin, SplitRequest};
use crate::{FIRST_SHARD, TaskState};

/// The first cluster version with shards.
pub const SHARDS_VERSION: u32 = 4;

/// With fewer members, the loss of one stops a shard's writes.
const FAULT_TOLERANT_MEMBER_COUNT: usize = 3;

fn join_names<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    Vec::from_iter(names.into_iter().map(|name| format!("`{name}`"))).join(", ")
}

impl TaskState {
    /// The fewest members that a split leaves in either half: three, or as many as there are voters.
    pub fn get_min_shard_member_count(&self) -> usize {
        let voter_count = self.header.voter_sets.iter().map(BTreeSet::len).max().unwrap_or(0);
        voter_count.clamp(1, FAULT_TOLERANT_MEMBER_COUNT)
    }

    /// Explains why a split task with `request` would be rejected now.
    pub fn find_split_blocker(&self, request: &SplitRequest) -> Option<String> {
        let ShardSplit { source, target, .. } = request.split;
        let version = self.cluster_version();
        if version < SHARDS_VERSION {
            return Some(format!(
                "shards need cluster version {SHARDS_VERSION}, and the cluster has version {version}"
            ));
        } else if let Some(PendingSplit { task_uid, source, .. }) = self.get_pending_split() {
            return Some(format!("task {task_uid} is still splitting shard {source}"));
        } else if !self.has_shard(source) {
            return Some(format!("the cluster has no shard {source}"));
        } else if self.has_shard(target) {
            return Some(format!("shard {target} exists already"));
        }
        let members = self.list_moved_members(request);
        self.find_member_blocker(source, &members)
            .or_else(|| self.find_checkpoint_blocker(source, &members))
    }

    fn list_moved_members(&self, request: &SplitRequest) -> BTreeSet<String> {
        let awaiting = self.list_awaited_shards().remove(&request.split.target);
        &request.members
            | &awaiting.filter(|_| request.split.source == FIRST_SHARD).unwrap_or_default()
    }

    fn find_member_blocker(&self, source: ShardId, members: &BTreeSet<String>) -> Option<String> {
        if let Some(name) = members.iter().find(|it| self.get_member_shard(it) != Some(source)) {
            return Some(format!("shard {source} has no member named `{name}`"));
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
        let remaining_count = self.list_shard_members(source).count() - members.len();
        if members.len() < min_count {
            Some(format!("a new shard needs {min_count} members, and has {}", members.len()))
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
        let retention = &self.header.retention;
        let floor = self.get_shard_floor(source);
        let get_checkpoint = |id| retention.members.get(&id).and_then(|member| member.checkpoint);
        self.list_split_sets(source, members).into_iter().find_map(|ids| {
            let lacking_ids = Vec::from_iter(ids.iter().filter(|id| get_checkpoint(**id) < floor));
            let records = lacking_ids.iter().filter_map(|id| self.header.layout.records.get(id));
            let names = join_names(BTreeSet::from_iter(records.map(|record| &record.name)));
            (ids.len() - lacking_ids.len() <= ids.len() / 2)
                .then(|| format!("{names} must first copy shard {source}"))
        })
    }
}

pub(super) fn check_split(state: &TaskState, request: &SplitRequest) -> Result<(), ApiError> {
    let Some(blocker) = state.find_split_blocker(request) else { return Ok(()) };
    let message = format!("Shard {} cannot be split: {blocker}.", request.split.source);
    Err(ApiError::new(ErrorCode::BadRequest, message))
}

/// Checks the `shards` of an index creation.
pub(super) fn check_requested_shards(
    state: &TaskState,
    shards: &BTreeSet<ShardId>,
) -> Result<(), ApiError> {
    let Some(shard) = shards.iter().find(|shard| !state.has_shard(**shard)) else { return Ok(()) };
    let known_shards = Vec::from_iter(state.list_shards());
    let message = format!("`shards` names shard {shard}, and the cluster has {known_shards:?}.");
    Err(ApiError::new(ErrorCode::BadRequest, message))
}

/// Returns the details of the task.
pub(super) fn begin_split(
    state: &mut TaskState,
    task_uid: TaskUid,
    request: &SplitRequest,
) -> String {
    let ShardSplit { source, target, .. } = request.split;
    let members = state.list_moved_members(request);
    let moved_indexes = &request.split.moved_indexes;
    let details = serde_json::json!({
        "shard": source, "newShard": target, "members": members, "movedIndexes": moved_indexes,
    });
    state.header.layout.pending_split = Some(PendingSplit { task_uid, source, target, members });
    details.to_string()
}

impl TaskState {
    /// Adds the shard of the pending split, which the batch `batch_uid` has decided.
    pub(super) fn complete_split(&mut self, batch_uid: BatchUid) {
        let layout = &mut self.header.layout;
        let Some(split) = layout.pending_split.take() else { return };
        layout.origins.insert(split.target, ShardOrigin { parent: split.source, batch_uid });
        layout.member_shards.extend(split.members.into_iter().map(|name| (name, split.target)));
    }

    /// Ends the pending split without an effect.
    pub(super) fn abort_split(&mut self) {
        self.header.layout.pending_split = None;
    }
}
