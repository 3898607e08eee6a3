//! The methods with which the route table is declared.

use hyper::StatusCode;
use lockstep_parameters::{FromParameter, Parameters, list_names};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::Value;

use crate::auth::Action;
use crate::openapi::build_request_schema;
use crate::read::MIN_TASK_PARAMETERS;
use crate::request::Handler::{self, Read};
use crate::request::Route;
use crate::request::body::JSON_CONTENT_TYPE;

pub(super) struct RouteTable(pub Vec<Route>);

impl RouteTable {
    /// Adds the route `METHOD /path`.
    pub(super) fn add(
        &mut self,
        method_and_path: &str,
        action: impl Into<Option<Action>>,
        handler: Handler,
    ) -> &mut Route {
        let (method, path) = method_and_path.split_once(' ').expect("a route has a method");
        let query_parameters: &[_] = if let Read(_) = handler { &MIN_TASK_PARAMETERS } else { &[] };
        self.0.push_mut(Route {
            method: method.parse().expect("a route has a valid method"),
            path: path.to_owned(),
            summary: String::new(),
            action: action.into(),
            handler,
            query_parameters: query_parameters.iter().map(ToString::to_string).collect(),
            content_types: &[],
            request_schema: Value::Null,
            build_response_schema: None,
            registers_task: false,
            success_status: StatusCode::OK,
        })
    }

    /// Adds the route `METHOD /suffix` below `/indexes/{indexUid}`.
    pub(super) fn add_to_index(
        &mut self,
        method_and_suffix: &str,
        action: Action,
        handler: Handler,
    ) -> &mut Route {
        self.add(&method_and_suffix.replace(' ', " /indexes/{indexUid}"), action, handler)
    }
}

impl Route {
    pub(super) fn with_summary(&mut self, summary: impl Into<String>) -> &mut Self {
        self.summary = summary.into();
        self
    }

    /// Describes a route that registers a task.
    pub(super) fn with_task(&mut self, summary: impl Into<String>) -> &mut Self {
        self.registers_task = true;
        self.with_summary(summary).with_status(StatusCode::ACCEPTED)
    }

    pub(super) fn with_status(&mut self, status: StatusCode) -> &mut Self {
        self.success_status = status;
        self
    }

    pub(super) fn with_query(&mut self, names: &[&str]) -> &mut Self {
        self.query_parameters.retain(|name| !names.contains(&name.as_str()));
        self.query_parameters.extend(names.iter().map(ToString::to_string));
        self
    }

    /// Accepts the fields of `T` as query parameters.
    pub(super) fn with_query_fields<T: Parameters>(&mut self) -> &mut Self {
        self.with_query(&Vec::from_iter(list_names::<T>().iter().map(String::as_str)))
    }

    pub(super) fn with_body<T: FromParameter>(&mut self) -> &mut Self {
        self.content_types = &[JSON_CONTENT_TYPE];
        self.request_schema = T::build_schema();
        self
    }

    /// Describes a body whose members are not parameters.
    pub(super) fn with_json_body<T: JsonSchema>(&mut self) -> &mut Self {
        self.with_body_schema(T::json_schema)
    }

    pub(super) fn with_body_schema(
        &mut self,
        build: impl Fn(&mut SchemaGenerator) -> Schema,
    ) -> &mut Self {
        self.content_types = &[JSON_CONTENT_TYPE];
        self.request_schema = build_request_schema(build);
        self
    }

    pub(super) fn with_response<T: JsonSchema + 'static>(&mut self) -> &mut Self {
        self.build_response_schema = Some(Box::new(SchemaGenerator::subschema_for::<T>));
        self
    }
}
