//! One call of the leader for all the new writes of a submitter while the queue is nearly full.
//!
//! With an attempt for each write, the retries of refused clients would take the CPU time that is
//! needed to drain the queue. The call has no effect, and a write that it does not refuse is submitted.

use std::collections::VecDeque;
use std::sync::Arc;

use lockstep_runtime::Lane;
use lockstep_tasks::{MAX_QUEUED_WRITE_COUNT, RegisterTask, TaskState};
use lockstep_types::ApiError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::arrival_time::ARRIVAL_ORDER_VERSION;
use super::messages::Submission;
use super::submitter::Writer;
use crate::leader_call::{AttemptError, LeaderRequest};

/// Below the limit, because the submitter's log lacks the writes that the leader is about to list.
const MIN_CHECKED_QUEUE_LENGTH: usize = MAX_QUEUED_WRITE_COUNT * 7 / 8;
const MAX_WRITES_PER_CALL: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct NewWrite {
    pub record: RegisterTask,
    pub index_uids: Vec<String>,
}

/// For each write of a `CheckCapacity`, its error if the full queue refuses it.
pub(super) type Refusals = Vec<Option<ApiError>>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CheckCapacity {
    writes: Vec<NewWrite>,
}

impl LeaderRequest for CheckCapacity {
    type Handler = Writer;
    type Output = Refusals;
    const SERVICE: &'static str = "write.capacity";
    const LANE: Lane = Lane::Payload;

    async fn execute_request(
        self,
        writer: &Writer,
        term: u64,
        _deadline: Instant,
    ) -> Result<Self::Output, AttemptError> {
        writer.registrar.check_capacity(self.writes, term).await
    }
}

#[derive(Default)]
pub(super) struct CapacityCheck {
    pending_writes: Mutex<VecDeque<(NewWrite, oneshot::Sender<Option<ApiError>>)>>,
    write_added: Notify,
}

impl CapacityCheck {
    /// Fails if the full queue refuses `submission`, of which no attempt may have been sent.
    pub async fn check_write(
        &self,
        writer: &Writer,
        submission: &Submission,
    ) -> Result<(), ApiError> {
        let consensus = &writer.node.replica.context.consensus;
        if !consensus.read_state(|state| needs_check(state, submission)) {
            return Ok(());
        }
        let (record, index_uids) = (submission.record.clone(), submission.index_uids.clone());
        let (responder, response) = oneshot::channel();
        self.pending_writes.lock().push_back((NewWrite { record, index_uids }, responder));
        self.write_added.notify_one();
        response.await.ok().flatten().map_or(Ok(()), Err)
    }

    /// Never returns.
    pub async fn run_checks(&self, writer: &Arc<Writer>) {
        let node = &writer.node;
        loop {
            let (writes, responders): (Vec<_>, Vec<_>) = {
                let mut pending_writes = self.pending_writes.lock();
                let write_count = pending_writes.len().min(MAX_WRITES_PER_CALL);
                pending_writes.drain(..write_count).unzip()
            };
            if writes.is_empty() {
                self.write_added.notified().await;
                continue;
            }
            // This allows one attempt. The writes wait for an election in their own submissions.
            let retry_timeout = node.config.raft.heartbeat_interval;
            let request = CheckCapacity { writes };
            let Ok(refusals) = node.leader_calls.call_leader(writer, request, retry_timeout).await
            else {
                self.pending_writes.lock().clear();
                continue;
            };
            for (responder, refusal) in responders.into_iter().zip(refusals) {
                responder.send(refusal).unwrap_or_default();
            }
        }
    }
}

fn needs_check(state: &TaskState, submission: &Submission) -> bool {
    let mut queued_index_uids = state.queued_writes().flat_map(|write| &write.index_uids);
    state.cluster_version() >= ARRIVAL_ORDER_VERSION
        && submission.validation_error.is_none()
        && state.queued_writes().len() >= MIN_CHECKED_QUEUE_LENGTH
        && queued_index_uids.any(|uid| submission.index_uids.contains(uid))
}
