//! Filter expressions: parsing, validation against the settings, and evaluation over columns.
//!
//! `docs/filters.md` defines the grammar and the comparison rules.

mod bind;
mod budget;
mod condition;
mod deletion;
mod documents;
mod elements;
mod evaluate;
mod expression;
mod lexer;
mod list_ids;
mod node;
mod parser;
mod plan;
mod range;
mod rule_selection;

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
use self::documents::DocumentList;
pub use self::documents::IdSet;
pub use self::elements::ElementRules;
pub use self::evaluate::{SegmentFilter, Selection, SplitFilter};
use self::expression::Expression;
pub use self::lexer::{format_name, format_value};
pub use self::plan::select_matches;
use crate::columns::{Columns, ElementSelection, FieldView, RangeField};
use crate::{FilterableFeatures, IndexView, SegmentView, Settings, get_top_level_name};

/// Deepest nesting of parentheses, braces and `NOT`.
pub const MAX_FILTER_DEPTH: usize = 150;

/// Most conditions in one filter. An `IN` list counts as one, and so do equalities or `CONTAINS`
/// conditions on one attribute that `OR` joins.
pub const MAX_CONDITION_COUNT: usize = 10_000;

/// A parsed filter, independent of any index. Clones and intersections share its conditions.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct Filter(Arc<Expression>);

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

    /// Returns the filter that matches what any of `filters` matches. There is at least one.
    pub fn unite_all(filters: impl IntoIterator<Item = Self>) -> Self {
        let mut operands = Vec::from_iter(filters.into_iter().map(|filter| filter.0));
        Self(if operands.len() == 1 { operands.remove(0) } else { Expression::Or(operands).into() })
    }

    pub fn negate(self) -> Self {
        Self(Expression::Not(self.0).into())
    }

    /// Matches the documents that have one of `ids` as their `primary_key`.
    pub fn from_ids(ids: Arc<IdSet>, primary_key: &str) -> Self {
        let list = DocumentList::Ids { ids, primary_key: primary_key.to_owned() };
        Self(Expression::Documents(list).into())
    }

    pub fn from_sequences(sequences: impl IntoIterator<Item = u64>) -> Self {
        Self(Expression::Documents(DocumentList::Sequences(Vec::from_iter(sequences))).into())
    }

    /// Whether an equality or a list, outside a negation, compares `path` with `value`.
    pub(crate) fn compares_with(&self, path: &str, value: &Literal) -> bool {
        self.0.compares_with(path, value)
    }

    /// Returns the `other` of the call of [`Self::intersect_with`] that made this filter.
    pub fn get_second_operand(&self) -> Self {
        let Expression::And(operands) = &*self.0 else { panic!("the filter is no intersection") };
        Self(operands[1].clone())
    }

    /// Matches the documents in which a string or number at `path` has exactly this `spelling`.
    pub fn from_spelling(path: &str, spelling: &str) -> Self {
        let condition = Condition::Spellings(vec![spelling.to_owned()]);
        Self(Expression::Condition { path: path.to_owned(), condition }.into())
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

    /// Like [`Self::open_field`], for the range whose bounds have the paths `bounds`.
    pub fn open_range<'a>(
        filter: Option<&Self>,
        segment: &'a SegmentView,
        bounds: &[String; 2],
    ) -> RangeField<'a> {
        let array = get_top_level_name(&bounds[0]);
        RangeField::new(segment, bounds, filter.and_then(|it| it.select_elements(segment, array)))
    }

    /// Whether the filter has an element condition on the top-level `array` that is not negated.
    pub fn selects_elements(&self, array: &str) -> bool {
        self.0.list_selecting_conditions().iter().any(|(_, path, _)| *path == array)
    }

    /// Returns the elements that satisfy one of those conditions, if there are any.
    pub fn select_elements<'a>(
        &self,
        segment: &'a SegmentView,
        array: &str,
    ) -> Option<ElementSelection<'a>> {
        Binder::new(segment, None).select_elements(&self.0, |path| path == array)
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
