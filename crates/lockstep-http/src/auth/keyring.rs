//! Key values and permissions, derived from the replicated keys and updated one key at a time.

use std::collections::HashMap;
use std::sync::Arc;

use lockstep_search::ExcludedAttributes;
use lockstep_tasks::{ApiKey, TaskState};
use ring::hmac;

use super::action::ActionSet;
use crate::admission::Usage;

pub(crate) struct DerivedKey {
    pub definition: ApiKey,
    /// The value under the master key, then the one under the previous master key.
    pub values: Vec<String>,
    pub(super) actions: ActionSet,
    pub(super) excluded: ExcludedAttributes,
    /// The index patterns, unless the key covers all indexes.
    pub(super) index_scope: Option<Arc<[String]>>,
    /// The uids among the patterns, if `search` is the only action, as for a browser. Such a key
    /// reads no other price index.
    pub(super) price_index_uids: Option<Arc<[String]>>,
    pub(super) usage: Arc<Usage>,
}

impl DerivedKey {
    /// Whether `excludeAttributes` or `priceLists` keep stored values from the key's holder.
    pub(super) fn hides_values(&self) -> bool {
        !self.excluded.is_empty() || !self.definition.price_lists.is_empty()
    }
}

/// Computes a key's value as Meilisearch does, so that keys keep their values in a migration.
pub(crate) fn derive_key_value(master_key: &str, uid: &str) -> String {
    let signing_key = hmac::Key::new(hmac::HMAC_SHA256, master_key.as_bytes());
    hex::encode(hmac::sign(&signing_key, uid.as_bytes()))
}

/// The difference between a keyring and the task state.
pub(super) struct KeyChanges {
    revision: u64,
    /// `None` for a deleted key.
    definitions: Vec<(String, Option<ApiKey>)>,
}

#[derive(Default)]
pub(crate) struct Keyring {
    pub(super) revision: u64,
    /// Keyed by hash, so that lookup time reveals nothing about a key's value.
    keys_by_value_hash: HashMap<blake3::Hash, Arc<DerivedKey>>,
    keys_by_uid: HashMap<String, Arc<DerivedKey>>,
}

impl Keyring {
    pub(super) fn find_changes(&self, state: &TaskState) -> KeyChanges {
        let uids: Vec<&str> = match state.list_changed_api_key_uids(self.revision) {
            Some(uids) => uids.collect(),
            None => {
                let known_uids = self.keys_by_uid.keys().map(String::as_str);
                let uids = state.api_keys().map(|key| key.uid.as_str());
                uids.chain(known_uids.filter(|uid| state.get_api_key(uid).is_none())).collect()
            }
        };
        let definitions = (uids.into_iter())
            .map(|uid| (uid, state.get_api_key(uid)))
            .filter(|(uid, key)| *key != self.find_by_uid(uid).map(|known| &known.definition))
            .map(|(uid, key)| (uid.to_owned(), key.cloned()));
        KeyChanges { revision: state.api_key_revision(), definitions: definitions.collect() }
    }

    pub(super) fn apply_changes(&mut self, master_keys: &[String], changes: KeyChanges) {
        for (uid, definition) in changes.definitions {
            let previous_key = self.keys_by_uid.remove(&uid);
            for value in previous_key.iter().flat_map(|key| &key.values) {
                self.keys_by_value_hash.remove(&blake3::hash(value.as_bytes()));
            }
            let Some(definition) = definition else { continue };
            let mut excluded = ExcludedAttributes::default();
            excluded.add_patterns(definition.exclude_attributes.as_slice().into());
            let key = Arc::new(DerivedKey {
                values: master_keys.iter().map(|key| derive_key_value(key, &uid)).collect(),
                actions: ActionSet::from_patterns(&definition.actions),
                price_index_uids: ActionSet::from_patterns(&definition.actions)
                    .contains_only(super::Action::Search)
                    .then(|| {
                        definition.indexes.iter().filter(|it| !it.contains('*')).cloned().collect()
                    }),
                excluded,
                index_scope: Some(definition.indexes.as_slice())
                    .filter(|patterns| patterns.iter().all(|pattern| pattern != "*"))
                    .map(Arc::from),
                usage: previous_key.map(|key| key.usage.clone()).unwrap_or_default(),
                definition,
            });
            for value in &key.values {
                self.keys_by_value_hash.insert(blake3::hash(value.as_bytes()), key.clone());
            }
            self.keys_by_uid.insert(uid, key);
        }
        self.revision = changes.revision;
    }

    pub(crate) fn find_by_uid(&self, uid: &str) -> Option<&Arc<DerivedKey>> {
        self.keys_by_uid.get(uid)
    }

    pub(crate) fn find_by_value_hash(&self, hash: &blake3::Hash) -> Option<&Arc<DerivedKey>> {
        self.keys_by_value_hash.get(hash)
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &Arc<DerivedKey>> {
        self.keys_by_uid.values()
    }
}
