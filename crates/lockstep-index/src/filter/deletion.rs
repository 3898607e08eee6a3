//! The filter of a deletion. It is stricter than a search's, because a mistake cannot be undone.

use std::collections::BTreeSet;

use croaring::Bitmap;
use lockstep_types::{ApiError, ENGINE_VERSION, ErrorCode};
use serde_json::Value;

use super::condition::Condition;
use super::{ElementRules, Expression, Filter, WorkScale};
use crate::columns::FieldView;
use crate::migration::TaskRules;
use crate::{IndexView, Settings};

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
    Filter::parse_for_task(index, json, TaskRules { engine_version: ENGINE_VERSION })
}

/// Returns the documents of each segment that a deletion by `json` removes.
pub fn evaluate_deletion_filter(index: &IndexView, json: &Value) -> Result<Vec<Bitmap>, ApiError> {
    Ok(check_deletion_filter(index, json)?.evaluate(index))
}

impl Filter {
    /// From this cluster version on, tasks compare list ids exactly and check nested conjunctions.
    pub const EXACT_TASK_VERSION: u32 = 5;

    /// Like [`check_deletion_filter`], for a task with `rules`.
    pub(crate) fn parse_for_task(
        index: &IndexView,
        json: &Value,
        rules: TaskRules,
    ) -> Result<Self, ApiError> {
        let filter = parse_deletion_filter(json)?;
        ElementRules::new(index.settings(), ERROR_CODE).check_deletion_filter(&filter, rules)?;
        filter.validate(index.settings(), ERROR_CODE)?;
        WorkScale::new(index).check_deletion_work(&filter)?;
        check_negations(index, &filter)?;
        Ok(filter)
    }

    /// Refuses a deletion whose matches the `elementAttributes` of `settings` change in a read. Tasks
    /// check all of that only from cluster version 5 on.
    pub fn check_element_conditions(&self, settings: &Settings) -> Result<(), ApiError> {
        let rules = TaskRules { engine_version: ENGINE_VERSION };
        ElementRules::new(settings, ERROR_CODE).check_deletion_filter(self, rules)
    }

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
                Expression::Condition { .. }
                | Expression::Range { .. }
                | Expression::Documents(_) => {}
                Expression::Not(inner) => pending.push((inner, !is_negated)),
                Expression::Elements { inner, .. } => pending.push((inner, is_negated)),
                Expression::And(operands)
                | Expression::Or(operands)
                | Expression::Stored(operands) => {
                    pending.extend(operands.iter().map(|operand| (&**operand, is_negated)))
                }
            }
        }
        Ok(())
    }
}

/// A negated condition on an attribute that no document has matches every document, and is most
/// likely a misspelling.
fn check_negations(index: &IndexView, filter: &Filter) -> Result<(), ApiError> {
    let is_missing = |path: &&str| match index.get_global_facts() {
        Some(facts) => facts.missing_paths.contains(*path),
        None => index.document_count() > 0 && !has_path(index, path),
    };
    let Some(path) = list_negated_paths(filter).into_iter().find(is_missing) else { return Ok(()) };
    let message = format!(
        "No document has the attribute `{path}`, so its negated condition would match every \
         document. Check the attribute's name, or delete all documents explicitly."
    );
    Err(ApiError::new(ERROR_CODE, message))
}

/// Lists the negated paths of a deletion's `filter` that no local document of `index` has.
pub(crate) fn list_missing_paths(index: &IndexView, filter: &Filter) -> BTreeSet<String> {
    if filter.validate(index.settings(), ERROR_CODE).is_err() {
        return BTreeSet::new();
    }
    let paths = BTreeSet::from_iter(list_negated_paths(filter));
    paths.into_iter().filter(|path| !has_path(index, path)).map(str::to_owned).collect()
}

fn has_path(index: &IndexView, path: &str) -> bool {
    index.segments().iter().any(|segment| FieldView::new(segment, path).exists_in(segment.live()))
}

/// Returns the paths of the negated conditions, in the order of the text.
fn list_negated_paths(filter: &Filter) -> Vec<&str> {
    let (mut paths, mut pending) = (Vec::new(), vec![(&*filter.0, false)]);
    while let Some((expression, is_negated)) = pending.pop() {
        match expression {
            Expression::Condition { path, .. } => paths.extend(is_negated.then_some(&**path)),
            Expression::Range { .. } | Expression::Documents(_) => {}
            Expression::Elements { inner, .. } => pending.push((inner, is_negated)),
            Expression::Not(operand) => pending.push((operand, !is_negated)),
            Expression::And(operands) | Expression::Or(operands) | Expression::Stored(operands) => {
                pending.extend(operands.iter().rev().map(|operand| (&**operand, is_negated)))
            }
        }
    }
    paths
}
