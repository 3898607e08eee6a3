//! Prepares a large upload of documents while its bytes arrive, before the leader knows its task.
//!
//! The receiving node labels the upload with its operation, and each replica passes its own copy to
//! the engine in steps. The later preparation of the payload continues from there.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_payload::IncomingUpload;
use lockstep_runtime::Priority;
use lockstep_tasks::TaskOperation;
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use lockstep_types::{
    Digest, IndexOperation, PrefixStatus, SharedBytes, TimestampMicros, UploadPrefix,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{MIN_LARGE_TASK_BYTES, Preparer};
use crate::replica::{ApplierPhase, count_tasks};

/// A replica of an earlier release would begin after the others, and so be late with every feed.
const MIN_PREFIX_CLUSTER_VERSION: u32 = 5;

/// A step has a chunk for each of several threads, and ends soon after the task needs its result.
const MIN_STEP_BYTES: u32 = MIN_LARGE_TASK_BYTES as u32;
const MAX_STEP_BYTES: u64 = 64 << 20;

/// The work on an upload is discarded if the bytes of its next step take this long to arrive,
const STEP_TIMEOUT: Duration = Duration::from_secs(5);
/// or if no task has taken it this long after its first step.
const MAX_PREFIX_AGE: Duration = Duration::from_secs(60);

const POLL_INTERVAL: Duration = Duration::from_millis(50);

const CRASH_KEY_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
struct UploadLabel {
    operation: IndexOperation,
    /// On the clock of the receiving node.
    started_at: TimestampMicros,
}

/// The start time and the id of each upload that waits for its first step. The engine prepares one at a
/// time, and every replica gives it the first of these. A replica that chose another upload than the
/// majority would be far from finished when that one's task is registered, and its applier would stall.
type WaitingUploads = Mutex<BTreeSet<(TimestampMicros, u128)>>;

/// Returns the label of an upload that the replicas should prepare early. `declared_bytes` is 0 if unknown.
pub(crate) fn create_upload_label(
    operation: &TaskOperation,
    declared_bytes: u64,
    cluster_version: u32,
    started_at: TimestampMicros,
) -> Option<Bytes> {
    let TaskOperation::Index(operation @ IndexOperation::WriteDocuments { .. }) = operation else {
        return None;
    };
    let is_small = (1..MIN_LARGE_TASK_BYTES).contains(&declared_bytes);
    (!is_small && cluster_version >= MIN_PREFIX_CLUSTER_VERSION)
        .then(|| encode_tagged(&UploadLabel { operation: operation.clone(), started_at }).into())
}

/// The hash of a payload is unknown until its end, so the crashes in its steps count under that of its
/// first bytes. Returns `None` if there are too few for a step.
pub(super) fn compute_prefix_crash_key(bytes: &SharedBytes) -> Option<Digest> {
    let bytes = (**bytes).as_ref();
    (bytes.len() >= MIN_STEP_BYTES as usize)
        .then(|| Digest(blake3::hash(&bytes[..CRASH_KEY_BYTES]).into()))
}

impl Preparer {
    pub async fn run_prefix_preparations(self: Arc<Self>) {
        // An early preparation runs beside the admitted ones, which can fill a small memory budget.
        if self.context.config.preparation_timeout.is_zero()
            || self.queues.capacity_bytes < MIN_STEP_BYTES.into()
        {
            return;
        }
        let mut uploads = self.context.payloads.subscribe_to_uploads();
        let waiting = WaitingUploads::default();
        let mut preparations = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = preparations.next() => {}
                Some(upload) = uploads.recv() => preparations.push(self.prepare_upload(upload, &waiting)),
                else => return,
            }
        }
    }

    async fn prepare_upload(&self, upload: IncomingUpload, waiting: &WaitingUploads) {
        let Ok(label) = decode_tagged::<UploadLabel>(&upload.label) else { return };
        waiting.lock().insert((label.started_at, upload.id));
        // The announcement of an earlier upload may still be on its way.
        sleep(POLL_INTERVAL).await;
        let mut first_step_at = None;
        let result = self.run_steps(&upload, &label, waiting, &mut first_step_at).await;
        waiting.lock().remove(&(label.started_at, upload.id));
        if result.is_some() {
            while first_step_at.is_some_and(|time| time.elapsed() < MAX_PREFIX_AGE)
                && !upload.is_released()
            {
                sleep(POLL_INTERVAL).await;
            }
        }
        if first_step_at.is_some() {
            let engine = self.context.engine.clone();
            let discard = move || engine.discard_prefix(upload.id);
            self.context.runtime.run_blocking(Priority::Foreground, discard).await;
        }
    }

    /// Returns `Some` if the upload is complete, so that a task may take the result.
    async fn run_steps(
        &self,
        upload: &IncomingUpload,
        label: &UploadLabel,
        waiting: &WaitingUploads,
        first_step_at: &mut Option<Instant>,
    ) -> Option<()> {
        let waiting_key = (label.started_at, upload.id);
        let (mut offset, mut prepared_bytes, mut is_ended) = (0, 0, false);
        while first_step_at.is_none_or(|time| time.elapsed() < MAX_PREFIX_AGE) {
            let wait = upload.wait_for_bytes(offset, MIN_STEP_BYTES);
            let size_bytes = timeout(STEP_TIMEOUT, wait).await.ok()??;
            let is_needless = size_bytes == offset || size_bytes < MIN_LARGE_TASK_BYTES;
            if upload.get_hash().is_some_and(|hash| is_needless || self.has_begun_task(hash)) {
                return Some(());
            }
            if first_step_at.is_none() && waiting.lock().first() != Some(&waiting_key) {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            offset = size_bytes.min(offset + MAX_STEP_BYTES);
            if is_ended {
                continue;
            }
            let prefix = UploadPrefix {
                upload_id: upload.id,
                operation: label.operation.clone(),
                bytes: upload.map_prefix(offset).await?,
                previous_bytes: prepared_bytes as usize,
            };
            let (started_at, status) = (Instant::now(), self.run_step(prefix).await);
            if status == Some(PrefixStatus::Busy) {
                offset = prepared_bytes;
                sleep(POLL_INTERVAL).await;
                continue;
            }
            first_step_at.get_or_insert(started_at);
            waiting.lock().remove(&waiting_key);
            (prepared_bytes, is_ended) = (offset, status? == PrefixStatus::Ended);
        }
        None
    }

    /// Returns `None` after a failure, and on a replica that is not applying tasks.
    async fn run_step(&self, prefix: UploadPrefix) -> Option<PrefixStatus> {
        if self.state.get_phase() != ApplierPhase::Applying {
            return None;
        }
        let crashes = self.crashes.clone();
        let step = self.context.call_engine(Priority::Foreground, move |engine| {
            let prepare = || engine.prepare_prefix(&prefix);
            let key = compute_prefix_crash_key(&prefix.bytes);
            key.and_then(|key| crashes.run_attempt(key, &prefix.operation, prepare)).transpose()
        });
        step.await.inspect_err(|error| tracing::warn!(%error, "cannot prepare an upload")).ok()?
    }

    /// Whether this replica prepares the payload with `hash`, or its applier is about to index it.
    fn has_begun_task(&self, hash: Digest) -> bool {
        let applied_task_count = count_tasks(self.state.get_position());
        let is_prepared = self.prepared_payloads.lock().iter().any(|(_, it)| it.hash == hash);
        is_prepared
            || self.context.consensus.read_state(|state| {
                let mut tasks = state.get_replay_tasks_from(applied_task_count);
                tasks.any(|task| task.payload.is_some_and(|payload| payload.hash == hash))
            })
    }
}
