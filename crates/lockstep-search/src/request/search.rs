//! The parameters of one search.

use std::ops::Range;

use itertools::Itertools;
use lockstep_index::columns::Number;
use lockstep_index::filter::Filter;
use lockstep_index::{FacetOrder, Locale, validate_array_names};
use lockstep_parameters::{Fields, Parameters, Rejection, parse_body, parse_query};
use lockstep_types::ApiError;
use lockstep_types::ErrorCode::*;
use serde::{Deserialize, Serialize};

use super::rules::{Arena, QueryRules};
use super::values::{SortCriterion, check_names, parse_filter, parse_sort};
use super::{DEFAULT_LIMIT, ExcludedAttributes, FacetRanges, Freshness, PriceLists, Restrictions};

/// Longest `q`.
const MAX_QUERY_BYTES: usize = 16 << 10;
/// Longest highlight tag or crop marker. The response repeats it for every match.
const MAX_TAG_BYTES: usize = 1024;
const MAX_HITS_PER_GROUP: usize = 100;

/// A search in one index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SearchRequest {
    pub freshness: Freshness,
    pub(crate) query: String,
    pub(crate) pagination: Pagination,
    /// Includes `restrictions.filter`.
    pub(crate) filter: Option<Filter>,
    /// Whether `filter` is the intersection of `restrictions.filter` and the parameter.
    has_two_filters: bool,
    pub(crate) restrictions: Restrictions,
    /// The parameter alone. `restrictions` has the lists of the key and the token.
    pub(crate) price_lists: PriceLists,
    pub(crate) sort: Vec<SortCriterion>,
    pub(crate) distinct: Option<String>,
    pub(crate) hits_per_group: Option<usize>,
    pub(crate) facets: Option<Vec<String>>,
    pub(crate) facet_ranges: Option<FacetRanges>,
    /// Overrides `faceting.sortFacetValuesBy`.
    pub(crate) facet_order: Option<FacetOrder>,
    pub(crate) matching_strategy: MatchingStrategy,
    pub(crate) attributes_to_search_on: Option<Vec<String>>,
    pub(crate) locales: Vec<Locale>,
    pub(crate) score_threshold: Option<f64>,
    pub(crate) matched_elements: Vec<String>,
    pub(crate) interprets_query: Option<bool>,
    /// If a condition has replaced words of `query`, the whole `q` and that condition.
    pub(crate) interpreted: Option<(String, String)>,
    pub(crate) hit_options: HitOptions,
    pub(crate) rules: Option<Box<QueryRules>>,
    /// The plain requests as which one with `rules` runs.
    #[serde(skip)]
    pub(crate) derived: Arena<Self>,
    /// Lowers `maxTotalHits` for a derived request, whose total is not used.
    #[serde(skip)]
    pub(crate) max_counted_hits: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MatchingStrategy {
    /// Any words may be missing while few documents match.
    #[default]
    Any,
    /// Only the first word is required.
    Last,
    All,
    /// Only the words that match the fewest documents are required.
    Frequency,
}

/// How each hit is rendered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HitOptions {
    /// Hidden like the attributes that are not displayed.
    pub excluded: ExcludedAttributes,
    /// Top-level arrays, each with the filter that selects the elements that a hit has.
    pub element_filters: Vec<(String, Filter)>,
    pub attributes_to_retrieve: Option<Vec<String>>,
    pub attributes_to_highlight: Option<Vec<String>>,
    pub attributes_to_crop: Option<Vec<String>>,
    pub crop_length: Option<usize>,
    pub crop_marker: Option<String>,
    pub highlight_pre_tag: Option<String>,
    pub highlight_post_tag: Option<String>,
    pub show_matches_position: bool,
    pub show_ranking_score: bool,
    pub show_ranking_score_details: bool,
}

/// `page` and `hitsPerPage` take precedence over `offset` and `limit`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pagination {
    pub offset: Option<usize>,
    pub limit: Option<usize>,
    pub page: Option<usize>,
    pub hits_per_page: Option<usize>,
}

impl SearchRequest {
    pub fn from_json(body: &[u8]) -> Result<Self, ApiError> {
        parse_body(body)
    }

    /// Parses the decoded pairs of a query string.
    pub fn from_query_pairs(pairs: &[(String, String)]) -> Result<Self, ApiError> {
        parse_query(pairs)
    }

    pub fn query(&self) -> &str {
        &self.query
    }

    /// Has a bit for each large part of the engine that the search probably runs: words, numbers and
    /// codes, filters, facets and sorting. Searches with equal bits run mostly the same code.
    pub fn get_feature_mask(&self) -> u8 {
        let has_digit = self.query.bytes().any(|byte| byte.is_ascii_digit());
        let features = [
            !self.query.is_empty() && !has_digit,
            has_digit,
            self.filter.is_some(),
            self.facets.is_some(),
            !self.sort.is_empty(),
        ];
        features.into_iter().fold(0, |mask, is_used| mask << 1 | u8::from(is_used))
    }

    /// Returns the bounds that `facetRanges` has for `path`.
    pub(crate) fn get_range_bounds(&self, path: &str) -> &[Number] {
        self.facet_ranges.as_ref().and_then(|ranges| ranges.0.get(path)).map_or(&[], Vec::as_slice)
    }

    /// Whether both have the same matches before their filters, given one index and one tenant.
    pub(crate) fn has_same_text(&self, other: &Self) -> bool {
        self.query == other.query
            && self.matching_strategy == other.matching_strategy
            && self.attributes_to_search_on == other.attributes_to_search_on
            && self.locales == other.locales
    }

    /// Returns the parameter `filter` of a request that is not yet resolved.
    pub(crate) fn get_own_filter(&self) -> Option<Filter> {
        match self.has_two_filters {
            true => self.filter.as_ref().map(Filter::get_second_operand),
            false => self.filter.clone().filter(|_| self.restrictions.filter.is_none()),
        }
    }

    /// Adds the condition of the hiding rules to the filter, whose elements must be resolved.
    pub(crate) fn exclude_hidden_documents(&mut self) {
        let visible = self.rules.as_mut().and_then(|rules| rules.visible.take());
        self.filter = self.filter.take().into_iter().chain(visible).reduce(Filter::intersect_with);
    }

    /// Whether the answer may depend on a price index.
    pub fn has_price_lists(&self) -> bool {
        !self.price_lists.is_empty() || self.restrictions.prices.has_lists()
    }

    /// Applies the tenant's filter, and refuses parameters that name an excluded attribute.
    pub fn apply_restrictions(&mut self, restrictions: Restrictions) -> Result<(), ApiError> {
        let (excluded, unreadable) = (&restrictions.excluded, restrictions.get_unreadable());
        unreadable.check_sort(&self.sort, InvalidSearchSort)?;
        unreadable.check_names(self.facets.as_deref().unwrap_or_default(), InvalidSearchFacets)?;
        excluded.check_names(
            self.attributes_to_search_on.as_deref().unwrap_or_default(),
            InvalidSearchAttributesToSearchOn,
        )?;
        (self.facet_ranges.iter().flat_map(|ranges| ranges.0.keys()))
            .try_for_each(|path| unreadable.check_path(path, InvalidSearchFacetRanges))?;
        self.distinct
            .iter()
            .try_for_each(|path| excluded.check_path(path, InvalidSearchDistinct))?;
        self.has_two_filters = self.filter.is_some() && restrictions.filter.is_some();
        self.filter = restrictions.restrict_filter(self.filter.take(), InvalidSearchFilter)?;
        self.hit_options.excluded = excluded.clone();
        self.restrictions = restrictions;
        Ok(())
    }
}

#[rustfmt::skip]
impl Parameters for SearchRequest {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add_with("q", &mut self.query, InvalidSearchQ, check_query);
        self.pagination.declare_fields(fields);
        fields.add_with("filter", &mut self.filter, InvalidSearchFilter, parse_filter(InvalidSearchFilter));
        fields.add_with("sort", &mut self.sort, InvalidSearchSort, parse_sort(InvalidSearchSort))
            .describe("Each criterion is `ATTRIBUTE:asc` or `ATTRIBUTE:desc`.");
        fields.add("distinct", &mut self.distinct, InvalidSearchDistinct);
        fields.add_with("hitsPerGroup", &mut self.hits_per_group, InvalidSearchHitsPerGroup, check_group_size)
            .describe("From 0 to 100. Under `distinct`, adds `_group` to each hit, with that many of the matches that have its value.");
        fields.add_with("facets", &mut self.facets, InvalidSearchFacets, check_names);
        fields.add("facetRanges", &mut self.facet_ranges, InvalidSearchFacetRanges)
            .describe("For each attribute, ascending bounds. The matches are counted from each bound up to the next.");
        fields.add_with("sortFacetValuesBy", &mut self.facet_order, InvalidSearchFacets, parse_facet_order)
            .describe("`alpha` or `count`. Overrides the index's setting for every facet.");
        fields.add_with("matchingStrategy", &mut self.matching_strategy, InvalidSearchMatchingStrategy, parse_strategy)
            .describe("`last`, `all` or `frequency`. Without it, any words may be missing while few documents match.");
        fields.add_with("locales", &mut self.locales, InvalidSearchLocales, parse_locales);
        fields.add_with("attributesToSearchOn", &mut self.attributes_to_search_on, InvalidSearchAttributesToSearchOn, check_names);
        fields.add_with("rankingScoreThreshold", &mut self.score_threshold, InvalidSearchRankingScoreThreshold, check_threshold)
            .describe("From 0 to 1.");
        fields.add_with("priceLists", &mut self.price_lists, InvalidSearchPriceLists, |lists: Option<_>| Ok(lists.unwrap_or_default()))
            .describe("The lists of `priceListIndex` whose prices replace the stored ones. The first with a matching row decides.");
        fields.add_with("matchedElements", &mut self.matched_elements, InvalidSearchMatchedElements, check_arrays)
            .describe("Top-level arrays of which a hit has only the elements that satisfy the conditions on them.");
        fields.add("interpretQuery", &mut self.interprets_query, InvalidSearchInterpretQuery)
            .describe("With `false`, no word of `q` is read as a value of `elementAttributes`.");
        self.hit_options.declare_fields(fields);
        self.freshness.declare_fields(fields);
        fields.add_unsupported(&[
            "hybrid", "hybridEmbedder", "hybridSemanticRatio", "vector", "retrieveVectors", "media",
            "personalize", "personalizeUserContext", "showPerformanceDetails", "inlineRule",
        ]);
    }
}

#[rustfmt::skip]
impl Parameters for HitOptions {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add_with("attributesToRetrieve", &mut self.attributes_to_retrieve, InvalidSearchAttributesToRetrieve, check_names);
        fields.add_with("attributesToHighlight", &mut self.attributes_to_highlight, InvalidSearchAttributesToHighlight, check_names);
        fields.add_with("attributesToCrop", &mut self.attributes_to_crop, InvalidSearchAttributesToCrop, check_names);
        fields.add_some("cropLength", &mut self.crop_length, InvalidSearchCropLength);
        fields.add_with("cropMarker", &mut self.crop_marker, InvalidSearchCropMarker, check_tag);
        fields.add_with("highlightPreTag", &mut self.highlight_pre_tag, InvalidSearchHighlightPreTag, check_tag);
        fields.add_with("highlightPostTag", &mut self.highlight_post_tag, InvalidSearchHighlightPostTag, check_tag);
        fields.add("showMatchesPosition", &mut self.show_matches_position, InvalidSearchShowMatchesPosition);
        fields.add("showRankingScore", &mut self.show_ranking_score, InvalidSearchShowRankingScore);
        fields.add("showRankingScoreDetails", &mut self.show_ranking_score_details, InvalidSearchShowRankingScoreDetails);
    }
}

impl Parameters for Pagination {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add_some("offset", &mut self.offset, InvalidSearchOffset);
        fields.add_some("limit", &mut self.limit, InvalidSearchLimit);
        fields.add("page", &mut self.page, InvalidSearchPage).describe(
            "Starts at 1. With `page` or `hitsPerPage`, the response has an exact total.",
        );
        fields.add("hitsPerPage", &mut self.hits_per_page, InvalidSearchHitsPerPage);
    }
}

fn check_size(text: String, max_bytes: usize) -> Result<String, Rejection> {
    if text.len() > max_bytes {
        return Err(format!("expected at most {max_bytes} bytes").into());
    }
    Ok(text)
}

fn check_query(query: Option<String>) -> Result<String, Rejection> {
    check_size(query.unwrap_or_default(), MAX_QUERY_BYTES)
}

fn check_tag(tag: String) -> Result<Option<String>, Rejection> {
    check_size(tag, MAX_TAG_BYTES).map(Some)
}

fn check_arrays(names: Option<Vec<String>>) -> Result<Vec<String>, Rejection> {
    let names = names.unwrap_or_default();
    validate_array_names(&names)?;
    Ok(names.into_iter().unique().collect())
}

fn parse_locales(codes: Option<Vec<String>>) -> Result<Vec<Locale>, Rejection> {
    codes.iter().flatten().map(|code| code.parse().map_err(|cause: String| cause.into())).collect()
}

fn parse_strategy(name: String) -> Result<MatchingStrategy, Rejection> {
    match name.as_str() {
        "last" => Ok(MatchingStrategy::Last),
        "all" => Ok(MatchingStrategy::All),
        "frequency" => Ok(MatchingStrategy::Frequency),
        _ => Err("expected one of `last`, `all`, `frequency`".into()),
    }
}

fn parse_facet_order(name: String) -> Result<Option<FacetOrder>, Rejection> {
    match name.as_str() {
        "alpha" => Ok(Some(FacetOrder::Alpha)),
        "count" => Ok(Some(FacetOrder::Count)),
        _ => Err("expected one of `alpha`, `count`".into()),
    }
}

fn check_group_size(count: Option<usize>) -> Result<Option<usize>, Rejection> {
    match count {
        Some(count) if count > MAX_HITS_PER_GROUP => {
            Err(format!("expected at most {MAX_HITS_PER_GROUP}, but found {count}").into())
        }
        _ => Ok(count),
    }
}

fn check_threshold(threshold: Option<f64>) -> Result<Option<f64>, Rejection> {
    if threshold.is_some_and(|threshold| !(0.0..=1.0).contains(&threshold)) {
        let cause = "the value of `rankingScoreThreshold` is invalid, expected a float between \
                     `0.0` and `1.0`.";
        return Err(cause.into());
    }
    Ok(threshold)
}

impl Pagination {
    /// Whether the request numbers its pages, and so needs an exact total.
    pub fn is_numbered(self) -> bool {
        self.page.is_some() || self.hits_per_page.is_some()
    }

    pub fn get_page_size(self) -> usize {
        if self.is_numbered() { self.hits_per_page } else { self.limit }.unwrap_or(DEFAULT_LIMIT)
    }

    /// Returns the ranks of the requested hits.
    pub fn get_hit_range(self, max_total_hits: usize) -> Range<usize> {
        let start = match self.page {
            Some(0) => return 0..0,
            Some(page) => (page - 1).saturating_mul(self.get_page_size()),
            None if self.is_numbered() => 0,
            None => self.offset.unwrap_or(0),
        };
        start.min(max_total_hits)..start.saturating_add(self.get_page_size()).min(max_total_hits)
    }
}
