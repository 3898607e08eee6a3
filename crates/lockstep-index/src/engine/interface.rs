//! The engine as the cluster calls it.

use super::shard_batches::ComputedBatch;
use super::{Engine, MIN_PARALLEL_PAYLOAD_BYTES, get_payload_size};
use crate::update::{estimate_preparation_bytes, get_write_set_rules, read_write_set};
use crate::{catch_failures, shards};
use lockstep_types::{
    AppliedPosition, BatchDecision, BatchInput, BatchResult, BatchUid, Checkpoint, Digest,
    EngineError, IndexEngine, IndexFile, IndexOperation, Placement, PrefixStatus, ShardContext,
    ShardId, ShardReport, ShardSplit, UploadPrefix, Verdict, VerifiedPayload, WriteSet,
    WriteSetRules,
};
use std::collections::BTreeMap;
use std::sync::Arc;

impl IndexEngine for Engine {
    fn load_committed_state(&self) -> Result<Option<AppliedPosition>, EngineError> {
        self.replace_state(|checkpointer| {
            checkpointer.load_committed_state(&self.options.merge_policy)
        })
    }

    fn prepare_task(
        &self,
        operation: &IndexOperation,
        payload: &VerifiedPayload,
    ) -> Result<(), EngineError> {
        self.prepare_placed_task(operation, payload, None)
    }

    fn prepare_placed_task(
        &self,
        operation: &IndexOperation,
        payload: &VerifiedPayload,
        placement: Option<&Placement>,
    ) -> Result<(), EngineError> {
        let prepare = || self.components.preparer.prepare_task(operation, payload, placement);
        let result = self.run_on_newest_version(prepare);
        // The files of a preparation that filled the disk must not refuse the next write.
        result.inspect_err(|_| self.components.checkpointer.delete_unused_files())
    }

    fn prepare_prefix(&self, prefix: &UploadPrefix) -> Result<PrefixStatus, EngineError> {
        self.run_on_newest_version(|| self.components.preparer.prepare_prefix(prefix))
            .inspect_err(|_| self.discard_prefix(prefix.upload_id))
    }

    fn discard_prefix(&self, upload_id: u128) {
        self.components.preparer.cache.prefixes.discard_prefix(upload_id);
    }

    fn prepare_split(&self, split: &ShardSplit, shard: ShardId) -> Result<(), EngineError> {
        self.run_on_newest_version(|| {
            self.cache_split(split, shard);
            Ok(())
        })
    }

    fn estimate_task_bytes(&self, operation: &IndexOperation, payload: &VerifiedPayload) -> u64 {
        let version = self.components.publisher.get_version().unwrap_or_default();
        estimate_preparation_bytes(&version, operation, payload)
    }

    fn read_write_set(
        &self,
        operation: &IndexOperation,
        payload: &VerifiedPayload,
    ) -> Result<Option<WriteSet>, EngineError> {
        let read =
            || read_write_set(&*self.components.publisher.get_version()?, operation, payload);
        self.run_on_newest_version(|| match get_payload_size(payload) {
            ..MIN_PARALLEL_PAYLOAD_BYTES => Ok(read()),
            size_bytes => self.components.preparer.read_payload(size_bytes, read),
        })
    }

    fn get_write_set_rules(&self, operation: &IndexOperation) -> Option<WriteSetRules> {
        get_write_set_rules(&*self.components.publisher.get_version()?, operation)
    }

    fn has_primary_key(&self, index_uid: &str) -> bool {
        let version = self.components.publisher.get_version().unwrap_or_default();
        version.indexes.get(index_uid).is_some_and(|index| index.primary_key().is_some())
    }

    fn discard_preparation(&self, payload_hash: Digest) {
        self.components.preparer.cache.discard_payload(payload_hash);
    }

    fn stage_batch(&self, batch: &BatchInput) -> Result<BatchResult, EngineError> {
        self.run_batch(|| self.apply_tasks(batch))
    }

    fn compute_shard_batch(
        &self,
        batch: &BatchInput,
        context: &ShardContext,
    ) -> Result<ShardReport, EngineError> {
        self.run_batch(|| self.compute_report(batch, context))
    }

    fn combine_reports(
        &self,
        reports: &BTreeMap<ShardId, ShardReport>,
    ) -> Result<Verdict, EngineError> {
        catch_failures(|| shards::combine_reports(reports))
    }

    fn stage_decided_batch(
        &self,
        batch: &BatchInput,
        context: &ShardContext,
        decision: &BatchDecision,
    ) -> Result<BatchResult, EngineError> {
        self.run_batch(|| self.stage_decision(batch, context, decision))
    }

    fn revert_foreign_batches(
        &self,
        decisions: &[&BatchDecision],
        position: AppliedPosition,
        shard_digests: &BTreeMap<ShardId, Digest>,
    ) -> Result<bool, EngineError> {
        let Some(version) = self.get_version() else { return Ok(false) };
        let reverted = version.revert_decisions(decisions, position, shard_digests)?;
        Ok(reverted.map(|version| self.reset_version(version)).is_some())
    }

    fn set_finished_batch(&self, batch_uid: BatchUid) {
        self.components.publisher.set_finished_batch(batch_uid);
    }

    fn publish_batches(&self, last_uid: BatchUid) {
        self.components.publisher.publish_batches(last_uid);
    }

    fn create_checkpoint(&self) -> Result<Option<Arc<Checkpoint>>, EngineError> {
        self.run_on_newest_version(|| self.components.checkpointer.create_checkpoint())
    }

    fn commit_checkpoint(&self, checkpoint: &Arc<Checkpoint>) -> Result<(), EngineError> {
        catch_failures(|| self.components.checkpointer.commit_checkpoint(Some(checkpoint.clone())))
    }

    fn get_committed_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        self.components.checkpointer.get_committed()
    }

    fn set_fallback_checkpoint(
        &self,
        checkpoint: Option<Arc<Checkpoint>>,
    ) -> Result<(), EngineError> {
        catch_failures(|| self.components.checkpointer.set_fallback(checkpoint))
    }

    fn get_fallback_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        self.components.checkpointer.get_fallback()
    }

    fn read_file_range(
        &self,
        file: IndexFile,
        offset: u64,
        length: usize,
    ) -> Result<Vec<u8>, EngineError> {
        catch_failures(|| self.components.checkpointer.downloads.read_range(file, offset, length))
    }

    fn set_transfer_target(
        &self,
        checkpoint: &Checkpoint,
    ) -> Result<Vec<(IndexFile, u64)>, EngineError> {
        let checkpointer = &self.components.checkpointer;
        catch_failures(|| self.run_on_loading_pool(|| checkpointer.set_transfer_target(checkpoint)))
    }

    fn append_to_download(
        &self,
        file: IndexFile,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), EngineError> {
        catch_failures(|| self.components.checkpointer.downloads.append_bytes(file, offset, bytes))
    }

    fn install_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), EngineError> {
        self.replace_state(|checkpointer| {
            checkpointer.install_checkpoint(checkpoint, &self.options.merge_policy)
        })
    }

    fn withdraw_state(&self) -> Result<(), EngineError> {
        self.components.publisher.reset_version(None);
        self.components.preparer.cache.clear();
        *self.components.computed_batch.lock() = ComputedBatch::default();
        self.components.finished_batches.lock().clear();
        self.components.split_cache.clear();
        self.replace_state(|checkpointer| checkpointer.commit_checkpoint(None))
    }

    fn discard_copies(&self) -> Result<(), EngineError> {
        catch_failures(|| self.components.checkpointer.discard_copies())
    }

    fn verify_files(&self) -> Result<(), EngineError> {
        self.run_on_newest_version(|| self.scrub_version(false).map(drop))
    }

    fn scrub_state(&self) -> Result<Option<AppliedPosition>, EngineError> {
        self.run_on_newest_version(|| self.scrub_version(true))
    }

    fn wait_for_merge_backlog(&self) {
        self.components.merges.wait_for_backlog();
    }

    fn set_large_merges_deferred(&self, deferred: bool) {
        self.components.merges.set_large_merges_deferred(deferred);
    }
}
