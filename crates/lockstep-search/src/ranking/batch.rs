//! A batch of candidates, built as a union of sorted arrays and narrowed by flags.

use lockstep_index::text::{locate_values, merge_sorted, retain_by_keys};

#[derive(Default)]
pub(super) struct Batch {
    /// Strictly ascending.
    pub ordinals: Vec<u32>,
    /// For each candidate, zero unless `retain_flagged` keeps it.
    pub flags: Vec<u32>,
}

impl Batch {
    pub fn clear_flags(&mut self) {
        self.flags.clear();
        self.flags.resize(self.ordinals.len(), 0);
    }

    pub fn retain_flagged(&mut self) {
        retain_by_keys(&mut self.ordinals, &self.flags, 1..u32::MAX);
    }

    /// Adds the sorted `additions`, and leaves anything in them. The lists of one word often have
    /// the same documents, so few remain to be merged.
    pub fn add_ordinals(&mut self, additions: &mut Vec<u32>, may_repeat: bool) {
        if additions.is_empty() {
            return;
        } else if self.ordinals.is_empty() && !may_repeat {
            return std::mem::swap(&mut self.ordinals, additions);
        }
        self.flags.clear();
        self.flags.push(0);
        self.flags.extend(additions.windows(2).map(|pair| u32::from(pair[0] == pair[1])));
        locate_values(additions, &self.ordinals, &mut self.flags);
        retain_by_keys(additions, &self.flags, 0..1);
        if additions.len() > self.ordinals.len() {
            std::mem::swap(&mut self.ordinals, additions);
        }
        if !additions.is_empty() {
            self.flags.clear();
            merge_sorted(&self.ordinals, additions, &mut self.flags);
            std::mem::swap(&mut self.ordinals, &mut self.flags);
        }
    }
}
