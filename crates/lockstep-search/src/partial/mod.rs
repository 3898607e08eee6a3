//! Reads whose documents are on other shards, without any I/O.
//!
//! The coordinator runs the same code as a single node, on an executor that turns each step that
//! reads documents into a *question* to the shards of the index. A step without answers yields an
//! empty placeholder, so one pass collects all questions that do not depend on each other. They
//! travel in one call for each shard. The request then runs again from its start with the answers,
//! until a pass needs no placeholder. Shards keep no state, so any member can answer any call.

mod coordinator;
mod messages;
mod shard;
mod window;

pub use coordinator::{MergeStep, PartialSearch, ShardCall, merge_partial_searches};
pub use shard::execute_partial_search;
