//! Resolves the filter of a search rule's action, which was written without knowing the index's
//! current settings or the search's tenant.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_types::ApiError;

use super::conjunctions::{Conjunct, Resolver};
use super::{ElementRules, Expression, Filter, negate_twice, require_element};
use crate::Settings;
use crate::filter::Condition;

/// Whether `settings` allow `condition` on `path`, which may be a range, and must be one if `ranges` has it.
fn is_filterable(
    settings: &Settings,
    (path, condition): (&str, &Condition),
    ranges: &[String],
) -> bool {
    let is_allowed = |path: &str| {
        settings.get_filterable_features(path).is_some_and(|features| {
            features.is_filterable() && condition.find_missing_feature(features.filter).is_none()
        })
    };
    match settings.find_range_bounds(path) {
        Some(bounds) => bounds.iter().all(|bound| is_allowed(bound)),
        None => is_allowed(path) && ranges.iter().all(|range| range != path),
    }
}

/// Returns `expression` without the conditions for which `replace` returns `None`. These count as
/// false, or as true if `is_negated`, and the result is `None` if that decides the expression.
fn replace_conditions(
    expression: &Arc<Expression>,
    is_negated: bool,
    replace: &impl Fn(&Arc<Expression>) -> Option<Arc<Expression>>,
) -> Option<Arc<Expression>> {
    let replace_operand = |operand| replace_conditions(operand, is_negated, replace);
    let replaced = match &**expression {
        Expression::Not(operand) => {
            Expression::Not(replace_conditions(operand, !is_negated, replace)?)
        }
        Expression::Elements { path, inner } => {
            Expression::Elements { path: path.clone(), inner: replace_operand(inner)? }
        }
        it @ (Expression::And(operands) | Expression::Or(operands)) => {
            let kept = Vec::from_iter(operands.iter().filter_map(replace_operand));
            let is_conjunction = matches!(it, Expression::And(_));
            if kept.is_empty() || is_conjunction != is_negated && kept.len() < operands.len() {
                return None;
            }
            if is_conjunction { Expression::And(kept) } else { Expression::Or(kept) }
        }
        _ => return replace(expression),
    };
    Some(replaced.into())
}

/// Makes the conditions on a hidden array itself read its `visible` elements, which are objects.
fn replace_array_conditions(
    expression: &Arc<Expression>,
    visible: &BTreeMap<&str, Arc<Expression>>,
) -> Arc<Expression> {
    let Expression::Condition { path, condition } = &**expression else {
        return expression.map_operands(|it| replace_array_conditions(it, visible)).into();
    };
    let Some(inner) = visible.get(&**path) else { return expression.clone() };
    let has_element = require_element(path, inner.clone());
    let is_empty = Arc::new(Expression::Not(has_element.clone()));
    match condition {
        Condition::Exists => negate_twice(has_element),
        Condition::IsEmpty => is_empty,
        // No object equals a value.
        _ => negate_twice(Expression::And(vec![has_element, is_empty]).into()),
    }
}

impl ElementRules<'_> {
    /// Returns the path of a condition of `filter` that the settings cannot evaluate. With `old`
    /// settings, it is one that those could. The paths in `ranges` must be ranges.
    pub fn find_unfilterable_path(
        self,
        (filter, ranges): (&Filter, &[String]),
        old: Option<&Settings>,
    ) -> Option<String> {
        let mut found = None;
        let _ = filter.0.visit_conditions(&mut |path, condition| {
            let is_range = |settings: &Settings| settings.find_range_bounds(path).is_some();
            let is_lost = !is_filterable(self.settings, (path, condition), ranges)
                || old.is_some_and(is_range) && !is_range(self.settings);
            if is_lost && old.is_none_or(|old| is_filterable(old, (path, condition), ranges)) {
                found.get_or_insert_with(|| path.to_owned());
            }
            Ok(())
        });
        found
    }

    /// Returns the filter of the documents that `filter` matches whatever its conditions on attributes
    /// that are not filterable give, or `None` if there can be no such document.
    pub fn remove_unfilterable(self, filter: &Filter) -> Option<Filter> {
        self.replace_unfilterable((filter, &[]), false)
    }

    /// Returns the filter of the documents that `filter` can match, depending on its conditions on
    /// attributes that are not filterable, or `None` if that can be any document.
    pub fn widen_unfilterable(self, filter: &Filter, ranges: &[String]) -> Option<Filter> {
        self.replace_unfilterable((filter, ranges), true)
    }

    fn replace_unfilterable(
        self,
        (filter, ranges): (&Filter, &[String]),
        is_widened: bool,
    ) -> Option<Filter> {
        let keep_filterable = |expression: &Arc<Expression>| match &**expression {
            Expression::Condition { path, condition } => {
                is_filterable(self.settings, (path, condition), ranges).then(|| expression.clone())
            }
            _ => Some(expression.clone()),
        };
        replace_conditions(&filter.0, is_widened, &keep_filterable).map(Filter)
    }

    /// Like [`Self::resolve_action`], but different elements may satisfy the operands of each `AND`
    /// outside a negation. The result can match more documents, and does not grow by distribution.
    pub fn resolve_widened_action(
        self,
        tenant: Option<&Filter>,
        filter: &Filter,
    ) -> Result<Filter, ApiError> {
        let (operands, join): (_, fn(_) -> Expression) = match &*filter.0 {
            Expression::And(operands) => (operands, Expression::And),
            Expression::Or(operands) => (operands, Expression::Or),
            _ => return self.resolve_action(tenant, filter),
        };
        let resolve_operand =
            |it: &Arc<Expression>| Ok(self.resolve_widened_action(tenant, &Filter(it.clone()))?.0);
        let operands = operands.iter().map(resolve_operand).collect::<Result<_, ApiError>>()?;
        Ok(Filter(join(operands).into()))
    }

    /// Resolves the filter of an action for a search with the `tenant`'s filter. The result reads no
    /// hidden element, selects no elements, and joins no condition of the search.
    pub fn resolve_action(
        self,
        tenant: Option<&Filter>,
        filter: &Filter,
    ) -> Result<Filter, ApiError> {
        let mut expression = filter.0.clone();
        if self.affects_expression(&expression) {
            let visible = self.find_visible_elements(tenant)?;
            let conjunct = Conjunct::new(
                replace_array_conditions(&self.replace_ranges(&expression), &visible),
                1,
            );
            let conjuncts = self.list_conjuncts(conjunct);
            let resolver = Resolver::new(self, visible, &conjuncts);
            expression = resolver.resolve_top_level(&conjuncts)?;
        }
        Ok(Filter(if expression.has_element_condition() {
            negate_twice(expression)
        } else {
            expression
        }))
    }
}
