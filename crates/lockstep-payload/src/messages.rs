//! The peer messages of the file service. Every request is idempotent.

use std::time::Duration;

use bytes::Bytes;
use lockstep_runtime::Request;
use lockstep_types::{NodeId, PayloadId, PayloadRef};
use serde::{Deserialize, Serialize};

use crate::{PayloadError, PayloadStore};

const MAX_CALL_ATTEMPTS: u32 = 3;

/// The random identity of a staged upload.
pub(crate) type UploadId = u128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum UploadContent {
    Inline(Bytes),
    Staged(AnnounceUpload),
    /// Only in a [`StorePayload`]: the [`GroupRecord`]s of several small
    /// payloads in postcard, so that the leader encodes them once for all members.
    Group(Bytes),
}

pub(crate) type GroupRecord<'a> = (PayloadRef, &'a [u8]);

/// Tells a member to start copying an upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AnnounceUpload {
    pub upload_id: UploadId,
    pub origin_address: String,
    pub chunk_bytes: u32,
    /// 0 if unknown.
    pub expected_bytes: u64,
    #[serde(default)]
    pub may_use_reserve: bool,
    /// Only in the first announcement. See [`crate::IncomingUpload`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<Bytes>,
}

/// Asks the origin which node to read a run of chunks from. The response is `None` if the client has
/// not sent all of them yet.
#[derive(Serialize, Deserialize)]
pub(crate) struct LocateChunk {
    pub upload_id: UploadId,
    pub offset: u64,
    pub chunk_count: u32,
    /// The address at which the caller will serve the chunk to the next member.
    pub relay_address: Option<String>,
    pub is_voter: bool,
    /// Whether the first relay has failed to deliver the chunk.
    pub is_retry: bool,
    /// The caller has every chunk below this offset.
    pub received_bytes: u64,
    /// Whether the caller was recently slow in an upload.
    #[serde(default)]
    pub was_slow: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ChunkLocation {
    /// Of the whole run, and 0 past the end of the upload.
    pub length: u32,
    /// `None` for the origin.
    pub relay_address: Option<String>,
    /// The count of members through which the chunk has yet to pass.
    pub depth: u32,
    /// Whether the caller has repeatedly been slow in this upload.
    #[serde(default)]
    pub is_slow: bool,
}

/// Fails once the origin has released the upload.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportUpload {
    pub upload_id: UploadId,
}

/// Fails with `NoSpace` if the member cannot store the first `size_bytes` of an upload.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckSpace {
    pub upload_id: UploadId,
    pub size_bytes: u64,
    pub may_use_reserve: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum ChunkSource {
    Upload(UploadId),
    Payload(PayloadId),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ReadChunk {
    pub source: ChunkSource,
    pub offset: u64,
    pub length: u32,
}

/// A non-voter's read from one of its many relays.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelayChunk(pub ReadChunk);

/// A short read that does not queue behind bulk transfers.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProbePayload(pub ReadChunk);

/// Asks the member `member_id` to store an upload durably under a payload id.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StorePayload {
    pub member_id: NodeId,
    /// Of a group, its first payload.
    pub payload: PayloadRef,
    pub content: UploadContent,
    pub may_use_reserve: bool,
    /// Whether the other members have had time to form a majority, and have not.
    pub is_needed: bool,
    /// The non-voters to which the member passes the request on.
    pub relay_target_ids: Vec<NodeId>,
}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StoreStatus {
    Durable,
    /// The member is still copying or syncing a staged upload.
    InProgress,
    /// The member is catching up, and copies the upload only for a request with `is_needed`.
    Deferred,
}

impl From<RelayChunk> for ReadChunk {
    fn from(request: RelayChunk) -> Self {
        request.0
    }
}

impl From<ProbePayload> for ReadChunk {
    fn from(request: ProbePayload) -> Self {
        request.0
    }
}

/// Repeats a call whose request or response was lost. An unreachable peer fails it at once.
pub(crate) async fn call_peer<T, R: Request<Response = Result<T, PayloadError>>>(
    store: &PayloadStore,
    address: &str,
    request: &R,
    timeout: Duration,
) -> Result<T, PayloadError> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        match store.state.endpoint.call(address, request, timeout).await {
            Ok(response) => return response,
            Err(error) if error.may_have_executed() && attempt_count < MAX_CALL_ATTEMPTS => {}
            Err(error) => return Err(PayloadError::Transfer(format!("{address}: {error}"))),
        }
    }
}
