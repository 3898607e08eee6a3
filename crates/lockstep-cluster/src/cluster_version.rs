//! Raises the cluster version once every member supports a newer one, and starts no node beside a
//! peer below [`MIN_CLUSTER_VERSION`].

use futures::future::join_all;
use lockstep_runtime::{CallError, NetworkError, Rejection};
use lockstep_tasks::{Command, TaskState};
use lockstep_types::versions::MIN_CLUSTER_VERSION;
use tokio::time::sleep;

use crate::ClusterConfig;
use crate::consensus::{ClusterView, Consensus, ConsensusError, StartError};

/// Fails if a member below [`MIN_CLUSTER_VERSION`] is running, while the cluster is below it too. The index
/// is not converted yet, so the earlier release can start again on the data directory.
pub(crate) async fn check_peer_releases(consensus: &Consensus) -> Result<(), StartError> {
    if consensus.read_state(TaskState::cluster_version) >= MIN_CLUSTER_VERSION {
        return Ok(());
    }
    let view = consensus.get_view();
    let members = view.members.values().filter(|it| it.engine_version < MIN_CLUSTER_VERSION);
    let replies = join_all(members.clone().map(|it| consensus.describe_peer(&it.address)));
    for (member, reply) in members.zip(replies.await) {
        let is_too_old = match reply {
            Ok(peer) => peer.member.engine_version < MIN_CLUSTER_VERSION,
            Err(error) => {
                error == CallError::from(NetworkError::Rejected(Rejection::EarlierRelease))
            }
        };
        if is_too_old {
            consensus.close().await;
            return Err(StartError::Config(format!(
                "`{}` runs an earlier release below cluster version {MIN_CLUSTER_VERSION}. Stop all \
                 nodes and then start them with this release, or first do a rolling upgrade to \
                 release 0.4.0 without `--max-cluster-version`",
                member.name
            )));
        }
    }
    Ok(())
}

fn find_supported_version(view: &ClusterView) -> u32 {
    view.members.values().map(|member| member.engine_version).min().unwrap_or(0)
}

/// Raises the version before a leader's first write: to [`MIN_CLUSTER_VERSION`], or in a cluster
/// without tasks to the newest. It does not wait for an absent member: one below that minimum must
/// be upgraded, and before the first task no node has data to roll back with.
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
