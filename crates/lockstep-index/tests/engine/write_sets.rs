//! The ids that a node reads during an upload are those that the engine reads from the payload.

use lockstep_index::WriteSetReader;
use lockstep_ingest::payload::PayloadValidator;
use lockstep_types::{
    DocumentFormat, IndexEngine, IndexOperation, MemoryBudget, UploadWriteSet, WriteSet,
};
use serde_json::json;

use crate::harness::{Task, TestEngine};

const CSV: DocumentFormat = DocumentFormat::Csv { delimiter: None };

fn create_write(payload_format: DocumentFormat, key: Option<&str>, payload: &str) -> Task {
    let mut operation = Task::update_documents(json!([])).operation;
    if let IndexOperation::WriteDocuments { format, primary_key, .. } = &mut operation {
        (*format, *primary_key) = (payload_format, key.map(str::to_owned));
    }
    Task::new(operation, payload.to_owned())
}

/// The second half of the payload goes to another reader, as on another thread.
fn upload_payload(engine: &TestEngine, task: &Task, limit_bytes: u64) -> Option<UploadWriteSet> {
    let version = engine.engine.get_version().unwrap_or_default();
    let budgets = (MemoryBudget::new(limit_bytes), MemoryBudget::default());
    let mut reader = WriteSetReader::new(&version, &task.operation, budgets.0, budgets.1)?;
    let payload = task.create_payload();
    let bytes: &[u8] = (*payload.bytes).as_ref();
    let IndexOperation::WriteDocuments { format, .. } = task.operation else {
        reader.add_deleted_ids(bytes);
        return reader.finish_write_set([]);
    };
    let (mut validator, (head, tail)) =
        (PayloadValidator::new(format), bytes.split_at(bytes.len() / 2));
    validator.visit_chunk(head, |it| reader.add_document(it)).unwrap();
    let mut fork = reader.fork_reader();
    for chunk in tail.chunks(37) {
        let records = validator.split_chunks(&[chunk]).unwrap();
        records.visit_records(|it| fork.add_document(it)).unwrap();
    }
    validator.visit_last_documents(|it| reader.add_document(it)).unwrap();
    reader.finish_write_set([fork])
}

fn merge_runs(set: UploadWriteSet) -> WriteSet {
    WriteSet::new(set.primary_key, set.runs.iter().flat_map(WriteSet::entries).copied().collect())
}

fn read_stored_payload(engine: &TestEngine, task: &Task) -> Option<WriteSet> {
    engine.engine.read_write_set(&task.operation, &task.create_payload()).unwrap()
}

fn list_tasks() -> Vec<Task> {
    let rows = Vec::from_iter((0..40).map(|id| match id % 5 {
        0 => format!(r#"{{"id":{id},"sku":"s{id}","v":{id}}}"#),
        1 => format!(r#"{{ "sku" : "a\"\u0062{id}", "\u0069d" : "{id}", "v" : null }}"#),
        2 => format!(r#"{{"id":1,"sku":{id},"id":{id},"price.net":1,"v":3}}"#),
        3 => format!(r#"{{"a":{{"id":7}},"sku":"é/{id}","id":-{id},"v":"2024-01-01T00:00:00Z"}}"#),
        _ => r#"{"id":0,"sku":"s0","v":99}"#.to_owned(),
    }));
    let cells = String::from_iter((0..40).map(|id| format!("0{id};\"s;{id}\";{id};1,{id}\r\n")));
    let payloads = [
        (DocumentFormat::Json, format!("\u{feff}[{}]", rows.join(","))),
        (DocumentFormat::Ndjson, rows.join("\r\n")),
        (CSV, format!("id;sku;v;price:number\r\n{cells}")),
        (CSV, format!("id:number;sku;v:number;price:number\r\n{cells}")),
    ];
    let mut tasks = vec![Task::delete_documents(r#"[1, "1", "a\u0062", "é\"", -4]"#)];
    for (format, payload) in &payloads {
        tasks.extend([None, Some("sku")].map(|key| create_write(*format, key, payload)));
    }
    tasks.into_iter().flat_map(|task| [task.clone().with_version(5), task]).collect()
}

#[test]
fn an_upload_has_the_write_set_of_its_payload() {
    let mut known_count = 0;
    for primary_key in [None, Some("id"), Some("sku")] {
        for settings in [json!({}), json!({"versionAttribute": "v"})] {
            let engine = TestEngine::new();
            engine.apply_task(Task::update_settings(settings.clone()));
            if primary_key.is_some() {
                let document = r#"{"id":1,"sku":1,"v":1}"#;
                engine.apply_task(create_write(DocumentFormat::Json, primary_key, document));
            }
            for task in list_tasks() {
                let set = upload_payload(&engine, &task, u64::MAX);
                if let Some(set) = &set {
                    let rules = engine.engine.get_write_set_rules(&task.operation);
                    assert_eq!(rules.as_ref(), Some(&set.rules));
                    known_count += 1;
                }
                let expected = read_stored_payload(&engine, &task);
                assert_eq!(set.map(merge_runs), expected, "{primary_key:?}, {settings}, {task:?}");
            }
        }
    }
    assert!(known_count > 70, "only {known_count} write sets are known");
}

#[test]
fn an_invalid_row_makes_no_other_id_conflict() {
    let engine = TestEngine::new();
    engine.apply_task(Task::update_settings(json!({"versionAttribute": "v"})));
    let rows = r#"[{"id":1,"v":1},{"id":"a#b","v":1},{"v":1},{"id":2,"v":"soon"},{"id":3,"v":1}]"#;
    let feed = create_write(DocumentFormat::Json, Some("id"), rows);
    let set = upload_payload(&engine, &feed, u64::MAX).unwrap();
    for id in 1..=4 {
        let change = Task::update_documents(json!({"id": id, "v": 1}));
        assert_eq!(set.conflicts_with(&read_stored_payload(&engine, &change).unwrap()), id < 4);
    }
}

/// Only the last row shows that `1.500` is 1500.
#[test]
fn a_version_that_depends_on_a_later_row_lets_no_write_pass() {
    let engine = TestEngine::new();
    engine.apply_task(Task::update_settings(json!({"versionAttribute": "v"})));
    let feed = create_write(CSV, Some("id"), "id;v:number\n1;1.500\n2;2,5\n");
    let change = Task::update_documents(json!({"id": 1, "v": 1500}));
    let change = read_stored_payload(&engine, &change).unwrap();
    assert!(read_stored_payload(&engine, &feed).unwrap().conflicts_with(&change));
    assert!(upload_payload(&engine, &feed, u64::MAX).unwrap().conflicts_with(&change));
}

#[test]
fn the_ids_of_an_upload_take_16_bytes_each_within_a_budget() {
    let (engine, id_count) = (TestEngine::new(), 8 * UploadWriteSet::MAX_RUN_LENGTH as u64);
    engine.apply_task(Task::update_documents(json!({"id": 1})));
    let rows = String::from_iter((0..id_count).map(|id| format!("{{\"id\":{id}}}\n")));
    let feed = create_write(DocumentFormat::Ndjson, None, &rows);
    assert!(upload_payload(&engine, &feed, 15 * id_count).is_none());
    let set = upload_payload(&engine, &feed, 20 * id_count).unwrap();
    assert!(set.runs.iter().all(|run| run.entries().len() <= UploadWriteSet::MAX_RUN_LENGTH));
    assert_eq!(Some(merge_runs(set)), read_stored_payload(&engine, &feed));
}
