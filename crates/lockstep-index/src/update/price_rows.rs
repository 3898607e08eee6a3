//! Keeps every document of a price index a valid row.

use lockstep_types::ApiError;

use super::scan::{list_live, map_chunks};
use crate::segment::prices::PriceRow;
use crate::task_error::{FailureStep, TaskError};
use crate::versioning::{Decision, WriteResult};
use crate::{IndexView, PriceListFormat, extract_document_id};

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

/// Fails with the error of the invalid document that was inserted first.
pub(super) fn check_stored_rows(
    index: &IndexView,
    format: &PriceListFormat,
) -> Result<(), TaskError> {
    let find_error = |segment_index: usize, ordinals: &[u32]| {
        let (segment, json) = (&index.segments[segment_index], &mut String::new());
        Ok(ordinals.iter().find_map(|&ordinal| {
            segment.load_document(ordinal, json);
            let id = extract_document_id(json, index.primary_key().unwrap_or_default());
            let error = PriceRow::validate(id.unwrap_or_default(), json, format).err()?;
            Some((segment.get_sequence(ordinal), error))
        }))
    };
    let errors = map_chunks(&list_live(index), find_error)?;
    match errors.into_iter().flatten().min_by_key(|(sequence, _)| *sequence) {
        Some((sequence, error)) => Err(FailureStep::Document(sequence).reject(error).into()),
        None => Ok(()),
    }
}
