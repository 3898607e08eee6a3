//! Merges.
//!
//! *Which* documents belong together is decided after each task, from counts that are equal on
//! every replica (`policy`). *When* their segments are rewritten is up to each replica (`job`).
//! A large merge reads the documents as of the task that planned it, so its files are identical
//! on every replica however late it runs.

mod job;
mod policy;

pub(crate) use job::{MergeSource, MergedSegment, partition_inputs};
pub use policy::MergePolicy;
pub(crate) use policy::{
    DELETE_GARBAGE_WEIGHT, PATCH_GARBAGE_WEIGHT, PendingMerge, pin_merge_inputs, plan_merges,
};
