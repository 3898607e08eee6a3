//! Sums over the documents of an index, maintained incrementally.

mod global;

use std::collections::BTreeMap;
use std::sync::Arc;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

pub use self::global::GlobalTotals;
pub(crate) use self::global::{StoredTotals, TotalsChange};
use crate::segment::hash_document_id;
use crate::{SegmentView, extract_document_id, iterate_fields, unescape_string};

/// Class `n` has the documents of at least `2^n` and fewer than `2^(n + 1)` bytes.
const SIZE_CLASS_COUNT: usize = 32;

/// The three sums wrap, and are the documents' part of the state digest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    /// The sum of the documents' hashes.
    pub hash_sum: u128,
    /// The sum of each id's hash times its sequence. It is linear in the sequences, so that it can
    /// be computed before a task has its first sequence.
    pub order_sum: u128,
    /// The sum of the hashes of the version stamps, each seeded with its id.
    pub stamp_sum: u128,
    pub document_bytes: u64,
    /// The number of documents in each size class.
    size_class_counts: [u64; SIZE_CLASS_COUNT],
    /// The number of documents that have each top-level field.
    pub field_counts: Arc<BTreeMap<String, u64>>,
}

impl Totals {
    /// Reads every live document, and passes its length to `on_document`.
    pub fn compute(
        segments: &[SegmentView],
        primary_key: &str,
        mut on_document: impl FnMut(usize),
    ) -> Self {
        let (mut delta, mut document) = (TotalsDelta::default(), String::new());
        for segment in segments {
            for ordinal in segment.live().iter() {
                segment.load_document(ordinal, &mut document);
                let id_hash = hash_document_id(
                    extract_document_id(&document, primary_key).unwrap_or_default(),
                );
                delta.count_stored(id_hash, &document, segment, ordinal);
                on_document(document.len());
            }
        }
        let mut totals = Self::default();
        totals.apply_delta(&delta, 0);
        totals
    }

    /// The sequences of the insertions in `delta` are relative to `first_sequence`.
    pub fn apply_delta(&mut self, delta: &TotalsDelta, first_sequence: u64) {
        add_product(&mut self.hash_sum, delta.hash_sum, 1);
        add_product(&mut self.stamp_sum, delta.stamp_sum, 1);
        add_product(&mut self.order_sum, delta.order_sum, 1);
        add_product(&mut self.order_sum, delta.inserted_id_sum, first_sequence as i64);
        self.document_bytes = self.document_bytes.wrapping_add_signed(delta.document_bytes);
        for (count, change) in self.size_class_counts.iter_mut().zip(delta.size_class_counts) {
            *count = count.wrapping_add_signed(change);
        }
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

fn add_product(sum: &mut u128, value: u128, factor: i64) {
    *sum = sum.wrapping_add(value.wrapping_mul(factor as u128));
}

/// A signed change to `Totals`. Each `sign` is 1 to add and -1 to remove.
#[derive(Clone, Default)]
pub(crate) struct TotalsDelta {
    hash_sum: u128,
    order_sum: u128,
    inserted_id_sum: u128,
    stamp_sum: u128,
    document_bytes: i64,
    size_class_counts: [i64; SIZE_CLASS_COUNT],
    /// By escaped key.
    field_counts: IndexMap<String, i64>,
    /// Documents tend to list their fields in one order, which saves most hash lookups.
    predicted_field_index: usize,
}

impl TotalsDelta {
    /// Adds `document`, which `segment` has at `ordinal`, with its sequence and its stamp.
    pub fn count_stored(
        &mut self,
        id_hash: u64,
        document: &str,
        segment: &SegmentView,
        ordinal: u32,
    ) {
        self.count_document(document, 1);
        self.count_sequence(id_hash, segment.get_sequence(ordinal), 1);
        self.count_stamp(id_hash, segment.get_versions(ordinal), 1);
    }

    pub fn count_document(&mut self, document: &str, sign: i64) {
        self.count_content(document, sign);
        self.predicted_field_index = 0;
        iterate_fields(document).for_each(|field| self.count_field(field.key, sign));
    }

    /// With `keeps_fields`, both documents must have the same keys, which are then not read.
    pub fn count_replacement(&mut self, [old, new]: [&str; 2], keeps_fields: bool) {
        let count = if keeps_fields { Self::count_content } else { Self::count_document };
        count(self, new, 1);
        count(self, old, -1);
    }

    /// Like `count_document`, but leaves the field counts unchanged.
    fn count_content(&mut self, document: &str, sign: i64) {
        add_product(&mut self.hash_sum, XxHash3_128::oneshot(document.as_bytes()), sign);
        self.document_bytes += sign * document.len() as i64;
        self.size_class_counts[(document.len() as u32 | 1).ilog2() as usize] += sign;
    }

    pub fn count_sequence(&mut self, id_hash: u64, sequence: u64, sign: i64) {
        add_product(&mut self.order_sum, u128::from(id_hash) * u128::from(sequence), sign);
    }

    /// Adds a new id whose sequence is relative to the task.
    pub fn count_insertion(&mut self, id_hash: u64, relative_sequence: u64) {
        self.count_sequence(id_hash, relative_sequence, 1);
        add_product(&mut self.inserted_id_sum, id_hash.into(), 1);
    }

    pub fn count_stamp(&mut self, id_hash: u64, stamp: &[u8], sign: i64) {
        if !stamp.is_empty() {
            add_product(&mut self.stamp_sum, XxHash3_128::oneshot_with_seed(id_hash, stamp), sign);
        }
    }

    fn count_field(&mut self, key: &str, change: i64) {
        let index = match self.field_counts.get_index(self.predicted_field_index) {
            Some((predicted_key, _)) if predicted_key == key => Some(self.predicted_field_index),
            _ => self.field_counts.get_index_of(key),
        };
        let index = index.unwrap_or_else(|| self.field_counts.insert_full(key.to_owned(), 0).0);
        self.field_counts[index] += change;
        self.predicted_field_index = index + 1;
    }

    /// Lists the top-level fields whose count rises.
    pub fn list_added_fields(&self) -> Vec<String> {
        let fields = self.field_counts.iter().filter(|(_, change)| **change > 0);
        fields.map(|(key, _)| unescape_string(key).into_owned()).collect()
    }

    /// The number of fields whose count changes in the direction of `sign`.
    pub fn count_changed_fields(&self, sign: i64) -> usize {
        self.field_counts.values().filter(|change| change.signum() == sign).count()
    }

    pub fn add_delta(&mut self, other: &Self, sign: i64) {
        add_product(&mut self.hash_sum, other.hash_sum, sign);
        add_product(&mut self.order_sum, other.order_sum, sign);
        add_product(&mut self.inserted_id_sum, other.inserted_id_sum, sign);
        add_product(&mut self.stamp_sum, other.stamp_sum, sign);
        self.document_bytes += sign * other.document_bytes;
        for (count, change) in self.size_class_counts.iter_mut().zip(other.size_class_counts) {
            *count += sign * change;
        }
        other.field_counts.iter().for_each(|(key, &change)| self.count_field(key, sign * change));
    }
}
