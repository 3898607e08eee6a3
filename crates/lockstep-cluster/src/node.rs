//! One cluster node: its startup, its background tasks and its shutdown.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use lockstep_payload::PayloadStore;
use lockstep_runtime::{Endpoint, Priority, Runtime};
use lockstep_tasks::{
    ApiKey, ApiKeyChange, ApiKeyIdentity, PayloadStatus, SplitRequest, TaskState, TaskSummary,
};
use lockstep_types::{ApiError, IndexEngine, TaskUid, TimestampMicros};
use tokio::time::Instant;

use crate::ClusterConfig;
use crate::admission::{WriteAdmission, connect_to_leader};
use crate::background_tasks::BackgroundTasks;
use crate::backup::BackupSource;
use crate::cluster_version::check_peer_releases;
use crate::components::ReplicaComponents;
use crate::consensus::{ClusterView, Consensus, StartError, open_consensus};
use crate::leader_call::LeaderCalls;
use crate::membership::{Membership, admit_split};
use crate::node_context::NodeContext;
use crate::offset_clock::OffsetClock;
use crate::read_barrier::{pass_read_barrier, register_read_barrier_service};
use crate::repair::Repairer;
use crate::replica::{ApplierPhase, Progress};
use crate::write::{self, HeldTask, TaskRequest, Writer};

pub struct Node {
    context: Arc<NodeContext>,
    writer: Arc<Writer>,
    write_admission: Arc<WriteAdmission>,
    membership: Membership,
    pub(crate) repairer: Arc<Repairer>,
    backups: Arc<BackupSource>,
    background_tasks: BackgroundTasks,
}

impl Node {
    /// Opens the stores and starts the background tasks. It needs no peer.
    pub async fn start(
        config: ClusterConfig,
        runtime: Runtime,
        engine: Arc<dyn IndexEngine>,
    ) -> Result<Arc<Self>, StartError> {
        config.validate().map_err(StartError::Config)?;
        let config = Arc::new(config);
        let runtime = Runtime { clock: Arc::new(OffsetClock(runtime.clock)), ..runtime };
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
            let consensus = open_consensus(&config, &runtime, &endpoint, has_other_data).await?;
            check_peer_releases(&consensus).await?;
            Ok::<_, StartError>((payloads, consensus))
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
        let leader_calls =
            LeaderCalls::new(config.clone(), runtime.clone(), endpoint.clone(), consensus.clone());
        let context = Arc::new(NodeContext {
            config,
            runtime,
            endpoint,
            consensus,
            payloads,
            replica,
            leader_calls,
        });
        let background_tasks = BackgroundTasks::default();
        register_read_barrier_service(&context);
        let writer = write::start_writer(&context, &background_tasks);
        let write_admission = WriteAdmission::start(&writer, &background_tasks);
        let membership = Membership::start(&writer, &background_tasks);
        let repairer = Repairer::start(&membership.voters, &background_tasks);
        let backups = BackupSource::start(&writer, &background_tasks);
        background_tasks.spawn_task(context.consensus.clone().run());
        background_tasks.spawn_with(&context, async |node| follow_membership(&node).await);
        background_tasks.spawn_with(&context, async |node| limit_apply_history(&node).await);
        Ok(Arc::new(Self {
            context,
            writer,
            write_admission,
            membership,
            repairer,
            backups,
            background_tasks,
        }))
    }

    pub fn config(&self) -> &ClusterConfig {
        &self.context.config
    }

    pub fn consensus(&self) -> &Consensus {
        &self.context.consensus
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.context.endpoint
    }

    pub fn runtime(&self) -> &Runtime {
        &self.context.runtime
    }

    pub fn backups(&self) -> &BackupSource {
        &self.backups
    }

    /// A client's write needs its permit before [`Self::submit_task`].
    pub fn write_admission(&self) -> &Arc<WriteAdmission> {
        &self.write_admission
    }

    pub fn payloads(&self) -> &PayloadStore {
        &self.context.payloads
    }

    pub fn replica(&self) -> &ReplicaComponents {
        &self.context.replica
    }

    /// Reads the local task state. Raft applies no entry while `reader` runs.
    pub fn read_state<T>(&self, reader: impl FnOnce(&TaskState) -> T) -> T {
        self.context.consensus.read_state(reader)
    }

    /// Returns `TaskState::api_key_revision` without taking a lock.
    pub fn get_api_key_revision(&self) -> u64 {
        self.context.consensus.get_api_key_revision()
    }

    /// Whether the index has batches of a peer that has applied the deletion of the local `key`.
    pub fn is_key_deleted_on_peer(&self, key: &ApiKey) -> bool {
        self.replica().context.peer_keys.is_key_deleted(key, self.get_api_key_revision())
    }

    /// Registers a task through the leader, exactly once. `body` becomes its payload; an error of
    /// that stream aborts the write. `build_details` runs after the end of `body` and returns the
    /// task's initial `details` JSON object. Dropping the future is safe.
    pub fn submit_task(
        &self,
        request: TaskRequest,
        body: Option<BoxStream<'_, Result<Bytes, ApiError>>>,
        build_details: impl FnOnce() -> Option<String> + Send,
    ) -> impl Future<Output = Result<TaskSummary, ApiError>> {
        self.writer.submit_task(request, body, build_details)
    }

    /// Queues a task without a payload on `index_uids`, and returns once every earlier write to them
    /// is registered. Later writes to them wait for the result.
    pub fn hold_task(
        &self,
        request: TaskRequest,
        index_uids: Vec<String>,
        details_json: Option<String>,
    ) -> impl Future<Output = Result<HeldTask, ApiError>> {
        self.writer.hold_task(request, index_uids, details_json)
    }

    /// Commits `change` and waits until every lease holder has applied it. Returns the key that
    /// was created or updated.
    pub async fn update_api_key(
        &self,
        change: ApiKeyChange,
        authorizing_key: Option<ApiKeyIdentity>,
    ) -> Result<Option<ApiKey>, ApiError> {
        write::update_api_key(&self.context, change, authorizing_key).await
    }

    /// Commits `change`, unless `authorizing_key` is deleted first.
    pub async fn update_webhook(
        &self,
        change: lockstep_tasks::WebhookChange,
        authorizing_key: Option<ApiKeyIdentity>,
    ) -> Result<lockstep_tasks::Reply, ApiError> {
        write::update_webhook(&self.context, change, authorizing_key).await
    }

    /// The median of the voters' wall clocks.
    pub fn get_cluster_time(&self) -> TimestampMicros {
        self.context.replica.context.clock.get_median_time_micros()
    }

    /// Fails an unfinished task on every replica, unless fresh searches already show it.
    pub async fn fail_task(&self, task_uid: TaskUid) -> Result<(), ApiError> {
        self.fail_task_with_key(task_uid, None).await
    }

    /// Like [`Self::fail_task`]. The leader refuses it if `authorizing_key` was deleted.
    pub async fn fail_task_with_key(
        &self,
        task_uid: TaskUid,
        authorizing_key: Option<ApiKeyIdentity>,
    ) -> Result<(), ApiError> {
        write::fail_task(&self.context, task_uid, authorizing_key).await
    }

    /// Waits until the local task state includes every entry committed before the call (I5).
    /// Returns `false` if no leader confirms that in time, so that the state may be stale. It waits
    /// out an election, but fails at once on a node that has long been without a leader.
    pub async fn pass_read_barrier(&self) -> bool {
        pass_read_barrier(&self.context).await
    }

    /// Fails unless a split task with `request` could be registered and decided at once.
    pub async fn admit_split(&self, request: &SplitRequest) -> Result<(), ApiError> {
        if !pass_read_barrier(&self.context).await {
            return Err(self.context.leader_calls.build_no_leader_error());
        }
        admit_split(&self.context, request).await
    }

    /// Removes the member `name` from the cluster (I9).
    pub fn remove_member(&self, name: &str) -> impl Future<Output = Result<(), ApiError>> {
        self.remove_member_with_key(name, None)
    }

    /// Like [`Self::remove_member`]. The leader refuses it if `authorizing_key` was deleted.
    pub fn remove_member_with_key(
        &self,
        name: &str,
        authorizing_key: Option<ApiKeyIdentity>,
    ) -> impl Future<Output = Result<(), ApiError>> {
        self.membership.remove_member(name, authorizing_key)
    }

    /// Moves leadership to `target`, or to the most up-to-date voter. Returns the leader's name.
    pub fn transfer_leadership(
        &self,
        target: Option<&str>,
    ) -> impl Future<Output = Result<String, ApiError>> {
        self.transfer_leadership_with_key(target, None)
    }

    /// Returns each cause for which a leader hands over by itself, and how often this process has.
    pub fn list_handover_counts(&self) -> Vec<(&'static str, u64)> {
        self.membership.list_handover_counts()
    }

    /// Like [`Self::transfer_leadership`]. The leader refuses it if `authorizing_key` was deleted.
    pub fn transfer_leadership_with_key(
        &self,
        target: Option<&str>,
        authorizing_key: Option<ApiKeyIdentity>,
    ) -> impl Future<Output = Result<String, ApiError>> {
        self.membership.transfer_leadership(target, authorizing_key)
    }

    /// Waits a short time for the index to load, for a lease holder to forward to and for a leader,
    /// so that the first requests after a restart do not fail.
    pub async fn wait_for_startup(&self) {
        /// Without a leader the node still answers reads, however long an election may take.
        const MAX_LEADER_WAIT: std::time::Duration = std::time::Duration::from_secs(2);
        let leader_deadline = Instant::now() + MAX_LEADER_WAIT;
        let deadline = Instant::now() + self.context.config.raft.election_timeout * 2;
        while Instant::now() < deadline
            && (self.context.replica.inspector.get_status().phase == ApplierPhase::Loading
                || self.context.replica.reads.check_health().is_err()
                || (Instant::now() < leader_deadline
                    && self.context.consensus.get_view().leader_id.is_none()))
        {
            tokio::time::sleep(self.context.config.raft.heartbeat_interval / 2).await;
        }
        let connection = connect_to_leader(&self.writer);
        drop(tokio::time::timeout_at(deadline.min(leader_deadline), connection).await);
    }

    /// Returns the message of the first background task that panics. The caller must then end the
    /// process without a graceful shutdown, which could persist inconsistent state.
    pub async fn wait_for_panic(&self) -> &str {
        tokio::select! {
            message = self.background_tasks.wait_for_panic() => message,
            message = self.context.replica.background_tasks.wait_for_panic() => message,
        }
    }

    /// First step of a graceful shutdown: hands over leadership and releases the read lease. The
    /// node still serves every request, so the caller drains its connections afterward.
    pub async fn begin_shutdown(&self) {
        self.membership.resign_leadership().await;
        self.context.replica.leases.release_lease().await;
    }

    /// Commits a last checkpoint, stops all background tasks and closes the stores.
    pub async fn shut_down(&self) {
        self.context.replica.shut_down().await;
        // The sync only shortens the next start, so a failing disk must not block the shutdown.
        let sync = tokio::time::timeout(
            self.context.config.raft.call_timeout,
            self.context.consensus.sync_state(),
        );
        if sync.await.is_err() {
            tracing::warn!("the task state was not synced; the next start replays the log");
        }
        self.context.endpoint.close();
        self.background_tasks.stop_tasks().await;
        self.context.consensus.close().await;
    }
}

async fn follow_membership(node: &NodeContext) {
    let mut views = node.consensus.watch_view();
    views.mark_changed();
    while views.changed().await.is_ok() {
        let view = node.consensus.get_view();
        set_payload_members(&node.payloads, &view);
        let members = view.members.values().map(|m| (m.name.as_str(), m.address.as_str()));
        node.endpoint.set_members(&node.config.name, members);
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

/// No earlier process has applied a task that is registered after this process's first read barrier.
async fn limit_apply_history(node: &NodeContext) {
    loop {
        node.consensus.wait_for_view(|view| view.get_leader().is_some()).await;
        if pass_read_barrier(node).await {
            break;
        }
        tokio::time::sleep(node.config.raft.heartbeat_interval).await;
    }
    let mark_barrier =
        |it: &mut Progress| !std::mem::replace(&mut it.has_passed_read_barrier, true);
    node.replica.state.update_progress(mark_barrier);
    let task_count = node.read_state(TaskState::next_task_uid);
    let history = node.replica.context.apply_history.clone();
    let limit_tasks = move || history.limit_unrecorded_tasks(task_count);
    node.runtime.run_blocking(Priority::Foreground, limit_tasks).await;
}
