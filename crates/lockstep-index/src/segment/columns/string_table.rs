//! A hash table over the strings of a column's dictionary, for equality conditions.
//!
//! A binary search takes two dependent cache misses at each of its lower levels. The table is built
//! in memory once the searches of a column have cost as much as building it.

use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32};

use foldhash::fast::RandomState;

/// A slot holds a code in this many low bits, and bits of its hash above. Larger dictionaries get
/// no table, which bounds it to 2 MiB and its construction to a few milliseconds.
const CODE_BITS: u32 = 18;
pub(super) const CODE_MASK: u32 = (1 << CODE_BITS) - 1;

#[derive(Default)]
pub(super) struct LazyStringTable {
    pub search_count: AtomicU32,
    pub table: OnceLock<StringTable>,
    /// The table does not match the dictionary, so lookups ignore it.
    pub is_corrupt: AtomicBool,
}

/// Maps each normalized text to its first code, with linear probing.
pub(super) struct StringTable {
    pub hasher: RandomState,
    /// At most half are occupied, and their number is a power of two.
    pub slots: Vec<u32>,
}

impl StringTable {
    /// Returns the high bits of the slot of `text`, and its probe sequence.
    pub fn hash_text(&self, text: &[u8]) -> (u32, impl Iterator<Item = usize> + use<>) {
        let (hash, mask) = (self.hasher.hash_one(text), self.slots.len() - 1);
        let indexes = (hash as usize & mask..).map(move |index| index & mask);
        ((hash >> 32) as u32 & !CODE_MASK, indexes)
    }
}
