//! Refuses the writes that exceed the cluster's capacity, on the node that receives them and before
//! their bodies are parsed or staged.

mod key_lookup;
mod limit;

use std::sync::Arc;

use lockstep_tasks::{MAX_QUEUED_WRITE_COUNT, TaskState, TaskType};
use lockstep_types::{ApiError, ErrorCode};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::key_lookup::KeyLookup;
pub(crate) use self::key_lookup::connect_to_leader;
use self::limit::{Ticket, WriteLimit};
use crate::background_tasks::BackgroundTasks;
use crate::consensus::Consensus;
use crate::write::{ClientKey, Writer};

const MIN_FEED_BYTES: u64 = 64 << 10;

/// What is known about a write before its body.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteHead<'a> {
    /// Empty if the request's path names no index.
    pub index_uid: &'a str,
    /// The `Idempotency-Key` header.
    pub idempotency_key: Option<&'a str>,
    /// As in [`crate::TaskRequest`].
    pub authorizing_key_uid: Option<&'a str>,
}

#[derive(Clone, Copy, Debug)]
pub struct AdmissionStatus {
    pub pending_count: usize,
    /// `None` without an overload.
    pub limit: Option<usize>,
    pub refusal_count: u64,
}

struct State {
    limit: WriteLimit,
    /// The term of the last finished write.
    term: u64,
    refusal_count: u64,
}

pub struct WriteAdmission {
    consensus: Consensus,
    key_lookup: KeyLookup,
    state: Mutex<State>,
}

/// Counts a write as pending until it is dropped.
pub struct WritePermit {
    admission: Arc<WriteAdmission>,
    ticket: Ticket,
    /// `None` if the node knew no leader.
    term: Option<u64>,
}

impl WriteAdmission {
    pub(crate) fn start(writer: &Arc<Writer>, tasks: &BackgroundTasks) -> Arc<Self> {
        let state = State { limit: WriteLimit::new(Instant::now()), term: 0, refusal_count: 0 };
        let (consensus, key_lookup) =
            (writer.node.consensus.clone(), KeyLookup::start(writer, tasks));
        Arc::new(Self { consensus, key_lookup, state: state.into() })
    }

    pub fn get_status(&self) -> AdmissionStatus {
        let State { limit, refusal_count, .. } = &*self.state.lock();
        let pending_count = limit.count_pending_writes();
        AdmissionStatus { pending_count, limit: limit.get_limit(), refusal_count: *refusal_count }
    }

    /// Fails with `too_many_requests` if the write exceeds the capacity.
    pub async fn admit_write(
        self: &Arc<Self>,
        head: WriteHead<'_>,
    ) -> Result<WritePermit, ApiError> {
        if let Some(cause) = self.find_overload(head.index_uid) {
            self.admit_only_retry(head, cause).await.inspect_err(|_| {
                self.state.lock().refusal_count += 1;
            })?;
        }
        let ticket = self.state.lock().limit.add_write(head.index_uid, Instant::now());
        Ok(WritePermit { admission: self.clone(), ticket, term: self.get_leader_term() })
    }

    /// A retry is admitted, because its answer is that of the original request.
    async fn admit_only_retry(&self, head: WriteHead<'_>, cause: &str) -> Result<(), ApiError> {
        if let Some(header) = head.idempotency_key {
            let index_uid = Some(head.index_uid.to_owned()).filter(|uid| !uid.is_empty());
            let key = ClientKey::new(header, head.authorizing_key_uid.map(Into::into), index_uid);
            match self.key_lookup.is_key_known(key).await {
                Some(true) => return Ok(()),
                Some(false) => {}
                None => {
                    let message = format!(
                        "This request was refused, because {cause}. No leader confirmed whether \
                         an earlier one with its `Idempotency-Key` is registered. Retry it with \
                         the same key."
                    );
                    return Err(ApiError::new(ErrorCode::WriteOutcomeUnknown, message));
                }
            }
        }
        let message = format!("The write was not registered: {cause}. Retry later.");
        Err(ApiError::new(ErrorCode::TooManyRequests, message))
    }

    fn find_overload(&self, index_uid: &str) -> Option<&'static str> {
        let (is_full, is_blocked) = (self.consensus)
            .read_state(|state| (is_queue_full(state, index_uid), has_slow_write(state)));
        let is_excused = is_blocked || self.get_leader_term().is_none();
        let limit = &mut self.state.lock().limit;
        if is_excused {
            limit.excuse_pending_writes();
        }
        if limit.check_excess(index_uid, limit.find_stall_limit(Instant::now())) {
            return Some("writes arrive faster than the cluster registers them");
        }
        is_full.then_some("the write queue is full, and has writes to this index")
    }

    fn get_leader_term(&self) -> Option<u64> {
        let view = self.consensus.get_view();
        view.leader_id.map(|_| view.term)
    }
}

/// Whether writes may be waiting for a feed or another task that takes long by itself.
fn has_slow_write(state: &TaskState) -> bool {
    state.queued_writes().next().is_some_and(|write| {
        write.task_type != TaskType::DocumentAdditionOrUpdate
            || !(1..MIN_FEED_BYTES).contains(&write.payload_bytes)
    })
}

fn is_queue_full(state: &TaskState, index_uid: &str) -> bool {
    state.queued_writes().len() >= MAX_QUEUED_WRITE_COUNT
        && state.queued_writes().flat_map(|write| &write.index_uids).any(|uid| uid == index_uid)
}

impl WritePermit {
    /// The write's latency counts unless it includes an election.
    pub fn finish_write(self, is_registered: bool) {
        let Some(term) = self.term.filter(|_| self.term == self.admission.get_leader_term()) else {
            return;
        };
        let state = &mut *self.admission.state.lock();
        if std::mem::replace(&mut state.term, term) != term {
            state.limit.reset_idle_latency();
        }
        state.limit.record_finish(&self.ticket, is_registered, Instant::now());
    }
}

impl Drop for WritePermit {
    fn drop(&mut self) {
        self.admission.state.lock().limit.remove_write(&self.ticket);
    }
}
