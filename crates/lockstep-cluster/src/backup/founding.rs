//! Turns the data directory of a stopped node into the only voter of a new cluster.
//!
//! Nothing else runs in the process, so these functions call the engine and the disk directly.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use lockstep_payload::{PayloadError, PayloadStore};
use lockstep_runtime::{Endpoint, Runtime};
use lockstep_tasks::{ApiKey, ReplayTask, TaskState};
use lockstep_types::{
    AppliedPosition, BatchInput, IndexEngine, TaskInput, TaskUid, TimestampMicros, VerifiedPayload,
};

use super::BackupError;
use super::catalog::BackupCatalog;
use super::format::{ApiKeys, Generation, to_file};
use super::founding_check::check_old_founders;
use super::timeline::Timeline;
use crate::consensus::{Member, decode_members, found_cluster, load_task_state};
use crate::replica::{DigestCheck, PeerKeys, verify_position};
use crate::{ClusterConfig, StartError};

const MIN_SKIPPED_UID_COUNT: u64 = 1_000_000;
/// The gap grows faster than any sustained update stream, so a later restore of the same backup
/// also skips the uids that an earlier restore has used since.
const SKIPPED_UIDS_PER_SECOND: u64 = 100;

/// What a new cluster has, and what it may have lost.
#[derive(Clone, Debug)]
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
}

/// The state that a restore founds a cluster from. Building it changes no file.
pub struct RestorePlan {
    catalog: BackupCatalog,
    /// Not yet read.
    timeline: Timeline,
    state: TaskState,
    history_end: HistoryEnd,
    /// Whether the backup's tasks after those of `state` are unreadable, so that its end is unknown.
    has_later_damage: bool,
    revocations_known_until: TimestampMicros,
}

/// The end of the old cluster's known tasks, from which the uid gap is counted.
#[derive(Clone, Copy)]
struct HistoryEnd {
    unused_uid: TaskUid,
    timestamp_micros: u64,
}

impl HistoryEnd {
    fn from_state(state: &TaskState) -> Self {
        Self { unused_uid: state.next_task_uid(), timestamp_micros: state.last_timestamp() }
    }
}

impl RestorePlan {
    /// Selects the tasks through `until_uid`, or through the end of the archive, and the newest keys
    /// that are not younger. Fails if the backup once had a selected task that it now lacks.
    /// With `allows_missing_keys`, the newest generation's API keys replace a missing record of them.
    pub fn new(
        catalog: BackupCatalog,
        until_uid: Option<TaskUid>,
        allows_missing_keys: bool,
    ) -> Result<Self, BackupError> {
        // Every `until_uid` counts the uid gap from the same task.
        let whole_plan = until_uid.map(|_| Self::new(catalog.clone(), None, true));
        let (backup_end, has_later_damage) = match whole_plan.transpose() {
            Ok(plan) => (plan.map(|plan| plan.history_end), false),
            Err(_) => (None, true),
        };
        let recorded_uid = catalog.read_recorded_task_uid()?;
        let (mut tasks, mut state) = Timeline::open(&catalog, |generation| {
            until_uid.is_none_or(|uid| generation.last_task_uid <= Some(uid))
        })?;
        let (timeline, generation_timestamp) = (tasks.clone(), state.last_timestamp());
        loop {
            let (task, engine_version) = match tasks.read_next_task(until_uid) {
                Ok(Some(task)) => task,
                Ok(None) if until_uid.is_some() || state.last_task_uid() >= recorded_uid => break,
                Ok(None) | Err(BackupError::Gap(_)) => {
                    let cause =
                        "a file in archive/ or generations/ is missing, or was never written";
                    return Err(build_gap_error(&state, cause));
                }
                Err(error @ (BackupError::Corrupt(_) | BackupError::Unsupported { .. })) => {
                    return Err(build_gap_error(&state, &error.to_string()));
                }
                Err(error) => return Err(error),
            };
            let replay = ReplayTask { engine_version: Some(engine_version), ..task.replay };
            state.recover_task(replay, task.record, task.summary);
        }
        let stored_keys = catalog.read_api_keys()?;
        // A writer stores the keys before the generation or the batches that it has read with them.
        let manifest = &timeline.generation.manifest;
        let mut revocations_known_until = match (&stored_keys, backup_end) {
            (None, _) => generation_timestamp,
            (Some(_), end) => end.map_or(state.last_timestamp(), |end| end.timestamp_micros),
        };
        if !manifest.is_stale {
            revocations_known_until = revocations_known_until.max(manifest.started_at);
        }
        let newest_keys = match stored_keys {
            None if allows_missing_keys => {
                Some(ApiKeys::from_state(&Timeline::open(&catalog, |_| true)?.1))
            }
            None if catalog.expects_api_keys()? => {
                return Err(BackupError::Unusable(
                    "the backup's file `api-keys` is missing; to restore the keys of the newest \
                     generation, including any that were revoked after it, add \
                     `--allow-missing-api-keys`"
                        .into(),
                ));
            }
            keys => keys,
        };
        let key_timestamp = newest_keys.as_ref().and_then(|keys| keys.last_timestamp);
        revocations_known_until = revocations_known_until.max(key_timestamp.unwrap_or(0));
        if let Some(ApiKeys { mut keys, .. }) =
            newest_keys.filter(|keys| keys.revision > state.api_key_revision())
        {
            keys.retain(|key| until_uid.is_none() || key.created_at <= state.last_timestamp());
            state.replace_api_keys(keys);
        }
        let history_end = backup_end
            .filter(|end| end.unused_uid >= state.next_task_uid())
            .unwrap_or_else(|| HistoryEnd::from_state(&state));
        Ok(Self {
            catalog,
            timeline,
            state,
            history_end,
            has_later_damage,
            revocations_known_until,
        })
    }

    /// Fails if the old founders would not find a cluster that the node of `config` restores.
    /// Returns `true` instead if its `--peers` names none of the old members.
    pub fn check_old_founders(&self, config: &ClusterConfig) -> Result<bool, BackupError> {
        // With `--until-task`, the newest generation is not needed, and may be damaged.
        let newest = self.catalog.find_newest_generation().ok().flatten();
        let members = match newest.and_then(|newest| self.read_members(&newest).ok()) {
            Some(members) => members,
            None => self.read_members(&self.timeline.generation)?,
        };
        check_old_founders(config, &members)
    }

    /// Returns the members of `generation`, or those that the archive has seen since.
    fn read_members(&self, generation: &Generation) -> Result<Vec<Member>, BackupError> {
        let archived = self.catalog.read_membership()?;
        if let Some(list) = archived.filter(|list| list.log_position >= generation.log_position) {
            return Ok(list.members);
        }
        let bytes = self.catalog.directory.read_file(generation.manifest.task_state)?;
        decode_members((*bytes).as_ref(), generation.manifest.task_store_version)
            .map_err(|error| BackupError::Unusable(format!("cannot decode the members: {error}")))
    }

    /// The size of the generation's files.
    pub fn count_bytes(&self) -> u64 {
        self.timeline.generation.manifest.list_files().iter().map(|file| file.size_bytes).sum()
    }
}

/// `state` has the tasks before the gap.
fn build_gap_error(state: &TaskState, cause: &str) -> BackupError {
    let advice = state.last_task_uid().map_or(String::new(), |uid| {
        format!("; to accept the loss of every task after {uid}, add `--until-task {uid}`")
    });
    BackupError::Unusable(format!(
        "the backup has a gap at task {}: {cause}{advice}",
        state.next_task_uid()
    ))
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
    /// The first uid of the new cluster. `None` derives it from the age of the state.
    pub next_task_uid: Option<TaskUid>,
    /// The API keys that the new cluster must not have.
    pub excluded_key_uids: Vec<String>,
}

impl StoppedNode {
    /// Founds a cluster from `plan` in an empty data directory. `report_progress` receives the size
    /// of each copied chunk.
    pub async fn restore_backup(
        &self,
        plan: RestorePlan,
        report_progress: impl Fn(u64),
    ) -> Result<RecoveryReport, BackupError> {
        let RestorePlan {
            catalog,
            mut timeline,
            mut state,
            history_end,
            has_later_damage,
            revocations_known_until,
        } = plan;
        self.remove_excluded_keys(&mut state)?;
        let next_task_uid = self.select_next_task_uid(&state, history_end)?;
        if has_later_damage && self.next_task_uid.is_none() {
            return Err(BackupError::Unusable(format!(
                "the backup is damaged after `--until-task`, so the uids that are in use are \
                 unknown; add `--next-task-uid {next_task_uid}`, or a higher uid if the old cluster \
                 or an earlier restore may have reached it"
            )));
        }
        timeline.install_checkpoint(&*self.engine, &report_progress)?;
        let payloads = self.open_payload_store().await?;
        let Generation { manifest, last_task_uid, .. } = timeline.generation.clone();
        for payload in &manifest.payloads {
            let bytes = catalog.directory.read_file(to_file(payload))?;
            payloads
                .import_payload(payload.id, VerifiedPayload { hash: payload.hash, bytes })
                .await?;
            report_progress(payload.size_bytes);
        }
        while Some(timeline.get_next_task_uid()) <= state.last_task_uid()
            && let Some((task, _)) = timeline.read_next_task(None)?
        {
            if let Some(payload) =
                task.replay.payload.filter(|_| Some(task.replay.uid) > last_task_uid)
                && let Some(content) = timeline.read_payload(&task)?
            {
                payloads.import_payload(payload.id, content).await?;
            }
        }
        let position = manifest.checkpoint.map(|checkpoint| checkpoint.position);
        let report = self.found_from_state(state, position, &payloads, next_task_uid).await?;
        Ok(RecoveryReport { revocations_known_until, ..report })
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

    async fn open_payload_store(&self) -> Result<PayloadStore, PayloadError> {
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
        if state.is_sharded() || state.get_pending_split().is_some() {
            return Err(BackupError::Unusable("a cluster with shards cannot be recovered".into()));
        }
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

    async fn found_from_state(
        &self,
        mut state: TaskState,
        checkpoint: Option<AppliedPosition>,
        payloads: &PayloadStore,
        next_task_uid: TaskUid,
    ) -> Result<RecoveryReport, BackupError> {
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
            unlisted_task_uids: 0..0,
            api_keys: state.api_keys().cloned().collect(),
            revocations_known_until: 0,
        };
        found_cluster(&self.config, &self.runtime, state).await.map_err(|source| {
            BackupError::Io { path: self.config.data_directory.clone(), source }
        })?;
        Ok(report)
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
