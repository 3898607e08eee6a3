//! Finds the hits, the total and, if they are needed, all matches of one query.
//!
//! A text search without facets leaves the filter to the ranking, which stops early. A search that
//! counts finds its matches first and then ranks only those. Without text, the columns select the
//! first documents, and the ranking only orders them.

use std::ops::Range;
use std::rc::Rc;

use croaring::Bitmap;
use itertools::{Either, Itertools};
use lockstep_index::columns::{
    MatchOutputs, MatchSet, Number, RequestRows, SortDirection, TopSelection, select_top_documents,
};
use lockstep_index::filter::{Filter, SegmentFilter, SplitFilter, WorkScale, select_matches};
use lockstep_index::{IndexView, RankingRule, SegmentView};
use lockstep_types::{ApiError, ErrorCode, WorkContext};

use crate::SearchRequest;
use crate::facets::{FacetRequest, iterate_prepared_facets};
use crate::paging::PageBuilder;
use crate::ranking::{Decider, Ranking};
use crate::text::SharedText;

/// With more matches in a segment, ranking tests the filter instead of getting a bitmap of them.
const MAX_CONVERTED_MATCH_COUNT: u64 = 20_000;
/// From this selectivity on, the first matches of a filter are found early in the sort order.
const MIN_TRAVERSAL_SELECTIVITY: f64 = 1.0 / 64.0;

/// What the queries of one request share.
pub(crate) struct RequestContext<'a> {
    pub work: &'a WorkContext,
    texts: Vec<Rc<SharedText<'a>>>,
    text_count: usize,
    /// The previous query's work, which the next one is charged.
    pub deferred_units: u64,
    /// Present if several queries count facets.
    pub rows: Option<Rc<RequestRows<'a>>>,
    /// For the text of the next query.
    pub decider: Decider,
}

impl<'a> RequestContext<'a> {
    pub fn new(work: &'a WorkContext) -> Self {
        let (texts, rows, decider) = Default::default();
        Self { work, texts, text_count: 0, deferred_units: 0, rows, decider }
    }

    fn get_text(
        &mut self,
        index: &'a IndexView,
        request: &'a SearchRequest,
    ) -> Result<Rc<SharedText<'a>>, ApiError> {
        /// A text holds its matches, so a long multi-search keeps only the latest.
        const MAX_TEXT_COUNT: usize = 8;
        if let Some(text) = self.texts.iter().find(|text| text.is_text_of(index, request)) {
            return Ok(text.clone());
        }
        self.work
            .charge_units(WorkScale::new(index).get_text_units(request.query.contains('"')))?;
        self.text_count += 1;
        let text =
            Rc::new(SharedText::new(index, request, self.text_count, &self.decider, self.work)?);
        self.texts.truncate(MAX_TEXT_COUNT - 1);
        self.texts.insert(0, text.clone());
        Ok(text)
    }
}

/// What the caller needs from a query.
#[derive(Default)]
pub(crate) struct QueryScope<'a, 'p> {
    pub hit_range: Range<usize>,
    /// Under `distinct`, an estimate of the total is not enough.
    pub needs_exact_total: bool,
    /// Present if all matches are needed, with the facets that will be counted.
    pub facets: Option<&'p [FacetRequest<'p>]>,
    pub distinct: Option<&'a str>,
}

#[derive(Default)]
pub(crate) struct QueryResult<'a> {
    /// It has the hits of the scope's range, and is absent if none were asked for.
    pub ranking: Option<Ranking<'a>>,
    /// At most `maxTotalHits`.
    pub total_hits: usize,
    pub is_degraded: bool,
    /// For each segment, if the scope needs them. `distinct` removes none.
    pub matches: Vec<MatchSet<'a>>,
}

/// A validated query.
pub(crate) struct QueryPlan<'a, 'p> {
    pub index: &'a IndexView,
    pub work: &'a WorkContext,
    pub max_total_hits: usize,
    request: &'a SearchRequest,
    text: Rc<SharedText<'a>>,
    request_rows: Option<Rc<RequestRows<'a>>>,
    /// The order of documents that the text does not tell apart.
    criteria: Vec<(&'a str, SortDirection)>,
    /// See [`MatchOutputs::facets`].
    facets: Vec<(&'p str, Option<usize>)>,
    /// See [`MatchOutputs::ranges`].
    ranges: Vec<(&'p str, &'a [Number])>,
}

/// `request` must be valid for `index`.
pub(crate) fn plan_query<'a, 'p>(
    context: &mut RequestContext<'a>,
    index: &'a IndexView,
    request: &'a SearchRequest,
    scope: &QueryScope<'a, 'p>,
) -> Result<QueryPlan<'a, 'p>, ApiError> {
    let facets = scope.facets.unwrap_or_default();
    let prepared = iterate_prepared_facets(facets, request.filter.as_ref(), scope.distinct);
    let (ranges, facets) = prepared.partition_map(|facet| match facet.counts_ranges {
        true => Either::Left((facet.path, request.get_range_bounds(facet.path))),
        false => Either::Right((facet.path, facet.get_value_limit())),
    });
    let plan = QueryPlan {
        index,
        work: context.work,
        max_total_hits: request
            .max_counted_hits
            .unwrap_or(index.settings().pagination.max_total_hits),
        request,
        text: context.get_text(index, request)?,
        request_rows: context.rows.clone(),
        criteria: list_criteria(index, request),
        facets,
        ranges,
    };
    let (scale, count) = (WorkScale::new(index), scope.hit_range.end);
    plan.work.charge_units(
        request.filter.as_ref().map_or(0, |filter| scale.get_filter_units(filter))
            + scale.get_field_units() * plan.criteria.len() as u64
            + scale.get_price_units() * plan.count_price_reads(scope)?
            + scale.get_ranking_units(count),
    )?;
    Ok(plan)
}

pub(crate) fn keep_hits(mut ranking: Ranking<'_>, range: Range<usize>) -> Ranking<'_> {
    ranking.hits.truncate(range.end);
    ranking.hits.drain(..range.start.min(ranking.hits.len()));
    ranking
}

fn list_criteria<'a>(
    index: &'a IndexView,
    request: &'a SearchRequest,
) -> Vec<(&'a str, SortDirection)> {
    let mut criteria = Vec::new();
    for rule in &index.settings().ranking_rules {
        match rule {
            RankingRule::Sort => {
                criteria.extend(request.sort.iter().map(|it| (&*it.field, it.get_direction())))
            }
            RankingRule::Ascending(path) => criteria.push((path, SortDirection::Ascending)),
            RankingRule::Descending(path) => criteria.push((path, SortDirection::Descending)),
            _ => {}
        }
    }
    let unreadable = request.restrictions.get_unreadable();
    let criteria = criteria.into_iter().filter(|(path, _)| !unreadable.contains(path));
    // The opposite direction of a path orders the ties among arrays.
    criteria.unique().collect()
}

/// The number of criteria up to the last of the parameter `sort`. Without a text, the weights of search
/// rules follow them.
pub(crate) fn count_leading_criteria(index: &IndexView, request: &SearchRequest) -> usize {
    let is_requested = |&(path, direction): &(&str, SortDirection)| {
        request.sort.iter().any(|it| it.field == path && it.get_direction() == direction)
    };
    list_criteria(index, request).iter().rposition(is_requested).map_or(0, |last| last + 1)
}

impl<'a> QueryPlan<'a, '_> {
    pub fn has_threshold(&self) -> bool {
        self.request.score_threshold.is_some() && self.text.has_terms()
    }

    /// Returns the hits at the positions `range`.
    pub fn rank_documents(
        &self,
        range: Range<usize>,
        needs_matches: bool,
    ) -> Result<QueryResult<'a>, ApiError> {
        self.charge_sort_keys(range.end)?;
        if needs_matches && !self.has_threshold() {
            return self.rank_matches(range);
        } else if !self.text.has_terms() {
            return self.rank_listing(range);
        }
        if needs_matches {
            self.work.charge_units(WorkScale::new(self.index).get_distinct_units())?;
            self.charge_sort_keys(
                (self.index.document_count() as usize).saturating_sub(range.end),
            )?;
        }
        let filters = self.request.filter.as_ref().map(|filter| {
            let segments = self.index.segments().iter();
            Vec::from_iter(
                segments.map(|it| filter.bind_cancelable(it, self.work).evaluate_selective()),
            )
        });
        let (filters, max_total_hits) = (filters.as_deref(), self.max_total_hits);
        // Only scoring tells whether a document reaches the threshold.
        let documents = needs_matches.then(|| self.text.select_acceptable(self.request, filters));
        let documents = documents.transpose()?.unwrap_or_default();
        let ranking = self.text.rank_documents(self.request, filters, range.end, max_total_hits)?;
        let matches = self.index.segments().iter().zip(documents);
        Ok(QueryResult {
            total_hits: ranking.total_hits,
            is_degraded: ranking.degraded,
            ranking: Some(keep_hits(ranking, range)),
            matches: matches
                .map(|(segment, it)| {
                    MatchSet::from_documents(segment, it).prepare_facets(&self.describe_outputs(0))
                })
                .collect(),
        })
    }

    /// Returns those of the ascending `ordinals` of `segment` that are live and pass the filter.
    pub fn select_documents(&self, segment: &'a SegmentView, mut ordinals: Vec<u32>) -> Bitmap {
        ordinals.dedup();
        ordinals.retain(|&ordinal| segment.live().contains(ordinal));
        self.bind_filter(segment).inspect(|filter| filter.retain_matches(&mut ordinals));
        Bitmap::of(&ordinals)
    }

    /// Returns the first `count` hits among the `documents` of each segment, which all pass the filter.
    pub fn rank_among(&self, documents: &[Bitmap], count: usize) -> Result<Ranking<'a>, ApiError> {
        self.charge_sort_keys(count)?;
        self.rank_candidates(documents, count)
    }

    /// The number of conditions, facets and sort criteria whose path satisfies `predicate`.
    fn count_reads(&self, predicate: impl Fn(&str) -> bool) -> u64 {
        let paths = self
            .criteria
            .iter()
            .map(|it| it.0)
            .chain(self.facets.iter().map(|it| it.0))
            .chain(self.ranges.iter().map(|it| it.0));
        let condition_count =
            self.request.filter.as_ref().map_or(0, |it| it.count_conditions(&predicate));
        (paths.filter(|path| predicate(path)).count() + condition_count) as u64
    }

    /// The number of reads of effective prices. Those are numbers, so a path below them is an error.
    fn count_price_reads(&self, scope: &QueryScope<'_, '_>) -> Result<u64, ApiError> {
        let Some(attribute) = self.index.get_priced_attribute() else { return Ok(0) };
        let is_nested =
            |path: &str| path.strip_prefix(attribute).is_some_and(|rest| rest.starts_with('.'));
        if self.count_reads(is_nested) > 0 || scope.distinct.is_some_and(is_nested) {
            let message = format!(
                "Price lists replace `{attribute}` by a number, so a search with lists cannot \
                 filter, sort, count or group by a path below it."
            );
            return Err(ApiError::new(ErrorCode::InvalidSearchPriceLists, message));
        }
        Ok(self.count_reads(|path| path == attribute))
    }

    fn charge_sort_keys(&self, hit_count: usize) -> Result<(), ApiError> {
        let units = WorkScale::new(self.index).get_sort_key_units(hit_count, self.criteria.len());
        Ok(self.work.charge_units(units)?)
    }

    /// Like `rank_among`, for a `count` whose sort keys are already charged.
    pub fn rank_candidates(
        &self,
        documents: &[Bitmap],
        count: usize,
    ) -> Result<Ranking<'a>, ApiError> {
        let filters = documents.iter().map(SplitFilter::from);
        self.text.rank_documents(self.request, Some(&Vec::from_iter(filters)), count, 0)
    }

    fn bind_filter(&self, segment: &'a SegmentView) -> Option<SegmentFilter<'a>> {
        Some(self.request.filter.as_ref()?.bind_cancelable(segment, self.work))
    }

    /// `count` is the number of hits from the first.
    fn describe_outputs(&self, count: usize) -> MatchOutputs<'_> {
        let sort_path = self.criteria.first().filter(|_| count > 0).map(|&(path, _)| path);
        MatchOutputs { facets: &self.facets, ranges: &self.ranges, sort_path }
    }

    /// Returns the hits at the positions `range` among the documents of `page`.
    fn rank_page(&self, page: PageBuilder<'a, '_>, range: Range<usize>) -> Ranking<'a> {
        self.text.order_documents(self.request, &page.finish(range))
    }

    fn rank_matches(&self, range: Range<usize>) -> Result<QueryResult<'a>, ApiError> {
        let texts = self.text.has_terms().then(|| self.text.open_matches());
        let (outputs, mut matches, mut filters) =
            (self.describe_outputs(range.end), Vec::new(), Vec::new());
        for (number, segment) in self.index.segments().iter().enumerate() {
            let text = texts.map(|texts| &texts[number]);
            self.work.check_cancellation()?;
            let filter = self.bind_filter(segment);
            matches.push(select_matches(
                segment,
                filter.as_ref(),
                text,
                &outputs,
                self.request_rows.as_deref(),
            ));
            filters.push(filter);
        }
        let total_hits: u64 = matches.iter().map(MatchSet::count_documents).sum();
        let rank = || -> Result<_, ApiError> {
            if texts.is_none() && !matches.iter().all(MatchSet::has_documents) {
                return Ok(self.rank_listing(range.clone())?.ranking.expect("a listing is ranked"));
            } else if texts.is_none() {
                let mut page = PageBuilder::new(self.request.filter.as_ref(), &self.criteria);
                for (number, (segment, matches)) in
                    self.index.segments().iter().zip(&matches).enumerate()
                {
                    if matches.count_documents() > 0 {
                        page.add_documents(number, segment, |fields| {
                            matches.select_top(fields, range.end)
                        });
                    }
                }
                return Ok(self.rank_page(page, range.clone()));
            }
            let filters = matches.iter().zip(filters).map(|(matches, filter)| match filter {
                Some(filter) if matches.count_documents() > MAX_CONVERTED_MATCH_COUNT => {
                    filter.evaluate_selective()
                }
                _ => SplitFilter::from(matches.get_documents()),
            });
            let filters = self.request.filter.is_some().then(|| Vec::from_iter(filters));
            let ranking =
                self.text.rank_matches(self.request, filters.as_deref(), &matches, range.end)?;
            Ok(keep_hits(ranking, range.clone()))
        };
        let ranking = (range.end > 0).then(rank).transpose()?;
        let total_hits = self.max_total_hits.min(total_hits as usize);
        Ok(QueryResult { ranking, total_hits, is_degraded: self.text.is_degraded(), matches })
    }

    /// Ranks a search without text or facets, which needs the filter only as far as the total.
    fn rank_listing(&self, range: Range<usize>) -> Result<QueryResult<'a>, ApiError> {
        let (count, keep_ties) = (range.end, self.criteria.len() > 1);
        let mut selection =
            (self.criteria.first().filter(|(path, _)| count > 0 && !self.is_restricted(path)))
                .map(|&(path, direction)| (path, TopSelection::new(count, direction, keep_ties)));
        let (outputs, mut total_hits) = (self.describe_outputs(count), 0);
        let mut page = PageBuilder::new(self.request.filter.as_ref(), &self.criteria);
        for (number, segment) in self.index.segments().iter().enumerate() {
            let filter = self.bind_filter(segment);
            let uncounted = self.max_total_hits.saturating_sub(total_hits);
            if let Some(filter) = &filter {
                let is_broad = filter.get_selectivity() >= MIN_TRAVERSAL_SELECTIVITY;
                let top = selection
                    .as_mut()
                    .filter(|_| is_broad)
                    .and_then(|(path, it)| filter.traverse_top(path, it));
                if top.is_some() || self.criteria.is_empty() || count == 0 {
                    let counted = filter.evaluate_prefix(if top.is_some() {
                        uncounted
                    } else {
                        uncounted.max(count)
                    });
                    total_hits += counted.cardinality() as usize;
                    let top = top.unwrap_or(counted);
                    page.add_documents(number, segment, |fields| {
                        select_top_documents(fields, &top, count).to_vec()
                    });
                    continue;
                }
            }
            let matches = select_matches(segment, filter.as_ref(), None, &outputs, None);
            total_hits += matches.count_documents() as usize;
            page.add_documents(number, segment, |fields| matches.select_top(fields, count));
        }
        let (ranking, total_hits) =
            (Some(self.rank_page(page, range)), total_hits.min(self.max_total_hits));
        Ok(QueryResult { ranking, total_hits, is_degraded: false, matches: Vec::new() })
    }

    /// Whether the filter may restrict the values at `path` to some elements.
    fn is_restricted(&self, path: &str) -> bool {
        path.contains('.')
            && self.request.filter.as_ref().is_some_and(Filter::has_element_condition)
    }
}
