//! The paths of nested terms in a scalar section of analyzer 2, which stores none.
//!
//! They are derived from the documents when a search first needs them, and stay in memory.

use std::collections::HashMap;
use std::sync::Arc;

use croaring::Bitmap;
use parking_lot::Mutex;

use super::table::FieldTerms;
use super::term::iterate_term_ranges;
use super::{FieldEntries, ScalarRules};
use crate::columns::{BuildCell, map_parts};
use crate::{SegmentView, get_top_level_name, iterate_fields};

/// If over one in this many documents has a word, the paths of all words are derived at once. The
/// words of one query therefore read a segment only a few times.
const MIN_DOCUMENTS_PER_RARE_MATCH: usize = 64;
/// The cache of rare words is cleared at this size.
const MAX_CACHED_WORD_COUNT: usize = 1024;

/// Holds a field's terms with their paths.
pub(super) type TermsCell = Arc<BuildCell<FieldTerms>>;

/// The cache of one field.
#[derive(Default)]
pub(super) struct DerivedPaths {
    all_words: TermsCell,
    /// By the term of a word, and whether it is exact.
    rare_words: Mutex<HashMap<(u64, bool), TermsCell>>,
}

impl DerivedPaths {
    /// Returns an initialized cell that has at least the terms that match a word. `stored` is the
    /// field `field_name` in the section of `segment`.
    pub fn load_terms(
        &self,
        (segment, rules): (&SegmentView, ScalarRules),
        (field_name, stored): (&str, &FieldTerms),
        (term, is_exact): (u64, bool),
    ) -> TermsCell {
        if self.all_words.get().is_some() {
            return self.all_words.clone();
        }
        let ranges = Vec::from_iter(iterate_term_ranges(term, is_exact));
        let lists = ranges.iter().flat_map(|range| stored.iterate_terms(range.clone()));
        let match_count: usize = lists.map(|(_, ordinals)| ordinals.len()).sum();
        let (cell, ranges) =
            if match_count * MIN_DOCUMENTS_PER_RARE_MATCH > segment.document_count() as usize {
                (self.all_words.clone(), Vec::from_iter(Some(0..u64::MAX)))
            } else {
                let mut cells = self.rare_words.lock();
                if cells.len() >= MAX_CACHED_WORD_COUNT {
                    cells.clear();
                }
                (cells.entry((term, is_exact)).or_default().clone(), ranges)
            };
        cell.get_or_init(|| {
            let lists = ranges.iter().flat_map(|range| stored.iterate_terms(range.clone()));
            let ordinals = lists.flat_map(|(_, list)| list).map(|it| u32::from_le_bytes(*it));
            let is_selected = |term| ranges.iter().any(|range| range.contains(&term));
            read_terms((segment, rules), field_name, &Bitmap::from_iter(ordinals), is_selected)
        });
        cell
    }
}

/// Reads `documents` without their patches, whose terms and paths are in the overlay.
fn read_terms(
    (segment, rules): (&SegmentView, ScalarRules),
    field_name: &str,
    documents: &Bitmap,
    is_selected: impl Fn(u64) -> bool + Sync,
) -> FieldTerms {
    let (rules, top_level_name) = (rules.with_paths(), get_top_level_name(field_name));
    let chunks = map_parts(documents, |ordinals| {
        let (mut entries, mut json) = (FieldEntries::default(), String::new());
        for &ordinal in ordinals {
            segment.load_unpatched_document(ordinal, &mut json);
            for field in iterate_fields(&json) {
                if get_top_level_name(&field.name()) == top_level_name {
                    rules.visit_terms(field, |name, path, term| {
                        if name == field_name && is_selected(term) {
                            entries.add_term(path, term, ordinal);
                        }
                    });
                }
            }
        }
        vec![entries]
    });
    FieldTerms::from_sorted_entries(FieldEntries::from_chunk_paths(chunks))
}
