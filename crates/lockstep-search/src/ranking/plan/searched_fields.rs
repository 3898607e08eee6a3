//! Looks up the alternatives of a query in the searched fields of every segment.

use itertools::Itertools;
use lockstep_index::analysis::{CodePattern, Namespace, has_other_spellings};
use lockstep_index::text::{
    TermKey, TermRange, TypoAutomaton, WordHash, find_all_terms, find_code_terms,
};
use smallvec::SmallVec;

use super::source_builder::{SourceBuilder, add_scalars};
use super::sources::{Postings, SourceSet};
use crate::query::{Alternative, MIN_SPLIT_PART_BYTES, Pattern, Scope, create_respelled_term};

/// Adds the sources in the fields of [`SourceSet::roles`], and with `includes_scalars` those outside
/// the text section. All dictionary lookups run together, so that their cache misses overlap.
pub(super) fn expand_in_searched_fields(
    alternatives: &[Alternative],
    sets: &mut [SourceSet<'_>],
    includes_scalars: bool,
) {
    let phrase_words = alternatives.iter().flat_map(|alternative| match &alternative.pattern {
        Pattern::Phrase(phrase) => &phrase.words[..],
        _ => &[],
    });
    let respelled_terms = phrase_words.filter_map(|(word, _)| create_respelled_term(word));
    let respelled_terms = SmallVec::<[_; 4]>::from_iter(respelled_terms);
    let mut respelled_keys = respelled_terms.iter().map(|term| create_key(term));
    let mut keys = Vec::with_capacity(alternatives.len() + 8);
    let (mut patterns, mut split_words) = (SmallVec::<[_; 4]>::new(), SmallVec::<[_; 8]>::new());
    for (index, alternative) in alternatives.iter().enumerate() {
        match &alternative.pattern {
            Pattern::Term { namespace, text, is_prefix } => {
                match CodePattern::from_term(*namespace, text, *is_prefix) {
                    Some(pattern) => patterns.push((index, *namespace, pattern)),
                    None => keys.push(TermKey::new(*namespace, text, *is_prefix)),
                }
            }
            Pattern::Phrase(phrase) => {
                for (word, _) in &phrase.words {
                    keys.push(create_key(word));
                    keys.extend(respelled_keys.by_ref().take(has_other_spellings(word).into()));
                }
            }
            Pattern::Split(word) => {
                let hash = WordHash::new(word);
                sets.iter().for_each(|set| set.view.text().get_unsplit_words().prefetch_word(hash));
                split_words.push((index, &**word, hash));
            }
            Pattern::Typos { .. } => {}
        }
    }
    let lookups = sets.iter().flat_map(|set| keys.iter().map(|key| (set.view.text(), key)));
    let mut results = find_all_terms(lookups, sets.len() * keys.len()).into_iter();
    let code_lookups = sets.iter().enumerate().flat_map(|(number, set)| {
        let reader = set.view.text();
        patterns.iter().map(move |&(index, namespace, it)| ((number, index), reader, namespace, it))
    });
    let mut codes = find_code_terms(code_lookups).into_iter().peekable();
    let mut splits = find_splits(&split_words, sets).into_iter().peekable();

    let automata = alternatives.iter().filter_map(|alternative| match &alternative.pattern {
        Pattern::Typos { word, is_prefix, typo_count } => {
            Some(TypoAutomaton::new(word, *typo_count, *is_prefix))
        }
        _ => None,
    });
    let automata = Vec::from_iter(automata);
    let (mut builder, mut added) = (SourceBuilder::default(), AddedTerms::new());
    let (mut occurrences, mut words) = (Vec::new(), Vec::new());
    for (number, set) in sets.iter_mut().enumerate() {
        let (reader, mut automata) = (set.view.text(), automata.iter());
        let mut split_words = split_words.iter();
        added.clear();
        for (index, alternative) in alternatives.iter().enumerate() {
            match &alternative.pattern {
                _ if patterns.binary_search_by_key(&index, |pattern| pattern.0).is_ok() => {
                    let found = codes.peeking_take_while(|(owner, _)| *owner == (number, index));
                    builder.add_terms(set, alternative, found.map(|(_, terms)| terms));
                }
                Pattern::Term { namespace, text, is_prefix } => {
                    if includes_scalars && *namespace == Namespace::Words {
                        add_scalars(set, alternative, text, *is_prefix);
                    }
                    if let Some(terms) = results.next().flatten() {
                        add_term(set, alternative, terms, &mut added, |set| {
                            builder.add_terms(set, alternative, [terms])
                        });
                    }
                }
                Pattern::Phrase(phrase) => {
                    words.clear();
                    for (word, offset) in &phrase.words {
                        let found =
                            results.by_ref().take(1 + usize::from(has_other_spellings(word)));
                        words.extend(found.flatten().map(|terms| (terms, *offset)));
                    }
                    if words.iter().map(|(_, offset)| offset).dedup().count() == phrase.words.len()
                    {
                        reader.append_phrase_occurrences(&words, &mut occurrences);
                    }
                }
                Pattern::Split(_) => {
                    while let Some((_, words)) =
                        splits.next_if(|(owner, _)| *owner == (number, index))
                    {
                        reader.append_phrase_occurrences(&words, &mut occurrences);
                    }
                    if let Some(&(.., hash)) = split_words.next().filter(|_| occurrences.is_empty())
                    {
                        reader.get_unsplit_words().insert(hash);
                    }
                }
                Pattern::Typos { typo_count, .. } => {
                    let Some(Some(automaton)) = automata.next() else { continue };
                    let matches = reader.get_typo_matches(automaton);
                    let matches = matches.iter().filter(|(_, count)| count == typo_count);
                    matches.clone().for_each(|&(terms, _)| reader.prefetch_postings(terms));
                    builder.add_terms(set, alternative, matches.map(|&(terms, _)| terms));
                }
            }
            if !occurrences.is_empty() {
                builder.add_occurrences(set, alternative, occurrences.drain(..));
            }
        }
    }
}

fn create_key(word: &str) -> TermKey<'_> {
    TermKey::new(Namespace::Words, word, false)
}

/// The index of a segment and of an alternative, and two words of that segment that form its word.
type Split = ((usize, usize), [(TermRange, u32); 2]);

/// Each of `words` has the index of its alternative. Each walk of a dictionary follows the path that the
/// lookup of the whole word has loaded.
fn find_splits(words: &[(usize, &str, WordHash)], sets: &[SourceSet<'_>]) -> Vec<Split> {
    let mut candidates = SmallVec::<[_; 24]>::new();
    for (number, reader) in sets.iter().map(|set| set.view.text()).enumerate() {
        for &(index, word, _) in
            words.iter().filter(|it| !reader.get_unsplit_words().contains(it.2))
        {
            reader.visit_prefix_words(word, |first, length| {
                if length.max(word.len() - length) >= MIN_SPLIT_PART_BYTES {
                    candidates.push(((number, index), first, create_key(&word[length..])));
                }
            });
        }
    }
    let lookups = candidates.iter().map(|((number, _), _, key)| (sets[*number].view.text(), key));
    let pairs = candidates.iter().zip(find_all_terms(lookups, candidates.len()));
    pairs
        .filter_map(|(&(owner, first, _), second)| Some((owner, [(first, 0), (second?, 1)])))
        .collect()
}

/// Each alternative that is one term, its postings, and the sources that they became.
type AddedTerms<'q> = SmallVec<[(&'q Alternative, TermRange, std::ops::Range<usize>); 16]>;

/// Runs `add`, and marks what a prefix and its earlier whole words have in common as redundant.
fn add_term<'a, 'q>(
    set: &mut SourceSet<'a>,
    alternative: &'q Alternative,
    terms: TermRange,
    added: &mut AddedTerms<'q>,
    add: impl FnOnce(&mut SourceSet<'a>),
) {
    let first_source = set.sources.len();
    let Pattern::Term { namespace: Namespace::Words, text: prefix, is_prefix: true } =
        &alternative.pattern
    else {
        add(set);
        return added.push((alternative, terms, first_source..set.sources.len()));
    };
    let contained = added.iter().filter(|(word, ..)| {
        word.coverage == alternative.coverage
            && (word.scope == alternative.scope || alternative.scope == Scope::All)
            && matches!(&word.pattern, Pattern::Term { namespace: Namespace::Words, text, .. } if text.starts_with(&**prefix))
    });
    if contained
        .clone()
        .any(|(word, word_terms, _)| *word_terms == terms && word.scope == alternative.scope)
    {
        return;
    }
    add(set);
    let (earlier, completions) = set.sources.split_at_mut(first_source);
    for word_source in contained.flat_map(|(.., sources)| sources.clone()) {
        earlier[word_source].is_matched = false;
        let Postings::List(word_list) = earlier[word_source].postings else { continue };
        for source in completions.iter_mut() {
            if matches!(source.postings, Postings::List(list) if list.get_id() == word_list.get_id())
            {
                source.zone = None;
            }
        }
    }
}
