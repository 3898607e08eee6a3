//! Publishes a version after a start or a fault: from the local checkpoint, a peer or the log.
//!
//! Only a failed checksum or a wrong digest lets it delete the local files, and only if the whole
//! log is retained. After any other error they stay until a verified snapshot replaces them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use lockstep_runtime::Priority;
use lockstep_types::EngineError;

use crate::replica::{ApplierPhase, DigestCheck, ReplicaContext, ReplicaState, Restore};
use crate::snapshot::{SnapshotClient, TransferError, delete_fallback, verify_checkpoint};

/// Each time this many loads have failed without a checksum error, which takes about half a minute,
/// a peer's files are tried too.
const LOAD_FAILURES_PER_TRANSFER: u32 = 32;

pub(super) struct Restorer {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    snapshots: Arc<SnapshotClient>,
    load_failure_count: AtomicU32,
}

impl Restorer {
    pub fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        snapshots: Arc<SnapshotClient>,
    ) -> Self {
        Self { context, state, snapshots, load_failure_count: AtomicU32::new(0) }
    }

    /// After an error, or after it has found corruption, the caller calls it again.
    pub async fn restore_state(&self, restore: Restore) -> Result<(), TransferError> {
        if restore != Restore::FromLocalCheckpoint {
            return self.replace_state(restore).await;
        }
        match self.load_checkpoint().await {
            Err(error @ EngineError::Corrupt(_)) => {
                self.state.record_corruption(&error);
                self.state.end_session(Restore::ByRepair);
                Ok(())
            }
            // A peer's files would be as unreadable for this release.
            Err(error @ EngineError::Unsupported(_)) => Err(error.into()),
            Err(error)
                if !(self.load_failure_count.fetch_add(1, Relaxed) + 1)
                    .is_multiple_of(LOAD_FAILURES_PER_TRANSFER) =>
            {
                Err(error.into())
            }
            Err(error) => match self.snapshots.transfer_snapshot().await {
                Err(TransferError::NoSource(_)) if self.repair_checkpoint().await => Ok(()),
                result => result.or(Err(error.into())),
            },
            Ok(()) => Ok(()),
        }
    }

    /// Makes one attempt. The scrub asks for another if the files stay unreadable.
    pub async fn replace_unreadable_files(&self) {
        self.state.update_progress(|progress| std::mem::take(&mut progress.needs_replacement));
        self.repair_checkpoint().await;
    }

    /// Returns whether peers' copies have replaced the bad files of the committed checkpoint.
    async fn repair_checkpoint(&self) -> bool {
        let Some(checkpoint) = self.context.engine.get_committed_checkpoint() else { return false };
        let result = self.snapshots.repair_checkpoint(&checkpoint).await;
        result.inspect_err(|error| tracing::warn!(%error, "cannot repair the index files")).is_ok()
    }

    /// Returns whether the fallback checkpoint continues the log, and is installed. It is used once,
    /// because it may lead to a wrong state too.
    async fn install_fallback(&self) -> Result<bool, EngineError> {
        let fallback = (self.context.engine.get_fallback_checkpoint())
            .filter(|fallback| verify_checkpoint(&self.context, fallback) == DigestCheck::Matches);
        let Some(fallback) = fallback else { return Ok(false) };
        if let Err(error) = self.snapshots.repair_checkpoint(&fallback).await {
            tracing::warn!(%error, "cannot install the fallback checkpoint");
            return Ok(false);
        }
        delete_fallback(&self.context).await.map(|()| true)
    }

    async fn load_checkpoint(&self) -> Result<(), EngineError> {
        if self.state.get_phase() != ApplierPhase::Retrying {
            self.state.set_phase(ApplierPhase::Loading);
        }
        let _guard = self.state.lock_checkpoint().await;
        let load =
            self.context.call_engine(Priority::Foreground, |engine| engine.load_committed_state());
        self.state.begin_session(load.await?);
        self.load_failure_count.store(0, Relaxed);
        Ok(())
    }

    async fn replace_state(&self, restore: Restore) -> Result<(), TransferError> {
        if restore == Restore::AheadOfLog
            && let Some(checkpoint) = self.context.engine.get_committed_checkpoint()
            && verify_checkpoint(&self.context, &checkpoint) == DigestCheck::Matches
        {
            self.state.update_progress(|progress| {
                let pending_restore = &mut progress.pending_restore;
                let is_unchanged = *pending_restore == Some(restore);
                if is_unchanged {
                    *pending_restore = Some(Restore::FromLocalCheckpoint);
                }
                is_unchanged
            });
            return Ok(());
        }
        // The source of a rejected copy may still offer it.
        if restore != Restore::ByRepair && self.install_fallback().await? {
            return Ok(());
        }
        let no_source = match self.snapshots.transfer_snapshot().await {
            Err(error @ TransferError::NoSource(_)) => error,
            result => return result,
        };
        if restore == Restore::ByRepair {
            if self.repair_checkpoint().await {
                return Ok(());
            }
            match self.load_checkpoint().await {
                Err(EngineError::Corrupt(_)) => {}
                result => return Ok(result?),
            }
            if self.install_fallback().await? {
                return Ok(());
            }
        }
        // After a restart, an entry that released payloads can be in the log but not applied again.
        let log = self.context.consensus.get_log_status();
        if log.applied_index < log.last_index
            || self.context.consensus.read_state(|state| state.get_replay_batch(0).is_none())
            || self.context.get_own_retention_floor() > 0
        {
            return Err(no_source);
        }
        Ok(self.erase_state().await?)
    }

    /// Like [`Self::erase_state`], and also deletes what a later transfer could have reused.
    pub async fn erase_files(&self) -> Result<(), EngineError> {
        self.erase_state().await?;
        self.context.call_engine(Priority::Foreground, |engine| engine.discard_copies()).await?;
        self.state.update_progress(|progress| std::mem::take(&mut progress.may_have_copies));
        Ok(())
    }

    /// Deletes the index files, and publishes an empty version.
    async fn erase_state(&self) -> Result<(), EngineError> {
        self.state.withdraw_state().await?;
        self.load_checkpoint().await
    }
}
