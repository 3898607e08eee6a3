//! The effective prices of one segment in one search.
//!
//! No column of them exists. [`PricedField::visit_prices`] computes the exact prices of a few
//! documents, and every operation first narrows its candidates to those few. A factor moves a price
//! only within the bounds of all factors, so the stored column narrows the documents without a net
//! row, and the *net candidates* of a list are a small superset of the others.

mod condition;
mod field;
mod interval_test;
mod net_candidates;
mod net_estimates;
mod segment_prices;
mod top;

pub(crate) use condition::{NumberTest, PriceCondition};
pub(crate) use field::PricedField;
pub(super) use net_candidates::NetCandidates;
pub(crate) use segment_prices::SegmentPrices;
pub(super) use top::{Candidates, PriceBound};
