//! The primary keys and settings of indexes, for a node that has no current version of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{IndexMetadata, IndexView, Version};
use crate::schema::Schema;

#[derive(Serialize, Deserialize)]
struct CopiedIndex {
    primary_key: Option<String>,
    settings_json: String,
}

/// By index uid. The settings of `RULES_INDEX_UID` include the search rules.
#[derive(Serialize, Deserialize)]
pub struct MetadataCopy(BTreeMap<String, CopiedIndex>);

impl MetadataCopy {
    pub fn from_version(version: &Version, is_selected: impl Fn(&str) -> bool) -> Self {
        let indexes = version.indexes.iter().filter(|(uid, _)| is_selected(uid));
        Self(BTreeMap::from_iter(indexes.map(|(uid, index)| {
            let primary_key = index.metadata.primary_key.clone();
            let settings_json = serde_json::to_string(index.settings()).expect("settings are JSON");
            (uid.clone(), CopiedIndex { primary_key, settings_json })
        })))
    }

    /// Returns a version without a position, whose indexes have no documents and no placements.
    pub fn into_version(self) -> serde_json::Result<Version> {
        let mut version = Version::default();
        let label = version.predict_task_rules().get_index_label();
        for (uid, CopiedIndex { primary_key, settings_json }) in self.0 {
            let metadata = IndexMetadata { primary_key, ..Default::default() };
            let schema = Schema::new(serde_json::from_str(&settings_json)?, label);
            version.indexes.insert(uid, Arc::new(IndexView::from_metadata(metadata, schema)));
        }
        Ok(version)
    }
}
