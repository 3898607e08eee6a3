//! Carries the calls of several reads to a member in one message, and their replies in another.
//!
//! A message costs its packets and several thread wakeups on both nodes, which can exceed the search
//! itself (journal/shard-reads.md). The member executes the calls in parallel. One that is much slower
//! than the others leaves the batch and becomes a long read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::forwarded_read::{ForwardedRead, MAX_FORWARD_DURATION};
use super::long_reads::{Decline, LongReads, POLL_DURATION, ReadReply, ReadResult};
use crate::replica::ReplicaContext;

const MAX_BATCH_LENGTH: usize = 32;
/// A larger call is sent alone.
const MAX_BATCHED_CALL_BYTES: usize = 16 << 10;
/// How long the first answer of a batch waits for the others.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(4);

#[derive(Serialize, Deserialize)]
pub(super) struct ShardBatch(pub Vec<ForwardedRead>);

impl Request for ShardBatch {
    /// One for each read.
    type Response = Vec<ReadReply>;
    const SERVICE: &'static str = "shard.read";
    const LANE: Lane = Lane::Shard;
}

type PendingCall = (ForwardedRead, oneshot::Sender<ReadReply>);

/// The unsent batch of each member of one shard.
#[derive(Default)]
pub(super) struct ShardBatches(Mutex<BTreeMap<NodeId, Vec<PendingCall>>>);

async fn send_batch(
    context: &ReplicaContext,
    target: NodeId,
    reads: Vec<ForwardedRead>,
) -> Option<Vec<ReadReply>> {
    let view = context.consensus.get_view();
    let Some(member) = view.members.get(&target) else {
        return Some(reads.iter().map(|_| ReadReply::Complete(Err(Decline::Unsuitable))).collect());
    };
    let batch = ShardBatch(reads);
    context.call_with_reconnection(&member.address, &batch, MAX_FORWARD_DURATION).await.ok()
}

impl ShardBatches {
    /// Returns a member whose unsent batch can take another call.
    pub fn find_open_batch(&self) -> Option<NodeId> {
        let batches = self.0.lock();
        batches.iter().find(|(_, calls)| calls.len() < MAX_BATCH_LENGTH).map(|(id, _)| *id)
    }

    /// Sends `read` to `target`: in a batch by `send_at`, or else alone. The result is `None` if the
    /// target was not reached.
    pub fn send_call(
        self: &Arc<Self>,
        context: &Arc<ReplicaContext>,
        (target, read): (NodeId, ForwardedRead),
        send_at: Option<Instant>,
    ) -> impl Future<Output = Option<ReadReply>> + use<> {
        let (mut batches, context) = (self.0.lock(), context.clone());
        let has_capacity = read.request.len() <= MAX_BATCHED_CALL_BYTES
            && batches.get(&target).is_none_or(|calls| calls.len() < MAX_BATCH_LENGTH);
        let Some(send_at) = send_at.filter(|_| has_capacity) else {
            return Either::Left(
                async move { send_batch(&context, target, vec![read]).await?.pop() },
            );
        };
        let (responder, reply) = oneshot::channel();
        let calls = batches.entry(target).or_insert_with(|| {
            tokio::spawn(self.clone().flush_batch(context, target, send_at));
            Vec::new()
        });
        calls.push((read, responder));
        Either::Right(reply.map(Result::ok))
    }

    async fn flush_batch(
        self: Arc<Self>,
        context: Arc<ReplicaContext>,
        target: NodeId,
        send_at: Instant,
    ) {
        sleep_until(send_at).await;
        let calls = self.0.lock().remove(&target).into_iter().flatten();
        let (reads, responders): (Vec<_>, Vec<_>) = calls.filter(|(_, it)| !it.is_closed()).unzip();
        if !reads.is_empty() {
            let replies = send_batch(&context, target, reads).await.into_iter().flatten();
            responders
                .into_iter()
                .zip(replies)
                .for_each(|(responder, reply)| _ = responder.send(reply));
        }
    }
}

/// Returns the first reply to each of `executions`. See [`LongReads::start_read`].
pub(super) async fn answer_batch(
    long_reads: &Arc<LongReads>,
    mut executions: Vec<BoxFuture<'static, ReadResult>>,
    generate_id: impl Fn() -> u64,
) -> Vec<ReadReply> {
    let mut results = vec![None; executions.len()];
    let running = executions.iter_mut().enumerate();
    let mut running = FuturesUnordered::from_iter(
        running.map(|(index, it)| it.map(move |result| (index, result))),
    );
    let mut deadline = Instant::now() + POLL_DURATION;
    while let Ok(Some((index, result))) = timeout_at(deadline, running.next()).await {
        results[index] = Some(result);
        deadline = deadline.min(Instant::now() + MAX_REPLY_DELAY);
    }
    drop(running);
    let replies = executions.into_iter().zip(results);
    replies
        .map(|(execution, result)| long_reads.create_first_reply(execution, result, &generate_id))
        .collect()
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tokio::time::sleep;

    use super::*;
    use crate::read::long_reads::PollProgress;

    #[tokio::test(start_paused = true)]
    async fn a_slow_call_leaves_its_batch_and_is_polled() {
        let (long_reads, started_at) = (Arc::<LongReads>::default(), Instant::now());
        let create_answer = |millis: u8| Ok(Bytes::from(vec![millis]));
        let execute = |millis: u8| {
            sleep(Duration::from_millis(millis.into())).map(move |()| create_answer(millis)).boxed()
        };
        let mut replies = answer_batch(&long_reads, [3, 90, 1].map(execute).into(), || 7).await;
        assert!(started_at.elapsed() < 2 * MAX_REPLY_DELAY);
        let [first, last] = [3, 1].map(|millis| ReadReply::Complete(create_answer(millis)));
        assert_eq!(replies, [first, ReadReply::Running { id: 7 }, last]);
        let send_poll = |poll| long_reads.clone().handle_poll(poll).map(Some);
        let result = PollProgress::default().collect_result(replies.remove(1), send_poll).await;
        assert_eq!(result, Some(create_answer(90)));
    }
}
