//! Finds the matches of a query in a text, for highlighting, cropping and match positions.

use std::cell::OnceCell;
use std::cmp::Reverse;

use lockstep_index::IndexView;
use lockstep_index::analysis::{
    AttributeRole, CODE_END, Gap, Language, MAX_WORD_BYTES, Namespace, TokenKind, TokenList,
    visit_variants, write_pair_key,
};
use lockstep_index::text::TypoAutomaton;
use lockstep_types::{WorkContext, WorkError};

use super::codes::CodeMatcher;
use super::prefilter::{Prefilter, TokenStarts};
use super::text_match::{TextMatch, find_prefix_end, is_match};
use crate::query::{Alternative, Pattern, Query};

/// A longer value is tokenized in pieces of about this size, which bounds the memory.
pub(super) const MAX_PIECE_BYTES: usize = 64 << 10;
/// The work of tokenizing one byte.
const TOKENIZED_BYTE_UNITS: u64 = 12;
/// The work of splitting and stemming one word in one language.
const STEM_UNITS: u64 = 300;

type Matches = smallvec::SmallVec<[TextMatch; 8]>;

/// What the settings say about the attribute that is being matched.
pub(super) struct Attribute {
    role: AttributeRole,
    languages: Vec<Language>,
}

/// Most attributes have no match, so this is computed on first use.
pub(super) type AttributeCell = OnceCell<Attribute>;

/// An alternative that matches tokens.
struct WordAlternative<'a> {
    alternative: &'a Alternative,
    automaton: Option<Box<TypoAutomaton>>,
    /// The byte with which its first token starts, if only one can.
    first_byte: Option<u8>,
}

impl<'a> WordAlternative<'a> {
    fn new(alternative: &'a Alternative) -> Self {
        let (automaton, first_word) = match &alternative.pattern {
            Pattern::Typos { word, is_prefix, typo_count } => {
                (TypoAutomaton::new(word, *typo_count, *is_prefix).map(Box::new), "")
            }
            Pattern::Term { namespace: Namespace::Variants, .. } => (None, ""),
            Pattern::Term { text, .. } | Pattern::Split(text) => (None, &**text),
            Pattern::Phrase(phrase) => (None, &*phrase.words[0].0),
        };
        Self { alternative, automaton, first_byte: first_word.bytes().next() }
    }
}

pub struct Matcher<'a> {
    index: &'a IndexView,
    minor_words: &'a [String],
    /// In order of precedence.
    alternatives: Vec<WordAlternative<'a>>,
    code_matcher: CodeMatcher<'a>,
    prefilter: Prefilter,
    /// Whether `prefilter` applies to text that is not tokenized yet.
    is_text_plain: bool,
    has_variants: bool,
    tokens: TokenList,
    buffer: String,
    work: &'a WorkContext,
    /// The first failed charge, after which no text has matches.
    work_result: Result<(), WorkError>,
}

impl<'a> Matcher<'a> {
    pub fn new(query: &'a Query, index: &'a IndexView, work: &'a WorkContext) -> Self {
        let is_code = |alternative: &&Alternative| {
            matches!(
                alternative.pattern,
                Pattern::Term { namespace: Namespace::Codes | Namespace::PartialCodes, .. }
            )
        };
        let matches_tokens = |alternative: &&Alternative| {
            alternative.coverage.terms != 0
                && !matches!(
                    alternative.pattern,
                    Pattern::Term { namespace: Namespace::Titles, .. }
                )
        };
        let (codes, mut alternatives): (Vec<_>, Vec<_>) = query
            .alternatives
            .iter()
            .chain(&query.joined_words)
            .filter(matches_tokens)
            .partition(is_code);
        alternatives.sort_by_key(|alternative| {
            let precedence = match alternative.pattern {
                Pattern::Phrase(_)
                | Pattern::Split(_)
                | Pattern::Term { namespace: Namespace::Pairs, is_prefix: false, .. } => 0,
                Pattern::Term { is_prefix, .. } => 1 + u8::from(is_prefix),
                Pattern::Typos { .. } => 3,
            };
            (precedence, Reverse(alternative.coverage.terms.count_ones()))
        });
        let mut starts = TokenStarts::new();
        alternatives.iter().for_each(|alternative| starts.add_pattern(&alternative.pattern));
        query.minor_words.iter().for_each(|word| starts.add_word(word, false));
        let has_variants = (alternatives.iter())
            .any(|it| matches!(it.pattern, Pattern::Term { namespace: Namespace::Variants, .. }));
        let settings = index.settings();
        let is_text_plain = settings.localized_attributes.is_none()
            && [&settings.separator_tokens, &settings.non_separator_tokens, &settings.dictionary]
                .iter()
                .all(|it| it.is_empty());
        Self {
            index,
            minor_words: &query.minor_words,
            alternatives: alternatives.into_iter().map(WordAlternative::new).collect(),
            code_matcher: CodeMatcher::new(codes, is_text_plain),
            prefilter: starts.finish(),
            is_text_plain,
            has_variants,
            tokens: TokenList::default(),
            buffer: String::new(),
            work,
            work_result: Ok(()),
        }
    }

    /// Fails if matches were omitted because the work budget was exceeded or the request canceled.
    pub fn check_work(&self) -> Result<(), WorkError> {
        self.work_result
    }

    /// Returns whether the work budget allows tokenizing `size_bytes` of text.
    pub fn charge_tokenization(&mut self, size_bytes: usize) -> bool {
        self.charge_units(size_bytes as u64 * TOKENIZED_BYTE_UNITS)
    }

    fn charge_units(&mut self, units: u64) -> bool {
        self.work_result = self.work_result.and_then(|()| self.work.charge_units(units));
        self.work_result.is_ok()
    }

    /// Whether a value of `attribute`, given as the content of a JSON string, may have a match.
    #[inline]
    pub(super) fn may_match(&self, attribute: (&str, &AttributeCell), escaped: &str) -> bool {
        self.may_have_word(escaped)
            || (!self.code_matcher.is_empty()
                && escaped.len() <= MAX_WORD_BYTES
                && self.code_matcher.may_match(self.load_attribute(attribute).role, escaped))
    }

    /// Like [`Self::may_match`], for all scalars in the `json` of an array or object.
    pub(super) fn may_match_nested(&self, attribute: (&str, &AttributeCell), json: &str) -> bool {
        // The scalars of an object belong to other attributes.
        let may_have_code = || {
            json.contains('{') || self.code_matcher.applies_to(self.load_attribute(attribute).role)
        };
        (!self.code_matcher.is_empty() && may_have_code()) || self.may_have_word(json)
    }

    #[inline]
    fn may_have_word(&self, escaped: &str) -> bool {
        !self.alternatives.is_empty() && (!self.is_text_plain || self.prefilter.admit_text(escaped))
    }

    /// Calls `visit` with the matches in `text`, a value of `attribute`, until it returns `false`.
    /// They are ordered and disjoint.
    pub(super) fn visit_matches(
        &mut self,
        attribute: (&str, &AttributeCell),
        text: &str,
        mut visit: impl FnMut(TextMatch) -> bool,
    ) {
        let attribute = self.load_attribute(attribute);
        let (mut start, mut matches) = (0, Matches::new());
        while start < text.len() {
            let mut end = text.floor_char_boundary(start + MAX_PIECE_BYTES);
            if end < text.len() {
                end = text[start..end].rfind(' ').map_or(end, |offset| start + offset + 1);
            }
            if !self.charge_tokenization(end - start) {
                return;
            }
            self.match_piece(attribute, &text[start..end], &mut matches);
            let shift = |found: TextMatch| TextMatch {
                start: start + found.start,
                end: start + found.end,
                ..found
            };
            if !matches.drain(..).map(shift).all(&mut visit) {
                return;
            }
            start = end;
        }
    }

    #[inline]
    fn load_attribute<'c>(&self, (path, cell): (&str, &'c AttributeCell)) -> &'c Attribute {
        cell.get_or_init(|| {
            let settings = self.index.settings();
            Attribute {
                role: AttributeRole::new(settings, path, 1),
                languages: Language::from_locales(settings.get_locales(path)),
            }
        })
    }

    fn match_piece(&mut self, attribute: &Attribute, text: &str, matches: &mut Matches) {
        self.index.tokenizer().tokenize(text, &mut self.tokens);
        let mut buffer = std::mem::take(&mut self.buffer);
        let tests_all = self.has_variants && !attribute.languages.is_empty();
        let mut comparison_units = 0;
        for (index, token) in self.tokens.iter().enumerate() {
            let may_match = tests_all
                || self.prefilter.admit_token(token.term)
                || (self.has_variants && token.kind == TokenKind::Number && token.text.len() > 2);
            if !may_match || matches.last().is_some_and(|last| last.end > token.start) {
                continue;
            }
            let mut alternatives = self.alternatives.iter().filter(|it| {
                it.first_byte.is_none_or(|byte| byte == token.term.as_bytes()[0])
                    && it.alternative.scope.contains(attribute.role)
            });
            comparison_units += self.alternatives.len() as u64;
            let found =
                alternatives.find_map(|WordAlternative { alternative, automaton, .. }| {
                    comparison_units += get_comparison_units(&alternative.pattern, attribute);
                    let end = self.match_pattern(
                        (&alternative.pattern, automaton.as_deref()),
                        (text, attribute),
                        index,
                        &mut buffer,
                    )?;
                    Some((end, alternative.coverage.terms))
                });
            let minor =
                || self.minor_words.iter().any(|word| word == token.text).then_some((token.end, 0));
            let Some((end, query_positions)) =
                found.or_else(minor).filter(|(end, _)| *end > token.start)
            else {
                continue;
            };
            match matches.last_mut() {
                Some(last) if last.end == token.start && token.text.is_ascii() => {
                    (last.end, last.query_positions) = (end, last.query_positions | query_positions)
                }
                _ => matches.push(TextMatch { start: token.start, end, query_positions }),
            }
        }
        let value = (text, &self.tokens);
        if let Some(found) = self.code_matcher.find_match(value, attribute.role, &mut buffer) {
            let matched_terms =
                matches.iter().fold(0, |terms, other| terms | other.query_positions);
            if found.query_positions & !matched_terms != 0 {
                matches.retain(|other| other.end <= found.start || found.end <= other.start);
                matches.insert(matches.partition_point(|other| other.start < found.start), found);
            }
        }
        self.buffer = buffer;
        self.charge_units(comparison_units);
    }

    /// Returns the end of the match that starts at token `index` of `text`.
    fn match_pattern(
        &self,
        (pattern, automaton): (&Pattern, Option<&TypoAutomaton>),
        (text, attribute): (&str, &Attribute),
        index: usize,
        buffer: &mut String,
    ) -> Option<usize> {
        let token = self.tokens.get(index).filter(|token| token.kind != TokenKind::StopWord)?;
        let get_next = || self.tokens.get(index + 1).filter(|next| next.gap != Gap::Hard);
        match pattern {
            Pattern::Term { namespace: Namespace::Words, text: term, is_prefix } => {
                (is_match(token.term, term, *is_prefix) || token.matches_query_term(term))
                    .then(|| find_prefix_end(text, token, term, buffer))
            }
            Pattern::Term { namespace: Namespace::Pairs, text: key, is_prefix } => {
                let second = &key[key.bytes().position(|byte| byte == b' ')? + 1..];
                if let Some(number) = second.strip_prefix(CODE_END) {
                    let (next, mut has_key) = (get_next()?, false);
                    self.tokens.visit_code_pair_keys(index, buffer, |it| {
                        has_key |= is_match(it, key, *is_prefix)
                    });
                    // The key of a whole number stands for all of a mixed number, as its variant does.
                    return has_key.then(|| {
                        if *is_prefix {
                            find_prefix_end(text, next, number, buffer)
                        } else {
                            next.end
                        }
                    });
                }
                let next =
                    get_next().filter(|it| it.term.bytes().next() == second.bytes().next())?;
                buffer.clear();
                write_pair_key(token.term, next.term, buffer);
                is_match(buffer, key, *is_prefix)
                    .then(|| find_prefix_end(text, next, second, buffer))
            }
            Pattern::Term { text: term, is_prefix, .. } => {
                let mut end = None;
                visit_variants(
                    text,
                    &self.tokens,
                    index,
                    &attribute.languages,
                    |variant, token_count| {
                        if is_match(variant, term, *is_prefix) {
                            end = self.tokens.get(index + token_count - 1).map(|last| last.end);
                        }
                    },
                );
                end
            }
            Pattern::Phrase(phrase) => {
                let (mut last, mut position) = (index, 0);
                for (word, offset) in &phrase.words {
                    while position < *offset {
                        last += 1;
                        position += self.tokens.get(last)?.position_increment;
                    }
                    self.tokens
                        .get(last)
                        .filter(|token| position == *offset && token.matches_query_term(word))?;
                }
                self.tokens.get(last).map(|token| token.end)
            }
            Pattern::Split(word) => {
                let rest = word.strip_prefix(token.text)?;
                get_next().filter(|next| next.text == rest).map(|next| next.end)
            }
            Pattern::Typos { word, is_prefix, .. } => {
                automaton?.count_typos(token.text)?;
                Some(if *is_prefix {
                    find_prefix_end(text, token, word, buffer)
                } else {
                    token.end
                })
            }
        }
    }
}

/// The work of comparing `pattern` with one token.
fn get_comparison_units(pattern: &Pattern, attribute: &Attribute) -> u64 {
    match pattern {
        Pattern::Term { namespace: Namespace::Variants, .. } => {
            24 + STEM_UNITS * attribute.languages.len() as u64
        }
        Pattern::Term { namespace: Namespace::Words, .. } | Pattern::Split(_) => 8,
        Pattern::Phrase(phrase) => 8 * phrase.words.len() as u64,
        Pattern::Term { .. } | Pattern::Typos { .. } => 24,
    }
}
