//! Reads of the index state: forwarding (P5), the minimum task uid (P3) and freshness (P4).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use hyper::header::{HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use lockstep_cluster::lease::Freshness;
use lockstep_index::Version;
use lockstep_types::{ErrorCode, TaskUid};
use serde::{Deserialize, Serialize};

use crate::Api;
use crate::auth::Access;
use crate::body::{BodyReader, JSON_CONTENT_TYPE};
use crate::config::{MAX_MIN_TASK_TIMEOUT_MS, MAX_REQUEST_BODY_BYTES};
use crate::dispatch::{Request, serve_and_record};
use crate::parameters::parse_integer;
use crate::response::{
    ApiResult, Response, api_error, build_error_response, build_response, serialize_json,
    set_stale_header,
};
use crate::routing::{ReadParser, match_route};

pub(crate) const MIN_TASK_PARAMETERS: [&str; 2] = ["minTaskUid", "minTaskTimeoutMs"];
const DEFAULT_MIN_TASK_TIMEOUT_MS: u64 = 1000;

static READ_HEADER: HeaderName = HeaderName::from_static("lockstep-read");
static MIN_TASK_UID_HEADER: HeaderName = HeaderName::from_static("lockstep-min-task-uid");
static MIN_TASK_TIMEOUT_HEADER: HeaderName =
    HeaderName::from_static("lockstep-min-task-timeout-ms");
static LAST_APPLIED_HEADER: HeaderName = HeaderName::from_static("lockstep-last-applied-task-uid");
static STALENESS_HEADER: HeaderName = HeaderName::from_static("lockstep-staleness-ms");
static NODE_HEADER: HeaderName = HeaderName::from_static("lockstep-node");

pub(crate) struct ReadContext<'a> {
    pub api: &'a Api,
    pub request: &'a Request,
    pub access: &'a Access,
    pub version: &'a Version,
    pub freshness: Freshness,
}

type ReadExecutor = Box<dyn FnOnce(&ReadContext) -> ApiResult<Vec<u8>> + Send>;

/// A parsed read.
pub(crate) struct ReadPlan {
    /// `minTaskUid` and `minTaskTimeoutMs` of the request body.
    pub min_task: lockstep_search::Freshness,
    /// Returns the response JSON.
    pub execute: ReadExecutor,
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

struct MinTask {
    uid: TaskUid,
    timeout: Duration,
}

/// Combines the body, the query string and the headers. The largest value of each parameter wins.
fn resolve_min_task(request: &Request, plan: &ReadPlan) -> ApiResult<Option<MinTask>> {
    let resolve = |body_value: Option<u64>, name, header: &HeaderName| -> ApiResult<_> {
        let query_value = request.query.parse_with(name, ErrorCode::BadRequest, parse_integer)?;
        let header_value = (request.head.headers.get(header))
            .map(|value| parse_integer(&String::from_utf8_lossy(value.as_bytes())))
            .transpose()
            .map_err(|cause| {
                api_error!(ErrorCode::BadRequest, "Invalid header `{header}`: {cause}")
            })?;
        Ok(body_value.max(query_value).max(header_value))
    };
    let [uid_name, timeout_name] = MIN_TASK_PARAMETERS;
    let uid = resolve(plan.min_task.min_task_uid, uid_name, &MIN_TASK_UID_HEADER)?;
    let timeout_ms =
        resolve(plan.min_task.min_task_timeout_ms, timeout_name, &MIN_TASK_TIMEOUT_HEADER)?
            .unwrap_or(DEFAULT_MIN_TASK_TIMEOUT_MS);
    if timeout_ms > MAX_MIN_TASK_TIMEOUT_MS {
        return Err(api_error!(
            ErrorCode::BadRequest,
            "`{timeout_name}` is {timeout_ms}, above the limit of {MAX_MIN_TASK_TIMEOUT_MS}."
        ));
    }
    Ok(uid.map(|uid| MinTask { uid, timeout: Duration::from_millis(timeout_ms) }))
}

fn is_local_read(headers: &HeaderMap) -> ApiResult<bool> {
    match headers.get(&READ_HEADER) {
        None => Ok(false),
        Some(value) if value.as_bytes().eq_ignore_ascii_case(b"local") => Ok(true),
        Some(_) => Err(api_error!(
            ErrorCode::BadRequest,
            "Invalid header `{READ_HEADER}`: expected `local`"
        )),
    }
}

async fn parse_read(
    api: &Api,
    request: &mut Request,
    parse: ReadParser,
) -> ApiResult<(Bytes, Option<MinTask>, ReadExecutor)> {
    request.validate_head()?;
    let body = match request.route.content_types {
        [] => Bytes::new(),
        _ => request.body.read_json_text(MAX_REQUEST_BODY_BYTES).await?,
    };
    request.check_search_capacity(api)?;
    let plan = parse(request, &body)?;
    Ok((body, resolve_min_task(request, &plan)?, plan.execute))
}

pub(crate) async fn serve_read(api: &Api, request: &mut Request, parse: ReadParser) -> ApiResult {
    let should_forward =
        !is_local_read(&request.head.headers)? && !api.node.replica().leases.is_fresh();
    let access = match request.authorize(api) {
        // A node without a lease may lack a new key, so the lease holder decides.
        access
            if should_forward && api.authenticator.uses_replicated_key(&request.head.headers) =>
        {
            access
        }
        access => Ok(access?),
    };
    let (body, mut min_task, execute) = match parse_read(api, request, parse).await {
        Ok(parsed) => parsed,
        Err(error) => return access.and(Err(error)),
    };
    if should_forward {
        let start_time = std::time::Instant::now();
        let total_timeout = min_task.as_ref().map_or(Duration::ZERO, |min_task| min_task.timeout);
        let get_remaining_timeout = || total_timeout.saturating_sub(start_time.elapsed());
        if let Some(MinTask { uid, timeout }) = min_task {
            api.node.replica().reads.wait_for_task_or_lease_holder(uid, timeout).boxed().await;
        }
        let timeout = get_remaining_timeout();
        if let Some(response) = forward_read(api, &request.head, body, timeout).boxed().await {
            return Ok(response);
        }
        if let Some(min_task) = &mut min_task {
            min_task.timeout = get_remaining_timeout();
        }
    }
    read_locally(api, request, &access?, min_task, execute).await
}

fn get_last_task_uid(version: &Version) -> Option<TaskUid> {
    version.position.map(|position| position.task_uid)
}

async fn read_locally(
    api: &Api,
    request: &mut Request,
    access: &Access,
    min_task: Option<MinTask>,
    execute: ReadExecutor,
) -> ApiResult {
    let replica = api.node.replica();
    let applied_uid = || api.engine.get_version().and_then(|version| get_last_task_uid(&version));
    let has_waited = min_task.as_ref().is_some_and(|min_task| applied_uid() < Some(min_task.uid));
    let wait_result = match &min_task {
        Some(min_task) => replica.reads.wait_for_task(min_task.uid, min_task.timeout).await,
        None => Ok(()),
    };
    let permit = request.acquire_search_permit(api, has_waited).await?;
    let Some((freshness, version)) = api.engine.get_version().and_then(|version| {
        Some((replica.leases.get_freshness(version.position.as_ref())?, version))
    }) else {
        wait_result?;
        return Err(build_unavailable_error());
    };
    let last_task_uid = get_last_task_uid(&version);
    let result = wait_result.and_then(|()| match min_task {
        // A restore can publish an older version after the wait.
        Some(MinTask { uid, .. }) if last_task_uid < Some(uid) => {
            Err(api_error!(ErrorCode::MinTaskNotApplied, "This node has not applied task {uid}."))
        }
        _ => lockstep_search::limit_rendering_memory(|| {
            execute(&ReadContext { api, request, access, version: &version, freshness })
        }),
    });
    drop(permit);

    let mut response = result
        .and_then(|json| api.search_admission.admit_response(json))
        .map_or_else(build_error_response, |json| build_response(JSON_CONTENT_TYPE, json));
    // Meilisearch answers 404 only for a missing index that the path names.
    if response.status() == StatusCode::NOT_FOUND && request.index_uid.is_empty() {
        *response.status_mut() = StatusCode::BAD_REQUEST;
    }
    set_stale_header(&mut response, freshness.stale);
    let headers = response.headers_mut();
    headers.insert(&STALENESS_HEADER, freshness.staleness_ms.into());
    if let Some(task_uid) = last_task_uid {
        headers.insert(&LAST_APPLIED_HEADER, task_uid.into());
    }
    if let Ok(name) = HeaderValue::from_str(&api.node.config().name) {
        headers.insert(&NODE_HEADER, name);
    }
    if freshness.stale {
        api.metrics.stale_reads.inc();
    }
    Ok(response)
}

pub(crate) fn build_unavailable_error() -> lockstep_types::ApiError {
    api_error!(
        ErrorCode::ReplicaUnavailable,
        "This node has no complete index state yet. `GET /cluster` shows its progress."
    )
}

type EncodedHeaders = Vec<(String, Bytes)>;

#[derive(Serialize, Deserialize)]
struct ForwardedRequest {
    method: String,
    uri: String,
    headers: EncodedHeaders,
    body: Bytes,
}

#[derive(Serialize, Deserialize)]
struct ForwardedResponse {
    status: u16,
    headers: EncodedHeaders,
    body: Bytes,
}

fn encode_headers(headers: &HeaderMap) -> EncodedHeaders {
    headers
        .iter()
        .map(|(name, value)| (name.to_string(), Bytes::copy_from_slice(value.as_bytes())))
        .collect()
}

fn decode_headers(headers: EncodedHeaders) -> Option<HeaderMap> {
    headers
        .into_iter()
        .map(|(name, value)| {
            Some((name.parse().ok()?, HeaderValue::from_maybe_shared(value).ok()?))
        })
        .collect()
}

/// Returns `None` if no lease holder answers.
fn forward_read(
    api: &Api,
    head: &Parts,
    body: Bytes,
    min_task_timeout: Duration,
) -> impl Future<Output = Option<Response>> + use<> {
    let request = ForwardedRequest {
        method: head.method.to_string(),
        uri: head.uri.to_string(),
        headers: encode_headers(&head.headers),
        body,
    };
    let reply = api.call_node(move |node| async move {
        node.replica()
            .reads
            .forward_read(postcard::to_stdvec(&request).ok()?.into(), min_task_timeout)
            .await
    });
    async {
        let forwarded: ForwardedResponse = postcard::from_bytes(&reply.await?).ok()?;
        let mut response =
            hyper::Response::builder().status(forwarded.status).body(forwarded.body).ok()?;
        *response.headers_mut() = decode_headers(forwarded.headers)?;
        Some(response)
    }
}

/// Authorizes and answers a forwarded request like a client's, without forwarding it again.
async fn serve_forwarded_read(api: &Api, message: &[u8]) -> Option<Bytes> {
    let forwarded: ForwardedRequest = postcard::from_bytes(message).ok()?;
    let builder = hyper::Request::builder().method(forwarded.method.as_str()).uri(forwarded.uri);
    let (mut head, ()) = builder.body(()).ok()?.into_parts();
    head.headers = decode_headers(forwarded.headers)?;
    head.headers.insert(&READ_HEADER, HeaderValue::from_static("local"));
    let matched = match_route(&head.method, head.uri.path()).ok()?;
    let mut request = Request::new(matched, head, BodyReader::from_bytes(forwarded.body));
    let (head, body) = serve_and_record(api, &mut request).await.into_parts();
    let response = ForwardedResponse {
        status: head.status.as_u16(),
        headers: encode_headers(&head.headers),
        body,
    };
    Some(postcard::to_stdvec(&response).ok()?.into())
}

pub(crate) fn register_forwarded_read_handler(api: &Arc<Api>) {
    let (weak_api, executor) = (Arc::downgrade(api), api.executor.clone());
    api.node.replica().reads.set_read_handler(Arc::new(move |message| {
        let api = weak_api.upgrade();
        let task = executor.spawn_task(async move { serve_forwarded_read(&*api?, &message).await });
        // An empty reply does not decode, so the sender answers from its own state.
        task.map(|reply| reply.flatten().unwrap_or_default()).boxed()
    }));
}
