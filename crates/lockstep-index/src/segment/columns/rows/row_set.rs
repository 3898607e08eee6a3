//! The rows of a set of documents.

use std::ops::Range;

use super::MAX_WORD_COUNT;
use super::pages::gather_rows;
use crate::SegmentView;

/// A bit for each word of a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct WordSet(u8);

impl WordSet {
    /// Adds the word of the lane of `path`, if it has one.
    pub fn add_path(&mut self, segment: &SegmentView, path: &str) {
        let lane = segment.columns().rows.lanes.iter().find(|lane| lane.path == path);
        self.0 |= lane.map_or(0, |lane| 1 << lane.word);
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

#[derive(Clone, Default)]
pub(crate) struct RowSet {
    pub(super) ordinals: Vec<u32>,
    /// Each is empty, or has an element for each ordinal.
    pub(super) words: [Vec<u64>; MAX_WORD_COUNT],
}

/// Consecutive rows of a set, which fit the level 1 cache.
pub(crate) struct RowBlock<'a> {
    set: &'a RowSet,
    pub(super) positions: Range<usize>,
}

impl<'a> RowBlock<'a> {
    pub const MASK_LENGTH: usize = 32;
    pub(super) const LENGTH: usize = 64 * Self::MASK_LENGTH;

    pub fn get_ordinals(&self) -> &'a [u32] {
        &self.set.ordinals[self.positions.clone()]
    }

    pub(super) fn get_rows(&self, word: usize) -> &'a [u64] {
        &self.set.words[word][self.positions.clone()]
    }
}

impl RowSet {
    pub fn gather(segment: &SegmentView, ordinals: Vec<u32>, words: WordSet) -> Self {
        let mut set = Self { ordinals, words: Default::default() };
        set.add_words(segment, words);
        set
    }

    fn lacks_word(&self, words: WordSet, word: usize) -> bool {
        words.0 >> word & 1 == 1 && self.words[word].len() < self.ordinals.len()
    }

    pub(super) fn has_words(&self, words: WordSet) -> bool {
        !(0..MAX_WORD_COUNT).any(|word| self.lacks_word(words, word))
    }

    pub(super) fn add_words(&mut self, segment: &SegmentView, words: WordSet) {
        for word in 0..MAX_WORD_COUNT {
            if self.lacks_word(words, word) {
                self.words[word].reserve_exact(self.ordinals.len());
                gather_rows(segment, word, &self.ordinals, &mut self.words[word]);
            }
        }
    }

    pub(super) fn count_bytes(&self) -> usize {
        let row_count: usize = self.words.iter().map(Vec::capacity).sum();
        self.ordinals.capacity() * 4 + row_count * 8 + self.ordinals.len() / 8
    }

    /// Returns a mask with the bit of every row.
    pub(super) fn create_mask(&self) -> Vec<u64> {
        self.ordinals.chunks(64).map(|chunk| u64::MAX >> (64 - chunk.len())).collect()
    }

    pub(super) fn iterate_blocks(&self) -> impl Iterator<Item = RowBlock<'_>> {
        let length = self.ordinals.len();
        (0..length).step_by(RowBlock::LENGTH).map(move |start| RowBlock {
            set: self,
            positions: start..length.min(start + RowBlock::LENGTH),
        })
    }

    /// Returns the ordinals of the rows whose bits `retain` keeps, in their order.
    pub fn select_ordinals(&self, mut retain: impl FnMut(&RowBlock<'_>, &mut [u64])) -> Vec<u32> {
        let (mut mask, mut ordinals) = (self.create_mask(), Vec::new());
        let masks = mask.chunks_mut(RowBlock::MASK_LENGTH);
        self.iterate_blocks().zip(masks).for_each(|(block, mask)| retain(&block, mask));
        lockstep_codec::row_kernels::append_selected(&self.ordinals, &mask, &mut ordinals);
        ordinals
    }
}
