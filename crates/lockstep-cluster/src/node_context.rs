//! What the write path, membership and backups of one node share.

use std::sync::Arc;

use lockstep_payload::PayloadStore;
use lockstep_runtime::{Endpoint, Runtime};
use lockstep_tasks::TaskState;

use crate::ClusterConfig;
use crate::components::ReplicaComponents;
use crate::consensus::Consensus;
use crate::leader_call::LeaderCalls;

pub(crate) struct NodeContext {
    pub config: Arc<ClusterConfig>,
    pub runtime: Runtime,
    pub endpoint: Endpoint,
    pub consensus: Consensus,
    pub payloads: PayloadStore,
    pub replica: ReplicaComponents,
    pub leader_calls: LeaderCalls,
}

impl NodeContext {
    pub fn read_state<T>(&self, reader: impl FnOnce(&TaskState) -> T) -> T {
        self.consensus.read_state(reader)
    }
}
