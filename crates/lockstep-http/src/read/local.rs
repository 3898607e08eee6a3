//! The execution of a read on this node, and the headers of its response.

use std::time::Duration;

use bytes::Bytes;
use hyper::StatusCode;
use hyper::header::HeaderName;
use lockstep_cluster::read::{LocalOutcome, ReadExecutor, ReadGate, VersionCheck};
use lockstep_types::{ApiError, ErrorCode};
use tokio::sync::SemaphorePermit;
use tokio::time::Instant;

use super::forwarded;
use super::shards::ShardedRead;
use crate::Api;
use crate::admission::{SearchPermit, wait_until_deadline};
use crate::auth::Access;
use crate::executor::yield_to_searches;
use crate::request::body::JSON_CONTENT_TYPE;
use crate::request::{
    ReadContext, ReadFunction, ReadParser, ReadStep, Request, run_on_version, start_read,
};
use crate::response::{
    ApiResult, Response, build_error_response, build_response, set_node_header, set_stale_header,
};

static LAST_APPLIED_HEADER: HeaderName = HeaderName::from_static("lockstep-last-applied-task-uid");
static STALENESS_HEADER: HeaderName = HeaderName::from_static("lockstep-staleness-ms");

pub(super) struct HttpRead<'a> {
    pub api: &'a Api,
    pub request: &'a mut Request,
    /// An error if this node has refused the credential, and a lease holder may still accept it.
    pub access: ApiResult<Access>,
    pub body: Bytes,
    pub parse: ReadParser,
    /// If it is `None`, the request is parsed again.
    pub execute: Option<ReadFunction>,
    /// How long a large read may wait for the parse budget and for admission together.
    pub wait_timeout: Duration,
    pub allows_stale: bool,
}

/// Returns the permits of the parse budget, if the read is large, and that of admission.
fn acquire_permits<'a: 'b, 'b>(
    api: &'a Api,
    request: &'b Request,
    access: &'a Access,
    body_bytes: usize,
    timeout: Duration,
    has_waited: bool,
) -> impl Future<Output = ApiResult<(Option<Vec<SemaphorePermit<'a>>>, SearchPermit<'b>)>> + Send {
    let admission = request.acquire_search_permit(api, has_waited);
    let (sender, deadline) = (access.credential.get_sender(), Instant::now() + timeout);
    let parse_permit =
        api.parse_budget.acquire_read_permit(sender, &request.head, body_bytes, deadline);
    async move {
        let parse_permit = parse_permit.await?;
        let permit = match parse_permit {
            Some(_) => wait_until_deadline(admission, deadline).await??,
            None => admission.await?,
        };
        Ok((parse_permit, permit))
    }
}

/// Whether `response` is the result of a read on a version, which may be the refusal for a shard.
pub(crate) fn is_result_of_version(response: &Response) -> bool {
    response.headers().contains_key(&LAST_APPLIED_HEADER)
}

fn refuse_admission(error: ApiError) -> LocalOutcome<Response> {
    match error.code {
        ErrorCode::TooManySearchRequests => LocalOutcome::Overloaded(error),
        _ => LocalOutcome::Answered(build_error_response(error)),
    }
}

impl ReadExecutor for HttpRead<'_> {
    type Response = Response;

    fn is_backlogged(&self) -> bool {
        self.api.search_admission.is_backlogged()
    }

    async fn execute_locally(&mut self, gate: &ReadGate<'_>) -> LocalOutcome<Response> {
        // The keys may have become current while the read waited.
        if self.access.is_err() {
            self.access = self.request.authorize(self.api);
        }
        let Self { api, request, body, parse, .. } = self;
        let access = match &self.access {
            Ok(access) => access,
            Err(error) => return LocalOutcome::Answered(build_error_response(error.clone())),
        };
        let permits =
            acquire_permits(api, request, access, body.len(), self.wait_timeout, gate.has_waited());
        let (parse_permit, permit) = match permits.await {
            Ok(permits) => permits,
            Err(error) => return refuse_admission(error),
        };
        let Some(mut version) = api.engine.get_version() else { return LocalOutcome::Unsuitable };
        if let Err(error) = api.authenticator.check_peer_keys(&request.credential) {
            return LocalOutcome::Answered(build_error_response(error));
        }
        let (mut freshness, step) = match gate.check_version(version.position) {
            VersionCheck::Unsuitable => return LocalOutcome::Unsuitable,
            VersionCheck::Refused(freshness, error) => (freshness, Err(error)),
            VersionCheck::Accepted(freshness) => {
                let context = ReadContext { api, request, access, version: &version, freshness };
                let run = || match self.execute.take() {
                    Some(execute) => start_read(&context, execute),
                    None => start_read(&context, parse(request, body)?.execute),
                };
                match run_on_version(api, &version, run) {
                    Ok(step) => (freshness, step),
                    Err(error) => return LocalOutcome::Failed(error),
                }
            }
        };
        drop(permit);
        let result = match step {
            Ok(ReadStep::Finished(json)) => Ok(json),
            Ok(step) => {
                let (parse, allows_stale) = (*parse, self.allows_stale);
                let (version, freshness) = (&mut version, &mut freshness);
                let read = ShardedRead {
                    api,
                    request,
                    access,
                    body,
                    parse,
                    allows_stale,
                    version,
                    freshness,
                };
                match Box::pin(read.finish_read(gate, step)).await {
                    Ok(result) => result,
                    Err(error) => return LocalOutcome::Failed(error),
                }
            }
            Err(error) => Err(error),
        };
        drop(parse_permit);
        let result = result.and_then(|json| api.search_admission.admit_response(json));
        yield_to_searches().await;

        let mut response = result
            .map_or_else(build_error_response, |json| build_response(JSON_CONTENT_TYPE, json));
        // Meilisearch answers 404 only for a missing index that the path names.
        if response.status() == StatusCode::NOT_FOUND
            && request.index_uid.is_empty()
            && request.resource_id.is_empty()
        {
            *response.status_mut() = StatusCode::BAD_REQUEST;
        }
        set_stale_header(&mut response, freshness.stale);
        let headers = response.headers_mut();
        headers.insert(&STALENESS_HEADER, freshness.staleness_ms.into());
        if let Some(position) = version.position {
            headers.insert(&LAST_APPLIED_HEADER, position.task_uid.into());
        }
        set_node_header(&mut response, &api.node.config().name);
        if freshness.stale {
            api.metrics.stale_reads.inc();
        }
        LocalOutcome::Answered(response)
    }

    fn encode_request(&self) -> Bytes {
        forwarded::encode_request(&self.request.head, self.body.clone())
    }

    fn decode_response(message: Bytes) -> Option<Response> {
        forwarded::decode_response(&message)
    }
}
