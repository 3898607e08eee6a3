//! Applies `attributesToSearchOn` to the numbers nested in prices, offers and stock.
//!
//! The index has one field, such as `offers.*`, for all of them. If a request selects only some of
//! the nested attributes, the stored documents decide which matches are in those.

use std::cell::Cell;

use lockstep_index::analysis::ANY_KEY_SUFFIX;
use lockstep_index::scalars::ScalarMatch;
use lockstep_index::{
    FlatValue, Flattener, SegmentView, is_path_within, matches_attribute_pattern,
};
use lockstep_types::{ApiError, ErrorCode, WorkContext, WorkError};

/// The charges for finding a document, and for flattening each of its bytes.
const DOCUMENT_UNITS: u64 = 500;
const BYTE_UNITS: u64 = 2;

/// Whether `pattern` of `attributesToSearchOn` selects the attribute at `path`.
pub(crate) fn selects_path(pattern: &str, path: &str) -> bool {
    is_path_within(path, pattern) || matches_attribute_pattern(path, pattern)
}

/// Whether `pattern` names attributes nested in `parent`, as `offers.sku` and `*.sku` do.
pub(crate) fn may_select_nested(pattern: &str, parent: &str) -> bool {
    is_path_within(pattern, parent) || (pattern.starts_with('*') && pattern.contains('.'))
}

pub(crate) struct NestedScalarFilter<'a> {
    patterns: &'a [String],
    work: WorkContext,
    error: Cell<Option<WorkError>>,
}

impl<'a> NestedScalarFilter<'a> {
    pub fn new(patterns: &'a [String], work: &WorkContext) -> Self {
        Self { patterns, work: work.clone(), error: Cell::new(None) }
    }

    fn is_selected(&self, path: &str) -> bool {
        self.patterns.iter().any(|pattern| selects_path(pattern, path))
    }

    /// Returns the live documents of `found` that have `word`, or with `is_prefix` a longer integer,
    /// in a selected attribute. Returns `None` if the whole field is selected. The result is
    /// incomplete if [`Self::check_work_budget`] fails afterwards.
    pub fn select_documents(
        &self,
        segment: &SegmentView,
        found: &ScalarMatch<'_>,
        (word, is_prefix): (&str, bool),
    ) -> Option<Vec<u32>> {
        let parent = found.field_name.strip_suffix(ANY_KEY_SUFFIX)?;
        if self.is_selected(found.field_name) {
            return None;
        }
        let has_word = |value: FlatValue<'_>| {
            let text = match value {
                FlatValue::Number(digits) => digits.trim_start_matches('-'),
                FlatValue::String(text) => text,
                FlatValue::Bool(true) => "true",
                FlatValue::Bool(false) => "false",
                FlatValue::Null | FlatValue::EmptyArray | FlatValue::EmptyObject => return false,
            };
            text.strip_prefix(word).is_some_and(|rest| {
                rest.is_empty() != is_prefix && rest.bytes().all(|byte| byte.is_ascii_digit())
            })
        };
        let (mut ordinals, mut buffer, mut flattener) = (Vec::new(), Vec::new(), Flattener::new());
        found.append_ordinals(0..segment.document_count(), &mut ordinals);
        ordinals.retain(|&ordinal| {
            if self.error.get().is_some() || !segment.live().contains(ordinal) {
                return false;
            }
            let document = segment.read_document(ordinal, &mut buffer);
            let units = DOCUMENT_UNITS + BYTE_UNITS * document.len() as u64;
            self.error.set(self.work.charge_units(units).err());
            flattener.flatten(document).iter().any(|field| {
                has_word(field.value)
                    && is_path_within(field.path, parent)
                    && self.is_selected(field.path)
            })
        });
        Some(ordinals)
    }

    pub fn check_work_budget(&self) -> Result<(), ApiError> {
        match self.error.get() {
            None => Ok(()),
            Some(WorkError::BudgetExceeded) => Err(ApiError::new(
                ErrorCode::InvalidSearchAttributesToSearchOn,
                "The request exceeds its work budget: `attributesToSearchOn` selects a part of an \
                 object with prices or stock, and too many documents have a number of the query in \
                 that object. List the attributes in the `searchableAttributes` setting.",
            )),
            Some(error) => Err(error.into()),
        }
    }
}
