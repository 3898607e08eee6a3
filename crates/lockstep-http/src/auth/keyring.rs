//! Key values and permissions, derived once for each revision of the replicated keys.

use std::collections::HashMap;
use std::sync::Arc;

use lockstep_tasks::ApiKey;
use ring::hmac;

use super::action::ActionSet;

pub(crate) struct DerivedKey {
    pub definition: ApiKey,
    pub value: String,
    pub(super) actions: ActionSet,
}

/// Computes a key's value as Meilisearch does, so that keys keep their values in a migration.
pub(crate) fn derive_key_value(master_key: &str, uid: &str) -> String {
    let signing_key = hmac::Key::new(hmac::HMAC_SHA256, master_key.as_bytes());
    hex::encode(hmac::sign(&signing_key, uid.as_bytes()))
}

#[derive(Default)]
pub(crate) struct Keyring {
    pub(super) revision: u64,
    /// Keyed by hash, so that lookup time reveals nothing about a key's value.
    keys_by_value_hash: HashMap<blake3::Hash, Arc<DerivedKey>>,
    keys_by_uid: HashMap<String, Arc<DerivedKey>>,
}

impl Keyring {
    /// Builds the keyring of a later revision, reusing the keys that did not change.
    pub(super) fn build_revision(
        &self,
        master_key: &str,
        revision: u64,
        definitions: Vec<ApiKey>,
    ) -> Self {
        let mut keyring = Self { revision, ..Self::default() };
        for definition in definitions {
            let key = match self.find_by_uid(&definition.uid) {
                Some(key) if key.definition == definition => key.clone(),
                _ => Arc::new(DerivedKey {
                    value: derive_key_value(master_key, &definition.uid),
                    actions: ActionSet::from_patterns(&definition.actions),
                    definition,
                }),
            };
            keyring.keys_by_value_hash.insert(blake3::hash(key.value.as_bytes()), key.clone());
            keyring.keys_by_uid.insert(key.definition.uid.clone(), key);
        }
        keyring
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
