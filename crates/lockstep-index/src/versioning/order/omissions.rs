//! Records the deletions of full feeds, and cancels them when a later feed has the id.

use std::collections::BTreeMap;

use itertools::Itertools;
use lockstep_types::ApiError;

use super::document::VersionedDocument;
use crate::versioning::stored::{KeptRow, Omission, WriteVersion};
use crate::versioning::write::{Action, Write, WriteResult};
use crate::{RawField, iterate_fields, push_field};

impl<'a> VersionedDocument<'a> {
    /// Returns the omission after a feed's deletion at `version`. It keeps the updates that followed
    /// the oldest field, because the next feed brings that one again.
    pub fn create_omission(&self, version: WriteVersion) -> Option<Omission> {
        let oldest = self.editor.iterate_versions().min();
        let has_deletion_floor = oldest.is_none_or(|oldest| oldest > self.floor);
        let mut omission = match &self.history.omission {
            _ if self.rules.task_rules.raises_feed_rows() => return None,
            Some(omission) => omission.clone(),
            None if has_deletion_floor && version == self.floor => return None,
            None if has_deletion_floor
                && oldest.is_some()
                && self.rules.versions?.may_be_earlier_feed_floor(self.floor) =>
            {
                Omission::default()
            }
            None if has_deletion_floor => Omission::from_floor(self.floor),
            // A write with the version of a deletion may have followed it.
            None => match self.rules.versions?.read_floor(self.id) {
                (floor, _, None) if floor == self.floor => Omission::from_floor(floor),
                _ => Omission::default(),
            },
        };
        // The fields of a document that a feed has already deleted are all updates.
        let start = oldest.filter(|_| self.history.omission.is_none());
        let mut updates = BTreeMap::new();
        for (key, written) in self.editor.iterate_keys() {
            if Some(written) > start && written <= version {
                let json = updates.entry(written).or_insert_with(|| "{}".to_owned());
                push_field(json, RawField { key, value: &self.editor.read_value(key) });
            }
        }
        for (version, json) in updates {
            omission.keep_row(KeptRow { version, is_update: true, json });
        }
        Some(omission)
    }

    /// Keeps `write` if the floor of a feed has skipped it. Filters stay in the index, and the row
    /// of a feed is superseded by the feed that cancels the deletion.
    pub fn keep_skipped_write(&mut self, write: &Write) {
        let is_kept = !self.rules.is_feed && write.filter_paths.is_none();
        let version = write.version.filter(|version| is_kept && *version < self.floor);
        let Some((version, omission)) = version.zip(self.history.omission.as_mut()) else { return };
        match write.action {
            Action::Delete => omission.raise_floor(version),
            Action::Replace(row) | Action::Update(row) => {
                let is_update = matches!(write.action, Action::Update(_));
                omission.keep_row(KeptRow { version, is_update, json: row.to_owned() });
            }
        }
    }

    /// Lowers the floor to that of `omission`, and applies its rows from `start` on.
    pub fn cancel_omission(
        &mut self,
        omission: &'a Omission,
        start: WriteVersion,
        result: &mut WriteResult,
    ) -> Result<(), ApiError> {
        (self.history.condition, self.history.omission) = (None, None);
        self.move_floor_down(omission.floor);
        let nested_result = &mut WriteResult::default();
        let outcome = omission.rows.iter().filter(|row| row.version >= start).try_for_each(|row| {
            let action = if row.is_update { Action::Update } else { Action::Replace }(&row.json);
            let version = Some(row.version);
            let write = Write { action, version, filter_paths: None, feed_hash: None };
            self.apply_write(&write, nested_result)
        });
        result.pending_states.append(&mut nested_result.pending_states);
        outcome
    }

    /// Moves the keys of `rows` to the start of a restored document. The others follow by name.
    pub fn sort_restored_fields(&mut self, rows: &[Write<'a>]) {
        let fields = rows.iter().flat_map(|row| iterate_fields(row.action.get_row()));
        let stored_keys = self.editor.iterate_keys().map(|(key, _)| key).sorted_unstable();
        self.editor.sort_fields(fields.map(|field| field.key).chain(stored_keys));
    }

    /// Whether the write is a row of a feed that shows that the id exists after a deletion at
    /// `version`. If the history cannot decide that deletion, it then does not apply.
    pub(super) fn is_listed_after(&self, write: &Write, version: WriteVersion) -> bool {
        !matches!(write.action, Action::Delete)
            && self.removal_version.is_none()
            && Some(version) <= self.rules.filter_floors.feed_version
    }
}
