//! What the members and the log still need: pins, the retention floor, and payloads.

use std::collections::BTreeMap;

use lockstep_types::{AppliedPosition, BatchUid, NodeId, PayloadRef, TimestampMicros};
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
