//! Looks up a query's alternatives in every segment, and decides and lists which documents match.

pub(super) mod broad_matches;
mod data_keys;
pub(super) mod decisions;
mod expansion;
pub(super) mod match_list;
pub(super) mod match_rule;
pub(super) mod match_set;
mod negations;
pub(super) mod nested_scalars;
mod part_numbers;
mod searched_fields;
mod source_builder;
pub(super) mod sources;
mod stop_words;
