//! Document bitmaps of frequent terms, decoded on first use.
//!
//! Facets and negations need all documents of a term as one set. The section stores a term by field
//! and position instead, so the sets of the terms in use are kept in memory. They describe
//! immutable data and stay valid across deletes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use croaring::Bitmap;
use foldhash::HashMap;
use parking_lot::RwLock;

use super::{BLOCK_LENGTH, TermRange, TextReader, sort_by_ordinal};

/// The cache is emptied when it exceeds this many bytes per document of the segment.
const MAX_BYTES_PER_DOCUMENT: usize = 12;

pub struct TermDocuments {
    /// Unique in the process, because facet count tables outlive a reindexed text section.
    pub key: u64,
    pub documents: Bitmap,
}

#[derive(Default)]
pub(super) struct TermDocumentCache(RwLock<CacheState>);

#[derive(Default)]
struct CacheState {
    entries: HashMap<TermRange, Arc<TermDocuments>>,
    byte_count: usize,
}

impl TermDocumentCache {
    pub fn get_or_decode(&self, reader: &TextReader, terms: TermRange) -> Arc<TermDocuments> {
        if let Some(entry) = self.0.read().entries.get(&terms) {
            return entry.clone();
        }
        let documents = decode_documents(reader, terms);
        let mut state = self.0.write();
        if state.byte_count > reader.get_document_count() as usize * MAX_BYTES_PER_DOCUMENT {
            state.entries.clear();
            state.byte_count = 0;
        }
        state.byte_count += documents.get_serialized_size_in_bytes::<croaring::Portable>();
        static NEXT_KEY: AtomicU64 = AtomicU64::new(0);
        let key = NEXT_KEY.fetch_add(1, Relaxed);
        state
            .entries
            .entry(terms)
            .or_insert_with(|| Arc::new(TermDocuments { key, documents }))
            .clone()
    }
}

fn decode_documents(reader: &TextReader, terms: TermRange) -> Bitmap {
    let (mut occurrences, mut lists) = (Vec::new(), Vec::new());
    reader.read_postings(terms, &mut occurrences, &mut lists);
    sort_by_ordinal(&mut occurrences);
    let mut parts: Vec<Bitmap> =
        vec![occurrences.iter().map(|occurrence| occurrence.ordinal).collect()];
    let mut ordinals = [0; BLOCK_LENGTH];
    for list in lists {
        let mut part = Bitmap::new();
        for block in 0..list.get_block_count() {
            let length = list.decode_ordinals(block, &mut ordinals);
            part.add_many(&ordinals[..length]);
        }
        parts.push(part);
    }
    let mut documents = Bitmap::fast_or(&parts.iter().collect::<Vec<_>>());
    documents.shrink_to_fit();
    documents
}
