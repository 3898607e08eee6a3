//! Reads the ids of a large write on the node that receives it, so that the leader need not wait for
//! a copy of the payload to tell which other writes may pass it.

use std::sync::Arc;
use std::time::Duration;

use lockstep_cluster::TaskRequest;
use lockstep_index::WriteSetReader;
use lockstep_tasks::TaskOperation;
use lockstep_types::{IndexOperation, MemoryBudget, UploadWriteSet};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Api;
use crate::index_metadata::MetadataLookup;
use crate::request::Request;

/// The write sets of a node take at most this part of its memory budget. A preparation takes up to
/// half, and they are kept until it has ended.
const BUDGET_DIVISOR: u64 = 4;
/// How long a node without the index waits for a member's metadata, before it infers the primary key.
const METADATA_TIMEOUT: Duration = Duration::from_millis(250);

pub(crate) fn create_write_set_budget(node_budget: &MemoryBudget) -> MemoryBudget {
    MemoryBudget::new(node_budget.limit_bytes() / BUDGET_DIVISOR)
}

/// A write set that a task has announced. Dropping this tells the leader that it is unknown.
pub(super) struct PendingWriteSet<'a> {
    api: &'a Api,
    lookup: MetadataLookup<'a>,
    operation: IndexOperation,
    sender: watch::Sender<Option<Arc<UploadWriteSet>>>,
}

impl<'a> PendingWriteSet<'a> {
    /// Returns `None` if `task` has no write set.
    pub fn announce_set(api: &'a Api, request: &Request, task: &mut TaskRequest) -> Option<Self> {
        let TaskOperation::Index(operation) = &task.operation else { return None };
        operation.has_write_set().then(|| {
            let (sender, receiver) = watch::channel(None);
            task.client.write_set = Some(receiver);
            let lookup = MetadataLookup::new(api, request, operation.index_uid());
            Self { api, lookup, operation: operation.clone(), sender }
        })
    }

    /// The metadata may be outdated, because the leader compares it with its own.
    pub async fn create_reader(&self) -> Option<WriteSetReader> {
        let Self { api, lookup, operation, .. } = self;
        let mut version = api.engine.get_version().unwrap_or_default();
        let index = version.indexes.get(operation.index_uid()?);
        if index.is_none_or(|index| index.primary_key().is_none())
            && let Ok(Ok(finished_version)) =
                timeout(METADATA_TIMEOUT, Box::pin(lookup.fetch_finished_version())).await
        {
            version = finished_version;
        }
        let node_budget = api.config.memory_budget.clone();
        WriteSetReader::new(&version, operation, api.write_set_budget.clone(), node_budget)
    }

    /// The whole body must be valid.
    pub fn publish_set(self, set: Option<UploadWriteSet>) {
        self.sender.send_replace(set.map(Arc::new));
    }
}
