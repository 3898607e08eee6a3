//! What an index stores of versions: their values, the stamp and the history beside each document,
//! and the floors of absent ids and of filters. The state digest covers these encodings.

mod arrival;
mod dotted_writes;
mod feed_floor;
mod history;
mod intervals;
mod large_objects;
mod omission;
mod removed_document;
mod stamp;
mod state;
mod value;
mod write_table;

pub(crate) use arrival::ArrivalRange;
pub(crate) use dotted_writes::{DottedWrites, KeyWrite, RemovedKey, ValueKind};
pub(crate) use feed_floor::{FeedFloor, SelectionKind, hash_feed};
pub(crate) use history::{FloorCondition, History, MatchedValue, WriteScope};
pub(crate) use intervals::{MAX_PAST_VALUE_BYTES, PastValue, ValueInterval};
pub(crate) use large_objects::{
    are_overlapping, create_past_value, is_large_object, may_omit_paths, prune_object,
};
pub(crate) use omission::{KeptRow, Omission};
pub(crate) use removed_document::{OmittedNames, RemovedDocument};
pub(crate) use stamp::Stamp;
pub(crate) use state::{
    FloorEntry, IndexVersions, TaskTime, VersionRules, VersionState, create_time_token,
    decode_floor, decode_floor_condition, is_token_key,
};
pub use value::validate_version;
pub(crate) use value::{
    ParsedVersion, VersionKind, WriteVersion, has_empty_version, parse_version, read_version,
};
