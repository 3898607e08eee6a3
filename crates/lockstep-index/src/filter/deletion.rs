//! The filter of a deletion. It is stricter than a search's, because a mistake cannot be undone.

use croaring::Bitmap;
use lockstep_types::{ApiError, ErrorCode, WorkContext};
use serde_json::Value;

use super::condition::Condition;
use super::{Expression, Filter, WorkScale};
use crate::IndexView;
use crate::columns::FieldView;

const ERROR_CODE: ErrorCode = ErrorCode::InvalidDocumentFilter;

/// Parses the filter of a deletion. No part of it may be empty: a group that was built from an
/// empty list of ids would otherwise drop out, and the rest would delete far more.
pub fn parse_deletion_filter(json: &Value) -> Result<Filter, ApiError> {
    let filter = Filter::from_json(json, ERROR_CODE)?
        .ok_or_else(|| ApiError::new(ERROR_CODE, "Sending an empty filter is forbidden."))?;
    if Filter::has_empty_part(json) {
        let message = "The filter of a deletion must not contain an empty string or an empty list.";
        return Err(ApiError::new(ERROR_CODE, message));
    }
    Ok(filter)
}

/// Makes every check of a deletion by `json` in `index`, without evaluating the filter.
pub fn check_deletion_filter(index: &IndexView, json: &Value) -> Result<Filter, ApiError> {
    let filter = parse_deletion_filter(json)?;
    filter.validate(index.settings(), ERROR_CODE)?;
    (WorkContext::default().charge_units(WorkScale::new(index).get_filter_units(&filter)))
        .map_err(|error| ApiError::new(ERROR_CODE, ApiError::from(error).message))?;
    if index.document_count() > 0 {
        check_negations(index, &filter.0, false)?;
    }
    Ok(filter)
}

/// Returns the documents of each segment that a deletion by `json` removes.
pub fn evaluate_deletion_filter(index: &IndexView, json: &Value) -> Result<Vec<Bitmap>, ApiError> {
    Ok(check_deletion_filter(index, json)?.evaluate(index))
}

impl Filter {
    /// Refuses a deletion with `NOT IN []`, which spares no document. It is checked before a task
    /// is registered, so logged tasks keep their outcome.
    pub fn check_negated_lists(&self) -> Result<(), ApiError> {
        let mut pending = vec![(&*self.0, false)];
        while let Some((expression, is_negated)) = pending.pop() {
            match expression {
                Expression::Condition { path, condition: Condition::In(list) }
                    if is_negated && list.is_empty() =>
                {
                    let message = format!(
                        "The filter of a deletion must not negate an empty list: `{path} NOT IN []` \
                         matches every document. Omit the condition if that is intended."
                    );
                    return Err(ApiError::new(ERROR_CODE, message));
                }
                Expression::Condition { .. } => {}
                Expression::Not(inner) => pending.push((inner, !is_negated)),
                Expression::Elements { inner, .. } => pending.push((inner, is_negated)),
                Expression::And(operands) | Expression::Or(operands) => {
                    pending.extend(operands.iter().map(|operand| (&**operand, is_negated)))
                }
            }
        }
        Ok(())
    }
}

/// A negated condition on an attribute that no document has matches every document, and is most
/// likely a misspelling.
fn check_negations(
    index: &IndexView,
    expression: &Expression,
    is_negated: bool,
) -> Result<(), ApiError> {
    match expression {
        Expression::Condition { path, .. } => {
            let mut segments = index.segments().iter();
            if !is_negated || segments.any(|it| FieldView::new(it, path).exists_in(it.live())) {
                return Ok(());
            }
            let message = format!(
                "No document has the attribute `{path}`, so its negated condition would match every \
                 document. Check the attribute's name, or delete all documents explicitly."
            );
            Err(ApiError::new(ERROR_CODE, message))
        }
        Expression::Elements { inner, .. } => check_negations(index, inner, is_negated),
        Expression::Not(operand) => check_negations(index, operand, !is_negated),
        Expression::And(operands) | Expression::Or(operands) => {
            operands.iter().try_for_each(|operand| check_negations(index, operand, is_negated))
        }
    }
}
