//! The order of writes under `versionAttribute`: versions, the stamp that is stored beside each
//! document, and the floors of absent ids. docs/documents.md states the rules.

mod stamp;
mod state;
mod transfer;
mod value;

pub(crate) use stamp::Stamp;
pub(crate) use state::{TaskTime, VersionRules, VersionState, create_time_token};
pub(crate) use transfer::restore_versions;
pub use value::validate_version;
pub(crate) use value::{ParsedVersion, VersionKind, WriteVersion, parse_version, read_version};
