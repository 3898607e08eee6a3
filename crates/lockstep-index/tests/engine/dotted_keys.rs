//! Updates of dotted keys and of their parents.

mod key_case;
mod price_lists;
mod seeded;
mod unknown_history;

use itertools::Itertools;
use lockstep_types::WriteMethod::Update;
use lockstep_types::versions::ENGINE_VERSION;
use lockstep_types::{ApiError, ErrorCode, IndexEngine};
use serde_json::{Value, json};

use crate::harness::{Task, TestEngine, list_documents};
use crate::ingestion::CSV;

fn create_row(id: usize, members: &str) -> Value {
    format!(r#"{{"id":{id},{members}}}"#).parse().unwrap()
}

fn read_last_document(engine: &TestEngine) -> Option<Value> {
    list_documents(&engine.get_index()).last().map(|json| json.parse().unwrap())
}

/// Returns the document with the members `stored` after the prepared `update`.
fn apply_update(engine_version: u32, stored: &str, update: Task) -> Result<Value, ApiError> {
    let mut engine = TestEngine::new();
    engine.engine_version = engine_version;
    engine.apply_task(Task::update_settings(json!({ "filterableAttributes": ["p"] })));
    engine.apply_task(Task::replace_documents(create_row(1, stored)));
    engine.prepare_task(&update);
    let error = engine.apply_task(update).error;
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
    error.map_or_else(|| Ok(read_last_document(&engine).unwrap()), Err)
}

#[test]
fn a_dotted_key_in_another_case_fails_from_version_3() {
    let stored = r#""p":{"net":1,"eu":{"net":1}},"fits":[{"make":1}]"#;
    for key in ["P.net", "p.Net", "P.Net", "P.sale", "p.EU.net", "p.eu.NET", "Fits.make"] {
        let csv = Task::write_documents(Update, CSV, format!("id:number,{key}\n1,2"));
        for task in [csv, Task::update_documents(json!({ "id": 1, "p.tax": 2, key: 2 }))] {
            apply_update(2, stored, task.clone()).unwrap();
            let error = apply_update(ENGINE_VERSION, stored, task).unwrap_err();
            assert!(error.message.contains("only in case"), "{key}: {error}");
        }
    }
}

#[test]
fn a_parent_replaces_its_dotted_keys_from_version_3() {
    // The stored members, the update, and the results of versions 2 and 3.
    for [stored, update, old_result, new_result] in [
        [r#""p":null,"p.b":1"#, r#""p":{"a":2}"#, r#""p":{"a":2},"p.b":1"#, r#""p":{"a":2}"#],
        [r#""p.a":1"#, r#""p":[{"a":2}]"#, r#""p":[{"a":2}],"p.a":1"#, r#""p":[{"a":2}]"#],
        [r#""p":{"a":null,"a.b":1}"#, r#""p.a":{}"#, r#""p":{"a":{},"a.b":1}"#, r#""p":{"a":{}}"#],
        [r#""p":{}"#, r#""p.a.b":1,"p.a":{}"#, r#""p":{"a":{}}"#, r#""p":{"a":{"b":1}}"#],
    ] {
        for (engine_version, expected) in [(2, old_result), (ENGINE_VERSION, new_result)] {
            let task = Task::update_documents(create_row(1, update));
            assert_eq!(apply_update(engine_version, stored, task), Ok(create_row(1, expected)));
        }
    }
}

#[test]
fn the_columns_of_a_flat_table_are_independent() {
    let stored = r#""p":"5","p.currency":"EUR","Art.Nr.":"7","art":"bolt""#;
    for key in ["p", "p.currency", "P.Unit", "Art.Nr.", "Art.Bez.", "art"] {
        for (cell, value) in [("x", json!("x")), ("", Value::Null)] {
            let task = Task::write_documents(Update, CSV, format!("id:number,{key}\n1,{cell}"));
            let mut expected = create_row(1, stored);
            expected[key] = value;
            assert_eq!(apply_update(ENGINE_VERSION, stored, task), Ok(expected));
        }
    }
    for [stored, update, expected] in [
        [r#""p":[1],"p.count":1"#, r#""p":[{"a":2}]"#, r#""p":[{"a":2}],"p.count":1"#],
        [r#""p":[{"a":1}],"p.a":1"#, r#""p":[{"a":2}],"p.a":2"#, r#""p":[{"a":2}],"p.a":2"#],
        [r#""p":{"a":1,"a.unit":1}"#, r#""p.a":null"#, r#""p":{"a":null,"a.unit":1}"#],
        [r#""p":{"d":1}"#, r#""p.D":2,"p.d":3"#, r#""p":{"d":3,"D":2}"#],
        [r#""p":{"d":1,"D":1}"#, r#""p.D":2"#, r#""p":{"d":1,"D":2}"#],
    ] {
        let task = Task::update_documents(create_row(1, update));
        assert_eq!(apply_update(ENGINE_VERSION, stored, task), Ok(create_row(1, expected)));
    }
}

/// `write` is `DELETE`, `FILTER` with a filter, `POST` with members, or the members of a `PUT`.
fn create_task(id: usize, write: &str) -> Task {
    match write.strip_prefix("POST") {
        Some(members) => Task::replace_documents(create_row(id, members)),
        None if write.starts_with("FILTER") => Task::delete_by_filter(&write["FILTER".len()..]),
        None if write == "DELETE" => Task::delete_documents(json!([id])),
        None => Task::update_documents(create_row(id, write)),
    }
}

/// Delivers each sequence in every order, and returns the number of refused tasks.
fn check_arrival_orders(sequences: &[Vec<&str>], filterable_attributes: &[&str]) -> usize {
    let (engine, reference) = (TestEngine::new(), TestEngine::new());
    let settings =
        json!({ "versionAttribute": "v", "filterableAttributes": filterable_attributes });
    engine.apply_task(Task::update_settings(settings));
    reference.apply_task(Task::update_settings(json!({})));
    let (mut id, mut refused_count) = (0, 0);
    for writes in sequences {
        for order in (0..writes.len()).permutations(writes.len()) {
            id += 1;
            let is_accepted = |&version: &usize| {
                let task = create_task(id, writes[version]).with_version(version);
                let error = engine.apply_task(task).error;
                error.inspect(|it| assert_eq!(it.code, ErrorCode::InvalidDocumentVersion)).is_none()
            };
            let versions = order.iter().copied().filter(is_accepted).sorted();
            let tasks = Vec::from_iter(versions.map(|version| create_task(id, writes[version])));
            refused_count += order.len() - tasks.len();
            reference.try_apply_batch(&tasks).unwrap();
            let [actual, expected] = [&engine, &reference].map(|engine| {
                let document = read_last_document(engine);
                engine.apply_task(create_task(id, "DELETE"));
                document
            });
            assert_eq!(actual, expected, "{writes:?} in the order {order:?}");
        }
    }
    refused_count
}

#[test]
fn writes_of_a_parent_and_its_dotted_keys_give_the_result_of_version_order() {
    let writes = [
        r#""p":{"a":1}"#,
        r#""p":null"#,
        r#""p.a":2"#,
        r#""p.b":3"#,
        r#"POST"p":{"a":4}"#,
        "DELETE",
    ];
    let length = std::env::var("LOCKSTEP_TEST_WRITE_COUNT").map_or(3, |it| it.parse().unwrap());
    let sequences = Vec::from_iter(std::iter::repeat_n(writes, length).multi_cartesian_product());
    let task_count = sequences.len() * (1..=length).product::<usize>() * length;
    for filterable_attributes in [&[][..], &["p"]] {
        let refused_count = check_arrival_orders(&sequences, filterable_attributes);
        println!("{refused_count} of {task_count} tasks failed");
        assert!(refused_count * 100 <= task_count, "over 1% of the tasks failed");
    }
}

#[test]
fn a_late_value_between_an_object_and_a_dotted_key_loses_nothing() {
    let sequences = [r#""p":1"#, r#"POST"p":1"#, "DELETE"]
        .map(|write| vec![r#""p":{}"#, write, r#""p.currency":2"#, r#""p":3"#]);
    let refused_counts = [&[][..], &["p"]].map(|paths| check_arrival_orders(&sequences, paths));
    assert!(refused_counts[0] <= 26 && refused_counts[1] <= 21, "{refused_counts:?} of 288 failed");
}

#[test]
fn no_late_write_to_a_flat_table_is_refused() {
    let writes = [r#"POST"p":1,"p.currency":1"#, r#""p":null"#, r#""p":2"#, r#""p.currency":3"#];
    assert_eq!(check_arrival_orders(&writes.into_iter().permutations(4).collect_vec(), &["p"]), 0);
}

#[test]
fn a_late_dotted_key_is_removed_with_its_nested_object() {
    check_arrival_orders(&[vec![r#""p.eu":{}"#, r#""p.eu.net":1"#, r#""p.eu":null"#]], &[]);
}

/// Returns the document with id 1 after `writes`, which arrive after `supplier != 0` at version 6.
fn apply_versioned_writes(writes: &[(usize, &str)]) -> Value {
    let engine = TestEngine::new();
    let settings = json!({ "versionAttribute": "v", "filterableAttributes": ["supplier", "p"] });
    let deletion = Task::delete_by_filter("supplier != 0").with_version(6);
    let setup = [Task::update_settings(settings), create_task(0, r#""supplier":0"#), deletion];
    let tasks = writes.iter().map(|(version, write)| create_task(1, write).with_version(version));
    for task in setup.into_iter().chain(tasks) {
        assert_eq!(engine.apply_task(task).error, None);
    }
    read_last_document(&engine).unwrap()
}

#[test]
fn a_repeated_dotted_key_exempts_no_late_write_from_a_filter() {
    let writes = [(9, r#""p.a":1"#), (8, r#""p":{}"#), (2, r#""supplier":1"#)];
    assert_eq!(apply_versioned_writes(&writes), create_row(1, r#""p":{"a":1}"#));
}

#[test]
fn a_late_object_removes_a_dotted_key_that_ties_with_null() {
    let document =
        apply_versioned_writes(&[(9, r#""p.a":1"#), (9, r#""p":null"#), (8, r#""p":{}"#)]);
    assert_eq!(document, create_row(1, r#""p":null"#), "the dotted key remains");
}

#[test]
fn a_new_document_without_versions_merges_only_duplicate_paths() {
    let columns = r#""title.en":1,"q":5,"q.currency":2,"images":[1],"images.count":1,"z":1"#;
    for [row, expected] in [
        [r#""title.en":1,"p":5,"p.currency":2,"z":1"#; 2],
        [columns; 2],
        [r#""p.sale":8,"p":{"net":1}"#; 2],
        [r#""p":[{"a":1}],"p.a":2"#; 2],
        [r#""p":{"a":[1]},"p.a.count":1"#; 2],
        [r#""p.a.b":3,"p.a":{"b":2},"p":{"a":1},"p.a.c":4"#, r#""p":{"a":{"b":3}},"p.a.c":4"#],
        [&format!(r#""p.a":2,"p":{{"a":1}},{columns}"#), &format!(r#""p":{{"a":2}},{columns}"#)],
    ] {
        let engine = TestEngine::new();
        assert_eq!(engine.apply_task(create_task(1, row)).error, None);
        assert_eq!(list_documents(&engine.get_index()), [create_row(1, expected).to_string()]);
    }
}

#[test]
fn a_new_document_with_versions_keeps_the_order_of_flat_columns() {
    let row = r#""title.en":1,"p":5,"p.currency":2,"z":1"#;
    assert_eq!(apply_versioned_writes(&[(7, row)]).to_string(), create_row(1, row).to_string());
}

#[test]
fn a_repeated_dotted_key_below_a_newer_array_is_outdated() {
    for [key, array] in
        [[r#""p.a":1"#, r#""p":[{"a":2}]"#], [r#""p.a.b":1"#, r#""p":{"a":[{"b":2}]}"#]]
    {
        assert_eq!(apply_versioned_writes(&[(7, key), (9, array), (7, key)]), create_row(1, array));
    }
}

#[test]
fn a_repeated_dotted_key_below_a_newer_array_without_its_path_is_outdated() {
    let writes = [(7, r#""p.a":1"#), (8, r#""p":[{"a":2}]"#), (9, r#""p":[]"#), (7, r#""p.a":1"#)];
    assert_eq!(apply_versioned_writes(&writes), create_row(1, r#""p":[]"#));
}

const OBJECT_WITH_DOTTED_KEY: &str = r#"POST"p":{"net":1},"p.sale":2"#;

#[test]
fn a_late_dotted_key_keeps_the_keys_that_a_replacement_stored_beside_its_object() {
    for [newer, late, expected] in [
        [r#""p":null"#, r#""p.net":3"#, r#""p":null,"p.sale":2"#],
        [r#""p":null"#, r#""p.sale":3"#, r#""p":null,"p.sale":3"#],
        [r#""p":null"#, r#""p":3"#, r#""p":null,"p.sale":2"#],
        [r#""p":null"#, r#""p":{}"#, r#""p":null"#],
        [r#""p.sale":4"#, r#""p.net":3"#, r#""p":{"net":3},"p.sale":4"#],
        [r#""p.sale":4"#, r#""p.sale":3"#, r#""p":{"net":1},"p.sale":4"#],
        [r#""p.sale":4"#, r#""p":{}"#, r#""p":{"sale":4}"#],
    ] {
        for [second, third] in [[(8, late), (9, newer)], [(9, newer), (8, late)]] {
            let document = apply_versioned_writes(&[(7, OBJECT_WITH_DOTTED_KEY), second, third]);
            assert_eq!(document, create_row(1, expected), "{second:?}, {third:?}");
        }
    }
}

#[test]
fn a_late_replacement_with_a_key_beside_its_object_removes_a_newer_dotted_key() {
    let writes = [(9, r#""p":null"#), (7, OBJECT_WITH_DOTTED_KEY), (8, r#""p.net":3"#)];
    let expected = create_row(1, r#""p":null,"p.sale":2"#);
    assert_eq!(apply_versioned_writes(&writes), expected, "the dotted key remains");
}

#[test]
fn a_late_array_below_null_removes_an_older_dotted_key() {
    let writes = [(7, r#""p.a":1"#), (9, r#""p":null"#), (8, r#""p":[{"a":2}]"#)];
    let expected = create_row(1, r#""p":null"#);
    assert_eq!(apply_versioned_writes(&writes), expected, "the dotted key remains");
}

/// Applies `old_writes` in cluster version 2, and then `new_writes` in the current one.
fn create_upgraded_engine(
    old_writes: &[(usize, &str)],
    new_writes: &[(usize, &str)],
) -> TestEngine {
    create_engine_of_version(ENGINE_VERSION, old_writes, new_writes)
}

fn create_engine_of_version(
    new_version: u32,
    old_writes: &[(usize, &str)],
    new_writes: &[(usize, &str)],
) -> TestEngine {
    let mut engine = TestEngine::new();
    engine.engine_version = 2;
    let settings = json!({ "versionAttribute": "v", "filterableAttributes": ["q.supplier"] });
    engine.apply_task(Task::update_settings(settings));
    for (engine_version, writes) in [(2, old_writes), (new_version, new_writes)] {
        engine.engine_version = engine_version;
        for &(version, write) in writes {
            assert_eq!(engine.apply_task(create_task(1, write).with_version(version)).error, None);
        }
    }
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
    engine
}

#[test]
fn a_late_replacement_keeps_its_dotted_key_beside_a_parent_of_version_2_in_version_3() {
    let replacement = (1, OBJECT_WITH_DOTTED_KEY);
    let dotted = r#""p.net":5"#;
    for (old_write, new_write, expected) in [
        (dotted, replacement, r#""p":{"net":5},"p.sale":2"#),
        (dotted, (2, r#"POST"z":1"#), r#""p":{"net":5},"p.sale":2"#),
        (dotted, (7, r#""p.net":7"#), r#""p":{"net":7},"p.sale":2"#),
        (dotted, (7, r#""p":{"net":7}"#), r#""p":{"net":7}"#),
        (r#""p":{"sale":5}"#, replacement, r#""p":{"sale":5}"#),
        (r#""p":[{"sale":5}]"#, replacement, r#""p":[{"sale":5}],"p.sale":2"#),
    ] {
        let new_writes = [new_write, (3, OBJECT_WITH_DOTTED_KEY)];
        let engine = create_engine_of_version(3, &[replacement, (5, old_write)], &new_writes);
        assert_eq!(read_last_document(&engine), Some(create_row(1, expected)), "{new_write:?}");
    }
}

#[test]
fn a_late_update_keeps_a_newer_dotted_key_beside_an_array() {
    let (first, newer) = ((7, r#"POST"p":[1],"p.count":1"#), (9, r#""p.count":2"#));
    for [late, expected] in [
        [r#""p.count":3,"z":3"#, r#""p":[1],"p.count":2,"z":3"#],
        [r#""p":[3]"#, r#""p":[3],"p.count":2"#],
        [r#""p":[3],"p.count":3"#, r#""p":[3],"p.count":2"#],
        [r#""p":{}"#, r#""p":{"count":2}"#],
    ] {
        for writes in [[first, (8, late), newer], [first, newer, (8, late)]] {
            assert_eq!(apply_versioned_writes(&writes), create_row(1, expected), "{writes:?}");
        }
    }
}

fn format_large_object() -> String {
    format!(r#""q":{{"supplier":"north","text":"{}"}}"#, "x".repeat(300))
}

fn assert_late_feed_succeeds(engine: &TestEngine) {
    let feed = create_task(2, r#"POST"q":{"supplier":"south"}"#);
    let feed = feed.into_full_feed(Some("q.supplier = south"), 1_000_000).with_version(3);
    assert_eq!(engine.apply_task(feed).error, None);
}

#[test]
fn a_late_feed_ignores_a_large_object_of_version_2_with_a_newer_dotted_key() {
    let row = format!(r#"POST{},"stock":0"#, format_large_object());
    let writes = [(1, &*row), (5, r#""q.price":2"#)];
    assert_late_feed_succeeds(&create_upgraded_engine(&writes, &[]));
}

#[test]
fn a_late_feed_ignores_a_large_object_that_a_newer_write_repeats() {
    let row = format_large_object();
    assert_late_feed_succeeds(&create_upgraded_engine(&[], &[(1, &row), (5, &row)]));
}

#[test]
fn an_outdated_replacement_keeps_a_dotted_key_below_a_newer_object_of_version_2() {
    let replacement = (1, r#"POST"z":1"#);
    let old_writes = [replacement, (5, r#""p.sale":5"#), (7, r#""p":{"net":7}"#)];
    let expected = read_last_document(&create_upgraded_engine(&old_writes, &[]));
    let actual = read_last_document(&create_upgraded_engine(&old_writes, &[replacement]));
    assert_eq!(actual, expected, "an outdated replacement removed a dotted key");
}

#[test]
fn an_outdated_replacement_succeeds_below_a_newer_array_of_version_2() {
    let replacement = (1, r#"POST"p.sale":1"#);
    let old_writes = [replacement, (5, r#""p.count":5"#), (7, r#""p":[{"net":7}]"#)];
    let expected = read_last_document(&create_upgraded_engine(&old_writes, &[]));
    assert_eq!(read_last_document(&create_upgraded_engine(&old_writes, &[replacement])), expected);
}

#[test]
fn a_repeated_write_of_version_2_keeps_the_dotted_keys_beside_its_parent() {
    for [key, parent] in [
        [r#""p.sale":5"#, r#""p":{"net":7}"#],
        [r#""p.sale":5"#, r#""p":[{"sale":7}]"#],
        [r#""eu.p.sale":5"#, r#""eu.p":{"net":7}"#],
    ] {
        let old_writes = [(1, r#"POST"z":1"#), (5, key), (7, parent)];
        let expected = read_last_document(&create_upgraded_engine(&old_writes, &[]));
        for new_writes in old_writes.into_iter().permutations(3) {
            let actual = read_last_document(&create_upgraded_engine(&old_writes, &new_writes));
            assert_eq!(actual, expected, "{new_writes:?}");
        }
    }
}

#[test]
fn late_writes_reach_an_object_whose_key_has_a_dot() {
    let writes = vec![r#""eu.p":{}"#, r#""eu.p":{"tax":1}"#, r#""eu.p.sale":2"#, r#""eu.p.net":3"#];
    assert_eq!(check_arrival_orders(&[writes], &[]), 0);
}

#[test]
fn a_dotted_key_below_a_dropped_array_fails() {
    let arrays = Vec::from_iter((0..20).map(|it| format!(r#""p":[{{"a{it}":1}}]"#)));
    let writes = Vec::from_iter((10..).zip(arrays.iter().map(String::as_str)));
    let engine = create_upgraded_engine(&[], &[&writes[..], &writes[..]].concat());
    let error = engine.apply_task(create_task(1, r#""p.a5":2"#).with_version(5)).error;
    assert_eq!(error.map(|error| error.code), Some(ErrorCode::InvalidDocumentVersion));
}

fn export_versions(engine: &TestEngine) -> Vec<u8> {
    engine.get_index().export_versions(u64::MAX).concat()
}

#[test]
fn the_history_of_frequently_updated_keys_does_not_grow() {
    let updates = [r#""p.a":{}"#, r#""p.a.b":1"#, r#""p.a":null"#, r#""r":[{"a":1}]"#, r#""r":[]"#];
    let [short, long] = [100, 500].map(|count| {
        let writes = [r#""p":{}"#].into_iter().chain(updates.into_iter().cycle().take(count));
        export_versions(&create_upgraded_engine(&[], &Vec::from_iter((100..).zip(writes)))).len()
    });
    assert_eq!(short, long);
}

#[test]
fn a_late_filter_fails_on_a_member_that_a_large_past_object_lacks() {
    let row = format_large_object();
    let engine = create_upgraded_engine(&[], &[(1, &row), (5, &row)]);
    engine.apply_task(Task::update_settings(
        json!({ "filterableAttributes": ["q.supplier", "q.text"] }),
    ));
    for filter in ["q.text EXISTS", "q.supplier = north"] {
        let error = engine.apply_task(Task::delete_by_filter(filter).with_version(3)).error;
        assert_eq!(error.map(|error| error.code), Some(ErrorCode::InvalidDocumentVersion));
    }
    assert_late_feed_succeeds(&engine);
}

#[test]
fn a_dotted_key_hides_no_late_object_from_a_filter_that_has_deleted_the_document() {
    let stored = (1, r#"POST"q":{"supplier":"north"}"#);
    let deletion = (7, "FILTERq.supplier = north");
    for updates in [
        &[(6, r#""q.supplier.id":1"#)][..],
        &[(6, r#""q.price":1"#), (9, r#""q.supplier":"east""#)],
    ] {
        let engine = create_upgraded_engine(&[], &[&[stored], updates, &[deletion]].concat());
        let task = create_task(1, r#"POST"q":{"supplier":"south"},"z":1"#).with_version(5);
        let is_refused = engine.apply_task(task).error.is_some();
        assert!(is_refused || json!(read_last_document(&engine))["z"] == 1, "{updates:?}");
    }
}

#[test]
fn a_repeated_array_keeps_a_dotted_key_that_followed_its_replacement() {
    let array = (4, r#"POST"p":[4]"#);
    let writes = [array, (5, r#""p":null,"p.b":5"#), (6, r#""p":6"#), array];
    let expected = create_row(1, r#""p":6,"p.b":5"#);
    assert_eq!(read_last_document(&create_upgraded_engine(&[], &writes)), Some(expected));
}

#[test]
fn a_late_key_is_removed_below_a_path_that_a_replacement_stored_twice() {
    let writes = [
        (1, r#"POST"p":{"a":1},"p.a":1"#),
        (2, r#""p.a":{}"#),
        (4, r#""p.a":{}"#),
        (5, r#""p.a":{}"#),
        (3, r#""p.a.b":3"#),
    ];
    let expected = Some(create_row(1, r#""p":{"a":1},"p.a":{}"#));
    assert_eq!(
        read_last_document(&create_upgraded_engine(&[], &writes)),
        expected,
        "the dotted key remains"
    );
}

/// Asserts that cluster versions 2 and 3 add `p.eu` to a replacement with `members` at its own version.
fn assert_replacement_adds_column(members: &str, newer_parent: &str) {
    let [original, extended] = ["", r#","p.eu":42"#].map(|it| format!("POST{members}{it}"));
    let writes = [(1, &*original), (2, newer_parent), (1, &*extended)];
    let expected = Some(create_row(1, &format!(r#"{members},{newer_parent},"p.eu":42"#)));
    assert_eq!(read_last_document(&create_upgraded_engine(&writes, &[])), expected);
    let engine = create_engine_of_version(3, &writes[..2], &writes[2..]);
    assert_eq!(read_last_document(&engine), expected, "the new column is lost");
}

#[test]
fn a_replacement_adds_a_dotted_key_below_a_scalar_of_version_2_in_version_3() {
    assert_replacement_adds_column(r#""z":1"#, r#""p":"L""#);
    for members in [r#""p":"M""#, r#""p":null"#, r#""p":["M"]"#] {
        for newer_parent in [r#""p":"L""#, r#""p":null"#, r#""p":["L"]"#] {
            assert_replacement_adds_column(members, newer_parent);
        }
    }
}

#[test]
fn a_late_column_of_a_flat_table_applies_below_a_parent_of_version_2_in_version_3() {
    for parent in [r#""q":null"#, r#""q":"L""#] {
        let writes = [
            (1, r#""q":"M""#),
            (3, parent),
            (4, "FILTERq.supplier = south"),
            (2, r#""q.supplier":"east""#),
        ];
        for old_count in 2..=writes.len() {
            let engine = create_engine_of_version(3, &writes[..old_count], &writes[old_count..]);
            let expected = create_row(1, &format!(r#"{parent},"q.supplier":"east""#));
            assert_eq!(read_last_document(&engine), Some(expected));
        }
    }
}

#[test]
fn a_key_that_its_payload_has_removed_makes_no_array_outdated() {
    let rows = [
        r#""v":2,"p":[{"a":{"b":2},"c":2}]"#,
        r#""v":3,"p":3,"p.a.b":3"#,
        r#""v":4,"p.a":{}"#,
        r#""v":1,"p.c":1"#,
    ];
    let engine = create_upgraded_engine(&[], &[]);
    let task = Task::update_documents(Value::from_iter(rows.map(|row| create_row(1, row))));
    assert_eq!(engine.apply_task(task).error, None);
    assert_eq!(read_last_document(&engine), Some(create_row(1, r#""v":4,"p":3,"p.a":{}"#)));
}

#[test]
fn a_late_object_leaves_no_dotted_key_beside_it_after_an_unlogged_scalar() {
    let writes =
        [(5, r#""p.a":5"#), (3, r#""p.a":3"#), (4, r#""p.a.b":4"#), (2, r#""p.a":[{"b":2}]"#)];
    let engine = create_upgraded_engine(&[], &writes);
    let expected = match engine.apply_task(create_task(1, r#""p":{}"#).with_version(1)).error {
        Some(error) if error.code == ErrorCode::InvalidDocumentVersion => r#""p.a":5,"p.a.b":4"#,
        _ => r#""p":{"a":5,"a.b":4}"#,
    };
    assert_eq!(read_last_document(&engine), Some(create_row(1, expected)));
}
