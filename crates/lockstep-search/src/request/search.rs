//! The parameters of one search.

use std::ops::Range;

use lockstep_index::filter::Filter;
use lockstep_types::ErrorCode::*;
use lockstep_types::{ApiError, ErrorCode};

use super::parameter::{Parameter, visit_body, visit_query_pairs};
use super::{DEFAULT_LIMIT, ExcludedAttributes, Freshness, Restrictions};
use crate::ranking::{MatchingStrategy, SortCriterion};

/// Longest `q`.
const MAX_QUERY_BYTES: usize = 16 << 10;
/// Longest highlight tag or crop marker. The response repeats it for every match.
const MAX_TAG_BYTES: usize = 1024;

const PARAMETER_NAMES: &str = "q offset limit page hitsPerPage attributesToRetrieve \
    attributesToCrop cropLength cropMarker attributesToHighlight highlightPreTag highlightPostTag \
    showMatchesPosition filter sort distinct facets matchingStrategy attributesToSearchOn \
    rankingScoreThreshold showRankingScore showRankingScoreDetails";

/// A search in one index.
#[derive(Clone, Debug, Default)]
pub struct SearchRequest {
    pub freshness: Freshness,
    pub(crate) query: String,
    pub(crate) pagination: Pagination,
    /// Includes `restrictions.filter`.
    pub(crate) filter: Option<Filter>,
    pub(crate) restrictions: Restrictions,
    pub(crate) sort: Vec<SortCriterion>,
    pub(crate) distinct: Option<String>,
    pub(crate) facets: Option<Vec<String>>,
    pub(crate) matching_strategy: MatchingStrategy,
    pub(crate) attributes_to_search_on: Option<Vec<String>>,
    pub(crate) score_threshold: Option<f64>,
    pub(crate) hit_options: HitOptions,
}

/// How each hit is rendered.
#[derive(Clone, Debug, Default)]
pub(crate) struct HitOptions {
    /// Hidden like the attributes that are not displayed.
    pub excluded: ExcludedAttributes,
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Pagination {
    pub offset: Option<usize>,
    pub limit: Option<usize>,
    pub page: Option<usize>,
    pub hits_per_page: Option<usize>,
}

impl SearchRequest {
    pub fn from_json(body: &[u8]) -> Result<Self, ApiError> {
        let mut request = Self::default();
        visit_body(body, |parameter| request.set_parameter(parameter))?;
        Ok(request)
    }

    /// Parses the decoded pairs of a query string.
    pub fn from_query_pairs(pairs: &[(String, String)]) -> Result<Self, ApiError> {
        let mut request = Self::default();
        visit_query_pairs(pairs, |parameter| request.set_parameter(parameter))?;
        Ok(request)
    }

    pub fn query(&self) -> &str {
        &self.query
    }

    /// Applies the tenant's filter, and refuses parameters that name an excluded attribute.
    pub fn apply_restrictions(&mut self, restrictions: Restrictions) -> Result<(), ApiError> {
        let excluded = &restrictions.excluded;
        excluded.check_sort(&self.sort, InvalidSearchSort)?;
        excluded.check_names(self.facets.as_deref().unwrap_or_default(), InvalidSearchFacets)?;
        excluded.check_names(
            self.attributes_to_search_on.as_deref().unwrap_or_default(),
            InvalidSearchAttributesToSearchOn,
        )?;
        self.distinct
            .iter()
            .try_for_each(|path| excluded.check_path(path, InvalidSearchDistinct))?;
        self.filter = restrictions.restrict_filter(self.filter.take(), InvalidSearchFilter)?;
        self.hit_options.excluded = excluded.clone();
        self.restrictions = restrictions;
        Ok(())
    }

    pub(super) fn set_parameter(&mut self, parameter: Parameter<'_>) -> Result<(), ApiError> {
        let read_list =
            |parameter: Parameter<'_>, code| parameter.read_optional(code, Parameter::read_strings);
        let options = &mut self.hit_options;
        match parameter.name {
            "q" if parameter.value.as_str().is_some_and(|query| query.len() > MAX_QUERY_BYTES) => {
                let cause = format!("expected at most {MAX_QUERY_BYTES} bytes");
                return Err(parameter.create_value_error(InvalidSearchQ, &cause));
            }
            "q" => {
                self.query = parameter
                    .read_optional(InvalidSearchQ, Parameter::read_string)?
                    .unwrap_or_default()
            }
            "offset" | "limit" | "page" | "hitsPerPage" => {
                self.pagination.set_parameter(parameter)?
            }
            "filter" => self.filter = parameter.read_filter(InvalidSearchFilter)?,
            "sort" => self.sort = parameter.read_sort(InvalidSearchSort)?,
            "distinct" => {
                self.distinct =
                    parameter.read_optional(InvalidSearchDistinct, Parameter::read_string)?
            }
            "facets" => self.facets = read_list(parameter, InvalidSearchFacets)?,
            "matchingStrategy" => self.matching_strategy = read_matching_strategy(parameter)?,
            "attributesToSearchOn" => {
                self.attributes_to_search_on =
                    read_list(parameter, InvalidSearchAttributesToSearchOn)?
            }
            "rankingScoreThreshold" => {
                self.score_threshold =
                    parameter.read_optional(InvalidSearchRankingScoreThreshold, read_threshold)?
            }
            "attributesToRetrieve" => {
                options.attributes_to_retrieve =
                    read_list(parameter, InvalidSearchAttributesToRetrieve)?
            }
            "attributesToHighlight" => {
                options.attributes_to_highlight =
                    read_list(parameter, InvalidSearchAttributesToHighlight)?
            }
            "attributesToCrop" => {
                options.attributes_to_crop = read_list(parameter, InvalidSearchAttributesToCrop)?
            }
            "cropLength" => {
                options.crop_length = Some(parameter.read_integer(InvalidSearchCropLength)?)
            }
            "cropMarker" => {
                options.crop_marker = Some(read_tag(parameter, InvalidSearchCropMarker)?)
            }
            "highlightPreTag" => {
                options.highlight_pre_tag = Some(read_tag(parameter, InvalidSearchHighlightPreTag)?)
            }
            "highlightPostTag" => {
                options.highlight_post_tag =
                    Some(read_tag(parameter, InvalidSearchHighlightPostTag)?)
            }
            "showMatchesPosition" => {
                options.show_matches_position =
                    parameter.read_boolean(InvalidSearchShowMatchesPosition)?
            }
            "showRankingScore" => {
                options.show_ranking_score =
                    parameter.read_boolean(InvalidSearchShowRankingScore)?
            }
            "showRankingScoreDetails" => {
                options.show_ranking_score_details =
                    parameter.read_boolean(InvalidSearchShowRankingScoreDetails)?
            }
            "hybrid"
            | "hybridEmbedder"
            | "hybridSemanticRatio"
            | "vector"
            | "retrieveVectors"
            | "media"
            | "personalize"
            | "personalizeUserContext"
            | "locales"
            | "showPerformanceDetails"
            | "inlineRule" => parameter.reject_if_enabled()?,
            _ => self.freshness.set_parameter(parameter, PARAMETER_NAMES)?,
        }
        Ok(())
    }
}

fn read_matching_strategy(parameter: Parameter<'_>) -> Result<MatchingStrategy, ApiError> {
    match parameter.value.as_str() {
        Some("last") => Ok(MatchingStrategy::Last),
        Some("all") => Ok(MatchingStrategy::All),
        Some("frequency") => Ok(MatchingStrategy::Frequency),
        _ => Err(parameter.create_value_error(
            InvalidSearchMatchingStrategy,
            "expected one of `last`, `all`, `frequency`",
        )),
    }
}

fn read_threshold(parameter: Parameter<'_>, code: ErrorCode) -> Result<f64, ApiError> {
    let cause = "the value of `rankingScoreThreshold` is invalid, expected a float between `0.0` \
                 and `1.0`.";
    parameter.read_float(code, 1.0, cause)
}

fn read_tag(parameter: Parameter<'_>, code: ErrorCode) -> Result<String, ApiError> {
    if parameter.value.as_str().is_some_and(|tag| tag.len() > MAX_TAG_BYTES) {
        return Err(
            parameter.create_value_error(code, &format!("expected at most {MAX_TAG_BYTES} bytes"))
        );
    }
    parameter.read_string(code)
}

impl Pagination {
    /// Reads `offset`, `limit`, `page` or `hitsPerPage`.
    pub(super) fn set_parameter(&mut self, parameter: Parameter<'_>) -> Result<(), ApiError> {
        match parameter.name {
            "offset" => self.offset = Some(parameter.read_integer(InvalidSearchOffset)?),
            "limit" => self.limit = Some(parameter.read_integer(InvalidSearchLimit)?),
            "page" => {
                self.page = parameter.read_optional(InvalidSearchPage, Parameter::read_integer)?
            }
            _ => {
                self.hits_per_page =
                    parameter.read_optional(InvalidSearchHitsPerPage, Parameter::read_integer)?
            }
        }
        Ok(())
    }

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
