//! The read-index barrier that precedes reads of tasks and batches (I5).

use lockstep_runtime::{Lane, Request};
use lockstep_tasks::ApiKeyIdentity;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::consensus::{ClusterView, ConsensusError};
use crate::leader_call::AttemptError;
use crate::node_context::NodeContext;

#[derive(Serialize, Deserialize)]
struct GetReadIndex {
    term: u64,
}

impl Request for GetReadIndex {
    type Response = Result<u64, ConsensusError>;
    const SERVICE: &'static str = "consensus.read_index";
    const LANE: Lane = Lane::Control;
}

pub(crate) fn register_read_barrier_service(node: &NodeContext) {
    let consensus = node.consensus.clone();
    node.endpoint.register_service(move |GetReadIndex { term }| {
        let consensus = consensus.clone();
        async move { consensus.confirm_leadership(term).await }
    });
}

/// See [`crate::Node::pass_read_barrier`].
pub(crate) async fn pass_read_barrier(node: &NodeContext) -> bool {
    let leaderless_duration = node.consensus.get_leaderless_duration();
    let remaining_duration = node.config.read_barrier_timeout.saturating_sub(leaderless_duration);
    let pass_barrier = async {
        loop {
            let view = node.consensus.wait_for_view(|view| view.get_leader().is_some()).await;
            let read_index = tokio::select! {
                biased;
                read_index = fetch_read_index(node, &view) => read_index,
                _ = node.consensus.wait_for_view(|current| current.term > view.term) => continue,
            };
            match read_index {
                Some(read_index) => return node.consensus.wait_for_applied(read_index).await,
                None => sleep(node.config.raft.heartbeat_interval).await,
            }
        }
    };
    timeout(remaining_duration, pass_barrier).await.is_ok()
}

/// On the leader of `term`, refuses a request if the deletion of `authorizing_key` has committed.
pub(crate) async fn confirm_authorizing_key(
    node: &NodeContext,
    term: u64,
    authorizing_key: Option<ApiKeyIdentity>,
) -> Result<(), AttemptError> {
    let Some(key) = authorizing_key else { return Ok(()) };
    let read_index = node.consensus.confirm_leadership(term).await?;
    let applied = node.consensus.wait_for_applied(read_index);
    node.consensus.run_while_leading(term, applied).await.ok_or(AttemptError::NotLeader)?;
    node.consensus.read_state(|state| state.check_key_exists(&key)).map_err(AttemptError::Refused)
}

async fn fetch_read_index(node: &NodeContext, view: &ClusterView) -> Option<u64> {
    if let Some(term) = view.get_leading_term() {
        return node.consensus.confirm_leadership(term).await.ok();
    }
    let (address, request) = (&view.get_leader()?.address, GetReadIndex { term: view.term });
    node.endpoint.call(address, &request, node.config.raft.election_timeout).await.ok()?.ok()
}
