//! Wires the components of a node's index replica. Each depends only on those above it.

use std::sync::Arc;

use lockstep_payload::PayloadStore;
use lockstep_runtime::{Endpoint, Runtime};
use lockstep_types::{ApiError, IndexEngine};

use crate::ClusterConfig;
use crate::apply::{
    Applier, ApplyHistory, Checkpointer, ConfirmationStore, DigestVerifier, Preparer,
    ResultExchange,
};
use crate::background_tasks::BackgroundTasks;
use crate::clock::ClusterClock;
use crate::clock_record::run_clock_record;
use crate::consensus::Consensus;
use crate::inspection::Inspector;
use crate::lease::{BatchFinisher, LeaseHolder};
use crate::placement::BatchDecider;
use crate::read::{PeerMonitor, ReadCoordinator};
use crate::replica::{PeerKeys, ReplicaContext, ReplicaState};
use crate::retention::{PayloadKeeper, RetentionPlanner};
use crate::scrub::Scrubber;
use crate::snapshot::{SnapshotClient, SnapshotServer, TrustCheck};

pub struct ReplicaComponents {
    pub(crate) context: Arc<ReplicaContext>,
    pub(crate) state: Arc<ReplicaState>,
    pub scrubber: Arc<Scrubber>,
    pub(crate) snapshot_server: Arc<SnapshotServer>,
    pub(crate) payload_keeper: Arc<PayloadKeeper>,
    pub retention: Arc<RetentionPlanner>,
    pub(crate) finisher: Arc<BatchFinisher>,
    pub leases: Arc<LeaseHolder>,
    pub reads: Arc<ReadCoordinator>,
    pub(crate) preparer: Arc<Preparer>,
    pub(crate) peers: Arc<PeerMonitor>,
    applier: Arc<Applier>,
    checkpointer: Arc<Checkpointer>,
    trust_check: Arc<TrustCheck>,
    pub inspector: Arc<Inspector>,
    pub(crate) background_tasks: BackgroundTasks,
}

impl ReplicaComponents {
    /// Registers the peer services and starts the background tasks.
    pub(crate) fn start(
        config: &ClusterConfig,
        runtime: Runtime,
        endpoint: Endpoint,
        consensus: Consensus,
        payloads: PayloadStore,
        engine: Arc<dyn IndexEngine>,
    ) -> Self {
        let context = Arc::new(ReplicaContext {
            config: config.replica.clone(),
            name: config.name.clone(),
            is_spare: config.is_spare,
            data_directory: config.data_directory.clone(),
            max_task_history: config.max_task_history,
            started_at: runtime.clock.get_boot_time(),
            clock: ClusterClock::new(&runtime, endpoint.clone(), consensus.clone()),
            apply_history: Arc::new(ApplyHistory::new(
                config,
                &runtime,
                consensus.is_disk_verified(),
            )),
            peer_keys: PeerKeys::default(),
            runtime,
            endpoint,
            consensus,
            payloads,
            engine,
        });
        PeerKeys::register_service(&context);
        let state = Arc::new(ReplicaState::new(context.clone()));
        let scrubber = Scrubber::new(context.clone(), state.clone());
        let snapshot_server = SnapshotServer::new(context.clone(), state.clone());
        let snapshots = SnapshotClient::new(context.clone(), state.clone());
        let trust_check = TrustCheck::new(context.clone(), state.clone());
        let payload_keeper = PayloadKeeper::new(context.clone(), state.clone(), snapshots.clone());
        let retention = RetentionPlanner::new(context.clone(), state.clone());
        let decider = BatchDecider::new(context.clone());
        let finisher =
            BatchFinisher::new(context.clone(), state.clone(), retention.clone(), decider.clone());
        let leases =
            LeaseHolder::new(context.clone(), state.clone(), retention.clone(), snapshots.clone());
        let peers = PeerMonitor::new(context.clone(), state.clone(), leases.clone());
        let reads = ReadCoordinator::new(
            context.clone(),
            state.clone(),
            leases.clone(),
            peers.clone(),
            scrubber.clone(),
        );
        let preparer = Preparer::new(context.clone(), state.clone(), leases.clone());
        let applier = Applier::new(
            context.clone(),
            state.clone(),
            preparer.clone(),
            leases.clone(),
            snapshots.clone(),
            peers.clone(),
        );
        let checkpointer = Checkpointer::new(context.clone(), state.clone());
        let verifier = DigestVerifier::new(context.clone(), state.clone());
        let confirmations = ConfirmationStore::new(context.clone());
        let exchange = ResultExchange::new(context.clone(), state.clone(), confirmations.clone());
        let inspector = Arc::new(Inspector {
            context: context.clone(),
            state: state.clone(),
            applier: applier.clone(),
            checkpointer: checkpointer.clone(),
            leases: leases.clone(),
            finisher: finisher.clone(),
            retention: retention.clone(),
            snapshots,
        });
        inspector.register_service();

        let tasks = BackgroundTasks::default();
        tasks.spawn_task(run_clock_record(context.clone(), config.runtime_directory.clone()));
        tasks.spawn_task(context.clock.clone().run_sampler());
        tasks.spawn_task(applier.clone().run());
        tasks.spawn_task(verifier.run());
        tasks.spawn_task(confirmations.run_broadcasts());
        tasks.spawn_task(exchange.clone().run_confirmations());
        tasks.spawn_task(exchange.run());
        tasks.spawn_task(peers.clone().run());
        tasks.spawn_task(leases.clone().run_reporter());
        tasks.spawn_task(leases.clone().run_shard_reporter());
        tasks.spawn_task(leases.clone().run_renewal());
        tasks.spawn_task(decider.run());
        tasks.spawn_task(finisher.clone().run());
        tasks.spawn_task(finisher.clone().run_hold_requests());
        tasks.spawn_task(finisher.clone().run_member_log());
        tasks.spawn_task(checkpointer.clone().run());
        tasks.spawn_task(retention.clone().run());
        tasks.spawn_task(retention.clone().run_disk_monitor());
        tasks.spawn_task(payload_keeper.clone().run_repair());
        tasks.spawn_task(payload_keeper.clone().run_cleanup());
        tasks.spawn_task(snapshot_server.clone().run_hold_expiry());
        tasks.spawn_task(preparer.clone().run_cleanup());
        tasks.spawn_task(preparer.clone().run_prefix_preparations());
        tasks.spawn_task(scrubber.clone().run_periodic_passes());
        tasks.spawn_task(scrubber.clone().run_requested_passes());
        Self {
            context,
            state,
            scrubber,
            snapshot_server,
            payload_keeper,
            retention,
            finisher,
            leases,
            reads,
            peers,
            preparer,
            applier,
            checkpointer,
            trust_check,
            inspector,
            background_tasks: tasks,
        }
    }

    /// Like [`Consensus::trust_disk`], unless that would lose a shard.
    pub async fn trust_disk(&self) -> Result<(), ApiError> {
        self.trust_check.check_shard_checkpoints().await?;
        self.context.consensus.trust_disk().await
    }

    /// Commits a last checkpoint and stops the background tasks. Call it before Raft stops.
    pub(crate) async fn shut_down(&self) {
        let config = &self.context.config;
        let timeout = config.checkpoint_interval.max(config.lease_duration);
        let checkpoint = tokio::time::timeout(timeout, self.checkpointer.take_checkpoint());
        if !matches!(checkpoint.await, Ok(Ok(()))) {
            tracing::info!(
                "no final checkpoint was committed; the next start replays from the log"
            );
        }
        self.background_tasks.stop_tasks().await;
        self.reads.clear_read_handler();
        self.applier.clear_attempts().await;
        self.preparer.record_shutdown().await;
    }
}
