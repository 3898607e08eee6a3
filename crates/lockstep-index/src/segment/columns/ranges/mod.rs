//! Ranges: attributes that have every integer between two bounds of an element.
//!
//! No column stores them. A filter tests the bounds of the distinct elements. A facet divides the
//! integers at all bounds into *pieces*, gives each element a bit mask of its pieces, and unites the
//! masks of a document's elements (journal/vehicles.md).

mod bounds;
mod counts;
mod field;
mod span_table;

pub(crate) use bounds::RangeBounds;
pub use bounds::Span;
pub use counts::RangeCounts;
pub use field::RangeField;
pub(super) use span_table::SpanTable;
