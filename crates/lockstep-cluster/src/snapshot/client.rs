//! Downloads and installs an index snapshot (F2).
//!
//! Every member holds its checkpoint open for the receiver. One of these is the target, and each
//! file comes from any member whose checkpoint names it. Files are identified by content and
//! partial downloads persist, so a new target, a lost source or a restart repeats no bytes that
//! the new target shares with the old one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use lockstep_runtime::Priority;
use lockstep_types::{Checkpoint, EngineError, IndexFile, NodeId};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::catch_up::{Backlog, CatchUpTracker};
use super::chunks::{CALL_TIMEOUT, CONCURRENT_CHUNKS, ChunkReader};
use super::expendability::is_checkpoint_expendable;
use super::fallback::{delete_fallback, store_fallback, verify_checkpoint};
use super::server::{CloseSnapshot, HOLD_TIMEOUT, OpenSnapshot, ReadChunk, SnapshotOffer};
use crate::consensus::Member;
use crate::replica::{
    ApplierPhase, CatchUpStage, DigestCheck, ReplicaContext, ReplicaState, TransferProgress,
    count_batches,
};
use crate::scrub::Scrub;

const CONCURRENT_FILES: usize = 8;

#[derive(Debug, thiserror::Error)]
pub(crate) enum TransferError {
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error("no member offers an index snapshot with at least {0} batches")]
    NoSource(u64),
    #[error("the snapshot transfer lost its source: {0}")]
    Interrupted(String),
    #[error(
        "a snapshot of {0} bytes does not fit beside the index, which this node keeps until there is \
         a leader and a majority of its shard has a newer one; free some disk space"
    )]
    InsufficientSpace(u64),
    #[error("cannot copy a peer's list of API keys: {0}")]
    PeerKeys(std::io::Error),
}

/// What happens to the local state if a download fits only without it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SpacePolicy {
    /// Only if [`is_checkpoint_expendable`] holds.
    WithdrawState,
    KeepState,
}

struct Source {
    id: NodeId,
    member: Member,
    is_leader: bool,
    files: BTreeSet<IndexFile>,
    has_failed: AtomicBool,
}

struct Round<'a> {
    sources: &'a [Source],
    reader: Arc<ChunkReader>,
    started_at: Instant,
    downloaded_bytes: AtomicU64,
}

fn sum_file_bytes<'a>(files: impl IntoIterator<Item = &'a IndexFile>) -> u64 {
    files.into_iter().map(|file| file.size_bytes).sum()
}

pub(crate) struct SnapshotClient {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    transfer: Mutex<Option<TransferProgress>>,
    /// The files of the snapshot whose transfer is running or was interrupted.
    transfer_files: Mutex<BTreeSet<IndexFile>>,
    catch_up: Mutex<CatchUpTracker>,
}

impl SnapshotClient {
    pub fn new(context: Arc<ReplicaContext>, state: Arc<ReplicaState>) -> Arc<Self> {
        Arc::new(Self {
            context,
            state,
            transfer: Mutex::default(),
            transfer_files: Mutex::default(),
            catch_up: Mutex::default(),
        })
    }

    pub fn get_transfer_progress(&self) -> Option<TransferProgress> {
        self.transfer.lock().clone()
    }

    pub fn is_transferring(&self) -> bool {
        self.transfer.lock().is_some()
    }

    /// Whether this replica is copying a snapshot, or has not been fresh since it installed one.
    pub fn is_catching_up(&self) -> bool {
        self.is_transferring() || self.catch_up.lock().has_completed_round()
    }

    pub fn get_catch_up_stage(&self) -> CatchUpStage {
        self.catch_up.lock().get_stage(self.context.get_time())
    }

    /// Records the backlog, and returns whether replay is still shrinking it.
    pub fn observe_backlog(&self, backlog: Backlog) -> bool {
        self.catch_up.lock().observe_backlog(backlog, &self.context.config, self.context.get_time())
    }

    /// Replaces a converging replay with a copy if that is faster. After a failure the replay continues.
    pub async fn transfer_if_faster(&self, backlog: Backlog) {
        let (config, now) = (&self.context.config, self.context.get_time());
        let checkpoint = self.context.engine.get_committed_checkpoint();
        let size_bytes = checkpoint.map_or(0, |checkpoint| sum_file_bytes(&checkpoint.files));
        let progress = (count_batches(self.state.get_progress().staged_position), backlog);
        if self.catch_up.lock().is_copy_faster(progress, size_bytes, config, now) {
            tracing::info!(?backlog, "copying a newer checkpoint, which is faster than the replay");
            if let Err(error) = self.transfer_from_members(SpacePolicy::KeepState).await {
                tracing::info!(%error, "continuing the replay");
            }
            self.restart_replay();
        }
    }

    pub fn restart_replay(&self) {
        self.catch_up.lock().restart_replay();
    }

    pub fn finish_catch_up(&self) {
        self.catch_up.lock().finish_catch_up();
    }

    /// Runs one round: installs a checkpoint that is at or above the retention floor and newer than the
    /// last applied batch. After an error, the next call resumes.
    pub async fn transfer_snapshot(&self) -> Result<(), TransferError> {
        self.transfer_from_members(SpacePolicy::WithdrawState).await
    }

    /// Like `transfer_snapshot`, but never deletes the checkpoint to make room. If the next leader lacks
    /// the copied batches, only the checkpoints from before them can continue its log.
    pub async fn transfer_without_leader(&self) -> Result<(), TransferError> {
        self.transfer_from_members(SpacePolicy::KeepState).await
    }

    async fn transfer_from_members(&self, policy: SpacePolicy) -> Result<(), TransferError> {
        let retention_floor = self.context.get_own_retention_floor();
        let applied_batch_count = count_batches(self.state.get_progress().staged_position);
        let min_batch_count = retention_floor.max(applied_batch_count + 1);
        let open_request = OpenSnapshot {
            receiver_name: self.context.name.clone(),
            receiver_id: self.context.consensus.get_view().node_id,
            min_batch_count,
            can_rebuild_sections: true,
        };
        let offers = self.open_sources(&open_request).await;
        let (source, target) =
            self.select_target(&offers).ok_or(TransferError::NoSource(min_batch_count))?;
        let offered_positions = offers.iter().map(|(it, offer)| (it.id, offer.checkpoint.position));
        let may_withdraw = policy == SpacePolicy::WithdrawState
            && is_checkpoint_expendable(&self.context, &self.state, offered_positions);
        let policy = if may_withdraw { policy } else { SpacePolicy::KeepState };
        let sources: Vec<Source> = offers.into_iter().map(|(source, _)| source).collect();

        let renew_holds = async {
            loop {
                tokio::time::sleep(HOLD_TIMEOUT / 4).await;
                self.context.call_members(&open_request, CALL_TIMEOUT).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = self.download_and_install(&target, Some((&source, policy)), &sources) => result,
            result = renew_holds => result,
        };
        *self.transfer.lock() = None;
        // A hold keeps old files on the sources' disks, and the lack of space may last.
        if matches!(result, Ok(()) | Err(TransferError::InsufficientSpace(_))) {
            let request = CloseSnapshot { receiver_name: self.context.name.clone() };
            self.context.call_members(&request, self.context.config.lease_renewal_interval).await;
        }
        result
    }

    /// Replaces the damaged files of this replica's own `checkpoint` with any member's copies. It
    /// needs no offer, so it works while every member has some damaged file.
    pub async fn repair_checkpoint(
        &self,
        checkpoint: &Arc<Checkpoint>,
    ) -> Result<(), TransferError> {
        let peers = self.context.list_shard_peers().into_iter();
        let others = peers.filter(|(_, member)| member.name != self.context.name);
        let sources = Vec::from_iter(others.map(|(id, member)| Source {
            id,
            member,
            is_leader: false,
            files: checkpoint.files.iter().copied().collect(),
            has_failed: false.into(),
        }));
        let result = self.download_and_install(checkpoint, None, &sources).await;
        *self.transfer.lock() = None;
        result
    }

    /// Once one member has made an offer, the others get one more lease renewal interval.
    async fn open_sources(&self, request: &OpenSnapshot) -> Vec<(Source, SnapshotOffer)> {
        let view = self.context.consensus.get_view();
        let mut calls = stream::FuturesUnordered::new();
        for (id, member) in &view.members {
            let is_leader = view.leader_id == Some(*id);
            calls.push(async move {
                let offer = self
                    .context
                    .endpoint
                    .call(&member.address, request, CALL_TIMEOUT)
                    .await
                    .ok()??;
                let files = offer.checkpoint.files.iter().copied().collect();
                let (id, member, has_failed) = (*id, member.clone(), false.into());
                Some((Source { id, member, is_leader, files, has_failed }, offer))
            });
        }
        let started_at = Instant::now();
        let mut deadline = started_at + CALL_TIMEOUT;
        let mut sources = Vec::new();
        while let Ok(Some(source)) = tokio::time::timeout_at(deadline, calls.next()).await {
            if source.is_some() {
                deadline = Instant::now()
                    + started_at.elapsed()
                    + self.context.config.lease_renewal_interval;
            }
            sources.extend(source);
        }
        sources
    }

    /// Prefers the offer that shares the most with the interrupted round, then the newest.
    fn select_target(
        &self,
        offers: &[(Source, SnapshotOffer)],
    ) -> Option<(Member, Arc<Checkpoint>)> {
        let mut transfer_files = self.transfer_files.lock();
        let (source, offer) = offers.iter().max_by_key(|(source, offer)| {
            let shared_bytes = sum_file_bytes(source.files.intersection(&transfer_files));
            let SnapshotOffer { is_resumed, checkpoint } = offer;
            (
                shared_bytes,
                is_resumed,
                !source.is_leader,
                checkpoint.position.batch_uid,
                &source.member.name,
            )
        })?;
        *transfer_files = source.files.clone();
        Some((source.member.clone(), offer.checkpoint.clone()))
    }

    /// `origin` has the member that has offered `target`. It is `None` for a local checkpoint, for
    /// which nothing is deleted, because no member is known to hold its files.
    async fn download_and_install(
        &self,
        target: &Arc<Checkpoint>,
        origin: Option<(&Member, SpacePolicy)>,
        sources: &[Source],
    ) -> Result<(), TransferError> {
        let checkpoint = target.clone();
        let mut missing_files = self
            .context
            .call_engine(Priority::Foreground, move |engine| {
                engine.set_transfer_target(&checkpoint)
            })
            .await?;
        // Large files change least often, so they are the most useful if the round is interrupted.
        missing_files.sort_by_key(|(file, _)| std::cmp::Reverse((file.size_bytes, file.hash)));
        let missing_bytes: u64 =
            missing_files.iter().map(|(file, stored)| file.size_bytes - stored).sum();
        let total_bytes = sum_file_bytes(&target.files);
        tracing::info!(
            batch_uid = target.position.batch_uid,
            total_bytes,
            missing_bytes,
            "copying an index snapshot"
        );
        self.state.set_phase(ApplierPhase::Transferring);
        let completed_bytes = total_bytes - missing_bytes;
        *self.transfer.lock() =
            Some(TransferProgress { total_bytes, completed_bytes, ..Default::default() });
        if let Some((_, policy)) = origin {
            self.free_space_for_download(target, missing_bytes, policy).await?;
        }

        let round = &Round {
            sources,
            reader: ChunkReader::new(self.context.clone()),
            started_at: Instant::now(),
            downloaded_bytes: 0.into(),
        };
        stream::iter(missing_files.into_iter().enumerate())
            .map(|(index, (file, stored_bytes))| {
                self.download_file(round, index, file, stored_bytes)
            })
            .buffer_unordered(CONCURRENT_FILES)
            .try_collect::<()>()
            .await?;

        if let Some((origin, _)) = origin
            && verify_checkpoint(&self.context, target) == DigestCheck::Unfinished
        {
            let keys = self.context.peer_keys.fetch_list(&self.context, &origin.address);
            keys.await.map_err(TransferError::PeerKeys)?;
        }
        let _guard = self.state.lock_checkpoint().await;
        store_fallback(&self.context, &self.state, target).await?;
        self.state.prepare_installation();
        let checkpoint = target.clone();
        self.context
            .call_engine(Priority::Foreground, move |engine| engine.install_checkpoint(&checkpoint))
            .await?;
        self.state.begin_session(Some(target.position));
        tracing::info!(elapsed = ?round.started_at.elapsed(), "installed the index snapshot");
        self.state.set_phase(ApplierPhase::Applying);
        self.state.update_counters(|counters| counters.installed_snapshot_count += 1);
        self.transfer_files.lock().clear();
        self.catch_up.lock().complete_round(
            missing_bytes,
            &self.context.config,
            self.context.get_time(),
        );
        Ok(())
    }

    /// Withdraws the local state if the download fits only without it.
    async fn free_space_for_download(
        &self,
        target: &Checkpoint,
        missing_bytes: u64,
        policy: SpacePolicy,
    ) -> Result<(), TransferError> {
        let Some(space) = self.context.measure_disk_space().await else { return Ok(()) };
        let free_bytes = space.available_bytes;
        let target_files: BTreeSet<_> = target.files.iter().collect();
        let obsolete_bytes = self.context.engine.get_committed_checkpoint().map(|checkpoint| {
            let fallback = self.context.engine.get_fallback_checkpoint();
            let files = fallback.iter().chain([&checkpoint]).flat_map(|local| &local.files);
            sum_file_bytes(BTreeSet::from_iter(files).difference(&target_files).copied())
        });
        // Payloads keep arriving during the download.
        let is_short = free_bytes < missing_bytes + missing_bytes / 4;
        if is_short && policy == SpacePolicy::KeepState {
            return Err(TransferError::InsufficientSpace(missing_bytes));
        }
        if is_short
            && obsolete_bytes != Some(0)
            && obsolete_bytes.is_none_or(|bytes| free_bytes + bytes >= missing_bytes)
        {
            tracing::warn!(free_bytes, missing_bytes, "deleting the old index files to make room");
            delete_fallback(&self.context).await?;
            self.state.withdraw_state().await?;
        }
        Ok(())
    }

    /// Spreads files over the followers by `file_index`, and uses the leader last. A source that
    /// has failed on another file comes after that, because its copy of this one may be the only one.
    async fn download_file(
        &self,
        round: &Round<'_>,
        file_index: usize,
        file: IndexFile,
        mut offset: u64,
    ) -> Result<(), TransferError> {
        let mut cause = format!("no remaining source has the file {}", file.hash);
        let mut holders =
            Vec::from_iter(round.sources.iter().filter(|it| it.files.contains(&file)));
        loop {
            let mut candidates = holders.clone();
            candidates.retain(|source| !source.has_failed.load(Relaxed));
            if candidates.is_empty() {
                candidates.clone_from(&holders);
            }
            if candidates.len() > 1 {
                candidates.retain(|source| !source.is_leader);
            }
            let Some(index) = file_index.checked_rem(candidates.len()) else {
                return Err(TransferError::Interrupted(cause));
            };
            let Source { member, has_failed, .. } = candidates[index];
            holders.retain(|source| !std::ptr::eq(*source, candidates[index]));
            match self.download_from_member(round, member, file, &mut offset).await {
                Err(TransferError::Interrupted(error)) => cause = error,
                Err(TransferError::Engine(EngineError::Corrupt(error))) => {
                    // The source's copy may be corrupt. Its scrub continues after this timeout.
                    self.context
                        .endpoint
                        .call(&member.address, &Scrub, self.context.config.lease_renewal_interval)
                        .await
                        .ok();
                    (offset, cause) = (0, error);
                }
                result => return result,
            }
            if !has_failed.swap(true, Relaxed) {
                tracing::warn!(source = member.name, cause, "a snapshot source failed");
            }
        }
    }

    /// Requests run as tasks, so that they proceed while an earlier chunk is written.
    async fn download_from_member(
        &self,
        round: &Round<'_>,
        member: &Member,
        file: IndexFile,
        stored_bytes: &mut u64,
    ) -> Result<(), TransferError> {
        let mut next_offset = Some(*stored_bytes);
        let requests = std::iter::from_fn(|| {
            let offset = next_offset?;
            let length = round.reader.get_chunk_length(offset).min(file.size_bytes - offset);
            next_offset = Some(offset + length).filter(|end| *end < file.size_bytes);
            let request = ReadChunk { file, offset, length };
            let read = round.reader.clone().read_chunk(member.address.clone(), request);
            Some(AbortOnDropHandle::new(tokio::spawn(read)))
        });
        let mut chunks = stream::iter(requests).buffered(CONCURRENT_CHUNKS);
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| error.to_string()).flatten();
            let bytes = chunk.map_err(TransferError::Interrupted)?;
            let (offset, length) = (*stored_bytes, bytes.len() as u64);
            self.context
                .call_engine(Priority::Foreground, move |engine| {
                    engine.append_to_download(file, offset, &bytes)
                })
                .await?;
            *stored_bytes += length;
            self.record_chunk(round, member, length);
        }
        Ok(())
    }

    fn record_chunk(&self, round: &Round, member: &Member, length: u64) {
        let downloaded_bytes = round.downloaded_bytes.fetch_add(length, Relaxed) + length;
        self.state.record_durable_progress();
        self.state.update_counters(|counters| counters.downloaded_snapshot_bytes += length);
        let Some(transfer) = &mut *self.transfer.lock() else { return };
        if let Err(index) = transfer.sources.binary_search(&member.name) {
            transfer.sources.insert(index, member.name.clone());
        }
        transfer.completed_bytes += length;
        let elapsed_ms = round.started_at.elapsed().as_millis().max(1) as u64;
        transfer.bytes_per_second = downloaded_bytes * 1000 / elapsed_ms;
        let remaining_bytes = transfer.total_bytes.saturating_sub(transfer.completed_bytes);
        transfer.remaining_seconds = remaining_bytes.checked_div(transfer.bytes_per_second);
    }
}
