//! Writes the postings of one shard: inline occurrences, lists, unions and prefix covers.

use std::cmp::Reverse;

use lockstep_codec::bitsets::{append_set_bits, set_bits};
use lockstep_codec::encoding::{get_index_bits, read_u32, write_u32};
use lockstep_codec::packed::PackedLayout;
use lockstep_codec::postings::{ListLabel, PostingsWriter};

use super::dictionary::{Node, Offsets};
use super::field_groups::{FieldGroup, FieldGroups};
use super::section::{InlineFormat, SectionTables, Shard};
use super::{ANY_FIELD, ANY_TITLE, Occurrence, is_union_field, radix_sort_by_key};
use crate::parallel::yield_core;

/// Fewer occurrences of a term in a field are stored inline.
pub(super) const MIN_LIST_LENGTH: usize = 48;
/// Probing lists with fewer documents than this one by one is cheap enough without a union.
const MIN_UNION_LENGTH: usize = 512;
/// A union with one in this many documents is a bitmap. It is then up to four times as large as the
/// list would be, and twice as fast to probe. journal/index-size.md compares other ratios.
const UNION_BITMAP_RATIO: usize = 32;
/// The titles of a term or prefix get a bitmap from one in this many documents.
const TITLE_BITMAP_RATIO: usize = 24;
/// The same for a list of one field, which ranking probes less often.
const FIELD_BITMAP_RATIO: usize = 8;

/// Which lists a union covers.
#[derive(Clone, Copy)]
struct UnionPolicy {
    /// All of them, if together they have one in this many documents.
    dense_ratio: usize,
    /// Otherwise those with a smaller share of the documents, since a long list is not worth copying.
    max_copied_percent: usize,
}

const TERM_UNION: UnionPolicy =
    UnionPolicy { dense_ratio: UNION_BITMAP_RATIO, max_copied_percent: 55 };
/// A posting is in the covers of several prefixes, so their unions copy less.
const COVER_UNION: UnionPolicy = UnionPolicy { dense_ratio: 3, max_copied_percent: 12 };

/// Expanding a prefix costs one unit per inline occurrence, and at most this much per list.
const MAX_LIST_EXPANSION_COST: u32 = 256;
/// A cover refers to this many of the longest lists instead of copying them.
const MAX_REFERENCED_LISTS: usize = 8;
/// The least share of a dense cover's postings in such a list.
const MIN_REFERENCED_PERCENT: usize = 3;

pub(super) struct ShardPostings {
    document_count: usize,
    /// Only words have positions and unions.
    is_words: bool,
    /// By field.
    are_titles: Vec<bool>,
    inline_format: InlineFormat,
    inline: Vec<u8>,
    inline_count: u32,
    inline_positions: Vec<u32>,
    lists: PostingsWriter,
    covers: Vec<u8>,
    groups: FieldGroups,
}

impl ShardPostings {
    pub fn new(tables: &SectionTables, is_words: bool) -> Self {
        Self {
            document_count: tables.document_count as usize,
            is_words,
            are_titles: tables
                .fields
                .iter()
                .map(|field| is_words && field.title_length > 0)
                .collect(),
            inline_format: tables.get_inline_format(),
            inline: Vec::new(),
            inline_count: 0,
            inline_positions: Vec::new(),
            lists: PostingsWriter::default(),
            covers: Vec::new(),
            groups: FieldGroups::new(tables),
        }
    }

    pub fn finish(self, root: Node, word_filter: Vec<u8>, dictionary: Vec<u8>) -> Shard<Vec<u8>> {
        let mut inline_positions = Vec::new();
        PackedLayout::write_slice(&mut inline_positions, &self.inline_positions);
        let position_count = self.inline_positions.iter().max().map_or(0, |max| max + 1);
        Shard {
            root,
            word_filter,
            dictionary,
            inline: self.inline,
            inline_positions,
            position_bits: get_index_bits(position_count) as u8,
            covers: self.covers,
            descriptors: self.lists.descriptors,
            bodies: self.lists.bodies,
        }
    }

    /// `occurrences` is sorted by ordinal.
    #[inline]
    pub fn write_term(&mut self, occurrences: &[Occurrence]) {
        if occurrences.len() < MIN_LIST_LENGTH {
            occurrences.iter().for_each(|&occurrence| self.write_inline(occurrence));
        } else {
            let mut groups = std::mem::take(&mut self.groups);
            groups.add_occurrences(occurrences, self.is_words);
            groups.drain_groups(|groups| self.write_groups(groups));
            self.groups = groups;
        }
    }

    #[inline]
    pub fn get_end(&self) -> Offsets {
        Offsets { inline: self.inline_count, list: self.lists.get_list_count() }
    }

    #[inline]
    fn write_inline(&mut self, occurrence: Occurrence) {
        self.inline_format.write_occurrence(&mut self.inline, self.inline_count, occurrence);
        self.inline_positions.extend(self.is_words.then_some(occurrence.position));
        self.inline_count += 1;
    }

    /// Writes the postings of a frequent term. `groups` descend by length.
    pub fn write_groups(&mut self, groups: &[FieldGroup]) {
        let lengths = groups.iter().map(|group| group.ordinals.len());
        let lengths = Vec::from_iter(lengths.take_while(|&length| length >= MIN_LIST_LENGTH));
        let (first_covered, mut covered_lists) =
            (self.plan_union(&lengths, TERM_UNION), Vec::new());
        let titles =
            groups[..lengths.len()].iter().filter(|group| self.are_titles[group.field as usize]);
        let (has_title_union, mut title_lists) =
            (self.needs_title_union(titles.map(|group| group.ordinals.len())), Vec::new());
        for (index, group) in groups[..lengths.len()].iter().enumerate() {
            let is_title_covered = has_title_union && self.are_titles[group.field as usize];
            let label = ListLabel {
                field: group.field,
                is_covered: index >= first_covered,
                is_title_covered,
            };
            let list = self.write_list(label, &group.ordinals, &group.positions);
            covered_lists.extend(label.is_covered.then_some(list));
            title_lists.extend(is_title_covered.then_some(list));
        }
        for group in &groups[lengths.len()..] {
            group.iterate_occurrences().for_each(|occurrence| self.write_inline(occurrence));
        }
        if !covered_lists.is_empty() {
            self.write_united(ANY_FIELD, Vec::new(), &covered_lists);
        }
        if has_title_union {
            self.write_united(ANY_TITLE, Vec::new(), &title_lists);
        }
    }

    /// Whether title lists of these `lengths` get a bitmap. With it, a search quickly finds that no
    /// title has both this term and some other.
    fn needs_title_union(&self, lengths: impl Iterator<Item = usize> + Clone) -> bool {
        lengths.clone().count() > 1
            && lengths.sum::<usize>() * TITLE_BITMAP_RATIO
                >= self.document_count.max(MIN_UNION_LENGTH * 8)
    }

    /// Given the descending lengths of some lists, returns the first that their union covers.
    fn plan_union(&self, lengths: &[usize], policy: UnionPolicy) -> usize {
        let total: usize = lengths.iter().sum();
        if !self.is_words || total < MIN_UNION_LENGTH {
            return lengths.len();
        } else if total * policy.dense_ratio >= self.document_count {
            return 0;
        }
        let first =
            lengths.partition_point(|length| length * 100 >= total * policy.max_copied_percent);
        let is_useful =
            lengths.len() - first > 1 && lengths[first..].iter().sum::<usize>() >= MIN_UNION_LENGTH;
        if is_useful { first } else { lengths.len() }
    }

    /// Whether a list without positions is a bitmap.
    fn is_dense(&self, field: u32, length: usize) -> bool {
        let ratio = if is_union_field(field) { UNION_BITMAP_RATIO } else { FIELD_BITMAP_RATIO };
        length * ratio >= self.document_count
    }

    /// Returns the index of the list.
    fn write_list(&mut self, label: ListLabel, ordinals: &[u32], positions: &[u32]) -> u32 {
        yield_core();
        if positions.is_empty() && self.is_dense(label.field, ordinals.len()) {
            self.lists.write_bitmap(label, ordinals);
        } else {
            self.lists.write_list(label, ordinals, positions);
        }
        self.lists.get_list_count() - 1
    }

    pub fn get_expansion_cost(&self, start: Offsets, end: Offsets) -> u64 {
        let list_costs = (start.list..end.list).map(|list| {
            u64::from(self.lists.get_list(list).entry_count.min(MAX_LIST_EXPANSION_COST))
        });
        u64::from(end.inline - start.inline) + list_costs.sum::<u64>()
    }

    /// Merges the postings from `start` to `end` into a few lists. The cover of a child that holds
    /// most of them is reused, so that a long common prefix does not copy them once per byte.
    pub fn write_cover(
        &mut self,
        start: Offsets,
        end: Offsets,
        dominant_child: Option<(Node, u32)>,
    ) -> u32 {
        let (mut entries, mut ranges) = (Vec::new(), [(start, end), (end, end)]);
        if let Some((child, cover)) = dominant_child {
            entries.extend(read_cover(&self.covers, cover));
            ranges = [(start, child.start), (child.end, end)];
        }
        let mut lists = self.merge_by_field(ranges);
        let get_length = |list: u32| self.lists.get_list(list).document_count as usize;
        lists.sort_by_key(|&list| Reverse(get_length(list)));
        let first_covered =
            self.plan_union(&Vec::from_iter(lists.iter().copied().map(get_length)), COVER_UNION);
        entries.extend(lists.iter().enumerate().map(|(rank, &list)| (list, rank >= first_covered)));
        if first_covered < lists.len() {
            entries
                .push((self.write_united(ANY_FIELD, Vec::new(), &lists[first_covered..]), false));
        }
        entries.retain(|&(list, _)| self.lists.get_list(list).label.field != ANY_TITLE);
        let is_title = |&list: &u32| {
            self.are_titles.get(self.lists.get_list(list).label.field as usize) == Some(&true)
        };
        let title_lists = Vec::from_iter(entries.iter().map(|&(list, _)| list).filter(is_title));
        if self.needs_title_union(
            title_lists.iter().map(|&list| self.lists.get_list(list).document_count as usize),
        ) {
            entries.push((self.write_united(ANY_TITLE, Vec::new(), &title_lists), false));
        }
        let cover = self.covers.len() as u32;
        write_u32(&mut self.covers, entries.len() as u32);
        for (list, is_covered) in entries {
            write_u32(&mut self.covers, list << 1 | u32::from(is_covered));
        }
        cover
    }

    /// Returns the longest lists of `ranges`, and for each field a new list of its other postings.
    fn merge_by_field(&mut self, ranges: [(Offsets, Offsets); 2]) -> Vec<u32> {
        let (mut occurrences, mut copied) = (Vec::new(), Vec::new());
        for (start, end) in ranges {
            self.inline_format.append_occurrences(
                &self.inline,
                start.inline..end.inline,
                &mut occurrences,
            );
            copied.extend((start.list..end.list).map(|index| {
                let list = self.lists.get_list(index);
                (list.label.field, Reverse(list.document_count as usize), index)
            }));
        }
        copied.retain(|&(field, ..)| !is_union_field(field));
        copied.sort_unstable_by_key(|&(_, length, index)| (length, index));
        let total = occurrences.len() + copied.iter().map(|(_, length, _)| length.0).sum::<usize>();
        // A sparse union would copy a shorter list anyway, and a search would read one more.
        let is_dense = total * COVER_UNION.dense_ratio >= self.document_count;
        let min_percent =
            if is_dense { MIN_REFERENCED_PERCENT } else { COVER_UNION.max_copied_percent };
        let referenced_count = (copied.iter().take(MAX_REFERENCED_LISTS))
            .take_while(|(_, length, _)| length.0 * 100 >= total * min_percent)
            .count();
        let mut lists = Vec::from_iter(copied.drain(..referenced_count).map(|(.., index)| index));
        copied.sort_unstable();
        radix_sort_by_key(&mut occurrences, |occurrence| occurrence.field);
        while let Some(field) =
            occurrences.last().map(|it| it.field).max(copied.last().map(|it| it.0))
        {
            let inline = occurrences.drain(occurrences.partition_point(|it| it.field < field)..);
            let ordinals = inline.map(|occurrence| occurrence.ordinal).collect();
            let inputs = Vec::from_iter(
                copied.drain(copied.partition_point(|it| it.0 < field)..).map(|it| it.2),
            );
            lists.push(match inputs[..] {
                [input] if Vec::is_empty(&ordinals) => input,
                _ => self.write_united(field, ordinals, &inputs),
            });
        }
        lists
    }

    /// Writes the union of `ordinals` and the lists `inputs`, and returns its index.
    fn write_united(&mut self, field: u32, mut ordinals: Vec<u32>, inputs: &[u32]) -> u32 {
        yield_core();
        let inputs = inputs.iter().map(|&index| self.lists.get_list(index));
        let total =
            ordinals.len() + inputs.clone().map(|list| list.entry_count as usize).sum::<usize>();
        if total * 256 < self.document_count {
            inputs.for_each(|list| list.append_ordinals(0..u32::MAX, &mut ordinals));
            radix_sort_by_key(&mut ordinals, |&ordinal| ordinal);
            ordinals.dedup();
        } else {
            let mut words = vec![0; self.document_count.div_ceil(64)];
            set_bits(&mut words, 0, &ordinals);
            for list in inputs {
                yield_core();
                // `add_to_bitset` decodes all entries at once, and a repeated word has many.
                if list.entry_count / 4 > list.document_count {
                    list.visit_entries(|ordinals, _| set_bits(&mut words, 0, ordinals));
                } else {
                    list.add_to_bitset(0, &mut words, &mut ordinals);
                }
            }
            if self.is_dense(field, total)
                && self.is_dense(field, words.iter().map(|word| word.count_ones() as usize).sum())
            {
                self.lists.write_bitset(ListLabel { field, ..ListLabel::default() }, &words);
                return self.lists.get_list_count() - 1;
            }
            ordinals.clear();
            append_set_bits(&words, 0, usize::MAX, &mut ordinals);
        }
        self.write_list(ListLabel { field, ..ListLabel::default() }, &ordinals, &[])
    }
}

/// The index of each list of the cover at offset `cover`, and whether another of them covers it.
pub(super) fn read_cover(covers: &[u8], cover: u32) -> impl Iterator<Item = (u32, bool)> {
    let cover = &covers[cover as usize..];
    let entries = (1..=read_u32(cover, 0) as usize).map(|index| read_u32(cover, index * 4));
    entries.map(|entry| (entry >> 1, entry & 1 != 0))
}
