//! Validation of a JSON document and its conversion to canonical form, in one pass.
//!
//! A tree parser would round numbers and allocate for each value; this pass copies bytes.

use std::collections::HashMap;
use std::ops::Range;

use lockstep_codec::encoding::find_json_string_delimiter;

use crate::limits::{MAX_FIELD_COUNT, MAX_FIELD_PATH_BYTES, MAX_NESTING_DEPTH, MAX_PATH_EXPANSION};

/// The dots of shorter paths are not counted for `MAX_PATH_EXPANSION`.
const MIN_LONG_PATH_BYTES: usize = 64;

/// Invalid input at a byte offset.
#[derive(Debug)]
pub struct SyntaxError {
    pub offset: usize,
    pub message: String,
}

impl SyntaxError {
    #[cold]
    pub fn new(offset: usize, message: impl Into<String>) -> Self {
        Self { offset, message: message.into() }
    }

    pub fn add_offset(mut self, base_offset: usize) -> Self {
        self.offset += base_offset;
        self
    }
}

/// Finds the closing quote of the string whose content begins at `offset`. Also returns whether
/// the content has a backslash or a control character.
#[inline]
pub(crate) fn find_string_end(bytes: &[u8], mut offset: usize) -> Option<(usize, bool)> {
    let mut has_escapes = false;
    loop {
        while let Some(block) = bytes.get(offset..)?.first_chunk() {
            let length = find_json_string_delimiter(block);
            if length < block.len() {
                offset += length;
                break;
            }
            offset += block.len();
        }
        let byte = *bytes.get(offset)?;
        if byte == b'"' {
            return Some((offset, has_escapes));
        }
        has_escapes |= byte == b'\\' || byte < 0x20;
        offset += if byte == b'\\' { 2 } else { 1 };
    }
}

/// Returns the end of the JSON number at `start`, if it is well formed and finite as an `f64`.
#[inline(always)]
fn find_number_end(text: &str, start: usize) -> Option<usize> {
    let bytes = text.as_bytes();
    let skip_digits = |offset: usize| {
        let count = bytes[offset..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        (count > 0).then_some(offset + count)
    };
    let mut offset = start + usize::from(bytes.get(start) == Some(&b'-'));
    offset = if bytes.get(offset) == Some(&b'0') { offset + 1 } else { skip_digits(offset)? };
    if bytes.get(offset) == Some(&b'.') {
        offset = skip_digits(offset + 1)?;
    }
    let has_exponent = matches!(bytes.get(offset), Some(b'e' | b'E'));
    if has_exponent {
        let has_sign = matches!(bytes.get(offset + 1), Some(b'+' | b'-'));
        offset = skip_digits(offset + 1 + usize::from(has_sign))?;
    }
    let may_overflow = has_exponent || offset - start > f64::MAX_10_EXP as usize;
    (!may_overflow || text[start..offset].parse().is_ok_and(f64::is_finite)).then_some(offset)
}

pub fn is_json_number(text: &str) -> bool {
    find_number_end(text, 0) == Some(text.len())
}

/// Output positions of an object member: its quoted key, and the end of its value.
struct Member {
    key: Range<usize>,
    end: usize,
}

/// Converts documents to canonical form, reusing its buffers.
#[derive(Default)]
pub struct Normalizer {
    /// Lifts `MAX_FIELD_COUNT` and `MAX_PATH_EXPANSION`, which a merged document may exceed.
    pub is_input_stored: bool,
    output: String,
    members: Vec<Member>,
}

impl Normalizer {
    /// Returns the canonical form of the JSON object `input`, which is borrowed if it has that form.
    pub fn normalize<'a>(&'a mut self, input: &'a str) -> Result<&'a str, SyntaxError> {
        self.output.clear();
        self.members.clear();
        let mut parser = Parser {
            input,
            offset: 0,
            copied_offset: 0,
            field_count: 0,
            max_field_count: if self.is_input_stored { usize::MAX } else { MAX_FIELD_COUNT },
            total_path_bytes: 0,
            output: &mut self.output,
            members: &mut self.members,
        };
        if parser.peek_token() != Some(b'{') {
            return Err(parser.create_error("a document must be a JSON object"));
        }
        parser.parse_object(1, 0)?;
        if parser.peek_token().is_some() {
            return Err(parser.create_error("trailing characters"));
        }
        if !self.is_input_stored
            && parser.total_path_bytes > MAX_PATH_EXPANSION * parser.get_output_position()
        {
            let message = format!(
                "the dotted field paths of a document exceed the limit of {MAX_PATH_EXPANSION} \
                 times its size (use shorter keys, or fewer dots in them)"
            );
            return Err(SyntaxError::new(0, message));
        }
        if parser.copied_offset == 0 {
            return Ok(input);
        }
        parser.flush_input();
        Ok(&self.output)
    }
}

/// The output so far is `output` followed by `input[copied_offset..offset]`.
struct Parser<'a> {
    input: &'a str,
    offset: usize,
    copied_offset: usize,
    field_count: usize,
    max_field_count: usize,
    total_path_bytes: usize,
    output: &'a mut String,
    members: &'a mut Vec<Member>,
}

impl Parser<'_> {
    #[cold]
    fn create_error(&self, message: impl Into<String>) -> SyntaxError {
        SyntaxError::new(self.offset, message)
    }

    fn get_output_position(&self) -> usize {
        self.output.len() + self.offset - self.copied_offset
    }

    /// Returns the bytes of a token by its output positions. No flush splits a token.
    fn get_token(&self, range: &Range<usize>) -> &[u8] {
        match range.start.checked_sub(self.output.len()) {
            Some(distance) => {
                &self.input.as_bytes()[self.copied_offset + distance..][..range.len()]
            }
            None => &self.output.as_bytes()[range.clone()],
        }
    }

    #[inline(never)]
    fn flush_input(&mut self) {
        self.output.push_str(&self.input[self.copied_offset..self.offset]);
        self.copied_offset = self.offset;
    }

    /// Drops whitespace and returns the next byte.
    #[inline(always)]
    fn peek_token(&mut self) -> Option<u8> {
        let bytes = self.input.as_bytes();
        if *bytes.get(self.offset)? <= b' ' {
            self.flush_input();
            while matches!(bytes.get(self.offset), Some(b' ' | b'\t' | b'\n' | b'\r')) {
                self.offset += 1;
            }
            self.copied_offset = self.offset;
        }
        bytes.get(self.offset).copied()
    }

    #[inline(always)]
    fn consume_token(&mut self, expected: u8) -> bool {
        let is_present = self.peek_token() == Some(expected);
        self.offset += usize::from(is_present);
        is_present
    }

    #[inline(always)]
    fn parse_string(&mut self) -> Result<(), SyntaxError> {
        let (quote_offset, has_escapes) =
            find_string_end(self.input.as_bytes(), self.offset + 1)
                .ok_or_else(|| self.create_error("unterminated string"))?;
        if has_escapes {
            self.rewrite_string(quote_offset + 1)?;
        }
        self.offset = quote_offset + 1;
        Ok(())
    }

    #[inline(never)]
    fn rewrite_string(&mut self, end: usize) -> Result<(), SyntaxError> {
        let canonical = serde_json::from_str::<String>(&self.input[self.offset..end])
            .and_then(|content| serde_json::to_string(&content))
            .map_err(|_| self.create_error("invalid escape or control character in a string"))?;
        self.flush_input();
        self.output.push_str(&canonical);
        self.copied_offset = end;
        Ok(())
    }

    #[inline(always)]
    fn parse_value(&mut self, depth: usize, path_bytes: usize) -> Result<(), SyntaxError> {
        match self.peek_token() {
            Some(b'"') => return self.parse_string(),
            Some(b'{' | b'[') if depth == MAX_NESTING_DEPTH => {
                let message = format!("nesting exceeds the limit of {MAX_NESTING_DEPTH} levels");
                return Err(self.create_error(message));
            }
            Some(b'{') => return self.parse_object(depth + 1, path_bytes),
            Some(b'[') => return self.parse_array(depth + 1, path_bytes),
            Some(b'-' | b'0'..=b'9') => {
                self.offset = find_number_end(self.input, self.offset)
                    .ok_or_else(|| self.create_error("invalid or out-of-range number"))?;
            }
            _ => {
                self.offset += ["true", "false", "null"]
                    .iter()
                    .find(|literal| self.input[self.offset..].starts_with(**literal))
                    .ok_or_else(|| self.create_error("expected value"))?
                    .len();
            }
        }
        Ok(())
    }

    fn parse_array(&mut self, depth: usize, path_bytes: usize) -> Result<(), SyntaxError> {
        self.offset += 1;
        if self.consume_token(b']') {
            return Ok(());
        }
        self.parse_value(depth, path_bytes)?;
        while self.consume_token(b',') {
            self.parse_value(depth, path_bytes)?;
        }
        if self.consume_token(b']') {
            Ok(())
        } else {
            Err(self.create_error("expected `,` or `]`"))
        }
    }

    /// `prefix_bytes` is the length of the object's path with its trailing dot.
    fn parse_object(&mut self, depth: usize, prefix_bytes: usize) -> Result<(), SyntaxError> {
        self.offset += 1;
        if self.consume_token(b'}') {
            return Ok(());
        }
        let first_member = self.members.len();
        let mut key_filter = 0_u64;
        let mut may_have_duplicates = false;
        loop {
            let key = self.parse_key(prefix_bytes)?;
            may_have_duplicates =
                may_have_duplicates || self.may_repeat_key(&key, first_member, &mut key_filter);
            if !self.consume_token(b':') {
                return Err(self.create_error("expected `:`"));
            }
            self.parse_value(depth, prefix_bytes + key.len() - 1)?;
            self.members.push(Member { key, end: self.get_output_position() });
            if !self.consume_token(b',') {
                break;
            }
        }
        if may_have_duplicates {
            self.remove_duplicate_keys(first_member);
        }
        self.members.truncate(first_member);
        if self.consume_token(b'}') {
            Ok(())
        } else {
            Err(self.create_error("expected `,` or `}`"))
        }
    }

    #[inline]
    fn parse_key(&mut self, prefix_bytes: usize) -> Result<Range<usize>, SyntaxError> {
        if self.peek_token() != Some(b'"') {
            return Err(self.create_error("key must be a string"));
        }
        let start = self.get_output_position();
        self.parse_string()?;
        let key = start..self.get_output_position();
        self.field_count += 1;
        if self.field_count > self.max_field_count {
            let message = format!("a document exceeds the limit of {MAX_FIELD_COUNT} fields");
            return Err(self.create_error(message));
        }
        let path_bytes = prefix_bytes + key.len() - 2;
        self.total_path_bytes += path_bytes;
        if path_bytes >= MIN_LONG_PATH_BYTES {
            let dots = memchr::memchr_iter(b'.', self.get_token(&key));
            self.total_path_bytes += dots.map(|offset| prefix_bytes + offset - 1).sum::<usize>();
        }
        if path_bytes > MAX_FIELD_PATH_BYTES {
            let message = format!("a field path exceeds the limit of {MAX_FIELD_PATH_BYTES} bytes");
            return Err(self.create_error(message));
        }
        Ok(key)
    }

    /// Returns `false` only if `key` is new in its object. `key_filter` is a one-word Bloom filter
    /// that skips most comparisons.
    #[inline]
    fn may_repeat_key(
        &self,
        key: &Range<usize>,
        first_member: usize,
        key_filter: &mut u64,
    ) -> bool {
        let token = self.get_token(key);
        let bit = 1 << ((token.len() * 11 + usize::from(token[1])) % 64);
        let is_filter_hit = *key_filter & bit != 0;
        *key_filter |= bit;
        let members = &self.members[first_member..];
        is_filter_hit
            && (members.len() > 64
                || members.iter().any(|member| self.get_token(&member.key) == token))
    }

    /// Keeps the first position and the last value of each key of the current object.
    fn remove_duplicate_keys(&mut self, first_member: usize) {
        self.flush_input();
        let members = &self.members[first_member..];
        let mut last_members: HashMap<&str, &str> = members
            .iter()
            .map(|member| {
                (&self.output[member.key.clone()], &self.output[member.key.start..member.end])
            })
            .collect();
        let unique_members: Vec<&str> = members
            .iter()
            .filter_map(|member| last_members.remove(&self.output[member.key.clone()]))
            .collect();
        let content = unique_members.join(",");
        self.output.replace_range(members[0].key.start.., &content);
    }
}
