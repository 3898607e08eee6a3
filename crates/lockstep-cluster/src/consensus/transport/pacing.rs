//! Keeps the replication to read replicas off the path of a write's acknowledgement.
//!
//! openraft wakes the stream of every member for each append and each commit, which costs the leader
//! about 70 µs a member before it can answer. No quorum contains a read replica, so its stream does not
//! wake then. It reads the log shortly after a commit, and sends the entries together with it.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt};
use tokio::sync::Notify;
use tokio::task::coop::unconstrained;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::consensus::context::Context;

/// Lets the acknowledgement and the voters' messages leave first.
const RELEASE_DELAY: Duration = Duration::from_micros(500);
/// Bounds the leader's share of work for read replicas under a burst of writes.
const RELEASE_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(100);
/// How long other entries, and the end of a stream, may wait.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct ReadReplicaPacer {
    released: Arc<Notify>,
    _task: AbortOnDropHandle<()>,
}

impl ReadReplicaPacer {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let released = Arc::new(Notify::new());
        let task = tokio::spawn(run_releases(context, released.clone()));
        Arc::new(Self { released, _task: AbortOnDropHandle::new(task) })
    }

    /// Returns the next item of `requests`, which is polled only now and at each release.
    pub async fn take_request<S: Stream + Unpin>(&self, requests: &mut S) -> Option<S::Item> {
        loop {
            let released = self.released.notified();
            if let Some(request) = unconstrained(requests.next()).now_or_never() {
                return request;
            }
            timeout(MAX_POLL_INTERVAL, released).await.unwrap_or_default();
        }
    }
}

async fn run_releases(context: Arc<Context>, released: Arc<Notify>) {
    let (mut applied, mut released_input) = (context.stores.state.watch_applied(), None);
    loop {
        let view = context.views.wait_for_view(|view| view.get_leading_term().is_some()).await;
        if applied.changed().await.is_err() {
            return;
        }
        // In a large cluster other entries, mostly `FinishBatch`, travel with the next batch.
        let input = context.stores.state.read_state(|state| {
            let revision = state.tasks.get_undecided_batch().map(|(_, batch)| batch.revision);
            Some((state.tasks.last_started_batch_uid()?, revision))
        });
        if std::mem::replace(&mut released_input, input) == input && view.is_large() {
            continue;
        }
        // With shards, the acknowledgement itself waits for read replicas.
        if !context.stores.state.read_state(|state| state.tasks.is_sharded()) {
            sleep(RELEASE_DELAY).await;
        }
        applied.mark_unchanged();
        released.notify_waiters();
        sleep(RELEASE_INTERVAL_PER_MEMBER * view.members.len() as u32).await;
    }
}
