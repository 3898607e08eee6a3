//! A sorted batch of candidate ordinals, and its join with blocks of postings.

use lockstep_index::text::{BLOCK_LENGTH, BlockMatch, radix_sort_by_key, search_block};

/// Candidate indexes fit in 16 bits.
pub(super) const MAX_BATCH_LENGTH: usize = 8192;

const TABLE_LENGTH: usize = 1 << 16;

/// A search in a block costs about as much as this many table lookups.
const BLOCK_SEARCH_COST: usize = 2;
/// A search in the batch costs about as much as inserting this many candidates into the table.
const BATCH_SEARCH_COST: usize = 32;

pub(super) struct Batch {
    ordinals: Vec<u32>,
    /// A hash table by the low bits of the ordinal, built on demand. An entry is a candidate index
    /// plus one, or zero.
    table: Box<[u16; TABLE_LENGTH]>,
    /// For each candidate, the entry that it replaced in `table`. Empty while `table` is.
    collisions: Vec<u16>,
    matches: Box<[BlockMatch; BLOCK_LENGTH]>,
}

impl Default for Batch {
    fn default() -> Self {
        let table = vec![0; TABLE_LENGTH].try_into().expect("the vector has TABLE_LENGTH elements");
        Self {
            ordinals: Vec::new(),
            table,
            collisions: Vec::new(),
            matches: Box::new([BlockMatch::default(); BLOCK_LENGTH]),
        }
    }
}

impl Batch {
    #[inline]
    pub fn get_ordinals(&self) -> &[u32] {
        &self.ordinals
    }

    pub fn edit_ordinals(&mut self) -> &mut Vec<u32> {
        if !self.collisions.is_empty() {
            self.collisions.clear();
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

    /// Sorts and deduplicates ordinals that are at least `start`.
    pub fn normalize_ordinals(&mut self, start: u32) {
        radix_sort_by_key(self.edit_ordinals(), |ordinal| ordinal - start);
        let mut previous = u32::MAX;
        self.retain_candidates(|_, ordinal| std::mem::replace(&mut previous, ordinal) != ordinal);
    }

    /// The index of the first candidate from `start` on that is at least `ordinal`.
    #[inline]
    pub fn find_candidate(&self, start: usize, ordinal: u32) -> usize {
        let rest = &self.ordinals[start..];
        start
            + match rest.first_chunk::<16>() {
                Some(chunk) if chunk[15] >= ordinal => {
                    chunk.iter().map(|&other| u32::from(other < ordinal)).sum::<u32>() as usize
                }
                _ => rest.partition_point(|&other| other < ordinal),
            }
    }

    /// Calls `visit(candidate index, offset in block)` for each element of the sorted `block` that
    /// equals a candidate. `first` is the first candidate that may occur in it.
    #[inline]
    pub fn join_block(&mut self, first: usize, block: &[u32], mut visit: impl FnMut(usize, usize)) {
        let last_ordinal = block[block.len() - 1];
        let is_dense = self
            .ordinals
            .get(first + block.len() / BLOCK_SEARCH_COST + 4)
            .is_some_and(|&ordinal| ordinal <= last_ordinal);
        if !is_dense {
            let match_count = search_block(block, &self.ordinals[first..], &mut self.matches);
            for found in &self.matches[..match_count] {
                let (candidate, mut offset) =
                    (first + found.candidate as usize, found.offset as usize);
                visit(candidate, offset);
                while block.get(offset + 1) == Some(&block[offset]) {
                    offset += 1;
                    visit(candidate, offset);
                }
            }
        } else if self.collisions.is_empty()
            && block.len() * BATCH_SEARCH_COST < self.ordinals.len()
            && block.len() < BLOCK_LENGTH
        {
            for (offset, ordinal) in block.iter().enumerate() {
                if let Ok(candidate) = self.ordinals.binary_search(ordinal) {
                    visit(candidate, offset);
                }
            }
        } else {
            self.join_by_table(block, visit);
        }
    }

    fn join_by_table(&mut self, block: &[u32], mut visit: impl FnMut(usize, usize)) {
        let Self { ordinals, table, collisions, matches } = self;
        if collisions.is_empty() {
            let entries = ordinals.iter().zip(1..u16::MAX);
            collisions.extend(entries.map(|(&ordinal, entry)| {
                std::mem::replace(&mut table[ordinal as u16 as usize], entry)
            }));
        }
        let (table, matches, mut match_count) = (&**table, &mut **matches, 0);
        for (offset, &ordinal) in block.iter().enumerate() {
            let entry = table[ordinal as u16 as usize];
            matches[match_count % BLOCK_LENGTH].offset = offset as u16;
            match_count += usize::from(entry != 0);
        }
        for offset in matches[..match_count].iter().map(|found| found.offset as usize) {
            let mut entry = table[block[offset] as u16 as usize];
            while let Some(candidate) = (entry as usize).checked_sub(1) {
                if ordinals[candidate] == block[offset] {
                    visit(candidate, offset);
                    break;
                }
                entry = collisions[candidate];
            }
        }
    }
}
