//! Corrects the bounds of JSON records whose quotes or braces are unbalanced.

use std::ops::Range;

use lockstep_types::DocumentFormat;
use serde::de::IgnoredAny;

use crate::document::{SyntaxError, find_string_end};

/// Returns the record that the matching braces at `range` belong to, and its error if it has other
/// bounds. Fails if they may enclose several elements of an array.
pub(super) fn correct_record_bounds(
    format: DocumentFormat,
    bytes: &[u8],
    range: Range<usize>,
) -> Result<(Range<usize>, Option<Box<SyntaxError>>), SyntaxError> {
    let (start, text, rest) = (range.start, &bytes[range.clone()], &bytes[range.end..]);
    let quote_message = "a string is not closed, or has a quote that is not escaped";
    let reject_until =
        |end, message| Ok((start..end, Some(Box::new(SyntaxError::new(start, message)))));
    match format {
        DocumentFormat::Csv { .. } | DocumentFormat::StrictCsv { .. } => {}
        DocumentFormat::Json => {
            let ends_element = |prefix: &[u8]| {
                let element = prefix.trim_ascii_end().strip_suffix(b",");
                element.is_some_and(|element| element.trim_ascii_end().ends_with(b"}"))
            };
            if find_enclosed_object(text, |it| ends_element(it) || ends_line(it)).is_some() {
                return Err(SyntaxError::new(start, quote_message));
            }
        }
        DocumentFormat::Ndjson | DocumentFormat::StoredNdjson => {
            if let Some(offset) = find_enclosed_object(text, ends_line) {
                return reject_until(start + text[..offset].trim_ascii_end().len(), quote_message);
            }
            if let Some(offset) = rest.iter().position(|byte| !b" \t\r\n,]".contains(byte))
                && rest[offset] != b'{'
                && let length = measure_invalid_record(rest, format)
                && offset < length
            {
                return reject_until(range.end + length, "text follows the object's closing brace");
            }
        }
    }
    Ok((range, None))
}

/// Returns the length of the first line. In NDJSON that includes the indented and closing lines
/// after it, whose objects are nested values.
pub(super) fn measure_invalid_record(input: &[u8], format: DocumentFormat) -> usize {
    let is_continued = |offset: &usize| {
        let next_byte = input[*offset..].iter().find(|byte| !b"\r\n".contains(byte));
        format == DocumentFormat::Ndjson && next_byte.is_some_and(|byte| b" \t]}".contains(byte))
    };
    let line_ends = memchr::memchr2_iter(b'\r', b'\n', input);
    let is_first_terminator =
        |offset: &usize| *offset == 0 || !b"\r\n".contains(&input[offset - 1]);
    line_ends
        .filter(is_first_terminator)
        .find(|offset| !is_continued(offset))
        .unwrap_or(input.len())
}

fn ends_line(text: &[u8]) -> bool {
    matches!(text.last(), Some(b'\r' | b'\n'))
}

/// After an unpaired quote, the text between strings reads as strings. In an invalid `record`,
/// returns the offset of the first `{` that ends such a string after a prefix that `is_boundary`.
fn find_enclosed_object(record: &[u8], is_boundary: impl Fn(&[u8]) -> bool) -> Option<usize> {
    memchr::memchr(b'{', &record[1..])?;
    let mut offset = 0;
    loop {
        offset += memchr::memchr(b'"', &record[offset..])?;
        offset = find_string_end(record, offset + 1)?.0 + 1;
        if let Some(prefix) = record[..offset - 1].trim_ascii_end().strip_suffix(b"{")
            && is_boundary(prefix)
        {
            return serde_json::from_slice::<IgnoredAny>(record).is_err().then_some(prefix.len());
        }
    }
}
