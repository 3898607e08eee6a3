//! The steps that every request passes: CORS, routing, authorization, validation and logging.

use std::panic::AssertUnwindSafe;
use std::time::{Duration, Instant};

use futures::FutureExt;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use lockstep_types::{ApiError, ErrorCode, WorkContext};

use crate::Api;
use crate::auth::Access;
use crate::body::{BodyReader, JSON_CONTENT_TYPE, match_content_type};
use crate::parameters::{Fields, Query, validate_index_uid};
use crate::read::serve_read;
use crate::response::{
    ApiResult, Response, api_error, build_empty_response, build_error_response, build_response,
};
use crate::routing::{Handler, Route, RouteMatch, match_route};

/// How long a node without a read lease waits for current API keys before it uses its own.
const KEY_BARRIER_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Request {
    pub route: &'static Route,
    pub head: Parts,
    pub body: BodyReader,
    /// The `{indexUid}` path parameter, or an empty string.
    pub index_uid: String,
    /// The other path parameter, or an empty string.
    pub resource_id: String,
    /// Set by [`Self::validate_head`].
    pub query: Query,
    /// The budget of a read. It is canceled if the client disconnects.
    pub work: WorkContext,
}

impl Request {
    pub(crate) fn new(matched: RouteMatch, head: Parts, body: BodyReader) -> Self {
        let RouteMatch { route, index_uid, resource_id } = matched;
        Self {
            route,
            head,
            body,
            index_uid,
            resource_id,
            query: Query::default(),
            work: WorkContext::default(),
        }
    }

    fn get_path_index_uid(&self) -> Option<&str> {
        Some(self.index_uid.as_str()).filter(|index_uid| !index_uid.is_empty())
    }

    pub(crate) fn authorize(&self, api: &Api) -> ApiResult<Access> {
        let Some(action) = self.route.action else { return Ok(Access::default()) };
        api.authenticator.authorize(&self.head.headers, action, self.get_path_index_uid())
    }

    /// Checks the index uid, the content type and the query parameter names against the route.
    pub(crate) fn validate_head(&mut self) -> ApiResult<()> {
        self.get_path_index_uid().map_or(Ok(()), validate_index_uid)?;
        if !self.route.content_types.is_empty() {
            match_content_type(&self.head.headers, self.route.content_types)?;
        }
        // Health checkers and browsers append cache-busting parameters to public routes.
        if let (Some(query_string), Some(_)) = (self.head.uri.query(), self.route.action) {
            self.query = Query::parse(query_string, &self.route.query_parameters)?;
        }
        Ok(())
    }

    /// Reads a JSON object body that may hold the fields of the route's request schema.
    pub(crate) async fn read_fields(&mut self) -> ApiResult<Fields> {
        Fields::parse(self.body.read_json().await?, &self.route.request_schema)
    }
}

pub(crate) async fn handle_request(api: &Api, request: hyper::Request<Incoming>) -> Response {
    let (head, body) = request.into_parts();
    let body = BodyReader::from_connection(api, &head.headers, body);
    let mut is_body_finished = body.is_finished();
    let mut response = if head.method == Method::OPTIONS {
        build_preflight_response(&head)
    } else {
        match match_route(&head.method, head.uri.path()) {
            Ok(matched) => {
                let mut request = Request::new(matched, head, body);
                let response = serve_and_record(api, &mut request).await;
                is_body_finished = request.body.is_finished();
                response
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
pub(crate) async fn serve_and_record(api: &Api, request: &mut Request) -> Response {
    let start_time = Instant::now();
    let response = AssertUnwindSafe(run_handler(api, request))
        .catch_unwind()
        .await
        .unwrap_or_else(|_| {
            Err(api_error!(
                ErrorCode::Internal,
                "The request handler panicked. See the node's log."
            ))
        })
        .unwrap_or_else(build_error_response);
    let duration = start_time.elapsed();
    let error = response.extensions().get::<ApiError>();
    let status = response.status().as_u16();
    api.metrics.record_request(request.route, status, error, duration);
    // The route template is logged instead of the path, which can contain an API key.
    let (method, route) = (request.route.method.as_str(), request.route.path.as_str());
    let code = error.map(|error| error.code.as_str());
    if let (Some(error), 500) = (error, status) {
        tracing::error!(method, route, code, %error, "request failed");
    } else {
        let duration_micros = duration.as_micros() as u64;
        tracing::debug!(method, route, status, code, duration_micros, "request served");
    }
    response
}

async fn run_handler(api: &Api, request: &mut Request) -> ApiResult {
    match request.route.handler {
        Handler::Read(parse) => serve_read(api, request, parse).await,
        Handler::Async(handle) => {
            if !api.node.replica().leases.is_fresh()
                && api.authenticator.uses_replicated_key(&request.head.headers)
            {
                let _ = tokio::time::timeout(KEY_BARRIER_TIMEOUT, api.pass_read_barrier()).await;
            }
            let access = request.authorize(api)?;
            request.validate_head()?;
            handle(api, request, &access).await
        }
        Handler::Constant(json) => {
            request.authorize(api)?;
            Ok(build_response(JSON_CONTENT_TYPE, json))
        }
        Handler::Unsupported(feature) => {
            request.authorize(api)?;
            Err(api_error!(
                ErrorCode::FeatureNotSupported,
                "This feature is not supported: {feature}."
            ))
        }
    }
}
