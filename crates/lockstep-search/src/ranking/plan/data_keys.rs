//! Matches in the text under the keys that look like data, if a leading `*` selects some of them.
//!
//! The text section has one field, such as `stock.*`, for all such keys of an object. Its postings
//! give the candidates, and the stored documents decide. A candidate must also have a
//! path that ends like a pattern. An alternative with too many candidates is left out, and the answer is
//! degraded.

use std::collections::BTreeMap;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_index::analysis::{
    ANY_KEY_SUFFIX, CodePattern, Namespace, create_path_suffix_term, create_respelled_term,
};
use lockstep_index::text::{TextBuilder, TypoAutomaton, ValueTerm};
use lockstep_index::{FlatField, Flattener};

use super::nested_scalars::NestedScalarFilter;
use super::searched_fields::expand_in_searched_fields;
use super::source_builder::find_zone;
use super::sources::{SourceSet, Zone};
use crate::query::{Alternative, Coverage, MIN_SPLIT_PART_BYTES, MatchKind, Pattern, Scope};
use crate::ranking::scan::union::{Scratch, Union};

/// Adds the sources of `alternatives` in the fields of [`SourceSet::data_key_roles`].
pub(super) fn expand_in_data_keys(alternatives: &[Alternative], sets: &mut [SourceSet<'_>]) {
    let mut sets = Vec::from_iter(sets.iter_mut().filter(|set| set.data_key_roles.is_some()));
    let Some(filter) = sets.first().map(|set| set.nested_scalars.clone()) else { return };
    let [mut candidate_sets, mut suffix_sets] = [(); 2].map(|()| {
        Vec::from_iter(sets.iter().map(|set| {
            SourceSet::new(set.view, set.data_key_roles.clone().unwrap_or_default(), filter.clone())
        }))
    });
    let suffixes = list_suffix_alternatives(&filter);
    expand_in_searched_fields(suffixes.as_deref().unwrap_or_default(), &mut suffix_sets, false);
    let selections =
        Vec::from_iter(suffix_sets.iter().map(|set| {
            suffixes.is_some().then(|| set.collect_union(|source| source.zone.is_some()))
        }));
    for alternative in alternatives {
        for set in &mut candidate_sets {
            set.sources.clear();
            set.ordinals.clear();
        }
        expand_in_searched_fields(std::slice::from_ref(alternative), &mut candidate_sets, false);
        let candidates = Vec::from_iter(
            candidate_sets
                .iter()
                .zip(&selections)
                .map(|(set, selection)| list_candidates(set, selection.as_ref())),
        );
        let count = candidates.iter().map(|it| unite_zones(it).cardinality() as usize).sum();
        if filter.admit_candidates(alternative, count) {
            let mut matcher = ValueMatcher::new(&filter, alternative);
            for (set, candidates) in sets.iter_mut().zip(candidates) {
                matcher.add_matches(set, &candidates);
            }
        }
    }
}

/// Adds the sources of `alternative` among the ascending `candidates`, by reading their documents. The
/// request has no `attributesToSearchOn`, and the scope has no title.
pub(super) fn expand_in_documents(
    alternative: &Alternative,
    set: &mut SourceSet<'_>,
    candidates: &[u32],
) {
    let filter = set.nested_scalars.clone();
    let (mut matcher, mut zones) =
        (ValueMatcher::new(&filter, alternative), BTreeMap::<_, Vec<_>>::new());
    let (mut flattener, mut buffer) = (Flattener::new(), Vec::new());
    for &ordinal in candidates {
        let values = flattener.flatten(set.view.read_document(ordinal, &mut buffer)).iter();
        for zone in
            values.filter_map(|value| matcher.match_value(&value, |_| true)).sorted().dedup()
        {
            zones.entry(zone).or_default().push(ordinal);
        }
    }
    zones.into_iter().for_each(|(zone, ordinals)| set.add_documents(alternative, zone, &ordinals));
}

/// Returns alternatives that match every document with a path that a leading `*` selects. Returns
/// `None` if the index has no terms for one of the patterns.
fn list_suffix_alternatives(filter: &NestedScalarFilter<'_>) -> Option<Vec<Alternative>> {
    let patterns = filter.patterns?;
    let create_alternative = |suffix: &str| {
        let text = create_path_suffix_term(suffix).filter(|_| !suffix.ends_with('*'))?;
        Some(Alternative {
            pattern: Pattern::Term { namespace: Namespace::PartialCodes, text, is_prefix: true },
            kind: MatchKind::Verbatim,
            scope: Scope::All,
            coverage: Coverage::default(),
        })
    };
    patterns
        .iter()
        .filter_map(|pattern| pattern.strip_prefix('*'))
        .map(create_alternative)
        .collect()
}

/// Returns the live documents of the sources of `set` that are in `selection`, if there is one, by zone.
fn list_candidates(set: &SourceSet<'_>, selection: Option<&Union<'_>>) -> Vec<(Zone, Bitmap)> {
    if selection.is_some_and(Union::is_empty) {
        return Vec::new();
    }
    let mut scratch = Scratch::default();
    let (mut zones, mut ordinals) = (Vec::<(Zone, Bitmap)>::new(), Vec::new());
    for source in &set.sources {
        let Some(zone) = source.zone else { continue };
        ordinals.clear();
        set.get_run(source).append_ordinals(0..set.view.document_count(), &mut ordinals);
        selection.inspect(|it| it.retain_members(true, &mut ordinals, &mut scratch));
        match zones.iter_mut().find(|(other, _)| *other == zone) {
            Some((_, documents)) => documents.add_many(&ordinals),
            None => zones.push((zone, Bitmap::of(&ordinals))),
        }
    }
    zones.iter_mut().for_each(|(_, documents)| documents.and_inplace(set.view.live()));
    zones
}

fn unite_zones(zones: &[(Zone, Bitmap)]) -> Bitmap {
    Bitmap::fast_or(&Vec::from_iter(zones.iter().map(|(_, documents)| documents)))
}

/// Matches one alternative against the selected values of stored documents.
struct ValueMatcher<'m, 'a> {
    filter: &'m NestedScalarFilter<'a>,
    alternative: &'m Alternative,
    automaton: Option<TypoAutomaton>,
    analyzer: TextBuilder<'a>,
    /// Its path ids are those that `analyzer` knows.
    flattener: Flattener,
}

impl<'m, 'a> ValueMatcher<'m, 'a> {
    fn new(filter: &'m NestedScalarFilter<'a>, alternative: &'m Alternative) -> Self {
        let automaton = match &alternative.pattern {
            Pattern::Typos { word, is_prefix, typo_count } => {
                TypoAutomaton::new(word, *typo_count, *is_prefix)
            }
            _ => None,
        };
        let analyzer = TextBuilder::from_index(filter.index);
        Self { filter, alternative, automaton, analyzer, flattener: Flattener::new() }
    }

    /// Adds a source for each zone of `candidates` that has a match.
    fn add_matches(&mut self, set: &mut SourceSet<'_>, candidates: &[(Zone, Bitmap)]) {
        let (mut flattener, mut buffer) = (std::mem::take(&mut self.flattener), Vec::new());
        let mut matches = vec![Vec::new(); candidates.len()];
        for ordinal in unite_zones(candidates).iter() {
            let Some(document) = self.filter.read_candidate(set.view, ordinal, &mut buffer) else {
                break;
            };
            let values = flattener.flatten(document).iter();
            let zones = Vec::from_iter(values.filter_map(|value| {
                self.match_value(&value, |name| name.ends_with(ANY_KEY_SUFFIX))
            }));
            for ((zone, documents), matches) in candidates.iter().zip(&mut matches) {
                // Only the postings tell whether a value is the title.
                let has_zone = zones.iter().any(|it| it == zone || zone.title_length > 0);
                matches.extend((has_zone && documents.contains(ordinal)).then_some(ordinal));
            }
        }
        for (&(zone, _), ordinals) in candidates.iter().zip(matches).filter(|it| !it.1.is_empty()) {
            set.add_documents(self.alternative, zone, &ordinals);
        }
    }

    /// Returns the zone of `value`, if it is selected, its field's name satisfies `is_read`, and it matches.
    fn match_value(&mut self, value: &FlatField<'_>, is_read: fn(&str) -> bool) -> Option<Zone> {
        if !self.filter.is_selected(value.path) || self.filter.is_scalar_term(value) {
            return None;
        }
        let name = self.analyzer.find_field_name(value).filter(|it| is_read(it))?;
        let zone = find_zone(self.filter.get_role(name), self.alternative.scope)?;
        let terms = self.analyzer.list_terms(value);
        self.matches_terms(&terms).then_some(zone)
    }

    fn matches_terms(&self, terms: &[ValueTerm]) -> bool {
        let words = Vec::from_iter(terms.iter().filter(|term| term.namespace == Namespace::Words));
        let has_word = |text: &str, position: u32| {
            let rest = &words[words.partition_point(|word| word.position < position)..];
            let respelled = create_respelled_term(text);
            (rest.iter().take_while(|word| word.position == position))
                .any(|word| word.text == text || respelled.as_deref() == Some(&word.text))
        };
        match &self.alternative.pattern {
            Pattern::Term { namespace, text, is_prefix } => terms.iter().any(|term| {
                term.namespace == *namespace
                    && match CodePattern::from_term(*namespace, text, *is_prefix) {
                        Some(pattern) => pattern.match_code(&term.text).is_some(),
                        None => term
                            .text
                            .strip_prefix(&**text)
                            .is_some_and(|it| *is_prefix || it.is_empty()),
                    }
            }),
            Pattern::Phrase(phrase) => words.iter().any(|first| {
                phrase.words.iter().all(|(text, offset)| has_word(text, first.position + offset))
            }),
            Pattern::Split(text) => words.iter().any(|first| {
                text.strip_prefix(&*first.text).is_some_and(|second| {
                    first.text.len().max(second.len()) >= MIN_SPLIT_PART_BYTES
                        && has_word(second, first.position + 1)
                })
            }),
            Pattern::Typos { typo_count, .. } => self.automaton.as_ref().is_some_and(|automaton| {
                words.iter().any(|word| automaton.count_typos(&word.text) == Some(*typo_count))
            }),
        }
    }
}
