//! Finds a stop word that is part of a number or word, as in `12345-A`.
//!
//! The index has no stop words. The other tokens give the candidates, and the stored documents decide.

use lockstep_index::analysis::{Gap, TokenList};
use lockstep_index::{FlatField, FlatValue, Flattener};

use super::sources::SourceSet;
use crate::ranking::scan::union::{Scratch, Union};

/// The most documents that are read for one query.
pub(super) const MAX_STOP_WORD_CANDIDATE_COUNT: usize = 1000;

impl SourceSet<'_> {
    /// Restricts each source that needs stop words to those of the ascending `candidates` that have
    /// `phrase` in a searched value.
    pub(super) fn require_stop_words(
        &mut self,
        phrase: &[String],
        mut candidates: Vec<u32>,
        scratch: &mut Scratch,
    ) {
        let (filter, mut tokens) = (&self.nested_scalars, TokenList::default());
        let mut has_phrase = |field: FlatField<'_>| {
            let FlatValue::String(text) = field.value else { return false };
            filter.index.tokenizer().tokenize(text, &mut tokens);
            contains_phrase(&tokens, phrase) && filter.get_role(field.path).is_searched
        };
        let (mut flattener, mut buffer) = (Flattener::new(), Vec::new());
        candidates.retain(|&ordinal| {
            let document = filter.read_candidate(self.view, ordinal, &mut buffer);
            document.is_some_and(|it| flattener.flatten(it).iter().any(&mut has_phrase))
        });
        for index in 0..self.sources.len() {
            if !self.sources[index].coverage.needs_stop_words {
                continue;
            }
            let mut ordinals = candidates.clone();
            let union = Union::from_iter([self.get_run(&self.sources[index])]);
            union.retain_members(true, &mut ordinals, scratch);
            self.replace_postings(index, &ordinals);
        }
        self.sources.retain(|it| !it.coverage.needs_stop_words || it.document_count > 0);
    }
}

fn contains_phrase(tokens: &TokenList, phrase: &[String]) -> bool {
    (0..tokens.len()).any(|start| {
        phrase.iter().enumerate().all(|(offset, word)| {
            let token = tokens.get(start + offset);
            token.is_some_and(|it| it.term == word && (offset == 0 || it.gap != Gap::Hard))
        })
    })
}
