//! Selects the hits and counts the total under `distinct`, wherever the matches are.

use foldhash::HashSet;
use lockstep_types::{ApiError, WorkContext, WorkError};

use crate::plan::QueryScope;
use crate::ranking::RankedHit;

/// The first round ranks this many documents for each hit, and each later round that many times
/// as many as the one before.
pub(crate) const ROUND_GROWTH: usize = 2;
/// The work of recording a value as seen.
pub(crate) const RECORDED_VALUE_UNITS: u64 = 100;

/// Charges `value_units` for each of a document's `value_count` values except the first.
pub(crate) fn charge_values(
    work: &WorkContext,
    value_count: usize,
    value_units: u64,
) -> Result<(), WorkError> {
    if value_count > 1 { work.charge_units((value_count as u64 - 1) * value_units) } else { Ok(()) }
}

/// The `hash_identity` of each of a document's ascending values.
pub(crate) type ValueHashes = smallvec::SmallVec<[u128; 2]>;

/// The matches of one query, with their values of the distinct attribute.
pub(crate) trait GroupedMatches<'a> {
    /// Returns the first `count` matches, and the number of all up to `maxTotalHits`. `needs_total`
    /// announces a call of [`Self::count_groups`].
    fn rank_first(
        &mut self,
        count: usize,
        needs_total: bool,
    ) -> Result<(Vec<RankedHit<'a>>, usize), ApiError>;

    fn hash_values(&self, hit: &RankedHit<'a>) -> Result<ValueHashes, WorkError>;

    /// Finds the matches that have several values, and those that share a value with one of them.
    /// Only their order affects the total. Returns `false` if ranking `hit_count` hits is cheaper.
    fn find_overlapping(&mut self, hit_count: usize) -> Result<bool, ApiError>;

    /// Ranks what [`Self::find_overlapping`] has found.
    fn rank_overlapping(&mut self) -> Result<Vec<RankedHit<'a>>, ApiError>;

    /// Ranks about `count` of the matches that can follow `hits`, and tells whether no other can.
    /// `hits` start with those of the previous call.
    fn rank_others(
        &mut self,
        hits: &[RankedHit<'a>],
        count: usize,
    ) -> Result<(Vec<RankedHit<'a>>, bool), ApiError>;

    /// Counts up to `max_count` groups among the matches that are none of `hits` and have none of
    /// `seen_values`. A document's group is its smallest value. No two hits have one group, so in any
    /// order of the matches, there are no more hits than groups.
    fn count_groups(
        &mut self,
        seen_values: &HashSet<u128>,
        hits: &[RankedHit<'a>],
        max_count: usize,
    ) -> Result<usize, ApiError>;
}

/// Returns the hits up to at least the end of the scope's range, and the total. Ranks in rounds of
/// growing size. After each, the hits and their duplicates leave the candidates.
pub(crate) fn select_distinct<'a>(
    matches: &mut impl GroupedMatches<'a>,
    scope: &QueryScope<'a, '_>,
    max_total_hits: usize,
    work: &WorkContext,
) -> Result<(Vec<RankedHit<'a>>, usize), ApiError> {
    let (mut count, needs_total) =
        (scope.hit_range.end, scope.needs_exact_total || scope.facets.is_some());
    let mut capacity = count.saturating_mul(ROUND_GROWTH);
    let (mut ranked, match_count) = matches.rank_first(capacity, needs_total)?;
    // With several values in a document, the number of hits depends on their order.
    if scope.needs_exact_total && count < match_count && !matches.find_overlapping(match_count)? {
        count = match_count;
        capacity = count.saturating_mul(ROUND_GROWTH);
        ranked = matches.rank_first(capacity, true)?.0;
    }
    let (mut is_exhausted, mut seen) = (ranked.len() < capacity, SeenValues::new(work));
    let mut hits = seen.admit_hits(matches, ranked, count)?;
    if !needs_total && hits.len() == count && match_count == max_total_hits {
        return Ok((hits, match_count));
    }
    while hits.len() < count && !is_exhausted {
        work.check_cancellation()?;
        capacity = capacity.saturating_mul(ROUND_GROWTH);
        (ranked, is_exhausted) = matches.rank_others(&hits, capacity)?;
        hits.extend(seen.admit_hits(matches, ranked, count - hits.len())?);
    }
    let mut total_hits = hits.len();
    if hits.len() == count {
        // Each of them has a value, so none is admitted a second time.
        let ranked = matches.rank_overlapping()?;
        total_hits += seen.admit_hits(matches, ranked, max_total_hits.saturating_sub(count))?.len();
        total_hits +=
            matches.count_groups(&seen.values, &hits, max_total_hits.saturating_sub(total_hits))?;
    }
    Ok((hits, total_hits))
}

struct SeenValues<'w> {
    values: HashSet<u128>,
    work: &'w WorkContext,
}

impl<'w> SeenValues<'w> {
    fn new(work: &'w WorkContext) -> Self {
        Self { values: HashSet::default(), work }
    }

    /// Returns the first `count` of `ranked` that share no value with a hit that was admitted earlier.
    fn admit_hits<'a>(
        &mut self,
        matches: &impl GroupedMatches<'a>,
        ranked: Vec<RankedHit<'a>>,
        count: usize,
    ) -> Result<Vec<RankedHit<'a>>, WorkError> {
        let mut admit_hit = |hit: RankedHit<'a>| {
            let values = matches.hash_values(&hit)?;
            if values.iter().any(|value| self.values.contains(value)) {
                return Ok(None);
            }
            charge_values(self.work, values.len(), RECORDED_VALUE_UNITS)?;
            self.values.extend(values);
            Ok(Some(hit))
        };
        ranked.into_iter().filter_map(|hit| admit_hit(hit).transpose()).take(count).collect()
    }
}
