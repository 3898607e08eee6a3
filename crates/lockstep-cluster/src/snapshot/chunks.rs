//! Reads the chunks of a snapshot's files, in sizes that adapt to the link.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::server::{MAX_CHUNK_BYTES, ReadChunk};
use crate::replica::ReplicaContext;

/// Limits the requests in flight for the whole transfer, and the chunks buffered for one file.
pub(super) const CONCURRENT_CHUNKS: usize = 12;
const MIN_CHUNK_BYTES: u64 = 16 << 10;
/// Chunk sizes adapt toward this duration, so that `CALL_TIMEOUT` suits any link speed and other
/// traffic on a slow link queues for a bounded time.
const TARGET_CHUNK_DURATION: Duration = Duration::from_millis(200);
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// State that the chunk requests of one round share.
pub(super) struct ChunkReader {
    context: Arc<ReplicaContext>,
    permits: Semaphore,
    chunk_bytes: AtomicU64,
}

impl ChunkReader {
    pub fn new(context: Arc<ReplicaContext>) -> Arc<Self> {
        let permits = Semaphore::new(CONCURRENT_CHUNKS);
        Arc::new(Self { context, permits, chunk_bytes: MIN_CHUNK_BYTES.into() })
    }

    /// Returns the length of the chunk at `offset`, before the end of its file limits it.
    pub fn get_chunk_length(&self, offset: u64) -> u64 {
        // Appends that are aligned to 2 MiB get huge pages in the page cache.
        let chunk_bytes = self.chunk_bytes.load(Relaxed).next_power_of_two();
        chunk_bytes - offset % chunk_bytes
    }

    pub async fn read_chunk(
        self: Arc<Self>,
        address: String,
        request: ReadChunk,
    ) -> Result<Bytes, String> {
        let _permit = self.permits.acquire().await;
        let started_at = Instant::now();
        // A new connection can time out behind the chunks that saturate the link.
        let response = self.context.call_with_reconnection(&address, &request, CALL_TIMEOUT).await;
        let bytes = response.map_err(|error| error.to_string())??;
        if bytes.len() as u64 != request.length {
            return Err(format!("received {} bytes, expected {}", bytes.len(), request.length));
        }
        if started_at.elapsed() < TARGET_CHUNK_DURATION {
            self.chunk_bytes.fetch_max(MAX_CHUNK_BYTES.min(request.length * 2), Relaxed);
        } else if started_at.elapsed() > TARGET_CHUNK_DURATION * 3 {
            self.chunk_bytes.fetch_min(MIN_CHUNK_BYTES.max(request.length / 2), Relaxed);
        }
        Ok(bytes)
    }
}
