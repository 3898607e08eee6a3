//! Merges.
//!
//! *Which* documents belong together is decided after each task, from counts that are equal on
//! every replica (`policy`). *When* their segments are rewritten is up to each replica (`scheduler`).
//! A large merge reads the documents as of the task that planned it, so its files are identical
//! on every replica however late it runs.

mod crash_counter;
mod job;
mod output;
mod pins;
mod policy;
mod scheduler;

pub(crate) use job::MergeJob;
pub(crate) use pins::{MIN_SLOW_PREPARATION_DURATION, SegmentPin, SegmentPins};
pub use policy::MergePolicy;
pub(crate) use policy::{
    DELETE_GARBAGE_WEIGHT, PATCH_GARBAGE_WEIGHT, pin_merge_inputs, plan_merges,
};
pub(crate) use scheduler::MergeScheduler;
