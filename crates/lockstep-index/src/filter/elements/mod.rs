//! Rewrites the filters of a read for the arrays of `elementAttributes`. docs/vehicles.md has the rules.
//!
//! - The positive conditions on an array that `AND` joins hold for one element, at any depth, in the
//!   filters of the tenant, the request and the query together. Each `array.{...}` of one filter
//!   remains an element of its own, which must satisfy the others' conditions too. The operand of a
//!   `NOT` joins no condition outside it.
//! - If the top-level `AND` has a condition on an array, it alone selects the elements that facets,
//!   sorting and hits use. Otherwise the braces do.
//! - A condition on a range reads its bounds in one element.
//! - In a hidden array, the request's conditions read only the elements that the tenant's filter selects.

mod actions;
mod conjunctions;

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use lockstep_types::{ApiError, ErrorCode};

use self::conjunctions::{Conjunct, Resolver};
use super::{Expression, Filter, MAX_CONDITION_COUNT};
use crate::migration::TaskRules;
use crate::{Settings, get_top_level_name};

/// The limit after shared conditions are repeated in each element condition.
const MAX_RESOLVED_CONDITION_COUNT: usize = 3 * MAX_CONDITION_COUNT;

type Operands = Vec<Arc<Expression>>;

/// The arrays that a read resolves.
#[derive(Clone, Copy)]
pub struct ElementRules<'a> {
    pub settings: &'a Settings,
    /// Arrays that count as declared.
    pub other_arrays: &'a [String],
    /// The `matchedElements` of a tenant token. They count as declared too.
    pub hidden_arrays: &'a [String],
    pub error_code: ErrorCode,
}

impl<'a> ElementRules<'a> {
    pub fn new(settings: &'a Settings, error_code: ErrorCode) -> Self {
        Self { settings, other_arrays: &[], hidden_arrays: &[], error_code }
    }

    /// Returns the array that `path` is, or is nested in.
    fn find_array(self, path: &str) -> Option<&'a str> {
        let declared = self.settings.element_attributes.keys();
        let mut arrays = declared.chain(self.other_arrays).chain(self.hidden_arrays);
        arrays.find(|array| *array == get_top_level_name(path)).map(String::as_str)
    }

    /// Whether `filter` has a condition on one of the arrays.
    pub fn affects_filter(self, filter: &Filter) -> bool {
        self.affects_expression(&filter.0)
    }

    fn affects_expression(self, expression: &Expression) -> bool {
        let mut is_affected = false;
        expression.visit_paths(&mut |path| is_affected |= self.find_array(path).is_some());
        is_affected
    }

    /// Returns the intersection of the tenant's filter and of the `requested` ones.
    pub fn resolve_filters(
        self,
        tenant: Option<&Filter>,
        requested: &[Option<&Filter>],
    ) -> Result<Option<Filter>, ApiError> {
        let mut conjuncts = Vec::new();
        for (source, filter) in [tenant].iter().chain(requested).enumerate() {
            if let Some(filter) = filter {
                self.add_conjuncts(
                    Conjunct::new(self.replace_ranges(&filter.0), source),
                    &mut conjuncts,
                );
            }
        }
        let resolver = Resolver::new(self, self.find_visible_elements(tenant)?, &conjuncts);
        if conjuncts.is_empty() {
            return Ok(None);
        }
        let expression = resolver.resolve_top_level(&conjuncts)?;
        let mut condition_count = 0;
        expression.visit_conditions(&mut |_, _| {
            condition_count += 1;
            self.check_condition_count(condition_count)
        })?;
        Ok(Some(Filter(expression)))
    }

    /// Like [`Self::resolve_filters`], but `condition` may hold for any element that the tenant sees.
    pub fn resolve_separately(
        self,
        tenant: Option<&Filter>,
        condition: Option<Filter>,
    ) -> Result<Option<Filter>, ApiError> {
        self.resolve_filters(tenant, &[condition.map(|it| Filter(negate_twice(it.0))).as_ref()])
    }

    /// Refuses the filter of a deletion if the declared arrays change its matches. A deletion's filter
    /// also applies to later writes, so its meaning must not depend on a setting.
    pub(super) fn check_deletion_filter(
        self,
        filter: &Filter,
        rules: TaskRules,
    ) -> Result<(), ApiError> {
        filter.visit_paths(|path, _| {
            let Some([lower, upper]) = self.settings.find_range_bounds(path) else { return Ok(()) };
            Err(self.create_error(format!(
                "The filter of a deletion cannot name the range `{path}`. Compare `{lower}` and \
                 `{upper}` in an element condition."
            )))
        })?;
        let array = match rules.checks_nested_conjunctions() {
            true => self.find_joined_array(&filter.0),
            false => self.find_top_level_joined_array(&filter.0),
        };
        let Some(array) = array else { return Ok(()) };
        Err(self.create_error(format!(
            "The filter of a deletion joins several conditions on `{array}`, which is in \
             `elementAttributes`. Write `{array}.{{a AND b}}` if one element must satisfy them, or \
             `{array}.{{a}} AND {array}.{{b}}` if different elements may."
        )))
    }

    fn create_error(self, message: String) -> ApiError {
        ApiError::new(self.error_code, message)
    }

    fn check_condition_count(self, condition_count: usize) -> Result<(), ApiError> {
        if condition_count <= MAX_RESOLVED_CONDITION_COUNT {
            return Ok(());
        }
        Err(self.create_error(format!(
            "The filter has more than {MAX_RESOLVED_CONDITION_COUNT} conditions once each element \
             condition repeats those that hold for the same element."
        )))
    }

    /// Returns the condition on the visible elements of each hidden array.
    fn find_visible_elements(
        self,
        tenant: Option<&Filter>,
    ) -> Result<BTreeMap<&'a str, Arc<Expression>>, ApiError> {
        if self.hidden_arrays.is_empty() {
            return Ok(BTreeMap::new());
        }
        let rules = Self { other_arrays: self.hidden_arrays, hidden_arrays: &[], ..self };
        let tenant = rules.resolve_filters(tenant, &[])?;
        let find_condition = |array: &'a String| {
            let conditions = tenant.iter().flat_map(|it| it.0.list_selecting_conditions());
            let conditions = conditions.filter(|(_, path, _)| path == array);
            let conditions = Vec::from_iter(conditions.map(|(.., inner)| inner.clone()));
            if conditions.is_empty() {
                return Err(self.create_error(format!(
                    "The tenant token has `{array}` in `matchedElements`, but its filter has no \
                     element condition such as `{array}.{{shop = 1}}` that selects the visible elements."
                )));
            }
            Ok((array.as_str(), Expression::Or(conditions).into()))
        };
        self.hidden_arrays.iter().map(find_condition).collect()
    }

    fn replace_ranges(self, expression: &Arc<Expression>) -> Arc<Expression> {
        match &**expression {
            Expression::Condition { path, condition } => {
                let Some(bounds) = self.settings.find_range_bounds(path) else {
                    return expression.clone();
                };
                Expression::Range { bounds: bounds.into(), condition: condition.clone() }.into()
            }
            _ => expression.map_operands(|operand| self.replace_ranges(operand)).into(),
        }
    }

    /// If `expression` is a positive condition on one array, returns that array, the condition on its
    /// element, and whether it was written with braces.
    fn convert_to_element(
        self,
        expression: &Arc<Expression>,
    ) -> Option<(&'a str, Arc<Expression>, bool)> {
        let (operands, join): (_, fn(Operands) -> Expression) = match &**expression {
            Expression::Elements { path, inner } if !path.contains('.') => {
                return Some((self.find_array(path)?, inner.clone(), true));
            }
            Expression::And(operands) => (operands, Expression::And),
            Expression::Or(operands) => (operands, Expression::Or),
            _ => {
                let path = expression.get_path().filter(|path| path.contains('.'))?;
                return Some((self.find_array(path)?, expression.clone(), false));
            }
        };
        let operands: Vec<_> =
            operands.iter().map(|it| self.convert_to_element(it)).collect::<Option<_>>()?;
        let array = operands.iter().map(|it| it.0).all_equal_value().ok()?;
        let has_braces = operands.iter().any(|it| it.2);
        // Braces that `AND` joins may be different elements.
        let is_one_element = !has_braces || matches!(**expression, Expression::Or(_));
        let inner = join(operands.into_iter().map(|it| it.1).collect());
        is_one_element.then(|| (array, inner.into(), has_braces))
    }
}

/// `operands` are not empty.
fn join_all(operands: Operands) -> Arc<Expression> {
    match <[_; 1]>::try_from(operands) {
        Ok([operand]) => operand,
        Err(operands) => Expression::And(operands).into(),
    }
}

/// The result has the same matches, but selects no elements and joins no other condition.
fn negate_twice(expression: Arc<Expression>) -> Arc<Expression> {
    Expression::Not(Expression::Not(expression).into()).into()
}

fn require_element(array: &str, inner: Arc<Expression>) -> Arc<Expression> {
    Expression::Elements { path: array.to_owned(), inner }.into()
}
