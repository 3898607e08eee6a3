//! Keeps every document of a price index a valid row.

use lockstep_types::{ApiError, DocumentFormat};

use super::scan::{list_live, map_chunks};
use crate::migration::TaskRules;
use crate::segment::prices::{PriceRow, PriceRule, create_row_error};
use crate::task_error::{FailureStep, TaskError};
use crate::versioning::{Decision, WriteResult};
use crate::{IndexView, PriceListFormat, extract_document_id, find_nested_value};

/// Checks the document that `decision` leaves. `row_document` is that of the write, if it has one.
#[inline]
pub(super) fn check_written_row(
    index: &IndexView,
    id: &str,
    decision: Decision,
    (row_document, result): (&str, &WriteResult),
) -> Result<Decision, ApiError> {
    if let Some(format) = &index.settings().price_list_format
        && matches!(decision, Decision::Patch | Decision::Rewrite)
    {
        let json = if result.is_verbatim { row_document } else { &result.document };
        PriceRow::validate(id, json, format)?;
    }
    Ok(decision)
}

/// Checks the stored row `json` of `index` against the new `format`.
fn check_stored_row(
    (index, rules): (&IndexView, TaskRules),
    json: &str,
    format: &PriceListFormat,
) -> Result<(), ApiError> {
    let id = extract_document_id(json, index.primary_key().unwrap_or_default()).unwrap_or_default();
    let row = PriceRow::parse(json, format).map_err(|cause| create_row_error(id, &cause))?;
    if !rules.checks_price_cells() || matches!(row.rule, PriceRule::Net { .. }) {
        return Ok(());
    }
    let mut old_paths =
        index.settings().price_list_format.iter().flat_map(|it| &it.group_attributes);
    let is_dropped = |path: &&String| {
        !format.group_attributes.contains(path)
            && find_nested_value(json, path).is_some_and(|value| value != "null")
    };
    if let Some(path) = old_paths.find(is_dropped) {
        let cause = format!(
            "without `{path}` in `groupAttributes`, its `factor` would apply to other parts too \
             (delete or change the row first)"
        );
        return Err(create_row_error(id, &cause));
    }
    format.check_cells(id, json, DocumentFormat::Json)
}

/// Fails with the error of the invalid document that was inserted first.
pub(super) fn check_stored_rows(
    index: &IndexView,
    format: &PriceListFormat,
    rules: TaskRules,
) -> Result<(), TaskError> {
    let find_error = |segment_index: usize, ordinals: &[u32]| {
        let (segment, json) = (&index.segments[segment_index], &mut String::new());
        Ok(ordinals.iter().find_map(|&ordinal| {
            segment.load_document(ordinal, json);
            let error = check_stored_row((index, rules), json, format).err()?;
            Some((segment.get_sequence(ordinal), error))
        }))
    };
    let errors = map_chunks(&list_live(index), find_error)?;
    match errors.into_iter().flatten().min_by_key(|(sequence, _)| *sequence) {
        Some((sequence, error)) => Err(FailureStep::Document(sequence).reject(error).into()),
        None => Ok(()),
    }
}
