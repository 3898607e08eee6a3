//! Transfer of a Raft snapshot: the records of the task store, in chunks on the bulk lane.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use lockstep_runtime::{Lane, Priority};
use openraft::LogIdOptionExt;
use openraft::errors::RPCError;
use openraft::raft::SnapshotResponse;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::history::History;
use super::message::{Peer, RaftMessage, Rejection, build_rpc_error, register_handler};
use crate::consensus::context::Context;
use crate::consensus::storage::{Raft, Records, Snapshot, SnapshotData};
use crate::consensus::types::{LogId, RaftTypes, SnapshotMeta, Vote};

const CONCURRENT_CHUNK_COUNT: usize = 4;
/// The slowest link that the timeout of a chunk allows for.
const MIN_TRANSFER_BYTES_PER_SECOND: f64 = 100e3;
/// How many consecutive polls of an installation may fail before the transfer starts again.
const MAX_FAILED_POLL_COUNT: u32 = 3;
/// Holding the log also holds payloads, so a longer transfer relies on the follower's pin, which
/// the retention budget limits.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(45);

/// Keeps the entries after an outgoing snapshot. openraft would purge them during the transfer, and
/// the follower would then need another snapshot.
struct LogHold {
    first_index: u64,
    expires_at: Instant,
}

pub struct SnapshotTransfers {
    context: Arc<Context>,
    holds: Mutex<Vec<Weak<LogHold>>>,
    incoming: Mutex<Option<IncomingSnapshot>>,
    /// The transfer id and the result of the last installation. Locked during an installation.
    last_installation: tokio::sync::Mutex<Option<(u64, Vote)>>,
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
}

#[derive(Clone, Serialize, Deserialize)]
struct InstallSnapshot {
    transfer_id: u64,
    vote: Vote,
    meta: SnapshotMeta,
    hash: [u8; 32],
    history: History,
}

impl RaftMessage for InstallSnapshot {
    /// `None` while an installation is in progress.
    type Reply = Option<Vote>;
    const SERVICE: &'static str = "raft.snapshot.install";
}

impl SnapshotTransfers {
    pub(super) fn register(context: &Arc<Context>) -> Arc<Self> {
        let (holds, incoming, last_installation) = Default::default();
        let transfers =
            Arc::new(Self { context: context.clone(), holds, incoming, last_installation });
        register_handler(context, &transfers, Self::handle_begin);
        register_handler(context, &transfers, Self::handle_chunk);
        register_handler(context, &transfers, Self::handle_install);
        transfers
    }

    /// Whether purging through `log_index` would remove an entry that follows an outgoing snapshot.
    pub fn needs_entry(&self, log_index: u64) -> bool {
        let holds = self.holds.lock();
        let mut holds = holds.iter().filter_map(Weak::upgrade);
        holds.any(|hold| hold.first_index <= log_index && Instant::now() < hold.expires_at)
    }

    fn hold_entries_from(&self, first_index: u64) -> Arc<LogHold> {
        let hold =
            Arc::new(LogHold { first_index, expires_at: Instant::now() + MAX_HOLD_DURATION });
        let mut holds = self.holds.lock();
        holds.retain(|hold| hold.strong_count() > 0);
        holds.push(Arc::downgrade(&hold));
        hold
    }

    async fn handle_begin(
        self: Arc<Self>,
        _raft: Raft,
        message: BeginSnapshot,
    ) -> Result<(), Rejection> {
        let BeginSnapshot { transfer_id } = message;
        if self.last_installation.try_lock().is_err() {
            return Err(Rejection::InstallingSnapshot);
        }
        let mut incoming = self.incoming.lock();
        if incoming.as_ref().is_none_or(|incoming| incoming.transfer_id != transfer_id) {
            *incoming =
                Some(IncomingSnapshot { transfer_id, chunks_by_offset: Default::default() });
        }
        Ok(())
    }

    async fn handle_chunk(
        self: Arc<Self>,
        _raft: Raft,
        message: SnapshotChunk,
    ) -> Result<(), Rejection> {
        let mut incoming = self.incoming.lock();
        let incoming =
            incoming.as_mut().filter(|incoming| incoming.transfer_id == message.transfer_id);
        incoming
            .ok_or(Rejection::InvalidMessage)?
            .chunks_by_offset
            .insert(message.offset, message.bytes);
        Ok(())
    }

    async fn handle_install(
        self: Arc<Self>,
        raft: Raft,
        message: InstallSnapshot,
    ) -> Result<Option<Vote>, Rejection> {
        let InstallSnapshot { transfer_id, vote, meta, hash, history } = message;
        history.check_applied_entries(&self.context, vote)?;
        let Ok(mut last_installation) = self.last_installation.try_lock() else {
            return Ok(None);
        };
        if let Some((_, vote)) = last_installation.filter(|(id, _)| *id == transfer_id) {
            return Ok(Some(vote));
        }
        let incoming = self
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
        let records = self.context.runtime.run_blocking(Priority::Foreground, assemble).await;
        let records = records.ok_or(Rejection::InvalidMessage)?;
        let (log_index, size_bytes) = (meta.last_log_id.index(), records.0.len());
        tracing::info!(log_index, size_bytes, "installing a Raft snapshot");
        let snapshot = Snapshot { meta, snapshot: SnapshotData::Received(records) };
        let response = raft.install_full_snapshot(vote, snapshot).await;
        let vote = response.map_err(|_| Rejection::NotRunning)?.vote;
        *last_installation = Some((transfer_id, vote));
        Ok(Some(vote))
    }

    /// Sends the current content of the task store, which may be newer than `min_log_id`. The
    /// follower then ignores the entries that it already has.
    pub(super) async fn send_snapshot(
        &self,
        peer: &Peer,
        vote: Vote,
        min_log_id: Option<LogId>,
    ) -> Result<SnapshotResponse<RaftTypes>, RPCError<RaftTypes>> {
        let context = &self.context;
        let history = History::from_log(context, vote.leader_id.term)
            .ok_or_else(|| build_rpc_error(Rejection::NotRunning))?;
        let config = &context.config.raft;
        let transfer_id = context.runtime.random.generate_u64();
        peer.send_message(BeginSnapshot { transfer_id }, config.call_timeout).await?;
        let hold = self.hold_entries_from(min_log_id.next_index());
        let export =
            context.stores.state.export_state(min_log_id).await.map_err(build_rpc_error)?;
        let content = export.records.0.clone();

        let send_chunk = |offset: usize| {
            let bytes =
                content.slice(offset..content.len().min(offset + config.snapshot_chunk_bytes));
            let window_bytes = (bytes.len() * CONCURRENT_CHUNK_COUNT) as f64;
            let timeout = config.call_timeout
                + Duration::from_secs_f64(window_bytes / MIN_TRANSFER_BYTES_PER_SECOND);
            peer.send_message(SnapshotChunk { transfer_id, offset: offset as u64, bytes }, timeout)
                .map_ok(drop)
        };
        futures::stream::iter((0..content.len()).step_by(config.snapshot_chunk_bytes))
            .map(send_chunk)
            .buffer_unordered(CONCURRENT_CHUNK_COUNT)
            .try_collect::<()>()
            .await?;

        let compute_hash = move || *blake3::hash(&content).as_bytes();
        let hash = context.runtime.run_blocking(Priority::Foreground, compute_hash).await;
        let message =
            InstallSnapshot { transfer_id, vote, meta: export.meta.clone(), hash, history };
        drop(export);
        let follower_vote = self.wait_for_installation(peer, message).await?;
        // The follower has yet to receive the entries after the snapshot.
        let grace_period = sleep(config.call_timeout);
        tokio::spawn(grace_period.map(move |()| drop(hold)));
        Ok(SnapshotResponse::new(follower_vote))
    }

    /// Has no overall timeout, which would make a slow disk install one snapshot after another.
    async fn wait_for_installation(
        &self,
        peer: &Peer,
        message: InstallSnapshot,
    ) -> Result<Vote, RPCError<RaftTypes>> {
        let config = &self.context.config.raft;
        let mut failed_poll_count = 0;
        loop {
            match peer.send_message(message.clone(), config.call_timeout).await.map(|r| r.reply) {
                Ok(Some(vote)) => return Ok(vote),
                Ok(None) => failed_poll_count = 0,
                Err(error) if failed_poll_count == MAX_FAILED_POLL_COUNT => return Err(error),
                Err(_) => failed_poll_count += 1,
            }
            sleep(config.heartbeat_interval).await;
        }
    }
}
