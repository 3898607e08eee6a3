//! Documents as canonical JSON text.
//!
//! A canonical document is a JSON object without whitespace or duplicate keys, whose strings are
//! escaped as `serde_json` escapes them. Field order and the digits of numbers are those of the
//! input. `normalize` produces this form, and every other function here requires it.

mod fields;
mod flatten;
mod members;
mod normalize;
mod number_spelling;
mod path;
mod primary_key;

pub use fields::{RawField, iterate_fields, iterate_members, unescape_string};
pub use fields::{apply_patch, find_nested_value, push_field, visit_changed_fields};
pub use flatten::{FlatDocument, FlatElement, FlatField, FlatValue, Flattener};
pub(crate) use normalize::find_string_end;
pub use normalize::{Normalizer, SyntaxError, is_json_number};
pub use number_spelling::{DecimalMark, NumberSpelling, parse_number_spelling};
pub(crate) use number_spelling::{has_point_currency, parse_spelling_by_digits};
pub use path::*;
pub(crate) use primary_key::read_leading_id;
pub use primary_key::{escape_document_id, extract_document_id};
pub use primary_key::{
    infer_primary_key, is_valid_document_id, parse_document_id, requires_distinct_ids,
};
