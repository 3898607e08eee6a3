//! Turns the data directory of a stopped node into the only voter of a new cluster.
//!
//! Nothing else runs in the process, so these functions call the engine and the disk directly.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use lockstep_payload::{PayloadError, PayloadStore};
use lockstep_runtime::{Endpoint, Runtime};
use lockstep_tasks::TaskState;
use lockstep_types::{AppliedPosition, IndexEngine, TaskUid, VerifiedPayload};

use super::{BackupDirectory, BackupError, to_file};
use crate::consensus::{decode_task_state, found_cluster, load_task_state};
use crate::replica::{DigestCheck, verify_position};
use crate::{ClusterConfig, StartError};

const MIN_SKIPPED_UID_COUNT: u64 = 1_000_000;
/// The gap grows faster than any sustained update stream, so a later restore of the same backup
/// also skips the uids that an earlier restore has used since.
const SKIPPED_UIDS_PER_SECOND: u64 = 100;
const COPY_CHUNK_BYTES: usize = 8 << 20;

/// What a new cluster has, and what it may have lost.
#[derive(Clone, Debug)]
pub struct RecoveryReport {
    pub last_task_uid: Option<TaskUid>,
    /// The old cluster may have acknowledged tasks with these uids.
    pub skipped_task_uids: Range<TaskUid>,
    /// Tasks that fail in the new cluster, because this node lacks their payloads.
    pub failed_task_uids: BTreeSet<TaskUid>,
}

/// A locked data directory on which no node runs.
pub struct StoppedNode {
    pub config: ClusterConfig,
    pub runtime: Runtime,
    pub engine: Arc<dyn IndexEngine>,
    /// The first uid of the new cluster. `None` derives it from the age of the state.
    pub next_task_uid: Option<TaskUid>,
}

impl StoppedNode {
    /// Founds a cluster from `backup` in an empty data directory. `report_progress` receives the
    /// size of each copied chunk.
    pub async fn restore_backup(
        &self,
        backup: &BackupDirectory,
        report_progress: impl Fn(u64),
    ) -> Result<RecoveryReport, BackupError> {
        let manifest = backup.read_manifest()?;
        let state = decode_task_state(
            (*backup.read_file(manifest.task_state)?).as_ref(),
            lockstep_types::versions::TASK_STORE.current,
        )
        .map_err(|error| BackupError::Unusable(format!("cannot decode the task state: {error}")))?;
        let next_task_uid = self.select_next_task_uid(&state)?;
        self.engine.load_committed_state()?;
        if let Some(checkpoint) = &manifest.checkpoint {
            for (file, mut offset) in self.engine.set_transfer_target(checkpoint)? {
                let content = backup.read_file(file)?;
                for chunk in (*content).as_ref()[offset as usize..].chunks(COPY_CHUNK_BYTES) {
                    self.engine.append_to_download(file, offset, chunk)?;
                    offset += chunk.len() as u64;
                    report_progress(chunk.len() as u64);
                }
            }
            self.engine.install_checkpoint(checkpoint)?;
        }
        let payloads = self.open_payload_store().await?;
        for payload in &manifest.payloads {
            let content =
                VerifiedPayload { hash: payload.hash, bytes: backup.read_file(to_file(payload))? };
            payloads.import_payload(payload.id, content).await?;
            report_progress(payload.size_bytes);
        }
        let position = manifest.checkpoint.map(|checkpoint| checkpoint.position);
        self.found_from_state(state, position, &payloads, next_task_uid).await
    }

    /// Founds a cluster from this node's own log, checkpoint and payloads.
    pub async fn recover_cluster(&self) -> Result<RecoveryReport, BackupError> {
        let state = load_task_state(&self.config, &self.runtime).await?;
        if state.last_task_uid().is_none() {
            let path = self.config.data_directory.display();
            return Err(BackupError::Unusable(format!("the data directory {path} holds no task")));
        }
        let next_task_uid = self.select_next_task_uid(&state)?;
        let position = self.engine.load_committed_state()?;
        self.found_from_state(state, position, &self.open_payload_store().await?, next_task_uid)
            .await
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
    fn select_next_task_uid(&self, state: &TaskState) -> Result<TaskUid, BackupError> {
        self.config.validate().map_err(StartError::Config)?;
        let unused_uid = state.next_task_uid();
        let age_micros =
            self.runtime.clock.get_wall_time_micros().saturating_sub(state.last_timestamp());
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
        let is_checkpoint_usable = checkpoint
            .map_or(state.retention().floor.is_none(), |position| {
                verify_position(&state, position) == DigestCheck::Matches
            });
        if !is_checkpoint_usable {
            let message = "the index checkpoint is older than the retained tasks or differs from \
                           the log; use another node or a backup";
            return Err(BackupError::Unusable(message.into()));
        }
        state.reset_retention(checkpoint.map(|position| position.batch_uid));
        let mut failed_task_uids = BTreeSet::new();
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
        let report = RecoveryReport {
            last_task_uid: state.last_task_uid(),
            skipped_task_uids,
            failed_task_uids,
        };
        found_cluster(&self.config, &self.runtime, state).await;
        Ok(report)
    }
}
