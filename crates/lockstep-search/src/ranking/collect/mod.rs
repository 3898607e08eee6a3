//! Finds the matches of least cost.

pub(super) mod collector;
pub(super) mod scoring;
mod segment_search;
mod step;
pub(super) mod top_k;
