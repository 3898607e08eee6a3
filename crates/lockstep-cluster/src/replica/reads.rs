//! The read path: freshness of a version, waiting for a task, and forwarding (P3-P5).

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use lockstep_runtime::{Lane, Request};
use lockstep_types::{ApiError, AppliedPosition, ErrorCode, NodeId, TaskUid};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::freshness::add_drift_margin;
use super::progress::count_tasks;
use super::{Freshness, Replica};

/// How far the leader's wall clock may be ahead of this node's in a staleness estimate.
const WALL_CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_secs(1);

/// Answers a forwarded read from local state, without forwarding it again.
pub type ReadHandler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

#[derive(Default)]
pub(super) struct Forwarding {
    pub handler: Mutex<Option<ReadHandler>>,
    /// The other lease holders in the leader's last reply, without those that have failed since.
    pub targets: Mutex<VecDeque<NodeId>>,
    targets_replaced: Notify,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ForwardedRead(Bytes);

impl Request for ForwardedRead {
    /// `None` if the receiver has no usable lease.
    type Response = Option<Bytes>;
    const SERVICE: &'static str = "replica.read";
    const LANE: Lane = Lane::Forward;
}

impl Replica {
    /// Returns the freshness of the index version at `position`, or `None` if the node must not
    /// answer from local state. Load the version first, then call this: a lease that is usable
    /// for that version now proves that it was fresh when the request arrived.
    pub fn get_freshness(&self, position: Option<&AppliedPosition>) -> Option<Freshness> {
        let position = position.copied();
        let state = self.read_state.load();
        let now = self.get_time();
        state.can_serve.then(|| {
            let staleness = state.get_staleness(count_tasks(position), now);
            let staleness = staleness.unwrap_or_else(|| self.estimate_staleness(position));
            Freshness {
                stale: !state.has_usable_lease(position, now),
                staleness_ms: staleness.as_micros().div_ceil(1000) as u64,
            }
        })
    }

    /// Every task that the version lacks was acknowledged after its last task was enqueued.
    pub(super) fn estimate_staleness(&self, position: Option<AppliedPosition>) -> Duration {
        let task_uid = position.map_or(0, |position| position.task_uid);
        let enqueued_at =
            self.consensus.read_state(|state| Some(state.get_task(task_uid)?.enqueued_at));
        let wall_time = self.runtime.clock.get_wall_time_micros();
        let age = Duration::from_micros(wall_time.saturating_sub(enqueued_at.unwrap_or(0)));
        (age + WALL_CLOCK_SKEW_ALLOWANCE).max(add_drift_margin(self.get_time() - self.started_at))
    }

    /// Whether the node holds a usable read lease (`/health/fresh`).
    pub fn is_fresh(&self) -> bool {
        let position = self.get_position();
        self.read_state.load().has_usable_lease(position, self.get_time())
    }

    /// Whether the node can answer reads, even stale or forwarded ones (`/health`).
    pub fn is_available(&self) -> bool {
        self.read_state.load().can_serve || !self.forwarding.targets.lock().is_empty()
    }

    /// Waits until the published version includes `task_uid`. Fails with `min_task_not_applied`
    /// after `timeout`, or at once for a uid that disaster recovery skipped. The caller still
    /// compares the version that it loads afterward, because a restore can publish an older one.
    pub async fn wait_for_task(
        &self,
        task_uid: TaskUid,
        timeout: Duration,
    ) -> Result<(), ApiError> {
        self.refuse_skipped_uid(task_uid)?;
        if count_tasks(self.get_position()) <= task_uid && !timeout.is_zero() {
            let mut progress = self.progress.subscribe();
            let applied = progress.wait_for(|progress| count_tasks(progress.position) > task_uid);
            tokio::time::timeout(timeout, applied).await.ok();
            // A joining node learns of a gap only with the task state.
            self.refuse_skipped_uid(task_uid)?;
        }
        let applied_description = match self.get_position() {
            Some(position) if position.task_uid >= task_uid => return Ok(()),
            Some(position) => format!("tasks up to {}", position.task_uid),
            None => "no task".into(),
        };
        let message = format!(
            "Task {task_uid} (`minTaskUid`) was not applied within `minTaskTimeoutMs`: node `{}` has \
             applied {applied_description}.",
            self.name
        );
        Err(ApiError::new(ErrorCode::MinTaskNotApplied, message))
    }

    /// Returns once a lease holder is known to forward to, or [`Self::wait_for_task`] returns.
    /// A starting node serves reads before the leader's first reply names the holders.
    pub async fn wait_for_task_or_lease_holder(&self, task_uid: TaskUid, timeout: Duration) {
        let holder_is_known = async {
            loop {
                let replacement = self.forwarding.targets_replaced.notified();
                if !self.forwarding.targets.lock().is_empty() {
                    return;
                }
                replacement.await;
            }
        };
        tokio::select! {
            biased;
            () = holder_is_known => {}
            _ = self.wait_for_task(task_uid, timeout) => {}
        }
    }

    fn refuse_skipped_uid(&self, task_uid: TaskUid) -> Result<(), ApiError> {
        if let Some(gap) =
            self.read_state.load().skipped_task_uids.iter().find(|gap| gap.contains(&task_uid))
        {
            let message = format!(
                "Task {task_uid} (`minTaskUid`) may have been lost: disaster recovery skipped the \
                 task uids {} to {}.",
                gap.start,
                gap.end - 1
            );
            return Err(ApiError::new(ErrorCode::MinTaskNotApplied, message));
        }
        Ok(())
    }

    /// Registers the handler of reads that other nodes forward to this one.
    pub fn set_read_handler(&self, handler: ReadHandler) {
        *self.forwarding.handler.lock() = Some(handler);
    }

    /// Sends `request` to the read handler of a lease holder. `min_task_timeout` extends the
    /// forwarding timeout. Returns `None` if no holder is known or none answers in time.
    pub async fn forward_read(&self, request: Bytes, min_task_timeout: Duration) -> Option<Bytes> {
        let deadline = Instant::now() + self.config.forward_timeout + min_task_timeout;
        let request = ForwardedRead(request);
        let view = self.consensus.get_view();
        let targets = {
            let mut targets = self.forwarding.targets.lock();
            let previous_first = targets.pop_front()?;
            targets.push_back(previous_first);
            targets.clone()
        };
        for target in targets {
            let Some(member) = view.members.get(&target) else { continue };
            let timeout = Some(deadline - Instant::now()).filter(|timeout| !timeout.is_zero())?;
            if let Ok(Some(response)) = self.endpoint.call(&member.address, &request, timeout).await
            {
                self.activity.lock().counters.forwarded_read_count += 1;
                return Some(response);
            }
            self.forwarding.targets.lock().retain(|id| *id != target);
        }
        None
    }

    pub(super) async fn handle_forwarded_read(
        self: Arc<Self>,
        ForwardedRead(request): ForwardedRead,
    ) -> Option<Bytes> {
        let handler = self.forwarding.handler.lock().clone();
        Some(handler.filter(|_| self.is_fresh())?(request).await)
    }

    pub(super) fn set_forwarding_targets(&self, lease_holders: &BTreeSet<NodeId>) {
        let view = self.consensus.get_view();
        let is_other =
            |id: &NodeId| view.members.get(id).is_some_and(|member| member.name != self.name);
        *self.forwarding.targets.lock() = lease_holders.iter().copied().filter(is_other).collect();
        self.forwarding.targets_replaced.notify_waiters();
    }
}
