//! Spares and repairs in `GET /cluster`.

use std::collections::BTreeSet;

use lockstep_tasks::{FIRST_SHARD, TaskState};
use lockstep_types::ShardId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::silence::SilenceReport;
use crate::consensus::{ClusterView, Member};
use crate::membership::find_shrink_blocker;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct RepairStatus {
    /// The spares that answer and replace no member.
    pub idle_spares: Vec<String>,
    pub replacements: Vec<Replacement>,
    pub silent_members: Vec<SilentMember>,
    /// The voters that cannot be replaced until a founder is restarted with `--join`.
    pub irreplaceable_voters: Vec<String>,
    /// The lost members that this process has removed as the leader, or has assigned a spare to.
    pub repair_count: u64,
}

/// A spare that has the position of a member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Replacement {
    pub spare: String,
    pub member: String,
    pub shard: ShardId,
    /// `false` while the spare or the returned member copies the data.
    pub is_complete: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct SilentMember {
    pub name: String,
    /// Counts only the time during which the cluster had a leader.
    pub silent_ms: u64,
    /// Why it has no replacement, although `--replace-after-ms` has passed.
    pub blocker: Option<String>,
}

impl RepairStatus {
    pub(super) fn new(state: &TaskState, view: &ClusterView, report: SilenceReport) -> Self {
        let members = || view.members.values();
        let idle_spares = members().filter(|member| {
            member.is_spare
                && member.assignment.is_none()
                && state.get_member_shard(&member.name).is_none()
                && !report.durations.contains_key(&member.name)
        });
        let mut replacements = Vec::from_iter(members().filter_map(|spare| {
            let (position, shard) = (spare.get_position(), state.get_member_shard(&spare.name)?);
            let is_rival = |other: &Member| {
                other.name != spare.name
                    && other.get_position() == position
                    && state.get_member_shard(&other.name) == Some(shard)
                    && (shard != FIRST_SHARD || other.is_voting)
            };
            spare.assignment.is_some().then(|| Replacement {
                spare: spare.name.clone(),
                member: position.to_owned(),
                shard,
                is_complete: !members().any(is_rival),
            })
        }));
        replacements.sort_by(|left, right| left.spare.cmp(&right.spare));
        replacements.dedup();
        let silent_members = report.durations.iter().map(|(name, duration)| SilentMember {
            name: name.clone(),
            silent_ms: duration.as_millis() as u64,
            blocker: report.blockers.get(name).cloned(),
        });
        Self {
            idle_spares: Vec::from_iter(BTreeSet::from_iter(idle_spares.map(|it| it.name.clone()))),
            replacements,
            silent_members: silent_members.collect(),
            irreplaceable_voters: list_irreplaceable_voters(view),
            repair_count: 0,
        }
    }
}

/// Returns the voters whose exchange for a node that no founder lists would violate I10.
fn list_irreplaceable_voters(view: &ClusterView) -> Vec<String> {
    let Some(voters) = view.voter_sets.last() else { return Vec::new() };
    let successor_id = (0..).find(|id| !view.members.contains_key(id)).expect("ids are unbounded");
    let mut view = view.clone();
    view.members.insert(successor_id, Member { is_voting: true, ..Member::default() });
    let is_blocked = |id: &&_| {
        let others = voters.iter().copied().filter(|other| other != *id);
        find_shrink_blocker(&view, &others.chain([successor_id]).collect()).is_some()
    };
    let names = voters.iter().filter(is_blocked).map(|id| view.members[id].name.clone());
    Vec::from_iter(BTreeSet::from_iter(names))
}
