//! One heartbeat for all the queued writes of a submitter that has many.
//!
//! With a heartbeat for each write, a full queue would take the CPU time that is needed to drain it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::Lane;
use lockstep_tasks::RequestId;
use lockstep_types::ApiError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use crate::leader_call::{AttemptError, LeaderRequest};
use crate::node_context::NodeContext;
use crate::write::registrar::Registrar;

/// Fewer writes send their own heartbeats, which get the outcome one round trip sooner.
const MIN_SHARED_WRITE_COUNT: usize = 16;
/// A poll names every write, so a longer queue is polled less often.
const POLL_INTERVAL_PER_WRITE: Duration = Duration::from_micros(20);

/// Counts as a heartbeat of each of `request_ids`. The leader answers with those that need an attempt
/// of their own as soon as there is one, and with none after a poll interval.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PollWrites {
    request_ids: BTreeSet<RequestId>,
}

impl LeaderRequest for PollWrites {
    type Handler = Registrar;
    type Output = BTreeSet<RequestId>;
    const SERVICE: &'static str = "write.poll";
    const LANE: Lane = Lane::Payload;

    async fn execute_request(
        self,
        registrar: &Registrar,
        _term: u64,
        _deadline: Instant,
    ) -> Result<Self::Output, AttemptError> {
        registrar.handle_poll(self.request_ids).await
    }
}

enum PollState {
    /// No poll has named the write yet.
    Pending,
    Active,
    Failed(ApiError),
}

/// A subscribed write. Dropping it makes the write send its own attempt.
struct Subscriber {
    id: RequestId,
    state: watch::Sender<PollState>,
}

/// Dropping it removes the write from the next poll.
#[derive(Default)]
pub(super) struct Subscription(Option<watch::Receiver<PollState>>);

#[derive(Default)]
pub(super) struct SharedPoll {
    new_subscribers: Mutex<Vec<Subscriber>>,
    subscribed: Notify,
}

impl SharedPoll {
    /// Returns when the queued write `id` has to send its next heartbeat, which is at once until a
    /// poll has named it. Fails if no leader answers within `write_timeout`, as that heartbeat would.
    pub async fn wait_for_heartbeat(
        &self,
        id: RequestId,
        subscription: &mut Subscription,
    ) -> Result<(), ApiError> {
        let receiver = subscription.0.get_or_insert_with(|| {
            let (state, receiver) = watch::channel(PollState::Pending);
            self.new_subscribers.lock().push(Subscriber { id, state });
            self.subscribed.notify_one();
            receiver
        });
        match receiver.wait_for(|state| !matches!(state, PollState::Active)).await.as_deref() {
            Ok(PollState::Failed(error)) => return Err(error.clone()),
            Ok(_) => return Ok(()),
            Err(_) => {}
        }
        subscription.0 = None;
        Ok(())
    }

    /// Never returns.
    pub async fn run_polls(&self, node: &NodeContext, registrar: &Arc<Registrar>) {
        let mut subscribers = Vec::new();
        loop {
            subscribers.append(&mut self.new_subscribers.lock());
            subscribers.retain(|it| !it.state.is_closed());
            if subscribers.len() < MIN_SHARED_WRITE_COUNT {
                subscribers.retain(|it| matches!(*it.state.borrow(), PollState::Pending));
                self.subscribed.notified().await;
                continue;
            }
            for subscriber in &subscribers {
                // No receiver waits for this change.
                subscriber.state.send_if_modified(|state| {
                    *state = PollState::Active;
                    false
                });
            }
            let request = PollWrites { request_ids: subscribers.iter().map(|it| it.id).collect() };
            let next_poll_at = Instant::now() + POLL_INTERVAL_PER_WRITE * subscribers.len() as u32;
            match node.leader_calls.call_leader(registrar, request, node.config.write_timeout).await
            {
                Ok(released_ids) => subscribers.retain(|it| !released_ids.contains(&it.id)),
                Err(error) => subscribers.drain(..).for_each(|subscriber| {
                    subscriber.state.send_replace(PollState::Failed(error.clone()));
                }),
            }
            sleep_until(next_poll_at).await;
        }
    }
}
