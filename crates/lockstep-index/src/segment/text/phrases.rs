//! Finds the documents that have a phrase. Only this reads word positions, and only those of the
//! documents that have all words in one field.

use lockstep_codec::marks::{remove_repeats, retain_marked};
use lockstep_codec::postings::PostingList;
use smallvec::SmallVec;

use super::{Occurrence, TermRange, TextReader, is_union_field};

/// In ordinals of the rarest word.
const BATCH_LENGTH: u32 = 2048;

/// The occurrences of one word in one field.
enum FieldPostings<'a> {
    List(PostingList<'a>),
    /// Sorted. In place of its position, each has its index among the word's inline occurrences.
    Inline(&'a [Occurrence]),
}

struct FieldWord<'a> {
    field: u32,
    terms: TermRange,
    offset: u32,
    postings: FieldPostings<'a>,
}

impl FieldWord<'_> {
    fn count_entries(&self) -> u32 {
        match self.postings {
            FieldPostings::List(list) => list.entry_count,
            FieldPostings::Inline(occurrences) => occurrences.len() as u32,
        }
    }

    /// Calls `visit` with each position of each of the ascending `ordinals`, and with that ordinal.
    fn visit_positions(
        &self,
        reader: &TextReader,
        ordinals: &[u32],
        mut visit: impl FnMut(u32, u32),
    ) {
        match self.postings {
            FieldPostings::List(list) => list.visit_positions(ordinals, visit),
            FieldPostings::Inline(occurrences) => {
                for it in occurrences.iter().filter(|it| ordinals.contains(&it.ordinal)) {
                    visit(it.ordinal, reader.read_inline_position(self.terms, it.position))
                }
            }
        }
    }
}

/// Memory that the fields of one phrase reuse.
#[derive(Default)]
struct Buffers {
    ordinals: Vec<u32>,
    marks: Vec<u32>,
    decoded: Vec<u32>,
    /// Ordinals with the positions at which the phrase may start, by all words so far and by one.
    starts: Vec<(u32, u32)>,
    word_starts: Vec<(u32, u32)>,
}

/// Appends one occurrence, without a position, for each document and field in which `words` stand at
/// their offsets from some position.
pub(super) fn find_phrase(
    reader: &TextReader,
    words: &[(TermRange, u32)],
    found: &mut Vec<Occurrence>,
) {
    let iterate_lists =
        |terms| reader.iterate_lists(terms).filter(|list| !is_union_field(list.label.field));
    // Bit `n` stands for the fields whose index is `n` modulo 64.
    let common_fields = words.iter().fold(u64::MAX, |fields, &(terms, _)| {
        let inline = reader.iterate_inline(terms).map(|occurrence| occurrence.field);
        let word_fields = iterate_lists(terms).map(|list| list.label.field).chain(inline);
        fields & word_fields.fold(0, |bits, field| bits | 1 << (field % 64))
    });
    let is_common = |field: u32| common_fields >> (field % 64) & 1 != 0;
    if common_fields == 0 {
        return;
    }
    let (mut inline, mut inline_ends) = (Vec::with_capacity(64), SmallVec::<[usize; 8]>::new());
    for &(terms, _) in words {
        let (start, occurrences) = (inline.len(), reader.iterate_inline(terms).zip(0..));
        let occurrences = occurrences.map(|(it, position)| Occurrence { position, ..it });
        inline.extend(occurrences.filter(|occurrence| is_common(occurrence.field)));
        // Within a field, they are in order already.
        inline[start..].sort_by_key(|occurrence| occurrence.field);
        inline_ends.push(inline.len());
    }
    let (mut field_words, mut start) = (SmallVec::<[FieldWord<'_>; 8]>::new(), 0);
    for (&(terms, offset), end) in words.iter().zip(inline_ends) {
        let lists = iterate_lists(terms).filter(|list| is_common(list.label.field));
        let groups = inline[std::mem::replace(&mut start, end)..end]
            .chunk_by(|left, right| left.field == right.field);
        let postings = (lists.map(|list| (list.label.field, FieldPostings::List(list))))
            .chain(groups.map(|group| (group[0].field, FieldPostings::Inline(group))));
        field_words.extend(postings.map(|(field, postings)| FieldWord {
            field,
            terms,
            offset,
            postings,
        }));
    }
    field_words.sort_unstable_by_key(|word| (word.field, word.count_entries()));
    let mut buffers = Buffers::default();
    // A word has at most one entry for each field.
    for field_words in field_words.chunk_by(|left, right| left.field == right.field) {
        if field_words.len() == words.len() {
            scan_field(reader, field_words, &mut buffers, found);
        }
    }
}

/// `words` are ordered from the rarest.
fn scan_field(
    reader: &TextReader,
    words: &[FieldWord<'_>],
    Buffers { ordinals, marks, decoded, starts, word_starts }: &mut Buffers,
    found: &mut Vec<Occurrence>,
) {
    let (rarest, document_count) = (&words[0], reader.get_document_count());
    let width = document_count / rarest.count_entries().div_ceil(BATCH_LENGTH) + 1;
    for start in (0..document_count).step_by(width as usize) {
        ordinals.clear();
        match rarest.postings {
            FieldPostings::List(list) => list.append_ordinals(start..start + width, ordinals),
            FieldPostings::Inline(inline) => ordinals.extend(inline.iter().map(|it| it.ordinal)),
        }
        remove_repeats(ordinals);
        for word in &words[1..] {
            match word.postings {
                FieldPostings::List(list) => {
                    marks.clear();
                    marks.resize(ordinals.len(), 0);
                    list.mark_members(ordinals, marks, 1, decoded);
                    retain_marked(ordinals, marks, true);
                }
                FieldPostings::Inline(inline) => ordinals.retain(|ordinal| {
                    inline.binary_search_by_key(ordinal, |it| it.ordinal).is_ok()
                }),
            }
        }
        for (number, word) in words.iter().enumerate() {
            if ordinals.is_empty() {
                break;
            }
            word_starts.clear();
            word.visit_positions(reader, ordinals, |ordinal, position| {
                word_starts.extend(position.checked_sub(word.offset).map(|start| (ordinal, start)));
            });
            if number > 0 {
                let mut previous = starts.iter().peekable();
                word_starts.retain(|start| {
                    while previous.next_if(|&other| other < start).is_some() {}
                    previous.peek() == Some(&start)
                });
            }
            std::mem::swap(starts, word_starts);
            ordinals.clear();
            ordinals.extend(starts.iter().map(|&(ordinal, _)| ordinal));
            ordinals.dedup();
        }
        let field = rarest.field;
        found.extend(ordinals.iter().map(|&ordinal| Occurrence { ordinal, field, position: 0 }));
    }
}
