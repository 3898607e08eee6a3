//! A reference model of the section "Versions" of `docs/documents.md`. It keeps every write, and
//! computes a document by replaying its writes in version order.

use std::collections::BTreeSet;

use itertools::Itertools;
use lockstep_types::{ErrorCode, IndexOperation, WriteMethod};
use serde_json::{Value, json};

use crate::model::{LOWEST, ModelIndex, VERSION_ATTRIBUTE, Version, get_id, parse_version};
use crate::refusals::Refusal;
use crate::write_log::{Effect, Rank, WriteLog};

impl ModelIndex {
    /// Reads a version of a task, and fixes the kind of the index.
    fn read_version(&mut self, value: &Value) -> Option<Version> {
        let (version, is_time) = parse_version(value).filter(|_| self.is_versioned())?;
        if self.log.has_times.is_none() && !is_time {
            self.restart_documents();
        }
        self.log.has_times = Some(is_time);
        Some(version)
    }

    fn restart_documents(&mut self) {
        let history_start = self.log.history_start.map(|_| 0);
        self.log = WriteLog::default();
        (self.log.has_had_setting, self.log.history_start) = (true, history_start);
        for document in &self.documents {
            self.log.restart_document(&get_id(&document["id"]), Some(document));
        }
    }

    fn get_implicit_time(&self, time: i64) -> Option<Version> {
        (self.is_versioned() && self.log.has_times != Some(false)).then_some((time, 0))
    }

    /// Logs a write of `id`. Without a `version`, it takes one above the stored version.
    fn log_write(&mut self, id: &str, version: Option<Version>, time: i64, effect: Effect) -> Rank {
        let old = self.log.replay_writes(id);
        let Some(version) = version else {
            let (value, step) = old.newest.map_or(LOWEST, |rank| rank.0);
            let (implicit, is_deletion) =
                (self.get_implicit_time(time), !matches!(effect, Effect::Row(..)));
            let version = match self.log.unversioned_rank.filter(|rank| old.newest == Some(*rank)) {
                Some((version, _)) if self.log.has_shared_time && implicit == Some(version) => {
                    version
                }
                _ => implicit.unwrap_or(LOWEST).max((value, step + 1)),
            };
            let rank = self.log.append_write(Some(id), version, effect);
            self.log.unversioned_rank = Some(rank);
            self.log.add_exemptions(id, (version, rank.1 + 1));
            self.log.feed_deletions.extend((is_deletion && self.log.is_feed_task).then_some(rank));
            self.log.record_floor(id, &old);
            return rank;
        };
        if self.log.changes_deleted_value(id, version, &effect) {
            self.log.allowed_refusals.insert(Refusal::DeletedValue(id.to_owned()));
        }
        let rank = self.log.append_write(Some(id), version, effect.clone());
        self.log.drop_unused_exemptions(id);
        if self.log.is_write_too_late(id, version, &effect) {
            self.log.allowed_refusals.insert(Refusal::NewerFilter(id.to_owned()));
        }
        self.log.record_filtered_deletions(id);
        self.log.record_floor(id, &old);
        rank
    }

    /// Stores the replay of `id`. Its keys are in the order of `keys`.
    fn store_replay(&mut self, id: &str, keys: Vec<String>) {
        self.log.record_filtered_deletions(id);
        let replay = self.log.replay_writes(id);
        let position = self.find_position(id);
        let is_deleted = |floor: &Rank| {
            let is_unfiltered = |(rank, effect): &(Rank, Effect)| {
                rank == floor && matches!(effect, Effect::Filter { filter: None, .. })
            };
            position.is_some() || !self.log.filters.iter().any(is_unfiltered)
        };
        if replay.floor.as_ref().is_some_and(is_deleted)
            && replay.fields.is_empty()
            && self.is_versioned()
        {
            let mut writes = Vec::from_iter(self.log.list_writes(id).into_iter().cloned());
            writes.retain(|(rank, effect)| {
                !matches!(effect, Effect::Filter { .. })
                    || replay.matched_filters.contains(rank) && !self.log.is_exempt(id, *rank)
            });
            self.log.deleted_writes.insert(id.to_owned(), writes);
        }
        if let Some(floor) = replay.floor.filter(|_| replay.fields.is_empty()) {
            self.log.forget_listings(id, Some(floor));
        }
        let keys = keys.iter().chain(replay.fields.keys());
        let document = Value::from_iter(
            keys.filter_map(|key| Some((key.clone(), replay.fields.get(key)?.0.clone()))),
        );
        match (position, replay.fields.is_empty()) {
            (Some(position), true) => drop(self.documents.remove(position)),
            (Some(position), false) => self.documents[position] = document,
            (None, true) => {}
            (None, false) => self.documents.push(document),
        }
    }

    fn list_keys(&self, id: &str) -> Vec<String> {
        let document = self.find_position(id).map(|position| &self.documents[position]);
        document.into_iter().flat_map(|it| it.as_object().unwrap().keys().cloned()).collect()
    }

    /// Deletes what `filter` covers and `named_ids` lacks. Returns the number of changed documents.
    fn log_filter(
        &mut self,
        effect: Effect,
        version: Option<Version>,
        time: i64,
    ) -> Result<usize, ErrorCode> {
        let Effect::Filter { filter, named_ids, method } = &effect else { unreachable!() };
        let mut matching_ids = self.list_matching_ids(filter.as_deref())?;
        matching_ids.retain(|id| !named_ids.contains(id));
        if version.is_none() {
            // A feed that takes its `enqueuedAt` also covers late writes.
            let is_timed = method.and(self.get_implicit_time(time)).is_some() && filter.is_some();
            for id in &matching_ids {
                self.log_write(
                    id,
                    None,
                    time,
                    if is_timed { effect.clone() } else { Effect::Deletion },
                );
            }
        }
        let ids = Vec::from_iter(self.log.writes.keys().cloned());
        let is_versioned = version.is_some();
        let old_replays = Vec::from_iter(ids.iter().map(|id| self.log.replay_writes(id)));
        if let Some(version) = version.or(method.and(self.get_implicit_time(time))) {
            let rank = self.log.append_write(None, version, effect.clone());
            if self.get_implicit_time(time).is_some_and(|now| version >= now) {
                self.log.future_filters.insert(rank);
            }
            self.log.timed_feeds.extend((!is_versioned).then_some(rank));
            for (id, old) in ids.iter().zip(old_replays) {
                self.log.record_floor(id, &old);
                if is_versioned {
                    if !named_ids.contains(id) {
                        self.log.allow_restoration_refusal(id, (version, filter.as_deref()), &old);
                    }
                    if !named_ids.contains(id) && self.find_position(id).is_some() {
                        self.log.allow_filter_refusals(id, version, filter.as_deref(), &old);
                    }
                } else if self.find_position(id).is_some() {
                    self.log.exemptions.entry(id.clone()).or_default().insert(rank);
                    self.log.drop_unused_exemptions(id);
                }
            }
        }
        let old_documents = self.documents.clone();
        for id in &ids {
            self.store_replay(id, self.list_keys(id));
        }
        Ok(old_documents.iter().filter(|old| !self.documents.contains(old)).count())
    }

    /// Counts the documents that matched `filter` at `version`, or match it after a newer floor.
    fn count_covered_documents(
        &self,
        filter: Option<&str>,
        version: Option<Version>,
    ) -> Result<usize, ErrorCode> {
        let matching_ids = self.list_matching_ids(filter)?;
        let Some(version) = version else { return Ok(matching_ids.len()) };
        let is_covered = |id: &String| match self.log.replay_writes(id).floor {
            Some(floor) if floor.0 > version => matching_ids.contains(id),
            _ => self.log.replay_writes_until(id, version).matches_filter(filter),
        };
        Ok(self.documents.iter().map(|document| get_id(&document["id"])).filter(is_covered).count())
    }

    /// Returns the number of indexed documents.
    fn log_rows(
        &mut self,
        rows: &[Value],
        operation: &IndexOperation,
        version: Option<Version>,
        time: i64,
    ) -> Result<usize, ErrorCode> {
        let IndexOperation::WriteDocuments { method, skip_creation, ref full_feed, .. } =
            *operation
        else {
            unreachable!()
        };
        if rows.iter().any(|row| row["id"].is_null()) {
            return Err(ErrorCode::MissingDocumentId);
        }
        if rows.is_empty() && full_feed.is_some() {
            return Err(ErrorCode::MaxDeletedFractionExceeded);
        }
        let row_versions =
            Vec::from_iter(rows.iter().map(|row| self.read_version(&row[VERSION_ATTRIBUTE])));
        let newest = full_feed.as_ref().and(*row_versions.iter().max().unwrap_or(&None));
        let is_mixed =
            version.is_none() && newest.is_some() && !row_versions.iter().flatten().all_equal();
        let (row_parameter, version) = (version, version.or(newest));
        let filter = full_feed.as_ref().and_then(|feed| feed.filter.clone());
        let covered_count = self.count_covered_documents(filter.as_deref(), version)?;
        let mut ids = Vec::from_iter(rows.iter().map(|row| get_id(&row["id"])));
        let mut seen = BTreeSet::new();
        ids.retain(|id| seen.insert(id.clone()));

        self.log.has_shared_time |= full_feed.is_some();
        let mut indexed_count = 0;
        ids.retain(|id| !skip_creation || self.find_position(id).is_some());
        for id in &ids {
            let writes =
                rows.iter().zip(&row_versions).filter(|(row, _)| get_id(&row["id"]) == *id);
            let mut writes =
                Vec::from_iter(writes.map(|(row, own)| (row, row_parameter.or(*own).or(newest))));
            if self.log.has_times != Some(false) {
                writes.sort_by_key(|(_, version)| version.is_none());
            }
            let (mut keys, mut is_applied) = (self.list_keys(id), false);
            let range = writes.iter().filter_map(|(_, version)| *version).minmax().into_option();
            let is_restored = range.filter(|_| is_mixed).is_some_and(|(oldest, newest)| {
                self.log.restore_id(id, [oldest, newest], version.unwrap())
            });
            let all_row_keys = writes.iter().flat_map(|(row, _)| row.as_object().unwrap().keys());
            let restored_keys = is_restored.then(|| all_row_keys.cloned().collect());
            for (row, own_version) in writes {
                if let Some(own_version) = own_version.filter(|_| is_mixed) {
                    let start =
                        self.log.replay_writes(id).floor.max(Some((own_version, usize::MAX)));
                    self.log.exempt_from_feeds(id, start.unwrap(), version.unwrap());
                }
                let (mut row, old_floor) = (row.clone(), self.log.replay_writes(id).floor);
                if method == WriteMethod::Update
                    && row["size"].is_object()
                    && let Some(width) = row.as_object_mut().unwrap().shift_remove("size.width")
                {
                    row["size"]["width"] = width;
                }
                let rank = self.log_write(id, own_version, time, Effect::Row(method, row.clone()));
                let floor = self.log.replay_writes(id).floor;
                if full_feed.is_some() && floor > Some(rank) {
                    self.log.discarded_rows.insert(rank);
                } else if let Some(old_floor) = old_floor.filter(|it| is_mixed && *it > rank) {
                    self.log.forget_removed_rows(id, rank, old_floor);
                }
                let final_floor = floor.filter(|it| full_feed.is_some() && *it < rank);
                self.log.final_floors.extend(final_floor.map(|it| (id.clone(), it)));
                let replay = self.log.replay_writes(id);
                is_applied |= replay.has_write(rank, &row);
                let mut row_keys = Vec::from_iter(row.as_object().unwrap().keys().cloned());
                if method == WriteMethod::Update && !keys.is_empty() {
                    row_keys.sort_by_key(|key| key.contains('.'));
                }
                keys = match method == WriteMethod::Replace && replay.floor != old_floor {
                    true => {
                        keys.sort_by_key(|key| key.contains('.'));
                        [row_keys, keys].concat()
                    }
                    false => [keys, row_keys].concat(),
                };
                keys.retain(|key| replay.fields.contains_key(key));
            }
            self.store_replay(id, restored_keys.unwrap_or(keys));
            indexed_count += usize::from(is_applied);
        }

        let Some(feed) = full_feed else { return Ok(indexed_count) };
        let effect = Effect::Filter { filter, named_ids: ids, method: Some(method) };
        self.log
            .mixed_feeds
            .extend(version.filter(|_| is_mixed).map(|it| (it, self.log.arrival_count + 1)));
        let deleted_count = self.log_filter(effect, version, time)?;
        if deleted_count * 1_000_000 > covered_count * feed.max_deleted_millionths as usize {
            return Err(ErrorCode::MaxDeletedFractionExceeded);
        }
        Ok(indexed_count)
    }

    fn update_settings(&mut self, patch: &Value) {
        for (name, value) in patch.as_object().unwrap() {
            self.settings[name] = value.clone();
        }
        if self.is_versioned() && self.log.has_times.is_none() {
            let mut versions =
                self.documents.iter().map(|it| parse_version(&it[VERSION_ATTRIBUTE]));
            let has_times = versions.find_map(|version| Some(version?.1));
            if !self.log.has_had_setting || has_times == Some(false) {
                self.restart_documents();
            }
            self.log.has_times = has_times;
        }
        let start = self.log.history_start.unwrap_or(self.log.arrival_count);
        self.log.history_start = self.has_setting("filterableAttributes", "price").then_some(start);
    }

    /// Keeps only the floors of the ids that were deleted before.
    fn delete_all_documents(&mut self) {
        self.log.filters.clear();
        self.log.discarded_rows.extend(self.log.writes.values().flatten().map(|(rank, _)| *rank));
        self.documents.clear();
        for id in Vec::from_iter(self.log.writes.keys().cloned()) {
            self.log.restart_document(&id, None);
        }
    }

    /// Like `log_operation`. Without `versionAttribute`, only the changed documents lose their versions.
    pub fn apply_in_version_order(
        &mut self,
        operation: &IndexOperation,
        payload: &Value,
        time: i64,
    ) -> Result<usize, ErrorCode> {
        use IndexOperation::*;
        let old = self.clone();
        let count = self.log_operation(operation, payload, time)?;
        if !old.is_versioned()
            && !matches!(operation, UpdateSettings { .. } | DeleteAllDocuments { .. })
        {
            let ids = std::mem::replace(&mut self.log, old.log.clone()).writes.into_keys();
            for id in ids {
                let before = old.find_position(&id).map(|position| &old.documents[position]);
                let after = self.find_position(&id).map(|position| &self.documents[position]);
                if before.map(Value::to_string) != after.map(Value::to_string) {
                    self.log.restart_document(&id, after);
                }
            }
        }
        Ok(count)
    }

    /// Returns the number of indexed documents, or that of deleted ones.
    fn log_operation(
        &mut self,
        operation: &IndexOperation,
        payload: &Value,
        time: i64,
    ) -> Result<usize, ErrorCode> {
        use IndexOperation::*;
        if operation.get_version().is_some() && !self.is_versioned() {
            return Err(ErrorCode::InvalidDocumentVersion);
        }
        let version = self.read_version(&json!(operation.get_version()));
        let old_documents = self.documents.clone();
        self.log.is_feed_task = matches!(operation, WriteDocuments { full_feed: Some(_), .. });
        match operation {
            WriteDocuments { .. } => {
                return self.log_rows(payload.as_array().unwrap(), operation, version, time);
            }
            DeleteDocumentsById { .. } => {
                for id in BTreeSet::from_iter(payload.as_array().unwrap().iter().map(get_id)) {
                    self.log_write(&id, version, time, Effect::Deletion);
                    self.store_replay(&id, self.list_keys(&id));
                }
            }
            DeleteDocumentsByFilter { .. } => {
                let filter = payload.as_str().map(str::to_owned);
                let effect = Effect::Filter { filter, named_ids: Vec::new(), method: None };
                self.log_filter(effect, version, time)?;
            }
            DeleteAllDocuments { .. } | DeleteIndex { .. } => self.delete_all_documents(),
            UpdateSettings { .. } => self.update_settings(payload),
            _ => unreachable!("the generator does not produce {operation:?}"),
        }
        let old_ids = old_documents.iter().map(|document| get_id(&document["id"]));
        Ok(old_ids.filter(|id| self.find_position(id).is_none()).count())
    }
}
