//! Reads the integers that the bounds of an element enclose.

use crate::columns::layout::{BLANK_CODE, MISSING_CODE, NULL_CODE};
use crate::columns::{Column, ColumnKind, ColumnValue, FieldView, Number, Scope};

/// Bounds saturate at this magnitude (2^53), below which every integer is an exact `f64`.
const MAX_MAGNITUDE: i64 = 1 << 53;

/// The integers from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Span {
    pub first: i64,
    pub last: i64,
}

impl Span {
    /// An element without bounds.
    pub(crate) const OPEN: Self = Self { first: -MAX_MAGNITUDE - 1, last: MAX_MAGNITUDE + 1 };
    const EMPTY: Self = Self { first: i64::MAX, last: i64::MIN };

    #[inline]
    pub(crate) fn round_down(number: Number) -> i64 {
        let number = number.to_f64().clamp(-MAX_MAGNITUDE as f64, MAX_MAGNITUDE as f64);
        // Unlike `floor`, this needs no call on any target.
        number as i64 - i64::from((number as i64) as f64 > number)
    }

    #[inline]
    pub(crate) fn round_up(number: Number) -> i64 {
        let integer = Self::round_down(number);
        integer + i64::from((integer as f64) < number.to_f64() && integer < MAX_MAGNITUDE)
    }

    pub(crate) fn is_empty(self) -> bool {
        self.first > self.last
    }

    /// Returns the integers that a facet counts. Of an open span, that is the bound that it has.
    pub(super) fn get_counted(self) -> Option<Self> {
        match (self.first == Self::OPEN.first, self.last == Self::OPEN.last) {
            _ if self.is_empty() => None,
            (false, false) => Some(self),
            (false, true) => Some(Self { last: self.first, ..self }),
            (true, false) => Some(Self { first: self.last, ..self }),
            (true, true) => None,
        }
    }

    /// Returns the facet value of an integer of a counted span.
    pub fn create_value(integer: i64) -> ColumnValue<'static> {
        ColumnValue::from_number(Number::from_f64(integer as f64))
    }
}

/// The lower and the upper bound in a table of elements, or in documents that have one object.
pub(crate) struct RangeBounds<'a>(pub(super) [FieldView<'a>; 2]);

impl<'a> RangeBounds<'a> {
    pub fn new(scope: Scope<'a>, paths: &[String; 2]) -> Self {
        Self(paths.each_ref().map(|path| scope.open_field(ColumnKind::Values, path)))
    }

    /// Returns the span of each of at most `BATCH_SIZE` `ordinals`. A missing, null or blank bound is
    /// open. One that has no number makes the span empty, and of several numbers the outermost counts.
    pub fn read_spans(&self, ordinals: &[u32]) -> Vec<Span> {
        let mut spans = vec![Span::EMPTY; ordinals.len()];
        visit_bounds(&self.0[0], ordinals, |index, bound| {
            let first = bound.map_or(Span::OPEN.first, Span::round_up);
            spans[index].first = spans[index].first.min(first);
        });
        visit_bounds(&self.0[1], ordinals, |index, bound| {
            let last = bound.map_or(Span::OPEN.last, Span::round_down);
            spans[index].last = spans[index].last.max(last);
        });
        spans
    }
}

/// Calls `visit` with the index of each of `ordinals` and each of its numbers, or `None` if it is open.
#[inline]
fn visit_bounds(field: &FieldView, ordinals: &[u32], mut visit: impl FnMut(usize, Option<Number>)) {
    let mut visit_code = |index, column: Option<&Column>, code| match (column, code) {
        (None, _) | (_, MISSING_CODE | NULL_CODE | BLANK_CODE) => visit(index, None),
        (Some(column), _) if column.get_numeric_codes().contains(&code) => {
            visit(index, Some(column.get_number(code)))
        }
        _ => {}
    };
    if let Some(column) = field.base.as_ref().filter(|_| !field.has_layers()) {
        return column.open_forward().visit_codes(ordinals, |index, codes| {
            codes.for_each(|code| visit_code(index, Some(column), code))
        });
    }
    for (index, &ordinal) in ordinals.iter().enumerate() {
        match field.get_column(field.find_run(ordinal)) {
            Some(column) => (column.open_forward().iterate_codes(ordinal))
                .for_each(|code| visit_code(index, Some(column), code)),
            None => visit_code(index, None, MISSING_CODE),
        }
    }
}
