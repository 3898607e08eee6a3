//! The life cycle of the Raft instance.

use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::watch::WatchReceiver;
use openraft::{Instant, ServerState, SnapshotPolicy};
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::context::Context;
use super::discovery::Discovery;
use super::election::ElectionTimer;
use super::formation::acquire_cluster_id;
use super::storage::{Raft, generate_node_id, raise_term};
use super::transport::{MAX_ENTRIES_PER_MESSAGE, RaftNetwork, Receiver};
use super::types::{RaftInstant, RaftMetrics};
use super::{ClusterView, Role};
use crate::RaftConfig;

/// A log id holds only a term and an index. A trusted disk therefore takes a random one of this many
/// terms, so that the entries of a forked history differ from those that it has lost.
const TERM_CHOICE_COUNT: u64 = 1_000_000;

enum StopReason {
    /// The node's disk was rolled back, so its id is no longer valid.
    IdRetired,
    /// openraft never steps down by itself, and its heartbeats could still suppress elections. This
    /// also ends a failed transfer, during which the leader sends no heartbeat.
    QuorumLost,
    DiskTrusted,
    HistoryForked,
    Failed(String),
}

pub(super) fn build_openraft_config(
    config: &RaftConfig,
) -> Result<openraft::Config, openraft::ConfigError> {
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
        // The log is truncated only once a majority has checkpointed its tasks.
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

pub(super) struct Supervisor {
    context: Arc<Context>,
    discovery: Arc<Discovery>,
    receiver: Arc<Receiver>,
    trust_requested: Notify,
}

impl Supervisor {
    pub fn new(context: Arc<Context>, discovery: Arc<Discovery>, receiver: Arc<Receiver>) -> Self {
        Self { context, discovery, receiver, trust_requested: Notify::new() }
    }

    /// Runs Raft, and restarts it when it stops. Returns only if the node's history has forked.
    pub async fn supervise_raft(&self) {
        self.context.stores.sync_initial_content().await;
        acquire_cluster_id(&self.context, &self.discovery).await;
        loop {
            let reason = match self.start_raft().await {
                Ok(raft) => self.run_raft(&raft).await,
                Err(error) => StopReason::Failed(error),
            };
            self.stop_raft().await;
            match reason {
                StopReason::IdRetired => self.replace_node_id().await,
                StopReason::QuorumLost => tracing::warn!("stepped down: no quorum answers"),
                StopReason::DiskTrusted => self.trust_disk().await,
                StopReason::HistoryForked => return,
                StopReason::Failed(error) => {
                    tracing::error!(%error, "Raft stopped; restarting it");
                    sleep(self.context.config.raft.election_timeout).await;
                }
            }
            // The next instance acknowledges whatever it reads from the log.
            self.context.stores.log.sync_log().await;
        }
    }

    pub async fn stop_raft(&self) {
        let raft = self.context.raft.write().take();
        self.context.views.publish_stored_view(&self.context.stores);
        if let Some(raft) = raft {
            drop(raft.shutdown().await);
        }
    }

    /// Makes this node verified without evidence, shortly after the call.
    pub fn request_trust(&self) {
        self.trust_requested.notify_one();
    }

    async fn start_raft(&self) -> Result<Raft, String> {
        let Context { config, stores, .. } = &*self.context;
        let identity = stores.log.get_identity();
        let config = build_openraft_config(&config.raft).map_err(|error| error.to_string())?;
        let state_machine = stores.state.acquire_state_machine(identity.cluster_id).await;
        stores.align_log_with_state().await;
        let network = RaftNetwork::new(self.context.clone(), self.receiver.snapshots.clone());
        let log = stores.log.clone();
        let raft = Raft::new(identity.node_id, Arc::new(config), network, log, state_machine)
            .await
            .map_err(|error| error.to_string())?;
        *self.context.raft.write() = Some(raft.clone());
        Ok(raft)
    }

    async fn run_raft(&self, raft: &Raft) -> StopReason {
        let mut retired_id = self.context.retired_id.subscribe();
        let timer = ElectionTimer::new(&self.context, &self.discovery, &self.receiver.votes);
        tokio::select! {
            biased;
            _ = self.context.fork.wait() => StopReason::HistoryForked,
            _ = retired_id.wait_for(|id| *id == Some(*raft.node_id())) => StopReason::IdRetired,
            () = self.trust_requested.notified() => StopReason::DiskTrusted,
            reason = self.follow_metrics(raft) => reason,
            () = self.maintain_quorum(raft) => StopReason::QuorumLost,
            () = timer.run_campaigns(raft) => StopReason::Failed("the election timer stopped".to_owned()),
        }
    }

    /// Keeps the log and the task state: under a new id they are those of a learner that is behind.
    async fn replace_node_id(&self) {
        let Context { runtime, stores, views, .. } = &*self.context;
        let node_id = generate_node_id(runtime);
        tracing::warn!(node_id, "the disk holds an old state; rejoining under a new id");
        let update = stores.log.update_log(|log| {
            log.header.identity.node_id = node_id;
            log.header.identity.is_admitted = false;
        });
        update.await;
        stores.log.mark_verified("its new id has made no promise");
        views.publish_stored_view(stores);
    }

    async fn trust_disk(&self) {
        let log = &self.context.stores.log;
        let random_count = self.context.runtime.random.generate_u64() % TERM_CHOICE_COUNT;
        let skipped_count = lockstep_tasks::TERMS_PER_EPOCH + random_count;
        log.update_log(|log| raise_term(log, log.header.get_term() + skipped_count)).await;
        log.mark_verified("an operator trusts it");
    }

    /// While this node leads, proposes the entries that verify restarted voters. Returns once the
    /// replies have formed no quorum for two election timeouts, although openraft counts a majority.
    async fn maintain_quorum(&self, raft: &Raft) {
        let Context { config, quorum, views, .. } = &*self.context;
        loop {
            let term = views.wait_for_view(|view| view.role == Role::Leader).await.term;
            let mut ticks = interval(config.raft.heartbeat_interval);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            // The start and the time of each round that no quorum has confirmed yet, oldest first.
            let mut rounds = std::collections::VecDeque::new();
            while views.get_view().get_leading_term() == Some(term) {
                let confirmed = quorum.review_leadership(term);
                rounds.retain(|(sequence, _)| Some(*sequence) > confirmed);
                rounds.push_back((quorum.next_sequence(), RaftInstant::now()));
                // A leader that was paused has sent no message, so the rounds are counted too.
                let max_wait = config.raft.election_timeout * 2;
                if rounds[0].1.elapsed() >= max_wait
                    && config.raft.heartbeat_interval * rounds.len() as u32 >= max_wait
                {
                    return;
                }
                if quorum.needs_new_entry() {
                    // The entry stays in the log when the wait for its commit is canceled.
                    drop(timeout(config.raft.heartbeat_interval, raft.write_blank()).await);
                }
                ticks.tick().await;
            }
        }
    }

    async fn follow_metrics(&self, raft: &Raft) -> StopReason {
        let election_timeout = self.context.config.raft.election_timeout;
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
                    return StopReason::QuorumLost;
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
                self.context.views.publish_view(view, metrics.membership_config.membership());
            }
            if let Ok(Err(error)) = timeout(wake_interval, receiver.changed()).await {
                return StopReason::Failed(error.to_string());
            }
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::test_node::{TERM, TestNode};

    async fn wait_for_raft(context: &Context, is_running: bool) {
        while context.get_raft().is_some() != is_running {
            sleep(Duration::from_millis(1)).await;
        }
    }

    #[tokio::test]
    async fn raft_restarts_only_once_the_log_is_synced() {
        let node = TestNode::start(true).await;
        let context = &node.context;
        context.endpoint.set_cluster_id(1);
        let (discovery, receiver) = (Discovery::register(context), Receiver::register(context));
        let supervisor = Supervisor::new(context.clone(), discovery, receiver);
        let restart = async {
            wait_for_raft(context, true).await;
            let blocked_commits = context.stores.log.block_commits().await;
            let append = node.append_entry(TERM, openraft::EntryPayload::Blank);
            timeout(Duration::ZERO, append).await.expect_err("the entry is not synced");
            drop(context.get_raft().unwrap().shutdown().await);
            wait_for_raft(context, false).await;
            let delay = context.config.raft.election_timeout * 2;
            timeout(delay, wait_for_raft(context, true)).await.expect_err("Raft has restarted");
            drop(blocked_commits);
            wait_for_raft(context, true).await;
            assert_eq!(context.stores.log.get_synced_log_id(), context.stores.get_last_log_id());
        };
        tokio::select! {
            () = supervisor.supervise_raft() => unreachable!("the history has not forked"),
            () = restart => {}
        }
    }
}
