//! Builds a text section from documents.
//!
//! Each [`TextBuilder`] tokenizes a chunk of documents into a sorted [`TextRun`], and
//! [`write_text`] merges the runs. The bytes do not depend on the chunk boundaries.

use std::hash::BuildHasher;
use std::io::{self, Write};

use foldhash::HashMap;
use foldhash::fast::FixedState;

use super::section::{SHARD_COUNT, SectionTables, Shard, write_section};
use super::shard_writer::ShardWriter;
use super::tokenizer::HARD_SEPARATOR_DISTANCE;
use super::{
    MAX_WORD_BYTES, Namespace, Occurrence, PartNumberSplitter, Slot, TokenKind, Tokenizer,
};

/// [`Slot::is_last`] is set in fields of at most this many words.
const MAX_EXACT_FIELD_WORDS: u32 = 12;

/// The limits of [`TermInterner::recent_terms`], which should fit in the level 2 cache.
const MIN_RECENT_TERMS: usize = 1 << 6;
const MAX_RECENT_TERMS: usize = 1 << 15;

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

#[derive(Clone, Copy, Default)]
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

/// Assigns identifiers to terms. A rare term may get several, ascending with its occurrences:
/// sorting unites them for less than a complete hash table costs in cache misses.
struct TermInterner {
    terms: Vec<Term>,
    /// A direct-mapped cache of `terms`.
    recent_terms: Vec<Term>,
    tails: Vec<u8>,
}

impl TermInterner {
    #[inline]
    fn intern_term(&mut self, namespace: Namespace, text: &[u8]) -> u32 {
        let Self { terms, recent_terms, tails } = self;
        let (head, tail) = text.split_at(text.len().min(SORT_KEY_BYTES));
        let sort_key = (namespace as u64) << 56 | load_big_endian(head) >> 8;
        let hash = FixedState::default()
            .hash_one((sort_key, load_big_endian(&tail[tail.len().saturating_sub(8)..])));
        let index = hash as usize & (recent_terms.len() - 1);
        let recent = recent_terms[index];
        if recent.sort_key == sort_key
            && (tail.is_empty() && recent.tail_offset == 0 || recent.get_tail(tails) == tail)
        {
            return recent.value;
        }
        let mut term = Term { sort_key, tail_offset: 0, value: terms.len() as u32 };
        if !tail.is_empty() {
            term.tail_offset =
                u32::try_from(tails.len()).expect("the terms of one chunk fit in 4 GiB");
            tails.push(tail.len() as u8);
            tails.extend_from_slice(tail);
        }
        terms.push(term);
        // Part numbers rarely repeat.
        if namespace == Namespace::Words {
            recent_terms[index] = term;
        }
        if recent_terms.len() < terms.len().min(MAX_RECENT_TERMS) {
            recent_terms.extend_from_within(..);
        }
        term.value
    }
}

/// Up to 8 bytes as a big-endian integer, padded with zeros at the end.
#[inline]
fn load_big_endian(bytes: &[u8]) -> u64 {
    let shift_byte = |index: usize| u64::from(bytes[index]) << (56 - 8 * index);
    match (bytes.first_chunk(), bytes.last_chunk()) {
        (Some(&first), Some(&last)) => {
            u64::from(u32::from_be_bytes(first)) << 32
                | u64::from(u32::from_be_bytes(last)) << (64 - 8 * bytes.len())
        }
        _ if bytes.is_empty() => 0,
        _ => shift_byte(0) | shift_byte(bytes.len() / 2) | shift_byte(bytes.len() - 1),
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
                terms: Vec::new(),
                recent_terms: vec![Term::default(); MIN_RECENT_TERMS],
                tails: vec![0],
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
        let TermInterner { mut terms, tails, .. } = self.terms;
        terms.sort_by_key(|term| term.sort_key);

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

/// The occurrences of a chunk of documents, sorted by the first bytes of their terms.
pub struct TextRun {
    document_count: u32,
    field_names: Vec<String>,
    slots: Vec<Slot>,
    terms: Vec<Term>,
    tails: Vec<u8>,
    occurrences: Vec<Occurrence>,
}

impl TextRun {
    fn iterate_shard_numbers(&self) -> impl Iterator<Item = usize> {
        let get_number = |index| self.terms.get(index).map(Term::get_shard_number);
        std::iter::successors(get_number(0), move |&number| {
            get_number(self.find_shard_terms(number).end)
        })
    }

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
    let shard_numbers = runs.iter().flat_map(TextRun::iterate_shard_numbers);
    write_section(
        &tables,
        shard_numbers,
        SHARD_COUNT,
        |number| build_shard(runs, &slot_maps, &tables, number),
        output,
    )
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
