//! Raises the cluster version once every member supports a newer one, and refuses the peers below
//! [`MIN_CLUSTER_VERSION`].
//!
//! The requests of release 0.2.0 have the protocol version of 0.3.0. So while the log records a
//! member below that minimum, a node requires the protocol version of its own release. The members
//! that it then reaches update their records, and an absent one stays refused until it is upgraded.

use futures::future::join_all;
use lockstep_runtime::{CallError, Endpoint, Refusal};
use lockstep_tasks::{Command, TaskState};
use lockstep_types::versions::MIN_CLUSTER_VERSION;
use tokio::time::sleep;

use crate::ClusterConfig;
use crate::consensus::{ClusterView, Consensus, ConsensusError, StartError};

/// Returns why this node refuses every earlier release, if it does.
fn find_refusal_cause(view: &ClusterView) -> Option<String> {
    let members = view.members.values().filter(|it| it.engine_version < MIN_CLUSTER_VERSION);
    let names = Vec::from_iter(members.map(|member| member.name.as_str())).join("`, `");
    // A new node passes through the memberships of the past, which do not concern it.
    (!names.is_empty() && view.members.contains_key(&view.node_id)).then(|| {
        format!(
            "this node refuses every earlier release while members are below cluster version \
             {MIN_CLUSTER_VERSION}: `{names}`. Stop all nodes and then start them with this release, \
             or first do a rolling upgrade to release 0.3.0 without `--max-cluster-version`"
        )
    })
}

/// Fails if a peer that this node must refuse is running. The index is not converted yet, so the
/// earlier release can start again on the data directory.
pub(crate) async fn check_peer_releases(
    consensus: &Consensus,
    endpoint: &Endpoint,
) -> Result<(), StartError> {
    let view = consensus.get_view();
    let Some(cause) = find_refusal_cause(&view) else { return Ok(()) };
    endpoint.require_current_protocol(true);
    let replies = join_all(view.members.values().map(|it| consensus.describe_peer(&it.address)));
    for (member, reply) in view.members.values().zip(replies.await) {
        if let Err(CallError::Refused(Refusal::ProtocolVersion(_))) = reply {
            consensus.close().await;
            let message = format!("`{}` runs an earlier release, and {cause}", member.name);
            return Err(StartError::Config(message));
        }
    }
    Ok(())
}

/// Never returns.
pub(crate) async fn run_protocol_changes(consensus: &Consensus, endpoint: &Endpoint) {
    loop {
        let cause = find_refusal_cause(&consensus.get_view());
        endpoint.require_current_protocol(cause.is_some());
        cause.iter().for_each(|cause| tracing::warn!("{cause}"));
        consensus.wait_for_view(|view| find_refusal_cause(view) != cause).await;
    }
}

fn find_supported_version(view: &ClusterView) -> u32 {
    view.members.values().map(|member| member.engine_version).min().unwrap_or(0)
}

/// Raises the version before a leader's first write: to [`MIN_CLUSTER_VERSION`], or in a cluster
/// without tasks to the newest. It does not wait for an absent member: one below that minimum is
/// refused, and before the first task no node has data to roll back with.
pub(crate) async fn raise_initial_version(
    consensus: &Consensus,
    term: u64,
) -> Result<(), ConsensusError> {
    let version = match consensus.read_state(TaskState::last_task_uid) {
        Some(_) => MIN_CLUSTER_VERSION,
        None => find_supported_version(&consensus.get_view()).max(MIN_CLUSTER_VERSION),
    };
    if consensus.read_state(TaskState::cluster_version) < version {
        consensus.propose(term, Command::RaiseClusterVersion { version }).await?;
    }
    Ok(())
}

/// Never returns.
pub(crate) async fn run_version_changes(config: &ClusterConfig, consensus: &Consensus) {
    loop {
        sleep(config.maintenance_interval).await;
        let view = consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
        let version = find_supported_version(&view);
        if version <= consensus.read_state(TaskState::cluster_version) {
            continue;
        }
        // A member that was rolled back to the older release may not have updated its record yet.
        let peers = join_all(view.members.values().map(|m| consensus.describe_peer(&m.address)));
        let mut peers = peers.await.into_iter();
        if peers.all(|peer| peer.is_ok_and(|peer| peer.member.engine_version >= version)) {
            match consensus.propose(view.term, Command::RaiseClusterVersion { version }).await {
                Ok(_) => tracing::info!(version, "raised the cluster version"),
                Err(error) => tracing::debug!(%error, "cannot raise the cluster version"),
            }
        }
    }
}
