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
    let input_tables: Vec<_> = inputs
        .iter()
        .map(|input| (input.reader.get_field_names(), input.reader.get_slots()))
        .collect();
    let (tables, slot_maps) = SectionTables::unite(document_count, &input_tables);
    let shard_numbers = inputs.iter().flat_map(|input| input.reader.iterate_shard_numbers());
    write_section(
        &tables,
        shard_numbers,
        CONCURRENT_SHARD_COUNT,
        |number| merge_shard(inputs, &slot_maps, &tables, number),
        output,
    )
}

fn merge_shard(
    inputs: &[TextMergeInput<'_>],
    slot_maps: &[Vec<u32>],
    tables: &SectionTables,
    shard_number: usize,
) -> Option<Shard<Vec<u8>>> {
    let mut cursors = Vec::new();
    for (input, slot_map) in inputs.iter().zip(slot_maps) {
        if let Some((dictionary, root)) = input.reader.get_dictionary(shard_number) {
            let mut terms = dictionary.iterate_terms(root);
            cursors.extend(terms.advance().map(|postings| (terms, postings, input, slot_map)));
        }
    }

    let mut writer = ShardWriter::new(tables, shard_number);
    let (mut term, mut merged, mut occurrences, mut lists) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    while let Some(smallest) = cursors.iter().map(|(terms, ..)| &terms.term).min() {
        term.clone_from(smallest);
        merged.clear();
        cursors.retain_mut(|(terms, postings, input, slot_map)| {
            if terms.term != term {
                return true;
            }
            let range = TermRange { shard_number: shard_number as u16, postings: *postings };
            input.reader.read_postings(range, &mut occurrences, &mut lists);
            lists.drain(..).for_each(|list| list.append_occurrences(&mut occurrences));
            merged.extend(occurrences.drain(..).filter_map(|occurrence| {
                let ordinal = input.ordinal_map[occurrence.ordinal as usize];
                (ordinal != u32::MAX).then(|| Occurrence {
                    ordinal,
                    slot_index: slot_map[occurrence.slot_index as usize],
                })
            }));
            terms.advance().map(|next| *postings = next).is_some()
        });
        sort_by_ordinal(&mut merged);
        writer.add_term(&term, &merged);
    }
    writer.finish()
}
