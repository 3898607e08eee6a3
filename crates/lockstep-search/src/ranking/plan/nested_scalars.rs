//! Applies `attributesToSearchOn` to the numbers nested in prices, offers and stock.
//!
//! The index has one field, such as `offers.*`, for all of them. If a request selects only some of
//! the nested attributes, the stored documents decide which matches are in those. A number
//! that too many documents have in the field is left out, and the answer is degraded.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use lockstep_index::analysis::ANY_KEY_SUFFIX;
use lockstep_index::scalars::ScalarMatch;
use lockstep_index::{
    FlatValue, Flattener, IndexView, SegmentView, is_path_within, matches_attribute_pattern,
};
use lockstep_types::{WorkContext, WorkError};

/// The most documents that are read for one number in one field.
const MAX_CANDIDATE_COUNT: usize = 5000;
/// The charges for finding a document, and for flattening each of its bytes.
const DOCUMENT_UNITS: u64 = 500;
const BYTE_UNITS: u64 = 2;

/// Whether `pattern` of `attributesToSearchOn` selects the attribute at `path`.
pub(crate) fn selects_path(pattern: &str, path: &str) -> bool {
    is_path_within(path, pattern) || matches_attribute_pattern(path, pattern)
}

/// Whether `pattern` can name attributes nested in `parent`, as `offers.sku` and `*sku` may.
pub(crate) fn may_select_nested(pattern: &str, parent: &str) -> bool {
    is_path_within(pattern, parent) || pattern.starts_with('*')
}

pub(crate) struct NestedScalarFilter<'a> {
    index: &'a IndexView,
    patterns: &'a [String],
    work: WorkContext,
    /// By field, word and whether it is a prefix: whether it has over `MAX_CANDIDATE_COUNT` documents.
    are_frequent: RefCell<HashMap<(String, String, bool), bool>>,
    error: Cell<Option<WorkError>>,
}

impl<'a> NestedScalarFilter<'a> {
    pub fn new(index: &'a IndexView, patterns: &'a [String], work: &WorkContext) -> Self {
        Self {
            index,
            patterns,
            work: work.clone(),
            are_frequent: RefCell::default(),
            error: Cell::new(None),
        }
    }

    /// Counts the live documents of the whole index, so that all replicas decide alike.
    fn is_frequent(&self, field_name: &str, (word, is_prefix): (&str, bool)) -> bool {
        let key = (field_name.to_owned(), word.to_owned(), is_prefix);
        *self.are_frequent.borrow_mut().entry(key).or_insert_with(|| {
            let mut candidates = self.index.segments().iter().flat_map(|segment| {
                let matches = segment.find_scalar_matches(word, is_prefix).into_iter();
                matches
                    .filter(|it| it.field_name == field_name)
                    .flat_map(|it| list_live_documents(segment, &it))
            });
            candidates.nth(MAX_CANDIDATE_COUNT).is_some()
        })
    }

    fn is_selected(&self, path: &str) -> bool {
        self.patterns.iter().any(|pattern| selects_path(pattern, path))
    }

    /// Returns the live documents of `found` that have `word`, or with `is_prefix` a longer integer,
    /// in a selected attribute. Returns `None` if the whole field is selected. The result is
    /// incomplete if [`Self::finish`] fails afterwards.
    pub fn select_documents(
        &self,
        segment: &SegmentView,
        found: &ScalarMatch<'_>,
        (word, is_prefix): (&str, bool),
    ) -> Option<Vec<u32>> {
        let parent = found.field_name.strip_suffix(ANY_KEY_SUFFIX)?;
        if self.is_selected(found.field_name) {
            return None;
        } else if self.is_frequent(found.field_name, (word, is_prefix)) {
            return Some(Vec::new());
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
        let (mut ordinals, mut buffer, mut flattener) =
            (list_live_documents(segment, found), Vec::new(), Flattener::new());
        ordinals.retain(|&ordinal| {
            if self.error.get().is_some() {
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

    /// Returns whether a number was left out.
    pub fn finish(&self) -> Result<bool, WorkError> {
        self.error.get().map_or(Ok(self.are_frequent.borrow().values().any(|&it| it)), Err)
    }
}

fn list_live_documents(segment: &SegmentView, found: &ScalarMatch<'_>) -> Vec<u32> {
    let mut ordinals = Vec::new();
    found.append_ordinals(0..segment.document_count(), &mut ordinals);
    ordinals.retain(|&ordinal| segment.live().contains(ordinal));
    ordinals
}
