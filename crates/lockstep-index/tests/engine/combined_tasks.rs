//! A batch of small tasks has the effects of its tasks in batches of their own.

use lockstep_index::filter::evaluate_deletion_filter;
use lockstep_index::{ChangePosition, EngineOptions};
use lockstep_types::{DocumentFormat, IndexEngine, IndexOperation, WriteMethod};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{INDEX_UID, Task, TestEngine, list_documents, select_documents};

const DOCUMENT_COUNT: u32 = 300;
const INDEX_UIDS: [&str; 2] = [INDEX_UID, "other"];

fn set_target(mut task: Task, uid: &str, skips_creation: bool) -> Task {
    match &mut task.operation {
        IndexOperation::WriteDocuments { index_uid, skip_creation, .. } => {
            (*index_uid, *skip_creation) = (uid.to_owned(), skips_creation);
        }
        IndexOperation::UpdateSettings { index_uid, .. }
        | IndexOperation::DeleteDocumentsById { index_uid, .. } => *index_uid = uid.to_owned(),
        _ => {}
    }
    task
}

/// One task in `exception_period` does something that no patch can.
fn generate_task(random: &mut StdRng, exception_period: u32) -> Task {
    let generate_row = |_| {
        let id_count = *[5, DOCUMENT_COUNT + 20].choose(random).unwrap();
        let field = ["price", "price", "stock", "note"].choose(random).unwrap();
        json!({"id": random.random_range(0..id_count), *field: random.random_range(0..4)})
    };
    let mut rows = Vec::from_iter((0..12).map(generate_row));
    rows.truncate(random.random_range(0..12));
    let (uid, id) = (INDEX_UIDS.choose(random).unwrap(), random.random_range(0..5));
    let mut skips_creation = true;
    match random.random_range(0..exception_period * 9) {
        0 => rows.push(json!({"id": id, "name": format!("pad {}", random.random::<u8>())})),
        1 => rows.push(json!({"id": "not an id"})),
        2 => rows.push(json!({"id": id, "Price": 1})),
        3 => rows.push(json!({"id": id, format!("size.{}", random.random_range(0..3)): 1})),
        4 => rows.push(json!({"id": id, "size": {"0": random.random::<u8>()}})),
        5 => skips_creation = false,
        6 => return set_target(Task::delete_documents(json!([id + 3])), uid, false),
        7 => {
            let row = json!([{"id": id, "name": "brake pad", "price": 9}]);
            return set_target(Task::replace_documents(row), uid, false);
        }
        8 => {
            let (format, text) =
                (DocumentFormat::Csv { delimiter: Some(b',') }, format!("id,note\n{id},a"));
            return set_target(Task::write_documents(WriteMethod::Update, format, text), uid, true);
        }
        _ => {}
    }
    set_target(Task::update_documents(Value::from(rows)), uid, skips_creation)
}

fn create_engine() -> TestEngine {
    let mut options = EngineOptions { indexing_thread_count: 2, ..EngineOptions::default() };
    options.storage_limits.max_segment_document_count = 100;
    let engine = TestEngine::with_options(options);
    let settings =
        json!({"searchableAttributes": ["name"], "filterableAttributes": ["price", "stock"]});
    let create_document = |id| json!({"id": id, "name": "brake pad", "price": 0, "note": ""});
    let mut documents = Vec::from_iter((0..DOCUMENT_COUNT).map(create_document));
    documents[7]["stock"] = 0.into();
    for uid in INDEX_UIDS {
        engine.apply_task(set_target(Task::update_settings(settings.clone()), uid, false));
        let upload = Task::replace_documents(Value::from(documents.clone()));
        engine.apply_task(set_target(upload, uid, false));
    }
    engine
}

#[test]
fn batch_of_small_tasks_equals_its_tasks_one_by_one() {
    for seed in 0..12 {
        let (random, engines) =
            (&mut StdRng::seed_from_u64(seed), [(); 2].map(|()| create_engine()));
        for _ in 0..6 {
            let task_count = *[2, 10, 120].choose(random).unwrap();
            let period = [3, 40, 10_000][seed as usize % 3];
            let tasks = Vec::from_iter((0..task_count).map(|_| generate_task(random, period)));
            let result = engines[0].try_apply_batch(&tasks).unwrap();
            let expected = Vec::from_iter(tasks.into_iter().map(|it| engines[1].apply_task(it)));
            assert_eq!(result.outcomes, expected, "seed {seed}");
            let [actual, expected] = engines.each_ref().map(|engine| {
                let (version, end_uid) =
                    (engine.engine.get_version().unwrap(), result.position.task_uid + 1);
                let range = ChangePosition::from_task(0)..ChangePosition::from_task(end_uid);
                let indexes = Vec::from_iter(version.indexes.values().map(|index| {
                    let matches =
                        evaluate_deletion_filter(index, &json!("price = 1 OR stock > 1")).unwrap();
                    let is_match = |segment: usize, ordinal| matches[segment].contains(ordinal);
                    (list_documents(index), select_documents(index, is_match))
                }));
                let changes = version.changes.read_page(range, usize::MAX, |_| true);
                (version.position.unwrap().digest, indexes, changes.unwrap().changes)
            });
            assert!(actual == expected, "seed {seed}");
            engines[0].engine.scrub_state().unwrap();
            engines[0].engine.run_pending_merges(|| {}).unwrap();
        }
    }
}
