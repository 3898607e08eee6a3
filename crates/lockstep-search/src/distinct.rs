//! Keeps, of the documents that share a value of the distinct attribute, only the first.

use croaring::Bitmap;
use foldhash::HashSet;
use itertools::Itertools;
use lockstep_index::IndexView;
use lockstep_index::columns::{ColumnValue, FieldView, MatchSet};
use lockstep_index::filter::WorkScale;
use lockstep_types::{ApiError, WorkContext, WorkError};

use crate::plan::{QueryPlan, QueryResult, QueryScope, keep_hits};
use crate::ranking::{RankedHit, Ranking};

/// The first round ranks this many documents for each hit, and each later round that many times
/// as many as the one before.
pub(crate) const ROUND_GROWTH: usize = 2;
/// The values of this many documents load at once.
const PREFETCH_BATCH_LENGTH: usize = 128;

/// The documents of this many values leave the candidates at once.
const EXCLUSION_BATCH_LENGTH: usize = 1 << 16;

/// The work of reading and hashing a value, of recording it as seen, and of finding its documents.
/// A document's first value is charged with the query, by the size of the index.
const READ_VALUE_UNITS: u64 = 20;
pub(crate) const RECORDED_VALUE_UNITS: u64 = 100;
const EXCLUDED_VALUE_UNITS: u64 = 500;
/// Hashing this many bytes of text costs one unit.
const HASHED_BYTES_PER_UNIT: u64 = 8;
/// Less text in one document is charged with the query.
const MIN_CHARGED_TEXT_BYTES: u64 = 256;

/// Charges `value_units` for each of a document's `value_count` values except the first.
pub(crate) fn charge_values(
    work: &WorkContext,
    value_count: usize,
    value_units: u64,
) -> Result<(), WorkError> {
    if value_count > 1 { work.charge_units((value_count as u64 - 1) * value_units) } else { Ok(()) }
}

/// Ranks in rounds of growing size. After each, the hits and their duplicates leave the candidates.
pub(crate) fn rank_distinct<'a>(
    plan: &QueryPlan<'a, '_>,
    path: &str,
    scope: &QueryScope<'a, '_>,
) -> Result<QueryResult<'a>, ApiError> {
    plan.work.charge_units(WorkScale::new(plan.index).get_distinct_units())?;
    let (mut count, needs_total) =
        (scope.hit_range.end, scope.needs_exact_total || scope.facets.is_some());
    let mut capacity = count.saturating_mul(ROUND_GROWTH);
    let mut result = plan.rank_documents(0..capacity, needs_total)?;
    let mut groups = Groups::new(plan.index, path, plan.work);
    // With several values in a document, the number of hits depends on their order.
    let mut overlapping = Vec::new();
    if scope.needs_exact_total && count < result.total_hits {
        if let Some(documents) =
            groups.find_overlapping_documents(&result.matches, result.total_hits)?
        {
            overlapping = documents;
        } else {
            count = result.total_hits;
            capacity = count.saturating_mul(ROUND_GROWTH);
            plan.work.charge_units(WorkScale::new(plan.index).get_ranking_units(count))?;
            result = plan.rank_documents(0..capacity, true)?;
        }
    }
    let ranked = result.ranking.as_mut().map(|it| std::mem::take(&mut it.hits)).unwrap_or_default();
    let mut is_exhausted = ranked.len() < capacity;
    let mut hits = groups.admit_hits(ranked, count)?;
    let is_estimate =
        !needs_total && hits.len() == count && result.total_hits == plan.max_total_hits;
    if !needs_total && !is_estimate && (hits.len() == count || !is_exhausted) {
        result.matches = plan.rank_documents(0..0, true)?.matches;
    }
    let (mut candidates, mut excluded_count) = (Vec::new(), 0);
    while hits.len() < count && !is_exhausted {
        plan.work.check_cancellation()?;
        if candidates.is_empty() {
            candidates = result.matches.iter().map(|it| it.get_documents().clone()).collect();
        }
        groups.exclude_duplicates(&hits[excluded_count..], &mut candidates)?;
        (excluded_count, capacity) = (hits.len(), capacity.saturating_mul(ROUND_GROWTH));
        let ranked = plan.rank_among(&candidates, capacity)?.hits;
        is_exhausted = ranked.len() < capacity;
        hits.extend(groups.admit_hits(ranked, count - hits.len())?);
    }
    if hits.len() < count {
        result.total_hits = hits.len();
    } else if !is_estimate {
        let mut total_hits = hits.len();
        let overlap_count = count_documents(&overlapping);
        if overlap_count > 0 {
            plan.work.charge_units(WorkScale::new(plan.index).get_ranking_units(overlap_count))?;
            // Each of them has a value, so none is admitted a second time.
            let ranked = plan.rank_among(&overlapping, overlap_count)?.hits;
            total_hits +=
                groups.admit_hits(ranked, plan.max_total_hits.saturating_sub(total_hits))?.len();
        }
        let max_count = plan.max_total_hits.saturating_sub(total_hits);
        result.total_hits =
            total_hits + groups.count_remaining(&result.matches, &hits, max_count)?;
    }
    result.ranking = result.ranking.map(|mut ranking| {
        ranking.hits = hits;
        keep_hits(ranking, scope.hit_range.clone())
    });
    Ok(result)
}

/// Returns the first `count` matches that have none of `values` at `path` and are none of
/// the `documents` of each segment. The hits can share values.
pub(crate) fn rank_remaining<'a>(
    plan: &QueryPlan<'a, '_>,
    (path, values): (&str, &[ColumnValue<'a>]),
    documents: &[Bitmap],
    count: usize,
) -> Result<Ranking<'a>, ApiError> {
    let matches = plan.rank_documents(0..0, true)?.matches;
    let candidates = matches.iter().zip(documents).map(|(it, other)| it.get_documents() - other);
    let mut candidates = Vec::from_iter(candidates);
    charge_values(plan.work, values.len(), EXCLUDED_VALUE_UNITS)?;
    Groups::new(plan.index, path, plan.work)
        .exclude_values(values.iter().copied(), &mut candidates);
    let (scale, count) = (WorkScale::new(plan.index), count.min(count_documents(&candidates)));
    plan.work
        .charge_units(scale.get_ranking_units(count) + scale.get_deferred_ranking_units(count))?;
    let ranking = plan.rank_among(&candidates, count)?;
    // A canceled filter has given a wrong result.
    plan.work.check_cancellation()?;
    Ok(ranking)
}

/// Returns the number of groups among `matches`, up to `max_count`.
pub(crate) fn count_distinct<'a>(
    index: &'a IndexView,
    path: &str,
    matches: &[MatchSet<'a>],
    max_count: usize,
    work: &WorkContext,
) -> Result<usize, WorkError> {
    work.charge_units(WorkScale::new(index).get_distinct_units())?;
    Groups::new(index, path, work).count_remaining(matches, &[], max_count)
}

fn count_documents(documents: &[Bitmap]) -> usize {
    documents.iter().map(|it| it.cardinality() as usize).sum()
}

type Values = smallvec::SmallVec<[u128; 2]>;

struct Groups<'a> {
    index: &'a IndexView,
    /// The attribute in each segment.
    fields: Vec<FieldView<'a>>,
    seen_values: HashSet<u128>,
    work: WorkContext,
}

impl<'a> Groups<'a> {
    fn new(index: &'a IndexView, path: &str, work: &WorkContext) -> Self {
        let fields = index.segments().iter().map(|segment| FieldView::new(segment, path)).collect();
        Self { index, fields, seen_values: HashSet::default(), work: work.clone() }
    }

    /// Returns the `matches` that have several values, and those that share a value with one of them.
    /// Only their order affects the total. Returns `None` if ranking `hit_count` hits is cheaper.
    fn find_overlapping_documents(
        &self,
        matches: &[MatchSet<'a>],
        hit_count: usize,
    ) -> Result<Option<Vec<Bitmap>>, WorkError> {
        let segments = self.fields.iter().zip(matches);
        let multi_valued = segments.clone().filter(|(field, _)| field.is_multi_valued());
        let values = multi_valued.flat_map(|(field, matches)| {
            (matches.get_documents().iter())
                .filter(|&it| field.iterate_values(it).nth(1).is_some())
                .flat_map(|it| field.iterate_values(it))
        });
        let ranking_units = WorkScale::new(self.index).get_ranking_units(hit_count);
        let max_value_count = (ranking_units / EXCLUDED_VALUE_UNITS) as usize;
        let values = Vec::from_iter(values.take(max_value_count + 1));
        if values.is_empty() {
            return Ok(Some(Vec::new()));
        } else if values.len() > max_value_count {
            return Ok(None);
        }
        charge_values(&self.work, values.len(), EXCLUDED_VALUE_UNITS)?;
        let documents = Vec::from_iter(
            segments.map(|(field, matches)| field.find_documents(&values, matches.get_documents())),
        );
        Ok((count_documents(&documents) <= hit_count).then_some(documents))
    }

    /// Returns the hashes of the document's ascending values, unless an admitted document has one.
    fn read_new_values(&self, segment: usize, ordinal: u32) -> Result<Option<Values>, WorkError> {
        let mut text_bytes = 0;
        let values = (self.fields[segment].iterate_values(ordinal))
            .inspect(|value| text_bytes += value.normalized.len() as u64);
        let values: Values = values.map(ColumnValue::hash_identity).collect();
        charge_values(&self.work, values.len(), READ_VALUE_UNITS)?;
        if text_bytes >= MIN_CHARGED_TEXT_BYTES {
            self.work.charge_units(text_bytes / HASHED_BYTES_PER_UNIT)?;
        }
        Ok(Some(values).filter(|values| !values.iter().any(|it| self.seen_values.contains(it))))
    }

    /// Returns `false` if the document shares a value with one that was admitted earlier.
    fn admit_document(&mut self, segment: usize, ordinal: u32) -> Result<bool, WorkError> {
        let Some(values) = self.read_new_values(segment, ordinal)? else { return Ok(false) };
        charge_values(&self.work, values.len(), RECORDED_VALUE_UNITS)?;
        self.seen_values.extend(values);
        Ok(true)
    }

    fn admit_hits(
        &mut self,
        ranked: Vec<RankedHit<'a>>,
        count: usize,
    ) -> Result<Vec<RankedHit<'a>>, WorkError> {
        let admit_hit = |hit: RankedHit<'a>| {
            self.admit_document(hit.segment, hit.ordinal).map(|it| it.then_some(hit)).transpose()
        };
        ranked.into_iter().filter_map(admit_hit).take(count).collect()
    }

    fn exclude_duplicates(
        &self,
        hits: &[RankedHit<'a>],
        candidates: &mut [Bitmap],
    ) -> Result<(), WorkError> {
        let iterate_values =
            |hit: &RankedHit<'a>| self.fields[hit.segment].iterate_values(hit.ordinal);
        for hit in hits {
            charge_values(&self.work, iterate_values(hit).count(), EXCLUDED_VALUE_UNITS)?;
        }
        self.exclude_values(hits.iter().flat_map(iterate_values), candidates);
        hits.iter().for_each(|hit| candidates[hit.segment].remove(hit.ordinal));
        Ok(())
    }

    fn exclude_values(
        &self,
        values: impl Iterator<Item = ColumnValue<'a>>,
        candidates: &mut [Bitmap],
    ) {
        for values in &values.chunks(EXCLUSION_BATCH_LENGTH) {
            let values = Vec::from_iter(values);
            for (field, candidates) in self.fields.iter().zip(&mut *candidates) {
                *candidates = candidates.andnot(&field.find_documents(&values, candidates));
            }
        }
    }

    /// Counts up to `max_count` groups among the `matches` that share no value with an admitted document.
    /// A document's group is its smallest value. No two hits have one group, so in any order of the
    /// matches, there are no more hits than groups.
    fn count_remaining(
        &self,
        matches: &[MatchSet<'a>],
        hits: &[RankedHit<'a>],
        max_count: usize,
    ) -> Result<usize, WorkError> {
        let hits: HashSet<_> = hits.iter().map(|hit| (hit.segment, hit.ordinal)).collect();
        let segments = self.index.segments().iter().zip(matches).enumerate();
        let documents = segments.map(|(number, (segment, matches))| {
            matches.get_documents().iter().map(move |it| (segment.get_sequence(it), number, it))
        });
        let (mut count, mut groups) = (0, HashSet::default());
        for batch in &documents.kmerge().chunks(PREFETCH_BATCH_LENGTH) {
            self.work.check_cancellation()?;
            let batch = Vec::from_iter(batch.map(|(_, number, ordinal)| (number, ordinal)));
            for (number, field) in self.fields.iter().enumerate() {
                let ordinals = batch.iter().filter(|it| it.0 == number).map(|it| it.1);
                field.prefetch_values(&Vec::from_iter(ordinals));
            }
            for &(number, ordinal) in batch.iter().filter(|it| !hits.contains(it)) {
                if count == max_count {
                    break;
                }
                let values = self.read_new_values(number, ordinal)?;
                count += usize::from(
                    values.is_some_and(|it| it.first().is_none_or(|it| groups.insert(*it))),
                );
            }
            if count == max_count {
                break;
            }
        }
        Ok(count)
    }
}
