//! Delays the responses of a busy index while the cluster is behind with applying tasks.
//!
//! Tasks apply in one order, so a backlog delays every index. The delay slows clients that wait for
//! their responses to the pace of the applier, and makes the backlog a part of the drain time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lockstep_types::TaskUid;
use tokio::time::Instant;

use crate::consensus::Consensus;
use crate::replica::{ReplicaState, count_tasks};

/// The most tasks that may precede one without a delay of its response.
const MAX_BACKLOG_TASK_COUNT: u64 = 128;
/// An applier without progress for this long has no pace, and delays nothing until it continues.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Backlog {
    consensus: Consensus,
    state: Arc<ReplicaState>,
    /// `count_applied_tasks` at the last stall.
    stalled_count: AtomicU64,
}

impl Backlog {
    pub fn new(consensus: Consensus, state: Arc<ReplicaState>) -> Self {
        Self { consensus, state, stalled_count: AtomicU64::new(u64::MAX) }
    }

    /// A task is finished without this replica if that is slow.
    fn count_applied_tasks(&self) -> u64 {
        let finished_position = self.consensus.read_state(|state| state.last_finished_position());
        count_tasks(finished_position).max(count_tasks(self.state.get_position()))
    }

    /// Returns once the task `uid` is near the front of the backlog, or the applier has stalled.
    pub async fn wait_for_applier(&self, uid: TaskUid) {
        let Some(awaited_uid) = uid.checked_sub(MAX_BACKLOG_TASK_COUNT + 1) else { return };
        let (mut applied_count, mut progressed_at) = (self.count_applied_tasks(), Instant::now());
        while applied_count <= awaited_uid && applied_count != self.stalled_count.load(Relaxed) {
            self.state.wait_for_task(awaited_uid, CHECK_INTERVAL).await;
            let previous_count = std::mem::replace(&mut applied_count, self.count_applied_tasks());
            if applied_count != previous_count {
                progressed_at = Instant::now();
            } else if progressed_at.elapsed() >= STALL_TIMEOUT {
                self.stalled_count.store(applied_count, Relaxed);
            }
        }
    }
}
