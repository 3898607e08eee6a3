//! Looks up the derivations of a query's nodes in every segment, when a pass first needs them.

use lockstep_index::text::{Namespace, TermRange, TypoAutomaton, prefetch_terms};

use super::phrases::{PhraseOccurrences, find_phrase};
use super::scorer::{Derivation, MatchClass};
use super::searcher::{Searcher, SegmentState};
use super::sources::{FieldScope, SourceSet};
use crate::query::{Node, NodeKind, Phrase, TermMask};

/// Expands every derivation.
pub(super) const ANY_TYPO_COUNT: u8 = u8::MAX;

impl Searcher<'_, '_> {
    /// Adds the sources that cost at most `max_typo_count` typos, for each node that satisfies
    /// `is_selected(node's terms)`.
    pub fn expand_nodes(&mut self, max_typo_count: u8, is_selected: impl Fn(TermMask) -> bool) {
        self.expand_nodes_partly(max_typo_count, is_selected, self.segments.len());
    }

    /// Like [`Self::expand_nodes`], but looks up misspellings only in the first `segment_count`
    /// segments.
    pub fn expand_nodes_partly(
        &mut self,
        max_typo_count: u8,
        is_selected: impl Fn(TermMask) -> bool,
        segment_count: usize,
    ) {
        self.prefetch_nodes(max_typo_count, &is_selected);
        self.expand_prefetched_nodes(max_typo_count, is_selected, segment_count);
    }

    pub fn prefetch_nodes(&self, max_typo_count: u8, is_selected: impl Fn(TermMask) -> bool) {
        let new_nodes =
            (self.query.nodes.iter().zip(&self.expanded_levels)).filter(|&(node, &level)| {
                level == 0 && is_selected(node.terms) && node.count_joins() <= max_typo_count
            });
        prefetch_terms(new_nodes.flat_map(|(node, _)| {
            let is_part_number = node.kind == NodeKind::PartNumber;
            let namespace = if is_part_number { Namespace::PartNumbers } else { Namespace::Words };
            let readers = self.segments.iter().map(|segment| segment.sources.text);
            readers.map(move |reader| (reader, namespace, &*node.text, node.is_prefix))
        }));
    }

    pub fn expand_prefetched_nodes(
        &mut self,
        max_typo_count: u8,
        is_selected: impl Fn(TermMask) -> bool,
        segment_count: usize,
    ) {
        for (index, node) in
            (0..).zip(&self.query.nodes).filter(|(_, node)| is_selected(node.terms))
        {
            let Some(last_level) =
                max_typo_count.checked_sub(node.count_joins()).map(|count| count.min(2))
            else {
                continue;
            };
            let first_level = self.expanded_levels[index as usize];
            self.expanded_levels[index as usize] = first_level.max(last_level + 1);
            if first_level == 0 {
                self.expand_without_typos(index, node);
            }
            if first_level <= 1 && last_level >= 1 && node.is_splittable() {
                self.expand_split(index, node);
            }
            self.expand_typos(index, node, last_level.min(node.max_typos), segment_count);
        }
    }

    fn expand_without_typos(&mut self, index: u16, node: &Node) {
        if let NodeKind::Phrase(phrase) = &node.kind {
            return self.expand_phrase(index, MatchClass::Exact, phrase);
        }
        for segment in &mut self.segments {
            let set = &mut segment.sources;
            match node.kind {
                NodeKind::PartNumber => {
                    let source_count = set.sources.len();
                    add_word(
                        set,
                        index,
                        node,
                        Namespace::PartNumbers,
                        MatchClass::Exact,
                        FieldScope::All,
                    );
                    // Without keys to combine them with, a plain word matches these terms at a
                    // lower cost.
                    if set.sources.len() > source_count
                        || self.query.iterate_terms(node.terms).any(|term| {
                            term.text != node.text || (node.is_prefix && !term.is_prefix)
                        })
                    {
                        add_word(
                            set,
                            index,
                            node,
                            Namespace::Words,
                            MatchClass::Exact,
                            FieldScope::PartNumbers,
                        );
                    }
                }
                NodeKind::Joined(_) => add_word(
                    set,
                    index,
                    node,
                    Namespace::Words,
                    MatchClass::Inexact,
                    FieldScope::TypoTolerant,
                ),
                _ => {
                    add_word(set, index, node, Namespace::Words, MatchClass::Exact, FieldScope::All)
                }
            }
        }
        for synonym in &node.synonyms {
            self.expand_phrase(index, MatchClass::Inexact, synonym);
        }
    }

    fn expand_phrase(&mut self, node: u16, class: MatchClass, phrase: &Phrase) {
        let derivation = Derivation { node, class, phrase_span: phrase.get_span() };
        if let [(word, _)] = &phrase.words[..] {
            for set in self.segments.iter_mut().map(|segment| &mut segment.sources) {
                set.add_terms(
                    derivation,
                    FieldScope::All,
                    set.text.find_terms(Namespace::Words, word, false).as_slice(),
                );
            }
        } else {
            let segment_count = self.segments.len();
            let find_in_segment = |segment: usize| {
                let text = self.segments[segment].sources.text;
                let find_word = |(word, offset): &(String, u16)| {
                    Some((text.find_terms(Namespace::Words, word, false)?, *offset))
                };
                let words: Vec<_> = phrase.words.iter().map(find_word).collect::<Option<_>>()?;
                Some((segment, self.find_live_phrase(segment, &words, usize::MAX)))
            };
            let found = (0..segment_count).filter_map(find_in_segment).collect();
            self.add_phrase_occurrences(derivation, found);
        }
    }

    fn find_live_phrase(
        &mut self,
        segment: usize,
        words: &[(TermRange, u16)],
        max_document_count: usize,
    ) -> PhraseOccurrences {
        let segment = &self.segments[segment];
        find_phrase(
            &segment.sources,
            segment.get_live_filter(),
            words,
            max_document_count,
            &mut self.workspace.scan_buffers,
        )
    }

    fn add_phrase_occurrences(
        &mut self,
        derivation: Derivation,
        found: Vec<(usize, PhraseOccurrences)>,
    ) {
        for (segment, found) in found {
            let set = &mut self.segments[segment].sources;
            set.pending_occurrences = found.occurrences;
            set.add_pending_occurrences(derivation, FieldScope::All);
        }
    }

    /// Adds the split of the node into two words that the most live documents contain side by side.
    fn expand_split(&mut self, index: u16, node: &Node) {
        let get_text = |segment: usize| self.segments[segment].sources.text;
        let mut first_words = Vec::with_capacity(16);
        for segment in 0..self.segments.len() {
            get_text(segment).visit_prefix_words(&node.text, |word, offset| {
                first_words.push((offset, segment, word))
            });
        }
        prefetch_terms(first_words.iter().map(|&(offset, segment, _)| {
            (get_text(segment), Namespace::Words, &node.text[offset..], false)
        }));
        // The byte offset of each possible split, with each segment that has both words.
        let find_second_word = |(offset, segment, first)| {
            let second =
                get_text(segment).find_terms(Namespace::Words, &node.text[offset..], false)?;
            get_text(segment).prefetch_postings(first);
            Some((offset, segment, [(first, 0), (second, 1)]))
        };
        let mut splits: Vec<_> = first_words.into_iter().filter_map(find_second_word).collect();
        // The split into the original terms adds nothing, but it suppresses any rarer one.
        splits.sort_unstable_by_key(|&(offset, segment, _)| {
            (node.is_original_split(offset), offset, segment)
        });
        let (mut best, mut best_count, mut best_offset) = (Vec::new(), 0, 0);
        for group in splits.chunk_by(|left, right| left.0 == right.0) {
            let offset = group[0].0;
            let is_original = node.is_original_split(offset);
            if is_original && best_count == 0 {
                break;
            }
            let max_count = if is_original { best_count + 1 } else { usize::MAX };
            let found: Vec<_> = group
                .iter()
                .map(|&(_, segment, words)| {
                    (segment, self.find_live_phrase(segment, &words, max_count))
                })
                .collect();
            let count = found.iter().map(|(_, found)| found.document_count).sum();
            if count > best_count || (count == best_count && offset < best_offset) {
                (best, best_count, best_offset) =
                    (if is_original { Vec::new() } else { found }, count, offset);
            }
        }
        self.add_phrase_occurrences(
            Derivation { node: index, class: MatchClass::OneTypo, phrase_span: 2 },
            best,
        );
    }

    fn expand_typos(&mut self, index: u16, node: &Node, max_typos: u8, segment_count: usize) {
        let mut segments = (self.segments[..segment_count].iter_mut())
            .filter(|segment| segment.may_match && segment.typo_levels[index as usize] < max_typos)
            .peekable();
        let create_automaton = |_| TypoAutomaton::new(&node.text, max_typos, node.is_prefix);
        let Some(automaton) = segments.peek().and_then(create_automaton) else { return };
        let mut terms: [Vec<TermRange>; 2] = Default::default();
        for SegmentState { sources: set, typo_levels, .. } in segments {
            let previous_level = std::mem::replace(&mut typo_levels[index as usize], max_typos);
            for &(range, typo_count) in set.text.get_typo_matches(&automaton).iter() {
                if typo_count > previous_level {
                    terms[typo_count as usize - 1].push(range);
                }
            }
            for (terms, class) in terms.iter_mut().zip([MatchClass::OneTypo, MatchClass::TwoTypos])
            {
                set.add_terms(
                    Derivation { node: index, class, phrase_span: 0 },
                    FieldScope::TypoTolerant,
                    terms,
                );
                terms.clear();
            }
        }
    }
}

/// Adds the term that equals the node's text as `class`, and the longer ones if it is a prefix.
fn add_word(
    set: &mut SourceSet<'_>,
    index: u16,
    node: &Node,
    namespace: Namespace,
    class: MatchClass,
    scope: FieldScope,
) {
    let exact = set.text.find_terms(namespace, &node.text, false);
    set.add_terms(Derivation { node: index, class, phrase_span: 0 }, scope, exact.as_slice());
    if node.is_prefix {
        let prefixed =
            set.text.find_terms(namespace, &node.text, true).filter(|&range| Some(range) != exact);
        set.add_terms(
            Derivation { node: index, class: MatchClass::Inexact, phrase_span: 0 },
            scope,
            prefixed.as_slice(),
        );
    }
}
