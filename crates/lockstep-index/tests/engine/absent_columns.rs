//! Settings that add an attribute that no document has keep the column sections.

use lockstep_index::filter::evaluate_deletion_filter;
use serde_json::json;

use crate::harness::{Task, TestEngine, select_documents};

fn create_engine() -> TestEngine {
    let engine = TestEngine::new();
    let settings = json!({"searchableAttributes": ["name"], "filterableAttributes": ["price"]});
    engine.apply_task(Task::update_settings(settings));
    let documents =
        json!([{"id": 1, "price": 5}, {"id": 2, "size.width": 3}, {"id": 3, "color": "red"}]);
    engine.apply_task(Task::replace_documents(documents));
    engine.apply_task(Task::delete_documents("[3]"));
    engine
}

fn count_matches(engine: &TestEngine, filter: &str) -> usize {
    let index = engine.get_index();
    let matches = evaluate_deletion_filter(&index, &json!(filter)).unwrap();
    select_documents(&index, |number, ordinal| matches[number].contains(ordinal)).len()
}

#[test]
fn only_the_addition_of_an_absent_attribute_keeps_the_columns() {
    for (settings, is_kept) in [
        (json!({"filterableAttributes": ["color", "price"], "sortableAttributes": ["rank"]}), true),
        (json!({"filterableAttributes": ["price", "size"]}), false),
        (json!({"filterableAttributes": ["price", {"attributePatterns": ["si*"]}]}), false),
        (json!({"filterableAttributes": ["color"]}), false),
        (json!({"sortableAttributes": ["price"]}), false),
    ] {
        let engine = create_engine();
        let old = engine.get_index();
        engine.apply_task(Task::update_settings(settings.clone()));
        let new = engine.get_index();
        let is_same = std::ptr::eq(old.segments()[0].columns(), new.segments()[0].columns());
        assert_eq!(is_same, is_kept, "{settings}");
    }
}

#[test]
fn writes_before_and_after_the_task_fill_the_added_column() {
    let settings = || Task::update_settings(json!({"filterableAttributes": ["price", "color"]}));
    let write =
        || Task::update_documents(json!([{"id": 1, "color": "red"}, {"id": 4, "color": "red"}]));
    for (is_prepared, tasks) in [
        (false, [settings(), write()]),
        (true, [settings(), write()]),
        (true, [write(), settings()]),
    ] {
        let engine = create_engine();
        if is_prepared {
            engine.prepare_task(&settings());
        }
        tasks.into_iter().for_each(|task| _ = engine.apply_task(task));
        for _ in 0..2 {
            assert_eq!(count_matches(&engine, "color = red"), 2);
            assert_eq!(count_matches(&engine, "color NOT EXISTS"), 1);
            engine.engine.run_pending_merges(|| {}).unwrap();
        }
    }
}
