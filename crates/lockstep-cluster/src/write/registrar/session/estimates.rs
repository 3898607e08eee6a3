//! Repeats the cost estimate of a write once the earlier writes that can raise it are applied.
//!
//! An estimate reads the leader's published version. A small update of documents that a pending
//! feed or swap brings into the index would otherwise be indexed by every applier, unprepared.

use std::collections::BTreeSet;

use lockstep_tasks::{Reply, TaskType};
use lockstep_types::TaskUid;
use tokio::time::Instant;

use super::Session;
use crate::apply::TaskCost;
use crate::write::registrar::entry::{Entry, Listing, WriteState};
use crate::write::registrar::order::Position;

/// A proposed write that can raise the cost of others, and is not in the published version.
struct PendingChange {
    position: Position,
    index_uids: Vec<String>,
    /// If set, it delays only the later listed writes below this position.
    delayed_end: Option<Position>,
    /// Its uid, and the deadline for its application, once it is registered.
    registration: Option<(TaskUid, Instant)>,
    is_rejected: bool,
    waiters: BTreeSet<Position>,
}

#[derive(Default)]
pub(super) struct PendingChanges {
    /// In log order.
    changes: Vec<PendingChange>,
    /// The number of changes that have left `changes`.
    revision: u64,
    /// The common deadline of all medium feeds that finish before the leader applies them, so that a
    /// slow leader delays the queue once. It is cleared when the queue is empty and the leader is current.
    lag_deadline: Option<Instant>,
}

impl PendingChanges {
    /// `next_position` is above that of every write so far.
    pub fn record_proposal(&mut self, entry: &Entry, position: Position, next_position: Position) {
        let submission = entry.get_submission();
        // Only a queued write can fall behind so many medium feeds that they add up to a large one.
        let delayed_end = match (submission.record.operation.task_type(), entry.estimate.cost) {
            (TaskType::IndexSwap | TaskType::IndexUpdate, _) | (_, TaskCost::Large) => None,
            (TaskType::DocumentAdditionOrUpdate, TaskCost::Medium) => Some(next_position),
            _ => return,
        };
        let (index_uids, (registration, is_rejected, waiters)) =
            (submission.index_uids.clone(), Default::default());
        self.changes.push(PendingChange {
            position,
            index_uids,
            delayed_end,
            registration,
            is_rejected,
            waiters,
        });
    }

    /// Takes the `reply` to the `RegisterTask` of the write at `position`.
    pub fn record_reply(&mut self, position: Position, reply: &Reply, deadline: Instant) {
        for change in self.changes.iter_mut().filter(|change| change.position == position) {
            match reply {
                Reply::Task(task) => change.registration = Some((task.uid, deadline)),
                _ => change.is_rejected = true,
            }
        }
    }

    pub fn has_waiters(&self) -> bool {
        self.changes.iter().any(|change| !change.waiters.is_empty())
    }
}

impl Session<'_> {
    pub(super) fn estimate_cost(&mut self, position: Position) {
        let entry = self.entries.get_mut(&position).expect("the write is pending");
        let cost = entry.get_submission().estimate_cost(&self.registrar.preparer);
        entry.estimate.revision = self.pending_changes.revision;
        if cost > entry.estimate.cost {
            entry.estimate.cost = cost;
            if matches!(entry.state, WriteState::Ready) {
                entry.state = WriteState::Unprepared;
            }
        }
    }

    /// Returns whether the write's cost is final. Only an unobstructed write is estimated again.
    pub(super) fn refresh_estimate(&mut self, position: Position, is_unobstructed: bool) -> bool {
        let entry = self.entries.get_mut(&position).expect("the write is pending");
        let submission = entry.get_submission().clone();
        let depends_on_index = entry.estimate.cost != TaskCost::Large
            && !entry.has_preparation()
            && submission.get_index_operation().is_some_and(|it| it.has_write_set())
            && submission.upload.is_some()
            && !submission.has_staged_payload();
        if !depends_on_index {
            return true;
        }
        let change = self.pending_changes.changes.iter_mut().rfind(|change| {
            let is_delaying = match change.delayed_end {
                Some(end) => {
                    (change.position..end).contains(&position) && entry.listing != Listing::Unlisted
                }
                // Later writes delay this one once, so they cannot starve it.
                None => {
                    change.position < position
                        || !entry.estimate.has_waited
                        || change.waiters.contains(&position)
                }
            };
            is_delaying && change.index_uids.iter().any(|uid| submission.index_uids.contains(uid))
        });
        if let Some(change) = change {
            if is_unobstructed || entry.listing == Listing::Unlisted {
                change.waiters.insert(position);
            }
            entry.estimate.has_waited |= is_unobstructed && change.position > position;
            return false;
        }
        if is_unobstructed && entry.estimate.revision != self.pending_changes.revision {
            self.estimate_cost(position);
        }
        true
    }

    /// Removes the changes that are applied, rejected or past their deadline.
    pub(super) fn remove_applied_changes(&mut self) {
        let (preparer, consensus) = (&self.registrar.preparer, &self.registrar.context.consensus);
        let PendingChanges { changes, revision, lag_deadline } = &mut self.pending_changes;
        let get_finished_uid =
            || consensus.read_state(|state| Some(state.last_finished_position()?.task_uid));
        lag_deadline.take_if(|_| {
            self.listed_count == 0
                && get_finished_uid().is_none_or(|uid| !preparer.is_task_pending(uid))
        });
        let is_finished = |change: &mut PendingChange| {
            let is_pending = change.registration.is_none_or(|(uid, deadline)| {
                Instant::now() < deadline
                    && preparer.is_task_pending(uid)
                    && (change.delayed_end.is_none()
                        || get_finished_uid() < Some(uid)
                        || Instant::now() < *lag_deadline.get_or_insert(deadline))
            });
            change.is_rejected || !is_pending
        };
        for change in changes.extract_if(.., is_finished) {
            *revision += 1;
            change.waiters.into_iter().for_each(|position| self.order.wake_write(position));
        }
    }
}
