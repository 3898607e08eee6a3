//! Filter expressions: parsing, validation against the settings, and evaluation over columns.
//!
//! `docs/filters.md` defines the grammar and the comparison rules.

mod bind;
mod budget;
mod condition;
mod deletion;
mod evaluate;
mod lexer;
mod node;
mod parser;
mod plan;

use std::sync::Arc;

use croaring::Bitmap;
use lockstep_types::{ApiError, ErrorCode, WorkContext};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use self::bind::Binder;
pub use self::budget::WorkScale;
pub use self::condition::find_equal_number;
pub(crate) use self::condition::{Condition, Literal};
pub(crate) use self::deletion::list_missing_paths;
pub use self::deletion::{check_deletion_filter, evaluate_deletion_filter, parse_deletion_filter};
pub use self::evaluate::{SegmentFilter, Selection, SplitFilter};
pub use self::plan::select_matches;
use crate::columns::{Columns, FieldView};
use crate::{FilterableFeatures, IndexView, SegmentView, Settings};

/// Deepest nesting of parentheses, braces and `NOT`.
pub const MAX_FILTER_DEPTH: usize = 150;

/// Most conditions in one filter. An `IN` list counts as one, and so do equalities or `CONTAINS`
/// conditions on one attribute that `OR` joins.
pub const MAX_CONDITION_COUNT: usize = 10_000;

/// A parsed filter, independent of any index. Clones and intersections share its conditions.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct Filter(Arc<Expression>);

/// Every path is complete, also inside an element condition.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
enum Expression {
    Condition {
        path: String,
        condition: Condition,
    },
    /// One object at `path` satisfies `inner`.
    Elements {
        path: String,
        inner: Box<Expression>,
    },
    Not(Box<Expression>),
    And(Vec<Arc<Expression>>),
    Or(Vec<Arc<Expression>>),
    /// Its only operand reads stored prices, whatever price lists apply.
    Stored(Vec<Arc<Expression>>),
}

impl Filter {
    /// Parses an expression. Returns `None` if it is blank. Syntax errors have `error_code`.
    pub fn parse(text: &str, error_code: ErrorCode) -> Result<Option<Self>, ApiError> {
        Self::check_size(parser::parse_expression(text, error_code)?, error_code)
    }

    /// Parses `null`, an expression, or an array (AND) of expressions and arrays (OR) of
    /// expressions. Returns `None` if there is no condition.
    pub fn from_json(json: &Value, error_code: ErrorCode) -> Result<Option<Self>, ApiError> {
        Self::check_size(parse_json(json, 0, error_code)?, error_code)
    }

    /// Whether `json` is or contains a blank string or an empty array, which parsing ignores.
    pub fn has_empty_part(json: &Value) -> bool {
        match json {
            Value::String(text) => text.trim().is_empty(),
            Value::Array(parts) => parts.is_empty() || parts.iter().any(Self::has_empty_part),
            _ => false,
        }
    }

    fn check_size(
        expression: Option<Expression>,
        error_code: ErrorCode,
    ) -> Result<Option<Self>, ApiError> {
        let Some(expression) = expression else { return Ok(None) };
        let mut condition_count = 0;
        expression.visit_conditions(&mut |_, _| {
            condition_count += 1;
            if condition_count > MAX_CONDITION_COUNT {
                let message = format!("The filter has more than {MAX_CONDITION_COUNT} conditions.");
                return Err(ApiError::new(error_code, message));
            }
            Ok(())
        })?;
        Ok(Some(Self(expression.into())))
    }

    /// Returns the filter that matches what both `self` and `other` match.
    pub fn intersect_with(self, other: Self) -> Self {
        Self(Expression::And(vec![self.0, other.0]).into())
    }

    /// Returns the filter that reads stored prices where price lists apply.
    pub fn ignore_price_lists(self) -> Self {
        Self(Expression::Stored(vec![self.0]).into())
    }

    /// Calls `visit` with the full path of each condition, and with whether the condition depends
    /// on the attributes nested in that path.
    pub fn visit_paths(
        &self,
        mut visit: impl FnMut(&str, bool) -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        self.0.visit_conditions(&mut |path, condition| {
            visit(path, matches!(condition, Condition::Exists | Condition::IsEmpty))
        })
    }

    /// Returns the number of conditions whose path satisfies `predicate`.
    pub fn count_conditions(&self, predicate: impl Fn(&str) -> bool) -> usize {
        let mut count = 0;
        self.0.visit_paths(&mut |path| count += usize::from(predicate(path)));
        count
    }

    /// Returns the paths of the element conditions that an element satisfies without having any
    /// attribute that they name, as in `prices.{42 NOT EXISTS}`.
    pub fn list_negative_element_paths(&self) -> Vec<&str> {
        let mut paths = Vec::new();
        self.0.collect_negative_element_paths(&mut paths);
        paths
    }

    /// Checks that `settings` allow every attribute and operator.
    pub fn validate(&self, settings: &Settings, error_code: ErrorCode) -> Result<(), ApiError> {
        self.0.visit_conditions(&mut |path, condition| {
            let features = settings.get_filterable_features(path);
            let message = match features.filter(FilterableFeatures::is_filterable) {
                None => format!(
                    "Attribute `{path}` is not filterable. {}",
                    describe_filterable_attributes(settings)
                ),
                Some(features) => match condition.find_missing_feature(features.filter) {
                    None => return Ok(()),
                    Some((feature, operators)) => format!(
                        "Filter operators {operators} are not allowed for the attribute `{path}`. \
                         Enable `features.filter.{feature}` in the first rule of \
                         `filterableAttributes` that matches it."
                    ),
                },
            };
            Err(ApiError::new(error_code, message))
        })
    }

    /// Resolves the filter against the dictionaries of `segment`. Call [`Self::validate`] first: an
    /// attribute without a column has no values.
    pub fn bind_segment<'a>(&'a self, segment: &'a SegmentView) -> SegmentFilter<'a> {
        SegmentFilter::new(&self.0, segment, None)
    }

    /// Like [`Self::bind_segment`]. Once `work` is canceled, evaluations end early with a wrong
    /// result, so the caller must check for that before it uses one.
    pub fn bind_cancelable<'a>(
        &'a self,
        segment: &'a SegmentView,
        work: &'a WorkContext,
    ) -> SegmentFilter<'a> {
        SegmentFilter::new(&self.0, segment, Some(work))
    }

    /// Whether [`Self::open_field`] could restrict a field.
    pub fn has_element_condition(&self) -> bool {
        self.0.has_element_condition()
    }

    /// Whether the filter has an element condition, negated or not.
    pub(crate) fn reads_elements(&self) -> bool {
        self.0.reads_elements()
    }

    /// Returns the filter with each condition replaced by the result of `map`.
    pub(crate) fn map_conditions(&self, map: &impl Fn(&Condition) -> Condition) -> Self {
        Self(self.0.map_conditions(map).into())
    }

    /// Returns the matching rows of `columns`, which belong to no segment.
    pub(crate) fn select_rows(&self, columns: &Columns) -> Bitmap {
        let table = columns.get_table();
        let root = Binder::from_table(table).bind_expression(&self.0);
        root.select_documents(&Bitmap::from_range(0..table.get_document_count()))
    }

    /// Opens the field at `path` for facets and sorting. If `filter` has element conditions on an
    /// object that holds the field, only the elements that satisfy one of them have values.
    pub fn open_field<'a>(
        filter: Option<&Self>,
        segment: &'a SegmentView,
        path: &str,
    ) -> FieldView<'a> {
        match filter.filter(|_| path.contains('.')) {
            Some(filter) => Binder::new(segment, None).open_restricted_field(&filter.0, path),
            None => FieldView::new(segment, path),
        }
    }

    /// Returns the live matching documents of each segment of `index`.
    pub fn evaluate(&self, index: &IndexView) -> Vec<Bitmap> {
        index.segments().iter().map(|segment| self.bind_segment(segment).evaluate()).collect()
    }
}

/// Returns a sentence that lists the filterable attributes, for error messages.
pub fn describe_filterable_attributes(settings: &Settings) -> String {
    let rules =
        settings.filterable_attributes.iter().filter(|rule| rule.features().is_filterable());
    let mut patterns: Vec<&str> =
        rules.flat_map(|rule| rule.patterns()).map(String::as_str).collect();
    if patterns.is_empty() {
        return "This index does not have configured filterable attributes.".to_owned();
    }
    patterns.sort_unstable();
    format!("Available filterable attribute patterns are: `{}`.", patterns.join("`, `"))
}

fn parse_json(
    json: &Value,
    depth: usize,
    error_code: ErrorCode,
) -> Result<Option<Expression>, ApiError> {
    match json {
        Value::Null if depth == 0 => Ok(None),
        Value::String(text) => parser::parse_expression(text, error_code),
        Value::Array(elements) if depth < 2 => {
            let operands = elements
                .iter()
                .filter_map(|element| parse_json(element, depth + 1, error_code).transpose());
            let operands = operands.collect::<Result<Vec<_>, _>>()?;
            let join =
                if depth == 0 { Expression::join_with_and } else { Expression::join_with_or };
            Ok((!operands.is_empty()).then(|| join(operands)))
        }
        _ => {
            let expected = if depth < 2 { "String, Array" } else { "String" };
            let message = format!(
                "Invalid syntax for the filter parameter: `expected {expected}, found: {:.200}`.",
                json.to_string()
            );
            Err(ApiError::new(error_code, message))
        }
    }
}

impl Expression {
    /// Returns the path and the condition of a range that compares only numbers.
    fn as_interval(&self) -> Option<(&str, &Condition)> {
        let Self::Condition { path, condition } = self else { return None };
        condition.is_interval().then_some((path, condition))
    }

    /// Returns the path of a condition, or of the first one of a conjunction.
    fn find_first_path(&self) -> Option<&str> {
        match self {
            Self::Condition { path, .. } => Some(path),
            Self::And(operands) => operands.first()?.find_first_path(),
            _ => None,
        }
    }

    /// Also nests adjacent intervals on one attribute, such as the two bounds of a range slider, in
    /// a conjunction of their own.
    fn join_with_and(operands: Vec<Self>) -> Self {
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
    fn join_with_or(operands: Vec<Self>) -> Self {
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
    fn collect_negative_element_paths<'a>(&'a self, paths: &mut Vec<&'a str>) -> bool {
        let mut count_matches = |operands: &'a [Arc<Self>]| {
            operands.iter().filter(|it| it.collect_negative_element_paths(paths)).count()
        };
        match self {
            Self::Condition { .. } => false,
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

    fn reads_elements(&self) -> bool {
        match self {
            Self::Elements { .. } => true,
            Self::Condition { .. } => false,
            Self::Not(operand) => operand.reads_elements(),
            Self::And(operands) | Self::Or(operands) | Self::Stored(operands) => {
                operands.iter().any(|operand| operand.reads_elements())
            }
        }
    }

    fn map_conditions(&self, map: &impl Fn(&Condition) -> Condition) -> Self {
        let map_operands = |operands: &[Arc<Self>]| {
            operands.iter().map(|operand| operand.map_conditions(map).into()).collect()
        };
        match self {
            Self::Condition { path, condition } => {
                Self::Condition { path: path.clone(), condition: map(condition) }
            }
            Self::Elements { path, inner } => {
                Self::Elements { path: path.clone(), inner: inner.map_conditions(map).into() }
            }
            Self::Not(operand) => Self::Not(operand.map_conditions(map).into()),
            Self::And(operands) => Self::And(map_operands(operands)),
            Self::Or(operands) => Self::Or(map_operands(operands)),
            Self::Stored(operands) => Self::Stored(map_operands(operands)),
        }
    }

    fn matches_empty_object(&self) -> bool {
        self.collect_negative_element_paths(&mut Vec::new())
    }

    fn has_element_condition(&self) -> bool {
        match self {
            Self::Elements { .. } => true,
            Self::Condition { .. } | Self::Not(_) => false,
            Self::And(operands) | Self::Or(operands) | Self::Stored(operands) => {
                operands.iter().any(|operand| operand.has_element_condition())
            }
        }
    }

    fn visit_paths(&self, visit: &mut impl FnMut(&str)) {
        let _ = self.visit_conditions(&mut |path, _| {
            visit(path);
            Ok(())
        });
    }

    fn visit_conditions(
        &self,
        visit: &mut impl FnMut(&str, &Condition) -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        match self {
            Self::Condition { path, condition } => visit(path, condition),
            Self::Not(operand) | Self::Elements { inner: operand, .. } => {
                operand.visit_conditions(visit)
            }
            Self::And(operands) | Self::Or(operands) | Self::Stored(operands) => {
                operands.iter().try_for_each(|operand| operand.visit_conditions(visit))
            }
        }
    }
}
