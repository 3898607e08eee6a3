//! The floors of `versionAttribute`: what they cover, what they outlast, and when a task fails.

use std::time::{Duration, Instant};

use lockstep_index::filter::evaluate_deletion_filter;
use lockstep_types::versions::ENGINE_VERSION;
use lockstep_types::{ErrorCode, IndexOperation};
use serde_json::{Value, json};

use crate::harness::{INDEX_UID, Task, TestEngine};
use crate::versions::{DAY_MICROS, copy_index, create_engine, get_error_code, list_values};

pub fn apply_tasks(engine: &TestEngine, tasks: impl IntoIterator<Item = Task>) {
    for outcome in engine.try_apply_batch(&Vec::from_iter(tasks)).unwrap().outcomes {
        assert_eq!(outcome.error, None);
    }
}

pub fn assert_rejected(engine: &TestEngine, task: Task) {
    let documents = list_values(engine);
    assert_eq!(get_error_code(engine.apply_task(task)), Some(ErrorCode::InvalidDocumentVersion));
    assert_eq!(list_values(engine), documents);
}

pub fn create_row(id: u32, supplier: &str, version: u32) -> Value {
    json!({ "id": id, "supplier": supplier, "name": "rotor", "v": version })
}

pub fn replace_row(id: u32, supplier: &str, version: u32) -> Task {
    Task::replace_documents(create_row(id, supplier, version))
}

/// A feed of the supplier `north` that has only the id 0.
fn create_feed(version: u32) -> Task {
    replace_row(0, "north", version).into_full_feed(Some("supplier = north"), 1_000_000)
}

#[test]
fn a_late_filter_reads_the_values_at_its_version() {
    for late_task in [create_feed(5), Task::delete_by_filter("supplier = north").with_version(5)] {
        let engine = create_engine();
        let moves = json!([
            { "id": 1, "supplier": "north", "v": 6 },
            { "id": 2, "supplier": "south", "v": 6 },
        ]);
        let rows = [replace_row(1, "south", 1), replace_row(2, "north", 1)];
        apply_tasks(&engine, rows.into_iter().chain([Task::update_documents(moves.clone())]));
        for engine in [copy_index(&engine), engine] {
            apply_tasks(&engine, [late_task.clone(), late_task.clone()]);
            let documents = list_values(&engine);
            assert_eq!((&documents[0], &documents[1]), (&create_row(1, "north", 6), &moves[1]));
        }
    }
}

#[test]
fn a_filtered_feed_covers_late_writes_that_lack_its_attribute() {
    let update = Task::update_documents(json!({ "id": 1, "price": 75, "v": 6 }));
    let writes = [replace_row(1, "north", 5), update];
    for order in [&[0, 1][..], &[0, 1, 0], &[1, 0]] {
        let engine = create_engine();
        apply_tasks(&engine, [create_feed(10)]);
        apply_tasks(&engine, order.iter().map(|&index| writes[index].clone()));
        assert_eq!(list_values(&engine), json!([create_row(0, "north", 10)]), "{order:?}");
    }
}

#[test]
fn a_filter_covers_late_writes_after_its_attribute_stops_being_filterable() {
    for filter in
        ["fits.{make = Ford AND year > 2000}", "fits.make CONTAINS for", "fits.year > 2000"]
    {
        let engine = create_engine();
        let create_part = |id, fits| json!({ "id": id, "fits": fits, "v": 1 });
        let kept = create_part(2, json!([{ "make": "Audi", "year": 1990 }]));
        let covered = create_part(1, json!([{ "make": "Ford", "year": 2015 }]));
        apply_tasks(
            &engine,
            [
                Task::update_settings(json!({ "filterableAttributes": ["fits"] })),
                replace_row(0, "north", 10).into_full_feed(Some(filter), 0),
                Task::update_settings(json!({ "filterableAttributes": [] })),
                Task::replace_documents(json!([covered, kept])),
            ],
        );
        assert_eq!(list_values(&engine), json!([create_row(0, "north", 10), kept]), "{filter}");
    }
}

#[test]
fn a_late_filter_fails_if_the_value_at_its_version_is_not_kept() {
    let engine = create_engine();
    apply_tasks(&engine, [replace_row(1, "north", 1)]);
    let create_move = |version| json!({ "id": 1, "supplier": version, "v": version });
    apply_tasks(&engine, (10..20).map(create_move).map(Task::update_documents));
    assert_rejected(&engine, create_feed(5));
}

#[test]
fn a_late_filter_fails_on_a_field_that_changed_in_cluster_version_2() {
    let mut engine = create_engine();
    let current_version = std::mem::replace(&mut engine.engine_version, 2);
    let change = Task::update_documents(json!({ "id": 1, "supplier": "north", "v": 6 }));
    apply_tasks(&engine, [replace_row(1, "south", 1), change]);
    engine.engine_version = current_version;
    assert_rejected(&engine, create_feed(5));
    apply_tasks(&engine, [create_feed(7)]);
    assert_eq!(list_values(&engine), json!([create_row(0, "north", 7)]));
}

/// A `PUT` feed of `supplier` that has the ids `ids`.
fn create_update_feed(supplier: &str, ids: &[u32], version: u32) -> Task {
    let rows = Value::from_iter(ids.iter().map(|&id| create_row(id, supplier, version)));
    Task::update_documents(rows).into_full_feed(Some(&format!("supplier = {supplier}")), 1_000_000)
}

#[test]
fn an_upgrade_or_another_column_blocks_no_lagging_supplier() {
    for (initial_version, settings) in [
        (2, json!({})),
        (ENGINE_VERSION, json!({ "sortableAttributes": ["price"] })),
        (ENGINE_VERSION, json!({ "filterableAttributes": ["supplier", "name", "specs.*"] })),
    ] {
        let mut engine = create_engine();
        engine.engine_version = initial_version;
        let image = Task::update_documents(json!({ "id": 2, "image": "a.jpg", "v": 2 }));
        apply_tasks(&engine, [create_update_feed("south", &[2, 3], 1), image]);
        apply_tasks(&engine, [create_update_feed("south", &[2, 3], 20)]);
        apply_tasks(&engine, [create_update_feed("north", &[0, 1], 5)]);
        let mut copy = copy_index(&engine);
        for engine in [&mut copy, &mut engine] {
            engine.engine_version = ENGINE_VERSION;
            let create_price = |id| json!({ "id": id, "supplier": "south", "price": 7, "v": 10 });
            apply_tasks(
                engine,
                [
                    Task::update_settings(settings.clone()),
                    create_update_feed("north", &[0], 6),
                    Task::update_documents(json!([create_price(2), create_price(3)])),
                    create_update_feed("south", &[2, 3], 21),
                    create_update_feed("north", &[0], 12),
                ],
            );
            let documents = list_values(engine);
            let documents = documents.as_array().unwrap().iter();
            let mut prices =
                Vec::from_iter(documents.map(|it| format!("{} {}", it["id"], it["price"])));
            prices.sort();
            assert_eq!(prices, ["0 null", "2 7", "3 7"], "{settings}");
        }
    }
}

#[test]
fn a_late_filter_fails_on_a_field_that_changed_while_it_had_no_column() {
    let engine = create_engine();
    let set_filterable = |name| Task::update_settings(json!({ "filterableAttributes": [name] }));
    let change = Task::update_documents(json!({ "id": 1, "supplier": "south", "v": 6 }));
    apply_tasks(&engine, [replace_row(1, "north", 1), set_filterable("name"), change]);
    apply_tasks(
        &engine,
        [
            set_filterable("supplier"),
            Task::update_settings(json!({ "sortableAttributes": ["price"] })),
        ],
    );
    assert_rejected(&engine, create_feed(5));
}

#[test]
fn a_deletion_below_the_recorded_writes_blocks_no_other_supplier() {
    let engine = create_engine();
    apply_tasks(&engine, [create_update_feed("south", &[2], 7)]);
    apply_tasks(&engine, (1..30).map(|day| create_update_feed("north", &[0, 1], day * 2)));
    let image = Task::update_documents(json!({ "id": 1, "image": "a.jpg", "v": 9 }));
    let deletion = Task::delete_documents("[1]").with_version(5);
    apply_tasks(
        &engine,
        [image, deletion.clone(), deletion, create_update_feed("south", &[2], 11)],
    );
    assert_eq!(list_values(&engine)[2]["image"], "a.jpg");
    assert_rejected(&engine, create_update_feed("north", &[0], 11));
    let change = Task::update_documents(json!({ "id": 1, "supplier": "south", "v": 5 }));
    assert_rejected(&engine, change);
}

#[test]
fn a_number_in_any_document_makes_the_versions_numbers() {
    let feed = json!([create_row(1, "a", 7), create_row(2, "a", 7)]);
    // Cluster version 2 leaves the kind unknown.
    for initial_version in [ENGINE_VERSION, 2] {
        let mut engine = TestEngine::new();
        engine.engine_version = initial_version;
        apply_tasks(
            &engine,
            [
                Task::replace_documents(Value::from_iter((10..1010).map(|id| json!({ "id": id })))),
                Task::replace_documents(&feed),
                Task::update_settings(json!({ "versionAttribute": "v" })),
            ],
        );
        engine.engine_version = ENGINE_VERSION;
        apply_tasks(
            &engine,
            [
                Task::delete_documents("[1]"),
                Task::update_documents(json!({ "id": 2, "supplier": "b" })),
                Task::replace_documents(&feed),
            ],
        );
        assert_eq!(list_values(&engine).as_array().unwrap()[1000..], [create_row(2, "b", 7)]);
    }
}

#[test]
fn floors_do_not_expire() {
    let mut engine = create_engine();
    apply_tasks(&engine, [Task::delete_documents("[1]").with_version(5), create_feed(5)]);
    engine.clock_offset = 1000 * DAY_MICROS;
    let late_rows = [replace_row(1, "south", 4), replace_row(2, "north", 4)];
    apply_tasks(&engine, [Task::replace_documents("[]")].into_iter().chain(late_rows));
    assert_eq!(list_values(&engine), json!([create_row(0, "north", 5)]));
}

#[test]
fn a_floor_outlasts_deleting_all_documents_and_removing_the_setting() {
    let set_attribute = |name| Task::update_settings(json!({ "versionAttribute": name }));
    let deletion =
        Task::new(IndexOperation::DeleteAllDocuments { index_uid: INDEX_UID.into() }, "");
    for tasks in [vec![deletion], vec![set_attribute(None), set_attribute(Some("v"))]] {
        let engine = create_engine();
        apply_tasks(
            &engine,
            [replace_row(2, "a", 4), Task::delete_documents("[1]").with_version(5)],
        );
        apply_tasks(&engine, tasks);
        apply_tasks(&engine, [replace_row(1, "a", 4), replace_row(2, "a", 4)]);
        assert_eq!(list_values(&engine), json!([create_row(2, "a", 4)]));
    }
}

#[test]
fn a_write_below_a_dropped_filter_fails_unless_it_changes_nothing() {
    let engine = create_engine();
    apply_tasks(&engine, [replace_row(2, "south", 4), create_feed(5)]);
    let create_deletion = |index| Task::delete_by_filter(&format!("supplier = {index}"));
    apply_tasks(&engine, (0..4096).map(|index| create_deletion(index).with_version(6)));
    assert_rejected(&engine, replace_row(1, "north", 4));
    apply_tasks(&engine, [replace_row(2, "south", 4), replace_row(1, "north", 5)]);
    assert_eq!(engine.get_index().document_count(), 3);
}

#[test]
fn a_row_with_an_empty_version_overwrites_no_versioned_write() {
    for empty in [json!(""), Value::Null] {
        let engine = create_engine();
        let create_row = |id| json!({ "id": id, "supplier": "old", "v": empty });
        apply_tasks(
            &engine,
            [replace_row(1, "new", 5), Task::delete_documents("[2]").with_version(5)],
        );
        assert_rejected(&engine, Task::update_documents(create_row(1)));
        assert_rejected(&engine, Task::replace_documents(create_row(2)));
        apply_tasks(&engine, [3, 3].map(create_row).map(Task::replace_documents));
        assert_eq!(list_values(&engine)[1], create_row(3));
    }
}

#[test]
fn an_update_with_many_keys_in_both_cases_takes_linear_time() {
    let create_fields =
        |prefix| (0..30_000).map(move |index| (format!("{prefix}{index}"), json!(1)));
    let create_document =
        |fields: Vec<_>| Value::from_iter(fields.into_iter().chain([("id".into(), json!(1))]));
    let measure_update = |prefix| {
        let engine = TestEngine::new();
        apply_tasks(
            &engine,
            [Task::replace_documents(create_document(create_fields("k").collect()))],
        );
        let update = create_document(create_fields(prefix).chain(create_fields("k")).collect());
        let start = Instant::now();
        apply_tasks(&engine, [Task::update_documents(update)]);
        start.elapsed()
    };
    let (distinct_duration, variant_duration) = (measure_update("j"), measure_update("K"));
    assert!(
        variant_duration < distinct_duration * 10 + Duration::from_secs(3),
        "{variant_duration:?}"
    );
}

/// In version order the first filter deletes the part, and the update creates a document that the
/// second filter does not match. The index does not keep `price`, so the late filter may fail.
#[test]
fn a_late_filter_restores_the_update_that_a_newer_filter_removed() {
    let (engine, update) = (create_engine(), json!({ "id": 1, "price": 9, "v": 3 }));
    apply_tasks(
        &engine,
        [
            replace_row(1, "north", 1),
            Task::update_documents(&update),
            Task::delete_by_filter("supplier = north").with_version(4),
        ],
    );
    let outcome = engine.apply_task(Task::delete_by_filter("supplier EXISTS").with_version(2));
    assert!(
        outcome.error.is_some() || list_values(&engine) == json!([update]),
        "the update stays deleted"
    );
}

#[test]
fn a_late_update_applies_between_two_filters_that_arrived_in_reverse_order() {
    let update = json!({ "id": 1, "price": 9, "v": 3 });
    let older_filter = Task::delete_by_filter("supplier EXISTS").with_version(2);
    let newer_filter = Task::delete_by_filter("supplier = north").with_version(4);
    let apply_update = |filters: [&Task; 2]| {
        let engine = create_engine();
        apply_tasks(&engine, [replace_row(1, "north", 1)]);
        let tasks = filters.into_iter().cloned().chain([Task::update_documents(&update)]);
        let errors =
            Vec::from_iter(tasks.filter_map(|task| get_error_code(engine.apply_task(task))));
        (errors, list_values(&engine))
    };
    assert_eq!(apply_update([&older_filter, &newer_filter]), (vec![], json!([update])));
    let (errors, documents) = apply_update([&newer_filter, &older_filter]);
    assert!(
        errors == [ErrorCode::InvalidDocumentVersion] || documents == json!([update]),
        "the update is skipped as outdated"
    );
}

#[test]
fn a_late_write_applies_below_a_tie_that_does_not_decide_the_match() {
    let engine = create_engine();
    apply_tasks(
        &engine,
        [
            Task::update_documents(json!({ "id": 1, "price": 9, "v": 4 })),
            Task::delete_by_filter("supplier = north").with_version(4),
        ],
    );
    let error_code = get_error_code(engine.apply_task(replace_row(1, "north", 1)));
    assert_ne!(error_code, Some(ErrorCode::InvalidDocumentVersion), "the late write is refused");
    assert_eq!((error_code, list_values(&engine)), (None, json!([])));
}

#[test]
fn a_late_replacement_applies_below_a_filter_after_another_field_became_filterable() {
    let move_part = |attributes: Value| {
        let engine = create_engine();
        apply_tasks(
            &engine,
            [
                replace_row(1, "north", 1),
                Task::update_documents(json!({ "id": 1, "price": 9, "v": 6 })),
                Task::update_settings(json!({ "filterableAttributes": attributes })),
                Task::delete_by_filter("supplier = north").with_version(4),
            ],
        );
        (get_error_code(engine.apply_task(replace_row(1, "south", 2))), list_values(&engine))
    };
    let expected = json!([{ "id": 1, "supplier": "south", "name": "rotor", "price": 9, "v": 6 }]);
    assert_eq!(move_part(json!(["supplier"])), (None, expected.clone()));
    let (error_code, documents) = move_part(json!(["supplier", "price"]));
    assert_ne!(error_code, Some(ErrorCode::InvalidDocumentVersion), "the late write is refused");
    assert_eq!((error_code, documents), (None, expected));
}

#[test]
fn a_late_deletion_keeps_the_position_of_a_dotted_key() {
    let engine = create_engine();
    let row = json!({ "id": 1, "size.width": 2, "v": 6 });
    let deletion = Task::delete_documents(json!([1])).with_version(5);
    apply_tasks(&engine, [Task::update_documents(&row), deletion]);
    assert_eq!(list_values(&engine)[0].to_string(), row.to_string());
}

#[test]
fn an_outdated_row_leaves_no_value_in_the_columns_after_two_rebases() {
    let engine = create_engine();
    let update =
        |price, version| Task::update_documents(json!({ "id": 1, "price": price, "v": version }));
    let settings = Task::update_settings(json!({ "filterableAttributes": ["price"] }));
    apply_tasks(&engine, [settings, update(3, 1)]);
    engine.prepare_task(&update(2, 5));
    apply_tasks(&engine, [update(3, 6)]);
    engine.engine.refresh_preparations().unwrap();
    apply_tasks(&engine, [update(3, 7), update(2, 5)]);
    let count_matches = |filter| {
        let matches = evaluate_deletion_filter(&engine.get_index(), &json!(filter)).unwrap();
        matches.iter().map(|ordinals| ordinals.cardinality()).sum::<u64>()
    };
    assert_eq!(["price = 2", "price = 3"].map(count_matches), [0, 1]);
}

#[test]
fn a_feed_without_a_version_names_a_document_that_is_ahead_of_the_clock() {
    let mut engine = create_engine();
    engine.clock_offset = DAY_MICROS;
    let update = |key: &str, value, time| {
        Task::update_documents(json!({ "id": 1, key: value })).with_version(time)
    };
    let feed = Task::update_documents(json!({ "id": 1, "stock": 1 }));
    apply_tasks(
        &engine,
        [
            update("name", "rotor", "1970-01-02T01:00:00Z"),
            feed.into_full_feed(Some("supplier = north"), 1_000_000),
            update("supplier", "north", "1970-01-01T23:00:00Z"),
        ],
    );
    assert_eq!(list_values(&engine)[0]["supplier"], "north");
}

#[test]
fn a_dotted_key_changes_the_object_of_a_new_document_without_versions() {
    let row = json!({ "id": 1, "price": { "net": 10 }, "price.net": 20 });
    let merged = json!({ "id": 1, "price": { "net": 20 } });
    for (engine_version, expected) in [(ENGINE_VERSION, &merged), (2, &row)] {
        let mut engine = TestEngine::new();
        engine.engine_version = 2;
        apply_tasks(&engine, [Task::update_settings(json!({}))]);
        engine.prepare_task(&Task::update_documents(&row));
        engine.engine_version = engine_version;
        apply_tasks(&engine, [Task::update_documents(&row)]);
        assert_eq!(list_values(&engine), json!([expected]));
    }
}
