//! The syntax tree of a filter.

use std::sync::Arc;

use lockstep_types::ApiError;
use serde::{Deserialize, Serialize};

use super::Condition;
use super::documents::DocumentList;

/// Every path is complete, also inside an element condition.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(super) enum Expression {
    Condition {
        path: String,
        condition: Condition,
    },
    /// One object at `path` satisfies `inner`.
    Elements {
        path: String,
        inner: Arc<Expression>,
    },
    /// An integer between the values at the two paths `bounds` satisfies `condition`. It lies in an
    /// element condition.
    Range {
        bounds: Box<[String; 2]>,
        condition: Condition,
    },
    Documents(DocumentList),
    Not(Arc<Expression>),
    And(Vec<Arc<Expression>>),
    Or(Vec<Arc<Expression>>),
    /// Its only operand reads stored prices, whatever price lists apply.
    Stored(Vec<Arc<Expression>>),
}

impl Expression {
    /// Returns the path and the condition of a range that compares only numbers.
    pub fn as_interval(&self) -> Option<(&str, &Condition)> {
        let Self::Condition { path, condition } = self else { return None };
        condition.is_interval().then_some((path, condition))
    }

    /// Returns the path of a condition, or of the first one of a conjunction.
    pub fn find_first_path(&self) -> Option<&str> {
        match self {
            Self::Condition { path, .. } => Some(path),
            Self::And(operands) => operands.first()?.find_first_path(),
            _ => None,
        }
    }

    /// Also nests adjacent intervals on one attribute, such as the two bounds of a range slider, in
    /// a conjunction of their own.
    pub fn join_with_and(operands: Vec<Self>) -> Self {
        let mut joined = Vec::<Self>::with_capacity(operands.len());
        for operand in operands {
            let get_path = |it: &Self| it.as_interval().map(|(path, _)| path.to_owned());
            let previous = joined
                .pop_if(|last| get_path(last).is_some() && get_path(last) == get_path(&operand));
            joined.push(match previous {
                Some(previous) => Self::And(vec![previous.into(), operand.into()]),
                None => operand,
            });
        }
        if joined.len() == 1 {
            joined.remove(0)
        } else {
            Self::And(joined.into_iter().map(Arc::new).collect())
        }
    }

    /// Also merges the equalities on one attribute into one `IN` list, and its `CONTAINS`
    /// conditions into one scan.
    pub fn join_with_or(operands: Vec<Self>) -> Self {
        if let [_] = operands[..] {
            return Self::join_with_and(operands);
        }
        let (mut merged, mut positions) = (Vec::new(), foldhash::HashMap::default());
        for operand in operands {
            let mut position = merged.len();
            if let Self::Condition {
                path,
                condition: it @ (Condition::In(_) | Condition::Contains(_)),
            } = &operand
            {
                position = *positions
                    .entry((path.clone(), std::mem::discriminant(it)))
                    .or_insert(position);
            }
            match (merged.get_mut(position), operand) {
                (
                    Some(Self::Condition { condition, .. }),
                    Self::Condition { condition: other, .. },
                ) => condition.add_alternatives(other),
                (_, operand) => merged.push(operand),
            }
        }
        if merged.len() == 1 {
            merged.remove(0)
        } else {
            Self::Or(merged.into_iter().map(Arc::new).collect())
        }
    }

    /// Returns whether an object without attributes satisfies this expression.
    pub fn collect_negative_element_paths<'a>(&'a self, paths: &mut Vec<&'a str>) -> bool {
        let mut count_matches = |operands: &'a [Arc<Self>]| {
            operands.iter().filter(|it| it.collect_negative_element_paths(paths)).count()
        };
        match self {
            Self::Condition { .. } | Self::Documents(_) => false,
            Self::Range { .. } => true,
            Self::And(operands) | Self::Stored(operands) => {
                count_matches(operands) == operands.len()
            }
            Self::Or(operands) => count_matches(operands) > 0,
            Self::Not(operand) => !operand.collect_negative_element_paths(paths),
            Self::Elements { path, inner } => {
                if inner.collect_negative_element_paths(paths) {
                    paths.push(path);
                }
                false
            }
        }
    }

    pub fn reads_elements(&self) -> bool {
        match self {
            Self::Elements { .. } | Self::Range { .. } => true,
            Self::Condition { .. } | Self::Documents(_) => false,
            Self::Not(operand) => operand.reads_elements(),
            Self::And(operands) | Self::Or(operands) | Self::Stored(operands) => {
                operands.iter().any(|operand| operand.reads_elements())
            }
        }
    }

    pub fn map_conditions(&self, map: &impl Fn(&Condition) -> Condition) -> Self {
        match self {
            Self::Condition { path, condition } => {
                Self::Condition { path: path.clone(), condition: map(condition) }
            }
            _ => self.map_operands(|operand| operand.map_conditions(map).into()),
        }
    }

    /// Returns a copy in which the result of `map` replaces each direct operand.
    pub fn map_operands(&self, mut map: impl FnMut(&Arc<Self>) -> Arc<Self>) -> Self {
        match self {
            Self::Condition { .. } | Self::Range { .. } | Self::Documents(_) => self.clone(),
            Self::Elements { path, inner } => {
                Self::Elements { path: path.clone(), inner: map(inner) }
            }
            Self::Not(operand) => Self::Not(map(operand)),
            Self::And(operands) => Self::And(operands.iter().map(map).collect()),
            Self::Or(operands) => Self::Or(operands.iter().map(map).collect()),
            Self::Stored(operands) => Self::Stored(operands.iter().map(map).collect()),
        }
    }

    /// Returns the path of a condition of any kind. That of a range is its lower bound's.
    pub fn get_path(&self) -> Option<&str> {
        match self {
            Self::Condition { path, .. } | Self::Elements { path, .. } => Some(path),
            Self::Range { bounds, .. } => Some(&bounds[0]),
            _ => None,
        }
    }

    /// Lists the outermost element conditions that are not negated, with their paths and contents.
    pub fn list_selecting_conditions(&self) -> Vec<(&Self, &str, &Arc<Self>)> {
        let (mut pending, mut conditions) = (vec![self], Vec::new());
        while let Some(expression) = pending.pop() {
            match expression {
                Self::And(operands) | Self::Or(operands) | Self::Stored(operands) => {
                    pending.extend(operands.iter().map(Arc::as_ref))
                }
                Self::Elements { path, inner } => conditions.push((expression, &**path, inner)),
                _ => {}
            }
        }
        conditions
    }

    pub fn matches_empty_object(&self) -> bool {
        self.collect_negative_element_paths(&mut Vec::new())
    }

    pub fn has_element_condition(&self) -> bool {
        match self {
            Self::Elements { .. } => true,
            Self::Condition { .. } | Self::Range { .. } | Self::Documents(_) | Self::Not(_) => {
                false
            }
            Self::And(operands) | Self::Or(operands) | Self::Stored(operands) => {
                operands.iter().any(|operand| operand.has_element_condition())
            }
        }
    }

    /// Whether an equality or a list, outside a negation, compares `path` with `value`.
    pub fn compares_with(&self, path: &str, value: &super::Literal) -> bool {
        match self {
            Self::Condition { path: own_path, condition: Condition::In(literals) } => {
                own_path == path && literals.iter().any(|literal| literal.is_equal_to(value))
            }
            Self::Elements { inner, .. } => inner.compares_with(path, value),
            Self::And(operands) | Self::Or(operands) | Self::Stored(operands) => {
                operands.iter().any(|operand| operand.compares_with(path, value))
            }
            _ => false,
        }
    }

    pub fn visit_paths(&self, visit: &mut impl FnMut(&str)) {
        let _ = self.visit_conditions(&mut |path, _| {
            visit(path);
            Ok(())
        });
    }

    pub fn visit_conditions(
        &self,
        visit: &mut impl FnMut(&str, &Condition) -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        match self {
            Self::Condition { path, condition } => visit(path, condition),
            // One condition for each path stands for all, which the search has not written.
            Self::Documents(DocumentList::Selection(selection)) => {
                selection.get_paths().iter().try_for_each(|path| visit(path, &Condition::Exists))
            }
            Self::Documents(_) => Ok(()),
            Self::Range { bounds, condition } => {
                bounds.iter().try_for_each(|path| visit(path, condition))
            }
            Self::Not(operand) | Self::Elements { inner: operand, .. } => {
                operand.visit_conditions(visit)
            }
            Self::And(operands) | Self::Or(operands) | Self::Stored(operands) => {
                operands.iter().try_for_each(|operand| operand.visit_conditions(visit))
            }
        }
    }
}
