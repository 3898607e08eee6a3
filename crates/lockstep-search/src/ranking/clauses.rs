//! Conjunctions of clauses, ordered by the selectivity that a scan observes.

use std::ops::Range;

use lockstep_index::text::PositionSet;

use super::dense::DenseState;
use super::sources::SourceSet;

/// A clause's density counts as much as this many observed candidates.
const PRIOR_WEIGHT: f32 = 16.0;

/// An optional clause that more than this share of candidates satisfy is not probed: that would
/// mostly duplicate the decoding that scoring does.
const MAX_OPTIONAL_PASS_RATE: f32 = 0.6;

/// Reading an occurrence that its slot excludes costs this share of handling a candidate.
const EXCLUDED_OCCURRENCE_COST: f32 = 0.12;

/// In the unit of [`Clause::probe_cost`].
const BITSET_PROBE_COST: f32 = 32.0;

/// A shorter source is in a clause with all its positions.
pub(super) const MIN_NARROWED_LENGTH: u32 = 2048;

/// A sample of a source is some runs of consecutive occurrences, each about one cache miss.
const SAMPLE_RUN_COUNT: u64 = 8;
const SAMPLE_RUN_LENGTH: u64 = 8;

/// The occurrences of a source that satisfy a clause.
#[derive(Clone, Debug)]
pub(super) struct ClauseSource {
    /// Index into [`SourceSet::sources`].
    pub source: u32,
    /// A range of slot indexes, or `None` for all.
    pub slots: Option<Range<u32>>,
    /// An estimate if there are `slots`. Not zero.
    pub occurrence_count: u32,
}

impl ClauseSource {
    pub fn new(set: &SourceSet<'_>, source: u32) -> Self {
        Self {
            source,
            slots: None,
            occurrence_count: set.sources[source as usize].occurrence_count,
        }
    }

    /// Covers at least the occurrences at `positions`, a mask as in [`PositionSet`] that intersects
    /// the summary of `source`. With `requires_last`, those at the first of the positions count only
    /// if they end the field.
    pub fn with_positions(
        set: &SourceSet<'_>,
        source: u32,
        positions: u32,
        requires_last: bool,
    ) -> Self {
        let (entry, summary) = (Self::new(set, source), set.sources[source as usize].summary);
        let all = summary.positions.positions;
        let (first, last) = ((all & positions).trailing_zeros(), (all & positions).ilog2());
        if entry.occurrence_count < MIN_NARROWED_LENGTH
            || (first, last, requires_last) == (all.trailing_zeros(), all.ilog2(), false)
        {
            return entry;
        }
        let find_slot = |position: u32, is_last: bool| {
            let (slots, key) = (set.text.get_slots(), (summary.field, position, is_last));
            slots.partition_point(|slot| (slot.field, slot.position.into(), slot.is_last) < key)
                as u32
        };
        let end = if last == PositionSet::MAX_POSITION { u32::MAX } else { last + 1 };
        let slots = find_slot(first, requires_last)..find_slot(end, false);
        // Positions are far from uniform, so a sample estimates their share.
        let length = u64::from(entry.occurrence_count);
        let sample_indexes =
            itertools::iproduct!(0..SAMPLE_RUN_COUNT, 0..SAMPLE_RUN_LENGTH).map(|(run, offset)| {
                (length * (run * 2 + 1) / (SAMPLE_RUN_COUNT * 2) + offset).min(length - 1)
            });
        let match_count = sample_indexes
            .map(|index| set.get_slot_index(&set.sources[source as usize], index as u32))
            .filter(|slot_index| slots.contains(slot_index))
            .count() as u64;
        let estimate = length * (match_count + 1) / (SAMPLE_RUN_COUNT * SAMPLE_RUN_LENGTH + 1);
        Self { source, slots: Some(slots), occurrence_count: estimate.max(1) as u32 }
    }

    fn is_within(&self, other: &Self) -> bool {
        other.slots.as_ref().is_none_or(|outer| {
            (self.slots.as_ref())
                .is_some_and(|inner| outer.start <= inner.start && inner.end <= outer.end)
        })
    }
}

/// Satisfied by the documents that occur in at least one of the sources.
#[derive(Clone, Debug)]
pub(super) struct Clause {
    /// Sorted by source.
    pub sources: Vec<ClauseSource>,
    pub occurrence_count: u64,
    /// The occurrences of the sources, whatever the slots.
    pub source_length: u64,
    pub dense: DenseState,
    /// The cost of producing the candidates from this clause, in candidates.
    driver_cost: u64,
    /// Relative. A probe costs the lesser of a source's length and the candidate count, and the
    /// square root lies between those regimes.
    probe_cost: f32,
    probed_count: f32,
    passed_count: f32,
}

impl Clause {
    pub fn new(set: &SourceSet<'_>, indexes: impl Iterator<Item = u32>) -> Self {
        let mut sources = Vec::with_capacity(indexes.size_hint().1.unwrap_or(0));
        sources.extend(indexes.map(|source| ClauseSource::new(set, source)));
        Self::from_sources(set, sources)
    }

    pub fn from_sources(set: &SourceSet<'_>, mut sources: Vec<ClauseSource>) -> Self {
        sources.sort_unstable_by_key(|entry| entry.source);
        let occurrence_count = sources.iter().map(|entry| u64::from(entry.occurrence_count)).sum();
        let lengths =
            sources.iter().map(|entry| set.sources[entry.source as usize].occurrence_count);
        let source_length: u64 = lengths.map(u64::from).sum();
        let excluded_count = source_length - occurrence_count;
        let density = occurrence_count as f32 / set.text.get_document_count() as f32;
        Self {
            occurrence_count,
            source_length,
            dense: DenseState::Unresolved,
            driver_cost: occurrence_count
                + (excluded_count as f32 * EXCLUDED_OCCURRENCE_COST) as u64,
            probe_cost: estimate_probe_cost(set, &sources),
            probed_count: PRIOR_WEIGHT,
            passed_count: density.min(1.0) * PRIOR_WEIGHT,
            sources,
        }
    }

    pub fn set_dense_state(&mut self, state: DenseState, set: &SourceSet<'_>) {
        if let DenseState::Cached(dense) = &state {
            self.driver_cost = self.occurrence_count;
            self.probe_cost = BITSET_PROBE_COST + estimate_probe_cost(set, &dense.remainder);
        }
        self.dense = state;
    }

    pub fn find_source(&self, source: u32) -> Option<&ClauseSource> {
        let index = self.sources.binary_search_by_key(&source, |entry| entry.source).ok()?;
        Some(&self.sources[index])
    }

    pub fn record_probe(&mut self, probed_count: usize, passed_count: usize) {
        self.probed_count += probed_count as f32;
        self.passed_count += passed_count as f32;
    }

    pub fn is_selective(&self) -> bool {
        self.passed_count <= self.probed_count * MAX_OPTIONAL_PASS_RATE
    }

    /// Smaller is probed earlier. The logarithm credits a clause for the probes that it saves all
    /// later ones.
    fn get_priority(&self) -> f32 {
        self.probe_cost / ((self.probed_count + 1.0) / (self.passed_count + 0.5)).ln()
    }

    fn implies(&self, other: &Self) -> bool {
        self.occurrence_count <= other.occurrence_count
            && self.sources.iter().all(|entry| {
                other.find_source(entry.source).is_some_and(|outer| entry.is_within(outer))
            })
    }
}

fn estimate_probe_cost(set: &SourceSet<'_>, sources: &[ClauseSource]) -> f32 {
    let lengths = sources.iter().map(|entry| set.sources[entry.source as usize].occurrence_count);
    lengths.map(|length| (length as f32).sqrt()).sum()
}

pub(super) struct Conjunction {
    /// After `sort_clauses`, the smallest clause and then the others in the order of probing.
    pub clauses: Vec<Clause>,
    /// The caller verifies candidates, so a scan may skip clauses.
    pub is_optional: bool,
}

impl FromIterator<Clause> for Conjunction {
    fn from_iter<I: IntoIterator<Item = Clause>>(clauses: I) -> Self {
        Self { clauses: clauses.into_iter().collect(), is_optional: false }
    }
}

impl Conjunction {
    /// Adds `clause` unless another implies it, and removes those that it implies.
    pub fn insert_clause(&mut self, clause: Clause) {
        if !self.clauses.iter().any(|other| other.implies(&clause)) {
            self.clauses.retain(|other| !clause.implies(other));
            self.clauses.push(clause);
        }
    }

    /// Approximately, an upper bound on the number of documents that satisfy all clauses.
    pub fn get_max_document_count(&self) -> u64 {
        self.clauses.iter().map(|clause| clause.occurrence_count).min().unwrap_or(0)
    }

    pub fn sort_clauses(&mut self) {
        self.clauses.sort_unstable_by_key(|clause| clause.driver_cost);
        if let [_, probed @ ..] = &mut self.clauses[..] {
            probed.sort_unstable_by(|left, right| {
                left.get_priority().total_cmp(&right.get_priority())
            });
        }
    }
}
