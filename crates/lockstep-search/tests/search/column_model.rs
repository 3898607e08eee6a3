//! A brute-force model of filters, facets and sorting over JSON values, and its generators.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lockstep_bench::workload::Random;
use serde_json::{Value, json};

pub const TOP_LEVEL_NAMES: [&str; 10] =
    ["price", "stock", "brand", "tags", "mixed", "rare", "offer", "family", "sold", "fits"];
pub const PATHS: [&str; 14] = [
    "price",
    "stock",
    "brand",
    "tags",
    "mixed",
    "rare",
    "offer",
    "offer.size",
    "family",
    "sold",
    "fits.brand",
    "fits.stock",
    "fits.tags",
    "fits.offer.size",
];
/// The fields of an element of `fits`.
const ELEMENT_NAMES: [&str; 4] = ["brand", "stock", "tags", "offer"];

fn generate_scalar(path: &str, random: &mut Random) -> Value {
    match path.trim_start_matches("fits.") {
        "price" => {
            let price = (random.sample_below(12_000) as f64 - 400.0) / 4.0;
            match random.sample_below(40) {
                0 => json!(format!("{price:.2} USD")),
                1 => json!(format!("{price:.2}").replace('.', ",")),
                _ => json!(price),
            }
        }
        "family" => json!(format!("f{}", random.sample_zipf(12))),
        "sold" => {
            let (day, hour) = (2 + random.sample_below(7), random.sample_below(24));
            let offset = random.choose_item(&["Z", "+09:00", "-11:00"]);
            let time = format!(
                "T{hour:02}:{:02}:00{offset}",
                ["Z", "+09:00", "-11:00"].iter().position(|it| *it == offset).unwrap()
            );
            json!(format!("2026-06-0{day}{}", if random.sample_percent(80) { &time } else { "" }))
        }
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
        ("mixed", 2) => [json!(""), json!("  "), json!({}), json!([null, " "]), json!([[]])]
            [random.sample_below(5) as usize]
            .clone(),
        ("family", _) => {
            (0..1 + random.sample_zipf(2)).map(|_| generate_scalar(name, random)).collect()
        }
        ("stock", 1) if random.sample_percent(5) => generate_array(random),
        ("fits", 1..3) => generate_element(random),
        ("fits", _) => (0..random.sample_zipf(5)).map(|_| generate_element(random)).collect(),
        ("tags" | "rare", _) | ("mixed", 3..8) => generate_array(random),
        ("offer", 2..6) => {
            json!([{"size": generate_field("mixed", random)}, {"size": generate_field("mixed", random)}])
        }
        ("offer", 6..16) => json!({"size": generate_field("mixed", random)}),
        _ => generate_scalar(name, random),
    })
}

/// Half of the elements come from a small set, so that documents share them.
fn generate_element(random: &mut Random) -> Value {
    let seed = if random.sample_percent(50) {
        random.sample_zipf(50)
    } else {
        random.sample_below(1 << 40)
    };
    let random = &mut Random::from_key(&[seed]);
    let names = &ELEMENT_NAMES[..2 + random.sample_zipf(3) as usize];
    names.iter().filter_map(|&name| Some((name, generate_field(name, random)?))).collect()
}

/// Returns the non-empty objects at `path`.
pub fn find_elements<'a>(document: &'a Value, path: &str) -> Vec<&'a Value> {
    let values = find_members(document, path).into_iter().flat_map(flatten_arrays);
    values.filter(|value| value.as_object().is_some_and(|object| !object.is_empty())).collect()
}

pub fn flatten_arrays(value: &Value) -> Vec<&Value> {
    value
        .as_array()
        .map_or(vec![value], |elements| elements.iter().flat_map(flatten_arrays).collect())
}

/// Returns the value of every object key at `path`. A key may contain dots.
pub fn find_members<'a>(document: &'a Value, path: &str) -> Vec<&'a Value> {
    let mut members = Vec::new();
    for parent in flatten_arrays(document) {
        members.extend(parent.get(path));
        for (index, _) in path.match_indices('.') {
            let child = parent.get(&path[..index]).into_iter();
            members.extend(child.flat_map(|child| find_members(child, &path[index + 1..])));
        }
    }
    members
}

#[derive(Clone, Debug)]
pub struct Scalar {
    /// The numeric value in hundredths, which is exact for all generated values.
    pub hundredths: Option<i128>,
    text: String,
    /// For a timestamp, its text in UTC.
    instant: Option<String>,
    is_string: bool,
}

impl Scalar {
    fn new(value: &Value) -> Option<Self> {
        let text = match value {
            Value::String(text) if !text.trim().is_empty() => text.to_lowercase(),
            Value::Bool(_) | Value::Number(_) => {
                value.to_string().trim_end_matches(".0").to_owned()
            }
            _ => return None,
        };
        let digits = text.trim_end_matches(" usd").replace(',', ".");
        let (integer, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
        let hundredths = format!("{integer}{fraction:0<2}").parse().ok();
        let instant = text.strip_prefix("2026-06-0").filter(|rest| rest.len() > 1).map(|rest| {
            let parse = |digits: &str| digits.parse::<i32>().unwrap_or(0);
            let hours =
                parse(&rest[..1]) * 24 + parse(&rest[2..4]) - parse(rest.get(10..13).unwrap_or(""));
            format!("2026-06-0{}t{:02}{}", hours / 24, hours % 24, &rest[4..10])
        });
        Some(Self { hundredths, text, instant, is_string: !value.is_number() })
    }

    fn get_sort_text(&self) -> &str {
        self.instant.as_ref().unwrap_or(&self.text)
    }

    fn compare_to(&self, literal: &Self, is_numeric: bool) -> Option<Ordering> {
        if is_numeric && self.hundredths.is_some() {
            return Some(self.hundredths.cmp(&literal.hundredths));
        }
        let text = if literal.instant.is_some() { self.get_sort_text() } else { &self.text };
        self.is_string.then(|| text.cmp(literal.get_sort_text()))
    }

    /// Whether the literal, as a bound, compares only numbers.
    fn is_unquoted_number(&self) -> bool {
        !self.is_string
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

pub type Predicate = Rc<dyn Fn(&Value) -> bool>;

fn test_scalars(path: &'static str, test: impl Fn(&Scalar) -> bool + 'static) -> Predicate {
    Rc::new(move |document| find_scalars(document, path).iter().any(&test))
}

fn test_members(path: &'static str, test: fn(&Value) -> bool) -> Predicate {
    Rc::new(move |document| find_members(document, path).into_iter().any(test))
}

pub fn generate_filter(random: &mut Random, depth: u32) -> (String, Predicate) {
    generate_expression(random, &PATHS, depth)
}

pub fn generate_equality(path: &'static str, text: &'static str) -> (String, Predicate) {
    (format!("{path} = '{text}'"), test_scalars(path, move |value| value.text == text))
}

/// Returns a condition on `fits`, and the predicate on one of its elements.
pub fn generate_element_condition(random: &mut Random) -> (String, Predicate) {
    let (text, predicate) =
        generate_expression(random, &["brand", "brand", "stock", "tags", "offer.size"], 2);
    (format!("fits.{{{text}}}"), predicate)
}

fn generate_expression(
    random: &mut Random,
    paths: &[&'static str],
    depth: u32,
) -> (String, Predicate) {
    if depth == 0 || random.sample_percent(35) {
        let path = random.choose_item(paths);
        let Some(parent) = path.strip_suffix(".size").filter(|_| random.sample_percent(50)) else {
            return generate_condition(random, path);
        };
        // Under `NOT`, an element condition does not restrict facets or sorting.
        let (text, inner) = generate_expression(random, &["size"], 1);
        let test = move |document: &Value| find_elements(document, parent).into_iter().any(&*inner);
        return (format!("NOT NOT {parent}.{{{text}}}"), Rc::new(test));
    }
    if random.sample_percent(15) {
        // As a range slider sends it.
        let path = random.choose_item(&["price", "stock"]);
        // An offer has neither, and a deletion may not negate an attribute that no document has.
        let path = if let &[only_path] = paths { only_path } else { path };
        let [low, high] = [0; 2].map(|_| i128::from(random.sample_zipf(3000)));
        let has_low = test_scalars(path, move |value| value.hundredths >= Some(low * 100));
        let has_high =
            test_scalars(path, move |value| value.hundredths.is_some_and(|it| it < high * 100));
        return (
            format!("({path} >= {low} AND {path} < {high})"),
            Rc::new(move |it| has_low(it) && has_high(it)),
        );
    }
    let (left_text, left) = generate_expression(random, paths, depth - 1);
    let (right_text, right) = generate_expression(random, paths, depth - 1);
    match random.sample_below(5) {
        0 => (format!("NOT ({left_text})"), Rc::new(move |document| !left(document))),
        1 | 2 => (
            format!("{left_text} AND {right_text}"),
            Rc::new(move |document| left(document) && right(document)),
        ),
        _ => (
            format!("({left_text} OR {right_text})"),
            Rc::new(move |document| left(document) || right(document)),
        ),
    }
}

fn generate_condition(random: &mut Random, path: &'static str) -> (String, Predicate) {
    let values: Vec<_> =
        (0..2 + random.sample_zipf(30)).map(|_| generate_scalar(path, random)).collect();
    let literals: Vec<_> = values.iter().filter_map(Scalar::new).collect();
    let (first, second) = (literals[0].clone(), literals[1].clone());
    let is_numeric = first.hundredths.is_some();
    let prefix = format!("{:.*}", if path == "sold" { 10 } else { 2 }, first.text);
    let operator_index = match random.sample_below(14) {
        // A number and a text cannot be the bounds of one range.
        7 | 8 if is_numeric != second.hundredths.is_some() => 9,
        index => index % 13,
    };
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
        12 => (
            "= ''".to_owned(),
            test_members(path, |value| flatten_arrays(value).into_iter().any(is_blank)),
        ),
        2 => (format!("{not}EXISTS"), test_members(path, |_| true)),
        3 => (format!("IS {not}NULL"), test_members(path, Value::is_null)),
        4 => (
            format!("IS {not}EMPTY"),
            test_members(path, |value| is_blank(value) || [json!([]), json!({})].contains(value)),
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
            let is_strict = first.is_unquoted_number() || second.is_unquoted_number();
            let test = move |value: &Scalar| {
                (!is_strict || value.hundredths.is_some())
                    && value.compare_to(&first, is_numeric).is_some_and(Ordering::is_ge)
                    && value.compare_to(&second, is_numeric).is_some_and(Ordering::is_le)
            };
            (format!("{} TO {}", values[0], values[1]), test_scalars(path, test))
        }
        _ => {
            let operator = random.choose_item(&["<", "<=", ">", ">="]);
            let test = move |value: &Scalar| match value.compare_to(&first, is_numeric) {
                _ if first.is_unquoted_number() && value.hundredths.is_none() => false,
                Some(Ordering::Less) => operator.contains('<'),
                Some(Ordering::Equal) => operator.contains('='),
                Some(Ordering::Greater) => operator.contains('>'),
                None => false,
            };
            (format!("{operator} {}", values[0]), test_scalars(path, test))
        }
    };
    (format!("{path} {text}"), Rc::new(move |document| predicate(document) != is_negated))
}

fn is_blank(value: &Value) -> bool {
    value.as_str().is_some_and(|text| text.trim().is_empty())
}

/// Returns a key whose ascending order is the sort order.
pub fn compute_sort_key(document: &Value, path: &str, direction: &str) -> (u8, Vec<i128>) {
    let sign = if direction == "desc" { -1 } else { 1 };
    let keys = find_scalars(document, path).into_iter().map(|value| match value.hundredths {
        Some(hundredths) => (0, vec![sign * hundredths]),
        None => (
            1,
            value.get_sort_text().bytes().chain([0]).map(|byte| sign * i128::from(byte)).collect(),
        ),
    });
    keys.min().unwrap_or((2, Vec::new()))
}

/// Iterates over a key for each value at `path`. The keys have the order and the equality of facets.
pub fn list_value_keys(
    document: &Value,
    path: &str,
) -> impl Iterator<Item = (i128, bool, String, String)> + use<> {
    find_scalars(document, path).into_iter().map(|value| {
        let number = value.hundredths.unwrap_or(i128::MAX);
        (number, value.is_string, value.get_sort_text().to_owned(), value.text)
    })
}

/// Returns the lowercased values of `path` in ascending order, with the number of groups that have
/// each. Without `distinct`, or without a value there, a document is a group by itself.
pub fn count_facet(documents: &[&Value], path: &str, distinct: Option<&str>) -> Vec<(String, u64)> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for (position, &document) in documents.iter().enumerate() {
        let group =
            distinct.and_then(|distinct| list_value_keys(document, distinct).min()).ok_or(position);
        list_value_keys(document, path)
            .for_each(|key| groups.entry(key).or_default().extend([group.clone()]));
    }
    // A filter on a numeric string also matches the JSON number.
    let numbers = groups.iter().filter(|((_, is_string, ..), _)| !is_string);
    let numbers = BTreeMap::from_iter(numbers.map(|((number, ..), groups)| (number, groups)));
    let counts = groups.iter().map(|((number, .., text), groups)| {
        let count = numbers.get(number).map_or(groups.len(), |it| it.union(groups).count());
        (text.clone(), count as u64)
    });
    counts.collect()
}
