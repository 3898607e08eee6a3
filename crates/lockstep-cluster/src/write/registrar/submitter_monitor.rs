//! Finds the queued writes whose submitter has died.
//!
//! The log has no heartbeats, so a new leader cannot tell how long a submitter has been silent. Each
//! voter therefore probes the submitters itself, and leaders that fail do not restart the timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join, join_all};
use lockstep_tasks::RequestId;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::consensus::ClusterView;
use crate::replica::ReplicaContext;
use crate::write::messages::embed_process_id;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A count, so that a pause of this node fails only one probe.
const MAX_FAILED_PROBE_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct SubmitterMonitor {
    /// For each queued write, the consecutive probes that its process has not answered.
    failed_probe_counts: Mutex<BTreeMap<RequestId, u32>>,
    /// The name of the leader before the last one that this node has known.
    previous_leader: Mutex<Option<String>>,
}

impl SubmitterMonitor {
    pub fn is_submitter_dead(&self, id: RequestId) -> bool {
        self.failed_probe_counts
            .lock()
            .get(&id)
            .is_some_and(|count| *count >= MAX_FAILED_PROBE_COUNT)
    }

    pub fn is_previous_leader(&self, name: &str) -> bool {
        self.previous_leader.lock().as_deref() == Some(name)
    }

    /// Never returns.
    pub async fn run(&self, context: &ReplicaContext) {
        let run_probes = async {
            loop {
                join(self.probe_submitters(context), sleep(PROBE_INTERVAL)).await;
            }
        };
        join(run_probes, self.track_leaders(context)).await;
    }

    async fn track_leaders(&self, context: &ReplicaContext) {
        let (mut term, mut leader) = (0, None);
        loop {
            let has_new_leader =
                move |view: &ClusterView| view.term > term && view.get_leader().is_some();
            let view = context.consensus.wait_for_view(has_new_leader).await;
            let name = view.get_leader().map(|member| member.name.clone());
            (term, *self.previous_leader.lock()) =
                (view.term, std::mem::replace(&mut leader, name));
        }
    }

    async fn probe_submitters(&self, context: &ReplicaContext) {
        let view = context.consensus.get_view();
        let writes = context.consensus.read_state(|state| {
            let writes = state.queued_writes().filter(|_| view.is_voter(view.node_id));
            Vec::from_iter(writes.map(|write| (write.request_id, write.submitter.clone())))
        });
        let names = BTreeSet::from_iter(writes.iter().map(|(_, name)| name));
        let submitters = view.members.values().filter(|member| names.contains(&member.name));
        let probes = submitters.map(|member| async {
            Some((&member.name, context.clock.read_process_id(&member.address).await?))
        });
        let process_ids = BTreeMap::from_iter(join_all(probes).await.into_iter().flatten());
        let mut counts = self.failed_probe_counts.lock();
        *counts =
            BTreeMap::from_iter(writes.iter().map(|(id, name)| match process_ids.get(name) {
                Some(process_id) if embed_process_id(*id, *process_id) == *id => (*id, 0),
                // The node has restarted.
                Some(_) => (*id, MAX_FAILED_PROBE_COUNT),
                None => (*id, counts.get(id).unwrap_or(&0) + 1),
            }));
    }
}
