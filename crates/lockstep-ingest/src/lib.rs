//! Turns uploads into canonical documents, and reads their ids and fields, without an index.
//!
//! [`payload`] splits and validates JSON, NDJSON and CSV. [`document`] defines the canonical form.
//! Logged tasks replay through both, so a change of a result needs a new cluster version.

pub mod document;
pub mod limits;
pub mod payload;
