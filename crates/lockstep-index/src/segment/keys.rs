//! The hash table from document ids to ordinals, at under 6 bytes per document.
//!
//! It stores 32 bits of each id's hash: the high ones select a bucket, and an entry holds the others
//! with the ordinal. A merge therefore reads no id. The caller confirms a match against the
//! document, which it needs to read anyway.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::ascending::{append_u32_array, load_u32_element, load_u64};
use crate::storage::SectionWriter;
use lockstep_codec::encoding::prefetch_range;

/// A bucket has 4 to 8 entries on average.
const BUCKET_LENGTH_BITS: u32 = 3;
const ENTRY_BYTES: usize = 5;
const WRITE_CHUNK_LENGTH: usize = 4096;

pub(crate) fn hash_document_id(id: &str) -> u64 {
    twox_hash::XxHash3_64::oneshot(id.as_bytes())
}

/// The stored bits of an id's hash, followed by an ordinal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KeyEntry(u64);

impl KeyEntry {
    pub fn new(id_hash: u64, ordinal: u32) -> Self {
        Self(id_hash >> 32 << 32 | u64::from(ordinal))
    }

    pub fn ordinal(self) -> u32 {
        self.0 as u32
    }

    pub fn with_ordinal(self, ordinal: u32) -> Self {
        Self::new(self.0, ordinal)
    }
}

/// The location of a table in its section.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct KeyTable {
    ordinal_bits: u32,
    /// The bits of the hash that an entry holds.
    fingerprint_bits: u32,
    bucket_starts_offset: usize,
    entries_offset: usize,
}

impl KeyTable {
    /// `entries` has one entry for each ordinal, and is sorted.
    pub fn write(writer: &mut SectionWriter, entries: &[KeyEntry]) -> io::Result<Self> {
        let ordinal_bits = entries.len().next_power_of_two().ilog2();
        let bucket_bits = ordinal_bits.saturating_sub(BUCKET_LENGTH_BITS);
        let fingerprint_bits = 32 - bucket_bits;
        let mut starts = vec![0_u32; (1 << bucket_bits) + 1];
        for entry in entries {
            starts[(entry.0 >> 32 >> fingerprint_bits) as usize + 1] += 1;
        }
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        let table = Self {
            ordinal_bits,
            fingerprint_bits,
            bucket_starts_offset: append_u32_array(writer, &starts)?,
            entries_offset: writer.append_bytes(&[])?,
        };
        let mut bytes = Vec::new();
        for entries in entries.chunks(WRITE_CHUNK_LENGTH) {
            bytes.clear();
            for entry in entries {
                let stored =
                    table.split_hash(entry.0).1 << ordinal_bits | u64::from(entry.ordinal());
                bytes.extend_from_slice(&stored.to_le_bytes()[..ENTRY_BYTES]);
            }
            writer.append_bytes(&bytes)?;
        }
        Ok(table)
    }

    /// Returns the bucket and the fingerprint.
    #[inline]
    fn split_hash(self, hash: u64) -> (usize, u64) {
        let stored_bits = hash >> 32;
        let mask = (1 << self.fingerprint_bits) - 1;
        ((stored_bits >> self.fingerprint_bits) as usize, stored_bits & mask)
    }

    #[inline]
    fn locate_bucket(self, section: &[u8], bucket: usize) -> Range<usize> {
        let [start, end] = [bucket, bucket + 1].map(|bucket| {
            let entry_index = load_u32_element(section, self.bucket_starts_offset, bucket);
            self.entries_offset + entry_index as usize * ENTRY_BYTES
        });
        start..end
    }

    /// Iterates over the fingerprints and ordinals of a bucket.
    #[inline]
    fn iterate_bucket(self, section: &[u8], bucket: usize) -> impl Iterator<Item = (u64, u32)> {
        self.locate_bucket(section, bucket).step_by(ENTRY_BYTES).map(move |offset| {
            let stored = load_u64(section, offset) & ((1 << (8 * ENTRY_BYTES)) - 1);
            (stored >> self.ordinal_bits, (stored & ((1 << self.ordinal_bits) - 1)) as u32)
        })
    }

    /// Iterates over the entries that the table was written from.
    pub fn iterate_entries(self, section: &[u8]) -> impl Iterator<Item = KeyEntry> {
        (0..1 << (32 - self.fingerprint_bits)).flat_map(move |bucket: usize| {
            self.iterate_bucket(section, bucket).map(move |(fingerprint, ordinal)| {
                KeyEntry::new(
                    ((bucket as u64) << self.fingerprint_bits | fingerprint) << 32,
                    ordinal,
                )
            })
        })
    }

    /// Loads what [`Self::find_candidates`] reads for `hashes`, so that the cache misses overlap.
    pub fn prefetch_buckets(self, section: &[u8], hashes: impl Iterator<Item = u64> + Clone) {
        let buckets = hashes.map(move |hash| self.split_hash(hash).0);
        for bucket in buckets.clone() {
            prefetch_range(section, self.bucket_starts_offset + bucket * 4, 4);
        }
        for range in buckets.map(|bucket| self.locate_bucket(section, bucket)) {
            prefetch_range(section, range.start, range.len());
        }
    }

    /// Returns the ordinals of the documents whose id may have `hash`.
    #[inline]
    pub fn find_candidates(self, section: &[u8], hash: u64) -> impl Iterator<Item = u32> {
        let (bucket, expected) = self.split_hash(hash);
        self.iterate_bucket(section, bucket)
            .filter_map(move |(fingerprint, ordinal)| (fingerprint == expected).then_some(ordinal))
    }
}
