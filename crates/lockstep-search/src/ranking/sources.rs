//! The postings that a query's nodes match in one segment.

use std::cell::Cell;
use std::ops::Range;

use croaring::Bitmap;
use lockstep_index::text::{
    Occurrence, PositionSet, PostingList, TermRange, TextReader, contains_bit, set_bits,
    sort_by_ordinal,
};
use lockstep_index::{Settings, is_path_within, matches_attribute_pattern};

use super::scorer::{Derivation, Match, MatchClass};

/// If a derivation has more lists than this, the short ones are decoded and merged.
const MAX_UNMERGED_LISTS: usize = 8;
const MAX_MERGED_LIST_LENGTH: u32 = 512;

/// The document sets of terms with this many occurrences come from the reader's cache.
const MIN_FREQUENT_OCCURRENCES: u64 = 2048;

/// More candidates than this take longer to read into a filter than it saves.
const MAX_FILTERED_CANDIDATES: u64 = 2048;

const WEIGHT_CACHE_LENGTH: usize = 8;

/// A field and its weight in one [`FieldScope`].
type CachedWeight = Cell<Option<(u32, Option<u16>)>>;

#[derive(Clone, Copy)]
pub(super) enum Postings<'a> {
    List(PostingList<'a>),
    /// An offset into the decoded arrays of the [`SourceSet`].
    Decoded(usize),
}

/// Occurrences of one derivation in one field, in ordinal order.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub summary: Match<PositionSet>,
    pub occurrence_count: u32,
    /// The source is part of one of [`SourceSet::frequent_terms`].
    pub is_frequent: bool,
    pub postings: Postings<'a>,
}

/// The fields in which a derivation matches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FieldScope {
    All,
    /// Fields outside `typoTolerance.disableOnAttributes`.
    TypoTolerant,
    PartNumbers,
}

#[derive(Clone, Copy)]
pub(super) struct FieldSelection<'a> {
    pub settings: &'a Settings,
    pub attributes_to_search_on: Option<&'a [String]>,
}

impl FieldSelection<'_> {
    /// Returns `None` if the field is not searched.
    fn get_weight(&self, path: &str, scope: FieldScope) -> Option<u16> {
        let is_in_scope = match scope {
            FieldScope::All => true,
            FieldScope::TypoTolerant => !self
                .settings
                .typo_tolerance
                .disable_on_attributes
                .iter()
                .any(|attribute| is_path_within(path, attribute)),
            FieldScope::PartNumbers => self.settings.is_part_number(path),
        };
        let is_selected = |pattern: &String| {
            is_path_within(path, pattern) || matches_attribute_pattern(path, pattern)
        };
        if !is_in_scope
            || self
                .attributes_to_search_on
                .is_some_and(|patterns| !patterns.iter().any(is_selected))
        {
            return None;
        }
        self.settings.get_searchable_rank(path).map(|rank| rank.try_into().unwrap_or(u16::MAX))
    }

    fn includes_all_fields(&self, scope: FieldScope) -> bool {
        self.attributes_to_search_on.is_none()
            && (scope == FieldScope::All
                || (scope == FieldScope::TypoTolerant
                    && self.settings.typo_tolerance.disable_on_attributes.is_empty()))
    }
}

pub(super) struct SourceSet<'a> {
    pub text: &'a TextReader,
    pub fields: FieldSelection<'a>,
    pub sources: Vec<Source<'a>>,
    pub decoded_ordinals: Vec<u32>,
    pub decoded_slot_indexes: Vec<u32>,
    /// Each with the index of its node.
    pub frequent_terms: Vec<(u16, TermRange)>,
    /// Occurrences that the next call of `add_pending_occurrences` turns into sources.
    pub pending_occurrences: Vec<Occurrence>,
    /// If not empty, has the bit of every document that can match, at its ordinal modulo the length.
    candidate_filter: Vec<u64>,
    pending_lists: Vec<PostingList<'a>>,
    field_buffer: Vec<(usize, PositionSet)>,
    cached_weights: [[CachedWeight; 3]; WEIGHT_CACHE_LENGTH],
}

impl<'a> SourceSet<'a> {
    pub fn new(text: &'a TextReader, fields: FieldSelection<'a>) -> Self {
        Self {
            text,
            fields,
            sources: Vec::with_capacity(32),
            decoded_ordinals: Vec::with_capacity(256),
            decoded_slot_indexes: Vec::with_capacity(256),
            frequent_terms: Vec::new(),
            pending_occurrences: Vec::with_capacity(128),
            candidate_filter: Vec::new(),
            pending_lists: Vec::new(),
            field_buffer: Vec::new(),
            cached_weights: Default::default(),
        }
    }

    /// The number of occurrences of `source` in the documents before `ordinal`.
    #[inline]
    pub fn find_index(&self, source: &Source<'_>, ordinal: u32) -> u32 {
        match &source.postings {
            Postings::List(list) => list.find_index(ordinal),
            &Postings::Decoded(offset) => {
                self.decoded_ordinals[offset..][..source.occurrence_count as usize]
                    .partition_point(|&other| other < ordinal) as u32
            }
        }
    }

    /// See [`PostingList::append_ordinals`].
    #[inline]
    pub fn append_ordinals(
        &self,
        source: &Source<'_>,
        start_ordinal: u32,
        indexes: Range<u32>,
        output: &mut Vec<u32>,
    ) {
        match &source.postings {
            Postings::List(list) => list.append_ordinals(start_ordinal, indexes, output),
            Postings::Decoded(offset) => output.extend_from_slice(
                &self.decoded_ordinals[offset + indexes.start as usize..][..indexes.len()],
            ),
        }
    }

    pub fn append_slot_indexes(
        &self,
        source: &Source<'_>,
        indexes: Range<u32>,
        output: &mut Vec<u32>,
    ) {
        match &source.postings {
            Postings::List(list) => list.append_slot_indexes(indexes, output),
            Postings::Decoded(_) => {
                output.extend(indexes.map(|index| self.get_slot_index(source, index)))
            }
        }
    }

    #[inline]
    pub fn get_slot_index(&self, source: &Source<'_>, index: u32) -> u32 {
        match &source.postings {
            Postings::List(list) => list.get_slot_index(index),
            Postings::Decoded(offset) => self.decoded_slot_indexes[offset + index as usize],
        }
    }

    /// Whether `source` has an occurrence in one of `documents`, which are most of the segment.
    pub fn intersects(&self, source: &Source<'_>, documents: &Bitmap) -> bool {
        let has_member = |ordinals: &[u32]| ordinals.iter().any(|&other| documents.contains(other));
        match source.postings {
            Postings::Decoded(offset) => {
                has_member(&self.decoded_ordinals[offset..][..source.occurrence_count as usize])
            }
            Postings::List(list) => list.intersects(documents),
        }
    }

    /// Declares that only the documents of the current sources can match. If they are few, later
    /// sources leave out most of the other documents, which saves sorting and joining them.
    pub fn restrict_to_sources(&mut self) {
        let length: u64 =
            self.sources.iter().map(|source| u64::from(source.occurrence_count)).sum();
        if length <= MAX_FILTERED_CANDIDATES {
            let mut ordinals = Vec::with_capacity(length as usize + 64);
            for source in &self.sources {
                self.append_ordinals(source, 0, 0..source.occurrence_count, &mut ordinals);
            }
            self.restrict_to_ordinals(&mut ordinals);
        }
    }

    /// Like [`Self::restrict_to_sources`] for the documents `ordinals`, which it overwrites.
    pub fn restrict_to_ordinals(&mut self, ordinals: &mut [u32]) {
        let word_count = (ordinals.len() / 2).next_power_of_two();
        self.candidate_filter = vec![0; word_count];
        ordinals.iter_mut().for_each(|ordinal| *ordinal &= word_count as u32 * 64 - 1);
        set_bits(&mut self.candidate_filter, 0, ordinals);
    }

    /// Adds the postings of `terms`. Better derivations of the node must be added first.
    pub fn add_terms(&mut self, derivation: Derivation, scope: FieldScope, terms: &[TermRange]) {
        if terms.is_empty() {
            return;
        }
        let first_source = self.sources.len();
        let mut lists = std::mem::take(&mut self.pending_lists);
        terms.iter().for_each(|&range| self.text.prefetch_postings(range));
        for &range in terms {
            self.text.read_postings(range, &mut self.pending_occurrences, &mut lists);
            let is_frequent =
                lists.iter().map(|list| u64::from(list.occurrence_count)).sum::<u64>()
                    >= MIN_FREQUENT_OCCURRENCES
                    && self.fields.includes_all_fields(scope);
            if is_frequent && !self.frequent_terms.contains(&(derivation.node, range)) {
                self.frequent_terms.push((derivation.node, range));
            }
            for list in lists.drain(..) {
                list.prefetch_sample(0);
                let is_duplicate = self.sources[..first_source].iter().any(|source| {
                    let other = source.summary.derivation;
                    (other.node, other.phrase_span) == (derivation.node, derivation.phrase_span) && matches!(source.postings, Postings::List(other) if other.is_same_list(&list))
                });
                if !is_duplicate
                    && let Some(summary) =
                        self.create_summary(derivation, scope, list.field, list.positions)
                {
                    self.sources.push(Source {
                        summary,
                        occurrence_count: list.occurrence_count,
                        is_frequent,
                        postings: Postings::List(list),
                    });
                }
            }
        }
        self.pending_lists = lists;
        if self.sources.len() - first_source > MAX_UNMERGED_LISTS
            && (terms.len() > 1 || derivation.class != MatchClass::Exact)
        {
            for source in self.sources.extract_if(first_source.., |source| {
                source.occurrence_count < MAX_MERGED_LIST_LENGTH
            }) {
                if let Postings::List(list) = source.postings {
                    list.append_occurrences(&mut self.pending_occurrences);
                }
            }
        }
        self.add_pending_occurrences(derivation, scope);
    }

    /// Adds one source for each field of `pending_occurrences`, and clears them.
    pub fn add_pending_occurrences(&mut self, derivation: Derivation, scope: FieldScope) {
        // `exactness` depends on whether any document has the exact word.
        if !self.candidate_filter.is_empty() && derivation.class != MatchClass::Exact {
            let mask = self.candidate_filter.len() as u32 * 64 - 1;
            self.pending_occurrences
                .retain(|found| contains_bit(&self.candidate_filter, found.ordinal & mask));
        }
        if self.pending_occurrences.is_empty() {
            return;
        }
        sort_by_ordinal(&mut self.pending_occurrences);
        let slots = self.text.get_slots();
        // For each field, the occurrence count and then the next offset to write at.
        let mut fields = std::mem::take(&mut self.field_buffer);
        fields.clear();
        fields.resize(self.text.get_field_names().len(), Default::default());
        for occurrence in &self.pending_occurrences {
            let slot = slots[occurrence.slot_index as usize];
            let (count, positions) = &mut fields[slot.field as usize];
            *count += 1;
            positions.insert(slot);
        }
        let mut offset = self.decoded_ordinals.len();
        for (field, (count, positions)) in
            (0..).zip(&mut fields).filter(|(_, (count, _))| *count > 0)
        {
            if let Some(summary) = self.create_summary(derivation, scope, field, *positions) {
                self.sources.push(Source {
                    summary,
                    occurrence_count: *count as u32,
                    is_frequent: false,
                    postings: Postings::Decoded(offset),
                });
            }
            offset += std::mem::replace(count, offset);
        }
        self.decoded_ordinals.resize(offset, 0);
        self.decoded_slot_indexes.resize(offset, 0);
        for occurrence in self.pending_occurrences.drain(..) {
            let (offset, _) = &mut fields[slots[occurrence.slot_index as usize].field as usize];
            self.decoded_ordinals[*offset] = occurrence.ordinal;
            self.decoded_slot_indexes[*offset] = occurrence.slot_index;
            *offset += 1;
        }
        self.field_buffer = fields;
    }

    fn create_summary(
        &self,
        derivation: Derivation,
        scope: FieldScope,
        field: u32,
        positions: PositionSet,
    ) -> Option<Match<PositionSet>> {
        Some(Match { derivation, weight: self.get_weight(field, scope)?, field, positions })
    }

    /// Returns `None` if `field` is not searched.
    pub fn get_weight(&self, field: u32, scope: FieldScope) -> Option<u16> {
        let entry = &self.cached_weights[field as usize % WEIGHT_CACHE_LENGTH][scope as usize];
        let cached = entry.get().filter(|&(cached_field, _)| cached_field == field);
        let (_, weight) = cached.unwrap_or_else(|| {
            (field, self.fields.get_weight(&self.text.get_field_names()[field as usize], scope))
        });
        entry.set(Some((field, weight)));
        weight
    }
}
