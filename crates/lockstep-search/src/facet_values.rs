//! Selects the values of a facet. The count of each is the total of the filter `attribute = "value"`.

use std::cmp::Reverse;
use std::ops::Range;

use lockstep_index::FacetOrder;
use lockstep_index::columns::{ColumnValue, Number, ValueCount, ValueKey};
use lockstep_index::filter::find_equal_number;
use lockstep_types::{WorkContext, WorkError};

/// The charge for each value that a facet holds at once, which bounds its memory.
const RETAINED_VALUE_UNITS: u64 = 500;
/// A facet in count order drops its rarest values when it has this many more than twice its limit.
const MIN_DROPPED_VALUE_COUNT: usize = 1024;
/// These numbers are written with at most 19 digits.
const SHORT_MAGNITUDES: Range<f64> = 0.01..1e19;

pub(crate) struct ValueSelection<'s> {
    pub order: FacetOrder,
    pub limit: usize,
    /// Tests a spelling.
    pub accept: Option<&'s dyn Fn(ColumnValue) -> bool>,
    /// Returns how many documents or groups count for both values.
    pub count_overlap: &'s dyn Fn([ColumnValue; 2]) -> u64,
    pub work: &'s WorkContext,
}

impl ValueSelection<'_> {
    /// Returns the first `limit` values in `order`, each in its smallest accepted spelling.
    /// `spellings` ascend.
    pub fn select_values<'a>(
        &self,
        spellings: impl Iterator<Item = ValueCount<'a>>,
    ) -> Result<Vec<ValueCount<'a>>, WorkError> {
        let (mut values, mut numbers) = (Vec::<ValueCount<'a>>::new(), Vec::new());
        let mut charged_count = MIN_DROPPED_VALUE_COUNT;
        // The current value, the count of its spellings so far, and its index in `values`.
        let (mut identity, mut total, mut entry_index) = (None, 0, None::<usize>);
        for ValueCount { value, count } in spellings {
            if identity != Some((value.normalized, value.key)) {
                (identity, total, entry_index) = (Some((value.normalized, value.key)), 0, None);
                if self.must_trim(values.len())
                    && values.last().is_none_or(|it| it.value.key != value.key)
                {
                    if self.order == FacetOrder::Alpha {
                        break;
                    }
                    self.keep_first(&mut values);
                }
            }
            total += count;
            let json_number = match value.key {
                ValueKey::Number(number) if value.normalized.is_empty() => Some(number),
                _ => None,
            };
            if let Some(number) = json_number {
                numbers.pop_if(|(last, _)| *last == number);
                numbers.push((number, total));
            }
            if let Some(index) = entry_index {
                values[index].count += count;
                continue;
            } else if self.accept.is_some_and(|accept| !accept(value)) {
                continue;
            }
            let mut count = total + json_number.map_or(0, |it| self.count_long_spelling(it));
            if let Some((number, number_count)) = find_equal_entry(value, &numbers) {
                self.work.check_cancellation()?;
                let number_value = ColumnValue::from_number(number);
                count = count + number_count - (self.count_overlap)([number_value, value]);
                // A number and a string with the same text would be duplicate keys of the response.
                if number.to_string() == value.normalized
                    && let Some(index) = values.iter().rposition(|it| it.value == number_value)
                {
                    (values[index].count, entry_index) = (count, Some(index));
                    continue;
                }
            }
            entry_index = Some(values.len());
            values.push(ValueCount { value, count });
            if values.len() > charged_count {
                self.work.charge_units(MIN_DROPPED_VALUE_COUNT as u64 * RETAINED_VALUE_UNITS)?;
                charged_count += MIN_DROPPED_VALUE_COUNT;
            }
        }
        self.keep_first(&mut values);
        Ok(values)
    }

    /// Counts the documents that have `number` only as a string of over 19 digits. That is no numeric
    /// string, so `alpha` order may reach its limit between the two.
    #[inline]
    fn count_long_spelling(&self, number: Number) -> u64 {
        if self.order != FacetOrder::Alpha || SHORT_MAGNITUDES.contains(&number.to_f64().abs()) {
            return 0;
        }
        let text = &number.to_string();
        let string = ColumnValue::from_text(text, text);
        match string.key {
            ValueKey::Number(_) => 0,
            ValueKey::String(_) => {
                (self.count_overlap)([string; 2])
                    - (self.count_overlap)([ColumnValue::from_number(number), string])
            }
        }
    }

    fn must_trim(&self, value_count: usize) -> bool {
        match self.order {
            FacetOrder::Alpha => value_count >= self.limit,
            _ => {
                value_count >= self.limit.saturating_mul(2).saturating_add(MIN_DROPPED_VALUE_COUNT)
            }
        }
    }

    fn keep_first(&self, values: &mut Vec<ValueCount<'_>>) {
        if self.order != FacetOrder::Alpha {
            values.sort_by_key(|entry| Reverse(entry.count));
        }
        values.truncate(self.limit);
    }
}

/// Returns the entry of the ascending JSON `numbers` that a filter on the string `value` matches too.
#[inline]
fn find_equal_entry(value: ColumnValue<'_>, numbers: &[(Number, u64)]) -> Option<(Number, u64)> {
    if numbers.is_empty() || value.normalized.is_empty() {
        return None;
    }
    // This is much cheaper than reading the string as a filter does.
    let number = match value.key {
        ValueKey::Number(number) => number,
        ValueKey::String(text) => Number::parse(text)?,
    };
    let entry = numbers[numbers.binary_search_by_key(&number, |it| it.0).ok()?];
    (find_equal_number(value.normalized) == Some(number)).then_some(entry)
}
