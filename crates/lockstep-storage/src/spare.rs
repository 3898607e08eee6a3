//! Unused files that new files overwrite. Freeing blocks stalls a disk that discards them, and
//! with it the fsyncs and page faults of requests (journal/file-reuse.md).

use std::path::PathBuf;

/// Freeing a smaller file is harmless.
pub(crate) const MIN_SPARE_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct SpareFiles {
    /// Each file with its size, oldest first.
    files: Vec<(PathBuf, u64)>,
}

impl SpareFiles {
    pub fn add_file(&mut self, path: PathBuf, size_bytes: u64) {
        self.files.push((path, size_bytes));
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.files.iter().map(|(_, size_bytes)| size_bytes).sum()
    }

    /// Takes the file that leaves the fewest bytes to free and to allocate. A byte to free counts
    /// more, because a file can also wait for a larger use.
    pub fn take_best_fit(&mut self, expected_bytes: u64) -> Option<PathBuf> {
        const FREED_BYTE_COST: u64 = 8;
        let compute_cost = |size_bytes: u64| {
            size_bytes.saturating_sub(expected_bytes) * FREED_BYTE_COST
                + expected_bytes.saturating_sub(size_bytes)
        };
        let costs = self.files.iter().map(|(_, size_bytes)| compute_cost(*size_bytes));
        let (cost, index) = costs.zip(0..).min()?;
        (cost < expected_bytes).then(|| self.files.remove(index).0)
    }

    /// Takes the oldest files, until at most `max_bytes` remain.
    pub fn take_excess(&mut self, max_bytes: u64) -> Vec<PathBuf> {
        let mut total_bytes = self.get_total_bytes();
        let excess = self.files.extract_if(.., |(_, size_bytes)| {
            let is_excess = total_bytes > max_bytes;
            total_bytes -= *size_bytes;
            is_excess
        });
        excess.map(|(path, _)| path).collect()
    }
}
