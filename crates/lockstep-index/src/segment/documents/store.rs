//! The layout of the document section: records, their offsets, sequences, the table of ids, the
//! dictionary and a footer.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Dictionary;
use super::revisions::RevisionBatch;
use crate::Blob;
use crate::segment::ascending::AscendingArray;
use crate::segment::keys::{KeyEntry, KeyTable};
use crate::segment::record::{Record, append_record, copy_record, read_record};
use crate::storage::{SectionWriter, read_footer};
use lockstep_codec::encoding::prefetch_range;

/// The processor detects the sequential read of a longer document by itself.
const MAX_PREFETCHED_BYTES: usize = 512;

/// The checksum and the length of a record without versions.
const RECORD_HEADER_BYTES: usize = 5;

#[derive(Serialize, Deserialize)]
struct Layout {
    document_count: u32,
    offsets: AscendingArray,
    sequences: AscendingArray,
    keys: KeyTable,
    dictionary: Option<Range<usize>>,
}

pub(crate) struct DocumentStore {
    bytes: Blob,
    layout: Layout,
    dictionary: Option<Arc<Dictionary>>,
}

impl DocumentStore {
    pub fn open(bytes: Blob) -> io::Result<Self> {
        let layout: Layout = read_footer(&bytes)?;
        let dictionary = layout.dictionary.clone().map(|range| Dictionary::open(&bytes[range]));
        Ok(Self { bytes, layout, dictionary })
    }

    pub fn document_count(&self) -> u32 {
        self.layout.document_count
    }

    pub fn has_dictionary(&self, dictionary: Option<&Arc<Dictionary>>) -> bool {
        self.dictionary.as_ref().map(Arc::as_ptr) == dictionary.map(Arc::as_ptr)
    }

    #[inline]
    pub fn get_sequence(&self, ordinal: u32) -> u64 {
        self.layout.sequences.get_value(&self.bytes, ordinal as usize)
    }

    #[inline]
    pub fn find_candidates(&self, id_hash: u64) -> impl Iterator<Item = u32> {
        self.layout.keys.find_candidates(&self.bytes, id_hash)
    }

    pub(in crate::segment) fn iterate_keys(&self) -> impl Iterator<Item = KeyEntry> {
        self.layout.keys.iterate_entries(&self.bytes)
    }

    pub fn prefetch_candidates(&self, id_hashes: impl Iterator<Item = u64> + Clone) {
        self.layout.keys.prefetch_buckets(&self.bytes, id_hashes);
    }

    #[inline]
    pub fn prefetch_offsets(&self, ordinal: u32) {
        self.layout.offsets.prefetch_range(&self.bytes, ordinal as usize);
    }

    #[inline]
    pub fn prefetch_document(&self, ordinal: u32) {
        let range = self.layout.offsets.get_range(&self.bytes, ordinal as usize);
        prefetch_range(&self.bytes, range.start, range.len().min(MAX_PREFETCHED_BYTES));
    }

    #[inline]
    pub fn prefetch_tokens(&self, ordinal: u32) {
        if let Some(dictionary) = &self.dictionary
            && let Some(record) = self.locate_record(ordinal)
            && let Some(([.., versions_length], rest)) =
                record.split_first_chunk::<RECORD_HEADER_BYTES>()
            && let Some(codes) = rest.get(usize::from(*versions_length)..)
        {
            dictionary.prefetch_tokens(&codes[..codes.len().min(MAX_PREFETCHED_BYTES)]);
        }
    }

    #[inline]
    fn locate_record(&self, ordinal: u32) -> Option<&[u8]> {
        assert!(ordinal < self.document_count(), "ordinal {ordinal} is outside the segment");
        self.bytes.get(self.layout.offsets.get_range(&self.bytes, ordinal as usize))
    }

    #[inline]
    pub(in crate::segment) fn read_record(&self, ordinal: u32) -> Record<'_> {
        read_record(self.locate_record(ordinal), ordinal)
    }

    /// Replaces the content of `document` by the JSON of a record of this store.
    #[inline]
    pub(in crate::segment) fn decode_record(&self, record: Record, document: &mut String) {
        let mut bytes = std::mem::take(document).into_bytes();
        bytes.clear();
        match &self.dictionary {
            Some(dictionary) => dictionary.decompress_text(record.body, &mut bytes),
            None => bytes.extend_from_slice(record.body),
        }
        simdutf8::basic::from_utf8(&bytes).expect("a verified document is UTF-8");
        // SAFETY: the bytes were just validated, several times as fast as `from_utf8` would.
        *document = unsafe { String::from_utf8_unchecked(bytes) };
    }
}

/// The records of consecutive documents.
pub(in crate::segment) struct RecordChunk<'a> {
    dictionary: Option<&'a Arc<Dictionary>>,
    first_ordinal: u32,
    /// The records, except that a deferred document is only its versions.
    bytes: Vec<u8>,
    ends: Vec<usize>,
    /// The documents that `compress_deferred` compresses together, and their indexes in `ends`.
    deferred_texts: Option<RevisionBatch<'a>>,
    deferred_indexes: Vec<usize>,
}

impl<'a> RecordChunk<'a> {
    pub fn new(dictionary: Option<&'a Arc<Dictionary>>, first_ordinal: u32) -> Self {
        Self {
            dictionary,
            first_ordinal,
            bytes: Vec::new(),
            ends: Vec::new(),
            deferred_texts: None,
            deferred_indexes: Vec::new(),
        }
    }

    fn get_next_ordinal(&self) -> u32 {
        self.first_ordinal + self.ends.len() as u32
    }

    /// Whether the records of `store` are compressed like those of this chunk.
    pub fn can_copy_from(&self, store: &DocumentStore) -> bool {
        store.has_dictionary(self.dictionary)
    }

    pub fn copy_document(&mut self, store: &DocumentStore, ordinal: u32) {
        debug_assert!(self.can_copy_from(store));
        copy_record(
            store.locate_record(ordinal),
            ordinal,
            self.get_next_ordinal(),
            &mut self.bytes,
        );
        self.ends.push(self.bytes.len());
    }

    /// `body` is that of a record with the same compression.
    pub fn add_body(&mut self, body: &[u8], versions: &[u8]) {
        let ordinal = self.get_next_ordinal();
        append_record(&mut self.bytes, ordinal, versions, |output| output.extend_from_slice(body));
        self.ends.push(self.bytes.len());
    }

    /// Iterates over the bodies of the records of a complete chunk.
    pub fn iterate_bodies(&self) -> impl Iterator<Item = &[u8]> {
        let ranges = std::iter::once(&0).chain(&self.ends).zip(&self.ends);
        (ranges.zip(self.first_ordinal..)).map(|((&start, &end), ordinal)| {
            read_record(Some(&self.bytes[start..end]), ordinal).body
        })
    }

    /// `similar` is the record body and the JSON of a document with the same compression.
    pub fn add_document(
        &mut self,
        document: &str,
        versions: &[u8],
        similar: Option<(&[u8], &[u8])>,
    ) {
        let (text, ordinal) = (document.as_bytes(), self.get_next_ordinal());
        if let Some(dictionary) = self.dictionary {
            let texts = self.deferred_texts.get_or_insert_with(|| RevisionBatch::new(dictionary));
            texts.push_text(text, similar.unwrap_or_default());
            self.deferred_indexes.push(self.ends.len());
            self.bytes.extend_from_slice(versions);
        } else {
            append_record(&mut self.bytes, ordinal, versions, |output| {
                output.extend_from_slice(text)
            });
        }
        self.ends.push(self.bytes.len());
    }

    /// Completes the chunk.
    pub fn compress_deferred(mut self) -> Self {
        let Some(texts) = self.deferred_texts.take() else { return self };
        let (compressed, compressed_ends) = texts.compress_texts();
        let indexes = std::mem::take(&mut self.deferred_indexes);
        let mut deferred = indexes.into_iter().zip(compressed_ends).peekable();
        let capacity = self.bytes.len() + compressed.len() + self.ends.len() * RECORD_HEADER_BYTES;
        let (mut bytes, mut start, mut body_start) = (Vec::with_capacity(capacity), 0, 0);
        for (index, end) in self.ends.iter_mut().enumerate() {
            let content = &self.bytes[std::mem::replace(&mut start, *end)..*end];
            match deferred.next_if(|&(deferred_index, _)| deferred_index == index) {
                Some((_, body_end)) => {
                    let body = &compressed[std::mem::replace(&mut body_start, body_end)..body_end];
                    append_record(
                        &mut bytes,
                        self.first_ordinal + index as u32,
                        content,
                        |output| output.extend_from_slice(body),
                    );
                }
                None => bytes.extend_from_slice(content),
            }
            *end = bytes.len();
        }
        Self { bytes, ..self }
    }
}

/// Writes a document section: first its chunks, in order, and then its tables.
pub(in crate::segment) struct DocumentWriter<'a, 'store> {
    writer: &'a mut SectionWriter<'store>,
    lengths: Vec<u32>,
}

impl<'a, 'store> DocumentWriter<'a, 'store> {
    pub fn new(writer: &'a mut SectionWriter<'store>, document_count: u32) -> Self {
        Self { writer, lengths: Vec::with_capacity(document_count as usize) }
    }

    pub fn append_chunk(&mut self, chunk: &RecordChunk) -> io::Result<()> {
        assert!(chunk.deferred_indexes.is_empty(), "the chunk is incomplete");
        let starts = std::iter::once(&0).chain(&chunk.ends);
        self.lengths.extend(starts.zip(&chunk.ends).map(|(start, end)| (end - start) as u32));
        self.writer.append_bytes(&chunk.bytes).map(drop)
    }

    /// `list_keys` returns sorted entries. It runs once the other tables are freed.
    pub fn finish(
        self,
        dictionary: Option<&Arc<Dictionary>>,
        get_sequence: impl Fn(u32) -> u64,
        list_keys: impl FnOnce() -> Vec<KeyEntry>,
    ) -> io::Result<()> {
        let Self { writer, lengths } = self;
        let document_count = lengths.len() as u32;
        let offsets = AscendingArray::write_offsets(writer, lengths)?;
        let sequences = AscendingArray::write(writer, (0..document_count).map(&get_sequence))?;
        let keys = KeyTable::write(writer, &list_keys())?;
        let append_dictionary = |dictionary: &Arc<Dictionary>| {
            let bytes = dictionary.serialize();
            writer.append_bytes(&bytes).map(|start| start..start + bytes.len())
        };
        let dictionary = dictionary.map(append_dictionary).transpose()?;
        writer.append_footer(&Layout { document_count, offsets, sequences, keys, dictionary })
    }
}
