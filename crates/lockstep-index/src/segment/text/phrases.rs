//! Finds the documents that have a phrase. Only this reads word positions.

use lockstep_codec::postings::PostingList;
use lockstep_codec::sorted_arrays::retain_values;

use super::{Occurrence, TermRange, TextReader, is_union_field, radix_sort_by_key};

/// In ordinals of the rarest word.
const BATCH_LENGTH: u32 = 2048;

/// The occurrences of one word in one field.
enum FieldPostings<'a> {
    List(PostingList<'a>),
    /// Sorted.
    Inline(&'a [Occurrence]),
}

impl FieldPostings<'_> {
    fn count_entries(&self) -> u32 {
        match self {
            Self::List(list) => list.entry_count,
            Self::Inline(occurrences) => occurrences.len() as u32,
        }
    }

    fn visit_positions(&self, ordinals: &[u32], mut visit: impl FnMut(u32, u32)) {
        match self {
            Self::List(list) => list.visit_positions(ordinals, visit),
            Self::Inline(occurrences) => {
                occurrences.iter().for_each(|it| visit(it.ordinal, it.position))
            }
        }
    }
}

/// Returns one occurrence, without a position, for each document and field in which `words` stand at
/// their offsets from some position.
pub(super) fn find_phrase(reader: &TextReader, words: &[(TermRange, u32)]) -> Vec<Occurrence> {
    let read_inline = |&(terms, _): &(TermRange, u32)| {
        let mut occurrences = Vec::new();
        reader.read_inline_positions(terms, &mut occurrences);
        // Within a field, they are in order already.
        radix_sort_by_key(&mut occurrences, |occurrence| occurrence.field);
        occurrences
    };
    let inline = Vec::from_iter(words.iter().map(read_inline));
    let mut postings = Vec::new();
    for (&(terms, offset), inline) in words.iter().zip(&inline) {
        let lists = reader.iterate_lists(terms).filter(|list| !is_union_field(list.label.field));
        postings.extend(lists.map(|list| (list.label.field, FieldPostings::List(list), offset)));
        let groups = inline.chunk_by(|left, right| left.field == right.field);
        postings.extend(groups.map(|group| (group[0].field, FieldPostings::Inline(group), offset)));
    }
    postings.sort_unstable_by_key(|(field, postings, _)| (*field, postings.count_entries()));
    let mut found = Vec::new();
    // A word has at most one entry for each field.
    for field_words in postings.chunk_by(|left, right| left.0 == right.0) {
        if field_words.len() == words.len() {
            scan_field(field_words, reader.get_document_count(), &mut found);
        }
    }
    found
}

/// `words` holds the field, the postings and the offset of each word, rarest first.
fn scan_field(
    words: &[(u32, FieldPostings<'_>, u32)],
    document_count: u32,
    found: &mut Vec<Occurrence>,
) {
    let (field, rarest, _) = &words[0];
    let width = document_count / rarest.count_entries().div_ceil(BATCH_LENGTH) + 1;
    let (mut ordinals, mut marks, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
    let (mut starts, mut word_starts) = (Vec::new(), Vec::new());
    for start in (0..document_count).step_by(width as usize) {
        ordinals.clear();
        match rarest {
            FieldPostings::List(list) => list.append_ordinals(start..start + width, &mut ordinals),
            FieldPostings::Inline(occurrences) => {
                ordinals.extend(occurrences.iter().map(|it| it.ordinal))
            }
        }
        ordinals.dedup();
        for (_, postings, _) in &words[1..] {
            if let FieldPostings::List(list) = postings {
                marks.clear();
                marks.resize(ordinals.len(), 0);
                list.mark_members(&ordinals, &mut marks, 1, &mut buffer);
                retain_values(&mut ordinals, |index, _| marks[index] != 0);
            }
        }
        for (number, (_, postings, offset)) in words.iter().enumerate() {
            word_starts.clear();
            postings.visit_positions(&ordinals, |ordinal, position| {
                word_starts.extend(position.checked_sub(*offset).map(|start| (ordinal, start)));
            });
            if number > 0 {
                let mut previous = starts.iter().peekable();
                word_starts.retain(|start| {
                    while previous.next_if(|&other| other < start).is_some() {}
                    previous.peek() == Some(&start)
                });
            }
            std::mem::swap(&mut starts, &mut word_starts);
            ordinals.clear();
            ordinals.extend(starts.iter().map(|&(ordinal, _)| ordinal));
            ordinals.dedup();
        }
        found.extend(ordinals.iter().map(|&ordinal| Occurrence {
            ordinal,
            field: *field,
            position: 0,
        }));
    }
}
