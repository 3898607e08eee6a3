//! Finds the matches of a query in a text, for highlighting, cropping and match positions.

use std::cmp::Reverse;
use std::ops::Range;

use lockstep_index::Settings;
use lockstep_index::text::{
    MAX_WORD_BYTES, PartNumberSplitter, TokenKind, Tokenizer, TypoAutomaton,
    canonicalize_part_number, push_normalized,
};

use super::{Node, NodeKind, Phrase, Query, TermMask};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextMatch {
    /// Byte range in the text. A prefix match covers only the prefix.
    pub start: usize,
    pub end: usize,
    /// The query terms that the range matches.
    pub query_positions: TermMask,
}

struct Word {
    normalized: Range<usize>,
    original: Range<usize>,
    is_stop_word: bool,
}

pub struct Matcher<'a> {
    settings: &'a Settings,
    tokenizer: &'a Tokenizer,
    /// In order of precedence.
    nodes: Vec<(&'a Node, Option<TypoAutomaton>)>,
    words: Vec<Word>,
    normalized_words: String,
    buffer: String,
    part_number_splitter: PartNumberSplitter,
}

impl<'a> Matcher<'a> {
    pub fn new(query: &'a Query, settings: &'a Settings, tokenizer: &'a Tokenizer) -> Self {
        let mut nodes: Vec<_> = query.nodes.iter().filter(|node| node.terms != 0).collect();
        nodes.sort_by_key(|node| (node.is_prefix, Reverse(node.terms.count_ones())));
        let create_automaton = |node: &Node| {
            if node.max_typos > 0 {
                TypoAutomaton::new(&node.text, node.max_typos, node.is_prefix)
            } else {
                None
            }
        };
        Self {
            settings,
            tokenizer,
            nodes: nodes.into_iter().map(|node| (node, create_automaton(node))).collect(),
            words: Vec::new(),
            normalized_words: String::new(),
            buffer: String::new(),
            part_number_splitter: PartNumberSplitter::default(),
        }
    }

    /// Appends the matches in `text`, a value of the field `path`. They are ordered and disjoint.
    pub fn find_matches(&mut self, path: &str, text: &str, matches: &mut Vec<TextMatch>) {
        if self.nodes.is_empty() {
            return;
        }
        self.words.clear();
        self.normalized_words.clear();
        self.tokenizer.visit_words(text, &mut self.buffer, |token, _| {
            let start = self.normalized_words.len();
            self.normalized_words.push_str(token.text);
            let is_stop_word = token.kind == TokenKind::StopWord;
            self.words.push(Word {
                normalized: start..self.normalized_words.len(),
                original: token.start..token.end,
                is_stop_word,
            });
        });
        let first_match = matches.len();
        let mut index = 0;
        while index < self.words.len() {
            let start = self.words[index].original.start;
            if let Some((node, word_count)) = self.match_sequence(index) {
                index += word_count - 1;
                matches.push(TextMatch {
                    start,
                    end: self.words[index].original.end,
                    query_positions: node.terms,
                });
            } else if let Some(node) = self.match_word(index) {
                let mut end = self.words[index].original.end;
                if node.is_prefix {
                    let character_count = node.text.chars().count();
                    end = start
                        + measure_prefix(&text[start..end], &mut self.buffer, |prefix| {
                            prefix.chars().count() >= character_count
                        });
                }
                matches.push(TextMatch { start, end, query_positions: node.terms });
            }
            index += 1;
        }
        if self.settings.is_part_number(path)
            && let Some(found) = self.match_part_number(text)
        {
            let matched_terms =
                matches[first_match..].iter().fold(0, |terms, found| terms | found.query_positions);
            if found.query_positions & !matched_terms != 0 {
                matches
                    .extract_if(first_match.., |other| {
                        other.start < found.end && found.start < other.end
                    })
                    .for_each(drop);
                matches.push(found);
                matches[first_match..].sort_by_key(|found| found.start);
            }
        }
    }

    fn get_word(&self, index: usize) -> Option<&str> {
        let word = self.words.get(index).filter(|word| !word.is_stop_word)?;
        Some(&self.normalized_words[word.normalized.clone()])
    }

    /// Matches a phrase, a synonym or a split word at word `index`. Returns its word count.
    fn match_sequence(&self, index: usize) -> Option<(&'a Node, usize)> {
        let word = self.get_word(index)?;
        let is_match = |phrase: &&Phrase| {
            phrase
                .words
                .iter()
                .all(|(text, offset)| self.get_word(index + *offset as usize) == Some(text))
        };
        self.nodes.iter().find_map(|&(node, _)| {
            let own_phrase =
                if let NodeKind::Phrase(phrase) = &node.kind { Some(phrase) } else { None };
            if let Some(phrase) = own_phrase.into_iter().chain(&node.synonyms).find(is_match) {
                return Some((node, phrase.get_span().into()));
            }
            let rest = node.text.strip_prefix(word)?;
            (node.is_splittable()
                && !node.is_original_split(word.len())
                && self.get_word(index + 1) == Some(rest))
            .then_some((node, 2))
        })
    }

    fn match_word(&self, index: usize) -> Option<&'a Node> {
        let word = self.get_word(index)?;
        let found = self.nodes.iter().find(|(node, automaton)| match automaton {
            Some(automaton) => automaton.count_typos(word).is_some(),
            None if !matches!(node.kind, NodeKind::Word | NodeKind::Joined(_)) => false,
            None => is_match(node, word),
        });
        found.map(|&(node, _)| node)
    }

    /// The part number match that covers the most terms.
    fn match_part_number(&mut self, text: &str) -> Option<TextMatch> {
        let mut best: Option<(&Node, usize)> = None;
        self.part_number_splitter.visit_keys(self.tokenizer, text, |key| {
            for (node, _) in self
                .nodes
                .iter()
                .filter(|(node, _)| node.kind == NodeKind::PartNumber && is_match(node, key.text))
            {
                if best.is_none_or(|(best, _)| best.terms.count_ones() < node.terms.count_ones()) {
                    best = Some((node, key.start));
                }
            }
        });
        let (node, start) = best?;
        let mut canonical = String::new();
        let length = measure_prefix(&text[start..], &mut self.buffer, |prefix| {
            if prefix.ends_with(char::is_alphanumeric) {
                canonical.clear();
                canonicalize_part_number(prefix.chars(), &mut canonical);
            }
            canonical.ends_with(&node.text) || prefix.len() > MAX_WORD_BYTES
        });
        Some(TextMatch { start, end: start + length, query_positions: node.terms })
    }
}

fn is_match(node: &Node, term: &str) -> bool {
    if node.is_prefix { term.starts_with(&node.text) } else { term == node.text }
}

/// The byte length of the shortest prefix of `text` whose normalized form satisfies `is_complete`,
/// with the accents that follow it.
fn measure_prefix(
    text: &str,
    normalized: &mut String,
    mut is_complete: impl FnMut(&str) -> bool,
) -> usize {
    normalized.clear();
    let mut was_complete = false;
    for (offset, character) in text.char_indices() {
        let previous_length = normalized.len();
        push_normalized(character, normalized);
        if normalized.len() > previous_length {
            if was_complete {
                return offset;
            }
            was_complete = is_complete(normalized);
        }
    }
    text.len()
}
