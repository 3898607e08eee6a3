//! The index replica of one node: everything between the task state machine and the index engine.
//!
//! | Module | Job |
//! | --- | --- |
//! | `progress` | The replica's position, its sessions, and its comparison with the log (I15) |
//! | `applier`, `attempts`, `preparation` | Applying batches in order, and work done in advance |
//! | `lease`, `freshness`, `reads` | Read leases, staleness and forwarding (P3-P5) |
//! | `leader`, `ledger` | Granting leases and finishing batches (I13) |
//! | `checkpoint`, `retention`, `retention_policy`, `payloads` | Bounded disks (I7, I8, F1) |
//! | `transfer`, `transfer_source`, `catch_up` | Index snapshots (F2) |
//! | `scrub`, `inspection`, `status` | Verification and status for operators |
//!
//! A *batch count* is the number of batches in a state, and so the uid of the next batch. The
//! *floor* is the first retained batch. Locks are taken in this order: the leader state, the task
//! state, the progress.

mod applier;
mod attempts;
mod catch_up;
mod checkpoint;
mod config;
mod freshness;
mod inspection;
mod leader;
mod lease;
mod ledger;
mod payloads;
mod preparation;
mod progress;
mod reads;
mod retention;
mod retention_policy;
mod scrub;
mod status;
mod transfer;
mod transfer_source;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::future::join_all;
use lockstep_payload::PayloadStore;
use lockstep_runtime::{CallError, Endpoint, Priority, Request, Runtime};
use lockstep_types::{EngineError, IndexEngine, NodeId, PayloadId, VerifiedPayload};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub use config::ReplicaConfig;
pub use freshness::Freshness;
pub(crate) use progress::{Verdict, verify_position};
pub use reads::ReadHandler;
pub use scrub::ScrubResult;
pub use status::*;

use crate::ClusterConfig;
use crate::background_tasks::BackgroundTasks;
use crate::consensus::Consensus;

/// Drives one [`IndexEngine`] from the log, and tells readers how fresh it is.
pub struct Replica {
    config: ReplicaConfig,
    name: String,
    data_directory: PathBuf,
    max_task_history: u64,
    runtime: Runtime,
    endpoint: Endpoint,
    consensus: Consensus,
    payloads: PayloadStore,
    engine: Arc<dyn IndexEngine>,
    started_at: Duration,

    progress: watch::Sender<progress::Progress>,
    read_state: ArcSwap<freshness::ReadState>,
    activity: Mutex<progress::Activity>,
    /// Held while the engine's committed checkpoint is loaded, replaced or withdrawn.
    checkpoint_lock: tokio::sync::Mutex<()>,
    scrub_lock: tokio::sync::Mutex<()>,
    /// Kept until they are applied, because hashing 300 MB again would delay later tasks.
    prepared_payloads: Mutex<Vec<(PayloadId, VerifiedPayload)>>,
    /// By index uid, on the leader.
    preparation_locks: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<()>>>>,
    forwarding: reads::Forwarding,
    transfer_source: Mutex<transfer_source::TransferSource>,
    leader: Mutex<Option<leader::LeaderState>>,
    report_arrived: Notify,
    pub(crate) background_tasks: BackgroundTasks,
}

impl Replica {
    /// Registers the peer services and starts the background tasks.
    pub fn start(
        config: &ClusterConfig,
        runtime: Runtime,
        endpoint: Endpoint,
        consensus: Consensus,
        payloads: PayloadStore,
        engine: Arc<dyn IndexEngine>,
    ) -> Arc<Self> {
        let started_at = runtime.clock.get_boot_time();
        let replica = Arc::new(Self {
            config: config.replica.clone(),
            name: config.name.clone(),
            data_directory: config.data_directory.clone(),
            max_task_history: config.max_task_history,
            progress: watch::Sender::new(progress::Progress::new(runtime.random.generate_u64())),
            runtime,
            endpoint,
            consensus,
            payloads,
            engine,
            started_at,
            read_state: ArcSwap::default(),
            activity: Mutex::new(progress::Activity {
                last_progress_at: started_at,
                ..Default::default()
            }),
            checkpoint_lock: Default::default(),
            scrub_lock: Default::default(),
            prepared_payloads: Default::default(),
            preparation_locks: Default::default(),
            forwarding: Default::default(),
            transfer_source: Default::default(),
            leader: Default::default(),
            report_arrived: Notify::new(),
            background_tasks: Default::default(),
        });

        replica.register_service(Self::handle_lease_request);
        replica.register_service(Self::handle_report);
        replica.register_service(Self::handle_release);
        replica.register_service(Self::handle_forwarded_read);
        replica.register_service(Self::handle_log_wait);
        replica.register_service(Self::handle_preparation);
        replica.register_service(Self::handle_open_snapshot);
        replica.register_service(Self::handle_read_chunk);
        replica.register_service(Self::handle_close_snapshot);
        replica.register_service(Self::handle_retained_state_check);
        replica.register_service(Self::handle_scrub);
        replica.register_service(Self::handle_status_request);

        let tasks = &replica.background_tasks;
        tasks.spawn_task(replica.clone().run_applier());
        tasks.spawn_task(replica.clone().run_verifier());
        tasks.spawn_task(replica.clone().run_reporter());
        tasks.spawn_task(replica.clone().run_lease_renewal());
        tasks.spawn_task(replica.clone().run_finisher());
        tasks.spawn_task(replica.clone().run_checkpoints());
        tasks.spawn_task(replica.clone().run_retention());
        tasks.spawn_task(replica.clone().run_payload_repair());
        tasks.spawn_task(replica.clone().run_cleanup());
        tasks.spawn_task(replica.clone().run_scrub());
        replica
    }

    /// Commits a last checkpoint and stops the background tasks. Call it before Raft stops.
    pub async fn shut_down(&self) {
        let timeout = self.config.checkpoint_interval.max(self.config.lease_duration);
        if !matches!(tokio::time::timeout(timeout, self.take_checkpoint()).await, Ok(Ok(()))) {
            tracing::info!(
                "no final checkpoint was committed; the next start replays from the log"
            );
        }
        self.background_tasks.stop_tasks().await;
        self.forwarding.handler.lock().take();
        self.clear_attempts().await;
    }

    fn get_time(&self) -> Duration {
        self.runtime.clock.get_boot_time()
    }

    fn register_service<R, F>(self: &Arc<Self>, handler: fn(Arc<Self>, R) -> F)
    where
        R: Request,
        F: Future<Output = R::Response> + Send + 'static,
    {
        let replica = self.clone();
        self.endpoint.register_service(move |request| handler(replica.clone(), request));
    }

    /// Runs an engine call outside the async executor, and turns a panic into an error.
    async fn call_engine<T: Send + 'static>(
        &self,
        priority: Priority,
        call: impl FnOnce(&dyn IndexEngine) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        let engine = self.engine.clone();
        let job = move || {
            catch_unwind(AssertUnwindSafe(|| call(&*engine)))
                .unwrap_or_else(|_| Err(EngineError::Bug("the log has the panic message".into())))
        };
        self.runtime.run_blocking(priority, job).await
    }

    /// Returns `None` if no leader is known or the call fails.
    async fn call_leader<R: Request>(&self, request: &R, timeout: Duration) -> Option<R::Response> {
        let view = self.consensus.get_view();
        self.endpoint.call(&view.get_leader()?.address, request, timeout).await.ok()
    }

    /// Calls every member concurrently, this node included.
    async fn call_members<R: Request>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> BTreeMap<NodeId, Result<R::Response, CallError>> {
        let view = self.consensus.get_view();
        let calls = view
            .members
            .values()
            .map(|member| self.endpoint.call(&member.address, request, timeout));
        let responses = join_all(calls).await;
        view.members.keys().copied().zip(responses).collect()
    }
}
