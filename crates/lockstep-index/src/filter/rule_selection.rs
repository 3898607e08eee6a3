//! The documents that the actions of search rules select.
//!
//! The client of a search has not written these conditions, so its work budget does not pay for them.
//! A selection with many is evaluated once for each segment, and afterward only on updated documents.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use croaring::Bitmap;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::documents::DocumentList;
use super::{Expression, Filter};
use crate::columns::{CacheKey, CachedSelection};
use crate::segment::SegmentId;
use crate::{SegmentView, get_top_level_name};

/// Testing up to this many conditions on the candidates of a search is as fast as probing a bitmap.
const MAX_UNCACHED_CONDITION_COUNT: usize = 4;

/// It belongs to one request.
#[derive(Serialize, Deserialize)]
pub(super) struct RuleSelection {
    pub expression: Arc<Expression>,
    /// Whether it may have documents that the rules do not select.
    is_approximate: bool,
    #[serde(skip)]
    summary: OnceLock<Summary>,
    #[serde(skip)]
    merged: OnceLock<Expression>,
    #[serde(skip)]
    priced: OnceLock<Arc<Expression>>,
    /// The cache may not admit a result, and a request binds its filter several times.
    #[serde(skip)]
    results: Mutex<foldhash::HashMap<SegmentId, Arc<CachedSelection>>>,
}

struct Summary {
    key: CacheKey,
    paths: BTreeSet<String>,
    condition_count: usize,
}

impl std::fmt::Debug for RuleSelection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.expression.fmt(formatter)
    }
}

impl Hash for RuleSelection {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_summary().key.hash(hasher);
    }
}

fn create_selection(expression: Arc<Expression>, is_approximate: bool) -> Arc<Expression> {
    let (summary, merged, priced, results) = Default::default();
    let selection = RuleSelection { expression, is_approximate, summary, merged, priced, results };
    Expression::Documents(DocumentList::Selection(selection.into())).into()
}

fn count_conditions(expression: &Expression) -> usize {
    match expression {
        Expression::Documents(DocumentList::Selection(it)) => it.get_summary().condition_count,
        Expression::Condition { .. } | Expression::Range { .. } | Expression::Documents(_) => 1,
        Expression::Not(inner) | Expression::Elements { inner, .. } => count_conditions(inner),
        Expression::And(operands) | Expression::Or(operands) | Expression::Stored(operands) => {
            operands.iter().map(|operand| count_conditions(operand)).sum()
        }
    }
}

fn list_alternatives(expression: &Arc<Expression>) -> Vec<&Arc<Expression>> {
    match &**expression {
        Expression::Or(operands) => operands.iter().flat_map(list_alternatives).collect(),
        _ => vec![expression],
    }
}

impl RuleSelection {
    fn get_summary(&self) -> &Summary {
        self.summary.get_or_init(|| {
            let mut paths = BTreeSet::new();
            self.expression.visit_paths(&mut |path| {
                if !paths.contains(path) {
                    paths.insert(path.to_owned());
                }
            });
            let condition_count = count_conditions(&self.expression);
            Summary { key: CacheKey::new(&self.expression), paths, condition_count }
        })
    }

    pub fn get_paths(&self) -> &BTreeSet<String> {
        &self.get_summary().paths
    }

    pub fn has_many_conditions(&self) -> bool {
        self.get_summary().condition_count > MAX_UNCACHED_CONDITION_COUNT
    }

    /// Returns an equal expression, in which the alternatives that do not read the priced `attribute`
    /// are a selection of their own. Effective prices differ between searches, and are never cached.
    pub fn separate_prices(&self, attribute: &str) -> &Expression {
        self.priced.get_or_init(|| {
            let (mut priced, others): (Vec<_>, Vec<_>) =
                list_alternatives(&self.expression).into_iter().cloned().partition(|operand| {
                    Filter(operand.clone()).count_conditions(|path| path == attribute) > 0
                });
            if others.is_empty() {
                return self.expression.clone();
            }
            priced.push(create_selection(Expression::Or(others).into(), false));
            Expression::Or(priced).into()
        })
    }

    /// `select_documents` evaluates an expression on some ordinals of `segment`.
    pub fn find_ordinals<'s>(
        &'s self,
        segment: &SegmentView,
        select_documents: impl FnOnce(&'s Expression, &Bitmap) -> Bitmap,
    ) -> Arc<Bitmap> {
        let merge_alternatives = || {
            let operands = list_alternatives(&self.expression).into_iter();
            Expression::join_with_or(operands.map(|it| (**it).clone()).collect())
        };
        let Summary { key, paths, .. } = self.get_summary();
        let fields = paths.iter().map(|path| get_top_level_name(path)).dedup();
        let known = self.results.lock().get(&segment.id).cloned();
        let result = CachedSelection::find(segment, (*key, known), fields, |ordinals| {
            select_documents(self.merged.get_or_init(merge_alternatives), ordinals)
        });
        self.results.lock().insert(segment.id, result.clone());
        result.ordinals.clone()
    }
}

fn inline_selections(expression: &Arc<Expression>) -> Arc<Expression> {
    match &**expression {
        Expression::Documents(DocumentList::Selection(it)) => inline_selections(&it.expression),
        _ => expression.map_operands(inline_selections).into(),
    }
}

fn has_approximate_selection(expression: &Expression) -> bool {
    match expression {
        Expression::Documents(DocumentList::Selection(it)) => it.is_approximate,
        Expression::Not(operand) => has_approximate_selection(operand),
        Expression::And(operands) | Expression::Or(operands) => {
            operands.iter().any(|operand| has_approximate_selection(operand))
        }
        _ => false,
    }
}

impl Filter {
    /// Returns an equal filter that is not charged to a search. `self` is valid and selects no elements.
    /// `is_approximate` says that it may match more than the actions of the search rules select.
    pub fn into_rule_selection(self, is_approximate: bool) -> Self {
        Self(create_selection(self.0, is_approximate))
    }

    /// Undoes [`Self::into_rule_selection`], whose result the nodes of cluster version 4 cannot decode.
    pub fn inline_rule_selections(&self) -> Self {
        Self(inline_selections(&self.0))
    }

    /// See [`Self::into_rule_selection`].
    pub fn has_approximate_selection(&self) -> bool {
        has_approximate_selection(&self.0)
    }
}
