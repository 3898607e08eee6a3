//! Decides where a read of the index state is answered, so that it gets the newest state that the
//! node can reach (P3 to P5). What the read computes is left to a [`ReadExecutor`].
//!
//! | The node | The read |
//! | --- | --- |
//! | Has a usable lease | Is answered here, unless searches queue here and not on another holder |
//! | Knows of a lease holder | Is forwarded, once. If no holder answers it is refused |
//! | Knows of a peer that is ahead | Is forwarded, and answered here if the peer declines |
//! | Has asked its peers, and knows of neither | Is answered here with `stale: true` |
//!
//! A node that answers a read asks other shards for their parts with [`ReadCoordinator::call_shards`].

mod circuit_breaker;
mod coordinator;
mod forwarded_read;
mod forwarding;
mod gate;
mod long_reads;
mod peers;
mod shard_batches;
mod shard_limits;
mod shard_members;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use coordinator::{
    ReadCoordinator, ReadVersion, ShardCalls, ShardFailure, build_unavailable_error,
};
pub use forwarded_read::{ForwardTerms, ShardTerms};
use futures::future::BoxFuture;
pub use gate::{ReadGate, VersionCheck};
use lockstep_types::{ApiError, EngineError, TaskUid};
pub use long_reads::{Decline, OlderVersion};
pub(crate) use peers::PeerMonitor;
use serde::{Deserialize, Serialize};

/// The `Lockstep-Read` header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadMode {
    #[default]
    Newest,
    /// Refused instead of answered with `stale: true`.
    Fresh,
    /// Never forwarded.
    Local,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MinTask {
    pub uid: TaskUid,
    pub timeout: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions {
    pub mode: ReadMode,
    pub min_task: Option<MinTask>,
}

pub enum LocalOutcome<R> {
    /// Includes an error response that every replica would give.
    Answered(R),
    /// No version is published, or the gate found it unsuitable. Nothing was executed.
    Unsuitable,
    Overloaded(ApiError),
    /// A checksum failed or the engine panicked. The read is not executed on this node again.
    Failed(EngineError),
}

/// One read, which can run on this node or be sent to another.
pub trait ReadExecutor: Send {
    type Response: Send;

    /// Whether the read would wait here for noticeably longer than a round trip.
    fn is_backlogged(&self) -> bool;

    /// Waits for admission, loads the published version, passes it to `gate`, and executes on it.
    fn execute_locally(
        &mut self,
        gate: &ReadGate,
    ) -> impl Future<Output = LocalOutcome<Self::Response>> + Send;

    /// Returns the message for another node's [`ReadHandler`].
    fn encode_request(&self) -> Bytes;

    fn decode_response(message: Bytes) -> Option<Self::Response>;
}

/// Decodes a forwarded read, and passes it to [`ReadCoordinator::serve_forwarded_read`]. Dropping
/// the future cancels the read.
pub type ReadHandler =
    Arc<dyn Fn(Bytes, ForwardTerms) -> BoxFuture<'static, Result<Bytes, Decline>> + Send + Sync>;
