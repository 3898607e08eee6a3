//! Resolves an expression against the dictionaries of one segment or one table of elements.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use croaring::Bitmap;
use lockstep_types::WorkContext;

use super::documents::{DocumentList, ListedDocuments};
use super::node::{Leaf, Node, Operation};
use super::range::RangeTest;
use super::{Condition, Expression};
use crate::columns::layout::{
    FIRST_VALUE_CODE, FLATTENED_TABLE_DEPTH, OBJECT_CODE, format_dotted_keys_path,
    format_element_reference, format_references_path, is_dotted_keys_path,
};
use crate::columns::*;
use crate::{SegmentView, iterate_parent_paths, strip_parent_path};

/// `'a` is the lifetime of the segment, and `'w` that of the request.
#[derive(Clone, Copy)]
pub(super) struct Binder<'a, 'w> {
    scope: Scope<'a>,
    /// The number of arrays that the scope lies in.
    depth: usize,
    /// If the scope is a table of dotted keys, the table with the elements that it refers to.
    enclosing_table: Option<Table<'a>>,
    /// Once it is canceled, results are incomplete and are not cached.
    work: Option<&'w WorkContext>,
    /// The segment of the scope, if conditions read its effective prices.
    priced_segment: Option<&'a SegmentView>,
    /// `None` for a table that belongs to no segment.
    segment: Option<&'a SegmentView>,
    /// Whether the expression is part of a selection of search rules that is being cached.
    is_in_selection: bool,
}

impl<'a: 'w, 'w> Binder<'a, 'w> {
    pub fn new(segment: &'a SegmentView, work: Option<&'w WorkContext>) -> Self {
        let priced_segment = segment.effective_prices.as_ref().map(|_| segment);
        Self {
            scope: Scope::from_segment(segment),
            depth: 0,
            enclosing_table: None,
            work,
            priced_segment,
            segment: Some(segment),
            is_in_selection: false,
        }
    }

    pub fn from_table(table: Table<'a>) -> Self {
        Self {
            scope: Scope::from_table(table),
            depth: 0,
            enclosing_table: None,
            work: None,
            priced_segment: None,
            segment: None,
            is_in_selection: false,
        }
    }

    fn is_canceled(self) -> bool {
        self.work.is_some_and(|work| work.check_cancellation().is_err())
    }

    pub fn bind_expression(self, expression: &'w Expression) -> Node<'w> {
        let bind_all = |operands: &'w [Arc<Expression>]| {
            Vec::from_iter(operands.iter().map(|operand| self.bind_expression(operand)))
        };
        let operation = match expression {
            Expression::Condition { path, condition } => {
                let field = self.scope.open_field(ColumnKind::Values, path);
                let codes = field.resolve_codes(|column| match condition.is_expensive() {
                    true => column.get_cached_codes(CacheKey::new(condition), || {
                        (!self.is_canceled()).then(|| condition.resolve_codes(column))
                    }),
                    false => Arc::new(condition.resolve_codes(column)),
                });
                let leaf = self.create_condition((path, condition, None), field, codes);
                if self.depth < FLATTENED_TABLE_DEPTH {
                    leaf
                } else {
                    let arrays = self.bind_arrays(expression).into_iter();
                    let nested =
                        arrays.map(|(_, field, codes)| self.create_leaf(field, codes, None));
                    Operation::Or(
                        nested.chain([leaf]).map(|it| Node::new(expression, it)).collect(),
                    )
                }
            }
            Expression::Range { bounds, condition } => {
                let bounds = RangeBounds::new(self.scope, bounds);
                Operation::Range(Box::new(RangeTest::new(bounds, condition, self.work)))
            }
            // The document's own column has the same matches in fewer postings.
            Expression::Elements { inner, .. }
                if matches!(**inner, Expression::Condition { condition: Condition::In(_), .. })
                    && self.depth == 0 =>
            {
                return self.bind_expression(inner);
            }
            Expression::Elements { path, inner } => {
                let arrays = self.bind_arrays(expression).into_iter();
                let mut operands = Vec::from_iter(arrays.map(|(_, field, codes)| {
                    Node::new(expression, self.create_leaf(field, codes, None))
                }));
                match self.bind_object(expression, path, inner) {
                    None if operands.len() == 1 => return operands.remove(0),
                    object => operands.extend(object),
                }
                Operation::Or(operands)
            }
            Expression::Documents(list) => {
                let segment = self.segment.expect("only the filter of a search lists documents");
                if let DocumentList::Selection(selection) = list {
                    let prices = self.priced_segment.and_then(|it| it.effective_prices.as_ref());
                    if !(self.is_in_selection || selection.has_many_conditions()) {
                        return self.bind_expression(&selection.expression);
                    } else if let Some(attribute) = prices.map(|it| it.get_attribute())
                        && selection.get_paths().contains(attribute)
                    {
                        return self.bind_expression(selection.separate_prices(attribute));
                    }
                }
                // Later searches need the result, so no cancellation ends the evaluation.
                let binder = Self { work: None, is_in_selection: true, ..self };
                Operation::Documents(ListedDocuments::new(list, segment, |expression, ordinals| {
                    binder.bind_expression(expression).select_documents(ordinals)
                }))
            }
            Expression::Stored(operands) => {
                return Self { priced_segment: None, ..self }.bind_expression(&operands[0]);
            }
            Expression::Not(operand) => match &**operand {
                Expression::Not(operand) => return self.bind_expression(operand),
                _ => Operation::Not(Box::new(self.bind_expression(operand))),
            },
            Expression::And(operands) => self
                .bind_interval_pair(operands)
                .unwrap_or_else(|| Operation::from_conjunction(bind_all(operands))),
            Expression::Or(operands) => Operation::Or(bind_all(operands)),
        };
        Node::new(expression, operation)
    }

    /// Returns one interval for two on an attribute, unless different values may satisfy them.
    fn bind_interval_pair(self, operands: &'w [Arc<Expression>]) -> Option<Operation<'w>> {
        let ([first, second], ..FLATTENED_TABLE_DEPTH) = (operands, self.depth) else {
            return None;
        };
        let ((path, first), (other_path, second)) = (first.as_interval()?, second.as_interval()?);
        let field = (path == other_path).then(|| self.scope.open_field(ColumnKind::Values, path));
        let field = field.filter(|field| !field.is_multi_valued())?;
        let codes = field.resolve_codes(|column| {
            let [first, second] = [first, second].map(|it| it.resolve_codes(column).get_bounds());
            let start = first.start.max(second.start);
            Arc::new(CodeSet::from_interval(column, start..first.end.min(second.end).max(start)))
        });
        Some(self.create_condition((path, first, Some(second)), field, codes))
    }

    /// `codes` satisfy `condition` and `second` in the stored `field` at `path`.
    fn create_condition(
        self,
        (path, condition, second): (&str, &'w Condition, Option<&Condition>),
        field: FieldView<'w>,
        codes: RunCodes,
    ) -> Operation<'w> {
        let Some(field) = self.priced_segment.and_then(|it| PricedField::find(it, path)) else {
            return self.create_leaf(field, codes, Some(condition));
        };
        let (test, stored) =
            (condition.create_number_test(second), (codes, condition.is_interval()));
        Operation::Price(Box::new(PriceCondition::new(field, test, stored, self.work)))
    }

    fn create_leaf(
        self,
        field: FieldView<'w>,
        codes: RunCodes,
        condition: Option<&'w Condition>,
    ) -> Operation<'w> {
        let (lane_test, work) = (OnceLock::new(), self.work);
        Operation::Leaf(Box::new(Leaf { field, codes, condition, lane_test, work }))
    }

    /// Returns the arrays whose elements can satisfy a condition, with their paths and
    /// the codes of the elements that do. Those are the array at its path, any that it lies in,
    /// and the dotted keys beside an array.
    fn bind_arrays(
        self,
        expression: &'w Expression,
    ) -> Vec<(Cow<'w, str>, FieldView<'a>, RunCodes)> {
        let (path, own_array) = match expression {
            Expression::Elements { path, inner } => (path, Some((path.as_str(), &**inner))),
            Expression::Condition { path, .. } => (path, None),
            _ => return Vec::new(),
        };
        let outer_arrays = iterate_parent_paths(path).map(|parent| (parent, expression));
        let arrays = outer_arrays.chain(own_array).map(|(path, it)| (Cow::from(path), it, false));
        let dotted_keys =
            own_array.map(|(path, it)| (format_dotted_keys_path(path).into(), it, true));
        let arrays = arrays.chain(dotted_keys).filter_map(|(path, expression, is_dotted)| {
            let field = Some(match self.enclosing_table {
                Some(_) => {
                    self.scope.open_field(ColumnKind::Values, &format_references_path(&path))
                }
                None => self.scope.open_field(ColumnKind::Elements, &path),
            });
            let (field, key) = (field.filter(FieldView::has_column)?, CacheKey::new(expression));
            let strict = (is_dotted && expression.matches_empty_object())
                .then(|| require_named_attribute(expression));
            let expression = strict.as_ref().unwrap_or(expression);
            let resolve_elements = |table: Table<'a>, column: &Column<'a>, depth| {
                let (scope, enclosing_table) =
                    (Scope::from_table(column.get_element_table()), is_dotted.then_some(table));
                let binder = Self { scope, depth, enclosing_table, priced_segment: None, ..self };
                column.get_cached_codes(key, || binder.find_elements(column, expression))
            };
            let codes = match self.enclosing_table {
                None => field.resolve_codes(|column| {
                    resolve_elements(self.scope.get_column_table(column), column, self.depth + 1)
                }),
                Some(table) => {
                    let target = table.find_column(ColumnKind::Elements, &path)?;
                    field.resolve_codes(|column| {
                        column.get_cached_codes(key, || {
                            let elements = resolve_elements(table, &target, self.depth);
                            (!self.is_canceled())
                                .then(|| find_references(column, &target, &elements))
                        })
                    })
                }
            };
            Some((path, field, codes))
        });
        arrays.collect()
    }

    /// The scope is the table of `column`. Returns `None` if the request was canceled.
    fn find_elements(self, column: &Column<'a>, expression: &'w Expression) -> Option<CodeSet> {
        let root = self.bind_expression(expression);
        let elements =
            root.select_documents(&Bitmap::from_range(FIRST_VALUE_CODE..column.get_code_count()));
        let ranges = elements.iter().map(|code| code..code + 1);
        (!self.is_canceled()).then(|| CodeSet::from_sorted(column, ranges))
    }

    /// Returns the condition on documents that have one object at `path`, if there are any. The
    /// columns of their own table then hold the values of just that object.
    fn bind_object(
        self,
        expression: &'w Expression,
        path: &str,
        inner: &'w Expression,
    ) -> Option<Node<'w>> {
        let field = self.scope.open_field(ColumnKind::Values, path);
        let codes = field.resolve_codes(|column| {
            Arc::new(CodeSet::new(column, std::iter::once(OBJECT_CODE..OBJECT_CODE + 1)))
        });
        codes.iter().any(|codes| codes.posting_count > 0).then(|| {
            let is_object = Node::new(expression, self.create_leaf(field, codes, None));
            let operands = vec![is_object, self.bind_expression(inner)];
            Node::new(expression, Operation::from_conjunction(operands))
        })
    }

    /// Returns the elements that satisfy an element condition of `filter` whose path satisfies
    /// `is_selected`, if there is such a condition.
    pub fn select_elements(
        self,
        filter: &'w Expression,
        is_selected: impl Fn(&str) -> bool,
    ) -> Option<ElementSelection<'a>> {
        let (mut arrays, mut objects) = (BTreeMap::new(), None);
        let conditions = filter.list_selecting_conditions().into_iter();
        for (expression, parent, inner) in conditions.filter(|(_, path, _)| is_selected(path)) {
            for (array_path, field, codes) in self.bind_arrays(expression) {
                arrays.entry(array_path).or_insert((field, Vec::new())).1.push(codes);
            }
            let objects = objects.get_or_insert_with(Bitmap::new);
            if let Some(node) = self.bind_object(expression, parent, inner) {
                let universe = Bitmap::from_range(0..self.scope.get_document_count());
                objects.or_inplace(&node.select_documents(&universe));
            }
        }
        let arrays = arrays.into_iter().map(|(path, (field, conditions))| {
            SelectedArray::new(is_dotted_keys_path(&path), field, conditions)
        });
        Some(ElementSelection { objects: objects?, arrays: arrays.collect() })
    }

    /// Opens the field at `path`, restricted to the elements that satisfy an element condition of
    /// `filter` on an object that holds it, if there is one.
    pub fn open_restricted_field(self, filter: &'w Expression, path: &str) -> FieldView<'a> {
        let field = self.scope.open_field(ColumnKind::Values, path);
        match self.select_elements(filter, |parent| strip_parent_path(path, parent).is_some()) {
            Some(selection) => field.restrict_elements(ElementRestriction::new(path, selection)),
            None => field,
        }
    }
}

/// Returns the codes of the column `references` that refer to `elements` of the column `target`.
fn find_references(references: &Column, target: &Column, elements: &CodeSet) -> CodeSet {
    let find_reference = |code| {
        let reference = format_element_reference(target.get_normalized(code));
        references.find_strings(|text| text.cmp(reference.as_bytes()))
    };
    CodeSet::new(references, elements.iterate_ranges().flatten().map(find_reference))
}

/// Returns `expression` restricted to the objects that have an attribute that it names.
fn require_named_attribute(expression: &Expression) -> Expression {
    let mut tests = Vec::new();
    expression.visit_paths(&mut |path| {
        tests.push(Expression::Condition { path: path.into(), condition: Condition::Exists }.into())
    });
    Expression::And(vec![expression.clone().into(), Expression::Or(tests).into()])
}
