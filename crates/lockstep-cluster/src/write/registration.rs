//! The leader's side of a write: payload ids, I6, `RegisterTask` and `StartBatch`.

use std::time::Duration;

use lockstep_payload::UploadDescriptor;
use lockstep_runtime::Lane;
use lockstep_tasks::{
    Command, PayloadStatus, RegisterTask, Reply, TaskOperation, TaskState, TaskSummary,
    UpdateRetention,
};
use lockstep_types::{ENGINE_VERSION, PayloadId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::consensus::ConsensusError;
use crate::leader_call::{AttemptError, LeaderRequest};
use crate::{ClusterConfig, Node};

/// The slowest rate at which a majority may fetch and sync a payload.
const MIN_STORE_BYTES_PER_SECOND: f64 = 2e6;

/// The payload ids that this node has issued as a leader.
#[derive(Default)]
pub(crate) struct PayloadIds {
    /// A process leads a term at most once, and a restarted one never resumes it.
    next_sequence: u64,
    /// Ids of failed attempts. The log closes them, which makes their files orphans (I7).
    abandoned: Vec<PayloadId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SubmitTask {
    /// The leader sets the payload, the membership epoch and the timestamp.
    pub record: RegisterTask,
    pub upload: Option<UploadDescriptor>,
}

impl SubmitTask {
    fn get_payload_bytes(&self) -> u64 {
        self.upload.as_ref().map_or(0, |upload| upload.size_bytes)
    }

    fn estimate_store_duration(&self) -> Duration {
        Duration::from_secs_f64(self.get_payload_bytes() as f64 / MIN_STORE_BYTES_PER_SECOND)
    }
}

impl LeaderRequest for SubmitTask {
    type Output = TaskSummary;
    const SERVICE: &'static str = "write.task";
    const LANE: Lane = Lane::Payload;

    fn estimate_extra_duration(&self, config: &ClusterConfig) -> Duration {
        self.estimate_store_duration() + config.replica.preparation_timeout
    }

    async fn execute_request(
        self,
        node: &Node,
        term: u64,
        mut deadline: Instant,
    ) -> Result<TaskSummary, AttemptError> {
        let key = &self.record.idempotency_key;
        let original = node.read_state(|state| state.find_idempotent_task(key));
        if let Some(original) = original.map_err(AttemptError::Rejected)? {
            return Ok(original);
        }
        if self.upload.is_some() {
            node.replica
                .retention
                .admit_write(self.get_payload_bytes())
                .map_err(AttemptError::Refused)?;
        }
        loop {
            match node.register_task(&self, term, deadline).await? {
                Reply::Task(summary) => return Ok(summary),
                Reply::Rejected(error) => return Err(AttemptError::Rejected(error)),
                // The voters changed since the payload's majority was counted.
                Reply::PayloadFenced => deadline = Instant::now() + node.config.write_timeout,
                Reply::Applied | Reply::ApiKey(_) => unreachable!("not a reply to `RegisterTask`"),
            }
        }
    }
}

impl Node {
    async fn register_task(
        &self,
        request: &SubmitTask,
        term: u64,
        deadline: Instant,
    ) -> Result<Reply, AttemptError> {
        let mut record = request.record.clone();
        let Some(upload) = &request.upload else {
            return self.propose_task(term, record).await;
        };
        let id = {
            let mut ids = self.payload_ids.lock();
            ids.next_sequence += 1;
            PayloadId { term, sequence: ids.next_sequence - 1 }
        };
        let deadline = deadline + request.estimate_store_duration();
        let store = self.store_and_prepare_payload(id, upload, &mut record, deadline);
        let result = match self.consensus.run_while_leading(term, store).await {
            Some(Ok(_preparation_guard)) => self.propose_task(term, record).await,
            Some(Err(error)) => Err(error),
            None => Err(ConsensusError::NotLeader.into()),
        };
        if result.is_err() {
            self.payload_ids.lock().abandoned.push(id);
        }
        result
    }

    async fn store_and_prepare_payload(
        &self,
        id: PayloadId,
        upload: &UploadDescriptor,
        record: &mut RegisterTask,
        store_deadline: Instant,
    ) -> Result<Option<tokio::sync::OwnedMutexGuard<()>>, AttemptError> {
        let voter_sets: Vec<_> = self.read_state(|state| {
            record.membership_epoch = state.membership_epoch();
            state.get_required_voter_sets().into_iter().collect()
        });
        if voter_sets.is_empty() {
            return Err(AttemptError::from_transient_cause("the cluster is still forming"));
        }
        let store = self.payloads.store_on_majority(id, upload, &voter_sets);
        let payload = timeout_at(store_deadline, store)
            .await
            .map_err(|_| AttemptError::from_transient_cause("storing the payload timed out"))?
            .map_err(|error| AttemptError::Retryable(error.into()))?;
        record.payload = Some(payload);
        let TaskOperation::Index(operation) = &record.operation else { return Ok(None) };
        Ok(self.replica.preparer.prepare_on_all_replicas(operation, payload).await)
    }

    /// Appends `StartBatch` directly behind the task, so that both commit in one round.
    async fn propose_task(
        &self,
        term: u64,
        mut record: RegisterTask,
    ) -> Result<Reply, AttemptError> {
        record.timestamp = self.runtime.clock.get_wall_time_micros();
        let command = Command::RegisterTask(Box::new(record));
        let successor = Some(self.build_start_batch());
        Ok(self.consensus.propose_with_successor(term, command, successor).await?.reply)
    }

    fn build_start_batch(&self) -> Command {
        let view = self.consensus.get_view();
        let supported_versions = view.members.values().map(|member| member.engine_version);
        Command::StartBatch {
            timestamp: self.runtime.clock.get_wall_time_micros(),
            engine_version: supported_versions.fold(ENGINE_VERSION, u32::min),
        }
    }

    /// While this node leads, batches the tasks whose `StartBatch` was lost with an earlier leader,
    /// and closes abandoned payload ids. Never returns.
    pub(crate) async fn run_write_maintenance(&self) {
        loop {
            let view = self.consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
            if let Err(error) = self.complete_interrupted_writes(view.term).await {
                tracing::debug!(%error, "cannot complete interrupted writes");
            }
            sleep(self.config.maintenance_interval).await;
        }
    }

    async fn complete_interrupted_writes(&self, term: u64) -> Result<(), ConsensusError> {
        while self.read_state(TaskState::has_unbatched_tasks) {
            self.consensus.propose(term, self.build_start_batch()).await?;
        }
        let closed_payloads = self.read_state(|state| {
            let abandoned = &mut self.payload_ids.lock().abandoned;
            abandoned.retain(|id| state.get_payload_status(*id) == PayloadStatus::Pending);
            abandoned.clone()
        });
        if !closed_payloads.is_empty() {
            let update = UpdateRetention { closed_payloads, ..Default::default() };
            self.consensus.propose(term, Command::UpdateRetention(update)).await?;
        }
        Ok(())
    }
}
