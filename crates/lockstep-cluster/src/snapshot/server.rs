//! Serves index snapshots: holds a checkpoint open for each receiver, and limits the read rate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_types::{BatchUid, Checkpoint, EngineError, IndexFile, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::replica::{ReplicaContext, ReplicaState};

/// A hold outlasts a restart of its receiver, which then resumes the same snapshot.
pub(super) const HOLD_TIMEOUT: Duration = Duration::from_secs(120);
pub(super) const MAX_CHUNK_BYTES: u64 = 2 << 20;

/// Opens a snapshot, or renews the receiver's hold if that has at least `min_batch_count` batches.
#[derive(Serialize, Deserialize)]
pub(super) struct OpenSnapshot {
    pub receiver_name: String,
    /// Tells the receiver's shard. The source's log decides, because it covers the checkpoint.
    #[serde(default)]
    pub receiver_id: NodeId,
    pub min_batch_count: u64,
    /// Always true. A source of release 0.4.0 makes no offer without it.
    #[serde(default)]
    pub can_rebuild_sections: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotOffer {
    pub checkpoint: Arc<Checkpoint>,
    pub is_resumed: bool,
}

impl Request for OpenSnapshot {
    type Response = Option<SnapshotOffer>;
    const SERVICE: &'static str = "snapshot.open";
    const LANE: Lane = Lane::Bulk;
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadChunk {
    pub file: IndexFile,
    pub offset: u64,
    pub length: u64,
}

impl Request for ReadChunk {
    type Response = Result<Bytes, String>;
    const SERVICE: &'static str = "snapshot.read";
    const LANE: Lane = Lane::Bulk;
}

#[derive(Serialize, Deserialize)]
pub(super) struct CloseSnapshot {
    pub receiver_name: String,
}

impl Request for CloseSnapshot {
    type Response = ();
    const SERVICE: &'static str = "snapshot.close";
    const LANE: Lane = Lane::Control;
}

pub(crate) struct SnapshotServer {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    /// Each receiver's checkpoint and the time of its last request, by receiver name.
    holds: Mutex<BTreeMap<String, (Arc<Checkpoint>, Duration)>>,
    /// The time at which the bytes served so far are within the rate limit.
    next_read_at: Mutex<Duration>,
}

impl SnapshotServer {
    pub fn new(context: Arc<ReplicaContext>, state: Arc<ReplicaState>) -> Arc<Self> {
        let server = Arc::new(Self {
            context,
            state,
            holds: Mutex::default(),
            next_read_at: Mutex::default(),
        });
        server.context.register_service(&server, Self::handle_open_snapshot);
        server.context.register_service(&server, Self::handle_read_chunk);
        server.context.register_service(&server, Self::handle_close_snapshot);
        server
    }

    /// Returns the committed checkpoint, unless it is unverified or known to be bad. Its files
    /// stay on disk while the result is alive.
    pub fn get_verified_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        self.context
            .engine
            .get_committed_checkpoint()
            .filter(|_| self.state.get_progress().has_verified_base())
    }

    /// Whether `receiver_id` has this node's state after batch `batch_uid`. Both halves of a split
    /// share every earlier state.
    fn has_same_state(&self, receiver_id: NodeId, batch_uid: BatchUid) -> bool {
        let own_id = self.context.consensus.get_view().node_id;
        self.context.consensus.read_state(|state| {
            let shard = state.get_batch_shard(own_id, batch_uid);
            shard.is_some() && shard == state.get_batch_shard(receiver_id, batch_uid)
        })
    }

    async fn handle_open_snapshot(self: Arc<Self>, request: OpenSnapshot) -> Option<SnapshotOffer> {
        let OpenSnapshot { receiver_name, receiver_id, min_batch_count, .. } = request;
        let is_usable = |checkpoint: &Arc<Checkpoint>| {
            let batch_uid = checkpoint.position.batch_uid;
            batch_uid + 1 >= min_batch_count && self.has_same_state(receiver_id, batch_uid)
        };
        let newest = self
            .get_verified_checkpoint()
            .filter(is_usable)
            .filter(|_| receiver_name != self.context.name)?;
        let mut holds = self.holds.lock();
        let held = holds.remove(&receiver_name).map(|hold| hold.0).filter(is_usable);
        let offer =
            SnapshotOffer { is_resumed: held.is_some(), checkpoint: held.unwrap_or(newest) };
        holds.insert(receiver_name, (offer.checkpoint.clone(), self.context.get_time()));
        Some(offer)
    }

    async fn handle_read_chunk(self: Arc<Self>, request: ReadChunk) -> Result<Bytes, String> {
        let ReadChunk { file, offset, length } = request;
        self.read_index_file(file, offset, length).await.map_err(|error| error.to_string())
    }

    /// Reads at most [`MAX_CHUNK_BYTES`], within `transfer_bytes_per_second`.
    pub async fn read_index_file(
        &self,
        file: IndexFile,
        offset: u64,
        length: u64,
    ) -> Result<Bytes, EngineError> {
        let length = length.min(MAX_CHUNK_BYTES).min(file.size_bytes.saturating_sub(offset));
        let cost = Duration::from_secs_f64(
            length as f64 / self.context.config.transfer_bytes_per_second.max(1) as f64,
        );
        let now = self.context.get_time();
        let read_at = {
            let mut next_read_at = self.next_read_at.lock();
            let read_at = (*next_read_at).max(now);
            *next_read_at = read_at + cost;
            read_at
        };
        if read_at > now {
            tokio::time::sleep(read_at - now).await;
        }
        self.context
            .call_engine(Priority::Background, move |engine| {
                engine.read_file_range(file, offset, length as usize).map(Bytes::from)
            })
            .await
    }

    async fn handle_close_snapshot(self: Arc<Self>, request: CloseSnapshot) {
        self.release_holds(|receiver_name, _| receiver_name == request.receiver_name).await;
    }

    pub async fn run_hold_expiry(self: Arc<Self>) {
        loop {
            let now = self.context.get_time();
            self.release_holds(|_, renewed_at| renewed_at + HOLD_TIMEOUT < now).await;
            tokio::time::sleep(self.context.config.retention_interval).await;
        }
    }

    /// Dropping a checkpoint may delete files, so it runs as a blocking job.
    async fn release_holds(&self, is_released: impl Fn(&str, Duration) -> bool) {
        let released: Vec<_> =
            self.holds.lock().extract_if(.., |name, hold| is_released(name, hold.1)).collect();
        if !released.is_empty() {
            self.context.runtime.run_blocking(Priority::Background, move || drop(released)).await;
        }
    }
}
