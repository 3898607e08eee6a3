//! The exact effective prices of given documents.

use std::sync::Arc;

use croaring::Bitmap;
use itertools::{Either, Itertools};
use lockstep_codec::bitsets::contains_bit;
use smallvec::SmallVec;

use super::SegmentPrices;
use crate::columns::layout::{
    BLANK_CODE, BLANK_ELEMENT_CODE, FIRST_VALUE_CODE, OBJECT_CODE, OTHER_CODE,
};
use crate::columns::rows::iterate_group_paths;
use crate::columns::*;
use crate::price_lists::{FactorBounds, FactorTable, Interval, NetPrice, RowRank, ValueIds};
use crate::segment::prices::parse_number;
use crate::{SegmentView, iterate_fields, iterate_members};

/// The reads of this many documents overlap their cache misses.
const BATCH_LENGTH: usize = 64;

#[derive(Clone, Copy)]
pub(super) enum Price {
    /// A row gives the price.
    Listed(f64),
    /// No row matches, and the document has this JSON number alone.
    Stored(Number),
    /// No row matches, and the stored field has the document's values, if any.
    Other,
}

impl Price {
    pub fn get_number(self) -> Option<Number> {
        match self {
            Self::Listed(price) => Some(Number::from_f64(price)),
            Self::Stored(number) => Some(number),
            Self::Other => None,
        }
    }
}

/// The only value of a document, which is a number or a numeric string.
#[derive(Clone, Copy)]
struct StoredPrice {
    number: Number,
    is_string: bool,
}

/// Returns the JSON of the only value that a column would have for `json`. Arrays are flattened.
fn find_only_value(json: &str) -> Option<&str> {
    if !json.starts_with('[') {
        return Some(json);
    }
    let get_identity = |json| Number::parse(json).ok_or(json);
    let mut values = iterate_members(json).map(find_only_value);
    let first = values.next()??;
    values.all(|value| value.map(get_identity) == Some(get_identity(first))).then_some(first)
}

/// The attribute that price lists replace, in one segment.
pub(crate) struct PricedField<'a> {
    pub(super) segment: &'a SegmentView,
    pub(super) prices: &'a SegmentPrices,
    pub stored: FieldView<'a>,
}

impl<'a> Column<'a> {
    /// Returns the value that an equality compares for `code`. That of a blank string is empty.
    pub(in crate::segment::columns) fn find_comparable_value(
        &self,
        code: u32,
    ) -> Option<ColumnValue<'a>> {
        match code {
            BLANK_CODE | BLANK_ELEMENT_CODE => Some(ColumnValue::from_text("", "")),
            _ => (code >= FIRST_VALUE_CODE).then(|| self.get_value(code)),
        }
    }

    /// `has_only_value` decides for a document whose codes do not tell whether its number stands alone.
    fn read_prices(
        &self,
        ordinals: &[u32],
        has_only_value: impl Fn(u32) -> bool,
        mut visit: impl FnMut(usize, StoredPrice),
    ) {
        let (mut codes, numeric_codes) = ([0; BATCH_LENGTH], self.get_numeric_codes());
        let forward = self.open_forward();
        forward.visit_slots(ordinals, |index, slot| {
            // A dotted key such as `price.currency` adds `OBJECT_CODE` or `OTHER_CODE`. The latter
            // also stands for an element that is no number.
            let code = forward.decode_slot(slot).exactly_one().ok().or_else(|| {
                let codes = || forward.decode_slot(slot).filter(|&code| code != OBJECT_CODE);
                let code = codes().filter(|&code| code != OTHER_CODE).exactly_one().ok()?;
                (codes().count() == 1 || has_only_value(ordinals[index])).then_some(code)
            });
            codes[index] = code.filter(|code| numeric_codes.contains(code)).unwrap_or(0);
            lockstep_codec::encoding::prefetch_line(
                self.bytes,
                (codes[index].saturating_sub(FIRST_VALUE_CODE)) as usize * 8,
            );
        });
        let has_strings = self.layout().dictionary.numeric_strings.length > 0;
        for (index, &code) in codes[..ordinals.len()].iter().enumerate().filter(|it| *it.1 != 0) {
            let is_string = has_strings && !self.get_normalized_bytes(code).is_empty();
            visit(index, StoredPrice { number: self.get_number(code), is_string });
        }
    }
}

impl<'a> PricedField<'a> {
    pub fn new(segment: &'a SegmentView, prices: &'a SegmentPrices) -> Self {
        Self { segment, prices, stored: FieldView::open_stored(segment, prices.get_attribute()) }
    }

    /// Returns `None` unless price lists replace the values at `path` in `segment`.
    #[inline]
    pub fn find(segment: &'a SegmentView, path: &str) -> Option<Box<Self>> {
        let prices = segment.effective_prices.as_ref().filter(|it| it.get_attribute() == path)?;
        Some(Box::new(Self::new(segment, prices)))
    }

    pub(super) fn get_factors(&self) -> &'a FactorTable {
        &self.prices.contract.factors
    }

    pub(super) fn get_factor_bounds(&self) -> FactorBounds {
        self.get_factors().bounds
    }

    /// Returns the codes of the stored numbers in `prices`.
    pub(super) fn resolve_stored_interval(&self, prices: Interval) -> RunCodes {
        self.stored.resolve_codes(|column| {
            let codes = column.find_numbers(|number| match number.to_f64() {
                number if number < prices.low => std::cmp::Ordering::Less,
                number if number > prices.high => std::cmp::Ordering::Greater,
                _ => std::cmp::Ordering::Equal,
            });
            Arc::new(CodeSet::from_interval(column, codes))
        })
    }

    fn read_stored_prices(&self, ordinals: &[u32], output: &mut [Option<StoredPrice>]) {
        let FieldView { base, .. } = &self.stored;
        let has_only_value = |ordinal| {
            let buffer = &mut Vec::new();
            self.find_stored_value(self.segment.read_document(ordinal, buffer)).is_some()
        };
        base.as_ref().inspect(|it| {
            it.read_prices(ordinals, has_only_value, |index, price| output[index] = Some(price))
        });
        if !self.stored.has_layers() {
            return;
        }
        for (&ordinal, output) in ordinals.iter().zip(output) {
            if self.stored.is_patched(ordinal) {
                *output = None;
                let column = self.stored.get_column(self.stored.find_run(ordinal));
                column.inspect(|it| {
                    it.read_prices(&[ordinal], has_only_value, |_, price| *output = Some(price))
                });
            }
        }
    }

    /// Returns the ids of the values of a document's group attributes.
    fn list_value_ids(&self, groups: &[(usize, FieldView<'a>)], ordinal: u32) -> ValueIds {
        let mut ids = ValueIds::new();
        for (attribute, field) in groups {
            let Some(column) = field.get_column(field.find_run(ordinal)) else { continue };
            let codes = column.open_forward().iterate_codes(ordinal);
            for value in codes.filter_map(|code| column.find_comparable_value(code)) {
                self.get_factors().append_ids(*attribute, value, &mut ids);
            }
        }
        ids
    }

    fn find_net_prices(&self, ordinals: &[u32], output: &mut [Option<NetPrice>]) {
        let (mut probed, mut indexes, mut count) = ([0; BATCH_LENGTH], [0; BATCH_LENGTH], 0);
        let candidate_bits = self.prices.get_candidate_bits();
        for (index, &ordinal) in ordinals.iter().enumerate() {
            (probed[count], indexes[count]) = (ordinal, index as u8);
            count += usize::from(candidate_bits.is_none_or(|words| contains_bit(words, ordinal)));
        }
        let section = self.segment.get_price_section();
        self.prices.contract.visit_net_prices(section, &probed[..count], |position, price| {
            let best = &mut output[usize::from(indexes[position])];
            *best = best.filter(|best| *best < price).or(Some(price));
        });
    }

    /// `ordinals` are at most [`BATCH_LENGTH`] documents, which have the `stored` prices.
    fn compute_prices(
        &self,
        ordinals: &[u32],
        stored: &[Option<StoredPrice>],
        mut visit: impl FnMut(usize, Price),
    ) {
        let (table, mut net_prices) = (self.get_factors(), [None; BATCH_LENGTH]);
        self.find_net_prices(ordinals, &mut net_prices);
        let mut ranks = [None::<RowRank>; BATCH_LENGTH];
        if let Some(lanes) = self.prices.find_lane_factors(self.segment, ordinals.len()) {
            lanes.find_ranks(self.segment, ordinals, &mut ranks);
        }
        let groups = std::cell::LazyCell::new(|| -> SmallVec<[_; 2]> {
            let paths = iterate_group_paths(&self.prices.contract);
            paths
                .map(|(attribute, path)| (attribute, FieldView::open_stored(self.segment, path)))
                .collect()
        });
        for (index, &ordinal) in ordinals.iter().enumerate() {
            let apply_factor = |stored: StoredPrice| {
                let stored_price = stored.number.to_f64();
                let rank = match ranks[index] {
                    _ if stored_price < 0.0 => {
                        table.find_row_for_negative_price(&self.list_value_ids(&groups, ordinal))
                    }
                    Some(rank) => rank,
                    None => table.find_row(&self.list_value_ids(&groups, ordinal)),
                };
                table.apply_row(rank, stored_price)
            };
            let price =
                match (net_prices[index], stored[index].and_then(apply_factor), stored[index]) {
                    (Some(net), Some((position, price)), _) if position < net.list_position => {
                        Price::Listed(price)
                    }
                    (Some(NetPrice { price, .. }), ..) | (None, Some((_, price)), _) => {
                        Price::Listed(price)
                    }
                    (None, None, Some(StoredPrice { number, is_string: false })) => {
                        Price::Stored(number)
                    }
                    (None, None, _) => Price::Other,
                };
            visit(index, price);
        }
    }

    /// Calls `visit` with the index and the price of each of `ordinals`, in order.
    pub(super) fn visit_prices(&self, ordinals: &[u32], mut visit: impl FnMut(usize, Price)) {
        for (batch, start) in ordinals.chunks(BATCH_LENGTH).zip((0..).step_by(BATCH_LENGTH)) {
            let mut stored = [None; BATCH_LENGTH];
            self.read_stored_prices(batch, &mut stored);
            self.compute_prices(batch, &stored, |index, price| visit(start + index, price));
        }
    }

    /// Like [`Self::visit_prices`]. Without a number, the stored field has the document's values.
    pub(in crate::segment::columns) fn visit_numbers(
        &self,
        ordinals: &[u32],
        mut visit: impl FnMut(usize, Option<Number>),
    ) {
        self.visit_prices(ordinals, |index, price| visit(index, price.get_number()));
    }

    fn find_price(&self, ordinal: u32) -> Price {
        let mut result = Price::Other;
        self.visit_prices(&[ordinal], |_, price| result = price);
        result
    }

    /// Returns the JSON of the only value that the document `json` stores in the attribute.
    fn find_stored_value<'j>(&self, json: &'j str) -> Option<&'j str> {
        let field = iterate_fields(json).find(|field| field.name() == self.prices.get_attribute());
        find_only_value(field?.value)
    }

    /// Returns the price that a row gives to the document `json`.
    pub fn find_document_price(&self, ordinal: u32, json: &str) -> Option<Number> {
        let mut price = Price::Other;
        if self.prices.has_column {
            price = self.find_price(ordinal);
        } else {
            let stored = self.find_stored_value(json).and_then(parse_number).map(Number::from_f64);
            let stored = stored.map(|number| StoredPrice { number, is_string: false });
            self.compute_prices(&[ordinal], &[stored], |_, result| price = result);
        }
        price.get_number().filter(|_| matches!(price, Price::Listed(_)))
    }

    pub(in crate::segment::columns) fn iterate_values(
        &self,
        ordinal: u32,
    ) -> impl Iterator<Item = ColumnValue<'a>> {
        match self.find_price(ordinal).get_number() {
            Some(number) => Either::Left(std::iter::once(ColumnValue::from_number(number))),
            None => Either::Right(self.stored.iterate_column_values(ordinal)),
        }
    }

    /// Starts loading what the prices of `ordinals` are computed from.
    pub(in crate::segment::columns) fn prefetch_values(&self, ordinals: &[u32]) {
        self.visit_prices(ordinals, |_, _| {});
    }

    #[inline]
    pub(super) fn create_sort_key(
        &self,
        ordinal: u32,
        price: Price,
        direction: SortDirection,
    ) -> SortKey<'a> {
        match price.get_number() {
            Some(number) => SortKey::new(ValueKey::Number(number), direction),
            None => self.stored.get_sort_key(ordinal, direction),
        }
    }

    pub(in crate::segment::columns) fn get_sort_key(
        &self,
        ordinal: u32,
        direction: SortDirection,
    ) -> SortKey<'a> {
        self.create_sort_key(ordinal, self.find_price(ordinal), direction)
    }

    /// Returns the members of `documents` whose price satisfies `predicate`.
    pub(super) fn filter_documents(
        &self,
        documents: &Bitmap,
        predicate: impl Fn(u32, Price) -> bool,
    ) -> Bitmap {
        filter_bitmap(documents, |batch| {
            let mut results = [false; BATCH_SIZE];
            self.visit_prices(batch, |index, price| {
                results[index] = predicate(batch[index], price)
            });
            let mut results = results.iter();
            compact_ordinals(batch, |_| results.next() == Some(&true))
        })
    }

    /// See [`FieldView::find_documents`].
    pub(in crate::segment::columns) fn find_documents(
        &self,
        values: &[ColumnValue<'_>],
        universe: &Bitmap,
    ) -> Bitmap {
        let numbers = values.iter().filter_map(|value| match value.key {
            ValueKey::Number(number) if value.normalized.is_empty() => Some(number),
            _ => None,
        });
        let test = NumberTest::from_numbers(numbers.collect());
        let stored_matches = self.stored.find_documents(values, universe);
        let candidates = self.select_candidates(test.get_bounds(), universe).or(&stored_matches);
        self.filter_documents(&candidates, |ordinal, price| match price.get_number() {
            Some(number) => test.matches_number(number),
            None => stored_matches.contains(ordinal),
        })
    }

    /// See [`FieldView::exists_in`].
    pub(in crate::segment::columns) fn exists_in(&self, documents: &Bitmap) -> bool {
        let has_price = |_, price: Price| price.get_number().is_some();
        self.stored.exists_in(documents)
            || !self
                .filter_documents(&self.select_net_candidates(Interval::ALL, documents), has_price)
                .is_empty()
    }

    /// Returns members of `documents`, among them all whose net price is in `prices`.
    pub(super) fn select_net_candidates(&self, prices: Interval, documents: &Bitmap) -> Bitmap {
        Bitmap::of(&self.list_net_members(prices, super::Candidates::Documents(documents)))
    }

    /// Returns members of `documents`, among them all with a number in `prices`.
    pub(super) fn select_candidates(&self, prices: Interval, documents: &Bitmap) -> Bitmap {
        let codes =
            self.resolve_stored_interval(self.get_factor_bounds().find_possible_stored(prices));
        self.stored
            .select_documents(&codes, documents)
            .or(&self.select_net_candidates(prices, documents))
    }
}
