//! Immutable files named by content hash, and the sections of bytes that they hold.
//!
//! Only a failed checksum is corruption. An I/O error changes nothing and can be retried, and a
//! damaged file stays on disk until a verified copy replaces it or nothing refers to it.

mod content;
mod download;
mod error;
mod files;
mod limits;
mod modifications;
mod names;
mod scratch;
mod section;
mod spare;
mod verification;
mod writer;

pub use download::Downloads;
pub use error::{catch_failures, create_corruption_error, is_corruption, raise_corruption};
pub use files::{FileStore, StoredFile};
pub use limits::StorageLimits;
pub use scratch::{SpilledBytes, SpilledFile, spill_bytes, write_spilled};
pub use section::{
    CancellationCheck, Section, SectionLocation, SectionWriter, pack_sections, read_footer,
};
