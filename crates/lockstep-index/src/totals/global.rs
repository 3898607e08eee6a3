//! The sums over all documents of an index, which every node of a sharded cluster has.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};

use super::{SIZE_CLASS_COUNT, Totals};

/// The sums over the documents of an index on all of its shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GlobalTotals<'a> {
    pub document_count: u64,
    /// Size of the documents as JSON.
    pub document_bytes: u64,
    /// The number of documents that have each top-level field.
    pub field_counts: &'a Arc<BTreeMap<String, u64>>,
    size_class_counts: &'a [u64; SIZE_CLASS_COUNT],
}

impl<'a> GlobalTotals<'a> {
    pub(crate) fn from_local(totals: &'a Totals, document_count: u64) -> Self {
        let Totals { document_bytes, field_counts, size_class_counts, .. } = totals;
        Self { document_count, document_bytes: *document_bytes, field_counts, size_class_counts }
    }

    /// Estimates the JSON of the `count` largest documents, within a factor of 1.5.
    pub(crate) fn estimate_largest_documents_bytes(self, mut count: u64) -> u64 {
        let take_class = |(class, &class_count): (usize, &u64)| {
            let taken_count = class_count.min(count);
            count -= taken_count;
            (taken_count << class) * 3 / 2
        };
        self.size_class_counts.iter().enumerate().rev().map(take_class).sum()
    }

    /// Estimates the JSON of the documents that have at least `min_bytes`, a power of two.
    pub(crate) fn estimate_bytes_from(self, min_bytes: u64) -> u64 {
        let count = self.size_class_counts[min_bytes.ilog2() as usize..].iter().sum();
        if count == 0 { 0 } else { self.estimate_largest_documents_bytes(count) }
    }
}

/// The owned form of [`GlobalTotals`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredTotals {
    document_bytes: u64,
    size_class_counts: [u64; SIZE_CLASS_COUNT],
    field_counts: Arc<BTreeMap<String, u64>>,
}

impl From<GlobalTotals<'_>> for StoredTotals {
    fn from(totals: GlobalTotals) -> Self {
        Self {
            document_bytes: totals.document_bytes,
            size_class_counts: *totals.size_class_counts,
            field_counts: totals.field_counts.clone(),
        }
    }
}

impl StoredTotals {
    pub fn get_view(&self) -> GlobalTotals<'_> {
        GlobalTotals {
            document_count: self.size_class_counts.iter().sum(),
            document_bytes: self.document_bytes,
            field_counts: &self.field_counts,
            size_class_counts: &self.size_class_counts,
        }
    }

    /// A sum stops at 0. Only the reports of a batch that needs a revision can take it below that.
    pub fn apply_change(&mut self, change: &TotalsChange) {
        self.document_bytes = self.document_bytes.saturating_add_signed(change.document_bytes);
        for (&class, &difference) in &change.size_class_counts {
            let count = &mut self.size_class_counts[usize::from(class)];
            *count = count.saturating_add_signed(difference);
        }
        for (name, &difference) in &change.field_counts {
            let counts = Arc::make_mut(&mut self.field_counts);
            match counts.get(name).unwrap_or(&0).saturating_add_signed(difference) {
                0 => counts.remove(name),
                count => counts.insert(name.clone(), count),
            };
        }
    }
}

/// The difference between two totals. It lists no count that is equal in both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TotalsChange {
    document_bytes: i64,
    size_class_counts: BTreeMap<u8, i64>,
    field_counts: BTreeMap<String, i64>,
}

impl TotalsChange {
    pub fn negate(mut self) -> Self {
        let counts = self.size_class_counts.values_mut().chain(self.field_counts.values_mut());
        counts.chain([&mut self.document_bytes]).for_each(|count| *count = -*count);
        self
    }

    pub fn compute(old: &Totals, new: &Totals) -> Self {
        let subtract = |old: u64, new: u64| new.wrapping_sub(old) as i64;
        let mut change = Self {
            document_bytes: subtract(old.document_bytes, new.document_bytes),
            ..Self::default()
        };
        for (class, (old, new)) in
            (0..).zip(old.size_class_counts.iter().zip(new.size_class_counts))
        {
            add_difference(&mut change.size_class_counts, &class, subtract(*old, new));
        }
        if Arc::ptr_eq(&old.field_counts, &new.field_counts) {
            return change;
        }
        let pairs = (old.field_counts.iter())
            .merge_join_by(new.field_counts.iter(), |left, right| left.0.cmp(right.0));
        for pair in pairs {
            let (name, difference) = match pair {
                EitherOrBoth::Both((name, old), (_, new)) => (name, subtract(*old, *new)),
                EitherOrBoth::Left((name, old)) => (name, subtract(*old, 0)),
                EitherOrBoth::Right((name, new)) => (name, subtract(0, *new)),
            };
            add_difference(&mut change.field_counts, name, difference);
        }
        change
    }

    pub fn add_change(&mut self, other: &Self) {
        self.document_bytes += other.document_bytes;
        for (class, &difference) in &other.size_class_counts {
            add_difference(&mut self.size_class_counts, class, difference);
        }
        for (name, &difference) in &other.field_counts {
            add_difference(&mut self.field_counts, name, difference);
        }
    }
}

fn add_difference<Key: Clone + Ord>(sums: &mut BTreeMap<Key, i64>, key: &Key, difference: i64) {
    match sums.get(key).unwrap_or(&0) + difference {
        0 => sums.remove(key),
        sum => sums.insert(key.clone(), sum),
    };
}
