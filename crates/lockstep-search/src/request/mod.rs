//! Requests, parsed and validated independently of any index.

mod documents;
mod facet_search;
mod json;
mod multi_search;
mod parameter;
mod restrictions;
mod search;

pub use documents::{FetchRequest, GetDocumentRequest};
pub use facet_search::FacetSearchRequest;
use lockstep_types::{ApiError, ErrorCode, TaskUid};
pub(crate) use multi_search::Federation;
pub use multi_search::{IndexQuery, MAX_QUERY_COUNT, MultiSearchRequest};
use parameter::Parameter;
pub use restrictions::{ExcludedAttributes, Restrictions};
pub use search::SearchRequest;
pub(crate) use search::{HitOptions, Pagination};

/// The default of `limit` and `hitsPerPage`.
const DEFAULT_LIMIT: usize = 20;

/// The `minTaskUid` and `minTaskTimeoutMs` parameters, which the caller enforces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Freshness {
    pub min_task_uid: Option<TaskUid>,
    pub min_task_timeout_ms: Option<u64>,
}

impl Freshness {
    /// Reads a parameter that every read request accepts, and rejects any other.
    fn set_parameter(
        &mut self,
        parameter: Parameter<'_>,
        expected_names: &str,
    ) -> Result<(), ApiError> {
        let target = match parameter.name {
            "minTaskUid" => &mut self.min_task_uid,
            "minTaskTimeoutMs" => &mut self.min_task_timeout_ms,
            "useNetwork" => return parameter.reject_if_enabled(),
            _ => {
                let names = format!("{expected_names} minTaskUid minTaskTimeoutMs");
                return Err(parameter.create_unknown_error(&names));
            }
        };
        let value = parameter.read_optional(ErrorCode::BadRequest, Parameter::read_integer)?;
        *target = value.map(|value| value as u64);
        Ok(())
    }
}
