//! The rows of a price index, and the reasons for which one is invalid.

use std::borrow::Cow;

use lockstep_types::{ApiError, ErrorCode};

use crate::columns::{Number, normalize_facet_text};
use crate::{
    PriceListFormat, find_nested_value, is_valid_document_id, iterate_fields, parse_document_id,
    strip_parent_path, unescape_string,
};

/// The JSON of each group attribute that a factor row has, in the order of `groupAttributes`.
pub(crate) type GroupValues<'a> = [Option<&'a str>; PriceListFormat::MAX_GROUP_ATTRIBUTE_COUNT];

/// Ids are escaped as in canonical JSON.
pub(crate) struct PriceRow<'a> {
    pub list: &'a str,
    pub rule: PriceRule<'a>,
}

pub(crate) enum PriceRule<'a> {
    Net { document_id: &'a str, price: f64 },
    Factor { factor: f64, group_values: GroupValues<'a> },
}

/// Returns the id of a list in a request, a key or a token, or the cause if `value` is none.
pub fn parse_list_id(value: &serde_json::Value) -> Result<String, String> {
    match value {
        serde_json::Value::String(id) if is_valid_document_id(id) => Ok(id.clone()),
        serde_json::Value::Number(number) if !number.is_f64() => Ok(number.to_string()),
        _ => Err(format!(
            "`{:.100}` is no list id. Expected an integer, or a string that is valid as a \
             document id",
            value.to_string()
        )),
    }
}

/// Returns the value of the JSON of a number or of a numeric string.
pub(crate) fn parse_number(json: &str) -> Option<f64> {
    let number = match json.strip_prefix('"') {
        Some(_) => Number::from_text(&normalize_facet_text(&read_scalar_text(json)?)),
        None => Number::parse(json),
    };
    number.map(Number::to_f64)
}

/// Returns the content of a JSON string, or the spelling of a number or a boolean.
pub(crate) fn read_scalar_text(json: &str) -> Option<Cow<'_, str>> {
    match json.as_bytes().first()? {
        b'"' => Some(unescape_string(&json[1..json.len() - 1])),
        b'[' | b'{' => None,
        _ => Some(json.into()),
    }
}

fn parse_amount(name: &str, json: &str) -> Result<f64, String> {
    let amount = parse_number(json).filter(|amount| *amount >= 0.0);
    amount.ok_or_else(|| format!("`{name}` must be a number of at least 0, but is `{json:.100}`"))
}

fn parse_id<'a>(name: &str, json: &'a str) -> Result<&'a str, String> {
    parse_document_id(json).map_err(|_| {
        format!(
            "`{name}` must be an integer or a string that is valid as an id, but is `{json:.100}`"
        )
    })
}

/// Whether `object` has a value at a path that differs from `path`, but not after `normalize`.
pub(crate) fn has_other_spelling(object: &str, path: &str, normalize: fn(&str) -> String) -> bool {
    find_other_spelling(object, (path, false), normalize)
}

/// `is_other` tells whether the path of `object` itself has another spelling.
fn find_other_spelling(
    object: &str,
    (path, is_other): (&str, bool),
    normalize: fn(&str) -> String,
) -> bool {
    iterate_fields(object).filter(|field| field.value != "null").any(|field| {
        let name = field.name();
        let normalized_name = normalize(&name);
        let mut ends = path.match_indices('.').map(|(end, _)| end).chain([path.len()]);
        let Some(end) = ends.find(|&end| normalize(&path[..end]) == normalized_name) else {
            return false;
        };
        let is_other = is_other || path[..end] != name;
        match strip_parent_path(path, &path[..end]) {
            None => is_other,
            Some(rest) => {
                field.value.starts_with('{')
                    && find_other_spelling(field.value, (rest, is_other), normalize)
            }
        }
    })
}

/// `id` is escaped.
pub(crate) fn create_row_error(id: &str, cause: &str) -> ApiError {
    ApiError::new(ErrorCode::InvalidPriceRow, format!("The price row `{id}` is invalid: {cause}."))
}

fn read_group_values<'a>(
    json: &'a str,
    format: &PriceListFormat,
) -> Result<GroupValues<'a>, String> {
    let paths = format.group_attributes.iter().map(String::as_str);
    if let Some(path) = paths
        .clone()
        .chain(["documentId", "price"])
        .find(|path| has_other_spelling(json, path, str::to_lowercase))
    {
        return Err(format!("a factor row must not have `{path}` in another letter case"));
    }
    let mut values = GroupValues::default();
    for (value, path) in values.iter_mut().zip(paths) {
        *value = find_nested_value(json, path).filter(|json| *json != "null");
        let is_in_array = || {
            let mut parents = crate::iterate_parent_paths(path);
            parents.any(|it| find_nested_value(json, it).is_some_and(|it| it.starts_with('[')))
        };
        if value.is_some_and(|json| read_scalar_text(json).is_none()) || is_in_array() {
            return Err(format!("`{path}` must be one string, number or boolean"));
        }
    }
    Ok(values)
}

impl<'a> PriceRow<'a> {
    /// Reads a canonical document. Returns the cause if it is no valid row.
    pub fn parse(json: &'a str, format: &PriceListFormat) -> Result<Self, String> {
        let mut values = [None; PriceListFormat::ROW_ATTRIBUTES.len()];
        for field in iterate_fields(json).filter(|field| field.value != "null") {
            let index = PriceListFormat::ROW_ATTRIBUTES.iter().position(|name| *name == field.key);
            index.inspect(|&index| values[index] = Some(field.value));
        }
        let [list, rule @ ..] = values;
        let list = parse_id("list", list.ok_or("it has no `list`")?)?;
        let rule = match rule {
            [Some(id), Some(price), None] => PriceRule::Net {
                document_id: parse_id("documentId", id)?,
                price: parse_amount("price", price)?,
            },
            [None, None, Some(factor)] => PriceRule::Factor {
                factor: parse_amount("factor", factor)?,
                group_values: read_group_values(json, format)?,
            },
            [.., Some(_)] => {
                return Err("a row with `factor` must not have `documentId` or `price`".into());
            }
            _ => return Err("it needs either `documentId` and `price`, or `factor`".into()),
        };
        Ok(Self { list, rule })
    }

    /// Fails with `invalid_price_row` unless the document `json` with the escaped `id` is valid.
    pub fn validate(id: &str, json: &str, format: &PriceListFormat) -> Result<(), ApiError> {
        PriceRow::parse(json, format).map(drop).map_err(|cause| create_row_error(id, &cause))
    }
}
