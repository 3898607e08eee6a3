//! Merges the hits and totals of partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::HashSet;
use lockstep_index::columns::ColumnValue;
use lockstep_types::{ApiError, ShardId, WorkContext, WorkError};
use serde::Deserialize;
use serde_bytes::Bytes;

use super::exchange::Inquiry;
use crate::distinct::{GroupedMatches, ValueHashes, select_distinct};
use crate::executor::{HitGroup, PageHit, QueryHits};
use crate::index_matches::FacetMember;
use crate::json::write_separator;
use crate::partial::messages::{
    CountQuestion, HitDetails, HitSelection, HitsQuestion, MatchUnion, PartialCount, PartialGroup,
    PartialHits, Question,
};
use crate::partial::window::{Margin, Window, merge_windows};
use crate::plan::QueryScope;
use crate::query_set::BoundQuery;
use crate::ranking::RankedHit;
use crate::response_size::check_response_size;

/// Any query of a federation may fill the page. If they have more hits in all, only those of the page
/// are rendered, in a further round.
const MAX_RENDERED_FEDERATED_COUNT: usize = 100;

#[derive(Default)]
struct MergedHits<'a> {
    hits: Vec<RankedHit<'a>>,
    total_hits: usize,
    is_degraded: bool,
    may_have_several_values: bool,
}

/// The `segment` of a merged hit is its shard, and its `ordinal` is an index into `details`.
pub(super) struct HitMerger<'a> {
    pub inquiry: Inquiry<'a>,
    /// The number of queries, if they form a federation.
    federated_count: Option<usize>,
    details: Vec<HitDetails<'a>>,
    /// The positions of the queries whose next hits would be derived from a placeholder.
    postponed: BTreeSet<usize>,
}

impl<'a> HitMerger<'a> {
    pub fn new(inquiry: Inquiry<'a>, federated_count: Option<usize>) -> Self {
        Self { inquiry, federated_count, details: Vec::new(), postponed: BTreeSet::new() }
    }

    /// Asks for no hits of the query at `position` in this pass, nor of the rest of its federation.
    pub fn postpone_request(&mut self, position: usize) {
        self.postponed
            .extend(self.federated_count.map_or(position..position + 1, |count| 0..count));
    }

    pub fn get_details(&self, hit: &RankedHit<'_>) -> &HitDetails<'a> {
        &self.details[hit.ordinal as usize]
    }

    pub fn run_query(
        &mut self,
        query: BoundQuery<'a>,
        scope: &QueryScope<'a, '_>,
        work: &WorkContext,
    ) -> Result<QueryHits<'a>, ApiError> {
        let page = &scope.hit_range;
        let mut question = HitsQuestion {
            needs_exact_total: scope.needs_exact_total,
            facets: scope.facets.map(<[_]>::to_vec),
            ..self.create_question(query, scope.distinct, page.end)
        };
        let merged = match scope.distinct {
            Some(_) if query.index.list_read_shards().len() > 1 => {
                let (first, page) = (MergedHits::default(), page.clone());
                let mut matches = PartitionedMatches { merger: self, query, question, page, first };
                let (hits, total_hits) =
                    select_distinct(&mut matches, scope, query.get_max_total_hits(), work)?;
                MergedHits { hits, total_hits, ..matches.first }
            }
            distinct => {
                distinct.inspect(|_| question.selection = HitSelection::Distinct);
                self.merge_hits(query, question, page)?
            }
        };
        let MergedHits { mut hits, total_hits, is_degraded, .. } = merged;
        hits.truncate(page.end);
        hits.drain(..page.start.min(hits.len()));
        Ok(QueryHits { hits, total_hits, is_degraded, ..QueryHits::default() })
    }

    pub fn rank_remaining(
        &mut self,
        query: BoundQuery<'a>,
        (path, values): (&'a str, &[ColumnValue<'a>]),
        sequences: &[u64],
        count: usize,
    ) -> Result<Vec<RankedHit<'a>>, ApiError> {
        let question = HitsQuestion {
            selection: HitSelection::Remaining {
                values: values.into(),
                sequences: sequences.into(),
            },
            ..self.create_question(query, Some(path), count)
        };
        Ok(self.merge_hits(query, question, &(0..0))?.hits)
    }

    /// Returns no group as a placeholder.
    pub fn rank_groups(
        &mut self,
        BoundQuery { position, index, .. }: BoundQuery<'a>,
        (path, values): (&'a str, &[Vec<ColumnValue<'a>>]),
        count: usize,
    ) -> Result<Vec<HitGroup<'a>>, ApiError> {
        let question = Question::Groups { position, path, groups: values.into(), count };
        let Some(answers) =
            self.ask_in_order::<Vec<PartialGroup>>(&index.list_read_shards(), position, &question)?
        else {
            return Ok(Vec::new());
        };
        let mut groups = vec![HitGroup::default(); values.len()];
        for (shard, parts) in answers {
            for (group, PartialGroup { total_hits, hits }) in groups.iter_mut().zip(parts) {
                group.total_hits += total_hits;
                group.hits.extend(hits.into_iter().map(|(hit, json)| {
                    self.store_details(shard, (hit, HitDetails { json, ..HitDetails::default() }))
                }));
            }
        }
        for HitGroup { hits, .. } in &mut groups {
            hits.sort_unstable();
            hits.truncate(count);
        }
        Ok(groups)
    }

    fn store_details(
        &mut self,
        shard: ShardId,
        (mut hit, details): (RankedHit<'a>, HitDetails<'a>),
    ) -> RankedHit<'a> {
        (hit.segment, hit.ordinal) = (shard as usize, self.details.len() as u32);
        self.details.push(details);
        hit
    }

    /// Returns `None` as a placeholder, and then for every later question about the query at `position`.
    fn ask_in_order<T: Deserialize<'a>>(
        &mut self,
        shards: &[ShardId],
        position: usize,
        question: &Question<'_>,
    ) -> Result<Option<Vec<(ShardId, T)>>, ApiError> {
        let answers = match self.postponed.contains(&position) {
            true => None,
            false => self.inquiry.ask_shards(shards, &[position], question)?,
        };
        self.postponed.extend(answers.is_none().then_some(position));
        Ok(answers)
    }

    fn create_question(
        &self,
        query: BoundQuery<'a>,
        distinct: Option<&'a str>,
        count: usize,
    ) -> HitsQuestion<'a> {
        HitsQuestion {
            position: query.position,
            count,
            max_total_hits: query.get_max_total_hits(),
            needs_exact_total: false,
            facets: None,
            distinct,
            selection: HitSelection::Matches,
            needs_scores: self.federated_count.is_some(),
            rendered: 0..0,
        }
    }

    /// Returns the positions at which each partition renders its hits, before it knows `page`.
    fn choose_rendered_range(&self, page: &Range<usize>, margin: Margin) -> Range<usize> {
        let window = margin.estimate_window(page);
        let is_rendered = match self.federated_count {
            Some(count) => count.saturating_mul(page.end) <= MAX_RENDERED_FEDERATED_COUNT,
            None => margin.is_worth_rendering(&window, page),
        };
        if is_rendered { window } else { 0..0 }
    }

    /// Returns `None` as a placeholder.
    fn ask_partitions(
        &mut self,
        shards: &[ShardId],
        question: HitsQuestion<'_>,
    ) -> Result<Option<Vec<MergedHits<'a>>>, ApiError> {
        let Some(answers) =
            self.ask_in_order(shards, question.position, &Question::Hits(question))?
        else {
            return Ok(None);
        };
        let store_details = |(shard, answer): (ShardId, PartialHits<'a>)| {
            let PartialHits { hits, total_hits, is_degraded, may_have_several_values } = answer;
            let hits = hits.into_iter().map(|hit| self.store_details(shard, hit));
            MergedHits { hits: hits.collect(), total_hits, is_degraded, may_have_several_values }
        };
        Ok(Some(answers.into_iter().map(store_details).collect()))
    }

    /// Answers `question` for the whole index. Each partition ranks and counts only a little more
    /// than its share. `page` has the positions of the hits that are likely to be rendered.
    fn merge_hits(
        &mut self,
        query: BoundQuery<'a>,
        question: HitsQuestion<'_>,
        page: &Range<usize>,
    ) -> Result<MergedHits<'a>, ApiError> {
        let shards = query.index.list_read_shards();
        let mut margin = Margin::new(shards.len());
        loop {
            let [count, max_total_hits] =
                [question.count, question.max_total_hits].map(|it| margin.estimate_max_part(it));
            let mut rendered = self.choose_rendered_range(page, margin);
            if question.count > page.end && !rendered.is_empty() {
                // Duplicates in other partitions can move any hit of this one to the page.
                rendered = 0..count.min(page.end);
            }
            let part = HitsQuestion { count, max_total_hits, rendered, ..question.clone() };
            let Some(parts) = self.ask_partitions(&shards, part)? else {
                return Ok(MergedHits::default());
            };
            let total_hits =
                question.max_total_hits.min(parts.iter().map(|it| it.total_hits).sum());
            let has_total = total_hits == question.max_total_hits
                || parts.iter().all(|it| it.total_hits < max_total_hits);
            let is_degraded = parts.iter().any(|it| it.is_degraded);
            let may_have_several_values = parts.iter().any(|it| it.may_have_several_values);
            let windows = parts.into_iter().map(|MergedHits { hits, .. }| Window {
                start: 0,
                is_truncated: hits.len() == count,
                items: hits,
            });
            match merge_windows(windows.collect(), &(0..question.count), RankedHit::cmp) {
                Some(hits) if has_total => {
                    return Ok(MergedHits {
                        hits,
                        total_hits,
                        is_degraded,
                        may_have_several_values,
                    });
                }
                _ => margin.widen(),
            }
        }
    }

    /// See [`crate::executor::Executor::write_hits`].
    pub fn write_hits(
        &mut self,
        page: &[PageHit<'a, '_>],
        mut finish_hit: impl FnMut(usize, &mut Vec<u8>),
        output: &mut Vec<u8>,
    ) -> Result<(), ApiError> {
        let is_page_final = match self.federated_count {
            Some(_) => self.postponed.is_empty(),
            None => page.first().is_some_and(|it| !self.postponed.contains(&it.query.position)),
        };
        if !is_page_final {
            return Ok(());
        }
        let mut unrendered = BTreeMap::<_, Vec<_>>::new();
        for it in page.iter().filter(|it| self.get_details(it.hit).json.is_none()) {
            let key = (it.query.position, it.hit.segment as ShardId);
            unrendered.entry(key).or_default().push(it.hit);
        }
        for ((position, shard), hits) in unrendered {
            let question =
                Question::Render { position, hits: hits.iter().copied().cloned().collect() };
            let answers = self.inquiry.ask_for_items::<&Bytes>(&[shard], &[position], &question)?;
            for (hit, json) in hits.iter().zip(answers.into_iter().flatten()) {
                self.details[hit.ordinal as usize].json = Some(json);
            }
        }
        for (number, PageHit { hit, .. }) in page.iter().enumerate() {
            write_separator(output);
            output.extend_from_slice(self.get_details(hit).json.map_or(b"{}", |json| json));
            finish_hit(number, output);
            check_response_size(output)?;
        }
        Ok(())
    }
}

pub(super) fn describe_matches<'a>(member: FacetMember<'a, '_>) -> MatchUnion<'a> {
    MatchUnion {
        positions: member.matches.queries.iter().map(|query| query.position).collect(),
        distinct: member.matches.distinct,
        depends_on_elements: member.depends_on_elements,
    }
}

/// Answers `question` for the whole index of `query`.
pub(super) fn count_groups(
    inquiry: &mut Inquiry<'_>,
    query: BoundQuery<'_>,
    question: CountQuestion<'_>,
) -> Result<usize, ApiError> {
    let (positions, max_count) = (question.matches.positions.clone(), question.max_count);
    let parts: Option<Vec<(_, PartialCount)>> = inquiry.ask_shards(
        &query.index.list_read_shards(),
        &positions,
        &Question::Count(question),
    )?;
    let groups: HashSet<_> = parts.iter().flatten().flat_map(|(_, part)| &part.groups).collect();
    let exclusive_count: usize = parts.iter().flatten().map(|(_, part)| part.exclusive_count).sum();
    Ok(max_count.min(exclusive_count + groups.len()))
}

/// The matches of one query with `distinct` in all partitions.
struct PartitionedMatches<'a, 'm> {
    merger: &'m mut HitMerger<'a>,
    query: BoundQuery<'a>,
    question: HitsQuestion<'m>,
    page: Range<usize>,
    /// The latest result of `rank_first`, without its hits.
    first: MergedHits<'a>,
}

impl PartitionedMatches<'_, '_> {
    fn count_remaining(
        &mut self,
        hashes: Vec<u128>,
        sequences: Vec<u64>,
        max_count: usize,
    ) -> Result<usize, ApiError> {
        let HitsQuestion { position, distinct, .. } = self.question;
        let matches =
            MatchUnion { positions: vec![position], distinct, depends_on_elements: false };
        let hashes = hashes.into_iter().map(u128::to_le_bytes).collect();
        let question = CountQuestion { matches, hashes, sequences, max_count };
        count_groups(&mut self.merger.inquiry, self.query, question)
    }

    fn count_all(&mut self) -> Result<usize, ApiError> {
        self.count_remaining(Vec::new(), Vec::new(), self.query.get_max_total_hits())
    }
}

impl<'a> GroupedMatches<'a> for PartitionedMatches<'a, '_> {
    fn rank_first(
        &mut self,
        count: usize,
        needs_total: bool,
    ) -> Result<(Vec<RankedHit<'a>>, usize), ApiError> {
        let is_postponed = self.merger.postponed.contains(&self.query.position);
        let question = HitsQuestion { count, ..self.question.clone() };
        self.first = self.merger.merge_hits(self.query, question, &self.page)?;
        if needs_total && !is_postponed && self.merger.postponed.contains(&self.query.position) {
            // This saves a round unless a match has several values.
            self.count_all()?;
        }
        Ok((std::mem::take(&mut self.first.hits), self.first.total_hits))
    }

    fn hash_values(&self, hit: &RankedHit<'a>) -> Result<ValueHashes, WorkError> {
        Ok(self.merger.get_details(hit).values.iter().map(|value| value.hash_identity()).collect())
    }

    fn find_overlapping(&mut self, _: usize) -> Result<bool, ApiError> {
        Ok(!self.first.may_have_several_values)
    }

    fn rank_overlapping(&mut self) -> Result<Vec<RankedHit<'a>>, ApiError> {
        Ok(Vec::new())
    }

    fn rank_others(
        &mut self,
        hits: &[RankedHit<'a>],
        count: usize,
    ) -> Result<(Vec<RankedHit<'a>>, bool), ApiError> {
        let sequences = Vec::from_iter(hits.iter().map(|hit| hit.sequence));
        if self.first.may_have_several_values {
            let values = hits.iter().flat_map(|hit| self.merger.get_details(hit).values.clone());
            let selection = HitSelection::Remaining { values: values.collect(), sequences };
            let question = HitsQuestion { count, selection, facets: None, ..self.question.clone() };
            let ranked = self.merger.merge_hits(self.query, question, &(0..0))?.hits;
            let is_exhausted = ranked.len() < count;
            return Ok((ranked, is_exhausted));
        }
        // A hit is the first of its group in its partition too, and no more groups precede it there.
        let question = HitsQuestion {
            count: self.page.end,
            max_total_hits: 0,
            needs_exact_total: false,
            facets: None,
            selection: HitSelection::Distinct,
            rendered: self.merger.choose_rendered_range(&(0..self.page.end), Margin::new(1)),
            ..self.question.clone()
        };
        let parts = self.merger.ask_partitions(&self.query.index.list_read_shards(), question)?;
        let (sequences, ranked) = (HashSet::from_iter(sequences), parts.into_iter().flatten());
        let ranked =
            ranked.flat_map(|part| part.hits).filter(|it| !sequences.contains(&it.sequence));
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort();
        Ok((ranked, true))
    }

    fn count_groups(
        &mut self,
        seen_values: &HashSet<u128>,
        hits: &[RankedHit<'a>],
        max_count: usize,
    ) -> Result<usize, ApiError> {
        if max_count == 0 {
            return Ok(0);
        } else if !self.first.may_have_several_values {
            return Ok(self.count_all()?.saturating_sub(hits.len()));
        }
        // Every pass must ask the same question.
        let mut hashes = Vec::from_iter(seen_values.iter().copied());
        hashes.sort_unstable();
        self.count_remaining(hashes, hits.iter().map(|hit| hit.sequence).collect(), max_count)
    }
}
