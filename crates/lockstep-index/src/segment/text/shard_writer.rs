//! Builds one shard from terms in order: writes the trie and selects the prefixes that get a cover.

use std::ops::Range;

use super::Occurrence;
use super::dictionary::{NO_COVER, Node, Offsets, count_shared_bytes, write_branch, write_bucket};
use super::encoding::append_short_bytes;
use super::field_groups::FieldGroups;
use super::section::{SectionTables, Shard, get_namespace};
use super::shard_postings::ShardPostings;
use super::suffix_filter::build_suffix_filter;
use super::word_filter::build_word_filter;
use crate::analysis::{MIN_PARTIAL_KEY_BYTES, Namespace, PAIR_SEPARATOR};
use crate::parallel::{yield_core, yield_periodically};

const MAX_WORD_BUCKET_TERMS: usize = 12;
/// Other terms get no typo search, so their buckets favor size over lookup time.
const MAX_OTHER_BUCKET_TERMS: usize = 40;

/// A prefix gets a cover if its expansion cost exceeds this factor times the square root of the
/// document count, which bounds query time while covers stay about two levels deep.
const COVER_COST_FACTOR: u64 = 6;
const MIN_COVER_COST: u64 = 4096;

struct Term {
    text_end: usize,
    end: Offsets,
}

pub(super) struct ShardWriter {
    namespace: Namespace,
    cover_cost_threshold: u64,
    term_bytes: Vec<u8>,
    /// Starts with a sentinel, so that term `n` spans from `terms[n]` to `terms[n + 1]`.
    terms: Vec<Term>,
    /// For each term, the length of the prefix that it shares with the previous one.
    shared_lengths: Vec<u8>,
    postings: ShardPostings,
    dictionary: Vec<u8>,
}

impl ShardWriter {
    pub fn new(tables: &SectionTables, shard_number: usize) -> Self {
        let namespace = get_namespace(shard_number);
        Self {
            namespace,
            cover_cost_threshold: (u64::from(tables.document_count.isqrt()) * COVER_COST_FACTOR)
                .max(MIN_COVER_COST),
            term_bytes: Vec::new(),
            terms: vec![Term { text_end: 0, end: Offsets::default() }],
            shared_lengths: Vec::new(),
            postings: ShardPostings::new(tables, namespace == Namespace::Words),
            dictionary: Vec::new(),
        }
    }

    /// `suffix` is the term without its first byte. `occurrences` is sorted by ordinal.
    #[inline]
    pub fn add_term(&mut self, suffix: &[u8], occurrences: &[Occurrence]) {
        if !occurrences.is_empty() {
            self.postings.write_term(occurrences);
            self.push_term(suffix);
        }
    }

    /// Like [`Self::add_term`], for at least `MIN_LIST_LENGTH` occurrences. Empties `groups`.
    pub fn add_frequent_term(&mut self, suffix: &[u8], groups: &mut FieldGroups) {
        groups.drain_groups(|groups| self.postings.write_groups(groups));
        self.push_term(suffix);
    }

    /// Records the term whose postings were written last.
    #[inline]
    fn push_term(&mut self, suffix: &[u8]) {
        yield_periodically(self.terms.len());
        let previous = &self.term_bytes[self.terms[self.terms.len().saturating_sub(2)].text_end..];
        self.shared_lengths.push(count_shared_bytes(previous, suffix) as u8);
        append_short_bytes(&mut self.term_bytes, suffix);
        self.terms.push(Term { text_end: self.term_bytes.len(), end: self.postings.get_end() });
    }

    /// Returns `None` if the shard has no terms.
    pub fn finish(mut self) -> Option<Shard<Vec<u8>>> {
        if self.terms.len() == 1 {
            return None;
        }
        let (root, _) = self.write_node(0..self.terms.len() - 1, 0);
        let suffixes =
            self.terms.windows(2).map(|pair| &self.term_bytes[pair[0].text_end..pair[1].text_end]);
        let word_filter = build_word_filter(self.namespace, suffixes);
        Some(self.postings.finish(root, word_filter, self.dictionary))
    }

    /// Whether a query can ask for the terms that start with the shard's byte and `suffix`.
    fn is_searchable_prefix(&self, suffix: &[u8]) -> bool {
        match self.namespace {
            Namespace::Words => true,
            Namespace::Pairs => {
                suffix.split_last().is_some_and(|(_, rest)| rest.contains(&(PAIR_SEPARATOR as u8)))
            }
            Namespace::Titles => false,
            Namespace::Variants | Namespace::Codes | Namespace::PartialCodes => {
                suffix.len() + 1 >= MIN_PARTIAL_KEY_BYTES
            }
        }
    }

    /// Writes the node for `terms`, which share `depth` bytes. Returns it and its cover.
    fn write_node(&mut self, terms: Range<usize>, depth: usize) -> (Node, u32) {
        let (start, end) = (self.terms[terms.start].end, self.terms[terms.end].end);
        let cost = self.postings.get_expansion_cost(start, end);
        let is_word = self.namespace == Namespace::Words;
        let needs_cover = terms.len() > 1
            && cost > self.cover_cost_threshold
            && self.is_searchable_prefix(
                &self.term_bytes[self.terms[terms.start].text_end..][..depth],
            );
        let max_bucket_terms = if is_word { MAX_WORD_BUCKET_TERMS } else { MAX_OTHER_BUCKET_TERMS };
        if terms.len() <= max_bucket_terms && !needs_cover {
            let shared_lengths = self.shared_lengths[terms.clone()].iter();
            let pairs = self.terms[terms.start..=terms.end].windows(2).zip(shared_lengths);
            // The first term shares at most `depth` bytes with one outside the node.
            let entries = pairs.map(|(pair, &shared)| {
                let start = pair[0].text_end + usize::from(shared).max(depth);
                let suffix = &self.term_bytes[start..pair[1].text_end];
                (usize::from(shared).saturating_sub(depth), suffix, pair[1].end)
            });
            return (
                Node { pointer: write_bucket(&mut self.dictionary, start, entries), start, end },
                NO_COVER,
            );
        }

        yield_core();
        let has_own_term =
            self.terms[terms.start].text_end + depth == self.terms[terms.start + 1].text_end;
        let mut first = terms.start + usize::from(has_own_term);
        let (mut children, mut suffix_filters) = (Vec::new(), Vec::new());
        let mut dominant_child = None;
        while first < terms.end {
            let label = self.term_bytes[self.terms[first].text_end + depth];
            let others = &self.shared_lengths[first + 1..terms.end];
            let count = 1 + memchr::memchr(depth as u8, others).unwrap_or(others.len());
            let (child, cover) = self.write_node(first..first + count, depth + 1);
            if cover != NO_COVER
                && self.postings.get_expansion_cost(child.start, child.end) * 4 > cost * 3
            {
                dominant_child = Some((child, cover));
            }
            let suffixes = self.terms[first..=first + count]
                .windows(2)
                .map(|pair| &self.term_bytes[pair[0].text_end + depth + 1..pair[1].text_end]);
            suffix_filters.extend(is_word.then(|| build_suffix_filter(suffixes)));
            children.push((label, child));
            first += count;
        }
        let cover = if needs_cover {
            self.postings.write_cover(start, end, dominant_child)
        } else {
            NO_COVER
        };
        (
            Node {
                pointer: write_branch(
                    &mut self.dictionary,
                    start,
                    cover,
                    &children,
                    &suffix_filters,
                ),
                start,
                end,
            },
            cover,
        )
    }
}
