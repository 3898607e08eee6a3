//! Conditions on the timestamps of December 9999.
//!
//! An index of analyzer 2 stores the last of them as they are written, so their codes are not in the
//! order of their instants. Each is therefore compared separately.

use std::collections::HashSet;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::Range;

use super::condition::{Condition, Literal, compare_to_range, remove_codes, to_range};
use crate::columns::{Column, normalize_last_month_timestamp};

impl Condition {
    fn has_last_month_literal(&self) -> bool {
        match self {
            Self::In(literals) => literals.iter().any(|literal| literal.is_in_last_month),
            Self::Range(lower, upper) => [lower, upper]
                .iter()
                .any(|bound| matches!(bound, Included(it) | Excluded(it) if it.is_in_last_month)),
            _ => false,
        }
    }

    /// Replaces the timestamps of the month in `ranges` by those that satisfy the condition.
    pub fn correct_last_month_codes(&self, column: &Column, ranges: &mut Vec<Range<u32>>) {
        if !self.has_last_month_literal() {
            return;
        }
        let instants: HashSet<_> = match self {
            Self::In(literals) => literals.iter().filter_map(get_instant).collect(),
            _ => HashSet::new(),
        };
        let codes = column.find_last_month_codes();
        let text_matches: HashSet<_> =
            ranges.iter().flat_map(|it| it.start.max(codes.start)..it.end.min(codes.end)).collect();
        let is_match = |&code: &u32| {
            let written = column.get_written_text(code);
            match (self, normalize_last_month_timestamp(&written)) {
                (_, None) => text_matches.contains(&code),
                (Self::Range(lower, upper), Some(instant)) => {
                    let [(first, lower), (second, upper)] =
                        [lower, upper].map(|bound| select_operands(bound, &written, &instant));
                    compare_to_range(first, lower, Unbounded).is_eq()
                        && compare_to_range(second, Unbounded, upper).is_eq()
                }
                (_, Some(instant)) => instants.contains(&instant),
            }
        };
        remove_codes(ranges, codes.clone());
        ranges.extend(codes.filter(is_match).map(to_range));
    }
}

fn get_instant(literal: &Literal) -> Option<String> {
    match literal.is_timestamp {
        true => Some(literal.text.clone()),
        false => normalize_last_month_timestamp(&literal.text),
    }
}

/// Returns the texts of a value and of `bound` that compare: their instants if `bound` is a timestamp.
fn select_operands(
    bound: &Bound<Literal>,
    written: &str,
    instant: &str,
) -> (String, Bound<String>) {
    let mut value = written;
    let bound = bound.as_ref().map(|literal| {
        get_instant(literal).inspect(|_| value = instant).unwrap_or_else(|| literal.text.clone())
    });
    (value.to_owned(), bound)
}
