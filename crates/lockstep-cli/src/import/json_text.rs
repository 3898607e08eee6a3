//! Reads and compares JSON as text, which keeps every digit of its numbers.

use std::collections::BTreeMap;

use serde_json::Value;
use serde_json::value::RawValue;

/// A value that is no object has no fields.
pub(super) fn parse_fields(json: &RawValue) -> BTreeMap<String, &RawValue> {
    serde_json::from_str(json.get()).unwrap_or_default()
}

/// Returns the value of a literal key, or else of a dotted path.
pub(super) fn find_value<'a>(document: &'a RawValue, path: &str) -> Option<&'a RawValue> {
    let fields = parse_fields(document);
    fields.get(path).copied().or_else(|| {
        path.match_indices('.')
            .find_map(|(offset, _)| find_value(fields.get(&path[..offset])?, &path[offset + 1..]))
    })
}

/// Calls `visit` with the dotted path of each value in the objects of `json`, down to `max_depth`.
pub(super) fn visit_values(
    json: &RawValue,
    prefix: &str,
    max_depth: usize,
    visit: &mut impl FnMut(&str, &RawValue),
) {
    for (name, value) in parse_fields(json) {
        let path = format!("{prefix}{name}");
        visit(&path, value);
        if max_depth > 0 && value.get().starts_with('{') {
            visit_values(value, &format!("{path}."), max_depth - 1, visit);
        }
    }
}

pub(super) fn is_number(json: &RawValue) -> bool {
    json.get().starts_with(|first: char| first == '-' || first.is_ascii_digit())
}

/// Compares numbers by value, and objects without regard to the order of their fields.
pub(super) fn is_equal_json(left: &RawValue, right: &RawValue) -> bool {
    let texts = [left.get(), right.get()];
    if texts[0] == texts[1] {
        return true;
    }
    if texts.iter().all(|text| text.starts_with('{')) {
        let (left, right) = (parse_fields(left), parse_fields(right));
        left.keys().eq(right.keys())
            && left.values().zip(right.values()).all(|(a, b)| is_equal_json(a, b))
    } else if let [Ok(left), Ok(right)] = texts.map(serde_json::from_str::<Vec<&RawValue>>) {
        left.len() == right.len() && left.iter().zip(right).all(|(a, b)| is_equal_json(a, b))
    } else if is_number(left) && is_number(right) {
        // Equal digits and equal approximations imply equal values.
        let [left, right] =
            texts.map(|text| (text.parse::<f64>().ok(), list_significant_digits(text)));
        left == right
    } else {
        let [left, right] = texts.map(|text| serde_json::from_str::<Value>(text).ok());
        left == right
    }
}

fn list_significant_digits(number: &str) -> String {
    let mantissa = number.split(['e', 'E']).next().unwrap_or(number);
    mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
}
