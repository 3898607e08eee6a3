//! Publishes a staged batch once a second replica has computed the same digest (I15).
//!
//! Each replica sends its result to the next one in a ring, which answers with its own as soon as it
//! has one. That confirms both after one message, and costs the leader nothing. A replica that no
//! peer confirms is confirmed by the log, when the batch finishes.
//!
//! A confirmed batch gives fresh answers, so `FailTask` must not revert it. The leader therefore
//! first *fences* the task: a replica that has not confirmed it leaves its confirmation to the log.
//! A result that matches a peer's is confirmed once a majority of the voters has stored that fact.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_types::{AppliedPosition, BatchUid, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use super::ConfirmationStore;
use super::fence::{FenceTask, TaskExposure};
use crate::consensus::ClusterView;
use crate::replica::{
    ApplierPhase, DigestCheck, Progress, ReplicaContext, ReplicaState, count_batches,
    verify_position,
};

/// The wait before further peers are asked. It doubles each time.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(4);
/// The first hedge of one of five voters reaches all the others.
const PEERS_PER_HEDGE: usize = 3;
/// After this long an unconfirmed batch is published, but gives no fresh answer. Its result then
/// reaches the leader, which resolves a tie, and a replica without peers can answer stale (P4).
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct CompareResult(AppliedPosition);

impl Request for CompareResult {
    /// Whether the receiver has computed the same result.
    type Response = bool;
    const SERVICE: &'static str = "replica.compare_result";
    const LANE: Lane = Lane::Control;
}

/// The wait for a confirmation of the oldest unconfirmed batch.
struct Wait {
    batch_uid: BatchUid,
    hedge_delay: Duration,
    hedge_at: Instant,
    /// When the batches up to this position are published without a confirmation.
    deadline: (Instant, AppliedPosition),
}

impl Wait {
    fn new(newest: AppliedPosition) -> Self {
        let now = Instant::now();
        Self {
            batch_uid: newest.batch_uid,
            hedge_delay: MIN_HEDGE_DELAY,
            hedge_at: now + MIN_HEDGE_DELAY,
            deadline: (now + CONFIRMATION_TIMEOUT, newest),
        }
    }
}

/// Returns the peers from `start_id` on, cyclically. A voter compares only with voters, so that no
/// task waits for a read replica.
fn iterate_peers<'a>(
    view: &'a ClusterView,
    own_name: &'a str,
    start_id: NodeId,
) -> impl Iterator<Item = NodeId> + 'a {
    let is_voter = view.is_voter(view.node_id);
    let rotated = view.members.range(start_id..).chain(view.members.range(..start_id));
    let peers = rotated.filter(move |(_, member)| member.name != own_name).map(|(id, _)| *id);
    peers.filter(move |id| !is_voter || view.is_voter(*id))
}

pub(crate) struct ResultExchange {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    confirmations: Arc<ConfirmationStore>,
}

impl ResultExchange {
    pub fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        confirmations: Arc<ConfirmationStore>,
    ) -> Arc<Self> {
        let exchange = Arc::new(Self { context, state, confirmations });
        exchange.context.register_service(&exchange, Self::handle_comparison);
        exchange.context.register_service(&exchange, Self::handle_fence);
        exchange
    }

    async fn handle_fence(self: Arc<Self>, FenceTask(task_uid): FenceTask) -> TaskExposure {
        if !self.confirmations.fence_task(task_uid) {
            return TaskExposure::Confirmed;
        }
        match self.confirmations.load_reported_count().await {
            Ok(task_count) if task_uid < task_count => return TaskExposure::Reported,
            Ok(_) => {}
            Err(_) => return TaskExposure::Unknown,
        }
        let history = self.context.apply_history.clone();
        let next_batch_uid = count_batches(self.state.get_progress().staged_position);
        let is_timed_out = history.get_first_attempt_time(next_batch_uid).is_some_and(|time| {
            self.context.get_time() >= time + self.context.config.replay_progress_timeout
        });
        let is_stopped = is_timed_out || self.state.get_phase() == ApplierPhase::Stopped;
        let get_exposure = move || history.get_exposure(task_uid, is_stopped);
        self.context.runtime.run_blocking(Priority::Foreground, get_exposure).await
    }

    async fn handle_comparison(self: Arc<Self>, CompareResult(position): CompareResult) -> bool {
        let is_applied =
            |progress: &Progress| count_batches(progress.staged_position) > position.batch_uid;
        timeout(CONFIRMATION_TIMEOUT, self.state.watch_progress().wait_for(is_applied)).await.ok();
        self.confirm_result(position)
            || self.context.consensus.read_state(|state| verify_position(state, position))
                == DigestCheck::Matches
    }

    /// Records that a peer has computed `position`. Returns whether this replica has too, unless
    /// the result includes a fenced or failed task.
    fn confirm_result(&self, position: AppliedPosition) -> bool {
        let mut is_match = false;
        self.context.consensus.read_state(|state| {
            self.state.update_progress(|progress| {
                is_match = progress.has_unverified_result(position)
                    && !progress.includes_failed_task(state)
                    && self.confirmations.record_match(state, position.task_uid);
                let is_new =
                    is_match && position.batch_uid >= count_batches(progress.matched_position);
                if is_new {
                    progress.matched_position = Some(position);
                }
                is_new
            })
        });
        is_match
    }

    /// Returns `peer_id` if that peer has confirmed `position`.
    async fn compare_with_peer(
        &self,
        peer_id: NodeId,
        position: AppliedPosition,
    ) -> Option<NodeId> {
        // The request would confirm the task on a peer that the fence has not reached.
        if self.context.consensus.read_state(|state| {
            self.confirmations.includes_fenced_task(state, position.task_uid)
                || self.state.get_progress().includes_failed_task(state)
        }) {
            return None;
        }
        let view = self.context.consensus.get_view();
        let (address, request) = (&view.members.get(&peer_id)?.address, CompareResult(position));
        let call =
            self.context.endpoint.call(address, &request, self.context.config.lease_duration);
        call.await.ok()?.then(|| {
            self.confirm_result(position);
            peer_id
        })
    }

    /// Returns the number of batches that need no further comparison.
    fn count_matched_batches(&self) -> u64 {
        let matched_count = count_batches(self.state.get_progress().matched_position);
        matched_count.max(self.state.get_serving_state().confirmed_batch_count)
    }

    /// Returns the newest matched result and its revision, unless it is confirmed.
    fn find_matched_result(&self) -> Option<(AppliedPosition, u32)> {
        let confirmed_count = self.state.get_serving_state().confirmed_batch_count;
        let progress = self.state.get_progress();
        let position = progress.matched_position.filter(|it| it.batch_uid >= confirmed_count)?;
        let mut reports = progress.unverified_reports.iter();
        Some((position, reports.rfind(|report| report.result.position == position)?.revision))
    }

    /// Confirms each matched result once a majority of the voters has stored it.
    pub async fn run_confirmations(self: Arc<Self>) {
        let mut progress = self.state.watch_progress();
        loop {
            let Some((position, revision)) = self.find_matched_result() else {
                progress.changed().await.ok();
                continue;
            };
            tokio::select! {
                biased;
                () = self.confirm_matched_result(position, revision) => {}
                _ = progress.wait_for(|progress| !progress.has_unverified_result(position)) => {}
            }
        }
    }

    async fn confirm_matched_result(&self, position: AppliedPosition, revision: u32) {
        let store = || self.confirmations.store_on_majority(position.task_uid, revision);
        while timeout(CONFIRMATION_TIMEOUT, store()).await.is_err() {
            // While the disks of a majority fail or block, the log cannot confirm the batch either.
            // Their replicas keep the previous version, so that searches get fresh answers.
            if self.confirmations.is_stored_locally(position.task_uid)
                || self.context.consensus.get_view().leader_id.is_none()
            {
                self.state.update_progress(|progress| {
                    let newest = progress.matched_position;
                    newest.is_some_and(|newest| self.state.publish_batches(progress, newest))
                });
            }
        }
        self.state.update_progress(|progress| {
            progress.has_unverified_result(position)
                && self.state.confirm_batches(progress, position)
        });
    }

    /// Returns the newest result if it is unmatched, and the number of matched batches. The log
    /// decides about a finished batch, so its result is not returned.
    fn find_unconfirmed_result(&self) -> (Option<AppliedPosition>, u64) {
        let newest = self.state.get_progress().unverified_reports.back().map(|r| r.result.position);
        let confirmed_count = self.count_matched_batches();
        let is_unconfirmed = |newest: &AppliedPosition| {
            newest.batch_uid >= confirmed_count
                && self.context.consensus.read_state(|state| verify_position(state, *newest))
                    == DigestCheck::Unfinished
        };
        (newest.filter(is_unconfirmed), confirmed_count)
    }

    pub async fn run(self: Arc<Self>) {
        let mut progress = self.state.watch_progress();
        let mut calls = FuturesUnordered::new();
        let (mut wait, mut last_sent) = (None::<Wait>, None);
        // The peer that is asked first. It changes when that one is slow or down.
        let mut preferred_id = None;
        let mut session_nonce = self.state.get_session_nonce();
        loop {
            let current_nonce = progress.borrow_and_update().session_nonce;
            if std::mem::replace(&mut session_nonce, current_nonce) != current_nonce {
                (wait, last_sent) = (None, None);
            }
            let (newest, confirmed_count) = self.find_unconfirmed_result();
            wait.take_if(|wait| newest.is_none() || wait.batch_uid < confirmed_count);
            if let Some(newest) = newest {
                let (view, now) = (self.context.consensus.get_view(), Instant::now());
                let wait = wait.get_or_insert_with(|| Wait::new(newest));
                let mut start_id = preferred_id.unwrap_or(view.node_id);
                let mut peer_count = usize::from(last_sent.replace(newest) != Some(newest));
                if now >= wait.hedge_at {
                    wait.hedge_delay = CONFIRMATION_TIMEOUT.min(wait.hedge_delay * 2);
                    wait.hedge_at = now + wait.hedge_delay;
                    (start_id, peer_count) = (start_id.wrapping_add(1), PEERS_PER_HEDGE);
                }
                let mut peers = iterate_peers(&view, &self.context.name, start_id).peekable();
                // The result of the only voter is the one that the log will hold.
                if peers.peek().is_none() && view.is_voter(view.node_id) {
                    self.confirm_result(newest);
                }
                for peer_id in peers.take(peer_count) {
                    preferred_id = Some(peer_id);
                    calls.push(self.compare_with_peer(peer_id, newest));
                }
                let (deadline, overdue) = wait.deadline;
                if now >= deadline {
                    wait.deadline = (now + CONFIRMATION_TIMEOUT, newest);
                    self.state.update_progress(|progress| {
                        progress.has_unverified_result(overdue)
                            && self.state.publish_batches(progress, overdue)
                    });
                }
            }
            let due_at = wait.as_ref().map(|wait| wait.hedge_at.min(wait.deadline.0));
            tokio::select! {
                biased;
                Some(peer_id) = calls.next() => {
                    // A later answer comes from a slower peer.
                    if confirmed_count < self.count_matched_batches() {
                        preferred_id = peer_id.or(preferred_id);
                    }
                }
                _ = progress.changed() => {}
                () = sleep_until(due_at.unwrap_or_else(Instant::now)), if due_at.is_some() => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::Member;

    #[test]
    fn voter_asks_only_voters_and_no_node_asks_its_own_former_id() {
        let create_member = |name: &str| Member { name: name.into(), ..Member::default() };
        let members = (1..).zip(["a", "b", "c", "d", "e", "b"].map(create_member)).collect();
        let view =
            ClusterView { members, voter_sets: vec![(1..=3).collect()], ..Default::default() };
        let list_peers = |node_id, name| {
            Vec::from_iter(iterate_peers(&ClusterView { node_id, ..view.clone() }, name, node_id))
        };
        assert_eq!(list_peers(2, "b"), [3, 1]);
        assert_eq!(list_peers(6, "b"), [1, 3, 4, 5]);
    }
}
