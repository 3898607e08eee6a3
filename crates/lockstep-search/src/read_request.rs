//! Any read of documents, for a caller that routes it.

use std::borrow::Cow;
use std::collections::BTreeSet;

use itertools::Either;
use lockstep_index::Version;
use lockstep_index::filter::Filter;
use lockstep_types::{ApiError, ShardId, WorkContext};
use serde::{Deserialize, Serialize};

use crate::documents::{fetch_documents, get_document};
use crate::executor::SearchSummary;
use crate::facet_search::execute_facet_search;
use crate::multi_search::execute_multi_search;
use crate::request::{
    FacetSearchRequest, FetchRequest, GetDocumentRequest, MultiSearchRequest, SearchRequest,
};
use crate::search::execute_search;

/// A parsed read, to which the restrictions of its key and tenant have been applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReadRequest {
    Search { index_uid: String, request: SearchRequest },
    MultiSearch(MultiSearchRequest),
    FacetSearch { index_uid: String, request: FacetSearchRequest },
    Fetch { index_uid: String, request: FetchRequest },
    Document { index_uid: String, document_id: String, request: GetDocumentRequest },
}

impl ReadRequest {
    /// Whether `version` has all documents that the request reads.
    pub fn is_local(&self, version: &Version) -> bool {
        (version.get_shard())
            .is_none_or(|own| self.list_shards(version).iter().all(|it| *it == own))
    }

    /// Makes the filters on a price index of `version` compare list ids exactly. Call it on the node
    /// that has parsed the request. `is_supported` returns whether tasks do the same, and whether
    /// every shard can decode the result.
    pub fn resolve_list_ids(&mut self, version: &Version, is_supported: impl Fn() -> bool) {
        let resolve_filter = |index_uid: &str, filter: &mut Option<Filter>| {
            if let Some(filter) = filter
                && let Some(index) = version.indexes.get(index_uid)
                && let Cow::Owned(resolved) = filter.resolve_list_ids(index.settings())
                && is_supported()
            {
                *filter = resolved;
            }
        };
        match self {
            Self::Search { index_uid, request } => resolve_filter(index_uid, &mut request.filter),
            Self::MultiSearch(request) => (request.queries.iter_mut())
                .for_each(|query| resolve_filter(&query.index_uid, &mut query.request.filter)),
            Self::FacetSearch { index_uid, request } => {
                resolve_filter(index_uid, &mut request.search.filter)
            }
            Self::Fetch { index_uid, request } => resolve_filter(index_uid, &mut request.filter),
            Self::Document { .. } => {}
        }
    }

    /// Returns the shards that have the documents. A missing index has none.
    pub fn list_shards(&self, version: &Version) -> BTreeSet<ShardId> {
        let index_uids = match self {
            Self::Document { index_uid, document_id, .. } => {
                let index = version.indexes.get(index_uid);
                return BTreeSet::from_iter(
                    index.and_then(|it| it.find_document_shard(document_id)),
                );
            }
            Self::MultiSearch(request) => {
                Either::Left(request.queries.iter().map(|it| &it.index_uid))
            }
            Self::Search { index_uid, .. }
            | Self::FacetSearch { index_uid, .. }
            | Self::Fetch { index_uid, .. } => Either::Right([index_uid].into_iter()),
        };
        index_uids
            .filter_map(|uid| version.indexes.get(uid))
            .flat_map(|it| it.list_read_shards())
            .collect()
    }

    /// Appends the response of a request that [`is_local`](Self::is_local) to `output`. Returns one
    /// summary for each query of a search or multi-search.
    pub fn execute(
        &self,
        version: &Version,
        work: &WorkContext,
        output: &mut Vec<u8>,
    ) -> Result<Vec<SearchSummary>, ApiError> {
        match self {
            Self::Search { index_uid, request } => {
                return Ok(vec![execute_search(version, index_uid, request, work, output)?]);
            }
            Self::MultiSearch(request) => {
                return execute_multi_search(version, request, work, output);
            }
            Self::FacetSearch { index_uid, request } => {
                execute_facet_search(version, index_uid, request, work, output)?
            }
            Self::Fetch { index_uid, request } => {
                fetch_documents(version, index_uid, request, work, output)?
            }
            Self::Document { index_uid, document_id, request } => {
                get_document(version, index_uid, document_id, request, output)?
            }
        }
        Ok(Vec::new())
    }
}
