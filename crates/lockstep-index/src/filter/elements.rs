//! Rewrites the filters of a read for the arrays of `elementAttributes`. docs/vehicles.md has the rules.
//!
//! - The positive conditions on an array that a top-level `AND` joins become one element condition,
//!   in the filters of the tenant, the request and the query together. Each `array.{...}` of one filter
//!   remains an element of its own, which must satisfy the others' conditions too.
//! - If there is such a condition, it alone selects the elements that facets, sorting and hits use.
//! - A condition on a range reads its bounds in one element.
//! - In a hidden array, the request's conditions read only the elements that the tenant's filter selects.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::{Itertools, iproduct};
use lockstep_types::{ApiError, ErrorCode};

use super::{Expression, Filter, MAX_CONDITION_COUNT};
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

/// The top-level conditions on one array.
#[derive(Default)]
struct ArrayConditions {
    dotted: Operands,
    /// By filter, the contents of its element conditions.
    braced: BTreeMap<usize, Operands>,
    /// Whether a filter other than the tenant's has one.
    is_requested: bool,
}

/// A top-level operand that is no condition on one array.
struct OtherConjunct {
    expression: Arc<Expression>,
    is_tenant: bool,
    reads_stored_prices: bool,
}

#[derive(Default)]
struct Conjuncts<'a> {
    arrays: BTreeMap<&'a str, ArrayConditions>,
    others: Vec<OtherConjunct>,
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
        let visible = self.find_visible_elements(tenant)?;
        let mut conjuncts = Conjuncts::default();
        for (source, filter) in [tenant].iter().chain(requested).enumerate() {
            if let Some(filter) = filter {
                self.add_conjuncts(
                    &self.replace_ranges(&filter.0),
                    (source, false),
                    &mut conjuncts,
                );
            }
        }
        let mut operands = Operands::new();
        for OtherConjunct { expression, is_tenant, reads_stored_prices } in &conjuncts.others {
            let visible = if *is_tenant { &BTreeMap::new() } else { &visible };
            let expression = self.resolve_other(expression, &conjuncts.arrays, visible)?;
            operands.push(match reads_stored_prices {
                true => Expression::Stored(vec![expression]).into(),
                false => expression,
            });
        }
        for (array, ArrayConditions { mut dotted, braced, is_requested }) in conjuncts.arrays {
            // A top-level condition of the tenant is among these, and implies that they are visible.
            let is_implied = !is_requested || self.has_top_level_condition(tenant, array);
            dotted.extend(visible.get(array).filter(|_| !is_implied).cloned());
            let mut groups = vec![Vec::from_iter((!dotted.is_empty()).then(|| join_all(dotted)))];
            for braced in braced.values() {
                self.check_condition_count(groups.len() * braced.len())?;
                let extend_group = |(group, inner): (&Operands, &Arc<Expression>)| {
                    group.iter().chain([inner]).cloned().collect()
                };
                groups = iproduct!(&groups, braced).map(extend_group).collect();
            }
            operands.extend(groups.into_iter().map(|it| require_element(array, join_all(it))));
        }
        let Some(expression) = (!operands.is_empty()).then(|| join_all(operands)) else {
            return Ok(None);
        };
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
    pub(super) fn check_deletion_filter(self, filter: &Filter) -> Result<(), ApiError> {
        filter.visit_paths(|path, _| {
            let Some([lower, upper]) = self.settings.find_range_bounds(path) else { return Ok(()) };
            Err(self.create_error(format!(
                "The filter of a deletion cannot name the range `{path}`. Compare `{lower}` and \
                 `{upper}` in an element condition."
            )))
        })?;
        let mut conjuncts = Conjuncts::default();
        self.add_conjuncts(&filter.0, (0, false), &mut conjuncts);
        let is_joined = |it: &ArrayConditions| it.dotted.len() + it.braced.len() > 1;
        let Some((array, _)) = conjuncts.arrays.iter().find(|(_, it)| is_joined(it)) else {
            return Ok(());
        };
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

    fn has_top_level_condition(self, filter: Option<&Filter>, array: &str) -> bool {
        let mut conjuncts = Conjuncts::default();
        filter.inspect(|filter| self.add_conjuncts(&filter.0, (0, false), &mut conjuncts));
        conjuncts.arrays.contains_key(array)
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

    /// Adds the top-level operands of `expression`, which belongs to the filter at index `source`.
    fn add_conjuncts(
        self,
        expression: &Arc<Expression>,
        (source, reads_stored_prices): (usize, bool),
        conjuncts: &mut Conjuncts<'a>,
    ) {
        if let Expression::And(operands) | Expression::Stored(operands) = &**expression
            && self.affects_expression(expression)
        {
            let is_stored = reads_stored_prices || matches!(**expression, Expression::Stored(_));
            return operands
                .iter()
                .for_each(|it| self.add_conjuncts(it, (source, is_stored), conjuncts));
        }
        let Some((array, inner, has_braces)) = self.convert_to_element(expression) else {
            let (expression, is_tenant) = (expression.clone(), source == 0);
            return conjuncts.others.push(OtherConjunct {
                expression,
                is_tenant,
                reads_stored_prices,
            });
        };
        let conditions = conjuncts.arrays.entry(array).or_default();
        conditions.is_requested |= source > 0;
        match has_braces {
            true => conditions.braced.entry(source).or_default().push(inner),
            false => conditions.dotted.push(inner),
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

    /// Resolves the conditions of an expression that keeps its meaning for the whole document.
    fn resolve_other(
        self,
        expression: &Arc<Expression>,
        top_level: &BTreeMap<&str, ArrayConditions>,
        visible: &BTreeMap<&str, Arc<Expression>>,
    ) -> Result<Arc<Expression>, ApiError> {
        let Some(path) = expression.get_path() else {
            let mut error = None;
            let resolved = expression.map_operands(|operand| {
                let result = self.resolve_other(operand, top_level, visible);
                result.map_err(|it| error = Some(it)).unwrap_or_else(|()| operand.clone())
            });
            return error.map_or(Ok(resolved.into()), Err);
        };
        let Some(array) = self.find_array(path) else { return Ok(expression.clone()) };
        let (inner, has_braces) = match (&**expression, visible.contains_key(array)) {
            (Expression::Elements { inner, .. }, _) if path == array => (inner, true),
            (_, true) if path == array => {
                return Err(self.create_error(format!(
                    "A condition on `{array}` itself is not allowed, because `matchedElements` of \
                     the tenant token hides some of its elements. Name a field of the elements."
                )));
            }
            (Expression::Condition { .. }, false) => return Ok(expression.clone()),
            _ => (expression, false),
        };
        let operands = visible.get(array).into_iter().chain([inner]).cloned().collect();
        let condition = require_element(array, join_all(operands));
        if has_braces && !top_level.contains_key(array) {
            return Ok(condition);
        }
        Ok(negate_twice(condition))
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
