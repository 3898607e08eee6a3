//! Requests that any node accepts and the leader executes, retried across leader changes.
//!
//! The caller tracks whether any attempt may have reached the log. Only while none has can the
//! request end in `no_quorum` (503); afterward it ends in success or `write_outcome_unknown` (500).

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::{Endpoint, Lane, Request, Runtime};
use lockstep_types::{ApiError, ErrorCode};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::ClusterConfig;
use crate::consensus::{ClusterView, Consensus, ConsensusError};

/// How often a leader change after a long attempt may extend the deadline of one request.
const MAX_DEADLINE_EXTENSIONS: u32 = 3;
const ATTEMPT_IDS_PER_GENERATION: usize = 50_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AttemptError {
    /// The attempt had no effect, because the node has lost its term or its majority.
    NotLeader,
    /// The attempt had no effect, and another may succeed. Holds the answer if none does.
    Retryable(ApiError),
    /// The attempt had no effect, and the request is refused.
    Refused(ApiError),
    /// The state machine refused the request, which proves that no attempt had an effect.
    Rejected(ApiError),
    OutcomeUnknown,
}

impl AttemptError {
    pub fn from_transient_cause(cause: impl std::fmt::Display) -> Self {
        Self::Retryable(build_no_quorum_error(cause))
    }

    pub fn from_bad_request(message: String) -> Self {
        Self::Refused(ApiError::new(ErrorCode::BadRequest, message))
    }
}

impl From<ConsensusError> for AttemptError {
    fn from(error: ConsensusError) -> Self {
        match error {
            ConsensusError::NotLeader => Self::NotLeader,
            ConsensusError::OutcomeUnknown => Self::OutcomeUnknown,
        }
    }
}

fn build_no_quorum_error(cause: impl std::fmt::Display) -> ApiError {
    let message = format!("The request was not registered, because it needs a majority: {cause}.");
    ApiError::new(ErrorCode::NoQuorum, message)
}

/// A request whose repetition has no further effect.
pub(crate) trait LeaderRequest:
    Clone + Serialize + DeserializeOwned + Send + Sync + 'static
{
    /// The component that sends and executes the request.
    type Handler: Send + Sync + 'static;
    type Output: Serialize + DeserializeOwned + Send + 'static;
    const SERVICE: &'static str;
    const LANE: Lane = Lane::Control;

    /// Runs on the caller before each attempt.
    fn begin_attempt(&mut self, _handler: &Self::Handler, _view: &ClusterView) {}

    /// Runs on the leader of `term`, to completion even if the caller has gone.
    fn execute_request(
        self,
        handler: &Self::Handler,
        term: u64,
        deadline: Instant,
    ) -> impl Future<Output = Result<Self::Output, AttemptError>> + Send;
}

#[derive(Serialize, Deserialize)]
struct Attempt<R> {
    attempt_id: u64,
    term: u64,
    remaining_duration: Duration,
    request: R,
}

impl<R: LeaderRequest> Request for Attempt<R> {
    type Response = Result<R::Output, AttemptError>;
    const SERVICE: &'static str = R::SERVICE;
    const LANE: Lane = R::LANE;
}

/// The ids of recent attempts. The answer "no effect" must also hold for a duplicated message.
#[derive(Default)]
struct RecentAttempts {
    current: HashSet<u64>,
    previous: HashSet<u64>,
}

impl RecentAttempts {
    /// Returns `false` for a duplicate.
    fn insert_id(&mut self, attempt_id: u64) -> bool {
        if self.current.len() >= ATTEMPT_IDS_PER_GENERATION {
            self.previous = std::mem::take(&mut self.current);
        }
        !self.previous.contains(&attempt_id) && self.current.insert(attempt_id)
    }
}

#[derive(Clone)]
pub(crate) struct LeaderCalls {
    config: Arc<ClusterConfig>,
    runtime: Runtime,
    endpoint: Endpoint,
    consensus: Consensus,
    recent_attempts: Arc<Mutex<RecentAttempts>>,
}

impl LeaderCalls {
    pub fn new(
        config: Arc<ClusterConfig>,
        runtime: Runtime,
        endpoint: Endpoint,
        consensus: Consensus,
    ) -> Self {
        Self { config, runtime, endpoint, consensus, recent_attempts: Arc::default() }
    }

    pub fn register_service<R: LeaderRequest>(&self, handler: &Arc<R::Handler>) {
        let (calls, handler) = (self.clone(), handler.clone());
        self.endpoint.register_service(move |attempt| {
            calls.clone().execute_attempt::<R>(handler.clone(), attempt)
        });
    }

    async fn execute_attempt<R: LeaderRequest>(
        self,
        handler: Arc<R::Handler>,
        attempt: Attempt<R>,
    ) -> Result<R::Output, AttemptError> {
        let Attempt { attempt_id, term, remaining_duration, request } = attempt;
        if !self.recent_attempts.lock().insert_id(attempt_id) {
            return Err(AttemptError::OutcomeUnknown);
        }
        if !self.consensus.get_view().is_active_leader(term) {
            return Err(ConsensusError::NotLeader.into());
        }
        // Unboxed, the nested futures come close to the compiler's recursion limit.
        Box::pin(request.execute_request(&handler, term, Instant::now() + remaining_duration)).await
    }

    /// Has the leader execute `request`, retrying for `retry_timeout`.
    pub async fn call_leader<R: LeaderRequest>(
        &self,
        handler: &Arc<R::Handler>,
        request: R,
        retry_timeout: Duration,
    ) -> Result<R::Output, ApiError> {
        let mut deadline = Instant::now() + retry_timeout;
        let mut extension_count = 0;
        let mut may_have_effect = false;
        let mut last_error = None;
        while Instant::now() < deadline {
            let view = self.consensus.wait_for_view(|view| view.get_leader().is_some());
            let Ok(view) = timeout_at(deadline, view).await else { break };
            let started_at = Instant::now();
            let result = self.send_attempt(handler, request.clone(), &view, deadline).await;
            let was_interrupted =
                matches!(result, Err(AttemptError::NotLeader | AttemptError::OutcomeUnknown));
            match result {
                Ok(output) => return Ok(output),
                Err(AttemptError::Rejected(error)) => return Err(error),
                Err(AttemptError::Refused(error)) => {
                    last_error = Some(error);
                    if !may_have_effect {
                        break;
                    }
                }
                Err(AttemptError::Retryable(error)) => last_error = Some(error),
                Err(AttemptError::NotLeader) => last_error = None,
                Err(AttemptError::OutcomeUnknown) => may_have_effect = true,
            }
            // An attempt that waited long for a leader which then failed has used up its deadline.
            if was_interrupted
                && started_at.elapsed() >= retry_timeout / 2
                && self.consensus.get_leaderless_duration() < self.config.raft.election_timeout
                && extension_count < MAX_DEADLINE_EXTENSIONS
            {
                extension_count += 1;
                deadline = deadline.max(Instant::now() + self.config.write_timeout / 2);
            }
            let new_term = self.consensus.wait_for_view(|current| current.term != view.term);
            drop(timeout(self.config.raft.heartbeat_interval, new_term).await);
        }
        Err(if may_have_effect {
            ApiError::new(
                ErrorCode::WriteOutcomeUnknown,
                "The request may have reached the log, and no majority confirmed its outcome in \
                 time. Retry it with the same `Idempotency-Key`.",
            )
        } else {
            last_error.unwrap_or_else(|| self.build_no_leader_error())
        })
    }

    pub fn build_no_leader_error(&self) -> ApiError {
        match self.consensus.get_membership_blocker() {
            Some(blocker) => {
                build_no_quorum_error(format_args!("no leader contacts this node ({blocker})"))
            }
            None => build_no_quorum_error("no leader with a majority is reachable"),
        }
    }

    async fn send_attempt<R: LeaderRequest>(
        &self,
        handler: &Arc<R::Handler>,
        mut request: R,
        view: &ClusterView,
        deadline: Instant,
    ) -> Result<R::Output, AttemptError> {
        request.begin_attempt(handler, view);
        let remaining_duration = deadline.saturating_duration_since(Instant::now());
        let response_margin = self.config.raft.election_timeout;
        let call_timeout = remaining_duration + response_margin;
        let attempt_id = self.runtime.random.generate_u64();
        let attempt = Attempt { attempt_id, term: view.term, remaining_duration, request };
        if view.leader_id == Some(view.node_id) {
            let execution = tokio::spawn(self.clone().execute_attempt(handler.clone(), attempt));
            let result = timeout(call_timeout, execution).await;
            return result.ok().and_then(Result::ok).unwrap_or(Err(AttemptError::OutcomeUnknown));
        }
        let address = &view.get_leader().expect("the caller waited for a leader").address;
        let new_leader = self
            .consensus
            .wait_for_view(|current| current.term > view.term && current.leader_id.is_some());
        // Without a successor, the old leader's answer is still the only way to a definite outcome.
        let no_leader_at_deadline = async {
            sleep_until(deadline + response_margin).await;
            self.consensus.wait_for_view(|current| current.leader_id.is_none()).await
        };
        tokio::select! {
            biased;
            response = self.endpoint.call(address, &attempt, call_timeout) => match response {
                Ok(result) => result,
                Err(error) if error.may_have_executed() => Err(AttemptError::OutcomeUnknown),
                Err(error) => Err(AttemptError::from_transient_cause(format_args!(
                    "the leader at {address} is unavailable ({error})"
                ))),
            },
            _ = new_leader => Err(AttemptError::OutcomeUnknown),
            _ = no_leader_at_deadline => Err(AttemptError::OutcomeUnknown),
        }
    }
}
