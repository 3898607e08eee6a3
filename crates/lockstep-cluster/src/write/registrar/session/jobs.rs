//! The work that the leader does for a write: it stores the payload, has it prepared, and reads its ids.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{AbortHandle, Aborted, BoxFuture, FutureExt, abortable};
use futures::stream::FuturesUnordered;
use lockstep_payload::PayloadError;
use lockstep_tasks::TaskType;
use lockstep_types::{ApiError, PayloadRef};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::Session;
use super::inversions::find_task;
use super::schedule::Wakeup;
use crate::apply::TaskCost;
use crate::write::messages::compute_max_store_duration;
use crate::write::registrar::conflicts::{Scope, WriteSetState};
use crate::write::registrar::entry::{JobHandle, Listing, WriteState};
use crate::write::registrar::order::{Phase, Position};

/// After this many repeated preparations a write keeps its stale one, so that it cannot starve.
const MAX_RESTART_COUNT: u32 = 3;

/// The payloads of listed writes that are stored at once. A new leader would otherwise store a
/// thousand together, all of which would time out.
const MAX_LISTED_STORE_COUNT: usize = 32;
const MAX_WRITE_SET_READ_COUNT: usize = 16;

pub(super) enum JobResult {
    /// The payload with the membership epoch in which its majority was counted, and the deadline.
    Stored(Result<(PayloadRef, u64), PayloadError>, Instant),
    Prepared(Result<(), ApiError>),
    WriteSetRead(WriteSetState),
}

pub(super) struct Jobs<'a> {
    pub running: FuturesUnordered<BoxFuture<'a, Result<(Position, JobResult), Aborted>>>,
    listed_stores: Arc<Semaphore>,
    write_set_reads: Arc<Semaphore>,
    /// The large write that has last begun its preparation on these indexes.
    index_owners: BTreeMap<Vec<String>, Position>,
}

impl<'a> Jobs<'a> {
    pub fn new() -> Self {
        Self {
            running: FuturesUnordered::new(),
            listed_stores: Arc::new(Semaphore::new(MAX_LISTED_STORE_COUNT)),
            write_set_reads: Arc::new(Semaphore::new(MAX_WRITE_SET_READ_COUNT)),
            index_owners: BTreeMap::new(),
        }
    }

    fn start_job(
        &mut self,
        position: Position,
        job: impl Future<Output = JobResult> + Send + 'a,
    ) -> AbortHandle {
        let (job, handle) = abortable(job.map(move |result| (position, result)));
        self.running.push(job.boxed());
        handle
    }
}

impl Session<'_> {
    pub(super) fn handle_job_result(&mut self, result: Result<(Position, JobResult), Aborted>) {
        let Ok((position, result)) = result else { return };
        if self.order.get_write(position).is_none() {
            return;
        }
        self.order.wake_write(position);
        let retry_at = Instant::now() + self.registrar.config.raft.heartbeat_interval;
        match result {
            JobResult::WriteSetRead(state) => {
                self.order.update_write(position, |write| write.footprint.write_set = state);
                self.entries.entry(position).and_modify(|it| it.times.delayed_since = None);
            }
            JobResult::Stored(Ok(payload), _) => {
                let entry = self.get_entry(position);
                let is_small = entry.estimate.cost == TaskCost::Small;
                entry.state = if is_small { WriteState::Ready } else { WriteState::Unprepared };
                entry.payload = Some(payload);
            }
            JobResult::Stored(Err(error), deadline)
                if error == PayloadError::NoSpace || retry_at >= deadline =>
            {
                self.refuse_write(position, error.into());
            }
            JobResult::Stored(Err(_), deadline) => {
                let entry = self.get_entry(position);
                (entry.state, entry.times.store_deadline) =
                    (WriteState::Unstored(retry_at), Some(deadline));
            }
            JobResult::Prepared(Ok(())) => self.get_entry(position).state = WriteState::Ready,
            JobResult::Prepared(Err(error)) => self.refuse_write(position, error),
        }
    }

    pub(super) fn start_storing(&mut self, position: Position) {
        let (registrar, entry) = (self.registrar, &self.entries[&position]);
        let (submission, deadline) = (entry.get_submission().clone(), entry.times.store_deadline);
        let semaphore =
            (entry.listing != Listing::Unlisted).then(|| self.jobs.listed_stores.clone());
        let id = self.payload_ids.issue_id(self.term);
        let store = async move {
            let _permit = match semaphore {
                Some(semaphore) => semaphore.acquire_owned().await.ok(),
                None => None,
            };
            let upload = submission.upload.as_ref().expect("the write has a payload");
            let max_duration =
                registrar.config.write_timeout + compute_max_store_duration(upload.size_bytes);
            let deadline = deadline.unwrap_or(Instant::now() + max_duration);
            let (epoch, voter_sets) = registrar.context.consensus.read_state(|state| {
                (state.membership_epoch(), Vec::from_iter(state.get_required_voter_sets()))
            });
            let may_use_reserve =
                submission.record.operation.task_type() == TaskType::DocumentDeletion;
            let store = registrar.context.payloads.store_on_majority(
                id,
                upload,
                &voter_sets,
                may_use_reserve,
            );
            let result = timeout_at(deadline, store).await;
            let result = result
                .unwrap_or_else(|_| Err(PayloadError::NoMajority("storing it timed out".into())));
            JobResult::Stored(result.map(|payload| (payload, epoch)), deadline)
        };
        let handle = JobHandle(self.jobs.start_job(position, store));
        self.get_entry(position).state = WriteState::Storing(id, handle);
    }

    /// Returns the write that must finish before this one is prepared. Large writes and settings
    /// changes of one index are prepared and registered one after the other, because revalidating one
    /// against another would take seconds in the applier.
    fn acquire_index(&mut self, position: Position) -> Option<Position> {
        let (entries, owners) = (&mut self.entries, &mut self.jobs.index_owners);
        owners.retain(|_, owner| entries.get(owner).is_some_and(|entry| entry.has_preparation()));
        let index_uids = entries[&position].get_submission().index_uids.clone();
        let is_large = entries[&position].estimate.cost == TaskCost::Large;
        if let Some(&owner_position) = owners.get(&index_uids) {
            let is_settings = |position| {
                self.order
                    .get_write(position)
                    .is_some_and(|it| it.footprint.scope == Scope::Settings)
            };
            let owner = entries.get_mut(&owner_position).expect("it has a preparation");
            let must_yield = self.order.is_blocking(position)
                && !is_settings(position)
                && is_settings(owner_position)
                && owner.restart_count == 0;
            if owner.is_decided() || (is_large && !must_yield) {
                return Some(owner_position);
            }
            if is_large {
                owner.restart_count += 1;
                owner.restart_storing();
                self.order.wake_write(owner_position);
                self.order.wake_waiters(owner_position);
            }
        }
        if is_large {
            owners.insert(index_uids, position);
        }
        None
    }

    pub(super) fn start_preparing(&mut self, position: Position, wakeup: &mut Wakeup) {
        if wakeup.add_write(self.acquire_index(position)) {
            return;
        }
        let (preparer, entry) = (&self.registrar.preparer, &self.entries[&position]);
        let (submission, cost) = (entry.get_submission().clone(), entry.estimate.cost);
        let (payload, _) = entry.payload.expect("the payload is stored");
        let prepare = async move {
            let operation = submission.get_index_operation().expect("it has a payload");
            JobResult::Prepared(preparer.prepare_on_replicas(operation, payload, cost).await)
        };
        let handle = JobHandle(self.jobs.start_job(position, prepare));
        self.get_entry(position).state = WriteState::Preparing(handle);
    }

    /// Repeats the preparations that predate the settings change at `settings_position`.
    pub(super) fn invalidate_preparations(&mut self, settings_position: Position) {
        let settings = self.entries[&settings_position].get_submission().clone();
        for (&position, entry) in &mut self.entries {
            if entry.has_preparation()
                && !entry.is_decided()
                && entry.restart_count < MAX_RESTART_COUNT
                && entry.get_submission().index_uids == settings.index_uids
            {
                (entry.state, entry.restart_count) =
                    (WriteState::Unprepared, entry.restart_count + 1);
                self.order.wake_write(position);
                self.order.wake_waiters(position);
            }
        }
    }

    /// Reads a requested write set, once the payload is available and the primary key is known.
    pub(super) fn start_reading_write_set(&mut self, position: Position, wakeup: &mut Wakeup) {
        let write = self.order.get_write(position).expect("it is runnable");
        if !matches!(write.footprint.write_set, WriteSetState::Requested) {
            return;
        }
        let (context, preparer) = (&self.registrar.context, &self.registrar.preparer);
        let (operation, content, payload) = if let Phase::Registered(uid) = write.phase {
            context.consensus.read_state(|state| {
                find_task(state, uid)
                    .map_or((None, None, None), |it| (it.operation.clone(), None, it.payload))
            })
        } else {
            let entry = &self.entries[&position];
            let Some(submission) = &entry.submission else { return };
            let content = submission.upload.as_ref().and_then(|upload| upload.get_inline_content());
            let payload = entry.payload.map(|(payload, _)| payload);
            if (content.is_none() && payload.is_none())
                || wakeup.add_write(self.order.find_index_change(position))
            {
                return;
            }
            (submission.get_index_operation().cloned(), content, payload)
        };
        let semaphore = self.jobs.write_set_reads.clone();
        let read = async move {
            let _permit = semaphore.acquire().await;
            let content = match content {
                Some(content) => content,
                None => preparer.read_payload(payload?).await.ok()?,
            };
            preparer.read_write_set(&operation?, content).await
        };
        let read_when_current = async move {
            // A registered task may set the primary key.
            JobResult::WriteSetRead(match preparer.wait_for_registered_tasks().await {
                true => WriteSetState::Read(read.await),
                false => WriteSetState::Requested,
            })
        };
        self.jobs.start_job(position, read_when_current);
        self.order
            .update_write(position, |write| write.footprint.write_set = WriteSetState::Reading);
    }
}
