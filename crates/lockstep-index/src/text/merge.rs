//! Merges text sections, a few shards at a time.

use std::io::{self, Write};

use super::section::{SectionTables, Shard, write_section};
use super::shard_writer::ShardWriter;
use super::{Occurrence, TermRange, TextReader, sort_by_ordinal};

const CONCURRENT_SHARD_COUNT: usize = 8;

pub struct TextMergeInput<'a> {
    pub reader: &'a TextReader,
    /// The new ordinal of each document, or `u32::MAX` if it is deleted.
    pub ordinal_map: &'a [u32],
}

/// Writes the section of a segment with `document_count` documents. Memory use is proportional to
/// the largest shards.
pub fn merge_text(
    inputs: &[TextMergeInput<'_>],
    document_count: u32,
    output: &mut impl Write,
) -> io::Result<()> {
    let input_tables = Vec::from_iter(inputs.iter().map(|input| input.reader.get_fields()));
    let (tables, field_maps) = SectionTables::unite(document_count, &input_tables);
    let shard_numbers = inputs.iter().flat_map(|input| input.reader.iterate_shard_numbers());
    write_section(
        &tables,
        shard_numbers,
        CONCURRENT_SHARD_COUNT,
        |number| merge_shard(inputs, &field_maps, &tables, number),
        output,
    )
}

fn merge_shard(
    inputs: &[TextMergeInput<'_>],
    field_maps: &[Vec<u32>],
    tables: &SectionTables,
    shard_number: usize,
) -> Option<Shard<Vec<u8>>> {
    let mut cursors = Vec::new();
    for (input, field_map) in inputs.iter().zip(field_maps) {
        if let Some((dictionary, root)) = input.reader.get_dictionary(shard_number) {
            let mut terms = dictionary.iterate_terms(root);
            cursors.extend(terms.advance().map(|postings| (terms, postings, input, field_map)));
        }
    }

    let mut writer = ShardWriter::new(tables, shard_number);
    let (mut term, mut merged, mut occurrences) = (Vec::new(), Vec::new(), Vec::new());
    while let Some(smallest) = cursors.iter().map(|(terms, ..)| &terms.term).min() {
        term.clone_from(smallest);
        merged.clear();
        cursors.retain_mut(|(terms, postings, input, field_map)| {
            if terms.term != term {
                return true;
            }
            let range = TermRange { shard_number: shard_number as u16, postings: *postings };
            input.reader.visit_occurrences(range, &mut occurrences, |occurrence| {
                let ordinal = input.ordinal_map[occurrence.ordinal as usize];
                let field = field_map[occurrence.field as usize];
                merged.extend((ordinal != u32::MAX).then_some(Occurrence {
                    ordinal,
                    field,
                    ..occurrence
                }));
            });
            terms.advance().map(|next| *postings = next).is_some()
        });
        sort_by_ordinal(&mut merged);
        writer.add_term(&term, &merged);
    }
    writer.finish()
}
