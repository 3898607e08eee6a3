//! The documents of one segment that have a word as a scalar term.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_codec::sorted_arrays::mark_members;

use super::overlay::Layer;
use super::table::{FieldTerms, Ordinals};
use super::term::{encode_word, iterate_completions, iterate_term_ranges};
use super::{ScalarOverlay, ScalarTable};

/// The ordinals of more terms than this are sorted into one run.
const MAX_RUN_COUNT: usize = 16;

/// Shorter runs probe the newer layers one ordinal at a time.
const MIN_BITMAP_RUN_LENGTH: usize = 256;

/// With more members than this for each tested ordinal, binary searches beat a merge.
const MAX_COPIED_MEMBERS_PER_ORDINAL: usize = 48;

#[derive(Clone)]
struct Run<'a> {
    ordinals: Cow<'a, [[u8; 4]]>,
    /// The layers that hide some of the ordinals.
    newer_layers: &'a [Arc<Layer>],
}

impl Run<'_> {
    fn select_range(&self, range: &Range<u32>) -> Ordinals<'_> {
        let [start, end] = [range.start, range.end]
            .map(|bound| self.ordinals.partition_point(|bytes| u32::from_le_bytes(*bytes) < bound));
        &self.ordinals[start..end]
    }

    fn is_visible(&self, ordinal: u32) -> bool {
        !self.newer_layers.iter().any(|layer| layer.documents.contains(ordinal))
    }
}

/// The documents whose top-level field has a word, or a longer one that begins with it. They
/// include deleted ones. Only the ranges that a search reads are decoded.
#[derive(Clone)]
pub struct ScalarMatch<'a> {
    pub field_name: &'a str,
    is_exact: bool,
    term: u64,
    base: Option<&'a FieldTerms>,
    layers: &'a [Arc<Layer>],
    runs: Vec<Run<'a>>,
}

/// Returns the matches of `word` in each field that has one.
pub(crate) fn find_matches<'a>(
    table: &'a ScalarTable,
    overlay: &'a ScalarOverlay,
    word: &str,
    is_prefix: bool,
) -> Vec<ScalarMatch<'a>> {
    let mut matches = Vec::new();
    let is_exact = !is_prefix;
    let has_matches =
        |term: &u64| is_exact || !word.contains('.') && iterate_completions(*term).next().is_some();
    let Some(term) = encode_word(word).filter(has_matches) else { return matches };
    for pair in
        table.fields.iter().merge_join_by(&overlay.layers, |left, right| left.0.cmp(right.0))
    {
        let field_name = pair.as_ref().map_any(|left| left.0, |right| right.0).into_left();
        let (base, layers) = pair.map_any(|left| left.1, |right| &right.1[..]).left_and_right();
        let layers = layers.unwrap_or_default();
        let mut found = ScalarMatch { field_name, is_exact, term, base, layers, runs: Vec::new() };
        for (terms, newer_layers) in found.iterate_sources() {
            let ordinal_lists = found.iterate_ordinal_lists(terms);
            let (start, runs) = (found.runs.len(), &mut found.runs);
            runs.extend(ordinal_lists.map(|it| Run { ordinals: it.into(), newer_layers }));
            if runs.len() - start > MAX_RUN_COUNT {
                let mut ordinals = Vec::new();
                runs.drain(start..).for_each(|run| ordinals.extend_from_slice(&run.ordinals));
                ordinals.sort_unstable_by_key(|bytes| u32::from_le_bytes(*bytes));
                ordinals.dedup();
                runs.push(Run { ordinals: ordinals.into(), newer_layers });
            }
        }
        if !found.runs.is_empty() {
            matches.push(found);
        }
    }
    matches
}

impl<'a> ScalarMatch<'a> {
    /// Iterates over the terms of the field, oldest first, with the layers that are newer.
    fn iterate_sources(
        &self,
    ) -> impl DoubleEndedIterator<Item = (&'a FieldTerms, &'a [Arc<Layer>])> + use<'a> {
        let layers = self.layers;
        let newer =
            layers.iter().enumerate().map(|(index, layer)| (&layer.terms, &layers[index + 1..]));
        self.base.map(|terms| (terms, layers)).into_iter().chain(newer)
    }

    /// Iterates over the ordinals of each term in `terms` that matches the word.
    fn iterate_ordinal_lists<'t>(
        &self,
        terms: &'t FieldTerms,
    ) -> impl Iterator<Item = Ordinals<'t>> + use<'t> {
        let ranges = iterate_term_ranges(self.term, self.is_exact);
        ranges.flat_map(|range| terms.iterate_terms(range)).map(|(_, ordinals)| ordinals)
    }

    /// Iterates over the terms with their paths, oldest first, and the documents that they replace.
    fn iterate_path_sources(&self) -> impl Iterator<Item = (&FieldTerms, Option<&Bitmap>)> {
        let layers = self.layers.iter().map(|layer| (&layer.terms, Some(&layer.documents)));
        self.base.map(|terms| (terms, None)).into_iter().chain(layers)
    }

    /// Iterates over the paths nested in the field that have or once had the word, with repeats.
    pub fn iterate_paths(&self) -> impl Iterator<Item = &str> {
        let paths = self.iterate_path_sources().flat_map(|(terms, _)| &terms.paths);
        paths
            .filter(|(_, terms)| self.iterate_ordinal_lists(terms).next().is_some())
            .map(|(path, _)| path.as_str())
    }

    /// Returns the documents that have the word at `path`, which is one of [`Self::iterate_paths`].
    pub fn find_path_documents(&self, path: &str) -> Bitmap {
        let (mut documents, mut ordinals) = (Bitmap::new(), Vec::new());
        for (terms, replaced) in self.iterate_path_sources() {
            replaced.inspect(|&replaced| documents -= replaced);
            for list in
                terms.paths.get(path).into_iter().flat_map(|it| self.iterate_ordinal_lists(it))
            {
                ordinals.clear();
                ordinals.extend(list.iter().map(|bytes| u32::from_le_bytes(*bytes)));
                documents.add_many(&ordinals);
            }
        }
        documents
    }

    /// Whether an update has changed the field in this segment. Each one changes the description.
    pub fn has_patches(&self) -> bool {
        !self.layers.is_empty()
    }

    /// An upper bound on the number of documents.
    pub fn estimate_count(&self) -> u32 {
        self.runs.iter().map(|run| run.ordinals.len() as u32).sum()
    }

    /// Appends the documents in `range`, ascending.
    pub fn append_ordinals(&self, range: Range<u32>, output: &mut Vec<u32>) {
        let first = output.len();
        for run in &self.runs {
            let (start, selected) = (output.len(), run.select_range(&range));
            let ordinals = selected.iter().map(|bytes| u32::from_le_bytes(*bytes));
            if selected.len() < MIN_BITMAP_RUN_LENGTH {
                output.extend(ordinals.filter(|&ordinal| run.is_visible(ordinal)));
                continue;
            }
            output.extend(ordinals);
            if !run.newer_layers.is_empty() {
                let mut visible = Bitmap::of(&output[start..]);
                run.newer_layers.iter().for_each(|layer| visible -= &layer.documents);
                let count = visible.iter().next_many(&mut output[start..]);
                output.truncate(start + count);
            }
        }
        if self.runs.len() > 1 {
            // The stable sort merges the ascending runs.
            output[first..].sort();
            // Nested values give a document several terms.
            let mut appended = output.split_off(first);
            appended.dedup();
            output.append(&mut appended);
        }
    }

    /// Sets `marks[index]` to `mark` if the ascending `ordinals` have a match at `index`.
    pub fn mark_members(
        &self,
        ordinals: &[u32],
        marks: &mut [u32],
        mark: u32,
        buffer: &mut Vec<u32>,
    ) {
        let (Some(&first), Some(&last)) = (ordinals.first(), ordinals.last()) else { return };
        for run in &self.runs {
            let members = run.select_range(&(first..last + 1));
            buffer.clear();
            buffer.resize(ordinals.len(), 0);
            if members.len() > ordinals.len() * MAX_COPIED_MEMBERS_PER_ORDINAL {
                // All binary searches advance in turns, so that their cache misses overlap.
                let get_member = |index: u32| u32::from_le_bytes(members[index as usize]);
                let mut length = members.len() as u32;
                while length > 1 {
                    let half = length / 2;
                    for (index, &ordinal) in buffer.iter_mut().zip(ordinals) {
                        *index += half * u32::from(get_member(*index + half) <= ordinal);
                    }
                    length -= half;
                }
                for (index, &ordinal) in buffer.iter_mut().zip(ordinals) {
                    *index = u32::from(get_member(*index) == ordinal);
                }
            } else {
                buffer.extend(members.iter().map(|bytes| u32::from_le_bytes(*bytes)));
                let (found, members) = buffer.split_at_mut(ordinals.len());
                mark_members(ordinals, members, found, 1);
            }
            for (index, _) in
                buffer[..ordinals.len()].iter().enumerate().filter(|(_, found)| **found != 0)
            {
                if run.is_visible(ordinals[index]) {
                    marks[index] = mark;
                }
            }
        }
    }

    /// Appends bytes that determine the documents, as a cache key.
    pub fn append_description(&self, output: &mut Vec<u8>) {
        // The newest terms of the field determine the older ones.
        let newest = self.iterate_sources().next_back();
        output.extend(
            [self.term * 2 + u64::from(self.is_exact), newest.map_or(0, |(terms, _)| terms.id)]
                .into_iter()
                .flat_map(u64::to_le_bytes),
        );
    }
}
