//! One round of a read over shards: a call to each of several shards, in one task.
//!
//! The task runs on the cluster runtime, so the reading thread is woken once for all replies.
//!
//! While other calls to its shards are open, a round waits briefly, so that it shares its messages
//! with later rounds. A client that sends one search at a time never waits.
//!
//! A call is hedged only if it is much slower than the round's first reply. An expensive search and
//! an overloaded cluster are slow on every shard, so neither causes more work.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use lockstep_types::{ApiError, AppliedPosition, ErrorCode, ShardId, TaskUid};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{ReadCoordinator, build_failure_error};
use crate::lease::Freshness;
use crate::read::ReadGate;
use crate::read::forwarding::Forwarder;
use crate::read::long_reads::OlderVersion;

/// A call is hedged after this multiple of the expected latency.
const HEDGE_LATENCY_RATIO: u32 = 2;
/// In a smaller round, all calls may well have gone to silent members.
const MIN_COMPARED_CALL_COUNT: usize = 3;
/// A round waits for a batch if its shards have this many open calls each, on average.
const MIN_BATCHING_OPEN_COUNT: u32 = 2;

/// The version at which a read runs on all of its shards.
#[derive(Clone, Copy, Debug)]
pub struct ReadVersion {
    pub position: AppliedPosition,
    pub freshness: Freshness,
    /// Whether the client accepts `stale: true`.
    pub allows_stale: bool,
}

pub struct ShardCalls {
    pub version: ReadVersion,
    /// The hash of the read's tenant token, or 0.
    pub tenant: u64,
    /// Whether the read has had an earlier round, so that only the members can refuse it.
    pub is_admitted: bool,
    pub requests: Vec<(ShardId, Bytes)>,
}

#[derive(Debug)]
pub enum ShardFailure {
    /// The read has to start again at this version.
    Behind(OlderVersion),
    Refused(ApiError),
}

pub type ShardReplies = Result<Vec<(ShardId, Bytes)>, ShardFailure>;

/// What the calls of a round share.
pub(super) struct Round {
    pub version: ReadVersion,
    pub tenant: u64,
    /// `minTaskUid`, and the end of `minTaskTimeoutMs`.
    pub min_task: Option<(TaskUid, Instant)>,
    /// An older version is of use only if it has this many tasks.
    pub min_task_count: u64,
    /// Present if the calls wait until then for a batch.
    pub send_at: Option<Instant>,
    /// When the calls are sent.
    pub started_at: Instant,
    call_count: usize,
    first_reply_latency: OnceLock<Duration>,
}

impl Round {
    /// Returns the earliest time of a hedge, as known at `now`. `shard_latency` is the recent median of
    /// the call's shard.
    pub fn get_hedge_time(&self, shard_latency: Duration, now: Instant) -> Instant {
        let round_latency = match self.first_reply_latency.get() {
            Some(latency) => *latency,
            None if self.call_count >= MIN_COMPARED_CALL_COUNT => now - self.started_at,
            None => Duration::ZERO,
        };
        self.started_at + round_latency.max(shard_latency) * HEDGE_LATENCY_RATIO
    }
}

pub(super) fn build_overload_error(shard: ShardId) -> ApiError {
    let message = format!("The read needs shard {shard}, and its members are overloaded.");
    ApiError::new(ErrorCode::TooManySearchRequests, message)
}

impl ReadCoordinator {
    /// Returns `None` if a round with calls through `forwarders` is sent at once. It waits no longer
    /// than a call takes.
    fn choose_send_time(&self, forwarders: &[Arc<Forwarder>]) -> Option<Instant> {
        let (mut open_count, mut latency, mut has_batch) = (0, Duration::ZERO, false);
        for (members, batches) in forwarders.iter().filter_map(|it| it.shard.as_ref()) {
            let load = members.get_load();
            (open_count, latency) = (open_count + load.0, latency.max(load.1));
            has_batch |= batches.find_open_batch().is_some();
        }
        let delay = latency.min(self.context.config.shard_batch_delay);
        let is_busy = has_batch || open_count >= MIN_BATCHING_OPEN_COUNT * forwarders.len() as u32;
        (is_busy && !delay.is_zero()).then(|| {
            let (mut send_time, now) = (self.batch_send_time.lock(), Instant::now());
            if *send_time <= now {
                *send_time = now + delay;
            }
            *send_time
        })
    }

    /// Sends each request to a member of its shard, without being polled. Dropping the future abandons
    /// the calls. Fails at once if one of the shards is overloaded.
    pub fn call_shards(
        self: &Arc<Self>,
        gate: &ReadGate<'_>,
        ShardCalls { version, tenant, is_admitted, requests }: ShardCalls,
    ) -> Result<impl Future<Output = ShardReplies> + use<>, ApiError> {
        let acquire_permit = |(shard, request)| {
            let permit = self.shard_limits.try_acquire((shard, tenant), is_admitted);
            Ok((shard, request, permit.ok_or_else(|| build_overload_error(shard))?))
        };
        let calls: Vec<_> =
            requests.into_iter().map(acquire_permit).collect::<Result<_, ApiError>>()?;
        let required_count = gate.min_task.map_or(0, |(uid, _)| uid.saturating_add(1));
        let (min_task, min_task_count) = (gate.min_task, required_count.max(gate.min_task_count));
        let reads = self.clone();
        let task = AbortOnDropHandle::new(self.forwarder.cluster_runtime.spawn(async move {
            let forwarders =
                Vec::from_iter(calls.iter().map(|call| reads.get_shard_forwarder(call.0)));
            let send_at = reads.choose_send_time(&forwarders);
            let (reads, round) = (
                &reads,
                &Round {
                    version,
                    tenant,
                    min_task,
                    min_task_count,
                    send_at,
                    started_at: send_at.unwrap_or_else(Instant::now),
                    call_count: calls.len(),
                    first_reply_latency: OnceLock::new(),
                },
            );
            let calls = calls.into_iter().zip(&forwarders).map(
                |((shard, request, permit), forwarder)| async move {
                    let reply =
                        reads.call_shard(round, (shard, forwarder), request, permit).await?;
                    round.first_reply_latency.get_or_init(|| round.started_at.elapsed());
                    Ok((shard, reply))
                },
            );
            // Unlike a plain join, this polls only the calls that were woken.
            FuturesUnordered::from_iter(calls).try_collect().await
        }));
        Ok(async {
            task.await.unwrap_or_else(|_| Err(ShardFailure::Refused(build_failure_error(None))))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_hedged_only_if_it_is_much_slower_than_its_round_and_its_shard() {
        let (started_at, millis) = (Instant::now(), Duration::from_millis);
        let is_hedged_at = |call_count, first_reply: Option<u64>, shard_latency, elapsed| {
            let round = Round {
                version: ReadVersion {
                    position: AppliedPosition {
                        task_uid: 0,
                        batch_uid: 0,
                        digest: lockstep_types::Digest([0; 32]),
                    },
                    freshness: Freshness { stale: false, staleness_ms: 0 },
                    allows_stale: true,
                },
                tenant: 0,
                min_task: None,
                min_task_count: 0,
                send_at: None,
                started_at,
                call_count,
                first_reply_latency: first_reply.map_or(OnceLock::new(), |it| millis(it).into()),
            };
            let now = started_at + millis(elapsed);
            round.get_hedge_time(millis(shard_latency), now) <= now
        };
        assert!(is_hedged_at(7, Some(3), 3, 10));
        assert!(is_hedged_at(1, None, 3, 10));
        // An expensive search, and an overloaded shard.
        assert!(!is_hedged_at(7, None, 3, 100));
        assert!(!is_hedged_at(7, Some(60), 3, 100));
        assert!(!is_hedged_at(7, Some(3), 60, 100));
    }
}
