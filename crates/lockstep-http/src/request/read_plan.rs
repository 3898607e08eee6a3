//! A read of the index state between its parsing and its execution.

use lockstep_cluster::lease::Freshness;
use lockstep_index::Version;

use super::Request;
use crate::Api;
use crate::auth::Access;
use crate::response::{ApiResult, serialize_json};

pub(crate) struct ReadContext<'a> {
    pub api: &'a Api,
    pub request: &'a Request,
    pub access: &'a Access,
    pub version: &'a Version,
    pub freshness: Freshness,
}

pub(crate) type ReadFunction = Box<dyn FnOnce(&ReadContext) -> ApiResult<Vec<u8>> + Send>;

/// A parsed read.
pub(crate) struct ReadPlan {
    /// `minTaskUid` and `minTaskTimeoutMs` of the request body.
    pub min_task: lockstep_search::Freshness,
    /// Returns the response JSON.
    pub execute: ReadFunction,
}

impl ReadPlan {
    /// Plans a read whose response is a JSON value.
    pub(crate) fn from_renderer<T: serde::Serialize>(
        render: impl FnOnce(&ReadContext) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<Self> {
        Ok(Self {
            min_task: Default::default(),
            execute: Box::new(|context| Ok(serialize_json(&render(context)?))),
        })
    }
}
