//! Finds the part numbers and codes of a query in a value.

use std::ops::Range;

use lockstep_index::analysis::{
    AttributeRole, CODE_END, CodePattern, Namespace, TokenList, canonicalize_code,
    is_code_character, visit_codes,
};

use super::text_match::{TextMatch, measure_prefix};
use crate::query::{Alternative, Pattern, TermMask};

pub(super) struct CodeMatcher<'a> {
    pub codes: Vec<&'a Alternative>,
    /// The index has the default separators.
    pub is_text_plain: bool,
}

impl CodeMatcher<'_> {
    /// Outside part number attributes, a code matches only from the start of a value.
    pub fn may_match(&self, role: AttributeRole, text: &str) -> bool {
        let first = text.bytes().find(|&byte| byte != b'0').filter(u8::is_ascii_alphanumeric);
        let first = first.filter(|_| self.is_text_plain && !role.is_part_number);
        let may_start = |key: &str| {
            let key_first = key.bytes().find(|&byte| byte != b'0');
            first
                .zip(key_first)
                .is_none_or(|(first, key_first)| first.to_ascii_lowercase() == key_first)
        };
        self.codes.iter().any(|code| {
            code.scope.contains(role)
                && matches!(&code.pattern, Pattern::Term { text: key, .. } if may_start(key))
        })
    }

    /// The match of a code that covers the most terms.
    pub fn find_match(
        &self,
        (text, tokens): (&str, &TokenList),
        role: AttributeRole,
        buffer: &mut String,
    ) -> Option<TextMatch> {
        if !self.may_match(role, text) {
            return None;
        }
        let mut best: Option<(TermMask, usize, usize)> = None;
        visit_codes(tokens, role.is_part_number, buffer, |code, start| {
            for Alternative { pattern, scope, coverage, .. } in &self.codes {
                if scope.contains(role)
                    && best.is_none_or(|it| it.0.count_ones() < coverage.terms.count_ones())
                    && let Some(length) = match_code(pattern, code, start == 0)
                {
                    best = Some((coverage.terms, start, start + length));
                }
            }
        });
        let (query_positions, start, end) = best?;
        let (start, end) = locate_code_range(text, tokens, start..end, buffer)?;
        Some(TextMatch { start, end, query_positions })
    }
}

/// Returns how many bytes of `code` match `pattern`. `code` is of a whole value, or else a suffix.
fn match_code(pattern: &Pattern, code: &str, is_whole: bool) -> Option<usize> {
    match pattern {
        Pattern::Term { namespace, text, is_prefix }
            if is_whole == (*namespace == Namespace::Codes) =>
        {
            match text.split_once(CODE_END) {
                Some((canonical, _)) => {
                    (canonicalize_code(code) == canonical).then_some(code.len())
                }
                None => {
                    CodePattern { code: text.as_bytes(), is_prefix: *is_prefix }.match_code(code)
                }
            }
        }
        _ => None,
    }
}

/// Returns the offsets in `text` of the characters that form the bytes `range` of its code.
fn locate_code_range(
    text: &str,
    tokens: &TokenList,
    range: Range<usize>,
    buffer: &mut String,
) -> Option<(usize, usize)> {
    let measure_code = |word: &str| word.matches(is_code_character).map(str::len).sum::<usize>();
    let (mut start, mut token_end) = (0, 0);
    for token in tokens.iter() {
        let token_start = token_end;
        token_end += measure_code(token.text);
        let mut locate_offset = |offset: usize| {
            let is_complete = |prefix: &str| token_start + measure_code(prefix) >= offset;
            token.start + measure_prefix(&text[token.start..token.end], buffer, is_complete)
        };
        if range.start == token_start {
            start = token.start;
        } else if (token_start..token_end).contains(&range.start) {
            start = locate_offset(range.start);
            start += text[start..token.end].find(char::is_alphanumeric).unwrap_or(0);
        }
        if range.end <= token_end {
            let end = if range.end == token_end { token.end } else { locate_offset(range.end) };
            return (start < end).then_some((start, end));
        }
    }
    None
}
