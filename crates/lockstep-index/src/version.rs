//! Immutable views of the index state. A task copies the views that it changes and shares the rest.

mod metadata_copy;
mod sharding;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lockstep_types::{
    ApiError, AppliedPosition, Digest, ErrorCode, ShardId, TaskUid, TimestampMicros,
};
use serde::{Deserialize, Serialize};

pub use self::metadata_copy::MetadataCopy;
use self::sharding::IndexSharding;
pub(crate) use self::sharding::{GlobalFacts, Partition, ShardState, combine_digests};
pub use self::table::IndexTable;
pub(crate) use self::table::hash_metadata;
use crate::analysis::{SynonymMap, Tokenizer};
use crate::changes::{ChangeLog, ChangedIds};
use crate::migration::TaskRules;
use crate::schema::Schema;
use crate::segment::{FloorTable, GroupId, IndexDictionary, SegmentBuilder, hash_document_id};
use crate::storage::FileStore;
use crate::totals::Totals;
use crate::versioning::VersionState;
use crate::{SegmentView, Settings, extract_document_id};

/// The state of all indexes after one batch.
#[derive(Clone, Default)]
pub struct Version {
    /// `None` before the first batch.
    pub position: Option<AppliedPosition>,
    pub indexes: IndexTable,
    pub changes: ChangeLog,
    /// The uids that have named an index with `priceListIndex`, and later one without it or none.
    pub(crate) former_catalog_uids: Arc<BTreeSet<String>>,
    /// `None` in an unsharded cluster.
    pub(crate) shards: Option<Arc<ShardState>>,
    /// That of the last batch, or of the one being applied.
    pub(crate) engine_version: u32,
    /// `FileStore::page_errors` from before its first ancestor was loaded. Once that count rises,
    /// this version and every result of it may derive from zeros.
    pub(crate) page_error_count: u64,
}

impl Version {
    pub(crate) fn create_empty_shard(shard: ShardId, shard_count: u32) -> Self {
        let digest = IndexTable::default().compute_digest();
        let digests = (0..shard_count).map(|shard| (shard, digest)).collect();
        Self { shards: Some(Arc::new(ShardState { shard, digests })), ..Self::default() }
    }

    /// The shard whose documents this version has, or `None` in an unsharded cluster.
    pub fn get_shard(&self) -> Option<ShardId> {
        self.shards.as_ref().map(|shards| shards.shard)
    }

    /// Lists all shards of a sharded cluster.
    pub fn list_shards(&self) -> BTreeSet<ShardId> {
        self.list_shard_digests().into_keys().collect()
    }

    /// The digest of each shard. That of this one is computed from its indexes.
    pub(crate) fn list_shard_digests(&self) -> BTreeMap<ShardId, Digest> {
        let Some(shards) = &self.shards else { return BTreeMap::new() };
        let mut digests = shards.digests.clone();
        digests.insert(shards.shard, self.indexes.compute_digest());
        digests
    }

    /// Fails with `index_not_found`.
    pub fn get_index(&self, uid: &str) -> Result<&Arc<IndexView>, ApiError> {
        let create_error =
            || ApiError::new(ErrorCode::IndexNotFound, format!("Index `{uid}` not found."));
        self.indexes.get(uid).ok_or_else(create_error)
    }

    /// Whether a merge is planned and not yet installed.
    pub fn has_pending_merges(&self) -> bool {
        self.indexes.iterate_merging().next().is_some()
    }

    /// The cluster version of the last batch, which every member supports.
    pub fn get_engine_version(&self) -> u32 {
        self.engine_version
    }

    /// The rules under which a task is prepared.
    pub(crate) fn predict_task_rules(&self) -> TaskRules {
        TaskRules::predict_next(self.position.map(|_| self.engine_version))
    }

    /// The state digest, which replicas compare after every batch.
    pub(crate) fn compute_digest(&self) -> Digest {
        match self.shards {
            Some(_) => combine_digests(self.indexes.get_metadata_sum(), &self.list_shard_digests()),
            None => self.indexes.compute_digest(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DocumentAddress {
    pub segment_index: usize,
    pub ordinal: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexStats {
    /// Like `document_bytes`, it covers all shards.
    pub document_count: u64,
    /// Size of the live documents as JSON.
    pub document_bytes: u64,
    /// Size of the local segments. Like `segment_count`, it depends on the progress of local merges.
    pub index_bytes: u64,
    pub segment_count: usize,
}

/// The part of an index that the manifest stores as it is.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct IndexMetadata {
    pub primary_key: Option<String>,
    pub created_at: TimestampMicros,
    pub updated_at: TimestampMicros,
    /// The task that created or last reindexed the index. Background work stays valid, also across
    /// renames and swaps, for as long as an index has the same value.
    pub epoch: TaskUid,
    /// The document at position `n` of the next payload gets this sequence plus `n`.
    pub next_sequence: u64,
    pub totals: Totals,
    pub versions: VersionState,
    /// The live documents that each group had when its last merge was planned, or when it began.
    pub group_sizes: BTreeMap<GroupId, u64>,
    /// `None` in an unsharded cluster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sharding: Option<Arc<IndexSharding>>,
}

/// A planned merge of the segments of one group.
#[derive(Clone)]
pub(crate) struct PendingMerge {
    /// For a large merge, the segments as they were when it was planned. A small merge reads
    /// their latest state instead, and its result stays useful if its group grows meanwhile.
    pub pinned_inputs: Option<Vec<SegmentView>>,
    /// The dictionary of the index when the merge was planned.
    pub dictionary: IndexDictionary,
    /// Whether each input only has its patches folded in, and keeps its ordinals and its text.
    pub is_fold: bool,
    /// How many large merges in a row this replica did not finish before a later plan replaced them.
    pub superseded_count: u32,
}

impl PendingMerge {
    pub fn is_large(&self) -> bool {
        self.pinned_inputs.is_some()
    }
}

impl<'a> SegmentBuilder<'a> {
    pub fn new(files: &'a FileStore, index: &'a IndexView) -> Self {
        Self {
            files,
            schema: &index.schema,
            primary_key: index.primary_key().unwrap_or_default(),
            dictionary: &index.dictionary,
            is_cancelled: &|| false,
        }
    }
}

/// One index in one version.
#[derive(Clone)]
pub struct IndexView {
    pub(crate) metadata: IndexMetadata,
    pub(crate) schema: Arc<Schema>,
    pub(crate) segments: Vec<SegmentView>,
    pub(crate) floors: FloorTable,
    pub(crate) dictionary: IndexDictionary,
    pub(crate) pending_merges: BTreeMap<GroupId, Arc<PendingMerge>>,
    /// The folds that were planned while a full merge of their group was pending. Each runs on the
    /// output of that merge, as it does on a replica that had finished it.
    pub(crate) queued_folds: BTreeMap<GroupId, Arc<PendingMerge>>,
    /// The ids that the current task has changed, until the change log takes them.
    pub(crate) changed_ids: Option<Box<ChangedIds>>,
    /// Present in the view of a search with price lists, also on a node without segments.
    pub(crate) priced_attribute: Option<Arc<str>>,
}

impl IndexView {
    pub(crate) fn create_empty(
        epoch: TaskUid,
        created_at: TimestampMicros,
        engine_version: u32,
    ) -> Self {
        Self::from_metadata(
            IndexMetadata { created_at, updated_at: created_at, epoch, ..Default::default() },
            Schema::new(Settings::default(), TaskRules { engine_version }.get_index_label()),
        )
    }

    /// Returns a view without documents.
    pub(crate) fn from_metadata(metadata: IndexMetadata, schema: Arc<Schema>) -> Self {
        Self {
            metadata,
            schema,
            segments: Vec::new(),
            floors: FloorTable::default(),
            dictionary: IndexDictionary::default(),
            pending_merges: BTreeMap::new(),
            queued_folds: BTreeMap::new(),
            changed_ids: None,
            priced_attribute: None,
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.schema.settings
    }

    /// If versions have outlasted the removal of `versionAttribute`, returns a view that has the
    /// setting again. It serves only to export them: no segment is rebuilt.
    pub fn create_suspended_versions_view(&self) -> Option<Self> {
        let attribute = self.metadata.versions.get_suspended_attribute()?;
        let mut settings = self.settings().clone();
        settings.version_attribute = Some(attribute.to_owned());
        Some(Self { schema: self.schema.with_settings(settings), ..self.clone() })
    }

    /// Iterates over the dotted paths of the ranges of `elementAttributes`.
    pub fn iterate_range_paths(&self) -> impl Iterator<Item = &str> {
        self.schema.range_paths.iter().map(String::as_str)
    }

    pub fn tokenizer(&self) -> &Tokenizer {
        &self.schema.tokenizer
    }

    pub fn synonyms(&self) -> &SynonymMap {
        &self.schema.synonyms
    }

    /// The role in ranking of each field of `segment`'s text.
    pub fn get_text_roles(&self, segment: &SegmentView) -> Arc<[crate::analysis::AttributeRole]> {
        segment.text().get_roles(self.settings(), self.schema.hash)
    }

    pub fn primary_key(&self) -> Option<&str> {
        self.metadata.primary_key.as_deref()
    }

    pub fn created_at(&self) -> TimestampMicros {
        self.metadata.created_at
    }

    pub fn updated_at(&self) -> TimestampMicros {
        self.metadata.updated_at
    }

    /// The documents of this view. [`Self::get_global_totals`] counts those of all shards.
    pub fn document_count(&self) -> u64 {
        self.segments.iter().map(|segment| u64::from(segment.live_count())).sum()
    }

    pub fn get_stats(&self) -> IndexStats {
        let totals = self.get_global_totals();
        IndexStats {
            document_count: totals.document_count,
            document_bytes: totals.document_bytes,
            index_bytes: self.segments.iter().map(SegmentView::get_size_bytes).sum(),
            segment_count: self.segments.len(),
        }
    }

    /// The number of documents, on all shards, that have each top-level field.
    pub fn field_distribution(&self) -> &BTreeMap<String, u64> {
        match self.is_whole() {
            true => &self.metadata.totals.field_counts,
            false => self.get_global_totals().field_counts,
        }
    }

    /// The segments, roughly oldest first. None is empty. Their sequences may interleave.
    pub fn segments(&self) -> &[SegmentView] {
        &self.segments
    }

    pub fn find_document(&self, id: &str) -> Option<DocumentAddress> {
        self.load_document(&crate::escape_document_id(id), &mut String::new())
    }

    /// Finds a live document that probably has each of `id_hashes`, and starts to load it. `None`
    /// proves that no document has the id. Ids tend to cluster, so the segment `first_index` is
    /// searched first.
    pub(crate) fn find_candidates(
        &self,
        id_hashes: &[u64],
        first_index: usize,
    ) -> Vec<Option<DocumentAddress>> {
        let mut addresses = vec![None; id_hashes.len()];
        let mut missing = Vec::from_iter(addresses.iter_mut().zip(id_hashes));
        for segment_index in (first_index..self.segments.len()).chain(0..first_index) {
            let segment = &self.segments[segment_index];
            segment.documents.reader.prefetch_candidates(missing.iter().map(|(_, hash)| **hash));
            missing.retain_mut(|(address, hash)| {
                let ordinal = segment.find_candidates(**hash).next();
                **address = ordinal.map(|ordinal| DocumentAddress { segment_index, ordinal });
                ordinal.is_none()
            });
        }
        let found = addresses.iter().flatten();
        SegmentView::prefetch_documents(
            found.map(|address| (&self.segments[address.segment_index], address.ordinal)),
        );
        addresses
    }

    /// Like `load_document`, given the result of `find_candidates` for `id`.
    pub(crate) fn confirm_candidate(
        &self,
        id: &str,
        candidate: DocumentAddress,
        document: &mut String,
    ) -> Option<DocumentAddress> {
        let segment = &self.segments[candidate.segment_index];
        if self.load_if_matching(id, segment, candidate.ordinal, document) {
            return Some(candidate);
        }
        self.load_document(id, document)
    }

    /// Loads a document and returns whether it has `id`.
    fn load_if_matching(
        &self,
        id: &str,
        segment: &SegmentView,
        ordinal: u32,
        document: &mut String,
    ) -> bool {
        segment.load_document(ordinal, document);
        extract_document_id(document, self.primary_key().unwrap_or_default())
            .is_ok_and(|stored_id| stored_id == id)
    }

    /// Finds a live document. If there is one, `document` receives its JSON.
    pub(crate) fn load_document(&self, id: &str, document: &mut String) -> Option<DocumentAddress> {
        let hash = hash_document_id(id);
        self.segments.iter().enumerate().find_map(|(segment_index, segment)| {
            let ordinal = segment
                .find_candidates(hash)
                .find(|&ordinal| self.load_if_matching(id, segment, ordinal, document))?;
            Some(DocumentAddress { segment_index, ordinal })
        })
    }

    pub(crate) fn get_group_segments(&self, group: GroupId) -> Vec<SegmentView> {
        self.segments.iter().filter(|segment| segment.metadata.group == group).cloned().collect()
    }

    /// Finds the state of `segment`, which is taken from another version, in this one.
    pub(crate) fn find_segment(&self, segment: &SegmentView) -> Option<&SegmentView> {
        self.segments.iter().find(|candidate| candidate.is_same_segment(segment))
    }
}
