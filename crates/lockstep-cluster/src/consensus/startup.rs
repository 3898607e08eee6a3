//! Opens the stores of a node whose disk fails.
//!
//! An I/O error may be on every node at once, and may end. A store with a bad sector is therefore
//! quarantined only while the other nodes have a leader, whose log holds every committed entry.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_runtime::{Endpoint, Lane, Request, Runtime, is_transient_error};
use lockstep_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::discovery::NodeDescription;
use super::storage::quarantine_store;
use super::{Consensus, StartError, StoreError};
use crate::ClusterConfig;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The required fields of a discovery request. The defaults name no member.
#[derive(Default, Serialize, Deserialize)]
struct DescribeAnonymously {
    sender_id: NodeId,
    sender_name: String,
    sender_address: String,
    is_sender_leader: bool,
}

impl Request for DescribeAnonymously {
    type Response = NodeDescription;
    const SERVICE: &'static str = "consensus.describe";
    const LANE: Lane = Lane::Control;
    const REQUIRES_CLUSTER_ID: bool = false;
}

/// Repeats [`Consensus::open`] until it succeeds, or fails with an error that cannot end by itself.
pub(crate) async fn open_consensus(
    config: &Arc<ClusterConfig>,
    runtime: &Runtime,
    endpoint: &Endpoint,
    has_other_data: bool,
) -> Result<Consensus, StartError> {
    let addresses = config.peers.values().chain(&config.join_addresses).cloned();
    let addresses = Arc::new(Mutex::new(BTreeSet::from_iter(addresses)));
    // A founder's flags list none of the members that have joined it.
    let learned_addresses = addresses.clone();
    endpoint.register_observer(move |request: DescribeAnonymously| {
        if request.is_sender_leader {
            learned_addresses.lock().insert(request.sender_address);
        }
    });
    loop {
        let open =
            Consensus::open(config.clone(), runtime.clone(), endpoint.clone(), has_other_data);
        match open.await {
            Err(StartError::Store { path, source: error @ StoreError::BadSector(_) }) => {
                let addresses = addresses.lock().clone();
                if confirm_leader(config, endpoint, &addresses).await {
                    tracing::error!(?path, %error, "quarantining a store");
                    if let Err(error) = quarantine_store(config, runtime, &path).await {
                        tracing::error!(?path, %error, "cannot quarantine a store");
                    }
                } else {
                    tracing::error!(?path, %error, "keeping a store, because no peer has a leader");
                }
            }
            Err(StartError::Store { path, source: StoreError::Io(error) })
                if is_transient_error(&error) =>
            {
                tracing::error!(?path, %error, "cannot open a store; retrying");
                sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// Whether a peer knows a leader, also after one without a quorum would have stepped down.
async fn confirm_leader(
    config: &ClusterConfig,
    endpoint: &Endpoint,
    addresses: &BTreeSet<String>,
) -> bool {
    let (request, timeout) = (DescribeAnonymously::default(), config.raft.election_timeout);
    for delay in [Duration::ZERO, timeout * 3] {
        sleep(delay).await;
        let replies = addresses.iter().map(|address| endpoint.call(address, &request, timeout));
        let replies: Vec<_> = FuturesUnordered::from_iter(replies).collect().await;
        if !replies.iter().flatten().any(|peer| peer.view.leader_id.is_some()) {
            return false;
        }
    }
    true
}
