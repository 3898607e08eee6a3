//! Conjunctions of clauses, ordered by the selectivity that a scan observes.

use super::sources::SourceSet;

/// A clause's density counts as much as this many observed candidates.
const PRIOR_WEIGHT: f32 = 16.0;

/// An optional clause that more than this share of candidates satisfy is not probed: that would
/// mostly duplicate the decoding that scoring does.
const MAX_OPTIONAL_PASS_RATE: f32 = 0.6;

/// Satisfied by the documents that occur in at least one of the sources.
#[derive(Clone, Debug)]
pub(super) struct Clause {
    /// Sorted indexes into [`SourceSet::sources`].
    pub sources: Vec<u32>,
    pub occurrence_count: u64,
    /// Relative. A probe costs the lesser of a source's length and the candidate count, and the
    /// square root lies between those regimes.
    probe_cost: f32,
    probed_count: f32,
    passed_count: f32,
}

impl Clause {
    pub fn new(set: &SourceSet<'_>, indexes: impl Iterator<Item = u32>) -> Self {
        let mut sources = Vec::with_capacity(indexes.size_hint().1.unwrap_or(0));
        sources.extend(indexes);
        sources.sort_unstable();
        let counts = sources.iter().map(|&index| set.sources[index as usize].occurrence_count);
        let occurrence_count = counts.clone().map(u64::from).sum();
        let probe_cost = counts.map(|count| (count as f32).sqrt()).sum();
        let density = occurrence_count as f32 / set.text.get_document_count() as f32;
        Self {
            sources,
            occurrence_count,
            probe_cost,
            probed_count: PRIOR_WEIGHT,
            passed_count: density.min(1.0) * PRIOR_WEIGHT,
        }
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
            && self.sources.iter().all(|index| other.sources.binary_search(index).is_ok())
    }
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

    /// An upper bound on the number of documents that satisfy all clauses.
    pub fn get_max_document_count(&self) -> u64 {
        self.clauses.iter().map(|clause| clause.occurrence_count).min().unwrap_or(0)
    }

    pub fn sort_clauses(&mut self) {
        self.clauses.sort_unstable_by_key(|clause| clause.occurrence_count);
        if let [_, probed @ ..] = &mut self.clauses[..] {
            probed.sort_unstable_by(|left, right| {
                left.get_priority().total_cmp(&right.get_priority())
            });
        }
    }
}
