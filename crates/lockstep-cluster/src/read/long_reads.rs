//! Forwarded reads whose answer takes long or is large.
//!
//! One reply would either outlast the sender's timeout, or hold up the other forwarded reads on its
//! connection. So the sender polls for such an answer, and fetches it in parts on the bulk lane. A
//! read that nobody polls for is canceled.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use lockstep_runtime::{Lane, Request};
use lockstep_types::{AppliedPosition, EngineError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use crate::lease::Freshness;

/// The longest wait of a request for an answer, beyond `minTaskTimeoutMs`.
pub(super) const POLL_DURATION: Duration = Duration::from_millis(250);
/// A read is canceled this long after its last poll began.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(2);
const PART_BYTES: usize = 2 << 20;

/// Why a node does not answer a forwarded read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decline {
    /// Its state does not meet the terms, or is damaged.
    Unsuitable,
    Overloaded,
    /// The read has met a bug, which it would probably meet on any replica.
    Failed,
    /// The node has a lease, but gives no fresh answer until it has applied an unfinished task.
    StaleOnly,
    /// The member of a shard lacks the version of the read.
    Behind(OlderVersion),
}

impl Decline {
    pub fn from_failure(error: &EngineError) -> Self {
        if is_local_failure(error) { Self::Unsuitable } else { Self::Failed }
    }
}

/// Whether `error` comes from the files of one replica, and says nothing about the read.
pub(super) fn is_local_failure(error: &EngineError) -> bool {
    matches!(error, EngineError::Corrupt(_) | EngineError::Io(_))
}

/// The newest version of a shard's member, and its freshness by that member's lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OlderVersion {
    pub position: AppliedPosition,
    pub freshness: Freshness,
    /// Whether the member may have served a newer version before a restart, and still replays its log.
    #[serde(default)]
    pub is_replaying: bool,
}

pub(super) type ReadResult = Result<Bytes, Decline>;
type Execution = Shared<BoxFuture<'static, ReadResult>>;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ReadReply {
    Complete(ReadResult),
    Running {
        id: u64,
    },
    /// The bytes of the answer from the requested offset.
    Part {
        id: u64,
        bytes: Bytes,
        total_bytes: usize,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadPoll {
    id: u64,
    pub offset: usize,
}

impl Request for ReadPoll {
    type Response = ReadReply;
    const SERVICE: &'static str = "replica.poll_read";
    const LANE: Lane = Lane::Bulk;
}

/// A poll for a shard's call that has left its batch. The answer is probably small and due soon.
#[derive(Serialize, Deserialize)]
pub(super) struct ShardPoll(pub ReadPoll);

impl Request for ShardPoll {
    type Response = ReadReply;
    const SERVICE: &'static str = "shard.poll_read";
    const LANE: Lane = Lane::Shard;
}

/// The receiver's long reads by id, each with the time at which it is canceled.
#[derive(Default)]
pub(super) struct LongReads(Mutex<BTreeMap<u64, (Execution, Instant)>>);

impl LongReads {
    /// Returns the first reply to a read, after at most `task_wait` and one poll's duration.
    /// Dropping `execution` must cancel it. An id must not be that of a read before a restart.
    pub async fn start_read(
        self: &Arc<Self>,
        mut execution: BoxFuture<'static, ReadResult>,
        task_wait: Duration,
        generate_id: impl FnOnce() -> u64,
    ) -> ReadReply {
        let result = timeout(task_wait + POLL_DURATION, &mut execution).await.ok();
        self.create_first_reply(execution, result, generate_id)
    }

    /// `result` is that of `execution`, if it has finished.
    pub fn create_first_reply(
        self: &Arc<Self>,
        mut execution: BoxFuture<'static, ReadResult>,
        result: Option<ReadResult>,
        generate_id: impl FnOnce() -> u64,
    ) -> ReadReply {
        match result {
            Some(Ok(answer)) if answer.len() > PART_BYTES => {
                execution = std::future::ready(Ok(answer)).boxed();
            }
            Some(result) => return ReadReply::Complete(result),
            None => {}
        }
        let id = generate_id();
        self.0.lock().insert(id, (execution.shared(), Instant::now() + ABANDONMENT_TIMEOUT));
        tokio::spawn(self.clone().cancel_when_abandoned(id));
        ReadReply::Running { id }
    }

    async fn cancel_when_abandoned(self: Arc<Self>, id: u64) {
        let get_deadline = || self.0.lock().get(&id).map(|(_, deadline)| *deadline);
        while let Some(deadline) = get_deadline().filter(|deadline| *deadline > Instant::now()) {
            sleep_until(deadline).await;
        }
        let _entry = self.0.lock().remove(&id);
    }

    pub async fn handle_poll(self: Arc<Self>, ReadPoll { id, offset }: ReadPoll) -> ReadReply {
        let execution = self.0.lock().get_mut(&id).map(|(execution, deadline)| {
            *deadline = Instant::now() + ABANDONMENT_TIMEOUT;
            execution.clone()
        });
        let Some(execution) = execution else {
            return ReadReply::Complete(Err(Decline::Unsuitable));
        };
        match timeout(POLL_DURATION, execution).await {
            Ok(Ok(answer)) if answer.len() > PART_BYTES => {
                let [start, end] = [offset, offset + PART_BYTES].map(|it| it.min(answer.len()));
                ReadReply::Part { id, bytes: answer.slice(start..end), total_bytes: answer.len() }
            }
            Ok(result) => ReadReply::Complete(result),
            Err(_) => ReadReply::Running { id },
        }
    }
}

/// What the attempts of one read share on the sending node.
#[derive(Default)]
pub(super) struct PollProgress {
    last_reply_time: Mutex<Option<Instant>>,
    /// Only one attempt holds a large answer.
    download_lock: tokio::sync::Mutex<()>,
}

impl PollProgress {
    /// When a target last said that it is working on the read.
    pub fn get_last_reply_time(&self) -> Option<Instant> {
        *self.last_reply_time.lock()
    }

    /// Polls from the first `reply` until the result is complete. Returns `None` if a poll fails.
    pub async fn collect_result<F: Future<Output = Option<ReadReply>>>(
        &self,
        mut reply: ReadReply,
        send_poll: impl Fn(ReadPoll) -> F,
    ) -> Option<ReadResult> {
        let (mut answer, mut download_guard) = (BytesMut::new(), None);
        loop {
            let id = match reply {
                ReadReply::Complete(result) => return Some(result),
                ReadReply::Running { id } => id,
                ReadReply::Part { id, bytes, total_bytes } => {
                    if download_guard.is_none() {
                        download_guard = Some(self.download_lock.lock().await);
                        answer.reserve(total_bytes);
                    }
                    answer.extend_from_slice(&bytes);
                    if answer.len() >= total_bytes {
                        return Some(Ok(answer.freeze()));
                    }
                    id
                }
            };
            *self.last_reply_time.lock() = Some(Instant::now());
            reply = send_poll(ReadPoll { id, offset: answer.len() }).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_and_large_answer_arrives_in_prompt_and_small_replies() {
        let answer = Bytes::from_iter((0..2 * PART_BYTES + 5).map(|offset| (offset % 251) as u8));
        for delay in [Duration::ZERO, Duration::from_secs(60)] {
            let (reads, progress) = (Arc::<LongReads>::default(), PollProgress::default());
            let execution = sleep(delay).map({
                let answer = answer.clone();
                |()| Ok(answer)
            });
            let first_reply = reads.start_read(execution.boxed(), Duration::ZERO, || 7).await;
            assert_eq!(first_reply, ReadReply::Running { id: 7 });
            let send_poll = async |poll| {
                let reply =
                    timeout(2 * POLL_DURATION, reads.clone().handle_poll(poll)).await.ok()?;
                assert!(
                    !matches!(&reply, ReadReply::Part { bytes, .. } if bytes.len() > PART_BYTES)
                );
                Some(reply)
            };
            assert!(
                progress.collect_result(first_reply, &send_poll).await == Some(Ok(answer.clone()))
            );
            assert!(progress.get_last_reply_time().is_some());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_is_canceled_once_its_polls_stop() {
        let (reads, (sender, mut receiver)) =
            (Arc::<LongReads>::default(), oneshot::channel::<()>());
        let execution = std::future::pending().inspect(move |_| drop(sender));
        reads.start_read(execution.boxed(), Duration::ZERO, || 7).await;
        let poll_read = || reads.clone().handle_poll(ReadPoll { id: 7, offset: 0 });
        for _ in 0..100 {
            assert_eq!(poll_read().await, ReadReply::Running { id: 7 });
        }
        assert_eq!(receiver.try_recv(), Err(oneshot::error::TryRecvError::Empty));
        sleep(ABANDONMENT_TIMEOUT).await;
        assert_eq!(receiver.try_recv(), Err(oneshot::error::TryRecvError::Closed));
        assert_eq!(poll_read().await, ReadReply::Complete(Err(Decline::Unsuitable)));
    }
}
