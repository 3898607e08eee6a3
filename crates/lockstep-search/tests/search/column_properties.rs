//! Seeded comparisons of filters, facets, sorting and document reads with the brute-force model,
//! across writes, partial updates, deletes and merges.

use std::cmp::Reverse;

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_index::filter::check_deletion_filter;
use lockstep_types::{ErrorCode, IndexOperation, WriteMethod};
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::column_model::*;
use crate::harness::TestEngine;

const MAX_TOTAL_HITS: usize = 300;
const MAX_FACET_VALUES: usize = 40;
const WORDS: [&str; 6] = ["pad", "pads", "pump", "hose", "rotor", "rotors"];

pub struct Scenario {
    pub engine: TestEngine,
    random: Random,
    id_count: u64,
    /// In order of first insertion.
    pub documents: Vec<Value>,
    /// Conditions that many searches begin with, so that caches outlive updates.
    recurring_filters: Vec<(String, Predicate)>,
}

impl Scenario {
    pub fn new(seed: u64, id_count: u64) -> Self {
        let engine = TestEngine::open(None);
        let settings = json!({
            "searchableAttributes": ["name"],
            "filterableAttributes": TOP_LEVEL_NAMES,
            "sortableAttributes": TOP_LEVEL_NAMES,
            "pagination": {"maxTotalHits": MAX_TOTAL_HITS},
            "faceting": {"maxValuesPerFacet": MAX_FACET_VALUES, "sortFacetValuesBy": {"tags": "count"}},
        });
        engine.update_settings(INDEX_UID, &settings);
        let equalities =
            [("brand", "b1"), ("family", "f3"), ("tags", "ac 2"), ("fits.brand", "b2")];
        let recurring_filters =
            Vec::from(equalities.map(|(path, text)| generate_equality(path, text)));
        let random = Random::from_key(&[seed]);
        let mut scenario =
            Self { engine, random, id_count, documents: Vec::new(), recurring_filters };
        scenario.replace_documents((0..id_count).collect());
        scenario
    }

    fn generate_document(&mut self, id: u64, names: &[&str]) -> Value {
        let fields =
            names.iter().filter_map(|&name| Some((name, generate_field(name, &mut self.random)?)));
        [("id", json!(id))].into_iter().chain(fields).collect()
    }

    fn remove_ids(&mut self, ids: &[u64]) {
        self.documents
            .retain(|document| ids.binary_search(&document["id"].as_u64().unwrap()).is_err());
    }

    fn replace_documents(&mut self, ids: Vec<u64>) {
        let mut written = Vec::new();
        for &id in &ids {
            let mut document = self.generate_document(id, &TOP_LEVEL_NAMES);
            document["name"] =
                [0; 2].map(|_| WORDS[self.random.sample_zipf(6) as usize]).join(" ").into();
            written.push(document);
        }
        self.engine.write_documents(INDEX_UID, WriteMethod::Replace, json!(written).to_string());
        for document in &mut self.documents {
            if let Ok(index) = ids.binary_search(&document["id"].as_u64().unwrap()) {
                *document = written[index].take();
            }
        }
        self.documents.extend(written.into_iter().filter(Value::is_object));
    }

    /// Changes few enough documents for caches to follow the logs of changes. The new brands are
    /// existing values, so their lane codes stay exact.
    pub fn patch_prices(&mut self, offset: usize, changes_brands: bool) {
        let mut patches = Vec::new();
        for document in self.documents.iter_mut().skip(offset).step_by(101) {
            let mut patch = json!({"id": document["id"], "price": self.random.sample_below(3200)});
            if changes_brands {
                patch["brand"] = format!("b{}", self.random.sample_below(3)).into();
            }
            document.as_object_mut().unwrap().extend(patch.as_object().unwrap().clone());
            patches.push(patch);
        }
        self.engine.write_documents(INDEX_UID, WriteMethod::Update, json!(patches).to_string());
    }

    pub fn apply_random_task(&mut self) {
        let percent =
            self.random.choose_item(&[1, 1, 3, 10, 40]) as f64 * self.random.sample_fraction();
        let fraction = (percent / 100.0).max(2.0 / self.id_count as f64);
        let ids: Vec<_> =
            (0..self.id_count).filter(|_| self.random.sample_fraction() < fraction).collect();
        match self.random.sample_below(10) {
            0..3 => self.replace_documents(ids),
            3 => {
                self.engine.delete_documents(INDEX_UID, json!(ids).to_string());
                self.remove_ids(&ids);
            }
            4 => {
                let (text, predicate) = generate_filter(&mut self.random, 2);
                let index = self.engine.get_version().get_index(INDEX_UID).unwrap().clone();
                // In a small index, no document may have a negated attribute.
                if self.id_count < 100 && check_deletion_filter(&index, &json!(text)).is_err() {
                    return;
                }
                let operation = IndexOperation::DeleteDocumentsByFilter {
                    index_uid: INDEX_UID.into(),
                    version: None,
                };
                self.engine.apply_task(operation, json!([text, "brand = b3"]).to_string());
                let (_, has_brand) = generate_equality("brand", "b3");
                self.documents.retain(|document| !(predicate(document) && has_brand(document)));
            }
            _ => {
                let names: Vec<_> = TOP_LEVEL_NAMES
                    .into_iter()
                    .filter(|_| self.random.sample_percent(60))
                    .collect();
                let patches: Vec<_> =
                    ids.iter().map(|&id| self.generate_document(id, &names)).collect();
                self.engine.write_documents(
                    INDEX_UID,
                    WriteMethod::Update,
                    json!(patches).to_string(),
                );
                for document in &mut self.documents {
                    if let Ok(index) = ids.binary_search(&document["id"].as_u64().unwrap()) {
                        document
                            .as_object_mut()
                            .unwrap()
                            .extend(patches[index].as_object().unwrap().clone());
                    }
                }
            }
        }
    }

    fn check_random_reads(&mut self) {
        let (engine, random) = (&self.engine, &mut self.random);
        let mut conjuncts =
            Vec::from_iter(random.sample_percent(70).then(|| generate_filter(random, 2)));
        if random.sample_percent(40) {
            conjuncts.push(self.recurring_filters[random.sample_below(4) as usize].clone());
        }
        let element_conditions = Vec::from_iter(
            (0..random.choose_item(&[0, 0, 0, 1, 1, 2]))
                .map(|_| generate_element_condition(random)),
        );
        let filter =
            conjuncts.iter().chain(&element_conditions).map(|(text, _)| text).join(" AND ");
        let predicate = |document: &Value| {
            let elements = find_elements(document, "fits");
            conjuncts.iter().all(|(_, test)| test(document))
                && element_conditions.iter().all(|(_, test)| elements.iter().any(|it| test(it)))
        };
        // What facets and sorting see of a document.
        let restrict_elements = |document: &Value| {
            let mut elements = find_elements(document, "fits");
            elements.retain(|it| element_conditions.iter().any(|(_, test)| test(it)));
            let mut restricted = document.clone();
            restricted["fits"] = json!(elements);
            restricted
        };
        let mut criteria: Vec<_> = (0..random.choose_item(&[0, 1, 1, 1, 2]))
            .map(|_| (random.choose_item(&PATHS), random.choose_item(&["asc", "desc"])))
            .collect();
        if let [(path, "asc")] = criteria[..]
            && ["tags", "family"].contains(&path)
        {
            criteria.push((path, "desc"));
        }
        let mut matches: Vec<_> =
            self.documents.iter().filter(|document| predicate(document)).collect();
        let compute_keys = |document: &Value| {
            let restricted = (!element_conditions.is_empty()).then(|| restrict_elements(document));
            let document = restricted.as_ref().unwrap_or(document);
            criteria
                .iter()
                .map(|(path, direction)| compute_sort_key(document, path, direction))
                .collect_vec()
        };
        matches.sort_by_cached_key(|document| compute_keys(document));
        let sort =
            criteria.iter().map(|(path, direction)| format!("{path}:{direction}")).collect_vec();
        let (offset, limit) =
            (random.sample_zipf(self.id_count) as usize, random.sample_zipf(40) as usize);
        let body = json!({"filter": filter, "sort": sort, "offset": offset, "limit": limit});

        let response = engine.run_fetch(body.clone()).unwrap();
        let expected = json!(matches.iter().skip(offset).take(limit).collect_vec());
        assert_eq!(get_ids(&response["results"]), get_ids(&expected), "fetch {body}");
        assert_eq!(
            (&response["results"], &response["total"]),
            (&expected, &json!(matches.len())),
            "fetch {body}"
        );

        let response = engine.run_search(body.clone()).unwrap();
        let expected =
            json!(matches.iter().take(MAX_TOTAL_HITS).skip(offset).take(limit).collect_vec());
        assert_eq!(get_ids(&response["hits"]), get_ids(&expected), "search {body}");
        assert_eq!(
            response["estimatedTotalHits"],
            matches.len().min(MAX_TOTAL_HITS),
            "search {body}"
        );

        // The last word is a prefix, and only the first word or its plural is mandatory.
        let query = random.choose_item(&["", "", "p", "pad", "pad hose", "hose pump", "rotor"]);
        matches.retain(|document| {
            let mut words = document["name"].as_str().unwrap().split(' ');
            words.any(|word| {
                query
                    .split_once(' ')
                    .map_or(word.starts_with(query), |(first, _)| word.starts_with(first))
            })
        });
        let path = random.choose_item(&PATHS);
        let mut body = json!({"q": query, "filter": filter, "sort": sort, "facets": [path], "matchingStrategy": "last"});
        let faceted = engine.run_search(body.clone()).unwrap();
        let restricted = matches.iter().filter(|_| !element_conditions.is_empty());
        let restricted = restricted.map(|document| restrict_elements(document)).collect_vec();
        let counted = if element_conditions.is_empty() {
            matches.clone()
        } else {
            restricted.iter().collect()
        };
        check_facet(&faceted, &counted, (path, None), &body);
        assert_eq!(faceted["estimatedTotalHits"], matches.len().min(MAX_TOTAL_HITS), "{body}");
        if random.sample_percent(20) {
            let mut body = body.clone();
            let distinct = random.choose_item(&["brand", "price", "family"]);
            (body["distinct"], body["offset"]) = (distinct.into(), random.sample_below(30).into());
            check_facet(
                &engine.run_search(body.clone()).unwrap(),
                &counted,
                (path, Some(distinct)),
                &body,
            );
        }
        if query.is_empty() {
            let expected = json!(matches.iter().take(20).collect_vec());
            assert_eq!(get_ids(&faceted["hits"]), get_ids(&expected), "{body}");
        }

        if matches!(query, "p" | "pad") {
            // All matches tie under the rules that precede `sort`.
            let actual = faceted["hits"].as_array().unwrap().iter().map(compute_keys).collect_vec();
            assert_eq!(
                actual,
                matches.iter().copied().take(20).map(compute_keys).collect_vec(),
                "{body}"
            );
        }

        // Without facets, the total is counted by a scan instead of from the candidates.
        body["facets"].take();
        let response = engine.run_search(body.clone()).unwrap();
        assert_eq!(get_ids(&response["hits"]), get_ids(&faceted["hits"]), "{body}");
        assert_eq!(response["estimatedTotalHits"], faceted["estimatedTotalHits"], "{body}");
    }
}

fn check_facet(
    response: &Value,
    matches: &[&Value],
    (path, distinct): (&str, Option<&str>),
    body: &Value,
) {
    let mut expected = count_facet(matches, path, distinct);
    if path == "tags" {
        expected.sort_by_key(|&(_, count)| Reverse(count));
    }
    expected.truncate(MAX_FACET_VALUES);
    let actual = response["facetDistribution"][path].as_object().into_iter().flatten();
    let actual = actual.map(|(value, count)| (value.to_lowercase(), count.as_u64().unwrap()));
    assert_eq!(actual.collect_vec(), expected, "{body}");

    let numbers = matches
        .iter()
        .flat_map(|document| find_scalars(document, path))
        .filter_map(|value| value.hundredths);
    let expected = numbers.map(|hundredths| (hundredths / 25) as f64 / 4.0).minmax().into_option();
    let stats = &response["facetStats"][path];
    assert_eq!(stats["min"].as_f64().zip(stats["max"].as_f64()), expected, "{body}");
}

/// `LOCKSTEP_TEST_SEED` selects another block of seeds.
fn run_scenarios(scenario_count: u64, id_count: u64, task_count: usize, read_count: usize) {
    let first_seed = std::env::var("LOCKSTEP_TEST_SEED").map_or(0, |seed| seed.parse().unwrap())
        * scenario_count;
    for seed in first_seed..first_seed + scenario_count {
        println!("seed {seed}");
        let mut scenario = Scenario::new(seed, id_count);
        for _ in 0..task_count {
            (0..read_count).for_each(|_| scenario.check_random_reads());
            scenario.apply_random_task();
        }
    }
}

#[test]
fn small_indexes_match_the_model() {
    run_scenarios(12, 40, 40, 8);
}

#[test]
fn medium_indexes_match_the_model() {
    run_scenarios(4, 1500, 25, 12);
}

#[test]
fn large_indexes_match_the_model() {
    run_scenarios(1, 70_000, 8, 8);
}

/// The rows of a category are cached, and must follow every kind of update.
#[test]
fn repeated_category_pages_match_the_model() {
    let mut scenario = Scenario::new(3, 50_000);
    for round in 0..10 {
        for (category, path) in
            ["f1", "f2"].into_iter().cartesian_product(["brand", "price", "stock"])
        {
            let minimum = i128::from(scenario.random.sample_zipf(3000));
            let (condition, has_category) = generate_equality("family", category);
            let mut matches = scenario.documents.iter().filter(|it| has_category(it)).collect_vec();
            matches.retain(|it| {
                find_scalars(it, "price")
                    .iter()
                    .any(|price| price.hundredths >= Some(minimum * 100))
            });
            matches.sort_by_cached_key(|document| compute_sort_key(document, "price", "desc"));
            let filter = format!("{condition} AND price >= {minimum}");
            let body =
                json!({"filter": filter, "facets": [path], "sort": ["price:desc"], "offset": 20});
            let response = scenario.engine.run_search(body.clone()).unwrap();
            check_facet(&response, &matches, (path, None), &body);
            let expected = json!(matches.iter().skip(20).take(20).collect_vec());
            assert_eq!(get_ids(&response["hits"]), get_ids(&expected), "{body}");
        }
        match round % 5 {
            0 => scenario.patch_prices(round, round > 0),
            _ => scenario.apply_random_task(),
        }
    }
}

/// The counts of a frequent text are cached, and must follow every kind of update. The queries of a
/// multi-search share their rows.
#[test]
fn repeated_storefront_searches_match_the_model() {
    let mut scenario = Scenario::new(4, 30_000);
    let paths = ["brand", "family", "price", "sold", "stock"];
    for round in 0..12 {
        for text in ["", "p", "pad", "hose", "rotors"] {
            let conditions = [generate_equality("brand", "b2"), generate_equality("family", "f1")];
            let selections = [&conditions[..0], &conditions[..1], &conditions[1..], &conditions];
            let create_query = |conditions: &[(String, Predicate)]| {
                let filter = conditions.iter().map(|(condition, _)| condition).collect_vec();
                json!({"indexUid": INDEX_UID, "q": text, "filter": filter, "facets": paths, "limit": 0})
            };
            let queries = selections.map(create_query);
            let response = scenario.engine.run_multi_search(json!({"queries": queries})).unwrap();
            for (number, conditions) in selections.iter().enumerate() {
                let is_match = |document: &&Value| {
                    let mut words = document["name"].as_str().unwrap().split(' ');
                    words.any(|word| word.starts_with(text.trim_end_matches('s')))
                        && conditions.iter().all(|(_, test)| test(document))
                };
                let matches = scenario.documents.iter().filter(is_match).collect_vec();
                let path =
                    paths[if number == 0 && round % 2 == 0 { 2 } else { (round + number) % 5 }];
                check_facet(&response["results"][number], &matches, (path, None), &queries[number]);
            }
        }
        scenario.apply_random_task();
    }
}

/// The counts of a facet by ranges of the price are cached, and must follow every kind of update.
#[test]
fn facets_under_a_broad_range_match_the_model() {
    let mut scenario = Scenario::new(5, 40_000);
    for round in 0..10 {
        for facets in [&["brand"][..], &["family", "price"], &["sold", "brand"], &["brand"]] {
            let minimum = i128::from(scenario.random.sample_below(1500)) - 200;
            let maximum = minimum + i128::from(scenario.random.sample_below(3000));
            let is_match = |price: &Scalar| {
                (Some(minimum * 100)..=Some(maximum * 100)).contains(&price.hundredths)
            };
            let mut matches = scenario.documents.iter().collect_vec();
            matches.retain(|document| find_scalars(document, "price").iter().any(is_match));
            let filter = [format!("price >= {minimum}"), format!("price <= {maximum}")];
            let body = json!({"filter": filter, "facets": facets});
            let response = scenario.engine.run_search(body.clone()).unwrap();
            facets.iter().for_each(|path| check_facet(&response, &matches, (path, None), &body));
            let expected = json!(matches.iter().take(20).collect_vec());
            assert_eq!(get_ids(&response["hits"]), get_ids(&expected), "{body}");
        }
        if round % 2 == 0 {
            scenario.apply_random_task();
            continue;
        }
        scenario.patch_prices(round, true);
    }
}

#[test]
fn deep_sorted_pages_match_the_model() {
    let mut scenario = Scenario::new(1, 12_000);
    (0..6).for_each(|_| scenario.apply_random_task());
    let Scenario { engine, mut random, documents, .. } = scenario;
    for (path, direction) in PATHS.into_iter().cartesian_product(["asc", "desc"]) {
        let criteria = [(path, direction), (random.choose_item(&PATHS), "desc")];
        for criteria in [&criteria[..1], &criteria] {
            let mut expected = documents.iter().collect_vec();
            expected.sort_by_cached_key(|document| {
                let keys =
                    criteria.iter().map(|(path, order)| compute_sort_key(document, path, order));
                keys.collect_vec()
            });
            let sort = criteria.iter().map(|(path, order)| format!("{path}:{order}")).collect_vec();
            for limit in [1, 20, 20, 20, 20, 20, 20, 500, 3000] {
                let max_offset = random.choose_item(&[10, expected.len(), expected.len()]);
                let offset = random.sample_below(max_offset as u64) as usize;
                let body =
                    json!({"sort": sort, "offset": offset, "limit": limit, "fields": ["id"]});
                let page = expected.iter().skip(offset).take(limit);
                let page = page.map(|document| json!({"id": document["id"]})).collect::<Value>();
                assert_eq!(engine.run_fetch(body.clone()).unwrap()["results"], page, "{body}");
            }
        }
    }
}

#[test]
fn a_range_on_the_sort_attribute_matches_the_model() {
    let mut scenario = Scenario::new(2, 30_000);
    scenario.apply_random_task();
    for (path, minimum) in [("price", 400), ("stock", 1)] {
        let mut expected = scenario.documents.iter().collect_vec();
        let is_match = |value: &Scalar| value.hundredths >= Some(minimum * 100);
        expected.retain(|document| find_scalars(document, path).iter().any(is_match));
        expected.sort_by_cached_key(|document| compute_sort_key(document, path, "asc"));
        let body =
            json!({"filter": format!("{path} >= {minimum}"), "sort": [format!("{path}:asc")]});
        let response = scenario.engine.run_fetch(body).unwrap();
        assert!(expected.len() > 12_000, "{} matches are scanned", expected.len());
        assert_eq!(response["results"], json!(expected[..20]), "{path}");
    }
}

#[test]
fn mutated_filters_succeed_or_report_invalid_search_filter() {
    let Scenario { engine, mut random, .. } = Scenario::new(0, 50);
    let fragments = [
        "", "(", ")", "[", "]", ",", "'", "\"", "\\", "\\u", "é", " NOT ", " TO ", "!", "=", "-",
        "e999", ".{", "}",
    ];
    let mut accepted_count = 0;
    for _ in 0..20_000 {
        let (mut text, _) = generate_filter(&mut random, 2);
        let start = random.sample_below(text.len() as u64) as usize;
        let end = text.len().min(start + random.sample_zipf(20) as usize);
        text.replace_range(start..end, random.choose_item(&fragments));
        match engine.run_search(json!({"filter": text, "limit": 0})) {
            Ok(_) => accepted_count += 1,
            Err(error) => assert_eq!(error.code, ErrorCode::InvalidSearchFilter, "{text}"),
        }
    }
    assert!((500..15_000).contains(&accepted_count), "{accepted_count}");
}
