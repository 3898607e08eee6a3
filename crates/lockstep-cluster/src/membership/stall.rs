//! Detects a leader whose index has stopped applying batches that the other replicas apply.
//!
//! The leader reads ids and estimates costs in its own index, so some writes wait for its applier.

use std::time::Duration;

use lockstep_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::node_context::NodeContext;
use crate::replica::count_batches;

const MIN_STALL_DURATION: Duration = Duration::from_secs(3);

/// The first batch that the local index lacks.
struct AwaitedBatch {
    uid: u64,
    started_at: Instant,
    finished_at: Option<Instant>,
}

impl AwaitedBatch {
    /// A batch that is slow on every replica may take this one twice as long.
    fn is_overdue(&self, now: Instant) -> bool {
        self.finished_at
            .is_some_and(|time| now - time >= MIN_STALL_DURATION.max(time - self.started_at))
    }
}

/// Completes once this node leads with a stalled index. Returns the term and the fresh voters.
pub(super) async fn wait_for_stall(node: &NodeContext) -> (u64, Vec<NodeId>) {
    let mut awaited: Option<AwaitedBatch> = None;
    loop {
        sleep(node.config.maintenance_interval).await;
        let (view, now) = (node.consensus.get_view(), Instant::now());
        let uid = count_batches(node.replica.state.get_progress().staged_position);
        let (is_started, is_finished) = node.read_state(|state| {
            (state.last_started_batch_uid() >= Some(uid), state.next_unfinished_batch_uid() > uid)
        });
        awaited.take_if(|batch| batch.uid != uid || !is_started);
        if !is_started {
            continue;
        }
        let batch = awaited.get_or_insert(AwaitedBatch { uid, started_at: now, finished_at: None });
        batch.finished_at = batch.finished_at.or(is_finished.then_some(now));
        if view.is_active_leader(view.term) && batch.is_overdue(now) {
            let mut successor_ids = node.replica.peers.list_fresh_peers();
            successor_ids.retain(|id| view.is_voter(*id));
            if !successor_ids.is_empty() {
                return (view.term, successor_ids);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_is_overdue_after_three_seconds_or_as_long_as_the_others_took() {
        let started_at = Instant::now();
        let get_time = |seconds| started_at + Duration::from_secs(seconds);
        let is_overdue = |finish_seconds: Option<u64>, seconds| {
            AwaitedBatch { uid: 0, started_at, finished_at: finish_seconds.map(get_time) }
                .is_overdue(get_time(seconds))
        };
        assert!(!is_overdue(None, 1000));
        assert!(!is_overdue(Some(1), 3) && is_overdue(Some(1), 4));
        assert!(!is_overdue(Some(60), 119) && is_overdue(Some(60), 120));
    }
}
