//! The parts of a node that every replica component uses. It holds no mutable state.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lockstep_payload::PayloadStore;
use lockstep_runtime::{CallError, DiskSpace, Endpoint, NetworkError, Priority, Request, Runtime};
use lockstep_tasks::TaskState;
use lockstep_types::{BatchUid, EngineError, IndexEngine, NodeId, ShardId};
use tokio::time::Instant;

use super::{PeerKeys, ReplicaConfig, get_node_retention_floor};
use crate::apply::ApplyHistory;
use crate::clock::ClusterClock;
use crate::consensus::{ClusterView, Consensus, Member};

const MAX_RECONNECTION_COUNT: usize = 2;
const RECONNECTION_DELAY: Duration = Duration::from_millis(15);

pub(crate) struct ReplicaContext {
    pub config: ReplicaConfig,
    pub name: String,
    pub is_spare: bool,
    pub data_directory: PathBuf,
    pub max_task_history: u64,
    pub runtime: Runtime,
    pub clock: Arc<ClusterClock>,
    pub apply_history: Arc<ApplyHistory>,
    pub peer_keys: PeerKeys,
    pub endpoint: Endpoint,
    pub consensus: Consensus,
    pub payloads: PayloadStore,
    pub engine: Arc<dyn IndexEngine>,
    pub started_at: Duration,
}

impl ReplicaContext {
    pub fn get_time(&self) -> Duration {
        self.runtime.clock.get_boot_time()
    }

    /// Returns `None` while this node's log does not show which shard it has.
    pub fn get_own_shard(&self) -> Option<ShardId> {
        let node_id = self.consensus.get_view().node_id;
        self.consensus.read_state(|state| state.get_node_shard(node_id))
    }

    /// Whether this node holds no shard, or would be admitted without one.
    pub fn is_idle_spare(&self, state: &TaskState) -> bool {
        state.is_idle_spare(self.consensus.get_view().node_id).unwrap_or(self.is_spare)
    }

    /// Returns the other members that hold the same data as this node.
    pub fn list_shard_peers(&self) -> BTreeMap<NodeId, Member> {
        let view = self.consensus.get_view();
        let mut peers = view.members.clone();
        peers.remove(&view.node_id);
        self.consensus.read_state(|state| {
            let shard = state.get_node_shard(view.node_id);
            peers.retain(|id, _| shard.is_some() && state.get_node_shard(*id) == shard);
        });
        peers
    }

    /// Returns the first batch that this node can replay. With an older state, it copies a snapshot.
    pub fn get_own_retention_floor(&self) -> BatchUid {
        let node_id = self.consensus.get_view().node_id;
        self.consensus.read_state(|state| get_node_retention_floor(state, node_id))
    }

    /// Answers peer requests of type `R` with a method of `component`.
    pub fn register_service<C, R, F>(&self, component: &Arc<C>, handler: fn(Arc<C>, R) -> F)
    where
        C: Send + Sync + 'static,
        R: Request,
        F: Future<Output = R::Response> + Send + 'static,
    {
        let component = component.clone();
        self.endpoint.register_service(move |request| handler(component.clone(), request));
    }

    /// Returns `false` if the entry at `log_index` is not applied within a lease period.
    pub async fn wait_for_log(&self, log_index: u64) -> bool {
        let applied = self.consensus.wait_for_applied(log_index);
        tokio::time::timeout(self.config.lease_duration, applied).await.is_ok()
    }

    pub async fn measure_disk_space(&self) -> Option<DiskSpace> {
        let (disk, path) = (self.runtime.disk.clone(), self.data_directory.clone());
        let space = self.runtime.run_blocking(Priority::Foreground, move || disk.get_space(&path));
        space.await.ok()
    }

    /// Runs an engine call outside the async executor, and turns a panic into an error.
    pub async fn call_engine<T: Send + 'static>(
        &self,
        priority: Priority,
        call: impl FnOnce(&dyn IndexEngine) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        let engine = self.engine.clone();
        let job = move || {
            catch_unwind(AssertUnwindSafe(|| call(&*engine))).unwrap_or_else(|_| {
                Err(EngineError::Bug("the engine panicked; the log has the message".into()))
            })
        };
        self.runtime.run_blocking(priority, job).await
    }

    /// Repeats an idempotent `request` whose connection was lost. Peers close their connections to a
    /// paused node, so the first call after a pause fails although they are reachable.
    pub async fn call_with_reconnection<R: Request>(
        &self,
        address: &str,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, CallError> {
        let deadline = Instant::now() + timeout;
        for _ in 0..MAX_RECONNECTION_COUNT {
            match self.endpoint.call(address, request, deadline - Instant::now()).await {
                Err(CallError::Network(
                    NetworkError::ConnectionLost(_) | NetworkError::Unreachable(_),
                )) => {
                    tokio::time::sleep(RECONNECTION_DELAY).await;
                }
                result => return result,
            }
        }
        self.endpoint.call(address, request, deadline - Instant::now()).await
    }

    /// Returns `None` if no leader is known or the call fails.
    pub async fn call_leader<R: Request>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Option<R::Response> {
        let view = self.consensus.get_view();
        self.endpoint.call(&view.get_leader()?.address, request, timeout).await.ok()
    }

    /// Calls every member concurrently, this node included.
    pub async fn call_members<R: Request>(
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

pub(crate) fn join_member_names<'a>(
    view: &ClusterView,
    ids: impl IntoIterator<Item = &'a NodeId>,
) -> String {
    let names: BTreeSet<&str> =
        ids.into_iter().filter_map(|id| Some(view.members.get(id)?.name.as_str())).collect();
    Vec::from_iter(names).join(", ")
}
