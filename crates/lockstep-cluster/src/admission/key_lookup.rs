//! Asks the leader whether the idempotency keys of excess writes are in use, many in one call.
//!
//! A 429 tells the client that no request with its key has taken effect, which only the leader knows.

use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::Lane;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::background_tasks::BackgroundTasks;
use crate::leader_call::{AttemptError, LeaderRequest};
use crate::write::{ClientKey, Writer};

const MAX_KEYS_PER_CALL: usize = 4096;
/// Each call costs the leader a round of heartbeats.
const CALL_INTERVAL: Duration = Duration::from_millis(20);

type Lookup = (ClientKey, oneshot::Sender<bool>);

#[derive(Clone, Serialize, Deserialize)]
struct FindKeys {
    keys: Vec<ClientKey>,
}

impl LeaderRequest for FindKeys {
    type Handler = Writer;
    type Output = Vec<bool>;
    const SERVICE: &'static str = "write.keys";
    const LANE: Lane = Lane::Payload;

    async fn execute_request(
        self,
        writer: &Writer,
        term: u64,
        _deadline: Instant,
    ) -> Result<Vec<bool>, AttemptError> {
        writer.find_known_keys(self.keys, term).await
    }
}

pub(super) struct KeyLookup(mpsc::UnboundedSender<Lookup>);

impl KeyLookup {
    pub fn start(writer: &Arc<Writer>, tasks: &BackgroundTasks) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        writer.node.leader_calls.register_service::<FindKeys>(writer);
        tasks.spawn_with(writer, |writer| run_lookups(writer, receiver));
        Self(sender)
    }

    /// Whether a task or a pending write may have `key`. `None` if no leader answers.
    pub async fn is_key_known(&self, key: ClientKey) -> Option<bool> {
        let (responder, response) = oneshot::channel();
        self.0.send((key, responder)).ok()?;
        response.await.ok()
    }
}

/// Opens the connection that writes use. A write that waited for its handshake could be overtaken.
pub(crate) async fn connect_to_leader(writer: &Arc<Writer>) {
    let (node, request) = (&writer.node, FindKeys { keys: Vec::new() });
    drop(node.leader_calls.call_leader(writer, request, node.config.raft.election_timeout).await);
}

async fn run_lookups(writer: Arc<Writer>, mut receiver: mpsc::UnboundedReceiver<Lookup>) {
    let (node, mut lookups) = (&writer.node, Vec::new());
    while receiver.recv_many(&mut lookups, MAX_KEYS_PER_CALL).await > 0 {
        let (keys, responders): (Vec<_>, Vec<_>) = lookups.drain(..).unzip();
        let retry_timeout = node.config.raft.election_timeout;
        let call = node.leader_calls.call_leader(&writer, FindKeys { keys }, retry_timeout);
        for (responder, is_known) in responders.into_iter().zip(call.await.unwrap_or_default()) {
            responder.send(is_known).unwrap_or_default();
        }
        sleep(CALL_INTERVAL).await;
    }
}
