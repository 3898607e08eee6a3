//! Intersects a [`TypoAutomaton`] with dictionaries.
//!
//! Most trie nodes that the automaton reaches have no typo to spare, so only a few exact suffixes
//! of the query word can match below them. Those are tested against the node's suffix filter, which
//! lies in its parent. Nodes are visited breadth first and prefetched when they are queued, so that
//! their cache misses overlap.

use std::collections::VecDeque;

use super::dictionary::{Bucket, Dictionary, Lookup, Node, NodeContent, PostingsRange};
use super::suffix_filter::FilterKey;
use super::typos::{TypoAutomaton, TypoState};

struct PendingLookup<'a> {
    dictionary: Dictionary<'a>,
    node: Node,
    key: &'a [u8],
    typo_count: u8,
}

/// `visit` receives a shard number, the postings of matching terms and their typo count.
pub(super) struct TypoSearch<'a, Visit> {
    automaton: &'a TypoAutomaton,
    visit: Visit,
    lookups: Vec<PendingLookup<'a>>,
    /// Nodes that are reached with a typo to spare.
    nodes: VecDeque<(Dictionary<'a>, Node, TypoState)>,
    /// The state after each byte of the current bucket entry, as far as the automaton got.
    states: Vec<TypoState>,
}

impl<'a, Visit: FnMut(u16, PostingsRange, u8)> TypoSearch<'a, Visit> {
    pub fn new(automaton: &'a TypoAutomaton, visit: Visit) -> Self {
        Self {
            automaton,
            visit,
            lookups: Vec::with_capacity(256),
            nodes: VecDeque::with_capacity(32),
            states: Vec::with_capacity(16),
        }
    }

    /// Queues the terms under `node`.
    #[inline(always)]
    pub fn enter_node(
        &mut self,
        dictionary: Dictionary<'a>,
        get_node: impl Fn() -> Node,
        suffix_filter: u32,
        state: &TypoState,
    ) {
        let is_exact = self.automaton.visit_continuations(state, |key, filter_key, typo_count| {
            if filter_key.passes_filter(suffix_filter) {
                let node = get_node();
                dictionary.prefetch_node(node);
                self.lookups.push(PendingLookup { dictionary, node, key, typo_count });
            }
        });
        if !is_exact {
            let node = get_node();
            dictionary.prefetch_node(node);
            self.nodes.push_back((dictionary, node, *state));
        }
    }

    pub fn visit_matches(mut self) {
        while let Some((dictionary, node, state)) = self.nodes.pop_front() {
            self.visit_node(dictionary, node, state);
        }
        while !self.lookups.is_empty() {
            self.lookups.retain_mut(|lookup| {
                let dictionary = lookup.dictionary;
                match dictionary.advance_lookup(
                    lookup.node,
                    lookup.key,
                    self.automaton.is_prefix,
                    |_| {},
                ) {
                    Lookup::Child(child, suffix_filter) => {
                        (lookup.node, lookup.key) = (child, &lookup.key[1..]);
                        let filter_key = FilterKey::new(lookup.key, self.automaton.is_prefix);
                        let may_match = filter_key.passes_filter(suffix_filter);
                        if may_match {
                            dictionary.prefetch_node(child);
                        }
                        return may_match;
                    }
                    Lookup::Finished(Some(range)) => {
                        (self.visit)(dictionary.shard_number, range, lookup.typo_count)
                    }
                    Lookup::Finished(None) => {}
                }
                false
            });
        }
    }

    fn visit_node(&mut self, dictionary: Dictionary<'a>, node: Node, mut state: TypoState) {
        let automaton = self.automaton;
        if let Some(typo_count) = automaton.get_typo_count(&state) {
            self.lookups.push(PendingLookup { dictionary, node, key: &[], typo_count });
            if automaton.is_prefix {
                let Some(restricted) = restrict_after_match(state, typo_count) else { return };
                state = restricted;
            }
        }
        let branch = match dictionary.read_node(node) {
            NodeContent::Bucket(bucket) => {
                return self.visit_bucket(dictionary.shard_number, bucket, state);
            }
            NodeContent::Branch(branch) => branch,
        };
        // All characters that the word does not have near this position lead to one state. No word
        // contains a zero byte.
        let mismatch_state =
            state.is_at_character_boundary().then(|| automaton.step(&state, 0)).flatten();
        for (index, &label) in branch.labels.iter().enumerate() {
            let stepped;
            let next = if automaton.is_mismatch(&state, label) {
                &mismatch_state
            } else {
                stepped = automaton.step(&state, label);
                &stepped
            };
            if let Some(next) = next {
                self.enter_node(
                    dictionary,
                    || branch.get_child(index),
                    branch.get_suffix_filter(index),
                    next,
                );
            }
        }
    }

    fn visit_bucket(&mut self, shard_number: u16, mut bucket: Bucket<'_>, state: TypoState) {
        let Self { automaton, visit, states, .. } = self;
        states.clear();
        states.push(state);
        'entries: while let Some(entry) = bucket.next() {
            if entry.shared >= states.len() || entry.suffix.is_empty() {
                continue;
            }
            states.truncate(entry.shared + 1);
            for &byte in entry.suffix {
                let Some(mut state) = automaton.step(&states[states.len() - 1], byte) else {
                    continue 'entries;
                };
                if automaton.is_prefix
                    && let Some(typo_count) = automaton.get_typo_count(&state)
                {
                    visit(shard_number, bucket.extend_to_prefix(&entry, states.len()), typo_count);
                    let Some(restricted) = restrict_after_match(state, typo_count) else {
                        continue 'entries;
                    };
                    state = restricted;
                }
                states.push(state);
            }
            if let Some(typo_count) = automaton.get_typo_count(&states[states.len() - 1]) {
                visit(shard_number, entry.range, typo_count);
            }
        }
    }
}

/// After a prefix matched with `typo_count` typos, only matches with fewer, but not zero, are new.
fn restrict_after_match(state: TypoState, typo_count: u8) -> Option<TypoState> {
    state.restrict_below(typo_count).filter(|_| typo_count > 1)
}
