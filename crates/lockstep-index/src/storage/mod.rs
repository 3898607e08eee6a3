//! Immutable files named by content hash, and the sections of bytes that they hold.

mod download;
mod files;
mod section;
mod spill;

use std::io;

pub(crate) use files::{FileStore, StoredFile};
pub(crate) use section::{
    CancellationCheck, Section, SectionLocation, SectionWriter, pack_sections,
};
pub(crate) use spill::{SpilledFile, spill_bytes};

/// An error that the engine reports as `EngineError::Corrupt`.
pub(crate) fn create_corruption_error(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
