//! Finds the terms that a [`CodePattern`] accepts.
//!
//! The walk of the trie forks wherever a term may have more leading zeros than the pattern. All walks
//! advance in turns, so that their cache misses overlap.

use std::collections::VecDeque;

use itertools::Itertools;
use smallvec::{SmallVec, smallvec};

use super::dictionary::{Bucket, NodeContent, PostingsRange};
use super::section::get_shard_number;
use super::{TermRange, TextReader};
use crate::analysis::{CodePattern, Namespace};

/// Returns the ranges of terms that each of `lookups` accepts, with the id of that lookup, by id.
pub fn find_code_terms<'a, Id: Copy + Ord>(
    lookups: impl Iterator<Item = (Id, &'a TextReader, Namespace, CodePattern<'a>)>,
) -> Vec<(Id, TermRange)> {
    let (mut pending, mut results) = (VecDeque::new(), Vec::new());
    for (id, reader, namespace, pattern) in lookups {
        for (byte, state) in list_transitions(pattern, 0) {
            if let Some((dictionary, root)) =
                reader.get_dictionary(get_shard_number(namespace, byte))
            {
                dictionary.prefetch_node(root);
                pending.push_back((id, reader, pattern, dictionary, root, state));
            }
        }
    }
    while let Some((id, reader, pattern, dictionary, node, state)) = pending.pop_front() {
        let mut add_result = |postings| {
            let terms = TermRange { shard_number: dictionary.shard_number, postings };
            reader.prefetch_postings(terms);
            results.push((id, terms));
        };
        let is_accepted = state == pattern.code.len();
        match dictionary.read_node(node) {
            NodeContent::Bucket(bucket) => search_bucket(bucket, pattern, state, add_result),
            NodeContent::Branch(branch) if is_accepted && pattern.is_prefix => {
                add_result(branch.range)
            }
            NodeContent::Branch(branch) => {
                branch.get_own_term().filter(|_| is_accepted).map(add_result);
                for (byte, state) in list_transitions(pattern, state) {
                    if let Some(index) = memchr::memchr(byte, branch.labels) {
                        let child = branch.get_child(index);
                        dictionary.prefetch_node(child);
                        pending.push_back((id, reader, pattern, dictionary, child, state));
                    }
                }
            }
        }
    }
    results.sort_by_key(|&(id, _)| id);
    results
}

/// Lists each byte that may follow in `state`, with the next state.
fn list_transitions(pattern: CodePattern<'_>, state: usize) -> impl Iterator<Item = (u8, usize)> {
    let bytes = pattern.code.get(state).copied().into_iter().chain([b'0']).dedup();
    bytes.filter_map(move |byte| Some((byte, pattern.advance_state(state, byte)?)))
}

/// Calls `visit` with the postings of the terms of `bucket` that `pattern` accepts from `first_state`.
fn search_bucket(
    mut bucket: Bucket<'_>,
    pattern: CodePattern<'_>,
    first_state: usize,
    mut visit: impl FnMut(PostingsRange),
) {
    // The state after each prefix of the previous term, as far as its result was open.
    let mut states: SmallVec<[usize; 16]> = smallvec![first_state];
    while let Some(entry) = bucket.next() {
        let Some(mut state) = states.get(entry.shared).copied() else { continue };
        states.truncate(entry.shared + 1);
        let mut bytes = entry.suffix.iter();
        loop {
            if pattern.is_prefix && state == pattern.code.len() {
                states.pop();
                break visit(bucket.extend_to_prefix(&entry, states.len()));
            }
            match bytes.next().map(|&byte| pattern.advance_state(state, byte)) {
                Some(Some(next_state)) => state = next_state,
                None if state == pattern.code.len() => break visit(entry.range),
                _ => break,
            }
            states.push(state);
        }
    }
}
