//! Assigns identifiers to the terms of a chunk of documents.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;

use crate::analysis::Namespace;

/// The limits of [`TermInterner::recent_terms`], which should fit in the level 2 cache.
const MIN_RECENT_TERMS: usize = 1 << 6;
const MAX_RECENT_TERMS: usize = 1 << 15;

/// Bytes of a term that fit in [`Term::sort_key`].
const SORT_KEY_BYTES: usize = 7;

#[derive(Clone, Copy, Default)]
pub(super) struct Term {
    /// The namespace and the first bytes, big-endian and zero-padded. Terms contain no zero byte.
    pub sort_key: u64,
    /// Offset of the length-prefixed remaining bytes. Zero if there are none.
    tail_offset: u32,
    /// While building, the term's identifier. In a run, the end of its occurrences.
    pub value: u32,
}

impl Term {
    #[inline]
    pub fn get_tail(self, tails: &[u8]) -> &[u8] {
        let offset = self.tail_offset as usize;
        &tails[offset + 1..offset + 1 + tails[offset] as usize]
    }

    pub fn get_shard_number(&self) -> usize {
        (self.sort_key >> 48) as usize
    }
}

/// Assigns identifiers to terms. A rare term may get several, ascending with its occurrences:
/// sorting unites them for less than a complete hash table costs in cache misses.
pub(super) struct TermInterner {
    pub terms: Vec<Term>,
    /// A direct-mapped cache of `terms`.
    recent_terms: Vec<Term>,
    pub tails: Vec<u8>,
}

impl Default for TermInterner {
    fn default() -> Self {
        let recent_terms = vec![Term::default(); MIN_RECENT_TERMS];
        Self { terms: Vec::new(), recent_terms, tails: vec![0] }
    }
}

impl TermInterner {
    #[inline]
    pub fn intern_term(&mut self, namespace: Namespace, text: &[u8]) -> u32 {
        let Self { terms, recent_terms, tails } = self;
        let (head, tail) = text.split_at(text.len().min(SORT_KEY_BYTES));
        let sort_key = (namespace as u64) << 56 | load_big_endian(head) >> 8;
        let hash = FixedState::default()
            .hash_one((sort_key, load_big_endian(&tail[tail.len().saturating_sub(8)..])));
        let index = hash as usize & (recent_terms.len() - 1);
        let recent = recent_terms[index];
        if recent.sort_key == sort_key
            && (tail.is_empty() && recent.tail_offset == 0 || recent.get_tail(tails) == tail)
        {
            return recent.value;
        }
        let mut term = Term { sort_key, tail_offset: 0, value: terms.len() as u32 };
        if !tail.is_empty() {
            term.tail_offset =
                u32::try_from(tails.len()).expect("the terms of one chunk fit in 4 GiB");
            tails.push(tail.len() as u8);
            tails.extend_from_slice(tail);
        }
        terms.push(term);
        // Codes rarely repeat.
        if !matches!(namespace, Namespace::Codes | Namespace::PartialCodes) {
            recent_terms[index] = term;
        }
        if recent_terms.len() < terms.len().min(MAX_RECENT_TERMS) {
            recent_terms.extend_from_within(..);
        }
        term.value
    }
}

/// Up to 8 bytes as a big-endian integer, padded with zeros at the end.
#[inline]
fn load_big_endian(bytes: &[u8]) -> u64 {
    let shift_byte = |index: usize| u64::from(bytes[index]) << (56 - 8 * index);
    match (bytes.first_chunk(), bytes.last_chunk()) {
        (Some(&first), Some(&last)) => {
            u64::from(u32::from_be_bytes(first)) << 32
                | u64::from(u32::from_be_bytes(last)) << (64 - 8 * bytes.len())
        }
        _ if bytes.is_empty() => 0,
        _ => shift_byte(0) | shift_byte(bytes.len() / 2) | shift_byte(bytes.len() - 1),
    }
}
