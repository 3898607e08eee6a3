//! Serves index snapshots: holds a checkpoint open for each receiver, and limits the read rate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_types::{Checkpoint, EngineError, IndexFile};
use serde::{Deserialize, Serialize};

use super::Replica;

/// A hold outlasts a restart of its receiver, which then resumes the same snapshot.
pub(super) const HOLD_TIMEOUT: Duration = Duration::from_secs(120);
pub(super) const MAX_CHUNK_BYTES: u64 = 2 << 20;

#[derive(Default)]
pub(super) struct TransferSource {
    /// Each receiver's checkpoint and the time of its last request, by receiver name.
    holds: BTreeMap<String, (Arc<Checkpoint>, Duration)>,
    /// The time at which the bytes served so far are within the rate limit.
    next_read_at: Duration,
}

/// Opens a snapshot, or renews the receiver's hold if that has at least `min_batch_count` batches.
#[derive(Serialize, Deserialize)]
pub(super) struct OpenSnapshot {
    pub receiver_name: String,
    pub min_batch_count: u64,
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

impl Replica {
    /// Returns the committed checkpoint, unless it is unverified or known to be bad. Its files
    /// stay on disk while the result is alive.
    pub(crate) fn get_verified_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        self.engine
            .get_committed_checkpoint()
            .filter(|_| self.progress.borrow().has_verified_base())
    }

    pub(super) async fn handle_open_snapshot(
        self: Arc<Self>,
        request: OpenSnapshot,
    ) -> Option<SnapshotOffer> {
        let OpenSnapshot { receiver_name, min_batch_count } = request;
        let is_recent =
            |checkpoint: &Arc<Checkpoint>| checkpoint.position.batch_uid + 1 >= min_batch_count;
        let newest = self
            .get_verified_checkpoint()
            .filter(is_recent)
            .filter(|_| receiver_name != self.name)?;
        let mut source = self.transfer_source.lock();
        let held = source.holds.remove(&receiver_name).map(|hold| hold.0).filter(is_recent);
        let offer =
            SnapshotOffer { is_resumed: held.is_some(), checkpoint: held.unwrap_or(newest) };
        source.holds.insert(receiver_name, (offer.checkpoint.clone(), self.get_time()));
        Some(offer)
    }

    pub(super) async fn handle_read_chunk(
        self: Arc<Self>,
        request: ReadChunk,
    ) -> Result<Bytes, String> {
        let ReadChunk { file, offset, length } = request;
        self.read_index_file(file, offset, length).await.map_err(|error| error.to_string())
    }

    /// Reads at most [`MAX_CHUNK_BYTES`], within `transfer_bytes_per_second`.
    pub(crate) async fn read_index_file(
        &self,
        file: IndexFile,
        offset: u64,
        length: u64,
    ) -> Result<Bytes, EngineError> {
        let length = length.min(MAX_CHUNK_BYTES).min(file.size_bytes.saturating_sub(offset));
        let cost = Duration::from_secs_f64(
            length as f64 / self.config.transfer_bytes_per_second.max(1) as f64,
        );
        let now = self.get_time();
        let read_at = {
            let mut source = self.transfer_source.lock();
            let read_at = source.next_read_at.max(now);
            source.next_read_at = read_at + cost;
            read_at
        };
        if read_at > now {
            tokio::time::sleep(read_at - now).await;
        }
        self.call_engine(Priority::Background, move |engine| {
            engine.read_file_range(file, offset, length as usize).map(Bytes::from)
        })
        .await
    }

    pub(super) async fn handle_close_snapshot(self: Arc<Self>, request: CloseSnapshot) {
        self.release_holds(|receiver_name, _| receiver_name == request.receiver_name).await;
    }

    pub(super) async fn expire_snapshot_holds(&self) {
        let now = self.get_time();
        self.release_holds(|_, renewed_at| renewed_at + HOLD_TIMEOUT < now).await;
    }

    /// Dropping a checkpoint may delete files, so it runs as a blocking job.
    async fn release_holds(&self, is_released: impl Fn(&str, Duration) -> bool) {
        let released: Vec<_> = self
            .transfer_source
            .lock()
            .holds
            .extract_if(.., |name, hold| is_released(name, hold.1))
            .collect();
        if !released.is_empty() {
            self.runtime.run_blocking(Priority::Background, move || drop(released)).await;
        }
    }
}
