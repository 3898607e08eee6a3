//! Counts documents by the ranges between ascending bounds. The last range has no end, and a document
//! counts once for each range in which it has a number.

use croaring::Bitmap;
use itertools::Itertools;

use super::{Column, ColumnValue, FieldView, Number, ValueKey, visit_batches};

/// Returns the index of the range that has `value`.
#[inline]
pub fn find_range(bounds: &[Number], value: ColumnValue<'_>) -> Option<usize> {
    let ValueKey::Number(number) = value.key else { return None };
    bounds.partition_point(|bound| *bound <= number).checked_sub(1)
}

impl<'a> Column<'a> {
    /// Returns the first code of each range, and the end of the last.
    pub(super) fn find_range_codes(&self, bounds: &[Number]) -> Vec<u32> {
        let starts = bounds.iter().map(|bound| self.find_numbers(|it| it.cmp(bound)).start);
        starts.chain([self.get_numeric_codes().end]).collect()
    }

    fn count_ranges(&self, bounds: &[Number], documents: &Bitmap, counts: &mut [u64]) {
        let (codes, forward) = (self.find_range_codes(bounds), self.open_forward());
        // The first and the last tally are outside all ranges.
        let find_tally = |code: u32| codes.partition_point(|start| *start <= code);
        let mut tallies = vec![0; codes.len() + 1];
        visit_batches(documents, |batch| match forward.is_multi_valued() {
            true => forward.visit_codes(batch, |_, codes| {
                codes.map(find_tally).dedup().for_each(|index| tallies[index] += 1)
            }),
            false => forward.visit_slots(batch, |_, code| tallies[find_tally(code as u32)] += 1),
        });
        counts.iter_mut().zip(&tallies[1..]).for_each(|(count, tally)| *count += tally);
    }
}

impl FieldView<'_> {
    /// Adds `documents` to the count of each range.
    pub(super) fn count_ranges(&self, bounds: &[Number], documents: &Bitmap, counts: &mut [u64]) {
        if let Some(prices) = &self.prices {
            let mut unpriced = Vec::new();
            visit_batches(documents, |batch| {
                prices.visit_numbers(batch, |index, number| match number {
                    Some(number) => find_range(bounds, ColumnValue::from_number(number))
                        .into_iter()
                        .for_each(|range| counts[range] += 1),
                    None => unpriced.push(batch[index]),
                })
            });
            prices.stored.count_ranges(bounds, &Bitmap::of(&unpriced), counts);
        } else if self.restriction.is_some() {
            self.count_ranges_by_value(bounds, documents.iter(), counts);
        } else {
            let parts = self.partition_by_run(documents).filter(|(.., part)| !part.is_empty());
            parts.for_each(|(_, column, part)| column.count_ranges(bounds, &part, counts));
        }
    }

    /// Like [`Self::count_ranges`], for few documents in any order.
    pub(super) fn count_ranges_by_value(
        &self,
        bounds: &[Number],
        ordinals: impl Iterator<Item = u32>,
        counts: &mut [u64],
    ) {
        let mut last_ordinals = vec![None; bounds.len()];
        for ordinal in ordinals {
            self.visit_facet_values(ordinal, |value| {
                if let Some(range) = find_range(bounds, value) {
                    counts[range] +=
                        u64::from(last_ordinals[range].replace(ordinal) != Some(ordinal));
                }
            });
        }
    }
}
