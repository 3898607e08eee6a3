//! `versionAttribute` and full feeds: the catalog is that of the writes in version order.

use lockstep_types::{ErrorCode, FullFeed, IndexEngine, IndexOperation, TaskOutcome};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{INDEX_UID, Task, TestEngine, list_documents};

const MINUTE_MICROS: u64 = 60_000_000;
pub const DAY_MICROS: u64 = 1440 * MINUTE_MICROS;

impl Task {
    pub fn delete_by_filter(filter: &str) -> Self {
        let index_uid = INDEX_UID.to_owned();
        Self::new(
            IndexOperation::DeleteDocumentsByFilter { index_uid, version: None },
            json!(filter),
        )
    }

    pub fn with_version(mut self, value: impl ToString) -> Self {
        if let IndexOperation::WriteDocuments { version, .. }
        | IndexOperation::DeleteDocumentsById { version, .. }
        | IndexOperation::DeleteDocumentsByFilter { version, .. } = &mut self.operation
        {
            *version = Some(value.to_string());
        }
        self
    }

    pub fn into_full_feed(mut self, filter: Option<&str>, max_deleted_millionths: u32) -> Self {
        if let IndexOperation::WriteDocuments { full_feed, .. } = &mut self.operation {
            *full_feed =
                Some(FullFeed { filter: filter.map(str::to_owned), max_deleted_millionths });
        }
        self
    }
}

pub fn create_engine() -> TestEngine {
    let engine = TestEngine::new();
    let settings = json!({ "versionAttribute": "v", "filterableAttributes": ["supplier"] });
    engine.apply_task(Task::update_settings(settings));
    engine
}

pub fn list_values(engine: &TestEngine) -> Value {
    list_documents(&engine.get_index()).iter().map(|json| json.parse::<Value>().unwrap()).collect()
}

fn get_details(outcome: TaskOutcome) -> Value {
    assert_eq!(outcome.error, None);
    outcome.details_json.unwrap().parse().unwrap()
}

pub fn get_error_code(outcome: TaskOutcome) -> Option<ErrorCode> {
    outcome.error.map(|error| error.code)
}

fn format_time(minute: u64) -> String {
    format!("1970-01-01T10:{minute:02}:00Z")
}

/// A write to `x`, `y` or both, whose fields have `version` as their value.
fn generate_write(random: &mut StdRng, version: usize) -> Task {
    let ids = *[&["x"][..], &["y"], &["x", "y"]].choose(random).unwrap();
    let keys = *[&["name"][..], &["price"], &["name", "price"]].choose(random).unwrap();
    let create_row = |id: &&str| {
        let fields = keys.iter().map(|key| (*key, json!(version)));
        Value::from_iter([("id", json!(id))].into_iter().chain(fields))
    };
    let rows = Value::from_iter(ids.iter().map(create_row));
    match random.random_range(0..7) {
        0 | 1 => Task::update_documents(rows),
        2 | 3 => Task::replace_documents(rows),
        4 => Task::delete_documents(json!(ids)),
        5 => Task::update_documents(rows).into_full_feed(None, 1_000_000),
        _ => Task::replace_documents(rows).into_full_feed(None, 1_000_000),
    }
}

#[test]
fn a_change_without_a_version_outlasts_an_older_feed() {
    // A padded payload is prepared before it has a time.
    for padding in [String::new(), " ".repeat(40_000)] {
        let mut engine = create_engine();
        let create_feed = |price, minute| {
            Task::replace_documents(Value::from_iter(
                (1..3).map(|id| json!({ "id": id, "price": price, "v": format_time(minute) })),
            ))
        };
        engine.clock_offset = 600 * MINUTE_MICROS;
        engine.apply_task(create_feed(10, 0));
        let change = Task::update_documents(format!(r#"[{{"id":1,"price":99}}]{padding}"#));
        engine.prepare_task(&change);
        engine.clock_offset = 605 * MINUTE_MICROS;
        engine.apply_task(change);
        engine.apply_task(Task::delete_documents("[2]"));
        let details = get_details(engine.apply_task(create_feed(20, 4)));
        assert_eq!(details, json!({ "indexedDocuments": 1, "outdatedDocuments": 2 }));
        assert_eq!(list_values(&engine), json!([{ "id": 1, "price": 99, "v": format_time(4) }]));
        assert_eq!(get_details(engine.apply_task(create_feed(30, 6)))["outdatedDocuments"], 0);
        assert_eq!(engine.get_index().document_count(), 2);
    }
}

#[test]
fn a_late_write_applies_to_the_fields_that_are_older() {
    let engine = create_engine();
    engine.apply_task(Task::replace_documents(json!({ "id": 1, "salePrice": 5, "v": 0 })));
    engine.apply_task(Task::replace_documents(json!({ "id": 1, "price": 9, "stock": 1, "v": 2 })));
    engine.apply_task(Task::update_documents(json!({ "id": 1, "stock": 0, "v": 4 })));
    for (task, outdated_count) in [
        (Task::update_documents(json!({ "id": 1, "price": 8, "v": 3 })), 0),
        (Task::update_documents(json!({ "id": 1, "salePrice": 6, "v": 1 })), 1),
        (Task::update_documents(json!({ "id": 1, "stock": 7, "v": "3" })), 1),
        (Task::delete_documents("[1]").with_version(1), 1),
    ] {
        assert_eq!(get_details(engine.apply_task(task))["outdatedDocuments"], outdated_count);
    }
    assert_eq!(list_values(&engine), json!([{ "id": 1, "price": 8, "stock": 0, "v": 4 }]));
}

fn create_rows(ids: impl Iterator<Item = u32>, version: u32) -> Task {
    let create_row =
        |id| json!({ "id": id, "supplier": id % 2, "name": "brake pad", "v": version });
    Task::replace_documents(Value::from_iter(ids.map(create_row)))
}

#[test]
fn a_full_feed_is_guarded_and_its_deletions_can_return() {
    let engine = create_engine();
    let apply_feed = |count, version| {
        engine.apply_task(create_rows(0..count, version).into_full_feed(None, 200_000))
    };
    apply_feed(100, 1);
    for count in [79, 0] {
        assert_eq!(
            get_error_code(apply_feed(count, 2)),
            Some(ErrorCode::MaxDeletedFractionExceeded)
        );
    }
    let expected =
        json!({ "indexedDocuments": 85, "deletedDocuments": 15, "outdatedDocuments": 0 });
    assert_eq!(get_details(apply_feed(85, 1)), expected);
    apply_feed(100, 1);
    assert_eq!(engine.get_index().document_count(), 100);
    apply_feed(99, 3);
    assert_eq!(get_details(apply_feed(110, 2))["outdatedDocuments"], 110);
    assert_eq!(engine.get_index().document_count(), 99);

    engine.apply_task(Task::new(
        IndexOperation::DeleteAllDocuments { index_uid: INDEX_UID.into() },
        "",
    ));
    // Only the id that the feed of version 3 deleted keeps a floor.
    let expected =
        json!({ "indexedDocuments": 109, "deletedDocuments": 0, "outdatedDocuments": 1 });
    assert_eq!(get_details(apply_feed(110, 2)), expected);
}

#[test]
fn a_filtered_feed_covers_only_the_documents_that_match() {
    let engine = create_engine();
    engine.apply_task(create_rows(0..4, 1));
    engine.apply_task(create_rows(0..1, 5).into_full_feed(Some("supplier = 0"), 500_000));
    assert_eq!(get_details(engine.apply_task(create_rows(2..6, 4)))["outdatedDocuments"], 2);
    let documents = list_values(&engine);
    assert_eq!(
        Vec::from_iter(documents.as_array().unwrap().iter().map(|document| &document["id"])),
        [0, 1, 3, 5]
    );
}

#[test]
fn the_unchanged_rows_of_a_newer_feed_write_nothing() {
    let engine = create_engine();
    engine.apply_task(create_rows(0..100, 1));
    let size_bytes = engine.get_index().get_stats().index_bytes;
    engine.apply_task(create_rows(0..100, 1).with_version(7).into_full_feed(None, 0));
    assert_eq!(engine.get_index().get_stats().index_bytes, size_bytes);
    assert_eq!(get_details(engine.apply_task(create_rows(0..100, 6)))["outdatedDocuments"], 100);
}

#[test]
fn the_floors_of_absent_ids_are_in_the_digest_and_expire_in_cluster_version_2() {
    let [mut engine, other] = [5, 6].map(|version| {
        let mut engine = create_engine();
        engine.engine_version = 2;
        engine.apply_task(Task::delete_documents("[1]").with_version(version));
        engine
    });
    assert_ne!(engine.get_position(), other.get_position());
    engine.commit_checkpoint();
    engine = engine.reopen();
    engine.engine.load_committed_state().unwrap();
    for (day, expected_count) in [(30, 0), (31, 1)] {
        engine.clock_offset = day * DAY_MICROS;
        engine.apply_task(Task::replace_documents("[]"));
        assert_eq!(
            get_details(engine.apply_task(create_rows(1..2, 4)))["indexedDocuments"],
            expected_count
        );
    }
}

#[test]
fn an_invalid_version_fails_the_task_and_names_its_line() {
    let engine = create_engine();
    for version in [json!("2099-01-01T00:00:00Z"), json!("yesterday"), json!(7), json!([1])] {
        let rows = format!(
            "[{},\n{}]",
            json!({ "id": 1, "v": format_time(0) }),
            json!({ "id": 2, "v": version })
        );
        let error = engine.apply_task(Task::replace_documents(rows)).error.unwrap();
        assert!(
            error.code == ErrorCode::InvalidDocumentVersion && error.message.contains("line 2"),
            "{error}"
        );
    }
    engine.apply_task(create_rows(0..1, 1));
    let deletion = Task::delete_documents("[0]").with_version(format_time(0));
    assert_eq!(
        get_error_code(engine.apply_task(deletion.clone())),
        Some(ErrorCode::InvalidDocumentVersion)
    );
    engine.apply_task(Task::update_settings(json!({ "versionAttribute": null })));
    assert_eq!(
        get_error_code(engine.apply_task(deletion)),
        Some(ErrorCode::InvalidDocumentVersion)
    );
}

#[test]
fn an_outdated_prepared_price_does_not_stay_in_the_columns() {
    let engine = create_engine();
    engine.apply_task(Task::update_settings(json!({ "searchableAttributes": ["name"] })));
    engine.apply_task(create_rows(0..10, 1));
    let late_change = Task::update_documents(json!({ "id": 0, "supplier": 7, "v": 2 }));
    engine.prepare_task(&late_change);
    engine.apply_task(Task::update_documents(json!({ "id": 0, "supplier": 0, "v": 3 })));
    engine.apply_task(late_change);
    let matches = lockstep_index::filter::evaluate_deletion_filter(
        &engine.get_index(),
        &json!("supplier = 0"),
    );
    assert_eq!(matches.unwrap().iter().map(|ordinals| ordinals.cardinality()).sum::<u64>(), 5);
}

#[test]
fn writes_conflict_on_an_id_unless_their_versions_differ() {
    let engine = create_engine();
    engine.apply_task(create_rows(0..1, 1));
    let read_set =
        |task: Task| engine.engine.read_write_set(&task.operation, &task.create_payload()).unwrap();
    let feed = read_set(create_rows(0..5, 2)).unwrap();
    for (task, expected) in [
        (create_rows(4..5, 2), true),
        (create_rows(4..5, 3), false),
        (create_rows(5..9, 2), false),
        (Task::delete_documents(r#"["4"]"#), true),
        (Task::delete_documents("[4]").with_version("2.0"), true),
        (Task::delete_documents("[4]").with_version(3), false),
    ] {
        assert_eq!(read_set(task).unwrap().conflicts_with(&feed), expected);
    }
    assert_eq!(read_set(create_rows(0..5, 2).into_full_feed(None, 0)), None);
}

/// Repeats the steps of `lockstep restore-index`.
pub fn copy_index(original: &TestEngine) -> TestEngine {
    let copy = TestEngine::new();
    copy.apply_task(Task::update_settings(json!({ "filterableAttributes": ["supplier"] })));
    copy.apply_task(Task::replace_documents(list_values(original)));
    copy.apply_task(Task::update_settings(json!({ "versionAttribute": "v" })));
    for payload in original.get_index().export_versions(u64::MAX) {
        let operation = IndexOperation::RestoreVersions { index_uid: INDEX_UID.into() };
        let task = Task::new(operation, String::from_utf8(payload).unwrap());
        assert_eq!(copy.apply_task(task).error, None);
    }
    copy
}

#[test]
fn a_restored_copy_judges_late_writes_like_its_original() {
    let random = &mut StdRng::seed_from_u64(2);
    for round in 0..60 {
        let mut generate_task = || {
            let version = random.random_range(0..9);
            let task = generate_write(random, version);
            match (round % 2, random.random_bool(0.15)) {
                (0, _) => task.with_version(version),
                (_, false) => task.with_version(format_time(version as u64)),
                (_, true) => task,
            }
        };
        let mut original = create_engine();
        original.clock_offset = 604 * MINUTE_MICROS;
        (0..4).for_each(|_| drop(original.apply_task(generate_task())));
        let mut copy = copy_index(&original);
        (original.clock_offset, copy.clock_offset) = (610 * MINUTE_MICROS, 610 * MINUTE_MICROS);
        for task in [(); 4].map(|()| generate_task()) {
            assert_eq!(copy.apply_task(task.clone()), original.apply_task(task), "round {round}");
            assert_eq!(list_values(&copy), list_values(&original), "round {round}");
        }
        assert_eq!(copy.engine.scrub_state().unwrap(), copy.get_position());
    }
}

#[test]
fn exported_payloads_end_at_their_byte_limit() {
    const MAX_PAYLOAD_BYTES: usize = 50_000;
    let engine = create_engine();
    let create_row = |id: u64| {
        let prices = (0..20).map(|shop| (format!("prices.shop{shop}"), json!(1)));
        Value::from_iter(prices.chain([("id".into(), json!(id))]))
    };
    let rows = Value::from_iter((0..200).map(|id| json!({ "id": id, "prices": {} })));
    engine.apply_task(Task::replace_documents(rows).with_version(1));
    engine.apply_task(
        Task::update_documents(Value::from_iter((0..200).map(create_row))).with_version(2),
    );
    let payloads = Vec::from_iter(engine.get_index().export_versions(MAX_PAYLOAD_BYTES as u64));
    assert!(payloads.iter().all(|payload| payload.len() < 2 * MAX_PAYLOAD_BYTES));
    let count_stamps = |payload: &Vec<u8>| {
        serde_json::from_slice::<Value>(payload).unwrap()["stamps"].as_object().unwrap().len()
    };
    assert_eq!(payloads.iter().map(count_stamps).sum::<usize>(), 200);
}

#[test]
fn restored_versions_span_several_payloads_and_invalid_ones_fail_their_task() {
    let original = create_engine();
    let create_rows =
        |price| Value::from_iter((0..10_000).map(|id| json!({ "id": id, "price": price })));
    original.apply_task(Task::replace_documents(create_rows(1)).with_version(5));
    original.apply_task(Task::delete_documents(Value::from_iter(0..5000)).with_version(6));
    let copy = copy_index(&original);
    copy.apply_task(Task::replace_documents(create_rows(2)).with_version(4));
    assert_eq!(list_values(&copy), list_values(&original));

    let version = json!({ "value": 1, "step": 0, "time_token": 0 });
    let create_payload = |id: &str, runs| json!({ "floors": {}, "stamps": { id: { "floor": version, "runs": runs } } });
    let mut invalid_history = create_payload("5000", json!([[version, 0]]));
    let interval = json!({ "first": version, "last": version, "value": { "Json": "{" } });
    invalid_history["histories"]["5000"] = json!({
        "unknown_below": version, "values": { "price": [interval] }, "dotted_writes": {}, "feeds": [],
    });
    for payload in [
        json!([]),
        create_payload("0", json!([[version, 0]])),
        create_payload("5000", json!([])),
        invalid_history,
    ] {
        let task =
            Task::new(IndexOperation::RestoreVersions { index_uid: INDEX_UID.into() }, payload);
        assert_eq!(get_error_code(copy.apply_task(task)), Some(ErrorCode::InvalidDocumentVersion));
    }
}
