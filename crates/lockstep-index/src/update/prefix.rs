//! The preparation of an upload whose bytes are still arriving.
//!
//! Each step parses the new rows, resolves them against the index as the first step saw it, and
//! analyzes the documents that they write. The complete payload then takes the ordinary path, and
//! skips the work whose input is unchanged:
//!
//! | Work | Reused unless |
//! | --- | --- |
//! | Parsing | The rules, the primary key or a setting that parsing reads differ, or a later CSV row shows a decimal mark |
//! | Resolution of a chunk | One of its ids repeats, the index has versions or price rows, or a rebase from the first step's index is too costly |
//! | Analysis of a document | The document, or the settings of its sections, differ |

use std::io;
use std::ops::Range;
use std::sync::Arc;

use croaring::Bitmap;
use lockstep_types::{Digest, IndexOperation, SharedBytes, VerifiedPayload};

use super::change::{DocumentChange, Rows, Upload};
use super::preparation::{Preparation, estimate_input_bytes, get_target_index};
use super::rebase::{PreparedChange, begin_preparation, can_rebase};
use super::resolution::Resolution;
use super::resolve::{ResolveError, Resolver};
use super::write::ChangeSource;
use crate::migration::TaskRules;
use crate::parallel::map_in_parallel;
use crate::segment::{Analysis, Dictionary, SegmentBuilder};
use crate::storage::FileStore;
use crate::{IndexView, Version};

/// Resolving a row again costs about as much as writing this many bytes of JSON.
const INPUT_BYTES_PER_RESOLVED_ROW: u64 = 4;

/// Resolutions that cannot be reused only find the documents to analyze. They end after a step in
/// which fewer than one in this many rows writes such a document.
const MAX_ROWS_PER_ANALYZED_DOCUMENT: usize = 4;

pub(crate) struct PreparedPrefix {
    operation: IndexOperation,
    rules: TaskRules,
    /// It is not pinned: a merge of its segments only makes `resolutions` useless.
    index: Arc<IndexView>,
    /// `None` before the first step.
    upload: Option<Box<Upload>>,
    /// Whether later steps resolve their rows.
    resolves_rows: bool,
    /// By range of rows, as if no id repeated.
    resolutions: Vec<(Range<u32>, Resolution)>,
    /// Like [`Resolution::analyses`].
    analyses: [Option<Box<Analysis>>; 2],
}

impl PreparedPrefix {
    /// Returns `None` unless `operation` writes documents to an index that `version` has whole, or
    /// would create.
    pub fn new(version: &Version, operation: &IndexOperation) -> Option<Self> {
        let IndexOperation::WriteDocuments { index_uid, .. } = operation else { return None };
        let index = get_target_index(version, operation);
        let is_placed = version.get_shard().is_none() || version.indexes.contains_key(index_uid);
        (is_placed && index.get_partition().is_none()).then(|| Self {
            operation: operation.clone(),
            rules: version.predict_task_rules(),
            index,
            upload: None,
            resolves_rows: true,
            resolutions: Vec::new(),
            analyses: [(); 2].map(|()| Some(Box::default())),
        })
    }

    /// Prepares the new rows in `bytes`, which begin with those of the previous step. Returns `None` if
    /// the task is likely to fail.
    pub fn extend(mut self, files: &FileStore, bytes: &SharedBytes) -> io::Result<Option<Self>> {
        let mut first_row = self.upload.as_ref().map_or(0, |it| it.payload.representatives.len());
        let upload = self.parse_rows(bytes, false).or_else(|| {
            // A decimal mark may have changed the earlier documents.
            self.resolutions.clear();
            (first_row, self.analyses) = (0, [(); 2].map(|()| Some(Box::default())));
            self.parse_rows(bytes, false)
        });
        // The primary key may follow from the first row.
        let Some(upload) = upload.filter(|it| it.payload.documents.document_count() > 0) else {
            return Ok(None);
        };
        if upload.payload.representatives.len() == first_row {
            return Ok(Some(Self { upload: Some(upload), ..self }));
        }
        // Only versions depend on the hash, and their resolutions are not reused.
        let payload = VerifiedPayload { hash: Digest([0; 32]), bytes: bytes.clone() };
        let rows = (&payload, Rows::Documents(upload));
        let Ok(change) = DocumentChange::from_rows(&self.operation, rows, &self.index, self.rules)
        else {
            return Ok(None);
        };
        if self.resolves_rows {
            match self.resolve_rows(files, (&change, (**bytes).as_ref().len()), first_row) {
                Ok(()) => {}
                // The result of a row may change with the index, or with a later row.
                Err(ResolveError::Rejected(..)) => self.resolves_rows = false,
                Err(ResolveError::Local(error)) => return Err(error),
            }
        }
        let Rows::Documents(upload) = change.rows else { unreachable!("the change is an upload") };
        Ok(Some(Self { upload: Some(upload), ..self }))
    }

    /// Returns the upload with the rows in `bytes`, or `None` if those or the earlier ones are invalid.
    /// Leaves no upload in `self`.
    fn parse_rows(&mut self, bytes: &SharedBytes, is_last: bool) -> Option<Box<Upload>> {
        let Some(mut upload) = self.upload.take() else {
            return Upload::parse(&self.operation, (bytes, is_last), &self.index, self.rules).ok();
        };
        let version_attribute = self.index.settings().version_attribute.as_deref();
        let payload = &mut upload.payload;
        (payload.documents.extend_records(bytes.clone(), is_last) == Ok(true)
            && payload.read_keys(version_attribute, None).is_ok())
        .then_some(upload)
    }

    /// With versions or price rows, the result of a row depends on the other rows.
    fn has_exact_resolutions(&self) -> bool {
        let settings = self.index.settings();
        settings.version_attribute.is_none() && settings.price_list_format.is_none()
    }

    /// Resolves and analyzes the rows of `change` from `first_row` on. Its payload has `size_bytes`.
    fn resolve_rows(
        &mut self,
        files: &FileStore,
        (change, size_bytes): (&DocumentChange, usize),
        first_row: usize,
    ) -> Result<(), ResolveError> {
        let Some((base, _)) = begin_preparation(change, &self.index) else { return Ok(()) };
        let Some(task_time) = change.versions.select_task_time(&base, None) else { return Ok(()) };
        let filters = change.versions.collect_filters(&base);
        let resolver = Resolver::new(files, &base, (change, &filters), task_time);
        let dictionary = base.dictionary.predict_dictionary(size_bytes as u64);
        let rows = &change.list_rows()[first_row..];
        let chunks = rows.chunks(resolver.compute_chunk_length()).collect();
        let results = map_in_parallel(chunks, |rows: &[u32]| {
            let mut resolution = resolver.resolve_chunk(rows)?;
            let analyzed_count = self.analyze_chunk(resolver, &mut resolution, dictionary.as_ref());
            Ok((analyzed_count, (rows[0]..rows[rows.len() - 1] + 1, resolution)))
        })?;
        for analysis in &mut self.analyses {
            analysis.take_if(|analysis| analysis.is_abandoned());
        }
        let (analyzed_counts, resolutions): (Vec<usize>, Vec<_>) = results.into_iter().unzip();
        if self.has_exact_resolutions() {
            self.resolutions.extend(resolutions);
        } else {
            self.resolves_rows = analyzed_counts.iter().sum::<usize>()
                * MAX_ROWS_PER_ANALYZED_DOCUMENT
                >= rows.len();
        }
        Ok(())
    }

    /// Analyzes the new documents of `resolution` that have a key, and returns their number.
    fn analyze_chunk(
        &self,
        resolver: Resolver,
        resolution: &mut Resolution,
        dictionary: Option<&Arc<Dictionary>>,
    ) -> usize {
        let (builder, mut count) = (SegmentBuilder::new(resolver.files, resolver.index), 0);
        let outputs = [&mut resolution.rewrites, &mut resolution.insertions];
        for (documents, analysis) in outputs.into_iter().zip(&self.analyses) {
            let Some(analysis) = analysis else { continue };
            documents.iter_mut().for_each(|it| it.is_from_prefix = self.has_exact_resolutions());
            let (ordinals, keys): (Vec<u32>, Vec<u32>) = (0..)
                .zip(documents.iter())
                .filter_map(|(ordinal, document)| Some((ordinal, document.get_analysis_key()?)))
                .unzip();
            count += keys.len();
            let source = &ChangeSource { resolver, documents };
            analysis.add_documents(builder, (source, &ordinals), keys, dictionary);
        }
        count
    }

    /// Has the result of `prepare_task`, except that it may be that of an earlier version. `payload`
    /// begins with the bytes of the last step. Returns `None` if nothing can be reused.
    pub fn complete(
        mut self,
        files: &FileStore,
        version: &Version,
        payload: &VerifiedPayload,
    ) -> io::Result<Option<Preparation>> {
        let index = get_target_index(version, &self.operation);
        let change = (self.upload.is_some() && self.rules == version.predict_task_rules())
            .then(|| self.parse_change(payload));
        let Some(change) = change.flatten().filter(|change| change.is_parsed_for(&index)) else {
            return Ok(None);
        };
        let resolved_count: usize = self.resolutions.iter().map(|(rows, _)| rows.len()).sum();
        let saved_bytes = resolved_count as u64 * INPUT_BYTES_PER_RESOLVED_ROW;
        let reuses_resolutions = resolved_count > 0
            && begin_preparation(&change, &self.index)
                .is_some_and(|(base, _)| can_rebase(&change, (&base, &index), saved_bytes));
        let base = if reuses_resolutions { &self.index } else { &index };

        let repeated_positions = change.get_upload().map(|it| &it.payload.repeated_positions);
        let repeated_rows = Bitmap::from_iter(
            repeated_positions.iter().flat_map(|it| it.values()).flatten().copied(),
        );
        let (mut resolution, mut resolved_rows) = (Resolution::new(base), Bitmap::new());
        for (rows, chunk) in self.resolutions {
            if reuses_resolutions && repeated_rows.range_cardinality(rows.clone()) == 0 {
                resolution.append(chunk);
                resolved_rows.add_range(rows);
            }
        }
        let rows = Bitmap::of(&change.list_rows()).andnot(&resolved_rows).to_vec();
        let (old_schema, schema) = (&self.index.schema, &index.schema);
        resolution.analyses = (self.analyses).map(|analysis| {
            analysis
                .filter(|_| old_schema.has_same_text(schema) && old_schema.has_same_columns(schema))
        });

        let change = Arc::new(change);
        let input = (change.clone(), estimate_input_bytes(version, &self.operation, payload));
        let prepared = PreparedChange::complete_change(files, base, input, resolution, &rows)?;
        Ok(Some(prepared.map_or(Preparation::Parsed(change), |it| Preparation::Change(it.into()))))
    }

    fn parse_change(&mut self, payload: &VerifiedPayload) -> Option<DocumentChange> {
        let mut upload = self.parse_rows(&payload.bytes, true)?;
        upload.finish_parsing().ok()?;
        let rows = (payload, Rows::Documents(upload));
        DocumentChange::from_rows(&self.operation, rows, &self.index, self.rules).ok()
    }
}
