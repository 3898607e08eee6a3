//! A payload that waits for a majority, and the result of storing a group of them.

use std::sync::Arc;

use lockstep_payload::{PayloadError, UploadDescriptor};
use lockstep_tasks::TaskType;
use lockstep_types::PayloadId;
use tokio::time::Instant;

use crate::write::messages::Submission;
use crate::write::registrar::order::Position;

pub(super) struct PendingStore {
    pub position: Position,
    pub id: PayloadId,
    pub submission: Arc<Submission>,
    /// For a listed write, it is set when storing begins.
    pub deadline: Option<Instant>,
}

impl PendingStore {
    pub fn get_upload(&self) -> &UploadDescriptor {
        self.submission.upload.as_ref().expect("the write has a payload")
    }

    pub fn is_deletion(&self) -> bool {
        self.submission.record.operation.task_type() == TaskType::DocumentDeletion
    }
}

pub(super) struct StoreResult {
    pub stores: Vec<PendingStore>,
    /// The membership epoch in which the majority was counted.
    pub epoch: Result<u64, PayloadError>,
}
