//! The read path: freshness of a version, waiting for a task, and forwarding (P3-P5).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use lockstep_runtime::{Lane, Request};
use lockstep_types::{ApiError, ErrorCode, TaskUid};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::lease::LeaseHolder;
use crate::replica::{ReplicaContext, ReplicaState};

/// Answers a forwarded read from local state, without forwarding it again.
pub type ReadHandler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

#[derive(Serialize, Deserialize)]
struct ForwardedRead(Bytes);

impl Request for ForwardedRead {
    /// `None` if the receiver has no usable lease.
    type Response = Option<Bytes>;
    const SERVICE: &'static str = "replica.read";
    const LANE: Lane = Lane::Forward;
}

pub struct ReadCoordinator {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    leases: Arc<LeaseHolder>,
    handler: Mutex<Option<ReadHandler>>,
    next_target_index: AtomicUsize,
}

impl ReadCoordinator {
    pub(crate) fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        leases: Arc<LeaseHolder>,
    ) -> Arc<Self> {
        let coordinator = Arc::new(Self {
            context,
            state,
            leases,
            handler: Mutex::default(),
            next_target_index: AtomicUsize::new(0),
        });
        coordinator.context.register_service(&coordinator, Self::handle_forwarded_read);
        coordinator
    }

    /// Whether the node can answer reads, even stale or forwarded ones (`/health`).
    pub fn is_available(&self) -> bool {
        self.state.get_serving_state().can_serve || !self.leases.list_other_holders().is_empty()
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
        self.state.wait_for_task(task_uid, timeout).await;
        // A joining node learns of a gap only with the task state.
        self.refuse_skipped_uid(task_uid)?;
        let applied_description = match self.state.get_position() {
            Some(position) if position.task_uid >= task_uid => return Ok(()),
            Some(position) => format!("tasks up to {}", position.task_uid),
            None => "no task".into(),
        };
        let message = format!(
            "Task {task_uid} (`minTaskUid`) was not applied within `minTaskTimeoutMs`: node `{}` has \
             applied {applied_description}.",
            self.context.name
        );
        Err(ApiError::new(ErrorCode::MinTaskNotApplied, message))
    }

    /// Returns once a lease holder is known to forward to, or [`Self::wait_for_task`] returns.
    /// A starting node serves reads before the leader's first reply names the holders.
    pub async fn wait_for_task_or_lease_holder(&self, task_uid: TaskUid, timeout: Duration) {
        tokio::select! {
            biased;
            () = self.leases.wait_for_other_holder() => {}
            _ = self.wait_for_task(task_uid, timeout) => {}
        }
    }

    fn refuse_skipped_uid(&self, task_uid: TaskUid) -> Result<(), ApiError> {
        if let Some(gap) = self
            .state
            .get_serving_state()
            .skipped_task_uids
            .iter()
            .find(|gap| gap.contains(&task_uid))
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
        *self.handler.lock() = Some(handler);
    }

    /// Sends `request` to the read handler of a lease holder. `min_task_timeout` extends the
    /// forwarding timeout. Returns `None` if no holder is known or none answers in time.
    pub async fn forward_read(&self, request: Bytes, min_task_timeout: Duration) -> Option<Bytes> {
        let deadline = Instant::now() + self.context.config.forward_timeout + min_task_timeout;
        let request = ForwardedRead(request);
        let view = self.context.consensus.get_view();
        let mut targets = Vec::from_iter(self.leases.list_other_holders());
        let first_index =
            self.next_target_index.fetch_add(1, Relaxed).checked_rem(targets.len())?;
        targets.rotate_left(first_index);
        for target in targets {
            let Some(member) = view.members.get(&target) else { continue };
            let timeout = Some(deadline - Instant::now()).filter(|timeout| !timeout.is_zero())?;
            if let Ok(Some(response)) =
                self.context.endpoint.call(&member.address, &request, timeout).await
            {
                self.state.update_counters(|counters| counters.forwarded_read_count += 1);
                return Some(response);
            }
            self.leases.forget_holder(target);
        }
        None
    }

    async fn handle_forwarded_read(
        self: Arc<Self>,
        ForwardedRead(request): ForwardedRead,
    ) -> Option<Bytes> {
        let handler = self.handler.lock().clone();
        Some(handler.filter(|_| self.leases.is_fresh())?(request).await)
    }

    pub(crate) fn clear_read_handler(&self) {
        self.handler.lock().take();
    }
}
