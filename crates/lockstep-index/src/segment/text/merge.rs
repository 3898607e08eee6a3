//! Merges text sections term by term, with a bounded number of shards in memory.
//!
//! The ordinal map keeps the order of each input, so a posting list is mapped and merged without
//! sorting. The output depends only on the occurrences, and not on how the inputs stored them.

use std::cmp::Ordering;
use std::io::{self, Write};

use super::dictionary::{NO_COVER, Node, Offsets, PostingsRange};
use super::encoding::prefetch_line;
use super::field_groups::{FieldGroup, FieldGroups};
use super::section::{SectionTables, Shard, get_namespace};
use super::section_writer::{WINDOW_HEAP_BYTES, write_section};
use super::shard_postings::MIN_LIST_LENGTH;
use super::shard_writer::ShardWriter;
use super::term_iterator::TermIterator;
use super::{Occurrence, TermRange, TextReader, is_union_field};
use crate::OrdinalMap;
use crate::analysis::Namespace;

/// Merging a shard takes about this many times its input bytes of heap.
const HEAP_BYTES_PER_INPUT_BYTE: u64 = 3;

/// A list is merged in decoded form, which for a word that repeats densely is several times its
/// size. Only in a shard of the minimum size can that matter.
const HEAP_BYTES_PER_LIST_ENTRY: u64 = 12;
const MIN_SCANNED_SHARD_BYTES: usize = 4 << 20;

/// Inline occurrences that are mapped at a time, so that their cache misses overlap.
const INLINE_BATCH_LENGTH: u32 = 512;

pub struct TextMergeInput<'a> {
    pub reader: &'a TextReader,
    /// The new ordinal of each document, or [`OrdinalMap::DELETED`]. The others ascend.
    pub ordinal_map: &'a [u32],
}

/// Lists the shards of `readers` in order, each with the heap that its merge needs.
fn list_shards<'a>(readers: impl Iterator<Item = &'a TextReader>) -> Vec<(usize, u64)> {
    let mut heap_bytes = std::collections::BTreeMap::new();
    for reader in readers {
        for (number, size_bytes) in reader.iterate_shard_sizes() {
            let is_large = size_bytes >= MIN_SCANNED_SHARD_BYTES;
            let entry_count = if is_large { count_longest_list(reader, number) } else { 0 };
            *heap_bytes.entry(number).or_insert(0) += (entry_count * HEAP_BYTES_PER_LIST_ENTRY)
                .max(size_bytes as u64 * HEAP_BYTES_PER_INPUT_BYTE);
        }
    }
    Vec::from_iter(heap_bytes)
}

/// The number of entries of the longest list of one field in a shard.
fn count_longest_list(reader: &TextReader, shard_number: usize) -> u64 {
    let Some((_, Node { start, end, .. })) = reader.get_dictionary(shard_number) else { return 0 };
    let postings = PostingsRange { start, end, cover: NO_COVER };
    let lists = reader.iterate_lists(TermRange { shard_number: shard_number as u16, postings });
    let lists = lists.filter(|list| !is_union_field(list.label.field));
    lists.map(|list| list.entry_count.into()).max().unwrap_or(0)
}

/// An estimate of the peak heap bytes of [`merge_text`].
pub fn estimate_text_merge_heap<'a>(readers: impl Iterator<Item = &'a TextReader>) -> u64 {
    let sizes = list_shards(readers).into_iter().map(|(_, heap_bytes)| heap_bytes);
    sizes.clone().sum::<u64>().min(WINDOW_HEAP_BYTES).max(sizes.max().unwrap_or(0))
}

/// Writes the section of a segment with `document_count` documents.
pub fn merge_text(
    inputs: &[TextMergeInput<'_>],
    document_count: u32,
    output: &mut (impl Write + Send),
) -> io::Result<()> {
    let input_tables = Vec::from_iter(inputs.iter().map(|input| input.reader.get_fields()));
    let (tables, field_maps) = SectionTables::unite(document_count, &input_tables);
    write_section(
        &tables,
        list_shards(inputs.iter().map(|input| input.reader)),
        |number| merge_shard(inputs, &field_maps, &tables, number),
        output,
    )
}

/// The position in one input's shard.
struct Cursor<'a> {
    input: &'a TextMergeInput<'a>,
    field_map: &'a [u32],
    terms: TermIterator<'a>,
    /// See [`TermIterator::get_sort_key`].
    sort_key: u64,
    range: TermRange,
    /// The inline occurrences from `inline_start` on, with their new ordinals and fields.
    inline: Vec<Occurrence>,
    inline_start: u32,
    inline_end: u32,
}

impl Cursor<'_> {
    /// Returns `false` after the last term.
    #[inline]
    fn advance(&mut self) -> bool {
        let postings = self.terms.advance();
        self.sort_key = self.terms.get_sort_key();
        postings.map(|postings| self.range.postings = postings).is_some()
    }

    #[inline]
    fn compare_terms(&self, other: &Self) -> Ordering {
        let compare_texts = || self.terms.get_term().cmp(other.terms.get_term());
        self.sort_key.cmp(&other.sort_key).then_with(compare_texts)
    }

    /// The current term's inline occurrences, those of deleted documents included.
    #[inline]
    fn read_inline(&mut self) -> &[Occurrence] {
        let PostingsRange { start, end, .. } = self.range.postings;
        if end.inline - self.inline_start > self.inline.len() as u32 {
            let batch_end = end.inline.max(self.inline_end.min(start.inline + INLINE_BATCH_LENGTH));
            let mut batch = self.range;
            batch.postings.end = Offsets { inline: batch_end, ..end };
            self.inline.clear();
            self.inline_start = start.inline;
            self.input.reader.read_inline_positions(batch, &mut self.inline);
            for occurrence in &self.inline {
                prefetch_line(self.input.ordinal_map, occurrence.ordinal as usize);
            }
            for occurrence in &mut self.inline {
                occurrence.ordinal = self.input.ordinal_map[occurrence.ordinal as usize];
                occurrence.field = self.field_map[occurrence.field as usize];
            }
        }
        &self.inline
            [(start.inline - self.inline_start) as usize..(end.inline - self.inline_start) as usize]
    }

    fn has_lists(&self) -> bool {
        self.range.postings.start.list < self.range.postings.end.list
    }

    /// Counts the entries of the current term's lists, so that each group is reallocated once
    /// instead of once for each input.
    fn count_list_entries(&self, groups: &mut FieldGroups) {
        let lists = self.input.reader.iterate_lists(self.range);
        for list in lists.filter(|list| !is_union_field(list.label.field)) {
            let group = groups.get_group(self.field_map[list.label.field as usize]);
            group.unreserved_count += list.entry_count as usize;
        }
    }

    /// Merges the current term's lists into `groups`, after [`Self::count_list_entries`].
    fn merge_lists(&self, groups: &mut FieldGroups, has_positions: bool, buffer: &mut FieldGroup) {
        let lists = self.input.reader.iterate_lists(self.range);
        for list in lists.filter(|list| !is_union_field(list.label.field)) {
            let group = groups.get_group(self.field_map[list.label.field as usize]);
            let (run_start, count) =
                (group.ordinals.len(), std::mem::take(&mut group.unreserved_count));
            group.ordinals.reserve_exact(count);
            group.positions.reserve_exact(count * usize::from(has_positions));
            list.visit_entries(|ordinals, positions| {
                let start = group.ordinals.len();
                let map = self.input.ordinal_map;
                group.ordinals.extend(ordinals.iter().map(|&ordinal| map[ordinal as usize]));
                if has_positions {
                    group.positions.extend_from_slice(positions);
                }
                group.remove_deleted(start);
            });
            group.merge_last_run(run_start, buffer);
        }
    }
}

fn merge_shard(
    inputs: &[TextMergeInput<'_>],
    field_maps: &[Vec<u32>],
    tables: &SectionTables,
    shard_number: usize,
) -> Option<Shard<Vec<u8>>> {
    let mut cursors = Vec::new();
    for (input, field_map) in inputs.iter().zip(field_maps) {
        let Some((dictionary, root)) = input.reader.get_dictionary(shard_number) else { continue };
        let mut terms = TermIterator::new(dictionary, root);
        let Some(postings) = terms.advance() else { continue };
        let range = TermRange { shard_number: shard_number as u16, postings };
        let (inline, inline_end) = (Vec::new(), root.end.inline);
        cursors.push(Box::new(Cursor {
            input,
            field_map,
            sort_key: terms.get_sort_key(),
            terms,
            range,
            inline,
            inline_start: 0,
            inline_end,
        }));
    }
    cursors.sort_by(|left, right| left.compare_terms(right));

    let has_positions = get_namespace(shard_number) == Namespace::Words;
    let (mut writer, mut groups) =
        (ShardWriter::new(tables, shard_number), FieldGroups::new(tables));
    let (mut occurrences, mut buffer) = (Vec::new(), FieldGroup::default());
    // `cursors` ascends by term, and `current` has those of the smallest.
    while let Some((first, others)) = cursors.split_first() {
        let count = 1 + others.iter().take_while(|it| it.compare_terms(first).is_eq()).count();
        let current = &mut cursors[..count];
        occurrences.clear();
        for cursor in &mut *current {
            let inline = cursor.read_inline().iter();
            occurrences
                .extend(inline.filter(|occurrence| occurrence.ordinal != OrdinalMap::DELETED));
        }
        if occurrences.len() > 1 {
            // The stable sort merges the ascending runs.
            occurrences.sort_by_key(|it: &Occurrence| {
                u128::from(it.ordinal) << 64 | u128::from(it.field) << 32 | u128::from(it.position)
            });
            if !has_positions {
                occurrences.dedup();
            }
        }
        if current.iter().any(|cursor| cursor.has_lists()) {
            groups.add_occurrences(&occurrences, has_positions);
            current.sort_by_key(|cursor| cursor.input.ordinal_map.len());
            current.iter().for_each(|cursor| cursor.count_list_entries(&mut groups));
            current
                .iter()
                .for_each(|cursor| cursor.merge_lists(&mut groups, has_positions, &mut buffer));
            if groups.count_entries() < MIN_LIST_LENGTH {
                occurrences.clear();
                groups.drain_groups(|groups| {
                    occurrences.extend(groups.iter().flat_map(FieldGroup::iterate_occurrences))
                });
                occurrences.sort_unstable();
                writer.add_term(current[0].terms.get_term(), &occurrences);
            } else {
                writer.add_frequent_term(current[0].terms.get_term(), &mut groups);
            }
        } else {
            writer.add_term(current[0].terms.get_term(), &occurrences);
        }
        for mut index in (0..count).rev() {
            if !cursors[index].advance() {
                cursors.remove(index);
                continue;
            }
            while cursors.get(index + 1).is_some_and(|it| it.compare_terms(&cursors[index]).is_lt())
            {
                cursors.swap(index, index + 1);
                index += 1;
            }
        }
    }
    writer.finish()
}
