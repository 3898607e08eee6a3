//! Full feeds without the `version` parameter, whose rows have their own versions.

use itertools::{Itertools, iproduct};
use lockstep_types::{ENGINE_VERSION, IndexOperation};
use serde_json::{Value, json};

use crate::harness::{INDEX_UID, Task, TestEngine};
use crate::versions::{create_engine, list_values};

type FeedKind = (fn(Value) -> Task, Option<&'static str>);

fn list_feed_kinds() -> impl Iterator<Item = FeedKind> {
    let methods: [fn(Value) -> Task; 2] = [Task::replace_documents, Task::update_documents];
    iproduct!(methods, [None, Some("supplier = north")])
}

fn create_row(id: &str, price: u32, version: u32) -> Value {
    json!({ "id": id, "supplier": "north", "price": price, "v": version })
}

fn create_feed((create_upload, filter): FeedKind, rows: &[(&str, u32, u32)]) -> Task {
    let rows = rows.iter().map(|&(id, price, version)| create_row(id, price, version));
    create_upload(rows.collect()).into_full_feed(filter, 1_000_000)
}

/// Returns `outdatedDocuments` of the last task. All must succeed.
fn apply_tasks(engine: &TestEngine, tasks: impl IntoIterator<Item = Task>) -> u64 {
    let outcomes = Vec::from_iter(tasks.into_iter().map(|task| engine.apply_task(task)));
    outcomes.iter().for_each(|outcome| assert_eq!(outcome.error, None));
    let details: Value = outcomes.last().unwrap().details_json.as_ref().unwrap().parse().unwrap();
    details["outdatedDocuments"].as_u64().unwrap()
}

fn read_prices(engine: &TestEngine) -> Value {
    let documents = list_values(engine);
    let entries = documents.as_array().unwrap().iter();
    entries.map(|it| (it["id"].as_str().unwrap().to_owned(), it["price"].clone())).collect()
}

#[test]
fn a_row_keeps_its_version_in_every_order() {
    for kind in list_feed_kinds() {
        let tasks = [
            create_feed(kind, &[("a", 10, 1), ("b", 50, 1), ("c", 1, 1), ("d", 1, 2)]),
            Task::update_documents(json!({ "id": "a", "price": 20, "v": 3 })),
            Task::delete_documents(json!(["c"])).with_version(3),
            create_feed(kind, &[("a", 10, 1), ("b", 55, 4), ("c", 1, 1)]),
        ];
        for order in (1..4).permutations(3) {
            let engine = create_engine();
            let indexes = [0].iter().chain(&order).chain(&[3, 0, 3]);
            apply_tasks(&engine, indexes.map(|&index| tasks[index].clone()));
            assert_eq!(read_prices(&engine), json!({ "a": 20, "b": 55 }), "{kind:?} {order:?}");
        }
    }
}

#[test]
fn a_row_takes_the_newest_version_in_cluster_version_4() {
    let mut engine = create_engine();
    engine.engine_version = 4;
    let feed = create_feed((Task::replace_documents, None), &[("a", 10, 1), ("b", 55, 4)]);
    apply_tasks(&engine, [Task::replace_documents(create_row("a", 20, 3)), feed]);
    assert_eq!(read_prices(&engine), json!({ "a": 10, "b": 55 }));
}

#[test]
fn a_feed_restores_a_part_that_a_feed_of_cluster_version_4_has_deleted() {
    for (kind, is_prepared) in iproduct!(list_feed_kinds(), [false, true]) {
        let mut engine = create_engine();
        engine.engine_version = 4;
        let first = create_feed(kind, &[("a", 10, 1), ("b", 50, 2), ("c", 30, 1)]);
        let truncated = [3, 4].map(|version| create_feed(kind, &[("b", 50, version)]));
        apply_tasks(&engine, [first].into_iter().chain(truncated));
        engine.engine_version = ENGINE_VERSION;
        let feed = create_feed(kind, &[("a", 10, 1), ("b", 50, 5)]);
        if is_prepared {
            engine.prepare_task(&feed);
        }
        assert_eq!(apply_tasks(&engine, [feed]), 0);
        assert_eq!(read_prices(&engine), json!({ "a": 10, "b": 50 }), "{kind:?}");
        apply_tasks(&engine, [create_feed(kind, &[("b", 50, 6), ("c", 30, 1)])]);
        assert_eq!(read_prices(&engine), json!({ "b": 50, "c": 30 }), "{kind:?}");
    }
}

#[test]
fn a_feed_restores_a_part_that_a_feed_of_cluster_version_4_has_written() {
    for (kind, was_omitted, note_length) in iproduct!(list_feed_kinds(), [false, true], [1, 20_000])
    {
        let mut engine = create_engine();
        let mut row = create_row("a", 10, 1);
        row["note"] = "x".repeat(note_length).into();
        let create_task = |(version, has_part): (u32, bool)| {
            let rows = [create_row("b", 1, 2), create_row("c", 1, version), row.clone()];
            kind.0(json!(rows[..2 + usize::from(has_part)])).into_full_feed(kind.1, 1_000_000)
        };
        engine.engine_version = 4;
        apply_tasks(&engine, [(10, true), (11, !was_omitted), (12, true)].map(create_task));
        engine.engine_version = ENGINE_VERSION;
        apply_tasks(&engine, [(13, true), (14, false), (15, true)].map(create_task));
        assert_eq!(read_prices(&engine)["a"], 10, "{kind:?} {was_omitted} {note_length}");
    }
}

#[test]
fn a_feed_restores_no_part_that_was_deleted_around_the_upgrade() {
    for kind in list_feed_kinds() {
        let mut engine = create_engine();
        let delete_id = |id, version| Task::delete_documents(json!([id])).with_version(version);
        engine.engine_version = 4;
        let first = create_feed(kind, &[("a", 1, 1), ("b", 2, 2), ("c", 3, 1), ("d", 4, 1)]);
        let second = create_feed(kind, &[("a", 1, 1), ("b", 2, 4)]);
        apply_tasks(&engine, [first, second, delete_id("a", 5)]);
        engine.engine_version = ENGINE_VERSION;
        // A feed has deleted both, and these deletions arrive late.
        apply_tasks(&engine, [delete_id("c", 3), delete_id("d", 4)]);
        for version in [6, 7] {
            let rows = [("a", 1, 1), ("b", 2, version), ("c", 3, 1), ("d", 4, 1)];
            assert_eq!(apply_tasks(&engine, [create_feed(kind, &rows)]), 3, "{kind:?}");
            assert_eq!(read_prices(&engine), json!({ "b": 2 }), "{kind:?}");
        }
    }
}

#[test]
fn a_filtered_feed_restores_no_part_that_a_deletion_of_cluster_version_4_has_removed() {
    let deletions =
        [Task::delete_documents(json!(["a"])), Task::delete_by_filter("supplier = north")];
    let kinds = Vec::from_iter(list_feed_kinds().filter(|kind| kind.1.is_some()));
    for (kind, deletion) in iproduct!(kinds, deletions) {
        let mut engine = create_engine();
        engine.engine_version = 4;
        let feeds = [("a", 1, 1), ("b", 2, 4)].map(|row| create_feed(kind, &[row]));
        apply_tasks(&engine, [feeds[0].clone(), deletion.with_version(3), feeds[1].clone()]);
        engine.engine_version = ENGINE_VERSION;
        apply_tasks(&engine, [create_feed(kind, &[("a", 1, 1), ("b", 2, 5)])]);
        assert_eq!(read_prices(&engine), json!({ "b": 2 }), "{kind:?}");
    }
}

#[test]
fn a_row_without_a_version_takes_that_of_its_feed() {
    let rows = [json!({ "id": "a", "price": 10, "v": null }), json!({ "id": "a", "price": 10 })];
    for ((create_upload, filter), row) in iproduct!(list_feed_kinds(), rows) {
        let create_feed = |version| {
            let rows = json!([row, create_row("b", 55, version), create_row("c", 1, 1)]);
            create_upload(rows).into_full_feed(filter, 1_000_000)
        };
        let mut engine = create_engine();
        engine.engine_version = 4;
        apply_tasks(&engine, [create_feed(2), Task::replace_documents(create_row("a", 20, 5))]);
        engine.engine_version = ENGINE_VERSION;
        for (version, price) in [(4, 20), (6, 10)] {
            apply_tasks(&engine, [create_feed(version)]);
            assert_eq!(read_prices(&engine)["a"], price, "{row} {filter:?}");
        }
    }
}

#[test]
fn a_row_undoes_a_newer_deletion_whose_filter_it_does_not_match() {
    for (create_upload, filter) in list_feed_kinds() {
        let (engine, kind) = (create_engine(), (create_upload, filter));
        let deletion = Task::delete_by_filter("supplier = south").with_version(12);
        let row = json!({ "id": "c", "supplier": "south", "price": 5, "v": 3 });
        let unchanged_feed = create_upload(json!([create_row("a", 1, 13), row]));
        apply_tasks(&engine, [create_upload(json!([create_row("a", 1, 10), row])), deletion]);
        assert_eq!(apply_tasks(&engine, [unchanged_feed.into_full_feed(filter, 1_000_000)]), 1);
        for version in [20, 30] {
            apply_tasks(&engine, [create_feed(kind, &[("a", version, version), ("c", 6, 11)])]);
            assert_eq!(read_prices(&engine), json!({ "a": version, "c": 6 }), "{kind:?}");
        }
    }
}

/// The oracle is an engine that never receives the truncated feeds, and so cancels no deletion.
#[test]
fn a_complete_feed_undoes_truncated_feeds_in_every_order() {
    let update = |id, field: &str, version| {
        Task::update_documents(json!({ "id": id, field: version * 20, "v": version }))
    };
    // `c` is in the first feed, and `n` only in the last.
    for (kind, id) in iproduct!(list_feed_kinds(), ["c", "n"]) {
        let writes = [
            update(id, "price", 2),
            update(id, "price", 4),
            update(id, "stock", 5),
            update(id, "stock", 7),
            Task::delete_documents(json!([id])).with_version(2),
            Task::delete_documents(json!([id])).with_version(4),
        ];
        let truncated = [6, 8].map(|version| create_feed(kind, &[("a", 1, 1), ("b", 1, version)]));
        let first = create_feed(kind, &[("a", 1, 1), ("b", 1, 2), ("c", 100, 3)]);
        let last = create_feed(kind, &[("a", 1, 1), ("b", 1, 9), (id, 100, 3)]);
        // Below a filter's floor, a deletion that precedes a removed update fails as too late.
        let is_supported = |pair: &Vec<usize>| kind.1.is_none() || pair[1] != 5;
        for pair in (0..writes.len()).permutations(2).filter(is_supported) {
            let tasks = [&writes[pair[0]], &writes[pair[1]], &truncated[0], &truncated[1]];
            let run_tasks = |order: &[usize]| {
                let engine = create_engine();
                let tasks = order.iter().map(|&index| tasks[index]);
                apply_tasks(&engine, [&first].into_iter().chain(tasks).chain([&last]).cloned());
                list_values(&engine).as_array().unwrap().iter().find(|it| it["id"] == id).cloned()
            };
            let expected = run_tasks(&[0, 1]);
            // A part that a feed has not brought must arrive after the first truncated one.
            let orders: &[&[usize]] = &[&[2, 0, 1], &[2, 0, 3, 1], &[0, 2, 1, 3], &[0, 1, 2]];
            for order in &orders[..if id == "c" { 4 } else { 2 }] {
                let mut actual = run_tasks(order);
                // Beside a deletion that outdates the row, the updates stay deleted too.
                if pair.contains(&5) && actual.is_none() {
                    actual.clone_from(&expected);
                    assert!(expected.as_ref().is_none_or(|it| it["supplier"].is_null()));
                }
                assert_eq!(actual, expected, "{kind:?} {id} {pair:?} {order:?}");
            }
        }
    }
}

#[test]
#[should_panic(expected = "the row of version 4 is reverted")]
fn a_complete_feed_restores_a_replacement_that_a_truncated_feed_has_deleted() {
    let uploads: [fn(Value) -> Task; 2] = [Task::replace_documents, Task::update_documents];
    for (kind, create_upload) in iproduct!(list_feed_kinds(), uploads) {
        let (engine, row) = (create_engine(), create_row("c", 80, 4));
        let tasks = [
            create_upload(row.clone()),
            create_feed(kind, &[("a", 1, 1), ("b", 1, 6)]),
            create_feed(kind, &[("a", 1, 1), ("b", 1, 7)]),
            create_feed(kind, &[("b", 1, 8), ("c", 100, 3)]),
        ];
        let outdated_count = apply_tasks(&engine, tasks);
        let has_row = list_values(&engine).as_array().unwrap().contains(&row);
        assert!(has_row, "the row of version 4 is reverted: {kind:?}");
        assert_eq!(outdated_count, 1, "{kind:?}");
    }
}

#[test]
fn a_feed_adds_the_old_rows_that_earlier_feeds_lacked() {
    for kind in list_feed_kinds() {
        let engine = create_engine();
        apply_tasks(&engine, [create_feed(kind, &[("a", 1, 1), ("b", 1, 2), ("c", 1, 3)])]);
        // More feeds than the index and a document have records for.
        apply_tasks(&engine, (4..80).map(|it| create_feed(kind, &[("b", 1, 2), ("c", it, it)])));
        // The first deletes `d` on arrival, and the second is older than the feed that lacked `a`.
        engine.apply_task(Task::replace_documents(create_row("d", 4, 78)));
        engine.apply_task(create_feed(kind, &[("a", 1, 1), ("b", 1, 2), ("c", 1, 3)]));
        assert_eq!(read_prices(&engine), json!({ "b": 1, "c": 79 }), "{kind:?}");

        let rows = [("a", 1, 1), ("b", 1, 2), ("c", 79, 79), ("d", 4, 78), ("e", 5, 1)];
        assert_eq!(apply_tasks(&engine, [create_feed(kind, &rows)]), 0, "{kind:?}");
        let update = Task::update_documents(json!({ "id": "a", "price": 2, "v": 2 }));
        apply_tasks(&engine, [update, create_feed(kind, &rows)]);
        let expected = json!({ "a": 2, "b": 1, "c": 79, "d": 4, "e": 5 });
        assert_eq!(read_prices(&engine), expected, "{kind:?}");
    }
}

#[test]
fn a_feed_restores_no_row_that_a_newer_filter_has_deleted() {
    for (kind, is_stored) in iproduct!(list_feed_kinds(), [false, true]) {
        let engine = create_engine();
        let stored = is_stored.then(|| Task::replace_documents(create_row("a", 1, 1)));
        let deletion = Task::delete_by_filter("supplier = north").with_version(2);
        let feeds = [3, 3, 4].map(|version| create_feed(kind, &[("a", 1, 1), ("b", 2, version)]));
        assert_eq!(apply_tasks(&engine, stored.into_iter().chain([deletion]).chain(feeds)), 1);
        assert_eq!(read_prices(&engine), json!({ "b": 2 }), "{kind:?}");
    }
}

#[test]
fn a_filter_counts_only_the_documents_that_outlast_it_as_outdated() {
    let feed = create_feed((Task::replace_documents, Some("supplier = north")), &[("z", 1, 2)]);
    let deletion = Task::delete_by_filter("supplier = north").with_version(2);
    for (task, (engine_version, expected)) in
        iproduct!([deletion, feed], [(ENGINE_VERSION, 1), (4, 3)])
    {
        let mut engine = create_engine();
        engine.engine_version = engine_version;
        let upload = Task::replace_documents(json!(["a", "b", "c"].map(|it| create_row(it, 1, 1))));
        let update = Task::update_documents(json!({ "id": "c", "price": 2, "v": 3 }));
        assert_eq!(apply_tasks(&engine, [upload, update, task]), expected);
    }
}

#[test]
fn the_same_feed_fills_an_index_whose_documents_were_all_deleted() {
    for kind in list_feed_kinds() {
        let (engine, feed) = (create_engine(), create_feed(kind, &[("a", 1, 1), ("b", 2, 2)]));
        let clear = IndexOperation::DeleteAllDocuments { index_uid: INDEX_UID.into() };
        assert_eq!(apply_tasks(&engine, [feed.clone(), Task::new(clear, ""), feed]), 0);
        assert_eq!(read_prices(&engine), json!({ "a": 1, "b": 2 }), "{kind:?}");
    }
}

#[test]
fn a_late_deletion_by_filter_is_refused_only_for_a_removed_row_of_a_feed() {
    for (row_version, is_refused) in [(1, false), (4, true)] {
        let engine = create_engine();
        let tasks = [
            Task::replace_documents(create_row("a", 1, 2)),
            Task::update_documents(
                json!([{ "id": "a", "stock": 1, "v": row_version }, { "id": "b", "v": 5 }]),
            )
            .into_full_feed(None, 1_000_000),
            Task::delete_by_filter("supplier = north").with_version(6),
        ];
        apply_tasks(&engine, tasks);
        let outcome = engine.apply_task(Task::delete_by_filter("supplier = north").with_version(3));
        assert_eq!(outcome.error.is_some(), is_refused, "{outcome:?}");
        assert_eq!(read_prices(&engine), json!({ "b": null }));
    }
}
