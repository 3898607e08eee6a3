//! Limits on input. Input past a limit is refused with an error that names the limit.

pub use lockstep_ingest::limits::*;

/// Largest settings patch, in bytes.
pub const MAX_SETTINGS_BYTES: usize = 4 << 20;

/// Most entries in a setting that lists attributes. Each field is compared with each entry.
pub const MAX_ATTRIBUTE_LIST_LENGTH: usize = 10_000;

/// Most patterns with a wildcard in such a list, which cost far more than names.
pub const MAX_WILDCARD_PATTERN_COUNT: usize = 1000;

/// Most top-level fields of a partitioned index. Its shards exchange their counts with each batch.
pub const MAX_PARTITIONED_FIELD_COUNT: usize = 1024;

/// Most bytes of the names of an index's top-level fields in a cluster with shards.
pub const MAX_SHARDED_FIELD_NAME_BYTES: usize = 256 << 10;
