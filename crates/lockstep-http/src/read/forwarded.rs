//! The messages in which a read and its response travel between nodes.

use bytes::Bytes;
use hyper::header::HeaderValue;
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use lockstep_cluster::read::{Decline, ForwardTerms};
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use serde::{Deserialize, Serialize};

use crate::response::{Response, build_empty_response};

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
    /// The body follows, so that a large one is not copied again.
    body_length: usize,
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

pub(super) fn encode_request(head: &Parts, body: Bytes) -> Bytes {
    let (method, uri) = (head.method.to_string(), head.uri.to_string());
    encode_tagged(&ForwardedRequest { method, uri, headers: encode_headers(&head.headers), body })
        .into()
}

pub(crate) fn decode_request(message: &[u8], terms: ForwardTerms) -> Option<(Parts, Bytes)> {
    let forwarded: ForwardedRequest = decode_tagged(message).ok()?;
    let builder = hyper::Request::builder().method(forwarded.method.as_str()).uri(forwarded.uri);
    let (mut head, ()) = builder.extension(terms).body(()).ok()?.into_parts();
    head.headers = decode_headers(forwarded.headers)?;
    Some((head, forwarded.body))
}

pub(crate) fn encode_response(response: Response) -> Bytes {
    let (head, body) = response.into_parts();
    let (status, headers) = (head.status.as_u16(), encode_headers(&head.headers));
    let head = encode_tagged(&ForwardedResponse { status, headers, body_length: body.len() });
    [&head[..], &body].concat().into()
}

pub(super) fn decode_response(message: &Bytes) -> Option<Response> {
    let forwarded: ForwardedResponse = decode_tagged(message).ok()?;
    let body = message.slice(message.len().checked_sub(forwarded.body_length)?..);
    let mut response = hyper::Response::builder().status(forwarded.status).body(body).ok()?;
    *response.headers_mut() = decode_headers(forwarded.headers)?;
    Some(response)
}

/// The response that stands for `decline` on its way through the request handler.
pub(super) fn build_decline(decline: Decline) -> Response {
    let mut response = build_empty_response(StatusCode::SERVICE_UNAVAILABLE);
    response.extensions_mut().insert(decline);
    response
}
