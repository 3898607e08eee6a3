//! A seeded generator of tasks for the reference model.

use lockstep_types::{DocumentFormat, FullFeed, IndexOperation, IndexSwap, WriteMethod};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Task, compute_enqueued_at};
use crate::model::VERSION_ATTRIBUTE;

pub const WORDS: [&str; 4] = ["brake", "filter", "rotor", "valve"];
pub const PRICE_COUNT: u64 = 4;
const ID_COUNT: u64 = 60;

/// Padding that makes a payload large enough to be prepared before it has a time.
pub const PADDING_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum VersionMode {
    None,
    Numbers,
    Times,
}

pub struct TaskGenerator<'a> {
    pub random: &'a mut StdRng,
    pub mode: VersionMode,
    pub task_uid: u64,
}

impl TaskGenerator<'_> {
    fn generate_id(&mut self) -> Value {
        let id = self.random.random_range(0..ID_COUNT);
        if self.random.random_bool(0.02) { json!(id.to_string()) } else { json!(id) }
    }

    /// A version near the time of the task, and often before those of earlier tasks.
    fn generate_version(&mut self, probability: f64) -> Option<Value> {
        let micros = compute_enqueued_at(self.task_uid) + 3 - self.random.random_range(0..25);
        let version = match self.mode {
            VersionMode::None => None,
            VersionMode::Numbers => Some(json!(micros)),
            VersionMode::Times => Some(json!(format!("1970-01-01T00:00:00.{micros:06}Z"))),
        };
        version.filter(|_| self.random.random_bool(probability))
    }

    fn generate_parameter(&mut self, probability: f64) -> Option<String> {
        self.generate_version(probability).map(|version| version.to_string().replace('"', ""))
    }

    fn generate_filter(&mut self) -> String {
        format!("price = {}", self.random.random_range(0..PRICE_COUNT))
    }

    /// Some replacements have the same fields and text each time, and so only change numbers.
    fn generate_document(&mut self, text_probability: f64, version_probability: f64) -> Value {
        let mut document = json!({ "id": self.generate_id() });
        let (version, random) = (self.generate_version(version_probability), &mut *self.random);
        let fields = [
            ("price", 0.7, json!(random.random_range(0..PRICE_COUNT))),
            ("name", text_probability, json!(WORDS.choose(random))),
            ("tags", 0.3, json!(WORDS[random.random_range(0..=WORDS.len())..])),
            ("size", 0.2, json!({ "width": random.random_range(0..PRICE_COUNT) })),
            ("size.width", 0.05, json!(random.random_range(0..PRICE_COUNT))),
            ("note\"", 0.1, json!([null, "é\n"])[random.random_range(0..2)].clone()),
        ];
        let is_regular = text_probability > 0.5 && random.random_bool(0.5);
        for (name, probability, value) in fields {
            match name {
                "name" if is_regular => document[name] = json!(WORDS[0]),
                _ if is_regular && name != "price" => {}
                _ if is_regular || random.random_bool(probability) => document[name] = value,
                _ => {}
            }
        }
        if let Some(version) = version {
            document[VERSION_ATTRIBUTE] = version;
        }
        if random.random_bool(0.002) { json!({ "name": "no identifier" }) } else { document }
    }

    fn generate_settings(&mut self) -> Value {
        let patches = [
            json!({ "searchableAttributes": ["name"], "filterableAttributes": ["price", "tags", "size"] }),
            json!({ "searchableAttributes": ["name"], "filterableAttributes": ["price"] }),
            json!({ "searchableAttributes": ["name"] }),
            json!({ "searchableAttributes": ["tags", "name"] }),
            json!({ "searchableAttributes": null }),
            json!({ "searchableAttributes": null, "filterableAttributes": ["price", "size"] }),
            json!({ "filterableAttributes": ["tags", "size"] }),
            json!({ "pagination": { "maxTotalHits": 5 } }),
        ];
        let mut patch = patches.choose(self.random).unwrap().clone();
        if self.mode != VersionMode::None {
            patch["versionAttribute"] =
                json!(self.random.random_bool(0.9).then_some(VERSION_ATTRIBUTE));
        }
        patch
    }

    fn generate_write(&mut self, index_uid: String, method: WriteMethod, length: usize) -> Task {
        let full_feed =
            self.random.random_bool(if length > 10 { 0.4 } else { 0.03 }).then(|| FullFeed {
                filter: self.random.random_bool(0.6).then(|| self.generate_filter()),
                max_deleted_millionths: *[600_000, 1_000_000].choose(self.random).unwrap(),
            });
        let operation = IndexOperation::WriteDocuments {
            index_uid,
            method,
            format: DocumentFormat::Json,
            primary_key: Some("id".to_owned()),
            skip_creation: self.random.random_bool(0.2),
            allow_index_creation: true,
            full_feed,
            version: self.generate_parameter(0.1),
        };
        let text_probability = if method == WriteMethod::Replace { 0.9 } else { 0.15 };
        let version_probability = *[0.0, 0.7, 1.0, 1.0].choose(self.random).unwrap();
        let rows = Value::from_iter(
            (0..length).map(|_| self.generate_document(text_probability, version_probability)),
        );
        let padding = " ".repeat(if self.random.random_bool(0.3) { PADDING_BYTES } else { 0 });
        Task::new(operation, format!("{rows}{padding}"))
    }

    pub fn generate_task(&mut self) -> Task {
        use IndexOperation::*;
        let index_uid = if self.random.random_bool(0.85) { "first" } else { "second" }.to_owned();
        let max_length = if self.random.random_bool(0.2) { 50 } else { 5 };
        let length = self.random.random_range(usize::from(max_length < 50)..max_length);
        let task = match self.random.random_range(0..200) {
            0..50 => self.generate_write(index_uid, WriteMethod::Replace, length),
            50..150 => self.generate_write(index_uid, WriteMethod::Update, length),
            150..170 => Task::new(
                DeleteDocumentsById { index_uid, version: self.generate_parameter(0.6) },
                Value::from_iter((0..length).map(|_| self.generate_id())),
            ),
            170..178 => Task::new(
                DeleteDocumentsByFilter { index_uid, version: self.generate_parameter(0.6) },
                json!(self.generate_filter()),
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
                self.generate_settings(),
            ),
        };
        self.task_uid += 1;
        task
    }
}
