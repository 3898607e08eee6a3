//! Payload references (I7), pins and the retention floors (I8), and the voter sets they use (I9).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use lockstep_types::{AppliedPosition, BatchUid, NodeId, PayloadId, PayloadRef, ShardId, TaskUid};

use crate::{ReplayBatch, ReplayTask, Reply, TaskState, UpdateRetention};

impl TaskState {
    /// The last batch that a member of `shard` cannot replay, and must have in its checkpoint.
    pub fn get_shard_floor(&self, shard: ShardId) -> Option<BatchUid> {
        let retention = &self.header.retention;
        retention.shard_floors.get(&shard).copied().or(retention.floor.map(|floor| floor.batch_uid))
    }

    /// Every payload after this position is retained.
    pub fn get_highest_floor_position(&self) -> Option<AppliedPosition> {
        let retention = &self.header.retention;
        let batch = retention.shard_floors.values().max().map(|uid| &self.replay_batches[uid]);
        batch.map_or(retention.floor, |batch| {
            Some(AppliedPosition {
                batch_uid: batch.uid,
                task_uid: batch.last_task_uid,
                digest: batch.digest?,
            })
        })
    }

    /// The highest floor that I8 allows for `shard`.
    pub fn compute_max_floor(&self, shard: ShardId) -> Option<BatchUid> {
        let members = &self.header.retention.members;
        let mut floor = self.header.last_finished_position?.batch_uid;
        for ids in self.list_checkpoint_sets(shard) {
            let get_checkpoint = |id| members.get(id).and_then(|member| member.checkpoint);
            let mut checkpoints = Vec::from_iter(ids.iter().map(get_checkpoint));
            checkpoints.sort_unstable_by(|left, right| right.cmp(left));
            floor = floor.min((*checkpoints.get(ids.len() / 2)?)?);
        }
        let shard_members =
            members.iter().filter(|(id, _)| self.get_node_shard(**id) == Some(shard));
        let member_pins = shard_members.filter_map(|(_, member)| member.pin);
        for pin in member_pins.chain(self.header.backups.find_lowest_pin()) {
            floor = floor.min(pin.checked_sub(1)?);
        }
        Some(floor)
    }

    /// The number of replay records, which the lowest floor decides.
    pub fn count_retained_tasks(&self) -> u64 {
        self.replay_tasks.len() as u64
    }

    /// Returns the tasks from `first_uid` on whose payloads are retained, with those payloads.
    pub fn list_retained_payloads(
        &self,
        first_uid: TaskUid,
    ) -> impl Iterator<Item = (&ReplayTask, PayloadRef)> {
        let tasks =
            self.retained_payload_task_uids.range(first_uid..).map(|uid| &self.replay_tasks[uid]);
        tasks.filter_map(|task| Some((task, task.payload?)))
    }

    /// Returns the first retained batch that ends at or after task `uid`.
    pub fn find_first_batch_from_task(&self, uid: TaskUid) -> Option<&ReplayBatch> {
        let mut uids = *self.replay_batches.first_key_value()?.0..self.header.next_batch_uid;
        while !uids.is_empty() {
            let middle = uids.start.midpoint(uids.end);
            match self.replay_batches[&middle].last_task_uid < uid {
                true => uids.start = middle + 1,
                false => uids.end = middle,
            }
        }
        self.replay_batches.get(&uids.start)
    }
}

pub(super) fn set_voters(
    state: &mut TaskState,
    voter_sets: Vec<BTreeSet<NodeId>>,
    intended_voters: Option<BTreeSet<NodeId>>,
) {
    let previous_sets = state.get_required_voter_sets();
    state.header.voter_sets = voter_sets;
    state.header.intended_voters = intended_voters;
    if state.get_required_voter_sets() != previous_sets {
        state.header.membership_epoch += 1;
    }
}

pub(super) fn update_retention(state: &mut TaskState, update: UpdateRetention) -> Reply {
    for (id, member) in update.members {
        match member {
            Some(member) => state.header.retention.members.insert(id, member),
            None => state.header.retention.members.remove(&id),
        };
    }
    for id in update.closed_payloads {
        close_payload_id(state, id);
    }
    for shard in Vec::from_iter(state.list_shards()) {
        let requested_floor = update.shard_floors.get(&shard).copied().or(update.floor);
        if requested_floor > state.get_shard_floor(shard) {
            advance_shard_floor(state, shard, requested_floor.min(state.compute_max_floor(shard)));
        }
    }
    release_batches(state, state.list_shards().map(|it| state.get_shard_floor(it)).min().flatten());
    Reply::Applied
}

/// Releases the payloads that only `shard` still needed. The replay records stay.
pub(super) fn advance_shard_floor(state: &mut TaskState, shard: ShardId, floor: Option<BatchUid>) {
    let previous_floor = state.get_shard_floor(shard);
    let Some(floor) = floor.filter(|floor| Some(*floor) > previous_floor) else { return };
    let retention = &mut state.header.retention;
    retention.shard_floors.insert(shard, floor);
    retention.floor_log_index =
        retention.floor_log_index.max(Some(state.replay_batches[&floor].log_index));
    release_unneeded_payloads(state, previous_floor.map_or(0, |uid| uid + 1)..=floor);
}

/// `batch_uids` are at or below the floor of some shard.
fn release_unneeded_payloads(state: &mut TaskState, batch_uids: RangeInclusive<BatchUid>) {
    let mut released = Vec::new();
    for (uid, batch) in state.replay_batches.range(batch_uids) {
        let shards = state.list_shards().filter(|shard| state.get_shard_floor(*shard) < Some(*uid));
        let replaying_shards = Vec::from_iter(shards);
        let tasks = state.get_replay_tasks(batch).filter(|task| {
            !replaying_shards.iter().any(|shard| state.is_payload_needed(task, *shard))
        });
        released.extend(tasks.filter_map(|task| Some((task.uid, task.payload?))));
    }
    released.into_iter().for_each(|(uid, payload)| release_payload(state, uid, payload));
}

/// Advances every floor to the finished batch `floor`, and drops the replay records up to it.
pub(super) fn release_batches(state: &mut TaskState, floor: Option<BatchUid>) {
    while let Some((&uid, _)) = state.replay_batches.first_key_value()
        && Some(uid) <= floor
    {
        release_batch(state, uid);
    }
    state.header.retention.shard_floors.retain(|_, shard_floor| Some(*shard_floor) > floor);
}

fn release_batch(state: &mut TaskState, batch_uid: BatchUid) {
    let batch = state.replay_batches.remove(&batch_uid).expect("the caller found the batch");
    for uid in batch.first_task_uid..=batch.last_task_uid {
        let task = state.replay_tasks.remove(&uid).expect("a retained batch has all its tasks");
        state.header.floor_enqueued_at = task.enqueued_at;
        state.header.floor_arrival_time = task.arrival.map(|arrival| arrival.max_leader_time);
        if let Some(payload) = task.payload {
            release_payload(state, uid, payload);
        }
    }
    let digest = batch.digest.expect("the floor passes only finished batches");
    let retention = &mut state.header.retention;
    retention.floor = Some(AppliedPosition { batch_uid, task_uid: batch.last_task_uid, digest });
    retention.floor_log_index = retention.floor_log_index.max(Some(batch.log_index));
    if let Some(decision) = batch.get_decision() {
        retention.floor_shard_digests.extend(&decision.shard_digests);
    }
}

pub(super) fn rebuild_retained_payloads(state: &mut TaskState) {
    (state.retained_payloads, state.retained_payload_task_uids, state.retained_payload_bytes) =
        Default::default();
    let payloads = state.replay_tasks.values().filter_map(|task| Some((task.uid, task.payload?)));
    for (task_uid, payload) in Vec::from_iter(payloads) {
        retain_payload(state, task_uid, payload);
    }
    if let Some(floor) = state.header.retention.get_highest_floor() {
        release_unneeded_payloads(state, 0..=floor);
    }
}

pub(super) fn retain_payload(state: &mut TaskState, task_uid: TaskUid, payload: PayloadRef) {
    state.retained_payload_task_uids.insert(task_uid);
    let previous = state.retained_payloads.insert(payload.id, payload);
    assert!(previous.is_none(), "payload {} is registered twice", payload.id);
    state.retained_payload_bytes += payload.size_bytes;
}

/// Has no effect on a payload that is released already.
pub(super) fn release_payload(state: &mut TaskState, task_uid: TaskUid, payload: PayloadRef) {
    if state.retained_payload_task_uids.remove(&task_uid) {
        state.retained_payloads.remove(&payload.id);
        state.retained_payload_bytes -= payload.size_bytes;
    }
}

pub(super) fn close_payload_id(state: &mut TaskState, id: PayloadId) {
    if id.term == state.header.term {
        state.header.closed_sequences.insert(id.sequence..=id.sequence);
    }
}
