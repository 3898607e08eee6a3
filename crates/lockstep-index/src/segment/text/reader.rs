//! Zero-copy access to a text section.

use std::io;

use bytes::Bytes;
use lockstep_codec::kernels::read_bits;
use lockstep_codec::postings::{DESCRIPTOR_BYTES, PostingList};

use super::cache::Caches;
use super::dictionary::{Dictionary, NO_COVER, Node, PostingsRange};
use super::encoding::{create_invalid_data_error, prefetch_line, prefetch_range};
use super::section::{
    Footer, InlineFormat, OpenShard, SHARD_COUNT, SectionTables, get_shard_number,
};
use super::shard_postings::read_cover;
use super::typo_search::TypoSearch;
use super::{ANY_TITLE, Field, Occurrence, TermRange, TypoAutomaton, is_union_field};
use crate::analysis::Namespace;

pub struct TextReader {
    bytes: Bytes,
    tables: SectionTables,
    /// Ordered by number.
    shards: Vec<OpenShard>,
    title_lengths: usize,
    inline_format: InlineFormat,
    /// For each shard number, its index in `shards`, or `u16::MAX`.
    shard_indexes: Box<[u16; SHARD_COUNT]>,
    pub(super) caches: Caches,
}

impl TextReader {
    pub fn open(bytes: Bytes) -> io::Result<Self> {
        let footer = Footer::read(&bytes)?;
        let mut shard_indexes = Box::new([u16::MAX; SHARD_COUNT]);
        for (index, (number, _)) in footer.shards.iter().enumerate() {
            let entry = shard_indexes.get_mut(*number as usize);
            *entry.ok_or_else(|| {
                create_invalid_data_error(format!("invalid text shard number {number}"))
            })? = index as u16;
        }
        Ok(Self {
            bytes,
            caches: Caches::new(footer.tables.document_count),
            inline_format: footer.tables.get_inline_format(),
            tables: footer.tables,
            shards: footer.shards.iter().map(OpenShard::new).collect(),
            title_lengths: footer.title_lengths,
            shard_indexes,
        })
    }

    pub fn get_document_count(&self) -> u32 {
        self.tables.document_count
    }

    /// Calls `visit` with each of `ordinals` and its [`Field::title_length`], or zero without a title.
    #[inline]
    pub fn visit_title_lengths(&self, ordinals: &[u32], visit: impl FnMut(u32, u8)) {
        super::title_lengths::visit_lengths(&self.bytes[self.title_lengths..], ordinals, visit);
    }

    /// Sorted.
    pub fn get_fields(&self) -> &[Field] {
        &self.tables.fields
    }

    /// Iterates over the number and the size in bytes of each shard.
    pub(super) fn iterate_shard_sizes(&self) -> impl Iterator<Item = (usize, usize)> {
        let ends = self.shards.iter().map(|shard| shard.start).skip(1).chain([self.bytes.len()]);
        self.shards.iter().zip(ends).map(|(shard, end)| (shard.number.into(), end - shard.start))
    }

    /// The bytes of the section from one of the `parts` of `shard` on.
    #[inline]
    fn get_part(&self, shard: &OpenShard, offset: u32) -> &[u8] {
        &self.bytes[shard.start + offset as usize..]
    }

    /// Starts loading what [`Self::get_dictionary`] reads.
    #[inline]
    pub(super) fn prefetch_shard(&self, number: usize) {
        if let Some(shard) = self.get_shard(number) {
            prefetch_line(std::slice::from_ref(shard), 0);
        }
    }

    #[inline]
    fn get_shard(&self, number: usize) -> Option<&OpenShard> {
        self.shards.get(self.shard_indexes[number] as usize)
    }

    #[inline]
    pub(super) fn get_dictionary(&self, shard_number: usize) -> Option<(Dictionary<'_>, Node)> {
        let shard = self.get_shard(shard_number)?;
        Some((
            Dictionary {
                bytes: self.get_part(shard, shard.parts.dictionary),
                word_filter: &self.get_part(shard, 0)[..shard.parts.dictionary as usize],
                shard_number: shard_number as u16,
            },
            shard.parts.root,
        ))
    }

    /// Finds the term `text`, or with `is_prefix` all terms that start with it.
    pub fn find_terms(
        &self,
        namespace: Namespace,
        text: &str,
        is_prefix: bool,
    ) -> Option<TermRange> {
        let key = super::TermKey::new(namespace, text, is_prefix);
        super::find_all_terms(std::iter::once((self, &key)), 1)[0]
    }

    /// Calls `visit` with each indexed word that is a proper prefix of `text`, and its byte length.
    pub fn visit_prefix_words(&self, text: &str, mut visit: impl FnMut(TermRange, usize)) {
        if let Some((&first_byte, suffix)) = text.as_bytes().split_first()
            && let Some((dictionary, root)) =
                self.get_dictionary(get_shard_number(Namespace::Words, first_byte))
        {
            dictionary.visit_prefix_terms(root, suffix, |remaining, postings| {
                visit(
                    TermRange { shard_number: dictionary.shard_number, postings },
                    text.len() - remaining,
                )
            });
        }
    }

    /// Calls `visit` with each element of [`Self::get_typo_matches`].
    pub(super) fn visit_typo_matches(
        &self,
        automaton: &TypoAutomaton,
        mut visit: impl FnMut(TermRange, u8),
    ) {
        let first_bytes = if automaton.allows_first_character_typo() {
            0..=u8::MAX
        } else {
            automaton.first_byte..=automaton.first_byte
        };
        let start_state = automaton.get_start_state();
        let mut search = TypoSearch::new(automaton, |shard_number, postings, typo_count| {
            if typo_count > 0 {
                visit(TermRange { shard_number, postings }, typo_count);
            }
        });
        for first_byte in first_bytes {
            if let Some((dictionary, root)) =
                self.get_dictionary(get_shard_number(Namespace::Words, first_byte))
                && let Some(state) = automaton.step(&start_state, first_byte)
            {
                search.enter_root(dictionary, root, &state);
            }
        }
        search.visit_matches();
    }

    /// Starts loading what [`Self::iterate_inline`] and [`Self::append_lists`] read first.
    #[inline]
    pub fn prefetch_postings(&self, terms: TermRange) {
        let PostingsRange { start, end, cover } = terms.postings;
        let shard = self.get_term_shard(terms);
        if cover != NO_COVER {
            return prefetch_range(self.get_part(shard, shard.parts.covers), cover as usize, 64);
        }
        if start.inline < end.inline {
            let bytes = self.get_part(shard, shard.parts.inline);
            self.inline_format.prefetch_occurrences(bytes, start.inline..end.inline);
        }
        if start.list < end.list {
            prefetch_range(
                self.get_part(shard, shard.parts.descriptors),
                start.list as usize * DESCRIPTOR_BYTES,
                (end.list - start.list) as usize * DESCRIPTOR_BYTES,
            );
        }
    }

    /// The postings of `terms` that are in no list, unsorted and without positions.
    #[inline]
    pub fn iterate_inline(&self, terms: TermRange) -> impl ExactSizeIterator<Item = Occurrence> {
        let PostingsRange { start, end, cover } = terms.postings;
        let indexes = if cover == NO_COVER { start.inline..end.inline } else { 0..0 };
        let shard = self.get_term_shard(terms);
        self.inline_format.iterate_occurrences(self.get_part(shard, shard.parts.inline), indexes)
    }

    /// Appends the posting lists of `terms`.
    #[inline]
    pub fn append_lists<'a>(&'a self, terms: TermRange, lists: &mut Vec<PostingList<'a>>) {
        let (shard, cover, first) = (self.get_term_shard(terms), terms.postings.cover, lists.len());
        if cover == NO_COVER {
            return lists.extend(self.iterate_lists(terms));
        }
        lists.extend(read_cover(self.get_part(shard, shard.parts.covers), cover).map(
            |(index, is_covered)| {
                let mut list = self.open_list(shard, index);
                list.label.is_covered = is_covered;
                list
            },
        ));
        // The title union of a cover is its last list, and covers all its titles.
        let has_title_union = lists.last().is_some_and(|last| last.label.field == ANY_TITLE);
        lists[first..].iter_mut().for_each(|list| list.label.is_title_covered = has_title_union);
    }

    /// The position of element `index` of [`Self::iterate_inline`] for one word.
    pub(super) fn read_inline_position(&self, word: TermRange, index: u32) -> u32 {
        let (shard, index) = (self.get_term_shard(word), word.postings.start.inline + index);
        let bits = shard.parts.position_bits;
        read_bits(
            self.get_part(shard, shard.parts.inline_positions),
            index as usize * usize::from(bits),
            bits,
        )
    }

    /// Appends the inline occurrences of `terms` with their positions.
    pub(super) fn read_inline_positions(
        &self,
        terms: TermRange,
        occurrences: &mut Vec<Occurrence>,
    ) {
        let (shard, first) = (self.get_term_shard(terms), occurrences.len());
        let indexes = terms.postings.start.inline..terms.postings.end.inline;
        self.inline_format.append_occurrences(
            self.get_part(shard, shard.parts.inline),
            indexes.clone(),
            occurrences,
        );
        let (positions, bits) =
            (self.get_part(shard, shard.parts.inline_positions), shard.parts.position_bits);
        for (occurrence, index) in occurrences[first..].iter_mut().zip(indexes) {
            occurrence.position = read_bits(positions, index as usize * usize::from(bits), bits);
        }
    }

    /// The terms' own lists, whether or not a prefix cover replaces them.
    #[inline]
    pub(super) fn iterate_lists(
        &self,
        terms: TermRange,
    ) -> impl Iterator<Item = PostingList<'_>> + Clone {
        let shard = self.get_term_shard(terms);
        (terms.postings.start.list..terms.postings.end.list)
            .map(move |index| self.open_list(shard, index))
    }

    /// Calls `visit` with every occurrence of `terms`, in no order. `buffer` is scratch space.
    pub fn visit_occurrences(
        &self,
        terms: TermRange,
        buffer: &mut Vec<Occurrence>,
        mut visit: impl FnMut(Occurrence),
    ) {
        buffer.clear();
        self.read_inline_positions(terms, buffer);
        buffer.iter().copied().for_each(&mut visit);
        for list in self.iterate_lists(terms).filter(|list| !is_union_field(list.label.field)) {
            list.visit_entries(|ordinals, positions| {
                for (&ordinal, &position) in ordinals.iter().zip(positions) {
                    visit(Occurrence { ordinal, field: list.label.field, position });
                }
            });
        }
    }

    #[inline]
    fn get_term_shard(&self, terms: TermRange) -> &OpenShard {
        self.get_shard(terms.shard_number as usize).expect("the range comes from this reader")
    }

    #[inline]
    fn open_list(&self, shard: &OpenShard, index: u32) -> PostingList<'_> {
        PostingList::open(
            self.get_part(shard, shard.parts.descriptors),
            self.get_part(shard, shard.parts.bodies),
            index,
        )
    }
}
