//! Executes the steps of a search by asking the shards.

use std::collections::BTreeSet;
use std::time::Instant;

use lockstep_index::columns::ColumnValue;
use lockstep_types::{ApiError, WorkContext};

use super::exchange::Inquiry;
use super::facets::merge_facets;
use super::hits::{HitMerger, count_groups, describe_matches};
use crate::executor::{Executor, HitGroup, PageHit, QueryHits, SearchSummary};
use crate::facet_paths::{is_wildcard, resolve_facet_paths};
use crate::facets::{FacetRequest, Facets};
use crate::index_matches::{FacetMember, IndexMatches};
use crate::partial::messages::{CountQuestion, Question, Response};
use crate::plan::QueryScope;
use crate::query_set::BoundQuery;
use crate::ranking::{RankedHit, RuleScore};
use crate::read_request::ReadRequest;
use crate::response_size::check_response_size;

pub(super) struct RemoteExecutor<'a> {
    merger: HitMerger<'a>,
    start_time: Instant,
    work: &'a WorkContext,
}

impl<'a> RemoteExecutor<'a> {
    pub fn new(
        inquiry: Inquiry<'a>,
        request: &ReadRequest,
        start_time: Instant,
        work: &'a WorkContext,
    ) -> Self {
        let federated_count = match request {
            ReadRequest::MultiSearch(request) if request.is_federated() => {
                Some(request.queries.len())
            }
            _ => None,
        };
        Self { merger: HitMerger::new(inquiry, federated_count), start_time, work }
    }

    pub fn get_inquiry(&mut self) -> &mut Inquiry<'a> {
        &mut self.merger.inquiry
    }

    pub fn into_inquiry(self) -> Inquiry<'a> {
        self.merger.inquiry
    }
}

impl<'a> Executor<'a> for RemoteExecutor<'a> {
    fn get_work(&self) -> &'a WorkContext {
        self.work
    }

    fn start_timer(&self) -> Instant {
        self.start_time
    }

    fn has_placeholders(&self) -> bool {
        self.merger.inquiry.has_placeholders()
    }

    fn delegate_search(
        &mut self,
        BoundQuery { position, index, .. }: BoundQuery<'a>,
        output: &mut Vec<u8>,
    ) -> Result<Option<SearchSummary>, ApiError> {
        let shards @ [_] = &index.list_read_shards()[..] else { return Ok(None) };
        let answers =
            self.get_inquiry().ask_shards(shards, &[position], &Question::Search { position })?;
        let response: Option<Response> = answers.and_then(|mut it| Some(it.pop()?.1));
        output.extend_from_slice(response.as_ref().map_or(b"{}", |it| it.json));
        check_response_size(output)?;
        Ok(Some(response.and_then(|mut it| it.summaries.pop()).unwrap_or_default()))
    }

    fn resolve_facet_paths(
        &mut self,
        BoundQuery { position, index, request, .. }: BoundQuery<'a>,
        patterns: &'a [String],
    ) -> Result<Vec<&'a str>, ApiError> {
        if !patterns.iter().any(|pattern| is_wildcard(index.settings(), pattern)) {
            return resolve_facet_paths(index, patterns, &request.restrictions, self.work);
        }
        let question = Question::FacetPaths { position, patterns: patterns.into() };
        let paths =
            self.get_inquiry().ask_for_items(&index.list_read_shards(), &[position], &question)?;
        if paths.is_none() {
            self.merger.postpone_request(position);
        }
        Ok(BTreeSet::from_iter(paths.into_iter().flatten()).into_iter().collect())
    }

    fn run_query(
        &mut self,
        query: BoundQuery<'a>,
        scope: &QueryScope<'a, '_>,
    ) -> Result<QueryHits<'a>, ApiError> {
        self.merger.run_query(query, scope, self.work)
    }

    fn rank_remaining(
        &mut self,
        query: BoundQuery<'a>,
        path_and_values: (&'a str, &[ColumnValue<'a>]),
        sequences: &[u64],
        count: usize,
    ) -> Result<Vec<RankedHit<'a>>, ApiError> {
        self.merger.rank_remaining(query, path_and_values, sequences, count)
    }

    fn rank_groups(
        &mut self,
        query: BoundQuery<'a>,
        path_and_groups: (&'a str, &[Vec<ColumnValue<'a>>]),
        count: usize,
    ) -> Result<Vec<HitGroup<'a>>, ApiError> {
        self.merger.rank_groups(query, path_and_groups, count)
    }

    fn list_values(&self, _: BoundQuery<'a>, _: &str, hit: &RankedHit<'a>) -> Vec<ColumnValue<'a>> {
        self.merger.get_details(hit).values.clone()
    }

    fn get_scores(&self, PageHit { hit, .. }: PageHit<'a, '_>) -> (f64, Vec<RuleScore<'a>>) {
        self.merger.get_details(hit).scores.clone().unwrap_or_default()
    }

    fn write_hits(
        &mut self,
        page: &[PageHit<'a, '_>],
        finish_hit: impl FnMut(usize, &mut Vec<u8>),
        output: &mut Vec<u8>,
    ) -> Result<(), ApiError> {
        self.merger.write_hits(page, finish_hit, output)
    }

    fn count_hits(&mut self, matches: &IndexMatches<'a>) -> Result<usize, ApiError> {
        let question = CountQuestion {
            matches: describe_matches(FacetMember { matches, depends_on_elements: false }),
            hashes: Vec::new(),
            sequences: Vec::new(),
            max_count: matches.queries[0].get_max_total_hits(),
        };
        count_groups(self.get_inquiry(), matches.queries[0], question)
    }

    fn compute_facets(
        &mut self,
        members: &[FacetMember<'a, '_>],
        shares_groups: bool,
        facets: &[FacetRequest<'a>],
    ) -> Result<Facets<'a>, ApiError> {
        merge_facets(&mut self.merger.inquiry, members, shares_groups, facets, self.work)
    }
}
