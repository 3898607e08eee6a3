//! Primary key inference and document ids.

use std::borrow::Cow;

use lockstep_types::{ApiError, ErrorCode};

use super::{iterate_fields, strip_parent_path, unescape_string};
use crate::limits::MAX_DOCUMENT_ID_BYTES;

/// Longest excerpt of a document in an error message. Task errors enter the replicated log.
const MAX_EXCERPT_BYTES: usize = 600;

/// Whether `id` has 1 to 511 bytes and is safe in the path of a URL without encoding: it has no
/// control character, `#`, `?` or `%`, and no path segment `.` or `..`.
pub fn is_valid_document_id(id: &str) -> bool {
    let is_forbidden = |character: char| character.is_control() || "#?%".contains(character);
    // URL parsers treat a backslash as a slash.
    let has_dot_segment = || id.split(['/', '\\']).any(|segment| matches!(segment, "." | ".."));
    (1..=MAX_DOCUMENT_ID_BYTES).contains(&id.len())
        && (id.bytes().all(is_id_byte) || !id.contains(is_forbidden) && !has_dot_segment())
}

/// Whether `byte` is valid anywhere in an id, and needs no escape in JSON.
fn is_id_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_'
}

/// Returns `id` as canonical JSON escapes it. The engine compares and hashes ids in this form.
pub fn escape_document_id(id: &str) -> Cow<'_, str> {
    if id.contains(['"', '\\']) {
        id.replace('\\', r"\\").replace('"', r#"\""#).into()
    } else {
        id.into()
    }
}

/// Returns the id that a JSON value denotes, still escaped. `1` and `"1"` denote the same id.
pub fn parse_document_id(value: &str) -> Result<&str, ApiError> {
    let is_integer = || value.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-');
    let content = value.strip_prefix('"').and_then(|content| content.strip_suffix('"'));
    let id = content.or_else(|| is_integer().then_some(value));
    id.filter(|id| is_valid_document_id(&unescape_string(id))).ok_or_else(|| {
        let message = format!(
            "Document identifier `{}` is invalid. A document identifier is an integer, or a string \
             of 1 to {MAX_DOCUMENT_ID_BYTES} bytes without control characters, `#`, `?`, `%` and \
             the path segments `.` and `..`.",
            format_excerpt(value)
        );
        ApiError::new(ErrorCode::InvalidDocumentId, message)
    })
}

fn format_excerpt(text: &str) -> String {
    let end = text.floor_char_boundary(MAX_EXCERPT_BYTES);
    format!("{}{}", &text[..end], if end < text.len() { "..." } else { "" })
}

/// Collects every value at the dotted `path`, whose dots may belong to keys.
fn collect_nested_values<'a>(object: &'a str, path: &str, values: &mut Vec<&'a str>) {
    for field in iterate_fields(object) {
        let name = field.name();
        if name == path {
            values.push(field.value);
        } else if let Some(suffix) = strip_parent_path(path, &name)
            && field.value.starts_with('{')
        {
            collect_nested_values(field.value, suffix, values);
        }
    }
}

/// Handles the common case: a valid id in the first field, whose name needs no escape.
#[inline]
pub(crate) fn read_leading_id<'a>(document: &'a str, primary_key: &str) -> Option<&'a str> {
    let (bytes, key_end) = (document.as_bytes(), primary_key.len() + 2);
    let is_plain_match =
        |(stored, expected): (&u8, u8)| *stored == expected && is_id_byte(expected);
    let has_key = bytes.get(2..key_end)?.iter().zip(primary_key.bytes()).all(is_plain_match);
    let value = bytes[key_end..].strip_prefix(b"\":").filter(|_| has_key)?;
    let (start, length) = match value {
        [b'"', content @ ..] => {
            let length = content.iter().position(|&byte| !is_id_byte(byte))?;
            (key_end + 3, Some(length).filter(|&length| content[length] == b'"')?)
        }
        _ => {
            let length = value.iter().position(|byte| !byte.is_ascii_digit())?;
            (key_end + 2, Some(length).filter(|&length| matches!(value[length], b',' | b'}'))?)
        }
    };
    document.get(start..start + length).filter(|_| (1..=MAX_DOCUMENT_ID_BYTES).contains(&length))
}

/// Returns the id of a canonical document, as JSON escapes it.
pub fn extract_document_id<'a>(document: &'a str, primary_key: &str) -> Result<&'a str, ApiError> {
    let create_error = |code, problem| {
        let excerpt = format_excerpt(document);
        ApiError::new(code, format!("Document {problem} `{primary_key}` attribute: `{excerpt}`."))
    };
    if let Some(id) = read_leading_id(document, primary_key) {
        return Ok(id);
    }
    let value = if primary_key.contains('.') {
        let mut values = Vec::new();
        collect_nested_values(document, primary_key, &mut values);
        if values.len() > 1 {
            return Err(create_error(ErrorCode::InvalidDocumentId, "has more than one"));
        }
        values.pop()
    } else {
        iterate_fields(document).find(|field| field.name() == primary_key).map(|field| field.value)
    };
    let value = value.ok_or_else(|| {
        let mut error = create_error(ErrorCode::MissingDocumentId, "doesn't have a");
        let mut names = iterate_fields(document).map(|field| field.name());
        if let Some(name) = names.find(|name| name.trim().eq_ignore_ascii_case(primary_key)) {
            error.message += &format!(" Rename its attribute `{name}`: names must match exactly.");
        }
        error
    })?;
    parse_document_id(value)
}

/// Whether the last word of `name` is `id`, as in `id`, `part_id` and `BrandID`, but not `hybrid`.
fn ends_with_id_word(name: &str) -> bool {
    let Some((head, word)) = name.split_at_checked(name.len().saturating_sub(2)) else {
        return false;
    };
    let begins_word = |previous: char| {
        !previous.is_alphabetic() || word == "Id" || word == "ID" && previous.is_lowercase()
    };
    word.eq_ignore_ascii_case("id") && head.chars().next_back().is_none_or(begins_word)
}

/// Whether the values of an inferred `primary_key` must be distinct. A name such as `BrandID` can
/// refer to something other than the document.
pub fn requires_distinct_ids(primary_key: &str) -> bool {
    !primary_key.eq_ignore_ascii_case("id")
}

/// Selects the only top-level field of a canonical document whose last word is `id`.
pub fn infer_primary_key(document: &str) -> Result<String, ApiError> {
    let mut candidates: Vec<_> = iterate_fields(document)
        .map(|field| field.name())
        .filter(|name| ends_with_id_word(name))
        .collect();
    candidates.sort_unstable();
    let (code, cause) = match candidates.as_slice() {
        [name] => return Ok(name.to_string()),
        [] => (
            ErrorCode::IndexPrimaryKeyNoCandidateFound,
            "did not find any field ending with the word `id` in its name".to_owned(),
        ),
        [first, second, ..] => (
            ErrorCode::IndexPrimaryKeyMultipleCandidatesFound,
            format!(
                "found {} fields ending with `id` in their names: '{first}' and '{second}'",
                candidates.len()
            ),
        ),
    };
    let message = format!(
        "The primary key inference failed as the engine {cause}. Please specify the primary key \
         manually using the `primaryKey` query parameter."
    );
    Err(ApiError::new(code, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_word_id_is_a_key_candidate() {
        for name in ["id", "ID", "_id", "part_id", "Part ID", "BrandID", "partId", "SKUId"] {
            assert!(ends_with_id_word(name), "{name}");
        }
        for name in ["", "d", "hybrid", "Hybrid", "HYBRID", "valid", "fluid", "idle", "é", "€"] {
            assert!(!ends_with_id_word(name), "{name}");
        }
    }

    #[test]
    fn ids_are_safe_in_a_path() {
        for id in ["W 712/52", "a.b", "...", "a//b/", "3/8\"", "é", "a\\b"] {
            assert!(is_valid_document_id(id), "{id}");
            let json = serde_json::Value::from(id).to_string();
            assert_eq!(parse_document_id(&json).unwrap(), escape_document_id(id));
        }
        for id in ["", ".", "..", "a/../b", "./a", "..\\a", "a#", "a?", "a%20", "a\n", "\u{85}"] {
            assert!(!is_valid_document_id(id), "{id}");
        }
    }

    #[test]
    fn an_id_is_the_same_in_the_first_field_and_in_a_later_one() {
        let long_values = [0, 1].map(|excess| "1".repeat(MAX_DOCUMENT_ID_BYTES + excess));
        let values = r#"7 -7 7.5 7e1 "" "a-B_7" "a\"" "a.b" "é" null [7] {"id":7}"#.split(' ');
        for value in values.chain(long_values.iter().map(String::as_str)) {
            for key in ["id", "i", "id2"] {
                let documents = [
                    format!(r#"{{"{key}":{value},"a":1}}"#),
                    format!(r#"{{"a":1,"{key}":{value}}}"#),
                ];
                let [first, later] = documents.each_ref().map(|document| {
                    extract_document_id(document, "id").map_err(|error| error.code)
                });
                assert_eq!(first, later, "{key}: {value}");
            }
        }
    }
}
