//! The description of a route, and the kinds of handlers.

use futures::future::BoxFuture;
use hyper::{Method, StatusCode};
use schemars::{Schema, SchemaGenerator};
use serde_json::Value;

use super::{ReadPlan, Request};
use crate::Api;
use crate::auth::{Access, Action};
use crate::response::ApiResult;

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

pub(crate) struct RouteMatch {
    pub route: &'static Route,
    /// The `{indexUid}` path parameter, or an empty string.
    pub index_uid: String,
    /// The other path parameter, or an empty string.
    pub resource_id: String,
}
