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
}

/// Hashes the uid, primary key, settings, documents, their order and their versions.
fn hash_index(uid: &str, index: &IndexView) -> u128 {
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

impl IndexTable {
    pub(crate) fn insert(&mut self, uid: String, index: Arc<IndexView>) {
        self.hash_sum = self.hash_sum.wrapping_add(hash_index(&uid, &index));
        if index.pending_merges.is_empty() {
            self.merging_uids.remove(&uid);
        } else {
            self.merging_uids.insert(uid.clone());
        }
        if let Some(old) = self.indexes.insert(uid.clone(), index) {
            self.hash_sum = self.hash_sum.wrapping_sub(hash_index(&uid, &old));
        }
    }

    pub(crate) fn remove(&mut self, uid: &str) -> Option<Arc<IndexView>> {
        let index = self.indexes.remove(uid)?;
        self.merging_uids.remove(uid);
        self.hash_sum = self.hash_sum.wrapping_sub(hash_index(uid, &index));
        Some(index)
    }

    /// Iterates over the indexes that have pending merges.
    pub(crate) fn iterate_merging(&self) -> impl Iterator<Item = (&String, &Arc<IndexView>)> {
        self.merging_uids.iter().map(|uid| (uid, &self.indexes[uid]))
    }

    pub(super) fn compute_digest(&self) -> Digest {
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
