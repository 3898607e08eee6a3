//! The work that the leader does for a write: it has the payload prepared, and reads its ids.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{AbortHandle, Aborted, BoxFuture, FutureExt, abortable};
use futures::stream::FuturesUnordered;
use lockstep_types::ApiError;
use tokio::sync::Semaphore;

use super::Session;
use super::inversions::find_task;
use super::pending_store::StoreResult;
use super::schedule::Wakeup;
use crate::apply::{PreparationPermit, TaskCost};
use crate::write::registrar::conflicts::{Scope, WriteSetState};
use crate::write::registrar::entry::{JobHandle, WriteState};
use crate::write::registrar::order::{Phase, Position};

/// After this many repeated preparations a write keeps its stale one, so that it cannot starve.
const MAX_RESTART_COUNT: u32 = 3;

const MAX_WRITE_SET_READ_COUNT: usize = 16;
/// Reading the ids of a payload up to this size costs less than passing it to another thread.
const MAX_DIRECT_READ_BYTES: usize = 4 << 10;

pub(super) enum JobResult {
    Stored(StoreResult),
    Prepared(Position, Result<PreparationPermit, ApiError>),
    WriteSetRead(Position, WriteSetState),
    /// The write set was read under another primary key than a pending predecessor would set.
    OtherPrimaryKey(Position),
}

pub(super) struct Jobs<'a> {
    pub running: FuturesUnordered<BoxFuture<'a, Result<JobResult, Aborted>>>,
    write_set_reads: Arc<Semaphore>,
    /// The large write that has last begun its preparation on these indexes.
    index_owners: BTreeMap<Vec<String>, Position>,
}

impl<'a> Jobs<'a> {
    pub fn new() -> Self {
        Self {
            running: FuturesUnordered::new(),
            write_set_reads: Arc::new(Semaphore::new(MAX_WRITE_SET_READ_COUNT)),
            index_owners: BTreeMap::new(),
        }
    }

    pub fn start_job(&mut self, job: impl Future<Output = JobResult> + Send + 'a) -> AbortHandle {
        let (job, handle) = abortable(job);
        self.running.push(job.boxed());
        handle
    }
}

impl Session<'_> {
    pub(super) fn handle_job_result(&mut self, result: Result<JobResult, Aborted>) {
        match result {
            Ok(JobResult::Stored(result)) => self.handle_store_result(result),
            Ok(JobResult::WriteSetRead(position, state)) => self.set_write_set(position, state),
            Ok(JobResult::OtherPrimaryKey(position)) => {
                if self.order.get_write(position).is_some() {
                    self.order.update_write(position, |write| write.has_other_primary_key = true);
                }
                self.set_write_set(position, WriteSetState::Requested);
            }
            Ok(JobResult::Prepared(position, Ok(permit))) => {
                let entry = self.get_entry(position);
                (entry.state, entry.preparation_permit) = (WriteState::Ready, Some(permit));
                self.order.wake_write(position);
            }
            Ok(JobResult::Prepared(position, Err(error))) => self.refuse_write(position, error),
            Err(Aborted) => {}
        }
    }

    fn set_write_set(&mut self, position: Position, state: WriteSetState) {
        if self.order.get_write(position).is_some() {
            self.order.update_write(position, |write| write.footprint.write_set = state);
            self.entries.entry(position).and_modify(|it| it.times.delayed_since = None);
        }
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
            let upload = submission.upload.as_ref().expect("it has a payload");
            let result = preparer.prepare_on_replicas(operation, (upload, payload), cost).await;
            JobResult::Prepared(position, result)
        };
        let handle = JobHandle(self.jobs.start_job(prepare));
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
        // A registered task may set the primary key, and only an index change replaces it.
        let is_current = write.index_uids.iter().all(|uid| context.engine.has_primary_key(uid))
            && self.last_index_change_uid.is_none_or(|uid| !preparer.is_task_pending(uid));
        let pending_key = match is_current || matches!(write.phase, Phase::Registered(_)) {
            true => None,
            false => match self.order.find_pending_primary_key(position) {
                Ok(key) => key,
                Err(predecessor) => {
                    wakeup.add_write(Some(predecessor));
                    return;
                }
            },
        };
        let semaphore = self.jobs.write_set_reads.clone();
        let read = async move {
            let _permit = semaphore.acquire().await;
            let content = match content {
                Some(content) => content,
                None => preparer.read_payload(payload?).await.ok()?,
            };
            match (*content.bytes).as_ref().len() <= MAX_DIRECT_READ_BYTES {
                true => context.engine.read_write_set(&operation?, &content).ok()?,
                false => preparer.read_write_set(&operation?, content).await,
            }
        };
        let read_when_current = async move {
            if !(is_current || preparer.wait_for_registered_tasks().await) {
                return JobResult::WriteSetRead(position, WriteSetState::Requested);
            }
            let set = read.await;
            match pending_key {
                Some(key) if set.as_ref().is_none_or(|set| set.primary_key() != key) => {
                    JobResult::OtherPrimaryKey(position)
                }
                _ => JobResult::WriteSetRead(position, WriteSetState::Read(set)),
            }
        };
        self.jobs.start_job(read_when_current);
        self.order
            .update_write(position, |write| write.footprint.write_set = WriteSetState::Reading);
    }
}
