//! Looks up several terms at once.
//!
//! One lookup is a chain of dependent cache misses. A search makes one for each term and segment,
//! so advancing all of them in turns overlaps the chains.

use super::dictionary::Lookup;
use super::section::get_shard_number;
use super::suffix_filter::FilterKey;
use super::word_filter::WordKey;
use super::{TermRange, TextReader};
use crate::analysis::Namespace;

/// More paths than this would evict each other before they are read.
const MAX_CONCURRENT_LOOKUPS: usize = 256;

/// The arguments of [`TextReader::find_terms`].
#[derive(Clone, Copy)]
pub struct TermLookup<'a> {
    pub reader: &'a TextReader,
    pub namespace: Namespace,
    pub text: &'a str,
    pub is_prefix: bool,
}

/// Returns the result of [`TextReader::find_terms`] for each of `lookups`, and starts to load what
/// [`TextReader::read_postings`] reads for it.
pub fn find_all_terms(lookups: &[TermLookup<'_>]) -> Vec<Option<TermRange>> {
    let mut results = vec![None; lookups.len()];
    let mut pending = Vec::with_capacity(lookups.len().min(MAX_CONCURRENT_LOOKUPS));
    for (first, chunk) in
        (0..).step_by(MAX_CONCURRENT_LOOKUPS).zip(lookups.chunks(MAX_CONCURRENT_LOOKUPS))
    {
        for (index, lookup) in (first..).zip(chunk) {
            if let Some((&first_byte, key)) = lookup.text.as_bytes().split_first()
                && let Some((dictionary, root)) =
                    lookup.reader.get_dictionary(get_shard_number(lookup.namespace, first_byte))
            {
                WordKey::new(key).prefetch_block(dictionary.word_filter);
                dictionary.prefetch_node(root);
                pending.push((index, dictionary, root, key));
            }
        }
        pending.retain(|(index, dictionary, _, key)| {
            dictionary.may_contain(key, lookups[*index].is_prefix)
        });
        while !pending.is_empty() {
            pending.retain_mut(|(index, dictionary, node, key)| {
                let TermLookup { reader, is_prefix, .. } = lookups[*index];
                match dictionary.advance_lookup(*node, key, is_prefix, |_, _| {}) {
                    Lookup::Child(child, filter)
                        if FilterKey::new(&key[1..], is_prefix).passes_filter(filter) =>
                    {
                        dictionary.prefetch_node(child);
                        (*node, *key) = (child, &key[1..]);
                        return true;
                    }
                    Lookup::Finished(Some(postings)) => {
                        let terms = TermRange { shard_number: dictionary.shard_number, postings };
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
