//! The leader's side of [`crate::write::shared_poll`].

mod capacity;

use std::collections::BTreeSet;

use lockstep_tasks::RequestId;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Session;
use crate::write::entry::{Entry, Listing, Work};
use crate::write::messages::Intent;
use crate::write::registrar::Poll;

/// A `PollWrites` that is not yet answered.
pub(in crate::write) struct PendingPoll {
    pub request_ids: BTreeSet<RequestId>,
    /// Receives the writes that need an attempt of their own.
    pub responder: oneshot::Sender<BTreeSet<RequestId>>,
}

impl Work {
    /// Whether this session needs nothing from the submitter until the write's outcome is applied.
    fn needs_only_heartbeats(&self) -> bool {
        self.submission.is_some()
            && (self.listing, self.intent) == (Listing::Listed, Intent::Register)
            && !self.needs_confirmation
            && self.pending_confirmation.is_none()
    }
}

impl Session<'_> {
    pub(super) fn handle_poll(&mut self, poll: Poll) {
        let poll = match poll {
            Poll::QueuedWrites(poll) => poll,
            Poll::NewWrites(writes, responder) => {
                return drop(responder.send(self.check_capacity(writes)));
            }
        };
        let (close_at, now) = (self.get_close_time(), Instant::now());
        let mut released_ids = poll.request_ids.clone();
        for offset in 0..self.entries.len() {
            let Entry { position, work } = &mut self.entries[offset];
            if work.needs_only_heartbeats() && released_ids.remove(&position.id) {
                (work.close_at, work.last_attempt_at) = (close_at, now);
                if work.inversion_check.is_some() {
                    // An entry that it could not pass may have left the queue.
                    self.pass_later_writes(offset);
                }
            }
        }
        if released_ids.is_empty() {
            self.polls.retain(|poll| !poll.responder.is_closed());
            self.polls.push(poll);
        } else {
            drop(poll.responder.send(released_ids));
        }
    }

    /// Answers the polls that name one of `decided_ids`, and clears that set.
    pub(super) fn answer_polls(&mut self) {
        let decided_ids = std::mem::take(&mut self.decided_ids);
        for poll in self.polls.extract_if(.., |poll| !poll.request_ids.is_disjoint(&decided_ids)) {
            drop(poll.responder.send(&poll.request_ids & &decided_ids));
        }
    }
}
