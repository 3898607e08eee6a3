//! Searches of generated vehicle catalogs, compared with `vehicle_model`.

use std::collections::BTreeSet;

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_search::{Restrictions, SearchRequest};
use lockstep_types::WriteMethod;
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::harness::TestEngine;
use crate::vehicle_model::*;

const MAKES: [&str; 4] = ["Honda", "Chevrolet", "Ford", "Mini"];
const MODELS: [&str; 7] = ["Civic", "Spark", "Edge", "Fit", "Focus", "Cruze", "Cooper"];
const TITLE_WORDS: [&str; 9] =
    ["pump", "plug", "spark", "trim", "edge", "mini", "fit", "civic", "ford"];
const MAX_COUNT: usize = 10_000;

fn sample_skewed<T: Copy>(random: &mut Random, items: &[T]) -> T {
    items[random.sample_zipf(items.len() as u64) as usize]
}

/// The first bound is one of `year_count` years.
fn generate_element(random: &mut Random, year_count: u64) -> Value {
    let first = 2020 - random.sample_below(year_count);
    let mut element = json!({
        "make": sample_skewed(random, &MAKES),
        "model": sample_skewed(random, &MODELS),
        "yearFrom": first,
        "yearTo": first + random.sample_below(8) - 1,
        "note": format!("note {}", random.choose_item(&MODELS)),
    });
    if random.sample_percent(10) {
        element["engine"] = json!({"yearFrom": 1990, "yearTo": 1991});
    }
    element.as_object_mut().unwrap().retain(|_, _| !random.sample_percent(4));
    if random.sample_percent(10) {
        let bounds = [json!(null), json!(""), json!("2016"), json!(2014.5), json!("n/a")];
        element[random.choose_item(&["yearFrom", "yearTo"])] =
            bounds[random.sample_below(5) as usize].clone();
    }
    element
}

fn generate_fits(random: &mut Random, year_count: u64) -> Value {
    match random.sample_below(40) {
        0 => Value::Null,
        1 => generate_element(random, year_count),
        2 => json!([7, {}, [generate_element(random, year_count)]]),
        3 => json!(vec![generate_element(random, year_count); 2]),
        4 => (0..30).map(|_| generate_element(random, year_count)).collect(),
        _ => (0..random.sample_below(5)).map(|_| generate_element(random, year_count)).collect(),
    }
}

pub fn generate_document(random: &mut Random, id: u64, year_count: u64) -> Value {
    let fits = generate_fits(random, year_count);
    let mut name = vec![sample_skewed(random, &TITLE_WORDS).to_owned()];
    let named = list_elements(&fits).into_iter().take(1).flat_map(|it| [&it["make"], &it["model"]]);
    let named = named.filter_map(Value::as_str).filter(|_| random.sample_percent(30));
    name.extend(named.map(str::to_lowercase));
    let (shop, family) = (random.sample_zipf(3), random.sample_below(20));
    json!({"id": id, "name": name.join(" "), "fits": fits, "shop": shop, "family": family})
}

pub fn generate_condition(random: &mut Random, is_in_braces: bool, depth: u32) -> Condition {
    let generate_operands = |random: &mut Random, is_in_braces| {
        let count = 1 + random.sample_below(2);
        (0..=count).map(|_| generate_condition(random, is_in_braces, depth - 1)).collect()
    };
    match random.sample_below(if depth == 0 { 8 } else { 13 }) {
        0 if !is_in_braces => Condition::Shop(random.sample_zipf(3)),
        0..3 => Condition::Equals("make", sample_skewed(random, &MAKES).into()),
        3..5 => Condition::Equals("model", sample_skewed(random, &MODELS).into()),
        5..8 => {
            let year = (2006 + random.sample_below(22)) as f64;
            let fraction = random.choose_item(&[0.0, 0.0, 0.0, 0.5]);
            Condition::Year(random.choose_item(&["=", "=", "<", ">="]), year + fraction)
        }
        8 => Condition::Not(generate_condition(random, is_in_braces, depth - 1).into()),
        11.. if !is_in_braces => Condition::Braces(generate_operands(random, true)),
        _ => Condition::Or(generate_operands(random, is_in_braces)),
    }
}

fn generate_words(random: &mut Random) -> Vec<String> {
    let generate_word = |random: &mut Random| match random.sample_below(8) {
        0 | 1 => (2000 + random.sample_below(30)).to_string(),
        2 | 3 => sample_skewed(random, &MAKES).to_lowercase(),
        4..7 => sample_skewed(random, &MODELS).to_lowercase(),
        _ => "pump".to_owned(),
    };
    (0..random.choose_item(&[0, 0, 0, 1, 2, 2, 3, 3, 4])).map(|_| generate_word(random)).collect()
}

pub fn format_filter(conditions: &[Condition]) -> Value {
    conditions.iter().map(|condition| condition.format_text("fits.")).collect()
}

pub fn run_search(engine: &TestEngine, body: &Value, filters: &Filters) -> Value {
    let tenant = (!filters.tenant.is_empty()).then(|| format_filter(&filters.tenant));
    let mut restrictions = Restrictions::new(tenant.as_ref(), Default::default()).unwrap();
    if filters.hides_elements {
        restrictions.hide_elements("fits");
    }
    let mut request = SearchRequest::from_json(body.to_string().as_bytes()).unwrap();
    request.apply_restrictions(restrictions).unwrap();
    engine.run_parsed_search(&request).unwrap()
}

/// Returns whether the query had a condition, and whether there was a hit.
fn check_random_search(engine: &TestEngine, documents: &[Value], random: &mut Random) -> [bool; 2] {
    let [tenant, request] = [[0, 0, 0, 1, 1, 2], [0, 0, 1, 1, 2, 3]].map(|counts| {
        (0..random.choose_item(&counts)).map(|_| generate_condition(random, false, 2)).collect()
    });
    let mut filters = Filters { tenant, request, ..Filters::default() };
    let can_hide = filters.keep_tenant().select_elements(&Value::Null).is_some();
    filters.hides_elements = can_hide && random.sample_percent(50);
    let (words, is_interpreted) = (generate_words(random), random.sample_percent(90));
    let mut text = words.clone();
    if is_interpreted {
        (filters.query, text) = interpret_words(&words, documents, &filters);
    }
    let [is_matched, is_distinct] = [50, 15].map(|percent| random.sample_percent(percent));
    let body = json!({
        "q": words.join(" ") + " ",
        "interpretQuery": is_interpreted,
        "matchingStrategy": "all",
        "filter": format_filter(&filters.request),
        "facets": ["fits.year", "fits.make", "fits.model"],
        "sort": ["fits.model:asc", "id:asc"],
        "distinct": is_distinct.then_some("family"),
        "matchedElements": is_matched.then_some(["fits"]),
        "hitsPerPage": 30,
    });
    let response = run_search(engine, &body, &filters);
    let (tenant, is_hidden) = (format_filter(&filters.tenant), filters.hides_elements);
    let context =
        format!("{body}, tenant {tenant}, hidden {is_hidden}, {}", response["appliedFilter"]);
    assert_eq!(response["appliedFilter"].is_string(), !filters.query.is_empty(), "{context}");

    let has_text = |document: &&Value| {
        text.iter().all(|word| document["name"].as_str().unwrap().split(' ').contains(&&**word))
    };
    let matches = documents.iter().filter(has_text).filter(|it| filters.matches_document(it));
    let list_values = |document, name| {
        let elements = filters.select_elements(document);
        let elements = elements.unwrap_or_else(|| filters.list_visible(document));
        BTreeSet::from_iter(elements.into_iter().flat_map(|it| list_facet_values(it, name)))
    };
    let matches = Vec::from_iter(matches.sorted_by_cached_key(|document| {
        let model = list_values(document, "model").pop_first();
        (model.is_none(), model, document["id"].as_u64())
    }));
    let get_group = |document: &Value| document[if is_distinct { "family" } else { "id" }].as_u64();
    for name in ["year", "make", "model"] {
        let entries = matches
            .iter()
            .flat_map(|it| list_values(it, name).into_iter().map(|value| (value, get_group(it))));
        let expected = json!(entries.unique().map(|(value, _)| value).counts());
        let actual = &response["facetDistribution"][format!("fits.{name}")];
        assert_eq!(*actual, expected, "{name}: {context}");
    }
    let hits = Vec::from_iter(matches.into_iter().unique_by(|document| get_group(document)));
    assert_eq!(response["totalHits"], hits.len(), "{context}");
    let expected_hits = hits.iter().take(30).map(|&document| {
        let selecting = if is_matched { &filters } else { &filters.keep_tenant() };
        let elements = selecting.select_elements(document).filter(|_| is_matched || is_hidden);
        let mut hit = document.clone();
        match (elements, &document["fits"]) {
            (Some(elements), Value::Array(_)) => hit["fits"] = json!(elements),
            (Some(elements), fits) if elements.len() < list_elements(fits).len() => {
                hit.as_object_mut().unwrap().remove("fits");
            }
            _ => {}
        }
        hit
    });
    assert_eq!(response["hits"], Value::from_iter(expected_hits), "{context}");

    if filters.tenant.is_empty() && filters.query.is_empty() && text.is_empty() && !is_distinct {
        let fetch = json!({"filter": body["filter"], "sort": body["sort"], "limit": 30});
        assert_eq!(
            get_ids(&engine.run_fetch(fetch).unwrap()["results"]),
            get_ids(&response["hits"])
        );
    } else if let Some(applied) = response["appliedFilter"].as_str()
        && !is_hidden
    {
        let explicit = Filters { request: filters.query.clone(), ..filters.keep_tenant() };
        let body = json!({"filter": applied, "hitsPerPage": 0});
        let expected = documents.iter().filter(|it| explicit.matches_document(it)).count();
        assert_eq!(run_search(engine, &body, &explicit)["totalHits"], expected, "{context}");
    }
    [!filters.query.is_empty(), !hits.is_empty()]
}

/// Returns how many searches had a condition in their query, and how many had a hit.
fn check_catalog(
    seed: u64,
    (document_count, year_count): (u64, u64),
    search_count: usize,
) -> [usize; 2] {
    println!("seed {seed}");
    let random = &mut Random::from_key(&[seed]);
    let settings = json!({
        "searchableAttributes": ["name"],
        "filterableAttributes": ["shop", "family", "fits.make", "fits.model", "fits.yearFrom", "fits.yearTo"],
        "sortableAttributes": ["id", "fits.model"],
        "rankingRules": ["sort", "words"],
        "typoTolerance": {"enabled": false},
        "pagination": {"maxTotalHits": MAX_COUNT},
        "faceting": {"maxValuesPerFacet": MAX_COUNT},
        "elementAttributes": {"fits": {"queryFields": ["make", "model"], "ranges": {"year": ["yearFrom", "yearTo"]}}},
    });
    let documents =
        (0..document_count).map(|id| generate_document(random, id, year_count)).collect();
    let (engine, mut totals) = (TestEngine::with_index(settings, documents), [0; 2]);
    for round in 0..6 {
        let documents = engine.run_fetch(json!({"limit": MAX_COUNT})).unwrap()["results"].take();
        // Later rounds repeat some searches, whose cached counts must follow the changes.
        for number in 0..search_count {
            let key = [seed, if number % 2 == 0 { round } else { 0 }, number as u64];
            let outcome = check_random_search(
                &engine,
                documents.as_array().unwrap(),
                &mut Random::from_key(&key),
            );
            totals = [0, 1].map(|index| totals[index] + usize::from(outcome[index]));
        }
        let ids = (random.sample_below(5)..document_count).step_by(random.choose_item(&[3, 7, 40]));
        match round % 3 {
            0 => engine.delete_documents(INDEX_UID, Value::from_iter(ids).to_string()),
            1 => {
                let patches =
                    ids.map(|id| json!({"id": id, "fits": generate_fits(random, year_count)}));
                engine.write_documents(
                    INDEX_UID,
                    WriteMethod::Update,
                    Value::from_iter(patches).to_string(),
                );
            }
            _ => {
                let documents =
                    Value::from_iter(ids.map(|id| generate_document(random, id, year_count)));
                engine.write_documents(INDEX_UID, WriteMethod::Replace, documents.to_string());
            }
        }
    }
    totals
}

#[test]
fn vehicle_searches_match_the_model() {
    // The third has more distinct bounds than a mask has bits, and the last is large enough for caches.
    for (seed, size, search_count) in
        [(0, (8, 12), 80), (1, (60, 12), 80), (2, (300, 160), 20), (3, (2500, 12), 10)]
    {
        let [interpreted_count, found_count] = check_catalog(seed, size, search_count);
        assert!(interpreted_count > search_count / 2 && found_count > search_count);
    }
}

#[test]
#[ignore = "takes minutes"]
fn vehicle_searches_match_the_model_on_many_catalogs() {
    for seed in 10..50 {
        let document_count = [5, 20, 100, 600, 5000][seed as usize % 5];
        check_catalog(seed, (document_count, [12, 12, 160][seed as usize % 3]), 60);
    }
}
