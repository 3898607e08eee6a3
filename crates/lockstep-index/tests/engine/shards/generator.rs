//! Generates tasks whose results depend on documents that they do not name. The indexes stay small,
//! so that a field, a floor or a version is often on one partition only.

use lockstep_types::{DocumentFormat, FullFeed, IndexOperation, IndexSwap, WriteMethod};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::generator::PADDING_BYTES;
use crate::harness::{Task, compute_enqueued_at};
use crate::model::VERSION_ATTRIBUTE;

pub const INDEX_UIDS: [&str; 3] = ["first", "second", "third"];

const RARE_KEYS: [&str; 8] =
    ["color", "Color", "COLOR", "stock", "Stock", "size.width", "size.Width", "id.part"];

pub struct GlobalTaskGenerator<'a> {
    pub random: &'a mut StdRng,
    pub id_count: u64,
    /// The share of the versions that are times. The others are numbers.
    pub time_probability: f64,
    /// Whether most documents are rows of price lists, and some settings require that.
    pub has_price_rows: bool,
    pub task_uid: u64,
}

impl GlobalTaskGenerator<'_> {
    fn choose<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(self.random).unwrap().clone()
    }

    fn generate_id(&mut self) -> Value {
        match self.random.random_range(0..self.id_count) {
            id if id % 5 == 4 => json!(format!("\"é\\{id}")),
            id => json!(id),
        }
    }

    fn generate_version(&mut self) -> Value {
        let micros = compute_enqueued_at(self.task_uid) + 3 - self.random.random_range(0..25);
        match self.random.random_bool(self.time_probability) {
            true => json!(format!("1970-01-01T00:00:00.{micros:06}Z")),
            false => json!(micros),
        }
    }

    fn generate_parameter(&mut self, probability: f64) -> Option<String> {
        let version = self.generate_version().to_string().replace('"', "");
        self.random.random_bool(probability).then_some(version)
    }

    fn generate_filter(&mut self) -> String {
        let path = self.choose(&["price", "price", "color", "stock", "size.width", "name"]);
        let value = self.random.random_range(0..3);
        match self.random.random_range(0..8) {
            0..3 => format!("{path} = {value}"),
            3 => format!("{path} != {value}"),
            4 => format!("{path} NOT EXISTS"),
            5 => format!("NOT ({path} >= {value} OR stock = 1)"),
            6 => format!("{path} CONTAINS 1 OR price = {value}"),
            _ => format!("price = {value} AND NOT {path} IN [0, 1]"),
        }
    }

    fn generate_document(&mut self, version_probability: f64) -> Value {
        let mut document = json!({ "id": self.generate_id() });
        let width = self.random.random_range(0..3);
        let version =
            if self.random.random_bool(0.04) { json!("") } else { self.generate_version() };
        let fields = [
            ("price", 0.7, json!(self.random.random_range(0..3))),
            ("name", 0.3, json!(self.choose(&["brake", "valve"]))),
            ("size", 0.1, self.choose(&[json!({ "width": width }), json!([{ "width": 1 }])])),
            (self.choose(&RARE_KEYS), 0.15, json!(width)),
            (self.choose(&RARE_KEYS), 0.03, json!(width)),
            (VERSION_ATTRIBUTE, version_probability, version),
            ("revision", 0.1, self.choose(&[json!(7), json!("1970-01-01T00:00:00Z"), json!("x")])),
        ];
        if self.has_price_rows && self.random.random_bool(0.9) {
            (document["list"], document["documentId"]) = (json!("dealer"), json!(width));
            document["price"] = json!(1);
        }
        for (name, probability, value) in fields {
            if self.random.random_bool(probability) {
                document[name] = value;
            }
        }
        document
    }

    fn generate_csv(&mut self, row_count: usize) -> String {
        let header = format!("id,price:number,{}:number\n", self.choose(&RARE_KEYS[..6]));
        let rows = (0..row_count)
            .map(|row| format!("{},{},1\n", self.random.random_range(0..self.id_count), row % 3));
        header + &String::from_iter(rows)
    }

    fn generate_write(&mut self, index_uid: String) -> Task {
        let max_row_count = self.choose(&[2, 2, 4, self.id_count as usize + 1]);
        let row_count = self.random.random_range(usize::from(max_row_count != 4)..max_row_count);
        let version_probability = self.choose(&[0.0, 0.0, 0.7, 1.0]);
        let (format, payload) = if self.random.random_bool(0.15) {
            (DocumentFormat::Csv { delimiter: None }, self.generate_csv(row_count))
        } else {
            let rows = (0..row_count).map(|_| self.generate_document(version_probability));
            let rows = Value::from_iter(rows).to_string();
            // Only the partition of a malformed document, or of one that is not canonical, parses it.
            let replacement =
                self.choose(&[r#""name":tru,"x":"#, r#" "name" : "#, r#" "name" : "#]);
            let rows = match self.random.random_bool(0.3) {
                true => rows.replace(r#""name":"#, replacement),
                false => rows,
            };
            let padding = " ".repeat(if self.random.random_bool(0.2) { PADDING_BYTES } else { 0 });
            (DocumentFormat::Json, format!("{rows}{padding}"))
        };
        let full_feed = self.random.random_bool(0.15).then(|| FullFeed {
            filter: self.random.random_bool(0.6).then(|| self.generate_filter()),
            max_deleted_millionths: self.choose(&[0, 400_000, 700_000, 1_000_000]),
        });
        let operation = IndexOperation::WriteDocuments {
            index_uid,
            method: self.choose(&[WriteMethod::Replace, WriteMethod::Update, WriteMethod::Update]),
            format,
            primary_key: self.random.random_bool(0.1).then(|| self.generate_primary_key()),
            skip_creation: self.random.random_bool(0.1),
            allow_index_creation: self.random.random_bool(0.9),
            full_feed,
            version: self.generate_parameter(0.1),
        };
        Task::new(operation, payload)
    }

    fn generate_primary_key(&mut self) -> String {
        if self.random.random_bool(0.95) { "id" } else { "price" }.to_owned()
    }

    fn generate_settings(&mut self) -> Value {
        if self.has_price_rows && self.random.random_bool(0.5) {
            let formats =
                [json!({ "attribute": "price" }), json!({ "attribute": "net" }), Value::Null];
            return json!({ "priceListFormat": self.choose(&formats) });
        }
        self.choose(&[
            json!({ "filterableAttributes": ["price", "color", "stock", "size"] }),
            json!({ "filterableAttributes": ["price", "stock", "size"], "versionAttribute": VERSION_ATTRIBUTE }),
            json!({ "filterableAttributes": ["*"], "searchableAttributes": ["name"] }),
            json!({ "filterableAttributes": ["price"], "searchableAttributes": null }),
            json!({ "versionAttribute": VERSION_ATTRIBUTE }),
            json!({ "versionAttribute": "revision" }),
            json!({ "versionAttribute": null }),
            json!({ "typoTolerance": { "minWordSizeForTypos": { "oneTypo": 20 } } }),
            json!({ "unknownSetting": 1 }),
        ])
    }

    pub fn generate_task(&mut self) -> Task {
        use IndexOperation::*;
        let other_uid = self.choose(&INDEX_UIDS).to_owned();
        let index_uid = self.choose(&[INDEX_UIDS[0], INDEX_UIDS[0], &*other_uid]).to_owned();
        let other_uid = if other_uid == index_uid { INDEX_UIDS[1].to_owned() } else { other_uid };
        let primary_key = self.random.random_bool(0.5).then(|| self.generate_primary_key());
        match self.random.random_range(0..100) {
            0..55 => self.generate_write(index_uid),
            55..65 => Task::new(
                DeleteDocumentsById { index_uid, version: self.generate_parameter(0.3) },
                Value::from_iter((0..self.choose(&[1, 1, 5])).map(|_| self.generate_id())),
            ),
            65..77 => Task::new(
                DeleteDocumentsByFilter { index_uid, version: self.generate_parameter(0.3) },
                json!(self.generate_filter()),
            ),
            77..81 => Task::new(DeleteAllDocuments { index_uid }, ""),
            81 => Task::new(DeleteIndex { index_uid }, ""),
            82 => Task::new(CreateIndex { index_uid, primary_key }, ""),
            83..86 => {
                let new_index_uid = self.random.random_bool(0.3).then_some(other_uid);
                Task::new(UpdateIndex { index_uid, primary_key, new_index_uid }, "")
            }
            86 if other_uid != index_uid => {
                let swap = IndexSwap {
                    indexes: (index_uid, other_uid),
                    rename: self.random.random_bool(0.3),
                };
                Task::new(SwapIndexes { swaps: vec![swap] }, "")
            }
            _ => Task::new(
                UpdateSettings { index_uid, allow_index_creation: self.random.random_bool(0.9) },
                self.generate_settings(),
            ),
        }
    }
}
