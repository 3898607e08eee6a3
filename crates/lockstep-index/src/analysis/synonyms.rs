//! Phrases, and the `synonyms` setting in tokenized form.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::{Token, TokenKind, TokenList, Tokenizer};

/// Shorter numbers that stand side by side are not the number that their digits form.
const MIN_JOINED_DIGIT_COUNT: usize = 5;

/// Consecutive words. Stop words are left out, but keep their positions.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Phrase {
    /// Each word with its distance from the first.
    pub words: Vec<(String, u32)>,
    /// The concatenated [`Token::text`] of the words, by which the phrase matches a part number.
    pub spelling: String,
}

impl Phrase {
    pub fn from_tokens<'a>(tokens: impl Iterator<Item = Token<'a>>) -> Self {
        let (mut phrase, mut offset) = (Self::default(), 0);
        for token in tokens {
            offset += if phrase.words.is_empty() { 0 } else { token.position_increment };
            if token.kind != TokenKind::StopWord {
                phrase.words.push((token.get_query_term().into_owned(), offset));
                phrase.spelling.push_str(token.text);
            }
        }
        phrase
    }
}

/// Maps a sequence of tokens, however it is separated, to the phrases that also match it.
#[derive(Clone, Default)]
pub struct SynonymMap {
    alternatives: HashMap<String, Vec<Phrase>>,
    max_key_bytes: usize,
}

impl SynonymMap {
    pub fn new(tokenizer: &Tokenizer, synonyms: &BTreeMap<String, Vec<String>>) -> Self {
        let (mut map, mut tokens) = (Self::default(), TokenList::default());
        for (source, targets) in synonyms {
            let mut phrases = Vec::from_iter(targets.iter().map(|it| parse_phrase(tokenizer, it)));
            phrases.retain(|phrase| !phrase.words.is_empty());
            tokenizer.tokenize(source, &mut tokens);
            for keeps_stop_words in [true, false] {
                let mut key = String::new();
                (tokens
                    .iter()
                    .filter(|token| keeps_stop_words || token.kind != TokenKind::StopWord))
                .for_each(|token| Self::extend_key(&mut key, token.term));
                map.max_key_bytes = map.max_key_bytes.max(key.len());
                map.alternatives.entry(key).or_default().extend_from_slice(&phrases);
            }
        }
        for phrases in map.alternatives.values_mut() {
            phrases.sort_unstable();
            phrases.dedup();
        }
        map
    }

    /// Returns a key or an alternative that `synonyms` adds to `stored` and that has no word other
    /// than stop words.
    pub fn find_unmatchable<'a>(
        tokenizer: &Tokenizer,
        synonyms: &'a BTreeMap<String, Vec<String>>,
        stored: &'a BTreeMap<String, Vec<String>>,
    ) -> Option<&'a String> {
        let has_no_word = |text: &str| parse_phrase(tokenizer, text).words.is_empty();
        synonyms.iter().find_map(|(source, targets)| {
            if !stored.contains_key(source) && has_no_word(source) {
                return Some(source);
            }
            let stored = foldhash::HashSet::from_iter(stored.get(source).into_iter().flatten());
            targets.iter().find(|target| !stored.contains(target) && has_no_word(target))
        })
    }

    /// Appends the normalized `word` to the key of the preceding words.
    pub fn extend_key(key: &mut String, word: &str) {
        let is_digit = |character: char| character.is_ascii_digit();
        if key.ends_with(is_digit)
            && word.starts_with(is_digit)
            && key.len() + word.len() < MIN_JOINED_DIGIT_COUNT
        {
            key.push(' ');
        }
        key.push_str(word);
    }

    /// No longer key has alternatives.
    pub fn get_max_key_bytes(&self) -> usize {
        self.max_key_bytes
    }

    pub fn get_alternatives(&self, key: &str) -> &[Phrase] {
        self.alternatives.get(key).map_or(&[], Vec::as_slice)
    }
}

fn parse_phrase(tokenizer: &Tokenizer, text: &str) -> Phrase {
    let mut tokens = TokenList::default();
    tokenizer.tokenize(text, &mut tokens);
    Phrase::from_tokens(tokens.iter())
}
