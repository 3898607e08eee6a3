//! The words of short numbers and booleans at the top level of a document, or nested in its prices or stock, under
//! `searchableAttributes: ["*"]`.
//!
//! Prices and stock levels are searchable by default and change often. They are never in the text
//! section. Their own section has an overlay, so that changing one tokenizes nothing
//! (journal/changed-fields.md).

mod matches;
mod overlay;
mod table;
mod term;

pub use matches::ScalarMatch;
pub(crate) use matches::find_matches;
pub(crate) use overlay::ScalarOverlay;
pub(crate) use table::{FieldEntries, ScalarTable, TermCollector};
pub use term::{ScalarRules, matches_scalar_word};
