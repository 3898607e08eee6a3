//! The shops' price lists. Each has factors for brands, categories and pairs of them, and net prices
//! for parts of the largest index.

use std::collections::HashMap;
use std::io::Write;
use std::sync::LazyLock;

use serde_json::{Value, json};

use super::vocabulary::{BRANDS, PART_TYPES};
use super::{Catalog, Change, IdSet, Part, Random, Update, UpdateSize, encode_id};

pub const PRICE_INDEX_UID: &str = "prices";
/// The size of each list after those of `--price-lists`, whose application is timed.
const TIMED_ROW_COUNT: u64 = 100_000;

/// The rows of a list, in this order: factors for the first brands, for some categories, for each
/// pair of the first brands and those categories, and for all parts. Net rows follow.
const BRAND_ROW_COUNT: u64 = 120;
const CATEGORY_ROW_COUNT: u64 = 20;
const PAIR_BRAND_COUNT: u64 = 3;
const FIRST_PAIR_ROW: u64 = BRAND_ROW_COUNT + CATEGORY_ROW_COUNT;
const DEFAULT_ROW: u64 = FIRST_PAIR_ROW + PAIR_BRAND_COUNT * CATEGORY_ROW_COUNT;
const FIRST_NET_ROW: u64 = DEFAULT_ROW + 1;

static BRAND_NUMBERS: LazyLock<HashMap<&str, u64>> =
    LazyLock::new(|| BRANDS.iter().map(String::as_str).zip(0..).collect());
static CATEGORY_NUMBERS: LazyLock<HashMap<&str, u64>> =
    LazyLock::new(|| PART_TYPES.iter().copied().zip(0..).collect());

#[derive(Clone, Copy)]
pub struct Contract {
    catalog: Catalog,
    list: u64,
    net_count: u64,
    /// Net row `n` is for one of the parts from `n * id_stride` on.
    id_stride: u64,
}

impl Catalog {
    pub fn get_contract(&self, list: u64) -> Contract {
        let mean_count = self.price_count / self.price_list_count.max(1);
        // Each two lists have twice the mean together.
        let deviation =
            Random::from_key(&[self.seed, 20, list / 2]).sample_below(mean_count * 3 / 4 + 1);
        let row_count = match list % 2 {
            _ if list >= self.price_list_count => TIMED_ROW_COUNT,
            0 => mean_count + deviation + 1,
            _ => mean_count - deviation,
        };
        let id_count = self.compute_index_size(0);
        let net_count = row_count.saturating_sub(FIRST_NET_ROW).clamp(1, id_count);
        Contract { catalog: *self, list, net_count, id_stride: id_count / net_count }
    }

    pub fn build_price_index_settings() -> Value {
        json!({"priceListFormat": {"attribute": "price", "groupAttributes": ["brand", "category"]}})
    }

    /// Generates a change of a few rows (97%), or a whole new revision of a list.
    pub fn generate_contract_update(&self, number: u64) -> Update {
        let random = &mut Random::from_key(&[self.seed, 21, number]);
        let contract = self.get_contract(random.sample_zipf(self.price_list_count));
        if random.sample_percent(3) {
            return contract.generate_feed(number);
        }
        let sample_row = |random: &mut Random| match random.sample_percent(2) {
            true => random.sample_below(FIRST_NET_ROW),
            false => FIRST_NET_ROW + random.sample_below(contract.net_count),
        };
        let mut rows = Vec::from_iter((0..=random.sample_below(40)).map(|_| sample_row(random)));
        rows.sort_unstable();
        rows.dedup();
        Update { size: UpdateSize::Small, ids: IdSet::List(rows), ..contract.generate_feed(number) }
    }
}

impl Contract {
    /// Generates the update that writes every row. Its `ids` are row numbers.
    pub fn generate_feed(self, number: u64) -> Update {
        let ids = IdSet::Range { start: 0, stride: 1, count: FIRST_NET_ROW + self.net_count };
        let (size, change) = (UpdateSize::Medium, Change::Write);
        Update { number, index: 0, size, change, ids, price_list: Some(self.list) }
    }

    fn create_random(self, row: u64, revision: u64) -> Random {
        Random::from_key(&[self.catalog.seed, 22, self.list, row, revision])
    }

    /// In thousandths. Every other list has no discount on the other parts.
    fn get_factor(self, row: u64, revision: u64) -> u64 {
        match row {
            DEFAULT_ROW if self.list.is_multiple_of(2) => 1000,
            DEFAULT_ROW => 950,
            _ => 550 + 5 * self.create_random(row, revision).sample_below(81),
        }
    }

    fn get_part_id(self, row: u64) -> u64 {
        let offset = self.create_random(row, u64::MAX).sample_below(self.id_stride);
        (row - FIRST_NET_ROW) * self.id_stride + offset
    }

    /// From 40% to 90% of the part's first stored price.
    fn get_net_cents(self, row: u64, revision: u64) -> u64 {
        let (stored_cents, _) = self.catalog.generate_price(0, self.get_part_id(row), 0);
        stored_cents * (400 + self.create_random(row, revision).sample_below(501)) / 1000
    }

    fn get_category(self, number: u64) -> &'static str {
        PART_TYPES[(self.list + number) as usize % PART_TYPES.len()]
    }

    /// Appends a row as the update `revision` writes it.
    pub(super) fn write_row(
        self,
        row: u64,
        revision: u64,
        output: &mut Vec<u8>,
    ) -> std::io::Result<()> {
        let list = self.list;
        if row >= FIRST_NET_ROW {
            let (id, cents) = (encode_id(self.get_part_id(row)), self.get_net_cents(row, revision));
            let (units, cents) = (cents / 100, cents % 100);
            return write!(
                output,
                r#"{{"id":"{list}-{id}","list":{list},"documentId":{id},"price":{units}.{cents:02}}}"#
            );
        }
        let (brand, category) = match row {
            ..BRAND_ROW_COUNT => (Some(row), None),
            BRAND_ROW_COUNT..FIRST_PAIR_ROW => (None, Some(row - BRAND_ROW_COUNT)),
            FIRST_PAIR_ROW..DEFAULT_ROW => {
                let pair = row - FIRST_PAIR_ROW;
                (Some(pair / CATEGORY_ROW_COUNT), Some(pair % CATEGORY_ROW_COUNT))
            }
            _ => (None, None),
        };
        let json = json!({
            "id": format!("{list}-factor-{row}"), "list": list,
            "brand": brand.map(|brand| &BRANDS[brand as usize]),
            "category": category.map(|number| self.get_category(number)),
            "factor": self.get_factor(row, revision) as f64 / 1000.0,
        });
        write!(output, "{json}")
    }

    /// Returns the effective price of `part`. `get_revision` returns the last update of a row.
    pub fn compute_price_cents(self, part: &Part, get_revision: impl Fn(u64) -> u64) -> u64 {
        let net_number = part.id / self.id_stride;
        let net_row = FIRST_NET_ROW + net_number;
        if net_number < self.net_count && self.get_part_id(net_row) == part.id {
            return self.get_net_cents(net_row, get_revision(net_row));
        }
        let category_count = PART_TYPES.len() as u64;
        let category = (CATEGORY_NUMBERS[part.category] + category_count
            - self.list % category_count)
            % category_count;
        let row = match (BRAND_NUMBERS[part.brand], category) {
            (brand @ ..PAIR_BRAND_COUNT, ..CATEGORY_ROW_COUNT) => {
                FIRST_PAIR_ROW + brand * CATEGORY_ROW_COUNT + category
            }
            (brand @ ..BRAND_ROW_COUNT, _) => brand,
            (_, ..CATEGORY_ROW_COUNT) => BRAND_ROW_COUNT + category,
            _ => DEFAULT_ROW,
        };
        (part.price_cents * self.get_factor(row, get_revision(row)) + 500) / 1000
    }
}
