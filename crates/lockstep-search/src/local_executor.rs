//! Executes the steps of a search on the documents of this node.

use std::collections::BTreeMap;

use lockstep_index::SegmentView;
use lockstep_index::columns::{ColumnValue, FieldView};
use lockstep_index::filter::WorkScale;
use lockstep_types::{ApiError, WorkContext};
use smallvec::SmallVec;

use crate::distinct::{list_groups, may_have_several_values, rank_distinct, rank_remaining};
use crate::executor::{Executor, HitGroup, PageHit, QueryHits};
use crate::facet_paths::resolve_facet_paths;
use crate::facets::{FacetCounter, FacetRequest, Facets};
use crate::hit_groups::rank_groups;
use crate::hits::HitWriter;
use crate::index_matches::{FacetMember, IndexMatches};
use crate::plan::{QueryPlan, QueryResult, QueryScope, RequestContext, plan_query};
use crate::query_set::BoundQuery;
use crate::ranking::{RankedHit, RuleScore};
use crate::rules::rank_with_rules;
use crate::validation::{add_context, validate_request};

/// Validates and plans `query`, and returns what `rank` finds with that plan.
pub(crate) fn execute_query<'a, 'p>(
    context: &mut RequestContext<'a>,
    BoundQuery { index_uid, index, request, .. }: BoundQuery<'a>,
    scope: &QueryScope<'a, 'p>,
    rank: impl FnOnce(&mut QueryPlan<'a, 'p>) -> Result<QueryResult<'a>, ApiError>,
) -> Result<QueryHits<'a>, ApiError> {
    let execute = || {
        validate_request(index.settings(), request, scope.distinct)?;
        context.work.charge_units(context.deferred_units)?;
        let mut plan = plan_query(context, index, request, scope)?;
        let QueryResult { mut ranking, total_hits, is_degraded, matches } = rank(&mut plan)?;
        // A canceled filter has given a wrong result.
        plan.work.check_cancellation()?;
        let ranked_count = total_hits.min(scope.hit_range.end);
        context.deferred_units = WorkScale::new(index).get_deferred_ranking_units(ranked_count);
        let hits = ranking.as_mut().map(|it| std::mem::take(&mut it.hits)).unwrap_or_default();
        Ok(QueryHits {
            hits,
            total_hits,
            is_degraded,
            ranking,
            matches,
            unmatched_pins: Vec::new(),
        })
    };
    execute().map_err(|error| add_context(error, &format!("Index `{index_uid}`")))
}

impl<'a> Executor<'a> for RequestContext<'a> {
    fn get_work(&self) -> &'a WorkContext {
        self.work
    }

    fn resolve_facet_paths(
        &mut self,
        query: BoundQuery<'a>,
        patterns: &'a [String],
    ) -> Result<Vec<&'a str>, ApiError> {
        resolve_facet_paths(query.index, patterns, &query.request.restrictions, self.work)
    }

    fn run_query(
        &mut self,
        query: BoundQuery<'a>,
        scope: &QueryScope<'a, '_>,
    ) -> Result<QueryHits<'a>, ApiError> {
        if let Some(rules) = query.request.get_ordering_rules() {
            // The uncharged queries must not take over the deferred work of a charged one.
            self.work.charge_units(std::mem::take(&mut self.deferred_units))?;
            let mut has_several_values = false;
            if let Some(path) = scope.distinct {
                let scope = QueryScope { distinct: Some(path), ..QueryScope::default() };
                self.work.run_uncharged(|| {
                    execute_query(self, query, &scope, |plan| {
                        has_several_values = may_have_several_values(plan, path, true)?;
                        Ok(QueryResult::default())
                    })
                })?;
            }
            let result = rank_with_rules(self, (query, rules), scope, has_several_values)?;
            let ranked_count = result.total_hits.min(scope.hit_range.end);
            self.deferred_units =
                WorkScale::new(query.index).get_deferred_ranking_units(ranked_count);
            return Ok(result);
        }
        execute_query(self, query, scope, |plan| match scope.distinct {
            Some(path) => rank_distinct(plan, path, scope),
            None => plan.rank_documents(scope.hit_range.clone(), scope.facets.is_some()),
        })
    }

    fn rank_remaining(
        &mut self,
        BoundQuery { index, request, .. }: BoundQuery<'a>,
        path_and_values: (&'a str, &[ColumnValue<'a>]),
        sequences: &[u64],
        count: usize,
    ) -> Result<Vec<RankedHit<'a>>, ApiError> {
        let plan = plan_query(self, index, request, &QueryScope::default())?;
        Ok(rank_remaining(&plan, path_and_values, sequences, count)?.hits)
    }

    fn rank_groups(
        &mut self,
        BoundQuery { index, request, .. }: BoundQuery<'a>,
        path_and_groups: (&'a str, &[Vec<ColumnValue<'a>>]),
        count: usize,
    ) -> Result<Vec<HitGroup<'a>>, ApiError> {
        rank_groups(
            &plan_query(self, index, request, &QueryScope::default())?,
            path_and_groups,
            count,
        )
    }

    fn list_values(
        &self,
        query: BoundQuery<'a>,
        path: &str,
        hit: &RankedHit<'a>,
    ) -> Vec<ColumnValue<'a>> {
        let field = FieldView::new(&query.index.segments()[hit.segment], path);
        field.iterate_values(hit.ordinal).collect()
    }

    fn get_scores(
        &self,
        PageHit { result, hit, .. }: PageHit<'a, '_>,
    ) -> (f64, Vec<RuleScore<'a>>) {
        let ranking = result.ranking.as_ref().expect("a result with hits has a ranking");
        (ranking.get_score(hit), ranking.get_rule_scores(hit))
    }

    fn write_hits(
        &mut self,
        page: &[PageHit<'a, '_>],
        mut finish_hit: impl FnMut(usize, &mut Vec<u8>),
        output: &mut Vec<u8>,
    ) -> Result<(), ApiError> {
        // The map allocates only in a federation.
        let (mut first_writer, mut other_writers) = (None, BTreeMap::new());
        for (number, &PageHit { query, result, hit }) in page.iter().enumerate() {
            if number % SegmentView::PREFETCH_BATCH_LENGTH == 0 {
                self.work.check_cancellation()?;
                let batch = page[number..].iter().take(SegmentView::PREFETCH_BATCH_LENGTH);
                SegmentView::prefetch_documents(
                    batch.map(|it| (&it.query.index.segments()[it.hit.segment], it.hit.ordinal)),
                );
            }
            let create_writer = || {
                let ranking = result.ranking.as_ref().expect("a result with hits has a ranking");
                HitWriter::new(query.index, ranking, &query.request.hit_options, self.work)
            };
            let writer = match query.position == page[0].query.position {
                true => first_writer.get_or_insert_with(create_writer),
                false => other_writers.entry(query.position).or_insert_with(create_writer),
            };
            writer.write_hit(hit, output)?;
            finish_hit(number, output);
        }
        Ok(())
    }

    fn count_hits(&mut self, matches: &IndexMatches<'a>) -> Result<usize, ApiError> {
        let IndexMatches { queries, distinct, matches, .. } = matches;
        let max_count = queries[0].get_max_total_hits();
        let count = match distinct {
            Some(path) => {
                let matches = (queries[0].index, *path, &matches[..]);
                let (lone_count, groups) =
                    list_groups(matches, (&Default::default(), &[]), max_count, self.work)?;
                lone_count + groups.len()
            }
            None => matches.iter().map(|it| it.count_documents() as usize).sum(),
        };
        Ok(count.min(max_count))
    }

    fn compute_facets(
        &mut self,
        members: &[FacetMember<'a, '_>],
        shares_groups: bool,
        facets: &[FacetRequest<'a>],
    ) -> Result<Facets<'a>, ApiError> {
        let counters = members.chunk_by(|_, _| shares_groups).map(|members| {
            let sources = members.iter().flat_map(|member| member.list_sources());
            FacetCounter::new(sources.collect(), members[0].matches.distinct, self.work)
        });
        Facets::compute(&SmallVec::<[_; 1]>::from_iter(counters), facets)
    }
}
