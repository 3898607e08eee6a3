//! Route descriptions, and the matching of a request against them.

use std::sync::LazyLock;

use futures::future::BoxFuture;
use hyper::{Method, StatusCode};
use percent_encoding::percent_decode_str;
use schemars::{Schema, SchemaGenerator};
use serde_json::Value;

use crate::Api;
use crate::auth::{Access, Action};
use crate::dispatch::Request;
use crate::read::ReadPlan;
use crate::response::ApiResult;
use crate::routes::build_route_table;

pub(crate) type ReadParser = fn(&Request, &[u8]) -> ApiResult<ReadPlan>;
type SchemaBuilder = Box<dyn Fn(&mut SchemaGenerator) -> Schema + Send + Sync>;
type AsyncHandler = for<'a> fn(&'a Api, &'a mut Request, &'a Access) -> BoxFuture<'a, ApiResult>;

#[derive(Clone, Copy)]
pub(crate) enum Handler {
    /// Parses a read of the index state, which [`crate::read`] forwards or executes.
    Read(ReadParser),
    Async(AsyncHandler),
    /// Answers with constant JSON.
    Constant(&'static str),
    /// Refuses the named Meilisearch feature.
    Unsupported(&'static str),
}

pub(crate) struct Route {
    pub method: Method,
    /// May contain `{indexUid}` and one other parameter.
    pub path: String,
    pub summary: String,
    /// `None` for a route that needs no key.
    pub action: Option<Action>,
    pub handler: Handler,
    pub query_parameters: Vec<String>,
    /// Empty for a route without a request body.
    pub content_types: &'static [&'static str],
    /// The schema of a JSON request body.
    pub request_schema: Value,
    /// Builds the schema of a JSON response other than a task summary.
    pub build_response_schema: Option<SchemaBuilder>,
    pub registers_task: bool,
    pub success_status: StatusCode,
}

pub(crate) static ROUTES: LazyLock<Vec<Route>> = LazyLock::new(build_route_table);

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

pub(crate) struct RouteMatch {
    pub route: &'static Route,
    /// The `{indexUid}` path parameter, or an empty string.
    pub index_uid: String,
    /// The other path parameter, or an empty string.
    pub resource_id: String,
}

/// Fails with a status alone: SDKs recognize a missing route by its empty body.
pub(crate) fn match_route(method: &Method, path: &str) -> Result<RouteMatch, StatusCode> {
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
