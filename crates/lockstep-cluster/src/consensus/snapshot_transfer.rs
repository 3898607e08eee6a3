//! Transfer of a Raft snapshot: the records of the task store, in chunks on the bulk lane.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use lockstep_runtime::{Lane, Priority};
use openraft::LogIdOptionExt;
use openraft::errors::RPCError;
use openraft::raft::SnapshotResponse;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::handle::Shared;
use super::network::{PeerClient, RaftMessage, Rejection, build_rpc_error};
use super::storage::{Records, Snapshot, SnapshotData};
use super::types::{LogId, Raft, RaftTypes, SnapshotMeta, Vote};

const CONCURRENT_CHUNK_COUNT: usize = 4;
/// The slowest link and the slowest installation that the timeouts allow for.
const MIN_TRANSFER_BYTES_PER_SECOND: f64 = 100e3;
const MIN_INSTALLATION_BYTES_PER_SECOND: f64 = 1e6;

#[derive(Default)]
pub(super) struct SnapshotTransfers {
    /// For each outgoing snapshot, the first log index after it. openraft would purge those entries
    /// during the transfer, and the follower would then need another snapshot.
    needed_indexes: Mutex<Vec<Weak<u64>>>,
    incoming: Mutex<Option<IncomingSnapshot>>,
}

impl SnapshotTransfers {
    /// Whether purging through `log_index` would remove an entry that follows an outgoing snapshot.
    pub fn needs_entry(&self, log_index: u64) -> bool {
        self.needed_indexes.lock().iter().filter_map(Weak::upgrade).any(|first| *first <= log_index)
    }

    fn retain_entries_from(&self, log_index: u64) -> Arc<u64> {
        let guard = Arc::new(log_index);
        let mut needed_indexes = self.needed_indexes.lock();
        needed_indexes.retain(|index| index.strong_count() > 0);
        needed_indexes.push(Arc::downgrade(&guard));
        guard
    }
}

struct IncomingSnapshot {
    transfer_id: u64,
    chunks_by_offset: std::collections::BTreeMap<u64, Bytes>,
}

/// Replaces any unfinished transfer. It also spares the sender an export for a follower that is down.
#[derive(Serialize, Deserialize)]
struct BeginSnapshot {
    transfer_id: u64,
}

impl RaftMessage for BeginSnapshot {
    type Reply = ();
    const SERVICE: &'static str = "raft.snapshot.begin";

    async fn handle_message(self, shared: &Shared, _raft: Raft) -> Result<(), Rejection> {
        let Self { transfer_id } = self;
        let mut incoming = shared.snapshot_transfers.incoming.lock();
        if incoming.as_ref().is_none_or(|incoming| incoming.transfer_id != transfer_id) {
            *incoming =
                Some(IncomingSnapshot { transfer_id, chunks_by_offset: Default::default() });
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
struct SnapshotChunk {
    transfer_id: u64,
    offset: u64,
    bytes: Bytes,
}

impl RaftMessage for SnapshotChunk {
    type Reply = ();
    const SERVICE: &'static str = "raft.snapshot.chunk";
    const LANE: Lane = Lane::Bulk;

    async fn handle_message(self, shared: &Shared, _raft: Raft) -> Result<(), Rejection> {
        let mut incoming = shared.snapshot_transfers.incoming.lock();
        let incoming =
            incoming.as_mut().filter(|incoming| incoming.transfer_id == self.transfer_id);
        incoming.ok_or(Rejection::InvalidMessage)?.chunks_by_offset.insert(self.offset, self.bytes);
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
struct InstallSnapshot {
    transfer_id: u64,
    vote: Vote,
    meta: SnapshotMeta,
    hash: [u8; 32],
}

impl RaftMessage for InstallSnapshot {
    type Reply = Vote;
    const SERVICE: &'static str = "raft.snapshot.install";

    async fn handle_message(self, shared: &Shared, raft: Raft) -> Result<Vote, Rejection> {
        let Self { transfer_id, vote, meta, hash } = self;
        let incoming = shared
            .snapshot_transfers
            .incoming
            .lock()
            .take_if(|incoming| incoming.transfer_id == transfer_id)
            // A deposed leader can export entries of its successor, on which openraft panics.
            .filter(|_| meta.last_log_id.is_some_and(|id| id.leader_id.term <= vote.leader_id.term))
            .ok_or(Rejection::InvalidMessage)?;
        let assemble = move || {
            let bytes = incoming.chunks_by_offset.into_values().collect::<Vec<_>>().concat();
            (blake3::hash(&bytes) == hash).then(|| Records(bytes.into()))
        };
        let records = shared.runtime.run_blocking(Priority::Foreground, assemble).await;
        let records = records.ok_or(Rejection::InvalidMessage)?;
        let (log_index, size_bytes) = (meta.last_log_id.index(), records.0.len());
        tracing::info!(log_index, size_bytes, "installing a Raft snapshot");
        let snapshot = Snapshot { meta, snapshot: SnapshotData::Received(records) };
        let response = raft.install_full_snapshot(vote, snapshot).await;
        Ok(response.map_err(|_| Rejection::NotRunning)?.vote)
    }
}

impl Shared {
    pub fn register_snapshot_service(self: &Arc<Self>) {
        self.register_message::<BeginSnapshot>();
        self.register_message::<SnapshotChunk>();
        self.register_message::<InstallSnapshot>();
    }
}

impl PeerClient {
    /// Sends the current content of the task store, which may be newer than `min_log_id`. The
    /// follower then ignores the entries that it already has.
    pub async fn send_snapshot(
        &self,
        vote: Vote,
        min_log_id: Option<LogId>,
    ) -> Result<SnapshotResponse<RaftTypes>, RPCError<RaftTypes>> {
        let shared = &self.shared;
        let config = &shared.config.raft;
        let compute_timeout = |size_bytes: usize, bytes_per_second: f64| {
            config.call_timeout + Duration::from_secs_f64(size_bytes as f64 / bytes_per_second)
        };
        let transfer_id = shared.runtime.random.generate_u64();
        self.send_message(BeginSnapshot { transfer_id }, config.call_timeout).await?;
        let _retention_guard =
            shared.snapshot_transfers.retain_entries_from(min_log_id.next_index());
        let export = shared.stores.state.export_state(min_log_id).await.map_err(build_rpc_error)?;
        let content = export.records.0.clone();

        let send_chunk = |offset: usize| {
            let bytes =
                content.slice(offset..content.len().min(offset + config.snapshot_chunk_bytes));
            let timeout = compute_timeout(
                bytes.len() * CONCURRENT_CHUNK_COUNT,
                MIN_TRANSFER_BYTES_PER_SECOND,
            );
            self.send_message(SnapshotChunk { transfer_id, offset: offset as u64, bytes }, timeout)
        };
        futures::stream::iter((0..content.len()).step_by(config.snapshot_chunk_bytes))
            .map(send_chunk)
            .buffer_unordered(CONCURRENT_CHUNK_COUNT)
            .try_collect::<()>()
            .await?;

        let timeout = compute_timeout(content.len(), MIN_INSTALLATION_BYTES_PER_SECOND);
        let compute_hash = move || *blake3::hash(&content).as_bytes();
        let hash = shared.runtime.run_blocking(Priority::Foreground, compute_hash).await;
        let message = InstallSnapshot { transfer_id, vote, meta: export.meta.clone(), hash };
        Ok(SnapshotResponse::new(self.send_message(message, timeout).await?))
    }
}
