//! Pipelined heartbeats.
//!
//! openraft sends one heartbeat at a time, and refuses writes once the last answered one is older than
//! the leader's lease. With a round trip above half of that lease, it would refuse most of the time.
//! So a heartbeat is repeated every interval, and counts as answered by the next reply to any of them.
//!
//! openraft may then date a contact one round trip too late. No confirmation of leadership relies on
//! that date: the quorum tracker counts each reply for the message that caused it.

use std::sync::Arc;

use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use openraft::raft::AppendError;
use tokio::time::{Instant, sleep, sleep_until};

use super::append::{AppendRequest, AppendResponse, Replicator};

pub(super) struct HeartbeatSender {
    replicator: Arc<Replicator>,
    /// The earliest time of the next heartbeat to a read replica.
    next_heartbeat_at: Instant,
    /// The number of calls of [`Self::send_heartbeat`], and the messages in flight with their call's.
    call_count: u64,
    responses: FuturesUnordered<BoxFuture<'static, (u64, AppendResponse)>>,
}

impl HeartbeatSender {
    pub fn new(replicator: Arc<Replicator>) -> Self {
        let responses = FuturesUnordered::new();
        Self { replicator, next_heartbeat_at: Instant::now(), call_count: 0, responses }
    }

    pub async fn send_heartbeat(&mut self, request: AppendRequest) -> AppendResponse {
        let context = &self.replicator.peer.context;
        let interval = context.config.raft.heartbeat_interval;
        // Spares a read replica the heartbeat that openraft sends for each read index.
        if self.replicator.is_read_replica() {
            sleep_until(self.next_heartbeat_at).await;
            let factor = if context.get_view().is_large() { 4 } else { 2 };
            self.next_heartbeat_at =
                Instant::now() + (interval * factor).min(context.config.raft.election_timeout / 2);
            return self.replicator.send_entries(request, false).await;
        }
        self.call_count += 1;
        // A reply that arrived between two calls says nothing about the time of this one.
        while let Some(Some(_)) = self.responses.next().now_or_never() {}
        loop {
            let (replicator, copy, number) =
                (self.replicator.clone(), request.clone(), self.call_count);
            self.responses
                .push(async move { (number, replicator.send_entries(copy, false).await) }.boxed());
            let mut responses = self.responses.by_ref().take_until(Box::pin(sleep(interval)));
            while let Some((call_number, response)) = responses.next().await {
                match response {
                    _ if call_number == number => return response,
                    Ok(Ok(_)) => return Ok(Ok(request.prev_log_id)),
                    Ok(Err(AppendError::HigherVote(_))) => return response,
                    Ok(Err(AppendError::Conflict { .. })) | Err(_) => {}
                }
            }
        }
    }
}
