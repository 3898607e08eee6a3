//! Query syntax: words, `"phrases"`, and `-negations` of either.

use lockstep_index::text::{HARD_SEPARATOR_DISTANCE, Token, TokenKind, Tokenizer};

use super::{MAX_TERM_COUNT, Node, NodeKind, Phrase, WordBudget};

/// Later words and separators are ignored, as in Meilisearch.
const MAX_TOKEN_COUNT: usize = 1000;

#[derive(Default)]
pub(super) struct ParsedTerms {
    pub terms: Vec<Node>,
    pub negations: Vec<Node>,
}

#[derive(Default)]
struct OpenPhrase {
    phrase: Phrase,
    first_position: u16,
    is_negated: bool,
}

struct Parser<'a> {
    text: &'a str,
    budget: &'a mut WordBudget,
    parsed: ParsedTerms,
    open_phrase: Option<OpenPhrase>,
    next_position: u16,
    /// The previous token is a negation operator.
    is_negated: bool,
}

pub(super) fn parse_terms(
    text: &str,
    tokenizer: &Tokenizer,
    budget: &mut WordBudget,
) -> ParsedTerms {
    let mut parser = Parser {
        text,
        budget,
        parsed: ParsedTerms::default(),
        open_phrase: None,
        next_position: 0,
        is_negated: false,
    };
    let mut token_count = 0;
    tokenizer.tokenize(text, &mut String::new(), |token| {
        token_count += 1;
        if token_count <= MAX_TOKEN_COUNT && parser.parsed.terms.len() < MAX_TERM_COUNT {
            if token.is_separator() {
                parser.push_separator(token)
            } else {
                parser.push_word(token)
            }
        }
    });
    parser.close_phrase();
    parser.parsed
}

impl Parser<'_> {
    fn push_word(&mut self, token: Token<'_>) {
        let position = self.next_position;
        self.next_position += 1;
        let create_node = || Node::new(NodeKind::Word, token.text.to_owned(), position, position);
        if let Some(open) = &mut self.open_phrase {
            if token.kind == TokenKind::Word && self.budget.try_spend(1) {
                if open.phrase.words.is_empty() {
                    open.first_position = position;
                }
                open.phrase.words.push((token.text.to_owned(), position - open.first_position));
            }
        } else if std::mem::take(&mut self.is_negated) {
            if self.budget.try_spend(1) {
                self.parsed.negations.push(create_node());
            }
        } else {
            // A final stop word is kept, because it may be the start of another word.
            let is_prefix = token.end == self.text.len();
            if is_prefix || token.kind == TokenKind::Word {
                self.parsed.terms.push(Node { is_prefix, ..create_node() });
            }
        }
    }

    fn push_separator(&mut self, token: Token<'_>) {
        let preceding_text = &self.text[..token.start];
        if token.kind == TokenKind::HardSeparator {
            if self.next_position > 0 {
                self.next_position += HARD_SEPARATOR_DISTANCE as u16 - 1;
            }
            if let Some(is_negated) = self.close_phrase() {
                self.open_phrase = Some(OpenPhrase { is_negated, ..OpenPhrase::default() });
            }
        }
        // A quote directly after a digit is an inch mark, unless it closes a phrase.
        if token.text == "\""
            && self.close_phrase().is_none()
            && !preceding_text.ends_with(char::is_numeric)
        {
            self.open_phrase =
                Some(OpenPhrase { is_negated: self.is_negated, ..OpenPhrase::default() });
        }
        self.is_negated = token.text == "-"
            && self.open_phrase.is_none()
            && (preceding_text.is_empty() || preceding_text.ends_with(char::is_whitespace));
    }

    /// Returns whether the phrase was negated, or `None` if none was open.
    fn close_phrase(&mut self) -> Option<bool> {
        let OpenPhrase { phrase, first_position, is_negated } = self.open_phrase.take()?;
        if !phrase.words.is_empty() {
            let last_position = first_position + phrase.get_span() - 1;
            let nodes =
                if is_negated { &mut self.parsed.negations } else { &mut self.parsed.terms };
            nodes.push(Node::new(
                NodeKind::Phrase(phrase),
                String::new(),
                first_position,
                last_position,
            ));
        }
        Some(is_negated)
    }
}
