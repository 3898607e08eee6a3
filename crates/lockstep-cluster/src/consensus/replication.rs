//! Pipelined `AppendEntries` messages.
//!
//! The leader sends a message without waiting for the replies to earlier ones, so a write never
//! waits a round trip behind a `FinishBatch` entry or a commit notification. The transport may
//! reorder messages, so the follower holds each one until its log has the preceding entry.

use std::task::{Poll, ready};

use futures::future::FutureExt;
use futures::stream::{self, BoxStream, FuturesOrdered, Stream, StreamExt};
use openraft::LogIdOptionExt;
use openraft::errors::RPCError;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use super::commit_filter::CommitFilter;
use super::handle::Shared;
use super::network::{PeerClient, RaftMessage, Rejection};
use super::types::{LogId, Raft, RaftTypes, Vote};

pub(super) const MAX_ENTRIES_PER_MESSAGE: usize = 300;
/// No message is sent while this many entries are unacknowledged. A follower applies committed
/// entries before it has synced them, so the limit covers the seconds by which a slow disk delays
/// the replies. An empty message counts as one entry, and a full one as the whole limit: a follower
/// that catches up gets one large message at a time, and heartbeats pass between.
const MAX_PIPELINED_ENTRY_COUNT: usize = 2048;
/// The reply to an append waits for up to two commits of the follower's log, and a timeout interrupts
/// the stream. The transport detects a dead peer by itself.
const APPEND_TIMEOUT_FACTOR: u32 = 4;

type AppendRequest = AppendEntriesRequest<RaftTypes>;
pub(super) type AppendResponse = Result<AppendResult<RaftTypes>, RPCError<RaftTypes>>;

#[derive(Serialize, Deserialize)]
pub(super) struct AppendEntries {
    request: AppendRequest,
    /// The last entry that the target had acknowledged to the sender before this message.
    acknowledged: Option<LogId>,
    /// Whether the message with the entry `request.prev_log_id` may still be in transit.
    is_pipelined: bool,
}

/// The serializable form of [`AppendResult`].
#[derive(Serialize, Deserialize)]
pub(super) enum AppendReply {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl RaftMessage for AppendEntries {
    type Reply = AppendReply;
    const SERVICE: &'static str = "raft.append";

    async fn handle_message(self, shared: &Shared, raft: Raft) -> Result<AppendReply, Rejection> {
        let Self { request, acknowledged, is_pipelined } = self;
        let expected_indexes = request.prev_log_id.next_index()..;
        if request.entries.iter().zip(expected_indexes).any(|(e, index)| e.log_id.index != index) {
            return Err(Rejection::InvalidMessage);
        }
        // Only a later leader may truncate acknowledged entries, so the vote is read second.
        if shared.stores.get_last_log_id() < acknowledged
            && shared.stores.log.read_log(|log| log.header.vote) <= Some(request.vote)
        {
            shared.retired_id.send_replace(Some(*raft.node_id()));
            return Err(Rejection::LogReverted);
        }
        if let Some(previous) = request.prev_log_id.filter(|_| is_pipelined) {
            let arrival = shared.stores.log.wait_for_entry(previous);
            let result = timeout(shared.config.raft.call_timeout, arrival).await;
            result.map_err(|_| Rejection::InvalidMessage)?;
        }
        Ok(match raft.append_entries(request).await.map_err(|_| Rejection::NotRunning)? {
            Ok(log_id) => AppendReply::Matched(log_id),
            // openraft would take a conflict after an acknowledgement for a reverted log.
            Err(AppendError::Conflict { .. }) if is_pipelined => {
                return Err(Rejection::InvalidMessage);
            }
            Err(AppendError::Conflict { log_id, hint }) => {
                AppendReply::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => AppendReply::HigherVote(vote),
        })
    }
}

impl PeerClient {
    /// Sends `requests` as they arrive, and yields their responses in the same order.
    pub async fn replicate_entries(
        &mut self,
        requests: impl Stream<Item = AppendRequest> + Send + 'static,
    ) -> BoxStream<'_, AppendResponse> {
        self.limit_heartbeat_rate().await;
        let client = &*self;
        let mut requests = requests.then(|request| client.wait_for_commit(request)).boxed().fuse();
        let mut responses = FuturesOrdered::new();
        let mut pending_entry_count = 0;
        let mut commit_filter = CommitFilter::default();
        let poll_response = move |context: &mut std::task::Context<'_>| {
            while pending_entry_count < MAX_PIPELINED_ENTRY_COUNT
                && let Poll::Ready(Some(request)) = requests.poll_next_unpin(context)
            {
                // openraft matches responses by log id, so a dropped request needs none.
                if !commit_filter.admit_request(&request) {
                    continue;
                }
                let entry_count = match request.entries.len() {
                    MAX_ENTRIES_PER_MESSAGE.. => MAX_PIPELINED_ENTRY_COUNT,
                    count => count.max(1),
                };
                let response = client.send_entries(request, pending_entry_count > 0);
                responses.push_back(response.map(move |response| (response, entry_count)));
                pending_entry_count += entry_count;
            }
            match ready!(responses.poll_next_unpin(context)) {
                Some((response, entry_count)) => {
                    pending_entry_count -= entry_count;
                    Poll::Ready(Some(response))
                }
                None if requests.is_done() => Poll::Ready(None),
                None => Poll::Pending,
            }
        };
        stream::poll_fn(poll_response).boxed()
    }

    pub async fn send_entries(&self, request: AppendRequest, is_pipelined: bool) -> AppendResponse {
        let config = &self.shared.config.raft;
        // openraft sends the next heartbeat only after this one has ended.
        let is_heartbeat = request.entries.is_empty() && !is_pipelined;
        let append_timeout = config.call_timeout * APPEND_TIMEOUT_FACTOR;
        let timeout = if is_heartbeat { config.leader_lease } else { append_timeout };
        let term = request.vote.leader_id.term;
        let (acknowledged_term, acknowledged) = *self.acknowledgement.lock();
        let acknowledged = acknowledged.filter(|_| acknowledged_term == term);
        let message = AppendEntries { request, acknowledged, is_pipelined };
        Ok(match self.send_message(message, timeout).await? {
            AppendReply::Matched(log_id) => {
                let mut acknowledgement = self.acknowledgement.lock();
                *acknowledgement = (term, log_id).max(*acknowledgement);
                Ok(log_id)
            }
            AppendReply::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    /// No quorum contains a read replica, so its messages yield to those of the voters.
    fn is_read_replica(&self) -> bool {
        let view = self.shared.get_view();
        view.members.get(&self.target_id).is_some_and(|member| !member.is_voting)
            && !view.is_voter(self.target_id)
    }

    /// Spares a read replica the heartbeat that openraft sends for each read index.
    async fn limit_heartbeat_rate(&mut self) {
        if let Some(due_at) = self.next_heartbeat_at.filter(|_| self.is_read_replica()) {
            sleep_until(due_at).await;
            let interval = self.shared.config.raft.heartbeat_interval * 2;
            self.next_heartbeat_at = Some(Instant::now() + interval);
        }
    }

    /// Gives a read replica each entry after its commit, in one message instead of two.
    async fn wait_for_commit(&self, mut request: AppendRequest) -> AppendRequest {
        let last = request.entries.last().map(|entry| entry.log_id);
        if let Some(last) = last.filter(|_| self.is_read_replica()) {
            let mut applied = self.shared.stores.state.watch_applied();
            // A position of a later term may belong to a log that has replaced these entries.
            let term = request.vote.leader_id.term;
            let committed =
                applied.wait_for(|position| position.term == term && position.index >= last.index);
            if timeout(self.shared.config.raft.heartbeat_interval, committed).await.is_ok() {
                request.leader_commit = request.leader_commit.max(Some(last));
            }
        }
        request
    }
}
