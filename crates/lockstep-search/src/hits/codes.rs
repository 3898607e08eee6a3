//! Finds the part numbers and codes of a query in a value. They match the whole value or its end.

use lockstep_index::analysis::{
    AttributeRole, CODE_END, CodeRules, MAX_WORD_BYTES, MIN_PARTIAL_KEY_BYTES, Namespace,
    TokenList, canonicalize_code, write_literal_head,
};

use super::text_match::{TextMatch, is_match, measure_prefix};
use crate::query::{Alternative, Pattern, TermMask};

pub(super) struct CodeMatcher<'a> {
    pub codes: Vec<&'a Alternative>,
    /// The index has the default separators.
    pub is_text_plain: bool,
}

impl CodeMatcher<'_> {
    /// Outside `partNumberAttributes`, a code matches only from the start of a value.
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
        let mut best: Option<(&str, TermMask, usize, bool)> = None;
        let codes = self.codes.iter().filter(|code| code.scope.contains(role));
        let rules = CodeRules {
            is_part_number: role.is_part_number,
            has_part_number_name: role.names_parts,
        };
        rules.visit_all_keys(tokens, buffer, |key, token, is_whole, is_literal| {
            key.extend((is_whole && !is_literal).then_some(CODE_END));
            for code in codes.clone() {
                if let Pattern::Term { namespace, text: term, is_prefix } = &code.pattern
                    && is_whole == (*namespace == Namespace::Codes)
                    && is_match(key, term, *is_prefix)
                    && best.is_none_or(|(_, terms, ..)| {
                        terms.count_ones() < code.coverage.terms.count_ones()
                    })
                {
                    best = Some((
                        term.trim_end_matches(CODE_END),
                        code.coverage.terms,
                        token,
                        is_literal,
                    ));
                }
            }
        });
        let has_head = role.is_part_number
            && write_literal_head(
                tokens.iter().map(|token| token.text),
                MIN_PARTIAL_KEY_BYTES,
                buffer,
            );
        let find_head = || {
            codes.clone().filter(|_| has_head).find_map(|code| match &code.pattern {
                Pattern::Term { text: head, .. } if buffer.starts_with(&**head) => {
                    Some((head.len(), code.coverage.terms))
                }
                _ => None,
            })
        };
        if best.is_none()
            && let Some((length, query_positions)) = find_head()
        {
            let is_complete = |prefix: &str| {
                prefix.matches(char::is_alphanumeric).map(str::len).sum::<usize>() >= length
            };
            return Some(TextMatch {
                start: 0,
                end: measure_prefix(text, buffer, is_complete),
                query_positions,
            });
        }
        let (key, query_positions, token, is_literal) = best?;
        let (start, mut canonical) = (tokens.get(token)?.start, String::new());
        let length = measure_prefix(&text[start..], buffer, |prefix| {
            if prefix.ends_with(char::is_alphanumeric) {
                canonical.clear();
                if is_literal {
                    write_literal_head([prefix].into_iter(), usize::MAX, &mut canonical);
                } else {
                    canonicalize_code([prefix].into_iter(), &mut canonical);
                }
            }
            canonical.ends_with(key) || prefix.len() > MAX_WORD_BYTES
        });
        Some(TextMatch { start, end: start + length, query_positions })
    }
}
