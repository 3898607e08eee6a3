//! The OpenAPI document, generated from the route table.

use serde_json::{Map, Value, json};

use crate::Api;
use crate::auth::Access;
use crate::dispatch::Request;
use crate::response::{ApiResult, respond_ok};
use crate::routing::{Handler, ROUTES, Route};

pub(crate) async fn get_openapi_document(_: &Api, _: &mut Request, _: &Access) -> ApiResult {
    respond_ok(&build_openapi_document())
}

/// Describes every route in OpenAPI 3.1. An operation's security scope is the action it requires.
pub fn build_openapi_document() -> Value {
    let mut paths = json!({});
    for route in ROUTES.iter() {
        paths[&route.path][route.method.as_str().to_lowercase()] = describe_operation(route);
    }
    let string = json!({"type": "string"});
    json!({
        "openapi": "3.1.0",
        "info": {"title": "Lockstep", "version": env!("CARGO_PKG_VERSION")},
        "paths": paths,
        "components": {
            "securitySchemes": {"apiKey": {"type": "http", "scheme": "bearer"}},
            "schemas": {
                "Error": {
                    "type": "object",
                    "required": ["message", "code", "type", "link"],
                    "properties": {"message": string, "code": string, "type": string, "link": string},
                },
                "TaskSummary": {
                    "type": "object",
                    "required": ["taskUid", "indexUid", "status", "type", "enqueuedAt"],
                    "properties": {
                        "taskUid": {"type": "integer"},
                        "indexUid": {"type": ["string", "null"]},
                        "status": {"const": "enqueued"},
                        "type": string,
                        "enqueuedAt": {"type": "string", "format": "date-time"},
                    },
                },
            },
        },
    })
}

fn describe_json_content(schema_name: &str) -> Value {
    json!({"application/json": {"schema": {"$ref": format!("#/components/schemas/{schema_name}")}}})
}

fn describe_parameter(location: &str, name: &str) -> Value {
    json!({"name": name, "in": location, "required": location == "path", "schema": {"type": "string"}})
}

fn describe_operation(route: &Route) -> Value {
    let mut success = json!({"description": route.success_status.canonical_reason()});
    let mut header_names: &[&str] = &[];
    if route.registers_task {
        success["content"] = describe_json_content("TaskSummary");
        header_names = &["Idempotency-Key"];
    } else if let Handler::Read(_) = route.handler {
        success["content"] = json!({"application/json": {}});
        success["headers"] = json!({
            "Lockstep-Last-Applied-Task-Uid": {"schema": {"type": "integer"}},
            "Lockstep-Stale": {"schema": {"type": "boolean"}},
            "Lockstep-Staleness-Ms": {"schema": {"type": "integer"}},
            "Lockstep-Node": {"schema": {"type": "string"}},
        });
        header_names = &["Lockstep-Min-Task-Uid", "Lockstep-Min-Task-Timeout-Ms", "Lockstep-Read"];
    }
    let path_names =
        route.path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
    let parameters: Vec<_> = path_names
        .map(|name| describe_parameter("path", name))
        .chain(route.query_parameters.iter().map(|name| describe_parameter("query", name)))
        .chain(header_names.iter().map(|name| describe_parameter("header", name)))
        .collect();
    let security: Vec<_> =
        route.action.iter().map(|action| json!({"apiKey": [action.as_str()]})).collect();
    let mut operation = json!({
        "summary": route.summary,
        "security": security,
        "parameters": parameters,
        "responses": {"default": {"description": "Error", "content": describe_json_content("Error")}},
    });
    if !matches!(route.handler, Handler::Unsupported(_)) {
        operation["responses"][route.success_status.as_str()] = success;
    }
    for content_type in route.content_types {
        let properties: Map<_, _> =
            route.body_fields.iter().map(|name| (name.to_string(), json!({}))).collect();
        operation["requestBody"]["content"][content_type] =
            json!({"schema": {"properties": properties}});
    }
    operation
}
