//! The order of writes under `versionAttribute`: versions, the stamp that is stored beside each
//! document, and the floors of absent ids. docs/documents.md states the rules.

mod arrival;
mod feed_floor;
mod history;
mod intervals;
mod removed_document;
mod stamp;
mod state;
mod value;

pub(crate) use arrival::ArrivalRange;
pub(crate) use feed_floor::{FeedFloor, SelectionKind, hash_feed};
pub(crate) use history::{DottedWrites, FloorCondition, History, MatchedValue, ReplacedObject};
pub(crate) use intervals::{MAX_PAST_VALUE_BYTES, PastValue};
pub(crate) use removed_document::{OmittedNames, RemovedDocument};
pub(crate) use stamp::Stamp;
pub(crate) use state::{
    FloorEntry, IndexVersions, TaskTime, VersionRules, VersionState, create_time_token,
    decode_floor, decode_floor_condition,
};
pub use value::validate_version;
pub(crate) use value::{
    ParsedVersion, VersionKind, WriteVersion, has_empty_version, parse_version, read_version,
};

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
