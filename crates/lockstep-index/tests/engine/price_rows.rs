//! The tasks of a price index under the rules of cluster version 4 and of later ones.

use itertools::iproduct;
use lockstep_types::*;
use serde_json::json;

use crate::harness::*;

#[test]
fn logged_tasks_of_version_4_keep_their_results() {
    let csv = DocumentFormat::Csv { delimiter: None };
    for (engine_version, is_prepared) in iproduct!([4, ENGINE_VERSION], [false, true]) {
        let (mut engine, is_version_4) = (TestEngine::new(), engine_version == 4);
        let format =
            json!({"attribute": "price", "groupAttributes": ["discountGroup"], "decimals": 3});
        let deletion =
            IndexOperation::DeleteDocumentsByFilter { index_uid: INDEX_UID.into(), version: None };
        let upload = |text| Task::write_documents(WriteMethod::Replace, csv, text);
        let mut errors = Vec::new();
        for task in [
            Task::update_settings(json!({"priceListFormat": format})),
            upload("id;list;documentId;price\n1;a;A;1.049\n2;b;B;34,90\n3;B;B;1\n"),
            upload("id,list,Discount Group,factor\n4,b,wipers,0.4\n"),
            Task::new(deletion, json!("list = b")),
            Task::update_settings(json!({"priceListFormat": {"attribute": "net"}})),
        ] {
            // The task is prepared under the other rules.
            engine.engine_version = 4 + ENGINE_VERSION - engine_version;
            engine.apply_task(Task::update_settings(json!({})));
            if is_prepared {
                engine.prepare_task(&task);
            }
            engine.engine_version = engine_version;
            errors.push(engine.apply_task(task).error.is_some());
        }
        assert_eq!(errors, [false, false, !is_version_4, false, false]);
        let index = engine.get_index();
        let expected: &[&str] = match is_version_4 {
            true => &[r#"{"id":"1","list":"a","documentId":"A","price":"1.049"}"#],
            false => &[
                r#"{"id":"1","list":"a","documentId":"A","price":1049}"#,
                r#"{"id":"3","list":"B","documentId":"B","price":1}"#,
            ],
        };
        assert_eq!(list_documents(&index), expected);
        let decimals = index.settings().price_list_format.as_ref().unwrap().decimals;
        assert_eq!(decimals, if is_version_4 { 2 } else { 3 });
    }
}

#[test]
fn a_checkpoint_keeps_the_uids_of_former_catalogs() {
    let engine = TestEngine::new();
    engine.apply_task(Task::update_settings(json!({"priceListIndex": "prices"})));
    assert!(!engine.engine.get_version().unwrap().is_former_catalog(INDEX_UID));
    engine.apply_task(Task::new(IndexOperation::DeleteIndex { index_uid: INDEX_UID.into() }, ""));
    engine.commit_checkpoint();
    let engine = engine.reopen();
    engine.engine.load_committed_state().unwrap();
    assert!(engine.engine.get_version().unwrap().is_former_catalog(INDEX_UID));
}

#[test]
fn a_restore_keeps_the_rows_that_version_4_stored() {
    let engine = TestEngine::new();
    let format = json!({"attribute": "price", "groupAttributes": ["discountGroup"]});
    engine.apply_task(Task::update_settings(json!({"priceListFormat": format})));
    let rows = [
        r#"{"id":"1","list":"a","documentId":"A","price":"1.049"}"#,
        r#"{"id":"2","list":"a","documentId":"B","price":"34,90"}"#,
        r#"{"id":"3","list":"a","Discount Group":"wipers","factor":"0.4"}"#,
    ];
    let format = DocumentFormat::StoredNdjson;
    let outcome =
        engine.apply_task(Task::write_documents(WriteMethod::Replace, format, rows.join("\n")));
    assert_eq!(outcome.error, None);
    assert_eq!(list_documents(&engine.get_index()), rows);
}
