//! Deletions by a timestamp on 9999-12-31, in each cluster version.

use lockstep_types::{ENGINE_VERSION, IndexOperation};
use serde_json::json;

use crate::harness::*;

#[test]
fn the_last_timestamps_compare_as_text_only_in_cluster_version_2() {
    for (engine_version, expected_count) in [(2, 0), (ENGINE_VERSION, 1)] {
        for is_prepared in [false, true] {
            let mut engine = TestEngine::new();
            engine.engine_version = 2;
            engine.apply_task(Task::update_settings(json!({"filterableAttributes": ["until"]})));
            let documents = json!([{"id": 1, "until": "9999-12-31T23:59:59.000Z"}]);
            engine.apply_task(Task::replace_documents(documents));
            engine.engine_version = engine_version;
            let operation = IndexOperation::DeleteDocumentsByFilter {
                index_uid: INDEX_UID.into(),
                version: None,
            };
            let task = Task::new(operation, json!("until < '9999-12-31T23:59:59Z'"));
            if is_prepared {
                engine.prepare_task(&task);
            }
            assert_eq!(engine.apply_task(task).error, None);
            assert_eq!(list_documents(&engine.get_index()).len(), expected_count);
        }
    }
}
