//! The parts of a query text that must match as they are written.

use std::ops::Range;

use lockstep_index::IndexView;

use super::{QueryOptions, QueryText, Term, TermKind};

impl<'a> QueryOptions<'a> {
    /// The options for reading the syntax of a text, without languages or a budget.
    pub fn from_index(index: &'a IndexView) -> Self {
        Self {
            settings: index.settings(),
            tokenizer: index.tokenizer(),
            synonyms: index.synonyms(),
            languages: &[],
            has_strategy: false,
            word_budget: usize::MAX,
        }
    }
}

impl QueryText<'_> {
    /// Lists the byte ranges of the phrases and negations.
    pub fn list_literal_ranges(&self) -> Vec<Range<usize>> {
        let phrases = self.terms.iter().filter(|term| term.kind == TermKind::Phrase);
        let literals = phrases.chain(self.negations.iter().flatten());
        literals.filter_map(|term| self.get_term_range(term)).collect()
    }

    pub fn list_negated_ranges(&self) -> Vec<Range<usize>> {
        self.negations.iter().flatten().filter_map(|term| self.get_term_range(term)).collect()
    }

    pub(super) fn get_term_range(&self, term: &Term) -> Option<Range<usize>> {
        Some(self.tokens.get(term.first_token)?.start..self.tokens.get(term.last_token)?.end)
    }
}
