//! The message of a read that another node answers.

use std::time::Duration;

use bytes::Bytes;
use lockstep_runtime::{Lane, Request};
use lockstep_types::{AppliedPosition, ShardId};
use serde::{Deserialize, Serialize};

use super::MinTask;
use super::long_reads::ReadReply;

/// How long a target's next reply is awaited, beyond `minTaskTimeoutMs`.
pub(super) const MAX_FORWARD_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Requirement {
    Fresh,
    /// The sender could answer fresh itself, but its searches queue.
    FreshAndIdle,
    /// A stale answer will do if it has at least this many tasks.
    MinTaskCount(u64),
    Shard(ShardTerms),
}

/// A shard's part of a read, which the receiver computes at exactly `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardTerms {
    pub shard: ShardId,
    pub position: AppliedPosition,
    /// The hash of the read's tenant token, or 0. A tenant has the same share of the receiver as its
    /// own requests would.
    pub tenant: u64,
    /// Present if another member can take the call. The receiver declines it after this long in its queue.
    pub max_queue_duration: Option<Duration>,
    /// An older version is of use only if it has this many tasks.
    pub(super) min_task_count: u64,
    /// Whether the answer is stale in any case, so that the version is not worth a wait.
    pub(super) is_stale: bool,
}

/// The conditions under which the receiver may answer a forwarded read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ForwardTerms {
    pub(super) requirement: Requirement,
    pub(super) min_task: Option<MinTask>,
}

impl ForwardTerms {
    /// Whether the sender has no usable lease, so that the receiver answers in its stead.
    pub fn is_for_lease_holder(&self) -> bool {
        self.requirement == Requirement::Fresh
    }

    pub fn get_shard_terms(&self) -> Option<ShardTerms> {
        match self.requirement {
            Requirement::Shard(terms) => Some(terms),
            _ => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct ForwardedRead {
    pub request: Bytes,
    pub terms: ForwardTerms,
}

impl Request for ForwardedRead {
    type Response = ReadReply;
    const SERVICE: &'static str = "replica.read";
    const LANE: Lane = Lane::Forward;
}
