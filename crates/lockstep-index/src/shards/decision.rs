//! The effects of a decided batch that other shards have computed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use lockstep_types::{AppliedPosition, BatchDecision, Digest, IndexOperation, ShardId, TaskInput};

use super::compute::ShardBatch;
use super::encoding::decode;
use super::report::MetadataChanges;
use crate::Version;
use crate::changes::ChangeLog;
use crate::totals::StoredTotals;
use crate::version::GlobalFacts;

fn decode_changes(decision: &BatchDecision) -> io::Result<MetadataChanges> {
    match &decision.metadata_changes[..] {
        [] => Ok(MetadataChanges::new()),
        bytes => decode(bytes),
    }
}

impl Version {
    /// See `IndexEngine::revert_foreign_batches`. The change log restarts, and `updatedAt` stays.
    pub(crate) fn revert_decisions(
        &self,
        decisions: &[&BatchDecision],
        position: AppliedPosition,
        shard_digests: &BTreeMap<ShardId, Digest>,
    ) -> io::Result<Option<Self>> {
        let changes = ChangeLog::begin_after(position);
        let mut version = Self { position: Some(position), changes, ..self.clone() };
        let Some(shards) = &mut version.shards else { return Ok(None) };
        Arc::make_mut(shards).digests.extend(shard_digests);
        for decision in decisions.iter().rev() {
            for (uid, change) in decode_changes(decision)? {
                version.indexes.update_index(&uid, |index| {
                    let mut totals = StoredTotals::from(index.get_global_totals());
                    totals.apply_change(&change.totals.negate());
                    index.set_global_state(totals, GlobalFacts::default());
                });
            }
        }
        Ok((version.compute_digest() == position.digest).then_some(version))
    }
}

impl ShardBatch<'_> {
    /// Completes `version`, which has the effects of the local tasks, and returns its position.
    pub fn apply_decision(
        &self,
        version: &mut Version,
        decision: &BatchDecision,
    ) -> io::Result<AppliedPosition> {
        let Self { base, batch, .. } = *self;
        for (task, outcome) in batch.tasks.iter().zip(&decision.result.outcomes) {
            if !self.is_local_task(task) {
                self.apply_foreign_task(version, task, outcome.error.is_none())?;
            }
        }
        let mut changes = decode_changes(decision)?;
        let operations = batch.tasks.iter().filter_map(|task| task.operation.as_ref());
        let uids = operations.filter(|it| !it.changes_index_list()).filter_map(|it| it.index_uid());
        for uid in BTreeSet::from_iter(uids) {
            let change = changes.remove(uid).unwrap_or_default();
            if version.indexes.get(uid).is_none_or(|index| index.is_whole()) {
                continue;
            }
            let old = base.indexes.get(uid).map(|index| index.get_global_totals());
            let mut totals = old.map(StoredTotals::from).unwrap_or_default();
            totals.apply_change(&change.totals);
            version.indexes.update_index(uid, |index| {
                index.set_global_state(totals, GlobalFacts::default());
                if change.primary_key.is_some() {
                    index.metadata.primary_key = change.primary_key;
                }
            });
        }
        let shards = version.shards.as_mut().expect("`begin_batch` has checked the shard");
        Arc::make_mut(shards).digests.extend(&decision.shard_digests);
        let position = AppliedPosition {
            batch_uid: batch.uid,
            task_uid: batch.tasks[batch.tasks.len() - 1].uid,
            digest: version.compute_digest(),
        };
        version.position = Some(position);
        Ok(position)
    }

    fn apply_foreign_task(
        &self,
        version: &mut Version,
        task: &TaskInput,
        has_succeeded: bool,
    ) -> io::Result<()> {
        self.create_missing_index(version, task);
        match task.operation.as_ref().filter(|_| has_succeeded) {
            // If it fails here, the digest differs from the logged one.
            Some(IndexOperation::UpdateSettings { .. }) => {
                self.create_applier(version, task, None).apply_task()?;
            }
            Some(operation) => {
                let uid = operation.index_uid().expect("a swap is a local task");
                version.indexes.update_index(uid, |it| it.metadata.updated_at = task.enqueued_at);
            }
            None => {}
        }
        Ok(())
    }
}
