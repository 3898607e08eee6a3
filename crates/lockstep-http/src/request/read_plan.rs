//! A read of the index state between its parsing and its execution.

use std::time::Instant;

use lockstep_cluster::lease::Freshness;
use lockstep_index::Version;
use lockstep_index::filter::Filter;
use lockstep_search::{ReadRequest, SearchSummary};
use lockstep_types::EngineError;

use super::Request;
use crate::Api;
use crate::affinity::Affinity;
use crate::auth::Access;
use crate::response::{ApiResult, serialize_json};

/// Holds a typical page of 20 hits without reallocation.
const INITIAL_RESPONSE_BYTES: usize = 16 << 10;

pub(crate) struct ReadContext<'a> {
    pub api: &'a Api,
    pub request: &'a Request,
    pub access: &'a Access,
    pub version: &'a Version,
    pub freshness: Freshness,
}

pub(crate) type ReadFunction = Box<dyn FnOnce(&ReadContext) -> ApiResult<ReadStep> + Send>;

/// A parsed read.
pub(crate) struct ReadPlan {
    /// `minTaskUid` and `minTaskTimeoutMs` of the request body.
    pub min_task: lockstep_search::Freshness,
    /// Present for a single search.
    pub affinity: Option<Affinity>,
    pub execute: ReadFunction,
}

/// What remains of a read once it has its access rights and its version.
#[expect(clippy::large_enum_variant, reason = "every search would pay for a box")]
pub(crate) enum ReadStep {
    /// The response JSON. Every node has the metadata of every index.
    Finished(Vec<u8>),
    /// The documents may be on other shards.
    ReadDocuments(ReadRequest, FinishFunction),
}

/// The result of a [`ReadRequest`].
pub(crate) struct ReadOutput {
    pub json: Vec<u8>,
    pub summaries: Vec<SearchSummary>,
    pub start_time: Instant,
}

/// Returns the response JSON.
pub(crate) type FinishFunction =
    Box<dyn FnOnce(&ReadContext, &ReadRequest, ReadOutput) -> ApiResult<Vec<u8>> + Send>;

impl ReadStep {
    /// The response is the unchanged output of `request`.
    pub(crate) fn from_request(request: ReadRequest) -> ApiResult<Self> {
        Ok(Self::ReadDocuments(request, Box::new(|_, _, output| Ok(output.json))))
    }
}

impl ReadPlan {
    /// Plans a read whose response is a JSON value.
    pub(crate) fn from_renderer<T: serde::Serialize>(
        render: impl FnOnce(&ReadContext) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<Self> {
        Ok(Self {
            min_task: Default::default(),
            affinity: None,
            execute: Box::new(|context| Ok(ReadStep::Finished(serialize_json(&render(context)?)))),
        })
    }
}

/// Runs `read` on the current thread, within the budget for responses.
pub(crate) fn run_on_version<T>(
    api: &Api,
    version: &Version,
    read: impl FnOnce() -> T,
) -> Result<T, EngineError> {
    let run = || lockstep_search::limit_rendering_memory(&api.config.memory_budget, read);
    api.engine.run_checked_read(version, run)
}

/// Applies the access rights, and finishes the read if this node has all its documents.
pub(crate) fn start_read(context: &ReadContext, execute: ReadFunction) -> ApiResult<ReadStep> {
    context.access.check_price_index(context.version, &context.request.index_uid)?;
    let mut step = execute(context)?;
    if let ReadStep::ReadDocuments(request, _) = &mut step {
        request.apply_search_rules(context.version)?;
        request.resolve_list_ids(context.version, || {
            context.api.node.read_state(|it| it.cluster_version()) >= Filter::EXACT_TASK_VERSION
        });
    }
    match step {
        ReadStep::ReadDocuments(request, finish) if request.is_local(context.version) => {
            let (start_time, mut json) =
                (Instant::now(), Vec::with_capacity(INITIAL_RESPONSE_BYTES));
            let (cache, work) = (&context.api.result_cache, &context.request.work);
            let summaries = cache.execute_read(&request, context.version, work, &mut json)?;
            finish(context, &request, ReadOutput { json, summaries, start_time })
                .map(ReadStep::Finished)
        }
        ReadStep::ReadDocuments(mut request, finish) => {
            if context.version.get_search_rules().is_some()
                && context.api.node.read_state(|state| state.cluster_version()) < 5
            {
                request.inline_rule_selections();
            }
            Ok(ReadStep::ReadDocuments(request, finish))
        }
        step => Ok(step),
    }
}
