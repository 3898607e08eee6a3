//! Payload identities and content hashes.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A BLAKE3 hash or a state digest. Displays as hexadecimal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Assigned by the leader of `term`. Never reused and never derived from content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PayloadId {
    pub term: u64,
    pub sequence: u64,
}

impl fmt::Display for PayloadId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.term, self.sequence)
    }
}

/// A payload's id, with the size and BLAKE3 hash that every read verifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadRef {
    pub id: PayloadId,
    pub size_bytes: u64,
    pub hash: Digest,
}

/// The unverified bytes of an upload that have arrived.
pub struct UploadPrefix {
    pub upload_id: u128,
    pub operation: crate::IndexOperation,
    pub bytes: crate::SharedBytes,
    /// The size of the last prefix of this upload that was prepared, or 0.
    pub previous_bytes: usize,
}

/// The result of preparing an [`UploadPrefix`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefixStatus {
    Extended,
    /// Another upload is being prepared, and this one has not begun.
    Busy,
    /// No longer prefix will be prepared. The work on the earlier ones may remain.
    Ended,
}
