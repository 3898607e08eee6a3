//! A reference model of the index state, and a seeded generator of tasks for it.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{DocumentFormat, ErrorCode, IndexOperation, IndexSwap, WriteMethod};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::Task;

pub const WORDS: [&str; 4] = ["brake", "filter", "rotor", "valve"];
pub const PRICE_COUNT: u64 = 4;
const ID_COUNT: u64 = 60;

#[derive(Clone, Default)]
pub struct ModelIndex {
    /// In tie-break order.
    pub documents: Vec<Value>,
    /// Only the settings that a task has set.
    pub settings: Value,
}

impl ModelIndex {
    pub fn has_setting(&self, name: &str, attribute: &str) -> bool {
        self.settings[name]
            .as_array()
            .is_some_and(|attributes| attributes.contains(&json!(attribute)))
    }

    fn delete_documents(&mut self, predicate: impl FnMut(&mut Value) -> bool) -> usize {
        self.documents.extract_if(.., predicate).count()
    }

    fn write_document(&mut self, document: &Value, method: WriteMethod, skip_creation: bool) {
        match self
            .documents
            .iter()
            .position(|stored| get_id(&stored["id"]) == get_id(&document["id"]))
        {
            Some(position) if method == WriteMethod::Update => {
                return merge_fields(&mut self.documents[position], document);
            }
            Some(position) => drop(self.documents.remove(position)),
            None if skip_creation => return,
            None => {}
        }
        self.documents.push(document.clone());
    }
}

fn get_id(value: &Value) -> String {
    value.to_string().replace('"', "")
}

fn merge_fields(target: &mut Value, patch: &Value) {
    for (name, value) in patch.as_object().unwrap() {
        target[name] = value.clone();
    }
}

#[derive(Clone, Default)]
pub struct Model {
    pub indexes: BTreeMap<String, ModelIndex>,
}

impl Model {
    /// Returns the document count in the task's details.
    pub fn apply_task(&mut self, task: &Task) -> Result<usize, ErrorCode> {
        use IndexOperation::*;
        let payload: Value = serde_json::from_str(&task.payload).unwrap();
        if let SwapIndexes { swaps } = &task.operation {
            let (left_uid, right_uid) = swaps[0].indexes.clone();
            let get_index = |uid| self.indexes.get(uid).cloned().ok_or(ErrorCode::IndexNotFound);
            let (left, right) = (get_index(&left_uid)?, get_index(&right_uid)?);
            self.indexes.extend([(left_uid, right), (right_uid, left)]);
            return Ok(0);
        }
        let uid = task.operation.index_uid().unwrap();
        if matches!(task.operation, WriteDocuments { .. } | UpdateSettings { .. }) {
            self.indexes.entry(uid.to_owned()).or_default();
        }
        let index = self.indexes.get_mut(uid).ok_or(ErrorCode::IndexNotFound)?;
        match task.operation {
            WriteDocuments { method, skip_creation, .. } => {
                let documents = payload.as_array().unwrap();
                if documents.iter().any(|document| document["id"].is_null()) {
                    return Err(ErrorCode::MissingDocumentId);
                }
                documents
                    .iter()
                    .for_each(|document| index.write_document(document, method, skip_creation));
                Ok(BTreeSet::from_iter(documents.iter().map(|document| get_id(&document["id"])))
                    .len())
            }
            DeleteDocumentsById { .. } => {
                let ids = Vec::from_iter(payload.as_array().unwrap().iter().map(get_id));
                Ok(index.delete_documents(|document| ids.contains(&get_id(&document["id"]))))
            }
            DeleteDocumentsByFilter { .. }
                if index.has_setting("filterableAttributes", "price") =>
            {
                Ok(index.delete_documents(|document| {
                    payload == format!("price = {}", document["price"])
                }))
            }
            DeleteDocumentsByFilter { .. } => Err(ErrorCode::InvalidDocumentFilter),
            DeleteAllDocuments { .. } => Ok(index.delete_documents(|_| true)),
            DeleteIndex { .. } => Ok(self.indexes.remove(uid).unwrap().documents.len()),
            UpdateSettings { .. } => {
                merge_fields(&mut index.settings, &payload);
                Ok(0)
            }
            _ => unreachable!("the generator does not produce {task:?}"),
        }
    }
}

fn generate_id(random: &mut StdRng) -> Value {
    let id = random.random_range(0..ID_COUNT);
    if random.random_bool(0.02) { json!(id.to_string()) } else { json!(id) }
}

fn generate_document(random: &mut StdRng, text_probability: f64) -> Value {
    let mut document = json!({ "id": generate_id(random) });
    let fields = [
        ("price", 0.7, json!(random.random_range(0..PRICE_COUNT))),
        ("name", text_probability, json!(WORDS.choose(random))),
        ("tags", 0.3, json!(WORDS[random.random_range(0..=WORDS.len())..])),
        ("size", 0.2, json!({ "width": random.random_range(0..PRICE_COUNT) })),
        ("size.width", 0.03, json!(random.random_range(0..PRICE_COUNT))),
        ("note\"", 0.1, json!([null, "é\n"])[random.random_range(0..2)].clone()),
    ];
    for (name, probability, value) in fields {
        if random.random_bool(probability) {
            document[name] = value;
        }
    }
    if random.random_bool(0.002) { json!({ "name": "no identifier" }) } else { document }
}

fn generate_settings(random: &mut StdRng) -> Value {
    let patches = [
        json!({ "searchableAttributes": ["name"], "filterableAttributes": ["price", "tags", "size"] }),
        json!({ "searchableAttributes": ["name"], "filterableAttributes": ["price"] }),
        json!({ "searchableAttributes": ["name"] }),
        json!({ "searchableAttributes": ["tags", "name"] }),
        json!({ "searchableAttributes": null }),
        json!({ "filterableAttributes": ["tags", "size"] }),
        json!({ "pagination": { "maxTotalHits": 5 } }),
    ];
    patches.choose(random).unwrap().clone()
}

pub fn generate_task(random: &mut StdRng) -> Task {
    use IndexOperation::*;
    let index_uid = if random.random_bool(0.85) { "first" } else { "second" }.to_owned();
    let length = if random.random_bool(0.2) {
        random.random_range(0..50)
    } else {
        random.random_range(1..5)
    };
    match random.random_range(0..200) {
        kind @ 0..150 => {
            let (method, text_probability) =
                if kind < 50 { (WriteMethod::Replace, 0.9) } else { (WriteMethod::Update, 0.15) };
            let operation = WriteDocuments {
                index_uid,
                method,
                format: DocumentFormat::Json,
                primary_key: Some("id".to_owned()),
                skip_creation: random.random_bool(0.2),
                allow_index_creation: true,
                full_feed: None,
                version: None,
            };
            Task::new(
                operation,
                Value::from_iter((0..length).map(|_| generate_document(random, text_probability))),
            )
        }
        150..172 => Task::new(
            DeleteDocumentsById { index_uid, version: None },
            Value::from_iter((0..length).map(|_| generate_id(random))),
        ),
        172..178 => Task::new(
            DeleteDocumentsByFilter { index_uid, version: None },
            json!(format!("price = {}", random.random_range(0..PRICE_COUNT))),
        ),
        178 => Task::new(DeleteAllDocuments { index_uid }, Value::Null),
        179 => Task::new(DeleteIndex { index_uid }, Value::Null),
        180..183 => {
            let swap =
                IndexSwap { indexes: ("first".to_owned(), "second".to_owned()), rename: false };
            Task::new(SwapIndexes { swaps: vec![swap] }, Value::Null)
        }
        _ => Task::new(
            UpdateSettings { index_uid, allow_index_creation: true },
            generate_settings(random),
        ),
    }
}
