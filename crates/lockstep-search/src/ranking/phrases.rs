//! Finds the occurrences of a phrase in one segment.

use itertools::Itertools;
use lockstep_index::text::{
    Occurrence, PositionSet, TermRange, TextReader, contains_bit, sort_by_ordinal,
};

use super::clauses::{Clause, ClauseSource, Conjunction};
use super::rare_phrases::probe_phrase;
use super::scan::{DocumentFilter, Scan, ScanBuffers};
use super::scorer::{Derivation, MatchClass};
use super::sources::{FieldScope, FieldSelection, SourceSet};

/// The occurrences of a phrase's last word that end the phrase, in ordinal order.
#[derive(Default)]
pub(super) struct PhraseOccurrences {
    pub occurrences: Vec<Occurrence>,
    pub document_count: usize,
}

impl PhraseOccurrences {
    fn new(occurrences: Vec<Occurrence>) -> Self {
        let documents = occurrences.chunk_by(|left, right| left.ordinal == right.ordinal);
        Self { document_count: documents.count(), occurrences }
    }
}

/// Finds a phrase, given as its words and their offsets, in the live documents and the searched
/// fields of `segment`. May stop early, with an incomplete result, once `max_document_count`
/// documents are found.
pub(super) fn find_phrase(
    segment: &SourceSet<'_>,
    live: DocumentFilter<'_>,
    words: &[(TermRange, u16)],
    max_document_count: usize,
    buffers: &mut ScanBuffers,
) -> PhraseOccurrences {
    let SourceSet { text, fields, .. } = *segment;
    let mut occurrences = if let Some(mut occurrences) = probe_phrase(text, words) {
        occurrences.retain(|occurrence| {
            let field = text.get_slots()[occurrence.slot_index as usize].field;
            segment.get_weight(field, FieldScope::All).is_some()
        });
        sort_by_ordinal(&mut occurrences);
        occurrences
    } else if max_document_count < usize::MAX || fields.attributes_to_search_on.is_some() {
        return scan_phrase(text, fields, live, words, max_document_count, buffers);
    } else {
        let scan_all_documents = || {
            // A scan does not read a filter that counts every document.
            let document_count = text.get_document_count().into();
            let all = DocumentFilter { document_count, words: None, ..live };
            scan_phrase(text, fields, all, words, usize::MAX, buffers).occurrences
        };
        text.get_phrase_occurrences(words, scan_all_documents).to_vec()
    };
    if let Some(live_words) = live.words {
        occurrences.retain(|occurrence| contains_bit(live_words, occurrence.ordinal));
    }
    PhraseOccurrences::new(occurrences)
}

fn scan_phrase(
    text: &TextReader,
    fields: FieldSelection<'_>,
    filter: DocumentFilter<'_>,
    words: &[(TermRange, u16)],
    max_document_count: usize,
    buffers: &mut ScanBuffers,
) -> PhraseOccurrences {
    let mut set = SourceSet::new(text, fields);
    for (node, &(term, _)) in (0..).zip(words) {
        let derivation = Derivation { node, class: MatchClass::Exact, phrase_span: 0 };
        set.add_terms(derivation, FieldScope::All, &[term]);
    }
    // A word has one source per field, and the sort keeps the words in order.
    let get_field = |&source: &u32| set.sources[source as usize].summary.field;
    let mut sources: Vec<u32> = (0..set.sources.len() as u32).collect();
    sources.sort_by_key(get_field);
    let mut occurrences = Vec::new();
    for sources in sources.chunk_by(|left, right| get_field(left) == get_field(right)) {
        if sources.len() == words.len() {
            let field_words =
                sources.iter().zip(words).map(|(&source, &(_, offset))| (source, offset));
            let scan = Scan::new(&set, filter, buffers, max_document_count.saturating_mul(16));
            if scan_field(&set, field_words.collect(), scan, max_document_count, &mut occurrences) {
                break;
            }
        }
    }
    sort_by_ordinal(&mut occurrences);
    PhraseOccurrences::new(occurrences)
}

/// Appends the phrase's occurrences in one field to `output`. `words` holds the source and the offset
/// of each word. Returns whether `max_document_count` documents were found.
fn scan_field(
    set: &SourceSet<'_>,
    mut words: Vec<(u32, u16)>,
    mut scan: Scan<'_>,
    max_document_count: usize,
    output: &mut Vec<Occurrence>,
) -> bool {
    let last_offset = words[words.len() - 1].1;
    let get_positions = |source: u32| set.sources[source as usize].summary.positions.positions;
    // Sign extension repeats the highest bit, which stands for all later positions.
    let start_positions = words.iter().fold(u32::MAX, |starts, &(source, offset)| {
        starts & (get_positions(source) as i32 >> offset.min(31)) as u32
    });
    if start_positions == 0 {
        return false;
    }
    words.sort_by_key(|&(source, _)| set.sources[source as usize].occurrence_count);
    let create_clause = |&(source, offset): &(u32, u16)| {
        let shifted = u64::from(start_positions) << offset.min(31);
        let positions = shifted as u32 | u32::from(shifted >> 32 != 0) << PositionSet::MAX_POSITION;
        Clause::from_sources(set, vec![ClauseSource::with_positions(set, source, positions, false)])
    };
    let mut clauses: Conjunction = words.iter().map(create_clause).collect();

    // Each element is an ordinal and a start position, and the slot index of the last word.
    let (mut starts, mut word_starts) = (Vec::<(u64, u32)>::new(), Vec::new());
    let (mut candidates, mut document_count) = (Vec::new(), 0);
    while document_count < max_document_count && scan.advance_batch(&mut clauses) {
        for (number, &(source, offset)) in words.iter().enumerate() {
            word_starts.clear();
            candidates.clone_from(&scan.batch.ordinals);
            scan.visit_occurrences(std::iter::once(source), |_, candidate, slot_index| {
                let position = set.text.get_slots()[slot_index as usize].position;
                if let Some(start) = position.checked_sub(offset) {
                    word_starts.push((
                        u64::from(candidates[candidate]) << 16 | u64::from(start),
                        slot_index,
                    ));
                }
            });
            word_starts.sort_unstable();
            if number > 0 {
                let mut previous = starts.iter().peekable();
                word_starts.retain_mut(|(start, slot_index)| {
                    while previous.next_if(|other| other.0 < *start).is_some() {}
                    let found = previous.next_if(|other| other.0 == *start);
                    if let Some(other) = found.filter(|_| offset != last_offset) {
                        *slot_index = other.1;
                    }
                    found.is_some()
                });
            }
            std::mem::swap(&mut starts, &mut word_starts);
            scan.batch.ordinals.clear();
            scan.batch
                .ordinals
                .extend(starts.iter().map(|&(start, _)| (start >> 16) as u32).dedup());
        }
        document_count += scan.batch.ordinals.len();
        output.extend(
            (starts.iter()).map(|&(start, slot_index)| Occurrence {
                ordinal: (start >> 16) as u32,
                slot_index,
            }),
        );
    }
    document_count >= max_document_count
}
