//! Inserts writes into the history of one document at their versions.
//!
//! Writes of whole fields commute through the field versions. Dotted keys and filters depend on the
//! state at their version, so a late write repeats the newer ones. If that needs a value that the
//! history lacks, the task fails.

mod below_floor;
mod document;
mod filters;
mod flat_fields;
mod insert;
mod key_log;
mod repeats;
mod replay;
mod ties;

pub(super) use self::document::{VersionedDocument, create_order_error};
