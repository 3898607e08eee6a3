//! The queries of one request, each with its index.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::sync::Arc;

use lockstep_index::{IndexView, Version};
use lockstep_types::{ApiError, WorkContext};
use smallvec::SmallVec;

use crate::SearchRequest;
use crate::elements::{
    Finding, Interpretation, Probe, interpret_query, may_interpret, may_use_elements,
    resolve_request, run_probes,
};
use crate::price_lists::IndexOpener;
use crate::validation::add_context;

/// One query of a request.
#[derive(Clone, Copy)]
pub(crate) struct BoundQuery<'a> {
    /// In its [`QuerySet`].
    pub position: usize,
    pub index_uid: &'a str,
    pub index: &'a IndexView,
    pub request: &'a SearchRequest,
}

impl<'a> BoundQuery<'a> {
    /// `federated` is the distinct attribute of a federation, which takes precedence.
    pub fn get_distinct_path(self, federated: Option<&'a str>) -> Option<&'a str> {
        let Self { index, request, .. } = self;
        let default = request.restrictions.excluded.get_distinct_attribute(index.settings());
        federated.or(request.distinct.as_deref()).or(default)
    }

    pub fn get_max_total_hits(self) -> usize {
        self.index.settings().pagination.max_total_hits
    }
}

struct OpenedQuery<'a> {
    index_uid: &'a str,
    request: &'a SearchRequest,
    index: Result<Cow<'a, Arc<IndexView>>, ApiError>,
    /// Set only for the first query with this index and text.
    interpretation: OnceCell<Result<Option<Box<Interpretation>>, ApiError>>,
    /// It holds `None` if that changes nothing.
    resolved: OnceCell<Result<Option<Box<SearchRequest>>, ApiError>>,
}

/// Every search opens its indexes here: on a single node, on a coordinator and on a shard. The first
/// use of a query [resolves its elements](crate::elements).
pub(crate) struct QuerySet<'a> {
    queries: SmallVec<[OpenedQuery<'a>; 1]>,
    /// The budget of all interpretations.
    work: OnceCell<WorkContext>,
}

impl<'a> QuerySet<'a> {
    /// `queries` are pairs of an index uid and a request.
    pub fn open(
        version: &'a Version,
        queries: impl IntoIterator<Item = (&'a str, &'a SearchRequest)>,
    ) -> Self {
        let mut opener = IndexOpener::new(version);
        let open_query = |(index_uid, request)| OpenedQuery {
            index_uid,
            request,
            index: opener.open_index(index_uid, request),
            interpretation: OnceCell::new(),
            resolved: OnceCell::new(),
        };
        Self { queries: queries.into_iter().map(open_query).collect(), work: OnceCell::new() }
    }

    /// Like [`Self::open`], for queries that a coordinator has resolved.
    pub fn open_resolved(
        version: &'a Version,
        queries: impl IntoIterator<Item = (&'a str, &'a SearchRequest)>,
    ) -> Self {
        let mut set = Self::open(version, queries);
        set.queries.iter_mut().for_each(|query| query.resolved = Ok(None).into());
        set
    }

    /// Fails if the index of the query could not be opened, or its elements could not be resolved.
    pub fn get_query(&self, position: usize) -> Result<BoundQuery<'_>, ApiError> {
        let query = self.get_unresolved(position)?;
        let hides_documents = query.request.rules.as_ref().is_some_and(|it| it.visible.is_some());
        if !may_use_elements(query.index.settings(), query.request) && !hides_documents {
            return Ok(query);
        }
        let resolve = || {
            let interpretation = self.find_interpretation(query, &mut |query, probes| {
                let work = self.work.get_or_init(WorkContext::default);
                run_probes(query.index, &query.request.restrictions, &probes, work)
            })?;
            let mut resolved =
                resolve_request(query.index.settings(), query.request, interpretation)?;
            if hides_documents {
                resolved.get_or_insert_with(|| query.request.clone()).exclude_hidden_documents();
            }
            Ok(resolved.map(Box::new))
        };
        match self.queries[position].resolved.get_or_init(resolve) {
            Ok(resolved) => {
                Ok(BoundQuery { request: resolved.as_deref().unwrap_or(query.request), ..query })
            }
            Err(error) => Err(add_context(error.clone(), &format!("Index `{}`", query.index_uid))),
        }
    }

    /// Omits the queries for which [`Self::get_query`] fails.
    pub fn iterate_queries(&self) -> impl Iterator<Item = BoundQuery<'_>> + Clone {
        (0..self.queries.len()).filter_map(|position| self.get_query(position).ok())
    }

    /// Iterates over the uid and the view of each index that was opened, and resolves no query.
    pub fn iterate_indexes(&self) -> impl Iterator<Item = (&str, &IndexView)> {
        let queries = (0..self.queries.len()).filter_map(|it| self.get_unresolved(it).ok());
        queries.map(|query| (query.index_uid, query.index))
    }

    /// Interprets all texts with `run_probes` instead of the local documents. It precedes every use of
    /// a query.
    pub fn interpret_all(
        &self,
        mut run_probes: impl FnMut(BoundQuery<'_>, Vec<Probe>) -> Result<Vec<Finding>, ApiError>,
    ) {
        for query in (0..self.queries.len()).filter_map(|it| self.get_unresolved(it).ok()) {
            // `get_query` returns the error.
            let _ = self.find_interpretation(query, &mut run_probes);
        }
    }

    fn get_unresolved(&self, position: usize) -> Result<BoundQuery<'_>, ApiError> {
        let OpenedQuery { index_uid, request, index, .. } = &self.queries[position];
        let index = index.as_ref().map_err(ApiError::clone)?;
        Ok(BoundQuery { position, index_uid, index, request })
    }

    /// The queries of one request have the same restrictions in one index.
    fn find_interpretation(
        &self,
        query: BoundQuery<'_>,
        run_probes: &mut impl FnMut(BoundQuery<'_>, Vec<Probe>) -> Result<Vec<Finding>, ApiError>,
    ) -> Result<Option<&Interpretation>, ApiError> {
        if !may_interpret(query.index.settings(), query.request) {
            return Ok(None);
        }
        let has_same_text = |other: &&OpenedQuery| {
            other.index_uid == query.index_uid && other.request.query == query.request.query
        };
        let first = self.queries.iter().find(has_same_text).expect("the query has its own text");
        let interpretation = first.interpretation.get_or_init(|| {
            let run_probes = &mut |probes| run_probes(query, probes);
            Ok(interpret_query(query.index, query.request, run_probes)?.map(Box::new))
        });
        interpretation.as_ref().map(Option::as_deref).map_err(ApiError::clone)
    }
}
