//! The node's most recent writes that got an error instead of a task.

use std::collections::VecDeque;

use lockstep_types::{ApiError, ErrorCode};
use parking_lot::Mutex;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::request::Request;
use crate::timestamp::{DateTimeText, format_timestamp, get_current_timestamp};

const MAX_ENTRY_COUNT: usize = 100;
const MAX_TEXT_BYTES: usize = 1024;

#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(crate) struct RefusedWrite {
    /// The last time, if `count` is above 1.
    #[schemars(with = "DateTimeText")]
    pub refused_at: String,
    node: String,
    /// The method and the path.
    request: String,
    /// `null` for the master key.
    api_key_uid: Option<String>,
    code: String,
    message: String,
    count: u64,
}

#[derive(Default)]
pub(crate) struct RefusedWrites(Mutex<VecDeque<RefusedWrite>>);

fn truncate_text(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_TEXT_BYTES)].to_owned()
}

impl RefusedWrites {
    /// Repetitions share an entry, so that a burst does not displace the other entries.
    pub(crate) fn record_refusal(&self, node_name: &str, request: &Request, error: &ApiError) {
        let mut entry = RefusedWrite {
            refused_at: format_timestamp(get_current_timestamp()).0,
            node: node_name.to_owned(),
            request: truncate_text(&format!("{} {}", request.head.method, request.head.uri.path())),
            api_key_uid: request.credential.get_key_uid().map(str::to_owned),
            code: error.code.as_str().to_owned(),
            message: truncate_text(&error.message),
            count: 1,
        };
        let is_repetition = |earlier: &RefusedWrite| {
            (earlier.code == entry.code && earlier.api_key_uid == entry.api_key_uid)
                && earlier.request == entry.request
                && (error.code == ErrorCode::TooManyRequests || earlier.message == entry.message)
        };
        let mut entries = self.0.lock();
        let earlier =
            entries.iter().position(is_repetition).and_then(|index| entries.remove(index));
        entry.count += earlier.map_or(0, |earlier| earlier.count);
        entries.truncate(MAX_ENTRY_COUNT - 1);
        entries.push_front(entry);
    }

    pub(crate) fn list_entries(&self) -> Vec<RefusedWrite> {
        self.0.lock().iter().cloned().collect()
    }
}
