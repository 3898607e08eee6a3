//! The passes over the index files, the Raft and task stores and the payloads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use lockstep_payload::PayloadError;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_types::{AppliedPosition, EngineError, NodeId, PayloadRef};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::samples::{SampleComparer, SampleComparison, VersionSampler};
use crate::replica::{DigestCheck, ReplicaContext, ReplicaState, Restore, verify_position};

const SCRUB_TIMEOUT: Duration = Duration::from_secs(3600);
/// One periodic pass in this many also recomputes the digest, which decompresses every document.
const PASSES_PER_DIGEST: u64 = 36;
/// After a pass that a failed read started, the next waits this many times as long, so that a
/// request that hits a bug cannot keep the disks busy.
const IDLE_TIME_PER_REQUESTED_PASS: u32 = 4;
const MIN_REQUESTED_PASS_INTERVAL: Duration = Duration::from_secs(2);
/// After this many consecutive passes with a read error, the index is copied from a peer.
const MAX_UNREADABLE_PASS_COUNT: u32 = 3;
const UNREADABLE_RETRY_DELAY: Duration = Duration::from_secs(10);

/// The recomputed position of one replica (`None` before the first batch), or what went wrong.
pub type ScrubResult = Result<Option<AppliedPosition>, String>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Scrub;

impl Request for Scrub {
    type Response = ScrubResult;
    const SERVICE: &'static str = "replica.scrub";
    const LANE: Lane = Lane::Control;
}

#[derive(Serialize, Deserialize)]
struct Ping;

impl Request for Ping {
    type Response = ();
    const SERVICE: &'static str = "replica.ping";
    const LANE: Lane = Lane::Control;
}

/// Fails each result whose digest differs from another's at the same task. Members compare their
/// digests with their own logs, which agree with them also after the history has forked.
fn fail_conflicting_results(results: &mut BTreeMap<NodeId, ScrubResult>) {
    let positions = Vec::from_iter(results.values().flatten().flatten().copied());
    for result in results.values_mut() {
        if let Ok(Some(own)) = *result
            && positions.iter().any(|other| other.task_uid == own.task_uid && *other != own)
        {
            *result = Err(format!("members have different digests at task {}", own.task_uid));
        }
    }
}

pub struct Scrubber {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    samples: Arc<SampleComparer>,
    /// Held during a pass. Counts the consecutive passes that could not read the index.
    unreadable_pass_count: tokio::sync::Mutex<u32>,
    pass_requested: Notify,
    has_failed_checksum: AtomicBool,
    /// The last error of a read since the last requested pass.
    last_logged_error: parking_lot::Mutex<Option<String>>,
}

impl Scrubber {
    pub(crate) fn new(context: Arc<ReplicaContext>, state: Arc<ReplicaState>) -> Arc<Self> {
        let samples = SampleComparer::new(context.clone(), state.clone());
        let (unreadable_pass_count, pass_requested, has_failed_checksum) = Default::default();
        let scrubber = Arc::new(Self {
            context,
            state,
            samples,
            unreadable_pass_count,
            pass_requested,
            has_failed_checksum,
            last_logged_error: Default::default(),
        });
        scrubber.context.register_service(&scrubber, Self::handle_scrub);
        scrubber.context.endpoint.register_service(async |Ping| ());
        scrubber
    }

    /// Enables the comparison of sampled queries between replicas.
    pub fn set_sampler(&self, sampler: VersionSampler) {
        self.samples.set_sampler(sampler);
    }

    /// Starts a pass over the index files. Only that pass can withdraw the state.
    pub(crate) fn report_failed_read(&self, error: &EngineError) {
        // Every read fails while a modified file is being verified.
        let message = Some(error.to_string());
        if std::mem::replace(&mut *self.last_logged_error.lock(), message.clone()) != message {
            tracing::error!(%error, "a read failed; forwarding it and verifying the index");
        }
        self.state.update_counters(|counters| counters.failed_read_count += 1);
        self.has_failed_checksum.fetch_or(matches!(error, EngineError::Corrupt(_)), Relaxed);
        self.pass_requested.notify_one();
    }

    /// Has every member recompute its checksums and digest from disk, and compares the digests with
    /// the log and with each other (`cluster verify`). A member that fails restores itself.
    pub async fn scrub_all_replicas(&self) -> BTreeMap<NodeId, ScrubResult> {
        let view = self.context.consensus.get_view();
        let results =
            join_all(view.members.values().map(|member| self.scrub_member(&member.address))).await;
        let mut results = view.members.keys().copied().zip(results).collect();
        fail_conflicting_results(&mut results);
        results
    }

    async fn scrub_member(&self, address: &str) -> ScrubResult {
        let endpoint = &self.context.endpoint;
        let result = async {
            // An unresponsive member must not cost `SCRUB_TIMEOUT`.
            endpoint.call(address, &Ping, self.context.config.lease_duration).await?;
            endpoint.call(address, &Scrub, SCRUB_TIMEOUT).await
        };
        self.check_digest(result.await.map_err(|error| error.to_string())??)
    }

    fn check_digest(&self, position: Option<AppliedPosition>) -> ScrubResult {
        let Some(position) = position else { return Ok(None) };
        match self.context.consensus.read_state(|state| verify_position(state, position)) {
            DigestCheck::Differs => {
                Err(format!("the digest of batch {} differs from the log", position.batch_uid))
            }
            _ => Ok(Some(position)),
        }
    }

    /// Passes begin one interval apart, however long they take.
    pub(crate) async fn run_periodic_passes(self: Arc<Self>) {
        let (interval, random) = (self.context.config.scrub_interval, &self.context.runtime.random);
        // Random phases keep the members from scrubbing at the same time.
        let fraction = random.generate_u64() as f64 / u64::MAX as f64;
        let mut due_at = Instant::now() + interval.mul_f64(0.25 + 0.75 * fraction);
        for pass_number in random.generate_u64() % PASSES_PER_DIGEST.. {
            sleep_until(due_at).await;
            due_at = Instant::now() + interval;
            if let Err(error) = self.run_pass(pass_number % PASSES_PER_DIGEST == 0).await {
                tracing::warn!(error, "the scrub failed");
                if *self.unreadable_pass_count.lock().await > 0 {
                    due_at = due_at.min(Instant::now() + UNREADABLE_RETRY_DELAY);
                }
            }
        }
    }

    pub(crate) async fn run_requested_passes(self: Arc<Self>) {
        loop {
            self.pass_requested.notified().await;
            let started_at = Instant::now();
            // A failed checksum may also be that of a segment which is only in memory.
            if let Err(error) =
                self.scrub_index(self.has_failed_checksum.swap(false, Relaxed)).await
            {
                tracing::warn!(error, "the scrub failed");
            }
            self.last_logged_error.lock().take();
            let idle_time = started_at.elapsed() * IDLE_TIME_PER_REQUESTED_PASS;
            sleep(idle_time.max(MIN_REQUESTED_PASS_INTERVAL)).await;
        }
    }

    async fn handle_scrub(self: Arc<Self>, _: Scrub) -> ScrubResult {
        self.run_pass(true).await
    }

    /// Checks every store, whatever an earlier one gave, and returns the first error.
    async fn run_pass(&self, recomputes_digest: bool) -> ScrubResult {
        let index_result = self.scrub_index(recomputes_digest).await;
        let other_results =
            [self.context.consensus.scrub_stores().await, self.scrub_payloads().await];
        self.state.update_counters(|counters| counters.scrub_count += 1);
        let position = index_result?;
        self.compare_samples().await?;
        other_results.into_iter().collect::<Result<(), _>>().and(Ok(position))
    }

    async fn scrub_payloads(&self) -> Result<(), String> {
        let node_id = self.context.consensus.get_view().node_id;
        let payloads: Vec<PayloadRef> = self.context.consensus.read_state(|state| {
            let payloads = state.list_retained_payloads(0);
            let stored = payloads.filter(|(task, _)| state.is_payload_stored_by(task, node_id));
            stored.map(|(_, payload)| payload).collect()
        });
        let mut result = Ok(());
        for payload in payloads {
            match self.context.payloads.scrub_payload(payload).await {
                Ok(()) | Err(PayloadError::Obsolete(_)) => {}
                Err(error) => result = result.and(Err(format!("payload {}: {error}", payload.id))),
            }
        }
        result
    }

    async fn scrub_index(&self, recomputes_digest: bool) -> ScrubResult {
        let mut unreadable_pass_count = self.unreadable_pass_count.lock().await;
        let session_nonce = self.state.get_session_nonce();
        if self.state.get_progress().pending_restore.is_some() {
            return Err("the replica is loading or restoring its index state".into());
        }
        // The engine runs the pass as a deferrable job, whose threads need normal priority.
        let scrub = self.context.call_engine(Priority::Foreground, move |engine| {
            if recomputes_digest {
                engine.scrub_state()
            } else {
                engine.verify_files().map(|()| None)
            }
        });
        let result = scrub.await;
        if self.state.get_session_nonce() != session_nonce {
            return Err("the state was replaced during the scrub".into());
        }
        if let Err(error) = &result {
            self.state.reload_after_page_error(error, session_nonce);
        }
        let is_unreadable = matches!(result, Err(EngineError::Io(_)));
        *unreadable_pass_count = if is_unreadable { *unreadable_pass_count + 1 } else { 0 };
        if *unreadable_pass_count >= MAX_UNREADABLE_PASS_COUNT {
            self.state.request_replacement();
        }
        if let Err(error @ EngineError::Corrupt(_)) = &result {
            self.state.record_corruption(error);
            self.state.end_session(Restore::ByRepair);
        }
        // After a wrong digest the verifier, which has seen the same one, decides how to restore.
        self.check_digest(result.map_err(|error| error.to_string())?)
    }

    async fn compare_samples(&self) -> Result<(), String> {
        let session_nonce = self.state.get_session_nonce();
        let comparison = self.samples.compare_with_peers().await;
        if comparison == SampleComparison::Consistent {
            return Ok(());
        }
        if comparison == SampleComparison::Outvoted
            && self.state.get_session_nonce() == session_nonce
        {
            tracing::error!("two peers answer sampled queries differently; restoring");
            self.state.update_counters(|counters| counters.divergence_count += 1);
            self.state.end_session(Restore::ByRepair);
        }
        Err("sampled queries have different answers on other replicas".into())
    }
}

#[cfg(test)]
mod tests {
    use lockstep_types::Digest;

    use super::*;

    #[test]
    fn different_digests_at_one_task_fail_the_verification() {
        let create_result = |task_uid, byte| {
            Ok(Some(AppliedPosition { batch_uid: 0, task_uid, digest: Digest([byte; 32]) }))
        };
        let results = [create_result(1, 1), create_result(1, 1), create_result(2, 2), Ok(None)];
        let mut results = BTreeMap::from_iter((0..).zip(results));
        fail_conflicting_results(&mut results);
        assert!(results.values().all(Result::is_ok));
        results.insert(4, create_result(2, 3));
        fail_conflicting_results(&mut results);
        let failed_ids = results.iter().filter(|(_, result)| result.is_err()).map(|(id, _)| *id);
        assert_eq!(Vec::from_iter(failed_ids), [2, 4]);
    }
}
