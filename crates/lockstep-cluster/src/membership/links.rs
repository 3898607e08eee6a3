//! Measurements of the links between members, by which the leader compares itself with other voters.
//!
//! A link is judged by two thresholds. It has failed only if it gives no answer in a long time, and
//! it is good only if it gives several quick ones in a row. A slow or lossy link is neither, and so
//! never makes one node look better connected than another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::consensus::ClusterView;
use crate::node_context::NodeContext;

/// The samples of one measurement of a link or a round trip.
const SAMPLE_COUNT: usize = 3;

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

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum LinkQuality {
    Failed,
    Slow,
    Good,
}

/// Asks for the quality of the receiver's links to these members.
#[derive(Serialize, Deserialize)]
struct SelectLinks(BTreeSet<NodeId>, LinkQuality);

impl Request for SelectLinks {
    /// The members whose link has that quality.
    type Response = BTreeSet<NodeId>;
    const SERVICE: &'static str = "membership.select_links";
    const LANE: Lane = Lane::Control;
}

pub(super) fn register_link_services(node: &Arc<NodeContext>) {
    let handler = node.clone();
    node.endpoint.register_service(move |SelectLinks(member_ids, quality)| {
        let node = handler.clone();
        async move {
            // Without good links or a round trip, a degraded node is no successor for any leader.
            match quality == LinkQuality::Good && node.consensus.is_degraded() {
                true => BTreeSet::new(),
                false => select_links(&node, &member_ids, quality).await,
            }
        }
    });
    let consensus = node.consensus.clone();
    node.endpoint.register_service(move |ProbeAddress(address)| {
        let consensus = consensus.clone();
        async move { consensus.describe_peer(&address).await.is_ok() }
    });
    let handler = node.clone();
    node.endpoint.register_service(move |MeasureRoundTrip| {
        let node = handler.clone();
        async move {
            let round_trip = measure_majority_round_trip(&node, Duration::ZERO).await;
            round_trip.filter(|_| !node.consensus.is_degraded())
        }
    });
}

/// Returns those of `member_ids` whose link to this node has `quality`.
async fn select_links(
    node: &NodeContext,
    member_ids: &BTreeSet<NodeId>,
    quality: LinkQuality,
) -> BTreeSet<NodeId> {
    let view = node.consensus.get_view();
    let members = view.members.iter().filter(|(id, _)| member_ids.contains(id));
    let links = members.map(async |(id, member)| {
        (measure_link(node, &member.address).await == quality).then_some(*id)
    });
    join_all(links).await.into_iter().flatten().collect()
}

/// The member calls back, so a sample covers both directions of dialing in two round trips.
async fn measure_link(node: &NodeContext, address: &str) -> LinkQuality {
    let config = &node.config.raft;
    let request = ProbeAddress(node.config.get_own_address().to_owned());
    for sample_index in 0..SAMPLE_COUNT {
        let (started_at, timeout) = (Instant::now(), config.election_timeout + config.leader_lease);
        let is_answered = node.endpoint.call(address, &request, timeout).await == Ok(true);
        if !is_answered && sample_index == 0 {
            return LinkQuality::Failed;
        }
        if !is_answered || started_at.elapsed() > config.leader_lease * 2 {
            return LinkQuality::Slow;
        }
    }
    LinkQuality::Good
}

/// Heartbeats use the leader's own connections, so they continue while a firewall keeps the
/// followers from forwarding writes and renewing leases.
pub(super) async fn is_unreachable_for_majority(node: &NodeContext, view: &ClusterView) -> bool {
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

/// Returns the voters that have links to more voters than the leader, or else to more members, best
/// first. A member without a link to the leader forwards no write and renews no lease.
pub(super) async fn list_better_connected_voters(
    node: &NodeContext,
    view: &ClusterView,
) -> Vec<NodeId> {
    let absent_ids = node.replica.finisher.list_absent_members(view);
    if absent_ids.is_empty() {
        return Vec::new();
    }
    let present_ids = &BTreeSet::from_iter(view.members.keys().copied()) - &absent_ids;
    let candidates = view.list_other_voters().filter(|(id, _)| present_ids.contains(id));
    let comparisons = candidates.map(async |(id, member)| {
        let call = async |member_ids: &BTreeSet<NodeId>, quality| {
            let request = SelectLinks(member_ids.clone(), quality);
            node.endpoint.call(&member.address, &request, node.config.raft.call_timeout).await.ok()
        };
        let good_ids = call(&absent_ids, LinkQuality::Good).await.filter(|ids| !ids.is_empty())?;
        Some((id, good_ids, call(&present_ids, LinkQuality::Failed).await?))
    });
    // A member can also be absent because it hangs, which another leader would not change.
    let own_links = select_links(node, &absent_ids, LinkQuality::Failed);
    let (comparisons, cut_off_ids) = join(join_all(comparisons), own_links).await;
    let count_members = |ids: &BTreeSet<NodeId>| {
        (ids.iter().filter(|id| view.is_voter(**id)).count() as isize, ids.len() as isize)
    };
    let gains = comparisons.into_iter().flatten().map(|(id, good_ids, failed_ids)| {
        let (gained, lost) =
            (count_members(&(&good_ids & &cut_off_ids)), count_members(&failed_ids));
        ((gained.0 - lost.0, gained.1 - lost.1), id)
    });
    let gains = BTreeSet::from_iter(gains.filter(|(gain, _)| *gain > (0, 0)));
    gains.into_iter().rev().map(|(_, id)| id).collect()
}

/// Returns the voters that reach a majority `min_speedup` times faster than a slow leader, fastest
/// first. `last_round_trip` is the leader's minimum during the last second.
pub(super) async fn list_faster_voters(
    node: &NodeContext,
    view: &ClusterView,
    last_round_trip: Duration,
    min_speedup: u32,
) -> Vec<NodeId> {
    let (limit, timeout) = (node.config.raft.slow_leader_round_trip, node.config.raft.call_timeout);
    if last_round_trip <= limit {
        return Vec::new();
    }
    // The cause may have ended since.
    let Some(own_round_trip) = measure_majority_round_trip(node, limit).await else {
        return Vec::new();
    };
    let own_round_trip = own_round_trip.min(last_round_trip);
    if own_round_trip <= limit {
        return Vec::new();
    }
    let measurements = view.list_other_voters().map(async |(id, member)| {
        let round_trip = node.endpoint.call(&member.address, &MeasureRoundTrip, timeout).await;
        Some((round_trip.ok()?.filter(|time| *time * min_speedup < own_round_trip)?, id))
    });
    let voters = BTreeSet::from_iter(join_all(measurements).await.into_iter().flatten());
    voters.into_iter().map(|(_, id)| id).collect()
}

/// Returns the least time in which enough voters answer to form a majority with this node, or
/// `None` if too few answer. Stops sampling once the result is at most `sufficient_round_trip`.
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
        // More samples of this length would delay the decision.
        if round_trip <= sufficient_round_trip || round_trip > node.config.maintenance_interval / 2
        {
            break;
        }
    }
    Some(round_trip)
}
