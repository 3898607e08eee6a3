//! Decides when the leader starts a batch.

use std::time::Duration;

use lockstep_tasks::MAX_BATCH_TASK_COUNT;
use tokio::time::Instant;

/// A batch has a cost of its own, so the interval between batches grows with the unfinished ones.
/// A task that follows a longer pause starts its batch in the Raft round that registers it.
const INTERVAL_PER_UNFINISHED_BATCH: Duration = Duration::from_millis(1);
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(40);

pub(super) struct BatchPacer {
    /// Tasks in the log that no `StartBatch` follows.
    pub unbatched_task_count: u64,
    last_batch_at: Instant,
}

impl BatchPacer {
    pub fn new() -> Self {
        Self { unbatched_task_count: 0, last_batch_at: Instant::now() }
    }

    pub fn record_registration(&mut self) {
        self.unbatched_task_count += 1;
    }

    /// Returns the number of `StartBatch` entries to append now.
    pub fn take_due_batches(&mut self, unfinished_batch_count: u64) -> u64 {
        let excess_count = unfinished_batch_count.saturating_sub(1).min(1000) as u32;
        let interval = MAX_BATCH_INTERVAL.min(INTERVAL_PER_UNFINISHED_BATCH * excess_count);
        let is_due = self.unbatched_task_count >= MAX_BATCH_TASK_COUNT
            || (self.unbatched_task_count > 0 && self.last_batch_at.elapsed() >= interval);
        if !is_due {
            return 0;
        }
        self.last_batch_at = Instant::now();
        std::mem::take(&mut self.unbatched_task_count).div_ceil(MAX_BATCH_TASK_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tasks_share_a_batch_only_behind_a_backlog() {
        let mut pacer = BatchPacer::new();
        pacer.record_registration();
        assert_eq!(pacer.take_due_batches(1), 1);
        for _ in 0..3 {
            pacer.record_registration();
            assert_eq!(pacer.take_due_batches(11), 0);
        }
        tokio::time::advance(MAX_BATCH_INTERVAL).await;
        assert_eq!((pacer.take_due_batches(11), pacer.take_due_batches(0)), (1, 0));
    }
}
