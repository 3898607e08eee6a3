//! The versions of one task, and what the task reads from and adds to those of the whole index.

use std::io;
use std::sync::Arc;

use lockstep_types::{
    ApiError, ErrorCode, IndexOperation, TimestampMicros, VerifiedPayload, WriteMethod,
};
use serde_json::Value;

use super::filter_floors::{FilterFloors, list_filter_paths};
use super::stored::{
    FloorCondition, ParsedVersion, SelectionKind, TaskTime, VersionKind, VersionRules,
    WriteVersion, create_time_token, has_empty_version, hash_feed, parse_version, read_version,
};
use super::write::{Action, Write, WriteRules};
use crate::IndexView;
use crate::filter::{Filter, parse_deletion_filter};
use crate::migration::TaskRules;
use crate::payload::DocumentPayload;
use crate::storage::FileStore;

/// A task fails if it has a version that is this far ahead of its `enqueuedAt`.
const MAX_VERSION_LEAD_MICROS: u64 = 86_400_000_000;

/// The rows without a version in a payload of this size refer to their task's time by a token.
/// Each token is stored for good, so smaller payloads wait for their time instead.
const MIN_TIME_TOKEN_PAYLOAD_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
struct VersionRange {
    kind: VersionKind,
    oldest: WriteVersion,
    newest: WriteVersion,
    /// The position of the first row with the newest version.
    newest_position: u32,
}

/// The versions in some rows of a payload.
#[derive(Clone, Copy, Default)]
pub(crate) struct RowVersions {
    /// The range of the numbers and that of the times.
    ranges: [Option<VersionRange>; 2],
    has_unversioned_rows: bool,
    /// Whether one of those has `null` or `""` in the attribute.
    has_empty_versions: bool,
}

impl RowVersions {
    /// Fails if `row` has an invalid version in `attribute`.
    pub fn add_row(
        &mut self,
        attribute: Option<&str>,
        position: u32,
        row: &str,
    ) -> Result<(), ApiError> {
        match attribute.map(|name| read_version(row, name)).transpose()?.flatten() {
            Some((kind, version)) => self.extend_range(VersionRange {
                kind,
                oldest: version,
                newest: version,
                newest_position: position,
            }),
            None => {
                self.has_unversioned_rows = true;
                self.has_empty_versions |= attribute.is_some_and(|it| has_empty_version(row, it));
            }
        }
        Ok(())
    }

    /// Combines the consecutive `chunks` of `documents`. Fails if they have numbers and times.
    pub fn from_chunks(
        chunks: impl Iterator<Item = Self>,
        documents: &DocumentPayload,
    ) -> Result<Self, ApiError> {
        let mut versions = Self::default();
        for chunk in chunks {
            chunk.ranges.into_iter().flatten().for_each(|range| versions.extend_range(range));
            versions.has_unversioned_rows |= chunk.has_unversioned_rows;
            versions.has_empty_versions |= chunk.has_empty_versions;
        }
        let [Some(numbers), Some(_)] = versions.ranges else { return Ok(versions) };
        let message =
            "The versions of an index are all numbers or all times, but the payload has both.";
        let error = ApiError::new(ErrorCode::InvalidDocumentVersion, message);
        Err(documents.locate_error(numbers.newest_position, error))
    }

    fn extend_range(&mut self, other: VersionRange) {
        let range = self.ranges[other.kind as usize].get_or_insert(other);
        range.oldest = range.oldest.min(other.oldest);
        if other.newest > range.newest {
            (range.newest, range.newest_position) = (other.newest, other.newest_position);
        }
    }

    fn get_range(&self) -> Option<VersionRange> {
        self.ranges[0].or(self.ranges[1])
    }
}

pub(crate) struct TaskVersions {
    /// The setting under which the payload was parsed.
    pub attribute: Option<String>,
    /// The version of every write and deletion, if they do not have their own.
    fixed: Option<ParsedVersion>,
    /// Whether the task is a full feed in which some row is older than `fixed`.
    has_mixed_versions: bool,
    /// `None` for a deletion.
    method: Option<WriteMethod>,
    rows: RowVersions,
    /// What the task deletes, besides ids that it lists.
    selection_kind: Option<SelectionKind>,
    /// The filter of the selection, as JSON.
    filter: Option<Arc<Value>>,
    time_token: Option<u64>,
}

/// The filters that concern a task. They are valid for every index with the same version rules.
pub(crate) struct TaskFilters {
    floors: FilterFloors,
    /// The paths that the task's filter reads, if it also applies to the writes that arrive later.
    paths: Option<Vec<String>>,
    is_feed: bool,
}

impl TaskVersions {
    /// Reads the `version` parameter. [`Self::with_payload`] completes the result.
    pub fn parse(operation: &IndexOperation, index: &IndexView) -> Result<Self, ApiError> {
        let attribute = index.settings().version_attribute.clone();
        if operation.get_version().is_some() && attribute.is_none() {
            let message = "The `version` parameter requires the `versionAttribute` setting.";
            return Err(ApiError::new(ErrorCode::InvalidDocumentVersion, message));
        }
        Ok(Self {
            attribute,
            fixed: operation.get_version().map(parse_version).transpose()?,
            has_mixed_versions: false,
            method: None,
            rows: RowVersions::default(),
            selection_kind: None,
            filter: None,
            time_token: Some(1),
        })
    }

    pub fn with_payload(
        mut self,
        (operation, payload): (&IndexOperation, &VerifiedPayload),
        rows: RowVersions,
        filter: Option<Arc<Value>>,
        rules: TaskRules,
    ) -> Self {
        self.selection_kind = filter.is_some().then_some(SelectionKind::Deletion);
        if let IndexOperation::WriteDocuments { method, skip_creation, full_feed, .. } = operation {
            self.method = Some(*method);
            if full_feed.is_some() {
                self.has_mixed_versions = !rules.raises_feed_rows()
                    && self.fixed.is_none()
                    && rows.get_range().is_some_and(|it| it.oldest < it.newest);
                self.selection_kind = Some(match method {
                    WriteMethod::Replace if !self.has_mixed_versions => SelectionKind::ReplaceFeed,
                    _ => SelectionKind::UpdateFeed,
                });
                self.fixed = self.fixed.or(rows.get_range().map(|it| (it.kind, it.newest)));
            }
            let options = *method as u64 * 2 + u64::from(*skip_creation);
            let is_large = (*payload.bytes).as_ref().len() >= MIN_TIME_TOKEN_PAYLOAD_BYTES;
            self.time_token =
                (is_large || full_feed.is_some()).then(|| create_time_token(payload.hash, options));
        }
        Self { rows, filter, ..self }
    }

    pub fn get_fixed_version(&self) -> Option<WriteVersion> {
        self.fixed.map(|(_, version)| version)
    }

    /// The version of every row, if they do not have their own.
    fn get_common_version(&self) -> Option<ParsedVersion> {
        self.fixed.filter(|_| !self.has_mixed_versions)
    }

    /// The version of a full feed whose rows have several. No feed up to that version deletes them.
    pub fn get_feed_version(&self) -> Option<WriteVersion> {
        self.get_fixed_version().filter(|_| self.has_mixed_versions)
    }

    pub fn parse_filter(&self) -> Option<Filter> {
        parse_deletion_filter(self.filter.as_ref()?).ok()
    }

    /// The kind, the oldest and the newest of the versions that the task gives.
    fn get_version_range(&self) -> Option<(VersionKind, WriteVersion, WriteVersion)> {
        let row_range = || self.rows.get_range().map(|it| (it.kind, it.oldest, it.newest));
        self.get_common_version().map(|(kind, version)| (kind, version, version)).or_else(row_range)
    }

    /// The lowest version of a write that the floor of a filter can affect, if there is such a write.
    pub fn get_oldest_version(&self, index: &IndexView) -> Option<WriteVersion> {
        let oldest = self.get_version_range().map(|(_, oldest, _)| oldest);
        match (self.method, index.metadata.versions.keeps_history()) {
            (None, false) => None,
            (Some(_), true) if self.fixed.is_none() && self.rows.has_empty_versions => {
                Some(WriteVersion::LOWEST)
            }
            // An update records which filters with its own version have arrived.
            (Some(WriteMethod::Update), true)
                if self.filter.is_none() || self.has_mixed_versions =>
            {
                oldest.map(WriteVersion::get_predecessor)
            }
            _ => oldest,
        }
    }

    /// Returns `None` unless the task is a filtered feed of [`SelectionKind::UpdateFeed`].
    fn compute_feed_hash(&self) -> Option<u64> {
        let (filter, token) = (self.filter.as_ref()?.as_str()?, self.time_token?);
        (self.selection_kind == Some(SelectionKind::UpdateFeed)).then(|| hash_feed(filter, token))
    }

    /// Whether the stamps that the task writes to `index` contain its time.
    fn stores_task_time(&self, index: &IndexView) -> bool {
        self.attribute.is_some()
            && self.fixed.is_none()
            && index.metadata.versions.uses_times()
            && self.rows.has_unversioned_rows
    }

    /// Returns `None` if the task needs its `enqueued_at`, and does not have it yet.
    pub fn select_task_time(
        &self,
        index: &IndexView,
        enqueued_at: Option<TimestampMicros>,
    ) -> Option<TaskTime> {
        match self.time_token {
            None if self.stores_task_time(index) => enqueued_at.map(TaskTime::Known),
            token => Some(TaskTime::Token(token.unwrap_or(1))),
        }
    }

    /// Fails on a version from the future, which would block every later write to its document.
    /// `documents` are the rows of an upload.
    pub fn check_version_lead(
        &self,
        documents: Option<&DocumentPayload>,
        enqueued_at: TimestampMicros,
    ) -> Result<(), ApiError> {
        let limit = WriteVersion::from_timestamp(enqueued_at + MAX_VERSION_LEAD_MICROS);
        let message = "The version is more than a day ahead of the cluster's clock.";
        let create_error = || ApiError::new(ErrorCode::InvalidDocumentVersion, message);
        if let Some((documents, range)) = documents.zip(self.rows.get_range())
            && range.kind == VersionKind::Time
            && range.newest > limit
        {
            return Err(documents.locate_error(range.newest_position, create_error()));
        }
        match self.fixed {
            Some((VersionKind::Time, version)) if version > limit => Err(create_error()),
            _ => Ok(()),
        }
    }

    /// Makes the changes to `index` that precede the writes to single documents.
    pub fn begin_task(&self, index: &mut IndexView) -> Result<(), ApiError> {
        if let Some((kind, _, newest)) = self.get_version_range() {
            index.metadata.versions.require_kind(&mut index.floors, kind)?;
            if self.selection_kind == Some(SelectionKind::ReplaceFeed) && self.filter.is_none() {
                index.metadata.versions.raise_min_version(newest);
            }
        }
        Ok(())
    }

    pub fn collect_filters(&self, index: &IndexView) -> TaskFilters {
        let mut floors =
            FilterFloors::new(index, self.get_oldest_version(index), self.get_feed_version());
        let has_floor = (self.fixed.is_some() || self.stores_task_time(index))
            && index.metadata.versions.keeps_history();
        let filter = has_floor.then(|| self.parse_filter()).flatten();
        let paths = filter.as_ref().map(list_filter_paths);
        filter.into_iter().for_each(|filter| floors.add_own_filter(filter));
        let is_feed = self.method.is_some() && self.selection_kind.is_some();
        TaskFilters { floors, paths, is_feed }
    }

    /// `row` belongs to an upload.
    pub fn create_write<'a>(&self, rules: &WriteRules, row: &'a str) -> Write<'a> {
        let action = match self.method {
            Some(WriteMethod::Update) => Action::Update(row),
            _ => Action::Replace(row),
        };
        let read_row_version = || Some(read_version(row, rules.versions?.attribute).ok()??.1);
        let version = self.get_common_version().map(|it| it.1).or_else(read_row_version);
        let version = version.or(self.get_fixed_version());
        let lowest = || self.is_version_empty(rules, row).then_some(WriteVersion::LOWEST);
        let feed_hash = rules.filter_paths.and_then(|_| self.compute_feed_hash());
        Write { action, version: version.or_else(lowest), filter_paths: None, feed_hash }
    }

    pub fn create_deletion<'a>(&self, rules: &WriteRules<'a>) -> Write<'a> {
        let (version, filter_paths) = (self.get_fixed_version(), rules.filter_paths);
        Write { action: Action::Delete, version, filter_paths, feed_hash: None }
    }

    /// Whether `row` has a version of unknown age, which counts as the lowest.
    pub fn is_version_empty(&self, rules: &WriteRules, row: &str) -> bool {
        self.rows.has_empty_versions
            && self.fixed.is_none()
            && (rules.versions)
                .is_some_and(|it| it.state.keeps_history() && has_empty_version(row, it.attribute))
    }

    /// Records the task's selection, and the `floors` of the ids that it has left absent.
    pub fn finish_task<'a>(
        &self,
        (files, index): (&FileStore, &mut IndexView),
        floors: impl Iterator<Item = (&'a str, WriteVersion, Option<&'a FloorCondition>)> + Clone,
        enqueued_at: TimestampMicros,
    ) -> io::Result<()> {
        let stores_task_time = self.stores_task_time(index);
        let task_version = stores_task_time.then(|| WriteVersion::from_timestamp(enqueued_at));
        let state = &mut index.metadata.versions;
        if let Some((kind, version)) =
            self.selection_kind.zip(self.get_fixed_version().or(task_version))
        {
            let filter = self.filter.as_ref().map(|filter| match (kind, filter.as_str()) {
                (SelectionKind::Deletion, _) | (_, None) => filter.to_string(),
                (_, Some(text)) => text.to_owned(),
            });
            if state.keeps_history() {
                let task = (version, self.compute_feed_hash().unwrap_or(0));
                state.record_selection(filter, kind, task, enqueued_at);
            } else if kind != SelectionKind::Deletion {
                state.raise_feed_floor(filter.as_deref(), version, enqueued_at);
            }
        }
        if self.attribute.is_none() {
            return Ok(());
        }
        let time_token = self.time_token.filter(|_| stores_task_time);
        state.record_floors((files, &mut index.floors), floors, time_token, enqueued_at)
    }
}

impl TaskFilters {
    /// [`TaskVersions::begin_task`] must have run on `index`.
    pub fn create_rules<'a>(
        &'a self,
        index: &'a IndexView,
        task_rules: TaskRules,
        task_time: TaskTime,
    ) -> WriteRules<'a> {
        let (settings, state, floors) = (index.settings(), &index.metadata.versions, &index.floors);
        let create_rules =
            |attribute| VersionRules { attribute, settings, state, floors, task_time };
        WriteRules {
            schema: &index.schema,
            primary_key: index.primary_key().unwrap_or_default(),
            has_dotted_keys: index
                .metadata
                .totals
                .field_counts
                .keys()
                .any(|name| name.contains('.')),
            task_rules,
            versions: settings.version_attribute.as_deref().map(create_rules),
            filter_floors: &self.floors,
            filter_paths: self.paths.as_deref(),
            is_feed: self.is_feed,
        }
    }
}
