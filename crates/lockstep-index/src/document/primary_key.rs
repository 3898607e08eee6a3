//! Primary key inference and document ids.

use lockstep_types::{ApiError, ErrorCode};

use super::iterate_fields;
use crate::limits::MAX_DOCUMENT_ID_BYTES;

/// Longest excerpt of a document in an error message. Task errors enter the replicated log.
const MAX_EXCERPT_BYTES: usize = 600;

/// Whether `id` has 1 to 511 bytes of `A-Z a-z 0-9 _ -`.
pub fn is_valid_document_id(id: &str) -> bool {
    (1..=MAX_DOCUMENT_ID_BYTES).contains(&id.len()) && id.bytes().all(is_id_byte)
}

fn is_id_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_'
}

/// Returns the id that a canonical JSON value denotes. `1` and `"1"` denote the same id.
fn parse_document_id(value: &str) -> Option<&str> {
    let id = match value.strip_prefix('"') {
        Some(content) => content.strip_suffix('"')?,
        None if value.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-') => value,
        None => return None,
    };
    is_valid_document_id(id).then_some(id)
}

fn format_excerpt(text: &str) -> String {
    let end = text.floor_char_boundary(MAX_EXCERPT_BYTES);
    format!("{}{}", &text[..end], if end < text.len() { "..." } else { "" })
}

/// Collects every value at the dotted `path`, whose dots may belong to keys.
fn collect_nested_values<'a>(object: &'a str, path: &str, values: &mut Vec<&'a str>) {
    for field in iterate_fields(object) {
        match path.strip_prefix(&*field.name()) {
            Some("") => values.push(field.value),
            Some(suffix) if suffix.starts_with('.') && field.value.starts_with('{') => {
                collect_nested_values(field.value, &suffix[1..], values);
            }
            _ => {}
        }
    }
}

/// Handles the common case: a valid id in the first field, whose name needs no escape.
#[inline]
fn read_leading_id<'a>(document: &'a str, primary_key: &str) -> Option<&'a str> {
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

pub(crate) fn extract_document_id<'a>(
    document: &'a str,
    primary_key: &str,
) -> Result<&'a str, ApiError> {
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
    let value =
        value.ok_or_else(|| create_error(ErrorCode::MissingDocumentId, "doesn't have a"))?;
    parse_document_id(value).ok_or_else(|| {
        let message = format!(
            "Document identifier `{}` is invalid. A document identifier can be of type integer or \
             string, only composed of alphanumeric characters (a-z A-Z 0-9), hyphens (-) and \
             underscores (_), and can not be more than {MAX_DOCUMENT_ID_BYTES} bytes.",
            format_excerpt(value)
        );
        ApiError::new(ErrorCode::InvalidDocumentId, message)
    })
}

/// Selects the only top-level field whose name ends with `id`, in any letter case.
pub(crate) fn infer_primary_key(document: &str) -> Result<String, ApiError> {
    let mut candidates: Vec<_> = iterate_fields(document)
        .map(|field| field.name())
        .filter(|name| name.to_lowercase().ends_with("id"))
        .collect();
    candidates.sort_unstable();
    let (code, cause) = match candidates.as_slice() {
        [name] => return Ok(name.to_string()),
        [] => (
            ErrorCode::IndexPrimaryKeyNoCandidateFound,
            "did not find any field ending with `id` in its name".to_owned(),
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
