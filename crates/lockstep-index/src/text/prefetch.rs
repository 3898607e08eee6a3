//! Loads the dictionary paths of several terms into the CPU cache at once.
//!
//! One lookup is a chain of dependent cache misses. A search makes one for each word and segment,
//! so advancing all of them in turns overlaps the chains.

use super::dictionary::Lookup;
use super::word_filter::WordKey;
use super::{Namespace, TermRange, TextReader};

/// More paths than this would evict each other before they are read.
const MAX_PREFETCHED_TERMS: usize = 256;

/// Starts loading what [`TextReader::find_terms`] and then [`TextReader::read_postings`] read for each
/// of `terms`, which holds a reader and the arguments of the former.
pub fn prefetch_terms<'a>(terms: impl Iterator<Item = (&'a TextReader, Namespace, &'a str, bool)>) {
    let mut lookups = Vec::with_capacity(32);
    for (reader, namespace, text, is_prefix) in terms.take(MAX_PREFETCHED_TERMS) {
        if let Some((&first_byte, key)) = text.as_bytes().split_first()
            && let Some((dictionary, root)) =
                reader.get_dictionary(namespace.get_shard_number(first_byte))
        {
            WordKey::new(key).prefetch_block(dictionary.word_filter);
            dictionary.prefetch_node(root);
            lookups.push((reader, dictionary, root, key, is_prefix));
        }
    }
    lookups.retain(|(_, dictionary, _, key, is_prefix)| dictionary.may_contain(key, *is_prefix));
    while !lookups.is_empty() {
        lookups.retain_mut(|(reader, dictionary, node, key, is_prefix)| {
            match dictionary.advance_lookup(*node, key, *is_prefix, |_, _| {}) {
                Lookup::Child(child, _) => {
                    dictionary.prefetch_node(child);
                    (*node, *key) = (child, &key[1..]);
                    return true;
                }
                Lookup::Finished(Some(postings)) => reader.prefetch_postings(TermRange {
                    shard_number: dictionary.shard_number,
                    postings,
                }),
                Lookup::Finished(None) => {}
            }
            false
        });
    }
}
