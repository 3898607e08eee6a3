//! What submitters ask about many writes at once: polls of queued writes, and idempotency keys.

use std::collections::BTreeSet;

use lockstep_tasks::RequestId;
use lockstep_types::{ApiError, ErrorCode};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Session;
use crate::write::messages::{ClientKey, Submission};
use crate::write::registrar::conflicts::set_element;
use crate::write::registrar::entry::{Entry, Listing};
use crate::write::registrar::order::Position;

/// One heartbeat for many queued writes of a submitter.
pub(in crate::write::registrar) struct Poll {
    request_ids: BTreeSet<RequestId>,
    /// Those that need an attempt of their own. The poll is answered as soon as there is one.
    released_ids: BTreeSet<RequestId>,
    responder: oneshot::Sender<BTreeSet<RequestId>>,
}

impl Poll {
    pub fn new(
        request_ids: BTreeSet<RequestId>,
        responder: oneshot::Sender<BTreeSet<RequestId>>,
    ) -> Self {
        Self { request_ids, released_ids: BTreeSet::new(), responder }
    }

    pub(super) fn release_write(&mut self, id: RequestId) {
        self.released_ids.extend(self.request_ids.get(&id));
    }
}

/// The pending writes by their clients' idempotency keys.
#[derive(Default)]
pub(super) struct KeyIndex {
    known: BTreeSet<([u8; 16], Position)>,
    /// The logged queue has no keys, so an unsubmitted write may have any key on its indexes.
    unknown: BTreeSet<(String, Position)>,
}

impl Session<'_> {
    pub(super) fn handle_poll(&mut self, mut poll: Poll) {
        for id in &poll.request_ids {
            match self.positions.get(id).and_then(|position| self.entries.get_mut(position)) {
                Some(entry) if entry.listing == Listing::Listed && !entry.awaits_submitter() => {
                    entry.times.last_attempt_at = Instant::now();
                }
                _ => drop(poll.released_ids.insert(*id)),
            }
        }
        self.polls.retain(|poll| !poll.responder.is_closed());
        self.polls.push(poll);
    }

    pub(super) fn answer_polls(&mut self) {
        for poll in self.polls.extract_if(.., |poll| !poll.released_ids.is_empty()) {
            drop(poll.responder.send(poll.released_ids));
        }
    }

    /// Inserts or removes the keys of the entry's present submission.
    pub(super) fn set_keys(&mut self, position: Position, is_present: bool) {
        let entry = &self.entries[&position];
        if let Some(key) = entry.submission.as_deref().and_then(Submission::get_client_key) {
            set_element(&mut self.keys.known, (key, position), is_present);
        } else if entry.submission.is_none() && entry.listing != Listing::Unlisted {
            for index_uid in &self.order.get_write(position).expect("it is pending").index_uids {
                set_element(&mut self.keys.unknown, (index_uid.clone(), position), is_present);
            }
        }
    }

    fn list_entries_with_key(
        &self,
        key: [u8; 16],
        authorizing_key_uid: &Option<String>,
    ) -> impl Iterator<Item = &Entry> {
        let positions = self.keys.known.range((key, 0)..(key, Position::MAX));
        let entries = positions.map(|(_, position)| &*self.entries[position]);
        entries.filter(move |it| {
            it.get_submission().record.authorizing_key_uid == *authorizing_key_uid
        })
    }

    /// The other pending writes with the client's idempotency key of `submission`.
    pub(super) fn list_key_holders(&self, submission: &Submission) -> impl Iterator<Item = &Entry> {
        let (keys, sender) = (submission.get_client_key(), &submission.record.authorizing_key_uid);
        let entries = keys.into_iter().flat_map(|key| self.list_entries_with_key(key, sender));
        entries.filter(|entry| entry.id != submission.request_id)
    }

    fn has_unknown_key(&self, index_uid: &str) -> bool {
        let mut keys = self.keys.unknown.range((index_uid.into(), 0)..);
        keys.next().is_some_and(|(other, _)| other == index_uid)
    }

    pub(super) fn is_key_known(
        &self,
        ClientKey { key, authorizing_key_uid, index_uid }: &ClientKey,
    ) -> bool {
        let consensus = &self.registrar.context.consensus;
        self.list_entries_with_key(*key, authorizing_key_uid).next().is_some()
            || index_uid
                .as_ref()
                .map_or(!self.keys.unknown.is_empty(), |uid| self.has_unknown_key(uid))
            || consensus
                .read_state(|state| state.has_client_key(*key, authorizing_key_uid.as_deref()))
    }

    /// `error` tells the client that its write is not registered. Returns `write_outcome_unknown`
    /// instead if another entry may register it under the same idempotency key.
    pub(super) fn convert_refusal(&self, submission: &Submission, error: ApiError) -> ApiError {
        // The submitter converts `no_quorum`.
        if matches!(error.code, ErrorCode::NoQuorum | ErrorCode::WriteOutcomeUnknown)
            || submission.record.idempotency_key.is_generated
            || (self.list_key_holders(submission).next().is_none()
                && !submission.index_uids.iter().any(|uid| self.has_unknown_key(uid)))
        {
            return error;
        }
        let message = format!(
            "Another request with this `Idempotency-Key` may be in the write queue. Retry the write \
             with the same key. This attempt ended with: {error}"
        );
        ApiError::new(ErrorCode::WriteOutcomeUnknown, message)
    }
}
