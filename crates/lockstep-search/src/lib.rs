//! Read requests over an immutable index [`Version`](lockstep_index::Version).
//!
//! A request is parsed without an index, so the caller can wait for its [`Freshness`] and apply
//! [`Restrictions`] before it picks a version. Each execution function is synchronous and appends one
//! JSON object to a buffer. After an error, the buffer's new content is unspecified.

mod distinct;
mod documents;
mod elements;
mod executor;
mod facet_paths;
mod facet_ranges;
mod facet_search;
mod facet_values;
mod facets;
mod federation;
mod group_sets;
mod hit_groups;
mod hits;
mod index_matches;
mod json;
mod local_executor;
mod multi_search;
mod paging;
mod partial;
mod plan;
mod price_lists;
mod query;
mod query_set;
mod ranking;
mod read_request;
mod request;
mod response_size;
mod result_cache;
mod rules;
mod sample;
mod search;
mod text;
mod validation;
mod value_matcher;

pub use documents::{fetch_documents, get_document};
pub use executor::SearchSummary;
pub use facet_search::execute_facet_search;
pub use multi_search::execute_multi_search;
pub use partial::{
    MergeStep, PartialSearch, ShardCall, execute_partial_search, merge_partial_searches,
};
pub use read_request::ReadRequest;
pub use request::{
    DocumentId, ExcludedAttributes, FacetSearchRequest, FetchRequest, FilterJson, Freshness,
    GetDocumentRequest, IndexQuery, MAX_QUERY_COUNT, MultiSearchRequest, PriceAccess, PriceLists,
    Restrictions, SearchRequest,
};
pub use response_size::{MAX_RESPONSE_BYTES, limit_rendering_memory};
pub use result_cache::ResultCache;
pub use sample::run_sampled_queries;
pub use search::execute_search;
