//! Reads of the index state. The cluster's `ReadCoordinator` decides which node answers; this module
//! parses a read, executes it here, and carries it to another node.

pub(crate) mod forwarded;
mod local;
mod options;
pub(crate) mod shards;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub(crate) use local::is_result_of_version;
pub(crate) use lockstep_cluster::read::build_unavailable_error;
use lockstep_cluster::read::{ForwardTerms, ReadMode};
use lockstep_cluster::scrub::SampledVersion;
pub(crate) use options::{MIN_TASK_PARAMETERS, parse_read_mode};
use tokio::time::Instant;

use crate::Api;
use crate::admission::MAX_WAIT_DURATION;
use crate::auth::Action;
use crate::config::MAX_REQUEST_BODY_BYTES;
use crate::request::{ReadParser, ReadPlan, Request};
use crate::response::ApiResult;

/// The plan of a larger request is dropped while the read waits, and parsed again to execute it. A
/// parsed filter can have 170 times the size of its text.
const MAX_RETAINED_REQUEST_BYTES: usize = 1024;

/// Also returns how much longer the read may wait for permits.
async fn parse_read(
    api: &Api,
    request: &mut Request,
    parse: ReadParser,
) -> ApiResult<(Bytes, ReadPlan, Duration)> {
    request.validate_head()?;
    let body = match request.route.content_types {
        [] => Bytes::new(),
        _ => request.body.read_json_text(MAX_REQUEST_BODY_BYTES).await?,
    };
    request.check_search_capacity(api)?;
    let (sender, deadline) = (request.credential.get_sender(), Instant::now() + MAX_WAIT_DURATION);
    let _permit =
        api.parse_budget.acquire_read_permit(sender, &request.head, body.len(), deadline).await?;
    let wait_timeout = deadline.saturating_duration_since(Instant::now());
    let plan = parse(request, &body)?;
    request.affinity = plan.affinity;
    Ok((body, plan, wait_timeout))
}

pub(crate) async fn serve_read(api: &Api, request: &mut Request, parse: ReadParser) -> ApiResult {
    let replica = api.node.replica();
    let terms = request.head.extensions.get::<ForwardTerms>().copied();
    let mode = options::parse_read_mode(&request.head.headers)?;
    let access = match request.authorize(api) {
        // A node without a lease may lack a new key, so the lease holder decides.
        Err(error)
            if terms.is_none()
                && mode != ReadMode::Local
                && !replica.leases.is_fresh()
                && api.authenticator.uses_replicated_key(&request.head.headers) =>
        {
            Err(error)
        }
        access => Ok(access?),
    };
    let parsed = parse_read(api, request, parse).await.and_then(|(body, plan, wait_timeout)| {
        Ok((body, options::resolve_options(request, &plan, mode)?, plan.execute, wait_timeout))
    });
    // The node that forwards a search has counted it. A refusal after the body keeps the connection open.
    if let (Ok(access), None, Some(Action::Search)) = (&access, terms, request.route.action) {
        access.check_search_rate()?;
    }
    let (body, options, execute, wait_timeout) = match parsed {
        Ok(parsed) => parsed,
        Err(error) => return access.and(Err(error)),
    };
    let request_bytes = body.len() + request.head.uri.query().map_or(0, str::len);
    let is_large = request_bytes > MAX_RETAINED_REQUEST_BYTES;
    // `--max-connections` bounds these bytes, so indexing never makes a search fail.
    let _reservation =
        is_large.then(|| api.config.memory_budget.force_reserve(request_bytes as u64));
    let execute = Some(execute).filter(|_| !is_large);
    let allows_stale = mode != ReadMode::Fresh;
    // A lease holder's answer is stale if a shard is behind.
    if api.node.config().replica.refuses_stale_reads {
        options::require_fresh_answer(&mut request.head.headers);
    }
    let mut read =
        local::HttpRead { api, request, access, body, parse, execute, wait_timeout, allows_stale };
    match terms {
        None => replica.reads.serve_read(&mut read, options).await,
        Some(terms) => {
            let result = replica.reads.serve_forwarded_read(&mut read, terms).await;
            Ok(result.unwrap_or_else(forwarded::build_decline))
        }
    }
}

/// Lets the cluster run sampled queries on this node.
pub(crate) fn register_sampler(api: &Api) {
    let engine = api.engine.clone();
    api.node.replica().scrubber.set_sampler(Arc::new(move || {
        let (version, engine) = (engine.get_version()?, engine.clone());
        Some(SampledVersion {
            position: version.position?,
            run_queries: Box::new(move |seed| {
                let run = || lockstep_search::run_sampled_queries(&version, seed);
                // No hashes are consistent with those of any replica.
                engine.run_checked_read(&version, run).unwrap_or_default()
            }),
        })
    }));
}
