//! Zero-copy access to a text section.

use std::io;

use bytes::Bytes;

use super::cache::Caches;
use super::dictionary::{Dictionary, NO_COVER, Node, PostingsRange};
use super::encoding::{create_invalid_data_error, prefetch_range};
use super::postings::DESCRIPTOR_BYTES;
use super::section::{Footer, InlineFormat, SHARD_COUNT, Shard};
use super::shard_writer::read_cover;
use super::typo_search::TypoSearch;
use super::{Occurrence, PostingList, Slot, TypoAutomaton};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Namespace {
    Words,
    /// Canonical keys of `partNumberAttributes` values.
    PartNumbers,
}

impl Namespace {
    pub(super) fn from_shard_number(number: usize) -> Self {
        if number < 256 { Self::Words } else { Self::PartNumbers }
    }

    pub(super) fn get_shard_number(self, first_byte: u8) -> usize {
        self as usize * 256 + first_byte as usize
    }
}

/// One term, or all terms with some prefix. Valid only for the reader that returned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TermRange {
    pub(super) shard_number: u16,
    pub(super) postings: PostingsRange,
}

pub struct TextReader {
    bytes: Bytes,
    footer: Footer,
    inline_format: InlineFormat,
    /// For each shard number, its index in `footer.shards`, or `u16::MAX`.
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
            inline_format: footer.tables.get_inline_format(),
            footer,
            shard_indexes,
            caches: Caches::new(),
        })
    }

    pub fn get_document_count(&self) -> u32 {
        self.footer.tables.document_count
    }

    /// The dotted paths of the indexed fields, sorted.
    pub fn get_field_names(&self) -> &[String] {
        &self.footer.tables.field_names
    }

    /// The table that [`Occurrence::slot_index`] refers to, sorted.
    #[inline]
    pub fn get_slots(&self) -> &[Slot] {
        &self.footer.tables.slots
    }

    pub(super) fn iterate_shard_numbers(&self) -> impl Iterator<Item = usize> {
        self.footer.shards.iter().map(|&(number, _)| number.into())
    }

    #[inline]
    fn get_shard(&self, number: usize) -> Option<&Shard<usize>> {
        self.footer.shards.get(self.shard_indexes[number] as usize).map(|(_, shard)| shard)
    }

    #[inline]
    pub(super) fn get_dictionary(&self, shard_number: usize) -> Option<(Dictionary<'_>, Node)> {
        let shard = self.get_shard(shard_number)?;
        Some((
            Dictionary {
                bytes: &self.bytes[shard.dictionary..],
                word_filter: &self.bytes[shard.word_filter..shard.dictionary],
                shard_number: shard_number as u16,
            },
            shard.root,
        ))
    }

    /// Finds the term `text`, or with `is_prefix` all terms that start with it.
    pub fn find_terms(
        &self,
        namespace: Namespace,
        text: &str,
        is_prefix: bool,
    ) -> Option<TermRange> {
        let (&first_byte, suffix) = text.as_bytes().split_first()?;
        let shard_number = namespace.get_shard_number(first_byte);
        let (dictionary, root) = self.get_dictionary(shard_number)?;
        let postings = dictionary.find_terms(root, suffix, is_prefix)?;
        Some(TermRange { shard_number: shard_number as u16, postings })
    }

    /// Calls `visit` with each indexed word that is a proper prefix of `text`, and its byte length.
    pub fn visit_prefix_words(&self, text: &str, mut visit: impl FnMut(TermRange, usize)) {
        if let Some((&first_byte, suffix)) = text.as_bytes().split_first()
            && let Some((dictionary, root)) =
                self.get_dictionary(Namespace::Words.get_shard_number(first_byte))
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
                self.get_dictionary(Namespace::Words.get_shard_number(first_byte))
                && let Some(state) = automaton.step(&start_state, first_byte)
            {
                search.enter_root(dictionary, root, &state);
            }
        }
        search.visit_matches();
    }

    /// Starts loading what [`Self::read_postings`] reads first.
    #[inline]
    pub fn prefetch_postings(&self, terms: TermRange) {
        let PostingsRange { start, end, cover } = terms.postings;
        if cover == NO_COVER
            && let Some(shard) = self.get_shard(terms.shard_number as usize)
        {
            self.inline_format
                .prefetch_occurrences(&self.bytes[shard.inline..], start.inline..end.inline);
            if start.list < end.list {
                prefetch_range(
                    &self.bytes,
                    shard.descriptors + start.list as usize * DESCRIPTOR_BYTES,
                    (end.list - start.list) as usize * DESCRIPTOR_BYTES,
                );
            }
        }
    }

    /// Reads the postings of `terms`: appends the inline occurrences, which are not sorted, to
    /// `occurrences` and the posting lists to `lists`.
    #[inline]
    pub fn read_postings<'a>(
        &'a self,
        terms: TermRange,
        occurrences: &mut Vec<Occurrence>,
        lists: &mut Vec<PostingList<'a>>,
    ) {
        let shard =
            self.get_shard(terms.shard_number as usize).expect("the range comes from this reader");
        let open_list = |index| {
            PostingList::open(&self.bytes[shard.descriptors..], &self.bytes[shard.bodies..], index)
        };
        let PostingsRange { start, end, cover } = terms.postings;
        if cover == NO_COVER {
            self.inline_format.append_occurrences(
                &self.bytes[shard.inline..],
                start.inline..end.inline,
                occurrences,
            );
            lists.extend((start.list..end.list).map(open_list));
        } else {
            lists.extend(read_cover(&self.bytes[shard.covers..], cover).map(open_list));
        }
    }
}
