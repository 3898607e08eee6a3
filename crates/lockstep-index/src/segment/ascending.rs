//! Compact arrays of non-decreasing integers: offsets and sequences.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::parallel::yield_periodically;
use crate::storage::SectionWriter;
use lockstep_codec::encoding::prefetch_range;

const BLOCK_LENGTH: usize = 64;

/// Elements converted at a time. A copy of a whole array would take page faults.
const WRITE_CHUNK_LENGTH: usize = 4096;

#[inline]
pub(super) fn load_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(bytes[offset..offset + 8].try_into().expect("the slice has 8 bytes"))
}

/// Reads element `index` of the array that `append_u32_array` wrote at `offset`.
#[inline]
pub(super) fn load_u32_element(bytes: &[u8], offset: usize, index: usize) -> u32 {
    load_u64(bytes, offset + index * 4) as u32
}

pub(super) fn append_u32_array(writer: &mut SectionWriter, values: &[u32]) -> io::Result<usize> {
    let offset = writer.append_bytes(&[])?;
    for values in values.chunks(WRITE_CHUNK_LENGTH) {
        writer
            .append_bytes(&Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes())))?;
    }
    Ok(offset)
}

/// The location of an array in its section. Each block has a base value, and each element its
/// distance from that base. All distances have one width, so the two loads are independent.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct AscendingArray {
    bases_offset: usize,
    distances_offset: usize,
    distance_bytes: usize,
}

impl AscendingArray {
    /// Reads `values` twice, and holds only the encoded array in memory.
    pub fn write(
        writer: &mut SectionWriter,
        values: impl Iterator<Item = u64> + Clone,
    ) -> io::Result<Self> {
        let (mut bases, mut previous, mut max_distance) = (Vec::new(), 0, 1);
        for (index, value) in values.clone().enumerate() {
            yield_periodically(index);
            assert!(std::mem::replace(&mut previous, value) <= value, "element {index} descends");
            bases.extend(index.is_multiple_of(BLOCK_LENGTH).then_some(value));
            max_distance = max_distance.max(value - bases[index / BLOCK_LENGTH]);
        }
        let distance_bytes = max_distance.ilog2() as usize / 8 + 1;
        let mut bytes = Vec::from_iter(bases.iter().flat_map(|base| base.to_le_bytes()));
        let bases_offset = writer.append_bytes(&bytes)?;
        bytes.clear();
        for (index, value) in values.enumerate() {
            bytes.extend_from_slice(&(value - bases[index / BLOCK_LENGTH]).to_le_bytes());
            bytes.truncate(bytes.len() - 8 + distance_bytes);
        }
        Ok(Self { bases_offset, distances_offset: writer.append_bytes(&bytes)?, distance_bytes })
    }

    /// Writes the offsets of consecutive records of `lengths` from offset 0, and their end.
    pub fn write_offsets(writer: &mut SectionWriter, lengths: Vec<u32>) -> io::Result<Self> {
        let ends = lengths.iter().scan(0, |end, &length| {
            *end += u64::from(length);
            Some(*end)
        });
        Self::write(writer, std::iter::once(0).chain(ends))
    }

    #[inline]
    pub fn get_value(&self, section: &[u8], index: usize) -> u64 {
        let distance = load_u64(section, self.distances_offset + index * self.distance_bytes);
        load_u64(section, self.bases_offset + index / BLOCK_LENGTH * 8)
            .wrapping_add(distance & (u64::MAX >> (64 - 8 * self.distance_bytes)))
    }

    /// Starts loading what [`Self::get_range`] reads.
    #[inline]
    pub fn prefetch_range(&self, section: &[u8], index: usize) {
        prefetch_range(section, self.distances_offset + index * self.distance_bytes, 8);
        prefetch_range(section, self.bases_offset + index / BLOCK_LENGTH * 8, 0);
    }

    /// The range from element `index` to the next element.
    #[inline]
    pub fn get_range(&self, section: &[u8], index: usize) -> Range<usize> {
        self.get_value(section, index) as usize..self.get_value(section, index + 1) as usize
    }
}
