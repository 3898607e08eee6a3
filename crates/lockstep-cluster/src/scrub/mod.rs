//! Recomputes checksums and the digest from disk, periodically and on request (I15).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lockstep_payload::PayloadError;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_types::{AppliedPosition, EngineError, NodeId, PayloadRef};
use serde::{Deserialize, Serialize};

use crate::replica::{DigestCheck, ReplicaContext, ReplicaState, Restore, verify_position};

const SCRUB_TIMEOUT: Duration = Duration::from_secs(3600);

/// The recomputed position of one replica (`None` before the first batch), or what went wrong.
pub type ScrubResult = Result<Option<AppliedPosition>, String>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Scrub;

impl Request for Scrub {
    type Response = ScrubResult;
    const SERVICE: &'static str = "replica.scrub";
    const LANE: Lane = Lane::Control;
}

#[derive(Serialize, Deserialize)]
struct Ping;

impl Request for Ping {
    type Response = ();
    const SERVICE: &'static str = "replica.ping";
    const LANE: Lane = Lane::Control;
}

pub struct Scrubber {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    scrub_lock: tokio::sync::Mutex<()>,
}

impl Scrubber {
    pub(crate) fn new(context: Arc<ReplicaContext>, state: Arc<ReplicaState>) -> Arc<Self> {
        let scrubber = Arc::new(Self { context, state, scrub_lock: Default::default() });
        scrubber.context.register_service(&scrubber, Self::handle_scrub);
        scrubber.context.endpoint.register_service(async |Ping| ());
        scrubber
    }

    /// Has every member recompute its checksums and digest from disk and compare the digest with
    /// the log (`cluster verify`). A member that fails restores itself.
    pub async fn scrub_all_replicas(&self) -> BTreeMap<NodeId, ScrubResult> {
        let view = self.context.consensus.get_view();
        let results =
            join_all(view.members.values().map(|member| self.scrub_member(&member.address))).await;
        view.members.keys().copied().zip(results).collect()
    }

    async fn scrub_member(&self, address: &str) -> ScrubResult {
        let result = async {
            // An unresponsive member must not cost `SCRUB_TIMEOUT`.
            self.context.endpoint.call(address, &Ping, self.context.config.lease_duration).await?;
            self.context.endpoint.call(address, &Scrub, SCRUB_TIMEOUT).await
        };
        result.await.map_err(|error| error.to_string())?
    }

    pub(crate) async fn run(self: Arc<Self>) {
        // A random first delay keeps the members from scrubbing at the same time.
        let fraction = self.context.runtime.random.generate_u64() as f64 / u64::MAX as f64;
        let mut delay = self.context.config.scrub_interval.mul_f64(0.5 + fraction);
        loop {
            tokio::time::sleep(delay).await;
            delay = self.context.config.scrub_interval;
            if let Err(error) = self.clone().handle_scrub(Scrub).await {
                tracing::warn!(error, "the scrub failed");
            }
        }
    }

    async fn handle_scrub(self: Arc<Self>, _: Scrub) -> ScrubResult {
        let _guard = self.scrub_lock.lock().await;
        let mut result = self.scrub_indexes().await;
        let payloads: Vec<PayloadRef> =
            self.context.consensus.read_state(|state| state.retained_payloads().copied().collect());
        for payload in payloads {
            match self.context.payloads.scrub_payload(payload).await {
                Ok(()) | Err(PayloadError::Obsolete(_)) => {}
                Err(error) => result = result.and(Err(format!("payload {}: {error}", payload.id))),
            }
        }
        result
    }

    async fn scrub_indexes(&self) -> ScrubResult {
        let session_nonce = self.state.get_session_nonce();
        if self.state.get_progress().pending_restore.is_some() {
            return Err("the replica is loading or restoring its index state".into());
        }
        let mut result =
            self.context.call_engine(Priority::Background, |engine| engine.scrub_state()).await;
        if let Ok(Some(position)) = result
            && self.context.consensus.read_state(|state| verify_position(state, position))
                == DigestCheck::Differs
        {
            // The verifier has seen the same digest, and decides how to restore.
            return Err(format!("the digest of batch {} differs from the log", position.batch_uid));
        }
        if let Err(error @ EngineError::Corrupt(_)) = &result {
            self.state.record_corruption(error);
            self.state.end_session(Restore::FromSnapshot);
        } else if self.state.get_session_nonce() != session_nonce {
            result = Err(std::io::Error::other("the state was replaced during the scrub").into());
        }
        result.map_err(|error| error.to_string())
    }
}
