//! The record of what clients sent and received. All times come from one monotonic clock.

use std::fs::File;
use std::io::{BufWriter, Write as _};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::model::{Answer, Operation, Query};

pub const SHARD_UNAVAILABLE: &str = "shard_unavailable";

/// Microseconds since the start of the recording.
pub type Timestamp = u64;

/// One HTTP request and its result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange<T> {
    /// Name of the node that received the request.
    pub node: String,
    pub sent_at: Timestamp,
    pub received_at: Timestamp,
    pub result: Result<T, Failure>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Failure {
    /// No connection was established, so the request was not sent.
    NotConnected,
    /// The request timed out or its connection was closed.
    NoResponse,
    Status {
        status: u16,
        code: String,
        message: String,
    },
    /// The response violates the API contract.
    Malformed(String),
}

impl Failure {
    pub fn has_code(&self, expected: &str) -> bool {
        matches!(self, Self::Status { code, .. } if code == expected)
    }

    /// Such an attempt may have a task, which has then failed with the same code.
    pub fn is_shard_unavailable(&self) -> bool {
        self.has_code(SHARD_UNAVAILABLE)
    }

    /// Whether the failure guarantees that this attempt is never applied.
    pub fn is_definite(&self) -> bool {
        matches!(self, Self::NotConnected | Self::Status { status: 400..500 | 503, .. })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Acknowledgement {
    pub task_uid: u64,
    pub enqueued_at: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub id: u64,
    pub index: usize,
    pub operation: Operation,
    /// Never empty. Several attempts share one idempotency key.
    pub attempts: Vec<Exchange<Acknowledgement>>,
    /// A different request with the same idempotency key, sent after the acknowledgement.
    pub key_reuse: Option<Exchange<Acknowledgement>>,
}

impl Write {
    /// The `customMetadata` and idempotency key of write `id`.
    pub fn format_label(id: u64) -> String {
        format!("verify-write-{id}")
    }

    /// Returns the first acknowledgement and the time of its receipt.
    pub fn get_acknowledgement(&self) -> Option<(Timestamp, &Acknowledgement)> {
        let mut attempts = self.attempts.iter();
        attempts.find_map(|attempt| Some((attempt.received_at, attempt.result.as_ref().ok()?)))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRequest {
    pub query: Query,
    pub min_task_uid: Option<u64>,
    /// Whether the request has the header `Lockstep-Read: local`.
    pub is_local: bool,
    /// Whether it has `Lockstep-Read: fresh`.
    pub is_fresh_only: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadResponse {
    pub answer: Answer,
    pub answering_node: String,
    pub last_applied_task_uid: Option<u64>,
    pub is_stale: bool,
    pub staleness_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub request: ReadRequest,
    pub exchange: Exchange<ReadResponse>,
}

/// A response of `/tasks` or `/tasks/{uid}`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskListing {
    /// `None` for a listing of the newest tasks.
    pub requested_uid: Option<u64>,
    /// Newest first. Empty if the requested task was not found.
    pub tasks: Vec<Value>,
    pub is_stale: bool,
}

/// The state of one node after all faults and writes have ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalState {
    pub node: String,
    pub digest: Value,
    /// Oldest first.
    pub tasks: Vec<Value>,
    pub batches: Vec<Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Availability {
    /// The nodes are in a connected majority. Each acknowledges a write and serves a fresh read
    /// that includes a new task, and a new task finishes. So does each shard.
    Majority,
    /// The nodes cannot reach a majority. Each refuses a write, acknowledges none, and serves a
    /// read that is marked stale.
    Minority,
    /// Like `Majority`, except for one shard.
    ShardDown(ShardOutage),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardOutage {
    pub shard: usize,
    pub state: ShardState,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardState {
    /// Its writes and searches are refused.
    NoMember,
    /// Its writes are refused, and its searches answered.
    OneMember,
    /// Its requests may be answered or refused.
    FailingDisks,
}

/// What the fault injector expects of `nodes` during an interval of constant faults.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expectation {
    pub availability: Availability,
    pub nodes: Vec<String>,
    pub start: Timestamp,
    pub end: Timestamp,
}

impl Expectation {
    /// Whether `exchange` was sent to one of the nodes during the interval.
    pub fn has_request<T>(&self, exchange: &Exchange<T>) -> bool {
        (self.start..=self.end).contains(&exchange.sent_at) && self.nodes.contains(&exchange.node)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// Wall time of timestamp 0 since the Unix epoch, for comparison with logs.
    pub start_time: Duration,
    /// The number of shards over which the workload placed its indexes.
    #[serde(default)]
    pub shard_count: usize,
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    pub task_reads: Vec<Exchange<TaskListing>>,
    /// The label of each write that `GET /cluster` listed as queued, and the time of that response.
    pub queued_writes: Vec<(Timestamp, String)>,
    /// From when on all peer links were intact, or not. Empty if that is unknown.
    pub network_changes: Vec<(Timestamp, bool)>,
    pub expectations: Vec<Expectation>,
    /// Every wall clock offset that was set on any node, in seconds.
    pub clock_offsets: Vec<(Timestamp, i64)>,
    /// Descriptions for diagnosis. The checker does not use them.
    pub faults: Vec<(Timestamp, String)>,
    pub final_states: Vec<FinalState>,
}

impl History {
    pub fn save(&self, path: &Path) -> Result<()> {
        let file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
        let mut writer = BufWriter::new(file);
        serde_json::to_writer(&mut writer, self)?;
        Ok(writer.flush()?)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        serde_json::from_slice(&bytes).with_context(|| format!("{path:?} is not a history"))
    }

    /// Returns the start and length of each interval between consecutive acknowledgements.
    pub fn list_write_gaps(&self) -> Vec<(Timestamp, Duration)> {
        let acknowledgements = self.writes.iter().filter_map(Write::get_acknowledgement);
        let mut times: Vec<_> = acknowledgements.map(|(time, _)| time).collect();
        times.sort_unstable();
        times.windows(2).map(|pair| (pair[0], Duration::from_micros(pair[1] - pair[0]))).collect()
    }

    pub fn is_network_intact(&self, start: Timestamp, end: Timestamp) -> bool {
        let first = self.network_changes.partition_point(|(time, _)| *time <= start).checked_sub(1);
        first.is_some_and(|first| {
            let mut changes =
                self.network_changes[first..].iter().take_while(|(time, _)| *time <= end);
            changes.all(|(_, is_intact)| *is_intact)
        })
    }

    pub fn format_time(&self, timestamp: Timestamp) -> String {
        let time = SystemTime::UNIX_EPOCH + self.start_time + Duration::from_micros(timestamp);
        humantime::format_rfc3339_micros(time).to_string()
    }

    pub fn format_faults(&self) -> String {
        let faults = self.faults.iter();
        faults.map(|(time, fault)| format!("{} {fault}\n", self.format_time(*time))).collect()
    }
}

/// A history under construction, and its clock.
pub struct Recorder {
    start: Instant,
    history: Mutex<History>,
}

impl Recorder {
    pub fn new() -> Arc<Self> {
        let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let history = Mutex::new(History { start_time, ..History::default() });
        Arc::new(Self { start: Instant::now(), history })
    }

    pub fn get_time(&self) -> Timestamp {
        self.start.elapsed().as_micros() as Timestamp
    }

    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    pub fn record_fault(&self, description: String) {
        self.lock_history().faults.push((self.get_time(), description));
    }

    pub fn record_network_change(&self, is_intact: bool) {
        self.lock_history().network_changes.push((self.get_time(), is_intact));
    }

    pub fn record_clock_offset(&self, offset_seconds: i64) {
        self.lock_history().clock_offsets.push((self.get_time(), offset_seconds));
    }
}
