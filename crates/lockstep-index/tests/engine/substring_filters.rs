//! Deletions by `STARTS WITH` and `CONTAINS`, in each cluster version.

use lockstep_types::{ENGINE_VERSION, IndexOperation};
use serde_json::{Value, json};

use crate::harness::*;

const NAMES: [&str; 5] = ["Kupplung", "Kühler", "Ku", "Kühler Kugel", "Kuß"];

fn list_remaining_names(engine_version: u32, filter: &str, is_prepared: bool) -> Vec<String> {
    let mut engine = TestEngine::new();
    engine.engine_version = engine_version;
    engine.apply_task(Task::update_settings(json!({"filterableAttributes": ["name"]})));
    let documents = NAMES.iter().zip(0..).map(|(name, id)| json!({"id": id, "name": name}));
    engine.apply_task(Task::replace_documents(Value::from_iter(documents)));
    let operation =
        IndexOperation::DeleteDocumentsByFilter { index_uid: INDEX_UID.into(), version: None };
    let task = Task::new(operation, json!(filter));
    if is_prepared {
        engine.prepare_task(&task);
    }
    assert_eq!(engine.apply_task(task).error, None);
    let read_name = |json: String| {
        serde_json::from_str::<Value>(&json).unwrap()["name"].as_str().unwrap().to_owned()
    };
    list_documents(&engine.get_index()).into_iter().map(read_name).collect()
}

#[test]
fn a_match_ends_before_an_accent_only_in_cluster_version_2() {
    let long_filter = format!("name CONTAINS ku OR name CONTAINS {}", "x".repeat(100));
    for (filter, expected) in [
        ("name STARTS WITH Ku", &["Kühler", "Kühler Kugel"][..]),
        ("name CONTAINS ku", &["Kühler"]),
        (&long_filter, &["Kühler"]),
        ("name STARTS WITH K", &[]),
    ] {
        for is_prepared in [false, true] {
            assert_eq!(
                list_remaining_names(ENGINE_VERSION, filter, is_prepared),
                expected,
                "{filter}"
            );
            assert!(list_remaining_names(2, filter, is_prepared).is_empty(), "{filter}");
        }
    }
}
