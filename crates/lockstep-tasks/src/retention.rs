//! Payload references (I7), pins and the retention floor (I8), and the voter sets they use (I9).

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{AppliedPosition, BatchUid, NodeId, PayloadId, PayloadRef, TimestampMicros};
use serde::{Deserialize, Serialize};

use crate::{LogPosition, Reply, TaskState, UpdateRetention};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberRetention {
    /// The last batch in the member's durable, digest-verified checkpoint.
    pub checkpoint: Option<BatchUid>,
    /// The first batch that the member still needs. `None` when its pin has expired.
    pub pin: Option<BatchUid>,
    pub last_progress_at: TimestampMicros,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// The last batch whose replay records and payloads are released.
    pub floor: Option<AppliedPosition>,
    /// Index of the floor batch's `StartBatch` entry. Every released payload was registered before it.
    pub floor_log_index: Option<u64>,
    pub members: BTreeMap<NodeId, MemberRetention>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadStatus {
    /// A later entry may still register the id.
    Pending,
    /// A replay record refers to it.
    Retained(PayloadRef),
    /// An orphan (I7) or released by the floor (I8). The file may be deleted once this state is
    /// synced and the log is truncated through `Retention::floor_log_index`.
    Unreferenced,
}

impl TaskState {
    pub fn retention(&self) -> &Retention {
        &self.header.retention
    }

    pub fn retained_payloads(
        &self,
    ) -> impl DoubleEndedIterator<Item = &PayloadRef> + ExactSizeIterator {
        self.retained_payloads.values()
    }

    pub fn retained_payload_bytes(&self) -> u64 {
        self.retained_payload_bytes
    }

    pub fn get_payload_status(&self, id: PayloadId) -> PayloadStatus {
        let term = self.header.term;
        match self.retained_payloads.get(&id) {
            Some(payload) => PayloadStatus::Retained(*payload),
            None if id.term > term
                || (id.term == term && !self.header.closed_sequences.contains(&id.sequence)) =>
            {
                PayloadStatus::Pending
            }
            None => PayloadStatus::Unreferenced,
        }
    }

    /// Changes whenever `get_required_voter_sets` does.
    pub fn membership_epoch(&self) -> u64 {
        self.header.membership_epoch
    }

    pub fn intended_voters(&self) -> Option<&BTreeSet<NodeId>> {
        self.header.intended_voters.as_ref()
    }

    /// The sets of which I6 and I8 each need a majority: the applied Raft configurations and the
    /// intended voters of a prepared change.
    pub fn get_required_voter_sets(&self) -> BTreeSet<BTreeSet<NodeId>> {
        self.header.voter_sets.iter().chain(&self.header.intended_voters).cloned().collect()
    }

    /// Applies a Raft membership entry; a joint configuration has two `voter_sets`. Reaching the
    /// intended voters ends a prepared change.
    pub fn apply_membership(&mut self, position: LogPosition, voter_sets: Vec<BTreeSet<NodeId>>) {
        self.apply_blank(position);
        let intended_voters = self
            .header
            .intended_voters
            .clone()
            .filter(|intended| voter_sets != std::slice::from_ref(intended));
        self.set_voters(voter_sets, intended_voters);
    }

    pub(crate) fn set_voters(
        &mut self,
        voter_sets: Vec<BTreeSet<NodeId>>,
        intended_voters: Option<BTreeSet<NodeId>>,
    ) {
        let previous_sets = self.get_required_voter_sets();
        self.header.voter_sets = voter_sets;
        self.header.intended_voters = intended_voters;
        if self.get_required_voter_sets() != previous_sets {
            self.header.membership_epoch += 1;
        }
    }

    /// The highest floor that I8 allows if the members' records are `members`.
    pub fn compute_max_floor(
        &self,
        members: &BTreeMap<NodeId, MemberRetention>,
    ) -> Option<BatchUid> {
        let mut floor = self.header.last_finished_position?.batch_uid;
        for voters in self.get_required_voter_sets() {
            let mut checkpoints: Vec<_> = voters
                .iter()
                .map(|id| members.get(id).and_then(|member| member.checkpoint))
                .collect();
            checkpoints.sort_unstable_by(|left, right| right.cmp(left));
            floor = floor.min((*checkpoints.get(voters.len() / 2)?)?);
        }
        let member_pins = members.values().filter_map(|member| member.pin);
        for pin in member_pins.chain(self.header.backups.find_lowest_pin()) {
            floor = floor.min(pin.checked_sub(1)?);
        }
        Some(floor)
    }

    pub(crate) fn update_retention(&mut self, update: UpdateRetention) -> Reply {
        for (id, member) in update.members {
            match member {
                Some(member) => self.header.retention.members.insert(id, member),
                None => self.header.retention.members.remove(&id),
            };
        }
        for id in update.closed_payloads {
            self.close_payload_id(id);
        }
        let floor = update.floor.min(self.compute_max_floor(&self.header.retention.members));
        self.release_batches(floor);
        Reply::Applied
    }

    /// Advances the floor to the finished batch `floor`.
    pub(crate) fn release_batches(&mut self, floor: Option<BatchUid>) {
        while let Some((&uid, _)) = self.replay_batches.first_key_value()
            && Some(uid) <= floor
        {
            self.release_batch(uid);
        }
    }

    fn release_batch(&mut self, batch_uid: BatchUid) {
        let batch = self.replay_batches.remove(&batch_uid).expect("the caller found the batch");
        for uid in batch.first_task_uid..=batch.last_task_uid {
            let task = self.replay_tasks.remove(&uid).expect("a retained batch has all its tasks");
            self.header.floor_enqueued_at = task.enqueued_at;
            if let Some(payload) = task.payload {
                self.release_payload(payload);
            }
        }
        let digest = batch.digest.expect("the floor passes only finished batches");
        self.header.retention.floor =
            Some(AppliedPosition { batch_uid, task_uid: batch.last_task_uid, digest });
        self.header.retention.floor_log_index = Some(batch.log_index);
    }

    pub(crate) fn rebuild_retained_payloads(&mut self) {
        let payloads = Vec::from_iter(self.replay_tasks.values().filter_map(|task| task.payload));
        payloads.into_iter().for_each(|payload| self.retain_payload(payload));
    }

    pub(crate) fn retain_payload(&mut self, payload: PayloadRef) {
        let previous = self.retained_payloads.insert(payload.id, payload);
        assert!(previous.is_none(), "payload {} is registered twice", payload.id);
        self.retained_payload_bytes += payload.size_bytes;
    }

    pub(crate) fn release_payload(&mut self, payload: PayloadRef) {
        self.retained_payloads.remove(&payload.id);
        self.retained_payload_bytes -= payload.size_bytes;
    }

    pub(crate) fn close_payload_id(&mut self, id: PayloadId) {
        if id.term == self.header.term {
            self.header.closed_sequences.insert(id.sequence..=id.sequence);
        }
    }
}
