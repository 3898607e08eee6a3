//! The indexes of a version. Copying the table, changing an index and computing the digest take
//! time that is logarithmic in their number.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use lockstep_types::Digest;

use super::IndexView;

type IndexMap = OrdMap<String, Arc<IndexView>>;

/// Dereferences to a sorted map from uids to indexes.
#[derive(Clone, Default)]
pub struct IndexTable {
    indexes: IndexMap,
    /// The indexes with pending merges.
    merging_uids: OrdSet<String>,
    /// The wrapping sum of `hash_index`.
    hash_sum: u128,
    /// The wrapping sum of `hash_metadata`.
    metadata_sum: u128,
    /// The JSON of the local documents.
    document_bytes: u64,
}

/// Hashes the uid, primary key, settings, documents, their order and their versions.
fn hash_index(uid: &str, index: &IndexView) -> u128 {
    if index.is_foreign() {
        return 0;
    }
    let totals = &index.metadata.totals;
    let summary = (
        (uid, index.primary_key(), index.schema.hash.as_bytes()),
        (index.document_count(), totals.hash_sum, totals.order_sum, totals.stamp_sum),
        index.metadata.versions.encode_for_digest(),
    );
    twox_hash::XxHash3_128::oneshot(
        &postcard::to_stdvec(&summary).expect("the summary has a known length"),
    )
}

/// Hashes what all nodes of a sharded cluster know of an index. It is 0 in an unsharded one.
pub(crate) fn hash_metadata(uid: &str, index: &IndexView) -> u128 {
    let Some(placement) = index.get_placement() else { return 0 };
    let summary = (uid, index.primary_key(), index.schema.hash.as_bytes(), placement);
    twox_hash::XxHash3_128::oneshot(
        &postcard::to_stdvec(&summary).expect("the summary has a known length"),
    )
}

impl IndexTable {
    /// `sign` is 1 to add and -1 to remove.
    fn count_index(&mut self, uid: &str, index: &IndexView, sign: i64) {
        let add_hash = |sum: u128, hash: u128| sum.wrapping_add(hash.wrapping_mul(sign as u128));
        self.hash_sum = add_hash(self.hash_sum, hash_index(uid, index));
        self.metadata_sum = add_hash(self.metadata_sum, hash_metadata(uid, index));
        let byte_count = index.metadata.totals.document_bytes as i64;
        self.document_bytes = self.document_bytes.wrapping_add_signed(sign * byte_count);
    }

    pub(crate) fn insert(&mut self, uid: String, index: Arc<IndexView>) {
        self.count_index(&uid, &index, 1);
        if index.pending_merges.is_empty() {
            self.merging_uids.remove(&uid);
        } else {
            self.merging_uids.insert(uid.clone());
        }
        if let Some(old) = self.indexes.insert(uid.clone(), index) {
            self.count_index(&uid, &old, -1);
        }
    }

    /// Replaces the index `uid` by a changed copy, if it exists.
    pub(crate) fn update_index(&mut self, uid: &str, update: impl FnOnce(&mut IndexView)) {
        if let Some(mut index) = self.indexes.get(uid).map(|index| IndexView::clone(index)) {
            update(&mut index);
            self.insert(uid.to_owned(), Arc::new(index));
        }
    }

    pub(crate) fn remove(&mut self, uid: &str) -> Option<Arc<IndexView>> {
        let index = self.indexes.remove(uid)?;
        self.merging_uids.remove(uid);
        self.count_index(uid, &index, -1);
        Some(index)
    }

    /// Iterates over the indexes that have pending merges.
    pub(crate) fn iterate_merging(&self) -> impl Iterator<Item = (&String, &Arc<IndexView>)> {
        self.merging_uids.iter().map(|uid| (uid, &self.indexes[uid]))
    }

    pub(crate) fn get_metadata_sum(&self) -> u128 {
        self.metadata_sum
    }

    pub(crate) fn get_document_bytes(&self) -> u64 {
        self.document_bytes
    }

    /// Covers the indexes of which this table has documents.
    pub(crate) fn compute_digest(&self) -> Digest {
        Digest(blake3::hash(&self.hash_sum.to_le_bytes()).into())
    }
}

impl std::ops::Deref for IndexTable {
    type Target = IndexMap;

    fn deref(&self) -> &IndexMap {
        &self.indexes
    }
}

impl<'a> IntoIterator for &'a IndexTable {
    type Item = (&'a String, &'a Arc<IndexView>);
    type IntoIter = <&'a IndexMap as IntoIterator>::IntoIter;

    fn into_iter(self) -> Self::IntoIter {
        self.indexes.iter()
    }
}

impl Extend<(String, Arc<IndexView>)> for IndexTable {
    fn extend<Pairs: IntoIterator<Item = (String, Arc<IndexView>)>>(&mut self, pairs: Pairs) {
        pairs.into_iter().for_each(|(uid, index)| self.insert(uid, index));
    }
}

impl FromIterator<(String, Arc<IndexView>)> for IndexTable {
    fn from_iter<Pairs: IntoIterator<Item = (String, Arc<IndexView>)>>(pairs: Pairs) -> Self {
        let mut table = Self::default();
        table.extend(pairs);
        table
    }
}
