//! Keeps, of the documents that share a value of the distinct attribute, only the first.

mod local;
mod selection;

pub(crate) use local::{list_groups, may_have_several_values, rank_distinct, rank_remaining};
pub(crate) use selection::{
    GroupedMatches, RECORDED_VALUE_UNITS, ROUND_GROWTH, ValueHashes, charge_values, select_distinct,
};
