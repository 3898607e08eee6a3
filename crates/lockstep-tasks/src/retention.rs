//! What the members and the log still need: pins, the retention floor, and payloads.

use std::collections::BTreeMap;

use lockstep_types::{AppliedPosition, BatchUid, NodeId, PayloadRef, ShardId, TimestampMicros};
use serde::{Deserialize, Serialize};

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
    /// The last batch whose replay records and payloads are released: the lowest floor of a shard.
    pub floor: Option<AppliedPosition>,
    /// The floors that are above `floor`. A shard's floor is the last batch that its members cannot
    /// replay, because its payloads may be released.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shard_floors: BTreeMap<ShardId, BatchUid>,
    /// The digest of each shard at `floor`, as far as this node's released decisions have it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub floor_shard_digests: BTreeMap<ShardId, lockstep_types::Digest>,
    /// Index of the entry that started the highest floor's batch. Every released payload was
    /// registered before it.
    pub floor_log_index: Option<u64>,
    pub members: BTreeMap<NodeId, MemberRetention>,
}

impl Retention {
    /// Every payload after this batch is retained.
    pub fn get_highest_floor(&self) -> Option<BatchUid> {
        self.shard_floors.values().copied().max().or(self.floor.map(|floor| floor.batch_uid))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadStatus {
    /// A later entry may still register the id.
    Pending,
    /// A shard may have to replay its task.
    Retained(PayloadRef),
    /// An orphan (I7) or released by the floor (I8). The file may be deleted once this state is
    /// synced and the log is truncated through `Retention::floor_log_index`.
    Unreferenced,
}
