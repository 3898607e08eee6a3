//! Compares this node's master key with those of the voters.
//!
//! A node with another key would refuse every valid API key, and one without a key would accept
//! anonymous writes for the whole cluster. Nothing is stored, so restarting all nodes with a new
//! key still replaces a lost one.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use lockstep_cluster::Node;
use lockstep_runtime::{CallError, Lane, NetworkError, Rejection, Request};
use lockstep_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::Api;
use crate::response::ApiResult;

const COMPARISON_INTERVAL: Duration = Duration::from_secs(2);
/// The interval until the first voter has answered.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Agreement {
    /// No voter has answered since this process started.
    Unknown,
    Agreed,
    Mismatch,
}

/// One for the master key, then one for the previous master key. Empty without a master key.
#[derive(Clone, Serialize, Deserialize)]
struct Fingerprints {
    hashes: Vec<[u8; 32]>,
}

/// The last answer of each other voter.
#[derive(Clone, Default)]
pub(super) struct LastAnswers(Arc<Mutex<BTreeMap<NodeId, Fingerprints>>>);

#[derive(Serialize, Deserialize)]
struct GetFingerprints {}

impl Request for GetFingerprints {
    type Response = Fingerprints;
    const SERVICE: &'static str = "http.master_key_fingerprints";
    const LANE: Lane = Lane::Control;
}

impl Fingerprints {
    fn new(master_keys: &[String]) -> Self {
        let hash_key = |key: &String| blake3::derive_key("lockstep master key", key.as_bytes());
        Self { hashes: master_keys.iter().map(hash_key).collect() }
    }

    fn accepts_key_of(&self, other: &Self) -> bool {
        other.hashes.first().is_some_and(|hash| self.hashes.contains(hash))
    }

    /// A node without a key yields to any voter that has one. A node with a key yields if more
    /// voters have another key than share its own.
    fn compare_with<'a>(&self, voters: impl Iterator<Item = &'a Self>) -> Agreement {
        let (sharing, others): (Vec<_>, Vec<_>) = voters
            .filter(|voter| !voter.hashes.is_empty())
            .partition(|voter| self.accepts_key_of(voter) || voter.accepts_key_of(self));
        if others.len() > sharing.len() { Agreement::Mismatch } else { Agreement::Agreed }
    }
}

/// Answers the peers' comparisons, and repeats this node's own on `runtime`.
pub(super) fn start_comparison(
    master_keys: &[String],
    node: &Arc<Node>,
    last_answers: LastAnswers,
    runtime: &Handle,
) -> watch::Receiver<Agreement> {
    let own = Fingerprints::new(master_keys);
    let reply = own.clone();
    node.endpoint().register_service(move |GetFingerprints {}| std::future::ready(reply.clone()));
    let (sender, receiver) = watch::channel(Agreement::Unknown);
    runtime.spawn(compare_periodically(own, Arc::downgrade(node), last_answers, sender));
    receiver
}

/// Returns the master key from which responses derive the values of API keys. That is the previous
/// one while a member lacks the new one, since it would refuse the new values. An unreachable
/// voter counts with its last answer.
pub(crate) async fn select_derivation_key(api: &Api) -> ApiResult<&str> {
    let master_key = api.authenticator.get_master_key()?;
    let Some(previous_key) = api.config.previous_master_key.as_deref() else {
        return Ok(master_key);
    };
    let [own, previous] =
        [master_key, previous_key].map(|key| Fingerprints::new(&[key.to_owned()]));
    let mut answers = api.authenticator.last_answers.0.lock().clone();
    let replies = api.call_node(|node| async move {
        let view = node.consensus().get_view();
        let peers = view.members.iter().filter(|(id, _)| **id != view.node_id);
        join_all(peers.map(async |(id, member)| {
            let reply = node.endpoint().call(&member.address, &GetFingerprints {}, CALL_TIMEOUT);
            Some((*id, reply.await.ok()?))
        }))
        .await
    });
    answers.extend(replies.await.into_iter().flatten());
    let lacks_new_key =
        |it: &Fingerprints| !it.accepts_key_of(&own) && it.accepts_key_of(&previous);
    Ok(if answers.values().any(lacks_new_key) { previous_key } else { master_key })
}

/// Returns the address of each other voter. A node without members asks those that its flags list.
fn list_compared_nodes(node: &Node) -> BTreeMap<NodeId, String> {
    let (view, config) = (node.consensus().get_view(), node.config());
    if view.members.is_empty() {
        let addresses = config.peers.values().chain(&config.join_addresses);
        return (0..)
            .zip(addresses.filter(|it| *it != config.get_own_address()).cloned())
            .collect();
    }
    let voters = view.members.iter().filter(|(id, _)| **id != view.node_id && view.is_voter(**id));
    voters.map(|(id, member)| (*id, member.address.clone())).collect()
}

/// Without a cluster secret, a peer with another master key refuses the connection.
async fn fetch_fingerprints(node: &Node, address: &str) -> Option<Fingerprints> {
    match node.endpoint().call(address, &GetFingerprints {}, CALL_TIMEOUT).await {
        Err(CallError::Network(NetworkError::Rejected(Rejection::OtherMasterKey))) => {
            Some(Fingerprints { hashes: vec![[0; 32]] })
        }
        reply => reply.ok(),
    }
}

async fn compare_periodically(
    own: Fingerprints,
    node: Weak<Node>,
    last_answers: LastAnswers,
    sender: watch::Sender<Agreement>,
) {
    // An unreachable voter counts with its last answer.
    let mut answers = BTreeMap::<NodeId, Fingerprints>::new();
    let mut retry_interval = RETRY_INTERVAL;
    while let Some(node) = node.upgrade() {
        let view = node.consensus().get_view();
        let voters = list_compared_nodes(&node);
        let replies = join_all(
            voters
                .iter()
                .map(async |(id, address)| Some((*id, fetch_fingerprints(&node, address).await?))),
        );
        let replies = replies.await;
        let is_only_voter = replies.is_empty() && view.is_voter(view.node_id);
        answers.extend(replies.into_iter().flatten());
        answers.retain(|id, _| voters.contains_key(id));
        last_answers.0.lock().clone_from(&answers);
        if is_only_voter || !answers.is_empty() {
            retry_interval = COMPARISON_INTERVAL;
            let agreement = own.compare_with(answers.values());
            if sender.send_replace(agreement) != agreement && agreement == Agreement::Mismatch {
                tracing::error!("--master-key differs from the voters' key; refusing all requests");
            }
        }
        drop(node);
        tokio::time::sleep(retry_interval).await;
    }
}

#[cfg(test)]
mod tests {
    use super::Agreement::*;
    use super::*;

    #[test]
    fn only_the_misconfigured_node_yields() {
        let parse = |keys: &str| {
            Fingerprints::new(&Vec::from_iter(keys.split_whitespace().map(str::to_owned)))
        };
        for (own, voters, expected) in [
            ("typo", ["a", "a"], Mismatch),
            ("a", ["typo", "a"], Agreed),
            ("", ["", "a"], Mismatch),
            ("a", ["", ""], Agreed),
            ("", ["", ""], Agreed),
            ("b a", ["a", "a"], Agreed),
            ("a", ["b a", "b a"], Agreed),
            ("b", ["b a", "b a"], Agreed),
            ("typo a", ["b a", "b a"], Mismatch),
        ] {
            assert_eq!(parse(own).compare_with(voters.map(parse).iter()), expected, "{own}");
        }
    }
}
