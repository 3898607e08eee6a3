//! Appends JSON to a response buffer.

use std::time::Instant;

use serde::Serialize;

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
