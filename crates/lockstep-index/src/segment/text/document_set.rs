//! Builds a roaring bitmap from many ordinals.
//!
//! Inserting into a bitmap costs several nanoseconds per ordinal. Setting bits in a flat array and
//! handing the library its portable serialization format costs about one.

use croaring::{Bitmap, Portable};
use lockstep_codec::bitsets::{append_set_bits, set_bits};

use super::radix_sort_by_key;

const CONTAINER_WORDS: usize = 1024;
/// A container with more members is a bitset, otherwise a sorted array.
const MAX_ARRAY_LENGTH: usize = 4096;
/// Starts a serialized bitmap that has no run containers.
const SERIAL_COOKIE: u32 = 12346;

/// A set with more than one ordinal per this many documents is collected as a bitset.
const DENSE_RATIO: u64 = 256;

pub struct DocumentSetBuilder {
    /// Empty for a sparse set.
    words: Vec<u64>,
    ordinals: Vec<u32>,
}

impl DocumentSetBuilder {
    pub fn new(document_count: u32, ordinal_count: u64) -> Self {
        let is_dense = ordinal_count * DENSE_RATIO > u64::from(document_count.max(1 << 16));
        let container_count = if is_dense { document_count.div_ceil(1 << 16) } else { 0 };
        let ordinals = Vec::with_capacity(if is_dense { 0 } else { ordinal_count as usize });
        Self { words: vec![0; container_count as usize * CONTAINER_WORDS], ordinals }
    }

    /// Starts from a bitset whose length is a multiple of 65,536 bits.
    pub fn from_bitset(words: Vec<u64>) -> Self {
        Self { words, ordinals: Vec::new() }
    }

    #[inline]
    pub fn add_ordinals(&mut self, ordinals: &[u32]) {
        if self.words.is_empty() {
            return self.ordinals.extend_from_slice(ordinals);
        }
        set_bits(&mut self.words, 0, ordinals);
    }

    pub fn finish(mut self) -> Bitmap {
        // The key, cardinality and offset of each container.
        let (mut containers, mut contents) = (Vec::new(), Vec::new());
        radix_sort_by_key(&mut self.ordinals, |&ordinal| ordinal);
        self.ordinals.dedup();
        for ordinals in self.ordinals.chunk_by(|left, right| left >> 16 == right >> 16) {
            containers.push((ordinals[0] as usize >> 16, ordinals.len(), contents.len()));
            if ordinals.len() > MAX_ARRAY_LENGTH {
                let mut bitset = [0u8; CONTAINER_WORDS * 8];
                ordinals
                    .iter()
                    .for_each(|&ordinal| bitset[ordinal as u16 as usize / 8] |= 1 << (ordinal % 8));
                contents.extend_from_slice(&bitset);
            } else {
                append_array(ordinals, &mut contents);
            }
        }
        for (key, words) in self.words.chunks(CONTAINER_WORDS).enumerate() {
            let cardinality: usize = words.iter().map(|word| word.count_ones() as usize).sum();
            containers.extend((cardinality > 0).then_some((key, cardinality, contents.len())));
            if cardinality > MAX_ARRAY_LENGTH {
                contents.extend_from_slice(
                    Vec::from_iter(words.iter().map(|word| word.to_le_bytes())).as_flattened(),
                );
            } else {
                self.ordinals.clear();
                append_set_bits(words, 0, usize::MAX, &mut self.ordinals);
                append_array(&self.ordinals, &mut contents);
            }
        }

        let header_length = 8 + containers.len() * 8;
        let descriptions =
            containers.iter().map(|(key, cardinality, _)| (key | (cardinality - 1) << 16) as u32);
        let offsets = containers.iter().map(|(.., offset)| (header_length + offset) as u32);
        let header =
            [SERIAL_COOKIE, containers.len() as u32].into_iter().chain(descriptions).chain(offsets);
        let mut bytes = Vec::with_capacity(header_length + contents.len());
        bytes.extend(header.flat_map(u32::to_le_bytes));
        bytes.extend_from_slice(&contents);
        Bitmap::try_deserialize::<Portable>(&bytes).expect("the bytes follow the roaring format")
    }
}

fn append_array(ordinals: &[u32], contents: &mut Vec<u8>) {
    contents.extend_from_slice(
        Vec::from_iter(ordinals.iter().map(|&ordinal| (ordinal as u16).to_le_bytes()))
            .as_flattened(),
    );
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn result_equals_insertion_at_every_density() {
        let random = &mut StdRng::seed_from_u64(1);
        for document_count in [70_000, 5_000_000] {
            let mut sets: Vec<Vec<u32>> =
                vec![(0..4096).collect(), (0..4097).collect(), (0..70_000).collect()];
            for count in [0, 1, 900, 5000, 200_000] {
                sets.push((0..count).map(|_| random.random_range(0..document_count)).collect());
            }
            for ordinals in sets {
                let mut builder = DocumentSetBuilder::new(document_count, ordinals.len() as u64);
                builder.add_ordinals(&ordinals);
                assert_eq!(builder.finish(), Bitmap::of(&ordinals));
            }
        }
    }
}
