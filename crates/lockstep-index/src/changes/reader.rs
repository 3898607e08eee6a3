//! Reads pages of changes in the order of their positions.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use compact_str::CompactString;
use lockstep_types::TaskUid;
use serde::{Deserialize, Serialize};

use super::log::{ChangeLog, Chunk};
use super::record::{BatchMark, Header, RunHeader, iterate_records, verify_checksum};
use super::run::{RunDecoder, is_deletion_key};
use crate::unescape_string;

/// A page ends once its ids have this size.
const MAX_PAGE_ID_BYTES: usize = 4 << 20;

/// A page ends once this many records were read, which takes about 10 ms.
const MAX_SCANNED_RECORD_COUNT: usize = 250_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangePosition {
    pub task_uid: TaskUid,
    /// Orders the changes of the task.
    pub key: u64,
}

impl ChangePosition {
    /// The position before all changes of a task.
    pub fn from_task(task_uid: TaskUid) -> Self {
        Self { task_uid, key: 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    Updated(CompactString),
    Deleted(CompactString),
    /// Any document of the index may have changed.
    Reset,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change(pub ChangePosition, pub Arc<str>, pub ChangeKind);

/// All selected changes from the requested position up to `end`, which is exclusive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangePage {
    pub changes: Vec<Change>,
    pub end: ChangePosition,
}

impl ChangePage {
    /// Combines the pages of two shards from one position. Both have the changes before their split.
    pub fn merge_page(&mut self, other: Self, limit: usize) {
        self.end = self.end.min(other.end);
        self.changes.extend(other.changes);
        self.changes.sort_by_key(|change| change.0);
        self.changes.dedup_by_key(|change| change.0);
        self.end = self.changes.get(limit).map_or(self.end, |change| change.0.min(self.end));
        self.changes.retain(|change| change.0 < self.end);
    }
}

struct PageBuilder {
    start: ChangePosition,
    limit: usize,
    changes: Vec<Change>,
    id_bytes: usize,
}

/// The first position that does not fit the page.
type PageResult = Result<(), ChangePosition>;

impl PageBuilder {
    fn push_change(&mut self, change: Change) -> PageResult {
        if self.changes.len() == self.limit || self.id_bytes >= MAX_PAGE_ID_BYTES {
            return Err(change.0);
        }
        if let ChangeKind::Updated(id) | ChangeKind::Deleted(id) = &change.2 {
            self.id_bytes += id.len();
        }
        self.changes.push(change);
        Ok(())
    }

    /// Adds the sum of the `runs` of one task, and empties them. A run is opened only once the page
    /// has reached its first key.
    fn push_runs(
        &mut self,
        (task_uid, index_uid): (TaskUid, &str),
        runs: &mut Vec<(RunHeader, &[u8])>,
    ) -> PageResult {
        if runs.is_empty() {
            return Ok(());
        }
        let index_uid = Arc::<str>::from(index_uid);
        runs.sort_by_key(|(run, _)| Reverse(run.first_key));
        let mut decoders = Vec::<(RunDecoder, i32)>::new();
        let mut heap = BinaryHeap::<Reverse<(u64, usize)>>::new();
        loop {
            while let Some((run, entries)) = runs.pop_if(|(run, _)| {
                heap.peek().is_none_or(|Reverse((key, _))| run.first_key <= *key)
            }) {
                verify_checksum(entries, run.checksum);
                let mut decoder = RunDecoder::new(run.first_key, entries);
                while decoder.read_next_entry()
                    && (ChangePosition { task_uid, key: decoder.key }) < self.start
                {
                }
                heap.push(Reverse((decoder.key, decoders.len())));
                decoders.push((decoder, if run.is_subtracted { -1 } else { 1 }));
            }
            let Some(&Reverse((key, first_index))) = heap.peek() else { return Ok(()) };
            let id = str::from_utf8(&decoders[first_index].0.id).expect("an id is text");
            let (id, mut count) = (CompactString::from(unescape_string(id)), 0);
            while let Some(&Reverse((next_key, index))) = heap.peek()
                && next_key == key
            {
                heap.pop();
                let (decoder, sign) = &mut decoders[index];
                count += *sign;
                if decoder.read_next_entry() {
                    heap.push(Reverse((decoder.key, index)));
                }
            }
            if count > 0 {
                let kind = match is_deletion_key(key) {
                    true => ChangeKind::Deleted(id),
                    false => ChangeKind::Updated(id),
                };
                let position = ChangePosition { task_uid, key };
                self.push_change(Change(position, index_uid.clone(), kind))?;
            }
        }
    }

    /// Adds the changes in the records `bytes` below the task `end_uid`. Returns the record count.
    fn push_records(
        &mut self,
        bytes: &[u8],
        end_uid: TaskUid,
        is_selected: &impl Fn(&str) -> bool,
    ) -> Result<usize, ChangePosition> {
        let (mut task, mut runs, mut record_count) = ((0, ""), Vec::new(), 0);
        for (header, entries) in iterate_records(bytes) {
            record_count += 1;
            let (task_uid, index_uid, key) = match header {
                Header::Mark(_) => continue,
                Header::Reset { task_uid, index_uid, key } => (task_uid, index_uid, key),
                Header::Run { task_uid, index_uid, run } => (task_uid, index_uid, run.last_key),
            };
            let position = ChangePosition { task_uid, key };
            if task_uid >= end_uid {
                break;
            } else if position < self.start || !is_selected(index_uid) {
                continue;
            } else if task_uid != task.0 {
                self.push_runs(task, &mut runs)?;
            }
            task = (task_uid, index_uid);
            match header {
                Header::Run { run, .. } => runs.push((run, entries)),
                _ => self.push_change(Change(position, index_uid.into(), ChangeKind::Reset))?,
            }
        }
        self.push_runs(task, &mut runs).map(|()| record_count)
    }
}

impl ChangeLog {
    /// Iterates over the chunks from the one that has the task `uid`.
    fn iterate_chunks_from(&self, uid: TaskUid) -> impl Iterator<Item = &Arc<Chunk>> {
        let search = self.chunks.binary_search_by_key(&uid, |it| it.metadata.last_mark.task_uid);
        (search.unwrap_or_else(|index| index)..self.chunks.len()).map(|index| &self.chunks[index])
    }

    /// Returns the mark of the batch that ends with the task `uid`, if that is retained.
    pub fn find_mark(&self, uid: TaskUid) -> Option<BatchMark> {
        if let Some(floor) = self.floor.filter(|floor| floor.task_uid >= uid) {
            return Some(floor).filter(|floor| floor.task_uid == uid);
        }
        let chunk = self.iterate_chunks_from(uid).next()?;
        if chunk.metadata.last_mark.task_uid == uid {
            return Some(chunk.metadata.last_mark);
        }
        iterate_records(&chunk.section.load_full().bytes).find_map(|(header, _)| match header {
            Header::Mark(mark) if mark.task_uid == uid => Some(mark),
            _ => None,
        })
    }

    /// Reads at most `limit` changes of the indexes for which `is_selected` holds. The end of `range`
    /// is the start of a task. Returns `None` if its start is not retained.
    pub fn read_page(
        &self,
        Range { start, end }: Range<ChangePosition>,
        limit: usize,
        is_selected: impl Fn(&str) -> bool,
    ) -> Option<ChangePage> {
        if start.task_uid < self.get_stats().first_task_uid {
            return None;
        }
        let mut builder = PageBuilder { start, limit, changes: Vec::new(), id_bytes: 0 };
        let mut record_count = 0;
        let result = self.iterate_chunks_from(start.task_uid).try_for_each(|chunk| {
            let section = chunk.section.load_full();
            record_count += builder.push_records(&section.bytes, end.task_uid, &is_selected)?;
            let next = ChangePosition::from_task(chunk.metadata.last_mark.task_uid + 1);
            if next >= end || record_count >= MAX_SCANNED_RECORD_COUNT { Err(next) } else { Ok(()) }
        });
        let end = result.err().map_or(end, |position| position.min(end));
        Some(ChangePage { changes: builder.changes, end })
    }
}
