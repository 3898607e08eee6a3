//! The hash table from document ids to ordinals, at 4.5 bytes per document.
//!
//! It stores no ids. An entry holds an ordinal in its low bits and part of the id's hash in the
//! others, and the caller confirms a match against the document, which it needs to read anyway.

use std::io;

use serde::{Deserialize, Serialize};

use super::ascending::{append_u32_array, load_u32_element};
use crate::storage::SectionWriter;
use crate::text::prefetch_range;

const MEAN_BUCKET_LENGTH: usize = 8;

pub(crate) fn hash_document_id(id: &str) -> u64 {
    twox_hash::XxHash3_64::oneshot(id.as_bytes())
}

/// The location of a table in its section.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct KeyTable {
    bucket_count: usize,
    ordinal_mask: u32,
    bucket_starts_offset: usize,
    entries_offset: usize,
}

impl KeyTable {
    /// `hashes` has the hash of each document's id, by ordinal.
    pub fn write(writer: &mut SectionWriter, hashes: &[u64]) -> io::Result<Self> {
        let mut table = Self {
            bucket_count: hashes.len() / MEAN_BUCKET_LENGTH + 1,
            ordinal_mask: hashes.len().next_power_of_two() as u32 - 1,
            ..Self::default()
        };
        // A counting sort: each bound moves from the end of its bucket to the start.
        let mut bounds = vec![0_u32; table.bucket_count + 1];
        hashes.iter().for_each(|&hash| bounds[table.get_bucket(hash)] += 1);
        (1..bounds.len()).for_each(|bucket| bounds[bucket] += bounds[bucket - 1]);
        let mut entries = vec![0; hashes.len()];
        for (&hash, ordinal) in hashes.iter().zip(0..) {
            let bound = &mut bounds[table.get_bucket(hash)];
            *bound -= 1;
            entries[*bound as usize] = hash as u32 & !table.ordinal_mask | ordinal;
        }
        table.bucket_starts_offset = append_u32_array(writer, &bounds)?;
        table.entries_offset = append_u32_array(writer, &entries)?;
        Ok(table)
    }

    fn get_bucket(&self, hash: u64) -> usize {
        (((hash >> 32) * self.bucket_count as u64) >> 32) as usize
    }

    /// Loads what [`Self::find_candidates`] reads for `hashes`, so that the cache misses overlap.
    pub fn prefetch_buckets(self, section: &[u8], hashes: impl Iterator<Item = u64> + Clone) {
        for hash in hashes.clone() {
            prefetch_range(section, self.bucket_starts_offset + self.get_bucket(hash) * 4, 4);
        }
        for range in hashes.map(|hash| self.locate_bucket(section, hash)) {
            prefetch_range(section, range.start, range.len());
        }
    }

    #[inline]
    fn locate_bucket(self, section: &[u8], hash: u64) -> std::ops::Range<usize> {
        let bucket = self.get_bucket(hash);
        let [start, end] = [bucket, bucket + 1].map(|bucket| {
            let entry_index = load_u32_element(section, self.bucket_starts_offset, bucket);
            self.entries_offset + entry_index as usize * 4
        });
        start..end
    }

    /// Returns the ordinals of the documents whose id may have `hash`.
    #[inline]
    pub fn find_candidates(self, section: &[u8], hash: u64) -> impl Iterator<Item = u32> {
        let fingerprint = hash as u32 & !self.ordinal_mask;
        let entries = section[self.locate_bucket(section, hash)].as_chunks().0.iter();
        entries
            .map(move |entry| u32::from_le_bytes(*entry) ^ fingerprint)
            .filter(move |&ordinal| ordinal <= self.ordinal_mask)
    }
}
