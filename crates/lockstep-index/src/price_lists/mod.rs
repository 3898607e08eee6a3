//! Price lists: the rows of a price index that apply to one search, and the prices that they give.
//!
//! [`IndexView::apply_price_lists`] returns a view of the catalog for that search alone. Its fields
//! and filters have the effective prices (`segment/columns/prices`), so no search feature knows of
//! lists. Nothing that is cached depends on more than the content of the rows in its key.

mod arithmetic;
mod catalogs;
mod cell_checks;
mod contract;
mod factors;
mod view;

pub(crate) use arithmetic::{FactorBounds, Interval};
pub(crate) use contract::{Contract, NetPart, NetPrice};
pub(crate) use factors::{FactorTable, RowRank, ValueIds};
