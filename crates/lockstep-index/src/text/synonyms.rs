//! The `synonyms` setting in tokenized form.

use foldhash::HashMap;

use super::{TokenKind, Tokenizer};

/// Maps a sequence of normalized words to the word sequences that also match it.
#[derive(Clone, Default)]
pub struct SynonymMap {
    /// Keys are words joined by single spaces.
    alternatives: HashMap<String, Vec<Vec<String>>>,
}

impl SynonymMap {
    pub fn new<'a>(
        tokenizer: &Tokenizer,
        synonyms: impl IntoIterator<Item = (&'a String, &'a Vec<String>)>,
    ) -> Self {
        let split_words = |text: &str| {
            let mut words = Vec::new();
            tokenizer.tokenize(text, &mut String::new(), |token| {
                if token.kind == TokenKind::Word {
                    words.push(token.text.to_owned());
                }
            });
            words
        };
        let mut alternatives: HashMap<String, Vec<Vec<String>>> = HashMap::default();
        for (source, targets) in synonyms {
            let targets =
                targets.iter().map(|target| split_words(target)).filter(|words| !words.is_empty());
            alternatives.entry(split_words(source).join(" ")).or_default().extend(targets);
        }
        for targets in alternatives.values_mut() {
            targets.sort_unstable();
            targets.dedup();
        }
        Self { alternatives }
    }

    pub fn get_alternatives(&self, words: &[&str]) -> &[Vec<String>] {
        if self.alternatives.is_empty() {
            return &[];
        }
        self.alternatives.get(&words.join(" ")).map_or(&[], Vec::as_slice)
    }
}
