//! One document while writes are inserted into its history.

use lockstep_types::{ApiError, ErrorCode};

use super::key_log::encode_log;
use crate::versioning::editor::DocumentEditor;
use crate::versioning::past_state::{DottedWriteMap, Timeline};
use crate::versioning::stored::{History, OmittedNames, Stamp, WriteVersion};
use crate::versioning::write::WriteRules;

/// The late rows of one id in a payload may read this many stored fields in total.
const MAX_VISITED_FIELD_COUNT: usize = 1 << 22;

/// A document with its floor and history. It has no fields while it is absent.
pub(in crate::versioning) struct VersionedDocument<'a> {
    pub(super) rules: &'a WriteRules<'a>,
    pub(super) id: &'a str,
    pub editor: DocumentEditor<'a>,
    pub(super) floor: WriteVersion,
    pub(super) newest: WriteVersion,
    /// Without `dotted_writes`.
    pub(super) history: History,
    pub(super) dotted_writes: DottedWriteMap<'a>,
    pub(super) visited_field_count: usize,
    /// For a `RemovedDocument`, the names that it lacks and the version of its deletion.
    pub(super) omitted_names: OmittedNames,
    pub(super) removal_version: Option<WriteVersion>,
    /// Whether a write was older than a filter that the index no longer keeps.
    pub precedes_dropped_filter: bool,
}

pub(in crate::versioning) fn create_order_error(cause: String) -> ApiError {
    let message = format!(
        "The result in version order cannot be determined: {cause}. No document was changed. Send \
         current data with a newer version."
    );
    ApiError::new(ErrorCode::InvalidDocumentVersion, message)
}

impl<'a> VersionedDocument<'a> {
    pub fn new(rules: &'a WriteRules<'a>, id: &'a str, json: &'a str, stamp: &'a Stamp) -> Self {
        let History {
            unknown_below, values, dotted_writes, condition, feeds, write_log, ties, ..
        } = &stamp.history;
        let dotted_writes =
            dotted_writes.iter().map(|(key, object)| (&**key, object.map_text(String::as_str)));
        Self {
            rules,
            id,
            editor: DocumentEditor::new(json, stamp.iterate_versions()),
            floor: stamp.floor,
            newest: stamp.get_newest_version(),
            history: History {
                unknown_below: *unknown_below,
                values: values.clone(),
                condition: condition.clone(),
                feeds: feeds.clone(),
                write_log: write_log.clone(),
                ties: ties.clone(),
                overwritten_tie: stamp.history.overwritten_tie,
                version_2_end: stamp.history.version_2_end,
                omission: stamp.history.omission.clone(),
                ..History::default()
            },
            dotted_writes: dotted_writes.collect(),
            visited_field_count: 0,
            omitted_names: OmittedNames::default(),
            removal_version: None,
            precedes_dropped_filter: false,
        }
    }

    pub fn create_stamp(mut self) -> Stamp {
        self.history.values.retain(|key, _| self.editor.get_version(key).is_some());
        self.history.limit_intervals();
        let objects = self.dotted_writes.iter();
        let objects = objects.map(|(key, it)| (key.to_string(), encode_log(it)));
        self.history.dotted_writes = objects.collect();
        Stamp::from_fields(self.floor, self.editor.iterate_versions()).with_history(self.history)
    }

    pub fn get_timeline(&self) -> Timeline<'a, '_> {
        let Self { rules, editor, history, dotted_writes, omitted_names, .. } = self;
        Timeline { settings: &rules.schema.settings, editor, history, dotted_writes, omitted_names }
    }

    pub(super) fn create_error(&self, cause: impl std::fmt::Display) -> ApiError {
        create_order_error(format!("the write to document `{}` {cause}", self.id))
    }

    pub(super) fn count_visited_fields(&mut self, field_count: usize) -> Result<(), ApiError> {
        self.visited_field_count += field_count;
        if self.visited_field_count > MAX_VISITED_FIELD_COUNT {
            return Err(self.create_error("is one of too many late rows with that id"));
        }
        Ok(())
    }
}
