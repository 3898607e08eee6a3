//! The recent changes of one lane, from which cached rows and histograms are updated.

use std::collections::VecDeque;
use std::sync::Arc;

/// Identifies one update in the process. Data that no update has changed has the stamp 0.
pub(crate) type UpdateStamp = u64;

/// An update copies the list of the earlier ones.
const MAX_UPDATE_COUNT: usize = 512;
/// A log has at most one change for this many documents, which bounds its memory.
const MIN_DOCUMENTS_PER_CHANGE: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct CodeChange {
    pub ordinal: u32,
    pub old_code: u16,
    pub new_code: u16,
}

#[derive(Clone, Default)]
pub(super) struct ChangeLog {
    /// The stamp of the lane before `updates`.
    first_stamp: UpdateStamp,
    /// Oldest first.
    updates: VecDeque<(UpdateStamp, Arc<[CodeChange]>)>,
    change_count: usize,
}

impl ChangeLog {
    /// The largest number of changes in the log of a segment of `document_count` documents.
    pub fn compute_capacity(document_count: u32) -> usize {
        document_count as usize / MIN_DOCUMENTS_PER_CHANGE
    }

    /// Equal stamps denote equal codes.
    pub fn get_stamp(&self) -> UpdateStamp {
        self.updates.back().map_or(self.first_stamp, |(stamp, _)| *stamp)
    }

    /// `changes` may be incomplete if they exceed `capacity`.
    pub fn append_update(&mut self, stamp: UpdateStamp, changes: &[CodeChange], capacity: usize) {
        self.change_count += changes.len();
        self.updates.push_back((stamp, changes.into()));
        while (self.change_count > capacity || self.updates.len() > MAX_UPDATE_COUNT)
            && let Some((stamp, changes)) = self.updates.pop_front()
        {
            (self.first_stamp, self.change_count) = (stamp, self.change_count - changes.len());
        }
    }

    /// Iterates over the changes after `stamp`, oldest first. Returns `None` if the lane does not
    /// descend from that stamp, or if the changes are more than `max_count` or no longer known.
    pub fn iterate_changes(
        &self,
        stamp: UpdateStamp,
        max_count: usize,
    ) -> Option<impl Iterator<Item = &CodeChange> + Clone> {
        let start = match stamp == self.first_stamp {
            true => 0,
            false => self.updates.binary_search_by_key(&stamp, |(stamp, _)| *stamp).ok()? + 1,
        };
        let updates = self.updates.range(start..).map(|(_, changes)| &changes[..]);
        (updates.clone().map(<[_]>::len).sum::<usize>() <= max_count).then(|| updates.flatten())
    }
}
