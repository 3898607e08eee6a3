//! Reads runs of terms as part numbers and other codes.
//!
//! A different number is a different part. So one key must cover a whole run of groups: a match is
//! never assembled from several keys, and never leaves out a neighboring group.

use std::ops::RangeInclusive;

use itertools::Itertools;
use lockstep_index::analysis::{
    CODE_END, Gap, MIN_CODE_KEY_BYTES, MIN_PARTIAL_KEY_BYTES, Namespace, Phrase, TokenKind,
    canonicalize_code, has_dotted_groups, is_code_token, is_code_truncated, is_named_code,
    pad_partial_key, write_literal_head, write_spelling_hash,
};
use smallvec::SmallVec;

use super::MatchKind::*;
use super::{Coverage, Query, QueryText, Scope, Term, TermKind};

/// The most groups with spaces between them in a code that is not the whole query.
const MAX_GROUP_COUNT: usize = 6;
/// The most letters before and after a run of groups that may belong to the same part number.
const MAX_LEADING_LETTERS: usize = 3;
const MAX_TRAILING_LETTERS: usize = 2;
/// A longer ignored word at an end of the query, such as `for`, is more likely a word than a group.
const MAX_IGNORED_GROUP_LETTERS: usize = 2;
const MAX_PRICE_DIGITS: usize = 8;
/// The most zeros that an unfinished run of digits may omit if it has some of its leading zeros.
const MAX_OMITTED_ZERO_COUNT: usize = 3;

/// Consecutive terms that may be one code.
struct Span<'a> {
    key: String,
    /// The letters and digits as typed, if zeros leave too short a key.
    literal: Option<String>,
    /// See [`list_literal_prefixes`]. If there are any, `key` is no prefix.
    literal_prefixes: Vec<String>,
    /// The key as the end of a part number, if zeros leave it too short.
    padded_key: Option<String>,
    /// See [`is_named_code`]. A fraction, or a decimal among few digits, makes a query a size.
    is_named_code: bool,
    spelling: &'a str,
    coverage: Coverage,
    /// A separator at the end of the query does not end a code, which has separators inside.
    is_unfinished: bool,
}

impl<'a> Span<'a> {
    /// `token_range` has the terms from `first` to `last`, and may have ignored words around them.
    fn new(
        text: &'a QueryText<'_>,
        first: usize,
        last: usize,
        token_range: RangeInclusive<usize>,
    ) -> Self {
        let tokens = text.iterate_tokens(*token_range.start(), *token_range.end());
        let mut key = String::with_capacity(24);
        canonicalize_code(tokens.clone().map(|token| token.text), &mut key);
        let mut literal = String::new();
        let has_zeros = key.len() < MIN_PARTIAL_KEY_BYTES
            && write_literal_head(
                tokens.clone().map(|token| token.text),
                MIN_PARTIAL_KEY_BYTES,
                &mut literal,
            );
        let padded_key = has_zeros.then(|| {
            let mut padded_key = key.clone();
            pad_partial_key(tokens.clone().map(|token| token.text), &mut padded_key);
            padded_key
        });
        // In `OC.205.1`, the first dot shows that dots are separators.
        let has_dot_separator = tokens.clone().tuple_windows().any(|(left, right)| {
            left.kind == TokenKind::Word && text.text.get(left.end..right.start) == Some(".")
        });
        let min_digit_count = MIN_CODE_KEY_BYTES - usize::from(has_dot_separator);
        let literal_prefixes = match last + 1 == text.terms.len() {
            true => list_literal_prefixes(tokens.clone().map(|token| token.text), &key),
            false => Vec::new(),
        };
        let is_size = tokens.clone().any(|token| {
            token.text.contains('/')
                || (!is_plain(token.text)
                    && key.bytes().filter(u8::is_ascii_digit).count() < min_digit_count)
        });
        let is_named_code = !key.is_empty() && !is_size && is_named_code(tokens.clone());
        let is_truncated = is_code_truncated(tokens.clone().map(|token| token.text));
        let bounds =
            tokens.map(|token| token.start..token.end).reduce(|first, last| first.start..last.end);
        let is_last = last + 1 == text.terms.len();
        Self {
            key,
            literal: (has_zeros && literal.len() >= MIN_PARTIAL_KEY_BYTES).then_some(literal),
            literal_prefixes,
            padded_key: padded_key.filter(|key| key.len() >= MIN_PARTIAL_KEY_BYTES),
            is_named_code,
            spelling: &text.text[bounds.unwrap_or_default()],
            coverage: Coverage {
                is_whole_query: first == 0 && is_last,
                is_truncated,
                ..Coverage::from_span(first, last)
            },
            is_unfinished: is_last && text.allows_prefix(),
        }
    }

    fn add_whole_keys(&self, scope: Scope, has_part_numbers: bool, query: &mut Query) {
        let mut term = String::with_capacity(self.key.len() + 8);
        term.push_str(&self.key);
        term.push(CODE_END);
        query.add_term(self.coverage, (RespelledCode, scope), Namespace::Codes, &term, true);
        if has_part_numbers {
            write_spelling_hash(self.spelling, &mut term);
            query.add_term(self.coverage, (Code, scope), Namespace::Codes, term, false);
        } else if (MIN_CODE_KEY_BYTES..=MAX_PRICE_DIGITS).contains(&self.key.len())
            && self.key.bytes().all(|byte| byte.is_ascii_digit())
        {
            // A value such as `4249.17` is indexed like a price, and has no key.
            let (integer, fraction) = self.key.split_at(self.key.len() - 2);
            let class = (RespelledCode, Scope::PartNumbers);
            query.add_term(
                self.coverage,
                class,
                Namespace::Words,
                [integer, ".", fraction].concat(),
                false,
            );
        }
    }

    fn add_partial_keys(&self, scope: Scope, has_part_numbers: bool, query: &mut Query) {
        let coverage = Coverage { is_whole_query: false, ..self.coverage };
        if let Some(literal) = self.literal.as_ref().filter(|_| self.is_unfinished) {
            query.add_term(coverage, (CodePrefix, scope), Namespace::Codes, literal, true);
        }
        if let Some(key) = self.padded_key.as_ref().filter(|_| has_part_numbers) {
            query.add_term(coverage, (PartialCode, scope), Namespace::PartialCodes, key, false);
        }
        for prefix in self.literal_prefixes.iter().filter(|_| self.is_unfinished) {
            query.add_term(coverage, (CodePrefix, scope), Namespace::Codes, prefix, true);
            if has_part_numbers {
                let class = (PartialCodePrefix, scope);
                query.add_term(coverage, class, Namespace::PartialCodes, prefix, true);
            }
        }
        if self.key.len() < MIN_PARTIAL_KEY_BYTES {
            return;
        }
        let is_prefix = self.is_unfinished && self.literal_prefixes.is_empty();
        if is_prefix {
            query.add_term(coverage, (CodePrefix, scope), Namespace::Codes, &self.key, true);
        }
        if has_part_numbers {
            query.add_term(
                coverage,
                (PartialCode, scope),
                Namespace::PartialCodes,
                &self.key,
                false,
            );
            if is_prefix {
                query.add_term(
                    coverage,
                    (PartialCodePrefix, scope),
                    Namespace::PartialCodes,
                    &self.key,
                    true,
                );
            }
        }
    }
}

/// Lists the prefixes of keys that stand for `pieces`, if their `key` is no reliable prefix without
/// its zeros: it is too short, it lacks a whole run of digits as in `R0A`, or it ends as `A02` does.
fn list_literal_prefixes<'a>(pieces: impl Iterator<Item = &'a str>, key: &str) -> Vec<String> {
    let mut literal = String::new();
    if !write_literal_head(pieces, usize::MAX, &mut literal)
        || literal.len() < MIN_PARTIAL_KEY_BYTES
    {
        return Vec::new();
    }
    let head = literal.trim_end_matches(|character: char| character.is_ascii_digit());
    let last_run = &literal[head.len()..];
    let mut runs = literal.split(|character: char| !character.is_ascii_digit());
    if key.len() < MIN_PARTIAL_KEY_BYTES
        || runs.any(|run| !run.is_empty() && run.bytes().all(|digit| digit == b'0'))
    {
        vec![literal]
    } else if last_run.starts_with('0') {
        (0..=MAX_OMITTED_ZERO_COUNT)
            .map(|count| [head, &"0".repeat(count), last_run].concat())
            // Before a letter the run is complete, so its zeros do not count.
            .chain(('a'..='z').map(|letter| format!("{key}{letter}")))
            .collect()
    } else {
        Vec::new()
    }
}

pub(super) fn build_part_number_query(text: &QueryText<'_>) -> Option<Query> {
    let terms = &text.terms;
    let has_part_numbers = !text.options.settings.part_number_attributes.is_empty();
    if (!has_part_numbers && text.options.has_strategy)
        || !terms.iter().any(Term::is_numeric)
        || terms.iter().any(|term| term.kind == TermKind::Phrase)
        || !text.negations.is_empty()
        || text.budget.is_exhausted
    {
        return None;
    }
    let mut span = Span::new(text, 0, terms.len() - 1, 0..=text.tokens.len() - 1);
    if !has_part_numbers && !span.is_named_code {
        return None;
    }
    span.coverage = Coverage {
        is_whole_query: true,
        is_truncated: span.coverage.is_truncated,
        ..Coverage::from_span(0, 0)
    };
    let mut query =
        Query { alternatives: Vec::with_capacity(8), term_count: 1, ..Query::default() };
    span.add_whole_keys(Scope::PartNumbers, has_part_numbers, &mut query);
    span.add_partial_keys(Scope::PartNumbers, has_part_numbers, &mut query);
    let (coverage, class) = (Coverage::from_span(0, 0), (Mention, Scope::ExceptPartNumbers));
    query.add_verbatim_phrase(coverage, class, text.tokens.iter());
    if span.key.len() >= MIN_CODE_KEY_BYTES
        && (has_part_numbers
            || text.tokens.iter().all(|token| is_plain(token.text))
            || has_dotted_groups(text.tokens.iter()))
    {
        let class = (Mention, Scope::OtherAttributes);
        span.key.push(CODE_END);
        query.add_term(coverage, class, Namespace::Codes, span.key, true);
    }
    Some(query)
}

/// Adds the part numbers that equal a phrase, a negation or a synonym, or end with it.
pub(super) fn add_quoted_part_number(
    text: &QueryText<'_>,
    phrase: &Phrase,
    coverage: Coverage,
    query: &mut Query,
) {
    if !text.options.settings.part_number_attributes.is_empty() {
        let mut key = String::new();
        let words = std::iter::once(phrase.spelling.as_str());
        canonicalize_code(words.clone(), &mut key);
        let coverage = Coverage { is_truncated: is_code_truncated(words.clone()), ..coverage };
        let term = format!("{key}{CODE_END}");
        query.add_term(coverage, (RespelledCode, Scope::PartNumbers), Namespace::Codes, term, true);
        pad_partial_key(words, &mut key);
        query.add_term(
            coverage,
            (PartialCode, Scope::PartNumbers),
            Namespace::PartialCodes,
            key,
            false,
        );
    }
}

pub(super) fn add_code_spans(text: &QueryText<'_>, query: &mut Query) {
    let (terms, has_part_numbers) =
        (&text.terms, !text.options.settings.part_number_attributes.is_empty());
    if !has_part_numbers && !terms.iter().any(Term::is_numeric) {
        return;
    }
    let is_group = |term: &Term| {
        term.kind != TermKind::Phrase
            && text.iterate_tokens(term.first_token, term.last_token).all(is_code_token)
    };
    let is_boundary = |index: usize| match terms.get(index.wrapping_sub(1)).zip(terms.get(index)) {
        Some((left, right)) => {
            right.gap >= Gap::Space
                || (right.gap > Gap::None && !(is_group(left) && is_group(right)))
                || [left, right].iter().any(|term| !text.get_word(term.first_token).is_ascii())
        }
        None => true,
    };
    let boundaries =
        SmallVec::<[usize; 16]>::from_iter((0..=terms.len()).filter(|&index| is_boundary(index)));
    for (start_index, &first) in boundaries.iter().enumerate() {
        for (group_count, &end) in (1..).zip(&boundaries[start_index + 1..]) {
            let (inner, before, after) =
                (&terms[first..end], terms[..first].last(), terms.get(end));
            let has_number = inner.iter().any(Term::is_numeric);
            let is_whole_query = inner.len() == terms.len();
            let is_compact = inner[1..].iter().all(|term| term.gap < Gap::Space);
            let has_only_groups = group_count <= MAX_GROUP_COUNT && inner.iter().all(is_group);
            let is_run = has_number && has_only_groups;
            let is_part_number = (has_part_numbers || has_number) && (is_compact || is_whole_query);
            // Short words beside other words are one part number only as a whole.
            let is_letter_run = has_part_numbers && has_only_groups && !is_run && !is_part_number;
            if inner.iter().any(|term| term.kind == TermKind::Phrase)
                || !(is_run || is_part_number || is_letter_run)
            {
                continue;
            }
            // A negation ends a run of groups.
            if (inner[0].first_token..inner[inner.len() - 1].first_token)
                .any(|it| text.is_negated(it))
            {
                break;
            }
            let select_attached = |neighbor: Option<&Term>, index: usize, max_letters: usize| {
                let is_attached = neighbor.is_some_and(|term| {
                    term.is_numeric()
                        || (has_number && text.get_word(term.first_token).len() <= max_letters)
                });
                if is_attached { 1 << index } else { 0 }
            };
            let neighbors = select_attached(before, first.wrapping_sub(1), MAX_LEADING_LETTERS)
                | select_attached(after, end, MAX_TRAILING_LETTERS);
            let is_plain = inner.iter().all(|term| is_plain(text.get_word(term.last_token)))
                || has_dotted_groups(
                    text.iterate_tokens(terms[first].first_token, terms[end - 1].last_token),
                );
            for (token_range, omits_group) in list_token_ranges(text, first, end - 1) {
                let mut span = Span::new(text, first, end - 1, token_range);
                let is_long = span.key.len() >= MIN_CODE_KEY_BYTES;
                let omits_group = has_number && omits_group;
                let is_isolated = neighbors == 0 && !omits_group;
                let is_code = is_run && is_long && is_plain;
                if !is_code && !has_part_numbers && !span.is_named_code {
                    continue;
                }
                let scope = if is_code { Scope::All } else { Scope::PartNumbers };
                if is_isolated || (is_long && (has_part_numbers || is_compact)) {
                    span.add_whole_keys(scope, has_part_numbers, query);
                } else if (has_part_numbers || is_compact) && has_number && !omits_group {
                    span.coverage.neighbors = neighbors;
                    span.add_whole_keys(Scope::PartNumbers, has_part_numbers, query);
                }
                if is_isolated && !is_letter_run && (is_code || has_part_numbers) {
                    span.add_partial_keys(scope, has_part_numbers, query);
                }
            }
        }
    }
}

/// Lists the tokens that the terms from `first` to `last` may stand for in a code. A stop word or
/// minor word is no term, but may be a group: always if no space separates it, and otherwise in one
/// of two readings. With each range, tells whether it omits such a group at an end of the query.
fn list_token_ranges(
    text: &QueryText<'_>,
    first: usize,
    last: usize,
) -> impl Iterator<Item = (RangeInclusive<usize>, bool)> {
    let (terms, tokens) = (&text.terms, &text.tokens);
    let lower_bound = terms[..first].last().map_or(0, |term| term.last_token + 1);
    let upper_bound = terms.get(last + 1).map_or(tokens.len(), |term| term.first_token);
    let is_ignored_group = |index: usize| {
        (lower_bound..upper_bound).contains(&index)
            && tokens.get(index).is_some_and(is_code_token)
            && !text.is_negated(index)
    };
    let touches_previous = |index: usize| tokens.get(index).is_some_and(|it| it.gap < Gap::Space);
    let (mut start, mut end) = (terms[first].first_token, terms[last].last_token);
    while touches_previous(start) && is_ignored_group(start.wrapping_sub(1)) {
        start -= 1;
    }
    while touches_previous(end + 1) && is_ignored_group(end + 1) {
        end += 1;
    }
    let list_bounds = |bound: usize, neighbor: usize, edge: usize| {
        let is_group = is_ignored_group(neighbor);
        let omits_group = is_group
            && neighbor == edge
            && text.get_word(neighbor).len() <= MAX_IGNORED_GROUP_LETTERS;
        [(bound, omits_group)].into_iter().chain(is_group.then_some((neighbor, false)))
    };
    let starts = list_bounds(start, start.wrapping_sub(1), 0);
    let ends = list_bounds(end, end + 1, tokens.len() - 1);
    starts.cartesian_product(ends).map(|(start, end)| (start.0..=end.0, start.1 || end.1))
}

/// Outside `partNumberAttributes`, `1/2` and `1.2` must not match `12`.
fn is_plain(token: &str) -> bool {
    token.bytes().all(|byte| byte.is_ascii_alphanumeric())
}
