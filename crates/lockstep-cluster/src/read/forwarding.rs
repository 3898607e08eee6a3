//! Sends a read to other nodes: one target at a time, each with a timeout, and a few hedged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lockstep_types::NodeId;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::circuit_breaker::CircuitBreaker;
use super::forwarded_read::{ForwardTerms, ForwardedRead, MAX_FORWARD_DURATION};
use super::long_reads::{Decline, OlderVersion, POLL_DURATION, PollProgress, ReadPoll, ShardPoll};
use super::shard_batches::ShardBatches;
use super::shard_members::ShardMembers;
use crate::replica::{ReplicaContext, ReplicaState};

/// A target's timeout includes at most this much of `minTaskTimeoutMs`.
const MAX_TARGET_TASK_WAIT: Duration = Duration::from_secs(1);
/// Bounds the work that one slow search causes. It does not apply while every target is silent.
const MAX_OPEN_ATTEMPT_COUNT: usize = 3;
const HEDGE_DELAY: Duration = Duration::from_millis(10);
/// See [`Attempts::postpone_hedge`].
const MIN_SHARD_HEDGE_DELAY: Duration = Duration::from_millis(4);
/// Each first attempt earns one credit and a hedge costs nine, so a tenth of all are hedges. A call to a
/// shard earns two, because a read waits for the slowest of its calls.
const HEDGE_COST: u32 = 9;
const MAX_HEDGE_CREDIT: u32 = 100 * HEDGE_COST;
/// For how long a target that was slow, failed or declined is tried last.
const AVOIDANCE_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
struct TargetStatistics {
    next_index: usize,
    hedge_credit: u32,
    avoided_until: BTreeMap<NodeId, Instant>,
}

/// What the forwarded reads of one node share.
pub(super) struct Forwarder {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    /// Calls run here, so that the connections that they open never wait behind searches.
    pub cluster_runtime: Handle,
    statistics: Mutex<TargetStatistics>,
    /// Present if the targets are the members of one shard. The attempts of such a read are polled on
    /// `cluster_runtime`, and need no tasks of their own.
    pub shard: Option<(Arc<ShardMembers>, Arc<ShardBatches>)>,
    pub breaker: Arc<CircuitBreaker>,
}

impl Forwarder {
    pub fn new(context: Arc<ReplicaContext>, state: Arc<ReplicaState>) -> Self {
        Self {
            context,
            state,
            cluster_runtime: Handle::current(),
            statistics: Mutex::default(),
            shard: None,
            breaker: Arc::default(),
        }
    }

    /// It must be called on the cluster runtime.
    pub fn create_for_shard(&self) -> Self {
        let statistics = TargetStatistics { hedge_credit: MAX_HEDGE_CREDIT, ..Default::default() };
        Self {
            shard: Some(Default::default()),
            statistics: statistics.into(),
            ..Self::new(self.context.clone(), self.state.clone())
        }
    }

    pub fn get_median_latency(&self) -> Duration {
        self.shard.as_ref().map_or(Duration::ZERO, |(members, _)| members.get_median_latency())
    }

    pub fn is_down(&self, target: NodeId) -> bool {
        self.shard.as_ref().is_some_and(|(members, _)| members.is_down(target))
    }

    /// Whether more than half of the credit for hedges is left.
    pub fn has_spare_hedge_credit(&self) -> bool {
        self.statistics.lock().hedge_credit > MAX_HEDGE_CREDIT / 2
    }

    /// Removes the targets that were recently slow, failed or declined.
    pub fn retain_preferred(&self, targets: &mut Vec<NodeId>) {
        let (statistics, now) = (self.statistics.lock(), Instant::now());
        targets.retain(|id| statistics.avoided_until.get(id).is_none_or(|until| *until <= now));
    }

    /// Takes the candidates in turn, and an avoided one only if there is no other.
    fn select_target(&self, candidates: Vec<NodeId>) -> Option<NodeId> {
        if let Some((members, batches)) = &self.shard {
            return members.select_member(&candidates, batches.find_open_batch());
        }
        let mut preferred = candidates.clone();
        self.retain_preferred(&mut preferred);
        let candidates = if preferred.is_empty() { candidates } else { preferred };
        let mut statistics = self.statistics.lock();
        statistics.next_index = statistics.next_index.wrapping_add(1);
        Some(candidates[statistics.next_index.checked_rem(candidates.len())?])
    }

    fn avoid_target(&self, id: NodeId) {
        if let Some((members, _)) = &self.shard {
            return members.avoid_member(id);
        }
        let (mut statistics, now) = (self.statistics.lock(), Instant::now());
        statistics.avoided_until.retain(|_, until| *until > now);
        statistics.avoided_until.insert(id, now + AVOIDANCE_DURATION);
    }

    fn earn_hedge_credit(&self) {
        let credit = &mut self.statistics.lock().hedge_credit;
        *credit = MAX_HEDGE_CREDIT.min(*credit + 1 + u32::from(self.shard.is_some()));
    }

    fn spend_hedge_credit(&self) -> bool {
        let credit = &mut self.statistics.lock().hedge_credit;
        credit.checked_sub(HEDGE_COST).map(|remaining| *credit = remaining).is_some()
    }
}

/// `None` if the target was not reached.
type AttemptResult = Option<Result<Bytes, Decline>>;

/// The newest attempt, until it ends or its target's timeout passes.
#[derive(Clone, Copy)]
struct CurrentAttempt {
    target: NodeId,
    hedge_at: Option<Instant>,
    expires_at: Instant,
}

/// The attempts of one read. An attempt stays open after its timeout, and its answer still counts.
/// Dropping this abandons them.
pub(super) struct Attempts<'a> {
    forwarder: &'a Forwarder,
    request: Bytes,
    calls: FuturesUnordered<BoxFuture<'static, Option<(NodeId, AttemptResult)>>>,
    open_targets: BTreeSet<NodeId>,
    tried_targets: BTreeSet<NodeId>,
    current: Option<CurrentAttempt>,
    /// Until then, the first attempt at a shard may wait for the calls of other reads.
    pub send_at: Option<Instant>,
    pub progress: Arc<PollProgress>,
    pub overloaded_count: usize,
    pub is_any_stale_only: bool,
    pub unreachable_targets: BTreeSet<NodeId>,
    pub unsuitable_targets: BTreeSet<NodeId>,
    pub failed_targets: BTreeSet<NodeId>,
    pub older_versions: Vec<OlderVersion>,
}

impl<'a> Attempts<'a> {
    pub fn new(forwarder: &'a Forwarder, request: Bytes) -> Self {
        Self {
            forwarder,
            request,
            calls: FuturesUnordered::new(),
            open_targets: BTreeSet::new(),
            tried_targets: BTreeSet::new(),
            current: None,
            send_at: None,
            progress: Arc::default(),
            overloaded_count: 0,
            is_any_stale_only: false,
            unreachable_targets: BTreeSet::new(),
            unsuitable_targets: BTreeSet::new(),
            failed_targets: BTreeSet::new(),
            older_versions: Vec::new(),
        }
    }

    /// Allows one more attempt at each target that has none open and has not failed.
    pub fn forget_ended_attempts(&mut self) {
        self.tried_targets = &self.open_targets | &self.failed_targets;
    }

    /// Counts those of `targets` that have had no attempt, or have an open one.
    pub fn count_remaining_targets(&self, targets: &[NodeId]) -> usize {
        let is_remaining =
            |id: &&NodeId| !self.tried_targets.contains(id) || self.open_targets.contains(id);
        targets.iter().filter(is_remaining).count()
    }

    /// If a hedge is due at `now`, postpones it to the result of `get_hedge_time`, unless the target is down.
    pub fn postpone_hedge(&mut self, now: Instant, get_hedge_time: impl FnOnce() -> Instant) {
        if let Some(CurrentAttempt { target, hedge_at: Some(hedge_at), .. }) = &mut self.current
            && *hedge_at <= now
            && !self.forwarder.is_down(*target)
        {
            *hedge_at = get_hedge_time();
        }
    }

    /// Starts an attempt at one of `targets` if one is due. Returns whether any of them may still
    /// answer.
    pub fn start_due_attempt(&mut self, targets: &[NodeId], terms: ForwardTerms) -> bool {
        let (forwarder, now) = (self.forwarder, Instant::now());
        if let Some(expired) = self.current.take_if(|current| current.expires_at <= now) {
            forwarder.avoid_target(expired.target);
        }
        let untried =
            Vec::from_iter(targets.iter().copied().filter(|id| !self.tried_targets.contains(id)));
        let open_count = targets.iter().filter(|id| self.open_targets.contains(id)).count();
        let are_all_silent = || {
            self.current.is_none_or(|current| forwarder.is_down(current.target))
                && self
                    .progress
                    .get_last_reply_time()
                    .is_none_or(|it| it + 2 * POLL_DURATION <= now)
        };
        let can_start =
            !untried.is_empty() && (open_count < MAX_OPEN_ATTEMPT_COUNT || are_all_silent());
        let is_due = match &mut self.current {
            None => can_start,
            Some(current) => {
                let is_hedge_due = current.hedge_at.take_if(|time| *time <= now).is_some();
                let is_hedge = is_hedge_due
                    && can_start
                    && (forwarder.is_down(current.target) || forwarder.spend_hedge_credit());
                if is_hedge {
                    forwarder.state.update_counters(|counters| counters.hedged_read_count += 1);
                }
                is_hedge
            }
        };
        let may_answer = open_count > 0 || !untried.is_empty();
        if is_due && let Some(target) = forwarder.select_target(untried) {
            self.start_attempt(target, terms, now);
        }
        may_answer
    }

    fn start_attempt(&mut self, target: NodeId, terms: ForwardTerms, now: Instant) {
        let Forwarder { context, cluster_runtime, shard, breaker, .. } = self.forwarder;
        let task_wait = terms.min_task.map_or(Duration::ZERO, |min_task| min_task.timeout);
        let is_first = self.tried_targets.is_empty();
        if is_first {
            self.forwarder.earn_hedge_credit();
        }
        let hedge_at = match shard {
            Some(_) => (self.open_targets.is_empty() || self.forwarder.is_down(target))
                .then(|| self.send_at.unwrap_or(now) + MIN_SHARD_HEDGE_DELAY),
            None => is_first.then_some(now + HEDGE_DELAY),
        };
        self.current = Some(CurrentAttempt {
            target,
            hedge_at,
            expires_at: now + context.config.forward_timeout + task_wait.min(MAX_TARGET_TASK_WAIT),
        });
        self.open_targets.insert(target);
        self.tried_targets.insert(target);
        let (context, request, progress, breaker) =
            (context.clone(), self.request.clone(), self.progress.clone(), breaker.clone());
        let (read, send_at) = (ForwardedRead { request, terms }, self.send_at.take());
        if let Some((members, batches)) = shard {
            let mut open_call = members.begin_call(target, send_at.unwrap_or(now));
            let reply = batches.send_call(&context, (target, read), send_at);
            let call = async move {
                let reply = reply.await?;
                breaker.record_reply();
                let view = context.consensus.get_view();
                let (context, address) = (&context, &view.members.get(&target)?.address);
                let send_poll = move |poll: ReadPoll| async move {
                    let timeout = MAX_FORWARD_DURATION;
                    match poll.offset {
                        0 => {
                            context.call_with_reconnection(address, &ShardPoll(poll), timeout).await
                        }
                        _ => context.call_with_reconnection(address, &poll, timeout).await,
                    }
                    .ok()
                };
                let result = progress.collect_result(reply, send_poll).await?;
                open_call.record_result(result.is_ok());
                Some(result)
            };
            return self.calls.push(call.map(move |result| Some((target, result))).boxed());
        }
        let task = AbortOnDropHandle::new(cluster_runtime.spawn(async move {
            let view = context.consensus.get_view();
            let Some(member) = view.members.get(&target) else {
                return (target, Some(Err(Decline::Unsuitable)));
            };
            let (context, address) = (&context, &member.address);
            let timeout = task_wait + MAX_FORWARD_DURATION;
            let Ok(reply) = context.call_with_reconnection(address, &read, timeout).await else {
                return (target, None);
            };
            breaker.record_reply();
            let send_poll = move |poll| async move {
                context.call_with_reconnection(address, &poll, MAX_FORWARD_DURATION).await.ok()
            };
            (target, progress.collect_result(reply, send_poll).await)
        }));
        self.calls.push(task.map(Result::ok).boxed());
    }

    /// Returns an answer, or `None` when an attempt has ended without one or another may be due.
    /// It is cancel-safe.
    pub async fn wait_for_event(&mut self) -> Option<Bytes> {
        let due_at = self
            .current
            .map(|it| it.hedge_at.map_or(it.expires_at, |time| time.min(it.expires_at)));
        let (target, result) = tokio::select! {
            biased;
            Some(call) = self.calls.next() => call?,
            () = async { sleep_until(due_at.expect("the branch is disabled")).await }, if due_at.is_some() => return None,
            else => std::future::pending().await,
        };
        self.open_targets.remove(&target);
        self.current.take_if(|current| current.target == target);
        match result {
            Some(Ok(response)) => {
                // Every older attempt has lost against this one.
                let slow_targets = self.open_targets.iter().filter(|_| self.current.is_none());
                slow_targets.for_each(|id| self.forwarder.avoid_target(*id));
                self.forwarder.state.update_counters(|counters| counters.forwarded_read_count += 1);
                return Some(response);
            }
            Some(Err(Decline::Overloaded)) => self.overloaded_count += 1,
            Some(Err(Decline::StaleOnly)) => {
                self.is_any_stale_only = true;
                self.unsuitable_targets.remove(&target);
            }
            Some(Err(Decline::Behind(version))) => {
                self.older_versions.push(version);
            }
            Some(Err(Decline::Failed)) => _ = self.failed_targets.insert(target),
            Some(Err(Decline::Unsuitable)) => _ = self.unsuitable_targets.insert(target),
            None => _ = self.unreachable_targets.insert(target),
        }
        self.forwarder.avoid_target(target);
        None
    }

    /// Tries `targets` for at most one target's timeout, for a read that this node can also answer.
    pub async fn try_briefly(mut self, targets: &[NodeId], terms: ForwardTerms) -> Option<Bytes> {
        let deadline = Instant::now() + self.forwarder.context.config.forward_timeout;
        while Instant::now() < deadline && self.start_due_attempt(targets, terms) {
            if let Ok(Some(response)) =
                tokio::time::timeout_at(deadline, self.wait_for_event()).await
            {
                return Some(response);
            }
        }
        self.open_targets.iter().for_each(|id| self.forwarder.avoid_target(*id));
        None
    }
}
