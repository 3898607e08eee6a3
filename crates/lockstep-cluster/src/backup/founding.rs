//! Turns the data directory of a stopped node into the only voter of a new cluster.
//!
//! Nothing else runs in the process, so these functions call the engine and the disk directly.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use lockstep_payload::{PayloadError, PayloadStore};
use lockstep_runtime::{Endpoint, Runtime};
use lockstep_tasks::{ApiKey, FIRST_SHARD, FLAG_WEBHOOK_ID, TaskState};
use lockstep_types::{
    AppliedPosition, BatchInput, BatchUid, EngineError, IndexEngine, ShardId, TaskInput, TaskUid,
    TimestampMicros,
};

use super::BackupError;
use super::founding_check::check_old_founders;
use super::index_rebuild::{read_task_payload, verify_other_payloads};
use super::restore_plan::{HistoryEnd, RestorePlan};
use super::shard_survivor::find_first_replayable_task;
use crate::consensus::{found_cluster, load_task_state};
use crate::replica::{DigestCheck, PeerKeys, count_tasks, verify_position};
use crate::{ClusterConfig, StartError};

const MIN_SKIPPED_UID_COUNT: u64 = 1_000_000;
/// The gap grows faster than any sustained update stream, so a later restore of the same backup
/// also skips the uids that an earlier restore has used since.
const SKIPPED_UIDS_PER_SECOND: u64 = 100;

/// What a new cluster has, and what it may have lost.
#[derive(Clone, Debug, Default)]
pub struct RecoveryReport {
    pub last_task_uid: Option<TaskUid>,
    /// The old cluster may have acknowledged tasks with these uids.
    pub skipped_task_uids: Range<TaskUid>,
    /// Tasks that fail in the new cluster, because this node lacks their payloads.
    pub failed_task_uids: BTreeSet<TaskUid>,
    /// Later tasks that are not known to have failed, and that fail without `failed_task_uids`.
    pub dependent_task_uids: BTreeSet<TaskUid>,
    /// Tasks whose effects the index holds, and whose records this node lacks.
    pub unlisted_task_uids: Range<TaskUid>,
    pub api_keys: Vec<ApiKey>,
    /// A key that was revoked after this time may be among `api_keys`.
    pub revocations_known_until: TimestampMicros,
    /// The shards but the first, with their former members. Each needs its index from one of them.
    pub other_shards: BTreeMap<ShardId, Vec<String>>,
    /// For each of `other_shards`, the first task that the index of its member may lack.
    pub first_replayed_uids: BTreeMap<ShardId, TaskUid>,
    /// The origins of the webhooks that a restore has kept, or has left out.
    pub webhook_origins: Vec<String>,
    /// Why a restore could not start from a newer generation.
    pub skipped_damage: Vec<String>,
}

/// Makes `state` continue from `checkpoint`. Returns the tasks that the cluster had released and that
/// the checkpoint lacks.
fn align_with_checkpoint(
    state: &mut TaskState,
    checkpoint: Option<AppliedPosition>,
) -> Result<Range<TaskUid>, BackupError> {
    let cause = match checkpoint.map(|position| (position, verify_position(state, position))) {
        Some((_, DigestCheck::Matches)) => return Ok(0..0),
        None if state.retention().floor.is_none() => return Ok(0..0),
        None => "this node has no index",
        Some((position, DigestCheck::BelowFloor)) => match state.rewind_to_checkpoint(position) {
            Some(lost_uids) => return Ok(lost_uids),
            None => "this node's index predates the cluster's last recovery",
        },
        Some(_) => "this node's index differs from its log",
    };
    Err(BackupError::Unusable(format!("{cause}; use another node or a backup")))
}

/// A locked data directory on which no node runs.
pub struct StoppedNode {
    pub config: ClusterConfig,
    pub runtime: Runtime,
    pub engine: Arc<dyn IndexEngine>,
    /// Completes the pending merges of `engine`, and releases its replaced versions.
    pub compact_index: Box<dyn Fn() -> Result<(), EngineError>>,
    /// The first uid of the new cluster. `None` derives it from the age of the state.
    pub next_task_uid: Option<TaskUid>,
    /// The API keys that the new cluster must not have.
    pub excluded_key_uids: Vec<String>,
}

impl StoppedNode {
    /// Founds a cluster from `plan` in an empty data directory. `report_progress` receives the size
    /// of each chunk or payload that was read.
    pub async fn restore_backup(
        &self,
        plan: RestorePlan,
        keeps_webhooks: bool,
        report_progress: impl Fn(u64),
    ) -> Result<RecoveryReport, BackupError> {
        let (plan, (next_task_uid, position, contents)) = self.retry_after_damage(plan, |plan| {
            self.remove_excluded_keys(&mut plan.state)?;
            let next_task_uid = self.select_next_task_uid(&plan.state, plan.history_end)?;
            if plan.has_later_damage && self.next_task_uid.is_none() {
                return Err(BackupError::Unusable(format!(
                    "the backup is damaged after `--until-task`, so the uids that are in use are \
                     unknown; add `--next-task-uid {next_task_uid}`, or a higher uid if the old \
                     cluster or an earlier restore may have reached it"
                )));
            }
            verify_other_payloads(plan)?;
            let position = self.rebuild_index(plan, FIRST_SHARD, &report_progress)?;
            // The new cluster applies the unfinished tasks, so that an operator can still fail one.
            plan.state.release_unused_payloads();
            let tasks = plan.state.get_replay_tasks_from(count_tasks(position));
            let mut contents = Vec::new();
            for (uid, payload) in Vec::from_iter(tasks.filter_map(|it| Some((it.uid, it.payload?)))) {
                contents.extend(read_task_payload(plan, uid)?.map(|it| (payload.id, it)));
                report_progress(payload.size_bytes);
            }
            Ok((next_task_uid, position, contents))
        })?;
        plan.record_end(FIRST_SHARD)?;
        let payloads = self.open_payload_store().await?;
        for (id, content) in contents {
            payloads.import_payload(id, content).await?;
        }
        let RestorePlan { mut state, revocations_known_until, skipped_damage, .. } = plan;
        let webhooks = state.webhooks().filter(|webhook| webhook.id != FLAG_WEBHOOK_ID);
        let webhook_origins = webhooks.map(|webhook| webhook.origin.clone()).collect();
        if !keeps_webhooks {
            state.replace_webhooks(Vec::new());
        }
        let report = if state.is_sharded() {
            let floor = position.map(|position| position.batch_uid);
            self.found_with_shards(state, floor, &payloads, next_task_uid).await?
        } else {
            self.found_from_state(state, position, &payloads, next_task_uid).await?
        };
        Ok(RecoveryReport { revocations_known_until, webhook_origins, skipped_damage, ..report })
    }

    /// Builds the index of `shard` in an empty data directory. The node then joins the restored
    /// cluster, which must end with the same batch.
    pub fn restore_shard(
        &self,
        plan: RestorePlan,
        shard: ShardId,
        report_progress: impl Fn(u64),
    ) -> Result<RecoveryReport, BackupError> {
        let (plan, position) = self
            .retry_after_damage(plan, |plan| self.rebuild_index(plan, shard, &report_progress))?;
        plan.check_end_unchanged()?;
        plan.record_end(shard)?;
        let last_task_uid = position.map(|position| position.task_uid);
        Ok(RecoveryReport {
            last_task_uid,
            skipped_damage: plan.skipped_damage,
            ..Default::default()
        })
    }

    /// Repeats `restore` from an older generation for as long as it finds a damaged file.
    fn retry_after_damage<T>(
        &self,
        mut plan: RestorePlan,
        restore: impl Fn(&mut RestorePlan) -> Result<T, BackupError>,
    ) -> Result<(RestorePlan, T), BackupError> {
        loop {
            match restore(&mut plan) {
                Err(BackupError::DamagedFile { file, cause }) => {
                    plan = plan.exclude_file(file, cause)?;
                    self.engine.withdraw_state()?;
                }
                result => return Ok((plan, result?)),
            }
        }
    }

    /// Returns this node's shard in its own log.
    pub async fn read_own_shard(&self) -> Result<ShardId, BackupError> {
        let (_, state) = load_task_state(&self.config, &self.runtime).await?;
        Ok(state.get_recovered_shard(&self.config.name).unwrap_or(FIRST_SHARD))
    }

    /// Returns the position of the local checkpoint, if the logged decisions of `shard` continue it.
    pub(super) fn check_replayable_index(
        &self,
        state: &TaskState,
        shard: ShardId,
    ) -> Result<Option<AppliedPosition>, BackupError> {
        let position = self.engine.load_committed_state()?;
        let cause = if position.map(|position| position.batch_uid) < state.get_shard_floor(shard) {
            "is older than the tasks that its shard retains"
        } else if position.is_some_and(|it| verify_position(state, it) != DigestCheck::Matches) {
            "differs from its log"
        } else {
            return Ok(position);
        };
        Err(BackupError::Unusable(format!(
            "this node's index {cause}; use another node or a backup"
        )))
    }

    /// Founds a cluster from this node's own log, checkpoint and payloads. `others_use_join` means
    /// that the flags of the old members have changed, so that they join this node.
    pub async fn recover_cluster(
        &self,
        others_use_join: bool,
    ) -> Result<RecoveryReport, BackupError> {
        let (old_members, mut state) = load_task_state(&self.config, &self.runtime).await?;
        if state.last_task_uid().is_none() {
            let path = self.config.data_directory.display();
            return Err(BackupError::Unusable(format!("the data directory {path} holds no task")));
        }
        self.config.validate().map_err(StartError::Config)?;
        if !others_use_join {
            check_old_founders(&self.config, &old_members)?;
        }
        let revocations_known_until = state.last_timestamp();
        PeerKeys::remove_deleted_keys(
            &*self.runtime.disk,
            &self.config.data_directory,
            &mut state,
        )?;
        self.remove_excluded_keys(&mut state)?;
        if state.is_sharded() {
            self.check_replayable_index(&state, FIRST_SHARD)?;
            let next_task_uid =
                self.select_next_task_uid(&state, HistoryEnd::from_state(&state))?;
            let payloads = self.open_payload_store().await?;
            let shards = state.list_shards().skip(1);
            let first_replayed_uids =
                shards.map(|shard| (shard, find_first_replayable_task(&state, shard))).collect();
            let report = self.found_with_shards(state, None, &payloads, next_task_uid).await?;
            return Ok(RecoveryReport { revocations_known_until, first_replayed_uids, ..report });
        }
        let position = self.engine.load_committed_state()?;
        // A node copies batches and checkpoints from its peers, so its index can be ahead of its log.
        let unlisted_task_uids = position
            .filter(|position| verify_position(&state, *position) == DigestCheck::Unfinished)
            .map_or(0..0, |position| state.advance_to_checkpoint(position));
        let next_task_uid = self.select_next_task_uid(&state, HistoryEnd::from_state(&state))?;
        let payloads = self.open_payload_store().await?;
        let report = self.found_from_state(state, position, &payloads, next_task_uid).await?;
        Ok(RecoveryReport { unlisted_task_uids, revocations_known_until, ..report })
    }

    /// Refuses an unknown uid, because a typing error would leave the intended key valid.
    fn remove_excluded_keys(&self, state: &mut TaskState) -> Result<(), BackupError> {
        for uid in &self.excluded_key_uids {
            if state.api_keys().all(|key| key.uid != *uid) {
                return Err(BackupError::Unusable(format!(
                    "`--without-key` is `{uid}`, and none of the keys to recover has that uid"
                )));
            }
        }
        if !self.excluded_key_uids.is_empty() {
            let kept = state.api_keys().filter(|key| !self.excluded_key_uids.contains(&key.uid));
            state.replace_api_keys(kept.cloned().collect());
        }
        Ok(())
    }

    pub(super) async fn open_payload_store(&self) -> Result<PayloadStore, PayloadError> {
        let endpoint = Endpoint::new(&self.runtime);
        let directory = self.config.data_directory.join("payloads");
        let config = self.config.payload.clone();
        let store =
            PayloadStore::open(self.runtime.clone(), endpoint.clone(), directory, config).await;
        endpoint.close();
        store
    }

    /// Also validates the configuration, before anything is changed.
    fn select_next_task_uid(
        &self,
        state: &TaskState,
        HistoryEnd { unused_uid, timestamp_micros }: HistoryEnd,
    ) -> Result<TaskUid, BackupError> {
        self.config.validate().map_err(StartError::Config)?;
        self.config.check_cluster_version(state.cluster_version()).map_err(StartError::Config)?;
        let age_micros = self.runtime.clock.get_wall_time_micros().saturating_sub(timestamp_micros);
        let gap = MIN_SKIPPED_UID_COUNT + age_micros / 1_000_000 * SKIPPED_UIDS_PER_SECOND;
        match self.next_task_uid.unwrap_or(unused_uid + gap) {
            uid if uid > unused_uid => Ok(uid),
            uid => Err(BackupError::Unusable(format!(
                "`--next-task-uid` is {uid}, expected more than {unused_uid}"
            ))),
        }
    }

    /// A decided batch cannot change, so this node needs the payload of every retained task after `floor`,
    /// which the index of each shard must include.
    async fn found_with_shards(
        &self,
        mut state: TaskState,
        floor: Option<BatchUid>,
        payloads: &PayloadStore,
        next_task_uid: TaskUid,
    ) -> Result<RecoveryReport, BackupError> {
        let last_decided_task_uid = state.get_last_decided_task_uid();
        let other_shards =
            BTreeMap::from_iter(state.list_shards().skip(1).map(|shard| {
                (shard, state.list_shard_members(shard).map(str::to_owned).collect())
            }));
        let first_lost_uid = last_decided_task_uid.map_or(0, |uid| uid + 1);
        state.abort_undecided_tasks();
        state.reset_retention(floor);
        let now = self.runtime.clock.get_wall_time_micros();
        state.skip_task_uids(next_task_uid, now, state.cluster_version());
        state.release_unused_payloads();
        for (task, payload) in state.list_retained_payloads(0) {
            payloads.repair_payload(payload).await.map_err(|error| match error {
                PayloadError::Unavailable => BackupError::Unusable(format!(
                    "this node lacks the payload of task {}, which a shard may have to replay; use \
                     another member of shard {FIRST_SHARD}, or a backup",
                    task.uid
                )),
                error => error.into(),
            })?;
        }
        let report = RecoveryReport {
            last_task_uid: last_decided_task_uid,
            skipped_task_uids: first_lost_uid..next_task_uid,
            other_shards,
            ..Default::default()
        };
        self.write_founding_state(state, report).await
    }

    async fn write_founding_state(
        &self,
        state: TaskState,
        report: RecoveryReport,
    ) -> Result<RecoveryReport, BackupError> {
        let api_keys = state.api_keys().cloned().collect();
        found_cluster(&self.config, &self.runtime, state).await.map_err(|source| {
            BackupError::Io { path: self.config.data_directory.clone(), source }
        })?;
        Ok(RecoveryReport { api_keys, ..report })
    }

    async fn found_from_state(
        &self,
        mut state: TaskState,
        checkpoint: Option<AppliedPosition>,
        payloads: &PayloadStore,
        next_task_uid: TaskUid,
    ) -> Result<RecoveryReport, BackupError> {
        state.abort_undecided_tasks();
        let mut failed_task_uids =
            BTreeSet::from_iter(align_with_checkpoint(&mut state, checkpoint)?);
        state.reset_retention(checkpoint.map(|position| position.batch_uid));
        for task in state.get_replay_tasks_from(0) {
            let Some(payload) = task.payload else { continue };
            match payloads.repair_payload(payload).await {
                Err(PayloadError::Unavailable) => _ = failed_task_uids.insert(task.uid),
                result => result?,
            }
        }
        state.fail_tasks_without_payload(&failed_task_uids);
        let skipped_task_uids = state.next_task_uid()..next_task_uid;
        state.skip_task_uids(
            next_task_uid,
            self.runtime.clock.get_wall_time_micros(),
            state.cluster_version(),
        );
        let dependent_task_uids = match failed_task_uids.first() {
            Some(uid) => self.find_failing_tasks(&state, payloads).await?.split_off(uid),
            None => BTreeSet::new(),
        };
        state.add_lost_tasks(&dependent_task_uids);
        let report = RecoveryReport {
            last_task_uid: state.last_task_uid(),
            skipped_task_uids,
            failed_task_uids,
            dependent_task_uids,
            ..Default::default()
        };
        self.write_founding_state(state, report).await
    }

    /// Applies the batches after the checkpoint, as the new cluster will, and commits nothing.
    async fn find_failing_tasks(
        &self,
        state: &TaskState,
        payloads: &PayloadStore,
    ) -> Result<BTreeSet<TaskUid>, BackupError> {
        let first_uid = self.engine.load_committed_state()?.map_or(0, |last| last.batch_uid + 1);
        let mut uids = BTreeSet::new();
        for batch in (first_uid..).map_while(|uid| state.get_replay_batch(uid)) {
            let mut tasks = Vec::new();
            for task in state.get_replay_tasks(batch) {
                let (uid, enqueued_at) = (task.uid, task.get_effective_time());
                let payload = match task.payload.filter(|_| task.operation.is_some()) {
                    Some(payload) => Some(payloads.read_payload(payload).await?),
                    None => None,
                };
                tasks.push(TaskInput {
                    uid,
                    enqueued_at,
                    operation: task.operation.clone(),
                    payload,
                });
            }
            let input = BatchInput { uid: batch.uid, engine_version: batch.engine_version, tasks };
            let outcomes = input.tasks.iter().zip(self.engine.apply_batch(&input)?.outcomes);
            uids.extend(outcomes.filter_map(|(task, outcome)| outcome.error.and(Some(task.uid))));
        }
        Ok(uids)
    }
}
