//! A task whose upload was prepared while it arrived has the result of one that was not prepared.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use lockstep_index::analysis::Namespace;
use lockstep_index::filter::evaluate_deletion_filter;
use lockstep_index::{EngineOptions, IndexView, StorageLimits};
use lockstep_types::*;
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::shard_oracle::read_changes;
use crate::harness::{INDEX_UID, Task, TestEngine, list_documents, select_documents};

const DEFAULT_SEED_COUNT: u64 = 16;

/// A step prepares whole chunks of 2,048 rows.
const ROW_COUNT: usize = 6500;

const WORDS: [&str; 5] = ["brake", "filter", "rotor", "valve", "zündkerze"];

fn create_engine(max_build_bytes: usize) -> TestEngine {
    let storage_limits =
        StorageLimits { max_build_bytes, min_compressed_bytes: 64 << 10, ..Default::default() };
    TestEngine::with_options(EngineOptions {
        indexing_thread_count: 3,
        merges_in_background: false,
        storage_limits,
        ..EngineOptions::default()
    })
}

fn prepare_prefix(
    engine: &TestEngine,
    upload_id: u128,
    task: &Task,
    ends: [usize; 2],
) -> PrefixStatus {
    let bytes = Arc::new(task.payload.as_bytes()[..ends[1]].to_vec());
    let prefix = UploadPrefix {
        upload_id,
        operation: task.operation.clone(),
        bytes,
        previous_bytes: ends[0],
    };
    engine.engine.prepare_prefix(&prefix).unwrap()
}

/// Ascending offsets from 0 on, at any byte.
fn generate_cuts(random: &mut StdRng, task: &Task) -> Vec<usize> {
    let length = task.payload.len();
    let mut cuts = Vec::from_iter((0..4).map(|_| random.random_range(length / 50..=length)));
    cuts.extend([0, if random.random_bool(0.5) { length } else { length * 3 / 4 }]);
    cuts.sort_unstable();
    cuts
}

fn generate_row(random: &mut StdRng, id: usize, is_nested: bool) -> Value {
    let name = format!("{} {} x{id}", WORDS.choose(random).unwrap(), WORDS.choose(random).unwrap());
    let price = f64::from(random.random_range(1..400)) / 4.0 + 0.01;
    let mut row = json!({ "id": id, "name": name, "price": price });
    if is_nested && random.random_bool(0.3) {
        row["fits"] = json!([{ "make": WORDS.choose(random), "year": id % 3 }, { "make": "any" }]);
    }
    row
}

fn create_task(method: WriteMethod, format: DocumentFormat, rows: &[Value]) -> Task {
    let payload = match format {
        DocumentFormat::Json => serde_json::to_string_pretty(rows).unwrap(),
        DocumentFormat::Ndjson => rows.iter().map(|row| format!("{row}\n")).collect(),
        _ => {
            let format_row =
                |row: &Value| format!("{},{},{}\r\n", row["id"], row["name"], row["price"]);
            "id:number,name,price:number\r\n".to_owned()
                + &String::from_iter(rows.iter().map(format_row))
        }
    };
    Task::write_documents(method, format, payload)
}

fn generate_settings(random: &mut StdRng) -> Task {
    Task::update_settings(json!({
        "searchableAttributes": random.random_bool(0.5).then_some(["name"]),
        "filterableAttributes": &["price", "fits", "name"][..random.random_range(2..=3)],
        "versionAttribute": random.random_bool(0.25).then_some("version"),
    }))
}

/// Has new and stored ids in any order, with new text, new prices or no change.
fn generate_feed(random: &mut StdRng, stored_rows: &[Value]) -> Task {
    let formats =
        [DocumentFormat::Json, DocumentFormat::Ndjson, DocumentFormat::Csv { delimiter: None }];
    let method = *[WriteMethod::Replace, WriteMethod::Update].choose(random).unwrap();
    let (first_id, text_probability) =
        (random.random_range(0..ROW_COUNT), random.random_range(0.3..1.0));
    let mut rows = Vec::from_iter((first_id..first_id + ROW_COUNT).map(|id| {
        let mut row = generate_row(random, id, true);
        if let Some(stored) = stored_rows.get(id).filter(|_| !random.random_bool(text_probability))
        {
            let price = if random.random_bool(0.5) { &row } else { stored }["price"].clone();
            row = stored.clone();
            row["price"] = price;
        }
        row
    }));
    if random.random_bool(0.5) {
        rows.iter_mut().for_each(|row| row["version"] = json!(random.random_range(1..4)));
    }
    if random.random_bool(0.5) {
        rows.shuffle(random);
    }
    match random.random_range(0..10) {
        0..3 => {
            let id = rows[random.random_range(0..ROW_COUNT / 2)]["id"].as_u64().unwrap();
            rows[random.random_range(ROW_COUNT / 2..ROW_COUNT)] =
                generate_row(random, id as usize, true);
        }
        3 => rows.choose_mut(random).unwrap()["id"] = json!("no id"),
        _ => {}
    }
    let mut task = create_task(method, *formats.choose(random).unwrap(), &rows);
    if let IndexOperation::WriteDocuments { full_feed, skip_creation, .. } = &mut task.operation {
        *skip_creation = random.random_bool(0.1);
        *full_feed = random.random_bool(0.3).then(|| FullFeed {
            filter: random.random_bool(0.5).then(|| "price < 50".to_owned()),
            max_deleted_millionths: 1_000_000,
        });
    }
    task
}

/// A task that is applied while the feed arrives.
fn generate_concurrent_task(random: &mut StdRng) -> Task {
    let count = if random.random_bool(0.15) { 5000 } else { 40 };
    let ids = Vec::from_iter((0..count).map(|_| random.random_range(0..2 * ROW_COUNT)));
    match random.random_range(0..20) {
        0 => Task::new(IndexOperation::DeleteIndex { index_uid: INDEX_UID.into() }, ""),
        1 => generate_settings(random),
        2..6 => Task::delete_documents(json!(ids)),
        6..13 => Task::update_documents(Value::from_iter(
            ids.iter().map(|id| json!({ "id": id, "price": 7, "stock": id % 5 })),
        )),
        _ => Task::replace_documents(Value::from_iter(
            ids.iter().map(|&id| generate_row(random, id, true)),
        )),
    }
}

/// The documents of `index`, and those that each of some words and filters matches.
fn list_matches(index: &IndexView) -> Vec<Vec<String>> {
    let mut matches = vec![list_documents(index)];
    for word in WORDS.into_iter().chain(["x1", "zundkerze"]) {
        let ordinals = Vec::from_iter(index.segments().iter().map(|segment| {
            let (text, mut ordinals) = (segment.text(), croaring::Bitmap::new());
            if let Some(terms) = text.find_terms(Namespace::Words, word, true) {
                text.visit_occurrences(terms, &mut Vec::new(), |found| ordinals.add(found.ordinal));
            }
            ordinals
        }));
        matches
            .push(select_documents(index, |segment, ordinal| ordinals[segment].contains(ordinal)));
    }
    for filter in
        ["price < 20", "price = 7", "fits.make = rotor", "fits { make = valve AND year = 1 }"]
    {
        // An index that the feed has created has no filterable attributes.
        if let Ok(ordinals) = evaluate_deletion_filter(index, &json!(filter)) {
            matches.push(select_documents(index, |segment, ordinal| {
                ordinals[segment].contains(ordinal)
            }));
        }
    }
    matches
}

fn assert_same_result([streamed, reference]: [&TestEngine; 2], task: &Task, context: &str) {
    streamed.prepare_task(task);
    assert_eq!(streamed.apply_task(task.clone()), reference.apply_task(task.clone()), "{context}");
    assert_eq!(streamed.get_position(), reference.get_position(), "{context}");
    let [actual, expected] = [streamed, reference].map(|engine| {
        let task_uid = engine.get_position().unwrap().task_uid;
        let changes = read_changes(&[engine.engine.get_version().unwrap()], task_uid, 100_000);
        (list_matches(&engine.get_index()), changes)
    });
    assert!(actual == expected, "{context}");
}

#[test]
fn a_feed_that_is_cut_at_any_byte_has_the_result_of_the_whole_feed() {
    let seed_count = std::env::var("LOCKSTEP_TEST_SEED_COUNT")
        .map_or(DEFAULT_SEED_COUNT, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        let random = &mut StdRng::seed_from_u64(seed);
        let max_build_bytes = if seed % 6 == 5 { 200 << 10 } else { 384 << 20 };
        let engines = [&create_engine(max_build_bytes), &create_engine(384 << 20)];
        let apply_task = |task: Task| engines.map(|engine| engine.apply_task(task.clone()));
        let stored_rows = Vec::from_iter((0..ROW_COUNT).map(|id| generate_row(random, id, true)));
        if seed % 8 != 7 {
            apply_task(generate_settings(random));
            apply_task(Task::replace_documents(json!(stored_rows)));
        }
        let feed = generate_feed(random, &stored_rows);
        for &ends in generate_cuts(random, &feed).array_windows() {
            prepare_prefix(engines[0], 1, &feed, ends);
            if random.random_bool(0.5) {
                apply_task(generate_concurrent_task(random));
            }
            if random.random_bool(0.15) {
                engines[0].engine.run_pending_merges(|| ()).unwrap();
            }
        }
        assert_same_result(engines, &feed, &format!("seed {seed}"));
    }
}

/// Counts how often the engine reads from a payload, which is at least once for each use of a record.
struct CountedBytes(String, AtomicUsize);

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        self.1.fetch_add(1, Relaxed);
        self.0.as_bytes()
    }
}

fn count_preparation_reads(engine: &TestEngine, task: &Task) -> usize {
    let bytes = Arc::new(CountedBytes(task.payload.clone(), AtomicUsize::new(0)));
    let payload = VerifiedPayload { bytes: bytes.clone(), ..task.create_payload() };
    engine.engine.prepare_task(&task.operation, &payload).unwrap();
    bytes.1.load(Relaxed)
}

#[test]
fn a_prepared_prefix_is_not_read_again_and_gives_the_same_files() {
    let random = &mut StdRng::seed_from_u64(1);
    let engines = [&create_engine(384 << 20), &create_engine(384 << 20)];
    let settings =
        json!({ "searchableAttributes": ["name"], "filterableAttributes": ["price", "fits"] });
    let mut ids = Vec::from_iter(0..2 * ROW_COUNT);
    let mut create_feed = |ids: &[usize]| {
        let rows = Vec::from_iter(ids.iter().map(|&id| generate_row(random, id, true)));
        create_task(WriteMethod::Replace, DocumentFormat::Ndjson, &rows)
    };
    for task in [Task::update_settings(settings), create_feed(&ids[..ROW_COUNT])] {
        assert_eq!(engines[0].apply_task(task.clone()), engines[1].apply_task(task));
    }
    ids.shuffle(&mut StdRng::seed_from_u64(2));
    let feed = create_feed(&ids);
    for &ends in [0, 300_001, feed.payload.len()].array_windows() {
        assert_eq!(prepare_prefix(engines[0], 1, &feed, ends), PrefixStatus::Extended);
    }
    let [streamed_count, stored_count] =
        engines.map(|engine| count_preparation_reads(engine, &feed));
    assert!(streamed_count * 4 < stored_count, "{streamed_count} and {stored_count} reads");
    assert_same_result(engines, &feed, "");
    let [streamed_files, stored_files] =
        engines.map(|engine| engine.commit_checkpoint().files.clone());
    assert_eq!(streamed_files, stored_files);
}

#[test]
fn the_last_row_of_a_csv_changes_the_numbers_of_its_prepared_rows() {
    let rows = String::from_iter((0..ROW_COUNT).map(|id| format!("{id},1.250\n")));
    let payload = format!("id,price:number\n{rows}last,\"2,50\"\n");
    let task = Task::write_documents(
        WriteMethod::Replace,
        DocumentFormat::Csv { delimiter: None },
        payload,
    );
    for cuts in [&[0, rows.len()][..], &[0, rows.len(), task.payload.len()]] {
        let engines = [&TestEngine::new(), &TestEngine::new()];
        for &ends in cuts.array_windows() {
            assert_eq!(prepare_prefix(engines[0], 1, &task, ends), PrefixStatus::Extended);
        }
        assert_same_result(engines, &task, "");
        assert_eq!(list_documents(&engines[0].get_index())[0], r#"{"id":"0","price":1250}"#);
    }
}

#[test]
fn a_prefix_is_not_used_for_other_bytes_or_under_another_primary_key() {
    let create_feed = |name: &str| {
        let create_row =
            |id| json!({ "id": id, "code": id / 2, "name": if id == 9 { name } else { "" } });
        Task::replace_documents(Value::from_iter((0..ROW_COUNT).map(create_row)))
    };
    let create_index = IndexOperation::CreateIndex {
        index_uid: INDEX_UID.into(),
        primary_key: Some("code".into()),
    };
    let upload = create_feed("brake");
    for (earlier_task, task) in [(None, create_feed("rotor")), (Some(create_index), upload.clone())]
    {
        let engines = [&TestEngine::new(), &TestEngine::new()];
        let ends = [0, upload.payload.len()];
        assert_eq!(prepare_prefix(engines[0], 1, &upload, ends), PrefixStatus::Extended);
        if let Some(operation) = earlier_task {
            drop(engines.map(|engine| engine.apply_task(Task::new(operation.clone(), ""))));
        }
        assert_same_result(engines, &task, "");
    }
}

#[test]
fn one_upload_at_a_time_takes_memory_and_only_while_the_budget_has_room() {
    let memory_budget = MemoryBudget::new(1 << 20);
    let options = EngineOptions { memory_budget: memory_budget.clone(), ..Default::default() };
    let engine = &TestEngine::with_options(options);
    let task = Task::replace_documents(Value::from_iter(
        (0..4000).map(|id| json!({ "id": id, "name": "a".repeat(300) })),
    ));
    assert_eq!(prepare_prefix(engine, 1, &task, [0, 100_000]), PrefixStatus::Extended);
    assert_eq!(prepare_prefix(engine, 2, &task, [0, 100_000]), PrefixStatus::Busy);
    assert_eq!(prepare_prefix(engine, 1, &task, [100_000, 900_000]), PrefixStatus::Ended);
    assert!(memory_budget.get_reserved_bytes() >= 100_000);
    engine.engine.discard_prefix(1);
    assert_eq!(memory_budget.get_reserved_bytes(), 0);
    assert_eq!(prepare_prefix(engine, 1, &task, [100_000, 200_000]), PrefixStatus::Ended);
    assert_eq!(prepare_prefix(engine, 2, &task, [0, 100_000]), PrefixStatus::Extended);
}

#[test]
fn short_rows_are_not_prepared_early_beyond_the_memory_budget() {
    let task = Task::replace_documents(Value::from_iter((0..20_000).map(|id| json!({ "id": id }))));
    for (limit_bytes, expected) in
        [(2 << 20, PrefixStatus::Ended), (16 << 20, PrefixStatus::Extended)]
    {
        let memory_budget = MemoryBudget::new(limit_bytes);
        let engine =
            TestEngine::with_options(EngineOptions { memory_budget, ..Default::default() });
        assert_eq!(prepare_prefix(&engine, 1, &task, [0, task.payload.len()]), expected);
    }
}
