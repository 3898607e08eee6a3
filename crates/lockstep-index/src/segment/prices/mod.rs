//! The price section, which only the segments of a price index or of its catalog have.
//!
//! For a price index it has the rows of each list: net rows in a hash table by the key of their
//! `documentId`, and the ordinals of factor rows. For a catalog it has the key of each document's id.
//! A price is therefore found in place, without a join that either index would have to maintain.
//!
//! A change to a row is a rewrite and never a patch, so only the live set qualifies the section.

mod id_key;
mod list_rows;
mod row;
mod section;

pub(crate) use id_key::IdKey;
pub(crate) use list_rows::{FactorEntry, ListEntries, ListRows, NetEntry};
pub use row::parse_list_id;
pub(crate) use row::{
    PriceRow, PriceRule, create_row_error, has_other_spelling, parse_number, read_scalar_text,
};
pub(crate) use section::{ListKey, PriceSection, PriceSectionWriter};
