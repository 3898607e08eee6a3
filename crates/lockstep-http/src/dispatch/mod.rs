//! The steps that every request passes: CORS, routing, authorization, validation and logging.

mod forwarded;
mod router;
mod write_checks;

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use hyper::body::{Body, Incoming};
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use lockstep_types::{ApiError, ErrorCode};

pub(crate) use self::forwarded::register_forwarded_read_handler;
use self::router::match_route;
use crate::Api;
use crate::admission::writes::admit_write;
use crate::auth::{Action, redact_error, redact_tasks};
use crate::compression::{Encoding, compress_response};
use crate::connections::ConnectionState;
use crate::read::serve_read;
use crate::request::body::{BodyReader, JSON_CONTENT_TYPE};
use crate::request::{Handler, Request, Route};
use crate::response::{
    ApiResult, Response, api_error, build_empty_response, build_error_response, build_response,
    serialize_json,
};

/// How long a node without a read lease waits for current API keys before it uses its own.
const KEY_BARRIER_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the first health checks wait for the comparison of master keys.
const COMPARISON_TIMEOUT: Duration = Duration::from_millis(200);
/// Sent by a load balancer that retries every 503, and would repeat the wait for `minTaskUid`.
const MIN_TASK_STATUS_HEADER: &str = "lockstep-min-task-status";

pub(crate) async fn handle_request(
    api: &Arc<Api>,
    connection: &Arc<ConnectionState>,
    request: hyper::Request<Incoming>,
) -> Response {
    let (mut head, body) = request.into_parts();
    let mut is_body_finished = body.is_end_stream();
    let encoding =
        Encoding::negotiate(&head.headers, || api.search_admission.count_waiting_searches() > 0);
    // HAProxy checks health with `OPTIONS` by default.
    if head.method == Method::OPTIONS
        && is_health_path(head.uri.path())
        && !head.headers.contains_key(header::ACCESS_CONTROL_REQUEST_METHOD)
    {
        head.method = Method::GET;
    }
    let mut response = if head.method == Method::OPTIONS {
        build_preflight_response(&head)
    } else {
        match match_route(&head.method, head.uri.path()) {
            Ok(matched) => {
                let socket = matched.route.registers_task.then(|| *connection.client_socket.lock());
                let body = BodyReader::from_connection(api.clone(), &head.headers, body, socket);
                let mut request = Request::new(matched, head, body);
                request.connection = Some(connection.clone());
                let response = serve_and_record(api, &mut request).await;
                is_body_finished = request.body.is_finished();
                let error = response.extensions().get::<ApiError>();
                if error.is_some_and(|error| error.code == ErrorCode::TooManySearchRequests) {
                    api.search_admission.pace_refusal().await;
                }
                let response = compress_response(api, encoding, response).await;
                response.map(|body| request.hold_connection_until_sent(body))
            }
            Err(status) => build_empty_response(status),
        }
    };
    let headers = response.headers_mut();
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
    if !is_body_finished || api.is_shutting_down() {
        headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

fn is_health_path(path: &str) -> bool {
    path.starts_with("/health")
}

fn build_preflight_response(head: &Parts) -> Response {
    let mut response = build_empty_response(StatusCode::NO_CONTENT);
    let headers = response.headers_mut();
    let methods = HeaderValue::from_static("GET, POST, PUT, PATCH, DELETE");
    headers.insert(header::ACCESS_CONTROL_ALLOW_METHODS, methods);
    headers.insert(header::ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("86400"));
    // A wildcard would not cover `Authorization`.
    if let Some(names) = head.headers.get(header::ACCESS_CONTROL_REQUEST_HEADERS) {
        headers.insert(header::ACCESS_CONTROL_ALLOW_HEADERS, names.clone());
    }
    response
}

/// Runs the handler, then records the request in the metrics and the log.
async fn serve_and_record(api: &Api, request: &mut Request) -> Response {
    let start_time = Instant::now();
    let mut response = AssertUnwindSafe(run_handler(api, request))
        .catch_unwind()
        .await
        .unwrap_or_else(|_| {
            Err(api_error!(
                ErrorCode::Internal,
                "The request handler panicked. See the node's log."
            ))
        })
        .unwrap_or_else(build_error_response);
    if request.has_exclusions {
        redact_response(request.route, &mut response);
    }
    let duration = start_time.elapsed();
    let error = response.extensions().get::<ApiError>();
    let status = response.status().as_u16();
    api.metrics.record_request(request.route, status, error, duration);
    // Without a valid key, anybody could fill the list.
    if let Some(error) = error.filter(|_| request.route.registers_task && request.is_authorized()) {
        api.refused_writes.record_refusal(&api.node.config().name, request, error);
    }
    // The route template is logged instead of the path, which can contain an API key.
    let (method, route) = (request.route.method.as_str(), request.route.path.as_str());
    let code = error.map(|error| error.code.as_str());
    if let (Some(error), 500) = (error, status) {
        tracing::error!(method, route, code, %error, "request failed");
    } else {
        let duration_micros = duration.as_micros() as u64;
        tracing::debug!(method, route, status, code, duration_micros, "request served");
    }
    if error.is_some_and(|error| error.code == ErrorCode::MinTaskNotApplied)
        && request.head.headers.get(MIN_TASK_STATUS_HEADER).is_some_and(|value| value == "412")
    {
        *response.status_mut() = StatusCode::PRECONDITION_FAILED;
    }
    response
}

fn redact_response(route: &Route, response: &mut Response) {
    if let Some(error) = response.extensions().get::<ApiError>() {
        if let Some(error) = redact_error(error) {
            *response.body_mut() = build_error_response(error).into_body();
        }
    } else if route.action == Some(Action::TasksGet) {
        let mut json = serde_json::from_slice(response.body()).unwrap_or_default();
        redact_tasks(&mut json);
        *response.body_mut() = serialize_json(&json).into();
    }
}

/// Fails on a node whose master key differs from its peers'. Until it has compared them, a node
/// without a master key accepts nothing that could reach the log.
async fn check_master_key(api: &Api, route: &Route) -> ApiResult<()> {
    let authenticator = &api.authenticator;
    match route.handler {
        Handler::Read(_) => {}
        _ if is_health_path(&route.path) => {
            if api.node.replica().leases.is_fresh() {
                authenticator.wait_for_comparison(COMPARISON_TIMEOUT).boxed().await;
            }
        }
        _ if route.action.is_none() => return Ok(()),
        _ if route.method == Method::GET || api.config.master_key.is_some() => {}
        _ => {
            if !authenticator.wait_for_comparison(api.node.config().write_timeout).boxed().await {
                return Err(api_error!(
                    ErrorCode::NoQuorum,
                    "This node has not reached any other voter since it started."
                ));
            }
        }
    }
    authenticator.check_master_key()
}

/// Fails if the local task state has the deletion of the request's key.
fn check_key_exists(api: &Api, request: &Request) -> ApiResult<()> {
    let Some(key) = request.credential.get_key_identity() else { return Ok(()) };
    api.node.read_state(|state| state.check_key_exists(&key))
}

/// Fails unless the request's key exists in the current state. The last known keys do not suffice
/// for a request that changes the cluster.
async fn confirm_key(api: &Api, request: &mut Request) -> ApiResult<()> {
    let is_current = request.credential.get_key_uid().is_none()
        || request.has_passed_key_barrier
        || api.node.replica().leases.is_fresh()
        || api.pass_read_barrier().await;
    check_key_exists(api, request)?;
    if is_current {
        return Ok(());
    }
    Err(api_error!(
        ErrorCode::NoQuorum,
        "No majority confirms that the API key still exists. Retry, or use the master key."
    ))
}

fn changes_cluster(route: &Route) -> bool {
    route.method != Method::GET
        && !route.path.starts_with("/cluster/backups")
        && route.path != "/cluster/verify"
}

/// Whether the request may have changed replicated state, which a 403 would deny.
fn may_have_effect(route: &Route, result: &ApiResult) -> bool {
    changes_cluster(route)
        && !result
            .as_ref()
            .is_err_and(|error| build_error_response(error.clone()).status().is_client_error())
}

async fn run_handler(api: &Api, request: &mut Request) -> ApiResult {
    let route = request.route;
    check_master_key(api, route).await?;
    let has_unexpected_body =
        route.content_types.is_empty() && route.action.is_some() && !request.body.is_finished();
    if let Handler::Read(parse) = route.handler {
        if has_unexpected_body {
            request.body.expect_empty().boxed().await?;
        }
        return serve_read(api, request, parse).await;
    }
    if route.action.is_some()
        && !api.node.replica().leases.is_fresh()
        && api.authenticator.uses_replicated_key(&request.head.headers)
    {
        let barrier = tokio::time::timeout(KEY_BARRIER_TIMEOUT, api.pass_read_barrier());
        request.has_passed_key_barrier = barrier.boxed().await == Ok(true);
    }
    let access = request.authorize(api)?;
    if let Handler::Unsupported(feature) = route.handler {
        let code = ErrorCode::FeatureNotSupported;
        return Err(api_error!(code, "This feature is not supported: {feature}."));
    }
    request.validate_head()?;
    if has_unexpected_body {
        request.body.expect_empty().boxed().await?;
    }
    if changes_cluster(route) {
        write_checks::refuse_preconditions(request)?;
        if access.has_exclusions() && !request.index_uid.is_empty() {
            write_checks::check_restricted_write(api, request, &access).boxed().await?;
        }
    }
    if route.registers_task {
        admit_write(api, request).boxed().await?;
    }
    if route.action == Some(Action::ClusterUpdate) && changes_cluster(route) {
        confirm_key(api, request).boxed().await?;
    }
    match route.handler {
        Handler::Async(handle) => {
            let result = handle(api, request, &access).await;
            // The handler may have waited, and then read a state that is newer than the key's deletion.
            if !may_have_effect(route, &result) {
                check_key_exists(api, request)?;
            }
            result
        }
        Handler::Constant(json) => Ok(build_response(JSON_CONTENT_TYPE, json)),
        Handler::Read(_) | Handler::Unsupported(_) => unreachable!("they have returned"),
    }
}
