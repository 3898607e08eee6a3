//! The write sets that a submitter has read from its uploads, and the leader's calls for them.
//!
//! The leader copies such a set in runs. That can take seconds on a slow link, so until then it sends
//! the ids of other writes to the submitter, which compares them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use lockstep_runtime::{Lane, Priority, Request, Runtime};
use lockstep_types::{UploadWriteSet, WriteSet, WriteSetEntry, WriteSetRules};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::replica::ReplicaContext;

/// Gets its value once the whole body is valid. If the sender is dropped before, the set is unknown.
pub type WriteSetReceiver = watch::Receiver<Option<Arc<UploadWriteSet>>>;

pub(super) type WriteSetId = u64;

/// How long the submitter waits for the end of the validation, before the leader has to ask again.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A run may share a slow link with the chunks of its payload.
const RUN_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const CONCURRENT_RUN_COUNT: usize = 4;
/// This many searches in runs take about a millisecond, and need no other thread.
const MAX_DIRECT_SEARCH_COUNT: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct WriteSetSummary {
    rules: WriteSetRules,
    pub primary_key: String,
    run_count: usize,
}

impl WriteSetSummary {
    /// Whether reading the payload under `rules` would give this set.
    pub fn is_valid_for(&self, rules: &WriteSetRules) -> bool {
        rules.version_attribute == self.rules.version_attribute
            && match &rules.primary_key {
                Some(primary_key) => *primary_key == self.primary_key,
                None => self.rules.primary_key.is_none(),
            }
    }
}

#[derive(Serialize, Deserialize)]
enum Description {
    Pending,
    Unknown,
    Complete(WriteSetSummary),
}

#[derive(Serialize, Deserialize)]
struct DescribeWriteSet {
    id: WriteSetId,
}

impl Request for DescribeWriteSet {
    type Response = Description;
    const SERVICE: &'static str = "write.describe_set";
    const LANE: Lane = Lane::Payload;
}

#[derive(Serialize, Deserialize)]
struct ReadRun {
    id: WriteSetId,
    run_index: usize,
}

impl Request for ReadRun {
    /// `None` if the submitter no longer has the set.
    type Response = Option<Vec<WriteSetEntry>>;
    const SERVICE: &'static str = "write.read_run";
    const LANE: Lane = Lane::Bulk;
}

#[derive(Serialize, Deserialize)]
struct CompareWriteSet {
    id: WriteSetId,
    primary_key: String,
    entries: Vec<WriteSetEntry>,
}

impl Request for CompareWriteSet {
    /// Whether the sets conflict. `None` if the submitter no longer has the set.
    type Response = Option<bool>;
    const SERVICE: &'static str = "write.compare_set";
    const LANE: Lane = Lane::Payload;
}

/// The sets of this node's undecided writes.
#[derive(Clone)]
pub(super) struct UploadWriteSets {
    runtime: Runtime,
    receivers: Arc<Mutex<BTreeMap<WriteSetId, WriteSetReceiver>>>,
}

/// The leader can read the set `id` until this is dropped.
pub(super) struct PublishedWriteSet<'a> {
    pub id: WriteSetId,
    sets: &'a UploadWriteSets,
}

impl Drop for PublishedWriteSet<'_> {
    fn drop(&mut self) {
        let _receiver = self.sets.receivers.lock().remove(&self.id);
    }
}

impl UploadWriteSets {
    pub fn start(context: &ReplicaContext) -> Self {
        let sets = Self { runtime: context.runtime.clone(), receivers: Arc::default() };
        let [first, second, third] = [(); 3].map(|()| sets.clone());
        context.endpoint.register_service(move |request| first.clone().describe_set(request));
        context.endpoint.register_service(move |request| second.clone().read_run(request));
        context.endpoint.register_service(move |request| third.clone().compare_set(request));
        sets
    }

    pub fn publish_set(&self, receiver: WriteSetReceiver) -> PublishedWriteSet<'_> {
        let id = self.runtime.random.generate_u64();
        self.receivers.lock().insert(id, receiver);
        PublishedWriteSet { id, sets: self }
    }

    fn get_set(&self, id: WriteSetId) -> Option<Arc<UploadWriteSet>> {
        self.receivers.lock().get(&id)?.borrow().clone()
    }

    async fn describe_set(self, DescribeWriteSet { id }: DescribeWriteSet) -> Description {
        let receiver = self.receivers.lock().get(&id).cloned();
        let Some(mut receiver) = receiver else { return Description::Unknown };
        if timeout(POLL_INTERVAL, receiver.wait_for(Option::is_some)).await.is_err() {
            return Description::Pending;
        }
        self.get_set(id).map_or(Description::Unknown, |set| {
            let (rules, primary_key) = (set.rules.clone(), set.primary_key.clone());
            Description::Complete(WriteSetSummary { rules, primary_key, run_count: set.runs.len() })
        })
    }

    async fn read_run(self, ReadRun { id, run_index }: ReadRun) -> Option<Vec<WriteSetEntry>> {
        Some(self.get_set(id)?.runs.get(run_index)?.entries().to_vec())
    }

    async fn compare_set(self, request: CompareWriteSet) -> Option<bool> {
        let set = self.get_set(request.id)?;
        let is_direct = request.entries.len() * set.runs.len() <= MAX_DIRECT_SEARCH_COUNT;
        let compare =
            move || set.conflicts_with(&WriteSet::new(request.primary_key, request.entries));
        Some(match is_direct {
            true => compare(),
            false => self.runtime.run_blocking(Priority::Foreground, compare).await,
        })
    }
}

/// A set of the submitter at `address`.
#[derive(Clone)]
pub(super) struct RemoteWriteSet {
    pub address: String,
    pub id: WriteSetId,
}

impl RemoteWriteSet {
    /// Returns `None` after a delay if the call fails, or if the submitter no longer has the set.
    async fn call_submitter<T: Send, R: Request<Response = Option<T>>>(
        &self,
        context: &ReplicaContext,
        request: R,
        call_timeout: Duration,
    ) -> Option<T> {
        if let Ok(Some(value)) = context.endpoint.call(&self.address, &request, call_timeout).await
        {
            return Some(value);
        }
        sleep(RETRY_INTERVAL).await;
        None
    }

    /// Waits until the submitter has validated the body. Returns `None` if the set is unknown.
    pub async fn fetch_summary(&self, context: &ReplicaContext) -> Option<WriteSetSummary> {
        let (request, call_timeout) =
            (DescribeWriteSet { id: self.id }, POLL_INTERVAL + CALL_TIMEOUT);
        loop {
            match context.endpoint.call(&self.address, &request, call_timeout).await {
                Ok(Description::Pending) => {}
                Ok(Description::Unknown) => return None,
                Ok(Description::Complete(summary)) => return Some(summary),
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Returns `None` if a call fails.
    pub async fn fetch_set(
        &self,
        context: &ReplicaContext,
        WriteSetSummary { primary_key, run_count, .. }: WriteSetSummary,
    ) -> Option<WriteSet> {
        let fetch_run = async |run_index| {
            let request = ReadRun { id: self.id, run_index };
            self.call_submitter(context, request, RUN_TIMEOUT).await.ok_or(())
        };
        let runs = futures::stream::iter(0..run_count).map(fetch_run);
        let runs: Vec<Vec<_>> = runs.buffered(CONCURRENT_RUN_COUNT).try_collect().await.ok()?;
        let merge_runs = move || {
            let mut entries = Vec::with_capacity(runs.iter().map(Vec::len).sum());
            runs.into_iter().for_each(|run| entries.extend(run));
            WriteSet::new(primary_key, entries)
        };
        Some(match run_count {
            ..=1 => merge_runs(),
            _ => context.runtime.run_blocking(Priority::Foreground, merge_runs).await,
        })
    }

    /// Returns whether the set conflicts with `other`, or `None` if the call fails.
    pub async fn compare_set(&self, context: &ReplicaContext, other: WriteSet) -> Option<bool> {
        let (primary_key, entries) = (other.primary_key().to_owned(), other.entries().to_vec());
        let request = CompareWriteSet { id: self.id, primary_key, entries };
        self.call_submitter(context, request, CALL_TIMEOUT).await
    }
}
