//! Writes that register no task: API key changes and `FailTask`.

use lockstep_tasks::{ApiKey, ApiKeyChange, Command, Reply};
use lockstep_types::{ApiError, TaskUid};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::Node;
use crate::consensus::Applied;
use crate::leader_call::{AttemptError, LeaderRequest};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SubmitCommand(Command);

impl LeaderRequest for SubmitCommand {
    type Output = Applied;
    const SERVICE: &'static str = "write.command";

    async fn execute_request(
        mut self,
        node: &Node,
        term: u64,
        _deadline: Instant,
    ) -> Result<Applied, AttemptError> {
        // A leader that has just lost its majority then refuses the write instead of appending it.
        node.consensus.confirm_leadership(term).await?;
        if let Command::UpdateApiKey { timestamp, .. } = &mut self.0 {
            *timestamp = node.replica.context.clock.get_time_micros();
        }
        match node.consensus.propose(term, self.0).await? {
            Applied { reply: Reply::Rejected(error), .. } => Err(AttemptError::Rejected(error)),
            applied => Ok(applied),
        }
    }
}

impl Node {
    /// Commits `change` and waits until every lease holder has applied it. Returns the key that
    /// was created or updated.
    pub async fn update_api_key(
        &self,
        change: ApiKeyChange,
        authorizing_key_uid: Option<String>,
    ) -> Result<Option<ApiKey>, ApiError> {
        let request_id = self.runtime.random.generate_u128();
        let command =
            Command::UpdateApiKey { request_id, timestamp: 0, change, authorizing_key_uid };
        let applied = self.call_leader(SubmitCommand(command), self.config.write_timeout).await?;
        // This node may hold no lease, and the client's next request is likely to come here.
        let applied_locally = self.consensus.wait_for_applied(applied.log_index);
        let applied_locally = timeout(self.config.read_barrier_timeout, applied_locally);
        let applied_by_holders = self.replica.leases.wait_for_lease_holders(applied.log_index);
        let _ = futures::future::join(applied_locally, applied_by_holders).await;
        Ok(match applied.reply {
            Reply::ApiKey(key) => Some(*key),
            _ => None,
        })
    }

    /// Fails an unfinished task on every replica.
    pub async fn fail_task(&self, task_uid: TaskUid) -> Result<(), ApiError> {
        let command = SubmitCommand(Command::FailTask { task_uid });
        self.call_leader(command, self.config.write_timeout).await.map(drop)
    }
}
