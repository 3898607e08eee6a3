//! The transport interface: requests and responses of opaque bytes.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;

/// The largest request or response. Larger data is sent in chunks, ideally of about 1 MiB.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// A traffic class. Lanes share no connection and no queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Votes, heartbeats and log entries.
    Raft,
    /// Leases, reports, formation and status.
    Control,
    /// Small payloads.
    Payload,
    /// Chunks of large payloads and snapshots. Concurrent calls use several connections.
    Bulk,
    /// Like `Bulk`, for chunks that come from many peers in turn, so one connection to each suffices.
    Relay,
    /// Client requests that one node forwards to another.
    Forward,
    /// A shard's part of a read. One connection to each member lets requests carry the TCP
    /// acknowledgements of replies.
    Shard,
}

impl Lane {
    pub fn carries_chunks(self) -> bool {
        matches!(self, Self::Bulk | Self::Relay)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetworkError {
    /// The peer's host answered that no process listens. The request was not sent.
    #[error("connection refused")]
    ConnectionRefused,
    /// The request did not reach the peer, and never will.
    #[error("peer is unreachable: {0}")]
    Unreachable(String),
    /// The peer runs, and has no secret in common with this node. The request was not sent.
    #[error(transparent)]
    Rejected(Rejection),
    /// The peer may have received the request, or may still receive it.
    #[error("connection to the peer was lost: {0}")]
    ConnectionLost(String),
}

/// Why two nodes cannot authenticate each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("only one of the nodes has a cluster secret")]
    OneClusterSecret,
    #[error("the peer has a different cluster secret")]
    OtherClusterSecret,
    #[error("the peer has a `--master-key` that this node lacks")]
    OtherMasterKey,
    #[error("the peer has no `--master-key`")]
    NoMasterKey,
    #[error("the peer runs a release before 0.4.0")]
    EarlierRelease,
}

/// The receiving side of a [`Network`].
pub trait RequestHandler: Send + Sync + 'static {
    /// The network runs the returned future in its own task, to completion even if the caller has
    /// disconnected or timed out.
    fn handle_request(&self, request: Bytes) -> BoxFuture<'static, Bytes>;

    /// Releases the state that serves requests. Later requests are refused.
    fn close(&self);
}

/// Requests may be lost, delayed, reordered and delivered more than once.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Sends `request` to `address` (`host:port`). May never complete: the caller sets a timeout.
    async fn call(&self, address: &str, lane: Lane, request: Bytes) -> Result<Bytes, NetworkError>;

    /// Starts passing incoming requests to `handler`.
    fn set_handler(&self, handler: Arc<dyn RequestHandler>);

    /// Names the addresses that must stay callable while host names cannot be resolved.
    fn set_peer_addresses(&self, _addresses: Vec<String>) {}

    /// Makes later calls to `address` resolve it and connect again.
    fn close_connections(&self, _address: &str) {}
}
