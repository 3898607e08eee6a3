//! The messages in which a read and its response travel between nodes.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use hyper::header::HeaderValue;
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use lockstep_cluster::read::{Decline, ForwardTerms};
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use lockstep_types::{ApiError, ErrorCode};
use serde::{Deserialize, Serialize};

use crate::Api;
use crate::body::BodyReader;
use crate::dispatch::{Request, serve_and_record};
use crate::response::{Response, build_empty_response};
use crate::routing::match_route;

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

pub(super) fn encode_request(head: &Parts, body: Bytes) -> Bytes {
    let (method, uri) = (head.method.to_string(), head.uri.to_string());
    encode_tagged(&ForwardedRequest { method, uri, headers: encode_headers(&head.headers), body })
        .into()
}

fn decode_request(message: &[u8], terms: ForwardTerms) -> Option<Request> {
    let forwarded: ForwardedRequest = decode_tagged(message).ok()?;
    let builder = hyper::Request::builder().method(forwarded.method.as_str()).uri(forwarded.uri);
    let (mut head, ()) = builder.extension(terms).body(()).ok()?.into_parts();
    head.headers = decode_headers(forwarded.headers)?;
    let matched = match_route(&head.method, head.uri.path()).ok()?;
    Some(Request::new(matched, head, BodyReader::from_bytes(forwarded.body)))
}

pub(super) fn decode_response(message: &[u8]) -> Option<Response> {
    let forwarded: ForwardedResponse = decode_tagged(message).ok()?;
    let mut response =
        hyper::Response::builder().status(forwarded.status).body(forwarded.body).ok()?;
    *response.headers_mut() = decode_headers(forwarded.headers)?;
    Some(response)
}

/// The response that stands for `decline` on its way through the request handler.
pub(super) fn build_decline(decline: Decline) -> Response {
    let mut response = build_empty_response(StatusCode::SERVICE_UNAVAILABLE);
    response.extensions_mut().insert(decline);
    response
}

/// Authorizes and answers a forwarded request like a client's.
async fn serve_request(api: &Api, message: &[u8], terms: ForwardTerms) -> Result<Bytes, Decline> {
    let mut request = decode_request(message, terms).ok_or(Decline::Unsuitable)?;
    let (head, body) = serve_and_record(api, &mut request).await.into_parts();
    let error_code = head.extensions.get::<ApiError>().map(|error| error.code);
    match (head.extensions.get::<Decline>(), error_code) {
        (Some(decline), _) => Err(*decline),
        (_, Some(ErrorCode::TooManySearchRequests)) => Err(Decline::Overloaded),
        (_, Some(ErrorCode::ReplicaUnavailable)) => Err(Decline::Unsuitable),
        _ => {
            let (status, headers) = (head.status.as_u16(), encode_headers(&head.headers));
            Ok(encode_tagged(&ForwardedResponse { status, headers, body }).into())
        }
    }
}

pub(super) fn register_handler(api: &Arc<Api>) {
    let (weak_api, executor) = (Arc::downgrade(api), api.executor.clone());
    api.node.replica().reads.set_read_handler(Arc::new(move |message, terms| {
        let api = weak_api.upgrade().ok_or(Decline::Unsuitable);
        let task = executor.spawn_task(async move { serve_request(&*api?, &message, terms).await });
        task.map(|reply| reply.unwrap_or(Err(Decline::Failed))).boxed()
    }));
}
