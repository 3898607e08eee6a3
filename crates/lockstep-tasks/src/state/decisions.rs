//! Decisions on the batches of a sharded cluster. At most one batch is undecided, and only its
//! tasks can be revised or aborted. A decision is final.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{
    ApiError, AppliedPosition, BatchDecision, BatchResult, BatchUid, ErrorCode, IndexOperation,
    NodeId, ShardContext, ShardId, TaskOutcome, TaskUid,
};

use crate::{
    DecideBatch, ReplayBatch, ReplayTask, Reply, ReviseTask, ShardedBatch, TaskState,
    build_shard_unavailable_error,
};

impl TaskState {
    /// Whether a task that is registered now must wait for a decision.
    pub fn uses_decisions(&self) -> bool {
        self.is_sharded() || self.get_pending_split().is_some()
    }

    pub fn get_undecided_batch(&self) -> Option<(&ReplayBatch, &ShardedBatch)> {
        let (_, batch) = self.replay_batches.last_key_value()?;
        Some((batch, batch.sharded.as_deref().filter(|sharded| sharded.decision.is_none())?))
    }

    /// Counts the started batches that need no further decision.
    pub fn count_decided_batches(&self) -> u64 {
        self.header.next_batch_uid - u64::from(self.get_undecided_batch().is_some())
    }

    pub fn count_decided_tasks(&self) -> u64 {
        let undecided = self.get_undecided_batch();
        undecided.map_or(self.header.next_unbatched_task_uid, |(batch, _)| batch.first_task_uid)
    }

    /// Returns `None` while task `uid` may still be aborted, and `shard_unavailable` if it was.
    pub fn get_task_decision(&self, uid: TaskUid) -> Option<Result<(), ApiError>> {
        if let Some(task) = self.idempotency.aborted_tasks.get(&uid) {
            return Some(Err(build_shard_unavailable_error(task.shard)));
        }
        let first_undecided_uid = (self.get_undecided_batch())
            .map_or(self.header.next_unbatched_task_uid, |(batch, _)| batch.first_task_uid);
        (uid < first_undecided_uid).then_some(Ok(()))
    }

    /// Returns the shards whose reports decide `batch`.
    pub fn list_batch_shards(&self, batch: &ReplayBatch) -> BTreeSet<ShardId> {
        self.get_replay_tasks(batch)
            .flat_map(|task| task.shards.iter().flatten().copied())
            .collect()
    }

    /// Returns the members that report on the undecided batch.
    pub fn list_computing_node_ids(&self) -> BTreeSet<NodeId> {
        let Some((batch, _)) = self.get_undecided_batch() else { return BTreeSet::new() };
        // The members of a pending split's target are still in its source, which is involved too.
        let shards = self.list_batch_shards(batch);
        (self.header.layout).list_node_ids(|name| {
            self.get_member_shard(name).is_some_and(|it| shards.contains(&it))
        })
    }

    /// `shard` is the replica's shard after `batch`. Returns `None` if `batch` has no decision step.
    pub fn get_shard_context(&self, batch: &ReplayBatch, shard: ShardId) -> Option<ShardContext> {
        let ShardedBatch { placements, revised_tasks, .. } = batch.sharded.as_deref()?;
        Some(ShardContext {
            shard,
            placements: placements.clone(),
            split: self.get_replay_tasks(batch).find_map(|task| task.split.as_deref().cloned()),
            revised_tasks: revised_tasks.clone(),
        })
    }
}

/// Whether the task may move or remove an index, which would change the shards of a later task.
fn needs_own_batch(task: &ReplayTask) -> bool {
    task.split.is_some() || task.operation.as_ref().is_some_and(IndexOperation::changes_index_list)
}

/// Selects the next batch among `candidates`, and returns the shards of each of its tasks.
pub(super) fn select_tasks<'a>(
    state: &TaskState,
    candidates: impl Iterator<Item = &'a ReplayTask>,
) -> (ShardedBatch, Vec<BTreeSet<ShardId>>) {
    let (mut batch, mut task_shards) = (ShardedBatch::default(), Vec::new());
    for task in candidates {
        if needs_own_batch(task) && !task_shards.is_empty() {
            break;
        }
        let requested_shards = task.requested_shards.as_ref();
        task_shards.push(match (&task.operation, &task.split) {
            (Some(operation), _) => {
                state.place_indexes(operation, requested_shards, &mut batch.placements)
            }
            (None, Some(split)) => BTreeSet::from([split.source, split.target]),
            (None, None) => BTreeSet::new(),
        });
        if needs_own_batch(task) {
            break;
        }
    }
    (batch, task_shards)
}

fn get_undecided_batch_mut(state: &mut TaskState) -> Option<&mut ShardedBatch> {
    let uid = state.get_undecided_batch()?.0.uid;
    state.replay_batches.get_mut(&uid)?.sharded.as_deref_mut()
}

fn is_current_revision(state: &TaskState, batch_uid: BatchUid, revision: u32) -> bool {
    (state.get_undecided_batch())
        .is_some_and(|(batch, sharded)| (batch.uid, sharded.revision) == (batch_uid, revision))
}

pub(super) fn revise_task(state: &mut TaskState, entry: ReviseTask) -> Reply {
    if is_current_revision(state, entry.batch_uid, entry.revision)
        && let Some(batch) = get_undecided_batch_mut(state)
    {
        // The facts of later tasks were computed under a wrong assumption about this one.
        batch.revised_tasks.retain(|uid, _| *uid < entry.task_uid);
        batch.revised_tasks.insert(entry.task_uid, entry.facts);
        batch.revision += 1;
    }
    Reply::Applied
}

pub(super) fn decide_batch(state: &mut TaskState, entry: DecideBatch) -> Result<(), ApiError> {
    let result = &entry.decision.result;
    let uid = result.position.batch_uid;
    if !is_current_revision(state, uid, entry.revision) {
        return Ok(());
    }
    if !state.replay_batches[&uid].matches_result(result) {
        let message = format!("The decision does not match the tasks of batch {uid}.");
        return Err(ApiError::new(ErrorCode::Internal, message));
    }
    record_decision(state, entry.decision);
    Ok(())
}

pub(super) fn record_decision(state: &mut TaskState, decision: BatchDecision) {
    for (index_uid, placement) in &decision.placements {
        match placement {
            Some(placement) => state.placements.insert(index_uid.clone(), placement.clone()),
            None => _ = state.placements.remove(index_uid),
        }
    }
    state.release_reservations();
    let position = decision.result.position;
    state.header.shards.sizes_bytes.extend(&decision.shard_bytes);
    state.header.shards.digest = position.digest;
    get_undecided_batch_mut(state).expect("the caller found the batch").decision = Some(decision);
    if state.replay_tasks[&position.task_uid].split.is_some() {
        state.complete_split(position.batch_uid);
    }
}

/// Aborts the tasks of the undecided batch that involve `shard`, which may be the target of a split.
pub(super) fn suspend_shard(state: &mut TaskState, shard: ShardId) {
    if state.is_sharded() && state.list_shards().any(|existing| existing == shard) {
        state.header.shards.suspensions.entry(shard).or_insert(state.header.next_batch_uid);
        state.header.shards.reservations.retain(|_, placement| !placement.contains(shard));
    }
    abort_tasks(state, &BTreeSet::from([shard]));
}

/// Aborts the tasks of the undecided batch that involve one of `unavailable_shards`.
pub(super) fn abort_tasks(state: &mut TaskState, unavailable_shards: &BTreeSet<ShardId>) {
    let Some((batch, _)) = state.get_undecided_batch() else { return };
    let aborts = Vec::from_iter(state.get_replay_tasks(batch).filter_map(|task| {
        Some((task.uid, *task.shards.as_ref()?.intersection(unavailable_shards).next()?))
    }));
    for (uid, shard) in aborts {
        let task = state.replay_tasks.get_mut(&uid).expect("the batch has the task");
        (task.operation, task.client_key, task.unavailable_shard) = (None, None, Some(shard));
        state.idempotency.record_abort(uid, task.enqueued_at, shard);
        task.request_id.iter().for_each(|id| state.write_queue.close_id(**id));
        if task.split.take().is_some() {
            state.abort_split();
        }
        withdraw_task(state, uid);
    }
    decide_batch_without_shards(state);
}

/// Takes a task that has lost its operation out of the input of the undecided batch.
pub(super) fn withdraw_task(state: &mut TaskState, uid: TaskUid) {
    if let Some(shards) = state.replay_tasks.get_mut(&uid).and_then(|task| task.shards.as_mut()) {
        shards.clear();
        let batch = get_undecided_batch_mut(state).expect("the task is batched and undecided");
        // This task may have caused the revised facts.
        batch.revised_tasks.clear();
        batch.revision += 1;
    }
}

/// A batch that involves no shard changes no index, so it needs no report.
pub(super) fn decide_batch_without_shards(state: &mut TaskState) {
    let Some((batch, _)) = state.get_undecided_batch() else { return };
    if !state.list_batch_shards(batch).is_empty() {
        return;
    }
    let (batch_uid, task_uid) = (batch.uid, batch.last_task_uid);
    if !state.is_sharded() {
        // The first split was aborted, so the cluster goes on without decisions.
        state.replay_batches.get_mut(&batch_uid).expect("it is undecided").sharded = None;
        return;
    }
    let position = AppliedPosition { batch_uid, task_uid, digest: state.header.shards.digest };
    let outcomes = state.get_replay_tasks(batch).map(|_| TaskOutcome::default()).collect();
    let decision = BatchDecision {
        result: BatchResult { position, outcomes },
        shard_digests: BTreeMap::new(),
        placements: BTreeMap::new(),
        shard_bytes: BTreeMap::new(),
        metadata_changes: Vec::new(),
    };
    record_decision(state, decision);
}
