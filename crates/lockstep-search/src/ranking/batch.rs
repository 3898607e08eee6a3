//! A sorted batch of candidate ordinals, and its join with blocks of postings.

use lockstep_index::text::BLOCK_LENGTH;

/// Candidate indexes fit in 16 bits.
pub(super) const MAX_BATCH_LENGTH: usize = 8192;

/// A batch whose ordinals span less than this can be joined by table lookup.
pub(super) const TABLE_LENGTH: usize = 1 << 16;

/// A binary search in a block costs about as much as this many table lookups.
const SEARCH_COST: usize = 8;

pub(super) struct Batch {
    ordinals: Vec<u32>,
    /// If `has_table`, the index plus one of each candidate at the low bits of its ordinal.
    /// Otherwise all zero.
    table: Box<[u16; TABLE_LENGTH]>,
    has_table: bool,
    bitset: Vec<u64>,
}

impl Default for Batch {
    fn default() -> Self {
        let table = vec![0; TABLE_LENGTH].try_into().expect("the vector has TABLE_LENGTH elements");
        Self { ordinals: Vec::new(), table, has_table: false, bitset: Vec::new() }
    }
}

impl Batch {
    #[inline]
    pub fn get_ordinals(&self) -> &[u32] {
        &self.ordinals
    }

    pub fn edit_ordinals(&mut self) -> &mut Vec<u32> {
        if std::mem::take(&mut self.has_table) {
            self.ordinals.iter().for_each(|&ordinal| self.table[ordinal as u16 as usize] = 0);
        }
        &mut self.ordinals
    }

    /// Keeps the candidates for which `predicate(index, ordinal)` holds.
    #[inline]
    pub fn retain_candidates(&mut self, mut predicate: impl FnMut(usize, u32) -> bool) {
        let ordinals = self.edit_ordinals();
        let mut length = 0;
        for index in 0..ordinals.len() {
            let ordinal = ordinals[index];
            ordinals[length] = ordinal;
            length += usize::from(predicate(index, ordinal));
        }
        ordinals.truncate(length);
    }

    /// Sorts and deduplicates ordinals that lie in `start..end` and form `run_count` sorted runs.
    pub fn normalize_ordinals(&mut self, start: u32, end: u32, run_count: usize) {
        let word_count = (end - start).div_ceil(64) as usize;
        if run_count > 1 && word_count <= self.ordinals.len() * 8 {
            self.bitset.clear();
            self.bitset.resize(word_count, 0);
            for offset in self.ordinals.drain(..).map(|ordinal| ordinal - start) {
                self.bitset[offset as usize / 64] |= 1 << (offset % 64);
            }
            for (index, &(mut word)) in self.bitset.iter().enumerate() {
                while word != 0 {
                    self.ordinals.push(start + index as u32 * 64 + word.trailing_zeros());
                    word &= word - 1;
                }
            }
            return;
        }
        if run_count > 1 {
            self.ordinals.sort_unstable();
        }
        let mut previous = u32::MAX;
        self.retain_candidates(|_, ordinal| std::mem::replace(&mut previous, ordinal) != ordinal);
    }

    /// Calls `visit(candidate index, index in block)` for each element of the sorted `block` that
    /// equals a candidate. `first` is the first candidate that may occur in it. Returns the first
    /// candidate that may occur in the next block.
    #[inline]
    pub fn join_block(
        &mut self,
        first: usize,
        block: &[u32],
        mut visit: impl FnMut(usize, usize),
    ) -> usize {
        let last_ordinal = block[block.len() - 1];
        let is_dense = self
            .ordinals
            .get(first + block.len() / SEARCH_COST + 1)
            .is_some_and(|&ordinal| ordinal <= last_ordinal);
        if is_dense && self.build_table() {
            let (mut matches, mut match_count) = ([0u32; BLOCK_LENGTH], 0);
            for (index, &ordinal) in block.iter().enumerate() {
                let entry = self.table[ordinal as u16 as usize];
                matches[match_count % BLOCK_LENGTH] = u32::from(entry) << 8 | index as u32;
                match_count += usize::from(entry != 0);
            }
            for &found in &matches[..match_count] {
                let (candidate, index) = ((found >> 8) as usize - 1, found as u8 as usize);
                if self.ordinals[candidate] == block[index] {
                    visit(candidate, index);
                }
            }
        } else if is_dense
            && self
                .ordinals
                .get(first + block.len() * 2)
                .is_some_and(|&ordinal| ordinal <= last_ordinal)
        {
            for (index, ordinal) in block.iter().enumerate() {
                if let Ok(offset) = self.ordinals[first..].binary_search(ordinal) {
                    visit(first + offset, index);
                }
            }
        } else {
            for (candidate, &ordinal) in self.ordinals.iter().enumerate().skip(first) {
                if ordinal <= last_ordinal {
                    let mut index = block.partition_point(|&other| other < ordinal);
                    while block.get(index) == Some(&ordinal) {
                        visit(candidate, index);
                        index += 1;
                    }
                }
                if ordinal >= last_ordinal {
                    return candidate;
                }
            }
            return self.ordinals.len();
        }
        first + self.ordinals[first..].partition_point(|&ordinal| ordinal < last_ordinal)
    }

    /// Returns `false` if the candidates span too many ordinals.
    #[inline]
    fn build_table(&mut self) -> bool {
        if !self.has_table
            && ((self.ordinals[self.ordinals.len() - 1] - self.ordinals[0]) as usize) < TABLE_LENGTH
        {
            for (entry, &ordinal) in (1..).zip(&self.ordinals) {
                self.table[ordinal as u16 as usize] = entry;
            }
            self.has_table = true;
        }
        self.has_table
    }
}
