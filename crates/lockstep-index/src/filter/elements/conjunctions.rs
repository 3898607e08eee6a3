//! Joins the conditions on one array that an `AND` requires of one element.
//!
//! An element condition cannot read the document's other attributes. So where an `OR` mixes both, the
//! conjunction is *distributed* over it: `a AND (b OR c)` becomes `(a AND b) OR (a AND c)`.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::iproduct;
use lockstep_types::ApiError;

use super::{ElementRules, Expression, Operands, join_all, negate_twice, require_element};

/// The `source` of the tenant's filter.
const TENANT_SOURCE: usize = 0;

/// An operand of an `AND`.
#[derive(Clone)]
pub(super) struct Conjunct {
    expression: Arc<Expression>,
    /// The index of the filter that has it.
    source: usize,
    reads_stored_prices: bool,
}

impl Conjunct {
    pub fn new(expression: Arc<Expression>, source: usize) -> Self {
        Self { expression, source, reads_stored_prices: false }
    }

    fn with_expression(&self, expression: Arc<Expression>) -> Self {
        Self { expression, ..*self }
    }
}

/// The forms of the positive conditions that an expression has on one array.
#[derive(Clone, Copy, Default)]
struct ConditionForms {
    has_dotted: bool,
    has_braces: bool,
}

/// The conjuncts that are conditions on one array.
#[derive(Default)]
struct ArrayConditions {
    dotted: Operands,
    /// By filter, the contents of its element conditions.
    braced: BTreeMap<usize, Operands>,
    is_requested: bool,
    has_tenant_condition: bool,
}

impl<'a> ElementRules<'a> {
    /// Adds the operands of `conjunct` if it is an `AND` with a condition on an array, or else itself.
    pub(super) fn add_conjuncts(self, mut conjunct: Conjunct, conjuncts: &mut Vec<Conjunct>) {
        match &*conjunct.expression {
            it @ (Expression::And(operands) | Expression::Stored(operands))
                if self.affects_expression(it) =>
            {
                conjunct.reads_stored_prices |= matches!(it, Expression::Stored(_));
                for operand in operands {
                    self.add_conjuncts(conjunct.with_expression(operand.clone()), conjuncts);
                }
            }
            _ => conjuncts.push(conjunct),
        }
    }

    pub(super) fn list_conjuncts(self, conjunct: Conjunct) -> Vec<Conjunct> {
        let mut conjuncts = Vec::new();
        self.add_conjuncts(conjunct, &mut conjuncts);
        conjuncts
    }

    /// Returns the arrays on which `expression` has conditions outside a negation.
    fn list_condition_forms(self, expression: &Expression) -> BTreeMap<&'a str, ConditionForms> {
        let (mut arrays, mut pending) = (BTreeMap::<_, ConditionForms>::new(), vec![expression]);
        while let Some(expression) = pending.pop() {
            if let Expression::And(operands) | Expression::Or(operands) = expression {
                pending.extend(operands.iter().map(Arc::as_ref));
            }
            let Some(path) = expression.get_path() else { continue };
            let Some(array) = self.find_array(path) else { continue };
            if path != array {
                arrays.entry(array).or_default().has_dotted = true;
            } else if matches!(expression, Expression::Elements { .. }) {
                arrays.entry(array).or_default().has_braces = true;
            }
        }
        arrays
    }

    /// Returns the arrays in which one element must satisfy conditions of several `conjuncts`.
    fn list_joined_arrays(self, conjuncts: &[Conjunct]) -> BTreeSet<&'a str> {
        let (mut previous_uses, mut joined) = (BTreeMap::new(), BTreeSet::new());
        for Conjunct { expression, source, .. } in conjuncts {
            for (array, ConditionForms { has_dotted, .. }) in self.list_condition_forms(expression)
            {
                let previous = previous_uses.insert(array, (source, has_dotted));
                if previous.is_some_and(|it| has_dotted || it != (source, false)) {
                    joined.insert(array);
                }
            }
        }
        joined
    }

    /// Returns an array on which some `AND` in `expression` joins conditions.
    pub(super) fn find_joined_array(self, expression: &Arc<Expression>) -> Option<&'a str> {
        match &**expression {
            Expression::And(_) if self.affects_expression(expression) => {
                let conjuncts =
                    self.list_conjuncts(Conjunct::new(expression.clone(), TENANT_SOURCE));
                let find_nested =
                    || conjuncts.iter().find_map(|it| self.find_joined_array(&it.expression));
                self.list_joined_arrays(&conjuncts).pop_first().or_else(find_nested)
            }
            Expression::Or(operands) => operands.iter().find_map(|it| self.find_joined_array(it)),
            Expression::Not(operand) => self.find_joined_array(operand),
            _ => None,
        }
    }

    /// Like [`Self::find_joined_array`], for the top-level operands that are conditions on one array.
    pub(super) fn find_top_level_joined_array(
        self,
        expression: &Arc<Expression>,
    ) -> Option<&'a str> {
        let conjuncts = self.list_conjuncts(Conjunct::new(expression.clone(), TENANT_SOURCE));
        let mut arrays = self.group_conjuncts(&conjuncts, |_| true).0.into_iter();
        arrays.find(|(_, it)| it.dotted.len() + it.braced.len() > 1).map(|(array, _)| array)
    }

    /// Separates the conditions on the arrays that satisfy `is_grouped` from the other `conjuncts`.
    fn group_conjuncts(
        self,
        conjuncts: &[Conjunct],
        is_grouped: impl Fn(&str) -> bool,
    ) -> (BTreeMap<&'a str, ArrayConditions>, Vec<&Conjunct>) {
        let (mut arrays, mut others) = (BTreeMap::<_, ArrayConditions>::new(), Vec::new());
        for conjunct @ Conjunct { expression, source, .. } in conjuncts {
            let element = self.convert_to_element(expression).filter(|it| is_grouped(it.0));
            let Some((array, inner, has_braces)) = element else {
                others.push(conjunct);
                continue;
            };
            let conditions = arrays.entry(array).or_default();
            conditions.is_requested |= *source != TENANT_SOURCE;
            conditions.has_tenant_condition |= *source == TENANT_SOURCE;
            match has_braces {
                true => conditions.braced.entry(*source).or_default().push(inner),
                false => conditions.dotted.push(inner),
            }
        }
        (arrays, others)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Position {
    TopLevel,
    Nested,
    /// In a distributed conjunction, which selects no elements.
    Distributed,
}

/// Resolves the filters of one read.
pub(super) struct Resolver<'a> {
    rules: ElementRules<'a>,
    /// The condition on the visible elements of each hidden array.
    visible: BTreeMap<&'a str, Arc<Expression>>,
    /// The arrays with a top-level condition.
    selected_arrays: BTreeSet<&'a str>,
    /// The conditions that distribution has repeated.
    repeated_count: Cell<usize>,
}

impl<'a> Resolver<'a> {
    pub fn new(
        rules: ElementRules<'a>,
        visible: BTreeMap<&'a str, Arc<Expression>>,
        top_level: &[Conjunct],
    ) -> Self {
        let elements = top_level.iter().filter_map(|it| rules.convert_to_element(&it.expression));
        let selected_arrays = elements.map(|(array, ..)| array).collect();
        Self { rules, visible, selected_arrays, repeated_count: Cell::new(0) }
    }

    /// `conjuncts` are not empty.
    pub fn resolve_top_level(&self, conjuncts: &[Conjunct]) -> Result<Arc<Expression>, ApiError> {
        self.resolve_conjunction(conjuncts, Position::TopLevel)
    }

    fn resolve_conjunction(
        &self,
        conjuncts: &[Conjunct],
        position: Position,
    ) -> Result<Arc<Expression>, ApiError> {
        let joined = self.rules.list_joined_arrays(conjuncts);
        let distributed = self.distribute_conjunction(conjuncts, &joined)?;
        let mut operands = Operands::new();
        if position == Position::Distributed && distributed.is_some() {
            for conjunct in conjuncts.iter().filter(|it| !self.is_joined(&it.expression, &joined)) {
                operands.push(self.resolve_conjunct(conjunct, position)?);
            }
        } else {
            // `distributed` implies these operands, but they select the elements.
            let is_grouped = |array: &str| position == Position::TopLevel || joined.contains(array);
            let (arrays, others) = self.rules.group_conjuncts(conjuncts, is_grouped);
            for conjunct in others {
                operands.push(self.resolve_conjunct(conjunct, position)?);
            }
            for (array, conditions) in arrays {
                self.add_element_conditions((array, conditions), position, &mut operands)?;
            }
        }
        operands.extend(distributed.map(negate_twice));
        Ok(join_all(operands))
    }

    fn is_joined(&self, expression: &Expression, joined: &BTreeSet<&str>) -> bool {
        self.rules.list_condition_forms(expression).keys().any(|array| joined.contains(array))
    }

    /// Distributes the `conjuncts` that read the `joined` arrays over the first of them that is no
    /// condition of one form on one array, if there is one.
    fn distribute_conjunction(
        &self,
        conjuncts: &[Conjunct],
        joined: &BTreeSet<&str>,
    ) -> Result<Option<Arc<Expression>>, ApiError> {
        let is_mixed = |Conjunct { expression, .. }: &Conjunct| {
            matches!(**expression, Expression::Or(_))
                && self.is_joined(expression, joined)
                && (self.rules.convert_to_element(expression).is_none()
                    || (self.rules.list_condition_forms(expression).values())
                        .any(|it| it.has_dotted && it.has_braces))
        };
        let Some(index) = conjuncts.iter().position(is_mixed) else { return Ok(None) };
        let mut shared = conjuncts.to_vec();
        let mixed = shared.remove(index);
        shared.retain(|it| self.is_joined(&it.expression, joined));
        let mut shared_count = 0;
        shared.iter().for_each(|it| it.expression.visit_paths(&mut |_| shared_count += 1));
        let Expression::Or(operands) = &*mixed.expression else { unreachable!("it is mixed") };
        let (mut branches, others): (Operands, Operands) =
            operands.iter().cloned().partition(|it| self.is_joined(it, joined));
        branches.extend((!others.is_empty()).then(|| Expression::Or(others).into()));
        let resolve_branch = |branch: Arc<Expression>| {
            let mut count = self.repeated_count.get() + shared_count;
            branch.visit_paths(&mut |_| count += 1);
            self.repeated_count.set(count);
            self.rules.check_condition_count(count)?;
            let mut conjuncts = shared.clone();
            self.rules.add_conjuncts(mixed.with_expression(branch), &mut conjuncts);
            self.resolve_conjunction(&conjuncts, Position::Distributed)
        };
        let branches = branches.into_iter().map(resolve_branch).collect::<Result<_, _>>()?;
        Ok(Some(Expression::Or(branches).into()))
    }

    /// Adds one element condition to `operands` for each element that `conditions` require.
    fn add_element_conditions(
        &self,
        (array, conditions): (&str, ArrayConditions),
        position: Position,
        operands: &mut Operands,
    ) -> Result<(), ApiError> {
        let ArrayConditions { mut dotted, braced, is_requested, has_tenant_condition } = conditions;
        // The tenant's top-level condition implies that the element is visible.
        let is_implied = !is_requested || has_tenant_condition && position == Position::TopLevel;
        dotted.extend(self.visible.get(array).filter(|_| !is_implied).cloned());
        let mut groups = vec![Vec::from_iter((!dotted.is_empty()).then(|| join_all(dotted)))];
        for braced in braced.values() {
            self.rules.check_condition_count(groups.len() * braced.len())?;
            let extend_group = |(group, inner): (&Operands, &Arc<Expression>)| {
                group.iter().chain([inner]).cloned().collect()
            };
            groups = iproduct!(&groups, braced).map(extend_group).collect();
        }
        operands.extend(groups.into_iter().map(|group| match position {
            Position::TopLevel => require_element(array, join_all(group)),
            _ => self.create_nested_condition(array, group, !braced.is_empty()),
        }));
        Ok(())
    }

    fn create_nested_condition(
        &self,
        array: &str,
        operands: Operands,
        has_braces: bool,
    ) -> Arc<Expression> {
        let condition = require_element(array, join_all(operands));
        if has_braces && !self.selected_arrays.contains(array) {
            return condition;
        }
        negate_twice(condition)
    }

    /// Resolves an operand by itself.
    fn resolve_conjunct(
        &self,
        conjunct: &Conjunct,
        position: Position,
    ) -> Result<Arc<Expression>, ApiError> {
        let position = if position == Position::TopLevel { Position::Nested } else { position };
        let resolved = self.resolve_operand(&conjunct.expression, conjunct.source, position)?;
        Ok(match conjunct.reads_stored_prices {
            true => Expression::Stored(vec![resolved]).into(),
            false => resolved,
        })
    }

    fn resolve_operand(
        &self,
        expression: &Arc<Expression>,
        source: usize,
        position: Position,
    ) -> Result<Arc<Expression>, ApiError> {
        let Some(path) = expression.get_path() else {
            if !self.rules.affects_expression(expression) {
                return Ok(expression.clone());
            } else if matches!(**expression, Expression::And(_)) {
                let conjuncts =
                    self.rules.list_conjuncts(Conjunct::new(expression.clone(), source));
                return self.resolve_conjunction(&conjuncts, position);
            }
            let mut error = None;
            let resolved = expression.map_operands(|operand| {
                let result = self.resolve_operand(operand, source, position);
                result.map_err(|it| error = Some(it)).unwrap_or_else(|()| operand.clone())
            });
            return error.map_or(Ok(resolved.into()), Err);
        };
        let Some(array) = self.rules.find_array(path) else { return Ok(expression.clone()) };
        let visible = self.visible.get(array).filter(|_| source != TENANT_SOURCE);
        let (inner, has_braces) = match (&**expression, visible.is_some()) {
            (Expression::Elements { inner, .. }, _) if path == array => (inner, true),
            (_, true) if path == array => {
                return Err(self.rules.create_error(format!(
                    "A condition on `{array}` itself is not allowed, because `matchedElements` of \
                     the tenant token hides some of its elements. Name a field of the elements."
                )));
            }
            (Expression::Condition { .. }, false) => return Ok(expression.clone()),
            _ => (expression, false),
        };
        let operands = visible.into_iter().chain([inner]).cloned().collect();
        Ok(self.create_nested_condition(array, operands, has_braces))
    }
}
