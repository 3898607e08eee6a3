//! The factor rows of a search's lists, in order of precedence.

use std::cmp::Reverse;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::FactorBounds;
use super::arithmetic::multiply_price;
use crate::PriceListFormat;
use crate::columns::{CacheKey, ColumnValue, Number, ValueKey, is_quantity};
use crate::filter::Literal;
use crate::migration::TaskRules;
use crate::segment::prices::{PriceRow, PriceRule, read_scalar_text};

/// The position of a row in a [`FactorTable`]. The first row that matches a document wins, and the
/// number of rows denotes none.
pub(crate) type RowRank = u32;

/// Numbers the distinct pairs of a group attribute and a value in the rows of a [`FactorTable`].
pub(crate) type ValueIds = SmallVec<[u32; 4]>;

struct FactorRow {
    /// The position of its list in `priceLists`.
    list_position: u8,
    /// A bit for each group attribute that it has. The first attribute has the highest.
    attribute_mask: u8,
    value_ids: ValueIds,
}

pub(crate) struct FactorTable {
    /// Equal for tables that give equal prices.
    pub key: CacheKey,
    pub bounds: FactorBounds,
    decimals: u8,
    rows: Vec<FactorRow>,
    /// The factor of each row, and then 1.
    factors: Vec<f64>,
    /// The ids of the values that equal a document's value, by its attribute and its hash.
    ids_by_value: HashMap<(u8, [u64; 2]), ValueIds>,
    /// The ids of the JSON numbers, which also equal other spellings in strings, such as `"7.50"`.
    ids_by_quantity: HashMap<(u8, Number), ValueIds>,
    /// By id, the ascending rows whose first value that is.
    rows_by_id: Vec<SmallVec<[RowRank; 4]>>,
    /// By id, whether a row has it beside another value.
    is_combined: Vec<bool>,
    /// The first row without group attributes.
    default_rank: RowRank,
    attribute_mask: u8,
}

fn get_attribute_bit(attribute: usize) -> u8 {
    0x80 >> attribute
}

fn hash_value(attribute: usize, value: ColumnValue<'_>) -> (u8, [u64; 2]) {
    (attribute as u8, bytemuck::cast(value.hash_identity()))
}

impl FactorTable {
    /// `documents` has the position of the list and the JSON of each factor row.
    pub(super) fn new(
        key: CacheKey,
        format: &PriceListFormat,
        rules: TaskRules,
        documents: impl Iterator<Item = (u8, String)>,
    ) -> Self {
        let (mut ids, mut ids_by_value) = (HashMap::default(), HashMap::<_, ValueIds>::default());
        let mut ids_by_quantity = HashMap::<_, ValueIds>::default();
        let mut find_id = |attribute: usize, json: &str| {
            let is_quoted = json.starts_with('"') || !rules.matches_group_quantities();
            let literal = Literal::new(&read_scalar_text(json).unwrap_or_default(), is_quoted);
            let next_id = ids.len() as u32;
            *ids.entry((attribute, literal.text.clone(), is_quoted)).or_insert_with(|| {
                if let Some(number) = literal.get_equal_quantity() {
                    ids_by_quantity.entry((attribute as u8, number)).or_default().push(next_id);
                }
                for value in literal.iterate_equal_values() {
                    ids_by_value.entry(hash_value(attribute, value)).or_default().push(next_id);
                }
                next_id
            })
        };
        let mut rows = Vec::from_iter(documents.map(|(list_position, json)| {
            let Ok(PriceRule::Factor { factor, group_values }) =
                PriceRow::parse(&json, format).map(|row| row.rule)
            else {
                crate::storage::raise_corruption("a price section lists a wrong factor row".into())
            };
            let values = group_values.into_iter().enumerate();
            let values = values.filter_map(|(attribute, json)| Some((attribute, json?)));
            let attribute_mask = values.clone().map(|it| get_attribute_bit(it.0)).sum();
            let value_ids = values.map(|(attribute, json)| find_id(attribute, json)).collect();
            (FactorRow { list_position, attribute_mask, value_ids }, factor)
        }));
        // The bits of floats that are not negative are ordered like their values.
        rows.sort_by_key(|(row, factor)| {
            let shape = Reverse((row.value_ids.len(), row.attribute_mask));
            (row.list_position, shape, factor.to_bits())
        });
        let (rows, mut factors): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        factors.push(1.0);
        let (mut rows_by_id, mut is_combined) =
            (vec![SmallVec::new(); ids.len()], vec![false; ids.len()]);
        for (rank, FactorRow { value_ids, .. }) in (0..).zip(&rows) {
            value_ids.first().inspect(|&&id| rows_by_id[id as usize].push(rank));
            value_ids.iter().for_each(|&id| is_combined[id as usize] |= value_ids.len() > 1);
        }
        let default_rank = rows.iter().take_while(|row| !row.value_ids.is_empty()).count();
        Self {
            key,
            bounds: FactorBounds::new(factors.iter().copied(), format.decimals),
            decimals: format.decimals,
            attribute_mask: rows.iter().fold(0, |mask, row| mask | row.attribute_mask),
            default_rank: default_rank as RowRank,
            rows,
            factors,
            ids_by_value,
            ids_by_quantity,
            rows_by_id,
            is_combined,
        }
    }

    pub(super) fn count_bytes(&self) -> usize {
        size_of_val(&*self.rows)
            + size_of_val(&*self.factors)
            + size_of_val(&*self.rows_by_id)
            + self.ids_by_value.capacity() * size_of::<((u8, [u64; 2]), ValueIds)>()
            + self.ids_by_quantity.capacity() * size_of::<((u8, Number), ValueIds)>()
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    /// Whether a list before `list_position` has a row.
    pub fn has_earlier_row(&self, list_position: u8) -> bool {
        self.rows.first().is_some_and(|row| row.list_position < list_position)
    }

    /// Whether a row has the group attribute at the position `attribute`.
    pub fn reads_attribute(&self, attribute: usize) -> bool {
        self.attribute_mask & get_attribute_bit(attribute) != 0
    }

    /// Adds the ids of the values that a filter would match with a document's `value`.
    pub fn append_ids(&self, attribute: usize, value: ColumnValue<'_>, ids: &mut ValueIds) {
        ids.extend(
            self.ids_by_value.get(&hash_value(attribute, value)).into_iter().flatten().copied(),
        );
        if let ValueKey::Number(number) = value.key
            && !value.normalized.is_empty()
            && let Some(quantity_ids) = self.ids_by_quantity.get(&(attribute as u8, number))
            && is_quantity(value.normalized)
        {
            ids.extend_from_slice(quantity_ids);
        }
    }

    /// Whether a row has the value `id` beside another.
    pub fn is_combined(&self, id: u32) -> bool {
        self.is_combined[id as usize]
    }

    fn matches_row(&self, rank: RowRank, ids: &[u32]) -> bool {
        self.rows[rank as usize].value_ids.iter().all(|id| ids.contains(id))
    }

    /// Returns the first row that matches a document with the values `ids`.
    pub fn find_row(&self, ids: &[u32]) -> RowRank {
        ids.iter().fold(self.default_rank, |best, &id| {
            let mut ranks =
                self.rows_by_id[id as usize].iter().copied().take_while(|&it| it < best);
            ranks.find(|&rank| self.matches_row(rank, ids)).unwrap_or(best)
        })
    }

    /// Like [`Self::find_row`] for a negative stored price, which the highest factor lowers most.
    pub fn find_row_for_negative_price(&self, ids: &[u32]) -> RowRank {
        let first = self.find_row(ids);
        let get_class =
            |rank| self.rows.get(rank as usize).map(|it| (it.list_position, it.attribute_mask));
        let ties =
            (first..self.rows.len() as RowRank).take_while(|&it| get_class(it) == get_class(first));
        ties.filter(|&rank| self.matches_row(rank, ids)).last().unwrap_or(first)
    }

    /// By rank.
    pub fn get_factors(&self) -> &[f64] {
        &self.factors
    }

    /// Returns the position of the list of row `rank`, and the price that it makes of `stored_price`.
    #[inline]
    pub fn apply_row(&self, rank: RowRank, stored_price: f64) -> Option<(u8, f64)> {
        let list_position = self.rows.get(rank as usize)?.list_position;
        Some((
            list_position,
            multiply_price(stored_price, self.factors[rank as usize], self.decimals),
        ))
    }
}
