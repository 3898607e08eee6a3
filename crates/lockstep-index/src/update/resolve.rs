//! Looks up the documents of a change, and collects what the change does to each.

use std::io;

use croaring::Bitmap;
use lockstep_types::{ApiError, ErrorCode};

use super::change::{DocumentChange, Rows};
use super::price_rows::check_written_row;
use super::resolution::{NewDocument, Resolution, Target};
use crate::detached_filter::build_filter_segment;
use crate::filter::{Filter, parse_deletion_filter};
use crate::migration::TaskRules;
use crate::parallel::{map_in_parallel, yield_core};
use crate::payload::RecordConverter;
use crate::segment::{ReadBuffers, hash_document_id};
use crate::storage::FileStore;
use crate::versioning::{
    Decision, PastState, PendingState, StoredDocument, TaskFilters, TaskTime, WriteResult,
    WriteRules, WriteVersion,
};
use crate::{DocumentAddress, IndexView, extract_document_id};

/// Documents whose lookups overlap their cache misses.
const PREFETCH_BATCH_LENGTH: usize = 32;

/// One thread resolves at most this many documents at a time, and about this much stored JSON.
const MAX_CHUNK_LENGTH: u64 = 2048;
const CHUNK_BYTES: u64 = 4 << 20;

pub(super) enum ResolveError {
    /// The first document that fails the task, with its row if it has one.
    Rejected(Option<u32>, ApiError),
    Local(io::Error),
}

/// Selects among the errors of a selection, independently of the layout of the segments.
fn select_error(left: Option<ApiError>, right: Option<ApiError>) -> Option<ApiError> {
    left.into_iter().chain(right).min_by(|left, right| left.message.cmp(&right.message))
}

#[derive(Clone, Copy)]
pub(super) struct Resolver<'a> {
    pub files: &'a FileStore,
    pub index: &'a IndexView,
    pub change: &'a DocumentChange,
    rules: WriteRules<'a>,
}

impl<'a> Resolver<'a> {
    /// `change.begin_change` must have run on `index`.
    pub fn new(
        files: &'a FileStore,
        index: &'a IndexView,
        (change, filters): (&'a DocumentChange, &'a TaskFilters),
        task_time: TaskTime,
    ) -> Self {
        Self { files, index, change, rules: filters.create_rules(index, change.rules, task_time) }
    }

    /// Resolves `rows`, and deletes the documents of `selection` that none of them names.
    pub fn resolve_documents(
        &self,
        rows: &[u32],
        selection: &[Bitmap],
    ) -> Result<Resolution, ResolveError> {
        self.complete_resolution(Resolution::new(self.index), rows, selection)
    }

    /// The number of documents that one thread resolves at a time.
    pub fn compute_chunk_length(&self) -> usize {
        let mean_bytes =
            self.index.metadata.totals.document_bytes / self.index.document_count().max(1);
        (CHUNK_BYTES / mean_bytes.max(1)).clamp(1, MAX_CHUNK_LENGTH) as usize
    }

    /// Like [`Self::resolve_documents`], after the `resolution` of other rows.
    pub fn complete_resolution(
        &self,
        mut resolution: Resolution,
        rows: &[u32],
        selection: &[Bitmap],
    ) -> Result<Resolution, ResolveError> {
        let chunk_length = self.compute_chunk_length();
        for chunk in
            map_in_parallel(rows.chunks(chunk_length).collect(), |rows| self.resolve_chunk(rows))?
        {
            resolution.append(chunk);
        }
        let missing = selection.iter().zip(&resolution.segments);
        let missing = Vec::from_iter(
            missing.map(|(selected, changes)| selected.andnot(&changes.list_named()).to_vec()),
        );
        let chunks = missing.iter().enumerate().flat_map(|(segment_index, ordinals)| {
            ordinals.chunks(chunk_length).map(move |ordinals| (segment_index, ordinals))
        });
        let mut error = None;
        for (chunk, chunk_error) in map_in_parallel(chunks.collect(), |(index, ordinals)| {
            self.repeat_until_evaluated(|states| self.resolve_deletions(index, ordinals, states))
        })
        .map_err(ResolveError::Local)?
        {
            resolution.append(chunk);
            error = select_error(error, chunk_error);
        }
        if let Some(error) = error {
            return Err(ResolveError::Rejected(None, error));
        }
        resolution.summary.sort_floors();
        Ok(resolution)
    }

    pub fn resolve_chunk(&self, rows: &[u32]) -> Result<Resolution, ResolveError> {
        self.repeat_until_evaluated(|pending_states| self.resolve_rows(rows, pending_states))
            .map_err(ResolveError::Local)?
    }

    /// Repeats `resolve` until it lists no state that the filters of newer tasks have yet to read.
    pub fn repeat_until_evaluated<T>(
        &self,
        resolve: impl Fn(&mut Vec<PendingState>) -> T,
    ) -> io::Result<T> {
        loop {
            let mut pending_states = Vec::new();
            let result = resolve(&mut pending_states);
            if pending_states.is_empty() {
                return Ok(result);
            }
            self.rules.evaluate_states(self.files, self.index, pending_states)?;
        }
    }

    /// Returns the state that the filter of the change reads in a stored document, unless that is
    /// its current state.
    pub fn find_past_state(
        &self,
        segment_index: usize,
        ordinal: u32,
        json: &mut String,
    ) -> Option<PastState> {
        let (segment, version) =
            (&self.index.segments[segment_index], self.change.versions.get_fixed_version()?);
        let stamp = segment.get_versions(ordinal);
        if !self.rules.spans_version(stamp, version) {
            return None;
        }
        segment.load_document(ordinal, json);
        self.rules.find_past_state(StoredDocument { json, stamp }, version)
    }

    /// Whether the filter of the change may match what a newer filter has removed from a stored
    /// document. The result is void if this adds to `pending_states`.
    pub fn may_match_removed_fields(
        &self,
        address: DocumentAddress,
        pending_states: &mut Vec<PendingState>,
    ) -> bool {
        let segment = &self.index.segments[address.segment_index];
        let stamp = segment.get_versions(address.ordinal);
        let version = self.change.versions.get_fixed_version();
        if !version.is_some_and(|version| self.rules.has_condition_above(stamp, version)) {
            return false;
        }
        let (json, result) = (&mut String::new(), &mut WriteResult::default());
        segment.load_document(address.ordinal, json);
        let stored = Some(StoredDocument { json, stamp });
        let decision = self.resolve_deletion(self.get_stored_id(json), stored, result);
        pending_states.append(&mut result.pending_states);
        decision != Ok(Decision::Skip)
    }

    fn resolve_rows(
        &self,
        rows: &[u32],
        pending_states: &mut Vec<PendingState>,
    ) -> Result<Resolution, ResolveError> {
        let Self { index, change, .. } = *self;
        let (mut resolution, result) = (Resolution::new(index), &mut WriteResult::default());
        let ReadBuffers { converter, stored, .. } = &mut ReadBuffers::default();
        let (mut last_segment_index, mut late_insertions) = (0, Vec::new());
        let (has_selection, filtered_floor) =
            (change.has_selection(), self.find_highest_filtered_floor());
        let skips_creation = change.get_upload().is_some_and(|upload| upload.skip_creation);
        for rows in rows.chunks(PREFETCH_BATCH_LENGTH) {
            yield_core();
            if let Some(upload) = change.get_upload() {
                rows.iter().for_each(|&row| upload.payload.documents.prefetch_record(row));
            }
            let id_hashes = Vec::from_iter(
                rows.iter().map(|&row| hash_document_id(change.read_id(row, converter))),
            );
            let candidates = index.find_candidates(&id_hashes, last_segment_index);
            for ((&row, id_hash), candidate) in rows.iter().zip(id_hashes).zip(candidates) {
                let (id, document) = self.read_row(row, converter);
                let address = candidate.and_then(|candidate| {
                    last_segment_index = candidate.segment_index;
                    index.confirm_candidate(id, candidate, stored)
                });
                match address {
                    Some(address) if has_selection => resolution.mark_named(address),
                    None if skips_creation => continue,
                    _ => {}
                }
                let stored = address.map(|address| (address, self.attach_stamp(address, stored)));
                let decision =
                    self.resolve_row((row, id, document), stored.map(|(_, stored)| stored), result);
                if !result.pending_states.is_empty() {
                    pending_states.append(&mut result.pending_states);
                    continue;
                }
                let decision = decision?;
                let target = Target { row: Some(row), id, id_hash, stored };
                if stored.is_none()
                    && decision == Decision::Rewrite
                    && result.newest_version < filtered_floor
                {
                    if result.is_verbatim {
                        document.clone_into(&mut result.document);
                    }
                    late_insertions.push((row, std::mem::take(result)));
                    continue;
                }
                resolution.record_decision(index, target, decision, (document, result));
            }
        }
        self.resolve_late_insertions(late_insertions, &mut resolution)
            .map_err(ResolveError::Local)?;
        resolution.shrink_buffers();
        Ok(resolution)
    }

    /// Returns the id of `row`, and its document or an empty string.
    fn read_row<'b>(&'b self, row: u32, converter: &'b mut RecordConverter) -> (&'b str, &'b str) {
        match &self.change.rows {
            Rows::Documents(upload) => {
                let document = upload.payload.read_document(row, converter);
                (upload.payload.get_id(document), document)
            }
            _ => (self.change.read_id(row, converter), ""),
        }
    }

    fn attach_stamp<'b>(&'b self, address: DocumentAddress, json: &'b str) -> StoredDocument<'b> {
        let segment = &self.index.segments[address.segment_index];
        let has_stamps = self.index.metadata.versions.has_stamps();
        StoredDocument {
            json,
            stamp: if has_stamps { segment.get_versions(address.ordinal) } else { &[] },
        }
    }

    fn resolve_row(
        &self,
        (row, id, document): (u32, &str, &str),
        stored: Option<StoredDocument>,
        result: &mut WriteResult,
    ) -> Result<Decision, ResolveError> {
        let Some(upload) = self.change.get_upload() else {
            let decision = self.resolve_deletion(id, stored, result);
            return decision.map_err(|error| ResolveError::Rejected(Some(row), error));
        };
        let versions = &self.change.versions;
        let mut is_version_empty = versions.is_version_empty(&self.rules, document);
        let decision = match upload.payload.repeated_positions.get(&row) {
            None => self.rules.resolve_write(
                id,
                stored,
                &[versions.create_write(&self.rules, document)],
                result,
            ),
            Some(positions) => {
                let converter = &mut RecordConverter::default();
                let read_document =
                    |&position| upload.payload.read_document(position, converter).to_owned();
                let documents = Vec::from_iter(positions.iter().map(read_document));
                is_version_empty =
                    documents.iter().any(|it| versions.is_version_empty(&self.rules, it));
                let mut writes = Vec::from_iter(
                    documents.iter().map(|document| versions.create_write(&self.rules, document)),
                );
                if self.index.metadata.versions.uses_times() {
                    // The task's time is later than the versions that were written before it.
                    writes.sort_by_key(|write| write.version.is_none());
                }
                self.rules.resolve_write(id, stored, &writes, result)
            }
        };
        if is_version_empty && result.is_outdated {
            let message = format!(
                "Document `{id}` has an empty `{}`, so its order among the other writes to that id \
                 is unknown. Fill in the version, pass the `version` parameter, or omit the \
                 attribute to overwrite any version.",
                versions.attribute.as_deref().unwrap_or_default()
            );
            let error = ApiError::new(ErrorCode::InvalidDocumentVersion, message);
            return Err(ResolveError::Rejected(Some(row), error));
        }
        decision
            .and_then(|decision| check_written_row(self.index, id, decision, (document, result)))
            .and_then(|decision| {
                let Some(checks) = &upload.price_checks else { return Ok(decision) };
                checks.check_row((id, stored.map(|it| it.json)), decision, (document, result))?;
                Ok(decision)
            })
            .map_err(|error| ResolveError::Rejected(Some(row), error))
    }

    pub fn resolve_deletion(
        &self,
        id: &str,
        stored: Option<StoredDocument>,
        result: &mut WriteResult,
    ) -> Result<Decision, ApiError> {
        let write = self.change.versions.create_deletion(&self.rules);
        let decision = self.rules.resolve_write(id, stored, &[write], result)?;
        check_written_row(self.index, id, decision, ("", result))
    }

    fn get_stored_id<'b>(&self, document: &'b str) -> &'b str {
        extract_document_id(document, self.rules.primary_key)
            .expect("every write checks the id that it stores")
    }

    fn resolve_deletions(
        &self,
        segment_index: usize,
        ordinals: &[u32],
        pending_states: &mut Vec<PendingState>,
    ) -> (Resolution, Option<ApiError>) {
        let mut error = None;
        let (mut resolution, result, json) =
            (Resolution::new(self.index), &mut WriteResult::default(), &mut String::new());
        for &ordinal in ordinals {
            self.index.segments[segment_index].load_document(ordinal, json);
            let (address, id) =
                (DocumentAddress { segment_index, ordinal }, self.get_stored_id(json));
            let stored = self.attach_stamp(address, json);
            let decision = self.resolve_deletion(id, Some(stored), result);
            if !result.pending_states.is_empty() {
                pending_states.append(&mut result.pending_states);
                continue;
            }
            let Ok(decision) = decision else {
                error = select_error(error, decision.err());
                continue;
            };
            let target = Target {
                row: None,
                id,
                id_hash: hash_document_id(id),
                stored: Some((address, stored)),
            };
            resolution.record_decision(self.index, target, decision, ("", result));
        }
        (resolution, error)
    }

    /// The highest floor of a filtered feed that is above some row, in an index without histories.
    fn find_highest_filtered_floor(&self) -> WriteVersion {
        let state = &self.index.metadata.versions;
        (state.iterate_feed_floors(self.change.versions.get_oldest_version(self.index)))
            .filter(|floor| floor.filter.is_some() && !state.keeps_history())
            .map(|floor| floor.version)
            .max()
            .unwrap_or_default()
    }

    /// Inserts the new documents that no newer filtered feed covers.
    fn resolve_late_insertions(
        &self,
        mut insertions: Vec<(u32, WriteResult)>,
        resolution: &mut Resolution,
    ) -> io::Result<()> {
        if insertions.is_empty() {
            return Ok(());
        }
        let documents =
            Vec::from_iter(insertions.iter().map(|(_, result)| result.document.clone()));
        let segment = build_filter_segment(self.files, self.index, &documents)?;
        let converter = &mut RecordConverter::default();
        for floor in self
            .index
            .metadata
            .versions
            .iterate_feed_floors(self.change.versions.get_oldest_version(self.index))
        {
            let filter = floor
                .filter
                .as_deref()
                .and_then(|filter| parse_deletion_filter(&filter.into()).ok());
            // A filter on an attribute that is no longer filterable covers nothing.
            let is_valid = |filter: &Filter| {
                filter.validate(self.index.settings(), ErrorCode::InvalidDocumentFilter).is_ok()
            };
            let Some(filter) = filter.filter(is_valid) else { continue };
            for ordinal in segment.select_documents(&filter, TaskRules { engine_version: 2 }).iter()
            {
                let (row, result) = &mut insertions[ordinal as usize];
                if result.newest_version < floor.version
                    && !self.has_unversioned_row(*row, converter)
                {
                    (result.is_applied, result.is_outdated) = (false, true);
                }
            }
        }
        for (row, result) in &insertions {
            let id = self.get_stored_id(&result.document);
            let target =
                Target { row: Some(*row), id, id_hash: hash_document_id(id), stored: None };
            let decision = if result.is_applied { Decision::Rewrite } else { Decision::Skip };
            resolution.record_decision(self.index, target, decision, (&result.document, result));
        }
        Ok(())
    }

    /// Whether a write without a version, which always applies, has the id of `row`.
    fn has_unversioned_row(&self, row: u32, converter: &mut RecordConverter) -> bool {
        let upload = self.change.get_upload().expect("only an upload inserts documents");
        let positions = upload
            .payload
            .repeated_positions
            .get(&row)
            .map_or(std::slice::from_ref(&row), Vec::as_slice);
        let versions = &self.change.versions;
        positions.iter().any(|&position| {
            versions
                .create_write(&self.rules, upload.payload.read_document(position, converter))
                .version
                .is_none()
        })
    }

    /// Repeats the resolution of `document`, so that no copy of all new documents is held in memory.
    pub fn reproduce_document(
        &self,
        document: &NewDocument,
        buffers: &mut ReadBuffers,
    ) -> WriteResult {
        let ReadBuffers { converter, combined, stored } = buffers;
        let mut result =
            WriteResult { document: std::mem::take(combined), ..WriteResult::default() };
        let stored = document.get_address().map(|address| {
            self.index.segments[address.segment_index].load_document(address.ordinal, stored);
            self.attach_stamp(address, stored)
        });
        let decision = match document.get_row() {
            Some(row) => {
                let (id, json) = self.read_row(row, converter);
                self.resolve_row((row, id, json), stored, &mut result)
            }
            None => self
                .resolve_deletion(
                    stored.map_or("", |stored| self.get_stored_id(stored.json)),
                    stored,
                    &mut result,
                )
                .map_err(|error| ResolveError::Rejected(None, error)),
        };
        assert!(matches!(decision, Ok(Decision::Rewrite)), "a resolution is repeatable");
        result
    }
}
