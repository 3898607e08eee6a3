//! Sums over the documents of an index, maintained incrementally.

use std::collections::BTreeMap;
use std::sync::Arc;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::{iterate_fields, unescape_string};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    /// The wrapping sum of the documents' hashes: their part of the state digest (I15).
    pub hash_sum: u128,
    pub document_bytes: u64,
    /// The number of documents that have each top-level field.
    pub field_counts: Arc<BTreeMap<String, u64>>,
}

impl Totals {
    pub fn apply_delta(&mut self, delta: &TotalsDelta) {
        self.hash_sum = self.hash_sum.wrapping_add(delta.hash_sum);
        self.document_bytes = self.document_bytes.wrapping_add_signed(delta.document_bytes);
        for (key, &change) in delta.field_counts.iter().filter(|(_, change)| **change != 0) {
            let counts = Arc::make_mut(&mut self.field_counts);
            let name = unescape_string(key);
            match counts.get(&*name).unwrap_or(&0).wrapping_add_signed(change) {
                0 => counts.remove(&*name),
                count => counts.insert(name.into_owned(), count),
            };
        }
    }
}

/// A signed change to `Totals`.
#[derive(Clone, Default)]
pub(crate) struct TotalsDelta {
    hash_sum: u128,
    document_bytes: i64,
    /// By escaped key.
    field_counts: IndexMap<String, i64>,
    /// Documents tend to list their fields in one order, which saves most hash lookups.
    predicted_field_index: usize,
}

impl TotalsDelta {
    pub fn add_document(&mut self, document: &str) {
        self.count_document(document, 1);
    }

    pub fn remove_document(&mut self, document: &str) {
        self.count_document(document, -1);
    }

    /// Replaces the content of a document. The caller counts its new fields.
    pub fn replace_content(&mut self, old_document: &str, new_document: &str) {
        self.count_content(old_document, -1);
        self.count_content(new_document, 1);
    }

    pub fn count_field(&mut self, key: &str, change: i64) {
        let index = match self.field_counts.get_index(self.predicted_field_index) {
            Some((predicted_key, _)) if predicted_key == key => Some(self.predicted_field_index),
            _ => self.field_counts.get_index_of(key),
        };
        let index = index.unwrap_or_else(|| self.field_counts.insert_full(key.to_owned(), 0).0);
        self.field_counts[index] += change;
        self.predicted_field_index = index + 1;
    }

    pub fn add_delta(&mut self, other: &Self) {
        self.hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
        self.document_bytes += other.document_bytes;
        other.field_counts.iter().for_each(|(key, &change)| self.count_field(key, change));
    }

    fn count_content(&mut self, document: &str, sign: i64) {
        let hash = XxHash3_128::oneshot(document.as_bytes());
        self.hash_sum = self.hash_sum.wrapping_add(hash.wrapping_mul(sign as u128));
        self.document_bytes += sign * document.len() as i64;
    }

    fn count_document(&mut self, document: &str, sign: i64) {
        self.count_content(document, sign);
        self.predicted_field_index = 0;
        iterate_fields(document).for_each(|field| self.count_field(field.key, sign));
    }
}
