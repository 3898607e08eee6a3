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
/// their offsets from some position. Consecutive `words` with one offset are alternatives.
pub(super) fn find_phrase(
    reader: &TextReader,
    words: &[(TermRange, u32)],
    found: &mut Vec<Occurrence>,
) {
    let iterate_lists =
        |terms| reader.iterate_lists(terms).filter(|list| !is_union_field(list.label.field));
    // Bit `n` stands for the fields whose index is `n` modulo 64.
    let alternatives = words.chunk_by(|left, right| left.1 == right.1);
    let common_fields = alternatives.clone().fold(u64::MAX, |fields, alternatives| {
        let word_fields = alternatives.iter().flat_map(|&(terms, _)| {
            let inline = reader.iterate_inline(terms).map(|occurrence| occurrence.field);
            iterate_lists(terms).map(|list| list.label.field).chain(inline)
        });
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
    field_words.sort_unstable_by_key(|word| (word.field, word.offset));
    let (mut buffers, word_count) = (Buffers::default(), alternatives.count());
    for field_words in field_words.chunk_by(|left, right| left.field == right.field) {
        let mut words: SmallVec<[_; 8]> =
            field_words.chunk_by(|left, right| left.offset == right.offset).collect();
        if words.len() == word_count {
            words.sort_unstable_by_key(|alternatives| count_entries(alternatives));
            scan_field(reader, &words, &mut buffers, found);
        }
    }
}

fn count_entries(alternatives: &[FieldWord<'_>]) -> u32 {
    alternatives.iter().map(FieldWord::count_entries).sum()
}

/// `words` has the alternatives for each offset, ordered from the rarest.
fn scan_field(
    reader: &TextReader,
    words: &[&[FieldWord<'_>]],
    Buffers { ordinals, marks, decoded, starts, word_starts }: &mut Buffers,
    found: &mut Vec<Occurrence>,
) {
    let (rarest, document_count) = (words[0], reader.get_document_count());
    let width = document_count / count_entries(rarest).div_ceil(BATCH_LENGTH) + 1;
    for start in (0..document_count).step_by(width as usize) {
        let range = start..start + width;
        ordinals.clear();
        for word in rarest {
            match word.postings {
                FieldPostings::List(list) => list.append_ordinals(range.clone(), ordinals),
                FieldPostings::Inline(inline) => ordinals
                    .extend(inline.iter().map(|it| it.ordinal).filter(|it| range.contains(it))),
            }
        }
        if rarest.len() > 1 {
            ordinals.sort();
        }
        remove_repeats(ordinals);
        for &alternatives in &words[1..] {
            marks.clear();
            marks.resize(ordinals.len(), 0);
            for word in alternatives {
                match word.postings {
                    FieldPostings::List(list) => list.mark_members(ordinals, marks, 1, decoded),
                    FieldPostings::Inline(inline) => {
                        for (mark, ordinal) in marks.iter_mut().zip(&*ordinals) {
                            let found = inline.binary_search_by_key(ordinal, |it| it.ordinal);
                            *mark |= u32::from(found.is_ok());
                        }
                    }
                }
            }
            retain_marked(ordinals, marks, true);
        }
        for (number, &alternatives) in words.iter().enumerate() {
            if ordinals.is_empty() {
                break;
            }
            word_starts.clear();
            for word in alternatives {
                word.visit_positions(reader, ordinals, |ordinal, position| {
                    word_starts.extend(position.checked_sub(word.offset).map(|it| (ordinal, it)));
                });
            }
            if alternatives.len() > 1 {
                word_starts.sort();
            }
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
        let field = rarest[0].field;
        found.extend(ordinals.iter().map(|&ordinal| Occurrence { ordinal, field, position: 0 }));
    }
}
