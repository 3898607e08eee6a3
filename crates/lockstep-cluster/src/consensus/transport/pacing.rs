//! Keeps the replication to read replicas off the path of a write's acknowledgement.
//!
//! openraft wakes the stream of every member for each append and each commit, which costs the leader
//! about 70 µs a member before it can answer. No quorum contains a read replica, so its stream does not
//! wake then. It reads the log shortly after a commit, and sends the entries together with it.
//!
//! With shards, an acknowledgement waits for read replicas, so a batch and its decision are released at
//! once. In a large cluster only the shards that compute a batch get it before its decision.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt};
use lockstep_tasks::TaskState;
use lockstep_types::{BatchUid, NodeId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::consensus::context::Context;

/// Lets the acknowledgement and the voters' messages leave first.
const RELEASE_DELAY: Duration = Duration::from_micros(500);
/// Bounds the leader's share of work for read replicas under a burst of writes.
const RELEASE_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(100);
/// How long other entries, and the end of a stream, may wait.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Wakes the stream of each read replica.
#[derive(Default)]
struct Releases(Mutex<BTreeMap<NodeId, Arc<Notify>>>);

impl Releases {
    fn release_streams(&self, is_selected: impl Fn(NodeId) -> bool) {
        self.0.lock().retain(|id, released| {
            if is_selected(*id) {
                released.notify_waiters();
            }
            Arc::strong_count(released) > 1
        });
    }
}

pub(super) struct ReadReplicaPacer {
    releases: Arc<Releases>,
    _task: AbortOnDropHandle<()>,
}

impl ReadReplicaPacer {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let releases = Arc::<Releases>::default();
        let task = tokio::spawn(run_releases(context, releases.clone()));
        Arc::new(Self { releases, _task: AbortOnDropHandle::new(task) })
    }

    /// Returns the next item of the `requests` for `node_id`, which are polled only now and at each
    /// release.
    pub async fn take_request<S: Stream + Unpin>(
        &self,
        node_id: NodeId,
        requests: &mut S,
    ) -> Option<S::Item> {
        let released = self.releases.0.lock().entry(node_id).or_default().clone();
        loop {
            let released = released.notified();
            if let Some(request) = unconstrained(requests.next()).now_or_never() {
                return request;
            }
            timeout(MAX_POLL_INTERVAL, released).await.unwrap_or_default();
        }
    }
}

/// Returns the number of decided batches, and the uid and revision of the undecided one.
fn read_batch_progress(state: &TaskState) -> (u64, Option<(BatchUid, u32)>) {
    let undecided = state.get_undecided_batch().map(|(batch, it)| (batch.uid, it.revision));
    (state.count_decided_batches(), undecided)
}

async fn run_releases(context: Arc<Context>, releases: Arc<Releases>) {
    let store = &context.stores.state;
    let (mut applied, mut released_progress) = (store.watch_applied(), (0, None));
    loop {
        let view = context.views.wait_for_view(|view| view.get_leading_term().is_some()).await;
        if applied.changed().await.is_err() {
            return;
        }
        let (progress, is_sharded) =
            store.read_state(|state| (read_batch_progress(&state.tasks), state.tasks.is_sharded()));
        let previous = std::mem::replace(&mut released_progress, progress);
        // In a large cluster other entries, mostly `FinishBatch`, travel with the next batch.
        if previous == progress && view.is_large() {
            continue;
        }
        let interval = RELEASE_INTERVAL_PER_MEMBER * view.members.len() as u32;
        if !is_sharded {
            sleep(RELEASE_DELAY).await;
            applied.mark_unchanged();
            releases.release_streams(|_| true);
            sleep(interval).await;
        } else if previous.0 == progress.0 && view.is_large() {
            let node_ids = store.read_state(|state| state.tasks.list_computing_node_ids());
            releases.release_streams(|id| node_ids.contains(&id));
        } else {
            releases.release_streams(|_| true);
            // The next batch or decision ends the interval.
            let (mut changes, deadline) = (applied.clone(), Instant::now() + interval);
            while matches!(timeout_at(deadline, changes.changed()).await, Ok(Ok(())))
                && store.read_state(|state| read_batch_progress(&state.tasks)) == progress
            {
            }
        }
    }
}
