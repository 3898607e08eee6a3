//! The counts of a facet in several columns, and their merge by value.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::layout::FIRST_VALUE_CODE;
use super::value::decode_text;
use super::{Column, ColumnValue, Number, ValueKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueCount<'a> {
    #[serde(borrow)]
    pub value: ColumnValue<'a>,
    pub count: u64,
}

/// The counts of one facet in any number of columns.
#[derive(Default)]
pub struct FacetCounts<'a> {
    pub(super) columns: Vec<ColumnCounts<'a>>,
    /// The largest number of any column whose counts end early.
    pub(super) maximum: Option<Number>,
    /// An effective price up to which the counts have as many values as are needed.
    pub(super) price_bound: Option<f64>,
}

impl<'a> FacetCounts<'a> {
    /// Iterates in ascending order. Each spelling occurs once, with the sum of its counts.
    /// `accept` drops strings early, except timestamps, of which another spelling may be accepted.
    pub fn iterate_values(
        &self,
        accept: Option<&dyn Fn(ColumnValue) -> bool>,
    ) -> impl Iterator<Item = ValueCount<'a>> {
        let mut cursors = Vec::from_iter(self.columns.iter().filter_map(Cursor::new));
        // Columns mostly have the same values, so one pass finds the smallest and its equals.
        let mut equals = Vec::new();
        std::iter::from_fn(move || {
            loop {
                let mut smallest = cursors.first()?.value;
                equals.clear();
                for (index, cursor) in cursors.iter().enumerate() {
                    match if index == 0 { Ordering::Equal } else { cursor.value.compare(&smallest) }
                    {
                        Ordering::Greater => continue,
                        Ordering::Less => {
                            smallest = cursor.value;
                            equals.clear();
                        }
                        Ordering::Equal => {}
                    }
                    equals.push(index);
                }
                let mut count = 0;
                for &index in equals.iter().rev() {
                    count += u64::from(cursors[index].counts[0].1);
                    if !cursors[index].advance() {
                        cursors.swap_remove(index);
                    }
                }
                let normalized = decode_text(smallest.normalized);
                let original = if smallest.original.is_empty() {
                    normalized
                } else {
                    decode_text(smallest.original)
                };
                let key = smallest.number.map_or(ValueKey::String(normalized), ValueKey::Number);
                let value = ColumnValue { key, normalized, original };
                let is_kept = |accept: &dyn Fn(ColumnValue) -> bool| {
                    normalized.is_empty() || value.is_timestamp() || accept(value)
                };
                if !value.is_further_spelling() && accept.is_none_or(is_kept) {
                    return Some(ValueCount { value, count });
                }
            }
        })
    }

    /// Whether a value [may join a number](ValueKey::may_join_number).
    pub fn may_join_number(&self) -> bool {
        self.columns.iter().any(|ColumnCounts { source, counts }| {
            let ValueSource::Column(column) = source else { return false };
            let end_code = column.get_numeric_codes().end;
            let strings = &counts[counts.partition_point(|&(code, _)| code < end_code)..];
            let texts = strings.iter().map(|&(code, _)| column.get_texts(code)[0]);
            (texts.take_while(|text| text.first() <= Some(&b'9')))
                .any(|text| ValueKey::String(decode_text(text)).may_join_number())
        })
    }

    /// Returns the smallest and the largest of the numbers and numeric strings.
    pub fn get_numeric_bounds(&self) -> Option<(Number, Number)> {
        let numbers = self.columns.iter().flat_map(|ColumnCounts { source, counts }| {
            let end_code = match source {
                ValueSource::Column(column) => column.get_numeric_codes().end,
                ValueSource::Numbers(_) => u32::MAX,
            };
            let numeric = &counts[..counts.partition_point(|&(code, _)| code < end_code)];
            numeric.first().into_iter().chain(numeric.last()).map(move |&(code, _)| match source {
                ValueSource::Column(column) => column.get_number(code),
                ValueSource::Numbers(numbers) => numbers[code as usize],
            })
        });
        numbers.clone().min().zip(numbers.chain(self.maximum).max())
    }
}

/// The values that the candidates have in one column, ascending, with their document counts.
pub(super) struct ColumnCounts<'a> {
    source: ValueSource<'a>,
    counts: Vec<(u32, u32)>,
}

enum ValueSource<'a> {
    Column(Column<'a>),
    /// JSON numbers that no column has. The code of each is its index.
    Numbers(Vec<Number>),
}

impl<'a> ColumnCounts<'a> {
    pub fn new(column: Column<'a>, counts: Vec<(u32, u32)>) -> Self {
        Self { source: ValueSource::Column(column), counts }
    }

    /// `numbers` ascend, and each occurs once for each document.
    pub fn from_numbers(numbers: &[Number]) -> Self {
        let runs = (0..).zip(numbers.chunk_by(PartialEq::eq));
        let (numbers, counts) = runs.map(|(code, run)| (run[0], (code, run.len() as u32))).unzip();
        Self { source: ValueSource::Numbers(numbers), counts }
    }

    /// `counts` has ascending numbers.
    pub fn from_counted_numbers(counts: impl Iterator<Item = (Number, u32)>) -> Self {
        let entries = counts.zip(0..).map(|((number, count), code)| (number, (code, count)));
        let (numbers, counts) = entries.unzip();
        Self { source: ValueSource::Numbers(numbers), counts }
    }

    /// `tallies` has the count of each code.
    pub fn from_tallies(column: &Column<'a>, tallies: &[u32]) -> Self {
        // Branchless, because zeros are unpredictable.
        let (mut counts, mut length) = (vec![(0, 0); tallies.len()], 0);
        for (code, &count) in (FIRST_VALUE_CODE..).zip(&tallies[FIRST_VALUE_CODE as usize..]) {
            counts[length] = (code, count);
            length += usize::from(count > 0);
        }
        counts.truncate(length);
        Self::new(column.clone(), counts)
    }
}

/// A value whose texts are not yet checked to be UTF-8, which only those in a response need.
#[derive(Clone, Copy)]
struct RawValue<'a> {
    number: Option<Number>,
    normalized: &'a [u8],
    /// Empty if it equals `normalized`.
    original: &'a [u8],
}

impl<'a> RawValue<'a> {
    /// The order of [`ColumnValue`]s.
    #[inline]
    fn compare(&self, other: &Self) -> Ordering {
        let get_key = |value: &Self| (value.number.is_none(), value.number);
        let get_spelling = |it: &Self| -> &'a [u8] {
            if it.original.is_empty() { it.normalized } else { it.original }
        };
        (get_key(self).cmp(&get_key(other)))
            .then_with(|| compare_texts(self.normalized, other.normalized))
            .then_with(|| compare_texts(get_spelling(self), get_spelling(other)))
    }
}

/// Skips `memcmp` for the empty texts of numbers.
#[inline]
fn compare_texts(left: &[u8], right: &[u8]) -> Ordering {
    if left.is_empty() || right.is_empty() { left.len().cmp(&right.len()) } else { left.cmp(right) }
}

struct Cursor<'a, 'c> {
    source: &'c ValueSource<'a>,
    /// The remaining codes, of which the first has `value`.
    counts: &'c [(u32, u32)],
    value: RawValue<'a>,
}

impl<'a, 'c> Cursor<'a, 'c> {
    fn new(ColumnCounts { source, counts }: &'c ColumnCounts<'a>) -> Option<Self> {
        Some(Self { source, counts, value: read_value(source, counts.first()?.0) })
    }

    /// Returns `false` at the end.
    #[inline]
    fn advance(&mut self) -> bool {
        self.counts = &self.counts[1..];
        self.counts.first().map(|&(code, _)| self.value = read_value(self.source, code)).is_some()
    }
}

#[inline]
fn read_value<'a>(source: &ValueSource<'a>, code: u32) -> RawValue<'a> {
    let column = match source {
        ValueSource::Column(column) => column,
        ValueSource::Numbers(numbers) => {
            return RawValue {
                number: Some(numbers[code as usize]),
                normalized: &[],
                original: &[],
            };
        }
    };
    let [normalized, original] = column.get_texts(code);
    let number = column.get_numeric_codes().contains(&code).then(|| column.get_number(code));
    RawValue { number, normalized, original }
}
