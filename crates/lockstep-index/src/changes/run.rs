//! The ids that one task changes, as front-coded runs.
//!
//! An entry's *key* orders it within its task: first the rows of the payload, then the documents of
//! the selection by their sequence. Its lowest bit is set for a deletion.

use std::sync::Arc;

use lockstep_codec::encoding::{read_varint, write_varint};

const FIRST_SELECTION_RANK: u64 = 1 << 32;

/// Entries with ascending keys. Each has the difference from the previous key, the length of the
/// prefix that it shares with the previous id, and the length and the bytes of the rest of its id.
#[derive(Clone, Default)]
pub(super) struct Run {
    pub first_key: u64,
    pub last_key: u64,
    pub bytes: Vec<u8>,
}

/// A signed sum of runs, in which each key counts zero or one times.
#[derive(Clone, Default)]
pub(crate) struct ChangedIds {
    /// Each with whether it is subtracted.
    closed_runs: Vec<(Arc<Run>, bool)>,
    open_run: Run,
    last_id: Vec<u8>,
}

impl ChangedIds {
    pub fn is_empty(&self) -> bool {
        self.closed_runs.is_empty() && self.open_run.bytes.is_empty()
    }

    /// Adds the escaped `id` of a row of the payload.
    #[inline]
    pub fn push_row(&mut self, row: u32, id: &str, is_deleted: bool) {
        self.push_entry(u64::from(row) << 1 | u64::from(is_deleted), id.as_bytes());
    }

    /// Adds the escaped `id` of a stored document that no row names.
    #[inline]
    pub fn push_selected(&mut self, sequence: u64, id: &str, is_deleted: bool) {
        let key = (FIRST_SELECTION_RANK + sequence) << 1 | u64::from(is_deleted);
        self.push_entry(key, id.as_bytes());
    }

    fn push_entry(&mut self, key: u64, id: &[u8]) {
        let difference = key.checked_sub(self.open_run.last_key).map(u32::try_from);
        let difference = match difference {
            Some(Ok(difference)) if !self.open_run.bytes.is_empty() => difference,
            _ => {
                self.close_run();
                self.open_run.first_key = key;
                self.open_run.bytes.reserve(256);
                0
            }
        };
        let Run { last_key, bytes, .. } = &mut self.open_run;
        let shared_length = self.last_id.iter().zip(id).take_while(|(old, new)| old == new).count();
        let suffix = &id[shared_length..];
        for value in [difference, shared_length as u32, suffix.len() as u32] {
            write_varint(bytes, value);
        }
        bytes.extend_from_slice(suffix);
        *last_key = key;
        self.last_id.truncate(shared_length);
        self.last_id.extend_from_slice(suffix);
    }

    fn close_run(&mut self) {
        if !self.open_run.bytes.is_empty() {
            self.closed_runs.push((Arc::new(std::mem::take(&mut self.open_run)), false));
        }
        self.last_id.clear();
    }

    pub fn add_ids(&mut self, mut other: Self) {
        other.close_run();
        self.closed_runs.append(&mut other.closed_runs);
    }

    pub fn subtract_ids(&mut self, mut other: Self) {
        other.close_run();
        let runs = other.closed_runs.into_iter();
        self.closed_runs.extend(runs.map(|(run, is_subtracted)| (run, !is_subtracted)));
    }

    /// Iterates over the runs, each with whether it is subtracted.
    pub(super) fn iterate_runs(&self) -> impl Iterator<Item = (&Run, bool)> {
        let open_run = Some((&self.open_run, false)).filter(|(run, _)| !run.bytes.is_empty());
        self.closed_runs.iter().map(|(run, is_subtracted)| (&**run, *is_subtracted)).chain(open_run)
    }
}

pub(super) fn is_deletion_key(key: u64) -> bool {
    key & 1 == 1
}

/// Reads the entries of a run in order.
pub(super) struct RunDecoder<'a> {
    bytes: &'a [u8],
    offset: usize,
    pub key: u64,
    pub id: Vec<u8>,
}

impl<'a> RunDecoder<'a> {
    /// The decoder stands before the first entry.
    pub fn new(first_key: u64, bytes: &'a [u8]) -> Self {
        Self { bytes, offset: 0, key: first_key, id: Vec::new() }
    }

    /// Returns `false` after the last entry.
    pub fn read_next_entry(&mut self) -> bool {
        if self.offset == self.bytes.len() {
            return false;
        }
        let [difference, shared_length, suffix_length] =
            [(); 3].map(|()| read_varint(self.bytes, &mut self.offset) as usize);
        self.key += difference as u64;
        self.id.truncate(shared_length);
        self.id.extend_from_slice(&self.bytes[self.offset..][..suffix_length]);
        self.offset += suffix_length;
        true
    }
}
