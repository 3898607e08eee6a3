//! The cost of a match under the ranking rules, and bounds on it.

pub(super) mod batch;
pub(super) mod criteria;
pub(super) mod pruning;
pub(super) mod rules;
pub(super) mod scores;
