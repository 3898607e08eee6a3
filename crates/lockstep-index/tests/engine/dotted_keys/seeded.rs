//! Seeded models of the writes to `p` and the keys below it, with every kind of value.

use itertools::Itertools;
use lockstep_index::{is_path_within, iterate_parent_paths};
use lockstep_types::versions::ENGINE_VERSION;
use lockstep_types::{ErrorCode, IndexOperation};
use rand::prelude::*;
use serde_json::{Map, Value, json};

use super::{create_row, create_task, read_last_document};
use crate::harness::{INDEX_UID, Task, TestEngine};
use crate::version_order::read_seed_count;

/// A version, and the argument of `create_task`.
type Write = (usize, String);

/// Seeds of `run_seeds` that have shown bugs.
const REGRESSION_SEEDS: [u64; 11] =
    [1235, 1977, 1980, 3557, 3679, 4385, 5051, 5974, 6955, 7947, 13548];

/// Every number in the members is `number`.
fn generate_members(random: &mut StdRng, number: usize) -> String {
    let keys = ["p", "p", "p", "p.a", "p.a", "p.b", "p.a.a", "p.a.b"];
    let values = [
        "N",
        "N",
        "N",
        "null",
        "{}",
        r#"{"a":N}"#,
        r#"{"b":N}"#,
        r#"{"a":{"b":N}}"#,
        "[N]",
        r#"[{"a":N}]"#,
        r#"[{"a":{"b":N},"b":N}]"#,
    ];
    let count = *[1, 1, 1, 2].choose(random).unwrap();
    let keys = Vec::from_iter((0..count).map(|_| *keys.choose(random).unwrap()).unique());
    let members = keys.iter().map(|key| format!(r#""{key}":{}"#, values.choose(random).unwrap()));
    members.format(",").to_string().replace('N', &number.to_string())
}

fn generate_write(random: &mut StdRng, number: usize) -> String {
    match random.random_range(0..16) {
        0 => "DELETE".to_owned(),
        1 | 2 => format!("POST{}", generate_members(random, number)),
        _ => generate_members(random, number),
    }
}

/// Such an update fails unless the index knows that the key was already stored beside the array.
fn has_key_below_array(write: &str) -> bool {
    let row: Map<_, _> = serde_json::from_str(&format!("{{{write}}}")).unwrap_or_default();
    let mut parents = row.keys().flat_map(|key| iterate_parent_paths(key));
    parents.any(|parent| row.get(parent).is_some_and(Value::is_array))
}

fn reset_index(engine: &TestEngine, version_attribute: Option<&str>, is_filterable: bool) {
    let attributes = Vec::from_iter(is_filterable.then_some("p"));
    let settings =
        json!({ "versionAttribute": version_attribute, "filterableAttributes": attributes });
    let deletion = Task::new(IndexOperation::DeleteIndex { index_uid: INDEX_UID.into() }, "");
    engine
        .try_apply_batch(&[
            deletion,
            Task::update_settings(settings),
            create_task(0, r#""p":{"a":-1,"b":-1}"#),
        ])
        .unwrap();
}

fn apply_write(engine: &TestEngine, (version, write): &Write) -> Option<ErrorCode> {
    engine.apply_task(create_task(1, write).with_version(version)).error.map(|error| error.code)
}

/// Returns the result of `writes` in version order, unless one of them leads through an array.
fn compute_expectation(reference: &TestEngine, writes: &[&Write]) -> Option<Option<Value>> {
    // Without versions, a row that creates a document is not merged.
    let creation = Task::update_documents(json!({ "id": 1 }));
    let writes = writes.iter().sorted_by_key(|(version, _)| *version);
    let tasks = writes.flat_map(|(_, write)| {
        write.starts_with('"').then(|| creation.clone()).into_iter().chain([create_task(1, write)])
    });
    reset_index(reference, None, true);
    let outcomes = reference.try_apply_batch(&Vec::from_iter(tasks)).unwrap().outcomes;
    outcomes.iter().all(|outcome| outcome.error.is_none()).then(|| read_last_document(reference))
}

/// Delivers `write_count` writes with `version_count` versions in a random order, and some twice.
fn run_seeds(write_count: usize, version_count: usize, filter_probability: f64) -> f64 {
    check_seeds(
        (0..read_seed_count()).chain(REGRESSION_SEEDS),
        write_count,
        version_count,
        filter_probability,
    )
}

/// Returns the fraction of the tasks that were refused.
fn check_seeds(
    seeds: impl IntoIterator<Item = u64>,
    write_count: usize,
    version_count: usize,
    filter_probability: f64,
) -> f64 {
    check_generated_writes(
        seeds,
        write_count,
        version_count,
        filter_probability > 0.0,
        |random, index| {
            if !random.random_bool(filter_probability) {
                return generate_write(random, index);
            }
            let path = ["p", "p.a", "p.b", "p.a.b"].choose(random).unwrap();
            format!("FILTER{path} >= {}", random.random_range(0..=index))
        },
    )
}

/// Like `check_seeds`. `generate_write` returns the write with an index.
fn check_generated_writes(
    seeds: impl IntoIterator<Item = u64>,
    write_count: usize,
    version_count: usize,
    has_filters: bool,
    generate_write: impl Fn(&mut StdRng, usize) -> String,
) -> f64 {
    let (engine, reference) = (TestEngine::new(), TestEngine::new());
    let (mut task_count, mut refused_count) = (0, 0);
    for seed in seeds {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut writes =
            Vec::from_iter((0..write_count).map(|index| {
                (index * version_count / write_count + 1, generate_write(random, index))
            }));
        writes.extend_from_within(random.random_range(0..write_count - 1)..);
        writes.truncate(write_count + 2);
        writes.shuffle(random);
        reset_index(&engine, Some("v"), has_filters || seed % 2 == 0);
        let mut accepted = Vec::new();
        for write in &writes {
            accepted.push(write);
            let Some(expected) = compute_expectation(&reference, &accepted) else {
                accepted.pop();
                continue;
            };
            task_count += 1;
            let (error, history) = (apply_write(&engine, write), format_writes(&accepted));
            if let Some(code) = error {
                assert!(
                    code == ErrorCode::InvalidDocumentVersion || has_key_below_array(&write.1),
                    "seed {seed}: {history} gives {code:?}"
                );
                accepted.pop();
                refused_count += 1;
                continue;
            }
            let actual = read_last_document(&engine);
            assert!(
                actual == expected,
                "seed {seed}: {history} gives {} instead of {}",
                json!(actual),
                json!(expected)
            );
        }
    }
    println!("{refused_count} of {task_count} tasks failed");
    f64::from(refused_count) / f64::from(task_count)
}

fn format_writes(writes: &[&Write]) -> String {
    writes.iter().map(|(version, write)| format!("{write} at {version}")).join("; ")
}

#[test]
fn nested_writes_give_the_result_of_version_order() {
    assert!(run_seeds(6, 6, 0.0) < 0.01 && run_seeds(24, 24, 0.0) < 0.01);
}

#[test]
fn nested_writes_with_equal_versions_give_the_result_of_version_order() {
    assert!(run_seeds(8, 3, 0.0) < 0.01);
}

#[test]
fn nested_writes_and_filters_give_the_result_of_version_order() {
    assert!(run_seeds(7, 7, 0.2) < 0.15);
}

/// Values recur, and each row has a field of its own, which shows whether a filter has deleted it.
fn generate_price_write(random: &mut StdRng, index: usize) -> String {
    let members = [
        r#""p":{"a":A,"b":B}"#,
        r#""p":{"a":A,"b":B}"#,
        r#""p":{"a":A}"#,
        r#""p":null"#,
        r#""p.a":A"#,
        r#""p.b":B"#,
        r#""p.a":A,"p.b":B"#,
    ];
    let row = format!(r#"{},"w{index}":1"#, members.choose(random).unwrap());
    let [first, second] = [(); 2].map(|()| random.random_range(0..2).to_string());
    let row = row.replace('A', &first).replace('B', &second);
    match random.random_range(0..20) {
        0 => "DELETE".to_owned(),
        1 | 2 => format!("POST{row}"),
        3..7 => format!("FILTER{} = {first}", ["p.a", "p.b"].choose(random).unwrap()),
        _ => row,
    }
}

#[test]
fn price_updates_and_filters_give_the_result_of_version_order() {
    let seeds = (0..read_seed_count() * 4).chain([12399, 48097, 48808, 54301]);
    assert!(check_generated_writes(seeds, 7, 7, true, generate_price_write) < 0.15);
}

/// The late updates reuse a version, with the same or another value. A late filter follows them.
#[test]
fn late_updates_within_merged_past_values_give_the_result_of_version_order() {
    let (engine, reference) = (TestEngine::new(), TestEngine::new());
    for seed in 0..read_seed_count() {
        let random = &mut StdRng::seed_from_u64(seed);
        let generate_update = |random: &mut StdRng, version: usize| {
            let rows = [r#""p.a":A"#, r#""p.a":A"#, r#""p.b":B"#, r#""p.a":A,"p.b":B"#];
            let [a, b] = [(); 2].map(|()| (version - random.random_range(0..2)).to_string());
            (version, rows.choose(random).unwrap().replace('A', &a).replace('B', &b))
        };
        let last_version = random.random_range(5..8);
        let mut writes = vec![(1, r#""p":{"a":1,"b":1},"z":1"#.to_owned())];
        writes.extend((2..=last_version).map(|version| generate_update(random, version)));
        for _ in 0..2 {
            let version = random.random_range(2..last_version - 2);
            let choices = [writes[version - 1].clone(), generate_update(random, version)];
            writes.extend(choices.choose(random).cloned());
        }
        let (path, version) =
            (["p.a", "p.b"].choose(random).unwrap(), random.random_range(2..last_version));
        writes.push((version, format!("FILTER{path} = {}", random.random_range(1..=version))));
        reset_index(&engine, Some("v"), true);
        let accepted =
            Vec::from_iter(writes.iter().filter(|it| apply_write(&engine, it).is_none()));
        let (actual, history) = (read_last_document(&engine), format_writes(&accepted));
        assert!(accepted.len() + 1 >= writes.len(), "seed {seed}: only {history} succeeded");
        assert_eq!(
            Some(actual),
            compute_expectation(&reference, &accepted),
            "seed {seed}: {history}"
        );
    }
}

#[test]
fn a_repeat_changes_no_field_of_a_history_that_begins_in_version_2() {
    let mut engine = TestEngine::new();
    for seed in 0..read_seed_count() * 4 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut writes = Vec::from_iter((1..7).map(|it| (it, generate_price_write(random, it))));
        writes.push((7, "FILTERp.a = 0".to_owned()));
        let version_2_end = random.random_range(2..7);
        engine.engine_version = 2;
        reset_index(&engine, Some("v"), true);
        for write in &writes {
            engine.engine_version = if write.0 <= version_2_end { 2 } else { ENGINE_VERSION };
            assert_eq!(apply_write(&engine, write), None);
        }
        let history = format_writes(&Vec::from_iter(&writes));
        let Some(Value::Object(stored)) = read_last_document(&engine) else { continue };
        writes.shuffle(random);
        for write in &writes {
            apply_write(&engine, write);
            let actual = json!(read_last_document(&engine));
            assert!(
                actual.as_object() == Some(&stored),
                "seed {seed}, upgraded after {version_2_end}: {history} and {write:?} give {actual}"
            );
        }
    }
}

#[test]
fn the_late_rows_of_one_payload_give_the_result_of_version_order() {
    let (engine, reference) = (TestEngine::new(), TestEngine::new());
    let mut refused_count = 0;
    for seed in 0..read_seed_count() * 4 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut writes = Vec::from_iter((1..8).map(|it| (it, generate_members(random, it))));
        writes.shuffle(random);
        let writes = Vec::from_iter(&writes);
        let mut expectations = (1..8).map(|end| compute_expectation(&reference, &writes[..end]));
        let Some(Some(mut expected)) = expectations.try_fold(None, |_, expected| expected) else {
            continue;
        };
        expected["v"] = json!(7);
        reset_index(&engine, Some("v"), seed % 2 == 0);
        let rows = writes
            .iter()
            .map(|(version, write)| create_row(1, &format!(r#"{write},"v":{version}"#)));
        if engine.apply_task(Task::update_documents(Value::from_iter(rows))).error.is_some() {
            refused_count += 1;
            continue;
        }
        let (actual, history) = (json!(read_last_document(&engine)), format_writes(&writes));
        assert!(actual == expected, "seed {seed}: {history} gives {actual} instead of {expected}");
    }
    assert!(refused_count * 25 <= read_seed_count() * 4, "{refused_count} tasks failed");
}

/// Lists the dotted path and the value of each number in `value` that exceeds `version`.
fn list_newer_numbers(path: &str, value: &Value, version: usize) -> Vec<(String, u64)> {
    match value {
        Value::Object(members) => (members.iter())
            .flat_map(|(key, value)| list_newer_numbers(&format!("{path}.{key}"), value, version))
            .sorted()
            .dedup()
            .collect(),
        Value::Array(values) => {
            values.iter().flat_map(|value| list_newer_numbers(path, value, version)).collect()
        }
        _ => Vec::from_iter(
            value.as_u64().filter(|it| *it > version as u64).map(|it| (path.to_owned(), it)),
        ),
    }
}

/// Lists the keys of the update `write` that `document` lacks beside a newer array whose version is
/// at most `version_2_end`. Cluster version 2 refuses such an update.
fn list_keys_below_old_arrays(
    document: &Value,
    (version, write): &Write,
    version_2_end: usize,
) -> Vec<String> {
    let row: Map<_, _> = serde_json::from_str(&format!("{{{write}}}")).unwrap_or_default();
    let is_old_array = |parent| {
        let numbers = list_newer_numbers("", &document[parent], *version);
        document[parent].is_array() && numbers.iter().any(|it| it.1 <= version_2_end as u64)
    };
    let keys = row.keys().filter(|key| document.get(key).is_none());
    keys.filter(|key| iterate_parent_paths(key).any(is_old_array)).cloned().collect()
}

#[test]
fn an_outdated_write_changes_no_newer_value_of_a_history_that_begins_in_version_2() {
    let mut engine = TestEngine::new();
    for (seed, new_version) in (0..read_seed_count() * 4).cartesian_product([3, ENGINE_VERSION]) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (old_count, new_count) = (random.random_range(1..6), random.random_range(0..3));
        let versions = 3..3 + old_count + new_count;
        let mut writes = Vec::from_iter(versions.map(|it| (it, generate_write(random, it))));
        if random.random_bool(0.5) {
            writes[..old_count].shuffle(random);
        }
        engine.engine_version = 2;
        reset_index(&engine, Some("v"), seed % 2 == 0);
        let (mut applied, mut outdated) = (Vec::new(), Vec::new());
        for (index, write) in writes.iter().enumerate() {
            engine.engine_version = if index < old_count { 2 } else { new_version };
            let outcome = engine.apply_task(create_task(1, &write.1).with_version(write.0));
            let details: Value = outcome.details_json.as_deref().unwrap_or("{}").parse().unwrap();
            if outcome.error.is_none() {
                applied.push(write);
                outdated.extend((details["outdatedDocuments"] != 1).then_some(write));
            }
        }
        engine.engine_version = new_version;
        let oldest = (2, generate_write(random, 2));
        outdated.push(&oldest);
        outdated.retain(|(_, write)| !has_key_below_array(write));
        outdated.shuffle(random);
        let stored = list_newer_numbers("", &json!(read_last_document(&engine)), 0);
        for write in outdated {
            let list_numbers =
                || list_newer_numbers("", &json!(read_last_document(&engine)), write.0);
            let mut expected = list_numbers();
            applied.push(write);
            let old_document = json!(read_last_document(&engine));
            let (error, actual) = (apply_write(&engine, write), list_numbers());
            // An outdated write may remove what only another outdated write has added.
            expected.retain(|number| stored.contains(number) || actual.contains(number));
            let history = format!(
                "seed {seed}, upgraded after {}: {}",
                old_count + 2,
                format_writes(&applied)
            );
            // Whether such a key outlasts its array is unknown, so it must not be stored.
            let ambiguous_keys = list_keys_below_old_arrays(&old_document, write, old_count + 2);
            let document = json!(read_last_document(&engine));
            assert!(ambiguous_keys.iter().all(|key| document.get(key).is_none()), "{history}");
            // From version 4, a dotted key may also fail unless it is newer than all writes of version 2.
            let has_unknown_history =
                new_version > 3 && write.0 <= old_count + 2 && write.1.contains("\"p.");
            let is_refused = error == Some(ErrorCode::InvalidDocumentVersion)
                && (!ambiguous_keys.is_empty() || has_unknown_history)
                && document == old_document;
            assert!(
                is_refused || error.is_none() && actual == expected,
                "{history} gives {error:?} and {actual:?} instead of {expected:?}"
            );
        }
    }
}

/// A late `p.a.b` follows a replacement that has stored the path `p.a` twice.
#[test]
fn nested_writes_give_the_result_of_version_order_in_seed_8130() {
    check_seeds([8130], 24, 24, 0.0);
}

/// Applies `writes` in their order, those up to `version_2_end` in cluster version 2. Returns whether
/// all succeeded.
fn apply_across_upgrade(engine: &mut TestEngine, writes: &[&Write], version_2_end: usize) -> bool {
    engine.engine_version = 2;
    reset_index(engine, Some("v"), version_2_end.is_multiple_of(2));
    let has_succeeded = writes.iter().all(|write| {
        engine.engine_version = if write.0 <= version_2_end { 2 } else { ENGINE_VERSION };
        apply_write(engine, write).is_none()
    });
    engine.engine_version = ENGINE_VERSION;
    has_succeeded
}

/// Lists the positive numbers of `document` at and below the dotted `key`.
fn list_key_values(document: &Option<Value>, key: &str) -> Vec<(String, u64)> {
    let numbers = list_newer_numbers("", &json!(document), 0);
    numbers.into_iter().filter(|(path, _)| is_path_within(&path[1..], key)).collect()
}

/// The reference gets every write in version order. A late or repeated row of dotted keys must give
/// its document, or fail and change nothing.
#[test]
fn dotted_keys_below_writes_of_version_2_give_the_result_of_version_order_or_fail() {
    let (mut engine, mut reference) = (TestEngine::new(), TestEngine::new());
    let (mut accepted_count, mut refused_count) = (0, 0);
    for seed in 0..read_seed_count() * 8 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (write_count, has_equal_values) = (random.random_range(3..7), seed % 4 == 0);
        let (late_version, is_repeat) = (random.random_range(2..write_count), random.random());
        let generate = |version| {
            let number = if has_equal_values { random.random_range(1..3) } else { version };
            let rows = [r#""p.a.b":N"#, r#""p.b":N"#, r#""p.a.a":N,"p.b":N,"stock":N"#];
            match version == late_version {
                true => (version, rows.choose(random).unwrap().replace('N', &number.to_string())),
                false => (version, generate_write(random, number)),
            }
        };
        let writes = Vec::from_iter((1..=write_count).map(generate));
        let version_2_end = random.random_range(late_version..=write_count);
        let earlier = Vec::from_iter(writes.iter().filter(|it| is_repeat || it.0 != late_version));
        if !apply_across_upgrade(&mut reference, &Vec::from_iter(&writes), version_2_end)
            || !apply_across_upgrade(&mut engine, &earlier, version_2_end)
        {
            continue;
        }
        let (stored, late_write) = (read_last_document(&engine), &writes[late_version - 1]);
        let (error, actual) = (apply_write(&engine, late_write), read_last_document(&engine));
        let is_expected = if error.is_some() {
            refused_count += 1;
            actual == stored
        } else {
            accepted_count += 1;
            // The objects of version 2 left some dotted keys beside them, so the current rules may
            // give another document. Each key must then have its values under one set of rules.
            let expected = read_last_document(&reference);
            actual == expected || {
                apply_across_upgrade(&mut reference, &Vec::from_iter(&writes), 0);
                let candidates = [expected, read_last_document(&reference)];
                ["p.a.a", "p.a.b", "p.b", "stock"].iter().all(|key| {
                    let values = list_key_values(&actual, key);
                    candidates.iter().any(|it| list_key_values(it, key) == values)
                })
            }
        };
        assert!(
            is_expected,
            "seed {seed}, upgraded after {version_2_end}: {} and {late_write:?} give {}",
            format_writes(&earlier),
            json!(actual)
        );
    }
    println!("{refused_count} tasks failed, and {accepted_count} succeeded");
    assert!(refused_count < accepted_count);
}
