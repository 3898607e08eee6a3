//! Text analysis, segments, batch application, merges and checkpoints.
//!
//! [`Engine`] applies batches of tasks and publishes an immutable [`Version`] after each one.
//! Readers reach documents, text and columns through [`IndexView`] and [`SegmentView`].
//! docs/storage.md describes the design.

pub mod analysis;
mod cache;
mod changes;
mod checkpoint;
mod detached_filter;
mod engine;
pub mod filter;
mod layers;
pub mod limits;
mod local_shards;
mod lock_order;
mod merge;
mod migration;
mod ordinal_map;
mod price_lists;
mod priority;
mod publisher;
mod rank_directory;
pub mod search_rules;
mod segment;
mod settings;
mod shards;
mod task_error;
mod totals;
mod update;
mod version;
mod versioning;

pub use cache::{get_cache_generation, set_cache_budget};
pub use changes::{
    BatchMark, Change, ChangeKind, ChangeLog, ChangeLogStats, ChangePage, ChangePosition,
};
pub use document::*;
pub use engine::{Engine, EngineOptions};
pub use local_shards::LocalShards;
use lockstep_codec::parallel;
use lockstep_ingest::{document, payload};
use lockstep_storage as storage;
pub use lockstep_storage::{FileStore, StorageLimits, catch_failures};
pub use merge::MergePolicy;
pub use ordinal_map::OrdinalMap;
pub use segment::prices::parse_list_id;
use segment::schema;
pub use segment::{FloorTable, SegmentView, columns, scalars, text};
pub use settings::*;
pub use totals::GlobalTotals;
pub use update::WriteSetReader;
pub use version::{DocumentAddress, IndexStats, IndexTable, IndexView, MetadataCopy, Version};
pub use versioning::validate_version;

/// Immutable shared bytes with a stable address and no particular alignment.
pub type Blob = bytes::Bytes;
