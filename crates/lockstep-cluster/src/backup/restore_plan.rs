//! Builds the task state of a restore from a backup directory.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_tasks::{RecoveredBatch, ReplayTask, TaskState};
use lockstep_types::{Checkpoint, IndexFile, ShardId, TaskUid, TimestampMicros};

use super::BackupError;
use super::catalog::BackupCatalog;
use super::format::{ApiKeys, Generation};
use super::founding_check::check_old_founders;
use super::timeline::{Timeline, describe_young_generation};
use crate::ClusterConfig;
use crate::consensus::{Member, decode_members};
use crate::replica::count_tasks;

/// The state that a restore founds a cluster from. Building it changes no file.
pub struct RestorePlan {
    pub(super) catalog: BackupCatalog,
    /// Not yet read.
    pub(super) timeline: Timeline,
    pub(super) state: TaskState,
    pub(super) history_end: HistoryEnd,
    /// Whether the backup's tasks after those of `state` are unreadable, so that its end is unknown.
    pub(super) has_later_damage: bool,
    pub(super) revocations_known_until: TimestampMicros,
    /// The backup does not know that this task and the later ones have finished.
    pub(super) first_unfinished_uid: TaskUid,
    /// Why each generation that is newer than that of `timeline` is unusable.
    pub(super) skipped_damage: Vec<String>,
    request: RestoreRequest,
}

#[derive(Clone, Default)]
struct RestoreRequest {
    until_uid: Option<TaskUid>,
    allows_missing_keys: bool,
    /// No generation with one of these is used. Each has a description of its damage.
    damaged_files: BTreeMap<IndexFile, String>,
}

/// The damaged generations that a restore would otherwise have started from.
#[derive(Default)]
struct SkippedGenerations {
    causes: Vec<String>,
    /// The last task that one of them is known to hold.
    last_task_uid: Option<TaskUid>,
    has_unreadable_record: bool,
}

/// The end of the old cluster's known tasks, from which the uid gap is counted.
#[derive(Clone, Copy)]
pub(super) struct HistoryEnd {
    pub unused_uid: TaskUid,
    pub timestamp_micros: u64,
}

impl HistoryEnd {
    pub fn from_state(state: &TaskState) -> Self {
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
        let request = RestoreRequest { until_uid, allows_missing_keys, ..Default::default() };
        Self::from_request(catalog, request)
    }

    /// Returns a plan for the same tasks from a generation without `file`, whose damage is `cause`.
    pub(super) fn exclude_file(
        mut self,
        file: IndexFile,
        cause: String,
    ) -> Result<Self, BackupError> {
        if self.request.damaged_files.insert(file, cause.clone()).is_some() {
            return Err(BackupError::DamagedFile { file, cause });
        }
        Self::from_request(self.catalog, self.request)
    }

    fn from_request(catalog: BackupCatalog, request: RestoreRequest) -> Result<Self, BackupError> {
        let RestoreRequest { until_uid, allows_missing_keys, .. } = request;
        // Every `until_uid` counts the uid gap from the same task.
        let whole_plan = until_uid.map(|_| Self::new(catalog.clone(), None, true));
        let (backup_end, has_later_damage) = match whole_plan.transpose() {
            Ok(plan) => (plan.map(|plan| plan.history_end), false),
            Err(_) => (None, true),
        };
        let recorded_uid = catalog.read_recorded_task_uid().map_err(|error| {
            let Some(cause) = error.describe_damage() else { return error };
            BackupError::Unusable(format!(
                "{cause}; to restore without a check for lost records, and with the webhooks of the \
                 generation, delete that file"
            ))
        })?;
        let unfinished_tasks = catalog.read_unfinished_tasks()?;
        let (mut tasks, mut state, skipped) = open_intact_generation(&catalog, &request)?;
        tasks.include_unfinished_tasks(unfinished_tasks);
        let recorded_uid = recorded_uid.max(skipped.last_task_uid);
        let (timeline, generation_timestamp) = (tasks.clone(), state.last_timestamp());
        let mut batches = Vec::new();
        loop {
            let (task, engine_version) = match tasks.read_next_task(until_uid) {
                Ok(Some(task)) => task,
                Ok(None) if until_uid.is_some() => break,
                Ok(None)
                    if state.last_task_uid() >= recorded_uid
                        && (!skipped.has_unreadable_record
                            || catalog.ends_before_task(state.next_task_uid())?) =>
                {
                    break;
                }
                Ok(None) | Err(BackupError::Gap(_)) => {
                    let cause = skipped.causes.last().map_or(
                        "a file in archive/, generations/ or unfinished-tasks/ is missing or was never written",
                        String::as_str,
                    );
                    return Err(build_gap_error(&state, &batches, cause));
                }
                Err(error) => {
                    let cause = error.describe_damage();
                    return Err(
                        cause.map_or(error, |cause| build_gap_error(&state, &batches, &cause))
                    );
                }
            };
            let replay = ReplayTask { engine_version: Some(engine_version), ..task.replay };
            batches.extend(tasks.take_batch(replay.uid));
            state.recover_task(replay, task.record, task.summary);
        }
        if state.uses_decisions() || batches.iter().any(|batch| batch.sharded.is_some()) {
            recover_decisions(&mut state, batches, until_uid)?;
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
        if let Some(list) = catalog.read_webhooks()?
            && list.log_position >= timeline.generation.log_position
        {
            state.replace_webhooks(list.webhooks);
        }
        let first_unfinished_uid = tasks.get_first_unfinished_uid().unwrap_or(TaskUid::MAX);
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
            first_unfinished_uid,
            skipped_damage: skipped.causes,
            request,
        })
    }

    pub(super) fn has_until_task(&self) -> bool {
        self.request.until_uid.is_some()
    }

    /// Fails if the plan restores through the end of the backup, and a writer has moved that end.
    pub(super) fn check_end_unchanged(&self) -> Result<(), BackupError> {
        if self.request.until_uid.is_none()
            && self.catalog.read_recorded_task_uid()? > self.state.last_task_uid()
        {
            return Err(BackupError::Unusable(
                "the backup is still growing, and every shard must end with the same task; add the \
                 `--until-task` that this command has printed on the voter"
                    .into(),
            ));
        }
        Ok(())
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

    /// Returns the shard that the node of `config` has in the restored cluster.
    pub fn find_node_shard(&self, config: &ClusterConfig) -> Result<ShardId, BackupError> {
        let shard = self.state.get_recovered_shard(&config.name).unwrap_or(config.requested_shard);
        self.state.has_shard(shard).then_some(shard).ok_or_else(|| {
            let shards = Vec::from_iter(self.state.list_shards());
            BackupError::Unusable(format!(
                "`--shard` is {shard}, and the backup has the shards {shards:?}"
            ))
        })
    }

    pub(super) fn find_checkpoint(&self, shard: ShardId) -> Option<Arc<Checkpoint>> {
        let checkpoints = self.timeline.generation.manifest.list_checkpoints();
        checkpoints.find_checkpoint(&self.state, shard).cloned()
    }

    /// The size of the files and payloads that a node of `shard` reads.
    pub fn count_bytes(&self, shard: ShardId) -> u64 {
        let checkpoint = self.find_checkpoint(shard);
        let files = checkpoint.iter().flat_map(|checkpoint| &checkpoint.files);
        let first_uid = count_tasks(checkpoint.as_ref().map(|checkpoint| checkpoint.position));
        let tasks = self.state.get_replay_tasks_from(first_uid);
        let tasks = tasks.filter(|task| self.state.is_payload_needed(task, shard));
        let payload_sizes = tasks.filter_map(|task| Some(task.payload?.size_bytes));
        files.map(|file| file.size_bytes).chain(payload_sizes).sum()
    }
}

/// Starts at the newest generation that is old enough for `request` and not known to be damaged.
fn open_intact_generation(
    catalog: &BackupCatalog,
    request: &RestoreRequest,
) -> Result<(Timeline, TaskState, SkippedGenerations), BackupError> {
    let mut skipped = SkippedGenerations::default();
    let mut cause = "the directory holds no backup".to_owned();
    for name in catalog.list_generations()?.iter().rev() {
        let generation = match catalog.read_generation(name) {
            Ok(generation) => generation,
            Err(error) => {
                skipped.causes.push(error.describe_damage().ok_or(error)?);
                skipped.has_unreadable_record = true;
                continue;
            }
        };
        let last_uid = generation.last_task_uid;
        let is_too_young = |uid| request.until_uid.is_some_and(|until_uid| uid > Some(until_uid));
        // With shards, a restore aborts the undecided tasks, which only the task state identifies.
        let checkpoints = generation.manifest.list_checkpoints();
        let has_shards = checkpoints.0.len() > 1;
        if is_too_young(if has_shards { checkpoints.get_last_task_uid() } else { last_uid }) {
            cause = describe_young_generation(last_uid);
            continue;
        }
        let files = generation.manifest.list_files();
        let damage = match files.iter().find_map(|file| request.damaged_files.get(file)) {
            Some(damage) => damage.clone(),
            None => match Timeline::from_generation(catalog, generation) {
                Ok((_, state)) if has_shards && is_too_young(state.get_last_decided_task_uid()) => {
                    cause = describe_young_generation(state.get_last_decided_task_uid());
                    continue;
                }
                Ok((timeline, state)) => return Ok((timeline, state, skipped)),
                Err(error) => error.describe_damage().ok_or(error)?,
            },
        };
        skipped.causes.push(damage);
        skipped.last_task_uid = skipped.last_task_uid.max(last_uid);
    }
    skipped.causes.dedup();
    if !skipped.causes.is_empty() {
        cause = format!("no generation is intact: {}", skipped.causes.join("; "));
    }
    Err(BackupError::Unusable(cause))
}

/// Gives the recovered tasks their original batches, because the shards apply logged decisions.
fn recover_decisions(
    state: &mut TaskState,
    batches: Vec<RecoveredBatch>,
    until_uid: Option<TaskUid>,
) -> Result<(), BackupError> {
    let result = batches.into_iter().try_for_each(|batch| state.recover_batch(batch));
    let is_undecided = |uid| state.is_sharded() && state.get_task_decision(uid).is_none();
    let cause = match (result, until_uid) {
        (Err(error), _) => format!("the backup has a gap: {}", error.message),
        (Ok(()), Some(uid)) if is_undecided(uid) => format!(
            "with shards, a restore ends with a whole batch, and the backup has none that ends with \
             task {uid}"
        ),
        (Ok(()), _) => return Ok(()),
    };
    let advice = state.get_last_decided_task_uid().map_or(String::new(), |uid| {
        format!("; to restore the batches before that, use `--until-task {uid}`")
    });
    Err(BackupError::Unusable(cause + &advice))
}

/// `last_uid` is the last task that can be restored.
pub(super) fn format_loss_advice(last_uid: Option<TaskUid>, has_shards: bool) -> String {
    let scope = if has_shards {
        " on the voter and on every other shard, also if already restored"
    } else {
        ""
    };
    last_uid.map_or(String::new(), |uid| {
        format!("; to accept the loss of every task after {uid}, add `--until-task {uid}`{scope}")
    })
}

/// `state` has the tasks before the gap, and lacks the decisions of the archived `batches`.
fn build_gap_error(state: &TaskState, batches: &[RecoveredBatch], cause: &str) -> BackupError {
    let has_shards = state.is_sharded() || batches.iter().any(|batch| batch.sharded.is_some());
    let archived_uid = batches.last().map(|batch| batch.position.task_uid);
    let last_uid = match has_shards {
        true => state.get_last_decided_task_uid().max(archived_uid),
        false => state.last_task_uid(),
    };
    let advice = format_loss_advice(last_uid, has_shards);
    BackupError::Unusable(format!(
        "the backup has a gap at task {}: {cause}{advice}",
        state.next_task_uid()
    ))
}
