//! Seeded comparisons of searches with price lists against the brute-force model, across updates of
//! both indexes, merges, swaps, restarts and snapshots.
//!
//! The model computes every effective price. A second engine stores them as plain values, and each
//! whole response must equal its response.

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_index::EngineOptions;
use lockstep_search::{PriceAccess, PriceLists, Restrictions, SearchRequest};
use lockstep_types::*;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::client::{INDEX_UID, get_ids};
use crate::harness::{TestEngine, create_cluster};
use crate::price_model::*;

const PRICE_INDEX_UID: &str = "prices";

/// Up to this size, every read also runs on a partitioned catalog.
const MAX_PARTITIONED_ID_COUNT: u64 = 200;

struct Scenario {
    engine: TestEngine,
    directory: TempDir,
    _shard_directory: TempDir,
    generator: Generator,
    /// In order of first insertion.
    parts: Vec<Value>,
    rows: Vec<Value>,
    decimals: u32,
    ranking_rules: Value,
}

fn open_engine(directory: &TempDir) -> TestEngine {
    let options = EngineOptions { merges_in_background: false, ..EngineOptions::default() };
    TestEngine::with_options(Some(directory.path()), options)
}

/// Merges `changes` into the documents with their ids, or replaces those, and appends the others.
fn apply_changes(documents: &mut Vec<Value>, changes: Vec<Value>, method: WriteMethod) {
    let positions =
        documents.iter().enumerate().map(|(position, it)| (format_id(&it["id"]), position));
    let positions = std::collections::HashMap::<_, _>::from_iter(positions);
    for change in changes {
        match (positions.get(&format_id(&change["id"])), method) {
            (Some(&position), WriteMethod::Replace) => documents[position] = change,
            (Some(&position), WriteMethod::Update) => documents[position]
                .as_object_mut()
                .unwrap()
                .extend(change.as_object().unwrap().clone()),
            (None, WriteMethod::Replace) => documents.push(change),
            (None, WriteMethod::Update) => {}
        }
    }
}

fn remove_timing(mut response: Value) -> Value {
    response.as_object_mut().unwrap().shift_remove("processingTimeMs");
    if let Some(Value::Array(results)) = response.get_mut("results") {
        *results = results.drain(..).map(remove_timing).collect();
    }
    response
}

impl Scenario {
    fn new(seed: u64, id_count: u64, irregular_percent: u64, distinct_price_count: u64) -> Self {
        let random = Random::from_key(&[seed]);
        let directory = tempfile::tempdir().unwrap();
        let rules =
            [json!(["sort", "words", "typo"]), json!(["words", "proximity", "sort", "price:desc"])];
        let (mut engine, shard_directory) = (open_engine(&directory), tempfile::tempdir().unwrap());
        // Shard 0 coordinates, and has a partition for every second seed.
        if id_count <= MAX_PARTITIONED_ID_COUNT {
            let shards = (seed % 2) as u32..3;
            let mut cluster = create_cluster(shard_directory.path(), shards, &Default::default());
            let shards = cluster.get_mut().unwrap();
            let placement = shards.default_placement.clone().into_replicated();
            shards
                .new_placements
                .extend([PRICE_INDEX_UID, "staged"].map(|uid| (uid.to_owned(), placement.clone())));
            engine.clusters.push(cluster);
        }
        let mut scenario = Self {
            engine,
            _shard_directory: shard_directory,
            directory,
            generator: Generator { random, irregular_percent, distinct_price_count, id_count },
            parts: Vec::new(),
            rows: Vec::new(),
            decimals: 2,
            ranking_rules: rules[seed as usize % 2].clone(),
        };
        // The settings precede the documents or follow them.
        for configures in [seed % 4 < 2, seed % 4 >= 2] {
            if configures {
                scenario
                    .engine
                    .update_settings(INDEX_UID, &json!({"priceListIndex": PRICE_INDEX_UID}));
                scenario.set_format(PRICE_INDEX_UID);
                continue;
            }
            scenario.engine.update_settings(INDEX_UID, &scenario.create_catalog_settings());
            scenario.replace_parts((0..id_count).collect());
            scenario.replace_rows((0..scenario.get_row_id_count()).collect());
        }
        scenario
    }

    fn get_row_id_count(&self) -> u64 {
        (self.generator.id_count / 8 + 60) * LISTS.len() as u64
    }

    fn create_catalog_settings(&self) -> Value {
        json!({
            "searchableAttributes": ["name"], "rankingRules": self.ranking_rules,
            "filterableAttributes": ["price", "brand", "category", "spec", "stock", "family", "stored"],
            "sortableAttributes": ["price", "stock"],
            "pagination": {"maxTotalHits": 100_000}, "faceting": {"maxValuesPerFacet": 12},
        })
    }

    fn set_format(&self, index_uid: &str) {
        let format = json!({"attribute": "price", "groupAttributes": GROUP_ATTRIBUTES, "decimals": self.decimals});
        self.engine.update_settings(index_uid, &json!({"priceListFormat": format}));
    }

    fn write_documents(&mut self, index_uid: &str, method: WriteMethod, changes: Vec<Value>) {
        self.engine.write_documents(index_uid, method, json!(changes).to_string());
        apply_changes(
            if index_uid == INDEX_UID { &mut self.parts } else { &mut self.rows },
            changes,
            method,
        );
    }

    fn replace_parts(&mut self, ids: Vec<u64>) {
        let parts = ids.into_iter().map(|id| self.generator.generate_part(id)).collect();
        self.write_documents(INDEX_UID, WriteMethod::Replace, parts);
    }

    fn replace_rows(&mut self, ids: Vec<u64>) {
        let generate_row = |id| {
            let list = self.generator.random.choose_item(&LISTS);
            self.generator.generate_row(id, list)
        };
        let rows = Vec::from_iter(ids.into_iter().map(generate_row));
        let moves = rows.iter().map(|row| json!({"id": row["id"], "list": row["list"]})).collect();
        self.write_documents(PRICE_INDEX_UID, WriteMethod::Update, moves);
        self.write_documents(PRICE_INDEX_UID, WriteMethod::Replace, rows);
    }

    /// Replaces one list by a full feed, which keeps some of its rows.
    fn replace_list(&mut self) {
        let (kept, others): (Vec<_>, _) =
            self.rows.drain(..).partition(|row| format_id(&row["list"]) == "1");
        self.rows = others;
        let ids = kept.iter().map(|row| row["id"].as_u64().unwrap()).skip(1).step_by(2);
        let mut rows = Vec::from_iter(ids.map(|id| self.generator.generate_row(id, "1")));
        rows.extend(kept.into_iter().step_by(4));
        let operation = IndexOperation::WriteDocuments {
            index_uid: PRICE_INDEX_UID.into(),
            method: WriteMethod::Replace,
            format: DocumentFormat::Json,
            primary_key: None,
            skip_creation: false,
            allow_index_creation: false,
            full_feed: Some(FullFeed {
                filter: Some("list = 1".into()),
                max_deleted_millionths: 1_000_000,
            }),
            version: None,
        };
        self.engine.apply_task(operation, json!(rows).to_string());
        self.rows.extend(rows);
    }

    fn swap_price_index(&mut self) {
        self.set_format("staged");
        self.rows.retain(|_| self.generator.random.sample_percent(90));
        self.engine.write_documents("staged", WriteMethod::Replace, json!(self.rows).to_string());
        let swap = IndexSwap { indexes: ("staged".into(), PRICE_INDEX_UID.into()), rename: false };
        self.engine.apply_task(IndexOperation::SwapIndexes { swaps: vec![swap] }, "");
        self.engine.apply_task(IndexOperation::DeleteIndex { index_uid: "staged".into() }, "");
    }

    /// Continues on a new replica that has copied a checkpoint, after a restart of it.
    fn copy_snapshot(&mut self) {
        let checkpoint = self.engine.engine.create_checkpoint().unwrap().unwrap();
        let directory = tempfile::tempdir().unwrap();
        let replica = open_engine(&directory);
        for (file, offset) in replica.engine.set_transfer_target(&checkpoint).unwrap() {
            let bytes = self.engine.engine.read_file_range(file, offset, file.size_bytes as usize);
            replica.engine.append_to_download(file, offset, &bytes.unwrap()).unwrap();
        }
        replica.engine.install_checkpoint(&checkpoint).unwrap();
        let installed = replica.engine.create_checkpoint().unwrap().unwrap();
        replica.engine.commit_checkpoint(&installed).unwrap();
        drop((replica, installed, checkpoint));
        let clusters = std::mem::take(&mut self.engine.clusters);
        (self.engine, self.directory) = (open_engine(&directory), directory);
        self.engine.clusters = clusters;
    }

    fn sample_ids(&mut self, id_count: u64) -> Vec<u64> {
        let random = &mut self.generator.random;
        let fraction = random.choose_item(&[0.002_f64, 0.02, 0.3]).max(3.0 / id_count as f64);
        (0..id_count).filter(|_| random.sample_fraction() < fraction).collect()
    }

    fn apply_random_task(&mut self) {
        let part_ids = self.sample_ids(self.generator.id_count + 10);
        let row_ids = self.sample_ids(self.get_row_id_count());
        match self.generator.random.sample_below(14) {
            0 | 1 => self.replace_parts(part_ids),
            2..5 => {
                let name =
                    self.generator.random.choose_item(&["price", "price", "brand", "category"]);
                let generate_patch = |id| match name {
                    "price" => json!({"id": id, name: self.generator.generate_price()}),
                    _ => json!({"id": id, name: self.generator.generate_group_value(name)}),
                };
                let patches = part_ids.into_iter().map(generate_patch).collect();
                self.write_documents(INDEX_UID, WriteMethod::Update, patches);
            }
            5 => {
                self.engine.delete_documents(INDEX_UID, json!(part_ids).to_string());
                self.parts
                    .retain(|it| part_ids.binary_search(&it["id"].as_u64().unwrap()).is_err());
            }
            6 => self.replace_rows(row_ids),
            7 | 8 => {
                let rows = self
                    .rows
                    .iter()
                    .filter(|it| row_ids.binary_search(&it["id"].as_u64().unwrap()).is_ok());
                let generate_patch = |row: &Value| match row["factor"] {
                    Value::Null => {
                        json!({"id": row["id"], "price": self.generator.generate_amount()})
                    }
                    _ => json!({"id": row["id"], "factor": self.generator.generate_factor()}),
                };
                let patches = rows.map(generate_patch).collect();
                self.write_documents(PRICE_INDEX_UID, WriteMethod::Update, patches);
            }
            9 => {
                self.engine.delete_documents(PRICE_INDEX_UID, json!(row_ids).to_string());
                self.rows.retain(|it| row_ids.binary_search(&it["id"].as_u64().unwrap()).is_err());
            }
            10 => self.replace_list(),
            11 => self.swap_price_index(),
            12 => self.copy_snapshot(),
            _ => {
                self.decimals = self.generator.random.sample_below(4) as u32;
                self.set_format(PRICE_INDEX_UID);
            }
        }
        if self.generator.random.sample_percent(60) {
            self.engine.engine.run_pending_merges(|| {}).unwrap();
        }
    }

    fn check_searches(&mut self, search_count: usize) {
        let random = &mut self.generator.random;
        let list_count = random.choose_item(&[1, 1, 2, 3]);
        let lists = Vec::from_iter((0..list_count).map(|_| random.choose_item(&LISTS)));
        let mut priced = apply_lists(&self.parts, &self.rows, &lists, self.decimals);
        for (priced, part) in priced.iter_mut().zip(&self.parts) {
            part.get("price").inspect(|&price| priced["stored"] = price.clone());
        }
        let mut settings = self.create_catalog_settings();
        settings["displayedAttributes"] =
            json!(["id", "name", "price", "brand", "category", "spec", "stock", "family"]);
        let mut reference = TestEngine::open(None);
        reference.clusters.clear();
        reference.add_index(INDEX_UID, settings, json!(priced));
        let add_lists = |search: &Value| {
            let mut search = search.clone();
            search["priceLists"] = json!(lists);
            search
        };
        let assert_equal = |actual: Result<Value, ApiError>,
                            expected: Result<Value, ApiError>,
                            request: &Value| {
            let [actual, expected] =
                [actual, expected].map(|it| it.map(remove_timing).map_err(|it| it.code));
            assert!(
                actual == expected,
                "lists {lists:?}, request {request}\n{actual:?}\n{expected:?}"
            );
        };
        for _ in 0..search_count {
            let mut search = self.generator.generate_search();
            match self.generator.random.sample_below(10) {
                0 => {
                    let queries =
                        [search.clone(), self.generator.generate_search()].map(|mut query| {
                            query["indexUid"] = INDEX_UID.into();
                            query["q"] = search["q"].clone();
                            query
                        });
                    let actual = self
                        .engine
                        .run_multi_search(json!({"queries": queries.each_ref().map(add_lists)}));
                    assert_equal(
                        actual,
                        reference.run_multi_search(json!({"queries": queries})),
                        &json!(queries),
                    );
                }
                1 => {
                    let queries = [(); 2].map(|()| {
                        let filter = self.generator.generate_filter();
                        json!({"indexUid": INDEX_UID, "q": search["q"], "sort": search["sort"], "filter": filter})
                    });
                    let federation =
                        json!({"limit": 15, "facetsByIndex": {INDEX_UID: ["price", "brand"]}});
                    let request = json!({"federation": federation, "queries": queries});
                    let actual = json!({"federation": federation, "queries": queries.each_ref().map(add_lists)});
                    assert_equal(
                        self.engine.run_multi_search(actual),
                        reference.run_multi_search(request.clone()),
                        &request,
                    );
                }
                2 => {
                    search["facetName"] =
                        self.generator.random.choose_item(&["brand", "price"]).into();
                    let actual = self.engine.run_facet_search(add_lists(&search));
                    assert_equal(actual, reference.run_facet_search(search.clone()), &search);
                }
                3 => {
                    let bound = self.generator.generate_amount();
                    let run_search = |engine: &TestEngine, path: &str, lists: &[&str]| {
                        let filter = json!(format!("{path} > {bound}"));
                        let mut restrictions =
                            Restrictions::new(Some(&filter), Default::default())?;
                        let token_lists =
                            Some(PriceLists(lists.iter().map(ToString::to_string).collect()));
                        restrictions
                            .restrict_prices(PriceAccess { token_lists, ..PriceAccess::default() });
                        let mut request = SearchRequest::from_json(search.to_string().as_bytes())?;
                        request.apply_restrictions(restrictions)?;
                        engine.run_parsed_search(&request)
                    };
                    let request =
                        json!({"search": search, "tenant filter": format!("price > {bound}")});
                    assert_equal(
                        run_search(&self.engine, "price", &lists),
                        run_search(&reference, "stored", &[]),
                        &request,
                    );
                }
                _ => assert_equal(
                    self.engine.run_search(add_lists(&search)),
                    reference.run_search(search.clone()),
                    &search,
                ),
            }
        }
        // This comparison involves no second engine.
        let expected =
            priced.iter().filter(|it| it["stock"] == 1 && it["price"].as_f64().is_some());
        let expected = expected
            .sorted_by_key(|it| it["price"].as_f64().map(|it| (it * 1000.0).round() as i64));
        let search = json!({"filter": "stock = 1", "sort": ["price:asc"], "limit": 100_000, "priceLists": lists});
        let hits = self.engine.run_search(search).unwrap()["hits"].take();
        let hits =
            Vec::from_iter(hits.as_array().unwrap().iter().filter(|it| it["price"].is_number()));
        assert_eq!(
            get_ids(&json!(hits)),
            get_ids(&json!(Vec::from_iter(expected))),
            "lists {lists:?}"
        );
    }

    fn run(mut self, step_count: usize, search_count: usize) {
        for _ in 0..step_count {
            self.check_searches(search_count);
            (0..3).for_each(|_| self.apply_random_task());
        }
    }
}

/// `LOCKSTEP_PRICE_SEEDS=100` runs more seeds.
fn iterate_seeds() -> impl Iterator<Item = u64> {
    let seed_count =
        std::env::var("LOCKSTEP_PRICE_SEEDS").map_or(4, |count| count.parse().unwrap());
    (0..seed_count).inspect(|seed| println!("seed {seed}"))
}

#[test]
fn small_irregular_catalogs_agree_with_the_model() {
    iterate_seeds().for_each(|seed| Scenario::new(seed, 200, 30, 40).run(12, 60));
}

#[test]
fn catalogs_with_row_tables_and_caches_agree_with_the_model() {
    for seed in iterate_seeds() {
        let distinct_price_count = [200, 40_000, 20][seed as usize % 3];
        Scenario::new(seed, 6000, [2, 0, 8, 2][seed as usize % 4], distinct_price_count)
            .run(5, 120);
    }
}

#[test]
fn a_catalog_of_several_pages_agrees_with_the_model() {
    iterate_seeds()
        .step_by(4)
        .for_each(|seed| Scenario::new(seed / 4, 70_000, 1, 40_000).run(2, 120));
}
