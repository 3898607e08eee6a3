//! Compact arrays of non-decreasing integers: offsets and sequences.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};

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
    pub fn write(writer: &mut SectionWriter, values: &[u64]) -> io::Result<Self> {
        let blocks = values.chunks(BLOCK_LENGTH);
        let max_distance = blocks.clone().map(|block| block[block.len() - 1] - block[0]).max();
        let distance_bytes = max_distance.unwrap_or(0).max(1).ilog2() as usize / 8 + 1;
        let mut bytes: Vec<u8> = blocks.clone().flat_map(|block| block[0].to_le_bytes()).collect();
        let bases_offset = writer.append_bytes(&bytes)?;
        bytes.clear();
        for block in blocks {
            for value in block {
                bytes.extend_from_slice(&(value - block[0]).to_le_bytes());
                bytes.truncate(bytes.len() - 8 + distance_bytes);
            }
        }
        Ok(Self { bases_offset, distances_offset: writer.append_bytes(&bytes)?, distance_bytes })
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
