//! A batch of candidate ordinals, and its membership test.

use lockstep_index::text::radix_sort_by_key;

/// Candidate indexes fit in 16 bits.
pub(super) const MAX_BATCH_LENGTH: usize = 8192;

const WORD_COUNT: usize = 1 << 14;

/// The candidates of a batch, and the ordinals that are tested against it, lie in a range of at
/// most this width. The low bits of an ordinal then identify its word of [`Batch::marks`].
pub(super) const MAX_BATCH_WIDTH: u32 = (WORD_COUNT as u32 - 1) * 64;

pub(super) struct Batch {
    /// Distinct, except between `edit_ordinals` and `remove_duplicates`.
    ordinals: Vec<u32>,
    /// A bit for each candidate while `is_marked`, and otherwise all zero.
    marks: Box<[u64; WORD_COUNT]>,
    is_marked: bool,
    /// While `is_ranked`, the index of the first candidate in each word of `marks` that has one.
    ranks: Box<[u16; WORD_COUNT]>,
    is_ranked: bool,
}

impl Default for Batch {
    fn default() -> Self {
        Self {
            ordinals: Vec::new(),
            marks: vec![0; WORD_COUNT].try_into().expect("the vector has WORD_COUNT elements"),
            is_marked: false,
            ranks: vec![0; WORD_COUNT].try_into().expect("the vector has WORD_COUNT elements"),
            is_ranked: false,
        }
    }
}

#[inline(always)]
fn get_word_index(ordinal: u32) -> usize {
    ordinal as usize / 64 % WORD_COUNT
}

/// Keeps the elements of `values` from `start` on for which `predicate(offset from start, value)`
/// holds, without a branch that depends on it.
#[inline(always)]
pub(super) fn retain_values(
    values: &mut Vec<u32>,
    start: usize,
    mut predicate: impl FnMut(usize, u32) -> bool,
) {
    let (tail, mut length) = (&mut values[start..], 0);
    for index in 0..tail.len() {
        let value = tail[index];
        // SAFETY: `length` grows by at most one per element, so it does not exceed `index`.
        unsafe { *tail.get_unchecked_mut(length) = value };
        length += usize::from(predicate(index, value));
    }
    values.truncate(start + length);
}

impl Batch {
    #[inline]
    pub fn get_ordinals(&self) -> &[u32] {
        &self.ordinals
    }

    pub fn edit_ordinals(&mut self) -> &mut Vec<u32> {
        if self.is_marked {
            let marks = &mut *self.marks;
            self.ordinals.iter().for_each(|&ordinal| marks[get_word_index(ordinal)] = 0);
        }
        (self.is_marked, self.is_ranked) = (false, false);
        &mut self.ordinals
    }

    /// Keeps the candidates for which `predicate(index, ordinal)` holds.
    #[inline]
    pub fn retain_candidates(&mut self, predicate: impl FnMut(usize, u32) -> bool) {
        retain_values(self.edit_ordinals(), 0, predicate);
    }

    /// Keeps the first of equal ordinals, and marks the candidates.
    pub fn remove_duplicates(&mut self) {
        if !std::mem::replace(&mut self.is_marked, true) {
            let marks = &mut *self.marks;
            retain_values(&mut self.ordinals, 0, |_, ordinal| {
                let (word, bit) = (&mut marks[get_word_index(ordinal)], 1 << (ordinal % 64));
                std::mem::replace(word, *word | bit) & bit == 0
            });
        }
    }

    /// Sorts the candidates, which are at least `start`.
    pub fn sort_ordinals(&mut self, start: u32) {
        radix_sort_by_key(&mut self.ordinals, |ordinal| ordinal - start);
    }

    /// Returns a test of whether an ordinal is a candidate.
    #[inline]
    pub fn create_membership_test(&mut self) -> impl Fn(u32) -> bool {
        self.remove_duplicates();
        let marks = &*self.marks;
        move |ordinal| marks[get_word_index(ordinal)] >> (ordinal % 64) & 1 != 0
    }

    /// Returns the map from a candidate of the sorted batch to its index.
    #[inline]
    pub fn create_index_map(&mut self) -> impl Fn(u32) -> usize {
        self.remove_duplicates();
        if !std::mem::replace(&mut self.is_ranked, true) {
            for (index, &ordinal) in self.ordinals.iter().enumerate().rev() {
                self.ranks[get_word_index(ordinal)] = index as u16;
            }
        }
        let (marks, ranks) = (&*self.marks, &*self.ranks);
        move |ordinal| {
            let word = get_word_index(ordinal);
            usize::from(ranks[word])
                + (marks[word] & !(u64::MAX << (ordinal % 64))).count_ones() as usize
        }
    }
}
