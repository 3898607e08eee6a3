//! The leader's side of [`crate::write::capacity_check`].

use lockstep_tasks::{MAX_QUEUED_WRITE_COUNT, RegisterTask, TaskOperation};

use crate::write::capacity_check::{NewWrite, Refusals};
use crate::write::entry::Listing;
use crate::write::order::{Position, Scope, find_conflict};
use crate::write::registrar::session::{Session, build_queue_full_error};

impl Session<'_> {
    pub(super) fn check_capacity(&self, writes: Vec<NewWrite>) -> Refusals {
        let mut admitted_count = 0;
        let refusals = writes.into_iter().map(|NewWrite { record, index_uids }| {
            let has_write_set =
                matches!(&record.operation, TaskOperation::Index(it) if it.has_write_set());
            let scope = Scope::new(record.operation.task_type(), has_write_set);
            let mut position = Position::new(0, index_uids, scope, false);
            if !self.is_blocked_by_listed_write(&mut position)
                || self.may_repeat_write(&record, &position.index_uids)
            {
                return false;
            }
            // The unlisted writes of the same index are listed first.
            let preceding_entries = self.entries.iter().filter(|entry| {
                entry.work.listing != Listing::Unlisted
                    || !entry.position.is_proposed && entry.position.shares_index(&position)
            });
            let is_refused = preceding_entries.count() + admitted_count >= MAX_QUEUED_WRITE_COUNT;
            admitted_count += usize::from(!is_refused);
            is_refused
        });
        refusals.map(|is_refused| is_refused.then(build_queue_full_error)).collect()
    }

    /// As in `decide_writes`, an unread write set counts as a conflict.
    fn is_blocked_by_listed_write(&self, position: &mut Position) -> bool {
        self.entries.iter().any(|entry| {
            entry.work.listing != Listing::Unlisted
                && !entry.position.is_proposed
                && entry.position.shares_index(position)
                && find_conflict(&entry.position, position) != Some(false)
        })
    }

    /// Whether a task or an entry may have the idempotency key of `record`.
    fn may_repeat_write(&self, record: &RegisterTask, index_uids: &[String]) -> bool {
        let (consensus, key) = (&self.registrar.context.consensus, &record.idempotency_key);
        !key.is_generated
            && (self.entries.iter().any(|entry| entry.may_have_key(record, index_uids))
                || !matches!(
                    consensus.read_state(|state| state.find_original_task(record)),
                    Ok(None)
                ))
    }
}
