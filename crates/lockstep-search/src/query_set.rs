//! The queries of one request, each with its index.

use std::borrow::Cow;
use std::sync::Arc;

use lockstep_index::{IndexView, Version};
use lockstep_types::ApiError;
use smallvec::SmallVec;

use crate::SearchRequest;
use crate::price_lists::IndexOpener;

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
}

/// Every search opens its indexes here: on a single node, on a coordinator and on a shard.
pub(crate) struct QuerySet<'a>(SmallVec<[OpenedQuery<'a>; 1]>);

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
        };
        Self(queries.into_iter().map(open_query).collect())
    }

    /// Fails if the index of the query could not be opened.
    pub fn get_query(&self, position: usize) -> Result<BoundQuery<'_>, ApiError> {
        let OpenedQuery { index_uid, request, index } = &self.0[position];
        let index = index.as_ref().map_err(ApiError::clone)?;
        Ok(BoundQuery { position, index_uid, index, request })
    }

    /// Omits the queries whose index could not be opened.
    pub fn iterate_queries(&self) -> impl Iterator<Item = BoundQuery<'_>> + Clone {
        (0..self.0.len()).filter_map(|position| self.get_query(position).ok())
    }
}
