//! Query syntax: words, `"phrases"`, and `-negations` of either.

use lockstep_index::analysis::{Gap, Token, TokenKind, TokenList, is_code_token, is_minor_word};

use super::{MAX_TERM_COUNT, QueryOptions, QueryText, Term, TermKind, WordBudget};

/// The rest of a longer query is ignored.
const MAX_QUERY_BYTES: usize = 32 << 10;

/// The tokens of a phrase or negation that has not ended yet.
struct Group {
    is_quoted: bool,
    is_negated: bool,
    /// Hard separators divide a phrase into parts. A document has the phrase if it has all of them.
    parts: Vec<Term>,
    starts_part: bool,
}

impl Group {
    fn new(is_quoted: bool, is_negated: bool) -> Self {
        Self { is_quoted, is_negated, parts: Vec::new(), starts_part: true }
    }
}

struct Parser<'a> {
    parsed: QueryText<'a>,
    group: Option<Group>,
    /// The strongest separator since the last term.
    gap: Gap,
    skips_minor_words: bool,
}

pub(super) fn parse_text<'a>(full_text: &'a str, options: QueryOptions<'a>) -> QueryText<'a> {
    let text = &full_text[..full_text.floor_char_boundary(MAX_QUERY_BYTES)];
    let mut tokens = TokenList::default();
    options.tokenizer.tokenize(text, &mut tokens);
    let has_other_word = (tokens.iter().enumerate())
        .any(|(index, token)| token.kind != TokenKind::StopWord && !is_minor_word(&tokens, index));
    let mut parser = Parser {
        parsed: QueryText {
            text,
            options,
            tokens: TokenList::default(),
            terms: Vec::with_capacity(tokens.len().min(MAX_TERM_COUNT)),
            negations: Vec::new(),
            minor_words: Vec::new(),
            budget: WordBudget {
                remaining: options.word_budget,
                is_exhausted: text.len() < full_text.len(),
            },
        },
        group: None,
        gap: Gap::Hard,
        skips_minor_words: has_other_word && !options.has_strategy,
    };
    let mut previous_end = 0;
    for (index, token) in tokens.iter().enumerate() {
        parser.read_separators(previous_end, token);
        parser.read_token(&tokens, index, token);
        previous_end = token.end;
    }
    parser.close_group();
    QueryText { tokens, ..parser.parsed }
}

impl Parser<'_> {
    /// Reads the text from `start` to the token `next`.
    fn read_separators(&mut self, start: usize, next: Token<'_>) {
        let text = self.parsed.text;
        if self.group.as_ref().is_some_and(|group| !group.is_quoted && next.gap >= Gap::Space) {
            self.close_group();
        }
        let is_minus_before = |end: usize| {
            let before = text[start.min(end)..end].ends_with('-').then(|| &text[..end - 1]);
            before.is_some_and(|before| before.is_empty() || before.ends_with(char::is_whitespace))
        };
        for (offset, _) in text[start.min(next.start)..next.start].match_indices('"') {
            let was_quoted = self.close_group();
            // A quote directly after a digit is an inch mark, unless it closes a phrase.
            if !was_quoted && !text[..start + offset].ends_with(char::is_numeric) {
                self.group = Some(Group::new(true, is_minus_before(start + offset)));
            }
        }
        if let Some(group) = &mut self.group {
            group.starts_part |= next.gap == Gap::Hard;
        }
        // A minus before a digit belongs to a size, as in `-6 AN`.
        if self.group.is_none() && next.kind != TokenKind::Number && is_minus_before(next.start) {
            self.group = Some(Group::new(false, true));
        }
        self.gap = self.gap.max(next.gap);
    }

    fn read_token(&mut self, tokens: &TokenList, index: usize, token: Token<'_>) {
        let is_prefix = token.end == self.parsed.text.len()
            && index + 1 == tokens.len()
            && self.parsed.allows_prefix();
        let term = Term {
            kind: TermKind::Phrase,
            first_token: index,
            last_token: index,
            gap: self.gap,
            is_prefix: false,
        };
        if let Some(group) = &mut self.group {
            if token.kind == TokenKind::StopWord {
                return;
            } else if self.parsed.budget.try_spend(1) {
                let starts_part = std::mem::take(&mut group.starts_part);
                match group.parts.last_mut().filter(|_| !starts_part) {
                    Some(part) => part.last_token = index,
                    None => group.parts.push(term),
                }
            } else if group.is_negated {
                // The start of a negation would remove documents that the whole one keeps.
                group.parts.clear();
            }
            return;
        }
        // A final stop word is kept, because it may be the start of another word.
        if token.kind == TokenKind::StopWord && !is_prefix {
            return;
        }
        if self.skips_minor_words && !is_prefix && is_minor_word(tokens, index) {
            let words = &mut self.parsed.minor_words;
            return words.extend(
                (!words.iter().any(|word| word == token.text)).then(|| token.text.to_owned()),
            );
        }
        let is_code_start = |previous: &Term| {
            let letters = tokens.get(previous.last_token).filter(|it| it.kind == TokenKind::Word);
            previous.kind == TermKind::Word
                && previous.last_token + 1 == index
                && letters.is_some_and(|letters| letters.gap != Gap::None && is_code_token(letters))
        };
        match (token.kind, self.parsed.terms.last_mut()) {
            (TokenKind::Number, Some(previous))
                if token.gap == Gap::None && is_code_start(previous) =>
            {
                *previous =
                    Term { kind: TermKind::Code, last_token: index, is_prefix, ..*previous };
                self.gap = Gap::None;
            }
            (TokenKind::Number, _) => {
                self.push_term(Term { kind: TermKind::Number, is_prefix, ..term })
            }
            _ => self.push_term(Term { kind: TermKind::Word, is_prefix, ..term }),
        }
    }

    fn push_term(&mut self, term: Term) {
        if self.parsed.terms.len() < MAX_TERM_COUNT {
            self.parsed.terms.push(term);
        } else {
            self.parsed.budget.is_exhausted = true;
            // A hit needs every phrase, so one replaces the last word or number.
            let terms = &mut self.parsed.terms;
            if term.kind == TermKind::Phrase
                && let Some(index) = terms.iter().rposition(|it| it.kind != TermKind::Phrase)
            {
                terms.remove(index);
                terms.push(Term { gap: Gap::Hard, ..term });
                terms[index].gap = Gap::Hard;
            }
        }
        self.gap = Gap::None;
    }

    /// Returns whether a quoted group was open.
    fn close_group(&mut self) -> bool {
        let Some(Group { is_quoted, is_negated, parts, .. }) = self.group.take() else {
            return false;
        };
        if !is_negated {
            parts.into_iter().for_each(|part| self.push_term(part));
        } else if !parts.is_empty() {
            self.parsed.negations.push(parts);
        }
        is_quoted
    }
}
