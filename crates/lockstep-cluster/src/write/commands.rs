//! Writes that register no task: changes of API keys and webhooks, and `FailTask`.

use std::sync::Arc;

use lockstep_tasks::{ApiKey, ApiKeyChange, ApiKeyIdentity, Command, Reply, WebhookChange};
use lockstep_types::{ApiError, ErrorCode, TaskUid};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::apply::fence_task;
use crate::consensus::Applied;
use crate::leader_call::{AttemptError, LeaderRequest};
use crate::node_context::NodeContext;
use crate::read_barrier::confirm_authorizing_key;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SubmitCommand(Command);

impl LeaderRequest for SubmitCommand {
    type Handler = NodeContext;
    type Output = Applied;
    const SERVICE: &'static str = "write.command";

    async fn execute_request(
        mut self,
        node: &NodeContext,
        term: u64,
        _deadline: Instant,
    ) -> Result<Applied, AttemptError> {
        // A leader that has just lost its majority then refuses the write instead of appending it.
        node.consensus.confirm_leadership(term).await?;
        if let Command::UpdateApiKey { timestamp, .. } = &mut self.0 {
            let clock_samples = node.replica.context.clock.wait_for_majority();
            let result = node.consensus.run_while_leading(term, clock_samples).await;
            result.ok_or(AttemptError::NotLeader)?;
            *timestamp = node.replica.context.clock.get_time_micros();
        }
        if let Command::FailTask { task_uid } = self.0 {
            check_task_is_unconfirmed(node, task_uid).await?;
        }
        match node.consensus.propose(term, self.0).await? {
            Applied { reply: Reply::Rejected(error), .. } => Err(AttemptError::Rejected(error)),
            applied => Ok(applied),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FailTaskWithKey {
    task_uid: TaskUid,
    authorizing_key: Option<ApiKeyIdentity>,
}

impl LeaderRequest for FailTaskWithKey {
    type Handler = NodeContext;
    type Output = ();
    const SERVICE: &'static str = "write.fail_task";

    async fn execute_request(
        self,
        node: &NodeContext,
        term: u64,
        deadline: Instant,
    ) -> Result<(), AttemptError> {
        confirm_authorizing_key(node, term, self.authorizing_key).await?;
        let command = SubmitCommand(Command::FailTask { task_uid: self.task_uid });
        command.execute_request(node, term, deadline).await.map(drop)
    }
}

/// After a success, no fresh answer includes the task unless the log finishes it.
async fn check_task_is_unconfirmed(
    node: &NodeContext,
    task_uid: TaskUid,
) -> Result<(), AttemptError> {
    let reject = |code, message| Err(AttemptError::Rejected(ApiError::new(code, message)));
    let needs_fence = node.consensus.read_state(|state| {
        let is_unfinished = !state.get_task(task_uid)?.status.is_finished();
        // With shards no search shows an undecided task, and the log refuses to fail any other.
        Some(
            is_unfinished
                && !state.is_sharded()
                && !state.operator_failed_task_uids().contains(&task_uid),
        )
    });
    match needs_fence {
        // A task that is registered meanwhile would be failed without a fence.
        None => reject(ErrorCode::TaskNotFound, format!("Task `{task_uid}` not found.")),
        Some(true) => fence_task(&node.replica.context, task_uid).await.or_else(|cause| {
            reject(ErrorCode::BadRequest, format!("Task `{task_uid}` cannot be failed: {cause}."))
        }),
        Some(false) => Ok(()),
    }
}

pub(crate) async fn update_api_key(
    node: &Arc<NodeContext>,
    change: ApiKeyChange,
    authorizing_key: Option<ApiKeyIdentity>,
) -> Result<Option<ApiKey>, ApiError> {
    let request_id = node.runtime.random.generate_u128();
    let authorizing_key_uid = authorizing_key.as_ref().map(|key| key.uid.clone());
    let command = Command::UpdateApiKey {
        request_id,
        timestamp: 0,
        change,
        authorizing_key_uid,
        authorizing_key,
    };
    let applied = node
        .leader_calls
        .call_leader(node, SubmitCommand(command), node.config.write_timeout)
        .await?;
    // This node may hold no lease, and the client's next request is likely to come here.
    let applied_locally = node.consensus.wait_for_applied(applied.log_index);
    let applied_locally = timeout(node.config.read_barrier_timeout, applied_locally);
    let applied_by_holders = node.replica.leases.wait_for_lease_holders(applied.log_index);
    let _ = futures::future::join(applied_locally, applied_by_holders).await;
    Ok(match applied.reply {
        Reply::ApiKey(key) => Some(*key),
        _ => None,
    })
}

pub(crate) async fn update_webhook(
    node: &Arc<NodeContext>,
    change: WebhookChange,
    authorizing_key: Option<ApiKeyIdentity>,
) -> Result<Reply, ApiError> {
    let request = SubmitCommand(Command::UpdateWebhook { change: change.into(), authorizing_key });
    Ok(node.leader_calls.call_leader(node, request, node.config.write_timeout).await?.reply)
}

pub(crate) async fn fail_task(
    node: &Arc<NodeContext>,
    task_uid: TaskUid,
    authorizing_key: Option<ApiKeyIdentity>,
) -> Result<(), ApiError> {
    let request = FailTaskWithKey { task_uid, authorizing_key };
    node.leader_calls.call_leader(node, request, node.config.write_timeout).await
}
