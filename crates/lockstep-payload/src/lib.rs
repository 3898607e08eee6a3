//! The replicated file service.
//!
//! A write takes two steps. The node that receives the body calls [`PayloadStore::stage_upload`],
//! which needs no leader and no id: a small body stays in memory, and a large one streams to the
//! staging directory of every member while it arrives. That node sends the [`UploadDescriptor`] to
//! the leader, which picks an id and calls [`PayloadStore::store_on_majority`]. After a leader
//! change the same descriptor is stored under a new id, without another transfer.
#![allow(unused_variables)]

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use lockstep_runtime::{Endpoint, Runtime};
use lockstep_types::{ApiError, Digest, ErrorCode, NodeId, PayloadId, PayloadRef, VerifiedPayload};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug)]
pub struct PayloadConfig {
    /// The largest body that travels inside its descriptor.
    pub max_inline_bytes: usize,
    /// The size of one message of a bulk transfer.
    pub chunk_bytes: usize,
    /// Free space that new payloads leave for the log and for checkpoints.
    pub disk_reserve_bytes: u64,
    /// The timeout of one call to a peer.
    pub call_timeout: Duration,
}

impl Default for PayloadConfig {
    fn default() -> Self {
        Self {
            max_inline_bytes: 128 << 10,
            chunk_bytes: 512 << 10,
            disk_reserve_bytes: 256 << 20,
            call_timeout: Duration::from_secs(5),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PayloadError {
    #[error("no majority of the voters stored the payload: {0}")]
    NoMajority(String),
    #[error("no disk space is left for the payload")]
    NoSpace,
    #[error("payload {0} is closed or below the retention floor")]
    Obsolete(PayloadId),
    #[error("no reachable node holds an intact copy of the payload")]
    Unavailable,
    #[error("payload I/O failed: {0}")]
    Io(String),
}

impl From<PayloadError> for ApiError {
    fn from(error: PayloadError) -> Self {
        let code = match error {
            PayloadError::NoSpace => ErrorCode::NoSpaceLeftOnDevice,
            _ => ErrorCode::NoQuorum,
        };
        Self::new(code, error.to_string())
    }
}

/// Names a staged body to any node. Holds the bytes of a small body; cheap to clone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadDescriptor {
    pub size_bytes: u64,
    pub hash: Digest,
}

/// A staged body. Dropping it deletes the staged copies, but no payload stored from them.
pub struct Upload {
    pub descriptor: UploadDescriptor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadUsage {
    pub payload_count: u64,
    pub payload_bytes: u64,
    pub staged_bytes: u64,
}

/// One node's part of the file service.
#[derive(Clone)]
pub struct PayloadStore {}

impl PayloadStore {
    /// Opens or creates `directory` and registers the peer services on `endpoint`.
    pub async fn open(
        runtime: Runtime,
        endpoint: Endpoint,
        directory: PathBuf,
        config: PayloadConfig,
    ) -> Result<Self, PayloadError> {
        todo!()
    }

    /// Sets this node's id and the peer address of every member: voters, learners and this node.
    pub fn set_members(&self, local_id: NodeId, addresses: BTreeMap<NodeId, String>) {
        todo!()
    }

    /// Sets the rule that tells whether an id is obsolete: an orphan (I7), or released by the
    /// retention floor (I8). Writes to an obsolete id are refused. It is called with no lock held.
    pub fn set_obsolete_predicate(
        &self,
        is_obsolete: impl Fn(PayloadId) -> bool + Send + Sync + 'static,
    ) {
        todo!()
    }

    /// Consumes `body` in bounded memory. An error of the stream is returned unchanged.
    pub async fn stage_upload(
        &self,
        body: impl Stream<Item = Result<Bytes, ApiError>> + Send,
    ) -> Result<Upload, ApiError> {
        todo!()
    }

    /// Stores `upload` as `id` on every member, and returns once a majority of each of
    /// `voter_sets` has fsynced it (I6). After an error the caller closes `id`.
    pub async fn store_on_majority(
        &self,
        id: PayloadId,
        upload: &UploadDescriptor,
        voter_sets: &[BTreeSet<NodeId>],
    ) -> Result<PayloadRef, PayloadError> {
        todo!()
    }

    /// Returns verified content. A missing or corrupt copy is first fetched, trying each peer once.
    pub async fn read_payload(&self, payload: PayloadRef) -> Result<VerifiedPayload, PayloadError> {
        todo!()
    }

    /// Fetches `payload` unless this node holds it durably. Does no I/O if it does.
    pub async fn repair_payload(&self, payload: PayloadRef) -> Result<(), PayloadError> {
        todo!()
    }

    /// Verifies the copy on disk, and fetches the payload if that is missing or corrupt.
    pub async fn scrub_payload(&self, payload: PayloadRef) -> Result<(), PayloadError> {
        todo!()
    }

    /// Durably stores `content` as `id` on this node only, to restore a backup.
    pub async fn import_payload(
        &self,
        id: PayloadId,
        content: VerifiedPayload,
    ) -> Result<(), PayloadError> {
        todo!()
    }

    /// Whether this node holds `id` durably.
    pub fn contains_payload(&self, id: PayloadId) -> bool {
        todo!()
    }

    /// Returns the id and the size in bytes of each local payload, in id order.
    pub fn list_payloads(&self) -> Vec<(PayloadId, u64)> {
        todo!()
    }

    /// Deletes local payloads. Absent ids are skipped. A power loss may undo a deletion.
    pub async fn delete_payloads(&self, ids: Vec<PayloadId>) -> Result<(), PayloadError> {
        todo!()
    }

    pub fn get_usage(&self) -> PayloadUsage {
        todo!()
    }
}
