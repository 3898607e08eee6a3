//! Reads a roaring bitmap in its portable serialization, in place.
//!
//! The library either copies and validates a bitmap or trusts its bytes. A posting that a search
//! reads once needs neither.

use std::ops::Range;

use crate::bitsets::append_set_bits;
use crate::marks::mark_set_bits;
use crate::sorted_arrays::mark_members;

/// The words of a bitset of the 65,536 ordinals with one key.
pub const CONTAINER_WORD_COUNT: usize = 1024;
/// A container with more members is a bitset, unless it has runs.
const MAX_ARRAY_LENGTH: usize = 4096;
const COOKIE_WITH_RUNS: u16 = 12347;
/// A bitmap with runs and fewer containers has no offsets.
const MIN_COUNT_WITH_OFFSETS: usize = 4;

/// Searching an array for an ordinal costs about as much as decoding and comparing this many members.
const SEARCH_COST: usize = 5;
/// An array is searched in blocks of this many members, which is one cache line.
const BLOCK_LENGTH: usize = 32;

/// The members that share their upper 16 bits.
#[derive(Clone, Copy)]
pub enum Container<'a> {
    Array(&'a [[u8; 2]]),
    Bitset(&'a [[u8; 8]]),
    /// The first member of each run, and the number of later ones.
    Runs(&'a [[u8; 4]]),
}

fn split_pair(bytes: [u8; 4]) -> (u32, u32) {
    (u32::from_le_bytes(bytes) & 0xffff, u32::from_le_bytes(bytes) >> 16)
}

/// Iterates over the smallest possible member and the content of each container, in ascending order.
pub fn iterate_containers(bytes: &[u8]) -> impl Iterator<Item = (u32, Container<'_>)> {
    let words = bytes.as_chunks::<4>().0;
    let (count, run_flags, header_length) = match split_pair(words[0]) {
        (cookie, last_index) if cookie == COOKIE_WITH_RUNS.into() => {
            let flags = &bytes[4..][..last_index as usize / 8 + 1];
            (last_index as usize + 1, flags, 4 + flags.len())
        }
        _ => (u32::from_le_bytes(words[1]) as usize, &[][..], 8),
    };
    let (descriptions, rest) = bytes[header_length..].split_at(4 * count);
    let has_offsets = run_flags.is_empty() || count >= MIN_COUNT_WITH_OFFSETS;
    let mut contents = &rest[if has_offsets { 4 * count } else { 0 }..];
    let mut take_bytes = move |length| contents.split_off(..length).expect("a bitmap is complete");
    descriptions.as_chunks().0.iter().enumerate().map(move |(index, &description)| {
        let (key, last_rank) = split_pair(description);
        let container = if run_flags.get(index / 8).is_some_and(|it| it >> (index % 8) & 1 == 1) {
            let run_count = u16::from_le_bytes(take_bytes(2).as_chunks().0[0]);
            Container::Runs(take_bytes(4 * usize::from(run_count)).as_chunks().0)
        } else if (last_rank as usize) < MAX_ARRAY_LENGTH {
            Container::Array(take_bytes(2 * (last_rank as usize + 1)).as_chunks().0)
        } else {
            Container::Bitset(take_bytes(8 * CONTAINER_WORD_COUNT).as_chunks().0)
        };
        (key << 16, container)
    })
}

/// A bitmap whose containers can be found by their ordinals.
pub struct StoredBitmap<'a> {
    containers: Vec<(u32, Container<'a>)>,
    pub cardinality: u32,
}

impl<'a> StoredBitmap<'a> {
    pub fn open(bytes: &'a [u8], cardinality: u32) -> Self {
        Self { containers: iterate_containers(bytes).collect(), cardinality }
    }

    fn select_containers(&self, range: Range<u32>) -> impl Iterator<Item = (u32, Container<'a>)> {
        let start = self.containers.partition_point(|(first, _)| first | 0xffff < range.start);
        self.containers[start..].iter().copied().take_while(move |(first, _)| *first < range.end)
    }

    /// Appends the members in `range`, in order.
    pub fn append_ordinals(&self, range: Range<u32>, output: &mut Vec<u32>) {
        for (first, container) in self.select_containers(range.clone()) {
            let start = output.len();
            container.append_ordinals(first, output);
            if first < range.start || first | 0xffff >= range.end {
                let [skipped, kept] = [range.start, range.end]
                    .map(|bound| output[start..].partition_point(|&it| it < bound));
                output.truncate(start + kept);
                output.drain(start..start + skipped);
            }
        }
    }

    /// For each of the ascending `ordinals` that is a member, sets its element of `marks` to `mark`.
    pub fn mark_members(
        &self,
        ordinals: &[u32],
        marks: &mut [u32],
        mark: u32,
        buffer: &mut Vec<u32>,
    ) {
        let (Some(&least), Some(&greatest)) = (ordinals.first(), ordinals.last()) else { return };
        let mut end = 0;
        for (first, container) in self.select_containers(least..greatest + 1) {
            let start = end + ordinals[end..].partition_point(|&ordinal| ordinal < first);
            end = start + ordinals[start..].partition_point(|&ordinal| ordinal <= first | 0xffff);
            let (ordinals, marks) = (&ordinals[start..end], &mut marks[start..end]);
            match container {
                _ if ordinals.is_empty() => {}
                Container::Bitset(words) => mark_set_bits((words, first), ordinals, marks, mark),
                Container::Array(mut members) if ordinals.len() * SEARCH_COST < members.len() => {
                    for (element, &ordinal) in marks.iter_mut().zip(ordinals) {
                        let is_before =
                            |member: &[u8; 2]| u16::from_le_bytes(*member) < ordinal as u16;
                        while members.get(BLOCK_LENGTH - 1).is_some_and(is_before) {
                            members = &members[BLOCK_LENGTH..];
                        }
                        let compare = |found, member: &[u8; 2]| {
                            found | (u16::from_le_bytes(*member) == ordinal as u16)
                        };
                        let is_member = match members.first_chunk::<BLOCK_LENGTH>() {
                            Some(block) => block.iter().fold(false, compare),
                            None => members.iter().fold(false, compare),
                        };
                        *element = std::hint::select_unpredictable(is_member, mark, *element);
                    }
                }
                _ => {
                    buffer.clear();
                    container.append_ordinals(first, buffer);
                    mark_members(ordinals, buffer, marks, mark);
                }
            }
        }
    }
}

impl Container<'_> {
    /// Appends `first_ordinal` plus each member.
    pub fn append_ordinals(self, first_ordinal: u32, output: &mut Vec<u32>) {
        match self {
            Self::Array(members) => output.extend(
                members.iter().map(|&it| first_ordinal + u32::from(u16::from_le_bytes(it))),
            ),
            Self::Bitset(_) => {
                let mut words = [0; CONTAINER_WORD_COUNT];
                self.add_to_bitset(&mut words);
                append_set_bits(&words, first_ordinal, usize::MAX, output);
            }
            Self::Runs(runs) => {
                for (start, length) in runs.iter().copied().map(split_pair) {
                    output.extend(first_ordinal + start..=first_ordinal + start + length);
                }
            }
        }
    }

    pub fn add_to_bitset(self, words: &mut [u64; CONTAINER_WORD_COUNT]) {
        let mut add_member = |member: u16| words[usize::from(member / 64)] |= 1 << (member % 64);
        match self {
            Self::Array(members) => {
                members.iter().for_each(|&it| add_member(u16::from_le_bytes(it)))
            }
            Self::Runs(runs) => {
                for (start, length) in runs.iter().copied().map(split_pair) {
                    (start..=start + length).for_each(|member| add_member(member as u16));
                }
            }
            Self::Bitset(stored) => {
                words.iter_mut().zip(stored).for_each(|(word, &it)| *word |= u64::from_le_bytes(it))
            }
        }
    }
}
