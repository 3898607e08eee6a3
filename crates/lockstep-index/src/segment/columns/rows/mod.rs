//! The row table: the codes of a segment's most useful fields, side by side in a few words for each
//! document.
//!
//! A page of a catalog tests, counts and sorts by five or six fields. Their forward arrays cost one
//! cache miss each for every candidate, and more through an overlay. A row costs one, and is always
//! current: an update overwrites it in a copy-on-write page. A field's bits are its [`Lane`]. The
//! rows of a candidate set are a [`RowSet`], which is cached when searches repeat the set.

mod builder;
mod cache;
mod collectors;
mod lane;
mod lane_test;
mod matches;
mod pages;
mod row_set;

use serde::{Deserialize, Serialize};

pub(super) use self::builder::{LaneSource, RowTableBuilder};
pub(crate) use self::cache::{CachedRows, RowSetCache};
pub(super) use self::lane::Lane;
use self::lane::LaneLayout;
pub(crate) use self::lane_test::LaneTest;
pub use self::matches::MatchOutputs;
pub(super) use self::matches::ROWS_PER_FIRST_VALUE;
pub(crate) use self::matches::RowMatches;
pub(super) use self::pages::{RowChanges, UpdateStamp};
pub(crate) use self::row_set::{RowBlock, RowSet, WordSet};

/// The words of a row are stored apart, so that a search reads only those that it needs.
const MAX_WORD_COUNT: usize = 3;
/// An update copies one page for each changed row.
const PAGE_LENGTH: usize = 2048;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct RowTableLayout {
    lanes: Vec<LaneLayout>,
    /// The start of each word's array, which has whole pages.
    word_offsets: Vec<usize>,
}
