//! Replicated API key permissions. Key values derive from the master key and are never stored.

use lockstep_types::{ApiError, ErrorCode, TimestampMicros};
use serde::{Deserialize, Serialize};

use crate::{Reply, TaskState};

/// Covers the key changes that can commit while one of them is being retried.
const MAX_RECENT_REPLY_COUNT: usize = 256;

const MAX_CHANGED_UID_COUNT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApiKey {
    pub uid: String,
    pub name: Option<String>,
    pub description: Option<String>,
    pub actions: Vec<String>,
    pub indexes: Vec<String>,
    /// Patterns of the attributes that the key's holder cannot read.
    #[serde(default)]
    pub exclude_attributes: Vec<String>,
    pub expires_at: Option<TimestampMicros>,
    /// Set by the state machine, like `updated_at`.
    pub created_at: TimestampMicros,
    pub updated_at: TimestampMicros,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ApiKeyChange {
    Create(Box<ApiKey>),
    /// Takes effect once in a cluster's life, so deleted default keys do not return.
    CreateDefaults(Vec<ApiKey>),
    /// An outer `None` keeps the current value.
    Update {
        uid: String,
        #[serde(with = "field_change")]
        name: Option<Option<String>>,
        #[serde(with = "field_change")]
        description: Option<Option<String>>,
    },
    Delete {
        uid: String,
    },
}

impl TaskState {
    /// All keys, ordered by uid.
    pub fn api_keys(&self) -> impl Iterator<Item = &ApiKey> {
        self.api_keys.values()
    }

    pub fn get_api_key(&self, uid: &str) -> Option<&ApiKey> {
        self.api_keys.get(uid)
    }

    /// The uids of the keys that may have changed after `revision`. `None` if that is too old.
    pub fn list_changed_api_key_uids(&self, revision: u64) -> Option<impl Iterator<Item = &str>> {
        let change_count = self.header.api_key_revision.checked_sub(revision)? as usize;
        let uids = &self.changed_api_key_uids;
        Some(uids.range(uids.len().checked_sub(change_count)?..).map(String::as_str))
    }

    /// Increases with every key entry, for invalidating caches.
    pub fn api_key_revision(&self) -> u64 {
        self.header.api_key_revision
    }

    pub fn has_created_default_keys(&self) -> bool {
        self.header.has_created_default_keys
    }

    /// Makes a revocation apply to every request that has not yet taken effect.
    pub(crate) fn check_authorizing_key(&self, uid: Option<&str>) -> Result<(), ApiError> {
        if uid.is_none_or(|uid| self.api_keys.contains_key(uid)) {
            return Ok(());
        }
        let message = "The provided API key was deleted before the request took effect.";
        Err(ApiError::new(ErrorCode::InvalidApiKey, message))
    }

    pub(crate) fn update_api_key_once(
        &mut self,
        request_id: u128,
        timestamp: TimestampMicros,
        change: ApiKeyChange,
        authorizing_key_uid: Option<String>,
    ) -> Reply {
        let replies = &self.header.recent_api_key_replies;
        if let Some((_, reply)) = replies.iter().find(|(id, _)| *id == request_id) {
            return reply.clone();
        }
        let reply = self
            .check_authorizing_key(authorizing_key_uid.as_deref())
            .and_then(|()| self.update_api_key(timestamp, change))
            .unwrap_or_else(Reply::Rejected);
        let replies = &mut self.header.recent_api_key_replies;
        if replies.len() == MAX_RECENT_REPLY_COUNT {
            replies.pop_front();
        }
        replies.push_back((request_id, reply.clone()));
        reply
    }

    fn update_api_key(
        &mut self,
        timestamp: TimestampMicros,
        change: ApiKeyChange,
    ) -> Result<Reply, ApiError> {
        let now = self.advance_timestamp(timestamp);
        let build_not_found = |uid: &str| {
            ApiError::new(ErrorCode::ApiKeyNotFound, format!("API key `{uid}` not found."))
        };
        self.header.api_key_revision += 1;
        if self.changed_api_key_uids.len() == MAX_CHANGED_UID_COUNT {
            self.changed_api_key_uids.pop_front();
        }
        self.changed_api_key_uids.push_back(match &change {
            ApiKeyChange::Create(key) => key.uid.clone(),
            ApiKeyChange::CreateDefaults(_) => String::new(),
            ApiKeyChange::Update { uid, .. } | ApiKeyChange::Delete { uid } => uid.clone(),
        });
        match change {
            ApiKeyChange::Create(mut key) => {
                if self.api_keys.contains_key(&key.uid) {
                    let message =
                        format!("`uid` field value `{}` is already an existing API key.", key.uid);
                    return Err(ApiError::new(ErrorCode::ApiKeyAlreadyExists, message));
                }
                (key.created_at, key.updated_at) = (now, now);
                self.api_keys.insert(key.uid.clone(), (*key).clone());
                Ok(Reply::ApiKey(key))
            }
            ApiKeyChange::CreateDefaults(keys) => {
                if !std::mem::replace(&mut self.header.has_created_default_keys, true) {
                    for key in keys {
                        self.update_api_key(now, ApiKeyChange::Create(Box::new(key)))?;
                    }
                }
                Ok(Reply::Applied)
            }
            ApiKeyChange::Update { uid, name, description } => {
                let key = self.api_keys.get_mut(&uid).ok_or_else(|| build_not_found(&uid))?;
                if let Some(name) = name {
                    key.name = name;
                }
                if let Some(description) = description {
                    key.description = description;
                }
                key.updated_at = now;
                Ok(Reply::ApiKey(Box::new(key.clone())))
            }
            ApiKeyChange::Delete { uid } => {
                self.api_keys.remove(&uid).ok_or_else(|| build_not_found(&uid))?;
                Ok(Reply::Applied)
            }
        }
    }
}

/// Encodes a change as a list of no or one value. The tagged encoding has a single null, so it would
/// turn `Some(None)` into `None`. The postcard bytes equal those of an `Option`.
pub(crate) mod field_change {
    use serde::{Deserialize, Deserializer, Serializer};

    type Change = Option<Option<String>>;

    pub fn serialize<S: Serializer>(change: &Change, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(change.as_slice())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Change, D::Error> {
        Ok(Vec::deserialize(deserializer)?.pop())
    }
}
