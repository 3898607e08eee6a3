//! Finds the occurrences of a phrase in one segment.

use croaring::Bitmap;
use foldhash::HashMap;
use lockstep_index::text::{Namespace, Occurrence, PositionSet, TermRange, TextReader};

use super::clauses::{Clause, Conjunction};
use super::positions::Positions;
use super::scan::{DocumentFilter, Scan, ScanBuffers};
use super::scorer::{Derivation, MatchClass};
use super::sources::{FieldScope, FieldSelection, Source, SourceSet};
use crate::query::Phrase;

/// The occurrences of a phrase's last word that end the phrase, in ordinal order.
#[derive(Default)]
pub(super) struct PhraseOccurrences {
    pub occurrences: Vec<Occurrence>,
    pub document_count: usize,
}

/// Finds `phrase` in the live documents and the searched fields of `segment`. May stop early, with
/// an incomplete result, once `max_document_count` documents are found.
pub(super) fn find_phrase(
    segment: &SourceSet<'_>,
    live: DocumentFilter<'_>,
    phrase: &Phrase,
    max_document_count: usize,
    buffers: &mut ScanBuffers,
) -> PhraseOccurrences {
    let SourceSet { text, fields, .. } = *segment;
    let find_word = |(word, offset): &(String, u16)| {
        Some((text.find_terms(Namespace::Words, word, false)?, *offset))
    };
    let Some(words) = phrase.words.iter().map(find_word).collect::<Option<Vec<_>>>() else {
        return PhraseOccurrences::default();
    };
    if max_document_count < usize::MAX || fields.attributes_to_search_on.is_some() {
        return scan_phrase(text, fields, live, &words, max_document_count, buffers);
    }
    let all_occurrences = text.get_phrase_occurrences(&words, || {
        let document_count = text.get_document_count();
        let all = DocumentFilter {
            documents: &Bitmap::from_range(0..document_count),
            document_count: document_count.into(),
            words: None,
            deferred: None,
        };
        scan_phrase(text, fields, all, &words, usize::MAX, buffers).occurrences
    });
    let mut occurrences = all_occurrences.to_vec();
    occurrences.retain(|occurrence| live.documents.contains(occurrence.ordinal));
    PhraseOccurrences {
        document_count: occurrences.chunk_by(|left, right| left.ordinal == right.ordinal).count(),
        occurrences,
    }
}

fn scan_phrase(
    text: &TextReader,
    fields: FieldSelection<'_>,
    filter: DocumentFilter<'_>,
    words: &[(TermRange, u16)],
    max_document_count: usize,
    buffers: &mut ScanBuffers,
) -> PhraseOccurrences {
    let mut result = PhraseOccurrences::default();
    let mut set = SourceSet::new(text, fields);
    let mut word_sources = Vec::new();
    for (node, &(term, _)) in (0..).zip(words) {
        let start = set.sources.len();
        set.add_terms(
            Derivation { node, class: MatchClass::Exact, phrase_span: 0 },
            FieldScope::All,
            &[term],
        );
        word_sources.push(start..set.sources.len());
    }

    // Keep the sources whose summaries allow the previous and the next word beside them.
    let mut positions: HashMap<(usize, u32), PositionSet> = HashMap::default();
    for Source { summary, .. } in &set.sources {
        positions
            .entry((summary.derivation.node.into(), summary.field))
            .or_default()
            .insert_all(summary.positions);
    }
    let is_usable = |word: usize, Source { summary, .. }: &Source<'_>| {
        let get_positions =
            |word| positions.get(&(word, summary.field)).copied().unwrap_or_default();
        let get_distance = |word: usize| u32::from(words[word + 1].1 - words[word].1);
        (word == 0 || get_positions(word - 1).precedes(summary.positions, get_distance(word - 1)))
            && (word + 1 == words.len()
                || summary.positions.precedes(get_positions(word + 1), get_distance(word)))
    };
    let create_clause = |word: usize| {
        Clause::new(
            &set,
            word_sources[word]
                .clone()
                .filter(|&index| is_usable(word, &set.sources[index]))
                .map(|index| index as u32),
        )
    };
    let word_clauses: Vec<_> = (0..word_sources.len()).map(create_clause).collect();
    let mut clauses: Conjunction = word_clauses.iter().cloned().collect();

    // Each element is a packed candidate index, field and start position, and a slot index.
    let (mut starts, mut word_starts) = (Vec::<(u64, u32)>::new(), Vec::new());
    let mut scan = Scan::new(&set, filter, buffers, max_document_count.saturating_mul(16));
    while result.document_count < max_document_count && scan.advance_batch(&mut clauses) {
        for (clause, &(_, offset)) in word_clauses.iter().zip(words) {
            word_starts.clear();
            scan.visit_occurrences(clause.iterate_sources(), |_, candidate, slot_index| {
                let slot = text.get_slots()[slot_index as usize];
                if let Some(start) = slot.position.checked_sub(offset) {
                    word_starts.push((
                        (candidate as u64) << 48 | u64::from(slot.field) << 16 | u64::from(start),
                        slot_index,
                    ));
                }
            });
            word_starts.sort_by_key(|&(start, _)| start);
            if offset > 0 {
                let mut previous = starts.iter().map(|&(start, _)| start).peekable();
                word_starts.retain(|&(start, _)| {
                    while previous.next_if(|&other| other < start).is_some() {}
                    previous.peek() == Some(&start)
                });
            }
            std::mem::swap(&mut starts, &mut word_starts);
            if starts.is_empty() {
                break;
            }
        }
        for &(start, slot_index) in &starts {
            let ordinal = scan.batch.ordinals[(start >> 48) as usize];
            result.document_count +=
                usize::from(result.occurrences.last().is_none_or(|last| last.ordinal != ordinal));
            result.occurrences.push(Occurrence { ordinal, slot_index });
        }
    }
    result
}
