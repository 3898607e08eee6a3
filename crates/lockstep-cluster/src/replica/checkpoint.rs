//! Periodic checkpoints. One is committed only after the log confirms its digest, so a restart
//! and a snapshot never resurrect a divergent state or a task that an operator failed.

use std::sync::Arc;

use lockstep_runtime::Priority;
use lockstep_types::{AppliedPosition, EngineError};

use super::Replica;
use super::progress::{Verdict, count_batches, verify_position};

impl Replica {
    pub(super) async fn run_checkpoints(self: Arc<Self>) {
        loop {
            tokio::time::sleep(self.config.checkpoint_interval).await;
            let result = self.take_checkpoint().await;
            if let Err(error @ EngineError::Corrupt(_)) = &result {
                self.record_corruption(error);
                let checkpoint = self.progress.borrow().checkpoint;
                self.restore_after_fault(count_batches(checkpoint));
            }
            let message = result.err().map(|error| format!("cannot take a checkpoint: {error}"));
            let mut activity = self.activity.lock();
            if let Some(message) = message.as_ref().filter(|_| activity.checkpoint_error.is_none())
            {
                tracing::warn!("{message}");
            }
            activity.checkpoint_error = message;
        }
    }

    /// Does nothing if the published version is committed already, or is replaced meanwhile.
    pub(crate) async fn take_checkpoint(&self) -> Result<(), EngineError> {
        let session_nonce = self.get_session_nonce();
        let is_newer = |position: Option<AppliedPosition>| {
            let progress = self.progress.borrow();
            progress.session_nonce == session_nonce
                && count_batches(position) > count_batches(progress.checkpoint)
        };
        if !is_newer(self.get_position()) {
            return Ok(());
        }
        let checkpoint =
            self.call_engine(Priority::Background, |engine| engine.create_checkpoint());
        let Some(checkpoint) = checkpoint.await? else { return Ok(()) };
        let position = checkpoint.position;
        if !self.wait_for_matching_digest(position, session_nonce).await {
            return Ok(());
        }
        self.consensus.sync_state().await;
        let _guard = self.checkpoint_lock.lock().await;
        if !is_newer(Some(position)) {
            return Ok(());
        }
        self.call_engine(Priority::Background, move |engine| engine.commit_checkpoint(&checkpoint))
            .await?;
        self.progress.send_modify(|progress| {
            if progress.session_nonce == session_nonce {
                progress.checkpoint = Some(position);
            }
        });
        let mut activity = self.activity.lock();
        activity.counters.checkpoint_count += 1;
        activity.last_progress_at = self.get_time();
        Ok(())
    }

    /// Waits until the batch at `position` is finished or the session ends.
    async fn wait_for_matching_digest(
        &self,
        position: AppliedPosition,
        session_nonce: u64,
    ) -> bool {
        let mut applied = self.consensus.watch_applied();
        let mut progress = self.progress.subscribe();
        loop {
            let verdict = self.consensus.read_state(|state| verify_position(state, position));
            if verdict != Verdict::Unfinished {
                return verdict == Verdict::Matches;
            }
            tokio::select! {
                biased;
                Ok(()) = applied.changed() => {}
                _ = progress.wait_for(|progress| progress.session_nonce != session_nonce) => return false,
            }
        }
    }
}
