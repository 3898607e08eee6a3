//! A task that writes or deletes documents, and its checks and effects on the whole index.
//!
//! A change has *rows*, which name ids, and a *selection* of stored documents, which it deletes
//! unless a row names them. An upload has rows, a deletion by filter has a selection, and a full
//! feed has both.

use std::borrow::Cow;

use lockstep_types::{
    ApiError, DocumentFormat, ErrorCode, FullFeed, IndexOperation, TimestampMicros,
    VerifiedPayload, WriteMethod,
};
use serde_json::Value;

use super::error::TaskError;
use super::filter_floors::list_filter_paths;
use super::indexes::create_primary_key_conflict;
use super::key_case::{check_header_case, check_update_case};
use super::keyed_payload::{IdList, KeyedPayload};
use super::late_selection::correct_floors;
use super::summary::{ChangeSummary, DocumentCounts, check_field_count};
use crate::filter::{Filter, check_deletion_filter, parse_deletion_filter};
use crate::migration::TaskRules;
use crate::payload::{CsvRules, DocumentPayload, RecordConverter, parse_json_payload};
use crate::storage::FileStore;
use crate::versioning::{
    ParsedVersion, SelectionKind, TaskTime, VersionKind, WriteVersion, create_time_token,
    hash_feed, parse_version,
};
use crate::{IndexView, infer_primary_key, requires_distinct_ids};

/// A task fails if it has a version that is this far ahead of its `enqueuedAt`.
const MAX_VERSION_LEAD_MICROS: u64 = 86_400_000_000;

/// The rows without a version in a payload of this size refer to their task's time by a token.
/// Each token is stored for good, so smaller payloads wait for their time instead.
const MIN_TIME_TOKEN_PAYLOAD_BYTES: usize = 32 << 10;

pub(super) struct Upload {
    pub payload: KeyedPayload,
    pub method: WriteMethod,
    pub skip_creation: bool,
    requested_primary_key: Option<String>,
    full_feed: Option<FullFeed>,
}

pub(super) enum Rows {
    Documents(Box<Upload>),
    Ids(IdList),
    None,
}

pub(crate) struct DocumentChange {
    pub(super) rows: Rows,
    /// The filter of the selection, as JSON.
    filter: Option<Value>,
    pub(super) rules: TaskRules,
    /// The version of every write and deletion, if they do not have their own.
    version: Option<ParsedVersion>,
    /// The setting under which the payload was parsed.
    version_attribute: Option<String>,
    time_token: Option<u64>,
}

impl DocumentChange {
    /// Validates the payload under the primary key and the `versionAttribute` of `index`.
    pub(super) fn parse(
        operation: &IndexOperation,
        payload: &VerifiedPayload,
        index: &IndexView,
        rules: TaskRules,
    ) -> Result<Self, ApiError> {
        let csv_rules = CsvRules::select_for_version(rules.engine_version);
        let (bytes, version_attribute) =
            ((*payload.bytes).as_ref(), index.settings().version_attribute.clone());
        let mut change = Self {
            rows: Rows::None,
            filter: None,
            rules,
            version: None,
            version_attribute,
            time_token: Some(1),
        };
        if let Some(version) = operation.get_version() {
            if change.version_attribute.is_none() {
                let message = "The `version` parameter requires the `versionAttribute` setting.";
                return Err(ApiError::new(ErrorCode::InvalidDocumentVersion, message));
            }
            change.version = Some(parse_version(version)?);
        }
        match operation {
            IndexOperation::WriteDocuments {
                method,
                format,
                primary_key,
                skip_creation,
                full_feed,
                ..
            } => {
                let documents =
                    DocumentPayload::split_with_rules(*format, payload.bytes.clone(), csv_rules)?;
                let key = select_primary_key(index, primary_key.as_deref(), &documents)?
                    .unwrap_or_default();
                let keyed = KeyedPayload::new(documents, key, change.version_attribute.as_deref())?;
                if let Some(feed) = full_feed {
                    change.filter = feed.filter.as_deref().map(Value::from);
                    change.version =
                        change.version.or(keyed.versions.map(|range| (range.kind, range.newest)));
                }
                let options = *method as u64 * 2 + u64::from(*skip_creation);
                change.time_token = (bytes.len() >= MIN_TIME_TOKEN_PAYLOAD_BYTES
                    || full_feed.is_some())
                .then(|| create_time_token(payload.hash, options));
                change.rows = Rows::Documents(Box::new(Upload {
                    payload: keyed,
                    method: *method,
                    skip_creation: *skip_creation,
                    requested_primary_key: primary_key.clone(),
                    full_feed: full_feed.clone(),
                }));
            }
            IndexOperation::DeleteDocumentsById { .. } => {
                change.rows = Rows::Ids(IdList::parse(bytes)?)
            }
            IndexOperation::DeleteDocumentsByFilter { .. } => {
                change.filter = Some(parse_json_payload(bytes)?)
            }
            _ => panic!("{operation:?} changes no documents"),
        }
        Ok(change)
    }

    /// Whether `parse` gives the same result for `index`.
    pub(super) fn is_parsed_for(&self, index: &IndexView) -> bool {
        self.version_attribute == index.settings().version_attribute
            && self.get_upload().is_none_or(|Upload { payload, requested_primary_key, .. }| {
                select_primary_key(index, requested_primary_key.as_deref(), &payload.documents)
                    .is_ok_and(|key| key.unwrap_or_default() == payload.primary_key)
            })
    }

    pub(super) fn get_upload(&self) -> Option<&Upload> {
        match &self.rows {
            Rows::Documents(upload) => Some(upload),
            _ => None,
        }
    }

    /// Returns `None` unless the task is a filtered `PUT` feed.
    pub(super) fn compute_feed_hash(&self) -> Option<u64> {
        let filter = self.get_full_feed()?.filter.as_deref()?;
        let token = self.time_token?;
        (self.get_upload()?.method == WriteMethod::Update).then(|| hash_feed(filter, token))
    }

    fn get_full_feed(&self) -> Option<&FullFeed> {
        self.get_upload()?.full_feed.as_ref()
    }

    pub(super) fn has_selection(&self) -> bool {
        self.filter.is_some() || self.get_full_feed().is_some()
    }

    /// The rows that stand for distinct ids, ascending.
    pub(super) fn list_rows(&self) -> Cow<'_, [u32]> {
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

    pub(super) fn get_fixed_version(&self) -> Option<WriteVersion> {
        self.version.map(|(_, version)| version)
    }

    /// The kind, the oldest and the newest of the versions that the task gives.
    fn get_version_range(&self) -> Option<(VersionKind, WriteVersion, WriteVersion)> {
        let row_range = || {
            self.get_upload()?
                .payload
                .versions
                .map(|range| (range.kind, range.oldest, range.newest))
        };
        self.version.map(|(kind, version)| (kind, version, version)).or_else(row_range)
    }

    /// The lowest version of a write that the floor of a filter can affect, if there is such a write.
    pub(super) fn get_oldest_version(&self, index: &IndexView) -> Option<WriteVersion> {
        let oldest = self.get_version_range().map(|(_, oldest, _)| oldest);
        match (self.get_upload(), index.metadata.versions.keeps_history()) {
            (None, false) => None,
            (Some(upload), true) if self.version.is_none() && upload.payload.has_empty_versions => {
                Some(WriteVersion::LOWEST)
            }
            // An update records which filters with its own version have arrived.
            (Some(Upload { method: WriteMethod::Update, .. }), true) if self.filter.is_none() => {
                oldest.map(WriteVersion::get_predecessor)
            }
            _ => oldest,
        }
    }

    /// Returns the paths that the filter reads, if it also applies to the writes that arrive later.
    pub(super) fn list_filter_paths(&self, index: &IndexView) -> Option<Vec<String>> {
        let has_floor = self.version.is_some() || self.stores_task_time(index);
        (has_floor && index.metadata.versions.keeps_history())
            .then(|| self.parse_filter().map(|it| list_filter_paths(&it)))?
    }

    pub(super) fn parse_filter(&self) -> Option<Filter> {
        parse_deletion_filter(self.filter.as_ref()?).ok()
    }

    /// Whether the stamps that the task writes to `index` contain its time.
    fn stores_task_time(&self, index: &IndexView) -> bool {
        self.version_attribute.is_some()
            && self.version.is_none()
            && index.metadata.versions.uses_times()
            && self.get_upload().is_some_and(|upload| upload.payload.has_unversioned_documents)
    }

    /// Returns `None` if the task needs its `enqueued_at`, and does not have it yet.
    pub(super) fn select_task_time(
        &self,
        index: &IndexView,
        enqueued_at: Option<TimestampMicros>,
    ) -> Option<TaskTime> {
        match self.time_token {
            None if self.stores_task_time(index) => enqueued_at.map(TaskTime::Known),
            token => Some(TaskTime::Token(token.unwrap_or(1))),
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
        if let Some((kind, _, newest)) = self.get_version_range() {
            index.metadata.versions.require_kind(&mut index.floors, kind)?;
            let is_replacement =
                self.get_upload().is_some_and(|upload| upload.method == WriteMethod::Replace);
            if is_replacement && self.has_selection() && self.filter.is_none() {
                index.metadata.versions.raise_min_version(newest);
            }
        }
        self.filter.as_ref().map(|filter| check_deletion_filter(index, filter)).transpose()
    }

    /// Fails on a version from the future, which would block every later write to its document.
    pub(super) fn check_version_lead(&self, enqueued_at: TimestampMicros) -> Result<(), ApiError> {
        let limit = WriteVersion::from_timestamp(enqueued_at + MAX_VERSION_LEAD_MICROS);
        let message = "The version is more than a day ahead of the cluster's clock.";
        let create_error = || ApiError::new(ErrorCode::InvalidDocumentVersion, message);
        if let Some(Upload { payload, .. }) = self.get_upload()
            && let Some(range) = payload.versions
            && range.kind == VersionKind::Time
            && range.newest > limit
        {
            return Err(payload.documents.locate_error(range.newest_position, create_error()));
        }
        match self.version {
            Some((VersionKind::Time, version)) if version > limit => Err(create_error()),
            _ => Ok(()),
        }
    }

    /// Accounts for the documents that were written, of which `selected_count` were selected.
    pub(super) fn finish_change(
        &self,
        (files, index): (&FileStore, &mut IndexView),
        summary: &ChangeSummary,
        selected_count: u64,
        enqueued_at: TimestampMicros,
    ) -> Result<DocumentCounts, TaskError> {
        if let Some(Upload { method: WriteMethod::Update, payload, .. }) = self.get_upload()
            && self.rules.checks_case_in_index()
        {
            check_update_case(index, &payload.documents, &summary.totals.list_added_fields())?;
        }
        let stores_task_time = self.stores_task_time(index);
        let IndexView { metadata, floors, .. } = index;
        metadata.totals.apply_delta(&summary.totals, metadata.next_sequence);
        check_field_count(metadata.totals.field_counts.len())?;
        // The first sequence of a task also names the group of its segments.
        metadata.next_sequence += match self.get_upload() {
            Some(upload) => upload.payload.documents.document_count().into(),
            None => u64::from(self.version.is_some()),
        };
        if let Some(feed) = self.get_full_feed() {
            check_deleted_fraction(feed, summary.counts.removed as u64, selected_count)?;
            let task_version = stores_task_time.then(|| WriteVersion::from_timestamp(enqueued_at));
            if let Some(version) = self.get_fixed_version().or(task_version) {
                if metadata.versions.keeps_history() {
                    let kind = match self.get_upload().map(|upload| upload.method) {
                        Some(WriteMethod::Replace) => SelectionKind::ReplaceFeed,
                        _ => SelectionKind::UpdateFeed,
                    };
                    let task = (version, self.compute_feed_hash().unwrap_or(0));
                    metadata.versions.record_selection(
                        feed.filter.clone(),
                        kind,
                        task,
                        enqueued_at,
                    );
                } else {
                    metadata.versions.raise_feed_floor(
                        feed.filter.as_deref(),
                        version,
                        enqueued_at,
                    );
                }
            }
        } else if let (Some(filter), Some((_, version))) = (&self.filter, self.version)
            && metadata.versions.keeps_history()
        {
            let filter = Some(filter.to_string());
            metadata.versions.record_selection(
                filter,
                SelectionKind::Deletion,
                (version, 0),
                enqueued_at,
            );
        }
        if self.version_attribute.is_some() {
            let new_floors = (summary.floors.iter())
                .map(|(id, floor, condition)| (id.as_str(), *floor, condition.as_deref()));
            let time_token = self.time_token.filter(|_| stores_task_time);
            metadata.versions.record_floors(
                (files, floors),
                new_floors,
                time_token,
                enqueued_at,
            )?;
        }
        correct_floors((files, index), (self, summary), enqueued_at)?;
        Ok(summary.counts)
    }
}

impl Upload {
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

/// Whether some document of `index` has a top-level key with a dot.
pub(super) fn has_dotted_fields(index: &IndexView) -> bool {
    index.field_distribution().keys().any(|name| name.contains('.'))
}

fn check_deleted_fraction(
    feed: &FullFeed,
    deleted_count: u64,
    selected_count: u64,
) -> Result<(), ApiError> {
    if deleted_count * 1_000_000 <= selected_count * u64::from(feed.max_deleted_millionths) {
        return Ok(());
    }
    let message = format!(
        "The feed would delete {deleted_count} of the {selected_count} documents that it covers, \
         which is more than the `maxDeletedFraction` of {}. Check that the file is complete, or \
         raise the parameter.",
        f64::from(feed.max_deleted_millionths) / 1e6
    );
    Err(ApiError::new(ErrorCode::MaxDeletedFractionExceeded, message))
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
        (None, None) => {
            infer_primary_key(documents.read_document(0, &mut RecordConverter::default())?)
                .map(Some)
        }
    }
}
