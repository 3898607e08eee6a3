//! Looks up the alternatives of a query in every segment.

use lockstep_index::analysis::Namespace;
use lockstep_index::text::{TermLookup, TermRange, TypoAutomaton, find_all_terms};

use super::sources::{Postings, SourceSet};
use crate::query::{Alternative, MIN_SPLIT_PART_BYTES, Pattern, Scope};

/// Adds the sources of `alternatives` to each of `sets`. All dictionary lookups run together, so that
/// their cache misses overlap.
pub(super) fn expand_alternatives(alternatives: &[Alternative], sets: &mut [SourceSet<'_>]) {
    let mut lookups = Vec::with_capacity(alternatives.len() * sets.len() * 2);
    let mut lookup_counts = Vec::with_capacity(alternatives.len() * sets.len());
    for reader in sets.iter().map(|set| set.view.text()) {
        let create_lookup =
            |text| TermLookup { reader, namespace: Namespace::Words, text, is_prefix: false };
        for alternative in alternatives {
            let start = lookups.len();
            match &alternative.pattern {
                &Pattern::Term { namespace, ref text, is_prefix } => {
                    lookups.push(TermLookup { reader, namespace, text, is_prefix })
                }
                Pattern::Phrase(phrase) => {
                    lookups.extend(phrase.words.iter().map(|(word, _)| create_lookup(word)))
                }
                Pattern::Split(_) | Pattern::Typos { .. } => {}
            }
            lookup_counts.push(lookups.len() - start);
        }
    }
    let results = find_all_terms(&lookups);
    let mut splits = find_splits(alternatives, sets).into_iter().peekable();

    let create_automaton = |alternative: &Alternative| match &alternative.pattern {
        Pattern::Typos { word, is_prefix, typo_count } => {
            TypoAutomaton::new(word, *typo_count, *is_prefix).map(Box::new)
        }
        _ => None,
    };
    let automata = Vec::from_iter(alternatives.iter().map(create_automaton));
    let (mut results, mut lookup_counts) = (&results[..], lookup_counts.into_iter());
    let (mut occurrences, mut lists, mut added) = (Vec::new(), Vec::new(), Vec::new());
    for (number, set) in sets.iter_mut().enumerate() {
        let reader = set.view.text();
        added.clear();
        for (index, ((alternative, automaton), count)) in
            alternatives.iter().zip(&automata).zip(&mut lookup_counts).enumerate()
        {
            let found = results.split_off(..count).expect("each lookup has a result");
            set.add_scalars(alternative);
            match (&alternative.pattern, automaton) {
                (Pattern::Term { .. }, _) => {
                    let Some(terms) = found[0] else { continue };
                    add_term(set, alternative, terms, &mut added, |set| {
                        set.add_terms(alternative, [terms], (&mut occurrences, &mut lists))
                    });
                }
                (Pattern::Phrase(phrase), _) => {
                    let words = found
                        .iter()
                        .zip(&phrase.words)
                        .map(|(terms, (_, offset))| Some(((*terms)?, *offset)));
                    if let Some(words) = words.collect::<Option<Vec<_>>>() {
                        reader.append_phrase_occurrences(&words, &mut occurrences);
                    }
                }
                (Pattern::Split(_), _) => {
                    while let Some((_, words)) =
                        splits.next_if(|(owner, _)| *owner == (number, index))
                    {
                        reader.append_phrase_occurrences(&words, &mut occurrences);
                    }
                }
                (Pattern::Typos { typo_count, .. }, Some(automaton)) => {
                    let matches = reader.get_typo_matches(automaton);
                    let ranges = matches
                        .iter()
                        .filter(|(_, count)| count == typo_count)
                        .map(|&(terms, _)| terms);
                    ranges.clone().for_each(|terms| reader.prefetch_postings(terms));
                    set.add_terms(alternative, ranges, (&mut occurrences, &mut lists));
                }
                (Pattern::Typos { .. }, None) => {}
            }
            set.add_occurrences(alternative, &mut occurrences);
        }
    }
}

/// The index of a segment and of an alternative, and two words of that segment that form its word.
type Split = ((usize, usize), [(TermRange, u32); 2]);

/// Each walk of a dictionary follows the path that the lookup of the whole word has loaded.
fn find_splits(alternatives: &[Alternative], sets: &[SourceSet<'_>]) -> Vec<Split> {
    let (mut first_words, mut lookups) = (Vec::new(), Vec::new());
    for (number, reader) in sets.iter().map(|set| set.view.text()).enumerate() {
        for (index, alternative) in alternatives.iter().enumerate() {
            let Pattern::Split(word) = &alternative.pattern else { continue };
            reader.visit_prefix_words(word, |first, length| {
                if length.max(word.len() - length) >= MIN_SPLIT_PART_BYTES {
                    first_words.push(((number, index), first));
                    lookups.push(TermLookup {
                        reader,
                        namespace: Namespace::Words,
                        text: &word[length..],
                        is_prefix: false,
                    });
                }
            });
        }
    }
    let pairs = first_words.into_iter().zip(find_all_terms(&lookups));
    pairs.filter_map(|((owner, first), second)| Some((owner, [(first, 0), (second?, 1)]))).collect()
}

/// An alternative that is one term, its postings, and the sources that they became.
type AddedTerm<'q> = (&'q Alternative, TermRange, std::ops::Range<usize>);

/// Runs `add`, and marks what a prefix and its earlier whole words have in common as redundant.
fn add_term<'a, 'q>(
    set: &mut SourceSet<'a>,
    alternative: &'q Alternative,
    terms: TermRange,
    added: &mut Vec<AddedTerm<'q>>,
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
            && matches!(&word.pattern, Pattern::Term { namespace: Namespace::Words, text, .. } if text.starts_with(prefix))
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
