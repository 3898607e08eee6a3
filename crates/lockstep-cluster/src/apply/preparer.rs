//! Has replicas index a large payload before its task is registered, so that applying it does not
//! hold up the tasks behind it. Preparation is only a cache: any part of it may fail or be skipped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_payload::PayloadError;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_tasks::PayloadStatus;
use lockstep_types::{IndexOperation, NodeId, PayloadId, PayloadRef, TaskUid, VerifiedPayload};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout_at};

use crate::lease::LeaseHolder;
use crate::replica::{ApplierPhase, ReplicaContext, ReplicaState, count_tasks, join_member_names};

/// How often the wait is reconsidered, since a dead replica's lease expires without an event.
const HOLDER_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A replica that is not ready blocks its small tasks, which is worse than a late bulk task.
const MAX_MINORITY_SLOWDOWN: u32 = 4;

/// The duration of a short preparation depends on the replica's other background work, so the
/// minority also gets this long for each megabyte of payload, up to a maximum.
const MINORITY_TIME_PER_MEGABYTE: Duration = Duration::from_secs(2);
const MAX_MINORITY_PAYLOAD_TIME: Duration = Duration::from_secs(10);

const MIN_SERIALIZED_PAYLOAD_BYTES: u64 = 8 << 20;

#[derive(Serialize, Deserialize)]
struct Preparation {
    operation: IndexOperation,
    payload: PayloadRef,
    /// The last registered task, which may change the settings that the preparation depends on.
    preceding_task_uid: Option<TaskUid>,
}

impl Request for Preparation {
    /// Whether the replica prepared the task.
    type Response = bool;
    const SERVICE: &'static str = "replica.prepare";
    const LANE: Lane = Lane::Control;
}

/// Whether the task may change a large part of its index.
fn is_bulk_task(operation: &IndexOperation, payload: PayloadRef) -> bool {
    payload.size_bytes >= MIN_SERIALIZED_PAYLOAD_BYTES
        || matches!(operation, IndexOperation::UpdateSettings { .. })
}

/// How long the leader waits for all preparations, given how long a majority took.
fn compute_minority_timeout(majority_duration: Duration, payload_bytes: u64) -> Duration {
    let payload_time = MINORITY_TIME_PER_MEGABYTE.mul_f64(payload_bytes as f64 / 1e6);
    (majority_duration * MAX_MINORITY_SLOWDOWN).max(payload_time.min(MAX_MINORITY_PAYLOAD_TIME))
}

pub(crate) struct Preparer {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    leases: Arc<LeaseHolder>,
    /// Kept until they are applied, because hashing 300 MB again would delay later tasks.
    prepared_payloads: Mutex<Vec<(PayloadId, VerifiedPayload)>>,
    /// By index uid, on the leader.
    preparation_locks: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<()>>>>,
}

impl Preparer {
    pub fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        leases: Arc<LeaseHolder>,
    ) -> Arc<Self> {
        let preparer = Arc::new(Self {
            context,
            state,
            leases,
            prepared_payloads: Mutex::default(),
            preparation_locks: Mutex::default(),
        });
        preparer.context.register_service(&preparer, Self::handle_preparation);
        preparer
    }

    pub async fn run_cleanup(self: Arc<Self>) {
        loop {
            self.discard_obsolete_preparations().await;
            tokio::time::sleep(self.context.config.retention_interval).await;
        }
    }

    /// Has all replicas prepare a stored payload before its `RegisterTask` is proposed. Returns at
    /// once for a small task. Otherwise waits for every lease holder, but at most for
    /// `compute_minority_timeout`, and at most `preparation_timeout`.
    ///
    /// Bulk tasks and settings changes of one index are prepared one after the other: revalidating
    /// one against another would take seconds in the applier. The caller therefore holds the returned
    /// guard until the task is registered.
    #[must_use]
    pub async fn prepare_on_all_replicas(
        &self,
        operation: &IndexOperation,
        payload: PayloadRef,
    ) -> Option<OwnedMutexGuard<()>> {
        let timeout = self.context.config.preparation_timeout;
        let is_bulk = is_bulk_task(operation, payload);
        // The cost of a deletion by filter does not show in its payload size.
        let is_small = payload.size_bytes < self.context.config.min_preparation_bytes
            && !matches!(operation, IndexOperation::DeleteDocumentsByFilter { .. });
        if (is_small && !is_bulk) || timeout.is_zero() {
            return None;
        }
        let deadline = Instant::now() + timeout;
        let guard = match operation.index_uid().filter(|_| is_bulk) {
            Some(index_uid) => Some(
                timeout_at(deadline, self.get_preparation_lock(index_uid).lock_owned())
                    .await
                    .ok()?,
            ),
            None => None,
        };
        self.wait_for_preparations(operation, payload, deadline).await;
        guard
    }

    fn get_preparation_lock(&self, index_uid: &str) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.preparation_locks.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        locks.entry(index_uid.to_owned()).or_default().clone()
    }

    async fn wait_for_preparations(
        &self,
        operation: &IndexOperation,
        payload: PayloadRef,
        mut deadline: Instant,
    ) {
        let timeout = self.context.config.preparation_timeout;
        let preceding_task_uid = self.context.consensus.read_state(|state| state.last_task_uid());
        let request = &Preparation { operation: operation.clone(), payload, preceding_task_uid };
        let view = self.context.consensus.get_view();
        let mut pending: BTreeSet<NodeId> = view.members.keys().copied().collect();
        let mut calls = FuturesUnordered::new();
        for (id, member) in &view.members {
            calls.push(async move {
                (id, self.context.endpoint.call(&member.address, request, timeout).await)
            });
        }
        let started_at = Instant::now();
        let mut prepared_count = 0;
        while pending.contains(&view.node_id)
            || self.leases.list_other_holders().iter().any(|id| pending.contains(id))
        {
            if Instant::now() >= deadline {
                let (members, elapsed) = (join_member_names(&view, &pending), started_at.elapsed());
                tracing::info!(
                    members,
                    ?elapsed,
                    "registering a task that some members have not prepared"
                );
                return;
            }
            let check_time = deadline.min(Instant::now() + HOLDER_CHECK_INTERVAL);
            let next_reply = timeout_at(check_time, calls.next()).await;
            if let Ok(Some((id, reply))) = next_reply {
                pending.remove(id);
                prepared_count += usize::from(reply == Ok(true));
                if prepared_count > view.members.len() / 2 {
                    let timeout =
                        compute_minority_timeout(started_at.elapsed(), payload.size_bytes);
                    deadline = deadline.min(started_at + timeout);
                }
            }
        }
    }

    async fn handle_preparation(self: Arc<Self>, request: Preparation) -> bool {
        let Preparation { operation, payload, preceding_task_uid } = request;
        if let Some(uid) = preceding_task_uid
            && !self.wait_for_preceding_task(uid, is_bulk_task(&operation, payload)).await
        {
            return false;
        }
        let Ok(content) = self.read_payload(payload).await else { return false };
        // Recorded first, so that discarding an older payload with the same bytes spares it.
        let entry = (payload.id, content.clone());
        self.prepared_payloads.lock().push(entry.clone());
        let result = self
            .context
            .call_engine(Priority::Background, move |engine| {
                engine.prepare_task(&operation, &content)
            })
            .await;
        // The payload may have been discarded before the engine began, which the engine ignores.
        let mut prepared = self.prepared_payloads.lock();
        if prepared.iter().all(|(id, _)| *id != payload.id) {
            prepared.push(entry);
        }
        result
            .inspect_err(|error| tracing::warn!(%error, %payload.id, "preparation failed"))
            .is_ok()
    }

    /// A preparation against an older version makes the applier slower, so a backlog would feed
    /// itself. A bulk task waits for as long as this replica is fresh and applying, which also
    /// slows its sender. Any other task is left unprepared after one lease period.
    async fn wait_for_preceding_task(&self, task_uid: TaskUid, is_bulk: bool) -> bool {
        let deadline = Instant::now() + self.context.config.preparation_timeout;
        loop {
            if self.state.wait_for_task(task_uid, self.context.config.lease_duration).await {
                return true;
            }
            let is_applying = self.state.get_phase() == ApplierPhase::Applying;
            if !(is_bulk && is_applying && self.leases.is_fresh() && Instant::now() < deadline) {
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
        let mut hashes = Vec::new();
        let applied_task_count = count_tasks(self.state.get_position());
        self.context.consensus.read_state(|state| {
            let is_unapplied = |payload| {
                let mut tasks = state.get_replay_tasks_from(applied_task_count);
                tasks.any(|task| task.payload == Some(payload))
            };
            let mut prepared = self.prepared_payloads.lock();
            let obsolete = prepared.extract_if(.., |(id, _)| match state.get_payload_status(*id) {
                PayloadStatus::Pending => false,
                PayloadStatus::Retained(payload) => !is_unapplied(payload),
                PayloadStatus::Unreferenced => true,
            });
            hashes.extend(obsolete.map(|(_, content)| content.hash));
            // A retry stores the same bytes under a new id.
            hashes.retain(|hash| prepared.iter().all(|(_, content)| content.hash != *hash));
        });
        for hash in hashes {
            let engine = self.context.engine.clone();
            self.context
                .runtime
                .run_blocking(Priority::Background, move || engine.discard_preparation(hash))
                .await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_minority_timeout_follows_the_majority_and_the_payload() {
        for (majority_ms, payload_bytes, expected_ms) in [
            (2, 100, 8),
            (30, 500_000, 1_000),
            (1_000, 300_000_000, 10_000),
            (5_000, 300_000_000, 20_000),
        ] {
            let timeout =
                compute_minority_timeout(Duration::from_millis(majority_ms), payload_bytes);
            assert_eq!(timeout, Duration::from_millis(expected_ms));
        }
    }
}
