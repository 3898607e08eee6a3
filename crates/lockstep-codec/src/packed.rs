//! Arrays of unsigned integers packed at a fixed bit width, with random access.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::encoding::prefetch_range;
pub use crate::encoding::read_u64;

const PREFETCH_DISTANCE: usize = 96;

/// The location of a packed array in a section.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PackedLayout {
    offset: usize,
    pub length: usize,
    bit_width: usize,
}

impl PackedLayout {
    /// Appends `values`, none of which exceeds `maximum` (at most 56 bits), to `section`.
    pub fn write(section: &mut Vec<u8>, maximum: u64, values: impl Iterator<Item = u64>) -> Self {
        let bit_width = (u64::BITS - maximum.leading_zeros()) as usize;
        let offset = section.len();
        let (mut length, mut pending, mut pending_bits) = (0, 0u128, 0);
        values.for_each(|value| {
            debug_assert!(value <= maximum);
            pending |= u128::from(value) << pending_bits;
            pending_bits += bit_width;
            if pending_bits >= 64 {
                section.extend_from_slice(&(pending as u64).to_le_bytes());
                pending >>= 64;
                pending_bits -= 64;
            }
            length += 1;
        });
        // The upper half is padding, so that every element can be read with one 8-byte load.
        section.extend_from_slice(&pending.to_le_bytes());
        Self { offset, length, bit_width }
    }

    /// Appends `values` at the smallest bit width that holds them.
    pub fn write_slice<T: Copy + Into<u64>>(section: &mut Vec<u8>, values: &[T]) -> Self {
        let values = values.iter().map(|&value| value.into());
        Self::write(section, values.clone().max().unwrap_or(0), values)
    }

    /// The offset after the last element, where the padding starts.
    pub fn get_end_offset(self) -> usize {
        self.offset + (self.length * self.bit_width).div_ceil(8)
    }

    /// Returns the layout of `length` elements of the same width at `offset`.
    pub fn relocate(self, offset: usize, length: usize) -> Self {
        Self { offset, length, ..self }
    }

    #[inline]
    pub fn open(self, section: &[u8]) -> PackedArray<'_> {
        PackedArray {
            bytes: &section[self.offset..],
            bit_width: self.bit_width,
            mask: (1 << self.bit_width) - 1,
        }
    }
}

#[derive(Clone, Copy)]
pub struct PackedArray<'a> {
    bytes: &'a [u8],
    bit_width: usize,
    mask: u64,
}

impl PackedArray<'_> {
    #[inline]
    pub fn get(self, index: usize) -> usize {
        let bit_offset = index * self.bit_width;
        ((read_u64(self.bytes, bit_offset / 8) >> (bit_offset % 8)) & self.mask) as usize
    }

    #[inline]
    pub fn prefetch(self, index: usize) {
        prefetch_range(self.bytes, index * self.bit_width / 8, 0);
    }

    /// Calls `visit` with the position and the element of each of `indexes`. Prefetching at a fixed
    /// distance overlaps the cache misses with each other and with `visit`.
    #[inline]
    pub fn visit_elements(self, indexes: &[u32], mut visit: impl FnMut(usize, usize)) {
        let (first, later) = indexes.split_at(indexes.len().min(PREFETCH_DISTANCE));
        first.iter().for_each(|&index| self.prefetch(index as usize));
        for (position, (&index, &later_index)) in indexes.iter().zip(later).enumerate() {
            self.prefetch(later_index as usize);
            visit(position, self.get(index as usize));
        }
        for (position, &index) in indexes.iter().enumerate().skip(later.len()) {
            visit(position, self.get(index as usize));
        }
    }

    /// Interprets the array as offsets and returns the range of element `index`.
    #[inline]
    pub fn get_range(self, index: usize) -> Range<usize> {
        self.get(index)..self.get(index + 1)
    }
}

/// Returns the first integer of `range` for which the monotonic predicate `is_before` is false.
#[inline]
pub fn find_partition_point(range: Range<u32>, is_before: impl Fn(u32) -> bool) -> u32 {
    let Range { mut start, mut end } = range;
    while start < end {
        let middle = start + (end - start) / 2;
        if is_before(middle) {
            start = middle + 1;
        } else {
            end = middle;
        }
    }
    start
}
