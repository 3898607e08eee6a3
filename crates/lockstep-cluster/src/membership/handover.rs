//! The transfers that a leader starts by itself: at shutdown, on a failing disk, and when its
//! network would otherwise block or delay every write.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::consensus::{ClusterView, Member};
use crate::node_context::NodeContext;

/// A measurement is the minimum of this many samples, which excludes scheduling delays.
const SAMPLE_COUNT: usize = 3;
/// The number of consecutive checks in which most voters must fail to connect to the leader.
const UNREACHABLE_CHECK_COUNT: u32 = 2;
/// The number of consecutive checks in which another voter must have the better network.
const COMPARISON_CHECK_COUNT: u32 = 3;
/// How many times faster than the leader that voter must reach a majority.
const MIN_SPEEDUP: u32 = 3;

#[derive(Serialize, Deserialize)]
struct MeasureRoundTrip;

impl Request for MeasureRoundTrip {
    type Response = Option<Duration>;
    const SERVICE: &'static str = "membership.measure_round_trip";
    const LANE: Lane = Lane::Control;
}

#[derive(Serialize, Deserialize)]
struct ProbeAddress(String);

impl Request for ProbeAddress {
    /// Whether the receiver can call the node at the address.
    type Response = bool;
    const SERVICE: &'static str = "membership.probe_address";
    const LANE: Lane = Lane::Control;
}

#[derive(Serialize, Deserialize)]
struct CountReachableVoters;

impl Request for CountReachableVoters {
    type Response = usize;
    const SERVICE: &'static str = "membership.count_reachable_voters";
    const LANE: Lane = Lane::Control;
}

pub(super) fn register_handover_services(node: &Arc<NodeContext>) {
    let handler = node.clone();
    node.endpoint.register_service(move |CountReachableVoters| {
        let node = handler.clone();
        async move { count_reachable_voters(&node).await }
    });
    let consensus = node.consensus.clone();
    node.endpoint.register_service(move |ProbeAddress(address)| {
        let consensus = consensus.clone();
        async move { consensus.describe_peer(&address).await.is_ok() }
    });
    let handler = node.clone();
    node.endpoint.register_service(move |MeasureRoundTrip| {
        let node = handler.clone();
        async move { measure_majority_round_trip(&node, Duration::ZERO).await }
    });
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
            || node.consensus.transfer_leadership(view.term, None).await
        {
            return;
        }
        sleep(node.config.raft.heartbeat_interval).await;
    }
}

/// Hands over leadership whenever this node is unfit to lead. Never returns.
pub(super) async fn run_leader_watchdog(node: &NodeContext) {
    let mut failed_check_count = 0;
    loop {
        sleep(node.config.maintenance_interval).await;
        let view = node.consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
        let (cause, successor_id, required_count) = if node.consensus.get_storage_error().is_some()
        {
            ("this node cannot write its stores", None, 1)
        } else if is_unreachable_for_majority(node, &view).await {
            ("most voters cannot connect to this node", None, UNREACHABLE_CHECK_COUNT)
        } else if let Some(id) = find_better_connected_voter(node, &view).await {
            ("another voter reaches more voters", Some(id), COMPARISON_CHECK_COUNT)
        } else if let Some(id) = find_more_dialable_voter(node, &view).await {
            ("more members can connect to another voter", Some(id), COMPARISON_CHECK_COUNT)
        } else if let Some(id) = find_faster_voter(node, &view).await {
            ("another voter reaches a majority faster", Some(id), COMPARISON_CHECK_COUNT)
        } else {
            failed_check_count = 0;
            continue;
        };
        failed_check_count += 1;
        if failed_check_count >= required_count {
            failed_check_count = 0;
            if node.consensus.transfer_leadership(view.term, successor_id).await {
                tracing::warn!("handed over leadership, because {cause}");
            }
        }
    }
}

/// Heartbeats use the leader's own connections, so they continue while a firewall keeps the
/// followers from forwarding writes and renewing leases.
async fn is_unreachable_for_majority(node: &NodeContext, view: &ClusterView) -> bool {
    let voters = view.list_other_voters();
    let (connected, silent): (Vec<_>, Vec<_>) =
        voters.partition(|(id, _)| node.replica.finisher.has_recent_request(view.term, *id));
    if connected.len() >= silent.len() {
        return false;
    }
    let request = ProbeAddress(node.config.get_own_address().to_owned());
    let mut replies: FuturesUnordered<_> = view
        .list_other_voters()
        .map(|(_, member)| {
            node.endpoint.call(&member.address, &request, node.config.raft.call_timeout)
        })
        .collect();
    let mut missing_count = replies.len().div_ceil(2);
    let mut has_failed_probe = false;
    while missing_count > 0 {
        match replies.next().await {
            Some(Ok(true)) => missing_count -= 1,
            Some(reply) => has_failed_probe |= reply.is_ok(),
            None => return has_failed_probe,
        }
    }
    false
}

/// In a partial partition the leader can keep a bare majority. The voters that it does not reach
/// then serve no write, and one full disk among the others stops all writes.
async fn find_better_connected_voter(node: &NodeContext, view: &ClusterView) -> Option<NodeId> {
    let responsive = node.consensus.list_responsive_members();
    if view.list_other_voters().all(|(id, _)| responsive.contains_key(&id)) {
        return None;
    }
    let timeout = node.config.raft.call_timeout;
    let candidates = view.list_other_voters().filter(|(id, _)| responsive.contains_key(id));
    let counts = join_all(candidates.map(|(id, member)| async move {
        Some((node.endpoint.call(&member.address, &CountReachableVoters, timeout).await.ok()?, id))
    }));
    let (counts, own_count) = join(counts, count_reachable_voters(node)).await;
    let (count, id) = counts.into_iter().flatten().max()?;
    (count > own_count).then_some(id)
}

/// A member that cannot dial the leader forwards no write and renews no lease.
async fn find_more_dialable_voter(node: &NodeContext, view: &ClusterView) -> Option<NodeId> {
    let responsive = node.consensus.list_responsive_members();
    let members = Vec::from_iter(view.members.iter().filter(|(id, _)| responsive.contains_key(id)));
    let silent =
        members.iter().filter(|(id, _)| !node.replica.finisher.has_recent_request(view.term, **id));
    let silent = Vec::from_iter(silent.copied());
    let own_count = count_failed_dials(node, &silent, node.config.get_own_address()).await;
    if own_count == 0 {
        return None;
    }
    let own_reachable_count = count_reachable_voters(node).await;
    let candidates =
        members.iter().filter(|(id, _)| view.is_voter(**id)).map(|(id, member)| async {
            let timeout = node.config.raft.call_timeout;
            let reachable = node.endpoint.call(&member.address, &CountReachableVoters, timeout);
            let (reachable, count) =
                join(reachable, count_failed_dials(node, &members, &member.address)).await;
            (reachable.ok()? >= own_reachable_count && count < own_count).then_some((count, **id))
        });
    Some(join_all(candidates).await.into_iter().flatten().min()?.1)
}

/// Returns how many of `members` answer that they cannot call `address`.
async fn count_failed_dials(
    node: &NodeContext,
    members: &[(&NodeId, &Member)],
    address: &str,
) -> usize {
    let (request, timeout) = (ProbeAddress(address.to_owned()), node.config.raft.call_timeout);
    let probes = members.iter().map(|(_, m)| node.endpoint.call(&m.address, &request, timeout));
    join_all(probes).await.into_iter().filter(|reply| *reply == Ok(false)).count()
}

async fn count_reachable_voters(node: &NodeContext) -> usize {
    let view = node.consensus.get_view();
    let probes = view
        .list_other_voters()
        .map(|(id, member)| node.consensus.is_running_at(id, &member.address));
    join_all(probes).await.into_iter().filter(|is_running| *is_running).count()
}

async fn find_faster_voter(node: &NodeContext, view: &ClusterView) -> Option<NodeId> {
    let limit = node.config.raft.slow_leader_round_trip;
    let own_round_trip =
        measure_majority_round_trip(node, limit).await.filter(|own| *own > limit)?;
    let timeout = node.config.raft.call_timeout;
    let measurements = view.list_other_voters().map(|(id, member)| async move {
        Some((node.endpoint.call(&member.address, &MeasureRoundTrip, timeout).await.ok()??, id))
    });
    let (round_trip, id) = join_all(measurements).await.into_iter().flatten().min()?;
    (round_trip * MIN_SPEEDUP < own_round_trip).then_some(id)
}

/// Returns the time in which enough voters answer to form a majority with this node, or `None`
/// if too few answer. Stops sampling once the result is at most `sufficient_round_trip`.
async fn measure_majority_round_trip(
    node: &NodeContext,
    sufficient_round_trip: Duration,
) -> Option<Duration> {
    let view = node.consensus.get_view();
    let mut round_trip = Duration::MAX;
    for _ in 0..SAMPLE_COUNT {
        let started_at = Instant::now();
        let mut replies: FuturesUnordered<_> = view
            .list_other_voters()
            .map(|(_, member)| node.consensus.describe_peer(&member.address))
            .collect();
        let mut missing_count = replies.len().div_ceil(2);
        while missing_count > 0 {
            missing_count -= usize::from(replies.next().await?.is_ok());
        }
        round_trip = round_trip.min(started_at.elapsed());
        // The consecutive checks repeat a sample that takes this long.
        if round_trip <= sufficient_round_trip || round_trip > node.config.maintenance_interval / 2
        {
            break;
        }
    }
    Some(round_trip)
}
