//! Adds and removes whole documents with given sequences.

use std::io;

use croaring::Bitmap;

use crate::parallel::map_in_parallel;
use crate::segment::{DocumentSource, GroupId, ReadBuffers, SegmentBuilder, hash_document_id};
use crate::storage::FileStore;
use crate::totals::TotalsDelta;
use crate::{IndexView, extract_document_id};

/// Documents that one thread reads at a time.
pub(super) const CHUNK_LENGTH: usize = 4096;

pub(super) struct ListedDocuments<'a, Entry> {
    /// Each with its sequence, ascending.
    pub entries: &'a [(u64, Entry)],
    /// Overwrites the string with the JSON of an entry.
    pub read: &'a (dyn Fn(&Entry, &mut String) + Sync),
}

impl<Entry: Sync> DocumentSource for ListedDocuments<'_, Entry> {
    fn document_count(&self) -> u32 {
        self.entries.len() as u32
    }

    fn get_sequence(&self, ordinal: u32) -> u64 {
        self.entries[ordinal as usize].0
    }

    fn read_document<'a>(&'a self, ordinal: u32, buffers: &'a mut ReadBuffers) -> &'a str {
        (self.read)(&self.entries[ordinal as usize].1, &mut buffers.stored);
        &buffers.stored
    }
}

fn count_documents<Entry: Sync>(
    index: &mut IndexView,
    documents: &ListedDocuments<Entry>,
    sign: i64,
) -> io::Result<()> {
    let primary_key = index.primary_key().unwrap_or_default();
    let count_chunk = |entries: &[(u64, Entry)]| {
        let (mut delta, mut document) = (TotalsDelta::default(), String::new());
        for (sequence, entry) in entries {
            (documents.read)(entry, &mut document);
            let id = extract_document_id(&document, primary_key).unwrap_or_default();
            delta.count_document(&document, sign);
            delta.count_sequence(hash_document_id(id), *sequence, sign);
        }
        io::Result::Ok(delta)
    };
    for delta in map_in_parallel(documents.entries.chunks(CHUNK_LENGTH).collect(), count_chunk)? {
        index.metadata.totals.apply_delta(&delta, 0);
    }
    Ok(())
}

pub(super) fn add_documents<Entry: Sync>(
    files: &FileStore,
    index: &mut IndexView,
    group: GroupId,
    documents: &ListedDocuments<Entry>,
) -> io::Result<()> {
    let max_length = documents.estimate_document_count(files.limits.max_build_bytes);
    for entries in
        documents.entries.chunks(max_length.min(files.limits.max_segment_document_count) as usize)
    {
        let source = ListedDocuments { entries, read: documents.read };
        let mut segment = SegmentBuilder::new(files, index).build_segment(&source)?;
        segment.metadata.group = group;
        index.segments.push(segment);
    }
    count_documents(index, documents, 1)
}

/// Deletes one set of live ordinals from each segment, and returns the number of documents.
pub(super) fn remove_documents(index: &mut IndexView, ordinals: &[Bitmap]) -> io::Result<u64> {
    for (segment_index, ordinals) in ordinals.iter().enumerate() {
        let segment = index.segments[segment_index].clone();
        let entries =
            Vec::from_iter(ordinals.iter().map(|ordinal| (segment.get_sequence(ordinal), ordinal)));
        let read =
            &|ordinal: &u32, document: &mut String| segment.load_document(*ordinal, document);
        count_documents(index, &ListedDocuments { entries: &entries, read }, -1)?;
        index.segments[segment_index].delete_documents(ordinals);
    }
    Ok(ordinals.iter().map(Bitmap::cardinality).sum())
}
