//! The opaque position that a consumer passes from one page to the next.

use std::num::NonZero;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use lockstep_index::{BatchMark, ChangePosition};
use lockstep_tasks::TaskState;
use serde::{Deserialize, Serialize};

/// Precedes the fields, which have no names. Consumers store cursors across upgrades.
const FORMAT_VERSION: u8 = 1;

type ShortHash = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub position: ChangePosition,
    /// The last finished batch when the cursor was issued. The consumer may have read its documents.
    pub mark: Option<BatchMark>,
    pub recovery_hash: ShortHash,
}

fn hash_bytes(bytes: &[u8]) -> ShortHash {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Changes with every disaster recovery, since each one skips task uids, and with the history's epoch.
pub(super) fn hash_recoveries(state: &TaskState) -> ShortHash {
    let mut bytes = postcard::to_stdvec(state.skipped_task_uids()).expect("ranges are encodable");
    // The cursors of release 0.4.0 have no epoch.
    bytes.extend(
        NonZero::new(state.get_history_epoch()).iter().flat_map(|it| it.get().to_le_bytes()),
    );
    hash_bytes(&bytes)
}

impl Cursor {
    pub fn encode(&self) -> String {
        let mut bytes = postcard::to_stdvec(&(FORMAT_VERSION, self)).expect("it is encodable");
        bytes.extend(hash_bytes(&bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn decode(text: &str) -> Result<Self, String> {
        let decode = || {
            let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
            let (content, checksum) = bytes.split_last_chunk()?;
            let (version, cursor): (u8, Self) = postcard::from_bytes(content).ok()?;
            (version == FORMAT_VERSION && hash_bytes(content) == *checksum).then_some(cursor)
        };
        decode().ok_or_else(|| "expected `now`, or the `next` value of an earlier page".to_owned())
    }
}
