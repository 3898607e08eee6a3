//! A task that writes or deletes documents, and its checks and effects on the whole index.
//!
//! A change has *rows*, which name ids, and a *selection* of stored documents, which it deletes
//! unless a row names them. An upload has rows, a deletion by filter has a selection, and a full
//! feed has both.

use std::borrow::Cow;
use std::convert::Infallible;
use std::sync::Arc;

use lockstep_types::{
    ApiError, DocumentFormat, ErrorCode, FullFeed, IndexOperation, SharedBytes, TimestampMicros,
    VerifiedPayload, WriteMethod,
};
use serde_json::Value;

use super::indexes::create_primary_key_conflict;
use super::key_case::{check_header_case, check_update_case};
use super::keyed_payload::{IdList, KeyedPayload};
use super::price_uploads::{PriceChecks, find_checked_format};
use super::summary::{ChangeSummary, check_deleted_fraction, check_field_count};
use crate::filter::Filter;
use crate::migration::TaskRules;
use crate::parallel::map_in_parallel;
use crate::payload::{CsvRules, DocumentPayload, RecordConverter, parse_json_payload};
use crate::storage::FileStore;
use crate::task_error::{SelectionCounts, TaskError};
use crate::version::Partition;
use crate::versioning::{RowVersions, TaskVersions};
use crate::{IndexView, PriceListFormat, infer_primary_key, requires_distinct_ids};

/// Rows whose owner one thread finds at a time.
const OWNER_CHUNK_LENGTH: usize = 8192;

pub(super) struct Upload {
    pub payload: KeyedPayload,
    pub method: WriteMethod,
    pub skip_creation: bool,
    requested_primary_key: Option<String>,
    full_feed: Option<FullFeed>,
    /// The format against which the rows were read and checked.
    price_list_format: Option<PriceListFormat>,
    /// `None` until `finish_parsing`.
    pub price_checks: Option<PriceChecks>,
}

pub(super) enum Rows {
    Documents(Box<Upload>),
    Ids(IdList),
    None,
}

pub(crate) struct DocumentChange {
    pub(super) rows: Rows,
    /// The part of the index that this shard has, and the rows of its ids. `None` for all.
    partition: Option<(Partition, Vec<u32>)>,
    /// The filter of the selection, as JSON.
    filter: Option<Arc<Value>>,
    pub(super) rules: TaskRules,
    pub(super) versions: TaskVersions,
}

impl DocumentChange {
    /// Validates the payload under the primary key and the `versionAttribute` of `index`.
    pub(super) fn parse(
        operation: &IndexOperation,
        payload: &VerifiedPayload,
        index: &IndexView,
        rules: TaskRules,
    ) -> Result<Self, ApiError> {
        // An invalid `version` parameter precedes the errors of the payload.
        TaskVersions::parse(operation, index)?;
        let rows = match operation {
            IndexOperation::WriteDocuments { .. } => {
                let mut upload = Upload::parse(operation, (&payload.bytes, true), index, rules)?;
                upload.finish_parsing()?;
                Rows::Documents(upload)
            }
            IndexOperation::DeleteDocumentsById { .. } => {
                Rows::Ids(IdList::parse((*payload.bytes).as_ref())?)
            }
            IndexOperation::DeleteDocumentsByFilter { .. } => Rows::None,
            _ => panic!("{operation:?} changes no documents"),
        };
        Self::from_rows(operation, (payload, rows), index, rules)
    }

    /// `rows` are those of `payload` under the settings of `index`.
    pub(super) fn from_rows(
        operation: &IndexOperation,
        (payload, rows): (&VerifiedPayload, Rows),
        index: &IndexView,
        rules: TaskRules,
    ) -> Result<Self, ApiError> {
        let versions = TaskVersions::parse(operation, index)?;
        let (row_versions, filter) = match &rows {
            Rows::Documents(upload) => {
                let filter = upload.full_feed.as_ref().and_then(|feed| feed.filter.as_deref());
                (upload.payload.versions, filter.map(Value::from))
            }
            Rows::Ids(_) => (RowVersions::default(), None),
            Rows::None => {
                (RowVersions::default(), Some(parse_json_payload((*payload.bytes).as_ref())?))
            }
        };
        let filter = filter.map(Arc::new);
        let versions =
            versions.with_payload((operation, payload), row_versions, filter.clone(), rules);
        let mut change = Self { rows, partition: None, filter, rules, versions };
        change.partition = index.get_partition().map(|it| (it.clone(), change.list_own_rows(it)));
        Ok(change)
    }

    fn list_own_rows(&self, partition: &Partition) -> Vec<u32> {
        let rows = self.list_rows();
        if self.get_upload().is_some_and(|upload| upload.payload.is_partial) {
            return rows.into_owned();
        }
        let Ok(chunks) = map_in_parallel(rows.chunks(OWNER_CHUNK_LENGTH).collect(), |rows| {
            let converter = &mut RecordConverter::default();
            let is_own = |&row: &u32| partition.owns_id(self.read_id(row, converter));
            Ok::<_, Infallible>(Vec::from_iter(rows.iter().copied().filter(is_own)))
        });
        chunks.concat()
    }

    /// Whether `parse` gives the same result for `index`.
    pub(super) fn is_parsed_for(&self, index: &IndexView) -> bool {
        self.versions.attribute == index.settings().version_attribute
            && self.partition.as_ref().map(|(partition, _)| partition) == index.get_partition()
            && self.get_upload().is_none_or(|upload| {
                upload.price_list_format.as_ref() == find_checked_format(index, self.rules)
            })
            && self.get_upload().is_none_or(|Upload { payload, requested_primary_key, .. }| {
                let (requested, key) = (requested_primary_key.as_deref(), &payload.primary_key);
                select_primary_key(index, requested, &payload.documents)
                    .is_ok_and(|selected| selected.unwrap_or_default() == *key)
                    && (!payload.is_partial
                        || may_skip_foreign_rows(index, payload.documents.format, requested, key))
            })
    }

    pub(super) fn get_upload(&self) -> Option<&Upload> {
        match &self.rows {
            Rows::Documents(upload) => Some(upload),
            _ => None,
        }
    }

    fn get_full_feed(&self) -> Option<&FullFeed> {
        self.get_upload()?.full_feed.as_ref()
    }

    pub(super) fn has_selection(&self) -> bool {
        self.filter.is_some() || self.get_full_feed().is_some()
    }

    /// The rows that stand for the distinct ids of this shard, ascending.
    pub(super) fn list_rows(&self) -> Cow<'_, [u32]> {
        if let Some((_, rows)) = &self.partition {
            return rows.into();
        }
        match &self.rows {
            Rows::Documents(upload) => upload.payload.representatives.as_slice().into(),
            Rows::Ids(ids) => (0..ids.get_length()).collect(),
            Rows::None => Cow::default(),
        }
    }

    pub(super) fn read_id<'a>(&'a self, row: u32, converter: &'a mut RecordConverter) -> &'a str {
        match &self.rows {
            Rows::Documents(upload) => {
                upload.payload.get_id(upload.payload.read_document(row, converter))
            }
            Rows::Ids(ids) => ids.get_id(row),
            Rows::None => unreachable!("the change has no row {row}"),
        }
    }

    pub(super) fn find_row(&self, id: &str, converter: &mut RecordConverter) -> Option<u32> {
        match &self.rows {
            Rows::Documents(upload) => upload.payload.find_representative(id, converter),
            Rows::Ids(ids) => ids.find_position(id),
            Rows::None => None,
        }
    }

    /// Runs the checks and updates that precede those of single documents, and returns the filter
    /// of the selection. Its cost does not depend on the number of documents.
    pub(super) fn begin_change(&self, index: &mut IndexView) -> Result<Option<Filter>, ApiError> {
        if let Some(upload) = self.get_upload() {
            upload.check_documents(index)?;
            if upload.payload.documents.document_count() > 0
                || upload.requested_primary_key.is_some()
            {
                index.metadata.primary_key = Some(upload.payload.primary_key.clone());
            }
        }
        self.versions.begin_task(index)?;
        self.filter
            .as_ref()
            .map(|filter| Filter::parse_for_task(index, filter, self.rules))
            .transpose()
    }

    pub(super) fn check_version_lead(&self, enqueued_at: TimestampMicros) -> Result<(), ApiError> {
        let documents = self.get_upload().map(|upload| &upload.payload.documents);
        self.versions.check_version_lead(documents, enqueued_at)
    }

    /// Accounts for the documents that were written.
    pub(super) fn record_summary(
        &self,
        (files, index): (&FileStore, &mut IndexView),
        summary: &ChangeSummary,
        selection: SelectionCounts,
        enqueued_at: TimestampMicros,
    ) -> Result<(), TaskError> {
        if let Some(Upload { method: WriteMethod::Update, payload, .. }) = self.get_upload()
            && self.rules.checks_case_in_index()
        {
            check_update_case(index, &payload.documents, &summary.totals.list_added_fields())?;
        }
        let metadata = &mut index.metadata;
        metadata.totals.apply_delta(&summary.totals, metadata.next_sequence);
        check_field_count(metadata.totals.field_counts.len())?;
        // The first sequence of a task also names the group of its segments.
        metadata.next_sequence += match self.get_upload() {
            Some(upload) => upload.payload.documents.document_count().into(),
            None => u64::from(self.versions.get_fixed_version().is_some()),
        };
        // The leader checks the sums of all partitions.
        if let Some(feed) = self.get_full_feed().filter(|_| self.partition.is_none()) {
            check_deleted_fraction(feed.max_deleted_millionths, selection)?;
        }
        let floors = (summary.floors.iter())
            .map(|(id, floor, condition)| (id.as_str(), *floor, condition.as_deref()));
        Ok(self.versions.finish_task((files, index), floors, enqueued_at)?)
    }
}

impl Upload {
    /// Reads the rows in `bytes`, with which the payload ends if `is_last`.
    pub fn parse(
        operation: &IndexOperation,
        (bytes, is_last): (&SharedBytes, bool),
        index: &IndexView,
        rules: TaskRules,
    ) -> Result<Box<Self>, ApiError> {
        let IndexOperation::WriteDocuments {
            method,
            format,
            primary_key,
            skip_creation,
            full_feed,
            ..
        } = operation
        else {
            panic!("{operation:?} writes no documents")
        };
        let price_list_format = find_checked_format(index, rules);
        let mut documents = DocumentPayload::create_incomplete(
            *format,
            CsvRules::select_for_version(rules.engine_version),
            price_list_format.map_or(&[], |_| &PriceListFormat::AMOUNT_ATTRIBUTES),
        );
        documents.extend_records(bytes.clone(), is_last)?;
        let key =
            select_primary_key(index, primary_key.as_deref(), &documents)?.unwrap_or_default();
        let partition = (index.get_partition())
            .filter(|_| may_skip_foreign_rows(index, *format, primary_key.as_deref(), &key));
        let mut payload = KeyedPayload::new(documents, key);
        payload.read_keys(index.settings().version_attribute.as_deref(), partition)?;
        Ok(Box::new(Self {
            payload,
            method: *method,
            skip_creation: *skip_creation,
            requested_primary_key: primary_key.clone(),
            full_feed: full_feed.clone(),
            price_list_format: price_list_format.cloned(),
            price_checks: None,
        }))
    }

    /// Runs the steps that need all rows.
    pub fn finish_parsing(&mut self) -> Result<(), ApiError> {
        self.payload.group_ids()?;
        self.price_checks = (self.price_list_format.as_ref())
            .map(|it| PriceChecks::new(&self.payload, self.method, self.full_feed.as_ref(), it))
            .transpose()?;
        Ok(())
    }

    fn check_documents(&self, index: &IndexView) -> Result<(), ApiError> {
        let KeyedPayload { documents, primary_key, repeated_positions, .. } = &self.payload;
        if documents.document_count() == 0 {
            let message =
                "The payload has no documents, so `deleteMissing` would delete all that it covers.";
            let error = ApiError::new(ErrorCode::MaxDeletedFractionExceeded, message);
            return if self.full_feed.is_some() { Err(error) } else { Ok(()) };
        }
        let converter = &mut RecordConverter::default();
        if index.primary_key().is_none()
            && self.requested_primary_key.is_none()
            && requires_distinct_ids(primary_key)
            && let Some(position) = repeated_positions.values().map(|positions| positions[1]).min()
        {
            let id = self.payload.get_id(self.payload.read_document(position, converter));
            let message = format!(
                "The primary key inference failed: the only candidate, `{primary_key}`, repeats \
                 the value `{id}`. Please specify the primary key manually using the `primaryKey` \
                 query parameter."
            );
            let error = ApiError::new(ErrorCode::IndexPrimaryKeyNoCandidateFound, message);
            return Err(documents.locate_error(position, error));
        }
        match documents.format {
            DocumentFormat::Csv { .. } | DocumentFormat::StrictCsv { .. } => {
                check_header_case(index, self.payload.read_document(0, converter))
            }
            DocumentFormat::Json | DocumentFormat::Ndjson | DocumentFormat::StoredNdjson => Ok(()),
        }
    }
}

/// Whether a partition of `index` need not parse the documents of the others. It must for the checks
/// of all versions and price rows, and of the ids under an inferred `primary_key`. Only JSON shows an
/// id unparsed.
fn may_skip_foreign_rows(
    index: &IndexView,
    format: DocumentFormat,
    requested_key: Option<&str>,
    primary_key: &str,
) -> bool {
    matches!(format, DocumentFormat::Json | DocumentFormat::Ndjson)
        && index.settings().version_attribute.is_none()
        && index.settings().price_list_format.is_none()
        && (index.primary_key().or(requested_key).is_some() || !requires_distinct_ids(primary_key))
}

/// Returns `None` only if there is no document to infer the primary key from.
pub(super) fn select_primary_key(
    index: &IndexView,
    requested: Option<&str>,
    documents: &DocumentPayload,
) -> Result<Option<String>, ApiError> {
    match (index.primary_key(), requested) {
        (Some(current), Some(requested)) if current != requested => {
            Err(create_primary_key_conflict(current))
        }
        (Some(primary_key), _) | (None, Some(primary_key)) => Ok(Some(primary_key.to_owned())),
        (None, None) if documents.document_count() == 0 => Ok(None),
        (None, None) if index.settings().price_list_format.is_some() => {
            Ok(Some(PriceListFormat::DEFAULT_PRIMARY_KEY.to_owned()))
        }
        (None, None) => {
            infer_primary_key(documents.read_document(0, &mut RecordConverter::default())?)
                .map(Some)
        }
    }
}
