//! The index engine and its read-only views.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use croaring::Bitmap;
use lockstep_types::*;

use crate::Settings;
use crate::columns::{ColumnOverlay, Columns};
use crate::text::TextReader;

#[derive(Clone, Debug, Default)]
pub struct EngineOptions {
    /// Threads that index large payloads. 0 means one for each core.
    pub indexing_thread_count: usize,
}

pub struct Engine;

impl Engine {
    /// No version is published until `load_committed_state`.
    pub fn open(directory: &Path, options: EngineOptions) -> Result<Self, EngineError> {
        todo!()
    }
    /// The published version, or `None` if there is no complete one. Lock-free.
    pub fn get_version(&self) -> Option<Arc<Version>> {
        todo!()
    }
}

/// The state of all indexes after one batch.
pub struct Version {
    /// `None` before the first batch.
    pub position: Option<AppliedPosition>,
    pub indexes: BTreeMap<String, Arc<IndexView>>,
}

impl Version {
    /// Fails with `index_not_found`.
    pub fn get_index(&self, uid: &str) -> Result<&Arc<IndexView>, ApiError> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DocumentAddress {
    pub segment_index: usize,
    pub ordinal: u32,
}

pub struct IndexStats {
    pub document_count: u64,
    /// Size of the live documents as JSON.
    pub document_bytes: u64,
    /// Size of the segments.
    pub index_bytes: u64,
    pub segment_count: usize,
}

pub struct IndexView;

impl IndexView {
    pub fn synonyms(&self) -> &crate::text::SynonymMap {
        todo!()
    }
    pub fn tokenizer(&self) -> &crate::text::Tokenizer {
        todo!()
    }
    pub fn settings(&self) -> &Settings {
        todo!()
    }
    pub fn primary_key(&self) -> Option<&str> {
        todo!()
    }
    pub fn created_at(&self) -> TimestampMicros {
        todo!()
    }
    pub fn updated_at(&self) -> TimestampMicros {
        todo!()
    }
    pub fn document_count(&self) -> u64 {
        todo!()
    }
    pub fn get_stats(&self) -> IndexStats {
        todo!()
    }
    /// The number of documents that have each top-level field.
    pub fn field_distribution(&self) -> &BTreeMap<String, u64> {
        todo!()
    }
    pub fn segments(&self) -> &[SegmentView] {
        todo!()
    }
    pub fn find_document(&self, id: &str) -> Option<DocumentAddress> {
        todo!()
    }
}

#[derive(Clone)]
pub struct SegmentView;

impl SegmentView {
    /// The exclusive upper bound of ordinals, deleted documents included.
    pub fn document_count(&self) -> u32 {
        todo!()
    }
    pub fn live(&self) -> &Bitmap {
        todo!()
    }
    pub fn live_count(&self) -> u32 {
        todo!()
    }
    pub fn text(&self) -> &TextReader {
        todo!()
    }
    pub fn columns(&self) -> &Columns {
        todo!()
    }
    pub fn overlay(&self) -> &ColumnOverlay {
        todo!()
    }
    pub fn get_sequence(&self, ordinal: u32) -> u64 {
        todo!()
    }
    /// Returns the canonical JSON of a document, overlay applied. Overwrites `buffer`.
    #[allow(clippy::ptr_arg)]
    pub fn read_document<'a>(&self, ordinal: u32, buffer: &'a mut Vec<u8>) -> &'a str {
        todo!()
    }
}

impl IndexEngine for Engine {
    fn load_committed_state(&self) -> Result<Option<AppliedPosition>, EngineError> {
        todo!()
    }
    fn prepare_task(
        &self,
        operation: &IndexOperation,
        payload: &VerifiedPayload,
    ) -> Result<(), EngineError> {
        todo!()
    }
    fn discard_preparation(&self, payload_hash: Digest) {
        todo!()
    }
    fn apply_batch(&self, batch: &BatchInput) -> Result<BatchResult, EngineError> {
        todo!()
    }
    fn create_checkpoint(&self) -> Result<Option<Arc<Checkpoint>>, EngineError> {
        todo!()
    }
    fn commit_checkpoint(&self, checkpoint: &Arc<Checkpoint>) -> Result<(), EngineError> {
        todo!()
    }
    fn get_committed_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        todo!()
    }
    fn read_file_range(
        &self,
        file: IndexFile,
        offset: u64,
        length: usize,
    ) -> Result<Vec<u8>, EngineError> {
        todo!()
    }
    fn set_transfer_target(
        &self,
        checkpoint: &Checkpoint,
    ) -> Result<Vec<(IndexFile, u64)>, EngineError> {
        todo!()
    }
    fn append_to_download(
        &self,
        file: IndexFile,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), EngineError> {
        todo!()
    }
    fn install_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), EngineError> {
        todo!()
    }
    fn withdraw_state(&self) -> Result<(), EngineError> {
        todo!()
    }
    fn scrub_state(&self) -> Result<Option<AppliedPosition>, EngineError> {
        todo!()
    }
    fn set_large_merges_deferred(&self, deferred: bool) {
        todo!()
    }
}
