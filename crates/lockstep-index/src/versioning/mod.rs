//! The order of writes under `versionAttribute`: versions, the stamp that is stored beside each
//! document, and the floors of absent ids. docs/documents.md states the rules.

mod stamp;
mod state;
mod value;

pub(crate) use stamp::Stamp;
pub(crate) use state::{
    FloorEntry, IndexVersions, TaskTime, VersionRules, VersionState, create_time_token,
    decode_floor,
};
pub use value::validate_version;
pub(crate) use value::{ParsedVersion, VersionKind, WriteVersion, parse_version, read_version};
