//! The text of a search, parsed into the ways that a document can match it.
//!
//! A query is a sequence of at most [`MAX_TERM_COUNT`] *terms* (words and phrases). A [`Node`] is
//! one interpretation of one or more consecutive terms. A document matches a set of terms if the
//! nodes that it contains form a path through them.

mod matcher;
mod parser;
#[cfg(test)]
mod tests;

use lockstep_index::text::{
    MAX_WORD_BYTES, MIN_PART_NUMBER_KEY_BYTES, SynonymMap, Tokenizer, canonicalize_part_number,
    normalize_text,
};
use lockstep_index::{PrefixSearch, Settings, TypoTolerance};
pub use matcher::{Matcher, TextMatch};

pub const MAX_TERM_COUNT: usize = 10;

const MAX_JOINED_TERM_COUNT: usize = 3;

/// Bit `n` stands for term `n`.
pub type TermMask = u16;

/// Consecutive words. Stop words are left out, but keep their positions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Phrase {
    /// Each word with its distance from the first.
    pub words: Vec<(String, u16)>,
}

impl Phrase {
    pub fn from_words<'a>(words: impl IntoIterator<Item = &'a str>) -> Self {
        Self { words: words.into_iter().map(str::to_owned).zip(0..u16::MAX).collect() }
    }

    pub fn get_span(&self) -> u16 {
        self.words.last().map_or(0, |(_, offset)| offset + 1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeKind {
    Word,
    /// Several words written as one. Holds the byte length of the first.
    Joined(usize),
    Phrase(Phrase),
    /// One or more words as a canonical part number.
    PartNumber,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    pub kind: NodeKind,
    /// Normalized. Empty for a phrase.
    pub text: String,
    /// Zero for a negated word or phrase.
    pub terms: TermMask,
    /// The word positions of the node in the query.
    pub first_position: u16,
    pub last_position: u16,
    pub is_prefix: bool,
    pub max_typos: u8,
    pub synonyms: Vec<Phrase>,
}

impl Node {
    fn new(kind: NodeKind, text: String, first_position: u16, last_position: u16) -> Self {
        Self {
            kind,
            text,
            terms: 0,
            first_position,
            last_position,
            is_prefix: false,
            max_typos: 0,
            synonyms: Vec::new(),
        }
    }

    /// Whether the node is one term as it was written.
    pub fn is_original(&self) -> bool {
        self.terms != 0 && matches!(self.kind, NodeKind::Word | NodeKind::Phrase(_))
    }

    /// The typos that a match costs for joining words.
    pub fn count_joins(&self) -> u8 {
        if matches!(self.kind, NodeKind::Joined(_)) { self.terms.count_ones() as u8 - 1 } else { 0 }
    }

    /// Whether two adjacent words of a document match if their concatenation equals `text`.
    pub fn is_splittable(&self) -> bool {
        self.terms != 0
            && matches!(self.kind, NodeKind::Word | NodeKind::Joined(_))
            && self.text.len() <= MAX_WORD_BYTES
    }

    /// Whether splitting `text` at byte `offset` gives back the two terms that were joined.
    pub fn is_original_split(&self, offset: usize) -> bool {
        self.kind == NodeKind::Joined(offset) && self.terms.count_ones() == 2
    }
}

#[derive(Debug, Default)]
pub struct Query {
    /// Ordered by first term, with the original node of each term first. Negations come last.
    pub nodes: Vec<Node>,
    pub term_count: usize,
    /// Phrase words, negations or synonyms were left out because of the word budget.
    pub is_degraded: bool,
}

/// The number of phrase words, negated words and synonym words that a query may still look up.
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

impl Query {
    /// Never fails. `word_budget` limits the words in phrases, negations and synonyms.
    pub fn parse(
        text: &str,
        settings: &Settings,
        tokenizer: &Tokenizer,
        synonyms: &SynonymMap,
        word_budget: usize,
    ) -> Self {
        let mut budget = WordBudget { remaining: word_budget, is_exhausted: false };
        let parser::ParsedTerms { terms, negations } =
            parser::parse_terms(text, tokenizer, &mut budget);
        let allows_prefix = settings.prefix_search != PrefixSearch::Disabled;
        let words: Vec<&str> = terms.iter().map(|term| term.text.as_str()).collect();
        let mut nodes = Vec::with_capacity(terms.len() * MAX_JOINED_TERM_COUNT);
        for (first, first_term) in terms.iter().enumerate() {
            if first_term.kind != NodeKind::Word {
                nodes.push(Node { terms: 1 << first, ..first_term.clone() });
            }
            for (last, last_term) in terms
                .iter()
                .enumerate()
                .skip(first)
                .take_while(|(_, term)| term.kind == NodeKind::Word)
            {
                let words = &words[first..=last];
                let create_node = |kind, text| Node {
                    terms: (2 << last) - (1 << first),
                    ..Node::new(kind, text, first_term.first_position, last_term.last_position)
                };
                let is_contiguous =
                    usize::from(last_term.last_position - first_term.first_position)
                        == last - first;
                if is_contiguous && words.len() <= MAX_JOINED_TERM_COUNT {
                    let kind = if first == last {
                        NodeKind::Word
                    } else {
                        NodeKind::Joined(words[0].len())
                    };
                    let mut node = create_node(kind, words.concat());
                    node.is_prefix = allows_prefix && last_term.is_prefix;
                    node.max_typos = count_allowed_typos(&node.text, &settings.typo_tolerance)
                        .saturating_sub((last - first) as u8);
                    let alternatives = synonyms
                        .get_alternatives(words)
                        .iter()
                        .take_while(|words| budget.try_spend(words.len()));
                    node.synonyms = alternatives
                        .map(|words| Phrase::from_words(words.iter().map(String::as_str)))
                        .collect();
                    nodes.push(node);
                }
                if !settings.part_number_attributes.is_empty() {
                    let mut node = create_node(NodeKind::PartNumber, String::new());
                    canonicalize_part_number(
                        words.iter().flat_map(|word| word.chars()),
                        &mut node.text,
                    );
                    let is_unfinished =
                        last + 1 == terms.len() && !text.ends_with(char::is_whitespace);
                    node.is_prefix = allows_prefix
                        && is_unfinished
                        && node.text.len() >= MIN_PART_NUMBER_KEY_BYTES;
                    if !node.text.is_empty() {
                        nodes.push(node);
                    }
                }
            }
        }
        nodes.extend(negations);
        Self { nodes, term_count: terms.len(), is_degraded: budget.is_exhausted }
    }

    pub fn get_all_terms(&self) -> TermMask {
        (1 << self.term_count) - 1
    }

    /// The original nodes of `terms`, in order.
    pub fn iterate_terms(&self, terms: TermMask) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.is_original() && node.terms & terms != 0)
    }
}

fn count_allowed_typos(word: &str, tolerance: &TypoTolerance) -> u8 {
    let character_count = word.chars().count();
    let sizes = tolerance.min_word_size_for_typos;
    if !tolerance.enabled
        || character_count < sizes.one_typo.into()
        || (tolerance.disable_on_numbers && word.contains(char::is_numeric))
        || tolerance.disable_on_words.iter().any(|exempt| {
            if exempt.is_ascii() {
                exempt.eq_ignore_ascii_case(word)
            } else {
                normalize_text(exempt) == word
            }
        })
    {
        0
    } else if character_count < sizes.two_typos.into() {
        1
    } else {
        2
    }
}
