//! Detects a leader that waits much longer for its CPU, disk or network than another voter.
//!
//! The leader always measures its delays. The other voters measure theirs only while it is slow.

mod rule;
mod sampling;

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use parking_lot::Mutex;
use rule::{Round, WINDOW_ROUND_COUNT, select_successors};
use sampling::{Ping, ROUND_DURATION, measure_round};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::consensus::ClusterView;
use crate::node_context::NodeContext;

/// A voter measures for this many rounds after a request, so that a lost request leaves no gap.
const REQUESTED_ROUND_COUNT: u32 = 3;

/// Asks a voter for its recent rounds, and to continue measuring.
#[derive(Serialize, Deserialize)]
struct ListRounds;

impl Request for ListRounds {
    /// Oldest first. Empty if the voter has recently handed over as a degraded leader.
    type Response = Vec<Round>;
    const SERVICE: &'static str = "membership.list_rounds";
    const LANE: Lane = Lane::Control;
}

pub(super) struct DelayMonitor {
    node: Arc<NodeContext>,
    /// The latest consecutive rounds of one term, oldest first.
    rounds: watch::Sender<Vec<Round>>,
    /// Until this time a leader needs this node's rounds.
    requested_until: Mutex<Instant>,
}

impl DelayMonitor {
    pub fn register(node: &Arc<NodeContext>) -> Arc<Self> {
        let monitor = Arc::new(Self {
            node: node.clone(),
            rounds: watch::Sender::default(),
            requested_until: Instant::now().into(),
        });
        let handler = monitor.clone();
        node.endpoint.register_service(|Ping| ready(()));
        node.endpoint.register_service(move |ListRounds| ready(handler.handle_list_rounds()));
        monitor
    }

    fn handle_list_rounds(&self) -> Vec<Round> {
        if self.node.consensus.is_degraded() {
            return Vec::new();
        }
        *self.requested_until.lock() = Instant::now() + ROUND_DURATION * REQUESTED_ROUND_COUNT;
        self.rounds.borrow().clone()
    }

    /// Returns the minimum round trip to a majority in the last round, if distance explains it.
    pub fn get_distance(&self) -> Option<Duration> {
        self.rounds.borrow().last()?.get_distance()
    }

    /// Never returns.
    pub async fn run_measurements(&self) {
        let NodeContext { consensus, config, .. } = &*self.node;
        loop {
            let view = consensus.get_view();
            let is_leading =
                view.get_leading_term().is_some() && view.list_other_voters().count() > 0;
            let mut round = None;
            if is_leading || Instant::now() < *self.requested_until.lock() {
                let was_slow = self.rounds.borrow().iter().any(Round::is_slow);
                round = Some(measure_round(&self.node, was_slow).await);
                tracing::debug!(is_leading, ?round, "measured this node's delays");
            } else {
                sleep(config.raft.heartbeat_interval).await;
            }
            self.rounds.send_modify(|rounds| {
                match round.filter(|_| consensus.get_view().term == view.term) {
                    Some(round) => rounds.push(round),
                    None => rounds.clear(),
                }
                rounds.drain(..rounds.len().saturating_sub(WINDOW_ROUND_COUNT));
            });
        }
    }

    /// Completes once this node leads and is degraded. Returns the term, the voters that would do
    /// better, best first, and a description of this node's last round.
    pub async fn wait_for_degradation(&self) -> (u64, Vec<NodeId>, String) {
        let mut receiver = self.rounds.subscribe();
        loop {
            receiver.changed().await.expect("`self` holds the sender");
            let (rounds, view) = (receiver.borrow().clone(), self.node.consensus.get_view());
            if !view.is_active_leader(view.term) || !rounds.iter().any(Round::is_slow) {
                continue;
            }
            let successor_ids = select_successors(&rounds, &self.fetch_voter_rounds(&view).await);
            if let Some(round) = rounds.last().filter(|_| !successor_ids.is_empty()) {
                let Round { cpu_delay, disk_delay, network_delay, .. } = round;
                let description = format!(
                    "it waits {cpu_delay:.0?} for a CPU, {disk_delay:.0?} for its disk and \
                     {network_delay:.0?} for the network"
                );
                return (view.term, successor_ids, description);
            }
        }
    }

    async fn fetch_voter_rounds(&self, view: &ClusterView) -> BTreeMap<NodeId, Vec<Round>> {
        let calls = view.list_other_voters().map(async |(id, member)| {
            let call = self.node.endpoint.call(&member.address, &ListRounds, ROUND_DURATION / 2);
            Some((id, call.await.ok()?))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}
