//! The transfers that a leader starts by itself: at shutdown, on a failing disk, and when its
//! network would otherwise block or delay every write.

use std::time::Duration;

use lockstep_types::NodeId;
use tokio::time::{Instant, sleep};

use super::links::{is_unreachable_for_majority, list_better_connected_voters, list_faster_voters};
use crate::consensus::ClusterView;
use crate::node_context::NodeContext;

/// How many times faster than the leader another voter must reach a majority.
const MIN_SPEEDUP: u32 = 3;
/// With this many queued writes, the leader's round trips measure its load. A successor would get the
/// same load, and would have to store and prepare those writes again.
const OVERLOAD_WRITE_COUNT: usize = 64;
/// After a failed transfer has cost an election, the delay of the next one that a working leader starts.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    StorageError,
    Unreachable,
    FewerLinks,
    Distance,
}

impl Cause {
    /// Returns the number of consecutive checks that must find this cause, and its description.
    fn get_properties(self) -> (u32, &'static str) {
        match self {
            Self::StorageError => (1, "this node cannot write its stores"),
            Self::Unreachable => (2, "most voters cannot connect to this node"),
            Self::FewerLinks => (3, "another voter has links to more members"),
            Self::Distance => (3, "another voter reaches a majority faster"),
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

/// Hands over leadership whenever this node is unfit to lead. Never returns.
pub(super) async fn run_leader_watchdog(node: &NodeContext) {
    let mut last_finding = None;
    let (mut retry_at, mut retry_delay) = (Instant::now(), MIN_RETRY_DELAY);
    loop {
        sleep(node.config.maintenance_interval).await;
        let view = node.consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
        let earlier = last_finding.take();
        let Some(mut finding) = check_leader(node, &view).await else { continue };
        earlier.inspect(|earlier| finding.add_earlier_checks(earlier));
        let (required_count, description) = finding.cause.get_properties();
        let is_optional = matches!(finding.cause, Cause::FewerLinks | Cause::Distance);
        if finding.check_count < required_count || (is_optional && Instant::now() < retry_at) {
            last_finding = Some(finding);
        } else if node.consensus.transfer_leadership(view.term, &finding.successor_ids).await {
            tracing::warn!("handed over leadership, because {description}");
            retry_delay = MIN_RETRY_DELAY;
        } else if is_optional && !node.consensus.get_view().is_active_leader(view.term) {
            retry_at = Instant::now() + retry_delay;
            retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
        }
    }
}

async fn check_leader(node: &NodeContext, view: &ClusterView) -> Option<Finding> {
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
        let ids = list_faster_voters(node, view, MIN_SPEEDUP).await;
        (Cause::Distance, Some(ids).filter(|ids| !ids.is_empty())?)
    };
    Some(Finding { term: view.term, cause, successor_ids, check_count: 1 })
}
