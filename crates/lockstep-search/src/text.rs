//! The text of a search, which the queries of one request share.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_index::IndexView;
use lockstep_index::columns::{AnchorKey, CacheKey};
use lockstep_index::filter::SplitFilter;
use lockstep_index::text::TermDocuments;
use lockstep_types::ApiError;

use crate::SearchRequest;
use crate::ranking::{Ranking, RankingRequest, rank_documents};

pub(crate) struct SharedText<'a> {
    pub index: &'a IndexView,
    /// The first query with this text.
    request: &'a SearchRequest,
    matches: OnceCell<(Vec<Arc<TermDocuments>>, bool)>,
}

impl<'a> SharedText<'a> {
    pub fn new(index: &'a IndexView, request: &'a SearchRequest) -> Self {
        Self { index, request, matches: OnceCell::new() }
    }

    /// The queries of one request have the same restrictions in one index.
    pub fn is_text_of(&self, index: &IndexView, request: &SearchRequest) -> bool {
        std::ptr::eq(self.index, index)
            && self.request.query == request.query
            && self.request.matching_strategy == request.matching_strategy
            && self.request.attributes_to_search_on == request.attributes_to_search_on
    }

    pub fn has_terms(&self) -> bool {
        !self.request.query.trim().is_empty()
    }

    pub fn is_degraded(&self) -> bool {
        self.matches.get().is_some_and(|&(_, is_degraded)| is_degraded)
    }

    fn create_request<'r>(&'r self, request: &'r SearchRequest) -> RankingRequest<'r> {
        RankingRequest {
            query: &request.query,
            matching_strategy: request.matching_strategy,
            attributes_to_search_on: request.attributes_to_search_on.as_deref(),
            filters: None,
            sort: &request.sort,
            element_filter: request.filter.as_ref().filter(|it| it.has_element_condition()),
            distinct: None,
            score_threshold: None,
            offset: 0,
            limit: 0,
            max_total_hits: self.index.settings().pagination.max_total_hits,
            exhaustive_total: false,
            needs_candidates: false,
        }
    }

    /// Returns the documents of each segment that match the text.
    pub fn find_matches(&self) -> Result<&[Arc<TermDocuments>], ApiError> {
        static NEXT_SET_ID: AtomicU64 = AtomicU64::new(0);
        if self.matches.get().is_none() {
            let request =
                RankingRequest { needs_candidates: true, ..self.create_request(self.request) };
            let ranking = rank_documents(self.index, &request)?;
            let key = AnchorKey::Hash(CacheKey::new(NEXT_SET_ID.fetch_add(1, Relaxed)));
            let sets = ranking.candidates.into_iter().flatten();
            let sets =
                sets.map(|set| Arc::new(TermDocuments { key, documents: set.into_documents() }));
            self.matches.get_or_init(|| (sets.collect(), ranking.degraded));
        }
        Ok(self.matches.get().map_or(&[], |(sets, _)| sets))
    }

    /// Returns the first `count` hits of `request` among `filters`, and the capped total.
    pub fn rank_documents(
        &self,
        request: &SearchRequest,
        filters: Option<&[SplitFilter<'_>]>,
        count: usize,
    ) -> Result<Ranking<'a>, ApiError> {
        let score_threshold = request.score_threshold;
        let request = RankingRequest {
            filters,
            limit: count,
            score_threshold,
            ..self.create_request(request)
        };
        rank_documents(self.index, &request)
    }
}
