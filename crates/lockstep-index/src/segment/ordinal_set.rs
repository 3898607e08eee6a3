//! A sorted array of ordinals that finds the index of an ordinal in constant time.
//!
//! Ordinals are divided into buckets of equal width, and each bucket into 32 cells. A bucket
//! stores the index of its first ordinal and one bit for each cell that is not empty, so a lookup
//! of an absent ordinal usually ends after one load. The rank query of a roaring bitmap is linear
//! in its container (journal/overlay.md).

use std::io;

use serde::{Deserialize, Serialize};

use super::ascending::{append_u32_array, load_u32_element};
use crate::storage::SectionWriter;
use crate::text::prefetch_range;

const CELLS_PER_BUCKET: u32 = u32::BITS;

/// At most one cell in this many is occupied, unless cells hold single ordinals.
const MIN_CELLS_PER_ORDINAL: u32 = 8;

/// The location of a set in its section.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct OrdinalSet {
    pub length: usize,
    cell_shift: u32,
    bucket_count: u32,
    buckets_offset: usize,
    ordinals_offset: usize,
}

impl OrdinalSet {
    /// `ordinals` must ascend and must not be empty.
    pub fn write(writer: &mut SectionWriter, ordinals: Vec<u32>) -> io::Result<Self> {
        let (length, max_ordinal) = (ordinals.len(), ordinals[ordinals.len() - 1]);
        let cell_shift = (max_ordinal / length as u32 / MIN_CELLS_PER_ORDINAL).max(1).ilog2();
        let bucket_count = (max_ordinal >> cell_shift) / CELLS_PER_BUCKET + 1;
        let mut buckets = vec![[0_u32; 2]; bucket_count as usize];
        for (index, ordinal) in ordinals.iter().enumerate().rev() {
            let cell = ordinal >> cell_shift;
            let [occupied_cells, first_index] = &mut buckets[(cell / CELLS_PER_BUCKET) as usize];
            *occupied_cells |= 1 << (cell % CELLS_PER_BUCKET);
            *first_index = index as u32;
        }
        let buckets_offset = append_u32_array(writer, buckets.as_flattened())?;
        let ordinals_offset = append_u32_array(writer, &ordinals)?;
        Ok(Self { length, cell_shift, bucket_count, buckets_offset, ordinals_offset })
    }

    #[inline]
    pub fn get_ordinal(&self, section: &[u8], index: usize) -> u32 {
        load_u32_element(section, self.ordinals_offset, index)
    }

    /// Starts loading what [`Self::find_index`] reads first.
    #[inline]
    pub fn prefetch_bucket(&self, section: &[u8], ordinal: u32) {
        let bucket = (ordinal >> self.cell_shift) / CELLS_PER_BUCKET;
        prefetch_range(section, self.buckets_offset + bucket as usize * 8, 0);
    }

    #[inline]
    pub fn prefetch_ordinals(&self, section: &[u8], index: usize) {
        prefetch_range(section, self.ordinals_offset + index * 4, 32);
    }

    /// Returns a lower bound on the index of `ordinal`, or `None` if its cell is empty.
    #[inline]
    pub fn find_bucket_start(&self, section: &[u8], ordinal: u32) -> Option<usize> {
        let cell = ordinal >> self.cell_shift;
        let bucket = Some(cell / CELLS_PER_BUCKET).filter(|&bucket| bucket < self.bucket_count)?;
        let load_word =
            |word| load_u32_element(section, self.buckets_offset, bucket as usize * 2 + word);
        let (occupied_cells, cell_bit) = (load_word(0), 1 << (cell % CELLS_PER_BUCKET));
        (occupied_cells & cell_bit != 0)
            .then(|| (load_word(1) + (occupied_cells & (cell_bit - 1)).count_ones()) as usize)
    }

    #[inline]
    pub fn find_index(&self, section: &[u8], ordinal: u32) -> Option<usize> {
        (self.find_bucket_start(section, ordinal)?..self.length)
            .find(|&index| self.get_ordinal(section, index) >= ordinal)
            .filter(|&index| self.get_ordinal(section, index) == ordinal)
    }
}
