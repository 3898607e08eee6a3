//! Conditions on the attribute `list` of a price index, whose ids compare exactly.

use std::borrow::Cow;

use super::{Condition, Expression, Filter};
use crate::Settings;

/// Returns the written literals of an equality or an `IN` list on `list`.
fn list_written_ids(condition: &Condition) -> Option<Vec<String>> {
    let Condition::In(literals) = condition else { return None };
    let ids = literals.iter().map(|literal| literal.written_list_id.as_deref().map(str::to_owned));
    ids.collect::<Option<Vec<_>>>().filter(|ids| !ids.is_empty())
}

impl Filter {
    /// Returns the filter to evaluate in an index with `settings`. Call it on the node that has parsed
    /// the filter.
    pub fn resolve_list_ids(&self, settings: &Settings) -> Cow<'_, Self> {
        if settings.price_list_format.is_none() {
            return Cow::Borrowed(self);
        }
        Cow::Owned(self.map_conditions(&|condition| {
            list_written_ids(condition).map_or_else(|| condition.clone(), Condition::Spellings)
        }))
    }

    /// Returns the ids to which the filter confines `list`, if an equality or an `IN` list does.
    pub(crate) fn find_required_list_ids(&self) -> Option<Vec<String>> {
        find_required_ids(&self.0)
    }
}

fn find_required_ids(expression: &Expression) -> Option<Vec<String>> {
    match expression {
        Expression::Condition { condition, .. } => list_written_ids(condition),
        Expression::And(operands) => operands.iter().find_map(|it| find_required_ids(it)),
        Expression::Or(operands) => {
            let ids: Option<Vec<_>> = operands.iter().map(|it| find_required_ids(it)).collect();
            Some(ids?.concat())
        }
        _ => None,
    }
}
