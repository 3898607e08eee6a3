//! A brute-force model of filters, facets and sorting over JSON values, and its generators.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use lockstep_bench::workload::Random;
use serde_json::{Value, json};

pub const TOP_LEVEL_NAMES: [&str; 7] =
    ["price", "stock", "brand", "tags", "mixed", "rare", "offer"];
pub const PATHS: [&str; 8] =
    ["price", "stock", "brand", "tags", "mixed", "rare", "offer", "offer.size"];

fn generate_scalar(path: &str, random: &mut Random) -> Value {
    match path {
        "price" => json!((random.sample_below(4000) as f64 - 400.0) / 4.0),
        "stock" => json!(random.sample_zipf(40)),
        "brand" | "tags" => json!(format!(
            "{}{}",
            random.choose_item(&["b", "b", "B", "ac "]),
            random.sample_zipf(60)
        )),
        _ => match random.sample_below(8) {
            0 => json!(random.sample_percent(50)),
            1 => json!(7_100_000_000_000_000_000 + random.sample_below(4)),
            2 | 3 => json!(random.sample_below(12)),
            4 => json!(format!(
                "{}.{}",
                random.sample_below(12),
                random.choose_item(&["0", "00", "50"])
            )),
            5 => json!(format!("00{}", random.sample_below(12))),
            _ => generate_scalar("brand", random),
        },
    }
}

/// Returns `None` to leave the field out.
pub fn generate_field(name: &str, random: &mut Random) -> Option<Value> {
    let generate_array = |random: &mut Random| {
        (0..random.sample_zipf(8)).map(|_| generate_scalar(name, random)).collect()
    };
    Some(match (name, random.sample_below(20)) {
        (_, 0) | ("rare", 2..) => return None,
        ("price" | "mixed" | "offer", 1) => Value::Null,
        ("mixed", 2) => [json!(""), json!({}), json!([null, ""]), json!([[]])]
            [random.sample_below(4) as usize]
            .clone(),
        ("tags" | "rare", _) | ("mixed", 3..8) => generate_array(random),
        ("offer", 2..6) => {
            json!([{"size": generate_field("mixed", random)}, {"size": generate_field("mixed", random)}])
        }
        ("offer", 6..16) => json!({"size": generate_field("mixed", random)}),
        _ => generate_scalar(name, random),
    })
}

fn flatten_arrays(value: &Value) -> Vec<&Value> {
    value
        .as_array()
        .map_or(vec![value], |elements| elements.iter().flat_map(flatten_arrays).collect())
}

/// Returns the value of every object key at `path`.
fn find_members<'a>(document: &'a Value, path: &str) -> Vec<&'a Value> {
    path.split('.').fold(vec![document], |parents, key| {
        parents.into_iter().flat_map(flatten_arrays).filter_map(|parent| parent.get(key)).collect()
    })
}

#[derive(Clone, Debug)]
pub struct Scalar {
    /// The numeric value in hundredths, which is exact for all generated values.
    pub hundredths: Option<i128>,
    text: String,
    is_string: bool,
}

impl Scalar {
    fn new(value: &Value) -> Option<Self> {
        let text = match value {
            Value::String(text) if !text.is_empty() => text.to_lowercase(),
            Value::Bool(_) | Value::Number(_) => {
                value.to_string().trim_end_matches(".0").to_owned()
            }
            _ => return None,
        };
        let (integer, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let hundredths = format!("{integer}{fraction:0<2}").parse().ok();
        Some(Self { hundredths, text, is_string: !value.is_number() })
    }

    fn compare_to(&self, literal: &Self, is_numeric: bool) -> Option<Ordering> {
        if is_numeric && self.hundredths.is_some() {
            return Some(self.hundredths.cmp(&literal.hundredths));
        }
        self.is_string.then(|| self.text.cmp(&literal.text))
    }

    /// A literal is quoted if it is a string.
    fn is_equal_to(&self, literal: &Self) -> bool {
        let is_numeric = !self.is_string || (!literal.is_string && !self.text.starts_with("00"));
        self.compare_to(literal, is_numeric) == Some(Ordering::Equal)
    }
}

pub fn find_scalars(document: &Value, path: &str) -> Vec<Scalar> {
    find_members(document, path)
        .into_iter()
        .flat_map(flatten_arrays)
        .filter_map(Scalar::new)
        .collect()
}

pub type Predicate = Box<dyn Fn(&Value) -> bool>;

fn test_scalars(path: &'static str, test: impl Fn(&Scalar) -> bool + 'static) -> Predicate {
    Box::new(move |document| find_scalars(document, path).iter().any(&test))
}

fn test_members(path: &'static str, test: fn(&Value) -> bool) -> Predicate {
    Box::new(move |document| find_members(document, path).into_iter().any(test))
}

pub fn generate_filter(random: &mut Random, depth: u32) -> (String, Predicate) {
    if depth == 0 || random.sample_percent(35) {
        return generate_condition(random);
    }
    let (left_text, left) = generate_filter(random, depth - 1);
    let (right_text, right) = generate_filter(random, depth - 1);
    match random.sample_below(5) {
        0 => (format!("NOT ({left_text})"), Box::new(move |document| !left(document))),
        1 | 2 => (
            format!("{left_text} AND {right_text}"),
            Box::new(move |document| left(document) && right(document)),
        ),
        _ => (
            format!("({left_text} OR {right_text})"),
            Box::new(move |document| left(document) || right(document)),
        ),
    }
}

fn generate_condition(random: &mut Random) -> (String, Predicate) {
    let path = random.choose_item(&PATHS);
    let values: Vec<_> =
        (0..2 + random.sample_zipf(30)).map(|_| generate_scalar(path, random)).collect();
    let literals: Vec<_> = values.iter().filter_map(Scalar::new).collect();
    let (first, second) = (literals[0].clone(), literals[1].clone());
    let is_numeric = first.hundredths.is_some();
    let prefix = format!("{:.2}", first.text);
    let operator_index = random.sample_below(12);
    let is_negated = operator_index < 7 && random.sample_percent(30);
    let (not, equals) = if is_negated { ("NOT ", "!=") } else { ("", "=") };
    let (text, predicate) = match operator_index {
        0 => (
            format!("{equals} {}", values[0]),
            test_scalars(path, move |value| value.is_equal_to(&first)),
        ),
        1 => (
            format!("{not}IN {}", json!(values)),
            test_scalars(path, move |value| {
                literals.iter().any(|literal| value.is_equal_to(literal))
            }),
        ),
        2 => (format!("{not}EXISTS"), test_members(path, |_| true)),
        3 => (format!("IS {not}NULL"), test_members(path, Value::is_null)),
        4 => (
            format!("IS {not}EMPTY"),
            test_members(path, |value| [json!(""), json!([]), json!({})].contains(value)),
        ),
        5 => (
            format!("{not}STARTS WITH '{prefix}'"),
            test_scalars(path, move |value| value.is_string && value.text.starts_with(&prefix)),
        ),
        6 => (
            format!("{not}CONTAINS 1"),
            test_scalars(path, |value| value.is_string && value.text.contains('1')),
        ),
        7 | 8 => {
            let is_numeric = is_numeric && second.hundredths.is_some();
            let test = move |value: &Scalar| {
                value.compare_to(&first, is_numeric).is_some_and(Ordering::is_ge)
                    && value.compare_to(&second, is_numeric).is_some_and(Ordering::is_le)
            };
            (format!("{} TO {}", values[0], values[1]), test_scalars(path, test))
        }
        _ => {
            let operator = random.choose_item(&["<", "<=", ">", ">="]);
            let test = move |value: &Scalar| match value.compare_to(&first, is_numeric) {
                Some(Ordering::Less) => operator.contains('<'),
                Some(Ordering::Equal) => operator.contains('='),
                Some(Ordering::Greater) => operator.contains('>'),
                None => false,
            };
            (format!("{operator} {}", values[0]), test_scalars(path, test))
        }
    };
    (format!("{path} {text}"), Box::new(move |document| predicate(document) != is_negated))
}

/// Returns a key whose ascending order is the sort order.
pub fn compute_sort_key(document: &Value, path: &str, direction: &str) -> (u8, Vec<i128>) {
    let sign = if direction == "desc" { -1 } else { 1 };
    let keys = find_scalars(document, path).into_iter().map(|value| match value.hundredths {
        Some(hundredths) => (0, vec![sign * hundredths]),
        None => (1, value.text.bytes().chain([0]).map(|byte| sign * i128::from(byte)).collect()),
    });
    keys.min().unwrap_or((2, Vec::new()))
}

/// Returns the lowercased values of `path` in ascending order, with their document counts.
pub fn count_facet(documents: &[&Value], path: &str) -> Vec<(String, u64)> {
    let mut counts = BTreeMap::new();
    for document in documents {
        let values = find_scalars(document, path).into_iter();
        let keys: BTreeSet<_> = values
            .map(|value| (value.hundredths.unwrap_or(i128::MAX), value.is_string, value.text))
            .collect();
        keys.into_iter().for_each(|key| *counts.entry(key).or_default() += 1);
    }
    counts.into_iter().map(|((.., text), count)| (text, count)).collect()
}
