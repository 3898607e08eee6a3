//! The interface through which the rest of the crate uses Raft.
#![allow(unused_variables)]

use std::sync::Arc;

use lockstep_tasks::{Command, LogPosition, Reply, TaskState};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{ClusterView, LogStatus};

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
pub struct Consensus {}

impl Consensus {
    /// Runs `reader` under the read lock of the task state, which blocks Raft's `apply`.
    pub fn read_state<T>(&self, reader: impl FnOnce(&TaskState) -> T) -> T {
        todo!()
    }

    /// The last applied entry. Inside `read_state` it matches the state exactly.
    pub fn get_applied(&self) -> LogPosition {
        todo!()
    }

    /// Notifies after entries are applied or a Raft snapshot is installed. Do not call
    /// `read_state` while holding a borrow of the receiver.
    pub fn watch_applied(&self) -> watch::Receiver<LogPosition> {
        todo!()
    }

    pub async fn wait_for_applied(&self, log_index: u64) {
        todo!()
    }

    pub fn get_view(&self) -> Arc<ClusterView> {
        todo!()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        todo!()
    }

    pub fn get_log_status(&self) -> LogStatus {
        todo!()
    }

    /// Appends `command` if this node leads `term`, and waits until it is applied here. Fails with
    /// `OutcomeUnknown` if the node loses leadership or its majority first.
    pub async fn propose(&self, term: u64, command: Command) -> Result<Applied, ConsensusError> {
        todo!()
    }

    /// Confirms with a majority that this node still led `term` when the call began, then waits
    /// until every entry committed by then is applied here. Returns the index of the last one.
    pub async fn confirm_leadership(&self, term: u64) -> Result<u64, ConsensusError> {
        todo!()
    }

    /// Waits until everything applied so far is durable in the task store. On a failing disk it
    /// waits until the disk recovers.
    pub async fn sync_state(&self) {
        todo!()
    }

    /// Syncs the task state, then purges the log through `log_index` and fsyncs it (I8). Returns
    /// `false` if that has not completed within a timeout; the caller retries later.
    pub async fn purge_log(&self, log_index: u64) -> bool {
        todo!()
    }
}
