//! The wait of a registered write for the decision on its task.

use std::time::Duration;

use lockstep_runtime::{Lane, Request};
use lockstep_types::{ApiError, ErrorCode, TaskUid};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::replica::ReplicaContext;

/// The local log usually shows the decision first. The leader is asked in case that log is stalled.
const LEADER_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct GetTaskDecision(TaskUid);

#[derive(Serialize, Deserialize)]
enum DecisionStatus {
    Decided(Result<(), ApiError>),
    Pending,
    /// The receiver does not lead a majority.
    NotLeader,
}

impl Request for GetTaskDecision {
    type Response = DecisionStatus;
    const SERVICE: &'static str = "placement.get_task_decision";
    const LANE: Lane = Lane::Control;
}

pub(super) fn register_service(context: &ReplicaContext) {
    let consensus = context.consensus.clone();
    context.endpoint.register_service(move |GetTaskDecision(uid)| {
        let view = consensus.get_view();
        std::future::ready(match consensus.read_state(|state| state.get_task_decision(uid)) {
            Some(result) => DecisionStatus::Decided(result),
            None if view.is_active_leader(view.term) => DecisionStatus::Pending,
            None => DecisionStatus::NotLeader,
        })
    });
}

/// Fails with `shard_unavailable` if the registered task `uid` is aborted, and with
/// `write_outcome_unknown` after `leader_timeout` without a leader. It has no other time limit.
pub(crate) async fn wait_for_task_decision(
    context: &ReplicaContext,
    uid: TaskUid,
    leader_timeout: Duration,
) -> Result<(), ApiError> {
    let mut applied = context.consensus.watch_applied();
    let read_local_decision = async {
        loop {
            if let Some(result) = context.consensus.read_state(|state| state.get_task_decision(uid))
            {
                return result;
            }
            if applied.changed().await.is_err() {
                std::future::pending().await
            }
        }
    };
    let mut read_local_decision = std::pin::pin!(read_local_decision);
    let mut deadline = Instant::now() + leader_timeout;
    loop {
        if let Ok(result) = timeout(LEADER_POLL_INTERVAL, &mut read_local_decision).await {
            return result;
        }
        match context.call_leader(&GetTaskDecision(uid), LEADER_POLL_INTERVAL).await {
            Some(DecisionStatus::Decided(result)) => return result,
            Some(DecisionStatus::Pending) => deadline = Instant::now() + leader_timeout,
            _ if Instant::now() < deadline => {}
            _ => return Err(build_undecided_error(uid)),
        }
    }
}

fn build_undecided_error(uid: TaskUid) -> ApiError {
    let message = format!(
        "The write is registered as task {uid}, but no leader has decided whether its shards apply \
         it. Check that task, or retry the write with the same `Idempotency-Key`."
    );
    ApiError::new(ErrorCode::WriteOutcomeUnknown, message)
}
