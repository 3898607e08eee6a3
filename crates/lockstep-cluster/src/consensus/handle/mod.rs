//! The interface through which the rest of the crate uses Raft.

mod identity;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt};
use lockstep_runtime::{Endpoint, Runtime};
use lockstep_tasks::{Command, LogPosition, Reply, TaskState};
use lockstep_types::{ApiError, ErrorCode, NodeId};
use openraft::errors::ClientWriteError;
use openraft::impls::ProgressResponder;
use openraft::raft::ClientWriteResult;
use openraft::{LinearizerOption, LogIdOptionExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::context::Context;
use super::discovery::Discovery;
use super::monitor::QuorumMonitor;
use super::quorum::Round;
use super::storage::{Raft, StartError, Stores, find_forked_history};
use super::supervisor::Supervisor;
use super::transport::{History, Receiver};
use super::types::{CommittedLeaderId, LogId, RaftTypes, build_log_id, to_position};
use super::{ClusterView, LeaderClock, LogStatus, Member, QuorumStatus};
use crate::ClusterConfig;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ConsensusError {
    /// Nothing was appended to the log.
    #[error("this node is not the leader of the term, or no majority answers it")]
    NotLeader,
    #[error("the entry was appended, and may or may not commit")]
    OutcomeUnknown,
}

/// A committed entry's log index and the state machine's reply to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub log_index: u64,
    pub reply: Reply,
}

#[derive(Clone)]
pub struct Consensus {
    pub(super) context: Arc<Context>,
    components: Arc<Components>,
}

struct Components {
    discovery: Arc<Discovery>,
    receiver: Arc<Receiver>,
    supervisor: Supervisor,
    monitor: QuorumMonitor,
    stored_commit_index: Option<u64>,
    /// The report of a forked history in the data directory, as of the start or the last scrub.
    forked_history: Mutex<Option<String>>,
}

impl Consensus {
    /// Opens the stores and registers the peer services. The caller then spawns [`Self::run`].
    pub(crate) async fn open(
        config: Arc<ClusterConfig>,
        runtime: Runtime,
        endpoint: Endpoint,
        has_other_data: bool,
    ) -> Result<Self, StartError> {
        let stores = Stores::open(&config, &runtime, has_other_data).await?;
        let context = Context::new(config, runtime, endpoint, stores);
        if let Some(cluster_id) = context.stores.log.get_identity().cluster_id {
            context.endpoint.set_cluster_id(cluster_id);
        }
        context.views.publish_stored_view(&context.stores);
        let (discovery, receiver) = (Discovery::register(&context), Receiver::register(&context));
        let components = Components {
            supervisor: Supervisor::new(context.clone(), discovery.clone(), receiver.clone()),
            monitor: QuorumMonitor::new(context.clone(), discovery.clone()),
            discovery,
            receiver,
            stored_commit_index: (context.stores.log.read_log(|log| log.header.committed))
                .max(context.stores.get_applied_log_id())
                .index(),
            forked_history: find_forked_history(&context.config, &context.runtime).await.into(),
        };
        Ok(Self { context, components: Arc::new(components) })
    }

    /// Persists the stores and runs Raft. Never returns.
    pub(crate) async fn run(self) {
        let Context { config, runtime, stores, .. } = &*self.context;
        let Components { supervisor, monitor, .. } = &*self.components;
        let writers = stores.run_writers(config, runtime);
        futures::future::join3(writers, supervisor.supervise_raft(), monitor.run_probes()).await;
    }

    /// Stops Raft and closes the stores, after the task of [`Self::run`] has been aborted.
    pub(crate) async fn close(&self) {
        // Raft cannot stop while it waits for a vote that the aborted writer will never sync.
        drop(
            timeout(self.context.config.raft.leader_lease, self.components.supervisor.stop_raft())
                .await,
        );
        self.context.stores.close().await;
    }

    /// Runs `reader` under the read lock of the task state, which blocks Raft's `apply`.
    pub fn read_state<T>(&self, reader: impl FnOnce(&TaskState) -> T) -> T {
        self.context.stores.state.read_state(|state| reader(&state.tasks))
    }

    pub(crate) fn get_api_key_revision(&self) -> u64 {
        self.context.stores.state.get_api_key_revision()
    }

    /// The last applied entry. Inside `read_state` it matches the state exactly.
    pub fn get_applied(&self) -> LogPosition {
        *self.watch_applied().borrow()
    }

    /// Notifies after entries are applied or a Raft snapshot is installed. Do not call
    /// `read_state` while holding a borrow of the receiver.
    pub fn watch_applied(&self) -> watch::Receiver<LogPosition> {
        self.context.stores.state.watch_applied()
    }

    pub async fn wait_for_applied(&self, log_index: u64) {
        drop(self.watch_applied().wait_for(|applied| applied.index >= log_index).await);
    }

    pub(crate) fn leader_clock(&self) -> &LeaderClock {
        &self.context.leader_clock
    }

    pub fn get_view(&self) -> Arc<ClusterView> {
        self.context.get_view()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.context.views.watch_view()
    }

    /// Whether the log's record of `node_id` has the flags of `member`.
    pub(crate) fn is_recorded(&self, node_id: NodeId, member: &Member) -> bool {
        self.context.views.is_recorded(node_id, member)
    }

    /// Returns the first view that satisfies `predicate`.
    pub async fn wait_for_view(
        &self,
        predicate: impl Fn(&ClusterView) -> bool,
    ) -> Arc<ClusterView> {
        self.context.views.wait_for_view(predicate).await
    }

    /// Whether the disk is known to hold everything that this node has confirmed.
    pub(crate) fn is_disk_verified(&self) -> bool {
        self.context.stores.log.is_verified()
    }

    /// Whether the applied membership has `node_id`. That of the view may be uncommitted.
    pub(crate) fn is_committed_member(&self, node_id: NodeId) -> bool {
        let state = &self.context.stores.state;
        state.read_state(|state| {
            state.header.meta.last_membership.membership().get_node(&node_id).is_some()
        })
    }

    /// The log index of the newest membership entry.
    pub(crate) fn find_membership_index(&self) -> Option<u64> {
        let stores = &self.context.stores;
        stores.find_memberships().1.map(|(index, _)| index).or_else(|| {
            stores.state.read_state(|state| state.header.meta.last_membership.log_id().index())
        })
    }

    /// The newest entry, committed or not. Elections compare logs in this order.
    pub(crate) fn get_last_log_position(&self) -> Option<LogPosition> {
        self.context.stores.get_last_log_id().map(to_position)
    }

    /// Returns `None` if the log ends before `index`, or no longer knows the term of that entry.
    pub(crate) fn find_log_position(&self, index: u64) -> Option<LogPosition> {
        self.context.stores.log.read_log(|log| {
            log.get_last_log_id().filter(|last| last.index >= index)?;
            let term_start = log.list_term_starts().into_iter().rfind(|it| it.index <= index)?;
            Some(LogPosition { index, ..to_position(term_start) })
        })
    }

    /// Returns a copy of the task state with every log entry applied, as if this node had been elected.
    pub(crate) fn compute_state_after_log(&self) -> TaskState {
        self.context.stores.compute_state_after_log()
    }

    pub fn get_log_status(&self) -> LogStatus {
        let stores = &self.context.stores;
        LogStatus {
            last_index: stores.get_last_log_id().index(),
            applied_index: stores.state.read_state(|state| state.header.meta.last_log_id.index()),
            synced_index: stores.state.get_synced_log_id().index(),
            purged_index: stores.log.read_log(|log| log.header.purged.index()),
        }
    }

    /// Appends `command` if this node leads `term`, and waits until it is applied here. Fails with
    /// `OutcomeUnknown` if the node loses leadership or its majority first.
    pub async fn propose(&self, term: u64, command: Command) -> Result<Applied, ConsensusError> {
        let result = async { self.append_commands(term, vec![command]).await?.remove(0).await };
        self.run_while_leading(term, result).await.unwrap_or(Err(ConsensusError::OutcomeUnknown))
    }

    /// Appends `commands` behind those of every earlier call, and returns the future of each one's
    /// result. The caller stops waiting for them once it no longer leads `term`.
    ///
    /// Raft rejects commands while the leader's lease has expired, and may accept later ones in the
    /// same term. This call then fails, so that the caller appends nothing behind the gap.
    pub(crate) async fn append_commands(
        &self,
        term: u64,
        commands: Vec<Command>,
    ) -> Result<Vec<BoxFuture<'static, Result<Applied, ConsensusError>>>, ConsensusError> {
        let raft = self.get_leading_raft(term)?;
        let (mut writes, mut results) = (Vec::new(), Vec::new());
        for command in commands {
            let (responder, response) =
                ProgressResponder::<RaftTypes, ClientWriteResult<RaftTypes>>::complete_only();
            writes.push((command, Some(responder)));
            let result = async {
                match response.await {
                    Ok(Ok(write)) => {
                        Ok(Applied { log_index: write.log_id.index, reply: write.data })
                    }
                    Ok(Err(ClientWriteError::ForwardToLeader(_))) => Err(ConsensusError::NotLeader),
                    _ => Err(ConsensusError::OutcomeUnknown),
                }
            };
            results.push(result.boxed());
        }
        let append = raft.write_many(writes).with_leader(CommittedLeaderId::new(term));
        append.await.map_err(|_| ConsensusError::OutcomeUnknown)?;
        // Raft handles calls in order, and rejects either all of `commands` or none.
        raft.with_raft_state(|_| ()).await.map_err(|_| ConsensusError::OutcomeUnknown)?;
        if let Some(first) = results.first_mut()
            && let Some(result) = tokio::task::unconstrained(&mut *first).now_or_never()
        {
            *first = std::future::ready(Ok(result?)).boxed();
        }
        Ok(results)
    }

    /// Confirms with a majority that this node still led `term` when the call began, then waits
    /// until every entry committed by then is applied here. Returns the index of the last one.
    pub async fn confirm_leadership(&self, term: u64) -> Result<u64, ConsensusError> {
        self.wait_for_confirmation(term, true).await
    }

    /// Like [`Self::confirm_leadership`], but sends no message: it takes the replies to the next
    /// periodic heartbeat or append, and so up to one heartbeat interval longer.
    pub(crate) async fn confirm_leadership_passively(
        &self,
        term: u64,
    ) -> Result<u64, ConsensusError> {
        self.wait_for_confirmation(term, false).await
    }

    async fn wait_for_confirmation(
        &self,
        term: u64,
        sends_heartbeat: bool,
    ) -> Result<u64, ConsensusError> {
        let raft = self.get_leading_raft(term)?;
        // With a maximum age of zero, only messages that are sent after this call count.
        let read_index = LinearizerOption::new(Some(Duration::ZERO), sends_heartbeat)
            .with_wait_timeout(self.context.config.raft.election_timeout);
        let Context { config, quorum, .. } = &*self.context;
        let started = quorum.next_sequence();
        let confirm = async {
            let log_id = raft.ensure_linearizable(read_index).await.ok()?;
            // openraft has counted a plain majority, which may include unverified voters.
            let grants = quorum.wait_for_grants(Round::Leadership, term, started);
            timeout(config.raft.election_timeout, grants).await.ok()?;
            (log_id.committed_leader_id().term == term).then(|| log_id.index())
        };
        self.run_while_leading(term, confirm).await.flatten().ok_or(ConsensusError::NotLeader)
    }

    /// Runs `operation`, and cancels it when this node stops leading `term` or loses its majority.
    pub(crate) async fn run_while_leading<T>(
        &self,
        term: u64,
        operation: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            result = operation => Some(result),
            _ = self.wait_for_view(|view| !view.is_active_leader(term)) => None,
        }
    }

    /// Returns the encoded task state, including everything applied so far. Does not block Raft.
    pub async fn export_task_state(&self) -> std::io::Result<bytes::Bytes> {
        let store = &self.context.stores.state;
        store.sync_state().await;
        Ok(store.export_state(store.get_synced_log_id()).await?.records.0.clone())
    }

    /// Waits until everything applied so far is durable in the task store. On a failing disk it
    /// waits until the disk recovers.
    pub async fn sync_state(&self) {
        self.context.stores.state.sync_state().await;
    }

    /// Syncs the task state through `log_index`, then purges the log through it and fsyncs it (I8).
    /// Returns `false` if that has not completed within a timeout; the caller retries later.
    pub async fn purge_log(&self, log_index: u64) -> bool {
        let context = &self.context;
        let purge = async {
            if self.get_log_status().purged_index < Some(log_index) {
                let raft = context.get_raft()?;
                let is_covered = |log_id: Option<LogId>| log_id.index() >= Some(log_index);
                raft.trigger().snapshot().await.ok()?;
                raft.wait(None).metrics(|m| is_covered(m.snapshot), "snapshot").await.ok()?;
                if self.components.receiver.snapshots.needs_entry(log_index) {
                    return None;
                }
                raft.trigger().purge_log(log_index).await.ok()?;
                raft.wait(None).metrics(|m| is_covered(m.purged), "purge").await.ok()?;
            }
            Some(())
        };
        let is_purged = timeout(context.config.raft.call_timeout, purge).await == Ok(Some(()));
        if is_purged {
            context.stores.log.sync_log().await;
        }
        is_purged
    }

    /// How long this node has known no leader.
    pub(crate) fn get_leaderless_duration(&self) -> Duration {
        self.context.views.get_leaderless_duration()
    }

    /// Returns the error on which a write to one of the stores is being retried.
    pub fn get_storage_error(&self) -> Option<String> {
        self.context.stores.get_error()
    }

    /// Completes once a write to one of the stores fails or blocks.
    pub async fn wait_for_storage_error(&self) -> String {
        loop {
            match self.get_storage_error() {
                Some(error) => return error,
                None => sleep(self.context.config.maintenance_interval).await,
            }
        }
    }

    /// The commit index that the disk held at startup. Raft applies the log up to it without a peer.
    pub fn get_stored_commit_index(&self) -> Option<u64> {
        self.components.stored_commit_index
    }

    /// Verifies the log and the task store on disk, and repairs them from memory. Fails if they
    /// cannot be read or repaired, or if this node has a history that has forked from the cluster's.
    pub async fn scrub_stores(&self) -> Result<(), String> {
        let Context { config, runtime, stores, .. } = &*self.context;
        // A repair that has begun must not be canceled.
        let stores = stores.clone();
        let scrub = tokio::spawn(async move { stores.scrub_files().await });
        tokio::select! {
            biased;
            result = scrub => result.map_err(|error| error.to_string())??,
            error = self.wait_for_storage_error() => return Err(error),
        }
        *self.components.forked_history.lock() = find_forked_history(config, runtime).await;
        self.get_forked_history().map_or(Ok(()), Err)
    }

    /// Reports tasks that this node has applied and that the cluster's history lacks.
    pub(crate) fn get_forked_history(&self) -> Option<String> {
        self.context.fork.get().cloned().or_else(|| self.components.forked_history.lock().clone())
    }

    pub fn get_quorum_status(&self) -> QuorumStatus {
        self.components.monitor.get_status()
    }

    /// Makes this node verified on an operator's word that its disk is not an old image.
    pub async fn trust_disk(&self) -> Result<(), ApiError> {
        let Context { config, stores, .. } = &*self.context;
        if stores.log.is_rolled_back() {
            let message = format!(
                "The disk of `{}` is older than what the node had confirmed before it restarted, \
                 so trusting it would lose tasks. Start the other voters, or use `lockstep cluster \
                 recover`.",
                config.name
            );
            return Err(ApiError::new(ErrorCode::BadRequest, message));
        }
        if !stores.log.is_verified() {
            self.components.supervisor.request_trust();
        }
        let verification = async {
            while !stores.log.is_verified() {
                sleep(config.raft.heartbeat_interval).await;
            }
        };
        timeout(config.membership_timeout, verification).await.map_err(|_| {
            let message = "The node belongs to no cluster yet, or cannot write its log.";
            ApiError::new(ErrorCode::ReplicaUnavailable, message)
        })
    }

    /// Returns an explanation once a leader's log lacks an entry that this node has applied. Raft
    /// has then stopped for good, and the caller moves the node's data aside.
    pub async fn wait_for_fork(&self) -> &str {
        self.context.fork.wait().await
    }

    /// Whether the log of this node, which leads `term`, has another entry than `applied` at its index.
    pub(crate) fn lacks_entry(&self, term: u64, applied: LogPosition) -> bool {
        History::from_log(&self.context, term).is_some_and(|history| {
            history.contradicts_entry(build_log_id(applied.term, applied.index))
        })
    }

    pub(crate) fn report_fork(&self, applied: LogPosition, leader_term: u64) {
        self.context.report_fork(build_log_id(applied.term, applied.index), leader_term);
    }

    /// Stops this node from campaigning and from accepting leadership.
    pub(crate) fn stop_campaigning(&self) {
        self.context.is_shutting_down.store(true, Ordering::Relaxed);
    }

    pub(super) fn get_leading_raft(&self, term: u64) -> Result<Raft, ConsensusError> {
        let raft = self.context.get_raft().filter(|_| self.get_view().is_active_leader(term));
        raft.ok_or(ConsensusError::NotLeader)
    }
}
