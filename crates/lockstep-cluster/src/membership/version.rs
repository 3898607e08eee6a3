//! Raises the cluster version once every member supports a newer one.

use futures::future::join_all;
use lockstep_tasks::{Command, TaskState};
use tokio::time::sleep;

use crate::ClusterConfig;
use crate::consensus::{ClusterView, Consensus, ConsensusError};

fn find_supported_version(view: &ClusterView) -> u32 {
    view.members.values().map(|member| member.engine_version).min().unwrap_or(0)
}

/// Raises the version of a cluster without tasks, so that its first tasks follow the newest rules.
/// It does not wait for an absent member: before the first task, no node has data to roll back with.
pub(crate) async fn raise_initial_version(
    consensus: &Consensus,
    term: u64,
) -> Result<(), ConsensusError> {
    let version = find_supported_version(&consensus.get_view());
    if consensus.read_state(|it| it.last_task_uid().is_none() && it.cluster_version() < version) {
        consensus.propose(term, Command::RaiseClusterVersion { version }).await?;
    }
    Ok(())
}

/// Never returns.
pub(super) async fn run_version_changes(config: &ClusterConfig, consensus: &Consensus) {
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
