//! The indexes, bodies and records that the clients, the model engine and the checker share.

use lockstep_types::{Digest, TimestampMicros, WriteSetRules};
use serde::{Deserialize, Serialize};

pub const VALID_INDEX: &str = "parts";
/// A task for this index panics on every replica, until an operator fails it.
pub const PANICKING_INDEX: &str = "panicking";
/// A task for this index fails with an error that its input causes.
pub const INVALID_INDEX: &str = "invalid";
/// Every request body contains this text.
pub const PAYLOAD_MARKER: &str = "<document>";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub enqueued_at: TimestampMicros,
    /// The hash of the payload bytes. `None` if the task has no payload or had no effect.
    pub content: Option<Digest>,
}

impl Record {
    pub fn extend_digest(&self, digest: Digest) -> Digest {
        compute_hash(&encode_value(&(digest, self)))
    }
}

/// A body writes one of three documents, selected by the number behind its first marker.
pub fn parse_document_id(body: &[u8]) -> Option<u64> {
    let rest = body.strip_prefix(PAYLOAD_MARKER.as_bytes())?;
    let digits = rest.iter().take_while(|byte| byte.is_ascii_digit());
    Some(digits.map(|digit| u64::from(digit - b'0')).sum::<u64>() % 3)
}

pub fn create_write_set_rules() -> WriteSetRules {
    WriteSetRules { primary_key: Some("id".into()), version_attribute: None }
}

pub fn compute_hash(content: &[u8]) -> Digest {
    Digest(blake3::hash(content).into())
}

pub fn encode_value(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("postcard supports the model's types")
}
