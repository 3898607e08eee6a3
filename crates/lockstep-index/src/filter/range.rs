//! A condition on a range, which has every integer between two bounds of an element.

use std::ops::Bound::{Excluded, Included, Unbounded};

use lockstep_codec::row_kernels::visit_set_bits;
use lockstep_types::WorkContext;

use super::Condition;
use super::condition::convert_to_numbers;
use crate::columns::rows::RowBlock;
use crate::columns::{BATCH_SIZE, RangeBounds, Span, compact_ordinals};

pub(super) struct RangeTest<'a> {
    bounds: RangeBounds<'a>,
    /// The integers that satisfy the condition, ascending. None is empty.
    accepted: Vec<Span>,
    /// The test of a canceled request matches nothing.
    work: Option<&'a WorkContext>,
}

impl<'a> RangeTest<'a> {
    /// No statistic estimates it.
    pub const SELECTIVITY: f64 = 0.5;

    pub fn new(
        bounds: RangeBounds<'a>,
        condition: &Condition,
        work: Option<&'a WorkContext>,
    ) -> Self {
        let mut accepted = match condition {
            Condition::Exists => vec![Span::OPEN],
            Condition::In(literals) => {
                let numbers = literals.iter().filter_map(|literal| literal.get_equal_number());
                numbers
                    .map(|it| Span { first: Span::round_up(it), last: Span::round_down(it) })
                    .collect()
            }
            Condition::Range(lower, upper) => {
                Vec::from_iter(convert_to_numbers(lower, upper).map(|(lower, upper)| Span {
                    first: match lower {
                        Included(number) => Span::round_up(number),
                        Excluded(number) => Span::round_down(number) + 1,
                        Unbounded => Span::OPEN.first,
                    },
                    last: match upper {
                        Included(number) => Span::round_down(number),
                        Excluded(number) => Span::round_up(number) - 1,
                        Unbounded => Span::OPEN.last,
                    },
                }))
            }
            _ => Vec::new(),
        };
        accepted.retain(|span| !span.is_empty());
        accepted.sort_unstable();
        Self { bounds, accepted, work }
    }

    fn matches_span(&self, span: Span) -> bool {
        let index = self.accepted.partition_point(|it| it.last < span.first);
        !span.is_empty() && self.accepted.get(index).is_some_and(|it| it.first <= span.last)
    }

    /// Moves the matching ordinals to the front, in their original order, and returns their count.
    pub fn retain_matches(&self, ordinals: &mut [u32]) -> usize {
        if self.work.is_some_and(|work| work.check_cancellation().is_err()) {
            return 0;
        }
        let spans = ordinals.chunks(BATCH_SIZE).flat_map(|batch| self.bounds.read_spans(batch));
        let mut results = Vec::from_iter(spans.map(|span| self.matches_span(span))).into_iter();
        compact_ordinals(ordinals, |_| results.next() == Some(true))
    }

    /// Clears the bits of the rows that do not match.
    pub fn retain_rows(&self, block: &RowBlock<'_>, mask: &mut [u64]) {
        let mut rows = Vec::new();
        visit_set_bits(mask, |row| rows.push(row));
        for rows in rows.chunks(BATCH_SIZE) {
            let ordinals = Vec::from_iter(rows.iter().map(|&row| block.ordinals[row]));
            for (row, span) in rows.iter().zip(self.bounds.read_spans(&ordinals)) {
                mask[row / 64] ^= u64::from(!self.matches_span(span)) << (row % 64);
            }
        }
    }
}
