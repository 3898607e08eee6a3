//! Replicated API key permissions. Key values derive from the master key and are never stored.

use std::num::NonZeroU32;

use lockstep_types::TimestampMicros;
use serde::{Deserialize, Serialize};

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
    /// The price lists that apply to every search with the key. They need cluster version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub price_lists: Vec<String>,
    /// For each node, shared with the key's tenant tokens. It needs cluster version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_searches_per_second: Option<NonZeroU32>,
    /// The `Idempotency-Key` of the creation. It needs [`ApiKey::CREATION_KEY_VERSION`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub creation_key: Option<crate::IdempotencyKey>,
    pub expires_at: Option<TimestampMicros>,
    /// Set by the state machine, like `updated_at`.
    pub created_at: TimestampMicros,
    pub updated_at: TimestampMicros,
}

impl ApiKey {
    /// A node of an earlier cluster version would create a second key for a repeated request.
    pub const CREATION_KEY_VERSION: u32 = 5;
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

/// The first cluster version in which every member checks an [`ApiKeyIdentity`].
pub(crate) const KEY_IDENTITY_VERSION: u32 = 3;

/// Distinguishes a key from an earlier or later key with the same `uid`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApiKeyIdentity {
    pub uid: String,
    pub created_at: TimestampMicros,
}
