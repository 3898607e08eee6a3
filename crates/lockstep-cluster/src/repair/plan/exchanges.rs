//! Moves spares out of critical zones.
//!
//! If the loss of a zone would stop a shard's writes, a spare in that zone passes its position to an idle
//! spare whose zone has at least two positions fewer of that shard. It leaves only when its successor holds
//! the data. Each exchange lowers the sum of the squared position counts of the shard's zones, so exchanges end.
//!
//! A member that is no spare never moves, because it would take its position back. An exchange starts
//! only while all members of its shard hold the data, and is canceled for a lost member that has no spare.

use std::collections::BTreeSet;

use lockstep_tasks::FIRST_SHARD;

use super::model::{Action, Candidate, Health};
use crate::shard_status::WRITE_MEMBER_COUNT;

/// Returns the members of the shard of `member`, without read replicas.
fn list_peers<'a>(member: &Candidate, candidates: &'a [Candidate]) -> Vec<&'a Candidate> {
    let is_needed = |it: &Candidate| it.shard != Some(FIRST_SHARD) || it.record.is_voting;
    candidates.iter().filter(|it| it.shard == member.shard && is_needed(it)).collect()
}

/// Whether `member` is the one that majorities count for its position among `peers`.
fn is_counted(member: &Candidate, peers: &[&Candidate]) -> bool {
    let (position, rank) = member.record.get_position();
    match member.shard {
        Some(FIRST_SHARD) => member.is_voter,
        _ => peers
            .iter()
            .all(|it| it.get_position() != position || it.record.get_position().1 >= rank),
    }
}

/// Returns the position count of the zone of `successor`, if the zones call for an exchange of `member`
/// for it. Ignores their health.
fn rank_successor(
    member: &Candidate,
    successor: &Candidate,
    candidates: &[Candidate],
) -> Option<usize> {
    member.record.assignment.as_ref().and(member.zone.as_ref()).and(successor.zone.as_ref())?;
    let peers = list_peers(member, candidates);
    let counted = Vec::from_iter(peers.iter().filter(|it| is_counted(it, &peers)));
    let [source_count, target_count] =
        [member, successor].map(|node| counted.iter().filter(|it| it.zone == node.zone).count());
    let quorum =
        if member.shard == Some(FIRST_SHARD) { counted.len() / 2 + 1 } else { WRITE_MEMBER_COUNT };
    let is_critical = counted.len() - source_count < quorum;
    (is_critical && target_count + 2 <= source_count && is_counted(member, &peers))
        .then_some(target_count)
}

/// Returns the spares without a shard that could take the position of `member`, the best zone first.
pub(in crate::repair) fn list_successors<'a>(
    member: &Candidate,
    candidates: &'a [Candidate],
) -> Vec<&'a Candidate> {
    let rank = |spare: &Candidate| rank_successor(member, spare, candidates);
    let mut spares =
        Vec::from_iter(candidates.iter().filter(|it| it.shard.is_none() && rank(it).is_some()));
    spares.sort_by_key(|spare| rank(spare));
    spares
}

/// A running exchange.
pub(super) struct Exchange<'a> {
    member: &'a Candidate,
    pub successor: &'a Candidate,
}

/// Omits the exchanges that the zones no longer call for, and those whose first member has returned.
/// Their successors are surplus spares to the rest of the plan, which removes them.
pub(super) fn list_exchanges(candidates: &[Candidate]) -> Vec<Exchange<'_>> {
    let members = candidates.iter().filter(|it| it.record.assignment.is_some() && it.is_holder());
    let exchanges = members.filter_map(|member| {
        let mut others = list_peers(member, candidates);
        others.retain(|it| {
            it.get_position() == member.get_position() && it.record.name != member.record.name
        });
        let [successor] = others[..] else { return None };
        rank_successor(member, successor, candidates)?;
        (successor.record.assignment.is_some() && !successor.is_lost())
            .then_some(Exchange { member, successor })
    });
    exchanges.collect()
}

impl Exchange<'_> {
    /// The promotion of a successor removes the voter of its position (`membership/voters`).
    pub fn plan_end(&self, lacks_spares: bool) -> Option<Action> {
        match self.successor.is_holder() {
            true => (!self.member.is_voter).then(|| Action::from_removal(self.member)),
            false => lacks_spares.then(|| Action::from_removal(self.successor)),
        }
    }
}

pub(super) fn plan_exchange_start(member: &Candidate, candidates: &[Candidate]) -> Option<Action> {
    let spares = list_successors(member, candidates);
    let spare = spares.iter().find(|spare| spare.health == Health::Empty)?;
    let (peers, mut positions) = (list_peers(member, candidates), BTreeSet::new());
    let is_settled = (peers.iter()).all(|it| {
        positions.insert(it.get_position()) && (it.is_holder() || !is_counted(it, &peers))
    });
    let (spare, position) = (spare.record.name.clone(), member.get_position().to_owned());
    is_settled.then_some(Action::Assign { spare, position, shard: member.shard? })
}
