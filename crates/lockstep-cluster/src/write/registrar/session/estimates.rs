//! Repeats the cost estimate of a write once the earlier writes that can raise it are applied.
//!
//! An estimate reads the leader's published version. A small update of documents that a pending
//! feed or swap brings into the index would otherwise be indexed by every applier, unprepared.

use lockstep_tasks::{Reply, RequestId, TaskType};
use lockstep_types::TaskUid;
use tokio::time::Instant;

use super::Session;
use crate::apply::TaskCost;
use crate::write::entry::{Entry, Listing, Stage, Work};

/// A proposed write that can raise the cost of others, and is not in the published version.
struct PendingChange {
    id: RequestId,
    index_uids: Vec<String>,
    /// Whether a write that is not in the logged queue waits for it too.
    delays_unlisted: bool,
    /// Its uid, and the deadline for its application, once it is registered.
    registration: Option<(TaskUid, Instant)>,
}

#[derive(Default)]
pub(super) struct PendingChanges {
    /// In log order.
    changes: Vec<PendingChange>,
    /// The common deadline of all medium feeds that finish before the leader applies them, so that a
    /// slow leader delays the queue once. It is cleared when the queue is empty and the leader is current.
    lag_deadline: Option<Instant>,
}

impl PendingChanges {
    /// Invalidates the estimates that depend on the write at `offset`, which is being proposed.
    pub fn record_proposal(&mut self, works: &mut [&mut Work], offset: usize) {
        let submission = works[offset].submission.clone().expect("it is being proposed");
        let (id, index_uids) = (submission.request_id, &submission.index_uids);
        // Only a queued write can fall behind so many medium feeds that they add up to a large one.
        let delays_unlisted = match (submission.record.operation.task_type(), works[offset].cost) {
            (TaskType::IndexSwap | TaskType::IndexUpdate, _) | (_, TaskCost::Large) => true,
            (TaskType::DocumentAdditionOrUpdate, TaskCost::Medium) => false,
            _ => return,
        };
        for (other_offset, work) in works.iter_mut().enumerate() {
            // Later writes never extend a wait, so they cannot starve this one.
            let must_wait = match delays_unlisted {
                true => other_offset > offset || work.awaited_change.is_none(),
                false => other_offset > offset && work.listing != Listing::Unlisted,
            };
            if must_wait && work.has_estimate_for(index_uids) {
                work.awaited_change = Some(id);
            }
        }
        let index_uids = index_uids.clone();
        self.changes.push(PendingChange { id, index_uids, delays_unlisted, registration: None });
    }

    /// Takes the `reply` to the `RegisterTask` of write `id`.
    pub fn record_reply(&mut self, id: RequestId, reply: &Reply, deadline: Instant) {
        let is_proposal = |change: &PendingChange| change.id == id && change.registration.is_none();
        let Some(offset) = self.changes.iter().position(is_proposal) else { return };
        match reply {
            Reply::Task(task) => self.changes[offset].registration = Some((task.uid, deadline)),
            _ => drop(self.changes.remove(offset)),
        }
    }

    /// Returns the last change that invalidates the estimate of a write that has just arrived.
    pub fn find_awaited_change(&self, work: &Work) -> Option<RequestId> {
        let mut changes = self.changes.iter().filter(|change| change.delays_unlisted);
        changes.rfind(|change| work.has_estimate_for(&change.index_uids)).map(|change| change.id)
    }
}

impl Work {
    /// Whether `cost` depends on the content of one of `index_uids`, and is not yet acted on.
    fn has_estimate_for(&self, index_uids: &[String]) -> bool {
        let Some(submission) = &self.submission else { return false };
        self.cost != TaskCost::Large
            && !self.has_preparation()
            && submission.get_index_operation().is_some_and(|it| it.has_write_set())
            && submission.index_uids.iter().any(|uid| index_uids.contains(uid))
            && submission.upload.as_ref().is_some_and(|it| it.get_inline_content().is_some())
    }
}

impl Session<'_> {
    /// Estimates the writes whose `awaited_change` is applied, rejected or past its deadline.
    pub(super) fn refresh_estimates(&mut self) {
        let (preparer, consensus) = (&self.registrar.preparer, &self.registrar.context.consensus);
        let PendingChanges { changes, lag_deadline } = &mut self.pending_changes;
        let get_finished_uid =
            || consensus.read_state(|state| Some(state.last_finished_position()?.task_uid));
        lag_deadline.take_if(|_| {
            self.entries.iter().all(|entry| entry.work.listing == Listing::Unlisted)
                && get_finished_uid().is_none_or(|uid| !preparer.is_task_pending(uid))
        });
        changes.retain(|change| {
            change.registration.is_none_or(|(uid, deadline)| {
                Instant::now() < deadline
                    && preparer.is_task_pending(uid)
                    && (change.delays_unlisted
                        || get_finished_uid() < Some(uid)
                        || Instant::now() < *lag_deadline.get_or_insert(deadline))
            })
        });
        for Entry { position, work } in &mut self.entries {
            let is_finished = |id: &mut RequestId| changes.iter().all(|change| change.id != *id);
            if work.awaited_change.take_if(is_finished).is_none() || position.is_proposed {
                continue;
            }
            let submission = work.submission.as_ref().expect("it has an estimate");
            let cost = submission.estimate_cost(preparer);
            if cost > work.cost {
                (work.cost, position.is_slow) = (cost, true);
                if matches!(work.stage, Stage::Ready) {
                    work.stage = Stage::Unprepared;
                }
            }
        }
    }
}
