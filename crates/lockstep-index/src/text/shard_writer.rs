//! Builds one shard from terms in order: distributes occurrences over lists, builds the trie and
//! selects the prefixes that get a cover.

use std::cmp::Reverse;
use std::ops::Range;

use super::dictionary::{NO_COVER, Node, Offsets, write_branch, write_bucket};
use super::encoding::{read_u32, write_u32};
use super::postings::PostingsWriter;
use super::section::{InlineFormat, SectionTables, Shard};
use super::suffix_filter::build_suffix_filter;
use super::word_filter::build_word_filter;
use super::{
    MIN_PART_NUMBER_KEY_BYTES, Namespace, Occurrence, Slot, radix_sort_by_key, sort_by_ordinal,
};

/// Fewer occurrences of a term in a field are stored inline.
const MIN_LIST_LENGTH: usize = 64;
const MAX_WORD_BUCKET_TERMS: usize = 12;
/// Part numbers get no typo search, so their buckets favor size over lookup time.
const MAX_PART_NUMBER_BUCKET_TERMS: usize = 192;

/// Expanding a prefix costs one unit per inline occurrence, and at most this much per list.
const MAX_LIST_EXPANSION_COST: u32 = 512;
/// A prefix gets a cover if its expansion cost exceeds this factor times the square root of the
/// document count, which bounds query time while covers stay about two levels deep.
const COVER_COST_FACTOR: u64 = 16;
const MIN_COVER_COST: u64 = 2048;
/// A cover refers to this many of the longest lists instead of copying them.
const MAX_REFERENCED_LISTS: usize = 8;

struct Term {
    text_end: usize,
    end: Offsets,
}

pub(super) struct ShardWriter<'a> {
    namespace: Namespace,
    slots: &'a [Slot],
    inline_format: InlineFormat,
    cover_cost_threshold: u64,
    term_bytes: Vec<u8>,
    /// Starts with a sentinel, so that term `n` spans from `terms[n]` to `terms[n + 1]`.
    terms: Vec<Term>,
    inline: Vec<u8>,
    inline_count: u32,
    postings: PostingsWriter,
    dictionary: Vec<u8>,
    covers: Vec<u8>,
}

impl<'a> ShardWriter<'a> {
    pub fn new(tables: &'a SectionTables, shard_number: usize) -> Self {
        Self {
            namespace: Namespace::from_shard_number(shard_number),
            slots: &tables.slots,
            inline_format: tables.get_inline_format(),
            cover_cost_threshold: (u64::from(tables.document_count.isqrt()) * COVER_COST_FACTOR)
                .max(MIN_COVER_COST),
            term_bytes: Vec::new(),
            terms: vec![Term { text_end: 0, end: Offsets::default() }],
            inline: Vec::new(),
            inline_count: 0,
            postings: PostingsWriter::default(),
            dictionary: Vec::new(),
            covers: Vec::new(),
        }
    }

    /// `suffix` is the term without its first byte. `occurrences` is sorted by ordinal.
    pub fn add_term(&mut self, suffix: &[u8], occurrences: &[Occurrence]) {
        match occurrences.len() {
            0 => return,
            1..MIN_LIST_LENGTH => self.write_inline(occurrences),
            _ => self.write_occurrences(occurrences, MIN_LIST_LENGTH),
        }
        self.term_bytes.extend_from_slice(suffix);
        let end = Offsets { inline: self.inline_count, list: self.postings.get_list_count() };
        self.terms.push(Term { text_end: self.term_bytes.len(), end });
    }

    /// Returns `None` if the shard has no terms.
    pub fn finish(mut self) -> Option<Shard<Vec<u8>>> {
        if self.terms.len() == 1 {
            return None;
        }
        let (root, _) = self.write_node(0..self.terms.len() - 1, 0);
        let words = self.terms.windows(2).take_while(|_| self.namespace == Namespace::Words);
        let word_filter = build_word_filter(
            words.map(|pair| &self.term_bytes[pair[0].text_end..pair[1].text_end]),
        );
        let PostingsWriter { descriptors, bodies } = self.postings;
        Some(Shard {
            root,
            word_filter,
            dictionary: self.dictionary,
            inline: self.inline,
            covers: self.covers,
            descriptors,
            bodies,
        })
    }

    fn write_inline(&mut self, occurrences: &[Occurrence]) {
        for &occurrence in occurrences {
            self.inline_format.write_occurrence(&mut self.inline, self.inline_count, occurrence);
            self.inline_count += 1;
        }
    }

    /// Writes one list per field. Fewer than `min_list_length` occurrences are stored inline.
    fn write_occurrences(&mut self, occurrences: &[Occurrence], min_list_length: usize) {
        let slots = self.slots;
        let get_field = |occurrence: &Occurrence| slots[occurrence.slot_index as usize].field;
        let mut grouped = occurrences.to_vec();
        radix_sort_by_key(&mut grouped, get_field);
        for group in grouped.chunk_by(|left, right| get_field(left) == get_field(right)) {
            if group.len() >= min_list_length {
                self.postings.write_list(group, slots);
            } else {
                self.write_inline(group);
            }
        }
    }

    /// Writes the node for `terms`, which share `depth` bytes. Returns it and its cover.
    fn write_node(&mut self, terms: Range<usize>, depth: usize) -> (Node, u32) {
        let (start, end) = (self.terms[terms.start].end, self.terms[terms.end].end);
        let cost = self.get_expansion_cost(start, end);
        let is_word = self.namespace == Namespace::Words;
        let is_searchable_prefix = is_word || depth + 1 >= MIN_PART_NUMBER_KEY_BYTES;
        let needs_cover =
            is_searchable_prefix && terms.len() > 1 && cost > self.cover_cost_threshold;
        let max_bucket_terms =
            if is_word { MAX_WORD_BUCKET_TERMS } else { MAX_PART_NUMBER_BUCKET_TERMS };
        if terms.len() <= max_bucket_terms && !needs_cover {
            let entries = self.terms[terms.start..=terms.end].windows(2).map(|pair| {
                (&self.term_bytes[pair[0].text_end + depth..pair[1].text_end], pair[1].end)
            });
            return (
                Node { pointer: write_bucket(&mut self.dictionary, start, entries), start, end },
                NO_COVER,
            );
        }

        let has_own_term =
            self.terms[terms.start].text_end + depth == self.terms[terms.start + 1].text_end;
        let mut first = terms.start + usize::from(has_own_term);
        let (mut children, mut suffix_filters) = (Vec::new(), Vec::new());
        let mut dominant_child = None;
        while first < terms.end {
            let label = self.term_bytes[self.terms[first].text_end + depth];
            let count = self.terms[first..terms.end]
                .partition_point(|previous| self.term_bytes[previous.text_end + depth] == label);
            let (child, cover) = self.write_node(first..first + count, depth + 1);
            if cover != NO_COVER && self.get_expansion_cost(child.start, child.end) * 4 > cost * 3 {
                dominant_child = Some((child, cover));
            }
            let suffixes = self.terms[first..=first + count]
                .windows(2)
                .map(|pair| &self.term_bytes[pair[0].text_end + depth + 1..pair[1].text_end]);
            suffix_filters.extend(is_word.then(|| build_suffix_filter(suffixes)));
            children.push((label, child));
            first += count;
        }
        let cover =
            if needs_cover { self.write_cover(start, end, dominant_child) } else { NO_COVER };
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

    fn get_expansion_cost(&self, start: Offsets, end: Offsets) -> u64 {
        let list_costs = (start.list..end.list).map(|list| {
            u64::from(self.postings.get_list(list).occurrence_count.min(MAX_LIST_EXPANSION_COST))
        });
        u64::from(end.inline - start.inline) + list_costs.sum::<u64>()
    }

    /// Merges the postings from `start` to `end` into a few lists. The cover of a child that holds
    /// most of them is reused, so that a long common prefix does not copy them once per byte.
    fn write_cover(
        &mut self,
        start: Offsets,
        end: Offsets,
        dominant_child: Option<(Node, u32)>,
    ) -> u32 {
        let mut cover_lists = Vec::new();
        let mut ranges = [(start, end), (end, end)];
        if let Some((child, cover)) = dominant_child {
            cover_lists.extend(read_cover(&self.covers, cover));
            ranges = [(start, child.start), (child.end, end)];
        }
        let (mut occurrences, mut lists) = (Vec::new(), Vec::new());
        for (start, end) in ranges {
            self.inline_format.append_occurrences(
                &self.inline,
                start.inline..end.inline,
                &mut occurrences,
            );
            lists.extend(start.list..end.list);
        }
        lists.sort_by_cached_key(|&list| Reverse(self.postings.get_list(list).occurrence_count));
        let total_count = occurrences.len()
            + lists
                .iter()
                .map(|&list| self.postings.get_list(list).occurrence_count as usize)
                .sum::<usize>();
        for (rank, index) in lists.into_iter().enumerate() {
            let list = self.postings.get_list(index);
            if rank < MAX_REFERENCED_LISTS
                && list.occurrence_count as usize * MAX_REFERENCED_LISTS * 4 >= total_count
            {
                cover_lists.push(index);
            } else {
                list.append_occurrences(&mut occurrences);
            }
        }
        sort_by_ordinal(&mut occurrences);
        let first_new_list = self.postings.get_list_count();
        self.write_occurrences(&occurrences, 1);
        cover_lists.extend(first_new_list..self.postings.get_list_count());

        let cover = self.covers.len() as u32;
        write_u32(&mut self.covers, cover_lists.len() as u32);
        cover_lists.into_iter().for_each(|list| write_u32(&mut self.covers, list));
        cover
    }
}

/// The list indexes of the cover at offset `cover`.
pub(super) fn read_cover(covers: &[u8], cover: u32) -> impl Iterator<Item = u32> {
    let cover = &covers[cover as usize..];
    (1..=read_u32(cover, 0) as usize).map(|index| read_u32(cover, index * 4))
}
