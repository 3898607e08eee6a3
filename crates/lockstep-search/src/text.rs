//! The text of a search, which the queries of one request share.

use std::cell::OnceCell;
use std::rc::Rc;

use croaring::Bitmap;
use lockstep_index::IndexView;
use lockstep_index::columns::{MatchSet, TextMatches};
use lockstep_index::filter::SplitFilter;
use lockstep_types::{ApiError, WorkContext};

use crate::SearchRequest;
use crate::ranking::{Decider, PageRequest, Ranking, TextRequest, TextSearch};

pub(crate) struct SharedText<'a> {
    pub index: &'a IndexView,
    /// The first query with this text.
    request: &'a SearchRequest,
    search: TextSearch<'a>,
    /// Tells apart the texts of one request.
    id: usize,
    matches: OnceCell<Vec<Rc<dyn TextMatches + 'a>>>,
}

impl<'a> SharedText<'a> {
    pub fn new(
        index: &'a IndexView,
        request: &'a SearchRequest,
        id: usize,
        decider: &Decider,
        work: &WorkContext,
    ) -> Result<Self, ApiError> {
        let text = TextRequest {
            query: &request.query,
            matching_strategy: request.matching_strategy,
            attributes_to_search_on: request.attributes_to_search_on.as_deref(),
            locales: &request.locales,
            restrictions: &request.restrictions,
        };
        Ok(Self {
            index,
            request,
            search: TextSearch::new(index, &text, decider, work)?,
            id,
            matches: OnceCell::new(),
        })
    }

    /// The queries of one request have the same restrictions in one index.
    pub fn is_text_of(&self, index: &IndexView, request: &SearchRequest) -> bool {
        std::ptr::eq(self.index, index) && self.request.has_same_text(request)
    }

    pub fn has_terms(&self) -> bool {
        self.search.has_terms()
    }

    pub fn is_degraded(&self) -> bool {
        self.search.is_degraded()
    }

    /// Returns the documents of each segment that match the text. They may include deleted ones.
    pub fn open_matches(&self) -> &[Rc<dyn TextMatches + 'a>] {
        let numbers = 0..self.index.segments().len();
        self.matches
            .get_or_init(|| numbers.map(|it| self.search.open_matches(it, self.id)).collect())
    }

    /// Returns the first `hit_count` hits of `request` among `filters`, and the total up to
    /// `max_total_hits`, which is zero if the caller knows it.
    pub fn rank_documents(
        &self,
        request: &SearchRequest,
        filters: Option<&[SplitFilter<'_>]>,
        hit_count: usize,
        max_total_hits: usize,
    ) -> Result<Ranking<'a>, ApiError> {
        self.search.rank(&PageRequest {
            hit_count,
            max_total_hits,
            ..create_page(request, filters)
        })
    }

    /// Like [`Self::rank_documents`] without a total, where `matches` are all that pass `filters`.
    pub fn rank_matches(
        &self,
        request: &SearchRequest,
        filters: Option<&[SplitFilter<'_>]>,
        matches: &[MatchSet<'_>],
        hit_count: usize,
    ) -> Result<Ranking<'a>, ApiError> {
        self.search.rank(&PageRequest { hit_count, matches, ..create_page(request, filters) })
    }

    /// See [`TextSearch::order_documents`].
    pub fn order_documents(
        &self,
        request: &SearchRequest,
        documents: &[(usize, u32)],
    ) -> Ranking<'a> {
        self.search.order_documents(&create_page(request, None), documents)
    }

    /// Returns for each segment the matches among `filters` that reach the threshold of `request`.
    pub fn select_acceptable(
        &self,
        request: &SearchRequest,
        filters: Option<&[SplitFilter<'_>]>,
    ) -> Result<Vec<Bitmap>, ApiError> {
        self.search.select_acceptable(&create_page(request, filters))
    }
}

/// The page has no hits and no total.
fn create_page<'a>(
    request: &'a SearchRequest,
    filters: Option<&'a [SplitFilter<'a>]>,
) -> PageRequest<'a> {
    PageRequest {
        filters,
        matches: &[],
        element_filter: request.filter.as_ref().filter(|it| it.has_element_condition()),
        sort: &request.sort,
        score_threshold: request.score_threshold,
        hit_count: 0,
        max_total_hits: 0,
    }
}
