//! Fetches the retained payloads that this node must keep and lacks, and
//! deletes orphans (I7) and payloads below the retention floor (I8).

use std::sync::Arc;

use futures::{StreamExt, stream};
use lockstep_runtime::{Lane, Request};
use lockstep_tasks::{PayloadStatus, TaskState};
use lockstep_types::{NodeId, PayloadId, PayloadRef, TaskUid};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::replica::{ReplicaContext, ReplicaState, count_tasks, get_node_retention_floor};
use crate::snapshot::SnapshotClient;

/// Bounds the time for which a scan blocks the state machine.
const RECORDS_PER_STATE_READ: usize = 1024;
/// Bounds the time for which small files delay the deletion of a large one or of journal records.
const MAX_FILES_PER_ROUND: usize = 4096;
const CONCURRENT_REPAIRS: usize = 32;
/// On a slow link, more concurrent downloads make all of them time out.
const CONCURRENT_LARGE_REPAIRS: usize = 2;
const MIN_LARGE_PAYLOAD_BYTES: u64 = 64 << 10;

/// Asks whether the node `node_id` holds all that a voter must: a checkpoint, and the payloads after it.
#[derive(Serialize, Deserialize)]
struct RetainedStateCheck {
    node_id: NodeId,
    log_index: u64,
}

impl Request for RetainedStateCheck {
    type Response = bool;
    const SERVICE: &'static str = "replica.check_retained_state";
    const LANE: Lane = Lane::Control;
}

/// Returns the payloads that `node_id` keeps, and that may have been registered before the entry at
/// `log_index`.
fn list_required_payloads(state: &TaskState, node_id: NodeId, log_index: u64) -> Vec<PayloadId> {
    let first_uid = state.retention().get_highest_floor().map_or(0, |uid| uid + 1);
    let covering_batch = (first_uid..)
        .map_while(|uid| state.get_replay_batch(uid))
        .find(|batch| batch.log_index > log_index && batch.has_taken_every_task());
    let last_task_uid = covering_batch.map_or(TaskUid::MAX, |batch| batch.last_task_uid);
    let payloads =
        state.list_retained_payloads(0).take_while(|(task, _)| task.uid <= last_task_uid);
    let stored = payloads.filter(|(task, _)| state.is_payload_stored_by(task, node_id));
    stored.map(|(_, payload)| payload.id).collect()
}

pub(crate) struct PayloadKeeper {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    snapshots: Arc<SnapshotClient>,
}

impl PayloadKeeper {
    pub fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        snapshots: Arc<SnapshotClient>,
    ) -> Arc<Self> {
        let keeper = Arc::new(Self { context, state, snapshots });
        keeper.context.register_service(&keeper, Self::handle_retained_state_check);
        keeper
    }

    /// Whether the member `node_id` has applied the entry at `log_index`, and holds a checkpoint
    /// at or above the retention floor and every retained payload that was registered before that
    /// entry (I9).
    pub async fn holds_retained_state(&self, node_id: NodeId, log_index: u64) -> bool {
        let view = self.context.consensus.get_view();
        let Some(member) = view.members.get(&node_id) else { return false };
        let request = RetainedStateCheck { node_id, log_index };
        self.context
            .endpoint
            .call(&member.address, &request, self.context.config.lease_duration)
            .await
            == Ok(true)
    }

    async fn handle_retained_state_check(self: Arc<Self>, request: RetainedStateCheck) -> bool {
        let RetainedStateCheck { node_id, log_index } = request;
        if self.context.consensus.get_view().node_id != node_id
            || !self.context.wait_for_log(log_index).await
        {
            return false;
        }
        let payload_ids: Option<Vec<PayloadId>> = self.context.consensus.read_state(|state| {
            let retention_floor = get_node_retention_floor(state, node_id);
            let has_checkpoint =
                self.state.get_progress().count_checkpoint_batches() >= retention_floor;
            has_checkpoint.then(|| list_required_payloads(state, node_id, log_index))
        });
        payload_ids
            .is_some_and(|ids| ids.into_iter().all(|id| self.context.payloads.contains_payload(id)))
    }

    /// Fetches in task order, so that it also serves as the read-ahead of a replaying applier.
    pub async fn run_repair(self: Arc<Self>) {
        let permits = &Semaphore::new(CONCURRENT_LARGE_REPAIRS);
        loop {
            let mut next_task_uid = 0;
            while let Some(payloads) = self.list_next_payloads(&mut next_task_uid) {
                let repairs = stream::iter(payloads)
                    .map(|(task_uid, payload)| self.repair_payload(task_uid, payload, permits));
                repairs.buffer_unordered(CONCURRENT_REPAIRS).collect::<()>().await;
                tokio::task::yield_now().await;
            }
            tokio::time::sleep(self.context.config.retention_interval).await;
        }
    }

    /// Advances `next_task_uid` over some retained payloads, and returns those that this node keeps.
    fn list_next_payloads(
        &self,
        next_task_uid: &mut TaskUid,
    ) -> Option<Vec<(TaskUid, PayloadRef)>> {
        let node_id = self.context.consensus.get_view().node_id;
        self.context.consensus.read_state(|state| {
            let mut payloads = Vec::from_iter(
                state.list_retained_payloads(*next_task_uid).take(RECORDS_PER_STATE_READ),
            );
            *next_task_uid = payloads.last()?.0.uid + 1;
            payloads.retain(|(task, _)| state.is_payload_stored_by(task, node_id));
            Some(payloads.into_iter().map(|(task, payload)| (task.uid, payload)).collect())
        })
    }

    async fn repair_payload(
        &self,
        task_uid: TaskUid,
        payload: PayloadRef,
        large_permits: &Semaphore,
    ) {
        let is_large = payload.size_bytes >= MIN_LARGE_PAYLOAD_BYTES;
        let _permit = if is_large { Some(large_permits.acquire().await) } else { None };
        // The link serves first the snapshot, which may make this payload unnecessary, and then the
        // tasks that the replica has yet to apply.
        let is_applied = task_uid < count_tasks(self.state.get_position());
        if (is_large && self.snapshots.is_transferring())
            || (is_applied && self.snapshots.is_catching_up())
        {
            return;
        }
        if let Err(error) = self.context.payloads.repair_payload(payload).await {
            tracing::debug!(%error, %payload.id, "cannot repair a payload yet");
        }
    }

    pub async fn run_cleanup(self: Arc<Self>) {
        loop {
            if !self.delete_unreferenced_payloads().await {
                tokio::time::sleep(self.context.config.retention_interval).await;
            }
        }
    }

    /// Runs one round, and returns whether the next one is due at once.
    ///
    /// The order matters (I8). The retention floor is read after the ids, so that it covers them.
    /// The task state is synced and the log is truncated before any deletion, so that no restart
    /// replays an entry whose payload is gone.
    async fn delete_unreferenced_payloads(&self) -> bool {
        let mut ids = Vec::new();
        for payloads in self.context.payloads.list_payloads().chunks(RECORDS_PER_STATE_READ) {
            self.context.consensus.read_state(|state| {
                let is_unreferenced =
                    |id: &PayloadId| state.get_payload_status(*id) == PayloadStatus::Unreferenced;
                ids.extend(payloads.iter().map(|(id, _)| *id).filter(is_unreferenced));
            });
            tokio::task::yield_now().await;
        }
        let floor_log_index =
            self.context.consensus.read_state(|state| state.retention().floor_log_index);
        if ids.is_empty() && floor_log_index <= self.context.consensus.get_log_status().purged_index
        {
            return false;
        }
        self.context.consensus.sync_state().await;
        if let Some(log_index) = floor_log_index
            && !self.context.consensus.purge_log(log_index).await
        {
            return false;
        }
        let (ids, has_remainder) = self.context.payloads.select_deletions(ids, MAX_FILES_PER_ROUND);
        let result = self.context.payloads.delete_payloads(ids).await;
        result
            .inspect_err(|error| tracing::warn!(%error, "cannot delete unreferenced payloads"))
            .is_ok()
            && has_remainder
    }
}

#[cfg(test)]
mod tests {
    use lockstep_tasks::{
        Command, IdempotencyKey, LogPosition, MAX_BATCH_TASK_COUNT, RegisterTask, TaskOperation,
    };
    use lockstep_types::IndexOperation;

    use super::*;

    #[test]
    fn voter_needs_the_payloads_through_the_first_later_batch_that_is_not_full() {
        let (mut state, mut index) = (TaskState::default(), 0);
        let mut apply_command = |command| {
            index += 1;
            state.apply(LogPosition { term: 1, index }, command);
            index
        };
        let mut batch_indexes = Vec::new();
        let full = MAX_BATCH_TASK_COUNT;
        for sequences in [0..2, 2..full + 5, 0..0, full + 5..full + 6] {
            for sequence in sequences {
                let key = u128::from(sequence).to_le_bytes();
                let key = IdempotencyKey { key, request_hash: key, is_generated: true };
                let operation = IndexOperation::DeleteAllDocuments { index_uid: "parts".into() };
                let id = PayloadId { term: 1, sequence };
                apply_command(Command::RegisterTask(Box::new(RegisterTask {
                    payload: Some(PayloadRef { id, size_bytes: 1, hash: Default::default() }),
                    ..RegisterTask::new(TaskOperation::Index(operation), key)
                })));
            }
            let command = Command::StartBatch { timestamp: 0, engine_version: 2 };
            batch_indexes.push(apply_command(command));
        }
        let count_payloads = |log_index| list_required_payloads(&state, 1, log_index).len() as u64;
        assert_eq!(count_payloads(batch_indexes[0] - 1), 2);
        assert_eq!(count_payloads(batch_indexes[0]), full + 5);
        assert_eq!(count_payloads(batch_indexes[1] - 1), full + 5, "the second batch is full");
        assert_eq!(count_payloads(batch_indexes[3]), full + 6);
    }
}
