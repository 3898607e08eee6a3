//! Has replicas index an expensive task before it is registered, so that applying it does not hold up
//! the tasks behind it. For one replica, preparation is only a cache, and may fail or be skipped.

mod admission;
mod crashes;
mod prefixes;
mod round;

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use admission::PreparationPermit;
use admission::PreparationQueues;
use crashes::CrashCounter;
use lockstep_payload::{PayloadError, UploadDescriptor};
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_tasks::{PayloadStatus, TaskState};
use lockstep_types::{
    EngineError, IndexOperation, PayloadId, PayloadRef, Placement, TaskUid, VerifiedPayload,
    WriteSet,
};
use parking_lot::Mutex;
pub(crate) use prefixes::create_upload_label;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::lease::LeaseHolder;
use crate::replica::{ApplierPhase, ReplicaContext, ReplicaState, count_tasks};

const MIN_LARGE_TASK_BYTES: u64 = 8 << 20;

/// A replica that was late with one large task loses its lease. If it then skipped the preparation
/// of the next one, it would be later still.
const MAX_LEASE_AGE: Duration = Duration::from_secs(30);

/// The estimated work of applying a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum TaskCost {
    /// Not worth preparing.
    Small,
    Medium,
    /// May change a large part of its index.
    Large,
}

#[derive(Serialize, Deserialize)]
struct Preparation {
    operation: IndexOperation,
    payload: PayloadRef,
    /// The last registered task, which may change the settings that the preparation depends on.
    preceding_task_uid: Option<TaskUid>,
    cost: TaskCost,
    /// In a sharded cluster, that of the task's index, which may not exist yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    placement: Option<Placement>,
}

impl Request for Preparation {
    type Response = PreparationReply;
    const SERVICE: &'static str = "replica.prepare";
    const LANE: Lane = Lane::Control;
}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
enum PreparationReply {
    Prepared,
    /// The replica lacks the preceding task or the payload.
    Skipped,
    Failed(PreparationFailure),
}

impl PreparationReply {
    fn into_failure(self) -> Option<PreparationFailure> {
        if let Self::Failed(failure) = self { Some(failure) } else { None }
    }
}

/// The client is told the first of these that occurred.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum PreparationFailure {
    Crashed,
    NoSpace,
    Other(String),
}

/// Whether a registered task from `first_uid` on has `payload`.
fn has_task_from(state: &TaskState, first_uid: TaskUid, payload: PayloadRef) -> bool {
    state.get_replay_tasks_from(first_uid).any(|task| task.payload == Some(payload))
}

pub(crate) struct Preparer {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    leases: Arc<LeaseHolder>,
    /// Kept until they are applied, because hashing 300 MB again would delay later tasks.
    prepared_payloads: Mutex<Vec<(PayloadId, VerifiedPayload)>>,
    crashes: Arc<CrashCounter>,
    /// Used on the leader.
    queues: PreparationQueues,
}

impl Preparer {
    pub fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        leases: Arc<LeaseHolder>,
    ) -> Arc<Self> {
        let path = context.data_directory.join("tasks").join("preparation-attempts");
        let crashes = Arc::new(CrashCounter::new(context.runtime.clone(), path));
        let queues = PreparationQueues::new(context.config.memory_budget_bytes);
        let prepared_payloads = Mutex::default();
        let preparer =
            Arc::new(Self { context, state, leases, prepared_payloads, crashes, queues });
        preparer.context.register_service(&preparer, Self::handle_preparation);
        preparer
    }

    pub async fn run_cleanup(self: Arc<Self>) {
        loop {
            self.discard_obsolete_preparations().await;
            tokio::time::sleep(self.context.config.retention_interval).await;
        }
    }

    pub async fn record_shutdown(&self) {
        let crashes = self.crashes.clone();
        let record = move || crashes.record_shutdown();
        self.context.runtime.run_blocking(Priority::Foreground, record).await;
    }

    /// Whether this replica has yet to publish the task `uid`.
    pub fn is_task_pending(&self, uid: TaskUid) -> bool {
        count_tasks(self.state.get_position()) <= uid
    }

    pub fn estimate_cost(&self, operation: &IndexOperation, upload: &UploadDescriptor) -> TaskCost {
        let config = &self.context.config;
        let task_bytes = match upload.get_inline_content() {
            _ if config.preparation_timeout.is_zero() => return TaskCost::Small,
            _ if matches!(operation, IndexOperation::UpdateSettings { .. }) => {
                return TaskCost::Large;
            }
            Some(_) if operation.has_write_set() => self.estimate_write_bytes(operation, upload),
            // The cost of a deletion by filter, or of a full feed, does not show in its payload.
            Some(_) => config.min_preparation_bytes.max(upload.size_bytes),
            None => upload.size_bytes,
        };
        match task_bytes {
            MIN_LARGE_TASK_BYTES.. => TaskCost::Large,
            _ if task_bytes >= config.min_preparation_bytes => TaskCost::Medium,
            _ => TaskCost::Small,
        }
    }

    /// Returns whether the published version has every registered task within a lease period.
    pub async fn wait_for_registered_tasks(&self) -> bool {
        match self.context.consensus.read_state(|state| state.last_task_uid()) {
            Some(uid) => self.state.wait_for_task(uid, self.context.config.lease_duration).await,
            None => true,
        }
    }

    /// Returns the ids in `content` under the primary key of the published version.
    pub async fn read_write_set(
        &self,
        operation: &IndexOperation,
        content: VerifiedPayload,
    ) -> Option<WriteSet> {
        let (operation, crashes) = (operation.clone(), self.crashes.clone());
        let read = self.context.call_engine(Priority::Foreground, move |engine| {
            let read = || engine.read_write_set(&operation, &content);
            match (*content.bytes).as_ref().len() as u64 {
                MIN_LARGE_TASK_BYTES.. => {
                    crashes.run_attempt(content.hash, &operation, read).unwrap_or(Ok(None))
                }
                _ => read(),
            }
        });
        read.await.ok()?
    }

    async fn handle_preparation(self: Arc<Self>, request: Preparation) -> PreparationReply {
        let Preparation { operation, payload, preceding_task_uid, cost, placement } = request;
        if let Some(uid) = preceding_task_uid
            && !self.wait_for_preceding_task(uid, cost == TaskCost::Large).await
        {
            return PreparationReply::Skipped;
        }
        let content = match self.read_payload(payload).await {
            Ok(content) => content,
            Err(PayloadError::NoSpace) => {
                return PreparationReply::Failed(PreparationFailure::NoSpace);
            }
            Err(_) => return PreparationReply::Skipped,
        };
        // The applier indexes a registered task itself, and may not find a preparation that begins now.
        let applied_task_count = count_tasks(self.state.get_position());
        if self.context.consensus.read_state(|it| has_task_from(it, applied_task_count, payload)) {
            return PreparationReply::Skipped;
        }
        // Recorded first, so that discarding an older payload with the same bytes spares it.
        let entry = (payload.id, content.clone());
        self.record_prepared_payload(&entry);
        let (crashes, session_nonce) = (self.crashes.clone(), self.state.get_session_nonce());
        // Writes may wait for it. The engine lowers the priority of most of its threads.
        let prepare = self.context.call_engine(Priority::Foreground, move |engine| {
            let prepare_task =
                || engine.prepare_placed_task(&operation, &content, placement.as_ref());
            let result = crashes.run_attempt(content.hash, &operation, prepare_task);
            Ok(result.transpose()?.inspect(|()| {
                let prefix_key = prefixes::compute_prefix_crash_key(&content.bytes);
                for key in prefix_key.into_iter().chain([content.hash]) {
                    crashes.clear_failures(key, &operation);
                }
            }))
        });
        let result = prepare.await;
        // The payload may have been discarded before the engine began, which the engine ignores.
        self.record_prepared_payload(&entry);
        match result.inspect_err(|error| tracing::warn!(%error, %payload.id, "preparation failed"))
        {
            Ok(Some(())) => PreparationReply::Prepared,
            Ok(None) => {
                tracing::warn!(%payload.id, "not preparing a payload on which this node has crashed");
                PreparationReply::Failed(PreparationFailure::Crashed)
            }
            Err(EngineError::Io(error))
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                PreparationReply::Failed(PreparationFailure::NoSpace)
            }
            Err(error) => {
                self.state.reload_after_page_error(&error, session_nonce);
                PreparationReply::Failed(PreparationFailure::Other(error.to_string()))
            }
        }
    }

    fn record_prepared_payload(&self, entry: &(PayloadId, VerifiedPayload)) {
        let mut prepared = self.prepared_payloads.lock();
        if prepared.iter().all(|(id, _)| *id != entry.0) {
            prepared.push(entry.clone());
        }
    }

    /// A preparation against an older version makes the applier slower, so a backlog would feed
    /// itself. A large task waits for as long as this replica is applying and has recently had a
    /// lease, which also slows its sender. Any other task is left unprepared after one lease period.
    async fn wait_for_preceding_task(&self, task_uid: TaskUid, is_large: bool) -> bool {
        let deadline = Instant::now() + self.context.config.preparation_timeout;
        loop {
            if self.state.wait_for_task(task_uid, self.context.config.lease_duration).await {
                return true;
            }
            let is_applying = self.state.get_phase() == ApplierPhase::Applying;
            let granted_at = self.leases.get_notice().granted_at;
            let is_recent =
                granted_at.is_some_and(|time| self.context.get_time() < time + MAX_LEASE_AGE);
            if !(is_large && is_applying && is_recent && Instant::now() < deadline) {
                return false;
            }
        }
    }

    pub async fn read_payload(&self, payload: PayloadRef) -> Result<VerifiedPayload, PayloadError> {
        let prepared = self
            .prepared_payloads
            .lock()
            .iter()
            .find(|entry| entry.1.hash == payload.hash)
            .cloned();
        match prepared {
            Some((_, content)) => Ok(content),
            None => self.context.payloads.read_payload(payload).await,
        }
    }

    /// Releases the preparations of payloads that are applied or never will be. Retention can keep
    /// an applied payload for hours, and one of a few megabytes is on the heap.
    async fn discard_obsolete_preparations(&self) {
        let mut discarded = Vec::new();
        let applied_task_count = count_tasks(self.state.get_position());
        self.context.consensus.read_state(|state| {
            let is_unapplied = |payload| has_task_from(state, applied_task_count, payload);
            let mut prepared = self.prepared_payloads.lock();
            let obsolete = prepared.extract_if(.., |(id, _)| match state.get_payload_status(*id) {
                PayloadStatus::Pending => false,
                PayloadStatus::Retained(payload) => !is_unapplied(payload),
                PayloadStatus::Unreferenced => true,
            });
            for (id, content) in obsolete {
                if state.get_payload_status(id) != PayloadStatus::Unreferenced {
                    self.context.payloads.mark_reusable(id);
                }
                discarded.push(content);
            }
        });
        for content in discarded {
            // A retry stores the same bytes under a new id.
            let is_needed =
                self.prepared_payloads.lock().iter().any(|(_, other)| other.hash == content.hash);
            let engine = self.context.engine.clone();
            // Freeing a large payload takes milliseconds, so it holds no lock and no async worker.
            let discard = move || {
                if !is_needed {
                    engine.discard_preparation(content.hash);
                }
                drop(content);
            };
            self.context.runtime.run_blocking(Priority::Background, discard).await;
        }
    }
}
