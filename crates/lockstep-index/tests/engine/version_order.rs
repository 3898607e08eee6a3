//! Seeded model test of `versionAttribute`: every delivery order of versioned writes, with repeats,
//! gives the documents that an index without the setting has after the same writes in version order.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use lockstep_types::{ErrorCode, IndexOperation};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{INDEX_UID, Task, TestEngine, list_documents};

const FILTERS: [&str; 7] = [
    "supplier = 0",
    "supplier = 1",
    "stock = 0",
    "supplier NOT IN [0, 9]",
    "supplier = 0 AND stock = 1",
    "stock NOT EXISTS",
    "size.width = 0",
];

/// The documents by id.
type Catalog = BTreeMap<String, Value>;

/// A row that no write deletes. A negated filter fails if no document has its attribute.
fn create_constant_row() -> Value {
    json!({ "id": "z", "supplier": 9, "stock": 9 })
}

fn generate_row(random: &mut StdRng, id: &str, version: usize, probability: f64) -> Value {
    let mut row = json!({ "id": id });
    let fields = [
        ("price", probability, json!(version)),
        ("supplier", probability, json!(random.random_range(0..2))),
        ("stock", probability, json!(random.random_range(0..2))),
        ("size", probability / 2.0, json!({ "width": random.random_range(0..2), "v": version })),
    ];
    for (key, _, value) in fields.into_iter().filter(|field| random.random_bool(field.1)) {
        row[key] = value;
    }
    if row.get("size").is_none() && random.random_bool(0.15) {
        row["size.width"] = json!(random.random_range(0..2));
    }
    row
}

fn generate_write(random: &mut StdRng, version: usize) -> Task {
    let ids = *[&["x"][..], &["y"], &["x", "y"]].choose(random).unwrap();
    let filter = *FILTERS.choose(random).unwrap();
    let (is_update, kind) = (random.random_bool(0.5), random.random_range(0..12));
    let probability = if is_update { 0.35 } else { 0.8 };
    let rows = ids.iter().map(|id| generate_row(random, id, version, probability));
    let rows = Value::from_iter(rows.chain((kind == 3).then(create_constant_row)));
    let upload =
        if is_update { Task::update_documents(rows) } else { Task::replace_documents(rows) };
    match kind {
        0 => Task::delete_documents(json!(ids)),
        1 | 2 => Task::delete_by_filter(filter),
        3 => upload.into_full_feed(None, 1_000_000),
        4 | 5 => upload.into_full_feed(Some(filter), 1_000_000),
        _ => upload,
    }
}

fn reset_index(engine: &TestEngine, version_attribute: Option<&str>) {
    let settings = json!({
        "versionAttribute": version_attribute,
        "filterableAttributes": ["supplier", "stock", "size"],
    });
    let deletion = Task::new(IndexOperation::DeleteIndex { index_uid: INDEX_UID.into() }, "");
    let upload = Task::replace_documents(create_constant_row());
    engine.try_apply_batch(&[deletion, Task::update_settings(settings), upload]).unwrap();
}

fn read_catalog(engine: &TestEngine) -> Catalog {
    let documents = list_documents(&engine.get_index());
    let documents = documents.iter().map(|json| json.parse::<Value>().unwrap());
    documents.map(|document| (document["id"].to_string(), document)).collect()
}

fn has_filter(task: &Task) -> bool {
    match &task.operation {
        IndexOperation::WriteDocuments { full_feed: Some(feed), .. } => feed.filter.is_some(),
        operation => matches!(operation, IndexOperation::DeleteDocumentsByFilter { .. }),
    }
}

/// A write of the suppliers `0` and `1`, whose ids begin with that digit and never move. Partial
/// updates have a `supplier` column if `has_column`.
fn generate_supplier_write(
    random: &mut StdRng,
    version: usize,
    (update_probability, has_column): (f64, bool),
) -> Task {
    let supplier = *[0, 0, 1].choose(random).unwrap();
    let id = format!("{supplier}-{}", random.random_range(0..2));
    let filter = format!("supplier = {supplier}");
    match random.random_range(0..20) {
        0 | 1 => Task::delete_documents(json!([id])),
        2 => Task::delete_by_filter(&filter),
        3..11 => {
            let numbers = (0..3).filter(|number| *number == 2 || random.random_bool(0.8));
            let rows = Value::from_iter(numbers.map(|number| {
                let id = format!("{supplier}-{number}");
                json!({ "id": id, "supplier": supplier, "name": version, "price": version })
            }));
            let upload = match random.random_bool(update_probability) {
                true => Task::update_documents(rows),
                false => Task::replace_documents(rows),
            };
            upload.into_full_feed(Some(&filter), 1_000_000)
        }
        _ => {
            let mut row = json!({ "id": id, *["price", "stock"].choose(random).unwrap(): version });
            if has_column {
                row["supplier"] = json!(supplier);
            }
            Task::update_documents(row)
        }
    }
}

/// Returns the result of `tasks` in an index without `versionAttribute`.
fn compute_catalog<'a>(reference: &TestEngine, tasks: impl Iterator<Item = &'a Task>) -> Catalog {
    reset_index(reference, None);
    for task in tasks {
        assert_eq!(reference.apply_task(task.clone()).error, None);
    }
    read_catalog(reference)
}

/// Versioned writes, and the results of those sequences of them that were needed so far.
struct Scenario<'a> {
    writes: Vec<(usize, Task)>,
    reference: &'a TestEngine,
    expectations: HashMap<Vec<usize>, Catalog>,
}

impl Scenario<'_> {
    /// Applies the writes at the indexes `delivered` in version order. Arrival order breaks ties.
    fn compute_expectation(&mut self, delivered: &[usize]) -> &Catalog {
        let order = delivered.iter().copied().sorted_by_key(|&index| self.writes[index].0);
        self.expectations.entry(order.dedup().collect()).or_insert_with_key(|order| {
            compute_catalog(self.reference, order.iter().map(|&index| &self.writes[index].1))
        })
    }

    /// Compares the documents after each task, and returns the steps whose tasks failed.
    fn check_delivery(&mut self, engine: &TestEngine, order: &[usize]) -> Vec<usize> {
        reset_index(engine, Some("v"));
        let (mut delivered, mut failed_steps) = (Vec::new(), Vec::new());
        for (step, &index) in order.iter().enumerate() {
            let (version, task) = &self.writes[index];
            let is_late = delivered.iter().any(|&other: &usize| self.writes[other].0 >= *version);
            match engine.apply_task(task.clone().with_version(version)).error {
                None => delivered.push(index),
                Some(error) => {
                    assert!(
                        is_late && error.code == ErrorCode::InvalidDocumentVersion,
                        "{error}\n{}",
                        self.format_writes(&order[..=step])
                    );
                    failed_steps.push(step);
                }
            }
            let (actual, expected) = (read_catalog(engine), self.compute_expectation(&delivered));
            assert!(
                actual == *expected,
                "actual   {}\nexpected {}\n{}",
                json!(actual),
                json!(expected),
                self.format_writes(&delivered)
            );
        }
        failed_steps
    }

    /// Whether the write at `index` deletes an id that one of the writes at `delivered` updates later
    /// without a `supplier`. That changes whether the document has the attribute.
    fn removes_supplier(&self, index: usize, delivered: &[usize]) -> bool {
        let (version, deletion) = &self.writes[index];
        matches!(deletion.operation, IndexOperation::DeleteDocumentsById { .. })
            && delivered.iter().map(|&other| &self.writes[other]).any(|(other_version, task)| {
                other_version > version
                    && matches!(task.operation, IndexOperation::WriteDocuments { .. })
                    && task.payload.contains(deletion.payload.trim_matches(['[', ']']))
                    && !task.payload.contains("supplier")
            })
    }

    /// Whether the feed or filter at `index` keeps one of `delivered` from deleting a document that
    /// it does not name. That restores an update whose content the index no longer has.
    fn restores_update(&mut self, index: usize, delivered: &[usize]) -> bool {
        let (version, task) = self.writes[index].clone();
        let filters = delivered.iter().map(|&other| &self.writes[other]);
        let filters = filters.filter(|(other, task)| *other > version && has_filter(task));
        let versions = Vec::from_iter(filters.map(|(version, _)| *version));
        has_filter(&task)
            && versions.into_iter().any(|end| {
                let mut order = delivered.to_vec();
                order.retain(|&other| self.writes[other].0 <= end);
                let old = self.compute_expectation(&order).clone();
                order.push(index);
                let mut ids = self.compute_expectation(&order).keys();
                ids.any(|id| !old.contains_key(id) && !task.payload.contains(id))
            })
    }

    fn format_writes(&self, order: &[usize]) -> String {
        let format_write = |&index: &usize| {
            let (version, Task { operation, payload }) = &self.writes[index];
            let kind = match operation {
                IndexOperation::WriteDocuments { method, full_feed, .. } => {
                    format!("{method:?} {:?}", full_feed.as_ref().map(|feed| &feed.filter))
                }
                _ => "Delete".to_owned(),
            };
            format!("version {version}: {kind} {payload}")
        };
        order.iter().map(format_write).join("\n")
    }
}

/// `LOCKSTEP_TEST_SEED_COUNT` selects a longer run.
pub fn read_seed_count() -> u64 {
    std::env::var("LOCKSTEP_TEST_SEED_COUNT").map_or(300, |count| count.parse().unwrap())
}

/// Runs the orders that `list_orders` returns for the writes with the versions that `list_versions`
/// returns.
fn run_seeds(
    list_versions: impl Fn(&mut StdRng) -> Vec<usize>,
    list_orders: impl Fn(&mut StdRng, usize) -> Vec<Vec<usize>>,
) {
    let (engine, reference) = (TestEngine::new(), &TestEngine::new());
    let (mut task_count, mut failed_count) = (0, 0);
    for seed in 0..read_seed_count() {
        let random = &mut StdRng::seed_from_u64(seed);
        let versions = list_versions(random).into_iter();
        let writes = Vec::from_iter(versions.map(|it| (it, generate_write(random, it))));
        let orders = list_orders(random, writes.len());
        let mut scenario = Scenario { writes, reference, expectations: HashMap::new() };
        for mut order in orders {
            for _ in 0..2 {
                let position = random.random_range(0..order.len());
                order.insert(random.random_range(position..order.len()) + 1, order[position]);
            }
            failed_count += scenario.check_delivery(&engine, &order).len();
            task_count += order.len();
        }
    }
    println!("{failed_count} of {task_count} tasks failed");
    assert!(failed_count * 100 <= task_count, "over 1% of the tasks failed");
}

fn list_all_orders(_: &mut StdRng, count: usize) -> Vec<Vec<usize>> {
    (0..count).permutations(count).collect()
}

#[test]
fn every_order_of_four_writes_gives_the_result_of_version_order() {
    run_seeds(|_| (0..4).collect(), list_all_orders);
}

#[test]
fn a_dotted_key_changes_the_object_of_its_row_in_every_order() {
    let rows = [
        json!({ "id": "x", "price": 1 }),
        json!({ "id": "x", "size.width": 2, "size": { "width": 1, "depth": 1 } }),
        json!({ "id": "x", "size.depth": 3 }),
    ];
    let engine = TestEngine::new();
    for order in (0..rows.len()).permutations(rows.len()) {
        reset_index(&engine, Some("v"));
        for &version in &order {
            let task = Task::update_documents(&rows[version]).with_version(version);
            assert_eq!(engine.apply_task(task).error, None);
        }
        let expected = json!({ "id": "x", "price": 1, "size": { "width": 2, "depth": 3 } });
        assert_eq!(read_catalog(&engine)[r#""x""#], expected, "{order:?}");
    }
}

#[test]
fn of_equal_versions_the_later_arrival_wins() {
    run_seeds(|random| (0..4).map(|_| random.random_range(0..3)).collect(), list_all_orders);
}

fn list_delayed_orders(random: &mut StdRng, count: usize) -> Vec<Vec<usize>> {
    let create_order = |max_delay| {
        let mut order = Vec::from_iter(0..count);
        order.sort_by_cached_key(|index| index + random.random_range(0..max_delay));
        order
    };
    [2, 3, 4, 6, 10, 100].map(create_order).into()
}

#[test]
fn delayed_writes_of_a_long_sequence_give_the_result_of_version_order() {
    run_seeds(|_| (0..10).collect(), list_delayed_orders);
}

#[test]
fn delayed_writes_with_equal_versions_give_the_result_of_version_order() {
    run_seeds(|_| (0..9).map(|index| (index + 1) / 3).collect(), list_delayed_orders);
}

/// Delivers `write_count` writes of suppliers, each after at most `max_delay` newer ones and some
/// twice. Calls `check_failure` with the order up to each failed task.
fn run_supplier_seeds(
    (write_count, max_delay): (usize, usize),
    check_failure: impl Fn(&mut Scenario, &[usize]),
) {
    let (engine, reference) = (TestEngine::new(), &TestEngine::new());
    for seed in 0..read_seed_count() {
        let random = &mut StdRng::seed_from_u64(seed);
        let options = (*[0.0, 0.7, 1.0, 1.0].choose(random).unwrap(), random.random_bool(0.6));
        let writes = (0..write_count).map(|it| (it, generate_supplier_write(random, it, options)));
        let writes = Vec::from_iter(writes);
        let mut order = Vec::from_iter((0..write_count).chain((0..write_count).step_by(5)));
        order.sort_by_cached_key(|index| index + random.random_range(0..=max_delay));
        let mut scenario = Scenario { writes, reference, expectations: HashMap::new() };
        for step in scenario.check_delivery(&engine, &order) {
            check_failure(&mut scenario, &order[..=step]);
        }
    }
}

#[test]
fn no_late_task_fails_while_no_document_changes_its_supplier() {
    run_supplier_seeds((24, 8), |scenario, order| {
        let (&index, delivered) = order.split_last().unwrap();
        assert!(
            scenario.removes_supplier(index, delivered)
                || scenario.restores_update(index, delivered),
            "{}",
            scenario.format_writes(order)
        );
    });
}

#[test]
fn a_task_below_the_recorded_writes_fails_or_gives_the_result_of_version_order() {
    run_supplier_seeds((40, 200), |_, _| {});
}
