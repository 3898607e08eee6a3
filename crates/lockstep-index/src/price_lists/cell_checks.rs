//! The checks that a price row gets when it is written. A stored row of an earlier release may fail
//! them, so reading one needs only [`PriceRow::parse`](crate::segment::prices::PriceRow::parse).

use lockstep_types::{ApiError, DocumentFormat};

use crate::payload::find_csv_id_problem;
use crate::segment::prices::{create_row_error, has_other_spelling, read_scalar_text};
use crate::{PriceListFormat, find_nested_value, iterate_fields, normalize_attribute_name};

impl PriceListFormat {
    /// Fails with `invalid_price_row` if a cell of the canonical document `json` would not apply as
    /// it is written. `json` may be a partial update, and `source` is the format of its payload.
    pub fn check_cells(
        &self,
        id: &str,
        json: &str,
        source: DocumentFormat,
    ) -> Result<(), ApiError> {
        self.find_cell_problem(json, matches!(source, DocumentFormat::Csv { .. }))
            .map_or(Ok(()), |cause| Err(create_row_error(id, &cause)))
    }

    fn find_cell_problem(&self, json: &str, is_spreadsheet: bool) -> Option<String> {
        let mut has_price = false;
        for field in iterate_fields(json).filter(|field| field.value != "null") {
            has_price |= field.key == "price";
            if is_spreadsheet
                && matches!(field.key, "list" | "documentId")
                && field.value.starts_with('"')
                && let Some(problem) = find_csv_id_problem(&read_scalar_text(field.value)?)
            {
                return Some(format!(
                    "its `{}` {:.100} {problem}, or upload the file as JSON if the id is right)",
                    field.key, field.value
                ));
            }
        }
        // A net row ignores the group attributes.
        if has_price {
            return None;
        }
        let has_twin = |name: &str| {
            let normalized = normalize_attribute_name(name);
            (self.iterate_row_attributes())
                .any(|other| other != name && normalize_attribute_name(other) == normalized)
        };
        self.iterate_row_attributes().find_map(|name| {
            let is_blank = |value| read_scalar_text(value).is_some_and(|it| it.trim().is_empty());
            if has_other_spelling(json, name, normalize_attribute_name) && !has_twin(name) {
                Some(format!(
                    "it has `{name}` in another spelling, which would be ignored (rename that \
                     attribute to `{name}`)"
                ))
            } else if is_spreadsheet && find_nested_value(json, name).is_some_and(is_blank) {
                Some(format!(
                    "its `{name}` has only spaces, which can mean every part or those with a blank \
                     `{name}` (empty the cell, or upload the file as JSON)"
                ))
            } else {
                None
            }
        })
    }
}
