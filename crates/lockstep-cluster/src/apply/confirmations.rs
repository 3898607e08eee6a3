//! Stores on a majority of the voters that two replicas have applied a task, before a fresh answer
//! includes it. `fence` then finds that fact even if both replicas are gone.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_tasks::TaskState;
use lockstep_types::{NodeId, TaskUid, TimestampMicros};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::confirmation_file::ConfirmationFile;
use crate::replica::{ReplicaContext, count_tasks, get_revision};

const RETRY_INTERVAL: Duration = Duration::from_millis(25);
const BROADCAST_INTERVAL: Duration = Duration::from_millis(500);

/// Two replicas have computed the same result for the tasks up to `task_uid`, at `revision`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct StoreConfirmation {
    task_uid: TaskUid,
    revision: u32,
    /// The log entry that started the batch of `task_uid`.
    log_index: u64,
    /// Distinguishes the task from one that has the same uid in a forked history.
    enqueued_at: TimestampMicros,
}

impl StoreConfirmation {
    /// Returns `None` if `state` has no batch with `task_uid`.
    fn from_state(state: &TaskState, task_uid: TaskUid, revision: u32) -> Option<Self> {
        let log_index = state.find_replay_batch(task_uid)?.log_index;
        let enqueued_at = state.get_enqueued_at_lower_bound(task_uid);
        Some(Self { task_uid, revision, log_index, enqueued_at })
    }

    /// Whether `state` has the same task, or has finished that uid, which then cannot be failed.
    fn matches_history(self, state: &TaskState) -> bool {
        self.task_uid < count_tasks(state.last_finished_position())
            || Self::from_state(state, self.task_uid, self.revision) == Some(self)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum StoreResponse {
    /// One of the tasks is fenced, failed or not in the log, or the write returned an error.
    NotStored,
    StoredLocally,
    StoredOnMajority,
}

impl Request for StoreConfirmation {
    type Response = StoreResponse;
    const SERVICE: &'static str = "replica.store_confirmation";
    const LANE: Lane = Lane::Control;
}

/// The leader's notice that a majority has stored this confirmation. It spares a
/// voter with slow outgoing links the round trip.
#[derive(Serialize, Deserialize)]
struct AnnounceConfirmation(StoreConfirmation);

impl Request for AnnounceConfirmation {
    type Response = ();
    const SERVICE: &'static str = "replica.announce_confirmation";
    const LANE: Lane = Lane::Control;
}

/// One lock orders a fence and a confirmation.
#[derive(Default)]
struct KnownTasks {
    fenced_uids: BTreeSet<TaskUid>,
    /// The tasks for which a peer has computed this replica's result, in any session of this process.
    matched_count: u64,
    /// The tasks for which any two replicas are known to have computed the same result.
    reported_count: u64,
    /// The tasks whose confirmation this process has synced.
    synced_count: u64,
}

impl KnownTasks {
    fn includes_fenced_task(&mut self, state: &TaskState, last_uid: TaskUid) -> bool {
        self.fenced_uids.retain(|uid| {
            *uid >= count_tasks(state.last_finished_position())
                && !state.operator_failed_task_uids().contains(uid)
        });
        self.fenced_uids.range(..=last_uid).next().is_some()
    }
}

pub(crate) struct ConfirmationStore {
    context: Arc<ReplicaContext>,
    tasks: Mutex<KnownTasks>,
    file: Arc<tokio::sync::Mutex<ConfirmationFile>>,
    /// The tasks whose confirmation a majority is known to have stored.
    replicated_count: watch::Sender<u64>,
}

impl ConfirmationStore {
    pub fn new(context: Arc<ReplicaContext>) -> Arc<Self> {
        let (disk, endpoint) = (context.runtime.disk.clone(), context.endpoint.clone());
        let file = Arc::new(ConfirmationFile::new(disk, endpoint, &context.data_directory).into());
        let (tasks, replicated_count) = Default::default();
        let store = Arc::new(Self { context, tasks, file, replicated_count });
        store.context.register_service(&store, Self::handle_announcement);
        store.context.register_service(&store, Self::handle_request);
        store
    }

    /// Makes this node take no further part in a confirmation of `task_uid`. Returns `false` if a
    /// peer has already computed this replica's result for it.
    pub(super) fn fence_task(&self, task_uid: TaskUid) -> bool {
        let mut tasks = self.tasks.lock();
        let is_unmatched = task_uid >= tasks.matched_count;
        if is_unmatched && task_uid >= tasks.reported_count {
            tasks.fenced_uids.insert(task_uid);
        }
        is_unmatched
    }

    pub(super) fn includes_fenced_task(&self, state: &TaskState, last_uid: TaskUid) -> bool {
        self.tasks.lock().includes_fenced_task(state, last_uid)
    }

    /// Records that a peer has computed this replica's result for the tasks up to `last_uid`.
    /// Returns `false` if one of them is fenced.
    pub(super) fn record_match(&self, state: &TaskState, last_uid: TaskUid) -> bool {
        let mut tasks = self.tasks.lock();
        let is_fenced = tasks.includes_fenced_task(state, last_uid);
        if !is_fenced {
            tasks.matched_count = tasks.matched_count.max(last_uid + 1);
        }
        !is_fenced
    }

    /// Returns the number of tasks whose confirmation has reached this process or an earlier one.
    pub(super) async fn load_reported_count(&self) -> io::Result<u64> {
        let file = self.file.clone().lock_owned().await;
        let read_count = move || file.read_count();
        let task_count =
            self.context.runtime.run_blocking(Priority::Foreground, read_count).await?;
        Ok(self.raise_reported_count(task_count))
    }

    fn raise_reported_count(&self, task_count: u64) -> u64 {
        let mut tasks = self.tasks.lock();
        tasks.reported_count = tasks.reported_count.max(task_count);
        tasks.reported_count
    }

    /// The counts never decrease, so a confirmation from a forked history must not raise them.
    async fn verify_history(&self, request: StoreConfirmation) -> bool {
        let is_match = || self.context.consensus.read_state(|state| request.matches_history(state));
        is_match() || (self.context.wait_for_log(request.log_index).await && is_match())
    }

    async fn handle_request(self: Arc<Self>, request: StoreConfirmation) -> StoreResponse {
        if !self.verify_history(request).await {
            return StoreResponse::NotStored;
        }
        let StoreConfirmation { task_uid, revision, .. } = request;
        let is_fenced = self.context.consensus.read_state(|state| {
            (revision >= get_revision(state, task_uid)).then(|| {
                self.raise_reported_count(task_uid + 1);
                self.includes_fenced_task(state, task_uid)
            })
        });
        let Some(is_fenced) = is_fenced else { return StoreResponse::NotStored };
        match self.sync_count(task_uid + 1).await {
            _ if task_uid < *self.replicated_count.borrow() => StoreResponse::StoredOnMajority,
            Ok(()) if is_fenced => StoreResponse::NotStored,
            Ok(()) => StoreResponse::StoredLocally,
            Err(error) => {
                tracing::debug!(%error, task_uid, "cannot store a confirmation");
                StoreResponse::NotStored
            }
        }
    }

    async fn handle_announcement(self: Arc<Self>, announcement: AnnounceConfirmation) {
        if self.verify_history(announcement.0).await {
            self.raise_replicated_count(announcement.0.task_uid + 1);
        }
    }

    fn raise_replicated_count(&self, task_count: u64) {
        self.replicated_count.send_modify(|count| *count = task_count.max(*count));
    }

    pub(super) fn is_stored_locally(&self, task_uid: TaskUid) -> bool {
        task_uid < self.tasks.lock().synced_count
    }

    /// Concurrent calls share one fsync.
    async fn sync_count(self: &Arc<Self>, min_task_count: u64) -> io::Result<()> {
        let mut file = self.file.clone().lock_owned().await;
        if self.tasks.lock().synced_count >= min_task_count {
            return Ok(());
        }
        let store = self.clone();
        let raise_count = move || {
            let task_count = store.tasks.lock().reported_count;
            file.raise_count(task_count).map(|()| store.tasks.lock().synced_count = task_count)
        };
        self.context.runtime.run_blocking(Priority::Foreground, raise_count).await
    }

    /// Returns once a majority of each voter set has stored the confirmation of the tasks up to
    /// `task_uid`, which may be never.
    pub(super) async fn store_on_majority(self: &Arc<Self>, task_uid: TaskUid, revision: u32) {
        let consensus = &self.context.consensus;
        // A batch that was copied from a peer can be ahead of the local log.
        let request = loop {
            match consensus
                .read_state(|state| StoreConfirmation::from_state(state, task_uid, revision))
            {
                Some(request) => break request,
                None => sleep(RETRY_INTERVAL).await,
            }
        };
        let mut replicated_count = self.replicated_count.subscribe();
        tokio::select! {
            biased;
            _ = replicated_count.wait_for(|count| task_uid < *count) => {}
            () = self.call_majority(request) => {}
        }
        self.raise_replicated_count(task_uid + 1);
        if consensus.get_view().get_leading_term().is_some() {
            tokio::spawn(self.clone().call_other_voters(AnnounceConfirmation(request)));
        }
    }

    async fn call_other_voters(self: Arc<Self>, request: impl Request) {
        let (view, endpoint) = (self.context.consensus.get_view(), &self.context.endpoint);
        let addresses = view.list_other_voters().map(|(_, voter)| &voter.address);
        join_all(addresses.map(|address| endpoint.call(address, &request, BROADCAST_INTERVAL)))
            .await;
    }

    async fn call_majority(&self, request: StoreConfirmation) {
        let ReplicaContext { consensus, endpoint, config, .. } = &*self.context;
        let (view, request) = (&consensus.get_view(), &request);
        let call_voter = |id: NodeId, is_retry| async move {
            if is_retry {
                sleep(RETRY_INTERVAL).await;
            }
            (id, endpoint.call(&view.members[&id].address, request, config.lease_duration).await)
        };
        let voter_ids = view.members.keys().filter(|id| view.is_voter(**id));
        let mut calls = FuturesUnordered::from_iter(voter_ids.map(|id| call_voter(*id, false)));
        let mut stored_ids = BTreeSet::new();
        while let Some((id, response)) = calls.next().await {
            stored_ids.extend(matches!(response, Ok(StoreResponse::StoredLocally)).then_some(id));
            let has_majority =
                |voters: &BTreeSet<_>| voters.intersection(&stored_ids).count() > voters.len() / 2;
            if matches!(response, Ok(StoreResponse::StoredOnMajority))
                || view.voter_sets.iter().all(has_majority)
            {
                return;
            }
            // A voter that has stored it may reach a majority that this node does not.
            calls.push(call_voter(id, true));
        }
        std::future::pending().await
    }

    /// Repeats the confirmation of a task that stays unfinished, so that it reaches the voters that
    /// were absent or are new, and outlasts the removal of those that stored it first.
    pub async fn run_broadcasts(self: Arc<Self>) {
        let consensus = &self.context.consensus;
        let mut view = consensus.watch_view();
        while self.load_reported_count().await.is_err() {
            sleep(BROADCAST_INTERVAL).await;
        }
        loop {
            let task_count = self.tasks.lock().reported_count;
            if let Ok(Err(_)) = timeout(BROADCAST_INTERVAL, view.changed()).await {
                return;
            }
            let request = consensus.read_state(|state| {
                let finished_count = count_tasks(state.last_finished_position());
                let task_uid = task_count.checked_sub(1).filter(|uid| *uid >= finished_count)?;
                StoreConfirmation::from_state(state, task_uid, get_revision(state, task_uid))
            });
            if let Some(request) = request {
                self.clone().call_other_voters(request).await;
            }
        }
    }
}
