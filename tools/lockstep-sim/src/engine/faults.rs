//! The faults that a run or a scenario injects into the model engine.

/// What happens to every search on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFault {
    Backlog,
    Overload,
    Panic,
}

/// A lasting fault of one node's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexFault {
    PanickingBatches,
    CorruptBatches,
    /// Every report fails with an I/O error, while decided batches apply.
    FailingReports,
    UnreadableFiles,
    NewerFormat,
    WrongScrubDigest,
    /// Every file is intact, and only recomputing the digest shows it.
    WrongDocuments,
    /// Ends when a checkpoint is installed.
    WrongPostings,
}

#[derive(Clone, Copy)]
#[cfg_attr(not(test), expect(dead_code, reason = "only scenarios inject these"))]
pub enum PreparationFault {
    DiskFull,
    Bug,
    UnreadablePage,
}
