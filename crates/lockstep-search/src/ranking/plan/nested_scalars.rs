//! Restricts the numbers nested in prices, offers and stock to the attributes that a search covers.
//!
//! The index has one field, such as `offers.*`, for all of them, and also their paths. If
//! `attributesToSearchOn` selects a part of a path that stands for many keys, the stored documents
//! decide which matches are in that part. A number that too many documents have there is left out, and
//! the answer is degraded.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::convert::Infallible;
use std::fmt::Debug;
use std::rc::Rc;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_index::analysis::{ANY_KEY_SUFFIX, AttributeRole};
use lockstep_index::scalars::{ScalarMatch, ScalarRules, matches_scalar_word};
use lockstep_index::{
    FlatField, FlatValue, Flattener, IndexView, SegmentView, is_path_within,
    matches_attribute_pattern,
};
use lockstep_types::{WorkContext, WorkError};

use super::decisions::Decider;
use crate::query::Scope;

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

pub(crate) type RoleFinder<'a> = Rc<dyn Fn(&str) -> AttributeRole + 'a>;

pub(crate) struct NestedScalarFilter<'a> {
    pub index: &'a IndexView,
    /// The request's `attributesToSearchOn`.
    pub patterns: Option<&'a [String]>,
    find_role: RoleFinder<'a>,
    /// The results of `find_role`, by path.
    roles: RefCell<HashMap<String, AttributeRole>>,
    decider: Decider,
    work: WorkContext,
    /// By path, word and whether it is a prefix: whether it has over `MAX_CANDIDATE_COUNT` documents.
    are_frequent: RefCell<HashMap<(String, String, bool), bool>>,
    error: Cell<Option<WorkError>>,
    is_degraded: Cell<bool>,
    rules: Option<ScalarRules<'a>>,
}

impl<'a> NestedScalarFilter<'a> {
    pub fn new(
        index: &'a IndexView,
        patterns: Option<&'a [String]>,
        find_role: RoleFinder<'a>,
        decider: &Decider,
        work: &WorkContext,
    ) -> Self {
        Self {
            index,
            patterns,
            find_role,
            roles: RefCell::default(),
            decider: decider.clone(),
            work: work.clone(),
            are_frequent: RefCell::default(),
            error: Cell::new(None),
            is_degraded: Cell::new(false),
            rules: ScalarRules::new(index.settings(), index.primary_key().unwrap_or_default()),
        }
    }

    /// Counts the live documents of the whole index, so that all replicas decide alike.
    fn is_frequent(&self, field_name: &str, path: &str, (word, is_prefix): (&str, bool)) -> bool {
        let key = (path.to_owned(), word.to_owned(), is_prefix);
        *self.are_frequent.borrow_mut().entry(key).or_insert_with(|| {
            let candidates = self.index.segments().iter().flat_map(|segment| {
                let matches = segment.find_scalar_matches(word, is_prefix).into_iter();
                matches
                    .filter(|it| it.field_name == field_name)
                    .flat_map(|found| list_live_documents(segment, &found, path))
            });
            let count = candidates.take(MAX_CANDIDATE_COUNT + 1).count();
            !self.admit_candidates((path, word, is_prefix), count)
        })
    }

    /// Whether `value` is outside the text section.
    pub fn is_scalar_term(&self, value: &FlatField<'_>) -> bool {
        self.rules.is_some_and(|rules| rules.contains_value(value))
    }

    /// Returns whether the documents that may match `subject` may be read. If not, the answer is
    /// degraded. `count` is their number in this partition.
    pub fn admit_candidates(&self, subject: impl Debug, count: usize) -> bool {
        let key = self.decider.create_candidate_key(subject);
        let is_admitted =
            self.decider.reaches::<Infallible>(key, MAX_CANDIDATE_COUNT + 1, || Ok(count))
                == Ok(false);
        self.is_degraded.set(self.is_degraded.get() || !is_admitted);
        is_admitted
    }

    /// Reads a document and charges for it. Returns `None` once a charge has failed.
    pub fn read_candidate<'b>(
        &self,
        segment: &SegmentView,
        ordinal: u32,
        buffer: &'b mut Vec<u8>,
    ) -> Option<&'b str> {
        self.error.get().is_none().then(|| {
            let document = segment.read_document(ordinal, buffer);
            let units = DOCUMENT_UNITS + BYTE_UNITS * document.len() as u64;
            self.error.set(self.work.charge_units(units).err());
            document
        })
    }

    pub fn is_selected(&self, path: &str) -> bool {
        self.patterns.is_none_or(|patterns| patterns.iter().any(|it| selects_path(it, path)))
    }

    /// Whether the request can select an attribute that is nested in `parent`.
    fn may_select_within(&self, parent: &str) -> bool {
        self.is_selected(&[parent, ANY_KEY_SUFFIX].concat())
            || self.patterns.into_iter().flatten().any(|it| may_select_nested(it, parent))
    }

    /// Whether `path` stands for many attributes, and the request does not select all of them.
    fn is_partly_selected(&self, path: &str) -> bool {
        path.ends_with(ANY_KEY_SUFFIX) && !self.is_selected(path)
    }

    /// The role of a field or path outside the text section.
    pub fn get_role(&self, path: &str) -> AttributeRole {
        let mut roles = self.roles.borrow_mut();
        let cached = roles.get(path).copied();
        cached.unwrap_or_else(|| *roles.entry(path.to_owned()).or_insert((self.find_role)(path)))
    }

    /// Returns the documents of `found` that have `word`, or with `is_prefix` a longer integer, in a
    /// searched attribute within `scope`. Returns `None` if that is the whole field. The result is
    /// incomplete if [`Self::finish`] fails afterwards.
    pub fn select_documents(
        &self,
        segment: &SegmentView,
        found: &ScalarMatch<'_>,
        (word, is_prefix): (&str, bool),
        scope: Scope,
    ) -> Option<Vec<u32>> {
        let is_searched = |path: &&str| {
            let role = self.get_role(path);
            role.is_searched && scope.contains(role)
        };
        let is_wholly_searched = |path: &&str| is_searched(path) && !self.is_partly_selected(path);
        if scope == Scope::All && is_wholly_searched(&found.field_name) {
            return None;
        }
        let Some(parent) = found.field_name.strip_suffix(ANY_KEY_SUFFIX) else {
            return (!is_searched(&found.field_name)).then(Vec::new);
        };
        if !self.may_select_within(parent) {
            return Some(Vec::new());
        }
        let paths = Vec::from_iter(found.iterate_paths());
        if !paths.is_empty() && paths.iter().all(is_wholly_searched) {
            return None;
        }
        let mut documents = Bitmap::new();
        for path in paths.into_iter().filter(is_searched).unique() {
            documents |= match self.is_partly_selected(path) {
                true => Bitmap::of(&self.check_stored_documents(
                    segment,
                    found,
                    path,
                    (word, is_prefix),
                )),
                false => found.find_path_documents(path),
            };
        }
        Some(documents.to_vec())
    }

    /// Returns the live documents of `found` that have the word in the selected part of `path`.
    fn check_stored_documents(
        &self,
        segment: &SegmentView,
        found: &ScalarMatch<'_>,
        path: &str,
        (word, is_prefix): (&str, bool),
    ) -> Vec<u32> {
        let parent = path.strip_suffix(ANY_KEY_SUFFIX).unwrap_or(path);
        if self.is_frequent(found.field_name, path, (word, is_prefix)) {
            return Vec::new();
        }
        let has_word = |value: FlatValue<'_>| {
            let text = match value {
                FlatValue::Number(digits) => digits.trim_start_matches('-'),
                FlatValue::String(text) => text,
                FlatValue::Bool(true) => "true",
                FlatValue::Bool(false) => "false",
                FlatValue::Null | FlatValue::EmptyArray | FlatValue::EmptyObject => return false,
            };
            matches_scalar_word(text, word, is_prefix)
        };
        let (mut ordinals, mut buffer, mut flattener) =
            (list_live_documents(segment, found, path), Vec::new(), Flattener::new());
        ordinals.retain(|&ordinal| {
            let Some(document) = self.read_candidate(segment, ordinal, &mut buffer) else {
                return false;
            };
            // A value of the text section would match only where another key makes the document a candidate.
            flattener.flatten(document).iter().any(|field| {
                has_word(field.value)
                    && self.is_scalar_term(&field)
                    && is_path_within(field.path, parent)
                    && self.is_selected(field.path)
            })
        });
        ordinals
    }

    /// Returns whether a number or a word was left out.
    pub fn finish(&self) -> Result<bool, WorkError> {
        self.error.get().map_or(Ok(self.is_degraded.get()), Err)
    }
}

/// `path` is a path of `found`, or the name of a field without paths.
fn list_live_documents(segment: &SegmentView, found: &ScalarMatch<'_>, path: &str) -> Vec<u32> {
    let mut ordinals = found.find_path_documents(path).to_vec();
    if found.field_name == path && found.iterate_paths().next().is_none() {
        found.append_ordinals(0..segment.document_count(), &mut ordinals);
    }
    ordinals.retain(|&ordinal| segment.live().contains(ordinal));
    ordinals
}
