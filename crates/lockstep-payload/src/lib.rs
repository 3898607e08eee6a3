//! The replicated file service.
//!
//! A write takes two steps. The node that receives the body, its *origin*, calls
//! [`PayloadStore::stage_upload`], which needs no leader and no id: a small body stays in memory,
//! and a large one streams to the staging directory of every member while it arrives. The origin
//! sends the [`UploadDescriptor`] to the leader, which picks an id and calls
//! [`PayloadStore::store_on_majority`]. After a leader change the same descriptor is stored under
//! a new id, without another transfer.
//!
//! The log never refers to a staged file, so those are deleted with their upload, after a timeout
//! and on restart. A payload is deleted only by [`PayloadStore::delete_payloads`], or when it fails
//! verification.

mod fetch;
mod incoming;
mod local;
mod messages;
mod quorum;
mod relay;
mod services;
mod tracker;
mod upload;

use crate::fetch::confirm_or_fetch;
use crate::local::space::{Reserve, estimate_checkpoint_bytes};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
pub use incoming::IncomingUpload;
pub use local::compute_file_hash;
pub use local::journal::decode_journal;
use lockstep_runtime::{Endpoint, Runtime, is_transient_error};
use lockstep_types::{ApiError, Digest, ErrorCode, NodeId, PayloadId, PayloadRef, VerifiedPayload};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
pub use upload::{RecipientIds, Upload, UploadDescriptor};

const CONCURRENT_DELETIONS: usize = 8;
const OPEN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct PayloadConfig {
    /// The largest body that travels inside its descriptor.
    pub max_inline_bytes: usize,
    /// The size of one message of a bulk transfer.
    pub chunk_bytes: usize,
    /// Free space that new payloads leave for the log and for checkpoints. Repairs may use half of
    /// it, because applying their tasks is what lets the retention floor advance.
    pub disk_reserve_bytes: u64,
    /// The timeout of one call to a peer. The store's other timeouts are multiples of it.
    pub call_timeout: Duration,
    /// The number of preallocated 16 KiB slots in the journal.
    pub journal_slot_count: usize,
    /// While no slot is free, the journal grows up to this multiple of its size. A write then creates
    /// a file.
    pub journal_growth_factor: usize,
    /// How long a payload stays in the journal before it moves to a file. It exceeds the usual time
    /// to the payload's deletion.
    pub journal_residence: Duration,
}

impl Default for PayloadConfig {
    fn default() -> Self {
        Self {
            max_inline_bytes: 128 << 10,
            chunk_bytes: 256 << 10,
            disk_reserve_bytes: 256 << 20,
            call_timeout: Duration::from_secs(3),
            journal_slot_count: 1024,
            journal_growth_factor: 8,
            journal_residence: Duration::from_secs(10),
        }
    }
}

impl PayloadConfig {
    /// How long a handler waits before it answers that the caller should ask again.
    fn get_poll_interval(&self) -> Duration {
        self.call_timeout / 3
    }

    /// The timeout of reading one chunk, which may share a slow link with a snapshot transfer.
    fn get_chunk_timeout(&self) -> Duration {
        self.call_timeout * 10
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
    #[error("payload {0} already exists with other content")]
    Conflict(PayloadId),
    #[error("payload transfer failed: {0}")]
    Transfer(String),
}

impl From<io::Error> for PayloadError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::NoSpace,
            _ => Self::Io(error.to_string()),
        }
    }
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadUsage {
    pub payload_count: u64,
    pub payload_bytes: u64,
    pub staged_bytes: u64,
    /// Chunks that this process has sent to its peers.
    pub sent_bytes: u64,
}

/// One node's part of the file service.
#[derive(Clone)]
pub struct PayloadStore {
    state: Arc<StoreState>,
}

struct StoreState {
    runtime: Runtime,
    endpoint: Endpoint,
    config: PayloadConfig,
    files: Arc<local::PayloadFiles>,
    uploads: Mutex<BTreeMap<messages::UploadId, Arc<relay::StagedUpload>>>,
    upload_subscriber: Mutex<Option<mpsc::UnboundedSender<IncomingUpload>>>,
    members: RwLock<Arc<Members>>,
    is_obsolete: RwLock<Arc<dyn Fn(PayloadId) -> bool + Send + Sync>>,
    is_catching_up: watch::Sender<bool>,
    sent_bytes: AtomicU64,
    /// Until then, this node joins uploads as a slow member.
    slow_until: Mutex<Instant>,
}

#[derive(Default)]
struct Members {
    local_id: Option<NodeId>,
    local_address: Option<String>,
    peer_addresses: BTreeMap<NodeId, String>,
    voter_ids: BTreeSet<NodeId>,
}

impl Members {
    fn list_voter_peers(&self) -> impl Iterator<Item = (&NodeId, &String)> {
        self.peer_addresses.iter().filter(|(id, _)| self.voter_ids.contains(id))
    }
}

impl PayloadStore {
    /// Opens or creates `directory` and the journal `<directory>.journal`, and registers the peer
    /// services on `endpoint`. Waits while the directories cannot be created or read.
    pub async fn open(
        runtime: Runtime,
        endpoint: Endpoint,
        directory: PathBuf,
        config: PayloadConfig,
    ) -> Result<Self, PayloadError> {
        let files = loop {
            match local::PayloadFiles::open(runtime.clone(), directory.clone(), &config).await {
                Err(error) if is_transient_error(&error) => {
                    tracing::error!(%error, "cannot open the payload store; retrying");
                    tokio::time::sleep(OPEN_RETRY_INTERVAL).await;
                }
                result => break result?,
            }
        };
        let state = StoreState {
            runtime,
            endpoint,
            config,
            files,
            uploads: Mutex::default(),
            upload_subscriber: Mutex::default(),
            members: RwLock::default(),
            is_obsolete: RwLock::new(Arc::new(|_| false)),
            is_catching_up: watch::Sender::new(false),
            sent_bytes: AtomicU64::new(0),
            slow_until: Instant::now().into(),
        };
        let store = Self { state: Arc::new(state) };
        services::register_services(&store);
        Ok(store)
    }

    /// Sets this node's id and the peer address of every member: voters, learners and this node.
    /// `voter_ids` only select the routes of transfers.
    pub fn set_members(
        &self,
        local_id: NodeId,
        mut addresses: BTreeMap<NodeId, String>,
        voter_ids: BTreeSet<NodeId>,
    ) {
        let local_address = addresses.remove(&local_id);
        let members = Members {
            local_id: Some(local_id),
            local_address,
            peer_addresses: addresses,
            voter_ids,
        };
        *self.state.members.write() = Arc::new(members);
    }

    /// Sets the rule that tells whether an id is obsolete: an orphan (I7), or released by the
    /// retention floor (I8). Writes to an obsolete id are refused. It is called with no lock held.
    pub fn set_obsolete_predicate(
        &self,
        is_obsolete: impl Fn(PayloadId) -> bool + Send + Sync + 'static,
    ) {
        *self.state.is_obsolete.write() = Arc::new(is_obsolete);
    }

    /// While set, this node copies an upload only if a majority cannot do without it, because a
    /// snapshot or older payloads need its link. Setting it ends the copies in progress.
    pub fn set_catching_up(&self, is_catching_up: bool) {
        let update =
            |current: &mut bool| std::mem::replace(current, is_catching_up) != is_catching_up;
        self.state.is_catching_up.send_if_modified(update);
    }

    /// Sets the sizes of the payloads that no local checkpoint includes. New payloads leave the
    /// space that the next checkpoint needs for these, and for those that are stored after this call.
    pub fn set_uncheckpointed_payloads(&self, sizes_bytes: impl Iterator<Item = u64>) {
        let checkpoint_bytes = sizes_bytes.map(estimate_checkpoint_bytes).sum();
        self.state.files.checkpoint_bytes.store(checkpoint_bytes, Ordering::Relaxed);
    }

    /// Returns verified content. A missing or corrupt copy is first fetched, trying each peer once.
    pub async fn read_payload(&self, payload: PayloadRef) -> Result<VerifiedPayload, PayloadError> {
        let files = &self.state.files;
        if let Some(content) = files.read_verified(payload).await {
            return Ok(content);
        }
        // The holder of the lock may be storing this payload.
        let lock = files.lock_file(payload.id).await;
        if let Some(content) = files.read_verified(payload).await {
            return Ok(content);
        }
        confirm_or_fetch(self, lock, payload).await?;
        files.read_verified(payload).await.ok_or(PayloadError::Unavailable)
    }

    /// Fetches `payload` unless this node holds it durably. Does no I/O if it is known to.
    pub async fn repair_payload(&self, payload: PayloadRef) -> Result<(), PayloadError> {
        let is_durable = || self.state.files.get_durable_hash(payload.id) == Some(payload.hash);
        if is_durable() {
            return Ok(());
        }
        let lock = self.state.files.lock_file(payload.id).await;
        if is_durable() { Ok(()) } else { confirm_or_fetch(self, lock, payload).await }
    }

    /// Verifies the copy on disk, and fetches the payload if that is missing or corrupt.
    pub async fn scrub_payload(&self, payload: PayloadRef) -> Result<(), PayloadError> {
        confirm_or_fetch(self, self.state.files.lock_file(payload.id).await, payload).await
    }

    /// Durably stores `content` as `id` on this node only, to restore a backup.
    pub async fn import_payload(
        &self,
        id: PayloadId,
        content: VerifiedPayload,
    ) -> Result<(), PayloadError> {
        let lock = self.state.files.lock_file(id).await;
        lock.delete_file().await?;
        lock.write_file(content, Reserve::default()).await
    }

    /// Whether this node holds `id` durably. A file from before a restart counts only once
    /// [`Self::repair_payload`] has checked it, because a crash may have interrupted its write.
    pub fn contains_payload(&self, id: PayloadId) -> bool {
        self.state.files.get_durable_hash(id).is_some()
    }

    /// Whether reading `id` will probably need no peer. Its write may still be in progress.
    pub fn has_local_copy(&self, id: PayloadId) -> bool {
        let files = &self.state.files;
        let is_pending = files.pending_writes.lock().contains_key(&id);
        is_pending || files.contains_file(id)
    }

    /// Returns the id and the size in bytes of each local payload, in id order.
    pub fn list_payloads(&self) -> Vec<(PayloadId, u64)> {
        self.state.files.list_files()
    }

    /// Lets a later upload overwrite the file of `id` once that is deleted. For applied payloads,
    /// whose kind recurs; the space of an orphan is freed at once.
    pub fn mark_reusable(&self, id: PayloadId) {
        self.state.files.mark_reusable(id);
    }

    /// Deletes local payloads. Absent ids are skipped. A power loss may undo a deletion. A reusable
    /// file is left for a later call while its staged copy links it, which lasts a few seconds.
    pub async fn delete_payloads(&self, ids: Vec<PayloadId>) -> Result<(), PayloadError> {
        let deletions = stream::iter(ids).map(|id| self.delete_payload(id));
        deletions.buffer_unordered(CONCURRENT_DELETIONS).try_collect().await
    }

    /// Returns the ids to delete first: those in the journal, whose slots keep later payloads out of
    /// files, and the `max_file_count` largest files. Also returns whether files are left.
    pub fn select_deletions(
        &self,
        ids: Vec<PayloadId>,
        max_file_count: usize,
    ) -> (Vec<PayloadId>, bool) {
        let (mut selected_ids, mut files) = (Vec::new(), Vec::new());
        for id in ids {
            match self.state.files.entries.lock().get(&id) {
                Some(entry) => files.push((Reverse(entry.size_bytes), id)),
                None => selected_ids.push(id),
            }
        }
        let has_remainder = files.len() > max_file_count;
        if has_remainder {
            files.select_nth_unstable(max_file_count);
            files.truncate(max_file_count);
        }
        files.sort_unstable();
        selected_ids.extend(files.into_iter().map(|(_, id)| id));
        (selected_ids, has_remainder)
    }

    async fn delete_payload(&self, id: PayloadId) -> Result<(), PayloadError> {
        let is_staged = |file_use| {
            let uploads = self.state.uploads.lock();
            uploads.values().any(|upload| Arc::ptr_eq(&upload.file.file_use, &file_use))
        };
        let files = &self.state.files;
        if !files.contains_file(id) || files.get_reusable_file(id).is_some_and(is_staged) {
            return Ok(());
        }
        files.lock_file(id).await.delete_file().await
    }

    pub fn get_usage(&self) -> PayloadUsage {
        let (payload_count, payload_bytes) = self.state.files.measure_files();
        let uploads = self.state.uploads.lock();
        PayloadUsage {
            payload_count,
            payload_bytes,
            sent_bytes: self.state.sent_bytes.load(Ordering::Relaxed),
            staged_bytes: uploads.values().map(|upload| upload.file.get_written_bytes()).sum(),
        }
    }

    fn get_members(&self) -> Arc<Members> {
        self.state.members.read().clone()
    }

    fn check_not_obsolete(&self, id: PayloadId) -> Result<(), PayloadError> {
        let is_obsolete = self.state.is_obsolete.read().clone();
        if is_obsolete(id) { Err(PayloadError::Obsolete(id)) } else { Ok(()) }
    }
}

fn compute_hash(content: &[u8]) -> Digest {
    Digest(blake3::hash(content).into())
}
