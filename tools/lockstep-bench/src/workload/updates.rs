//! The update stream.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Catalog, Part, Random, Revision, encode_id};

const PRICE_CHANGE_BYTES: u64 = 42;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Adds or replaces whole documents.
    Write,
    /// Sets the price and stock of the documents that exist.
    Price,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum UpdateSize {
    Small,
    Medium,
    Bulk,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdSet {
    List(Vec<u64>),
    Range { start: u64, stride: u64, count: u64 },
}

impl IdSet {
    pub fn iter(&self) -> Box<dyn DoubleEndedIterator<Item = u64> + '_> {
        match self {
            Self::List(ids) => Box::new(ids.iter().copied()),
            Self::Range { start, stride, count } => {
                Box::new((0..*count).map(move |step| start + step * stride))
            }
        }
    }

    pub fn contains(&self, id: u64) -> bool {
        match *self {
            Self::List(ref ids) => ids.contains(&id),
            Self::Range { start, stride, count } => {
                (start..start + stride * count).contains(&id) && (id - start).is_multiple_of(stride)
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// The revision of the values that it writes. 0 is the initial load.
    pub number: u64,
    pub index: u64,
    pub size: UpdateSize,
    pub change: Change,
    pub ids: IdSet,
    /// If it is present, `ids` are rows of that list instead of parts.
    #[serde(default)]
    pub price_list: Option<u64>,
}

impl Update {
    /// Returns the task's `customMetadata`, from which a reader generates the update again.
    pub fn format_label(&self) -> String {
        format!("{}-{}-{:?}", self.number, self.size, self.change)
    }
}

impl Catalog {
    /// Generates a task of a few kilobytes (97%) or of 0.1 to 5 MB (3%).
    pub fn generate_update(&self, index: u64, number: u64) -> Update {
        let random = &mut Random::from_key(&[self.seed, 3, number]);
        if random.sample_percent(3) {
            let size_bytes = 100_000 * (1 + random.sample_zipf(50));
            let change = random.choose_item(&[Change::Write, Change::Price]);
            return Update {
                size: UpdateSize::Medium,
                ..self.generate_bulk_update(index, number, change, size_bytes)
            };
        }
        let index_size = self.compute_index_size(index);
        let (change, count) = match random.sample_below(100) {
            0..75 => (Change::Price, 20 + random.sample_below(100)),
            75..85 => (Change::Delete, 1 + random.sample_below(20)),
            _ => (Change::Write, 2 + random.sample_below(14)),
        };
        let sample_id = |_| match change {
            Change::Write if random.sample_percent(70) => {
                index_size + random.sample_below(index_size)
            }
            Change::Delete if random.sample_percent(90) => random.sample_below(index_size),
            _ => Self::sample_popular_id(random, index_size),
        };
        let mut ids: Vec<_> = (0..count).map(sample_id).collect();
        ids.sort_unstable();
        ids.dedup();
        Update {
            number,
            index,
            size: UpdateSize::Small,
            change,
            ids: IdSet::List(ids),
            price_list: None,
        }
    }

    /// Generates about `size_bytes` of documents or price changes. Documents beyond the index size
    /// are new parts; a price list covers each part at most once.
    pub fn generate_bulk_update(
        &self,
        index: u64,
        number: u64,
        change: Change,
        size_bytes: u64,
    ) -> Update {
        let random = &mut Random::from_key(&[self.seed, 4, number]);
        let index_size = self.compute_index_size(index);
        let count = match change {
            Change::Write => size_bytes.div_ceil(self.get_document_bytes()),
            Change::Price | Change::Delete => {
                size_bytes.div_ceil(PRICE_CHANGE_BYTES).min(index_size)
            }
        };
        let stride = 1 + random.sample_below(index_size / count);
        let start = random.sample_below(index_size.saturating_sub(stride * count));
        Update {
            number,
            index,
            size: UpdateSize::Bulk,
            change,
            ids: IdSet::Range { start, stride, count },
            price_list: None,
        }
    }

    /// The tasks of the initial load of `index`, of about 300 MB each.
    pub fn generate_load(&self, index: u64) -> impl Iterator<Item = Update> + use<> {
        let (size, task_length) =
            (self.compute_index_size(index), 300_000_000 / self.get_document_bytes());
        (0..size).step_by(task_length as usize).map(move |start| {
            let ids = IdSet::Range { start, stride: 1, count: task_length.min(size - start) };
            Update {
                number: 0,
                index,
                size: UpdateSize::Bulk,
                change: Change::Write,
                ids,
                price_list: None,
            }
        })
    }

    /// Appends the JSON value that `update` sends for `id`: a document, a price change or the id.
    pub fn write_update_row(&self, update: &Update, id: u64, output: &mut Vec<u8>) {
        let Update { index, number, .. } = *update;
        match update.change {
            Change::Write => self
                .generate_part(index, id, Revision { text: number, price: number })
                .write_json(self.schema, output),
            Change::Price => {
                let (price_cents, stock) = self.generate_price(index, id, number);
                let part = Part { id, price_cents, stock, ..Part::default() };
                part.write_id(output);
                part.write_price(output);
            }
            Change::Delete => output.extend(itoa::Buffer::new().format(encode_id(id)).bytes()),
        }
    }

    /// Encodes the rows of `update` as a JSON array.
    pub fn encode_update(&self, update: &Update) -> Vec<u8> {
        let contract = update.price_list.map(|list| self.get_contract(list));
        let encode_rows = |ids: &[u64]| {
            let mut output = Vec::new();
            for id in ids {
                output.push(b',');
                match contract {
                    Some(contract) => contract
                        .write_row(*id, update.number, &mut output)
                        .expect("a Vec accepts every write"),
                    None => self.write_update_row(update, *id, &mut output),
                }
            }
            output
        };
        let ids = Vec::from_iter(update.ids.iter());
        let mut output = ids.par_chunks(16_384).map(encode_rows).collect::<Vec<_>>().concat();
        output[0] = b'[';
        output.push(b']');
        output
    }
}
