//! The leader's choice of repairs, as a pure function.
//!
//! Each member has a *position*: its own name, or for a spare that of the member which it replaces.
//! A position needs one member. A voter, or a member that its shard needs, is removed only when
//! another one holds the data.

mod exchanges;
mod model;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use lockstep_tasks::{FAULT_TOLERANT_MEMBER_COUNT, FIRST_SHARD};
use lockstep_types::ShardId;

pub(super) use self::exchanges::list_successors;
use self::exchanges::{list_exchanges, plan_exchange_start};
pub(super) use self::model::{Action, Candidate, Health};

#[derive(Debug, Default)]
pub(super) struct Plan {
    /// Alternatives, the most urgent first. Each one outdates the others.
    pub actions: Vec<Action>,
    /// Why each lost member, by name, has no replacement.
    pub blockers: BTreeMap<String, String>,
}

/// A position that needs a spare.
struct Vacancy<'a> {
    member: &'a Candidate,
    shard: ShardId,
    /// The shard's holders, or for the first shard its running voters.
    holders: Vec<&'a Candidate>,
}

pub(super) fn plan_repairs(candidates: &[Candidate]) -> Plan {
    let (exchanges, mut shards) = (list_exchanges(candidates), BTreeMap::<_, Vec<_>>::new());
    for candidate in candidates {
        if exchanges.iter().all(|it| it.successor.record.name != candidate.record.name) {
            shards.entry(candidate.shard).or_default().push(candidate);
        }
    }
    let mut spares = shards.remove(&None).unwrap_or_default();
    let (mut plan, mut vacancies) = (Plan::default(), Vec::new());
    for (shard, members) in shards.iter().filter_map(|(shard, it)| Some(((*shard)?, it))) {
        if shard == FIRST_SHARD {
            vacancies.extend(plan.add_voter_repairs(members));
            plan.add_learner_removals(members);
        } else {
            vacancies.extend(plan.add_shard_repairs(shard, members));
        }
    }
    spares.iter().filter(|spare| spare.is_lost()).for_each(|spare| plan.add_removal(spare));
    spares.retain(|spare| spare.health == Health::Empty);
    let lacks_spares = vacancies.len() > spares.len();
    plan.actions.extend(exchanges.iter().filter_map(|exchange| exchange.plan_end(lacks_spares)));
    if vacancies.is_empty() {
        plan.actions.extend(candidates.iter().filter_map(|it| plan_exchange_start(it, candidates)));
    }
    plan.add_assignments(vacancies, spares);
    plan
}

/// Orders the successors of `member`: those of its zone, and then those of the zone with the fewest
/// `holders`.
fn rank_zone(successor: &Candidate, member: &Candidate, holders: &[&Candidate]) -> (bool, usize) {
    let holder_count = holders.iter().filter(|holder| holder.zone == successor.zone).count();
    (successor.zone != member.zone, holder_count)
}

impl Plan {
    fn add_removal(&mut self, member: &Candidate) {
        self.actions.push(Action::from_removal(member));
    }

    /// The promotion of an assigned spare removes the voter of its position (`membership/voters`).
    fn add_voter_repairs<'a>(&mut self, members: &[&'a Candidate]) -> Vec<Vacancy<'a>> {
        let (voters, mut learners): (Vec<&Candidate>, Vec<_>) =
            members.iter().partition(|member| member.is_voter);
        learners.retain(|learner| learner.record.is_voting && !learner.is_lost());
        let (successors, mut surplus): (Vec<&Candidate>, Vec<_>) = (learners.into_iter())
            .partition(|it| voters.iter().any(|voter| voter.get_position() == it.get_position()));
        surplus.retain(|learner| learner.health != Health::Silent);
        let holders = Vec::from_iter(voters.iter().copied().filter(|voter| voter.is_holder()));
        let mut vacancies = Vec::new();
        for member in voters.iter().filter(|voter| voter.is_lost()) {
            if successors.iter().any(|it| it.get_position() == member.get_position()) {
                continue;
            }
            // An even set tolerates no more failures than the next smaller one, so the voter that made
            // it even is the replacement.
            let is_later =
                |it: &&Candidate| !it.is_spare && it.added_after_index > member.added_after_index;
            surplus.sort_by_key(|it| (!it.is_holder(), rank_zone(it, member, &holders)));
            if voters.len() > 2 && voters.len() % 2 == 0 && holders.iter().any(is_later) {
                self.add_removal(member);
            } else if surplus.is_empty() {
                vacancies.push(Vacancy { member, shard: FIRST_SHARD, holders: holders.clone() });
            } else if let successor = surplus.remove(0)
                && successor.is_holder()
            {
                let (name, successor) = (member.record.name.clone(), successor.record.name.clone());
                self.actions.push(Action::ReplaceVoter { name, successor });
            }
        }
        vacancies
    }

    /// The voters hold the data of the first shard, so it needs none of its learners.
    fn add_learner_removals(&mut self, members: &[&Candidate]) {
        let holder_count = members.iter().filter(|it| it.is_voter && it.is_holder()).count();
        for learner in members.iter().filter(|member| !member.is_voter) {
            let is_returned = |it: &&Candidate| {
                it.is_voter && it.is_holder() && it.get_position() == learner.get_position()
            };
            if learner.is_lost()
                || (learner.is_resigning() && holder_count >= FAULT_TOLERANT_MEMBER_COUNT)
                || (learner.record.assignment.is_some() && members.iter().any(is_returned))
            {
                self.add_removal(learner);
            }
        }
    }

    fn add_shard_repairs<'a>(
        &mut self,
        shard: ShardId,
        members: &[&'a Candidate],
    ) -> Vec<Vacancy<'a>> {
        let mut members = members.to_vec();
        members.sort_by_key(|member| member.record.get_position());
        let positions =
            Vec::from_iter(members.chunk_by(|a, b| a.get_position() == b.get_position()));
        let (mut holders, mut lost_positions, mut copy_count) = (Vec::new(), Vec::new(), 0);
        for &position in &positions {
            if let Some(&holder) = position.iter().find(|member| member.is_holder()) {
                holders.push(holder);
                // The first member is last, so that the floor never counts a spare without the data.
                let others =
                    position.iter().rev().filter(|it| it.record.name != holder.record.name);
                others.filter(|it| it.is_spare || it.is_lost()).for_each(|it| self.add_removal(it));
            } else if position.iter().all(|member| member.is_lost()) {
                lost_positions.push(position);
            } else {
                copy_count += usize::from(position[0].is_lost());
            }
        }
        let remaining_count = positions.len() - lost_positions.len();
        let has_surplus = holders.len() >= FAULT_TOLERANT_MEMBER_COUNT
            || (positions.len() > FAULT_TOLERANT_MEMBER_COUNT
                && holders.len() >= 2
                && holders.len() == remaining_count);
        if holders.len() > FAULT_TOLERANT_MEMBER_COUNT {
            holders.iter().filter(|it| it.is_resigning()).for_each(|it| self.add_removal(it));
        }
        if has_surplus {
            lost_positions
                .iter()
                .for_each(|position| self.add_removal(position[position.len() - 1]));
            return Vec::new();
        }
        let members = lost_positions.into_iter().map(|position| position[0]);
        if holders.is_empty() {
            let cause = format!("no running member of shard {shard} holds its data");
            self.blockers.extend(members.map(|it| (it.record.name.clone(), cause.clone())));
            return Vec::new();
        }
        // Each holder serves one copy at a time, so that a sole survivor has a peer soonest.
        let missing_count = FAULT_TOLERANT_MEMBER_COUNT.saturating_sub(remaining_count);
        let count = missing_count.min(holders.len().saturating_sub(copy_count));
        members
            .take(count)
            .map(|member| Vacancy { member, shard, holders: holders.clone() })
            .collect()
    }

    /// The shard with the fewest holders is served first. A spare that shares the zone of a vacancy
    /// goes elsewhere only if no other is left.
    fn add_assignments(&mut self, mut vacancies: Vec<Vacancy>, mut spares: Vec<&Candidate>) {
        vacancies.sort_by_key(|vacancy| vacancy.holders.len());
        for (index, Vacancy { member, shard, holders }) in vacancies.iter().enumerate() {
            spares.sort_by_key(|spare| {
                let (is_remote, holder_count) = rank_zone(spare, member, holders);
                let is_reserved = vacancies[index..].iter().any(|it| it.member.zone == spare.zone);
                (is_remote, is_reserved, holder_count)
            });
            if spares.is_empty() {
                self.blockers.insert(member.record.name.clone(), "no spare is available".into());
            } else {
                let (spare, position) = (spares.remove(0), member.get_position().to_owned());
                let spare = spare.record.name.clone();
                self.actions.push(Action::Assign { spare, position, shard: *shard });
            }
        }
    }
}
