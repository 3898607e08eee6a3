//! The `facetRanges` parameter.

use std::collections::BTreeMap;

use lockstep_index::columns::Number;
use lockstep_parameters::{FromParameter, Members, Parameter, Rejection};
use lockstep_types::ApiError;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::values::check_length;

const MAX_PATH_COUNT: usize = 100;
const MAX_BOUND_COUNT: usize = 100;

/// The strictly ascending bounds of each path. A range begins at each, and ends before the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FacetRanges(pub BTreeMap<String, Vec<Number>>);

struct Bounds(Vec<Number>);

fn parse_bounds(values: Vec<Value>) -> Result<Bounds, Rejection> {
    let parse_bound = |value: Value| {
        let number = value.as_number().and_then(|number| Number::parse(&number.to_string()));
        number.ok_or_else(|| format!("expected numbers, but found `{:.200}`", value.to_string()))
    };
    let values = check_length(values, MAX_BOUND_COUNT)?;
    let bounds = values.into_iter().map(parse_bound).collect::<Result<Vec<_>, _>>()?;
    match bounds.windows(2).find(|pair| pair[0] >= pair[1]) {
        Some([left, right]) => {
            Err(format!("expected ascending bounds, but {right} follows {left}").into())
        }
        _ if bounds.is_empty() => Err("expected at least one bound".into()),
        _ => Ok(Bounds(bounds)),
    }
}

impl FromParameter for Bounds {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        parameter.convert(parse_bounds)
    }

    fn build_schema() -> Value {
        json!({"type": "array", "items": {"type": "number"}, "minItems": 1, "maxItems": MAX_BOUND_COUNT})
    }
}

impl FromParameter for FacetRanges {
    fn read(mut parameter: Parameter<'_>) -> Result<Self, ApiError> {
        // A query string holds the object as JSON text.
        if let Some(object) = parameter.parse_query_value::<Value>().filter(Value::is_object) {
            parameter.value = object;
        }
        parameter.convert(|Members::<Bounds>(members)| {
            let members = check_length(members, MAX_PATH_COUNT)?.into_iter();
            Ok(Self(members.map(|(path, Bounds(bounds))| (path, bounds)).collect()))
        })
    }

    fn build_schema() -> Value {
        Members::<Bounds>::build_schema()
    }
}
