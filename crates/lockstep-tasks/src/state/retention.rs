//! Payload references (I7), pins and the retention floor (I8), and the voter sets they use (I9).

use std::collections::BTreeSet;

use lockstep_types::{AppliedPosition, BatchUid, NodeId, PayloadId, PayloadRef};

use crate::{Reply, TaskState, UpdateRetention};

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
    let floor = update.floor.min(state.compute_max_floor(&state.header.retention.members));
    release_batches(state, floor);
    Reply::Applied
}

/// Advances the floor to the finished batch `floor`.
pub(super) fn release_batches(state: &mut TaskState, floor: Option<BatchUid>) {
    while let Some((&uid, _)) = state.replay_batches.first_key_value()
        && Some(uid) <= floor
    {
        release_batch(state, uid);
    }
}

fn release_batch(state: &mut TaskState, batch_uid: BatchUid) {
    let batch = state.replay_batches.remove(&batch_uid).expect("the caller found the batch");
    for uid in batch.first_task_uid..=batch.last_task_uid {
        let task = state.replay_tasks.remove(&uid).expect("a retained batch has all its tasks");
        state.header.floor_enqueued_at = task.enqueued_at;
        state.header.floor_arrival_time = task.arrival.map(|arrival| arrival.max_leader_time);
        if let Some(payload) = task.payload {
            release_payload(state, payload);
        }
    }
    let digest = batch.digest.expect("the floor passes only finished batches");
    state.header.retention.floor =
        Some(AppliedPosition { batch_uid, task_uid: batch.last_task_uid, digest });
    state.header.retention.floor_log_index = Some(batch.log_index);
}

pub(super) fn rebuild_retained_payloads(state: &mut TaskState) {
    let payloads = Vec::from_iter(state.replay_tasks.values().filter_map(|task| task.payload));
    payloads.into_iter().for_each(|payload| retain_payload(state, payload));
}

pub(super) fn retain_payload(state: &mut TaskState, payload: PayloadRef) {
    let previous = state.retained_payloads.insert(payload.id, payload);
    assert!(previous.is_none(), "payload {} is registered twice", payload.id);
    state.retained_payload_bytes += payload.size_bytes;
}

pub(super) fn release_payload(state: &mut TaskState, payload: PayloadRef) {
    state.retained_payloads.remove(&payload.id);
    state.retained_payload_bytes -= payload.size_bytes;
}

pub(super) fn close_payload_id(state: &mut TaskState, id: PayloadId) {
    if id.term == state.header.term {
        state.header.closed_sequences.insert(id.sequence..=id.sequence);
    }
}
