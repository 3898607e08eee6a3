//! Matches a request against the route table.

use std::sync::LazyLock;

use hyper::{Method, StatusCode};
use percent_encoding::percent_decode_str;

use crate::request::{Route, RouteMatch};
use crate::routes::ROUTES;

/// One router for each method, so that `GET .../documents/fetch` reads the document `fetch`.
static ROUTERS: LazyLock<Vec<(Method, matchit::Router<&Route>)>> = LazyLock::new(|| {
    let build_router = |method: Method| {
        let mut router = matchit::Router::new();
        for route in ROUTES.iter().filter(|route| route.method == method) {
            // A document id may contain slashes.
            let path = route.path.replace("{documentId}", "{*documentId}");
            router.insert(path, route).expect("route paths do not conflict");
        }
        (method, router)
    };
    [Method::POST, Method::GET, Method::PUT, Method::PATCH, Method::DELETE].map(build_router).into()
});

/// Fails with a status alone: SDKs recognize a missing route by its empty body.
pub(super) fn match_route(method: &Method, path: &str) -> Result<RouteMatch, StatusCode> {
    // `DELETE .../documents/{id}` with an empty id must not delete all documents.
    let allows_trailing_slash = method != Method::DELETE && path != "/";
    let trimmed_path = path.strip_suffix('/').filter(|_| allows_trailing_slash).unwrap_or(path);
    let method = if method == Method::HEAD { &Method::GET } else { method };
    let router = ROUTERS.iter().find(|(candidate, _)| candidate == method);
    let matched =
        router.and_then(|(_, router)| router.at(path).or_else(|_| router.at(trimmed_path)).ok());
    let Some(matched) = matched else {
        let path_exists = ROUTERS.iter().any(|(_, router)| router.at(trimmed_path).is_ok());
        return Err(if path_exists {
            StatusCode::METHOD_NOT_ALLOWED
        } else {
            StatusCode::NOT_FOUND
        });
    };
    let (mut index_uid, mut resource_id) = (String::new(), String::new());
    for (name, value) in matched.params.iter() {
        let parameter = if name == "indexUid" { &mut index_uid } else { &mut resource_id };
        *parameter = percent_decode_str(value).decode_utf8_lossy().into_owned();
    }
    Ok(RouteMatch { route: matched.value, index_uid, resource_id })
}
