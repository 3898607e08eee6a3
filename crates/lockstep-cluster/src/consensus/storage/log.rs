//! The Raft log, the vote and the node's identity in memory, and their storage records.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use lockstep_runtime::ClusterId;
use lockstep_tasks::RecordChange;
use lockstep_types::NodeId;
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use super::marker::LogPoint;
use super::record_file::{Records, StoreError};
use crate::consensus::types::{Entry, LogId, Vote, build_log_id};

/// Sorts after the entries, whose keys are their big-endian indexes.
const HEADER_KEY: &[u8] = &[0xfe];
/// Bounds the delay that a large purge adds to the appends in the same commit.
const MAX_DELETIONS_PER_COMMIT: u64 = 1024;
const MAX_RECENT_ENTRY_COUNT: usize = 1024;
/// The number of terms for which a leader can tell whether a purged entry is in its history.
const MAX_PURGED_TERM_COUNT: usize = 32;
/// The number of restarts at an unrecorded address through which a lagging node keeps its id.
const MAX_MOVE_ID_COUNT: usize = 256;

/// Stored with the log and the vote, so that a node which loses either also loses its id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub name: String,
    pub node_id: NodeId,
    pub cluster_id: Option<ClusterId>,
    /// Whether the data directory held remains of a cluster when this id was generated. Such a
    /// node never confirms that it is empty when a cluster forms.
    pub has_earlier_data: bool,
    /// Whether `node_id` has been in a committed membership.
    pub is_admitted: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogHeader {
    pub identity: Identity,
    pub vote: Option<Vote>,
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
    /// The term and the index of the first known entry of each recent term among the purged entries.
    pub purged_term_starts: Vec<(u64, u64)>,
    /// Whether another running node has taken over this node's membership. It then never rejoins.
    #[serde(default)]
    pub is_superseded: bool,
    /// The ids of the address changes that this node has most recently asked for, oldest first.
    #[serde(default)]
    pub move_ids: Vec<u64>,
}

impl LogHeader {
    pub fn get_term(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.leader_id.term)
    }

    pub fn add_move_id(&mut self, move_id: u64) {
        self.move_ids.push(move_id);
        self.move_ids.drain(..self.move_ids.len().saturating_sub(MAX_MOVE_ID_COUNT));
    }
}

#[derive(Default)]
pub struct Log {
    pub header: LogHeader,
    /// Changes whenever the newest membership in the log may have changed.
    pub membership_revision: u64,
    /// Encoded entries with consecutive indexes.
    entries: VecDeque<(LogId, Box<[u8]>)>,
    /// The last of `entries`, decoded. The stream of each follower and the state machine read them.
    recent_entries: VecDeque<Entry>,
    /// The indexes that the file holds once every change taken so far is committed.
    stored_indexes: Range<u64>,
    /// The lowest index that was appended or truncated since the last `take_changes`.
    first_changed_index: Option<u64>,
}

impl Log {
    /// Returns `None` for a new file.
    pub fn from_records(records: &Records) -> Result<Option<Self>, StoreError> {
        let Some((_, header)) = records.iter().find(|(key, _)| *key == HEADER_KEY) else {
            return Ok(None);
        };
        let mut log = Self::default();
        for (_, value) in records.iter().filter(|(key, _)| *key != HEADER_KEY) {
            log.append_entry(&decode_tagged(value)?)
                .map_err(|error| StoreError::Corrupt(error.to_string()))?;
        }
        log.stored_indexes = log.get_indexes();
        log.first_changed_index = None;
        log.header = decode_tagged(header)?;
        log.drop_purged_entries();
        Ok(Some(log))
    }

    /// Returns the content of a new file, and counts it as stored.
    pub fn take_all_records(&mut self) -> Records {
        self.stored_indexes = self.get_indexes();
        self.first_changed_index = None;
        self.build_records(self.get_indexes()).collect()
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(|(log_id, _)| *log_id).or(self.header.purged)
    }

    pub fn get_point(&self) -> LogPoint {
        let Identity { cluster_id, node_id, .. } = self.header.identity;
        let (term, last_log_id) = (self.header.get_term(), self.get_last_log_id());
        LogPoint { cluster_id, node_id, term, last_log_id }
    }

    /// Returns the first known entry of each recent term, purged or not, in log order.
    pub fn list_term_starts(&self) -> Vec<LogId> {
        let purged = self.header.purged_term_starts.iter();
        let mut starts: Vec<_> = purged.map(|(term, index)| build_log_id(*term, *index)).collect();
        starts.extend(self.header.purged);
        let mut offset = 0;
        while let Some((start, _)) = self.entries.get(offset) {
            starts.push(*start);
            offset = self.entries.partition_point(|(id, _)| id.leader_id <= start.leader_id);
        }
        starts.dedup_by_key(|start| start.leader_id);
        starts
    }

    /// Whether an entry or the purge marker has exactly `log_id`.
    pub fn contains_log_id(&self, log_id: LogId) -> bool {
        self.header.purged == Some(log_id)
            || self.select_entries(log_id.index..log_id.index + 1).any(|entry| entry.0 == log_id)
    }

    /// Returns the entries of `indexes` that the log holds.
    pub fn read_entries(&self, indexes: Range<u64>) -> impl DoubleEndedIterator<Item = Entry> {
        let first_recent_index = self.get_indexes().end - self.recent_entries.len() as u64;
        self.select_entries(indexes).map(move |(log_id, bytes)| {
            match log_id.index.checked_sub(first_recent_index) {
                Some(offset) => self.recent_entries[offset as usize].clone(),
                None => decode_tagged(bytes).expect("this process encoded the entry"),
            }
        })
    }

    /// Refuses a gap, which openraft 0.10.2 does not check for.
    pub fn append_entry(&mut self, entry: &Entry) -> io::Result<()> {
        let index = entry.log_id.index;
        if let Some(last) = self.get_last_log_id()
            && index != last.index + 1
        {
            return Err(io::Error::other(format!("entry {index} follows entry {}", last.index)));
        }
        self.entries.push_back((entry.log_id, encode_tagged(entry).into()));
        self.membership_revision += u64::from(matches!(entry.payload, EntryPayload::Membership(_)));
        if self.recent_entries.len() == MAX_RECENT_ENTRY_COUNT {
            self.recent_entries.pop_front();
        }
        self.recent_entries.push_back(entry.clone());
        self.mark_changed(index);
        Ok(())
    }

    pub fn truncate_from(&mut self, index: u64) {
        while self.entries.pop_back_if(|(log_id, _)| log_id.index >= index).is_some() {}
        while self.recent_entries.pop_back_if(|it| it.log_id.index >= index).is_some() {}
        self.membership_revision += 1;
        self.mark_changed(index);
    }

    pub fn purge_through(&mut self, log_id: LogId) {
        if log_id.index >= self.header.purged.next_index() {
            // A snapshot skips entries whose terms this node has never seen.
            let mut starts = self.list_term_starts();
            starts.retain(|start| start.index <= log_id.index && self.contains_log_id(log_id));
            let recent = &starts[starts.len().saturating_sub(MAX_PURGED_TERM_COUNT)..];
            self.header.purged_term_starts =
                recent.iter().map(|start| (start.leader_id.term, start.index)).collect();
            self.header.purged = Some(log_id);
            self.membership_revision += 1;
            self.drop_purged_entries();
        }
    }

    /// Whether the file still holds purged entries.
    pub fn has_pending_deletions(&self) -> bool {
        !self.stored_indexes.is_empty() && self.stored_indexes.start < self.get_indexes().start
    }

    /// Returns the changes that bring the file up to date. They keep its indexes consecutive.
    pub fn take_changes(&mut self) -> Vec<RecordChange> {
        let (stored, current) = (self.stored_indexes.clone(), self.get_indexes());
        let first_changed = self.first_changed_index.take().unwrap_or(u64::MAX).min(stored.end);
        let (deleted_prefix, written) = if stored.is_empty() || first_changed < current.start {
            self.stored_indexes = current.clone();
            (stored.start..stored.end.min(current.start), current.clone())
        } else {
            let first_kept = current.start.min(stored.start + MAX_DELETIONS_PER_COMMIT);
            self.stored_indexes = first_kept..current.end;
            (stored.start..first_kept, first_changed..current.end)
        };
        deleted_prefix
            .chain(current.end.max(stored.start)..stored.end)
            .map(|index| RecordChange { key: index.to_be_bytes().into(), value: None })
            .chain(self.build_records(written))
            .collect()
    }

    fn get_indexes(&self) -> Range<u64> {
        let end = self.get_last_log_id().next_index();
        end - self.entries.len() as u64..end
    }

    fn select_entries(
        &self,
        indexes: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = &(LogId, Box<[u8]>)> {
        let held = self.get_indexes();
        let start = indexes.start.clamp(held.start, held.end);
        let end = indexes.end.clamp(start, held.end);
        self.entries.range((start - held.start) as usize..(end - held.start) as usize)
    }

    /// Returns the records of the entries in `indexes`, and the header.
    fn build_records(&self, indexes: Range<u64>) -> impl Iterator<Item = RecordChange> {
        let header = (HEADER_KEY.to_vec(), encode_tagged(&self.header));
        self.select_entries(indexes)
            .map(|(log_id, bytes)| (log_id.index.to_be_bytes().to_vec(), bytes.to_vec()))
            .chain([header])
            .map(|(key, value)| RecordChange { key, value: Some(value) })
    }

    fn drop_purged_entries(&mut self) {
        let first_index = self.header.purged.next_index();
        while self.entries.pop_front_if(|(log_id, _)| log_id.index < first_index).is_some() {}
        while self.recent_entries.pop_front_if(|it| it.log_id.index < first_index).is_some() {}
    }

    fn mark_changed(&mut self, index: u64) {
        self.first_changed_index = Some(self.first_changed_index.unwrap_or(index).min(index));
    }
}
