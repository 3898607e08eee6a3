//! Types generated vehicles key by key, on whole and partitioned indexes and with tenant tokens.

use itertools::Itertools;
use lockstep_bench::workload::Random;
use serde_json::{Value, json};

use crate::client::get_ids;
use crate::harness::TestEngine;
use crate::vehicle_cases::{create_fit, create_restrictions, create_settings, run_restricted};

/// Many models start, contain or equal a name of another make, or start a word of `PART_NAMES`.
const VEHICLES: [(&str, &[&str]); 12] = [
    ("Ford", &["Escape", "Explorer", "Crown Victoria", "Focus"]),
    ("Lexus", &["ES", "GS", "IS"]),
    ("Infiniti", &["EX", "G", "M"]),
    ("Toyota", &["Crown", "Camry", "Matrix"]),
    ("Mini", &["Cooper", "Clubman"]),
    ("Rover", &["Mini Cooper", "Metro"]),
    ("Land Rover", &["Range Rover", "Discovery"]),
    ("Jeep", &["Cherokee", "Grand Cherokee"]),
    ("Mercedes-Benz", &["C", "E", "S"]),
    ("Honda", &["Civic", "Element"]),
    ("Dodge", &["Ram", "Charger"]),
    ("Ram", &["ProMaster"]),
];
const PART_NAMES: [&str; 4] = ["exhaust gasket", "clutch sensor", "engine mount", "starter"];
const PART_COUNT: u64 = 120;

fn generate_part(random: &mut Random, id: u64) -> Value {
    let fits = Value::from_iter((0..=random.sample_below(3)).map(|_| {
        let (make, models) = random.choose_item(&VEHICLES);
        let first = 1995 + random.sample_below(25) as u32;
        let years = [first, first + random.sample_below(6) as u32];
        let mut fit = create_fit(make, random.choose_item(models), years);
        if random.sample_percent(15) {
            fit["yearTo"] = random.choose_item(&[None, Some(9999)]).into();
        }
        fit
    }));
    json!({"id": id, "name": random.choose_item(&PART_NAMES), "shop": id % 2, "fits": fits})
}

fn has_year(fit: &Value, year: u64) -> bool {
    (fit["yearFrom"].as_u64().unwrap()..=fit["yearTo"].as_u64().unwrap_or(u64::MAX)).contains(&year)
}

fn format_vehicle(fit: &Value) -> String {
    ["make", "model"].map(|name| fit[name].as_str().unwrap()).join(" ").to_lowercase()
}

#[test]
fn the_part_never_disappears_while_its_vehicle_is_typed() {
    for seed in 0..3 {
        let random = &mut Random::from_key(&[seed]);
        let parts = Vec::from_iter((0..PART_COUNT).map(|id| generate_part(random, id)));
        let engine = TestEngine::with_index(create_settings(), parts.clone().into());
        for part in parts.iter().take(40) {
            let fit = &part["fits"][0];
            let first = fit["yearFrom"].as_u64().unwrap();
            let last = fit["yearTo"].as_u64().unwrap_or(u64::MAX).min(2027);
            let year = first + random.sample_below(last - first + 1);
            let (filter, hidden): (_, &[&str]) = match random.sample_below(3) {
                0 => (None, &[]),
                1 => (Some(format!("shop = {}", part["shop"])), &[]),
                _ => (Some("fits.{yearFrom > 1990}".to_owned()), &["fits"]),
            };
            let token = create_restrictions(filter.as_deref(), &[], hidden);
            let search = |body| run_restricted(&engine, &token, body).unwrap();
            let vehicle = format!("{year} {}", format_vehicle(fit));
            let query = format!("{vehicle} {}", part["name"].as_str().unwrap());
            // The text of a query matches no element of a hidden array, and so no unfinished model.
            let first_length = match hidden {
                [] => format!("{year} {}", fit["make"].as_str().unwrap()).len(),
                _ => vehicle.len(),
            };
            for length in first_length..=query.len() {
                let typed = &query[..length];
                let response = search(json!({"q": typed, "limit": PART_COUNT}));
                let (ids, applied) = (get_ids(&response["hits"]), &response["appliedFilter"]);
                let context = format!("seed {seed}, {typed:?}, token {filter:?}, {applied}");
                assert!(ids.contains(&part["id"].as_u64().unwrap()), "disappeared: {context}");
                let is_typed_vehicle = |other: &Value| {
                    has_year(other, year)
                        && (length < vehicle.len() || format_vehicle(other) == format_vehicle(fit)
                            // A Rover Mini Cooper is also a `mini cooper`.
                            || format_vehicle(other).ends_with(&format_vehicle(fit)))
                };
                for id in ids {
                    let fits = parts[id as usize]["fits"].as_array().unwrap();
                    assert!(fits.iter().any(is_typed_vehicle), "part {id} does not fit: {context}");
                }
            }
        }
    }
}

#[test]
fn the_part_never_disappears_while_a_year_follows_its_model() {
    let random = &mut Random::from_key(&[3]);
    let parts = Vec::from_iter((0..PART_COUNT).map(|id| generate_part(random, id)));
    let engine = TestEngine::with_index(create_settings(), parts.clone().into());
    for part in &parts {
        let (fit, name) = (&part["fits"][0], part["name"].as_str().unwrap());
        let head = format!("{} {}", random.choose_item(&["", name]), format_vehicle(fit));
        let query = format!("{head} {}", fit["yearFrom"]);
        for typed in (head.len()..=query.len()).map(|length| &query[..length]) {
            let ids = engine.search_ids(json!({"q": typed, "limit": PART_COUNT}));
            assert!(
                ids.contains(&part["id"].as_u64().unwrap()),
                "disappeared: {typed:?} of {query:?}"
            );
        }
    }
}

#[test]
fn some_element_satisfies_every_applied_filter() {
    let random = &mut Random::from_key(&[7]);
    let parts = (0..PART_COUNT).map(|id| generate_part(random, id)).collect();
    let (engine, mut applied_count) = (TestEngine::with_index(create_settings(), parts), 0);
    for _ in 0..600 {
        let word_count = 2 + random.sample_below(4);
        let mut words = (0..word_count).map(|_| {
            let (make, models) = random.choose_item(&VEHICLES);
            let year = (1990 + random.sample_below(40)).to_string();
            let model = random.choose_item(models);
            random.choose_item(&[make, model, &year, "6203"]).to_owned()
        });
        let query = words.join(" ");
        let token = create_restrictions(random.choose_item(&[None, Some("shop = 1")]), &[], &[]);
        let search = |body| run_restricted(&engine, &token, body).unwrap();
        if let Some(applied) = search(json!({"q": query})).get("appliedFilter") {
            assert_ne!(search(json!({"filter": applied}))["hits"], json!([]), "{query}: {applied}");
            applied_count += 1;
        }
    }
    assert!(applied_count > 50, "{applied_count}");
}

fn check_typed_query(query: &str, fits: [Value; 2]) {
    let parts = (0..).zip(fits).map(|(id, fit)| json!({"id": id, "name": "Pump", "fits": [fit]}));
    let engine = TestEngine::with_index(create_settings(), parts.collect());
    assert!(engine.search_ids(json!({"q": query})).contains(&0), "the part disappeared");
}

#[test]
fn the_part_stays_while_a_year_is_unfinished() {
    let fits = ["Civic", "Accord"].map(|model| create_fit("Honda", model, [2008, 2022]));
    for query in ["honda civic 2", "honda civic 20", "honda civic 201", "pump honda civic 201"] {
        check_typed_query(query, fits.clone());
    }
}

#[test]
fn the_part_stays_while_its_model_starts_with_another_of_its_make() {
    let fits = ["Transit Connect", "Transit"].map(|model| create_fit("Ford", model, [2012, 2022]));
    for query in ["2015 ford transit c", "2015 transit conn", "pump ford transit co"] {
        check_typed_query(query, fits.clone());
    }
}

/// Each part has a name and the model of a Ford. Its id is its index in `parts`.
fn create_ford_parts(settings: Value, parts: &[(&str, &str)]) -> TestEngine {
    let create_part = |(id, &(name, model)): (usize, &(&str, &str))| json!({"id": id, "name": name, "fits": [create_fit("Ford", model, [2010, 2024])]});
    TestEngine::with_index(settings, parts.iter().enumerate().map(create_part).collect())
}

#[test]
fn a_size_after_the_vehicle_is_no_unfinished_year() {
    let mut settings = create_settings();
    settings["searchableAttributes"] = json!(["name"]);
    let parts = [("Wiper blade 26 in", "Focus"), ("Wiper blade 20 in", "Focus")];
    let engine = create_ford_parts(settings, &parts);
    assert_eq!(engine.search_ids(json!({"q": "wiper blade ford focus 20"})), [1]);
    let query = "wiper blade ford focus 201";
    assert_eq!(engine.search_ids(json!({"q": query})), [0, 1]);
    assert!(engine.search_ids(json!({"q": query, "matchingStrategy": "all"})).is_empty());
}

#[test]
#[should_panic(expected = "the size was ignored")]
fn a_size_outside_the_title_is_no_unfinished_year() {
    let fits = [create_fit("Ford", "Focus", [2010, 2024])];
    let parts =
        [26, 20].map(|it| json!({"id": 900 + it, "name": "Wiper", "size": it, "fits": fits}));
    let engine = TestEngine::with_index(create_settings(), json!(parts));
    let ids = engine.search_ids(json!({"q": "wiper ford focus 20"}));
    assert_eq!(ids[0], 920, "the size was ignored");
}

#[test]
fn a_finished_word_starts_no_longer_model() {
    let parts = [("Fog light", "F-150"), ("Fog light", "F-150 Lightning")];
    let engine = create_ford_parts(create_settings(), &parts);
    assert_eq!(engine.search_ids(json!({"q": "2022 ford f150 light "})), [0]);
}

#[test]
fn the_part_stays_while_a_longer_model_with_a_hyphen_is_typed() {
    let fits = ["Transit-250", "Transit"].map(|model| create_fit("Ford", model, [2012, 2022]));
    for query in ["2015 ford transit 2", "2015 ford transit 25"] {
        check_typed_query(query, fits.clone());
    }
}

#[test]
#[should_panic(expected = "the part disappeared")]
fn the_part_stays_while_a_longer_model_of_an_unsearched_array_is_typed() {
    let mut settings = create_settings();
    settings["searchableAttributes"] = json!(["name"]);
    let engine = create_ford_parts(settings, &[("Pump", "Transit Connect"), ("Pump", "Transit")]);
    let ids = engine.search_ids(json!({"q": "2015 ford transit c"}));
    assert!(ids.contains(&0), "the part disappeared");
}

#[test]
fn two_models_find_their_shared_make_among_many() {
    let fits = (0..200).flat_map(|index| {
        ["Alpha", "Beta"].map(|model| {
            create_fit(&format!("Make{index}"), format!("{model}{index}"), [2010, 2020])
        })
    });
    let parts = (0..).zip(fits).map(|(id, fit)| json!({"id": id, "name": "Pump", "fits": [fit]}));
    let engine = TestEngine::with_index(create_settings(), parts.collect());
    for index in 0..200 {
        let query = format!("2015 alpha{index} beta{index} pump");
        assert_eq!(engine.search_ids(json!({"q": query})), [2 * index, 2 * index + 1], "{query}");
    }
}
