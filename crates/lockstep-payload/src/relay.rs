//! A member's side of an upload: it copies the chunks and relays them to the next member.
//!
//! A node's link carries about one copy at the client's rate, so the origin cannot send to every
//! member itself. Instead each member asks the origin where to read each chunk, and is directed to
//! the member that asked for it last. The members thus form a chain in which every node sends each
//! chunk at most once. A slow member asks late and so is last in the chain, and a dead member does
//! not ask. A chunk that a relay does not deliver promptly is read from the origin.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::messages::{
    AnnounceUpload, ChunkSource, LocateChunk, ReadChunk, ReportUpload, UploadId,
};
use crate::staging::{StagedFile, StagedWriter};
use crate::{PayloadError, PayloadStore};

/// The chunks that one transfer has in flight. A larger window would only lengthen the queue that
/// Raft messages share with it on the link.
pub(crate) const WINDOW_CHUNK_COUNT: usize = 6;
const MIN_RELAY_TIMEOUT: Duration = Duration::from_millis(200);
/// A relay may take this many times as long as the last read from the origin.
const RELAY_TIMEOUT_FACTOR: u32 = 3;

pub(crate) struct StagedUpload {
    pub file: Arc<StagedFile>,
    /// `None` except on the origin. It is marked as changed whenever a member makes progress.
    tracker: Option<watch::Sender<Tracker>>,
    /// Received chunks that wait for earlier ones to be appended, by offset. Relaying only from the
    /// file would move one chunk at a time whenever the members' order differs between chunks.
    unwritten_chunks: watch::Sender<BTreeMap<u64, Bytes>>,
}

#[derive(Default)]
pub(crate) struct Tracker {
    /// The address of the member that last asked for the chunk at each offset.
    pub last_readers: BTreeMap<u64, String>,
}

impl StagedUpload {
    pub fn new(writer: &StagedWriter, tracker: Option<watch::Sender<Tracker>>) -> Arc<Self> {
        Arc::new(Self { file: writer.file.clone(), tracker, unwritten_chunks: Default::default() })
    }

    fn publish_chunk(&self, offset: u64, chunk: Bytes) {
        self.unwritten_chunks.send_modify(|chunks| {
            *chunks = chunks.split_off(&self.file.get_written_bytes());
            chunks.insert(offset, chunk);
        });
    }

    async fn read_chunk(&self, offset: u64, length: u32) -> Result<Bytes, PayloadError> {
        let mut chunks = self.unwritten_chunks.subscribe();
        tokio::select! {
            biased;
            Ok(chunks) = chunks.wait_for(|chunks| chunks.contains_key(&offset)) => {
                Ok(chunks[&offset].clone())
            }
            result = self.file.read_range(offset, length) => result,
        }
    }

    /// Fails on a restarted origin, which may have joined its own upload as a member.
    pub fn get_tracker(&self) -> Result<&watch::Sender<Tracker>, PayloadError> {
        self.tracker.as_ref().ok_or(PayloadError::Unavailable)
    }
}

impl PayloadStore {
    pub(crate) fn create_staged_writer(&self, reserve_bytes: u64) -> StagedWriter {
        let path = self.shared.files.generate_staging_path();
        StagedWriter::new(self.shared.runtime.clone(), path, reserve_bytes)
    }

    pub(crate) fn get_upload(&self, id: UploadId) -> Result<Arc<StagedUpload>, PayloadError> {
        self.shared.uploads.lock().get(&id).cloned().ok_or(PayloadError::Unavailable)
    }

    /// Returns the local copy of an upload, and starts copying if there is none.
    pub(crate) fn join_upload(&self, announcement: AnnounceUpload) -> Arc<StagedFile> {
        let mut uploads = self.shared.uploads.lock();
        let upload = uploads.entry(announcement.upload_id).or_insert_with(|| {
            let writer = self.create_staged_writer(self.shared.config.disk_reserve_bytes);
            let upload = StagedUpload::new(&writer, None);
            let origin_read_time = Mutex::default();
            let copy = Arc::new(UploadCopy {
                store: self.clone(),
                upload: upload.clone(),
                announcement,
                origin_read_time,
            });
            tokio::spawn(async move {
                let Err(error) = copy.copy_and_hold(writer).await;
                tracing::debug!(%error, "releasing a staged upload");
                copy.store.shared.uploads.lock().remove(&copy.announcement.upload_id);
            });
            upload
        });
        upload.file.clone()
    }

    pub(crate) async fn handle_announce(
        &self,
        request: AnnounceUpload,
    ) -> Result<(), PayloadError> {
        if self.shared.are_announcements_ignored.load(Ordering::Relaxed) {
            return Ok(());
        }
        self.join_upload(request);
        Ok(())
    }

    pub(crate) async fn handle_read(&self, request: ReadChunk) -> Result<Bytes, PayloadError> {
        let ReadChunk { source, offset, length } = request;
        match source {
            ChunkSource::Upload(id) => self.get_upload(id)?.read_chunk(offset, length).await,
            ChunkSource::Payload(id) => {
                Ok(self.shared.files.read_range(id, offset, length).await?)
            }
        }
    }
}

struct UploadCopy {
    store: PayloadStore,
    upload: Arc<StagedUpload>,
    announcement: AnnounceUpload,
    origin_read_time: Mutex<Duration>,
}

impl UploadCopy {
    /// Ends when the origin has released the upload or is unreachable.
    async fn copy_and_hold(
        self: &Arc<Self>,
        writer: StagedWriter,
    ) -> Result<std::convert::Infallible, PayloadError> {
        let AnnounceUpload { upload_id, origin_address, chunk_bytes } = &self.announcement;
        download_file(writer, *chunk_bytes, |offset| {
            let copy = self.clone();
            async move {
                let chunk = copy.fetch_chunk(offset).await?;
                copy.upload.publish_chunk(offset, chunk.clone());
                Ok(chunk)
            }
        })
        .await?;
        let config = &self.store.shared.config;
        let report = ReportUpload { upload_id: *upload_id };
        loop {
            self.store.call_peer(origin_address, &report, config.call_timeout).await?;
            tokio::time::sleep(config.get_poll_interval()).await;
        }
    }

    async fn fetch_chunk(&self, offset: u64) -> Result<Bytes, PayloadError> {
        let (store, config) = (&self.store, &self.store.shared.config);
        let (upload_id, origin) = (self.announcement.upload_id, &self.announcement.origin_address);
        let relay_address = store.get_members().local_address.clone();
        let locate = LocateChunk { upload_id, offset, relay_address };
        let location = loop {
            if let Some(location) = store.call_peer(origin, &locate, config.call_timeout).await? {
                break location;
            }
        };
        if location.length == 0 {
            return Ok(Bytes::new());
        }
        let source = ChunkSource::Upload(upload_id);
        let read = ReadChunk { source, offset, length: location.length };
        if let Some(relay) = &location.relay_address {
            let timeout = MIN_RELAY_TIMEOUT + *self.origin_read_time.lock() * RELAY_TIMEOUT_FACTOR;
            let timeout = timeout.min(config.get_chunk_timeout());
            if let Ok(Ok(chunk)) = store.shared.endpoint.call(relay, &read, timeout).await {
                return Ok(chunk);
            }
        }
        let started_at = Instant::now();
        let chunk = store.call_peer(origin, &read, config.get_chunk_timeout()).await?;
        *self.origin_read_time.lock() = started_at.elapsed();
        Ok(chunk)
    }
}

/// Fills `writer` with the results of `read_chunk(offset)`, up to the first short chunk.
pub(crate) async fn download_file<F>(
    mut writer: StagedWriter,
    chunk_bytes: u32,
    read_chunk: impl Fn(u64) -> F,
) -> Result<(), PayloadError>
where
    F: Future<Output = Result<Bytes, PayloadError>> + Send + 'static,
{
    // Each read is a task, so that it advances during an append. Dropping its handle cancels it.
    let reads = futures::stream::iter((0..).step_by(chunk_bytes as usize)).map(|offset| {
        let (task, handle) = read_chunk(offset).remote_handle();
        tokio::spawn(task);
        handle
    });
    let mut groups = pin!(reads.buffered(WINDOW_CHUNK_COUNT).ready_chunks(WINDOW_CHUNK_COUNT));
    while let Some(results) = groups.next().await {
        let chunks = results.into_iter().collect::<Result<Vec<_>, _>>()?;
        let is_last = chunks.iter().any(|chunk| chunk.len() < chunk_bytes as usize);
        writer.append_chunks(chunks).await?;
        if is_last {
            break;
        }
    }
    writer.finish_file();
    Ok(())
}
