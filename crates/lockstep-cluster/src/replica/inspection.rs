//! Collects the status of this replica and of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::{Lane, Request};
use lockstep_types::{BatchUid, NodeId};
use serde::{Deserialize, Serialize};

use super::ledger::FinishBlocker;
use super::progress::get_floor;
use super::{Blockers, MemberReplicaStatus, Replica, ReplicaStatus, ReplicationStatus};
use crate::consensus::ClusterView;

const STATUS_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Serialize, Deserialize)]
pub(super) struct StatusRequest;

#[derive(Serialize, Deserialize)]
pub(super) struct StatusReply {
    /// Differs from the id that was called if the node has since taken a new one (I11).
    node_id: NodeId,
    status: ReplicaStatus,
    /// Set by the leader only.
    blockers: Option<Blockers>,
}

impl Request for StatusRequest {
    type Response = StatusReply;
    const SERVICE: &'static str = "replica.status";
    const LANE: Lane = Lane::Control;
}

impl Replica {
    /// Describes this replica without network access.
    pub fn get_status(&self) -> ReplicaStatus {
        let position = self.get_position();
        let freshness = self.get_freshness(position.as_ref());
        let staleness_ms = freshness.map_or_else(
            || self.estimate_staleness(position).as_millis() as u64,
            |freshness| freshness.staleness_ms,
        );
        let checkpoint = self.engine.get_committed_checkpoint();
        let payload_usage = self.payloads.get_usage();
        let activity = self.activity.lock();
        ReplicaStatus {
            phase: activity.phase,
            error: activity.applier_error.clone().or_else(|| activity.checkpoint_error.clone()),
            last_applied_task_uid: position.map(|position| position.task_uid),
            checkpoint_task_uid: checkpoint.as_ref().map(|checkpoint| checkpoint.position.task_uid),
            has_lease: freshness.is_some_and(|freshness| !freshness.stale),
            staleness_ms,
            index_bytes: checkpoint
                .iter()
                .flat_map(|checkpoint| &checkpoint.files)
                .map(|file| file.size_bytes)
                .sum(),
            payload_bytes: payload_usage.payload_bytes + payload_usage.staged_bytes,
            disk_free_bytes: activity.disk_space.map_or(0, |space| space.available_bytes),
            disk_total_bytes: activity.disk_space.map_or(0, |space| space.total_bytes),
            transfer: activity.transfer.clone(),
            catch_up_stage: activity.catch_up.get_stage(self.get_time()),
            counters: activity.counters,
        }
    }

    pub(super) async fn handle_status_request(self: Arc<Self>, _: StatusRequest) -> StatusReply {
        let view = self.consensus.get_view();
        let blockers = view.get_leading_term().and_then(|term| {
            self.with_leader_state(term, |leader, _| Blockers {
                batch: (leader.finish_blocker.as_ref()).map(|(batch_uid, blocker)| {
                    describe_finish_blocker(*batch_uid, blocker, &view)
                }),
                retention_floor: leader.floor_blocker.clone(),
            })
        });
        StatusReply { node_id: view.node_id, status: self.get_status(), blockers }
    }

    /// Asks every member for its status, with a short timeout.
    pub async fn get_replication_status(&self) -> ReplicationStatus {
        let replies = self.call_members(&StatusRequest, STATUS_TIMEOUT).await;
        let mut replies: BTreeMap<NodeId, StatusReply> =
            replies.into_values().flatten().map(|reply| (reply.node_id, reply)).collect();
        let view = self.consensus.get_view();
        let (retention, retention_floor, retained_bytes) = self.consensus.read_state(|state| {
            (state.retention().clone(), get_floor(state), state.retained_payload_bytes())
        });
        let blockers =
            replies.values_mut().find_map(|reply| reply.blockers.take()).unwrap_or_else(|| {
                let cause = Some("no leader answers".to_owned());
                Blockers { batch: cause.clone(), retention_floor: cause }
            });
        let healthy_ids: BTreeSet<NodeId> = (replies.values())
            .filter(|reply| reply.status.has_lease && reply.status.error.is_none())
            .map(|reply| reply.node_id)
            .collect();
        let members = view.members.keys().map(|id| {
            let safe_to_stop = view.voter_sets.iter().all(|voters| {
                voters.intersection(&healthy_ids).filter(|other| *other != id).count()
                    > voters.len() / 2
            });
            let status = MemberReplicaStatus {
                replica: replies.remove(id).map(|reply| reply.status),
                pinned_batch_uid: retention.members.get(id).and_then(|record| record.pin),
                safe_to_stop,
            };
            (*id, status)
        });
        ReplicationStatus {
            members: members.collect(),
            retention_floor,
            retained_bytes,
            retention_budget_bytes: self.get_retention_budget(),
            blockers,
        }
    }
}

pub(super) fn join_member_names<'a>(
    view: &ClusterView,
    ids: impl IntoIterator<Item = &'a NodeId>,
) -> String {
    let names: BTreeSet<&str> =
        ids.into_iter().filter_map(|id| Some(view.members.get(id)?.name.as_str())).collect();
    Vec::from_iter(names).join(", ")
}

fn describe_finish_blocker(
    batch_uid: BatchUid,
    blocker: &FinishBlocker,
    view: &ClusterView,
) -> String {
    let cause = match blocker {
        FinishBlocker::TooFewReports => "replicas to apply it".into(),
        FinishBlocker::Tie => "replicas with different results to recompute it".into(),
        FinishBlocker::PreviousLeaderLeases => "the previous leader's leases to expire".into(),
        FinishBlocker::LeaseHolders(ids) => {
            format!("the lease holders {}", join_member_names(view, ids))
        }
    };
    format!("batch {batch_uid} waits for {cause}")
}
