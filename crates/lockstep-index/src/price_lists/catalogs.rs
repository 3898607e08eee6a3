//! The uids of catalogs. A uid that has named one never shows stored prices to a shop, whichever
//! index takes it later.

use std::sync::Arc;

use lockstep_types::BatchInput;

use crate::Version;
use crate::migration::TaskRules;

impl Version {
    fn is_catalog(&self, uid: &str) -> bool {
        self.indexes.get(uid).is_some_and(|index| index.settings().price_list_index.is_some())
    }

    /// Iterates over the indexes whose `priceListIndex` is `price_index_uid`.
    pub fn iterate_catalog_uids(&self, price_index_uid: &str) -> impl Iterator<Item = &str> {
        self.indexes.iter().filter_map(move |(uid, index)| {
            (index.settings().price_list_index.as_deref() == Some(price_index_uid))
                .then_some(&**uid)
        })
    }

    /// Whether the index `uid` has lost `priceListIndex` by a change of settings, or has taken the uid
    /// of a catalog that was swapped, renamed or deleted.
    pub fn is_former_catalog(&self, uid: &str) -> bool {
        self.former_catalog_uids.contains(uid)
    }

    /// `self` is the result of `batch` on `base`.
    pub(crate) fn record_former_catalogs(&mut self, base: &Self, batch: &BatchInput) {
        if !(TaskRules { engine_version: batch.engine_version }).records_former_catalogs() {
            return;
        }
        let operations = batch.tasks.iter().filter_map(|task| task.operation.as_ref());
        for uid in
            operations.filter(|it| !it.changes_documents()).flat_map(|it| it.list_index_uids())
        {
            if base.is_catalog(uid) && !self.is_catalog(uid) {
                Arc::make_mut(&mut self.former_catalog_uids).insert(uid.to_owned());
            }
        }
    }
}
