//! A brute-force model of effective prices in integer arithmetic, and generators of its input.

use std::cmp::Reverse;

use lockstep_bench::workload::Random;
use serde_json::{Value, json};

use crate::column_model::flatten_arrays;

pub const GROUP_ATTRIBUTES: [&str; 3] = ["brand", "category", "spec.size"];
pub const LISTS: [&str; 5] = ["1", "2", "a", "A", "x\"y"];

/// Amounts in the model are multiples of 1/1000.
const SCALE: i64 = 1000;

/// Returns the thousandths of a number, or of a string that is a plain decimal.
fn read_amount(value: &Value) -> Option<i64> {
    let number = value.as_f64().or_else(|| value.as_str()?.parse().ok())?;
    Some((number * SCALE as f64).round() as i64)
}

fn format_amount(thousandths: i64) -> Value {
    match thousandths % SCALE {
        0 => json!(thousandths / SCALE),
        _ => json!(thousandths as f64 / SCALE as f64),
    }
}

pub fn format_id(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

/// Whether the filter `attribute = literal`, with a string in quotes, matches one `value` of a document.
fn is_equal(value: &Value, literal: &Value) -> bool {
    let (number, literal) = (literal.as_f64(), format_id(literal).trim().to_lowercase());
    match value {
        Value::Number(number) => literal.parse().ok() == number.as_f64(),
        Value::String(text) if number.is_some() => {
            !text.starts_with("00") && text.parse().ok() == number
        }
        Value::String(text) => text.trim().to_lowercase() == literal,
        Value::Bool(value) => value.to_string() == literal,
        _ => false,
    }
}

fn find_value<'a>(object: &'a Value, path: &str) -> &'a Value {
    object.get(path).unwrap_or_else(|| path.split('.').fold(object, |value, name| &value[name]))
}

/// Returns the price that `rows`, which are those of one list, give to `document`.
fn find_list_price(document: &Value, rows: &[&Value], decimals: u32) -> Option<i64> {
    let id = format_id(&document["id"]);
    let net_rows = rows
        .iter()
        .filter(|row| !row["documentId"].is_null() && format_id(&row["documentId"]) == id);
    if let Some(price) = net_rows.filter_map(|row| read_amount(&row["price"])).min() {
        return Some(price);
    }
    let [stored] = flatten_arrays(&document["price"])[..] else { return None };
    let stored = read_amount(stored)?;
    let prices = rows.iter().filter_map(|row| {
        let factor = read_amount(&row["factor"])?;
        let has_attribute = GROUP_ATTRIBUTES.map(|path| !find_value(row, path).is_null());
        let is_match = GROUP_ATTRIBUTES.iter().zip(has_attribute).all(|(path, has_attribute)| {
            let mut values = flatten_arrays(find_value(document, path)).into_iter();
            !has_attribute || values.any(|value| is_equal(value, find_value(row, path)))
        });
        let unit = SCALE * SCALE / 10_i64.pow(decimals);
        let price = (stored.abs() * factor + unit / 2) / unit * unit / SCALE * stored.signum();
        let attribute_count = has_attribute.iter().filter(|it| **it).count();
        is_match.then_some((Reverse((attribute_count, has_attribute)), price))
    });
    Some(prices.min()?.1)
}

/// Returns `documents` with their effective prices.
pub fn apply_lists(
    documents: &[Value],
    rows: &[Value],
    lists: &[&str],
    decimals: u32,
) -> Vec<Value> {
    let group_rows = |list: &&str| {
        let rows = rows.iter().filter(|row| format_id(&row["list"]) == *list);
        let get_key =
            |row: &&Value| (!row["documentId"].is_null()).then(|| format_id(&row["documentId"]));
        itertools::Itertools::into_group_map_by(rows, get_key)
    };
    let lists = Vec::from_iter(lists.iter().map(group_rows));
    let apply = |document: &Value| {
        let mut document = document.clone();
        let price = lists.iter().find_map(|rows| {
            let keys = [Some(format_id(&document["id"])), None];
            let rows =
                Vec::from_iter(keys.iter().filter_map(|key| rows.get(key)).flatten().copied());
            find_list_price(&document, &rows, decimals)
        });
        price.inspect(|&price| document["price"] = format_amount(price));
        document
    };
    documents.iter().map(apply).collect()
}

/// `irregular_percent` of the values are of the kinds that the row table cannot decide.
pub struct Generator {
    pub random: Random,
    pub irregular_percent: u64,
    pub distinct_price_count: u64,
    pub id_count: u64,
}

impl Generator {
    fn is_irregular(&mut self) -> bool {
        self.random.sample_below(100) < self.irregular_percent
    }

    pub fn generate_amount(&mut self) -> Value {
        let step = 200 * SCALE as u64 / self.distinct_price_count;
        format_amount((self.random.sample_below(self.distinct_price_count) * step.max(5)) as i64)
    }

    pub fn generate_price(&mut self) -> Value {
        let amount = self.generate_amount();
        if !self.is_irregular() {
            return amount;
        }
        let negative = format_amount(-read_amount(&amount).unwrap() - 5);
        let text = format!("{:.3}", amount.as_f64().unwrap());
        let kinds = [
            json!(text),
            json!([amount, 300]),
            json!([amount]),
            negative,
            json!("on request"),
            json!(null),
            json!(""),
        ];
        kinds[self.random.sample_below(kinds.len() as u64) as usize].clone()
    }

    pub fn generate_group_value(&mut self, path: &str) -> Value {
        match (path, self.is_irregular()) {
            ("brand", false) => json!(format!("b{}", self.random.sample_zipf(12))),
            ("brand", true) => json!(self.random.choose_item(&[" B1 ", "", "rare", "7.0"])),
            ("category", false) => json!(format!("c{}", self.random.sample_zipf(6))),
            ("category", true) => json!(self.random.sample_percent(50)),
            (_, false) => json!(self.random.sample_below(3) + 6),
            (_, true) => json!(self.random.choose_item(&["7", "7.0", "007"])),
        }
    }

    pub fn generate_part(&mut self, id: u64) -> Value {
        let words = ["pad", "pump", "hose", "rotor"];
        let name = [0; 2].map(|_| words[self.random.sample_zipf(4) as usize]).join(" ");
        let mut part = json!({
            "id": id, "name": name, "price": self.generate_price(),
            "brand": self.generate_group_value("brand"),
            "category": self.generate_group_value("category"),
            "spec": {"size": self.generate_group_value("spec.size")},
            "stock": self.random.sample_below(4), "family": self.random.sample_below(self.id_count / 3),
        });
        if self.random.sample_percent(20) {
            part["category"] = json!([part["category"], self.generate_group_value("category")]);
        }
        for name in ["price", "brand"] {
            if self.is_irregular() && self.random.sample_percent(30) {
                part.as_object_mut().unwrap().shift_remove(name);
            }
        }
        part
    }

    pub fn generate_factor(&mut self) -> Value {
        match self.is_irregular() && self.random.sample_percent(30) {
            true => json!(self.random.choose_item(&["0", "1.500", "0.005"])),
            false => format_amount(500 + 5 * self.random.sample_below(100) as i64),
        }
    }

    pub fn generate_row(&mut self, id: u64, list: &str) -> Value {
        let list = list
            .parse::<u64>()
            .ok()
            .filter(|_| id.is_multiple_of(2))
            .map_or(json!(list), Value::from);
        let mut row = json!({"id": id, "list": list});
        // About 30 rows of each list are factor rows.
        if self.random.sample_below(self.id_count / 8 + 60) >= 30 {
            let document_id = self.random.sample_below(self.id_count + 10);
            row["documentId"] = if id.is_multiple_of(3) {
                json!(document_id.to_string())
            } else {
                json!(document_id)
            };
            row["price"] = self.generate_amount();
            row["factor"] = Value::Null;
            return row;
        }
        row["factor"] = self.generate_factor();
        let shapes: [&[usize]; 9] =
            [&[0], &[0], &[0], &[1], &[2], &[0, 1], &[0, 1], &[1, 2], &[0, 1, 2]];
        let shape =
            if self.random.sample_percent(1) { &[] } else { self.random.choose_item(&shapes) };
        for path in shape.iter().map(|&attribute| GROUP_ATTRIBUTES[attribute]) {
            row[path] = self.generate_group_value(path);
        }
        row
    }

    fn generate_condition(&mut self) -> String {
        let [low, high] = [(); 2].map(|()| self.generate_amount());
        let random = &mut self.random;
        match random.sample_below(20) {
            0..4 => format!("price {} {low}", random.choose_item(&["<", "<=", ">", ">="])),
            4..7 => format!("price >= {low} AND price <= {high}"),
            7 => format!("price {low} TO {}", low.as_f64().unwrap() + 3.0),
            8 => format!("price {} {low}", random.choose_item(&["=", "!="])),
            9 => format!("price IN [{low}, \"{high}\", \"on request\", 0]"),
            10 => format!(
                "price {}",
                random.choose_item(&[
                    "EXISTS",
                    "NOT EXISTS",
                    "IS NULL",
                    "IS EMPTY",
                    "CONTAINS 5",
                    "> \"100\"",
                    "> n"
                ])
            ),
            11..15 => format!("brand = b{}", random.sample_zipf(12)),
            15..18 => format!("category = c{}", random.sample_zipf(6)),
            _ => "stock > 0".to_owned(),
        }
    }

    pub fn generate_filter(&mut self) -> Value {
        let [first, second, third] = [(); 3].map(|()| self.generate_condition());
        match self.random.sample_below(8) {
            0 | 1 => Value::Null,
            2 | 3 => json!(first),
            4 | 5 => json!([first, second]),
            6 => json!([first, [second, third]]),
            _ => json!(format!("{first} AND NOT ({second})")),
        }
    }

    pub fn generate_search(&mut self) -> Value {
        let filter = self.generate_filter();
        let random = &mut self.random;
        let sorts: [&[&str]; 7] = [
            &[],
            &["price:asc"],
            &["price:asc"],
            &["price:desc"],
            &["price:asc", "stock:desc"],
            &["stock:asc", "price:desc"],
            &["price:desc", "price:asc"],
        ];
        let facets: [&[&str]; 4] = [&[], &["price"], &["price", "brand", "category"], &["p*"]];
        let mut search = json!({
            "q": random.choose_item(&["", "", "pad", "pump hose", "roto"]), "filter": filter,
            "sort": random.choose_item(&sorts), "facets": random.choose_item(&facets),
            "hitsPerPage": random.choose_item(&[0, 1, 5, 20, 20]), "page": random.choose_item(&[1, 1, 1, 2, 9]),
        });
        match random.sample_below(16) {
            0 => search["distinct"] = json!("price"),
            1 => search["distinct"] = json!("family"),
            2 => search["sortFacetValuesBy"] = json!("count"),
            3 => search["attributesToHighlight"] = json!(["*"]),
            4 => search["showRankingScoreDetails"] = json!(true),
            5 | 6 => search["facetRanges"] = json!({"price": [0, 5, 10.5, 50, 200]}),
            7 => {
                search["distinct"] = json!(random.choose_item(&["price", "family"]));
                (search["hitsPerGroup"], search["facetRanges"]) =
                    (json!(3), json!({"price": [7, 30]}));
            }
            _ => {}
        }
        search
    }
}
