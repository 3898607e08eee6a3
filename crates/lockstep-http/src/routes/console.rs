//! Serves the web console's files, which are embedded in the binary.

use hyper::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, HeaderValue};
use lockstep_types::ErrorCode;

use crate::Api;
use crate::auth::Access;
use crate::request::Request;
use crate::response::{ApiResult, api_error, build_response};

macro_rules! embed_files {
    ($($name:literal),+) => { &[$(($name, include_str!(concat!("../../console/", $name)))),+] };
}

const FILES: &[(&str, &str)] = embed_files!(
    "index.html",
    "style.css",
    "api.js",
    "cluster.js",
    "dom.js",
    "facets.js",
    "format.js",
    "history.js",
    "indexes.js",
    "latency.js",
    "main.js",
    "nodes.js",
    "plot.js",
    "search.js",
    "state.js",
    "vehicle.js"
);

pub(super) async fn get_console_file(_: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let name = if request.resource_id.is_empty() { "index.html" } else { &request.resource_id };
    let Some((_, content)) = FILES.iter().find(|(candidate, _)| *candidate == name) else {
        return Err(api_error!(ErrorCode::RouteNotFound, "The console has no file `{name}`."));
    };
    let content_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        _ => "text/javascript; charset=utf-8",
    };
    let mut response = build_response(content_type, *content);
    let policy =
        HeaderValue::from_static("default-src 'self'; img-src data:; frame-ancestors 'none'");
    response.headers_mut().insert(CONTENT_SECURITY_POLICY, policy);
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    Ok(response)
}
