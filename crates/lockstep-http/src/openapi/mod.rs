//! The OpenAPI document, generated from the route table and the types that it names.

pub(crate) mod responses;

use schemars::generate::SchemaSettings;
use schemars::{Schema, SchemaGenerator};
use serde_json::{Value, json};

use crate::request::body::JSON_CONTENT_TYPE;
use crate::request::{Handler, Route};
use crate::response::ErrorObject;
use crate::write::TaskSummary;

/// Generates the schema of a request body. It is inline, because a type's request schema differs
/// from its response schema in the fields that it requires.
pub(crate) fn build_request_schema(build: impl FnOnce(&mut SchemaGenerator) -> Schema) -> Value {
    let mut settings = SchemaSettings::draft2020_12();
    settings.inline_subschemas = true;
    build(&mut settings.into_generator()).into()
}

/// Describes every route in OpenAPI 3.1. An operation's security scope is the action it requires.
pub(crate) fn build_openapi_document(routes: &[Route]) -> Value {
    let mut settings = SchemaSettings::draft2020_12().for_serialize();
    settings.definitions_path = "/components/schemas".into();
    let mut generator = settings.into_generator();
    let mut paths = json!({});
    for route in routes {
        let method = route.method.as_str().to_lowercase();
        paths[&route.path][method] = describe_operation(route, &mut generator);
    }
    json!({
        "openapi": "3.1.0",
        "info": {"title": "Lockstep", "version": env!("CARGO_PKG_VERSION")},
        "paths": paths,
        "components": {
            "securitySchemes": {"apiKey": {"type": "http", "scheme": "bearer"}},
            "schemas": generator.take_definitions(true),
        },
    })
}

fn describe_json_content(schema: Schema) -> Value {
    json!({JSON_CONTENT_TYPE: {"schema": schema}})
}

fn describe_parameter(location: &str, name: &str) -> Value {
    json!({"name": name, "in": location, "required": location == "path", "schema": {"type": "string"}})
}

fn describe_operation(route: &Route, generator: &mut SchemaGenerator) -> Value {
    let mut success = json!({"description": route.success_status.canonical_reason()});
    if let Some(build_schema) = &route.build_response_schema {
        success["content"] = describe_json_content(build_schema(generator));
    }
    let mut header_names: &[&str] = &[];
    if route.registers_task {
        success["content"] = describe_json_content(generator.subschema_for::<TaskSummary>());
        header_names = &["Idempotency-Key"];
    } else if route.method == hyper::Method::POST
        && matches!(route.path.as_str(), "/keys" | "/webhooks")
    {
        header_names = &["Idempotency-Key"];
    } else if let Handler::Read(_) = route.handler {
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
    let error_content = describe_json_content(generator.subschema_for::<ErrorObject>());
    let mut operation = json!({
        "summary": route.summary,
        "security": security,
        "parameters": parameters,
        "responses": {"default": {"description": "Error", "content": error_content}},
    });
    if !matches!(route.handler, Handler::Unsupported(_)) {
        operation["responses"][route.success_status.as_str()] = success;
    }
    for &content_type in route.content_types {
        let schema = match content_type {
            JSON_CONTENT_TYPE => route.request_schema.clone(),
            _ => json!({"type": "string"}),
        };
        operation["requestBody"]["required"] = true.into();
        operation["requestBody"]["content"][content_type]["schema"] = schema;
    }
    operation
}
