//! Raises the cluster version once every member supports a newer one.

use futures::future::join_all;
use lockstep_tasks::{Command, TaskState};
use tokio::time::sleep;

use crate::ClusterConfig;
use crate::consensus::Consensus;

/// Never returns.
pub(super) async fn run_version_changes(config: &ClusterConfig, consensus: &Consensus) {
    loop {
        sleep(config.maintenance_interval).await;
        let view = consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
        let version = view.members.values().map(|member| member.engine_version).min().unwrap_or(0);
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
