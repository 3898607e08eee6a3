//! Requests, parsed and validated independently of any index.

mod documents;
mod facet_ranges;
mod facet_search;
mod multi_search;
mod price_lists;
mod restrictions;
mod rules;
mod search;
mod values;

pub use documents::{DocumentId, FetchRequest, GetDocumentRequest};
pub(crate) use facet_ranges::FacetRanges;
pub use facet_search::FacetSearchRequest;
use lockstep_parameters::{Fields, Parameters};
use lockstep_types::{ErrorCode, TaskUid};
pub(crate) use multi_search::Federation;
pub use multi_search::{IndexQuery, MAX_QUERY_COUNT, MultiSearchRequest};
pub use price_lists::{PriceAccess, PriceLists};
pub use restrictions::{ExcludedAttributes, Restrictions};
pub(crate) use rules::{Pin, QueryRules, Scale};
pub use search::SearchRequest;
pub(crate) use search::{HitOptions, MatchingStrategy, Pagination};
use serde::{Deserialize, Serialize};
pub use values::FilterJson;
pub(crate) use values::SortCriterion;

/// The default of `limit` and `hitsPerPage`.
const DEFAULT_LIMIT: usize = 20;

/// The `minTaskUid` and `minTaskTimeoutMs` parameters, which the caller enforces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freshness {
    pub min_task_uid: Option<TaskUid>,
    pub min_task_timeout_ms: Option<u64>,
}

impl Parameters for Freshness {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields
            .add("minTaskUid", &mut self.min_task_uid, ErrorCode::BadRequest)
            .describe("Reflect all tasks up to this uid, or answer 503 `min_task_not_applied`.");
        fields
            .add("minTaskTimeoutMs", &mut self.min_task_timeout_ms, ErrorCode::BadRequest)
            .describe("How long to wait for `minTaskUid`.");
        fields.add_unsupported(&["useNetwork"]);
    }
}
