//! Collects the occurrences of each chunk of documents by shard, and builds a section from these
//! runs. The bytes do not depend on the chunk boundaries.

use std::collections::BTreeMap;
use std::io::{self, Write};

use super::dictionary::MAX_TERM_BYTES;
use super::records::{PADDING_BYTES, RecordWriter, Records};
use super::section::{SHARD_COUNT, SectionTables, get_shard_number};
use super::section_writer::write_section;
use super::shard_writer::ShardWriter;
use super::term_sort::visit_sorted_terms;
use super::{Field, Occurrence};
use crate::analysis::Namespace;

/// The heap that sorting and writing a shard takes.
const SHARD_BYTES_PER_RECORD: usize = 32;

/// Receives the occurrences of a chunk of documents.
pub(super) struct RunWriter {
    /// By shard number, one plus the index in `shards`, or zero.
    shard_indexes: Box<[u16; SHARD_COUNT]>,
    shards: Vec<(usize, RecordWriter)>,
    pub record_count: usize,
}

impl RunWriter {
    pub fn new() -> Self {
        Self { shard_indexes: Box::new([0; SHARD_COUNT]), shards: Vec::new(), record_count: 0 }
    }

    /// Ordinals must not decrease. `term` is not empty.
    #[inline(always)]
    pub fn add_occurrence(&mut self, namespace: Namespace, term: &[u8], occurrence: Occurrence) {
        let number = get_shard_number(namespace, term[0]);
        if self.shard_indexes[number] == 0 {
            self.shards.push((number, RecordWriter::default()));
            self.shard_indexes[number] = self.shards.len() as u16;
        }
        let (_, records) = &mut self.shards[usize::from(self.shard_indexes[number] - 1)];
        records.append_record(&term[..term.len().min(MAX_TERM_BYTES)], occurrence);
        self.record_count += 1;
    }

    pub fn finish(self, fields: Vec<Field>, document_count: u32) -> TextRun {
        let length: usize = self.shards.iter().map(|(_, records)| records.bytes.len()).sum();
        let mut bytes = Vec::with_capacity(length + PADDING_BYTES);
        let shards = Vec::from_iter(self.shards.into_iter().map(|(number, records)| {
            let offset = bytes.len();
            bytes.extend_from_slice(&records.bytes);
            RunShard { number, offset, record_count: records.record_count }
        }));
        bytes.extend_from_slice(&[0; PADDING_BYTES]);
        TextRun { document_count, fields, shards, bytes }
    }
}

struct RunShard {
    number: usize,
    offset: usize,
    record_count: usize,
}

/// The occurrences of a chunk of documents.
pub struct TextRun {
    pub document_count: u32,
    fields: Vec<Field>,
    shards: Vec<RunShard>,
    bytes: Vec<u8>,
}

impl TextRun {
    /// The memory of the run, and of writing its largest shard.
    pub fn estimate_heap_bytes(&self) -> usize {
        let max_count = self.shards.iter().map(|shard| shard.record_count).max();
        self.bytes.len() + max_count.unwrap_or(0) * SHARD_BYTES_PER_RECORD
    }
}

/// Writes one section for the documents of `runs`, in order. Uses the current rayon pool.
pub fn write_text(runs: &[TextRun], output: &mut (impl Write + Send)) -> io::Result<()> {
    let input_tables = Vec::from_iter(runs.iter().map(|run| &run.fields[..]));
    let (tables, field_maps) =
        SectionTables::unite(runs.iter().map(|run| run.document_count).sum(), &input_tables);
    let (mut shards, mut first_ordinal) = (BTreeMap::<usize, Vec<Records>>::new(), 0);
    for (run, field_map) in runs.iter().zip(&field_maps) {
        for &RunShard { number, offset, record_count } in &run.shards {
            let bytes = &run.bytes[offset..];
            let records = Records { bytes, record_count, first_ordinal, field_map };
            shards.entry(number).or_default().push(records);
        }
        first_ordinal += run.document_count;
    }
    let heap_bytes = shards.iter().map(|(&number, inputs)| {
        let record_count: usize = inputs.iter().map(|records| records.record_count).sum();
        (number, (record_count * SHARD_BYTES_PER_RECORD) as u64)
    });
    let build_shard = |number| {
        let mut writer = ShardWriter::new(&tables, number);
        visit_sorted_terms(&shards[&number], |suffix, occurrences| {
            writer.add_term(suffix, occurrences)
        });
        writer.finish()
    };
    write_section(&tables, heap_bytes, build_shard, output)
}
