//! Looks up several terms at once.
//!
//! One lookup is a chain of dependent cache misses. A search makes one for each term and segment,
//! so advancing all of them in turns overlaps the chains.

use super::dictionary::Lookup;
use super::section::get_shard_number;
use super::suffix_filter::FilterKey;
use super::word_filter::{FilterBits, WordKey};
use super::{TermRange, TextReader};
use crate::analysis::Namespace;

/// More paths than this would evict each other before they are read.
const MAX_CONCURRENT_LOOKUPS: usize = 256;

/// A term, or all terms with a prefix, ready to be looked up in any segment.
#[derive(Clone, Copy)]
pub struct TermKey<'a> {
    shard_number: u16,
    is_prefix: bool,
    suffix: &'a [u8],
    /// `None` if the shard's filter cannot reject the key.
    filter_bits: Option<FilterBits>,
}

impl<'a> TermKey<'a> {
    #[inline]
    pub fn new(namespace: Namespace, text: &'a str, is_prefix: bool) -> Self {
        // No term starts with a zero byte.
        let (&first_byte, suffix) = text.as_bytes().split_first().unwrap_or((&0, &[]));
        Self {
            shard_number: get_shard_number(namespace, first_byte) as u16,
            is_prefix,
            suffix,
            filter_bits: WordKey::from_term(namespace, suffix, is_prefix).map(WordKey::locate_bits),
        }
    }
}

/// Returns the terms of each of `lookups`, and starts to load their postings.
pub fn find_all_terms<'a>(
    mut lookups: impl Iterator<Item = (&'a TextReader, &'a TermKey<'a>)> + Clone,
    lookup_count: usize,
) -> Vec<Option<TermRange>> {
    let mut results = vec![None; lookup_count];
    let mut pending = Vec::with_capacity(lookup_count.min(MAX_CONCURRENT_LOOKUPS));
    for first in (0..lookup_count).step_by(MAX_CONCURRENT_LOOKUPS) {
        let next_lookups = lookups.clone().take(MAX_CONCURRENT_LOOKUPS);
        next_lookups.for_each(|(reader, key)| reader.prefetch_shard(key.shard_number.into()));
        for (index, (reader, key)) in (first..first + MAX_CONCURRENT_LOOKUPS).zip(&mut lookups) {
            if let Some((dictionary, root)) = reader.get_dictionary(key.shard_number.into()) {
                match key.filter_bits {
                    Some(bits) => bits.prefetch_block(dictionary.word_filter),
                    None => dictionary.prefetch_node(root),
                }
                pending.push((index, reader, key, dictionary, root, key.suffix));
            }
        }
        pending.retain(|(_, _, key, dictionary, ..)| {
            key.filter_bits.is_none_or(|bits| bits.are_set(dictionary.word_filter))
        });
        pending.iter().for_each(|(.., dictionary, root, _)| dictionary.prefetch_node(*root));
        while !pending.is_empty() {
            pending.retain_mut(|(index, reader, key, dictionary, node, rest)| {
                match dictionary.advance_lookup(*node, rest, key.is_prefix, |_, _| {}) {
                    Lookup::Child(child, filter)
                        if FilterKey::new(&rest[1..], key.is_prefix).passes_filter(filter) =>
                    {
                        dictionary.prefetch_node(child);
                        (*node, *rest) = (child, &rest[1..]);
                        return true;
                    }
                    Lookup::Finished(Some(postings)) => {
                        let terms = TermRange { shard_number: key.shard_number, postings };
                        reader.prefetch_postings(terms);
                        results[*index] = Some(terms);
                    }
                    Lookup::Child(..) | Lookup::Finished(None) => {}
                }
                false
            });
        }
    }
    results
}
