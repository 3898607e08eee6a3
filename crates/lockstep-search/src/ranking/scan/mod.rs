//! Reads and intersects sets of documents within one segment. It knows nothing of queries.

pub(super) mod filter;
pub(super) mod match_scan;
pub(super) mod union;
