//! What the checks of a write read of indexes, for a node that has no current version of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{IndexMetadata, IndexSharding, IndexView, Version};
use crate::schema::Schema;
use crate::totals::Totals;

#[derive(Serialize, Deserialize)]
struct CopiedIndex {
    primary_key: Option<String>,
    settings_json: String,
    totals: Totals,
    sharding: Option<Arc<IndexSharding>>,
}

/// By index uid. The settings of `RULES_INDEX_UID` include the search rules.
#[derive(Serialize, Deserialize)]
pub struct MetadataCopy(BTreeMap<String, CopiedIndex>);

impl MetadataCopy {
    /// Copies the selected indexes, and the catalogs whose `priceListIndex` is selected.
    pub fn from_version(version: &Version, is_selected: impl Fn(&str) -> bool) -> Self {
        let indexes = version.indexes.iter().filter(|(uid, index)| {
            is_selected(uid)
                || index.settings().price_list_index.as_deref().is_some_and(&is_selected)
        });
        Self(BTreeMap::from_iter(indexes.map(|(uid, index)| {
            let metadata = &index.metadata;
            let settings_json = serde_json::to_string(index.settings()).expect("settings are JSON");
            let copy = CopiedIndex {
                primary_key: metadata.primary_key.clone(),
                settings_json,
                totals: metadata.totals.clone(),
                sharding: metadata.sharding.clone(),
            };
            (uid.clone(), copy)
        })))
    }

    /// Returns a version without a position, whose indexes have no documents.
    pub fn into_version(self) -> serde_json::Result<Version> {
        let mut version = Version::default();
        let label = version.predict_task_rules().get_index_label();
        for (uid, CopiedIndex { primary_key, settings_json, totals, sharding }) in self.0 {
            let metadata = IndexMetadata { primary_key, totals, sharding, ..Default::default() };
            let schema = Schema::new(serde_json::from_str(&settings_json)?, label);
            version.indexes.insert(uid, Arc::new(IndexView::from_metadata(metadata, schema)));
        }
        Ok(version)
    }
}
