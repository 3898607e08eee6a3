//! The binary encoding of a list of [`KeyWrite`]s. A key has several writes, and the members of one
//! row have the same versions, so each distinct key and header is stored once. JSON has the plain list.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::dotted_writes::KeyWrite;

type Table<T> = indexmap::IndexSet<T, foldhash::fast::RandomState>;

#[derive(Serialize, Deserialize)]
struct WriteTable<Text> {
    keys: Vec<Text>,
    /// Writes with an empty `key` and `value`.
    headers: Vec<KeyWrite<Text>>,
    /// The index in `keys`, the index in `headers`, and the value of each write.
    entries: Vec<(usize, usize, Text)>,
}

pub(super) fn serialize<Text: AsRef<str> + Serialize, Output: Serializer>(
    writes: &[KeyWrite<Text>],
    serializer: Output,
) -> Result<Output::Ok, Output::Error> {
    if serializer.is_human_readable() {
        return writes.serialize(serializer);
    }
    let (mut keys, mut headers) = (Table::default(), Table::default());
    let entries = Vec::from_iter(writes.iter().map(|write| {
        let header = KeyWrite { key: "", value: "", ..write.map_text(Text::as_ref) };
        let key_index = keys.insert_full(write.key.as_ref()).0;
        (key_index, headers.insert_full(header).0, write.value.as_ref())
    }));
    WriteTable { keys: Vec::from_iter(keys), headers: Vec::from_iter(headers), entries }
        .serialize(serializer)
}

pub(super) fn deserialize<'de, Text: Clone + Deserialize<'de>, Input: Deserializer<'de>>(
    deserializer: Input,
) -> Result<Vec<KeyWrite<Text>>, Input::Error> {
    if deserializer.is_human_readable() {
        return Vec::deserialize(deserializer);
    }
    let WriteTable::<Text> { keys, headers, entries } = WriteTable::deserialize(deserializer)?;
    let writes = entries.into_iter().map(|(key_index, header_index, value)| {
        let (key, header) = (keys.get(key_index)?.clone(), headers.get(header_index)?.clone());
        Some(KeyWrite { key, value, ..header })
    });
    let writes: Option<_> = writes.collect();
    writes.ok_or_else(|| Error::custom("the key or header index of a write is out of bounds"))
}
