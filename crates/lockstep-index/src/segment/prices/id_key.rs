//! The fixed-size identity of a document id, which joins a net row to its document.

use crate::segment::hash_document_id;

/// Two of 200 million ids have equal keys with a probability of 2e-8.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct IdKey {
    /// The bits of the id's hash that a segment's table of ids stores.
    pub prefix: u32,
    /// From a cryptographic hash, so that no supplier can choose an id that takes another's price.
    pub check: [u8; Self::CHECK_BYTES],
}

impl IdKey {
    pub const CHECK_BYTES: usize = 6;

    /// `id` is escaped as in canonical JSON.
    pub fn new(id: &str) -> Self {
        let check = *blake3::hash(id.as_bytes()).as_bytes().first_chunk().expect("it has 32 bytes");
        Self { prefix: (hash_document_id(id) >> 32) as u32, check }
    }
}
