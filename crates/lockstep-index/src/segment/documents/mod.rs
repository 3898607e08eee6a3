//! The document section: each document's JSON, versions and sequence, and the table of ids.

mod dictionary;
mod revisions;
mod store;
mod token_matcher;

pub(crate) use dictionary::Dictionary;
pub(crate) use store::DocumentStore;
pub(super) use store::{DocumentWriter, RecordChunk};
