//! Explains why the cluster has no leader.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::context::Context;
use super::discovery::{Discovery, NodeDescription};
use super::{ClusterView, Member};

/// The nodes of this cluster that have answered, by the address that was dialed.
type Peers = BTreeMap<String, NodeDescription>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct QuorumStatus {
    /// Whether this node has ruled out that its disk was restored from an old image.
    pub is_verified: bool,
    /// While there is no leader, the nodes or the command that writes wait for.
    pub waiting_for: Option<String>,
    /// Whether writes would stay stopped after one running voter reboots. Only the leader sets it.
    pub is_one_reboot_from_outage: bool,
}

pub(super) struct QuorumMonitor {
    context: Arc<Context>,
    discovery: Arc<Discovery>,
    waiting_for: Mutex<Option<String>>,
}

impl QuorumMonitor {
    pub fn new(context: Arc<Context>, discovery: Arc<Discovery>) -> Self {
        Self { context, discovery, waiting_for: Mutex::default() }
    }

    pub fn get_status(&self) -> QuorumStatus {
        let view = self.context.get_view();
        let is_at_risk = |term| self.context.quorum.is_one_reboot_from_outage(term);
        QuorumStatus {
            is_verified: self.context.stores.log.is_verified(),
            waiting_for: self.waiting_for.lock().clone().filter(|_| view.leader_id.is_none()),
            is_one_reboot_from_outage: view.get_leading_term().is_some_and(is_at_risk),
        }
    }

    /// Never returns.
    pub async fn run_probes(&self) {
        let Context { config, views, .. } = &*self.context;
        loop {
            views.wait_for_view(|view| view.leader_id.is_none()).await;
            sleep(config.raft.election_timeout).await;
            let mut explanation = None;
            if views.get_leaderless_duration() >= config.raft.election_timeout * 2 {
                let peers = probe_peers(&self.discovery).await;
                explanation = self.explain_wait(&views.get_view(), &peers);
            }
            let previous = std::mem::replace(&mut *self.waiting_for.lock(), explanation.clone());
            if let Some(explanation) = explanation.filter(|new| Some(new) != previous.as_ref()) {
                tracing::warn!("writes wait for {explanation}");
            }
        }
    }

    fn explain_wait(&self, view: &ClusterView, peers: &Peers) -> Option<String> {
        if view.leader_id.is_some() || peers.values().any(|peer| peer.view.leader_id.is_some()) {
            return None;
        }
        let own_name = &self.context.config.name;
        let (mut silent, mut unverified, mut running_count) = (Vec::new(), Vec::new(), 0);
        for (id, member) in list_required_members(view) {
            let peer = peers.values().find(|peer| peer.view.node_id == id);
            let is_verified = match id == view.node_id {
                true => Some(self.context.stores.log.is_verified()),
                false => peer.map(|peer| peer.is_verified),
            };
            let is_replaced = member.name == *own_name
                || peers.values().any(|peer| peer.member.name == member.name);
            running_count += usize::from(is_verified.is_some());
            match is_verified {
                Some(false) => unverified.push(&member.name),
                None if !is_replaced => silent.push(&member.name),
                _ => {}
            }
        }
        silent.extend(list_silent_listed_peers(&self.context, view, peers));
        let voter_count = view.voter_sets.iter().map(|voters| voters.len()).max()?;
        let has_majority = running_count > voter_count / 2;
        let (silent_names, unverified_names) = (format_names(&silent), format_names(&unverified));
        Some(match (silent.is_empty(), has_majority && !unverified.is_empty()) {
            (false, true) => format!(
                "{silent_names} to answer, or to be replaced under the same name with an empty data \
                 directory, or for `lockstep cluster trust-disk` on each of {unverified_names}, \
                 whose disk may be an old image"
            ),
            (false, false) => format!("{silent_names} to answer"),
            (true, _) if has_majority => "an election among the running voters".to_owned(),
            (true, _) => "`lockstep cluster recover`: most voters have lost their disks".to_owned(),
        })
    }
}

fn format_names(names: &[&String]) -> String {
    let mut names: Vec<_> = names.iter().map(|name| format!("`{name}`")).collect();
    names.sort();
    names.dedup();
    names.join(", ")
}

fn has_one_voter(view: &ClusterView) -> bool {
    view.voter_sets.iter().flatten().count() == 1
}

/// Returns the voters. The only voter of a cluster also needs the learners that ask to vote: its
/// disk may predate their promotion, which no other voter could reveal.
fn list_required_members(view: &ClusterView) -> impl Iterator<Item = (u64, &Member)> {
    let has_one_voter = has_one_voter(view);
    let members = view.members.iter().map(|(id, member)| (*id, member));
    members.filter(move |(id, member)| view.is_voter(*id) || (has_one_voter && member.is_voting))
}

/// For an unverified only voter, returns the names in `--peers` and the addresses in `--join` that
/// have not answered. A cluster grows only once those flags list other nodes (I10), so they are the
/// only trace of a growth that the log predates.
fn list_silent_listed_peers<'a>(
    context: &'a Context,
    view: &ClusterView,
    peers: &Peers,
) -> Vec<&'a String> {
    let Context { config, stores, .. } = context;
    // After `restore` or `cluster recover`, the node first starts without a marker and without peers.
    let candidate_id = stores.log.read_log(|log| log.header.vote.map(|v| v.leader_id.voted_for));
    let is_first_start = view.members.len() == 1 && candidate_id != Some(view.node_id);
    if !has_one_voter(view) || stores.log.is_verified() || is_first_start {
        return Vec::new();
    }
    let listed = config.peers.iter().chain(config.join_addresses.iter().map(|a| (a, a)));
    let is_silent = |(name, address): &(&String, &String)| {
        *address != config.get_own_address()
            && !peers.contains_key(*address)
            && peers.values().all(|peer| peer.member.name != **name)
    };
    listed.filter(is_silent).map(|(name, _)| name).collect()
}

async fn probe_peers(discovery: &Discovery) -> Peers {
    let mut addresses = discovery.list_known_addresses();
    addresses.extend(discovery.state.lock().replacement_addresses.values().cloned());
    let replies = discovery.describe_peers(addresses);
    let peers =
        replies.filter_map(|(address, reply)| ready(reply.ok().map(|peer| (address, peer))));
    let peers: Peers = peers.filter(|(_, peer)| ready(peer.cluster_id.is_some())).collect().await;
    discovery.learn_replacements(&peers);
    peers
}

/// Whether the peers let an unverified node campaign. The quorum rule applies to the voters that the
/// node's log lists, and an old image may list fewer than the cluster has.
pub(super) async fn may_campaign_unverified(context: &Context, discovery: &Discovery) -> bool {
    let peers = probe_peers(discovery).await;
    let view = context.get_view();
    let is_missing = |(id, member): (u64, &Member)| {
        !view.is_voter(id) && peers.values().all(|peer| peer.member.name != member.name)
    };
    let last_log_id = context.stores.get_last_log_id();
    // A restarted voter may not know yet which of its entries are committed.
    let is_ahead = |peer: &NodeDescription| {
        peer.applied_log_id > last_log_id
            || (has_one_voter(&view)
                && peer.view.is_voter(peer.view.node_id)
                && peer.last_log_id > last_log_id)
    };
    !peers.values().any(is_ahead)
        && list_silent_listed_peers(context, &view, &peers).is_empty()
        && !list_required_members(&view).any(is_missing)
}
