//! The interface through which the rest of the crate uses Raft.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lockstep_runtime::{Endpoint, Runtime};
use lockstep_tasks::{Command, LogPosition, Reply, TaskState};
use lockstep_types::NodeId;
use openraft::errors::ClientWriteError;
use openraft::impls::ProgressResponder;
use openraft::{LinearizerOption, LogIdOptionExt};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::discovery::DiscoveryState;
use super::election::LastGrants;
use super::snapshot_transfer::SnapshotTransfers;
use super::storage::Stores;
use super::types::{CommittedLeaderId, LogId, Raft};
use super::{ClusterView, LogStatus, Member};
use crate::{ClusterConfig, StartError};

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
    pub(super) shared: Arc<Shared>,
}

/// The state that the submodules of `consensus` share.
pub(super) struct Shared {
    pub config: Arc<ClusterConfig>,
    pub runtime: Runtime,
    pub endpoint: Endpoint,
    pub stores: Stores,
    /// `None` until the cluster id and the vote floor are known, and during a restart.
    pub raft: RwLock<Option<Raft>>,
    pub view: watch::Sender<Arc<ClusterView>>,
    /// The members as the log records them. Its lock orders the updates of `view`.
    pub recorded_members: Mutex<BTreeMap<NodeId, Member>>,
    pub leaderless_since: Mutex<Option<Instant>>,
    /// The log that this node must reach before it campaigns, and that a candidate must reach to
    /// get its vote (I12). `None` once this node has caught up.
    pub vote_floor: Mutex<Option<LogId>>,
    pub last_grants: Mutex<LastGrants>,
    /// An id that this node must stop using (I12).
    pub retired_id: watch::Sender<Option<NodeId>>,
    pub is_shutting_down: AtomicBool,
    pub discovery: Mutex<DiscoveryState>,
    pub snapshot_transfers: SnapshotTransfers,
    pub membership_blocker: Mutex<Option<String>>,
}

impl Shared {
    pub fn get_raft(&self) -> Option<Raft> {
        self.raft.read().clone()
    }

    pub fn get_view(&self) -> Arc<ClusterView> {
        self.view.borrow().clone()
    }

    pub fn set_membership_blocker(&self, blocker: Option<String>) {
        let previous = std::mem::replace(&mut *self.membership_blocker.lock(), blocker.clone());
        if let Some(blocker) = blocker.filter(|blocker| Some(blocker) != previous.as_ref()) {
            tracing::warn!("{blocker}");
        }
    }
}

impl Consensus {
    /// Opens the stores and registers the peer services. The caller then spawns [`Self::run`].
    pub(crate) async fn open(
        config: Arc<ClusterConfig>,
        runtime: Runtime,
        endpoint: Endpoint,
        has_other_data: bool,
    ) -> Result<Self, StartError> {
        let shared = Arc::new(Shared {
            stores: Stores::open(&config, &runtime, has_other_data).await?,
            config,
            runtime,
            endpoint,
            raft: RwLock::default(),
            view: watch::Sender::default(),
            recorded_members: Mutex::default(),
            leaderless_since: Mutex::new(Some(Instant::now())),
            vote_floor: Mutex::default(),
            last_grants: Mutex::default(),
            retired_id: watch::Sender::default(),
            is_shutting_down: AtomicBool::new(false),
            discovery: Mutex::default(),
            snapshot_transfers: SnapshotTransfers::default(),
            membership_blocker: Mutex::default(),
        });
        if let Some(cluster_id) = shared.stores.log.get_identity().cluster_id {
            shared.endpoint.set_cluster_id(cluster_id);
        }
        shared.publish_stored_view();
        shared.register_discovery_service();
        shared.register_raft_services();
        shared.register_snapshot_service();
        shared.register_log_copy_service();
        Ok(Self { shared })
    }

    /// Persists the stores and runs Raft. Never returns.
    pub(crate) async fn run(self) {
        let shared = &self.shared;
        let writers = shared.stores.run_writers(&shared.config, &shared.runtime);
        futures::future::join(writers, shared.supervise_raft()).await;
    }

    /// Stops Raft and closes the stores, after the task of [`Self::run`] has been aborted.
    pub(crate) async fn close(&self) {
        // Raft cannot stop while it waits for a vote that the aborted writer will never sync.
        drop(timeout(self.shared.config.raft.leader_lease, self.shared.stop_raft()).await);
        self.shared.stores.close().await;
    }

    /// Runs `reader` under the read lock of the task state, which blocks Raft's `apply`.
    pub fn read_state<T>(&self, reader: impl FnOnce(&TaskState) -> T) -> T {
        self.shared.stores.state.read_state(|state| reader(&state.tasks))
    }

    pub(crate) fn get_api_key_revision(&self) -> u64 {
        self.shared.stores.state.get_api_key_revision()
    }

    /// The last applied entry. Inside `read_state` it matches the state exactly.
    pub fn get_applied(&self) -> LogPosition {
        *self.watch_applied().borrow()
    }

    /// Notifies after entries are applied or a Raft snapshot is installed. Do not call
    /// `read_state` while holding a borrow of the receiver.
    pub fn watch_applied(&self) -> watch::Receiver<LogPosition> {
        self.shared.stores.state.watch_applied()
    }

    pub async fn wait_for_applied(&self, log_index: u64) {
        drop(self.watch_applied().wait_for(|applied| applied.index >= log_index).await);
    }

    pub fn get_view(&self) -> Arc<ClusterView> {
        self.shared.get_view()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.shared.view.subscribe()
    }

    /// Whether the log holds exactly `member` as the record of `node_id`.
    pub(crate) fn is_recorded(&self, node_id: NodeId, member: &Member) -> bool {
        self.shared.recorded_members.lock().get(&node_id) == Some(member)
    }

    /// Returns the first view that satisfies `predicate`.
    pub async fn wait_for_view(
        &self,
        predicate: impl Fn(&ClusterView) -> bool,
    ) -> Arc<ClusterView> {
        let mut views = self.watch_view();
        let view = views.wait_for(|view| predicate(view)).await;
        view.expect("`self` holds the sender").clone()
    }

    pub fn get_log_status(&self) -> LogStatus {
        let stores = &self.shared.stores;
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
        self.propose_with_successor(term, command, None).await
    }

    /// Like [`Self::propose`], and appends `successor` directly behind `command`.
    pub(crate) async fn propose_with_successor(
        &self,
        term: u64,
        command: Command,
        successor: Option<Command>,
    ) -> Result<Applied, ConsensusError> {
        let raft = self.get_leading_raft(term)?;
        let (responder, response) = ProgressResponder::complete_only();
        let writes = [(command, Some(responder))].into_iter().chain(successor.map(|c| (c, None)));
        let write = async {
            raft.write_many(writes).with_leader(CommittedLeaderId::new(term)).await.ok()?;
            response.await.ok()
        };
        match self.run_while_leading(term, write).await.flatten() {
            Some(Ok(response)) => {
                Ok(Applied { log_index: response.log_id.index, reply: response.data })
            }
            Some(Err(ClientWriteError::ForwardToLeader(_))) => Err(ConsensusError::NotLeader),
            _ => Err(ConsensusError::OutcomeUnknown),
        }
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
            .with_wait_timeout(self.shared.config.raft.election_timeout);
        match self.run_while_leading(term, raft.ensure_linearizable(read_index)).await {
            Some(Ok(log_id)) if log_id.committed_leader_id().term == term => Ok(log_id.index()),
            _ => Err(ConsensusError::NotLeader),
        }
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
        let store = &self.shared.stores.state;
        store.sync_state().await;
        Ok(store.export_state(store.get_synced_log_id()).await?.records.0.clone())
    }

    /// Waits until everything applied so far is durable in the task store. On a failing disk it
    /// waits until the disk recovers.
    pub async fn sync_state(&self) {
        self.shared.stores.state.sync_state().await;
    }

    /// Syncs the task state through `log_index`, then purges the log through it and fsyncs it (I8).
    /// Returns `false` if that has not completed within a timeout; the caller retries later.
    pub async fn purge_log(&self, log_index: u64) -> bool {
        let shared = &self.shared;
        let purge = async {
            if self.get_log_status().purged_index < Some(log_index) {
                let raft = shared.get_raft()?;
                let is_covered = |log_id: Option<LogId>| log_id.index() >= Some(log_index);
                raft.trigger().snapshot().await.ok()?;
                raft.wait(None).metrics(|m| is_covered(m.snapshot), "snapshot").await.ok()?;
                if shared.snapshot_transfers.needs_entry(log_index) {
                    return None;
                }
                raft.trigger().purge_log(log_index).await.ok()?;
                raft.wait(None).metrics(|m| is_covered(m.purged), "purge").await.ok()?;
            }
            Some(())
        };
        let is_purged = timeout(shared.config.raft.call_timeout, purge).await == Ok(Some(()));
        if is_purged {
            shared.stores.log.sync_log().await;
        }
        is_purged
    }

    /// How long this node has known no leader.
    pub(crate) fn get_leaderless_duration(&self) -> Duration {
        self.shared.leaderless_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Returns the error on which a write to one of the stores is being retried.
    pub(crate) fn get_storage_error(&self) -> Option<String> {
        self.shared.stores.get_error()
    }

    pub(crate) fn get_membership_blocker(&self) -> Option<String> {
        self.shared.membership_blocker.lock().clone()
    }

    /// Records, and logs once, why this node is not the member that its flags ask for.
    pub(crate) fn set_membership_blocker(&self, blocker: Option<String>) {
        self.shared.set_membership_blocker(blocker);
    }

    /// Whether this node's current id has been in a committed membership.
    pub(crate) fn is_admitted(&self) -> bool {
        self.shared.stores.log.read_log(|log| log.header.identity.is_admitted)
    }

    /// Durably records the admission once the applied membership contains this node's id.
    pub(crate) async fn record_admission(&self) {
        let stores = &self.shared.stores;
        let identity = stores.log.get_identity();
        let is_member = stores.state.read_state(|state| {
            state.header.meta.last_membership.get_node(&identity.node_id).is_some()
        });
        if is_member && !identity.is_admitted {
            let update = stores.log.update_log(|log| {
                log.header.identity.is_admitted = log.header.identity.node_id == identity.node_id;
            });
            update.await;
            stores.remove_quarantined_files().await;
        }
    }

    /// Makes this node rejoin under a new id, unless it has already stopped using `node_id`.
    pub(crate) fn retire_id(&self, node_id: NodeId) {
        self.shared.retired_id.send_replace(Some(node_id));
    }

    /// Stops this node from campaigning and from accepting leadership.
    pub(crate) fn stop_campaigning(&self) {
        self.shared.is_shutting_down.store(true, Ordering::Relaxed);
    }

    pub(super) fn get_leading_raft(&self, term: u64) -> Result<Raft, ConsensusError> {
        let raft = self.shared.get_raft().filter(|_| self.get_view().is_active_leader(term));
        raft.ok_or(ConsensusError::NotLeader)
    }
}
