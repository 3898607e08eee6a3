//! The records of the change log. Each has the length of its header in two bytes, the checksum of
//! the header in four, the header, and for a run its entries. Records can be concatenated.

use lockstep_types::{AppliedPosition, TaskUid, TimestampMicros};
use serde::{Deserialize, Serialize};

use crate::storage::raise_corruption;

const PREFIX_BYTES: usize = 6;

/// Identifies the end of a batch in one history of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchMark {
    pub task_uid: TaskUid,
    /// The first bytes of the state digest.
    pub digest_prefix: [u8; 8],
    /// The time of the last task, or 0 if it is unknown.
    pub enqueued_at: TimestampMicros,
}

impl BatchMark {
    /// The mark's time is unknown.
    pub fn from_position(position: AppliedPosition) -> Self {
        let digest_prefix = *position.digest.0.first_chunk().expect("a digest has 32 bytes");
        Self { task_uid: position.task_uid, digest_prefix, enqueued_at: 0 }
    }

    pub fn matches_mark(&self, other: &Self) -> bool {
        (self.task_uid, self.digest_prefix) == (other.task_uid, other.digest_prefix)
            && (self.enqueued_at == other.enqueued_at
                || self.enqueued_at.min(other.enqueued_at) == 0)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RunHeader {
    pub is_subtracted: bool,
    pub first_key: u64,
    pub last_key: u64,
    pub byte_count: usize,
    pub checksum: [u8; 4],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Header<'a> {
    Mark(BatchMark),
    /// Any document of the index may have changed.
    Reset {
        task_uid: TaskUid,
        index_uid: &'a str,
        key: u64,
    },
    Run {
        task_uid: TaskUid,
        index_uid: &'a str,
        run: RunHeader,
    },
}

pub(super) fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    (twox_hash::XxHash3_64::oneshot(bytes) as u32).to_le_bytes()
}

pub(super) fn verify_checksum(bytes: &[u8], expected: [u8; 4]) {
    if compute_checksum(bytes) != expected {
        raise_corruption("a record of the change log does not match its checksum".to_owned());
    }
}

pub(super) fn append_record(output: &mut Vec<u8>, header: Header, entries: &[u8]) {
    let start = output.len();
    output.extend_from_slice(&[0; PREFIX_BYTES]);
    *output = postcard::to_extend(&header, std::mem::take(output)).expect("a header is encodable");
    let (prefix, encoded) = output[start..].split_at_mut(PREFIX_BYTES);
    let length = u16::try_from(encoded.len()).expect("a task record is under 2 KiB");
    prefix[..2].copy_from_slice(&length.to_le_bytes());
    prefix[2..].copy_from_slice(&compute_checksum(encoded));
    output.extend_from_slice(entries);
}

/// Iterates over the verified headers in `bytes`, each with its unverified entries.
pub(super) fn iterate_records(mut bytes: &[u8]) -> impl Iterator<Item = (Header<'_>, &[u8])> {
    std::iter::from_fn(move || {
        let (&[low, high, checksum @ ..], rest) = bytes.split_first_chunk::<PREFIX_BYTES>()?;
        let length = usize::from(u16::from_le_bytes([low, high]));
        let (encoded, rest) = rest.split_at_checked(length).unwrap_or((&[], rest));
        verify_checksum(encoded, checksum);
        let header = postcard::from_bytes(encoded).expect("the header has passed its checksum");
        let byte_count = if let Header::Run { run, .. } = header { run.byte_count } else { 0 };
        let entries;
        (entries, bytes) = rest.split_at(byte_count);
        Some((header, entries))
    })
}
