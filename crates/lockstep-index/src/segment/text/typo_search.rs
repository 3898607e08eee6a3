//! Intersects a [`TypoAutomaton`] with dictionaries.
//!
//! Most trie nodes that the automaton reaches have no typo to spare, so only a few exact suffixes
//! of the query word can match below them. Those are tested against the node's suffix filter, which
//! lies in its parent, and then against the shard's word filter. Nodes are visited breadth first,
//! and nodes and filter blocks are prefetched when they are queued, so that cache misses overlap.

use super::dictionary::{Branch, Bucket, Dictionary, Lookup, Node, NodeContent, PostingsRange};
use super::suffix_filter::FilterKey;
use super::typos::{TypoAutomaton, TypoState};
use super::word_filter::WordKey;

/// A node that is reached with a typo to spare.
#[derive(Clone, Copy)]
struct PendingNode<'a> {
    dictionary: Dictionary<'a>,
    node: Node,
    state: TypoState,
    /// The labels from the shard's root to the node, and their number.
    path: WordKey,
    depth: usize,
}

/// A lookup of `key` in a child of `nodes[parent]`, which the word filter has yet to allow.
#[derive(Clone, Copy)]
struct PendingProbe<'a> {
    key: &'a [u8],
    word_key: WordKey,
    parent: u32,
    child: u8,
    typo_count: u8,
    is_testable: bool,
}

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
    nodes: Vec<PendingNode<'a>>,
    probes: Vec<PendingProbe<'a>>,
    /// Lookups from the root of a shard, which the word filter has yet to allow.
    root_lookups: Vec<PendingLookup<'a>>,
    lookups: Vec<PendingLookup<'a>>,
    /// The state after each byte of the current bucket entry, as far as the automaton got.
    states: Vec<TypoState>,
}

impl<'a, Visit: FnMut(u16, PostingsRange, u8)> TypoSearch<'a, Visit> {
    pub fn new(automaton: &'a TypoAutomaton, visit: Visit) -> Self {
        let scale = if automaton.allows_first_character_typo() { 16 } else { 1 };
        Self {
            automaton,
            visit,
            nodes: Vec::with_capacity(16 * scale),
            probes: Vec::with_capacity(128 * scale),
            root_lookups: Vec::with_capacity(8 * (scale - 1)),
            lookups: Vec::with_capacity(32 * scale),
            states: Vec::with_capacity(16),
        }
    }

    /// Queues the terms of a shard. `state` has consumed their first byte.
    pub fn enter_root(&mut self, dictionary: Dictionary<'a>, node: Node, state: &TypoState) {
        if !state.is_exact() {
            let path = WordKey::default();
            return self.nodes.push(PendingNode {
                dictionary,
                node,
                state: *state,
                path,
                depth: 0,
            });
        }
        let typo_count = state.get_max_typos();
        self.automaton.visit_continuations(state, |continuation, key| {
            continuation.word_key.locate_bits().prefetch_block(dictionary.word_filter);
            self.root_lookups.push(PendingLookup { dictionary, node, key, typo_count });
        });
    }

    pub fn visit_matches(mut self) {
        let mut index = 0;
        while index < self.nodes.len() {
            self.visit_node(index);
            index += 1;
        }
        for lookup in self.root_lookups {
            if lookup.dictionary.may_contain(lookup.key, self.automaton.is_prefix) {
                lookup.dictionary.prefetch_node(lookup.node);
                self.lookups.push(lookup);
            }
        }
        // Without a branch on each result, many loads of filter blocks are in flight at once.
        let mut passed_count = 0;
        for index in 0..self.probes.len() {
            let probe = self.probes[index];
            let word_filter = self.nodes[probe.parent as usize].dictionary.word_filter;
            self.probes[passed_count] = probe;
            passed_count +=
                usize::from(!probe.is_testable | probe.word_key.locate_bits().are_set(word_filter));
        }
        for probe in &self.probes[..passed_count] {
            let PendingNode { dictionary, node, .. } = &self.nodes[probe.parent as usize];
            if let NodeContent::Branch(branch) = dictionary.read_node(*node) {
                let node = branch.get_child(probe.child.into());
                dictionary.prefetch_node(node);
                let PendingProbe { key, typo_count, .. } = *probe;
                self.lookups.push(PendingLookup { dictionary: *dictionary, node, key, typo_count });
            }
        }
        while !self.lookups.is_empty() {
            self.lookups.retain_mut(|lookup| {
                let dictionary = lookup.dictionary;
                match dictionary.advance_lookup(
                    lookup.node,
                    lookup.key,
                    self.automaton.is_prefix,
                    |_, _| {},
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

    fn visit_node(&mut self, parent: usize) {
        let PendingNode { dictionary, node, mut state, .. } = self.nodes[parent];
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
        for (first, labels) in (0..).step_by(64).zip(branch.labels.chunks(64)) {
            let mismatches = (labels.iter().enumerate()).fold(0, |bits, (index, &label)| {
                bits | u64::from(automaton.is_mismatch(&state, label)) << index
            });
            if let Some(next) = &mismatch_state {
                self.enter_children(parent, &branch, first, mismatches, next);
            }
            for index in iterate_bits(!mismatches & u64::MAX >> (64 - labels.len())) {
                if let Some(next) = automaton.step(&state, labels[index]) {
                    self.enter_children(parent, &branch, first, 1 << index, &next);
                }
            }
        }
    }

    /// Queues the terms under child `first + n` of `branch` for each bit `n` of `children`.
    #[inline(always)]
    fn enter_children(
        &mut self,
        parent: usize,
        branch: &Branch<'_>,
        first: usize,
        children: u64,
        state: &TypoState,
    ) {
        let PendingNode { dictionary, path, depth, .. } = self.nodes[parent];
        let get_path = |child: usize| path.append(depth, WordKey::new(&[branch.labels[child]]));
        let depth = depth + 1;
        if !state.is_exact() {
            for child in iterate_bits(children).map(|index| first + index) {
                let (node, path) = (branch.get_child(child), get_path(child));
                dictionary.prefetch_node(node);
                self.nodes.push(PendingNode { dictionary, node, state: *state, path, depth });
            }
            return;
        }
        let is_prefix = self.automaton.is_prefix;
        self.automaton.visit_continuations(state, |continuation, key| {
            // Branchless, because the outcome of a filter is unpredictable.
            let accepted = iterate_bits(children).fold(0, |bits, index| {
                let suffix_filter = branch.get_suffix_filter(first + index);
                bits | u64::from(continuation.filter_key.passes_filter(suffix_filter)) << index
            });
            for child in iterate_bits(accepted).map(|index| first + index) {
                let word_key = get_path(child).append(depth, continuation.word_key);
                word_key.locate_bits().prefetch_block(dictionary.word_filter);
                self.probes.push(PendingProbe {
                    key,
                    word_key,
                    parent: parent as u32,
                    child: child as u8,
                    typo_count: state.get_max_typos(),
                    is_testable: WordKey::is_testable(depth + key.len(), is_prefix),
                });
            }
        });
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

#[inline(always)]
fn iterate_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(index)
    })
}

/// After a prefix matched with `typo_count` typos, only matches with fewer, but not zero, are new.
fn restrict_after_match(state: TypoState, typo_count: u8) -> Option<TypoState> {
    state.restrict_below(typo_count).filter(|_| typo_count > 1)
}
