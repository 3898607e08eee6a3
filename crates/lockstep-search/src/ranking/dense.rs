//! Replaces the long posting lists of a clause by a cached bitset of their union.
//!
//! A bit test costs a tenth of a probe and serves all those lists at once, and two bitsets
//! intersect without any decoding. A bitset is built at random, at a rate that is proportional to
//! the work that its absence causes. The lists that searches use most therefore get one first, and
//! a cache that is too small for them adds only a bounded share to that work.

use std::sync::Arc;

use lockstep_index::text::ListUnion;

use super::clauses::{Clause, ClauseSource};
use super::sources::{Postings, SourceSet};
use super::top_k::mix_bits;

/// A bitset replaces lists that together have an occurrence per this many documents. Sparser lists
/// are about as fast to decode as a bitset is to read.
const MAX_UNION_SPARSITY: u64 = 96;
const MIN_UNION_LENGTH: u64 = 1024;

/// A list with less than this share of a clause's occurrences is left out of the bitset, so that
/// clauses that differ in rare words share one.
const MIN_LIST_SHARE: u64 = 16;

/// On average, a bitset is built once its lists have cost as much as building it. A list has many
/// ranges of slots, whose bitsets would displace others, so those must cost this many times more.
const NARROWED_BUILD_THRESHOLD: u64 = 4;

/// Builds that evict a bitset are rarer by this power of two.
const EVICTING_BUILD_BITS: u32 = 3;

#[derive(Clone, Debug, Default)]
pub(super) enum DenseState {
    #[default]
    Unresolved,
    /// The clause has too few occurrences for a bitset.
    Sparse,
    /// The clause qualifies for a bitset, but the cache has none.
    Missing,
    Cached(DenseClause),
}

#[derive(Clone, Debug)]
pub(super) struct DenseClause {
    pub words: Arc<[u64]>,
    /// The sources of the clause that are not part of `words`.
    pub remainder: Vec<ClauseSource>,
}

/// Returns the long lists of `clause` and its other sources, if the former are dense.
fn split_sources<'a>(
    set: &SourceSet<'a>,
    clause: &Clause,
) -> Option<(ListUnion<'a>, Vec<ClauseSource>)> {
    let min_length =
        MIN_UNION_LENGTH.max(u64::from(set.text.get_document_count()) / MAX_UNION_SPARSITY);
    if clause.source_length < min_length {
        return None;
    }
    let (mut union, mut remainder) = (ListUnion::default(), Vec::new());
    for entry in &clause.sources {
        match set.sources[entry.source as usize].postings {
            Postings::List(list)
                if u64::from(list.occurrence_count) * MIN_LIST_SHARE >= clause.source_length =>
            {
                union.add_list(list, entry.slots.clone())
            }
            _ => remainder.push(entry.clone()),
        }
    }
    (union.count_occurrences() >= min_length).then_some((union, remainder))
}

impl Clause {
    pub fn get_dense(&self) -> Option<&DenseClause> {
        if let DenseState::Cached(dense) = &self.dense { Some(dense) } else { None }
    }

    /// Looks up the bitset of the clause, unless that was done before.
    pub fn resolve_bitset(&mut self, set: &SourceSet<'_>) {
        if matches!(self.dense, DenseState::Unresolved) {
            self.set_dense_state(
                match split_sources(set, self) {
                    None => DenseState::Sparse,
                    Some((union, remainder)) => match set.text.find_union_bitset(&union) {
                        Some(words) => DenseState::Cached(DenseClause { words, remainder }),
                        None => DenseState::Missing,
                    },
                },
                set,
            );
        }
    }

    /// Records that the lists of the clause cost `work`, in decoded occurrences. May build its bitset.
    pub fn record_work(&mut self, set: &SourceSet<'_>, work: u64, random_state: &mut u64) {
        if !matches!(self.dense, DenseState::Missing) {
            return;
        }
        *random_state += 1;
        let build_cost = self.source_length * 2 + u64::from(set.text.get_document_count()) / 64;
        let is_narrowed = self.sources.iter().any(|entry| entry.slots.is_some());
        let threshold = if is_narrowed { NARROWED_BUILD_THRESHOLD } else { 1 };
        let sample = mix_bits(*random_state);
        if sample % (build_cost * threshold) < work
            && (sample >> (u64::BITS - EVICTING_BUILD_BITS) == 0
                || !set.text.is_bitset_cache_full())
            && let Some((union, remainder)) = split_sources(set, self)
        {
            let words = set.text.get_union_bitset(&union);
            self.set_dense_state(DenseState::Cached(DenseClause { words, remainder }), set);
        }
    }
}
