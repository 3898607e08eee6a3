//! What a node learns from its peers while it has no lease or hears no leader: which of them are
//! fresh, which are ahead, and whether they accept it at all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lockstep_runtime::{CallError, Lane, Request};
use lockstep_types::{BatchUid, NodeId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::MissedTickBehavior;

use crate::lease::LeaseHolder;
use crate::replica::{ReplicaContext, ReplicaState, count_batches, count_tasks};

const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// `PROBE_TIMEOUT` passes in this many steps, of which a stall of this process uses up only one.
const PROBE_TIMEOUT_STEP_COUNT: u32 = 4;
/// Exceeds `PROBE_TIMEOUT` plus the interval, so that the view has no gaps while a peer is silent.
const MAX_PROBE_AGE: Duration = Duration::from_secs(1);
/// How long a node that has lost its log waits to learn its peers before it answers without them.
const MAX_MEMBERSHIP_WAIT: Duration = Duration::from_secs(4);
/// Voters are asked by everyone. Asking every read replica too would cost the square of their count.
const PROBED_READ_REPLICA_COUNT: usize = 3;

#[derive(Serialize, Deserialize)]
struct PositionProbe;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct PeerPosition {
    is_fresh: bool,
    /// `None` if the peer cannot answer from its own state.
    task_count: Option<u64>,
    batch_count: u64,
}

impl Request for PositionProbe {
    type Response = PeerPosition;
    const SERVICE: &'static str = "replica.position";
    const LANE: Lane = Lane::Control;
}

/// Times are those at which a probe was sent, so that a pause of this node ages the answers.
#[derive(Default)]
pub(crate) struct PeerView {
    /// The last answer of each peer, or `None` if its last probe failed.
    positions: BTreeMap<NodeId, (Duration, Option<PeerPosition>)>,
    /// The newest round in which every probe has ended.
    completed_round_at: Option<Duration>,
    /// Whether a peer rejected that round's probe, and none answered it.
    is_rejected: bool,
}

pub(crate) struct PeerMonitor {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    leases: Arc<LeaseHolder>,
    view: watch::Sender<PeerView>,
    round_requested: Notify,
}

impl PeerMonitor {
    pub fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        leases: Arc<LeaseHolder>,
    ) -> Arc<Self> {
        let (view, round_requested) = Default::default();
        let monitor = Arc::new(Self { context, state, leases, view, round_requested });
        monitor.context.register_service(&monitor, Self::handle_probe);
        monitor
    }

    pub fn watch_view(&self) -> watch::Receiver<PeerView> {
        self.view.subscribe()
    }

    /// Whether every peer has answered or timed out recently, and since this node's last grant. If not,
    /// starts asking them.
    pub fn ensure_recent_round(&self) -> bool {
        let completed_round_at = self.view.borrow().completed_round_at;
        let is_recent = completed_round_at.is_some_and(|time| self.is_recent(time))
            && completed_round_at >= self.leases.get_notice().granted_at;
        if !is_recent {
            self.round_requested.notify_one();
        }
        is_recent
    }

    /// Whether at least one peer rejects this node and none accepts it.
    pub fn is_rejected(&self) -> bool {
        let view = self.view.borrow();
        view.is_rejected && view.completed_round_at.is_some_and(|time| self.is_recent(time))
    }

    pub fn list_fresh_peers(&self) -> Vec<NodeId> {
        self.list_peers(|position| position.is_fresh)
    }

    /// Returns when the newest probe was sent that one of `ids` answered as fresh.
    pub fn get_last_fresh_time(&self, ids: &BTreeSet<NodeId>) -> Option<Duration> {
        let view = self.view.borrow();
        let answers = ids.iter().filter_map(|id| view.positions.get(id));
        let fresh =
            answers.filter(|(_, position)| position.is_some_and(|position| position.is_fresh));
        fresh.map(|(sent_at, _)| *sent_at).max().filter(|sent_at| self.is_recent(*sent_at))
    }

    /// Returns the peers that can answer with at least `min_task_count` tasks, newest state only.
    pub fn list_newest_peers(&self, min_task_count: u64) -> Vec<NodeId> {
        let positions = self.list_positions();
        let newest = positions.iter().filter_map(|(_, position)| position.task_count).max();
        let newest = newest.filter(|count| *count >= min_task_count);
        self.list_peers(|position| newest.is_some() && position.task_count >= newest)
    }

    /// Returns the addresses of the peers that have applied the batch `uid`, if there is no leader to
    /// send it.
    pub fn list_batch_sources(&self, uid: BatchUid) -> Vec<String> {
        let view = self.context.consensus.get_view();
        if view.leader_id.is_some() {
            return Vec::new();
        }
        let ids = self.list_peers(|position| position.batch_count > uid && !position.is_fresh);
        ids.iter().filter_map(|id| Some(view.members.get(id)?.address.clone())).collect()
    }

    fn is_recent(&self, sent_at: Duration) -> bool {
        self.context.get_time() < sent_at + MAX_PROBE_AGE
    }

    fn list_positions(&self) -> Vec<(NodeId, PeerPosition)> {
        let view = self.view.borrow();
        let recent = view.positions.iter().filter(|(_, (sent_at, _))| self.is_recent(*sent_at));
        recent.filter_map(|(id, (_, position))| Some((*id, (*position)?))).collect()
    }

    fn list_peers(&self, predicate: impl Fn(&PeerPosition) -> bool) -> Vec<NodeId> {
        let positions = self.list_positions().into_iter();
        positions.filter(|(_, position)| predicate(position)).map(|(id, _)| id).collect()
    }

    async fn handle_probe(self: Arc<Self>, _: PositionProbe) -> PeerPosition {
        let position = self.state.get_position();
        PeerPosition {
            is_fresh: self.leases.is_fresh(),
            task_count: self.state.get_serving_state().can_serve.then(|| count_tasks(position)),
            batch_count: count_batches(position),
        }
    }

    /// Probing begins before the lease expires, so that no read waits for the first round.
    pub async fn run(self: Arc<Self>) {
        let period = self.context.config.lease_renewal_interval;
        let mut interval = tokio::time::interval(period);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut rounds = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = rounds.next() => {}
                _ = interval.tick() => {
                    let notice = self.leases.get_notice();
                    let hears_leader = notice.is_younger_than(period * 3, self.context.get_time());
                    if !(hears_leader && self.leases.is_fresh()) {
                        rounds.push(self.run_round());
                    }
                }
                () = self.round_requested.notified(), if rounds.is_empty() => {
                    rounds.push(self.run_round());
                }
            }
        }
    }

    async fn run_round(&self) {
        let (view, sent_at) = (self.context.consensus.get_view(), self.context.get_time());
        if view.members.is_empty() && sent_at < self.context.started_at + MAX_MEMBERSHIP_WAIT {
            return;
        }
        let rotated = view.members.range(view.node_id..).chain(view.members.range(..view.node_id));
        let (voters, read_replicas): (Vec<_>, Vec<_>) = rotated
            .filter(|(_, member)| member.name != self.context.name)
            .partition(|(id, _)| view.is_voter(**id));
        let peers = voters.iter().chain(read_replicas.iter().take(PROBED_READ_REPLICA_COUNT));
        let results =
            join_all(peers.map(|(id, member)| self.probe_peer(**id, &member.address, sent_at)))
                .await;
        self.view.send_modify(|view| {
            view.positions.retain(|_, (time, _)| self.is_recent(*time));
            if view.completed_round_at <= Some(sent_at) {
                view.completed_round_at = Some(sent_at);
                view.is_rejected = results.iter().all(Result::is_err)
                    && results
                        .iter()
                        .any(|result| result.as_ref().is_err_and(CallError::is_rejection));
            }
        });
    }

    async fn probe_peer(
        &self,
        id: NodeId,
        address: &str,
        sent_at: Duration,
    ) -> Result<(), CallError> {
        let result = tokio::select! {
            biased;
            result = self.context.call_with_reconnection(address, &PositionProbe, MAX_PROBE_AGE) => result,
            () = wait_for_probe_timeout() => Err(CallError::Timeout(PROBE_TIMEOUT)),
        };
        self.view.send_modify(|view| {
            if view.positions.get(&id).is_none_or(|(time, _)| *time <= sent_at) {
                view.positions.insert(id, (sent_at, result.as_ref().ok().copied()));
            }
        });
        result.map(drop)
    }
}

/// A node that was not running has no evidence that its peer is silent. Taking the timeout for that
/// would let it answer stale beside a lease holder.
async fn wait_for_probe_timeout() {
    for _ in 0..PROBE_TIMEOUT_STEP_COUNT {
        tokio::time::sleep(PROBE_TIMEOUT / PROBE_TIMEOUT_STEP_COUNT).await;
    }
}
