//! Typed access to one parameter of a JSON body or a query string.

use lockstep_index::filter::Filter;
use lockstep_types::{ApiError, ErrorCode};
use serde_json::Value;

use super::json::UnambiguousValue;
use crate::ranking::SortCriterion;

/// Most elements in a list of attributes.
const MAX_ATTRIBUTE_COUNT: usize = 1000;
/// Most criteria in `sort`.
const MAX_SORT_CRITERION_COUNT: usize = 32;

pub(super) struct Parameter<'a> {
    pub name: &'a str,
    pub value: Value,
    /// The path of the enclosing JSON object, or `None` in a query string, whose values are strings.
    parent_path: Option<&'a str>,
}

/// Calls `visit` with each member of the JSON object `body`.
pub(super) fn visit_body(
    body: &[u8],
    visit: impl FnMut(Parameter<'_>) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    if body.is_empty() {
        return Err(ApiError::new(ErrorCode::MissingPayload, "A json payload is missing."));
    }
    let UnambiguousValue(value) = serde_json::from_slice(body).map_err(|error| {
        let message = format!("The json payload provided is malformed. `{error}`.");
        ApiError::new(ErrorCode::MalformedPayload, message)
    })?;
    Parameter::from_path("", value).visit_members(ErrorCode::BadRequest, visit)
}

/// Calls `visit` with each decoded name and value of a query string.
pub(super) fn visit_query_pairs(
    pairs: &[(String, String)],
    visit: impl FnMut(Parameter<'_>) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    (pairs.iter())
        .map(|(name, value)| Parameter { name, value: value.as_str().into(), parent_path: None })
        .try_for_each(visit)
}

impl<'a> Parameter<'a> {
    /// Creates the unnamed JSON value at `path`: the body or an array element.
    pub fn from_path(path: &'a str, value: Value) -> Self {
        Self { name: "", value, parent_path: Some(path) }
    }

    fn get_path(&self) -> String {
        let separator = if self.name.is_empty() || self.is_in_query() { "" } else { "." };
        format!("{}{separator}{}", self.parent_path.unwrap_or_default(), self.name)
    }

    fn is_in_query(&self) -> bool {
        self.parent_path.is_none()
    }

    fn describe_location(&self) -> String {
        match self.get_path() {
            path if path.is_empty() => path,
            path if self.is_in_query() => format!(" in parameter `{path}`"),
            path => format!(" at `{path}`"),
        }
    }

    pub fn create_value_error(&self, code: ErrorCode, cause: &str) -> ApiError {
        ApiError::new(code, format!("Invalid value{}: {cause}", self.describe_location()))
    }

    fn create_type_error(&self, code: ErrorCode, expected: &str) -> ApiError {
        let json = format!("{:.200}", self.value.to_string());
        let actual = match &self.value {
            Value::String(text) if self.is_in_query() => {
                return self.create_value_error(
                    code,
                    &format!("could not parse `{text:.200}` as {expected}"),
                );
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
        let location = self.describe_location();
        ApiError::new(
            code,
            format!("Invalid value type{location}: expected {expected}, but found {actual}"),
        )
    }

    /// `expected_names` are separated by spaces.
    pub fn create_unknown_error(&self, expected_names: &str) -> ApiError {
        let subject = match self.parent_path {
            None => format!("parameter `{:.200}`", self.name),
            Some("") => format!("field `{:.200}`", self.name),
            Some(path) => format!("field `{:.200}` inside `{path}`", self.name),
        };
        let names = expected_names.replace(' ', "`, `");
        ApiError::new(
            ErrorCode::BadRequest,
            format!("Unknown {subject}: expected one of `{names}`"),
        )
    }

    /// Accepts only the values that leave an unsupported feature off, which SDKs send by default.
    pub fn reject_if_enabled(self) -> Result<(), ApiError> {
        match &self.value {
            Value::Null | Value::Bool(false) => Ok(()),
            Value::Array(elements) if elements.is_empty() => Ok(()),
            Value::String(text) if self.is_in_query() && text == "false" => Ok(()),
            _ => {
                let message = format!("The parameter `{}` is not supported.", self.name);
                Err(ApiError::new(ErrorCode::FeatureNotSupported, message))
            }
        }
    }

    pub fn visit_members(
        self,
        code: ErrorCode,
        mut visit: impl FnMut(Parameter<'_>) -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        let path = self.get_path();
        let Value::Object(members) = self.value else {
            return Err(self.create_type_error(code, "an object"));
        };
        (members.into_iter()).try_for_each(|(name, value)| {
            visit(Parameter { name: &name, value, parent_path: Some(&path) })
        })
    }

    pub fn read_optional<T>(
        self,
        code: ErrorCode,
        read: impl FnOnce(Self, ErrorCode) -> Result<T, ApiError>,
    ) -> Result<Option<T>, ApiError> {
        if self.value.is_null() { Ok(None) } else { read(self, code).map(Some) }
    }

    fn parse_query_value<T: std::str::FromStr>(&self) -> Option<T> {
        self.value.as_str().filter(|_| self.is_in_query())?.parse().ok()
    }

    pub fn read_integer(self, code: ErrorCode) -> Result<usize, ApiError> {
        let value =
            self.value.as_u64().map(|value| value as usize).or_else(|| self.parse_query_value());
        value.ok_or_else(|| self.create_type_error(code, "a positive integer"))
    }

    /// Reads a number from 0 to `maximum`. `cause` describes a violation of that range.
    pub fn read_float(self, code: ErrorCode, maximum: f64, cause: &str) -> Result<f64, ApiError> {
        match self.value.as_f64().or_else(|| self.parse_query_value()) {
            Some(value) if (0.0..=maximum).contains(&value) => Ok(value),
            Some(_) => Err(self.create_value_error(code, cause)),
            None => Err(self.create_type_error(code, "a number")),
        }
    }

    pub fn read_boolean(self, code: ErrorCode) -> Result<bool, ApiError> {
        let value = self.value.as_bool().or_else(|| self.parse_query_value());
        value.ok_or_else(|| self.create_type_error(code, "a boolean"))
    }

    pub fn read_string(self, code: ErrorCode) -> Result<String, ApiError> {
        match self.value {
            Value::String(text) => Ok(text),
            _ => Err(self.create_type_error(code, "a string")),
        }
    }

    /// Reads an array, or a comma-separated list in a query string.
    pub fn read_array(self, code: ErrorCode, max_length: usize) -> Result<Vec<Value>, ApiError> {
        let is_in_query = self.is_in_query();
        let elements = match self.value {
            Value::Array(elements) => elements,
            Value::String(text) if is_in_query => text
                .split(',')
                .map(str::trim)
                .filter(|text| !text.is_empty())
                .map(Value::from)
                .collect(),
            _ => return Err(self.create_type_error(code, "an array")),
        };
        if elements.len() > max_length {
            let message = format!(
                "`{}` has {} elements, but the limit is {max_length}.",
                self.name,
                elements.len()
            );
            return Err(ApiError::new(code, message));
        }
        Ok(elements)
    }

    pub fn read_strings(self, code: ErrorCode) -> Result<Vec<String>, ApiError> {
        let Self { name, parent_path, .. } = self;
        let read_element = |(index, value)| match value {
            Value::String(text) => Ok(text),
            _ => Parameter { name: &format!("{name}[{index}]"), value, parent_path }
                .read_string(code),
        };
        self.read_array(code, MAX_ATTRIBUTE_COUNT)?
            .into_iter()
            .enumerate()
            .map(read_element)
            .collect()
    }

    pub fn read_filter(self, code: ErrorCode) -> Result<Option<Filter>, ApiError> {
        // A query string holds the array form as JSON text.
        let array = self.parse_query_value::<Value>().filter(Value::is_array);
        Filter::from_json(array.as_ref().unwrap_or(&self.value), code)
    }

    pub fn read_sort(self, code: ErrorCode) -> Result<Vec<SortCriterion>, ApiError> {
        let criteria = self.read_optional(code, Self::read_strings)?.unwrap_or_default();
        if criteria.len() > MAX_SORT_CRITERION_COUNT {
            return Err(ApiError::new(
                code,
                format!("`sort` has more than {MAX_SORT_CRITERION_COUNT} criteria."),
            ));
        }
        let parse_criterion = |text: &String| match text.rsplit_once(':') {
            _ if text.starts_with("_geoPoint(") => Err(ApiError::new(
                ErrorCode::FeatureNotSupported,
                "Sorting by `_geoPoint` is not supported.",
            )),
            Some((field, direction @ ("asc" | "desc"))) => {
                Ok(SortCriterion { field: field.to_owned(), descending: direction == "desc" })
            }
            _ => Err(ApiError::new(
                code,
                format!(
                    "Invalid syntax for the sort parameter: expected expression ending by `:asc` \
                     or `:desc`, found `{text}`."
                ),
            )),
        };
        criteria.iter().map(parse_criterion).collect()
    }
}
