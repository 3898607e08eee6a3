//! Reads runs of terms as part numbers and other codes.
//!
//! A different number is a different part. So one term of the index must cover a whole run of groups:
//! a match is never assembled from several, and never leaves out a neighboring group.

use std::ops::RangeInclusive;

use compact_str::CompactString;
use itertools::Itertools;
use lockstep_index::analysis::{
    Gap, MIN_CODE_KEY_BYTES, MIN_PARTIAL_KEY_BYTES, Namespace, Phrase, TokenKind, WholeCodeTerm,
    create_code, has_only_group_separators, is_code_token, select_spelling,
};
use smallvec::SmallVec;

use super::MatchKind::*;
use super::{Alternative, Coverage, Pattern, Query, QueryText, Scope, Term, TermKind};

/// The most groups with spaces between them in a code that is not the whole query.
const MAX_GROUP_COUNT: usize = 6;
/// The most letters before and after a run of groups that may belong to the same part number.
const MAX_LEADING_LETTERS: usize = 3;
const MAX_TRAILING_LETTERS: usize = 2;
/// A longer ignored word at an end of the query, such as `for`, is more likely a word than a group.
const MAX_IGNORED_GROUP_LETTERS: usize = 2;
/// The fewest letters of a brand that punctuation joins to the start of a number, and to its end.
const MIN_JOINED_LETTERS: [usize; 2] = [2, 3];
/// A number of this length is unlikely to equal a part's number by chance.
const MIN_UNIQUE_CODE_BYTES: usize = 8;
/// Words that introduce a number, and are no group of it.
const LABELS: [&str; 13] =
    ["art", "ean", "item", "mpn", "no", "nr", "oe", "oem", "part", "pn", "ref", "sku", "upc"];

/// Consecutive terms that may be one code.
struct Span {
    code: CompactString,
    term: WholeCodeTerm,
    coverage: Coverage,
    /// Other attributes match only a long code that cannot be a size.
    scope: Scope,
    /// It has a fraction, or is one decimal.
    is_size: bool,
    /// A separator at the end of the query does not end a code, which has separators inside.
    is_unfinished: bool,
}

impl Span {
    /// `token_range` has the terms from `first` to `last`, and may have ignored words around them.
    fn new(
        text: &QueryText<'_>,
        first: usize,
        last: usize,
        token_range: RangeInclusive<usize>,
    ) -> Self {
        let tokens = text.iterate_tokens(*token_range.start(), *token_range.end());
        let (code, is_truncated) = create_code(tokens.clone().map(|token| token.text));
        let bounds = tokens.clone().map(|token| token.start..token.end);
        let bounds = bounds.reduce(|first, last| first.start..last.end).unwrap_or_default();
        let term = WholeCodeTerm::new(&code, select_spelling(text.text, bounds));
        let is_code = term.get_canonical_form().len() >= MIN_CODE_KEY_BYTES
            && has_digit(&code)
            && has_only_group_separators(tokens.clone());
        let is_last = last + 1 == text.terms.len();
        Self {
            code,
            term,
            coverage: Coverage {
                is_whole_query: first == 0 && is_last,
                is_truncated,
                ..Coverage::from_span(first, last)
            },
            scope: if is_code { Scope::All } else { Scope::PartNumbers },
            is_size: is_size(tokens.map(|token| token.text)),
            is_unfinished: is_last && text.allows_prefix(),
        }
    }

    /// Whether the code may stand for values with other separators: `1/2` is not `12`.
    fn allows_other_spellings(&self) -> bool {
        let is_alone = self.coverage.is_whole_query;
        let min_length = if is_alone { MIN_PARTIAL_KEY_BYTES } else { MIN_CODE_KEY_BYTES };
        !self.is_size || self.code.len() >= min_length
    }

    /// Adds the values that equal the code. The first alternative makes it a complete part number.
    fn add_whole_codes(&self, query: &mut Query) {
        let Self { term, coverage, scope, .. } = self;
        let mut add_term = |coverage, kind, text: &str| {
            query.add_term(coverage, (kind, *scope), Namespace::Codes, text, kind != Code)
        };
        if self.is_size {
            add_term(*coverage, Code, term.as_str());
            if self.allows_other_spellings() {
                let coverage = Coverage { is_whole_query: false, ..*coverage };
                add_term(coverage, RespelledSize, term.get_canonical_prefix());
            }
            return;
        }
        if has_digit(&self.code) {
            add_term(*coverage, PaddedCode, term.get_canonical_prefix());
        }
        add_term(*coverage, RespelledCode, term.get_code_prefix());
        add_term(*coverage, Code, term.as_str());
    }

    /// Adds the values that start with the code, end with it or contain it.
    fn add_partial_codes(&self, query: &mut Query) {
        if self.code.len() < MIN_PARTIAL_KEY_BYTES || !self.allows_other_spellings() {
            return;
        }
        let coverage = Coverage { is_whole_query: false, ..self.coverage };
        let mut add_term = |kind, namespace, is_prefix| {
            query.add_term(coverage, (kind, self.scope), namespace, self.code.clone(), is_prefix)
        };
        add_term(PartialCode, Namespace::PartialCodes, false);
        if self.is_unfinished {
            add_term(PartialCodePrefix, Namespace::PartialCodes, true);
        }
        self.add_code_prefix(query);
    }

    /// Adds the values that start with the code.
    fn add_code_prefix(&self, query: &mut Query) {
        if self.is_unfinished
            && self.code.len() >= MIN_PARTIAL_KEY_BYTES
            && self.allows_other_spellings()
        {
            let coverage = Coverage { is_whole_query: false, ..self.coverage };
            query.add_term(
                coverage,
                (CodePrefix, self.scope),
                Namespace::Codes,
                self.code.clone(),
                true,
            );
        }
    }
}

fn has_digit(code: &str) -> bool {
    code.bytes().any(|byte| byte.is_ascii_digit())
}

/// Whether the normalized `words` have a fraction, or are one decimal.
fn is_size<'a>(words: impl Iterator<Item = &'a str> + Clone) -> bool {
    let has_separator =
        |word: &str, separator| word.contains(separator) && !word.contains(char::is_alphabetic);
    words.clone().any(|word| has_separator(word, '/'))
        || words.exactly_one().is_ok_and(|word| has_separator(word, '.'))
}

pub(super) fn build_part_number_query(text: &QueryText<'_>) -> Option<Query> {
    let terms = &text.terms;
    if terms.is_empty()
        || !text.tokens.iter().any(|token| has_digit(token.text))
        || terms.iter().any(|term| term.kind == TermKind::Phrase)
        || !text.negations.is_empty()
        || text.budget.is_exhausted
    {
        return None;
    }
    let mut span = Span::new(text, 0, terms.len() - 1, 0..=text.tokens.len() - 1);
    (span.coverage.terms, span.coverage.pairs) = (1, 0);
    let other_scope = std::mem::replace(&mut span.scope, Scope::PartNumbers);
    let mut query = Query {
        alternatives: Vec::with_capacity(8),
        term_count: 1,
        is_part_number: true,
        ..Query::default()
    };
    span.add_whole_codes(&mut query);
    span.add_partial_codes(&mut query);
    let (coverage, class) = (Coverage::from_span(0, 0), (Mention, Scope::ExceptPartNumbers));
    query.add_verbatim_phrase(coverage, class, text.tokens.iter());
    if other_scope == Scope::All {
        let (class, prefix) = ((Mention, Scope::OtherAttributes), span.term.get_canonical_prefix());
        query.add_term(coverage, class, Namespace::Codes, prefix, true);
    }
    query.alternatives.iter_mut().for_each(|it| it.coverage.is_part_number = true);
    Some(query)
}

pub(super) fn build_short_code_prefix(text: &QueryText<'_>) -> Option<(Alternative, Gap)> {
    let (terms, last) = (&text.terms, text.terms.len().checked_sub(1)?);
    let first_number = terms.iter().position(Term::is_numeric).filter(|it| it + 2 > last)?;
    // The `W` of `Mann W 7` is a group too.
    let is_letter =
        |index: usize| terms[index].kind == TermKind::Word && text.measure_term(index) == 1;
    let has_letter = first_number == last && last > 1 && is_letter(last - 1);
    let first = first_number - usize::from(has_letter);
    if first == 0
        || terms[first].gap == Gap::None
        || terms[first..].iter().any(|term| term.kind == TermKind::Phrase)
        || !text.negations.is_empty()
    {
        return None;
    }
    let span = Span::new(text, first, last, terms[first].first_token..=text.tokens.len() - 1);
    let is_short = span.code.len() < MIN_PARTIAL_KEY_BYTES && !span.is_size;
    let alternative = (is_short && span.is_unfinished).then(|| Alternative {
        pattern: Pattern::Term { namespace: Namespace::Codes, text: span.code, is_prefix: true },
        kind: NumberPrefix,
        scope: Scope::PartNumbers,
        coverage: Coverage { neighbors: (1 << first) - 1, needs_brand: true, ..span.coverage },
    })?;
    Some((alternative, terms[first].gap))
}

pub(super) fn is_unique_number(text: &QueryText<'_>) -> bool {
    let (tokens, last) = (&text.tokens, text.tokens.len() - 1);
    let is_brand = |index: usize, inner: usize| {
        let word = text.get_word(index);
        word.len() >= MIN_JOINED_LETTERS[0]
            && !has_digit(word)
            && tokens.get(inner).is_some_and(|it| it.gap > Gap::None)
    };
    create_code(tokens.iter().map(|token| token.text)).0.len() >= MIN_UNIQUE_CODE_BYTES
        && !is_brand(0, 1)
        && !is_brand(last, last)
}

pub(super) fn has_separate_word(text: &QueryText<'_>) -> bool {
    let is_separate = |index| text.tokens.get(index).is_none_or(|token| token.gap >= Gap::Space);
    text.tokens.iter().enumerate().any(|(index, token)| {
        token.kind == TokenKind::Word
            && !is_code_token(token)
            && !has_digit(token.text)
            && is_separate(index)
            && is_separate(index + 1)
    })
}

/// Adds the part numbers that equal a phrase, a negation or a synonym, or end with it.
pub(super) fn add_quoted_part_number(phrase: &Phrase, coverage: Coverage, query: &mut Query) {
    let (code, is_truncated) = create_code([phrase.spelling.as_str()].into_iter());
    let words = phrase.words.iter().map(|(word, _)| word.as_str());
    if is_size(words) && code.len() < MIN_CODE_KEY_BYTES {
        return;
    }
    let (coverage, term) = (Coverage { is_truncated, ..coverage }, WholeCodeTerm::new(&code, ""));
    let [whole, partial] = [RespelledCode, PartialCode].map(|kind| (kind, Scope::PartNumbers));
    query.add_term(coverage, whole, Namespace::Codes, term.get_canonical_prefix(), true);
    if code.len() >= MIN_PARTIAL_KEY_BYTES {
        query.add_term(coverage, partial, Namespace::PartialCodes, code, false);
    }
}

/// If the query `is_part_number`, a span has all its numbers, and one of all terms matches only the starts
/// of codes in other attributes.
pub(super) fn add_code_spans(text: &QueryText<'_>, is_part_number: bool, query: &mut Query) {
    let terms = &text.terms;
    // With `nonSeparatorTokens`, a word may have digits too.
    let is_numeric =
        |term: &Term| term.kind != TermKind::Phrase && has_digit(text.get_word(term.last_token));
    let is_group = |term: &Term| {
        is_numeric(term)
            || (term.kind == TermKind::Word
                && text.tokens.get(term.first_token).is_some_and(is_code_token))
    };
    let is_boundary = |index: usize| match terms.get(index.wrapping_sub(1)).zip(terms.get(index)) {
        Some((left, right)) => {
            right.gap >= Gap::Space
                || (right.gap > Gap::None && !(is_group(left) && is_group(right)))
                || [left, right].iter().any(|term| !text.get_word(term.first_token).is_ascii())
        }
        None => true,
    };
    // In `BMW-11427566327` and `11427566327/BMW`, the letters may be a brand instead of a group.
    let is_joined_word = |index: usize, side: usize| {
        let (word, outer) = match side {
            0 => (&terms[index - 1], &terms[..index]),
            _ => (&terms[index], &terms[index + 1..]),
        };
        let is_inside_number = match side {
            0 => (outer.windows(2).rev())
                .take_while(|it| it[1].gap < Gap::Space)
                .any(|it| is_numeric(&it[0])),
            _ => outer.iter().take_while(|it| it.gap < Gap::Space).any(is_numeric),
        };
        terms[index].gap == Gap::Punctuation
            && !is_numeric(word)
            && !is_inside_number
            && text.get_word(word.first_token).len() >= MIN_JOINED_LETTERS[side]
    };
    let [starts, ends] = [0, 1].map(|side| {
        let indexes = (0..=terms.len()).filter(|&it| is_boundary(it) || is_joined_word(it, side));
        SmallVec::<[usize; 16]>::from_iter(indexes)
    });
    for first in starts {
        for (group_count, &end) in (1..).zip(ends.iter().filter(|&&end| end > first)) {
            let (inner, before, after) =
                (&terms[first..end], terms[..first].last(), terms.get(end));
            let has_number = inner.iter().any(is_numeric);
            let is_unit =
                inner.len() == terms.len() || inner[1..].iter().all(|term| term.gap < Gap::Space);
            let is_run = group_count <= MAX_GROUP_COUNT && inner.iter().all(is_group);
            let [leading_word, trailing_word] = [(first, first.wrapping_sub(1)), (end, end)]
                .map(|(index, word)| if is_boundary(index) { 0 } else { 1 << word });
            let is_joined = leading_word | trailing_word != 0;
            if inner.iter().any(|term| term.kind == TermKind::Phrase)
                || !(is_unit || is_run)
                || (is_joined && !has_number)
                || (is_part_number && terms[..first].iter().chain(&terms[end..]).any(is_numeric))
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
                    is_numeric(term)
                        || (has_number && text.get_word(term.first_token).len() <= max_letters)
                });
                if is_attached { 1 << index } else { 0 }
            };
            let neighbors = select_attached(before, first.wrapping_sub(1), MAX_LEADING_LETTERS)
                | select_attached(after, end, MAX_TRAILING_LETTERS);
            for (token_range, omits_group) in list_token_ranges(text, first, end - 1) {
                let mut span = Span::new(text, first, end - 1, token_range);
                let is_long = span.term.get_canonical_form().len() >= MIN_CODE_KEY_BYTES;
                let is_complete = if has_number { !omits_group } else { neighbors == 0 };
                if inner.len() == terms.len() && is_part_number {
                    if std::mem::replace(&mut span.scope, Scope::OtherAttributes) == Scope::All {
                        span.add_code_prefix(query);
                    }
                    continue;
                }
                if is_long || is_complete {
                    let is_label = |it: &Term| LABELS.contains(&text.get_word(it.first_token));
                    let needs_leading_word = leading_word != 0
                        && span.term.get_canonical_form().len() < MIN_UNIQUE_CODE_BYTES
                        && !before.is_some_and(is_label);
                    span.coverage.neighbors = trailing_word
                        | if needs_leading_word { leading_word } else { 0 }
                        | if is_long { 0 } else { neighbors };
                    span.add_whole_codes(query);
                }
                // Short words beside other words are one part number only as a whole, and so is a
                // short number beside another number, which any price or stock level may equal.
                let is_beside_number = before.into_iter().chain(after).any(is_numeric);
                if is_complete && (has_number || is_unit) && (is_long || !is_beside_number) {
                    span.coverage.neighbors = neighbors | leading_word | trailing_word;
                    match is_joined {
                        true => span.add_code_prefix(query),
                        false => span.add_partial_codes(query),
                    }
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
