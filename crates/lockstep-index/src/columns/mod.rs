//! Columns: the per-field structures behind filters, facets, sorting and distinct.
//!
//! A column gives each distinct value of one field a *code* in sort order, and maps documents to
//! codes (the forward array) and codes to documents (the postings). Every operation chooses the
//! cheaper direction. A [`ColumnOverlay`] holds partial updates as small columns of the same
//! format, and a [`FieldView`] reads a field through it.
//!
//! Codes are local to one column. Whatever leaves a segment is expressed in [`ColumnValue`]s, so
//! answers do not depend on the segment layout (I14).

mod anchor;
mod builder;
mod code_set;
mod column;
mod count;
mod encode;
mod field;
mod forward;
mod number_spelling;
mod overlay;
mod rank_directory;
mod select;
mod sort;
mod string_table;
mod top;
mod value;

pub(crate) use lockstep_codec::packed;

pub use anchor::{AnchorDocuments, AnchorKey, CountAnchor, LiveTerm};
pub use builder::ColumnsBuilder;
pub(crate) use code_set::CodeSet;
pub use column::Columns;
pub(crate) use column::{Column, EMPTY_CODE, NULL_CODE, OTHER_CODE};
pub use count::{ColumnCounts, ValueCount, count_values};
pub use field::{FieldView, list_column_paths};
pub use number_spelling::{DecimalMark, NumberSpelling, parse_number_spelling};
pub(crate) use overlay::CompactedLayers;
pub use overlay::{ColumnOverlay, OverlayPatch};
pub(crate) use rank_directory::RankDirectory;
pub(crate) use select::{BATCH_SIZE, compact_ordinals, filter_bitmap};
pub use sort::{SortBound, SortDirection, SortKey, TopSelection};
pub use top::select_top_documents;
pub(crate) use value::is_quantity;
pub use value::{ColumnValue, Number, ValueKey, normalize_facet_text};
