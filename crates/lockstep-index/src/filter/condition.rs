//! Conditions on one attribute, and the codes of a column that satisfy them.

use std::cmp::Ordering;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::Range;

use crate::FilterFeatures;
use crate::columns::{
    CodeSet, Column, EMPTY_CODE, NULL_CODE, Number, OTHER_CODE, is_quantity, normalize_facet_text,
};

#[derive(Clone, Debug)]
pub(super) struct Literal {
    /// Normalized.
    pub text: String,
    number: Option<Number>,
    /// Whether the literal also equals numeric strings that spell its value differently.
    is_quantity: bool,
}

#[derive(Clone, Debug)]
pub(super) enum Condition {
    In(Vec<Literal>),
    Range(Bound<Literal>, Bound<Literal>),
    StartsWith(String),
    Contains(String),
    Exists,
    IsNull,
    IsEmpty,
}

impl Literal {
    pub fn new(text: &str, is_quoted: bool) -> Self {
        let text = normalize_facet_text(text);
        Self { number: Number::parse(&text), is_quantity: !is_quoted && is_quantity(&text), text }
    }

    fn collect_equal_codes(&self, column: &Column, ranges: &mut Vec<Range<u32>>) {
        ranges.push(column.find_equal_strings(&self.text));
        if let Some(expected) = self.number {
            let codes = column.find_numbers(|number| number.cmp(&expected)).filter(|&code| {
                let text = column.get_normalized(code);
                text.is_empty() || text == self.text || (self.is_quantity && is_quantity(text))
            });
            ranges.extend(codes.map(to_range));
        }
    }
}

impl Condition {
    /// Returns the feature that the condition needs and `features` lack, and its operators.
    pub fn find_missing_feature(
        &self,
        features: FilterFeatures,
    ) -> Option<(&'static str, &'static str)> {
        match self {
            Self::In(_) if !features.equality => Some(("equality", "`=`, `!=` and `IN`")),
            Self::Range(..) if !features.comparison => {
                Some(("comparison", "`<`, `<=`, `>`, `>=` and `TO`"))
            }
            _ => None,
        }
    }

    /// Returns the codes of `column` that satisfy the condition.
    pub fn resolve_codes(&self, column: &Column) -> CodeSet {
        let mut ranges = Vec::new();
        match self {
            Self::Exists => ranges.push(OTHER_CODE..column.get_code_count()),
            Self::IsNull => ranges.push(to_range(NULL_CODE)),
            Self::IsEmpty => ranges.push(to_range(EMPTY_CODE)),
            Self::In(literals) => {
                literals
                    .iter()
                    .for_each(|literal| literal.collect_equal_codes(column, &mut ranges));
            }
            Self::Range(lower, upper) => {
                let [lower_text, upper_text] =
                    [lower, upper].map(|bound| bound.as_ref().map(|literal| literal.text.as_str()));
                let compare_text = |text: &str| compare_to_range(text, lower_text, upper_text);
                ranges.push(column.find_strings(compare_text));
                match to_numeric_bound(lower).zip(to_numeric_bound(upper)) {
                    Some((lower, upper)) => {
                        ranges.push(
                            column.find_numbers(|number| compare_to_range(number, lower, upper)),
                        );
                    }
                    None => ranges.extend(column.find_numeric_strings(compare_text).map(to_range)),
                }
            }
            Self::StartsWith(prefix) => {
                let compare = |text: &str| {
                    if text.starts_with(prefix) { Ordering::Equal } else { text.cmp(prefix) }
                };
                ranges.push(column.find_strings(compare));
                ranges.extend(column.find_numeric_strings(compare).map(to_range));
            }
            Self::Contains(pattern) => {
                let codes = column
                    .find_numeric_strings(|_| Ordering::Equal)
                    .chain(column.get_string_codes());
                ranges.extend(
                    codes
                        .filter(|&code| column.get_normalized(code).contains(pattern))
                        .map(to_range),
                );
            }
        }
        CodeSet::new(ranges)
    }
}

fn to_range(code: u32) -> Range<u32> {
    code..code + 1
}

fn to_numeric_bound(bound: &Bound<Literal>) -> Option<Bound<Number>> {
    Some(match bound {
        Included(literal) => Included(literal.number?),
        Excluded(literal) => Excluded(literal.number?),
        Unbounded => Unbounded,
    })
}

/// Returns `Less` below the range, `Equal` inside it and `Greater` above it.
fn compare_to_range<T: Ord>(value: T, lower: Bound<T>, upper: Bound<T>) -> Ordering {
    match (lower, upper) {
        (Included(bound), _) if value < bound => Ordering::Less,
        (Excluded(bound), _) if value <= bound => Ordering::Less,
        (_, Included(bound)) if value > bound => Ordering::Greater,
        (_, Excluded(bound)) if value >= bound => Ordering::Greater,
        _ => Ordering::Equal,
    }
}
