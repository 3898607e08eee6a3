//! Deletions whose conditions match other documents in cluster version 2.

use itertools::iproduct;
use lockstep_types::{ENGINE_VERSION, IndexOperation};
use serde_json::json;

use crate::harness::*;

#[test]
fn a_deletion_compares_by_the_rules_of_its_cluster_version() {
    let cases = [
        (json!("9999-12-31T23:59:59.000Z"), "value < '9999-12-31T23:59:59Z'", false),
        (json!(12000), "value = '12E3'", false),
        (json!(1234567), "value IN ['1 234 567']", false),
        (json!("ΛΑΣΤΙΧΟ"), "value STARTS WITH 'ΛΑΣ'", true),
        (json!("ΛΑΣΤΙΧΟ"), "value CONTAINS 'ΑΣ'", true),
        (json!([{"shop": 1}, {"ended": true}]), "other.{ended != true}", true),
        (json!([{"shop": 1}, {"ended": true}]), "NOT other.{ended != true}", false),
        (json!({"a.n": 2, "a": [{"x": 1}, {"y": 1}]}), "value.a.{x = 1 AND y = 1}", false),
    ];
    for ((value, filter, is_match), engine_version, is_prepared) in
        iproduct!(cases, [2, ENGINE_VERSION], [false, true])
    {
        let mut engine = TestEngine::new();
        engine.engine_version = 2;
        engine.apply_task(Task::update_settings(
            json!({"filterableAttributes": ["value", "other.ended"]}),
        ));
        engine.apply_task(Task::replace_documents(
            json!([{"id": 1, "value": value, "other": value}]),
        ));
        engine.engine_version = engine_version;
        let operation =
            IndexOperation::DeleteDocumentsByFilter { index_uid: INDEX_UID.into(), version: None };
        let task = Task::new(operation, json!(filter));
        if is_prepared {
            engine.prepare_task(&task);
        }
        assert_eq!(engine.apply_task(task).error, None);
        let is_deleted = list_documents(&engine.get_index()).is_empty();
        assert_eq!(
            is_deleted,
            is_match != (engine_version == 2),
            "{filter} in version {engine_version}"
        );
    }
}
