//! The values that several kinds of requests share: filters, sort criteria and attribute lists.

use lockstep_index::columns::SortDirection;
use lockstep_index::filter::Filter;
use lockstep_parameters::{FromParameter, Parameter, Rejection};
use lockstep_types::{ApiError, ErrorCode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Most elements in a list of attributes.
const MAX_ATTRIBUTE_COUNT: usize = 1000;
/// Most criteria in `sort`.
const MAX_SORT_CRITERION_COUNT: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortCriterion {
    pub field: String,
    pub descending: bool,
}

impl SortCriterion {
    pub fn get_direction(&self) -> SortDirection {
        if self.descending { SortDirection::Descending } else { SortDirection::Ascending }
    }
}

/// A filter as JSON: an expression, or an array of expressions and arrays of them.
#[derive(Clone, Debug, Default)]
pub struct FilterJson(pub Value);

impl FromParameter for FilterJson {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        // A query string holds the array form as JSON text.
        let array = parameter.parse_query_value::<Value>().filter(Value::is_array);
        Ok(Self(array.unwrap_or(parameter.value)))
    }

    fn build_schema() -> Value {
        let element = json!({"anyOf": [String::build_schema(), Vec::<String>::build_schema()]});
        json!({
            "anyOf": [{"type": ["string", "null"]}, {"type": "array", "items": element}],
            "description": "An expression, or an array whose elements must all match. An inner \
                            array matches if any of its expressions does.",
        })
    }
}

pub(super) fn parse_filter(
    code: ErrorCode,
) -> impl FnOnce(FilterJson) -> Result<Option<Filter>, Rejection> {
    move |FilterJson(json)| Ok(Filter::from_json(&json, code)?)
}

pub(super) fn check_length<T>(elements: Vec<T>, max_length: usize) -> Result<Vec<T>, Rejection> {
    if elements.len() > max_length {
        return Err(
            format!("it has {} elements, but the limit is {max_length}.", elements.len()).into()
        );
    }
    Ok(elements)
}

pub(super) fn check_names(names: Option<Vec<String>>) -> Result<Option<Vec<String>>, Rejection> {
    names.map(|names| check_length(names, MAX_ATTRIBUTE_COUNT)).transpose()
}

pub(super) fn parse_sort(
    code: ErrorCode,
) -> impl FnOnce(Option<Vec<String>>) -> Result<Vec<SortCriterion>, Rejection> {
    let parse_criterion = move |text: &String| match text.rsplit_once(':') {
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
                "Invalid syntax for the sort parameter: expected expression ending by `:asc` or \
                 `:desc`, found `{text}`."
            ),
        )),
    };
    move |criteria| {
        let criteria = check_length(criteria.unwrap_or_default(), MAX_SORT_CRITERION_COUNT)?;
        Ok(criteria.iter().map(parse_criterion).collect::<Result<_, _>>()?)
    }
}
