//! A member's side of an upload: it copies the chunks and relays them to the next member.
//!
//! It asks the origin where to read each chunk (see [`Tracker`]). A chunk that no relay delivers
//! promptly is read from the origin.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

use crate::local::staging::{StagedFile, StagedWriter};
use crate::messages::call_peer;
use crate::messages::{
    AnnounceUpload, ChunkLocation, ChunkSource, LocateChunk, ReadChunk, RelayChunk, ReportUpload,
    UploadId,
};
use crate::tracker::{Tracker, WINDOW_CHUNK_COUNT};
use crate::{PayloadError, PayloadStore};

const MAX_WINDOW_CHUNK_COUNT: usize = 64;
/// A chunk takes two round trips, so 256 KiB for each millisecond of one is about 130 MB/s.
const ROUND_TRIP_PER_CHUNK: Duration = Duration::from_millis(1);
/// A non-voter locates this many chunks at once, or the origin would answer more requests for
/// locations than it can send chunks.
const NON_VOTER_RUN_CHUNK_COUNT: u32 = 8;
const MIN_RELAY_TIMEOUT: Duration = Duration::from_millis(200);
/// A relay may take this many times as long as the last successful read.
const RELAY_TIMEOUT_FACTOR: u32 = 3;
/// For this long after it was slow, a member joins uploads at the end of their chain.
const SLOW_MEMBER_DURATION: Duration = Duration::from_secs(30);

pub(crate) struct StagedUpload {
    pub file: Arc<StagedFile>,
    /// `None` except on the origin. It is marked as changed whenever a member joins.
    tracker: Option<watch::Sender<Tracker>>,
    /// When a member last asked the origin for a chunk.
    pub last_read_at: Mutex<Instant>,
    /// Received chunks that wait for earlier ones to be appended, by offset. Relaying only from the
    /// file would move one chunk at a time whenever the members' order differs between chunks.
    unwritten_chunks: watch::Sender<BTreeMap<u64, Bytes>>,
}

impl StagedUpload {
    pub fn new(writer: &StagedWriter, tracker: Option<watch::Sender<Tracker>>) -> Arc<Self> {
        Arc::new(Self {
            file: writer.file.clone(),
            tracker,
            last_read_at: Instant::now().into(),
            unwritten_chunks: Default::default(),
        })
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

pub(crate) fn get_upload(
    store: &PayloadStore,
    id: UploadId,
) -> Result<Arc<StagedUpload>, PayloadError> {
    store.state.uploads.lock().get(&id).cloned().ok_or(PayloadError::Unavailable)
}

/// Returns the local copy of an upload, and starts copying if there is none.
pub(crate) fn join_upload(store: &PayloadStore, announcement: AnnounceUpload) -> Arc<StagedFile> {
    let mut uploads = store.state.uploads.lock();
    let upload = uploads.entry(announcement.upload_id).or_insert_with(|| {
        let writer = StagedWriter::new(
            store.state.files.clone(),
            announcement.expected_bytes,
            store.state.files.get_upload_reserve(announcement.may_use_reserve),
        );
        let upload = StagedUpload::new(&writer, None);
        store.notify_subscriber(&announcement, &upload);
        let members = store.get_members();
        let copy = Arc::new(UploadCopy {
            store: store.clone(),
            upload: upload.clone(),
            announcement,
            is_voter: members.local_id.is_some_and(|id| members.voter_ids.contains(&id)),
            locations: Mutex::default(),
            last_read_time: Mutex::default(),
            window: Window::default(),
        });
        tokio::spawn(async move {
            let Err(error) = copy.copy_and_hold(writer).await;
            tracing::debug!(%error, "releasing a staged upload");
            copy.store.state.uploads.lock().remove(&copy.announcement.upload_id);
        });
        upload
    });
    upload.file.clone()
}

pub(crate) async fn handle_announce(
    store: &PayloadStore,
    request: AnnounceUpload,
) -> Result<(), PayloadError> {
    if !*store.state.is_catching_up.borrow() {
        join_upload(store, request);
    }
    Ok(())
}

pub(crate) async fn handle_read(
    store: &PayloadStore,
    request: impl Into<ReadChunk>,
) -> Result<Bytes, PayloadError> {
    let ReadChunk { source, offset, length } = request.into();
    store.state.sent_bytes.fetch_add(length.into(), Ordering::Relaxed);
    match source {
        ChunkSource::Upload(id) => get_upload(store, id)?.read_chunk(offset, length).await,
        ChunkSource::Payload(id) => Ok(store.state.files.read_range(id, offset, length).await?),
    }
}

struct UploadCopy {
    store: PayloadStore,
    upload: Arc<StagedUpload>,
    announcement: AnnounceUpload,
    is_voter: bool,
    /// By the offset of a run, for the runs in the window.
    locations: Mutex<BTreeMap<u64, Arc<OnceCell<ChunkLocation>>>>,
    last_read_time: Mutex<Duration>,
    window: Window,
}

impl UploadCopy {
    /// Ends when the origin has released the upload or is unreachable.
    async fn copy_and_hold(
        self: &Arc<Self>,
        writer: StagedWriter,
    ) -> Result<std::convert::Infallible, PayloadError> {
        let AnnounceUpload { upload_id, origin_address, chunk_bytes, .. } = &self.announcement;
        let mut catch_up = self.store.state.is_catching_up.subscribe();
        let catch_up_start =
            async { while catch_up.changed().await.is_ok() && !*catch_up.borrow() {} };
        let download = download_file(writer, *chunk_bytes, &self.window, |offset| {
            let copy = self.clone();
            async move {
                let chunk = copy.fetch_chunk(offset).await?;
                copy.upload.publish_chunk(offset, chunk.clone());
                Ok(chunk)
            }
        });
        tokio::select! {
            biased;
            result = download => result?,
            () = catch_up_start => return Err(PayloadError::Transfer("the member is catching up".into())),
        }
        let config = &self.store.state.config;
        let report = ReportUpload { upload_id: *upload_id };
        loop {
            call_peer(&self.store, origin_address, &report, config.call_timeout).await?;
            tokio::time::sleep(config.get_poll_interval()).await;
        }
    }

    /// Returns the location of the `chunk_count` chunks at `offset`, once the client has sent them.
    async fn locate_run(
        &self,
        offset: u64,
        chunk_count: u32,
        is_retry: bool,
    ) -> Result<ChunkLocation, PayloadError> {
        let AnnounceUpload { upload_id, origin_address, .. } = &self.announcement;
        let (relay_address, is_voter) =
            (self.store.get_members().local_address.clone(), self.is_voter);
        let request = LocateChunk {
            upload_id: *upload_id,
            offset,
            chunk_count,
            relay_address,
            is_voter,
            is_retry,
            was_slow: Instant::now() < *self.store.state.slow_until.lock(),
            received_bytes: self.upload.file.get_written_bytes(),
        };
        loop {
            let (started_at, timeout) = (Instant::now(), self.store.state.config.call_timeout);
            if let Some(location) =
                call_peer(&self.store, origin_address, &request, timeout).await?
            {
                self.window.record_location(started_at.elapsed(), chunk_count);
                if location.is_slow {
                    *self.store.state.slow_until.lock() = Instant::now() + SLOW_MEMBER_DURATION;
                }
                return Ok(location);
            }
        }
    }

    async fn locate_chunk(&self, offset: u64) -> Result<ChunkLocation, PayloadError> {
        let chunk_bytes = self.announcement.chunk_bytes;
        // A short upload does not wait for a whole run.
        let is_first_run = offset < u64::from(chunk_bytes * NON_VOTER_RUN_CHUNK_COUNT);
        let chunk_count = if self.is_voter || is_first_run { 1 } else { NON_VOTER_RUN_CHUNK_COUNT };
        let run_bytes = u64::from(chunk_bytes * chunk_count);
        let run_offset = offset - offset % run_bytes;
        let run = {
            let mut locations = self.locations.lock();
            let written_bytes = self.upload.file.get_written_bytes();
            locations.retain(|start, _| start + run_bytes > written_bytes);
            locations.entry(run_offset).or_default().clone()
        };
        let run = run.get_or_try_init(|| self.locate_run(run_offset, chunk_count, false)).await?;
        let length = run.length.saturating_sub((offset - run_offset) as u32).min(chunk_bytes);
        Ok(ChunkLocation { length, ..run.clone() })
    }

    async fn fetch_chunk(&self, offset: u64) -> Result<Bytes, PayloadError> {
        let location = self.locate_chunk(offset).await?;
        if location.length == 0 {
            return Ok(Bytes::new());
        }
        let source = ChunkSource::Upload(self.announcement.upload_id);
        let read = ReadChunk { source, offset, length: location.length };
        let mut chunk = self.read_from_relay(&location, &read).await;
        // The non-voters are too many for the origin, so they first try another member.
        if chunk.is_none() && location.relay_address.is_some() && !self.is_voter {
            chunk = self.read_from_relay(&self.locate_run(offset, 1, true).await?, &read).await;
        }
        if let Some(chunk) = chunk {
            return Ok(chunk);
        }
        let (started_at, timeout) = (Instant::now(), self.store.state.config.get_chunk_timeout());
        let chunk =
            call_peer(&self.store, &self.announcement.origin_address, &read, timeout).await?;
        *self.last_read_time.lock() = started_at.elapsed();
        Ok(chunk)
    }

    async fn read_from_relay(&self, location: &ChunkLocation, read: &ReadChunk) -> Option<Bytes> {
        let timeout = MIN_RELAY_TIMEOUT + *self.last_read_time.lock() * RELAY_TIMEOUT_FACTOR;
        // A member outwaits its relay, which may have to find another relay itself.
        let timeout = timeout + timeout * (location.depth + u32::from(!self.is_voter)) / 4;
        let timeout = timeout.min(self.store.state.config.get_chunk_timeout());
        let (endpoint, address) = (&self.store.state.endpoint, location.relay_address.as_ref()?);
        let started_at = Instant::now();
        let response = match self.is_voter {
            true => endpoint.call(address, read, timeout).await,
            false => endpoint.call(address, &RelayChunk(*read), timeout).await,
        };
        let chunk = response.ok()?.ok()?;
        *self.last_read_time.lock() = started_at.elapsed();
        Some(chunk)
    }
}

/// The count of chunks that a transfer has in flight. It grows with the time that a chunk is in
/// flight apart from its transmission: with the round trip, and with the length of a run.
#[derive(Default)]
pub(crate) struct Window {
    /// The shortest round trip, and the chunks that the last location adds to the window.
    path: Mutex<Option<(Duration, u32)>>,
}

impl Window {
    fn record_location(&self, round_trip: Duration, run_chunk_count: u32) {
        // The first chunk of a run waits for its last.
        let extra_count = 2 * (run_chunk_count - 1);
        let mut path = self.path.lock();
        *path =
            Some((path.map_or(round_trip, |(shortest, _)| shortest.min(round_trip)), extra_count));
    }

    fn get_chunk_count(&self) -> usize {
        let (round_trip, extra_count) = self.path.lock().unwrap_or_default();
        let distance_count = round_trip.as_micros() / ROUND_TRIP_PER_CHUNK.as_micros();
        MAX_WINDOW_CHUNK_COUNT
            .min((distance_count as usize).max(WINDOW_CHUNK_COUNT) + extra_count as usize)
    }
}

/// Fills `writer` with the results of `read_chunk(offset)`, up to the first short chunk.
pub(crate) async fn download_file<F>(
    mut writer: StagedWriter,
    chunk_bytes: u32,
    window: &Window,
    read_chunk: impl Fn(u64) -> F,
) -> Result<(), PayloadError>
where
    F: Future<Output = Result<Bytes, PayloadError>> + Send + 'static,
{
    // Each read is a task, so that it advances during an append. Dropping its handle cancels it.
    let mut reads = FuturesOrdered::new();
    let mut offset = 0;
    loop {
        while reads.len() < window.get_chunk_count() {
            let (task, handle) = read_chunk(offset).remote_handle();
            tokio::spawn(task);
            reads.push_back(handle);
            offset += u64::from(chunk_bytes);
        }
        let first = reads.next().await;
        let ready = std::iter::from_fn(|| reads.next().now_or_never()?);
        let chunks = first.into_iter().chain(ready).collect::<Result<Vec<_>, _>>()?;
        let is_last = chunks.iter().any(|chunk| chunk.len() < chunk_bytes as usize);
        writer.append_chunks(chunks).await?;
        if is_last {
            break;
        }
    }
    writer.finish_file();
    Ok(())
}
