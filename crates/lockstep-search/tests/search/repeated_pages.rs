//! Storefront pages over many matches, which take other plans once their rows or counts are cached.

use std::collections::BTreeMap;

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_types::WriteMethod;
use serde_json::{Value, json};

use crate::client::INDEX_UID;
use crate::harness::TestEngine;

const DOCUMENT_COUNT: u64 = 30_000;
const MAX_FACET_VALUES: usize = 20;
/// A part with a later name costs more, so the cheapest parts of the catalog are no brake pads.
const NAMES: [&str; 8] =
    ["bolt", "bolt", "bolt 2018", "hose 2018", "hose", "pad for brake", "brake pad", "brake pad"];
const POSITIONS: [&str; 5] = ["any", "any", "any", "front", "rear"];
const QUERIES: [&str; 7] = ["", "", "brake pad", "brake pad", "pad", "2018", "2018 bolt"];

struct Part {
    name: &'static str,
    position: &'static str,
    price: u64,
}

impl Part {
    fn generate(random: &mut Random) -> Self {
        let name_index = random.sample_below(NAMES.len() as u64) as usize;
        let price = Self::generate_price(NAMES[name_index], random);
        Self { name: NAMES[name_index], position: random.choose_item(&POSITIONS), price }
    }

    /// Some prices equal the year in a name, and some tie.
    fn generate_price(name: &str, random: &mut Random) -> u64 {
        let minimum = if name.contains("pad") { 9000 } else { 3000 };
        match random.sample_below(100) {
            0..3 if minimum == 3000 => 2018,
            3..6 => 2 * minimum,
            _ => minimum + random.sample_below(minimum + 1),
        }
    }
}

struct Page {
    query: &'static str,
    positions: &'static [&'static str],
    price_range: Option<(u64, u64)>,
    sort: Option<&'static str>,
    page: u64,
}

impl Page {
    fn generate(random: &mut Random) -> Self {
        let minimum = random.sample_below(12_000);
        Self {
            query: random.choose_item(&QUERIES),
            positions: random.choose_item(&[&[][..], &[], &["any"], &["any", "front"], &["rear"]]),
            price_range: random.sample_percent(60).then_some((minimum, minimum + 8000)),
            sort: random.choose_item(&[None, Some("price:asc"), Some("price:desc")]),
            page: random.choose_item(&[1, 1, 2, 9]),
        }
    }

    fn matches(&self, part: &Part) -> bool {
        let has_word = |word| part.name.contains(word) || word == "2018" && part.price == 2018;
        self.query.split_whitespace().all(has_word)
            && (self.positions.is_empty() || self.positions.contains(&part.position))
            && self.price_range.is_none_or(|(low, high)| (low..=high).contains(&part.price))
    }

    fn build_body(&self) -> Value {
        let range = self.price_range.map(|(low, high)| format!("price {low} TO {high}"));
        let list =
            (!self.positions.is_empty()).then(|| format!("position IN {:?}", self.positions));
        json!({
            "q": self.query, "matchingStrategy": "all", "attributesToSearchOn": ["name", "price"],
            "filter": range.into_iter().chain(list).join(" AND "),
            "sort": Vec::from_iter(self.sort), "hitsPerPage": 5, "page": self.page,
        })
    }
}

fn check_page(engine: &TestEngine, parts: &BTreeMap<u64, Part>, page: &Page) {
    let matches = Vec::from_iter(parts.values().filter(|part| page.matches(part)));
    let prices = matches.iter().map(|part| part.price).counts().into_iter().sorted_unstable();
    let expected = json!({
        "position": matches.iter().map(|part| part.position).counts(),
        "price": BTreeMap::from_iter(prices.take(MAX_FACET_VALUES)),
    });
    // A search without facets never lists its matches.
    let mut body = page.build_body();
    let expected_hits = engine.run_search(body.clone()).unwrap()["hits"].take();
    body["facets"] = json!(["position", "price"]);
    // The first request misses the caches, the second fills them, and the third reads them.
    for _ in 0..3 {
        let response = engine.run_search(body.clone()).unwrap();
        assert_eq!(response["totalHits"], matches.len(), "{body}");
        assert_eq!(response["facetDistribution"], expected, "{body}");
        let maximum = matches.iter().map(|part| part.price as f64).reduce(f64::max);
        assert_eq!(response["facetStats"]["price"]["max"].as_f64(), maximum, "{body}");
        assert_eq!(response["hits"], expected_hits, "{body}");
    }
}

#[test]
fn repeated_pages_match_the_model_across_feeds_and_price_changes() {
    let (engine, random) = (TestEngine::open(None), &mut Random::from_key(&[7]));
    let settings = json!({
        "filterableAttributes": ["position", "price"], "sortableAttributes": ["price"],
        "faceting": {"maxValuesPerFacet": MAX_FACET_VALUES},
        "pagination": {"maxTotalHits": DOCUMENT_COUNT},
    });
    engine.update_settings(INDEX_UID, &settings);
    let mut parts = BTreeMap::new();
    let (replace, update) = (WriteMethod::Replace, WriteMethod::Update);
    for (method, stride) in [(replace, 1), (update, 90), (update, 500), (replace, 3), (update, 9)] {
        let write_part = |id: u64| {
            if method == update {
                let part: &mut Part = parts.get_mut(&id).unwrap();
                part.price = Part::generate_price(part.name, random);
                return json!({"id": id, "price": part.price});
            }
            let part @ Part { name, position, price } = Part::generate(random);
            parts.insert(id, part);
            json!({"id": id, "name": name, "position": position, "price": price})
        };
        let documents = Value::from_iter((0..DOCUMENT_COUNT).step_by(stride).map(write_part));
        engine.write_documents(INDEX_UID, method, documents.to_string());
        if stride == 500 {
            let ids = Vec::from_iter((1..DOCUMENT_COUNT).step_by(18));
            parts.retain(|id, _| ids.binary_search(id).is_err());
            engine.delete_documents(INDEX_UID, json!(ids).to_string());
        }
        (0..50).for_each(|_| check_page(&engine, &parts, &Page::generate(random)));
    }
}

#[test]
fn a_repeated_value_is_formatted_by_the_rule_of_each_attribute() {
    let fits = json!([{"make": "Ford GT", "note": "Ford GT"}, {"make": "Ford", "note": "Ford GT"}]);
    let documents = (0..3).map(|id| json!({"id": id, "fits": fits, "keys": ["Ford GT", "Ford"]}));
    let engine = TestEngine::with_index(json!({}), documents.collect());
    let body = json!({
        "q": "ford", "attributesToHighlight": ["fits.make", "keys"],
        "attributesToCrop": ["fits.note:1", "keys:1"],
    });
    let hits = engine.run_search(body).unwrap()["hits"].take();
    assert_eq!(hits.as_array().unwrap().len(), 3);
    let create_fit = |make| json!({"make": make, "note": "Ford…"});
    for hit in hits.as_array().unwrap() {
        let expected = json!([create_fit("<em>Ford</em> GT"), create_fit("<em>Ford</em>")]);
        assert_eq!(hit["_formatted"]["fits"], expected);
        assert_eq!(hit["_formatted"]["keys"], json!(["<em>Ford</em>…", "<em>Ford</em>"]));
    }
}
