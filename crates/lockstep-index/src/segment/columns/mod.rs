//! Columns: the per-field structures behind filters, facets, sorting and distinct.
//!
//! A column gives each distinct value of one field a *code* in sort order, and maps documents to
//! codes (the forward array) and codes to documents (the postings). Every operation chooses the
//! cheaper direction. The objects in an array are the values of a second column, and the rows of a
//! nested table with columns of its own. A [`ColumnOverlay`] holds partial updates as small columns
//! of the same format, and a [`FieldView`] reads a field through it. The row table repeats the most
//! useful codes in a form that is faster to scan. A [`MatchSet`] counts and sorts the matches of a
//! search with whichever of these is cheapest.
//!
//! Codes are local to one column. Whatever leaves a segment is expressed in [`ColumnValue`]s, so
//! answers do not depend on the segment layout.

mod anchor;
mod batches;
mod cache_key;
mod code_ranges;
mod code_set;
mod column;
mod column_cache;
mod count;
mod coverage;
mod document_counts;
mod element_tests;
mod element_writer;
mod elements;
mod facet_counts;
mod field;
mod forward;
mod interner;
mod layer;
pub(crate) mod layout;
mod match_set;
mod overlay;
mod prices;
mod range_counts;
mod ranges;
mod repeats;
pub(crate) mod rows;
mod select;
mod selections;
mod sort;
mod sort_key;
mod string_lookup;
mod string_table;
mod table;
mod text_matches;
mod top;
mod value;
mod vocabulary;
mod write;

pub(crate) use anchor::Anchor;
pub use batches::visit_windows;
pub(crate) use batches::{compact_ordinals, filter_bitmap, visit_batches};
pub use cache_key::CacheKey;
pub(crate) use code_set::CodeSet;
pub(crate) use column::Column;
pub use document_counts::CountCache;
pub use element_writer::ElementWriter;
pub use elements::ElementSelection;
pub(crate) use elements::{ElementRestriction, SelectedArray};
use facet_counts::ColumnCounts;
pub use facet_counts::{FacetCounts, ValueCount};
pub use field::{FieldView, list_column_paths};
pub(crate) use field::{RunCodes, Scope};
pub(crate) use forward::BATCH_SIZE;
pub use interner::ValueInterner;
pub(crate) use layout::ColumnKind;
pub use match_set::{MatchOutputs, MatchSet};
pub use overlay::ColumnOverlay;
pub(crate) use overlay::{CompactedLayers, merge_columns};
pub(crate) use prices::{NumberTest, PriceCondition, PricedField, SegmentPrices};
pub use range_counts::find_range;
pub(crate) use ranges::RangeBounds;
pub use ranges::{RangeCounts, RangeField, Span};
pub use rows::RequestRows;
pub(crate) use selections::CachedSelection;
pub use sort::{SortBound, TopSelection};
pub use sort_key::{SortDirection, SortKey};
pub(crate) use string_lookup::find_equal_strings;
pub use table::Columns;
pub(crate) use table::Table;
pub use text_matches::{BatchVisitor, TextBase, TextMatches};
pub use top::select_top_documents;
pub use value::{ColumnValue, Number, ValueKey, normalize_facet_text};
pub(crate) use value::{
    DATE_TIME_LENGTH, LAST_MONTH_PREFIX, has_only_digit_groups, is_last_day_timestamp, is_quantity,
    normalize_timestamp,
};
pub use vocabulary::{Vocabulary, push_value_key};
pub(crate) use write::{ChunkWriter, ColumnsBuilder, KeyedTables, MAX_BUILDER_BYTES, MappedTable};
