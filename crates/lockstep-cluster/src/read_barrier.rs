//! The read-index barrier that precedes reads of tasks and batches (I5).

use lockstep_runtime::{Lane, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::consensus::{ClusterView, ConsensusError};

#[derive(Serialize, Deserialize)]
struct GetReadIndex {
    term: u64,
}

impl Request for GetReadIndex {
    type Response = Result<u64, ConsensusError>;
    const SERVICE: &'static str = "consensus.read_index";
    const LANE: Lane = Lane::Control;
}

impl Node {
    pub(crate) fn register_read_barrier_service(&self) {
        let consensus = self.consensus.clone();
        self.endpoint.register_service(move |GetReadIndex { term }| {
            let consensus = consensus.clone();
            async move { consensus.confirm_leadership(term).await }
        });
    }

    /// Waits until the local task state includes every entry committed before the call (I5).
    /// Returns `false` if no leader confirms that in time, so that the state may be stale. It waits
    /// out an election, but fails at once on a node that has long been without a leader.
    pub async fn pass_read_barrier(&self) -> bool {
        let leaderless_duration = self.consensus.get_leaderless_duration();
        let remaining_duration =
            self.config.read_barrier_timeout.saturating_sub(leaderless_duration);
        let pass_barrier = async {
            loop {
                let view = self.consensus.wait_for_view(|view| view.get_leader().is_some()).await;
                let read_index = tokio::select! {
                    biased;
                    read_index = self.fetch_read_index(&view) => read_index,
                    _ = self.consensus.wait_for_view(|current| current.term > view.term) => continue,
                };
                match read_index {
                    Some(read_index) => return self.consensus.wait_for_applied(read_index).await,
                    None => sleep(self.config.raft.heartbeat_interval).await,
                }
            }
        };
        timeout(remaining_duration, pass_barrier).await.is_ok()
    }

    async fn fetch_read_index(&self, view: &ClusterView) -> Option<u64> {
        if let Some(term) = view.get_leading_term() {
            return self.consensus.confirm_leadership(term).await.ok();
        }
        let (address, request) = (&view.get_leader()?.address, GetReadIndex { term: view.term });
        self.endpoint.call(address, &request, self.config.raft.election_timeout).await.ok()?.ok()
    }
}
