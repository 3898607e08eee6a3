//! `cluster remove` and `cluster transfer-leader`.

use std::sync::Arc;

use lockstep_tasks::{ApiKeyIdentity, Command, SHARDS_VERSION, TaskState};
use lockstep_types::{ApiError, ErrorCode};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::shards::check_removal;
use super::voters::{VoterChanges, find_shrink_blocker};
use crate::leader_call::{AttemptError, LeaderRequest};
use crate::node_context::NodeContext;
use crate::read_barrier::{confirm_authorizing_key, pass_read_barrier};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RemoveMember {
    name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    authorizing_key: Option<ApiKeyIdentity>,
}

impl LeaderRequest for RemoveMember {
    type Handler = VoterChanges;
    type Output = ();
    const SERVICE: &'static str = "membership.remove";

    async fn execute_request(
        self,
        changes: &VoterChanges,
        term: u64,
        deadline: Instant,
    ) -> Result<(), AttemptError> {
        let node = &changes.node;
        let _guard = timeout_at(deadline, changes.change_lock.lock()).await.map_err(|_| {
            AttemptError::from_transient_cause("another membership change is in progress")
        })?;
        node.consensus.confirm_leadership(term).await?;
        changes.end_interrupted_change(term).await?;
        confirm_authorizing_key(node, term, self.authorizing_key).await?;
        let view = node.consensus.get_view();
        let ids = view.find_member_ids(&self.name);
        let remaining_voters = &view.voter_sets[0] - &ids;
        if remaining_voters.is_empty() {
            let message = format!("`{}` is the only voter, so it cannot be removed.", self.name);
            return Err(AttemptError::from_bad_request(message));
        }
        if let Some(blocker) = find_shrink_blocker(&view, &remaining_voters) {
            let message = format!("`{}` cannot be removed yet: {blocker}.", self.name);
            return Err(AttemptError::from_bad_request(message));
        }
        check_removal(changes, term, &self.name, &ids, deadline).await?;
        if node.read_state(TaskState::cluster_version) >= SHARDS_VERSION {
            node.consensus.propose(term, Command::ForbidRejoin { name: self.name }).await?;
        }
        changes.remove_ids(term, &ids, remaining_voters, deadline).await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct TransferLeadership {
    target: Option<String>,
    original_term: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    authorizing_key: Option<ApiKeyIdentity>,
}

/// Without a `target`, the leader of any later term fulfills the request.
fn is_transferred(target: Option<&str>, original_term: u64, leader: &str, term: u64) -> bool {
    target.map_or(term > original_term, |target| target == leader)
}

fn build_transfer_error() -> ApiError {
    let message =
        "No eligible voter took over leadership in time: it must be reachable and current.";
    ApiError::new(ErrorCode::ReplicaUnavailable, message)
}

impl LeaderRequest for TransferLeadership {
    type Handler = NodeContext;
    /// The leader's name.
    type Output = String;
    const SERVICE: &'static str = "membership.transfer_leadership";

    async fn execute_request(
        self,
        node: &NodeContext,
        term: u64,
        _deadline: Instant,
    ) -> Result<String, AttemptError> {
        let own_name = &node.config.name;
        if is_transferred(self.target.as_deref(), self.original_term, own_name, term) {
            return Ok(own_name.clone());
        }
        confirm_authorizing_key(node, term, self.authorizing_key).await?;
        let view = node.consensus.get_view();
        let find_voter = |name: String| {
            let voter = view.find_member_ids(&name).into_iter().find(|id| view.is_voter(*id));
            voter.ok_or_else(|| AttemptError::from_bad_request(format!("`{name}` is not a voter.")))
        };
        let target_id = self.target.map(find_voter).transpose()?;
        if view.list_other_voters().next().is_none() {
            return Err(AttemptError::Refused(build_transfer_error()));
        }
        node.consensus.transfer_leadership(term, target_id.as_slice()).await;
        // After a transfer, the new leader answers the next attempt.
        Err(AttemptError::Retryable(build_transfer_error()))
    }
}

pub(super) async fn remove_member(
    changes: &Arc<VoterChanges>,
    name: &str,
    authorizing_key: Option<ApiKeyIdentity>,
) -> Result<(), ApiError> {
    let node = &changes.node;
    // The leader accepts an unknown name, because it cannot tell a retry from a mistake.
    if pass_read_barrier(node).await
        && node.consensus.get_view().find_member_ids(name).is_empty()
        && !node.read_state(|state| state.may_rejoin(name))
    {
        let message = format!("The cluster has no member named `{name}`.");
        return Err(ApiError::new(ErrorCode::BadRequest, message));
    }
    let request = RemoveMember { name: name.to_owned(), authorizing_key };
    node.leader_calls.call_leader(changes, request, node.config.membership_timeout).await
}

pub(super) async fn transfer_leadership(
    node: &Arc<NodeContext>,
    target: Option<&str>,
    authorizing_key: Option<ApiKeyIdentity>,
) -> Result<String, ApiError> {
    let original_term = node.consensus.get_view().term;
    let request =
        TransferLeadership { target: target.map(str::to_owned), original_term, authorizing_key };
    match node.leader_calls.call_leader(node, request, node.config.membership_timeout).await {
        Err(error) if !matches!(error.code, ErrorCode::BadRequest | ErrorCode::InvalidApiKey) => {
            // The last attempt may have succeeded with no time left to confirm it.
            let view = node.consensus.get_view();
            let leader = view.get_leader().map(|leader| leader.name.clone());
            leader.filter(|name| is_transferred(target, original_term, name, view.term)).ok_or_else(
                || match error.code {
                    ErrorCode::NoQuorum => error,
                    _ => build_transfer_error(),
                },
            )
        }
        result => result,
    }
}
