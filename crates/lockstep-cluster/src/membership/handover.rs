//! The transfers that a leader starts by itself: at shutdown, on a failing disk, and when its
//! network, its machine or its index would otherwise block or delay every write.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lockstep_types::NodeId;
use strum::VariantNames;
use tokio::time::{Instant, sleep};

use super::degradation::DelayMonitor;
use super::links::{is_unreachable_for_majority, list_better_connected_voters, list_faster_voters};
use super::stall::wait_for_stall;
use crate::consensus::ClusterView;
use crate::node_context::NodeContext;

/// How many times faster than the leader another voter must reach a majority.
const MIN_SPEEDUP: u32 = 3;
/// With this many queued writes, the leader's round trips measure its load. A successor would get the
/// same load, and would have to store and prepare those writes again.
const OVERLOAD_WRITE_COUNT: usize = 64;
const MIN_BACKOFF: Duration = Duration::from_secs(30);
const MAX_BACKOFF: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, PartialEq, Eq, VariantNames)]
#[strum(serialize_all = "snake_case")]
enum Cause {
    StorageError,
    Unreachable,
    FewerLinks,
    Distance,
    Degraded,
    StalledIndex,
}

impl Cause {
    /// Returns the number of consecutive checks that must find this cause, and its description.
    fn get_properties(self) -> (u32, &'static str) {
        match self {
            Self::StorageError => (1, "this node cannot write its stores"),
            Self::Unreachable => (2, "most voters cannot connect to this node"),
            Self::FewerLinks => (3, "another voter has links to more members"),
            Self::Distance => (1, "another voter reaches a majority faster"),
            Self::Degraded => (1, "this node is degraded"),
            Self::StalledIndex => (1, "this node's index has stopped applying tasks"),
        }
    }
}

/// The result of consecutive checks that agree on the cause and on a successor.
struct Finding {
    term: u64,
    cause: Cause,
    /// Best first. Empty if any voter will do.
    successor_ids: Vec<NodeId>,
    check_count: u32,
}

impl Finding {
    fn add_earlier_checks(&mut self, earlier: &Self) {
        let is_common = |id: &NodeId| earlier.successor_ids.contains(id);
        if (self.term, self.cause) == (earlier.term, earlier.cause)
            && (self.successor_ids.is_empty() || self.successor_ids.iter().any(is_common))
        {
            self.successor_ids.retain(is_common);
            self.check_count += earlier.check_count;
        }
    }
}

/// Hands over leadership for good. Gives up after `write_timeout`, or if no voter answers.
pub(super) async fn resign_leadership(node: &NodeContext) {
    node.consensus.stop_campaigning();
    let deadline = Instant::now() + node.config.write_timeout;
    loop {
        let view = node.consensus.get_view();
        let responsive = node.consensus.list_responsive_members();
        if view.get_leading_term().is_none()
            || !responsive.into_keys().any(|id| view.is_voter(id))
            || Instant::now() >= deadline
            || node.consensus.transfer_leadership(view.term, &[]).await
        {
            return;
        }
        sleep(node.config.raft.heartbeat_interval).await;
    }
}

/// A delay that doubles each time it starts.
#[derive(Default)]
struct Backoff {
    duration: Duration,
    ends_at: Option<Instant>,
}

impl Backoff {
    /// Returns the end of the delay. It is the shortest again after [`MAX_BACKOFF`] without one.
    fn start_delay(&mut self) -> Instant {
        let is_repeated = self.ends_at.is_some_and(|time| time.elapsed() < MAX_BACKOFF);
        self.duration = if is_repeated { MAX_BACKOFF.min(self.duration * 2) } else { MIN_BACKOFF };
        *self.ends_at.insert(Instant::now() + self.duration)
    }

    fn is_running(&self) -> bool {
        self.ends_at.is_some_and(|time| Instant::now() < time)
    }
}

/// Hands over leadership whenever this node is unfit to lead.
pub(super) struct Watchdog {
    node: Arc<NodeContext>,
    delays: Arc<DelayMonitor>,
    /// Runs after a failed transfer has cost an election. Locked during a transfer.
    retry_backoff: tokio::sync::Mutex<Backoff>,
    handover_counts: [AtomicU64; Cause::VARIANTS.len()],
}

impl Watchdog {
    pub fn new(node: &Arc<NodeContext>, delays: Arc<DelayMonitor>) -> Arc<Self> {
        let (retry_backoff, handover_counts) = Default::default();
        Arc::new(Self { node: node.clone(), delays, retry_backoff, handover_counts })
    }

    pub fn list_handover_counts(&self) -> Vec<(&'static str, u64)> {
        let counts = self.handover_counts.iter().map(|count| count.load(Ordering::Relaxed));
        Cause::VARIANTS.iter().copied().zip(counts).collect()
    }

    /// Never returns.
    pub async fn run_checks(&self) {
        let (node, mut last_finding) = (&self.node, None);
        loop {
            sleep(node.config.maintenance_interval).await;
            let view = node.consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
            let earlier = last_finding.take();
            let Some(mut finding) = check_leader(node, &view, &self.delays).await else { continue };
            earlier.inspect(|earlier| finding.add_earlier_checks(earlier));
            let Finding { term, cause, ref successor_ids, check_count } = finding;
            let (required_count, description) = cause.get_properties();
            if check_count < required_count {
                last_finding = Some(finding);
            } else {
                self.hand_over(term, cause, successor_ids, description).await;
            }
        }
    }

    /// Runs beside [`Self::run_checks`], whose calls take seconds on a degraded node. Never returns.
    pub async fn run_delay_checks(&self) {
        let mut candidacy_backoff = Backoff::default();
        loop {
            let (term, successor_ids, details) = self.delays.wait_for_degradation().await;
            let description = format!("{}: {details}", Cause::Degraded.get_properties().1);
            if self.hand_over(term, Cause::Degraded, &successor_ids, &description).await {
                self.node.consensus.mark_degraded(candidacy_backoff.start_delay());
            }
        }
    }

    /// Never returns.
    pub async fn run_stall_checks(&self) {
        let (mut candidacy_backoff, cause) = (Backoff::default(), Cause::StalledIndex);
        loop {
            let (term, successor_ids) = wait_for_stall(&self.node).await;
            if self.hand_over(term, cause, &successor_ids, cause.get_properties().1).await {
                self.node.consensus.mark_degraded(candidacy_backoff.start_delay());
            }
        }
    }

    /// Returns whether the attempt has ended this node's leadership of `term`.
    async fn hand_over(
        &self,
        term: u64,
        cause: Cause,
        successor_ids: &[NodeId],
        description: &str,
    ) -> bool {
        let (consensus, mut backoff) = (&self.node.consensus, self.retry_backoff.lock().await);
        let is_leading = || consensus.get_view().is_active_leader(term);
        let is_optional = !matches!(cause, Cause::StorageError | Cause::Unreachable);
        if !is_leading() || (is_optional && backoff.is_running()) {
            return false;
        }
        let is_transferred = consensus.transfer_leadership(term, successor_ids).await;
        if !is_transferred && is_leading() {
            return false;
        }
        self.handover_counts[cause as usize].fetch_add(1, Ordering::Relaxed);
        tracing::warn!("handed over leadership, because {description}");
        if is_transferred {
            *backoff = Backoff::default();
        } else if is_optional {
            backoff.start_delay();
        }
        true
    }
}

async fn check_leader(
    node: &NodeContext,
    view: &ClusterView,
    delays: &DelayMonitor,
) -> Option<Finding> {
    let (cause, successor_ids) = if node.consensus.get_storage_error().is_some() {
        (Cause::StorageError, Vec::new())
    } else if is_unreachable_for_majority(node, view).await {
        (Cause::Unreachable, Vec::new())
    } else if let ids = list_better_connected_voters(node, view).await
        && !ids.is_empty()
    {
        (Cause::FewerLinks, ids)
    } else if node.consensus.read_state(|state| state.queued_writes().len()) >= OVERLOAD_WRITE_COUNT
    {
        return None;
    } else {
        let ids = list_faster_voters(node, view, delays.get_distance()?, MIN_SPEEDUP).await;
        (Cause::Distance, Some(ids).filter(|ids| !ids.is_empty())?)
    };
    Some(Finding { term: view.term, cause, successor_ids, check_count: 1 })
}
