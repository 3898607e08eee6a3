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
use crate::analysis::{Namespace, WordWindow};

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

    /// Counts a record, and returns the writer of its shard.
    #[inline(always)]
    fn begin_record(&mut self, namespace: Namespace, first_byte: u8) -> &mut RecordWriter {
        let number = get_shard_number(namespace, first_byte);
        if self.shard_indexes[number] == 0 {
            std::hint::cold_path();
            self.shards.push((number, RecordWriter::default()));
            self.shard_indexes[number] = self.shards.len() as u16;
        }
        self.record_count += 1;
        &mut self.shards[usize::from(self.shard_indexes[number] - 1)].1
    }

    /// Ordinals must not decrease. `term` is not empty.
    #[inline(always)]
    pub fn add_occurrence(&mut self, namespace: Namespace, term: &[u8], occurrence: Occurrence) {
        self.begin_record(namespace, term[0])
            .append_record(&term[..term.len().min(MAX_TERM_BYTES)], occurrence);
    }

    #[inline(always)]
    pub fn add_word(&mut self, word: WordWindow<'_>, occurrence: Occurrence) {
        self.begin_record(Namespace::Words, word.bytes[0]).append_word(word, occurrence);
    }

    /// Leaves the writer empty.
    pub fn take_run(&mut self, fields: Vec<Field>, document_count: u32) -> TextRun {
        let length: usize = self.shards.iter().map(|(_, records)| records.bytes.len()).sum();
        let mut bytes = Vec::with_capacity(length + PADDING_BYTES);
        let used_shards = self.shards.iter_mut().filter(|(_, records)| records.record_count > 0);
        let shards = Vec::from_iter(used_shards.map(|(number, records)| {
            let shard = RunShard {
                number: *number,
                offset: bytes.len(),
                record_count: records.record_count,
            };
            bytes.extend_from_slice(&records.bytes);
            records.clear();
            shard
        }));
        bytes.extend_from_slice(&[0; PADDING_BYTES]);
        self.record_count = 0;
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
    write_reordered_text(runs, runs.iter().map(|run| run.document_count).sum(), None, output)
}

/// Like [`write_text`]. `ordinal_map` has the ordinal of each document of `runs`, or
/// `OrdinalMap::DELETED`.
pub fn write_reordered_text(
    runs: &[TextRun],
    document_count: u32,
    ordinal_map: Option<&[u32]>,
    output: &mut (impl Write + Send),
) -> io::Result<()> {
    let ordinal_map = ordinal_map.filter(|map| !map.iter().copied().eq(0..document_count));
    let input_tables = Vec::from_iter(runs.iter().map(|run| &run.fields[..]));
    let (tables, field_maps) = SectionTables::unite(document_count, &input_tables);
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
        visit_sorted_terms(&shards[&number], ordinal_map, |suffix, occurrences| {
            writer.add_term(suffix, occurrences)
        });
        writer.finish()
    };
    write_section(&tables, heap_bytes, build_shard, output)
}
