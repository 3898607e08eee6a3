//! Sorts the terms of each chunk of documents into a run, and merges the runs into a section. The
//! bytes do not depend on the chunk boundaries.

use std::io::{self, Write};
use std::ops::Range;

use itertools::Itertools;

use super::interner::{Term, TermInterner};
use super::section::{SectionTables, Shard, write_section};
use super::shard_writer::ShardWriter;
use super::{Field, Occurrence};

/// The occurrences of a chunk of documents, sorted by the first bytes of their terms.
pub struct TextRun {
    pub document_count: u32,
    fields: Vec<Field>,
    terms: Vec<Term>,
    tails: Vec<u8>,
    occurrences: OccurrenceArray,
}

/// Runs are most of the memory of a build, so an occurrence takes one word if its parts fit.
enum OccurrenceArray {
    /// From the highest bits: the ordinal, the field and the position.
    Packed {
        words: Vec<u32>,
        ordinal_shift: u32,
        field_shift: u32,
    },
    Wide(Vec<Occurrence>),
}

/// Moves each of `entries` to the next offset of its term, with the ordinal of its document.
fn scatter_entries<T: Clone + Default>(
    (entries, document_ends): (&[Occurrence], &[usize]),
    offsets: &mut [u32],
    encode: impl Fn(Occurrence) -> T,
) -> Vec<T> {
    let (mut output, mut start) = (vec![T::default(); entries.len()], 0);
    for (ordinal, &end) in (0..).zip(document_ends) {
        for &entry in &entries[std::mem::replace(&mut start, end)..end] {
            let offset = &mut offsets[entry.ordinal as usize];
            output[*offset as usize] = encode(Occurrence { ordinal, ..entry });
            *offset += 1;
        }
    }
    output
}

impl OccurrenceArray {
    /// Appends `range` with other ordinals and field numbers.
    #[inline]
    fn append_range(
        &self,
        range: Range<usize>,
        first_ordinal: u32,
        field_map: &[u32],
        output: &mut Vec<Occurrence>,
    ) {
        let translate = |Occurrence { ordinal, field, position }| Occurrence {
            ordinal: ordinal + first_ordinal,
            field: field_map[field as usize],
            position,
        };
        match *self {
            Self::Packed { ref words, ordinal_shift, field_shift } => {
                output.extend(words[range].iter().map(|word| {
                    let low_bits = word & ((1 << ordinal_shift) - 1);
                    translate(Occurrence {
                        ordinal: word >> ordinal_shift,
                        field: low_bits >> field_shift,
                        position: word & ((1 << field_shift) - 1),
                    })
                }))
            }
            Self::Wide(ref occurrences) => {
                output.extend(occurrences[range].iter().copied().map(translate))
            }
        }
    }
}

impl TextRun {
    /// `entries` are in document order, with a term identifier in place of each ordinal.
    pub(super) fn new(
        fields: Vec<Field>,
        interner: TermInterner,
        entries: &[Occurrence],
        document_ends: &[usize],
    ) -> Self {
        let TermInterner { terms, tails, .. } = interner;
        let mut terms = sort_terms(&terms);
        let (mut offsets, mut position_bits) = (vec![0u32; terms.len()], 0);
        for entry in entries {
            offsets[entry.ordinal as usize] += 1;
            position_bits |= entry.position;
        }
        let mut total = 0;
        for term in &mut terms {
            total += std::mem::replace(&mut offsets[term.value as usize], total);
            term.value = total;
        }
        let count_bits = |value: usize| usize::BITS - value.leading_zeros();
        let field_shift = count_bits(position_bits as usize);
        let ordinal_shift = field_shift + count_bits(fields.len());
        let occurrences = if ordinal_shift + count_bits(document_ends.len()) <= u32::BITS {
            let pack = |it: Occurrence| {
                it.ordinal << ordinal_shift | it.field << field_shift | it.position
            };
            let words = scatter_entries((entries, document_ends), &mut offsets, pack);
            OccurrenceArray::Packed { words, ordinal_shift, field_shift }
        } else {
            OccurrenceArray::Wide(scatter_entries((entries, document_ends), &mut offsets, |it| it))
        };
        // The copy leaves the larger buffer of the interner to the next chunk.
        let tails = tails.as_slice().to_vec();
        Self { document_count: document_ends.len() as u32, fields, terms, tails, occurrences }
    }

    /// The memory of the run, and of writing its largest shard.
    pub fn estimate_heap_bytes(&self) -> usize {
        const WRITER_BYTES_PER_OCCURRENCE: usize = 32;
        let get_offset =
            |index: usize| index.checked_sub(1).map_or(0, |last| self.terms[last].value as usize);
        let shards = self.iterate_shard_numbers().map(|number| self.find_shard_terms(number));
        let max_count = shards.map(|terms| get_offset(terms.end) - get_offset(terms.start)).max();
        let occurrence_bytes = match &self.occurrences {
            OccurrenceArray::Packed { words, .. } => size_of_val(words.as_slice()),
            OccurrenceArray::Wide(occurrences) => size_of_val(occurrences.as_slice()),
        };
        size_of_val(self.terms.as_slice())
            + self.tails.len()
            + occurrence_bytes
            + max_count.unwrap_or(0) * WRITER_BYTES_PER_OCCURRENCE
    }

    fn iterate_shard_numbers(&self) -> impl Iterator<Item = usize> {
        let get_number = |index| self.terms.get(index).map(Term::get_shard_number);
        std::iter::successors(get_number(0), move |&number| {
            get_number(self.find_shard_terms(number).end)
        })
    }

    fn find_shard_terms(&self, shard_number: usize) -> Range<usize> {
        let find_start =
            |number| self.terms.partition_point(|term| term.get_shard_number() < number);
        find_start(shard_number)..find_start(shard_number + 1)
    }
}

/// Returns `terms` by key, and equal keys in their order.
fn sort_terms(terms: &[Term]) -> Vec<Term> {
    let mut sorted = terms.to_vec();
    sorted.sort_unstable_by_key(|term| u128::from(term.sort_key) << 32 | u128::from(term.value));
    sorted
}

/// Writes one section for the documents of `runs`, in order. Uses the current rayon pool.
pub fn write_text(runs: &[TextRun], output: &mut impl Write) -> io::Result<()> {
    let input_tables = Vec::from_iter(runs.iter().map(|run| &run.fields[..]));
    let (tables, field_maps) =
        SectionTables::unite(runs.iter().map(|run| run.document_count).sum(), &input_tables);
    let shard_numbers = runs.iter().flat_map(TextRun::iterate_shard_numbers);
    write_section(
        &tables,
        vec![shard_numbers.sorted_unstable().dedup().collect()],
        |number| build_shard(runs, &field_maps, &tables, number),
        output,
    )
}

fn build_shard(
    runs: &[TextRun],
    field_maps: &[Vec<u32>],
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
        if key_entries.len() > 1 {
            key_entries.sort_by_key(get_tail);
        }
        for term_entries in key_entries.chunk_by(|left, right| get_tail(left) == get_tail(right)) {
            occurrences.clear();
            for &(_, run_index, term_index) in term_entries {
                let (run_index, term_index) = (run_index as usize, term_index as usize);
                let run = &runs[run_index];
                let start =
                    term_index.checked_sub(1).map_or(0, |previous| run.terms[previous].value);
                let range = start as usize..run.terms[term_index].value as usize;
                run.occurrences.append_range(
                    range,
                    first_ordinals[run_index],
                    &field_maps[run_index],
                    &mut occurrences,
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
