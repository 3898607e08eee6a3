//! Periodic checkpoints. One is committed only after the log confirms its digest, so a restart
//! and a snapshot never resurrect a divergent state or a task that an operator failed.

use std::sync::Arc;

use lockstep_runtime::Priority;
use lockstep_types::{AppliedPosition, EngineError};
use parking_lot::Mutex;

use crate::replica::{
    DigestCheck, ReplicaContext, ReplicaState, Restore, count_batches, verify_position,
};
use crate::snapshot::delete_obsolete_fallback;

pub(crate) struct Checkpointer {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    error: Mutex<Option<String>>,
}

impl Checkpointer {
    pub fn new(context: Arc<ReplicaContext>, state: Arc<ReplicaState>) -> Arc<Self> {
        Arc::new(Self { context, state, error: Mutex::default() })
    }

    /// Returns why the last checkpoint failed.
    pub fn get_error(&self) -> Option<String> {
        self.error.lock().clone()
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            tokio::time::sleep(self.context.config.checkpoint_interval).await;
            let deletion = delete_obsolete_fallback(&self.context, &self.state).await;
            let result = self.take_checkpoint().await.and(deletion);
            if let Err(error @ EngineError::Corrupt(_)) = &result {
                self.state.record_corruption(error);
                let checkpoint = self.state.get_progress().checkpoint;
                self.state.restore_after_fault(count_batches(checkpoint), Restore::ByRepair);
            }
            let message = result.err().map(|error| format!("cannot take a checkpoint: {error}"));
            let mut last_error = self.error.lock();
            if let Some(message) = message.as_ref().filter(|_| last_error.is_none()) {
                tracing::warn!("{message}");
            }
            *last_error = message;
        }
    }

    /// Does nothing if the published version is committed already, or is replaced meanwhile.
    pub async fn take_checkpoint(&self) -> Result<(), EngineError> {
        let session_nonce = self.state.get_session_nonce();
        let is_newer = |position: Option<AppliedPosition>| {
            let progress = self.state.get_progress();
            progress.session_nonce == session_nonce
                && count_batches(position) > count_batches(progress.checkpoint)
        };
        if !is_newer(self.state.get_position()) {
            return Ok(());
        }
        let checkpoint =
            self.context.call_engine(Priority::Background, |engine| engine.create_checkpoint());
        let Some(checkpoint) = checkpoint.await? else { return Ok(()) };
        let position = checkpoint.position;
        if !self.wait_for_matching_digest(position, session_nonce).await {
            return Ok(());
        }
        self.context.consensus.sync_state().await;
        let _guard = self.state.lock_checkpoint().await;
        if !is_newer(Some(position)) {
            return Ok(());
        }
        self.context
            .call_engine(Priority::Background, move |engine| engine.commit_checkpoint(&checkpoint))
            .await?;
        self.state.update_progress(|progress| {
            if progress.session_nonce == session_nonce {
                progress.checkpoint = Some(position);
            }
            true
        });
        self.state.update_counters(|counters| counters.checkpoint_count += 1);
        self.state.record_durable_progress();
        Ok(())
    }

    /// Waits until the batch at `position` is finished or the session ends.
    async fn wait_for_matching_digest(
        &self,
        position: AppliedPosition,
        session_nonce: u64,
    ) -> bool {
        let mut applied = self.context.consensus.watch_applied();
        let mut progress = self.state.watch_progress();
        loop {
            let check = self.context.consensus.read_state(|state| verify_position(state, position));
            if check != DigestCheck::Unfinished {
                return check == DigestCheck::Matches;
            }
            tokio::select! {
                biased;
                Ok(()) = applied.changed() => {}
                _ = progress.wait_for(|progress| progress.session_nonce != session_nonce) => return false,
            }
        }
    }
}
