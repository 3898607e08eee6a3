//! Builds and merges scalar sections.

use std::io;
use std::ops::Range;

use lockstep_types::versions::{Format, SCALAR_SECTION};

use super::{OpenSection, SectionFormat};
use crate::parallel::{map_in_parallel, split_range};
use crate::scalars::{FieldEntries, ScalarRules, ScalarTable, TermCollector};
use crate::segment::{DocumentSource, MergeSource, ReadBuffers, SegmentBuilder, SegmentView};
use crate::storage::SectionWriter;
use crate::{Blob, OrdinalMap, iterate_fields};

/// Documents that one thread reads at a time.
const CHUNK_LENGTH: u32 = 1 << 14;

/// A merge holds the entries of one field and of its paths, half as many for their sort, and its output.
const MERGE_BYTES_PER_DOCUMENT: u64 = 24;

impl SectionFormat for ScalarTable {
    const KIND: &'static str = "scalars";
    const FORMAT: Format = SCALAR_SECTION;

    fn build(
        builder: SegmentBuilder,
        source: &impl DocumentSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let Some(rules) = ScalarRules::new(&builder.schema.settings, builder.primary_key) else {
            return Self::write(std::iter::empty(), writer);
        };
        let read_chunk = |ordinals: Range<u32>| {
            writer.check_cancellation()?;
            let (mut collector, buffers) = (TermCollector::default(), &mut ReadBuffers::default());
            for ordinal in ordinals {
                for field in iterate_fields(source.read_document(ordinal, buffers)) {
                    rules.visit_terms(field, |name, path, term| {
                        collector.add_term(name, path, term, ordinal)
                    });
                }
            }
            io::Result::Ok(collector)
        };
        let collectors =
            map_in_parallel(split_range(0..source.document_count(), CHUNK_LENGTH), read_chunk)?;
        Self::write(TermCollector::sort_entries(collectors), writer)
    }

    fn merge(
        _: SegmentBuilder,
        source: &MergeSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let names = source
            .inputs
            .iter()
            .flat_map(|input| input.scalar_overlay.list_field_names(&input.scalars.reader));
        let merge_field = |name: &str| {
            let mut entries = FieldEntries::default();
            for (index, input) in source.inputs.iter().enumerate() {
                let map = source.map.get_input_map(index);
                let map_ordinal = |ordinal: u32| {
                    Some(map[ordinal as usize]).filter(|&new| new != OrdinalMap::DELETED)
                };
                input.scalar_overlay.append_entries(
                    (&input.scalars.reader, name),
                    map_ordinal,
                    &mut entries,
                );
            }
            entries.merge_runs();
            (name.to_owned(), entries)
        };
        Self::write(
            std::collections::BTreeSet::from_iter(names).into_iter().map(merge_field),
            writer,
        )
    }

    fn estimate_merge_heap(inputs: &[SegmentView]) -> u64 {
        inputs
            .iter()
            .map(|input| u64::from(input.document_count()) * MERGE_BYTES_PER_DOCUMENT)
            .sum()
    }

    fn open(bytes: Blob) -> io::Result<Self> {
        Self::open(bytes)
    }

    fn get_section(segment: &SegmentView) -> &OpenSection<Self> {
        &segment.scalars
    }
}
