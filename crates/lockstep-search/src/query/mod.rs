//! The text of a search, parsed into the ways that a document can match it.
//!
//! A query is a sequence of at most [`MAX_TERM_COUNT`] *terms*: words, numbers, codes such as `H11`,
//! and phrases. An [`Alternative`] is something to look up in the index, together with the terms that
//! it matches and how well. Parsing reads only the text and the settings.

mod alternatives;
mod codes;
mod literals;
mod parser;
#[cfg(test)]
mod tests;
mod unfinished;

use compact_str::CompactString;
pub use lockstep_index::analysis::create_respelled_term;
use lockstep_index::analysis::{
    AttributeRole, Gap, Language, Namespace, Phrase, SynonymMap, Token, TokenKind, TokenList,
    Tokenizer,
};
use lockstep_index::{PrefixSearch, Settings};

pub const MAX_TERM_COUNT: usize = 64;

/// Two shorter words are frequent in part numbers, so only titles match them as a split word.
pub const MIN_SPLIT_PART_BYTES: usize = 3;

/// Bit `n` stands for term `n`, or for the pair of terms `n` and `n + 1`.
pub type TermMask = u64;

/// The indexes of the set bits.
pub fn iterate_terms(mut terms: TermMask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (terms != 0).then(|| terms.trailing_zeros() as usize)?;
        terms &= terms - 1;
        Some(index)
    })
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Pattern {
    Term {
        namespace: Namespace,
        text: CompactString,
        is_prefix: bool,
    },
    Phrase(Phrase),
    /// Any two adjacent words that form this one, if one has [`MIN_SPLIT_PART_BYTES`].
    Split(CompactString),
    /// The words at exactly this edit distance.
    Typos {
        word: CompactString,
        is_prefix: bool,
        typo_count: u8,
    },
}

/// How a match differs from what was typed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MatchKind {
    Verbatim,
    /// A plural, a stem, a part of a compound or a synonym.
    Equivalent,
    /// A longer word, after one or two letters.
    ShortPrefix,
    Prefix,
    /// A longer number, which is another size unless the shop is still typing.
    NumberPrefix,
    /// The same, after the letters that touch the number in the query, as in `C10K12`.
    AttachedNumberPrefix,
    /// Also a join or a split.
    OneTypo,
    TwoTypos,
    /// A whole part number in the spelling of the query.
    Code,
    /// A whole part number or code with other separators.
    RespelledCode,
    /// The same with other leading zeros.
    PaddedCode,
    /// Either of these, for a query that is more likely a size, such as `5/16-18`.
    RespelledSize,
    CodePrefix,
    /// The end of a part number.
    PartialCode,
    PartialCodePrefix,
    /// A complete part number in an attribute other than `partNumberAttributes`.
    Mention,
}

/// The attributes in which an alternative matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    All,
    /// See [`AttributeRole::is_part_number`].
    PartNumbers,
    /// The complement of [`Self::PartNumbers`].
    OtherAttributes,
    /// All except `partNumberAttributes`, which index few of their words.
    ExceptPartNumbers,
    TypoTolerant,
    Localized,
}

impl Scope {
    #[inline]
    pub fn contains(self, role: AttributeRole) -> bool {
        match self {
            Self::All => true,
            Self::PartNumbers => role.is_part_number,
            Self::OtherAttributes => !role.is_part_number,
            Self::ExceptPartNumbers => !role.is_declared,
            Self::TypoTolerant => role.allows_typos,
            Self::Localized => role.is_localized && !role.is_declared,
        }
    }
}

/// What a match of an alternative shows about a document.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    pub terms: TermMask,
    /// The neighboring terms that stand side by side.
    pub pairs: TermMask,
    /// The title or a part number equals the query.
    pub is_whole_query: bool,
    pub is_negated: bool,
    /// The index of a negation, and that of its part. Hard separators divide a phrase into parts.
    pub negation_part: (u16, u16),
    /// The key lacks the end of a long part number, so a match may be another part.
    pub is_truncated: bool,
    /// Terms beside a short or partial number that could be groups of a longer one. The match counts
    /// only in a document that has them as words.
    pub neighbors: TermMask,
    /// The match counts only if no `neighbors` are in the document's title or category. Such a word
    /// names the kind of part, so a short number after it is a size, as in `bulb H7`.
    pub needs_brand: bool,
    /// The match counts only in a document that has [`Query::stop_word_phrase`].
    pub needs_stop_words: bool,
    /// The match is one of [`QueryText::build_part_number_query`].
    pub is_part_number: bool,
}

impl Coverage {
    /// The terms from `first` to `last`, as one unit.
    fn from_span(first: usize, last: usize) -> Self {
        let terms = (TermMask::MAX << first) & (TermMask::MAX >> (MAX_TERM_COUNT - 1 - last));
        Self { terms, pairs: terms & terms >> 1, ..Self::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Alternative {
    pub pattern: Pattern,
    pub kind: MatchKind,
    pub scope: Scope,
    pub coverage: Coverage,
}

/// A word that may be misspelled.
#[derive(Clone, Debug)]
pub struct TypoCandidate {
    pub term: usize,
    pub word: CompactString,
    pub is_prefix: bool,
    pub max_typos: u8,
}

impl TypoCandidate {
    pub fn create_alternative(&self, typo_count: u8) -> Alternative {
        Alternative {
            pattern: Pattern::Typos {
                word: self.word.clone(),
                is_prefix: self.is_prefix,
                typo_count,
            },
            kind: if typo_count == 1 { MatchKind::OneTypo } else { MatchKind::TwoTypos },
            scope: Scope::TypoTolerant,
            coverage: Coverage::from_span(self.term, self.term),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Query {
    pub alternatives: Vec<Alternative>,
    pub term_count: usize,
    pub phrase_terms: TermMask,
    /// Numbers, and codes that end with one.
    pub number_terms: TermMask,
    /// Letters that touch a number, such as the `mm` of `10mm`.
    pub unit_terms: TermMask,
    /// The neighboring terms whose order counts: those with a number, and the others.
    pub number_pairs: TermMask,
    pub word_pairs: TermMask,
    pub typo_candidates: Vec<TypoCandidate>,
    /// The minor words that are no terms. They are only highlighted.
    pub minor_words: Vec<String>,
    /// The words of the terms that match only directly after the previous one. They are only highlighted.
    pub joined_words: Vec<Alternative>,
    /// A last stop word after other terms. A hit need not have a word that starts with it.
    pub optional_terms: TermMask,
    /// Consecutive tokens that include a stop word, such as those of `12345-A`, or none.
    pub stop_word_phrase: Vec<String>,
    /// The query is one complete part number.
    pub is_part_number: bool,
    /// Besides, it has the alternatives of [`QueryText::build_word_query`].
    pub has_word_reading: bool,
    /// After other terms, the last one is one or two letters that may start a word.
    pub ends_with_short_prefix: bool,
    /// Words were left out because of a limit.
    pub is_degraded: bool,
}

/// The settings under which a query is read.
#[derive(Clone, Copy)]
pub struct QueryOptions<'a> {
    pub settings: &'a Settings,
    pub tokenizer: &'a Tokenizer,
    pub synonyms: &'a SynonymMap,
    pub languages: &'a [Language],
    /// The request has a `matchingStrategy`, so words such as `for` are terms too.
    pub has_strategy: bool,
    /// Limits the words in phrases, negations and synonyms.
    pub word_budget: usize,
}

/// A query text after its syntax has been read.
pub struct QueryText<'a> {
    text: &'a str,
    options: QueryOptions<'a>,
    tokens: TokenList,
    terms: Vec<Term>,
    /// The parts of each negation.
    negations: Vec<Vec<Term>>,
    minor_words: Vec<String>,
    budget: WordBudget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TermKind {
    Word,
    Number,
    /// A few letters and the number that they touch.
    Code,
    Phrase,
}

#[derive(Clone, Copy, Debug)]
struct Term {
    kind: TermKind,
    first_token: usize,
    last_token: usize,
    /// The strongest separator since the previous term.
    gap: Gap,
    is_prefix: bool,
}

impl Term {
    fn is_numeric(&self) -> bool {
        matches!(self.kind, TermKind::Number | TermKind::Code)
    }
}

#[derive(Clone, Copy)]
struct WordBudget {
    remaining: usize,
    is_exhausted: bool,
}

impl WordBudget {
    fn try_spend(&mut self, word_count: usize) -> bool {
        let fits = word_count <= self.remaining;
        self.remaining -= if fits { word_count } else { 0 };
        self.is_exhausted |= !fits;
        fits
    }
}

impl<'a> QueryText<'a> {
    /// Never fails.
    pub fn parse(text: &'a str, options: QueryOptions<'a>) -> Self {
        parser::parse_text(text, options)
    }

    /// The ordinary reading.
    pub fn build_query(&self) -> Query {
        alternatives::build_query(self, false)
    }

    /// The ordinary reading of a complete part number, without typos and without the part numbers that
    /// the whole query or only some of its numbers match. A text with a stop word has none, because its other words alone are a
    /// different number.
    pub fn build_word_query(&self) -> Option<Query> {
        let has_stop_word = self.tokens.iter().any(|token| token.kind == TokenKind::StopWord);
        (!has_stop_word).then(|| alternatives::build_query(self, true))
    }

    /// Whether the text of a part number is too long to have a part's spelling by chance, and neither of
    /// its ends can be a brand.
    pub fn is_unique_number(&self) -> bool {
        codes::is_unique_number(self)
    }

    /// The match of one or two last characters with the start of a part number, as in `Bosch 09`,
    /// and the separator before them.
    pub fn build_short_code_prefix(&self) -> Option<(Alternative, Gap)> {
        codes::build_short_code_prefix(self)
    }

    /// The length of term `index` in the text, in bytes.
    pub fn measure_term(&self, index: usize) -> usize {
        self.get_term_range(&self.terms[index]).map_or(0, |range| range.len())
    }

    /// The reading as one complete part number, if the text can be one. It applies if a document has
    /// a match of its first alternative.
    pub fn build_part_number_query(&self) -> Option<Query> {
        codes::build_part_number_query(self)
    }

    /// Whether spaces separate a long word from the rest, as in `Bosch 0986494524`. Another attribute
    /// than the part number may have it.
    pub fn has_separate_word(&self) -> bool {
        codes::has_separate_word(self)
    }

    fn allows_prefix(&self) -> bool {
        self.options.settings.prefix_search != PrefixSearch::Disabled
    }

    fn iterate_tokens(&self, first: usize, last: usize) -> impl Iterator<Item = Token<'_>> + Clone {
        (first..=last).filter_map(|index| self.tokens.get(index))
    }

    fn is_negated(&self, token: usize) -> bool {
        self.negations
            .iter()
            .flatten()
            .any(|term| (term.first_token..=term.last_token).contains(&token))
    }

    fn get_word(&self, token: usize) -> &str {
        self.tokens.get(token).map_or("", |token| token.text)
    }

    fn get_term(&self, token: usize) -> &str {
        self.tokens.get(token).map_or("", |token| token.term)
    }
}

impl Query {
    pub fn get_all_terms(&self) -> TermMask {
        TermMask::MAX.unbounded_shr((MAX_TERM_COUNT - self.term_count) as u32)
    }

    /// Joins the result of [`QueryText::build_word_query`] and the reading as a part number, whose
    /// matches then have every term.
    pub fn add_part_number(&mut self, part_number: Self) {
        for alternative in part_number.alternatives {
            let coverage = self.cover_all_terms(alternative.coverage);
            self.alternatives.push(Alternative { coverage, ..alternative });
        }
        (self.is_part_number, self.has_word_reading) = (true, true);
        self.is_degraded |= part_number.is_degraded;
    }

    /// Returns `coverage` with all terms and pairs of this query.
    pub fn cover_all_terms(&self, coverage: Coverage) -> Coverage {
        Coverage { terms: self.get_all_terms(), pairs: self.get_all_terms() >> 1, ..coverage }
    }

    fn add_term(
        &mut self,
        coverage: Coverage,
        (kind, scope): (MatchKind, Scope),
        namespace: Namespace,
        text: impl Into<CompactString>,
        is_prefix: bool,
    ) {
        let pattern = Pattern::Term { namespace, text: text.into(), is_prefix };
        self.alternatives.push(Alternative { pattern, kind, scope, coverage });
    }

    /// Adds `word` as `kind`, and the decimals that equal it in another spelling as `respelled_kind`.
    fn add_equal_words(
        &mut self,
        coverage: Coverage,
        (kind, respelled_kind, scope): (MatchKind, MatchKind, Scope),
        word: &str,
    ) {
        self.add_term(coverage, (kind, scope), Namespace::Words, word, false);
        if let Some(term) = create_respelled_term(word) {
            self.add_term(coverage, (respelled_kind, scope), Namespace::Words, term, false);
        }
    }

    /// Adds the phrase of `tokens`, whose stop words a match must have too. A query has only one.
    fn add_verbatim_phrase<'t>(
        &mut self,
        coverage: Coverage,
        class: (MatchKind, Scope),
        tokens: impl Iterator<Item = Token<'t>> + Clone,
    ) {
        let needs_stop_words = tokens.clone().any(|token| token.kind == TokenKind::StopWord);
        if needs_stop_words {
            self.stop_word_phrase = tokens.clone().map(|token| token.term.to_owned()).collect();
        }
        self.add_phrase(
            Coverage { needs_stop_words, ..coverage },
            class,
            Phrase::from_tokens(tokens),
        );
    }

    fn add_phrase(
        &mut self,
        coverage: Coverage,
        (kind, scope): (MatchKind, Scope),
        phrase: Phrase,
    ) {
        match &phrase.words[..] {
            [] => {}
            [(word, _)] => self.add_equal_words(coverage, (kind, kind, scope), word),
            _ => {
                let pattern = Pattern::Phrase(phrase);
                self.alternatives.push(Alternative { pattern, kind, scope, coverage });
            }
        }
    }
}
