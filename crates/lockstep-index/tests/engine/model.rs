//! A reference model of the index state, with the version rules of cluster version 2.
//! `replay_model` has those of later cluster versions.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{ErrorCode, FullFeed, IndexOperation, WriteMethod};
use serde_json::{Map, Value, json};

use crate::generator::PADDING_BYTES;
use crate::harness::Task;
use crate::refusals::Refusal;
use crate::write_log::WriteLog;

pub const VERSION_ATTRIBUTE: &str = "version";

/// A number or a time in microseconds, and the count of unversioned writes just above it.
pub type Version = (i64, u32);
pub const LOWEST: Version = (i64::MIN, 0);

/// Returns the version in a document or parameter, and whether it is a time in the first second of 1970.
pub fn parse_version(value: &Value) -> Option<(Version, bool)> {
    let text = get_id(value);
    let micros = text.strip_prefix("1970-01-01T00:00:00.").and_then(|rest| rest.strip_suffix('Z'));
    Some(((micros.unwrap_or(&text).parse().ok()?, 0), micros.is_some()))
}

pub fn get_id(value: &Value) -> String {
    value.to_string().replace('"', "")
}

/// Evaluates `price = N`, the only filter of the model.
pub fn matches_filter(document: &Value, filter: Option<&str>) -> bool {
    filter.is_none_or(|filter| filter == format!("price = {}", document["price"]))
}

#[derive(Clone, Default)]
struct Versions {
    /// `None` until the index has seen a number or a time.
    has_times: Option<bool>,
    /// By id and key.
    fields: BTreeMap<(String, String), Version>,
    /// By id, whether it has a document or not.
    floors: BTreeMap<String, Version>,
    feed_floors: BTreeMap<Option<String>, Version>,
}

#[derive(Clone, Default)]
pub struct ModelIndex {
    /// In the order of first insertion.
    pub documents: Vec<Value>,
    /// Only the settings that a task has set.
    pub settings: Value,
    versions: Versions,
    pub log: WriteLog,
}

impl ModelIndex {
    pub fn has_setting(&self, name: &str, attribute: &str) -> bool {
        self.settings[name]
            .as_array()
            .is_some_and(|attributes| attributes.contains(&json!(attribute)))
    }

    pub fn is_versioned(&self) -> bool {
        self.settings["versionAttribute"].is_string()
    }

    pub fn find_position(&self, id: &str) -> Option<usize> {
        self.documents.iter().position(|document| get_id(&document["id"]) == id)
    }

    fn restart_versions(&mut self, has_times: Option<bool>) {
        self.versions = Versions { has_times, ..Versions::default() };
        for document in &self.documents {
            let (id, stored) =
                (get_id(&document["id"]), parse_version(&document[VERSION_ATTRIBUTE]));
            let version = stored.map_or(LOWEST, |(version, _)| version);
            self.versions.floors.insert(id.clone(), version);
            let keys = document.as_object().unwrap().keys();
            self.versions.fields.extend(keys.map(|key| ((id.clone(), key.clone()), version)));
        }
    }

    fn get_floor(&self, id: &str) -> Version {
        let feed_floor =
            self.versions.feed_floors.get(&None).filter(|_| self.find_position(id).is_none());
        self.versions.floors.get(id).max(feed_floor).copied().unwrap_or(LOWEST)
    }

    fn select_version(&self, id: &str, version: Option<Version>, time: i64) -> Version {
        let fields = self.versions.fields.iter().filter(|((field_id, _), _)| field_id == id);
        let (value, step) = fields.map(|(_, version)| *version).fold(self.get_floor(id), Ord::max);
        let takes_time = self.is_versioned() && self.versions.has_times != Some(false);
        version.unwrap_or((value, step + 1).max(if takes_time { (time, 0) } else { LOWEST }))
    }

    /// Raises the floor, and returns the fields that outlast `version`.
    fn remove_fields(
        &mut self,
        id: &str,
        document: &Value,
        version: Version,
    ) -> Map<String, Value> {
        self.versions.floors.insert(id.to_owned(), version);
        self.versions.fields.retain(|(field_id, _), stored| field_id != id || *stored > version);
        let mut fields = document.as_object().unwrap().clone();
        fields.retain(|key, _| self.versions.fields.contains_key(&(id.to_owned(), key.clone())));
        fields
    }

    /// Returns whether the document has changed.
    fn delete_document(&mut self, id: &str, version: Option<Version>, time: i64) -> bool {
        let version = self.select_version(id, version, time);
        let position = self.find_position(id);
        if version < self.get_floor(id) {
            return false;
        }
        let old = position.map_or(json!({}), |position| self.documents[position].clone());
        let remaining = Value::from(self.remove_fields(id, &old, version));
        match position {
            Some(position) if remaining == json!({}) => drop(self.documents.remove(position)),
            Some(position) => self.documents[position] = remaining.clone(),
            None => {}
        }
        remaining != old
    }

    /// Returns `false` if the stored field is newer.
    fn set_field(
        &mut self,
        document: &mut Value,
        id: &str,
        (key, value): (&str, &Value),
        version: Version,
    ) -> bool {
        let is_nested =
            key == "size.width" && document.get(key).is_none() && document["size"].is_object();
        let owner = (id.to_owned(), if is_nested { "size" } else { key }.to_owned());
        let shadowed = (key == "size").then(|| (id.to_owned(), "size.width".to_owned()));
        let fields = &mut self.versions.fields;
        if shadowed.iter().chain([&owner]).any(|field| fields.get(field) > Some(&version)) {
            return false;
        }
        if let Some(shadowed) = shadowed {
            document.as_object_mut().unwrap().shift_remove(&shadowed.1);
            fields.remove(&shadowed);
        }
        fields.insert(owner, version);
        *(if is_nested { &mut document["size"]["width"] } else { &mut document[key] }) =
            value.clone();
        true
    }

    /// Returns whether some field of `row` was taken.
    fn write_document(
        &mut self,
        row: &Value,
        method: WriteMethod,
        version: Option<Version>,
        time: i64,
    ) -> bool {
        let id = &get_id(&row["id"]);
        let (version, floor) = (self.select_version(id, version, time), self.get_floor(id));
        if version < floor {
            return false;
        }
        self.versions.floors.insert(id.clone(), floor);
        let position = self.find_position(id);
        let mut document = position.map_or(json!({}), |position| self.documents[position].clone());
        let mut fields = Vec::from_iter(row.as_object().unwrap());
        let mut is_applied = false;
        if method == WriteMethod::Update && position.is_some() {
            fields.sort_by_key(|(key, _)| key.contains('.'));
            for (key, value) in fields {
                is_applied |= self.set_field(&mut document, id, (key, value), version);
            }
        } else {
            let newer = match method {
                WriteMethod::Replace => self.remove_fields(id, &document, version),
                WriteMethod::Update => Map::new(),
            };
            let take_version =
                |key: &String| self.versions.fields.remove(&(id.clone(), key.clone())).unwrap();
            let newer_versions = Vec::from_iter(newer.keys().map(take_version));
            self.versions
                .fields
                .extend(fields.iter().map(|(key, _)| ((id.clone(), key.to_string()), version)));
            document = row.clone();
            for ((key, value), newer_version) in newer.iter().zip(newer_versions) {
                self.set_field(&mut document, id, (key, value), newer_version);
            }
            is_applied = self
                .versions
                .fields
                .iter()
                .any(|((field_id, _), stored)| field_id == id && *stored == version);
        }
        match position {
            Some(position) => self.documents[position] = document,
            None => self.documents.push(document),
        }
        is_applied
    }

    pub fn list_matching_ids(&self, filter: Option<&str>) -> Result<Vec<String>, ErrorCode> {
        if filter.is_some() && !self.has_setting("filterableAttributes", "price") {
            return Err(ErrorCode::InvalidDocumentFilter);
        }
        let matching = self.documents.iter().filter(|document| matches_filter(document, filter));
        Ok(matching.map(|document| get_id(&document["id"])).collect())
    }

    /// Reads a version of a task, and fixes the kind of the index.
    fn take_version(&mut self, value: &Value) -> Option<Version> {
        let (version, is_time) = parse_version(value).filter(|_| self.is_versioned())?;
        if self.versions.has_times.is_none() && !is_time {
            self.restart_versions(None);
        }
        self.versions.has_times = Some(is_time);
        Some(version)
    }

    /// Returns the number of indexed documents.
    fn write_rows(
        &mut self,
        rows: &[Value],
        operation: &IndexOperation,
        fixed: Option<Version>,
        time: i64,
    ) -> Result<usize, ErrorCode> {
        let IndexOperation::WriteDocuments { method, skip_creation, ref full_feed, .. } =
            *operation
        else {
            unreachable!()
        };
        if rows.is_empty() && full_feed.is_some() {
            return Err(ErrorCode::MaxDeletedFractionExceeded);
        }
        let row_versions =
            Vec::from_iter(rows.iter().map(|row| self.take_version(&row[VERSION_ATTRIBUTE])));
        let fixed = fixed.or(full_feed.as_ref().and(row_versions.iter().copied().max().flatten()));
        let filter = full_feed.as_ref().and_then(|feed| feed.filter.clone());
        let covered_ids = self.list_matching_ids(filter.as_deref())?;
        let mut ids = Vec::from_iter(rows.iter().map(|row| get_id(&row["id"])));
        let mut seen = BTreeSet::new();
        ids.retain(|id| seen.insert(id.clone()));

        let mut indexed_count = 0;
        for id in &ids {
            let (is_new, before) = (self.find_position(id).is_none(), self.clone());
            let writes =
                rows.iter().zip(&row_versions).filter(|(row, _)| get_id(&row["id"]) == *id);
            let mut writes = Vec::from_iter(writes.map(|(row, version)| (row, fixed.or(*version))));
            if self.versions.has_times != Some(false) {
                writes.sort_by_key(|(_, version)| version.is_none());
            }
            let (mut is_applied, mut shared_time) = (false, None);
            for &(row, version) in writes.iter().filter(|_| !is_new || !skip_creation) {
                if version.is_none() && (self.log.has_shared_time || full_feed.is_some()) {
                    let assigned = self.select_version(id, None, time);
                    shared_time = shared_time.or((assigned == (time, 0)).then_some(assigned));
                }
                let version = version.or(shared_time);
                is_applied |= self.write_document(row, method, version, time);
            }
            let is_covered = |(filter, floor): (&Option<String>, &Version)| {
                writes.iter().all(|(_, version)| version.is_some_and(|version| version < *floor))
                    && matches_filter(self.documents.last().unwrap(), filter.as_deref())
                    && self.has_setting("filterableAttributes", "price")
            };
            if is_new && is_applied && self.versions.feed_floors.iter().any(is_covered) {
                (*self, is_applied) = (before, false);
            }
            indexed_count += usize::from(is_applied);
        }

        let Some(FullFeed { max_deleted_millionths, .. }) = *full_feed else {
            return Ok(indexed_count);
        };
        let missing_ids = covered_ids.iter().filter(|id| !ids.contains(id));
        let removed_count = missing_ids.filter(|id| self.delete_document(id, fixed, time)).count();
        if removed_count * 1_000_000 > covered_ids.len() * max_deleted_millionths as usize {
            return Err(ErrorCode::MaxDeletedFractionExceeded);
        }
        let takes_time = self.is_versioned() && self.versions.has_times != Some(false);
        if let Some(version) = fixed.or(takes_time.then_some((time, 0))) {
            let floor = self.versions.feed_floors.entry(filter).or_insert(version);
            *floor = version.max(*floor);
        }
        Ok(indexed_count)
    }

    /// Returns the number of indexed documents, or that of deleted ones.
    fn apply_operation(
        &mut self,
        operation: &IndexOperation,
        payload: &Value,
        time: i64,
    ) -> Result<usize, ErrorCode> {
        use IndexOperation::*;
        if operation.get_version().is_some() && !self.is_versioned() {
            return Err(ErrorCode::InvalidDocumentVersion);
        }
        let (version, old_count) =
            (self.take_version(&json!(operation.get_version())), self.documents.len());
        let deleted_ids = match operation {
            WriteDocuments { .. } => {
                let rows = payload.as_array().unwrap();
                if rows.iter().any(|row| row["id"].is_null()) {
                    return Err(ErrorCode::MissingDocumentId);
                }
                return self.write_rows(rows, operation, version, time);
            }
            DeleteDocumentsById { .. } => payload.as_array().unwrap().iter().map(get_id).collect(),
            DeleteDocumentsByFilter { .. } => self.list_matching_ids(payload.as_str())?,
            DeleteAllDocuments { .. } | DeleteIndex { .. } => {
                self.documents.clear();
                self.restart_versions(None);
                Vec::new()
            }
            UpdateSettings { .. } => {
                let was_versioned = self.is_versioned();
                for (name, value) in payload.as_object().unwrap() {
                    self.settings[name] = value.clone();
                }
                if self.is_versioned() != was_versioned {
                    let first = self
                        .documents
                        .iter()
                        .find_map(|document| parse_version(&document[VERSION_ATTRIBUTE]));
                    self.restart_versions(first.map(|(_, is_time)| is_time));
                }
                Vec::new()
            }
            _ => unreachable!("the generator does not produce {operation:?}"),
        };
        for id in BTreeSet::from_iter(deleted_ids) {
            self.delete_document(&id, version, time);
        }
        Ok(old_count - self.documents.len())
    }
}

#[derive(Clone, Default)]
pub struct Model {
    pub indexes: BTreeMap<String, ModelIndex>,
    pub engine_version: u32,
    /// The errors with which the manual lets the last task fail as too late.
    pub allowed_refusals: BTreeSet<Refusal>,
}

impl Model {
    /// Returns the first document count in the task's details.
    pub fn apply_task(&mut self, task: &Task, enqueued_at: u64) -> Result<usize, ErrorCode> {
        use IndexOperation::*;
        let payload: Value = serde_json::from_str(&task.payload).unwrap();
        self.allowed_refusals.clear();
        if let SwapIndexes { swaps } = &task.operation {
            let (left_uid, right_uid) = swaps[0].indexes.clone();
            let get_index = |uid| self.indexes.get(uid).cloned().ok_or(ErrorCode::IndexNotFound);
            let (left, right) = (get_index(&left_uid)?, get_index(&right_uid)?);
            self.indexes.extend([(left_uid, right), (right_uid, left)]);
            return Ok(0);
        }
        let uid = task.operation.index_uid().unwrap();
        if matches!(task.operation, WriteDocuments { .. } | UpdateSettings { .. }) {
            self.indexes.entry(uid.to_owned()).or_default();
        }
        let mut index = self.indexes.get(uid).cloned().ok_or(ErrorCode::IndexNotFound)?;
        index.log.has_shared_time = task.payload.len() > PADDING_BYTES;
        let result = match self.engine_version {
            2 => index.apply_operation(&task.operation, &payload, enqueued_at as i64),
            _ => index.apply_in_version_order(&task.operation, &payload, enqueued_at as i64),
        };
        self.allowed_refusals = std::mem::take(&mut index.log.allowed_refusals);
        let count = result?;
        match task.operation {
            DeleteIndex { .. } => self.indexes.remove(uid),
            _ => self.indexes.insert(uid.to_owned(), index),
        };
        Ok(count)
    }
}
