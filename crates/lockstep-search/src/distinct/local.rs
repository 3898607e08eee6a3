//! Reads the groups of the documents of this node.

use croaring::Bitmap;
use foldhash::HashSet;
use itertools::Itertools;
use lockstep_index::IndexView;
use lockstep_index::columns::{ColumnValue, FieldView, MatchSet};
use lockstep_index::filter::WorkScale;
use lockstep_types::{ApiError, WorkContext, WorkError};

use super::selection::{GroupedMatches, ValueHashes, charge_values, select_distinct};
use crate::paging::find_sequence;
use crate::plan::{QueryPlan, QueryResult, QueryScope, keep_hits};
use crate::ranking::{RankedHit, Ranking};

/// The values of this many documents load at once.
const PREFETCH_BATCH_LENGTH: usize = 128;

/// The documents of this many values leave the candidates at once.
const EXCLUSION_BATCH_LENGTH: usize = 1 << 16;

/// The work of reading and hashing a value, and of finding its documents.
/// A document's first value is charged with the query, by the size of the index.
const READ_VALUE_UNITS: u64 = 20;
const EXCLUDED_VALUE_UNITS: u64 = 500;
/// Hashing this many bytes of text costs one unit.
const HASHED_BYTES_PER_UNIT: u64 = 8;
/// Less text in one document is charged with the query.
const MIN_CHARGED_TEXT_BYTES: u64 = 256;

pub(crate) fn rank_distinct<'a>(
    plan: &QueryPlan<'a, '_>,
    path: &str,
    scope: &QueryScope<'a, '_>,
) -> Result<QueryResult<'a>, ApiError> {
    plan.work.charge_units(WorkScale::new(plan.index).get_distinct_units())?;
    let mut matches = LocalMatches {
        plan,
        groups: Groups::new(plan.index, path, plan.work),
        result: QueryResult {
            ranking: None,
            total_hits: 0,
            is_degraded: false,
            matches: Vec::new(),
        },
        overlapping: Vec::new(),
        candidates: Vec::new(),
        excluded_count: 0,
    };
    let (hits, total_hits) = select_distinct(&mut matches, scope, plan.max_total_hits, plan.work)?;
    let ranking = matches.result.ranking.map(|mut ranking| {
        ranking.hits = hits;
        keep_hits(ranking, scope.hit_range.clone())
    });
    Ok(QueryResult { ranking, total_hits, ..matches.result })
}

struct LocalMatches<'a, 'q> {
    plan: &'q QueryPlan<'a, 'q>,
    groups: Groups<'a>,
    /// That of the latest `rank_first`, without its hits. Its matches are found when they are needed.
    result: QueryResult<'a>,
    overlapping: Vec<Bitmap>,
    /// The matches without the first `excluded_count` hits and their duplicates.
    candidates: Vec<Bitmap>,
    excluded_count: usize,
}

impl LocalMatches<'_, '_> {
    fn find_matches(&mut self) -> Result<(), ApiError> {
        if self.result.matches.is_empty() {
            self.result.matches = self.plan.rank_documents(0..0, true)?.matches;
        }
        Ok(())
    }

    fn charge_ranking(&self, hit_count: usize) -> Result<(), WorkError> {
        self.plan.work.charge_units(WorkScale::new(self.plan.index).get_ranking_units(hit_count))
    }
}

impl<'a> GroupedMatches<'a> for LocalMatches<'a, '_> {
    fn rank_first(
        &mut self,
        count: usize,
        needs_total: bool,
    ) -> Result<(Vec<RankedHit<'a>>, usize), ApiError> {
        self.result = self.plan.rank_documents(0..count, needs_total)?;
        let hits = self.result.ranking.as_mut().map(|it| std::mem::take(&mut it.hits));
        Ok((hits.unwrap_or_default(), self.result.total_hits))
    }

    fn hash_values(&self, hit: &RankedHit<'a>) -> Result<ValueHashes, WorkError> {
        self.groups.hash_values(hit.segment, hit.ordinal)
    }

    fn find_overlapping(&mut self, hit_count: usize) -> Result<bool, ApiError> {
        match self.groups.find_overlapping_documents(&self.result.matches, hit_count)? {
            Some(documents) => self.overlapping = documents,
            None => return Ok(self.charge_ranking(hit_count).map(|()| false)?),
        }
        Ok(true)
    }

    fn rank_overlapping(&mut self) -> Result<Vec<RankedHit<'a>>, ApiError> {
        let count = count_documents(&self.overlapping);
        if count == 0 {
            return Ok(Vec::new());
        }
        self.charge_ranking(count)?;
        Ok(self.plan.rank_among(&self.overlapping, count)?.hits)
    }

    fn rank_others(
        &mut self,
        hits: &[RankedHit<'a>],
        count: usize,
    ) -> Result<(Vec<RankedHit<'a>>, bool), ApiError> {
        if self.candidates.is_empty() {
            self.find_matches()?;
            self.candidates =
                self.result.matches.iter().map(|it| it.get_documents().clone()).collect();
        }
        self.groups.exclude_duplicates(&hits[self.excluded_count..], &mut self.candidates)?;
        self.excluded_count = hits.len();
        let ranked = self.plan.rank_among(&self.candidates, count)?.hits;
        let is_exhausted = ranked.len() < count;
        Ok((ranked, is_exhausted))
    }

    fn count_groups(
        &mut self,
        seen_values: &HashSet<u128>,
        hits: &[RankedHit<'a>],
        max_count: usize,
    ) -> Result<usize, ApiError> {
        if max_count == 0 {
            return Ok(0);
        }
        self.find_matches()?;
        let sequences = Vec::from_iter(hits.iter().map(|hit| hit.sequence));
        let (lone_count, groups) = self.groups.list_remaining(
            &self.result.matches,
            (seen_values, &sequences),
            max_count,
        )?;
        Ok(lone_count + groups.len())
    }
}

/// Returns the first `count` matches that have none of `values` at `path` and none of
/// `sequences`. The hits can share values.
pub(crate) fn rank_remaining<'a>(
    plan: &QueryPlan<'a, '_>,
    (path, values): (&str, &[ColumnValue<'a>]),
    sequences: &[u64],
    count: usize,
) -> Result<Ranking<'a>, ApiError> {
    let matches = plan.rank_documents(0..0, true)?.matches;
    let mut candidates = Vec::from_iter(matches.iter().map(|it| it.get_documents().clone()));
    for (segment, ordinal) in sequences.iter().filter_map(|&it| find_sequence(plan.index, it)) {
        candidates[segment].remove(ordinal);
    }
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

/// Finds up to `max_count` groups among the `matches` that have none of `seen_values` at `path` and
/// none of `sequences`. Returns the number of documents without a value, and the hashes of the others.
pub(crate) fn list_groups<'a>(
    (index, path, matches): (&'a IndexView, &str, &[MatchSet<'a>]),
    (seen_values, sequences): (&HashSet<u128>, &[u64]),
    max_count: usize,
    work: &WorkContext,
) -> Result<(usize, HashSet<u128>), WorkError> {
    work.charge_units(WorkScale::new(index).get_distinct_units())?;
    Groups::new(index, path, work).list_remaining(matches, (seen_values, sequences), max_count)
}

/// Returns `false` only if no match has several values at `path`. With `is_exact`, it returns `true`
/// only if one has.
pub(crate) fn may_have_several_values(
    plan: &QueryPlan<'_, '_>,
    path: &str,
    is_exact: bool,
) -> Result<bool, ApiError> {
    let groups = Groups::new(plan.index, path, plan.work);
    let is_multi_valued = groups.fields.iter().any(FieldView::is_multi_valued);
    if !is_multi_valued || !is_exact {
        return Ok(is_multi_valued);
    }
    let matches = plan.rank_documents(0..0, true)?.matches;
    Ok(groups.iterate_shared_values(&matches).next().is_some())
}

fn count_documents(documents: &[Bitmap]) -> usize {
    documents.iter().map(|it| it.cardinality() as usize).sum()
}

struct Groups<'a> {
    index: &'a IndexView,
    /// The attribute in each segment.
    fields: Vec<FieldView<'a>>,
    work: WorkContext,
}

impl<'a> Groups<'a> {
    fn new(index: &'a IndexView, path: &str, work: &WorkContext) -> Self {
        let fields = index.segments().iter().map(|segment| FieldView::new(segment, path)).collect();
        Self { index, fields, work: work.clone() }
    }

    /// Iterates over the values of the `matches` that have several.
    fn iterate_shared_values(
        &self,
        matches: &[MatchSet<'a>],
    ) -> impl Iterator<Item = ColumnValue<'a>> {
        let segments = self.fields.iter().zip(matches);
        segments.filter(|(field, _)| field.is_multi_valued()).flat_map(|(field, matches)| {
            (matches.get_documents().iter())
                .filter(|&it| field.iterate_values(it).nth(1).is_some())
                .flat_map(|it| field.iterate_values(it))
        })
    }

    /// See [`GroupedMatches::find_overlapping`].
    fn find_overlapping_documents(
        &self,
        matches: &[MatchSet<'a>],
        hit_count: usize,
    ) -> Result<Option<Vec<Bitmap>>, WorkError> {
        let (segments, values) =
            (self.fields.iter().zip(matches), self.iterate_shared_values(matches));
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

    fn hash_values(&self, segment: usize, ordinal: u32) -> Result<ValueHashes, WorkError> {
        let mut text_bytes = 0;
        let values = (self.fields[segment].iterate_values(ordinal))
            .inspect(|value| text_bytes += value.normalized.len() as u64);
        let values: ValueHashes = values.map(ColumnValue::hash_identity).collect();
        charge_values(&self.work, values.len(), READ_VALUE_UNITS)?;
        if text_bytes >= MIN_CHARGED_TEXT_BYTES {
            self.work.charge_units(text_bytes / HASHED_BYTES_PER_UNIT)?;
        }
        Ok(values)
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

    /// See [`list_groups`].
    fn list_remaining(
        &self,
        matches: &[MatchSet<'a>],
        (seen_values, sequences): (&HashSet<u128>, &[u64]),
        max_count: usize,
    ) -> Result<(usize, HashSet<u128>), WorkError> {
        let sequences: &HashSet<_> = &sequences.iter().collect();
        let segments = self.index.segments().iter().zip(matches).enumerate();
        let documents = segments.map(|(number, (segment, matches))| {
            let accept = |ordinal| !sequences.contains(&segment.get_sequence(ordinal));
            // Which repeats are omitted depends on the segments, so only uncharged values are.
            let (documents, limit) = (matches.get_documents(), MIN_CHARGED_TEXT_BYTES as usize);
            (self.fields[number].iterate_without_repeats(documents, limit, accept))
                .map(move |it| (segment.get_sequence(it), number, it))
        });
        let (mut lone_count, mut groups) = (0, HashSet::default());
        for batch in &documents.kmerge().chunks(PREFETCH_BATCH_LENGTH) {
            self.work.check_cancellation()?;
            let batch = Vec::from_iter(batch);
            for (number, field) in self.fields.iter().enumerate() {
                let ordinals = batch.iter().filter(|it| it.1 == number).map(|it| it.2);
                field.prefetch_values(&Vec::from_iter(ordinals));
            }
            for &(_, number, ordinal) in &batch {
                if lone_count + groups.len() == max_count {
                    return Ok((lone_count, groups));
                }
                let values = self.hash_values(number, ordinal)?;
                if !values.iter().any(|value| seen_values.contains(value)) {
                    lone_count += usize::from(values.is_empty());
                    groups.extend(values.first());
                }
            }
        }
        Ok((lone_count, groups))
    }
}
