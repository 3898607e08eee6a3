//! Builds a text section from documents.
//!
//! Each [`TextBuilder`] tokenizes a chunk of documents into a sorted [`TextRun`], and
//! [`write_text`] merges the runs. The bytes do not depend on the chunk boundaries.

use std::hash::BuildHasher;
use std::io::{self, Write};

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use rayon::prelude::*;

use super::section::{SHARD_COUNT, SectionTables, SectionWriter, Shard};
use super::shard_writer::ShardWriter;
use super::tokenizer::HARD_SEPARATOR_DISTANCE;
use super::{
    MAX_WORD_BYTES, Namespace, Occurrence, PartNumberSplitter, Slot, TokenKind, Tokenizer,
};

/// [`Slot::is_last`] is set in fields of at most this many words.
const MAX_EXACT_FIELD_WORDS: u32 = 12;

/// Smaller sections are written on the calling thread.
const MIN_PARALLEL_OCCURRENCES: usize = 50_000;

/// A field registered with one [`TextBuilder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextField(u32);

#[derive(Default)]
struct FieldState {
    is_part_number: bool,
    /// Slot index plus one, or zero, at `2 * position + is_last`.
    slot_indexes: Vec<u32>,
    /// The following describe the current document.
    next_position: Option<u32>,
    word_count: u32,
    last_word_position: u16,
    last_word_entry: usize,
}

impl FieldState {
    #[inline]
    fn intern_slot(&mut self, slot: Slot, slots: &mut Vec<Slot>) -> u32 {
        let index = slot.position as usize * 2 + usize::from(slot.is_last);
        if index >= self.slot_indexes.len() {
            self.slot_indexes.resize(index + 1, 0);
        }
        if self.slot_indexes[index] == 0 {
            slots.push(slot);
            self.slot_indexes[index] = slots.len() as u32;
        }
        self.slot_indexes[index] - 1
    }
}

/// Bytes of a term that fit in [`Term::sort_key`].
const SORT_KEY_BYTES: usize = 7;

#[derive(Clone, Copy)]
struct Term {
    /// The namespace and the first bytes, big-endian and zero-padded. Terms contain no zero byte.
    sort_key: u64,
    /// Offset of the length-prefixed remaining bytes. Zero if there are none.
    tail_offset: u32,
    /// While building, the term's identifier. In a run, the end of its occurrences.
    value: u32,
}

impl Term {
    #[inline]
    fn get_tail(self, tails: &[u8]) -> &[u8] {
        let offset = self.tail_offset as usize;
        &tails[offset + 1..offset + 1 + tails[offset] as usize]
    }

    fn get_shard_number(&self) -> usize {
        (self.sort_key >> 48) as usize
    }
}

struct TermInterner {
    table: HashTable<Term>,
    tails: Vec<u8>,
    hasher: RandomState,
}

impl TermInterner {
    #[inline]
    fn intern_term(&mut self, namespace: Namespace, text: &[u8]) -> u32 {
        let Self { table, tails, hasher } = self;
        let (head, tail) = text.split_at(text.len().min(SORT_KEY_BYTES));
        let sort_key = head.iter().fold(namespace as u64, |key, &byte| key << 8 | u64::from(byte))
            << (8 * (SORT_KEY_BYTES - head.len()));
        let compute_hash = |sort_key: u64, tail: &[u8]| {
            if tail.is_empty() {
                hasher.hash_one(sort_key)
            } else {
                hasher.hash_one((sort_key, tail))
            }
        };
        let hash = compute_hash(sort_key, tail);
        let is_equal = |term: &Term| {
            term.sort_key == sort_key
                && if tail.is_empty() {
                    term.tail_offset == 0
                } else {
                    term.get_tail(tails) == tail
                }
        };
        if let Some(term) = table.find(hash, is_equal) {
            return term.value;
        }
        let mut term = Term { sort_key, tail_offset: 0, value: table.len() as u32 };
        if !tail.is_empty() {
            term.tail_offset =
                u32::try_from(tails.len()).expect("the distinct terms of one chunk fit in 4 GiB");
            tails.push(tail.len() as u8);
            tails.extend_from_slice(tail);
        }
        table.insert_unique(hash, term, |term| compute_hash(term.sort_key, term.get_tail(tails)));
        term.value
    }
}

/// Tokenizes consecutive documents.
pub struct TextBuilder {
    tokenizer: Tokenizer,
    token_buffer: String,
    part_number_splitter: PartNumberSplitter,
    field_indexes: HashMap<String, TextField>,
    field_names: Vec<String>,
    fields: Vec<FieldState>,
    document_fields: Vec<TextField>,
    slots: Vec<Slot>,
    terms: TermInterner,
    /// Term identifier and slot index of every occurrence, in document order.
    entries: Vec<(u32, u32)>,
    document_ends: Vec<usize>,
}

impl TextBuilder {
    pub fn new(tokenizer: &Tokenizer) -> Self {
        Self {
            tokenizer: tokenizer.clone(),
            token_buffer: String::new(),
            part_number_splitter: PartNumberSplitter::default(),
            field_indexes: HashMap::default(),
            field_names: Vec::new(),
            fields: Vec::new(),
            document_fields: Vec::new(),
            slots: Vec::new(),
            terms: TermInterner {
                table: HashTable::new(),
                tails: vec![0],
                hasher: RandomState::default(),
            },
            entries: Vec::new(),
            document_ends: Vec::new(),
        }
    }

    /// Returns the same handle for every call with one `path`.
    pub fn register_field(&mut self, path: &str, is_part_number: bool) -> TextField {
        if let Some(&field) = self.field_indexes.get(path) {
            return field;
        }
        let field = TextField(self.fields.len() as u32);
        self.field_indexes.insert(path.to_owned(), field);
        self.field_names.push(path.to_owned());
        self.fields.push(FieldState { is_part_number, ..FieldState::default() });
        field
    }

    /// Adds one scalar of the current document. Words beyond position 65,535 are not indexed.
    pub fn add_value(&mut self, field: TextField, text: &str) {
        let Self { terms, entries, slots, .. } = self;
        let state = &mut self.fields[field.0 as usize];
        let start_position = state.next_position.unwrap_or_else(|| {
            self.document_fields.push(field);
            0
        });
        if start_position > u32::from(u16::MAX) {
            return;
        }
        let create_slot = |offset: u32| {
            let position = u16::try_from(start_position.saturating_add(offset)).ok()?;
            Some(Slot { field: field.0, position, is_last: false })
        };
        let mut end_position = start_position;
        self.tokenizer.visit_words(text, &mut self.token_buffer, |token, offset| {
            if token.kind == TokenKind::Word
                && token.text.len() <= MAX_WORD_BYTES
                && let Some(slot) = create_slot(offset)
            {
                end_position = slot.position.into();
                state.word_count += 1;
                (state.last_word_position, state.last_word_entry) = (slot.position, entries.len());
                entries.push((
                    terms.intern_term(Namespace::Words, token.text.as_bytes()),
                    state.intern_slot(slot, slots),
                ));
            }
        });
        state.next_position = Some(end_position + HARD_SEPARATOR_DISTANCE);
        if state.is_part_number {
            self.part_number_splitter.visit_keys(&self.tokenizer, text, |key| {
                if !key.is_last_word
                    && let Some(slot) = create_slot(key.position)
                {
                    entries.push((
                        terms.intern_term(Namespace::PartNumbers, key.text.as_bytes()),
                        state.intern_slot(slot, slots),
                    ));
                }
            });
        }
    }

    /// Ends the current document. Call it for every document, even one without values.
    pub fn finish_document(&mut self) {
        for field in self.document_fields.drain(..) {
            let state = &mut self.fields[field.0 as usize];
            if (1..=MAX_EXACT_FIELD_WORDS).contains(&state.word_count) {
                let slot =
                    Slot { field: field.0, position: state.last_word_position, is_last: true };
                self.entries[state.last_word_entry].1 = state.intern_slot(slot, &mut self.slots);
            }
            (state.next_position, state.word_count) = (None, 0);
        }
        self.document_ends.push(self.entries.len());
    }

    pub fn finish(self) -> TextRun {
        let tails = self.terms.tails;
        let mut terms: Vec<Term> = self.terms.table.into_iter().collect();
        terms.sort_unstable_by_key(|term| term.sort_key);
        for group in terms.chunk_by_mut(|left, right| left.sort_key == right.sort_key) {
            group.sort_unstable_by_key(|term| term.get_tail(&tails));
        }

        let mut offsets = vec![0u32; terms.len()];
        self.entries.iter().for_each(|&(term, _)| offsets[term as usize] += 1);
        let mut total = 0;
        for term in &mut terms {
            total += std::mem::replace(&mut offsets[term.value as usize], total);
            term.value = total;
        }
        let mut occurrences = vec![Occurrence::default(); self.entries.len()];
        let mut start = 0;
        for (ordinal, &end) in self.document_ends.iter().enumerate() {
            for &(term, slot_index) in &self.entries[start..end] {
                let offset = &mut offsets[term as usize];
                occurrences[*offset as usize] = Occurrence { ordinal: ordinal as u32, slot_index };
                *offset += 1;
            }
            start = end;
        }
        TextRun {
            document_count: self.document_ends.len() as u32,
            field_names: self.field_names,
            slots: self.slots,
            terms,
            tails,
            occurrences,
        }
    }
}

/// The occurrences of a chunk of documents, sorted by term.
pub struct TextRun {
    document_count: u32,
    field_names: Vec<String>,
    slots: Vec<Slot>,
    terms: Vec<Term>,
    tails: Vec<u8>,
    occurrences: Vec<Occurrence>,
}

impl TextRun {
    fn find_shard_terms(&self, shard_number: usize) -> std::ops::Range<usize> {
        let find_start =
            |number| self.terms.partition_point(|term| term.get_shard_number() < number);
        find_start(shard_number)..find_start(shard_number + 1)
    }
}

/// Writes one section for the documents of `runs`, in order. Uses the current rayon pool.
pub fn write_text(runs: &[TextRun], output: &mut impl Write) -> io::Result<()> {
    let input_tables: Vec<_> =
        runs.iter().map(|run| (&run.field_names[..], &run.slots[..])).collect();
    let (tables, slot_maps) =
        SectionTables::unite(runs.iter().map(|run| run.document_count).sum(), &input_tables);
    let build = |number| Some((number, build_shard(runs, &slot_maps, &tables, number)?));
    let shards: Vec<_> =
        if runs.iter().map(|run| run.occurrences.len()).sum::<usize>() < MIN_PARALLEL_OCCURRENCES {
            (0..SHARD_COUNT).filter_map(build).collect()
        } else {
            (0..SHARD_COUNT).into_par_iter().with_max_len(1).filter_map(build).collect()
        };
    let mut section = SectionWriter::new(output);
    for (number, shard) in shards {
        section.write_shard(number, shard)?;
    }
    section.finish(tables)
}

fn build_shard(
    runs: &[TextRun],
    slot_maps: &[Vec<u32>],
    tables: &SectionTables,
    shard_number: usize,
) -> Option<Shard<Vec<u8>>> {
    // Sort key, run index and term index.
    let mut entries: Vec<(u64, u32, u32)> = Vec::new();
    for (run_index, run) in runs.iter().enumerate() {
        entries.extend(
            run.find_shard_terms(shard_number)
                .map(|index| (run.terms[index].sort_key, run_index as u32, index as u32)),
        );
    }
    if entries.is_empty() {
        return None;
    }
    entries.sort_by_key(|entry| entry.0);
    let get_tail = |&(_, run_index, term_index): &(u64, u32, u32)| {
        let run = &runs[run_index as usize];
        run.terms[term_index as usize].get_tail(&run.tails)
    };
    let mut first_ordinals: Vec<u32> = runs.iter().map(|run| run.document_count).collect();
    super::occurrence::convert_counts_to_offsets(&mut first_ordinals);

    let mut writer = ShardWriter::new(tables, shard_number);
    let (mut suffix, mut occurrences) = (Vec::new(), Vec::new());
    for key_entries in entries.chunk_by_mut(|left, right| left.0 == right.0) {
        key_entries.sort_by_key(get_tail);
        for term_entries in key_entries.chunk_by(|left, right| get_tail(left) == get_tail(right)) {
            occurrences.clear();
            for &(_, run_index, term_index) in term_entries {
                let (run_index, term_index) = (run_index as usize, term_index as usize);
                let run = &runs[run_index];
                let start =
                    term_index.checked_sub(1).map_or(0, |previous| run.terms[previous].value);
                occurrences.extend(
                    run.occurrences[start as usize..run.terms[term_index].value as usize]
                        .iter()
                        .map(|occurrence| Occurrence {
                            ordinal: occurrence.ordinal + first_ordinals[run_index],
                            slot_index: slot_maps[run_index][occurrence.slot_index as usize],
                        }),
                );
            }
            suffix.clear();
            suffix
                .extend(term_entries[0].0.to_be_bytes()[2..].iter().take_while(|&&byte| byte != 0));
            suffix.extend_from_slice(get_tail(&term_entries[0]));
            writer.add_term(&suffix, &occurrences);
        }
    }
    writer.finish()
}
