//! Pipelined `AppendEntries` messages.
//!
//! The leader sends a message without waiting for the replies to earlier ones, so a write never
//! waits a round trip behind a `FinishBatch` entry or a commit notification. The transport may
//! reorder messages, so the follower holds each one until its log has the preceding entry.

use std::sync::Arc;
use std::task::{Poll, ready};

use futures::future::FutureExt;
use futures::stream::{self, BoxStream, FuturesOrdered, Stream, StreamExt};
use lockstep_tasks::LeaderTime;
use openraft::LogIdOptionExt;
use openraft::errors::RPCError;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::commit_filter::CommitFilter;
use super::history::History;
use super::message::{Peer, RaftMessage, Received, Rejection, build_rpc_error, register_handler};
use super::pacing::ReadReplicaPacer;
use crate::consensus::context::Context;
use crate::consensus::quorum::{Introduction, Process, Round};
use crate::consensus::storage::Raft;
use crate::consensus::types::{LogId, RaftTypes, Vote};

pub const MAX_ENTRIES_PER_MESSAGE: usize = 300;
/// No message is sent while this many entries are unacknowledged. A follower applies committed
/// entries before it has synced them, so the limit covers the seconds by which a slow disk delays
/// the replies. An empty message counts as one entry, and a full one as the whole limit: a follower
/// that catches up gets one large message at a time, and heartbeats pass between.
const MAX_PIPELINED_ENTRY_COUNT: usize = 2048;
/// The reply to an append waits for up to two commits of the follower's log, and a timeout interrupts
/// the stream. The transport detects a dead peer by itself.
const APPEND_TIMEOUT_FACTOR: u32 = 4;

pub(super) type AppendRequest = AppendEntriesRequest<RaftTypes>;
pub(super) type AppendResponse = Result<AppendResult<RaftTypes>, RPCError<RaftTypes>>;

/// A term in which this node led, and the last entry that a follower acknowledged in it.
pub(super) type Acknowledgement = Arc<Mutex<(u64, Option<LogId>)>>;

#[derive(Serialize, Deserialize)]
struct AppendEntries {
    request: AppendRequest,
    /// The last entry that the target had acknowledged to the sender before this message.
    acknowledged: Option<LogId>,
    /// Whether the message with the entry `request.prev_log_id` may still be in transit.
    is_pipelined: bool,
    /// Sent until the target has acknowledged an entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    history: Option<History>,
    /// Sent while the target is unverified.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    introduction: Option<Introduction>,
    /// Sent once the leader has committed an entry of its term.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    leader_time: Option<LeaderTime>,
}

/// The serializable form of [`AppendResult`].
#[derive(Serialize, Deserialize)]
enum AppendReply {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl RaftMessage for AppendEntries {
    type Reply = AppendReply;
    const SERVICE: &'static str = "raft.append";

    fn get_round(&self) -> Option<(Round, u64)> {
        Some((Round::Leadership, self.request.vote.leader_id.term))
    }
}

pub(super) fn register_append_handler(context: &Arc<Context>) {
    register_handler(context, context, handle_append);
}

async fn handle_append(
    context: Arc<Context>,
    raft: Raft,
    message: AppendEntries,
) -> Result<AppendReply, Rejection> {
    let AppendEntries { request, acknowledged, is_pipelined, history, introduction, leader_time } =
        message;
    let Context { config, stores, quorum, leader_clock, .. } = &*context;
    if let Some(time) = leader_time {
        leader_clock.record_sample(time);
    }
    let expected_indexes = request.prev_log_id.next_index()..;
    if request.entries.iter().zip(expected_indexes).any(|(e, index)| e.log_id.index != index) {
        return Err(Rejection::InvalidMessage);
    }
    if let Some(history) = history {
        history.check_applied_entries(&context, request.vote)?;
    }
    // Only a later leader may truncate acknowledged entries, so the vote is read second.
    if stores.get_last_log_id() < acknowledged
        && stores.log.read_log(|log| log.header.vote) <= Some(request.vote)
    {
        context.retired_id.send_replace(Some(*raft.node_id()));
        return Err(Rejection::LogReverted);
    }
    if let Some(previous) = request.prev_log_id.filter(|_| is_pipelined) {
        let arrival = stores.log.wait_for_entry(previous);
        timeout(config.raft.call_timeout, arrival).await.map_err(|_| Rejection::InvalidMessage)?;
    }
    let (term, leader_commit) = (request.vote.leader_id.term, request.leader_commit);
    Ok(match raft.append_entries(request).await.map_err(|_| Rejection::NotRunning)? {
        Ok(log_id) => {
            quorum.record_leader_contact();
            let committed = log_id.min(leader_commit).filter(|id| id.leader_id.term == term);
            if let Some(introduction) = introduction
                && introduction.process_id == quorum.get_own_process().id
                && committed > introduction.last_earlier_log_id
            {
                stores.log.mark_verified("it holds an entry that was committed after its start");
            }
            AppendReply::Matched(log_id)
        }
        // openraft would take a conflict after an acknowledgement for a reverted log.
        Err(AppendError::Conflict { .. }) if is_pipelined => return Err(Rejection::InvalidMessage),
        Err(AppendError::Conflict { log_id, hint }) => {
            AppendReply::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
        }
        Err(AppendError::HigherVote(vote)) => AppendReply::HigherVote(vote),
    })
}

/// Sends either the entries or the heartbeats of a leader to one follower.
pub(super) struct Replicator {
    pub peer: Peer,
    acknowledgement: Acknowledgement,
    pacer: Arc<ReadReplicaPacer>,
    sends_heartbeats: bool,
    /// Lets only one of several withheld acknowledgements send entries.
    later_entries_lock: tokio::sync::Mutex<()>,
}

impl Replicator {
    pub fn new(
        peer: Peer,
        acknowledgement: Acknowledgement,
        pacer: Arc<ReadReplicaPacer>,
        sends_heartbeats: bool,
    ) -> Self {
        Self {
            peer,
            acknowledgement,
            pacer,
            sends_heartbeats,
            later_entries_lock: Default::default(),
        }
    }

    /// Sends `requests` as they arrive, and yields their responses in the same order.
    pub fn replicate_entries(
        &self,
        requests: impl Stream<Item = AppendRequest> + Send + 'static,
    ) -> BoxStream<'_, AppendResponse> {
        let client = self;
        let requests = stream::unfold(requests.boxed(), move |mut requests| async move {
            let request = match client.is_read_replica() {
                true => client.pacer.take_request(client.peer.id, &mut requests).await,
                false => requests.next().await,
            };
            Some((request?, requests))
        });
        let mut requests = requests.boxed().fuse();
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

    /// Returns an acknowledgement only once openraft may count it toward a commit.
    pub async fn send_entries(&self, request: AppendRequest, is_pipelined: bool) -> AppendResponse {
        let vote = request.vote;
        let (reply, process) = self.send_request(request, is_pipelined).await?;
        Ok(match reply {
            AppendReply::Matched(log_id) => {
                // openraft commits nothing by the reply to a heartbeat.
                if let Some(log_id) = log_id.filter(|_| !self.sends_heartbeats) {
                    self.withhold_acknowledgement(process, vote, log_id).await?;
                }
                Ok(log_id)
            }
            AppendReply::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn send_request(
        &self,
        request: AppendRequest,
        is_pipelined: bool,
    ) -> Result<(AppendReply, Process), RPCError<RaftTypes>> {
        let (peer, context) = (&self.peer, &self.peer.context);
        let term = request.vote.leader_id.term;
        let (acknowledged_term, acknowledged) = *self.acknowledgement.lock();
        let acknowledged = acknowledged.filter(|_| acknowledged_term == term);
        // openraft sends the next heartbeat or probe only after this one has ended. Entries follow a
        // commit notification at once, and its timeout would interrupt them.
        let is_blocking = self.sends_heartbeats || request.prev_log_id > acknowledged;
        let timeout = match request.entries.is_empty() && !is_pipelined && is_blocking {
            true => context.config.raft.leader_lease,
            false => context.config.raft.call_timeout * APPEND_TIMEOUT_FACTOR,
        };
        let has_commit = context.leader_clock.has_time(term)
            || request.leader_commit.is_some_and(|id| id.leader_id.term == term);
        let message = AppendEntries {
            request,
            acknowledged,
            is_pipelined,
            history: acknowledged.is_none().then(|| History::from_log(context, term)).flatten(),
            introduction: context.quorum.get_introduction(peer.id),
            leader_time: has_commit.then(|| context.leader_clock.read_own_time(term)),
        };
        let Received { reply, process, sent } = peer.send_message(message, timeout).await?;
        let matched = match reply {
            AppendReply::Matched(log_id) => log_id,
            AppendReply::Conflict { .. } => None,
            AppendReply::HigherVote(_) => return Ok((reply, process)),
        };
        let mut acknowledgement = self.acknowledgement.lock();
        *acknowledgement = (term, matched).max(*acknowledgement);
        context.quorum.record_grant((peer.id, process), (Round::Leadership, term), sent, matched);
        Ok((reply, process))
    }

    /// An unverified follower may count only for a later entry than `log_id`, which openraft may not
    /// send before it has this reply. So the later entries are sent from here meanwhile.
    async fn withhold_acknowledgement(
        &self,
        process: Process,
        vote: Vote,
        log_id: LogId,
    ) -> Result<(), RPCError<RaftTypes>> {
        let Context { config, quorum, stores, .. } = &*self.peer.context;
        let term = vote.leader_id.term;
        let deadline = Instant::now() + config.raft.call_timeout * APPEND_TIMEOUT_FACTOR;
        loop {
            let release = quorum.wait_for_release((self.peer.id, process), term, log_id);
            let Err(elapsed) = timeout(config.raft.heartbeat_interval, release).await else {
                return Ok(());
            };
            let matched = quorum.get_matched(self.peer.id, process.id, term);
            // A later leader raises the term before it changes the log.
            let entries = stores.log.read_log(|log| {
                let first_index = matched.filter(|_| log.header.get_term() == term)?.index + 1;
                let indexes = first_index..first_index + MAX_ENTRIES_PER_MESSAGE as u64;
                let entries = Vec::from_iter(log.read_entries(indexes));
                Some(entries)
                    .filter(|entries| entries.first().is_none_or(|e| e.log_id.index == first_index))
            });
            let Some(entries) = entries.filter(|_| Instant::now() < deadline) else {
                return Err(build_rpc_error(elapsed));
            };
            if !entries.is_empty()
                && let Ok(_guard) = self.later_entries_lock.try_lock()
            {
                let request =
                    AppendRequest { vote, prev_log_id: matched, entries, leader_commit: None };
                self.send_request(request, false).await?;
            }
        }
    }

    /// No quorum contains a read replica, so its messages yield to those of the voters.
    pub fn is_read_replica(&self) -> bool {
        let view = self.peer.context.get_view();
        view.members.get(&self.peer.id).is_some_and(|member| !member.is_voting)
            && !view.is_voter(self.peer.id)
    }
}
