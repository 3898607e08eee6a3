//! The life cycle of the Raft instance, and the [`ClusterView`] that follows it.

use std::sync::Arc;
use std::time::Duration;

use lockstep_types::NodeId;
use openraft::Instant;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{ServerState, SnapshotPolicy};
use tokio::time::{sleep, timeout};

use super::handle::Shared;
use super::log_copy::LogTail;
use super::network::RaftNetwork;
use super::replication::MAX_ENTRIES_PER_MESSAGE;
use super::storage::generate_node_id;
use super::types::{Membership, Raft, RaftInstant, RaftMetrics};
use super::{ClusterView, Role};
use crate::RaftConfig;

enum StopReason {
    /// The node's disk was rolled back, so its id is no longer valid (I12).
    IdRetired,
    /// openraft never steps down by itself, and its heartbeats could still suppress elections. This
    /// also ends a failed transfer, during which the leader sends no heartbeat.
    MajorityLost,
    /// Only a peer's entries can lift this node to its vote floor (I12).
    LogTailFetched(LogTail),
    Failed(String),
}

fn build_openraft_config(config: &RaftConfig) -> Result<openraft::Config, openraft::ConfigError> {
    let to_millis = |duration: Duration| duration.as_millis() as u64;
    openraft::Config {
        heartbeat_interval: to_millis(config.heartbeat_interval),
        // `election.rs` times elections from seeded randomness. openraft uses the maximum as its
        // lease, and a range of one value makes its own random draw constant.
        enable_elect: false,
        election_timeout_min: to_millis(config.leader_lease) - 1,
        election_timeout_max: to_millis(config.leader_lease),
        enable_pre_vote: Some(true),
        // In 0.10.2 a restored leader skips the pre-vote.
        enable_leader_restore: Some(false),
        // Only the retention floor truncates the log (I8).
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        // Each message of a snapshot has its own timeout.
        install_snapshot_timeout: to_millis(Duration::from_secs(24 * 3600)),
        backoff: Some(format!("{}ms", to_millis(config.heartbeat_interval * 2))),
        max_payload_entries: MAX_ENTRIES_PER_MESSAGE as u64,
        broadcast_submitted_on_append: Some(true),
        ..Default::default()
    }
    .validate()
}

impl Shared {
    pub async fn supervise_raft(self: &Arc<Self>) {
        self.acquire_cluster_id().await;
        if !self.stores.has_new_identity {
            self.establish_vote_floor().await;
        }
        loop {
            let reason = match self.start_raft().await {
                Ok(raft) => self.run_raft(&raft).await,
                Err(error) => StopReason::Failed(error),
            };
            self.stop_raft().await;
            match reason {
                StopReason::IdRetired => self.replace_node_id().await,
                StopReason::MajorityLost => tracing::warn!("stepped down: no majority answers"),
                StopReason::LogTailFetched(tail) => self.adopt_log_tail(tail).await,
                StopReason::Failed(error) => {
                    tracing::error!(%error, "Raft stopped; restarting it");
                    sleep(self.config.raft.election_timeout).await;
                }
            }
        }
    }

    pub async fn stop_raft(&self) {
        let raft = self.raft.write().take();
        self.publish_stored_view();
        if let Some(raft) = raft {
            drop(raft.shutdown().await);
        }
    }

    /// Publishes the view of a node whose Raft instance is not running.
    pub fn publish_stored_view(&self) {
        let (node_id, vote) =
            self.stores.log.read_log(|log| (log.header.identity.node_id, log.header.vote));
        let term = vote.map_or(0, |vote| vote.leader_id.term);
        let membership = self.stores.find_last_membership();
        let is_voter = membership.voter_ids().any(|id| id == node_id);
        let role = if is_voter { Role::Follower } else { Role::Learner };
        self.publish_view(ClusterView { node_id, role, term, ..Default::default() }, &membership);
    }

    /// Dials the member `node_id` at `address` until the log records another address for it. If
    /// most members move at once, they must reach each other before they can change the log.
    /// While there is a leader, it decides instead, and refuses a second copy of a running node.
    pub fn learn_address(&self, node_id: NodeId, address: &str) {
        let _guard = self.recorded_members.lock();
        let mut view = self.get_view();
        if view.leader_id.is_none()
            && view.members.get(&node_id).is_some_and(|member| member.address != address)
        {
            Arc::make_mut(&mut view)
                .members
                .entry(node_id)
                .and_modify(|m| m.address = address.into());
            self.view.send_replace(view);
        }
    }

    async fn start_raft(self: &Arc<Self>) -> Result<Raft, String> {
        let identity = self.stores.log.get_identity();
        let config = build_openraft_config(&self.config.raft).map_err(|error| error.to_string())?;
        let state_machine = self.stores.state.acquire_state_machine(identity.cluster_id).await;
        self.stores.align_log_with_state().await;
        let (network, log) = (RaftNetwork::new(self.clone()), self.stores.log.clone());
        let raft = Raft::new(identity.node_id, Arc::new(config), network, log, state_machine)
            .await
            .map_err(|error| error.to_string())?;
        *self.raft.write() = Some(raft.clone());
        Ok(raft)
    }

    async fn run_raft(&self, raft: &Raft) -> StopReason {
        let mut retired_id = self.retired_id.subscribe();
        tokio::select! {
            biased;
            _ = retired_id.wait_for(|id| *id == Some(*raft.node_id())) => StopReason::IdRetired,
            reason = self.follow_metrics(raft) => reason,
            Some(tail) = self.lower_vote_floor() => StopReason::LogTailFetched(tail),
            () = self.run_election_timer(raft) => StopReason::Failed("the election timer stopped".to_owned()),
        }
    }

    /// Keeps the log and the task state: under a new id they are those of a learner that is behind.
    async fn replace_node_id(&self) {
        let node_id = generate_node_id(&self.runtime);
        tracing::warn!(node_id, "the disk holds an old state; rejoining under a new id");
        let update = self.stores.log.update_log(|log| {
            log.header.identity.node_id = node_id;
            log.header.identity.is_admitted = false;
        });
        update.await;
        self.publish_stored_view();
    }

    async fn follow_metrics(&self, raft: &Raft) -> StopReason {
        let election_timeout = self.config.raft.election_timeout;
        let mut receiver = raft.metrics();
        let mut leading_since = None;
        // The metrics are placeholders until the core has handled its first request.
        drop(raft.is_initialized().await);
        loop {
            let mut wake_interval = election_timeout;
            {
                let metrics = receiver.borrow_watched();
                if let Err(error) = &metrics.running_state {
                    return StopReason::Failed(error.to_string());
                }
                let role = get_role(&metrics);
                let term = metrics.current_term;
                let leading_term = (role == Role::Leader).then_some(term);
                if leading_term != leading_since.map(|(term, _)| term) {
                    leading_since = leading_term.map(|term| (term, RaftInstant::now()));
                }
                let silence = measure_silence(&metrics, leading_since.map(|(_, since)| since));
                if role == Role::Leader && silence >= election_timeout * 2 {
                    return StopReason::MajorityLost;
                }
                let leader_id = metrics.current_leader.filter(|_| silence < election_timeout);
                if leader_id.is_some() {
                    wake_interval -= silence;
                }
                let view = ClusterView {
                    node_id: metrics.id,
                    role,
                    term,
                    leader_id,
                    ..Default::default()
                };
                self.publish_view(view, metrics.membership_config.membership());
            }
            if let Ok(Err(error)) = timeout(wake_interval, receiver.changed()).await {
                return StopReason::Failed(error.to_string());
            }
        }
    }

    /// Completes `view` with `membership`, and publishes it if it differs from the current view.
    fn publish_view(&self, mut view: ClusterView, membership: &Membership) {
        let mut recorded_members = self.recorded_members.lock();
        let current = self.get_view();
        let summarize = |view: &ClusterView| (view.node_id, view.role, view.term, view.leader_id);
        if summarize(&view) == summarize(&current)
            && membership.nodes().eq(&*recorded_members)
            && *membership.get_joint_config() == current.voter_sets
        {
            return;
        }
        view.members = membership.nodes().map(|(id, member)| (*id, member.clone())).collect();
        let previous_members = std::mem::replace(&mut *recorded_members, view.members.clone());
        for (id, member) in &mut view.members {
            if *id == view.node_id {
                member.address = self.config.get_own_address().to_owned();
            } else if previous_members.get(id).is_some_and(|old| old.address == member.address) {
                member.address = current.members[id].address.clone();
            }
        }
        view.voter_sets = membership.get_joint_config().clone();
        if view.leader_id.is_some() != current.leader_id.is_some() {
            *self.leaderless_since.lock() =
                view.leader_id.is_none().then(tokio::time::Instant::now);
        }
        tracing::info!(
            role = ?view.role,
            term = view.term,
            leader = view.get_leader().map(|leader| &leader.name),
            voter_count = membership.voter_ids().count(),
            member_count = view.members.len(),
            "cluster view changed"
        );
        self.view.send_replace(Arc::new(view));
    }
}

fn get_role(metrics: &RaftMetrics) -> Role {
    match metrics.state {
        ServerState::Leader => Role::Leader,
        ServerState::Candidate => Role::Candidate,
        ServerState::Follower => Role::Follower,
        _ => Role::Learner,
    }
}

/// Returns the time since a follower heard from its leader, or a leader from a majority.
fn measure_silence(metrics: &RaftMetrics, leading_since: Option<RaftInstant>) -> Duration {
    match leading_since {
        Some(_) if metrics.membership_config.voter_ids().eq([metrics.id]) => Duration::ZERO,
        Some(since) => {
            let acknowledged_at = metrics.last_quorum_acked.map(|time| time.into_inner());
            acknowledged_at.unwrap_or(since).max(since).elapsed()
        }
        None => metrics.last_leader_contact.map_or(Duration::MAX, |time| time.elapsed()),
    }
}
