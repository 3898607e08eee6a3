//! Repair: the leader restores the redundancy that lost members have taken away.
//!
//! 1. A member is *lost* once it has been silent for `replacement_timeout` ([`silence`]).
//! 2. The leader removes it if the cluster has a surplus, or else assigns its position to a spare
//!    ([`plan`]). The spare copies the data like any joining member, and counts in no majority yet.
//! 3. Once the spare holds the data, the lost member is removed.
//! 4. A removed member that returns rejoins under a new id (`membership/admission`). Once it holds the
//!    data, its spare is removed. The spare rejoins in the same way, and erases its data.
//! 5. A spare in a zone whose loss would stop writes is exchanged for an idle one of a better zone.
//!
//! Every step is one membership change, so the next leader continues a repair from the log alone.

mod plan;
mod silence;
mod status;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::join_all;
use lockstep_runtime::{Lane, Request};
use lockstep_tasks::{Assignment, FIRST_SHARD, SHARDS_VERSION, TaskState};
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use self::plan::{Action, Candidate, Health, list_successors, plan_repairs};
use self::silence::SilenceMonitor;
pub use self::status::{RepairStatus, Replacement, SilentMember};
use crate::background_tasks::BackgroundTasks;
use crate::consensus::{ClusterView, MembershipChange};
use crate::leader_call::AttemptError;
use crate::membership::{VoterChanges, find_role_blocker, find_shrink_blocker};
use crate::node_context::NodeContext;

#[derive(Serialize, Deserialize)]
struct DescribeData {
    node_id: NodeId,
}

#[derive(Default, Serialize, Deserialize)]
struct DataDescription {
    is_fresh: bool,
    is_empty_spare: bool,
}

impl Request for DescribeData {
    type Response = DataDescription;
    const SERVICE: &'static str = "repair.describe_data";
    const LANE: Lane = Lane::Control;
}

pub(crate) struct Repairer {
    node: Arc<NodeContext>,
    changes: Arc<VoterChanges>,
    silence: Arc<SilenceMonitor>,
    repair_count: AtomicU64,
}

impl Repairer {
    pub fn start(changes: &Arc<VoterChanges>, tasks: &BackgroundTasks) -> Arc<Self> {
        let (node, handler) = (changes.node.clone(), changes.node.clone());
        node.endpoint.register_service(move |DescribeData { node_id }| {
            let is_addressee = handler.consensus.get_view().node_id == node_id;
            std::future::ready(DataDescription {
                is_fresh: is_addressee && handler.replica.leases.is_fresh(),
                is_empty_spare: is_addressee && handler.replica.state.is_empty_spare(node_id),
            })
        });
        let (changes, silence) = (changes.clone(), SilenceMonitor::register(&node));
        tasks.spawn_with(&silence, async |silence| silence.run_measurements().await);
        tasks.spawn_with(&silence, async |silence| silence.run_broadcasts().await);
        let repairer = Arc::new(Self { node, changes, silence, repair_count: 0.into() });
        tasks.spawn_with(&repairer, async |repairer| repairer.run_repairs().await);
        repairer
    }

    pub fn get_status(&self, view: &ClusterView) -> RepairStatus {
        let mut report = self.silence.get_report();
        report.durations.retain(|_, duration| *duration >= self.node.config.replica.lease_duration);
        let status = self.node.read_state(|state| RepairStatus::new(state, view, report));
        RepairStatus { repair_count: self.repair_count.load(Relaxed), ..status }
    }

    /// Never returns.
    async fn run_repairs(&self) {
        let NodeContext { config, consensus, .. } = &*self.node;
        loop {
            let term = consensus.wait_for_view(|view| view.is_active_leader(view.term)).await.term;
            // Every running member reaches a new leader in this time, and so ends its inherited silence.
            sleep(config.replica.lease_duration).await;
            while consensus.get_view().is_active_leader(term) {
                let is_supported =
                    self.node.read_state(TaskState::cluster_version) >= SHARDS_VERSION;
                let has_progress = is_supported && self.run_round(term).await;
                sleep(config.maintenance_interval * if has_progress { 1 } else { 5 }).await;
            }
        }
    }

    /// Returns whether the membership has changed.
    async fn run_round(&self, term: u64) -> bool {
        let view = self.node.consensus.get_view();
        let candidates = self.probe_candidates(&view).await;
        let mut plan = plan_repairs(&candidates);
        let is_lost = |name: &str| {
            candidates.iter().any(|it| it.record.name == name && it.health == Health::Lost)
        };
        for (id, spare) in view.members.iter().filter(|(_, it)| it.is_spare && it.is_voting) {
            let blocker = find_role_blocker(&view, *id).filter(|_| is_lost(spare.get_position()));
            plan.blockers.extend(blocker.map(|blocker| (spare.get_position().to_owned(), blocker)));
        }
        let mut has_progress = false;
        for action in plan.actions {
            let (Action::Remove { name }
            | Action::ReplaceVoter { name, .. }
            | Action::Assign { position: name, .. }) = &action;
            match self.execute_action(term, &view, &action).await {
                Ok(()) => {
                    tracing::warn!(?action, is_lost = is_lost(name), "repaired the membership");
                    let is_repair = is_lost(name) || matches!(action, Action::Assign { .. });
                    self.repair_count.fetch_add(is_repair.into(), Relaxed);
                    has_progress = true;
                    break;
                }
                Err(AttemptError::Refused(error)) => {
                    plan.blockers.insert(name.clone(), error.message);
                }
                Err(error) => tracing::debug!(?error, ?action, "cannot repair the membership yet"),
            }
        }
        self.silence.set_blockers(plan.blockers);
        has_progress
    }

    /// Returns one candidate for each name. It calls only the members that a repair may involve.
    async fn probe_candidates(&self, view: &ClusterView) -> Vec<Candidate> {
        let candidates = self.list_candidates(view);
        let mut positions = BTreeSet::new();
        let affected = candidates.iter().filter(|it| {
            !positions.insert((it.shard, it.record.get_position().0))
                || it.health == Health::Lost
                || (it.is_spare && it.record.assignment.is_none() && it.shard.is_some())
                || !list_successors(it, &candidates).is_empty()
        });
        let shards = BTreeSet::from_iter(affected.flat_map(|it| [it.shard, None]));
        let log_index = self.node.consensus.get_applied().index;
        let probes = candidates.into_iter().map(async |mut candidate| {
            let ids = Vec::from_iter(view.find_member_ids(&candidate.record.name));
            if let (Health::Running, &[node_id]) = (candidate.health, &ids[..])
                && shards.contains(&candidate.shard)
            {
                candidate.health = self.probe_health(view, node_id, log_index).await;
            }
            candidate
        });
        join_all(probes).await
    }

    /// Omits the members of a shard that is being split.
    fn list_candidates(&self, view: &ClusterView) -> Vec<Candidate> {
        let (timeout, durations) =
            (self.node.config.replacement_timeout, self.silence.get_report().durations);
        // A member answers the leader many times in a lease period.
        let lost_after = timeout.max(self.node.config.replica.lease_duration);
        let mut candidates = BTreeMap::new();
        self.node.read_state(|state| {
            let split_shard = state.get_pending_split().map(|split| split.source);
            for (id, member) in &view.members {
                let (record, shard) = (member.to_record(), state.get_member_shard(&member.name));
                if state.get_member_record(*id) != Some(&record) {
                    // The view has an entry that is not applied yet.
                    return candidates.clear();
                } else if shard.is_some() && shard == split_shard {
                    continue;
                }
                let candidate = candidates.entry(&member.name).or_insert(Candidate {
                    record,
                    shard,
                    zone: member.zone.clone(),
                    is_voter: false,
                    is_spare: member.is_spare,
                    added_after_index: member.added_after_index,
                    health: match durations.get(&member.name) {
                        None => Health::Running,
                        Some(it) if !timeout.is_zero() && *it >= lost_after => Health::Lost,
                        Some(_) => Health::Silent,
                    },
                });
                candidate.is_voter |= view.is_voter(*id);
            }
        });
        candidates.into_values().collect()
    }

    async fn probe_health(&self, view: &ClusterView, node_id: NodeId, log_index: u64) -> Health {
        let NodeContext { config, endpoint, replica, .. } = &*self.node;
        let (address, request) = (&view.members[&node_id].address, DescribeData { node_id });
        let data = endpoint.call(address, &request, config.raft.call_timeout).await;
        let DataDescription { is_fresh, is_empty_spare } = data.unwrap_or_default();
        if is_empty_spare {
            Health::Empty
        } else if is_fresh && replica.payload_keeper.holds_retained_state(node_id, log_index).await
        {
            Health::Holder
        } else {
            Health::Running
        }
    }

    /// Has no effect unless the membership is still that of `view`, from which `action` was planned.
    async fn execute_action(
        &self,
        term: u64,
        view: &ClusterView,
        action: &Action,
    ) -> Result<(), AttemptError> {
        let (consensus, _guard) = (&self.node.consensus, self.changes.change_lock.lock().await);
        let log_index = consensus.confirm_leadership(term).await?;
        self.changes.end_interrupted_change(term).await?;
        let current_view = consensus.get_view();
        let (Action::Remove { name }
        | Action::ReplaceVoter { name, .. }
        | Action::Assign { spare: name, .. }) = action;
        let is_splitting = self.node.read_state(|state| {
            let source = state.get_pending_split().map(|split| split.source);
            source.is_some() && source == state.get_member_shard(name)
        });
        if (&current_view.members, &current_view.voter_sets) != (&view.members, &view.voter_sets)
            || is_splitting
        {
            return Err(AttemptError::from_transient_cause("the membership has changed"));
        }
        let ids = view.find_member_ids(name);
        let mut voters = &view.voter_sets[0] - &ids;
        match action {
            Action::Remove { .. } => {}
            Action::ReplaceVoter { successor, .. } => {
                voters.extend(view.find_member_ids(successor))
            }
            Action::Assign { position, shard, .. } => {
                let id = *ids.first().expect("the spare is a member");
                let mut member =
                    consensus.get_recorded_member(id).expect("the view has its record");
                let position = position.clone();
                member.assignment = Some(Assignment { position, shard: *shard, log_index });
                member.is_voting = *shard == FIRST_SHARD;
                let change = MembershipChange::SetMember(id, member);
                return Ok(consensus.change_membership(term, change).await?);
            }
        }
        if let Some(blocker) = find_shrink_blocker(view, &voters) {
            return Err(AttemptError::from_bad_request(blocker));
        }
        let deadline = Instant::now() + self.node.config.raft.call_timeout;
        self.changes.remove_ids(term, &ids, voters, deadline).await
    }
}
