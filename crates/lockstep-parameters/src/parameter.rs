//! One value of a request, and its conversion to the basic types.

use std::fmt;
use std::str::FromStr;

use lockstep_types::{ApiError, ErrorCode};
use serde_json::{Value, json};

/// Where a value is. It is formatted only for an error.
#[derive(Clone, Copy)]
pub(crate) enum Location<'a> {
    Body,
    Query(&'a str),
    Member(&'a Location<'a>, &'a str),
    Element(&'a Location<'a>, usize),
}

impl Location<'_> {
    fn is_in_query(self) -> bool {
        match self {
            Self::Body => false,
            Self::Query(_) => true,
            Self::Member(parent, _) | Self::Element(parent, _) => parent.is_in_query(),
        }
    }

    fn describe(self) -> String {
        match self {
            Self::Body => String::new(),
            _ if self.is_in_query() => format!(" in parameter `{self}`"),
            _ => format!(" at `{self}`"),
        }
    }
}

impl fmt::Display for Location<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Body => Ok(()),
            Self::Query(name) => formatter.write_str(name),
            Self::Member(parent, name) => write!(formatter, "{parent}.{name:.200}"),
            Self::Element(parent, index) => write!(formatter, "{parent}[{index}]"),
        }
    }
}

/// Why a conversion refuses a value.
pub enum Rejection {
    /// Reported with the parameter's location and error code.
    Cause(String),
    Error(ApiError),
}

impl From<String> for Rejection {
    fn from(cause: String) -> Self {
        Self::Cause(cause)
    }
}

impl From<&str> for Rejection {
    fn from(cause: &str) -> Self {
        Self::Cause(cause.to_owned())
    }
}

impl From<ApiError> for Rejection {
    fn from(error: ApiError) -> Self {
        Self::Error(error)
    }
}

/// A value with its location and the code of its errors. In a query string it is always a string.
pub struct Parameter<'a> {
    pub value: Value,
    pub code: ErrorCode,
    pub(crate) location: Location<'a>,
}

pub trait FromParameter: Sized {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError>;

    /// Returns the JSON Schema of the accepted values.
    fn build_schema() -> Value;
}

impl<'a> Parameter<'a> {
    pub(crate) fn from_body(value: Value) -> Self {
        Self { value, code: ErrorCode::BadRequest, location: Location::Body }
    }

    pub fn from_query(name: &'a str, text: &str, code: ErrorCode) -> Self {
        Self { value: text.into(), code, location: Location::Query(name) }
    }

    /// Reads a `T`, and passes it through `convert`.
    pub fn convert<T: FromParameter, U>(
        self,
        convert: impl FnOnce(T) -> Result<U, Rejection>,
    ) -> Result<U, ApiError> {
        let Self { code, location, .. } = self;
        convert(T::read(self)?).map_err(|rejection| match rejection {
            Rejection::Cause(cause) => {
                ApiError::new(code, format!("Invalid value{}: {cause}", location.describe()))
            }
            Rejection::Error(error) => error,
        })
    }

    /// Returns the value if it is a string in a query string that parses as a `T`.
    pub fn parse_query_value<T: FromStr>(&self) -> Option<T> {
        self.value.as_str().filter(|_| self.location.is_in_query())?.parse().ok()
    }

    pub(crate) fn create_type_error(&self, expected: &str) -> ApiError {
        let (json, location) =
            (format!("{:.200}", self.value.to_string()), self.location.describe());
        let actual = match &self.value {
            Value::String(text) if self.location.is_in_query() => {
                let cause = format!("could not parse `{text:.200}` as {expected}");
                return ApiError::new(self.code, format!("Invalid value{location}: {cause}"));
            }
            Value::Null => json,
            Value::Bool(_) => format!("a boolean: `{json}`"),
            Value::Number(number) if number.is_u64() => format!("a positive integer: `{json}`"),
            Value::Number(number) if number.is_i64() => format!("a negative integer: `{json}`"),
            Value::Number(_) => format!("a number: `{json}`"),
            Value::String(_) => format!("a string: `{json}`"),
            Value::Array(_) => format!("an array: `{json}`"),
            Value::Object(_) => format!("an object: `{json}`"),
        };
        let message =
            format!("Invalid value type{location}: expected {expected}, but found {actual}");
        ApiError::new(self.code, message)
    }
}

macro_rules! implement_for_scalars {
    ($($type:ty: $get:expr, $expected:literal, $schema:tt;)*) => {$(
        impl FromParameter for $type {
            fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
                let value = $get(&parameter.value).or_else(|| parameter.parse_query_value());
                value.ok_or_else(|| parameter.create_type_error($expected))
            }

            fn build_schema() -> Value {
                json!($schema)
            }
        }
    )*};
}

implement_for_scalars! {
    u64: Value::as_u64, "a positive integer", {"type": "integer", "minimum": 0};
    usize: |value: &Value| value.as_u64()?.try_into().ok(), "a positive integer",
        {"type": "integer", "minimum": 0};
    u32: |value: &Value| value.as_u64()?.try_into().ok(), "a positive 32-bit integer",
        {"type": "integer", "minimum": 0, "maximum": u32::MAX};
    f64: Value::as_f64, "a number", {"type": "number"};
}

impl FromParameter for bool {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        // The Python SDK writes `True` in a query string.
        let parse_text = || parameter.parse_query_value::<String>()?.to_lowercase().parse().ok();
        let value = parameter.value.as_bool().or_else(parse_text);
        value.ok_or_else(|| parameter.create_type_error("a boolean"))
    }

    fn build_schema() -> Value {
        json!({"type": "boolean"})
    }
}

impl FromParameter for String {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        match parameter.value {
            Value::String(text) => Ok(text),
            _ => Err(parameter.create_type_error("a string")),
        }
    }

    fn build_schema() -> Value {
        json!({"type": "string"})
    }
}

impl FromParameter for Value {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        Ok(parameter.value)
    }

    fn build_schema() -> Value {
        json!({})
    }
}

impl<T: FromParameter> FromParameter for Option<T> {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        if parameter.value.is_null() { Ok(None) } else { T::read(parameter).map(Some) }
    }

    fn build_schema() -> Value {
        let mut schema = T::build_schema();
        if !schema["type"].is_string() || schema["enum"].is_array() {
            return json!({"anyOf": [schema, {"type": "null"}]});
        }
        schema["type"] = json!([schema["type"], "null"]);
        schema
    }
}

impl<T: FromParameter> FromParameter for Vec<T> {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        let Parameter { code, location, .. } = parameter;
        let elements = match parameter.value {
            Value::Array(elements) => elements,
            Value::String(text) if location.is_in_query() => text
                .split(',')
                .map(str::trim)
                .filter(|it| !it.is_empty())
                .map(Value::from)
                .collect(),
            _ => return Err(parameter.create_type_error("an array")),
        };
        let read_element = |(index, value)| {
            T::read(Parameter { value, code, location: Location::Element(&location, index) })
        };
        elements.into_iter().enumerate().map(read_element).collect()
    }

    fn build_schema() -> Value {
        json!({"type": "array", "items": T::build_schema()})
    }
}

/// The members of an object with arbitrary names, in their order.
#[derive(Clone, Debug, Default)]
pub struct Members<T>(pub Vec<(String, T)>);

impl<T: FromParameter> FromParameter for Members<T> {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        let Parameter { code, location, .. } = parameter;
        let Value::Object(members) = parameter.value else {
            return Err(parameter.create_type_error("an object"));
        };
        let read_member = |(name, value): (String, Value)| {
            let location = Location::Member(&location, &name);
            T::read(Parameter { value, code, location }).map(|value| (name, value))
        };
        members.into_iter().map(read_member).collect::<Result<_, _>>().map(Self)
    }

    fn build_schema() -> Value {
        json!({"type": "object", "additionalProperties": T::build_schema()})
    }
}
