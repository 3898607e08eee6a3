//! The origin's side of an upload: it receives the body and tells members where each chunk is.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use futures::{Stream, StreamExt, TryStreamExt};
use lockstep_runtime::Priority;
use lockstep_types::{ApiError, Digest, ErrorCode, NodeId, PayloadId, PayloadRef, VerifiedPayload};
use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout};

use crate::local::space::check_space;
use crate::local::staging::StagedWriter;
use crate::messages::call_peer;
use crate::messages::{
    AnnounceUpload, CheckSpace, ChunkLocation, LocateChunk, ReportUpload, UploadContent,
};
use crate::relay::{StagedUpload, get_upload};
use crate::tracker::Tracker;
use crate::tracker::WINDOW_CHUNK_COUNT;
use crate::{PayloadError, PayloadStore, compute_hash};

/// Bytes that wait for a larger append are written once the client has paused for this long.
const MAX_BUFFERED_PAUSE: Duration = Duration::from_millis(50);

/// How long a non-voter waits for a voter to relay a chunk, before it reads from the origin.
const FIRST_VOTER_TIMEOUT: Duration = Duration::from_millis(500);

/// Names a staged body to any node. Holds the bytes of a small body; cheap to clone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadDescriptor {
    pub size_bytes: u64,
    pub hash: Digest,
    pub(crate) content: UploadContent,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) recipient_ids: RecipientIds,
}

/// The members without a vote that are sent an upload. `None` selects all. Any other member can still
/// fetch the payload.
pub type RecipientIds = Option<BTreeSet<NodeId>>;

pub(crate) fn is_recipient(recipient_ids: &RecipientIds, id: NodeId) -> bool {
    recipient_ids.as_ref().is_none_or(|ids| ids.contains(&id))
}

impl UploadDescriptor {
    pub fn build_reference(&self, id: PayloadId) -> PayloadRef {
        PayloadRef { id, size_bytes: self.size_bytes, hash: self.hash }
    }

    /// Whether the body travels in its descriptor.
    pub fn is_inline(&self) -> bool {
        matches!(self.content, UploadContent::Inline(_))
    }

    /// Returns `None` for a body that is too large to travel in its descriptor.
    pub fn get_inline_content(&self) -> Option<VerifiedPayload> {
        let UploadContent::Inline(bytes) = &self.content else { return None };
        Some(VerifiedPayload { hash: self.hash, bytes: Arc::new(bytes.clone()) })
    }
}

/// A staged body. Dropping it deletes the staged copies, but no payload stored from them.
pub struct Upload {
    pub descriptor: UploadDescriptor,
    _release: Option<oneshot::Sender<()>>,
}

impl PayloadStore {
    /// Consumes `body` in bounded memory, and returns at its end, while members may still be
    /// copying it. An error of the stream is returned unchanged. `expected_bytes` is a hint, or 0.
    /// `may_use_reserve` is for deletions, as in [`Self::store_on_majority`]. With a `label`, each
    /// member that copies the body also passes it to [`Self::subscribe_to_uploads`].
    pub async fn stage_upload(
        &self,
        body: impl Stream<Item = Result<Bytes, ApiError>> + Send,
        expected_bytes: u64,
        may_use_reserve: bool,
        recipient_ids: RecipientIds,
        label: Option<Bytes>,
    ) -> Result<Upload, ApiError> {
        let config = &self.state.config;
        let mut body = pin!(body.fuse());
        let mut chunk =
            read_at_least(&mut body, config.max_inline_bytes + 1, Duration::MAX).await?;
        if chunk.len() <= config.max_inline_bytes {
            let (size_bytes, hash) = (chunk.len() as u64, compute_hash(&chunk));
            let content = UploadContent::Inline(chunk);
            return Ok(Upload {
                descriptor: UploadDescriptor { size_bytes, hash, content, recipient_ids },
                _release: None,
            });
        }

        let origin_address = self.get_members().local_address.clone().ok_or_else(|| {
            PayloadError::NoMajority("this node is not a member of the cluster".into())
        })?;
        let announcement = AnnounceUpload {
            upload_id: self.state.runtime.random.generate_u128(),
            origin_address,
            chunk_bytes: config.chunk_bytes as u32,
            expected_bytes,
            may_use_reserve,
            label,
        };
        let mut writer = StagedWriter::new(
            self.state.files.clone(),
            expected_bytes,
            self.state.files.get_upload_reserve(may_use_reserve),
        );
        let tracker =
            watch::Sender::new(Tracker::new(config.chunk_bytes, expected_bytes, Instant::now()));
        let upload = StagedUpload::new(&writer, Some(tracker));
        let release = self.publish_upload(&announcement, upload.clone(), &recipient_ids);
        while !chunk.is_empty() {
            // Appends grow, because each waits for a thread, which takes long on a busy node.
            let next_bytes = (2 * chunk.len()).min(self.get_window_bytes() as usize);
            let size_bytes =
                expected_bytes.max(upload.file.get_written_bytes() + chunk.len() as u64);
            let append = async {
                let append = timeout(config.get_chunk_timeout(), writer.append_chunks(vec![chunk]));
                let blocked_error =
                    |_| PayloadError::Io("a write to this node's disk has timed out".into());
                match append.await.map_err(blocked_error)? {
                    Err(PayloadError::NoSpace) => {
                        let upload_id = announcement.upload_id;
                        let request = CheckSpace { upload_id, size_bytes, may_use_reserve };
                        Err(self.build_space_error(&request).await)
                    }
                    result => Ok(result?),
                }
            };
            ((), chunk) = futures::try_join!(
                append,
                read_at_least(&mut body, next_bytes, MAX_BUFFERED_PAUSE)
            )?;
        }
        let hash = writer.finish_file();
        let size_bytes = upload.file.get_written_bytes();
        let content = UploadContent::Staged(AnnounceUpload { label: None, ..announcement });
        Ok(Upload {
            descriptor: UploadDescriptor { size_bytes, hash, content, recipient_ids },
            _release: Some(release),
        })
    }

    /// For an upload that does not fit on this node. Another node would accept it, unless the voters
    /// that are known to be full leave no majority.
    async fn build_space_error(&self, request: &CheckSpace) -> ApiError {
        let (members, call_timeout) = (self.get_members(), self.state.config.call_timeout);
        let calls = members.list_voter_peers().map(async |(_, address)| {
            let result = self.state.endpoint.call(address, request, call_timeout).await;
            matches!(result, Ok(Err(PayloadError::NoSpace)))
        });
        let is_voter = members.local_id.is_some_and(|id| members.voter_ids.contains(&id));
        let full_count =
            join_all(calls).await.into_iter().chain([is_voter]).filter(|it| *it).count();
        if 2 * full_count >= members.voter_ids.len() {
            return PayloadError::NoSpace.into();
        }
        let message = "The write was not registered, because the disk of the node that received it \
                       is full. Retry on another node.";
        ApiError::new(ErrorCode::NoQuorum, message)
    }

    pub(crate) async fn handle_space_check(&self, request: CheckSpace) -> Result<(), PayloadError> {
        let upload = get_upload(self, request.upload_id);
        let staged_bytes = upload.map_or(0, |upload| upload.file.get_written_bytes());
        let size_bytes = request.size_bytes.saturating_sub(staged_bytes);
        let (files, disk) = (self.state.files.clone(), self.state.runtime.disk.clone());
        let reserve = files.get_upload_reserve(request.may_use_reserve);
        let check = move || check_space(&*disk, &files.directory, size_bytes, reserve);
        Ok(self.state.runtime.run_blocking(Priority::Foreground, check).await?)
    }

    /// Announces `upload` and serves it until the returned sender is dropped and no member is
    /// still copying it.
    fn publish_upload(
        &self,
        announcement: &AnnounceUpload,
        upload: Arc<StagedUpload>,
        recipient_ids: &RecipientIds,
    ) -> oneshot::Sender<()> {
        let (upload_id, call_timeout) = (announcement.upload_id, self.state.config.call_timeout);
        self.state.uploads.lock().insert(upload_id, upload.clone());
        self.notify_subscriber(announcement, &upload);
        let members = self.get_members();
        let is_selected =
            |id: &NodeId| members.voter_ids.contains(id) || is_recipient(recipient_ids, *id);
        for (_, address) in members.peer_addresses.iter().filter(|(id, _)| is_selected(id)) {
            let (store, address, request) = (self.clone(), address.clone(), announcement.clone());
            // A member that misses this message starts copying when it is asked to store.
            tokio::spawn(async move { call_peer(&store, &address, &request, call_timeout).await });
        }
        let (release, released) = oneshot::channel();
        let store = self.clone();
        tokio::spawn(async move {
            let _ = released.await;
            loop {
                tokio::time::sleep(call_timeout).await;
                if upload.last_read_at.lock().elapsed() >= call_timeout {
                    break;
                }
            }
            store.state.uploads.lock().remove(&upload_id);
        });
        release
    }

    pub(crate) async fn handle_locate(
        &self,
        request: LocateChunk,
    ) -> Result<Option<ChunkLocation>, PayloadError> {
        let config = &self.state.config;
        let upload = get_upload(self, request.upload_id)?;
        let tracker = upload.get_tracker()?;
        tracker.send_if_modified(|tracker| {
            tracker.record_progress(&request, upload.file.get_written_bytes(), Instant::now())
        });
        let chunk_bytes = config.chunk_bytes as u32;
        let range = upload
            .file
            .wait_for_range(request.offset, chunk_bytes.saturating_mul(request.chunk_count));
        let Ok(length) = timeout(config.get_poll_interval(), range).await else { return Ok(None) };
        let mut location = ChunkLocation { length: length?, ..ChunkLocation::default() };
        if location.length == 0 {
            return Ok(Some(location));
        }
        if !request.is_voter && self.get_members().list_voter_peers().next().is_some() {
            drop(
                timeout(FIRST_VOTER_TIMEOUT, tracker.subscribe().wait_for(Tracker::has_voter))
                    .await,
            );
        }
        tracker.send_if_modified(|tracker| {
            location = tracker.locate_run(&request, location.length);
            false
        });
        *upload.last_read_at.lock() = Instant::now();
        Ok(Some(location))
    }

    pub(crate) async fn handle_report(&self, request: ReportUpload) -> Result<(), PayloadError> {
        get_upload(self, request.upload_id)?.get_tracker().map(drop)
    }

    fn get_window_bytes(&self) -> u64 {
        (self.state.config.chunk_bytes * WINDOW_CHUNK_COUNT) as u64
    }
}

/// Returns fewer than `min_bytes` only at the end of `body`, or after it has yielded some bytes and
/// then none for `max_pause`.
async fn read_at_least(
    body: &mut (impl Stream<Item = Result<Bytes, ApiError>> + Unpin),
    min_bytes: usize,
    max_pause: Duration,
) -> Result<Bytes, ApiError> {
    let mut buffer = BytesMut::new();
    while buffer.len() < min_bytes {
        let pause = if buffer.is_empty() { Duration::MAX } else { max_pause };
        let Some(bytes) = timeout(pause, body.try_next()).await.unwrap_or(Ok(None))? else { break };
        if buffer.is_empty() && bytes.len() >= min_bytes {
            return Ok(bytes);
        }
        buffer.extend_from_slice(&bytes);
    }
    Ok(buffer.freeze())
}
