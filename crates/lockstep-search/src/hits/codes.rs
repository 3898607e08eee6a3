//! Finds the part numbers and codes of a query in a value.

use std::ops::Range;

use itertools::Itertools;
use lockstep_index::analysis::{
    AttributeRole, CODE_END, CodePattern, Namespace, TokenList, canonicalize_code,
    is_code_character, visit_codes,
};
use smallvec::SmallVec;

use super::text_match::{TextMatch, measure_prefix};
use crate::query::{Alternative, Pattern, Scope, TermMask};

/// The lowercase letters and the digits other than zero of a code. Every spelling has them in this order.
type Skeleton = SmallVec<[u8; 32]>;

/// Yields `None` for an escape, markup or a character that is not ASCII, which may be any letter.
#[inline]
fn iterate_skeleton(text: &str) -> impl Iterator<Item = Option<u8>> {
    text.bytes().filter_map(|byte| match byte {
        b'1'..=b'9' | b'a'..=b'z' | b'A'..=b'Z' => Some(Some(byte | 0x20)),
        b'\\' | b'<' | b'&' | 0x80.. => Some(None),
        _ => None,
    })
}

#[inline]
fn create_skeleton(text: &str) -> Option<Skeleton> {
    iterate_skeleton(text).collect()
}

/// Reads `text` only up to its first difference from `code`.
#[inline]
fn may_start_with(text: &str, code: &[u8]) -> bool {
    let mut bytes = iterate_skeleton(text);
    for &expected in code {
        match bytes.next() {
            Some(Some(byte)) if byte == expected => {}
            other => return other == Some(None),
        }
    }
    true
}

pub(super) struct CodeMatcher<'a> {
    codes: Vec<&'a Alternative>,
    /// The distinct skeletons of `codes`. That of a code that is not ASCII is empty.
    skeletons: Vec<(Scope, Skeleton)>,
    /// The index has the default separators.
    is_text_plain: bool,
}

impl<'a> CodeMatcher<'a> {
    pub fn new(codes: Vec<&'a Alternative>, is_text_plain: bool) -> Self {
        let skeletons = codes.iter().filter_map(|code| {
            let Pattern::Term { text, .. } = &code.pattern else { return None };
            let text = text.split(CODE_END).next().unwrap_or_default();
            Some((code.scope, create_skeleton(text).unwrap_or_default()))
        });
        Self { skeletons: skeletons.dedup().collect(), codes, is_text_plain }
    }

    pub fn is_empty(&self) -> bool {
        self.codes.is_empty()
    }

    #[inline]
    pub fn applies_to(&self, role: AttributeRole) -> bool {
        self.skeletons.iter().any(|(scope, _)| scope.contains(role))
    }

    /// Outside part number attributes, a code matches only from the start of a value.
    #[inline]
    pub fn may_match(&self, role: AttributeRole, text: &str) -> bool {
        self.applies_to(role) && (!self.is_text_plain || self.has_skeleton(role, text))
    }

    fn has_skeleton(&self, role: AttributeRole, text: &str) -> bool {
        let mut skeletons = self.skeletons.iter().filter(|(scope, _)| scope.contains(role));
        if !role.is_part_number {
            return skeletons.any(|(_, code)| may_start_with(text, code));
        }
        let Some(value) = create_skeleton(text) else { return true };
        skeletons.any(|(_, code)| {
            let Some(first) = code.first() else { return true };
            let mut starts = value.iter().positions(|byte| byte == first);
            starts.any(|start| value[start..].starts_with(code))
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
            let canonical = (start == 0).then(|| canonicalize_code(code));
            for Alternative { pattern, scope, coverage, .. } in &self.codes {
                if scope.contains(role)
                    && best.is_none_or(|it| it.0.count_ones() < coverage.terms.count_ones())
                    && let Some(length) = match_code(pattern, code, canonical.as_deref())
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

/// Returns how many bytes of `code` match `pattern`. `code` is that of a whole value, which has the
/// `canonical` form, or else a suffix.
fn match_code(pattern: &Pattern, code: &str, canonical: Option<&str>) -> Option<usize> {
    match pattern {
        Pattern::Term { namespace, text, is_prefix }
            if canonical.is_some() == (*namespace == Namespace::Codes) =>
        {
            match text.bytes().position(|byte| byte == CODE_END as u8) {
                Some(end) => (canonical == Some(&text[..end])).then_some(code.len()),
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
