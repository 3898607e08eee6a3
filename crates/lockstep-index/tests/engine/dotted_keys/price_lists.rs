//! Late, repeated and wide price lists whose columns are dotted keys.

use std::time::{Duration, Instant};

use itertools::{Itertools, iproduct};
use lockstep_types::ErrorCode;
use serde_json::{Value, json};

use super::{
    create_engine_of_version, create_row, create_task, create_upgraded_engine, export_versions,
    read_last_document,
};
use crate::harness::{Task, TestEngine};

/// Applies `writes` at the versions from 1 on, and then those with `repeated_versions` again.
fn assert_repeats_change_nothing(writes: &[&str], repeated_versions: &[usize]) {
    let engine = create_upgraded_engine(&[], &[]);
    engine.apply_task(Task::update_settings(
        json!({ "filterableAttributes": ["p.net", "supplier"] }),
    ));
    let apply_write = |version: usize| {
        engine.apply_task(create_task(1, writes[version - 1]).with_version(version)).error
    };
    (1..=writes.len()).for_each(|version| assert_eq!(apply_write(version), None));
    let expected = read_last_document(&engine);
    for &version in repeated_versions {
        assert_eq!(apply_write(version), None, "the repeat failed: {version} of {writes:?}");
        assert_eq!(read_last_document(&engine), expected);
    }
}

const FREE_PART_DELETION: &str = "FILTERp.net < 1";

#[test]
fn a_repeated_write_succeeds_below_a_filter_that_deleted_its_object() {
    for [replacement, update] in [
        [r#"POST"p":{"net":0,"gross":0}"#, r#""p.gross":4"#],
        [r#"POST"p":{"net":5,"gross":6}"#, r#""p.net":0"#],
        [r#""p":{"net":0,"gross":0}"#, r#""p.gross":4"#],
    ] {
        assert_repeats_change_nothing(&[replacement, update, FREE_PART_DELETION], &[1, 2, 1, 3, 2]);
    }
}

#[test]
fn a_repeated_column_of_a_flat_table_succeeds_below_a_filter_that_deleted_it() {
    let writes = [r#"POST"p":5,"p.net":0"#, r#""p":6"#, r#""p.net":0"#, FREE_PART_DELETION];
    assert_repeats_change_nothing(&writes, &[2, 3, 4, 2, 1]);
    assert_repeats_change_nothing(&[writes[0], writes[2], writes[1], writes[3]], &[1, 2, 3, 4]);
}

#[test]
fn a_late_replacement_removes_a_matched_dotted_key_with_its_object() {
    assert_last_write_is_exact_or_refused(&[
        (2, r#""q.supplier":"north""#),
        (4, r#""q":null"#),
        (6, r#""q":null"#),
        (5, "FILTERq.supplier = north"),
        NORTH_REPLACEMENT,
    ]);
}

#[test]
fn a_repeated_write_succeeds_below_a_filter_that_never_matched() {
    for newest in [r#""p.net":104"#, r#""p":{"net":104}"#] {
        let writes =
            [r#"POST"p":{"net":200,"gross":240}"#, r#""p.net":102"#, FREE_PART_DELETION, newest];
        assert_repeats_change_nothing(&writes, &[2, 2, 1, 3, 4, 2]);
    }
}

#[test]
fn the_history_of_a_wide_price_list_is_compact() {
    let column_count = 200;
    let row = (0..column_count).map(|column| format!(r#""p.c{column}":1"#)).join(",");
    let replacement = format!(r#"POST"p":{{{}}}"#, row.replace("p.", ""));
    let [initial_bytes, final_bytes] = [1, 6].map(|list_count| {
        let engine = create_upgraded_engine(&[], &[(0, &replacement)]);
        // With one task, the files have no superseded stamp.
        let rows =
            (1..=list_count).map(|version| create_row(1, &format!(r#"{row},"v":{version}"#)));
        assert_eq!(engine.apply_task(Task::update_documents(Value::from_iter(rows))).error, None);
        engine.commit_checkpoint().files.iter().map(|file| file.size_bytes).sum::<u64>()
    });
    let byte_count = (final_bytes - initial_bytes) / column_count;
    println!("{byte_count} bytes for each column");
    assert!(byte_count <= 20, "five more lists add {byte_count} bytes for each column");
}

#[test]
fn a_late_row_does_not_replay_the_siblings_of_its_key() {
    let engine = create_upgraded_engine(&[], &[]);
    let (ids, key_count) = (0..8, 250);
    let rows = ids.clone().map(|id| json!({ "id": id, "v": 0, "stock": {} }));
    engine.apply_task(Task::replace_documents(Value::from_iter(rows)));
    // The minimum of alternating runs excludes most scheduling delays.
    let mut durations = [Duration::MAX; 2];
    for run in 0..16 {
        let rows = ids.clone().cartesian_product(0..key_count).map(|(id, key)| {
            let version = run * 1000 + [key + 1, key_count - key][run % 2];
            json!({ "id": id, "v": version, format!("stock.s{key}"): run })
        });
        let (task, start) = (Task::update_documents(Value::from_iter(rows)), Instant::now());
        assert_eq!(engine.apply_task(task).error, None);
        // The first runs fill the log.
        if run >= 3 {
            durations[run % 2] = durations[run % 2].min(start.elapsed());
        }
    }
    let [ascending, descending] = durations;
    assert!(descending < ascending * 15, "descending rows take {descending:?}, not {ascending:?}");
}

/// Asserts that the last of `writes` fails and changes nothing, or gives the result of version order.
fn assert_last_write_is_exact_or_refused(writes: &[(usize, &str)]) {
    let (&(version, write), delivered) = writes.split_last().unwrap();
    let engine = create_upgraded_engine(&[], delivered);
    let accepted = match engine.apply_task(create_task(1, write).with_version(version)).error {
        Some(error) if error.code == ErrorCode::InvalidDocumentVersion => delivered,
        _ => writes,
    };
    let reference = create_upgraded_engine(&[], &accepted.iter().copied().sorted().collect_vec());
    assert_eq!(read_last_document(&engine), read_last_document(&reference), "{writes:?}");
}

const NORTH_REPLACEMENT: (usize, &str) = (1, r#"POST"z":1,"q":{"supplier":"north","price":1}"#);
const EAST_UPDATE: (usize, &str) = (9, r#""q":{"supplier":"east"}"#);

#[test]
fn a_late_filter_reads_a_late_object_below_a_dotted_key() {
    let late_writes = [
        r#""q":{"supplier":"south"}"#,
        r#""q.supplier":"south""#,
        r#"POST"z":2,"q":{"supplier":"south"}"#,
    ];
    let filters = ["FILTERq.supplier = south", "FILTERq.supplier = north"];
    for (update, late, filter) in
        iproduct!([r#""q.price":7"#, r#""q.price":1"#], late_writes, filters)
    {
        for [first, last] in [[(2, late), (4, filter)], [(4, filter), (2, late)]] {
            assert_last_write_is_exact_or_refused(&[
                NORTH_REPLACEMENT,
                (3, update),
                EAST_UPDATE,
                first,
                last,
            ]);
        }
    }
}

#[test]
fn a_late_object_keeps_the_past_values_above_a_newer_object() {
    let writes = [
        NORTH_REPLACEMENT,
        (3, r#""q":{"supplier":"west"}"#),
        (4, r#""q.price":7"#),
        EAST_UPDATE,
        (2, r#""q":{"supplier":"south"}"#),
        (5, "FILTERq.supplier = west"),
    ];
    let document = read_last_document(&create_upgraded_engine(&[], &writes));
    assert_eq!(document, Some(create_row(1, EAST_UPDATE.1)));
}

#[test]
fn a_late_filter_reads_a_flat_row_below_a_newer_object() {
    let writes =
        [(1, r#""z":1,"q.supplier":"north""#), EAST_UPDATE, (2, "FILTERq.supplier = north")];
    let document = read_last_document(&create_upgraded_engine(&[], &[writes, writes].concat()));
    assert_eq!(document, Some(create_row(1, EAST_UPDATE.1)));
}

#[test]
fn a_repeated_flat_row_succeeds_below_a_filter_and_a_newer_object() {
    let object = r#""supplier":"north","p":{"net":104,"gross":4},"stock":5"#;
    for method in ["", "POST"] {
        let row = &format!(r#"{method}"supplier":"north","p.net":102,"p.gross":2"#);
        assert_repeats_change_nothing(&[row, FREE_PART_DELETION, object], &[1, 2, 3, 1]);
        let writes = [row, FREE_PART_DELETION, r#""p.net":103"#, FREE_PART_DELETION, object];
        assert_repeats_change_nothing(&writes, &[1, 2, 3, 4, 5, 3, 1]);
    }
}

#[test]
fn a_late_filter_reads_no_dotted_key_that_an_object_has_removed() {
    let writes = [
        (1, r#""q.supplier":"north","z":1"#),
        (2, r#""q.supplier":"north""#),
        (4, r#""q":null"#),
        (6, r#""q.supplier":"south""#),
        (3, r#""q":{}"#),
    ];
    let deletion = (5, "FILTERq.supplier = north");
    assert_last_write_is_exact_or_refused(&[&writes[..], &[deletion]].concat());

    let engine = create_upgraded_engine(&[], &[]);
    let rows = writes
        .iter()
        .sorted()
        .map(|(version, row)| create_row(1, &format!(r#"{row},"v":{version}"#)));
    assert_eq!(engine.apply_task(Task::update_documents(Value::from_iter(rows))).error, None);
    let expected = read_last_document(&engine);
    assert_eq!(engine.apply_task(create_task(1, deletion.1).with_version(deletion.0)).error, None);
    assert_eq!(read_last_document(&engine), expected);
}

/// Asserts that `repeat` succeeds and changes nothing in `engine`.
fn assert_repeat_is_ignored(engine: &TestEngine, repeat: (usize, &str)) {
    let expected = read_last_document(engine);
    let error = engine.apply_task(create_task(1, repeat.1).with_version(repeat.0)).error;
    assert_eq!(error, None, "the repeat failed");
    assert_eq!(read_last_document(engine), expected);
}

const SOUTH_DELETION: &str = "FILTERq.supplier = south";
const NORTH_UPDATE: (usize, &str) = (1, r#""z":1,"q":{"supplier":"north","price":1}"#);

#[test]
fn a_repeated_flat_row_restores_no_key_that_version_2_has_removed() {
    let row = (1, r#"POST"z":1,"q.price":1,"q.supplier":"south""#);
    for (second, third, filters) in iproduct!(
        [r#""q":{"price":2,"supplier":"north"}"#, r#""q":{"price":2}"#],
        [r#""q":{"price":3}"#, r#""q":null"#, r#""q":[3]"#],
        [&[][..], &[(4, SOUTH_DELETION)]]
    ) {
        let writes = [row, (2, second), (3, third)];
        assert_repeat_is_ignored(&create_engine_of_version(3, &writes, filters), row);
        assert_repeat_is_refused(&writes, &[], row);
    }
}

#[test]
fn a_repeated_dotted_key_succeeds_below_a_filter_and_a_newer_flat_column() {
    let update = (2, r#""q.supplier":"west""#);
    let writes = [
        NORTH_UPDATE,
        update,
        (3, r#""q":null"#),
        (4, SOUTH_DELETION),
        (5, r#""q.supplier":"east""#),
    ];
    assert_repeat_is_ignored(&create_upgraded_engine(&[], &writes), update);
}

#[test]
fn a_repeated_object_succeeds_at_the_start_of_merged_past_values() {
    for first in [r#""p":{"net":1}"#, r#"POST"p":{"net":1}"#] {
        let writes = [
            first,
            r#""p.net":2"#,
            r#""p.net":3"#,
            FREE_PART_DELETION,
            r#""p":{"net":5}"#,
            r#""p.net":6"#,
        ];
        assert_repeats_change_nothing(&writes, &[1, 1, 3, 5]);
    }
}

#[test]
fn a_deletion_succeeds_repeatedly_below_a_filter_and_a_flat_row() {
    let deletion = (1, "DELETE");
    let writes = [
        deletion,
        (2, SOUTH_DELETION),
        (3, r#""q.supplier":"west""#),
        (4, NORTH_UPDATE.1),
        deletion,
        (5, r#""q.price":5"#),
        (6, r#""q.price":6"#),
    ];
    assert_repeat_is_ignored(&create_upgraded_engine(&[], &writes), deletion);
}

#[test]
fn a_repeated_object_succeeds_below_a_filter_and_swapped_price_lists() {
    let writes = [
        NORTH_UPDATE,
        (2, SOUTH_DELETION),
        (4, r#""q.supplier":"east""#),
        (3, r#""q.supplier":"west""#),
    ];
    assert_repeat_is_ignored(&create_upgraded_engine(&[], &writes), NORTH_UPDATE);
}

#[test]
fn a_repeated_dotted_key_succeeds_within_merged_past_values() {
    let writes = [
        r#""p":{"net":1}"#,
        r#""p.net":2"#,
        r#""p.net":3"#,
        FREE_PART_DELETION,
        r#""p":{"net":5}"#,
        r#""p.net":6"#,
    ];
    assert_repeats_change_nothing(&writes, &[2, 2, 1, 3, 2]);
}

/// Asserts that `repeat` fails and changes nothing after the writes of both cluster versions.
pub(super) fn assert_repeat_is_refused(
    old_writes: &[(usize, &str)],
    new_writes: &[(usize, &str)],
    repeat: (usize, &str),
) {
    let engine = create_upgraded_engine(old_writes, new_writes);
    let (document, versions) = (read_last_document(&engine), export_versions(&engine));
    let error = engine.apply_task(create_task(1, repeat.1).with_version(repeat.0)).error;
    assert_eq!(read_last_document(&engine), document, "{old_writes:?}, {new_writes:?}");
    assert_eq!(export_versions(&engine), versions);
    assert_eq!(error.map(|error| error.code), Some(ErrorCode::InvalidDocumentVersion));
}

const SOUTH_UPDATE: (usize, &str) = (2, r#""q.supplier":"south""#);

#[test]
fn a_repeated_update_deletes_no_document_of_version_2() {
    let writes = [(1, r#""q":{"supplier":"north"}"#), SOUTH_UPDATE, (3, r#""q":null"#)];
    // After this history the update is late, and the filter deletes the document in version order.
    let flat_table = create_upgraded_engine(&[(1, r#""q":1"#), writes[2]], &[]);
    let engine = create_upgraded_engine(&writes, &[]);
    assert_eq!(read_last_document(&engine), read_last_document(&flat_table));
    assert_eq!(export_versions(&engine), export_versions(&flat_table));

    assert_repeat_is_refused(&writes, &[(4, SOUTH_DELETION)], SOUTH_UPDATE);
    for newest in [r#""q":5"#, r#""q.supplier":"east""#, r#""z":5"#] {
        assert_repeat_is_refused(&writes, &[(4, SOUTH_DELETION), (5, newest)], SOUTH_UPDATE);
    }
}

#[test]
fn a_repeated_flat_row_deletes_no_document_of_version_2() {
    let row = (1, r#"POST"q":1,"q.supplier":"south""#);
    let writes = [row, (2, r#""q":{"supplier":"north"}"#), (3, r#""q":3"#)];
    assert_repeat_is_refused(&writes, &[(4, SOUTH_DELETION)], row);
}

#[test]
fn a_repeated_dotted_key_is_not_stored_beside_an_array_of_version_2() {
    assert_repeat_is_refused(&[NORTH_UPDATE, SOUTH_UPDATE, (3, r#""q":[]"#)], &[], SOUTH_UPDATE);
    let writes = [NORTH_UPDATE, SOUTH_UPDATE, (3, r#""q":[{"supplier":"east"}]"#)];
    assert_repeat_is_ignored(&create_engine_of_version(3, &writes, &[]), SOUTH_UPDATE);
    assert_repeat_is_refused(&writes, &[], SOUTH_UPDATE);
}
