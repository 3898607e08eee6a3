//! One cluster node: its startup, its background tasks and its shutdown.

use std::path::PathBuf;
use std::sync::{Arc, Weak};

use lockstep_payload::{PayloadError, PayloadStore};
use lockstep_runtime::{Endpoint, Runtime};
use lockstep_tasks::{PayloadStatus, TaskState};
use lockstep_types::IndexEngine;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::ClusterConfig;
use crate::background_tasks::BackgroundTasks;
use crate::backup::{BackupSource, ChangeBackups, run_pin_expiry};
use crate::components::ReplicaComponents;
use crate::consensus::{ClusterView, Consensus, StoreError};
use crate::leader_call::RecentAttempts;
use crate::membership::run_version_changes;
use crate::replica::ApplierPhase;
use crate::write::{Registrar, register_write_services};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("invalid configuration: {0}")]
    Config(String),
    #[error("cannot open {}", path.display())]
    Store { path: PathBuf, source: StoreError },
    #[error("cannot open the payload store")]
    Payloads(#[from] PayloadError),
}

pub struct Node {
    pub(crate) config: Arc<ClusterConfig>,
    pub(crate) runtime: Runtime,
    pub(crate) endpoint: Endpoint,
    pub(crate) consensus: Consensus,
    pub(crate) payloads: PayloadStore,
    pub(crate) replica: ReplicaComponents,
    pub(crate) registrar: Registrar,
    pub(crate) recent_attempts: Mutex<RecentAttempts>,
    /// Held by the leader throughout each membership change.
    pub(crate) membership_lock: tokio::sync::Mutex<()>,
    backups: BackupSource,
    background_tasks: BackgroundTasks,
    weak_self: Weak<Self>,
}

impl Node {
    /// Opens the stores and starts the background tasks. Returns without waiting for any peer.
    pub async fn start(
        config: ClusterConfig,
        runtime: Runtime,
        engine: Arc<dyn IndexEngine>,
    ) -> Result<Arc<Self>, StartError> {
        config.validate().map_err(StartError::Config)?;
        let config = Arc::new(config);
        let endpoint = Endpoint::new(&runtime);
        let open_stores = async {
            let directory = config.data_directory.join("payloads");
            let payloads = PayloadStore::open(
                runtime.clone(),
                endpoint.clone(),
                directory,
                config.payload.clone(),
            )
            .await?;
            let has_other_data = payloads.get_usage().payload_count > 0
                || engine.get_committed_checkpoint().is_some();
            let consensus =
                Consensus::open(config.clone(), runtime.clone(), endpoint.clone(), has_other_data);
            Ok::<_, StartError>((payloads, consensus.await?))
        };
        let (payloads, consensus) = open_stores.await.inspect_err(|_| endpoint.close())?;
        let state_reader = consensus.clone();
        payloads.set_obsolete_predicate(move |id| {
            state_reader.read_state(|state| state.get_payload_status(id))
                == PayloadStatus::Unreferenced
        });
        set_payload_members(&payloads, &consensus.get_view());
        let replica = ReplicaComponents::start(
            &config,
            runtime.clone(),
            endpoint.clone(),
            consensus.clone(),
            payloads.clone(),
            engine,
        );
        let registrar = Registrar::new(config.clone(), &replica);
        let node = Arc::new_cyclic(|weak_self| Self {
            config,
            runtime,
            endpoint,
            consensus,
            payloads,
            replica,
            registrar,
            recent_attempts: Mutex::default(),
            membership_lock: Default::default(),
            backups: BackupSource::default(),
            background_tasks: BackgroundTasks::default(),
            weak_self: weak_self.clone(),
        });
        register_write_services(&node);
        node.register_read_barrier_service();
        node.register_membership_services();
        node.register_leader_service::<ChangeBackups>();
        BackupSource::register_service(&node);
        node.spawn_task(|node| node.consensus.clone().run());
        node.spawn_task(async |node| node.follow_membership().await);
        node.spawn_task(async |node| node.registrar.run().await);
        node.spawn_task(async |node| node.run_admission_requests().await);
        node.spawn_task(async |node| node.run_member_probes().await);
        node.spawn_task(async |node| node.run_voter_changes().await);
        node.spawn_task(async |node| run_version_changes(&node.config, &node.consensus).await);
        node.spawn_task(async |node| node.run_leader_watchdog().await);
        node.spawn_task(async |node| node.backups.run_expiry(&node).await);
        node.spawn_task(async |node| run_pin_expiry(&node).await);
        Ok(node)
    }

    pub fn config(&self) -> &ClusterConfig {
        &self.config
    }

    pub fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    pub fn backups(&self) -> &BackupSource {
        &self.backups
    }

    pub fn payloads(&self) -> &PayloadStore {
        &self.payloads
    }

    pub fn replica(&self) -> &ReplicaComponents {
        &self.replica
    }

    /// Reads the local task state. Raft applies no entry while `reader` runs.
    pub fn read_state<T>(&self, reader: impl FnOnce(&TaskState) -> T) -> T {
        self.consensus.read_state(reader)
    }

    /// Returns `TaskState::api_key_revision` without taking a lock.
    pub fn get_api_key_revision(&self) -> u64 {
        self.consensus.get_api_key_revision()
    }

    /// Waits a short time for the index to load or for a lease holder to forward to, so that the
    /// first requests after a restart are delayed instead of refused.
    pub async fn wait_for_startup(&self) {
        let deadline = Instant::now() + self.config.raft.election_timeout * 2;
        while Instant::now() < deadline
            && (self.replica.inspector.get_status().phase == ApplierPhase::Loading
                || self.replica.reads.check_health().is_err())
        {
            tokio::time::sleep(self.config.raft.heartbeat_interval / 2).await;
        }
    }

    /// Returns the message of the first background task that panics. The caller must then end the
    /// process without a graceful shutdown, which could persist inconsistent state.
    pub async fn wait_for_panic(&self) -> &str {
        tokio::select! {
            message = self.background_tasks.wait_for_panic() => message,
            message = self.replica.background_tasks.wait_for_panic() => message,
        }
    }

    /// First step of a graceful shutdown: hands over leadership and releases the read lease. The
    /// node still serves every request, so the caller drains its connections afterward.
    pub async fn begin_shutdown(&self) {
        self.resign_leadership().await;
        self.replica.leases.release_lease().await;
    }

    /// Commits a last checkpoint, stops all background tasks and closes the stores.
    pub async fn shut_down(&self) {
        self.replica.shut_down().await;
        // The sync only shortens the next start, so a failing disk must not block the shutdown.
        let sync = tokio::time::timeout(self.config.raft.call_timeout, self.consensus.sync_state());
        if sync.await.is_err() {
            tracing::warn!("the task state was not synced; the next start replays the log");
        }
        self.endpoint.close();
        self.background_tasks.stop_tasks().await;
        self.consensus.close().await;
    }

    pub(crate) fn to_arc(&self) -> Arc<Self> {
        self.weak_self.upgrade().expect("a node exists only inside its `Arc`")
    }

    fn spawn_task<F>(&self, build_task: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.background_tasks.spawn_task(build_task(self.to_arc()));
    }

    async fn follow_membership(&self) {
        let mut views = self.consensus.watch_view();
        views.mark_changed();
        while views.changed().await.is_ok() {
            let view = self.consensus.get_view();
            set_payload_members(&self.payloads, &view);
            let members = view.members.values().map(|m| (m.name.as_str(), m.address.as_str()));
            self.endpoint.set_members(&self.config.name, members);
        }
    }
}

fn set_payload_members(payloads: &PayloadStore, view: &ClusterView) {
    let addresses = view.members.iter().map(|(id, member)| (*id, member.address.clone()));
    payloads.set_members(
        view.node_id,
        addresses.collect(),
        view.voter_sets.iter().flatten().copied().collect(),
    );
}
