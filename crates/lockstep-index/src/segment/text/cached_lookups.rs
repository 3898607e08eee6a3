//! The lookups of a [`TextReader`] whose results are kept in its caches.

use std::sync::Arc;

use super::phrases::find_phrase;
use super::{Occurrence, TermRange, TextReader, TypoAutomaton, UnsplitWords, sort_by_ordinal};
use crate::Settings;
use crate::analysis::AttributeRole;

/// A phrase whose rarest word has fewer documents is found about as fast as a cache entry.
const MIN_CACHED_PHRASE_LENGTH: u32 = 256;

impl TextReader {
    /// The role of each of [`Self::get_fields`] under the settings of `index`.
    pub(crate) fn get_roles(
        &self,
        settings: &Settings,
        settings_hash: blake3::Hash,
    ) -> Arc<[AttributeRole]> {
        if let Some((hash, roles)) = self.caches.roles.load().as_deref()
            && *hash == settings_hash
        {
            return roles.clone();
        }
        let fields = self.get_fields().iter();
        let roles =
            fields.map(|field| AttributeRole::new(settings, &field.name, field.title_length));
        let roles = Arc::<[_]>::from_iter(roles);
        self.caches.roles.store(Some(Arc::new((settings_hash, roles.clone()))));
        roles
    }

    #[inline]
    pub fn get_unsplit_words(&self) -> &UnsplitWords {
        &self.caches.unsplit_words
    }

    /// Unique in the process.
    pub fn get_section_id(&self) -> u64 {
        self.caches.section_id
    }

    /// The words that match with at least one typo, and their typo counts. The ranges of a prefix
    /// automaton also contain the words below them that match with fewer typos.
    pub fn get_typo_matches(&self, automaton: &TypoAutomaton) -> Arc<[(TermRange, u8)]> {
        let compute = || {
            let mut matches = Vec::new();
            self.visit_typo_matches(automaton, |terms, typo_count| {
                matches.push((terms, typo_count))
            });
            (matches.into(), 0)
        };
        match automaton.create_cache_key() {
            Some(key) => {
                self.caches.typo_matches.get_or_compute(self.get_document_count(), key, compute)
            }
            None => compute().0,
        }
    }

    /// Appends one occurrence for each document and field in which `words` stand at their offsets.
    /// Consecutive `words` with one offset are alternatives.
    pub fn append_phrase_occurrences(
        &self,
        words: &[(TermRange, u32)],
        output: &mut Vec<Occurrence>,
    ) {
        let is_frequent = |&(terms, _): &(TermRange, u32)| {
            self.iterate_lists(terms).any(|list| list.document_count >= MIN_CACHED_PHRASE_LENGTH)
        };
        if !words.chunk_by(|left, right| left.1 == right.1).all(|it| it.iter().any(is_frequent)) {
            return find_phrase(self, words, output);
        }
        let compute = || {
            let mut occurrences = Vec::new();
            find_phrase(self, words, &mut occurrences);
            sort_by_ordinal(&mut occurrences);
            (occurrences.into(), size_of_val(words))
        };
        let cache = &self.caches.phrase_occurrences;
        output.extend_from_slice(&cache.get_or_compute(
            self.get_document_count(),
            words.to_vec(),
            compute,
        ));
    }
}
