//! Record boundaries in JSON and NDJSON payloads.

use super::Token;
use crate::document::{SyntaxError, find_string_end};

/// The position in the structure around the documents.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum JsonSplitter {
    /// NDJSON: objects separated by whitespace.
    Stream,
    Start,
    AfterOpeningBracket,
    AfterElement,
    AfterComma,
    End,
}

impl JsonSplitter {
    pub fn is_complete(self) -> bool {
        matches!(self, Self::Stream | Self::End)
    }

    pub fn read_token(&mut self, input: &[u8], is_last: bool) -> Result<Token, SyntaxError> {
        let reject = |message| Err(SyntaxError::new(0, message));
        let next_state = match (*self, input[0]) {
            (state, b' ' | b'\t' | b'\r' | b'\n') => state,
            (Self::Stream, b'{') => Self::Stream,
            (Self::Start, b'{') => Self::End,
            (Self::Start, b'[') => Self::AfterOpeningBracket,
            (Self::AfterOpeningBracket | Self::AfterComma, b'{') => Self::AfterElement,
            (Self::AfterOpeningBracket | Self::AfterElement, b']') => Self::End,
            (Self::AfterElement, b',') => Self::AfterComma,
            (Self::AfterElement, _) => return reject("expected `,` or `]`"),
            (Self::AfterComma, b']') => return reject("trailing comma"),
            (Self::Stream, b'[') => {
                return reject("expected an object (send an array as `application/json`)");
            }
            (Self::Stream, _) => return reject("expected an object"),
            (Self::End, b'{') => {
                return reject("a second top-level value (send NDJSON as `application/x-ndjson`)");
            }
            (Self::End, _) => return reject("trailing characters"),
            _ => return reject("data are neither an object nor a list of objects"),
        };
        let token = match input[0] {
            b'{' => match measure_object(input) {
                Some(length) => Token::Record(length),
                None if is_last => return reject("unterminated object"),
                None => return Ok(Token::Incomplete),
            },
            _ => Token::Separator(1),
        };
        *self = next_state;
        Ok(token)
    }
}

/// Returns the length of the object that begins `input`, by matching braces outside strings.
fn measure_object(input: &[u8]) -> Option<usize> {
    // Without nested objects or escapes, a brace is outside strings after an even quote count.
    let first_match = memchr::memchr3(b'}', b'{', b'\\', &input[1..])? + 1;
    let has_odd_quote_count = memchr::memchr_iter(b'"', &input[..first_match]).count() % 2 == 1;
    if input[first_match] == b'}' && !has_odd_quote_count {
        return Some(first_match + 1);
    }
    let mut depth = 0_usize;
    let mut offset = 0;
    loop {
        match *input.get(offset)? {
            b'"' => (offset, _) = find_string_end(input, offset + 1)?,
            b'{' => depth += 1,
            b'}' if depth == 1 => return Some(offset + 1),
            b'}' => depth -= 1,
            _ => {}
        }
        offset += 1;
    }
}
