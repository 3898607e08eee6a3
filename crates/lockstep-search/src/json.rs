//! Appends JSON to a response buffer.

use std::time::Instant;

use serde::Serialize;
use serde_bytes::Bytes;

pub(crate) fn write_value(output: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(output, value).expect("the value has only string keys");
}

/// Writes a comma unless the enclosing object or array is still empty.
pub(crate) fn write_separator(output: &mut Vec<u8>) {
    if !matches!(output.last(), Some(b'{' | b'[')) {
        output.push(b',');
    }
}

/// Starts an object member.
pub(crate) fn write_key(output: &mut Vec<u8>, key: &str) {
    write_separator(output);
    write_value(output, key);
    output.push(b':');
}

pub(crate) fn write_member(output: &mut Vec<u8>, key: &str, value: &(impl Serialize + ?Sized)) {
    write_key(output, key);
    write_value(output, value);
}

pub(crate) fn write_processing_time(output: &mut Vec<u8>, start_time: Instant) {
    write_member(output, "processingTimeMs", &(start_time.elapsed().as_millis() as u64));
}

/// The elements of a JSON array, each rendered once.
pub(crate) struct RenderedItems {
    pub json: Vec<u8>,
    /// The length of `json` after each element.
    pub ends: Vec<usize>,
}

impl RenderedItems {
    pub fn new(item_count: usize) -> Self {
        const TYPICAL_ITEM_BYTES: usize = 800;
        let mut json = Vec::with_capacity(item_count.min(100) * TYPICAL_ITEM_BYTES);
        json.push(b'[');
        Self { json, ends: Vec::new() }
    }

    pub fn iterate_items(&self) -> impl Iterator<Item = &Bytes> {
        // One byte precedes each element.
        let starts = [0].iter().chain(&self.ends).map(|end| end + 1);
        starts.zip(&self.ends).map(|(start, &end)| Bytes::new(&self.json[start..end]))
    }
}
