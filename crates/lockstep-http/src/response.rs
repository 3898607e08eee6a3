//! JSON responses, and the HTTP status and error object of each error code.

use bytes::Bytes;
use hyper::StatusCode;
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue, RETRY_AFTER};
use lockstep_types::{ApiError, ErrorCode};
use schemars::JsonSchema;
use serde::Serialize;

pub(crate) type Response = hyper::Response<Bytes>;
pub(crate) type ApiResult<T = Response> = Result<T, ApiError>;

static STALE_HEADER: HeaderName = HeaderName::from_static("lockstep-stale");
static NODE_HEADER: HeaderName = HeaderName::from_static("lockstep-node");

/// Builds an [`ApiError`] from an [`ErrorCode`] and format arguments.
macro_rules! api_error {
    ($code:expr, $($argument:tt)+) => {
        lockstep_types::ApiError::new($code, format!($($argument)+))
    };
}
pub(crate) use api_error;

pub(crate) fn build_response(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(body.into());
    // Capacity for the freshness and CORS headers.
    response.headers_mut().reserve(8);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub(crate) fn serialize_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("response types have string keys")
}

pub(crate) fn build_json_response(status: StatusCode, value: &impl Serialize) -> Response {
    let mut response = build_response("application/json", serialize_json(value));
    *response.status_mut() = status;
    response
}

pub(crate) fn respond_ok(value: &impl Serialize) -> ApiResult {
    Ok(build_json_response(StatusCode::OK, value))
}

pub(crate) fn build_empty_response(status: StatusCode) -> Response {
    let mut response = Response::default();
    *response.status_mut() = status;
    response
}

pub(crate) fn set_stale_header(response: &mut Response, stale: bool) {
    let value = HeaderValue::from_static(if stale { "true" } else { "false" });
    response.headers_mut().insert(&STALE_HEADER, value);
}

pub(crate) fn set_node_header(response: &mut Response, name: &str) {
    if let Ok(value) = HeaderValue::from_str(name) {
        response.headers_mut().insert(&NODE_HEADER, value);
    }
}

pub(crate) fn build_error_response(error: ApiError) -> Response {
    let (status, _) = classify_error(error.code);
    let mut response = build_json_response(status, &render_error(&error));
    if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response.extensions_mut().insert(error);
    response
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Error")]
pub(crate) struct ErrorObject {
    message: String,
    code: &'static str,
    r#type: &'static str,
    link: String,
}

pub(crate) fn render_error(error: &ApiError) -> ErrorObject {
    let code = error.code.as_str();
    let link = ["https://docs.meilisearch.com/errors#", code].concat();
    ErrorObject { message: error.message.clone(), code, r#type: classify_error(error.code).1, link }
}

/// Returns the HTTP status and the `type` field of an error.
fn classify_error(code: ErrorCode) -> (StatusCode, &'static str) {
    const INVALID_REQUEST: &str = "invalid_request";
    match code {
        ErrorCode::MissingAuthorizationHeader | ErrorCode::MissingMasterKey => {
            (StatusCode::UNAUTHORIZED, "auth")
        }
        ErrorCode::InvalidApiKey => (StatusCode::FORBIDDEN, "auth"),
        ErrorCode::ApiKeyNotFound
        | ErrorCode::BackupNotFound
        | ErrorCode::BatchNotFound
        | ErrorCode::DocumentNotFound
        | ErrorCode::DynamicSearchRuleNotFound
        | ErrorCode::IndexNotFound
        | ErrorCode::TaskFileNotFound
        | ErrorCode::TaskNotFound
        | ErrorCode::WebhookNotFound => (StatusCode::NOT_FOUND, INVALID_REQUEST),
        ErrorCode::RequestTimeout => (StatusCode::REQUEST_TIMEOUT, INVALID_REQUEST),
        ErrorCode::ApiKeyAlreadyExists | ErrorCode::IndexAlreadyExists => {
            (StatusCode::CONFLICT, INVALID_REQUEST)
        }
        ErrorCode::WriteOvertaken => (StatusCode::CONFLICT, "system"),
        ErrorCode::ChangesNotRetained => (StatusCode::GONE, INVALID_REQUEST),
        ErrorCode::PayloadTooLarge => (StatusCode::PAYLOAD_TOO_LARGE, INVALID_REQUEST),
        ErrorCode::InvalidContentType
        | ErrorCode::MissingContentType
        | ErrorCode::UnsupportedMediaType => (StatusCode::UNSUPPORTED_MEDIA_TYPE, INVALID_REQUEST),
        ErrorCode::IdempotencyKeyReused => (StatusCode::UNPROCESSABLE_ENTITY, INVALID_REQUEST),
        ErrorCode::NoSpaceLeftOnDevice => (StatusCode::UNPROCESSABLE_ENTITY, "system"),
        ErrorCode::TooManyRequests => (StatusCode::TOO_MANY_REQUESTS, "system"),
        ErrorCode::Internal => (StatusCode::INTERNAL_SERVER_ERROR, "internal"),
        ErrorCode::WriteOutcomeUnknown => (StatusCode::INTERNAL_SERVER_ERROR, "system"),
        ErrorCode::MinTaskNotApplied
        | ErrorCode::NoQuorum
        | ErrorCode::ReplicaUnavailable
        | ErrorCode::ShardUnavailable
        | ErrorCode::TooManySearchRequests => (StatusCode::SERVICE_UNAVAILABLE, "system"),
        _ => (StatusCode::BAD_REQUEST, INVALID_REQUEST),
    }
}
