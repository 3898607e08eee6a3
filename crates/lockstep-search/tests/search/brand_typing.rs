//! Types generated brands with a part number or a name key by key, on whole and partitioned indexes.

use lockstep_bench::workload::Random;
use serde_json::{Value, json};

use crate::harness::TestEngine;
use crate::part_number_typing::{REAL_NUMBERS, generate_number};
use crate::vehicle_cases::{create_fit, create_settings};

const BRANDS: [&str; 12] = [
    "VW",
    "ZF",
    "BMW",
    "NGK",
    "Mann",
    "Febi",
    "Bosch",
    "Valeo",
    "Corvex",
    "Lemförder",
    "Blue Print",
    "Magneti Marelli",
];
const NAMES: [&str; 5] =
    ["Brake pad set", "Oil filter", "Wheel bolt M12x1.5", "Hose 10 mm", "Belt"];
/// A query is relaxed while fewer than 20 documents have all its words, so no brand has that many.
const PART_COUNT: usize = BRANDS.len() * 10;

fn generate_part(random: &mut Random, index: usize) -> Value {
    let number =
        REAL_NUMBERS.split('|').nth(index).map_or_else(|| generate_number(random), String::from);
    json!({
        "id": 1_000_000 + index,
        "sku": number,
        "brand": BRANDS[index % BRANDS.len()],
        "name": random.choose_item(&NAMES),
        "stock": random.sample_below(30),
        "fits": [create_fit("Honda", random.choose_item(&["Civic", "Accord"]), [2012, 2015])],
    })
}

/// Beside a word, a decimal or a fraction of under five characters is a size.
fn may_be_size(number: &str) -> bool {
    let has_mark = number
        .as_bytes()
        .windows(3)
        .any(|it| matches!(it, [b'0'..=b'9', b'.' | b'/', b'0'..=b'9']));
    has_mark && number.matches(char::is_alphanumeric).count() < 5
}

#[test]
fn the_part_never_disappears_while_its_brand_and_number_are_typed() {
    let mut failures = Vec::new();
    for (seed, attributes) in [(1, json!([])), (2, json!(["sku"]))] {
        let (random, mut settings) = (&mut Random::from_key(&[seed]), create_settings());
        settings["partNumberAttributes"] = attributes;
        let parts = Vec::from_iter((0..PART_COUNT).map(|index| generate_part(random, index)));
        let engine = TestEngine::with_index(settings, json!(parts));
        for part in &parts {
            let [brand, number, name] =
                ["brand", "sku", "name"].map(|it| part[it].as_str().unwrap());
            let model = part["fits"][0]["model"].as_str().unwrap();
            let head = match random.sample_below(5) {
                0 => format!("2013 {model} {brand} "),
                1 => format!("{brand}{}", random.choose_item(&["-", ":", "/"])),
                _ => format!("{brand} "),
            };
            let tail = if random.sample_percent(80) { number } else { name };
            let query = head.clone() + tail;
            for (offset, last) in query.char_indices().skip(head.find(brand).unwrap()) {
                let typed = &query[..offset + last.len_utf8()];
                let body = json!({"q": typed, "limit": PART_COUNT, "attributesToRetrieve": ["id"]});
                let is_hit = engine.search_ids(body).contains(&part["id"].as_u64().unwrap());
                if !is_hit && !typed.strip_prefix(&head).is_some_and(may_be_size) {
                    failures.push(format!("seed {seed}: {typed:?} of {query:?}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "the part disappeared: {failures:#?}");
}
