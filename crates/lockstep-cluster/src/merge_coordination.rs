//! Divides the largest merges among replicas (journal/merge-coordination.md).
//!
//! Each merge orders the voters by a hash of its id. A replica asks those before it for their
//! progress, and one that does not answer or lacks the merge is not waited for.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_types::{Digest, IndexFile, MergeFiles, MergeProgress};
use serde::{Deserialize, Serialize};

use crate::consensus::Member;
use crate::replica::{MergeStrategy, ReplicaContext};
use crate::snapshot::{MAX_CHUNK_BYTES, ReadChunk};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Smaller merges take about a second, and every replica runs them at once.
const MIN_INPUT_BYTES: u64 = 128 << 20;

/// The replicas that build at the same time.
const BUILDER_COUNT: usize = 2;

#[derive(Serialize, Deserialize)]
struct GetMergeProgress {
    merge_id: Digest,
}

impl Request for GetMergeProgress {
    type Response = Option<MergeProgress>;
    const SERVICE: &'static str = "merge.progress";
    const LANE: Lane = Lane::Control;
}

pub(crate) struct MergeCoordinator {
    context: Arc<ReplicaContext>,
}

impl MergeCoordinator {
    pub fn new(context: Arc<ReplicaContext>) -> Arc<Self> {
        let coordinator = Arc::new(Self { context });
        coordinator.context.register_service(&coordinator, Self::handle_get_progress);
        coordinator
    }

    async fn handle_get_progress(
        self: Arc<Self>,
        request: GetMergeProgress,
    ) -> Option<MergeProgress> {
        self.context.engine.get_merge_progress(request.merge_id)
    }

    pub async fn run(self: Arc<Self>) {
        if self.context.config.merge_strategy == MergeStrategy::Independent {
            return;
        }
        loop {
            let merge_ids = self.context.engine.list_held_merges(MIN_INPUT_BYTES);
            // The other replicas need a moment to plan the same merges.
            tokio::time::sleep(POLL_INTERVAL).await;
            for merge_id in merge_ids {
                if self.prepare_merge(merge_id).await {
                    self.context.engine.release_merge(merge_id);
                }
            }
        }
    }

    fn list_predecessors(&self, merge_id: Digest) -> Vec<Member> {
        let view = self.context.consensus.get_view();
        let compute_rank =
            |name: &str| *blake3::keyed_hash(&merge_id.0, name.as_bytes()).as_bytes();
        let own_rank = view.is_voter(view.node_id).then(|| compute_rank(&self.context.name));
        let mut voters = Vec::from_iter(view.list_other_voters().map(|(_, member)| member.clone()));
        voters.retain(|member| own_rank.is_none_or(|rank| compute_rank(&member.name) < rank));
        voters.sort_by_key(|member| compute_rank(&member.name));
        voters
    }

    /// Returns whether the merge may run now.
    async fn prepare_merge(&self, merge_id: Digest) -> bool {
        let (members, request) = (self.list_predecessors(merge_id), GetMergeProgress { merge_id });
        let calls = members
            .iter()
            .map(|member| self.context.endpoint.call(&member.address, &request, POLL_INTERVAL));
        let responses = members.iter().zip(join_all(calls).await);
        let progress = Vec::from_iter(
            responses.filter_map(|(member, response)| Some((member, response.ok()??))),
        );
        let is_unfinished =
            |(_, progress): &&(_, MergeProgress)| !matches!(progress, MergeProgress::Ended(_));
        if self.context.config.merge_strategy == MergeStrategy::Staggered {
            return progress.iter().filter(is_unfinished).count() < BUILDER_COUNT;
        }
        match &progress[..] {
            [] | [_] => true,
            [
                (first, MergeProgress::Ended(files)),
                (second, MergeProgress::Ended(other_files)),
                ..,
            ] => {
                // A file that only one builder produced may be wrong, and is built here instead.
                let mut files = files.clone();
                files.retain(|kind, file| other_files.get(kind) == Some(file));
                self.context.engine.set_copied_merge_files(merge_id, files.clone());
                let downloads = files.values().zip([first, second].into_iter().cycle());
                let results =
                    join_all(downloads.map(|(&file, member)| self.download_file(file, member)))
                        .await;
                if let Some(error) = results.into_iter().find_map(Result::err) {
                    tracing::warn!(error, "cannot copy a merge; building it");
                    self.context.engine.set_copied_merge_files(merge_id, MergeFiles::new());
                }
                true
            }
            _ => false,
        }
    }

    async fn download_file(&self, file: IndexFile, source: &Member) -> Result<(), String> {
        for offset in (0..file.size_bytes).step_by(MAX_CHUNK_BYTES as usize) {
            let request = ReadChunk { file, offset, length: MAX_CHUNK_BYTES };
            let response =
                self.context.endpoint.call(&source.address, &request, CALL_TIMEOUT).await;
            let bytes = response.map_err(|error| error.to_string())??;
            let append = self.context.call_engine(Priority::Background, move |engine| {
                engine.append_to_download(file, offset, &bytes)
            });
            append.await.map_err(|error| error.to_string())?;
        }
        Ok(())
    }
}
