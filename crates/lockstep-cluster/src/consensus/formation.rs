//! How a node without a cluster id enters a cluster.
//!
//! It adopts the cluster id of any peer that has one. Otherwise the peer with the lowest name, the
//! founder, waits until every listed peer confirms that it is empty, and then writes a membership
//! of their ids as log entry 0. Each of them copies that entry when it adopts the cluster id, so
//! the cluster elects a leader even if the founder fails at once.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use lockstep_runtime::{CallError, ClusterId};
use openraft::EntryPayload;
use tokio::time::{Instant, sleep};

use super::Member;
use super::context::Context;
use super::discovery::{Discovery, NodeDescription};
use super::types::{Entry, Membership, build_log_id};

/// Peers that start within this time of each other are not reported as missing.
const SILENT_WAIT: Duration = Duration::from_secs(3);

type Replies = BTreeMap<String, Result<NodeDescription, CallError>>;

/// Returns once this node durably belongs to a cluster.
pub(super) async fn acquire_cluster_id(context: &Context, discovery: &Discovery) {
    let started_at = Instant::now();
    while context.endpoint.get_cluster_id().is_none() {
        match discover_cluster(context, discovery).await {
            Ok((cluster_id, membership)) => enter_cluster(context, cluster_id, membership).await,
            Err(_) if started_at.elapsed() < SILENT_WAIT => {
                sleep(context.config.raft.heartbeat_interval).await;
            }
            Err(blocker) => {
                context.set_membership_blocker(Some(blocker));
                sleep(context.config.maintenance_interval).await;
            }
        }
    }
    context.set_membership_blocker(None);
}

/// Returns the cluster to enter with its founding membership, or the reason for waiting.
async fn discover_cluster(
    context: &Context,
    discovery: &Discovery,
) -> Result<(ClusterId, Option<Membership>), String> {
    let confirmation_count = discovery.state.lock().confirmed_founder_ids.len();
    let mut pending_replies = discovery.describe_peers(discovery.list_known_addresses());
    let mut replies = Replies::new();
    while let Some((address, reply)) = pending_replies.next().await {
        if let Ok(peer) = &reply
            && let Some(cluster_id) = peer.cluster_id
        {
            // A reply that predates a confirmation may come from a founder that was wiped since.
            let mut state = discovery.state.lock();
            if state.confirmed_founder_ids.len() != confirmation_count {
                return Err("waiting for the founder to form the cluster".to_owned());
            }
            state.is_entering_cluster = true;
            return Ok((cluster_id, peer.founding_membership.clone()));
        }
        replies.insert(address, reply);
    }
    let membership = build_founding_membership(context, &replies)?;
    Ok((context.runtime.random.generate_u128(), Some(membership)))
}

fn build_founding_membership(context: &Context, replies: &Replies) -> Result<Membership, String> {
    let config = &context.config;
    if let Some(address) = config.join_addresses.first() {
        let cause = match replies.get(address) {
            Some(Err(error)) => error.to_string(),
            _ => "it belongs to no cluster".to_owned(),
        };
        return Err(format!("cannot join through {address}: {cause}"));
    }
    let identity = context.stores.log.get_identity();
    if identity.has_earlier_data {
        return Err("the data directory holds data but no usable log, and no peer belongs to a \
                        cluster; start the other members, or run `lockstep restore`"
            .to_owned());
    }
    let own_member = Member::from_config(config);
    let mut members = BTreeMap::from([(identity.node_id, own_member.clone())]);
    for (name, address) in config.peers.iter().filter(|(name, _)| **name != config.name) {
        let build_blocker =
            |cause: &str| format!("cannot form a cluster with peer `{name}` at {address}: {cause}");
        let peer = replies[address].as_ref().map_err(|e| build_blocker(&e.to_string()))?;
        let founding_peers = &peer.member.founding_peers;
        if peer.member.name != *name {
            return Err(build_blocker(&format!("its name is `{}`", peer.member.name)));
        } else if peer.has_earlier_data {
            return Err(build_blocker("its data directory is not empty"));
        } else if founding_peers.is_none() {
            return Err(build_blocker("it uses `--join`"));
        } else if *founding_peers != own_member.founding_peers {
            return Err(build_blocker("its `--peers` lists different names"));
        }
        members.insert(peer.view.node_id, peer.member.clone());
    }
    if config.get_founder_name() != config.name {
        return Err(format!("waiting for `{}` to form the cluster", config.get_founder_name()));
    }
    let voters = members.iter().filter(|(_, member)| member.is_voting).map(|(id, _)| *id);
    let voters: std::collections::BTreeSet<_> = voters.collect();
    if voters.is_empty() {
        return Err("cannot form a cluster: every peer uses `--non-voting`".to_owned());
    }
    Ok(Membership::new(vec![voters], members).expect("every voter is a member"))
}

async fn enter_cluster(
    context: &Context,
    cluster_id: ClusterId,
    founding_membership: Option<Membership>,
) {
    let update = context.stores.log.update_log(|log| {
        let node_id = log.header.identity.node_id;
        log.header.identity.cluster_id = Some(cluster_id);
        if let Some(membership) = founding_membership
            && membership.get_node(&node_id).is_some()
        {
            let payload = EntryPayload::Membership(membership);
            log.append_entry(&Entry { log_id: build_log_id(0, 0), payload })
                .expect("a node without a cluster id has an empty log");
        }
    });
    update.await;
    context.endpoint.set_cluster_id(cluster_id);
    context.views.publish_stored_view(&context.stores);
    tracing::info!(cluster_id = format!("{cluster_id:032x}"), "entered a cluster");
}
