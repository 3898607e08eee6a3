//! Writes whose result in version order depends on a history that the index lacks. Where two
//! histories leave the same state and need different results, each test shows that first.

use lockstep_types::ErrorCode;
use serde_json::{Value, json};

use super::price_lists::assert_repeat_is_refused;
use super::{
    create_engine_of_version, create_row, create_task, create_upgraded_engine, export_versions,
    read_last_document,
};
use crate::harness::{Task, TestEngine};

type Write<'a> = (usize, &'a str);

/// Asserts that cluster version 2 leaves one state after both `histories`, and returns it.
fn create_shared_state(histories: [&[Write]; 2]) -> TestEngine {
    let [first, second] = histories.map(|writes| create_upgraded_engine(writes, &[]));
    assert_eq!(read_last_document(&first), read_last_document(&second));
    assert_eq!(export_versions(&first), export_versions(&second));
    first
}

fn assert_ambiguous_write_fails(histories: [&[Write]; 2], write: Write) {
    create_shared_state(histories);
    histories.iter().for_each(|writes| assert_repeat_is_refused(writes, &[], write));
}

/// Asserts that `write` succeeds and is counted as outdated, and returns the document after it.
fn apply_outdated_write(engine: &TestEngine, (version, write): Write) -> Option<Value> {
    let outcome = engine.apply_task(create_task(1, write).with_version(version));
    assert_eq!(outcome.error, None);
    let details: Value = outcome.details_json.unwrap().parse().unwrap();
    assert_eq!(details["outdatedDocuments"], 1, "{write}");
    read_last_document(engine)
}

const PRICES: Write = (1, r#"POST"p":{"net":10,"gross":12}"#);
const NET_UPDATE: Write = (3, r#""p.net":30"#);

#[test]
fn a_late_dotted_key_fails_below_a_sibling_of_version_2() {
    let update = (2, r#""p.gross":24"#);
    let repeated = [PRICES, update, (3, r#""p.net":30,"p.gross":12"#)];
    assert_ambiguous_write_fails([&[PRICES, NET_UPDATE], &repeated], update);
}

#[test]
fn a_repeated_dotted_key_fails_below_a_scalar_of_version_2() {
    let (key, null) = ((2, r#""p.net":2"#), (3, r#""p":null"#));
    assert_ambiguous_write_fails([&[(1, r#""p":{}"#), key, null], &[(1, r#""p":1"#), null]], key);

    let (row, scalar) = ((1, r#"POST"q":1,"q.supplier":"south""#), (3, r#""q":3"#));
    let repeated = [row, (2, r#""q":{"supplier":"north"}"#), scalar];
    assert_ambiguous_write_fails([&repeated, &[(1, r#"POST"q":1"#), scalar]], row);
}

#[test]
fn a_replacement_with_a_new_dotted_key_fails_below_null_of_version_2() {
    let (row, null) = ((1, r#"POST"z":1,"p.eu":42"#), (3, r#""p":null"#));
    let repeated = [row, (2, r#""p":{"eu":43}"#), null];
    assert_ambiguous_write_fails([&[(1, r#"POST"z":1"#), null], &repeated], row);
}

#[test]
fn a_late_dotted_key_fails_below_a_parent_that_version_2_may_have_stored() {
    let old_writes = [(1, r#""z":1"#), (3, r#""z":3"#)];
    let key = (2, r#""q.supplier":"south""#);
    assert_repeat_is_refused(&old_writes, &[(5, r#""q":3"#), (7, "FILTERq.supplier = south")], key);
}

#[test]
fn a_dotted_key_below_version_2_succeeds_if_its_result_is_known() {
    for (new_write, late_write) in [
        (None, r#""p.gross":12"#),
        (Some(r#""p.gross":40"#), r#""p.gross":24"#),
        (Some(r#""p":{"net":40}"#), r#""p.gross":24"#),
    ] {
        let new_writes = Vec::from_iter(new_write.map(|write| (4, write)));
        let engine = create_upgraded_engine(&[PRICES, NET_UPDATE], &new_writes);
        let expected = read_last_document(&engine);
        assert_eq!(apply_outdated_write(&engine, (2, late_write)), expected, "{new_write:?}");
    }
    let engine = create_upgraded_engine(
        &[PRICES, NET_UPDATE],
        &[(5, r#""p.net":50"#), (3, r#""p.gross":36"#)],
    );
    assert_eq!(read_last_document(&engine), Some(create_row(1, r#""p":{"net":50,"gross":36}"#)));
}

#[test]
fn version_3_replays_its_guesses() {
    let null = (3, r#""p":null"#);
    for (old_writes, write, expected) in [
        ([PRICES, NET_UPDATE], (2, r#""p.gross":24"#), r#""p":{"net":30,"gross":12}"#),
        ([(1, r#""p":{}"#), null], (2, r#""p.net":2"#), r#""p":null,"p.net":2"#),
        ([(1, r#"POST"z":1"#), null], (1, r#"POST"z":1,"p.eu":42"#), r#""z":1,"p":null"#),
    ] {
        let engine = create_engine_of_version(3, &old_writes, &[write]);
        assert_eq!(read_last_document(&engine), Some(create_row(1, expected)));
    }
}

#[test]
fn a_whole_field_below_a_dotted_key_of_version_2_is_skipped_and_counted() {
    let whole_object = (3, r#""p":{"net":30,"gross":12}"#);
    for write in [r#""p":{"net":20,"gross":24}"#, r#"POST"p":{"net":20,"gross":24}"#, "DELETE"] {
        let engine = create_shared_state([&[PRICES, NET_UPDATE], &[PRICES, whole_object]]);
        assert_eq!(apply_outdated_write(&engine, (2, write)), Some(create_row(1, whole_object.1)));
    }
}

#[test]
fn a_replacement_below_a_filter_of_version_2_is_skipped_and_counted() {
    let stored = (1, r#"POST"q":{"supplier":"north"}"#);
    let engine =
        create_shared_state([&[stored, (5, "FILTERq.supplier = north")], &[stored, (5, "DELETE")]]);
    assert_eq!(apply_outdated_write(&engine, (3, r#"POST"q":{"supplier":"south"}"#)), None);
}

/// A merged interval keeps up to four values.
#[test]
fn a_repeat_among_dropped_past_values_fails_and_changes_nothing() {
    let updates = Vec::from_iter((2..=6).map(|price| format!(r#""p.net":{price}"#)));
    let mut writes = vec![r#""p":{"net":1}"#];
    writes.extend(updates.iter().map(String::as_str));
    writes.extend(["FILTERp.net < 1", r#""p":{"net":8}"#, r#""p.net":9"#]);
    let engine = create_upgraded_engine(&[], &[]);
    engine.apply_task(Task::update_settings(json!({ "filterableAttributes": ["p.net"] })));
    let apply_write = |version: usize| {
        let error = engine.apply_task(create_task(1, writes[version - 1]).with_version(version));
        error.error.map(|error| error.code)
    };
    (1..=writes.len()).for_each(|version| assert_eq!(apply_write(version), None));
    let versions = export_versions(&engine);
    assert_eq!(apply_write(2), Some(ErrorCode::InvalidDocumentVersion));
    assert_eq!(read_last_document(&engine), Some(create_row(1, r#""p":{"net":9}"#)));
    assert_eq!(export_versions(&engine), versions);
}
