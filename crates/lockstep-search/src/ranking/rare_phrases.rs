//! Finds a phrase that has a rare word, by probing the other words at its occurrences.
//!
//! Nearly every split of a word is such a phrase, and nearly none occurs. Setting up a scan and
//! caching its result would cost several times as much as the probes.

use lockstep_index::text::{
    Occurrence, PositionSet, PostingList, ProbeMatch, TermRange, TextReader, contains_bit, set_bits,
};

/// A word with at most this many occurrences in a segment is rare.
const MAX_RARE_LENGTH: usize = 256;

/// The size of a filter of ordinals, which is indexed by their low bits.
const FILTER_BITS: u32 = 4096;

/// An occurrence of the words of the phrase that were tested so far.
#[derive(Clone, Copy)]
struct Candidate {
    ordinal: u32,
    field: u32,
    start_position: u16,
    /// That of the last word, once it was tested.
    slot_index: u32,
    is_matched: bool,
}

struct Word<'a> {
    offset: u16,
    occurrences: Vec<Occurrence>,
    lists: Vec<PostingList<'a>>,
    length: usize,
}

/// Returns the occurrences of the last of `words` that end the phrase, in any order and in all
/// documents and fields. Returns `None` if no word is rare.
pub(super) fn probe_phrase(
    text: &TextReader,
    words: &[(TermRange, u16)],
) -> Option<Vec<Occurrence>> {
    let read_word = |&(term, offset): &(TermRange, u16)| {
        let (mut occurrences, mut lists) = (Vec::new(), Vec::new());
        text.read_postings(term, &mut occurrences, &mut lists);
        let list_length: usize = lists.iter().map(|list| list.occurrence_count as usize).sum();
        Word { offset, length: occurrences.len() + list_length, occurrences, lists }
    };
    let mut words: Vec<_> = words.iter().map(read_word).collect();
    let last_offset = words.last()?.offset;
    words.sort_unstable_by_key(|word| word.length);
    let (rare, others) =
        words.split_first_mut().filter(|(rare, _)| rare.length <= MAX_RARE_LENGTH)?;
    rare.lists.iter().for_each(|list| list.append_occurrences(&mut rare.occurrences));
    let create_candidate = |&Occurrence { ordinal, slot_index }: &Occurrence| {
        let slot = text.get_slots()[slot_index as usize];
        let start_position = slot.position.checked_sub(rare.offset)?;
        Some(Candidate {
            ordinal,
            field: slot.field,
            start_position,
            slot_index,
            is_matched: false,
        })
    };
    let mut candidates = Vec::with_capacity(rare.length);
    candidates.extend(rare.occurrences.iter().filter_map(create_candidate));
    for word in others {
        word.match_candidates(text, &mut candidates, word.offset == last_offset);
        candidates.retain_mut(|candidate| std::mem::take(&mut candidate.is_matched));
    }
    let to_occurrence =
        |&Candidate { ordinal, slot_index, .. }: &Candidate| Occurrence { ordinal, slot_index };
    Some(candidates.iter().map(to_occurrence).collect())
}

impl Word<'_> {
    /// Sets `is_matched` of the candidates that have the word at its offset.
    fn match_candidates(&self, text: &TextReader, candidates: &mut [Candidate], is_last: bool) {
        let get_position =
            |candidate: &Candidate| u32::from(candidate.start_position) + u32::from(self.offset);
        let test_occurrence = |candidate: &mut Candidate, slot_index: u32| {
            let slot = text.get_slots()[slot_index as usize];
            if (slot.field, slot.position.into()) == (candidate.field, get_position(candidate)) {
                candidate.is_matched = true;
                if is_last {
                    candidate.slot_index = slot_index;
                }
            }
        };

        // Pairs of a list and a candidate that its summary allows.
        let mut probes =
            Vec::with_capacity(if self.lists.is_empty() { 0 } else { candidates.len() });
        for list in &self.lists {
            for (index, candidate) in candidates.iter().enumerate() {
                let bit = get_position(candidate).min(PositionSet::MAX_POSITION);
                if (candidate.field == list.field) & (list.positions.positions >> bit & 1 != 0) {
                    list.prefetch_sample(candidate.ordinal);
                    probes.push((list, index));
                }
            }
        }

        let mut filter = [0; FILTER_BITS as usize / 64];
        if !self.occurrences.is_empty() {
            for candidate in &*candidates {
                set_bits(&mut filter, 0, &[candidate.ordinal % FILTER_BITS]);
            }
        }
        for &Occurrence { ordinal, slot_index } in &self.occurrences {
            if contains_bit(&filter, ordinal % FILTER_BITS) {
                let matching = candidates.iter_mut().filter(|other| other.ordinal == ordinal);
                matching.for_each(|candidate| test_occurrence(candidate, slot_index));
            }
        }

        for &(list, index) in &probes {
            list.prefetch_occurrences(candidates[index].ordinal, false);
        }
        for (list, index) in probes {
            let mut found = [ProbeMatch::default()];
            list.probe_ordinals(&[candidates[index].ordinal], false, &mut found);
            for occurrence in found[0].index..found[0].index + found[0].count {
                test_occurrence(&mut candidates[index], list.get_slot_index(occurrence));
            }
        }
    }
}
