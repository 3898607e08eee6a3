//! Search rules: pins, hiding and weights. docs/search-rules.md has their meaning.
//!
//! `selection` copies the actions that apply into a request before it is cached or sent to a shard.
//! Hiding is a condition of the filter. `ranking` and `weights` run a query with pins or weights as
//! several plain queries, so the top-k search and its score bounds know of no rule.

mod ranking;
mod selection;
mod weights;

pub(crate) use self::ranking::{insert_pins, rank_remaining_with_rules, rank_with_rules};
