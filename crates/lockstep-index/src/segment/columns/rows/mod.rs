//! The row table: the codes of a segment's most useful fields, side by side in a few words for each
//! document.
//!
//! A page of a catalog tests, counts and sorts by five or six fields. Their forward arrays cost one
//! cache miss each for every candidate, and more through an overlay. A row costs one, and is always
//! current: an update replaces it in a copy-on-write page of changed rows. A field's bits are its [`Lane`].
//!
//! The rows of a candidate set are gathered into a [`RowSet`], which has a column for each lane. A
//! facet's counts by lane code are a [`Histogram`]. Both are cached for the sets that searches
//! repeat, and follow updates through the log of each lane's changes.

mod builder;
mod cache;
mod change_log;
mod changed_rows;
mod first_rows;
mod histogram;
mod lane;
mod lane_column;
mod lane_test;
mod matches;
mod price_lanes;
mod range_cuts;
mod range_table;
mod row_set;
mod summary;
mod updates;

use serde::{Deserialize, Serialize};

pub(super) use self::builder::{LaneSource, RowTableBuilder};
pub use self::cache::RequestRows;
pub(crate) use self::cache::{CachedRows, RowSetCache};
pub(super) use self::change_log::UpdateStamp;
pub(super) use self::histogram::Histogram;
pub(super) use self::lane::Lane;
use self::lane::LaneLayout;
pub(crate) use self::lane::LaneSet;
use self::lane_column::LaneColumn;
pub(crate) use self::lane_test::LaneTest;
pub(crate) use self::matches::RowMatches;
pub(super) use self::price_lanes::{LaneFactors, LaneNumbers, ProductTest, iterate_group_paths};
pub(super) use self::range_table::{RangeTableCache, count_interval};
pub(super) use self::row_set::create_mask;
pub(crate) use self::row_set::{RowBlock, RowSet};
pub(super) use self::summary::{
    LaneFacet, SummaryCache, SummarySource, add_documents, find_summary, subtract_documents,
};
pub(super) use self::updates::RowChanges;

/// The words of a row are stored apart, so that a search reads only those that it needs.
const MAX_WORD_COUNT: usize = 4;
const MAX_LANE_COUNT: usize = 24;
/// An update copies the changed rows of each page that it touches.
const PAGE_LENGTH: usize = 2048;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct RowTableLayout {
    lanes: Vec<LaneLayout>,
    /// The start of each word's array, which has whole pages.
    word_offsets: Vec<usize>,
}

impl RowTableLayout {
    pub fn has_lane(&self, path: &str) -> bool {
        self.lanes.iter().any(|lane| lane.path == path)
    }
}
