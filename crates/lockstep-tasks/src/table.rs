//! An ordered map that remembers which keys changed, for incremental persistence.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use bytes::Bytes;
use lockstep_types::encoding::{self, decode_tagged, encode_tagged};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::slab::Slab;

/// A record to store, or to delete when `value` is `None`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordChange {
    pub key: Vec<u8>,
    pub value: Option<Vec<u8>>,
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("task state record has an invalid key {0:02x?}")]
    Key(Vec<u8>),
    #[error("task state record has an invalid value: {0}")]
    Value(#[from] encoding::DecodeError),
    #[error("task state record of format version 1 has an invalid value: {0}")]
    Version1Value(#[from] postcard::Error),
}

/// A key whose encoding preserves its order, so that consecutive uids share storage pages.
pub(crate) trait RecordKey: Ord + Clone {
    fn encode_key(&self, output: &mut Vec<u8>);
    fn decode_key(bytes: &[u8]) -> Option<Self>;
}

impl RecordKey for u64 {
    fn encode_key(&self, output: &mut Vec<u8>) {
        output.extend(self.to_be_bytes());
    }
    fn decode_key(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self::from_be_bytes)
    }
}

impl RecordKey for u128 {
    fn encode_key(&self, output: &mut Vec<u8>) {
        output.extend(self.to_be_bytes());
    }
    fn decode_key(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self::from_be_bytes)
    }
}

impl RecordKey for String {
    fn encode_key(&self, output: &mut Vec<u8>) {
        output.extend(self.as_bytes());
    }
    fn decode_key(bytes: &[u8]) -> Option<Self> {
        Self::from_utf8(bytes.to_vec()).ok()
    }
}

pub(crate) fn compress_value(value: &impl Serialize, slab: &mut Slab) -> Bytes {
    let compressed = zstd::bulk::compress(&encode_tagged(value), 1);
    slab.copy_bytes(&compressed.expect("compressing into a vector cannot fail"))
}

pub(crate) fn decompress_value<T: DeserializeOwned>(bytes: &[u8]) -> T {
    let encoded = zstd::decode_all(bytes).expect("the record's checksum was verified");
    decode_tagged(&encoded).expect("the record's checksum was verified")
}

#[derive(Clone, Debug)]
pub(crate) struct Table<K, V> {
    rows: BTreeMap<K, V>,
    changed_keys: BTreeSet<K>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), changed_keys: BTreeSet::new() }
    }
}

impl<K, V> Deref for Table<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<K: RecordKey, V: Serialize + DeserializeOwned> Table<K, V> {
    pub fn insert(&mut self, key: K, value: V) {
        self.changed_keys.insert(key.clone());
        self.rows.insert(key, value);
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let value = self.rows.get_mut(key)?;
        self.changed_keys.insert(key.clone());
        Some(value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let value = self.rows.remove(key)?;
        self.changed_keys.insert(key.clone());
        Some(value)
    }

    pub fn pop_first(&mut self) -> Option<V> {
        let (key, value) = self.rows.pop_first()?;
        self.changed_keys.insert(key);
        Some(value)
    }

    fn build_record(tag: u8, key: &K, value: Option<&V>) -> RecordChange {
        let mut encoded_key = vec![tag];
        key.encode_key(&mut encoded_key);
        RecordChange { key: encoded_key, value: value.map(encode_tagged) }
    }
}

/// The persistence of a table. `tag` is the first byte of its record keys.
pub(crate) trait StoredTable {
    fn drain_changes(&mut self, tag: u8, changes: &mut Vec<RecordChange>);
    fn to_records(&self, tag: u8) -> Box<dyn Iterator<Item = RecordChange> + '_>;
    fn load_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError>;
}

impl<K: RecordKey, V: Serialize + DeserializeOwned> StoredTable for Table<K, V> {
    fn drain_changes(&mut self, tag: u8, changes: &mut Vec<RecordChange>) {
        for key in std::mem::take(&mut self.changed_keys) {
            changes.push(Self::build_record(tag, &key, self.rows.get(&key)));
        }
    }

    fn to_records(&self, tag: u8) -> Box<dyn Iterator<Item = RecordChange> + '_> {
        Box::new(self.rows.iter().map(move |(key, row)| Self::build_record(tag, key, Some(row))))
    }

    fn load_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let key = K::decode_key(key).ok_or_else(|| DecodeError::Key(key.to_vec()))?;
        self.rows.insert(key, decode_tagged(value)?);
        Ok(())
    }
}
