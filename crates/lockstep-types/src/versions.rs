//! The version of each stored or transmitted format, and the range that this build reads.
//!
//! A format's `current` version rises when an older build would misread it. Adding a tagged field
//! with a default does not need a new version. Data of version 1 is converted once, by the
//! `migration` module of the crate that owns it, and is outside these ranges.
//!
//! Text, column, scalar and price sections of any other version are never parsed, but rebuilt from the
//! documents. A change to one needs only a higher version here.

/// The newest cluster version that this build implements. The replicated cluster version rises to
/// the lowest value among the members, and gates new log entries, settings and indexing behavior.
pub const ENGINE_VERSION: u32 = 5;

/// The oldest cluster version in which this build registers tasks, and that its peers must support.
pub const MIN_CLUSTER_VERSION: u32 = 4;

pub const DATA_DIRECTORY: Format = Format::new("data directory", 2, 2);
/// Releases before 0.4.0 speak only older versions.
pub const PEER_PROTOCOL: Format = Format::new("peer protocol", 3, 3);
/// The calls of a read to other shards. Their fields have no names, so any change needs a new version.
pub const PARTIAL_SEARCH: Format = Format::new("call to a shard", 1, 1);
pub const LOG_STORE: Format = Format::new("Raft log", 2, 2);
pub const TASK_STORE: Format = Format::new("task store", 2, 2);
pub const PAYLOAD_STORE: Format = Format::new("payload store", 1, 1);
pub const INDEX_MANIFEST: Format = Format::new("index manifest", 2, 2);
pub const DOCUMENT_SECTION: Format = Format::new("document section", 2, 2);
/// Also covers the analyzer: tokenization, folding, stemming and their Unicode tables.
pub const TEXT_SECTION: Format = Format::new("text section", 5, 5);
pub const COLUMN_SECTION: Format = Format::new("column section", 3, 3);
pub const SCALAR_SECTION: Format = Format::new("scalar section", 4, 4);
pub const PRICE_SECTION: Format = Format::new("price section", 1, 1);
pub const BACKUP: Format = Format::new("backup", 2, 2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    pub name: &'static str,
    pub oldest_readable: u32,
    /// The version that this build writes.
    pub current: u32,
}

/// Intact data in a version that this build does not read. It is never corruption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the {} has format version {version}, and this release reads versions {} to {}",
    format.name, format.oldest_readable, format.current
)]
pub struct UnsupportedVersion {
    pub format: Format,
    pub version: u32,
}

impl Format {
    const fn new(name: &'static str, oldest_readable: u32, current: u32) -> Self {
        Self { name, oldest_readable, current }
    }

    pub fn check_version(self, version: u32) -> Result<(), UnsupportedVersion> {
        if (self.oldest_readable..=self.current).contains(&version) {
            Ok(())
        } else {
            Err(UnsupportedVersion { format: self, version })
        }
    }
}
