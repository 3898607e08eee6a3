//! One cluster node: its startup, its public operations and its shutdown.
#![allow(unused_variables)]

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use lockstep_payload::PayloadStore;
use lockstep_runtime::Runtime;
use lockstep_tasks::{ApiKey, ApiKeyChange, TaskOperation, TaskState, TaskSummary};
use lockstep_types::{ApiError, IndexEngine, TaskUid};

use crate::consensus::Consensus;
use crate::replica::Replica;
use crate::{ClusterConfig, ClusterStatus, NodeStatus};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("invalid configuration: {0}")]
    Config(String),
}

/// A client's write, without its body.
#[derive(Clone, Debug)]
pub struct TaskRequest {
    pub operation: TaskOperation,
    pub custom_metadata: Option<String>,
    /// The `Idempotency-Key` header.
    pub idempotency_key: Option<String>,
}

pub struct Node {}

impl Node {
    /// Opens the stores and starts the background tasks. Returns without waiting for any peer.
    pub async fn start(
        config: ClusterConfig,
        runtime: Runtime,
        engine: Arc<dyn IndexEngine>,
    ) -> Result<Arc<Self>, StartError> {
        todo!()
    }

    pub fn config(&self) -> &ClusterConfig {
        todo!()
    }

    pub fn consensus(&self) -> &Consensus {
        todo!()
    }

    pub fn payloads(&self) -> &PayloadStore {
        todo!()
    }

    pub fn replica(&self) -> &Arc<Replica> {
        todo!()
    }

    /// Registers a task through the leader, exactly once (P1). `body` becomes its payload; an error
    /// of that stream aborts the write. `build_details` runs after the end of `body` and returns
    /// the task's initial `details` JSON object. Dropping the future is safe.
    pub async fn submit_task(
        &self,
        request: TaskRequest,
        body: Option<BoxStream<'_, Result<Bytes, ApiError>>>,
        build_details: impl FnOnce() -> Option<String> + Send,
    ) -> Result<TaskSummary, ApiError> {
        todo!()
    }

    /// Commits `change` and waits until every lease holder has applied it. Returns the key that
    /// was created or updated.
    pub async fn update_api_key(&self, change: ApiKeyChange) -> Result<Option<ApiKey>, ApiError> {
        todo!()
    }

    /// Fails an unfinished task on every replica.
    pub async fn fail_task(&self, task_uid: TaskUid) -> Result<(), ApiError> {
        todo!()
    }

    /// Waits until the local task state includes every entry committed before the call (I5).
    /// Returns `false` if no leader confirms that in time, so that the state may be stale.
    pub async fn pass_read_barrier(&self) -> bool {
        todo!()
    }

    /// Reads the local task state. Raft applies no entry while `reader` runs.
    pub fn read_state<T>(&self, reader: impl FnOnce(&TaskState) -> T) -> T {
        todo!()
    }

    /// Removes the member `name` from the cluster (I9).
    pub async fn remove_member(&self, name: &str) -> Result<(), ApiError> {
        todo!()
    }

    /// Moves leadership to `target`, or to the most up-to-date voter. Returns the leader's name.
    pub async fn transfer_leadership(&self, target: Option<&str>) -> Result<String, ApiError> {
        todo!()
    }

    /// Describes this node without network access.
    pub fn get_node_status(&self) -> NodeStatus {
        todo!()
    }

    /// Describes this node and asks every member for its status, with a short timeout.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        todo!()
    }

    /// First step of a graceful shutdown: hands over leadership and releases the read lease. The
    /// node still serves every request, so the caller drains its connections afterward.
    pub async fn begin_shutdown(&self) {
        todo!()
    }

    /// Commits a last checkpoint, stops all background tasks and closes the stores.
    pub async fn shut_down(&self) {
        todo!()
    }
}
