//! SplitMix64 with the workload's distributions. A library's distributions may change between
//! versions, which would change the workload between the commits that it compares.

#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    /// Creates an independent stream for each distinct `key`.
    pub fn from_key(key: &[u64]) -> Self {
        key.iter().fold(Self(0), |state, part| Self(Self(state.0 ^ part).next_u64()))
    }

    pub fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let value = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    }

    /// Uniform in `0..bound`.
    pub fn sample_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.next_u64()) * u128::from(bound)) >> 64) as u64
    }

    /// Uniform in `[0, 1)`.
    pub fn sample_fraction(&mut self) -> f64 {
        (self.next_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn sample_percent(&mut self, percent: u64) -> bool {
        self.sample_below(100) < percent
    }

    /// Approximates Zipf's law with exponent 1 over `0..bound`: each power-of-two range of ranks is
    /// equally likely. Integer arithmetic keeps the result identical on every platform.
    pub fn sample_zipf(&mut self, bound: u64) -> u64 {
        loop {
            let range_start = 1 << self.sample_below(u64::from(bound.ilog2()) + 1);
            let rank = range_start + self.sample_below(range_start);
            if rank <= bound {
                return rank - 1;
            }
        }
    }

    pub fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.sample_below(items.len() as u64) as usize]
    }
}
