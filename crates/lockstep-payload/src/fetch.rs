//! Verified reads, and the repair of missing or corrupt copies from peers.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_types::{PayloadId, PayloadRef, VerifiedPayload};

use crate::file_lock::FileLock;
use crate::messages::{ChunkSource, ProbePayload, ReadChunk};
use crate::relay::{Window, download_file};
use crate::staging::StagedWriter;
use crate::{PayloadError, PayloadStore, compute_hash};

/// A probe reads this fraction of a chunk from every peer, which is all of a typical payload.
const PROBE_DIVISOR: usize = 16;

impl PayloadStore {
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
        self.confirm_or_fetch(lock, payload).await?;
        files.read_verified(payload).await.ok_or(PayloadError::Unavailable)
    }

    /// Fetches `payload` unless this node holds it durably. Does no I/O if it is known to.
    pub async fn repair_payload(&self, payload: PayloadRef) -> Result<(), PayloadError> {
        let is_durable = || self.state.files.get_durable_hash(payload.id) == Some(payload.hash);
        if is_durable() {
            return Ok(());
        }
        let lock = self.state.files.lock_file(payload.id).await;
        if is_durable() { Ok(()) } else { self.confirm_or_fetch(lock, payload).await }
    }

    /// Verifies the copy on disk, and fetches the payload if that is missing or corrupt.
    pub async fn scrub_payload(&self, payload: PayloadRef) -> Result<(), PayloadError> {
        self.confirm_or_fetch(self.state.files.lock_file(payload.id).await, payload).await
    }

    /// Durably stores `content` as `id` on this node only, to restore a backup.
    pub async fn import_payload(
        &self,
        id: PayloadId,
        content: VerifiedPayload,
    ) -> Result<(), PayloadError> {
        let lock = self.state.files.lock_file(id).await;
        lock.delete_file().await?;
        lock.write_file(content, 0).await
    }

    pub(crate) async fn handle_probe(&self, request: ProbePayload) -> Result<Bytes, PayloadError> {
        self.handle_read(request.0).await
    }

    /// Runs in its own task, so that a caller's timeout does not discard a partial download.
    async fn confirm_or_fetch(
        &self,
        lock: Arc<FileLock>,
        payload: PayloadRef,
    ) -> Result<(), PayloadError> {
        let store = self.clone();
        let task = tokio::spawn(async move {
            if lock.confirm_file(payload).await? {
                return Ok(());
            }
            if store.state.files.contains_file(payload.id) {
                tracing::warn!(id = %payload.id, "payload is corrupt; fetching it from a peer");
                lock.delete_file().await?;
            }
            store.fetch_payload(&lock, payload).await
        });
        task.await.map_err(|error| PayloadError::Io(error.to_string()))?
    }

    /// Probes the voters, then the other peers, and downloads from the holders in the order of their responses.
    async fn fetch_payload(
        &self,
        lock: &Arc<FileLock>,
        payload: PayloadRef,
    ) -> Result<(), PayloadError> {
        self.check_not_obsolete(payload.id)?;
        let config = &self.state.config;
        let length = payload.size_bytes.min((config.chunk_bytes / PROBE_DIVISOR) as u64) as u32;
        let source = ChunkSource::Payload(payload.id);
        let probe = &ProbePayload(ReadChunk { source, offset: 0, length });
        let members = self.get_members();
        let mut probes = FuturesUnordered::new();
        for (id, address) in &members.peer_addresses {
            // Otherwise each of a hundred replicas would probe all the others.
            let delay = if members.voter_ids.contains(id) {
                None
            } else {
                Some(config.get_poll_interval())
            };
            probes.push(async move {
                if let Some(delay) = delay {
                    tokio::time::sleep(delay).await;
                }
                (address, self.call_peer(address, probe, config.call_timeout).await)
            });
        }
        while let Some((address, response)) = probes.next().await {
            let Ok(prefix) = response else { continue };
            match self.download_payload(lock, payload, address, prefix).await {
                Err(error) if error != PayloadError::NoSpace => {
                    tracing::warn!(id = %payload.id, %address, %error, "cannot fetch a payload");
                }
                result => return result,
            }
        }
        Err(PayloadError::Unavailable)
    }

    async fn download_payload(
        &self,
        lock: &Arc<FileLock>,
        payload: PayloadRef,
        address: &str,
        prefix: Bytes,
    ) -> Result<(), PayloadError> {
        let config = &self.state.config;
        let reserve_bytes = config.disk_reserve_bytes / 2;
        if compute_hash(&prefix) == payload.hash {
            let content = VerifiedPayload { hash: payload.hash, bytes: Arc::new(prefix) };
            return lock.write_file(content, reserve_bytes).await;
        }
        let writer = StagedWriter::new(self.state.files.clone(), payload.size_bytes, reserve_bytes);
        let file = writer.file.clone();
        let (chunk_bytes, timeout) = (config.chunk_bytes as u32, config.get_chunk_timeout());
        download_file(writer, chunk_bytes, &Window::default(), |offset| {
            let (store, address) = (self.clone(), address.to_owned());
            let length = payload.size_bytes.saturating_sub(offset).min(chunk_bytes.into()) as u32;
            let read = ReadChunk { source: ChunkSource::Payload(payload.id), offset, length };
            async move {
                if length == 0 {
                    return Ok(Bytes::new());
                }
                store.call_peer(&address, &read, timeout).await
            }
        })
        .await?;
        file.wait_until_durable(payload).await?;
        lock.link_file(file, payload).await
    }
}
