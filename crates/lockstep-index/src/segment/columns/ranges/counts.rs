//! The counts of a range in any number of segments.

use itertools::Itertools;
use lockstep_types::{ApiError, ErrorCode};

use super::Span;
use crate::columns::{ColumnCounts, FacetCounts, Number};

/// Its size follows the number of distinct bounds, however wide the spans are.
#[derive(Default)]
pub struct RangeCounts {
    /// Each is an integer, and by how much its count exceeds that of the previous one.
    steps: foldhash::HashMap<i64, i64>,
}

impl RangeCounts {
    /// The most integers that a facet lists or compares.
    pub const MAX_VALUE_COUNT: usize = 100_000;

    pub(super) fn add_span(&mut self, span: Span, count: u32) {
        *self.steps.entry(span.first).or_default() += i64::from(count);
        *self.steps.entry(span.last + 1).or_default() -= i64::from(count);
    }

    /// Fails if the facet of the range at `path` needs more than [`Self::MAX_VALUE_COUNT`] values.
    pub fn check_value_count(path: &str, value_count: usize) -> Result<(), ApiError> {
        if value_count <= Self::MAX_VALUE_COUNT {
            return Ok(());
        }
        let message = format!(
            "The facet `{path}` needs more than {} integers of the range. Use `alpha` order with a \
             smaller `maxValuesPerFacet`, or filter out the elements with the widest bounds.",
            Self::MAX_VALUE_COUNT
        );
        Err(ApiError::new(ErrorCode::InvalidSearchFacets, message))
    }

    /// With `value_limit`, the result has only that many first values, and the numeric bounds.
    pub fn list_values(
        self,
        path: &str,
        value_limit: Option<usize>,
    ) -> Result<FacetCounts<'static>, ApiError> {
        let steps = self.steps.into_iter().filter(|&(_, step)| step != 0).sorted_unstable();
        let steps = Vec::from_iter(steps);
        let pieces = steps.iter().tuple_windows().scan(0, |count, (start, end)| {
            *count += start.1;
            Some((start.0..end.0, *count as u32))
        });
        let convert = |integer: i64| Number::from_f64(integer as f64);
        let values = (pieces.filter(|&(_, count)| count > 0))
            .flat_map(|(integers, count)| integers.map(move |it| (convert(it), count)));
        let max_count = value_limit.unwrap_or(usize::MAX).clamp(1, Self::MAX_VALUE_COUNT + 1);
        let values = Vec::from_iter(values.take(max_count));
        Self::check_value_count(path, values.len())?;
        Ok(FacetCounts {
            columns: vec![ColumnCounts::from_counted_numbers(values.into_iter())],
            maximum: steps.last().map(|&(end, _)| convert(end - 1)),
            price_bound: None,
        })
    }
}
