//! The work that the leader does for a write: it has the payload prepared.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, Aborted, BoxFuture, FutureExt, abortable};
use futures::stream::FuturesUnordered;
use lockstep_tasks::RequestId;
use lockstep_types::ApiError;
use tokio::sync::Semaphore;

use super::Session;
use super::pending_store::StoreResult;
use super::schedule::Wakeup;
use super::write_sets::WriteSetEvent;
use crate::apply::{PreparationPermit, TaskCost};
use crate::write::registrar::conflicts::Scope;
use crate::write::registrar::entry::{JobHandle, WriteState};
use crate::write::registrar::order::Position;

/// After this many repeated preparations a write keeps its stale one, so that it cannot starve.
const MAX_RESTART_COUNT: u32 = 3;

const MAX_WRITE_SET_READ_COUNT: usize = 16;

pub(super) enum JobResult {
    Stored(StoreResult),
    Prepared(Position, Result<PreparationPermit, ApiError>),
    WriteSet(Position, WriteSetEvent),
    /// The inherited writes of a submitter that has not answered, with their timeouts.
    Unreachable(Vec<(RequestId, Duration)>),
}

pub(super) struct Jobs<'a> {
    pub running: FuturesUnordered<BoxFuture<'a, Result<JobResult, Aborted>>>,
    pub write_set_reads: Arc<Semaphore>,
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
            Ok(JobResult::WriteSet(position, event)) => {
                self.handle_write_set_event(position, event)
            }
            Ok(JobResult::Unreachable(writes)) => self.record_unreachable_writes(writes),
            Ok(JobResult::Prepared(position, Ok(permit))) => {
                let entry = self.get_entry(position);
                (entry.state, entry.preparation_permit) = (WriteState::Ready, Some(permit));
                self.order.wake_write(position);
            }
            Ok(JobResult::Prepared(position, Err(error))) => self.refuse_write(position, error),
            Err(Aborted) => {}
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
}
