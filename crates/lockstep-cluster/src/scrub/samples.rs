//! Compares the answers of replicas to the same sampled queries. The state digest covers documents
//! and settings, and this covers the postings and columns that are derived from them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_types::AppliedPosition;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::replica::{ReplicaContext, ReplicaState};

const SAMPLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_POSITION_WAIT: Duration = Duration::from_millis(200);
/// Another batch can be published between two replicas' samples.
const MAX_ATTEMPT_COUNT: usize = 3;
/// Two peers show which side of a difference is wrong.
const PEER_COUNT: usize = 2;
/// Releases may rank differently.
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The hash of each query's answer, or `None` if the query was refused or degraded.
pub type QueryHashes = Vec<Option<u64>>;

/// A published version that stays alive until it is sampled.
pub struct SampledVersion {
    pub position: AppliedPosition,
    /// Runs the queries that a seed selects. Blocks.
    pub run_queries: Box<dyn FnOnce(u64) -> QueryHashes + Send>,
}

pub type VersionSampler = Arc<dyn Fn() -> Option<SampledVersion> + Send + Sync>;

#[derive(Serialize, Deserialize)]
struct SampleRequest {
    release: String,
    position: AppliedPosition,
    seed: u64,
}

impl Request for SampleRequest {
    /// `None` unless the receiver runs `release` and publishes `position`.
    type Response = Option<QueryHashes>;
    const SERVICE: &'static str = "replica.sample";
    const LANE: Lane = Lane::Control;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SampleComparison {
    /// Includes the case that no peer could be compared.
    Consistent,
    /// Answers differ, and no majority shows which are wrong.
    Disputed,
    /// The peers agree with each other, and not with this replica.
    Outvoted,
}

fn is_different(left: &QueryHashes, right: &QueryHashes) -> bool {
    left.iter()
        .zip(right)
        .any(|(left, right)| left.zip(*right).is_some_and(|pair| pair.0 != pair.1))
}

fn compare_samples(own: &QueryHashes, others: &[QueryHashes]) -> SampleComparison {
    match others {
        _ if others.iter().any(|other| !is_different(own, other)) => SampleComparison::Consistent,
        [] => SampleComparison::Consistent,
        [first, second] if !is_different(first, second) => SampleComparison::Outvoted,
        _ => SampleComparison::Disputed,
    }
}

pub(super) struct SampleComparer {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    sampler: Mutex<Option<VersionSampler>>,
}

impl SampleComparer {
    pub fn new(context: Arc<ReplicaContext>, state: Arc<ReplicaState>) -> Arc<Self> {
        let comparer = Arc::new(Self { context, state, sampler: Mutex::default() });
        comparer.context.register_service(&comparer, Self::handle_sample_request);
        comparer
    }

    pub fn set_sampler(&self, sampler: VersionSampler) {
        *self.sampler.lock() = Some(sampler);
    }

    pub async fn compare_with_peers(&self) -> SampleComparison {
        let mut comparison = SampleComparison::Consistent;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let Some((own, others)) = self.collect_samples().await else { break };
            if !others.is_empty() {
                comparison = compare_samples(&own, &others);
                if comparison != SampleComparison::Disputed {
                    break;
                }
            }
        }
        comparison
    }

    async fn collect_samples(&self) -> Option<(QueryHashes, Vec<QueryHashes>)> {
        let seed = self.context.runtime.random.generate_u64();
        // The peers are listed second, so that they reflect every split that the version does.
        let version = self.load_version()?;
        let mut peers = Vec::from_iter(self.context.list_shard_peers().into_values());
        peers.retain(|member| member.name != self.context.name);
        let first_index = (seed as usize).checked_rem(peers.len())?;
        peers.rotate_left(first_index);
        let request = SampleRequest { release: RELEASE.into(), position: version.position, seed };
        let calls = (peers.iter().take(PEER_COUNT))
            .map(|peer| self.context.endpoint.call(&peer.address, &request, SAMPLE_TIMEOUT));
        let (replies, own) = join(join_all(calls), self.run_queries(version, seed)).await;
        Some((own?, replies.into_iter().flatten().flatten().collect()))
    }

    async fn handle_sample_request(self: Arc<Self>, request: SampleRequest) -> Option<QueryHashes> {
        self.state.wait_for_task(request.position.task_uid, MAX_POSITION_WAIT).await;
        let version = self.load_version().filter(|_| request.release == RELEASE)?;
        if version.position != request.position {
            return None;
        }
        self.run_queries(version, request.seed).await
    }

    fn load_version(&self) -> Option<SampledVersion> {
        let sampler = self.sampler.lock().clone()?;
        sampler().filter(|_| self.state.get_serving_state().can_serve)
    }

    async fn run_queries(&self, version: SampledVersion, seed: u64) -> Option<QueryHashes> {
        let run = move |_: &dyn lockstep_types::IndexEngine| Ok((version.run_queries)(seed));
        self.context.call_engine(Priority::Background, run).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::SampleComparison::*;
    use super::*;

    #[test]
    fn replica_is_wrong_only_against_two_that_agree() {
        let create_sample = |hash: Option<u64>| vec![Some(9), hash];
        for (other_hashes, expected) in [
            (vec![], Consistent),
            (vec![None], Consistent),
            (vec![Some(2), Some(1)], Consistent),
            (vec![Some(2)], Disputed),
            (vec![Some(2), Some(3)], Disputed),
            (vec![Some(2), Some(2)], Outvoted),
        ] {
            let others = Vec::from_iter(other_hashes.into_iter().map(create_sample));
            assert_eq!(compare_samples(&create_sample(Some(1)), &others), expected, "{others:?}");
        }
    }
}
