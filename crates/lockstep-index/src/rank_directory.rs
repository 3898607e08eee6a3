//! Membership and rank queries in the document set of a layer of patches or of an overlay.
//!
//! Ordinals are divided into cells of equal width, with one bit for each cell that is not empty. In
//! a dense set a cell is one ordinal, and a rank is a population count. A sparse set has wider
//! cells, so that its directory is proportional to its length, and confirms a bit in an array.

/// The inverse of the false positive rate of the bits of a sparse set.
const MIN_CELLS_PER_ORDINAL: u32 = 32;

pub(crate) struct RankDirectory {
    cell_shift: u32,
    /// Ends with an empty word, which stands for all larger ordinals.
    occupied_cells: Vec<u64>,
    /// The number of ordinals before each word of `occupied_cells`.
    word_ranks: Vec<u32>,
    /// Empty if a cell is one ordinal.
    ordinals: Vec<u32>,
}

impl RankDirectory {
    /// `ordinals` must ascend.
    pub fn new(ordinals: Vec<u32>) -> Self {
        let max_ordinal = ordinals.last().copied().unwrap_or(0);
        let mean_gap = max_ordinal / (ordinals.len() as u32).max(1);
        let cell_shift = (mean_gap / MIN_CELLS_PER_ORDINAL).max(1).ilog2();
        let word_count = (max_ordinal >> cell_shift) as usize / 64 + 2;
        let (mut occupied_cells, mut word_ranks) = (vec![0; word_count], vec![0; word_count]);
        for ordinal in &ordinals {
            let cell = (ordinal >> cell_shift) as usize;
            occupied_cells[cell / 64] |= 1 << (cell % 64);
            word_ranks[cell / 64 + 1] += 1;
        }
        for index in 1..word_count {
            word_ranks[index] += word_ranks[index - 1];
        }
        let ordinals = if cell_shift == 0 { Vec::new() } else { ordinals };
        Self { cell_shift, occupied_cells, word_ranks, ordinals }
    }

    pub fn get_length(&self) -> usize {
        self.word_ranks[self.word_ranks.len() - 1] as usize
    }

    #[inline]
    fn get_word_index(&self, ordinal: u32) -> usize {
        ((ordinal >> self.cell_shift) as usize / 64).min(self.occupied_cells.len() - 1)
    }

    /// True for every member and for few other ordinals. Has no unpredictable branch.
    #[inline]
    pub fn may_contain(&self, ordinal: u32) -> bool {
        let word = self.occupied_cells[self.get_word_index(ordinal)];
        word >> ((ordinal >> self.cell_shift) % 64) & 1 == 1
    }

    #[inline]
    pub fn contains(&self, ordinal: u32) -> bool {
        self.may_contain(ordinal) && (self.cell_shift == 0 || self.find_rank(ordinal).is_some())
    }

    /// Returns the number of smaller members, if `ordinal` is a member.
    #[inline]
    pub fn find_rank(&self, ordinal: u32) -> Option<u32> {
        if !self.may_contain(ordinal) {
            return None;
        }
        let index = self.get_word_index(ordinal);
        let lower_cells = (1 << ((ordinal >> self.cell_shift) % 64)) - 1;
        let min_rank =
            self.word_ranks[index] + (self.occupied_cells[index] & lower_cells).count_ones();
        if self.cell_shift == 0 || self.ordinals[min_rank as usize] == ordinal {
            return Some(min_rank);
        }
        let candidates = &self.ordinals[min_rank as usize..self.word_ranks[index + 1] as usize];
        Some(min_rank + candidates.binary_search(&ordinal).ok()? as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_equal_binary_search_at_every_density() {
        let clustered = (5000..5300).chain([199_999]).collect();
        let strided = [1, 7, 63, 64, 1000, 70_000].map(|step| (3..200_000).step_by(step).collect());
        for ordinals in [Vec::<u32>::new(), clustered].into_iter().chain(strided) {
            let directory = RankDirectory::new(ordinals.clone());
            assert_eq!(directory.get_length(), ordinals.len());
            for ordinal in (0..210_000).chain([u32::MAX]) {
                let expected = ordinals.binary_search(&ordinal).ok().map(|rank| rank as u32);
                assert_eq!(directory.find_rank(ordinal), expected, "ordinal {ordinal}");
                assert_eq!(directory.contains(ordinal), expected.is_some(), "ordinal {ordinal}");
            }
        }
    }
}
