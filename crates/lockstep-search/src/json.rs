//! Appends JSON to a response buffer.

use std::time::Instant;

use lockstep_types::{ApiError, ErrorCode};
use serde::Serialize;

/// Largest response body.
pub const MAX_RESPONSE_BYTES: usize = 512 << 20;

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

pub(crate) fn check_response_size(output: &[u8]) -> Result<(), ApiError> {
    if output.len() > MAX_RESPONSE_BYTES {
        let message = format!(
            "The response exceeds {MAX_RESPONSE_BYTES} bytes. Request fewer documents or attributes."
        );
        return Err(ApiError::new(ErrorCode::BadRequest, message));
    }
    Ok(())
}
