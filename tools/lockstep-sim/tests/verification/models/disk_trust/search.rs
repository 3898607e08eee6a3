//! The actions of the model, and the search over them.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use lockstep_cluster::consensus::quorum::Tolerance;

use super::{Bounds, Clause, Membership, Node, Role, State};

const THREE_VOTERS: Bounds = Bounds {
    node_count: 3,
    max_term: 3,
    max_entry_count: 3,
    max_reboot_count: 0,
    max_rollback_count: 1,
    max_wipe_count: 0,
    concurrent_rollback_count: 1,
    tolerance: Tolerance::Single,
    logs_retirement: true,
    omitted: None,
};
const FIVE_VOTERS: Bounds =
    Bounds { node_count: 5, max_term: 2, max_entry_count: 2, ..THREE_VOTERS };
const TWO_ROLLBACKS: Bounds = Bounds { max_rollback_count: 2, ..FIVE_VOTERS };
const CONCURRENT_ROLLBACKS: Bounds = Bounds { concurrent_rollback_count: 2, ..TWO_ROLLBACKS };
const ONE_WIPE: Bounds = Bounds { max_wipe_count: 1, max_entry_count: 4, ..THREE_VOTERS };
const TWO_WIPES: Bounds = Bounds { max_wipe_count: 2, logs_retirement: false, ..FIVE_VOTERS };

impl State {
    fn list_proposals(&self, bounds: &Bounds, leader: usize) -> Vec<Membership> {
        let current = self.get_membership(leader);
        let [older, newer] = current.replaced;
        let mut proposals = vec![current];
        if !self.is_committed(self.nodes[leader].log) {
            return proposals;
        } else if older != newer {
            return vec![current, Membership { replaced: [newer; 2], ..current }];
        }
        for bit in self.nodes.iter().map(|node| node.wipe_bit & !older).filter(|bit| *bit != 0) {
            proposals.push(match bounds.logs_retirement && current.retired & bit == 0 {
                true => Membership { retired: current.retired | bit, ..current },
                false => Membership { replaced: [older, older | bit], ..current },
            });
        }
        proposals
    }

    fn visit_protocol_steps(&self, bounds: &Bounds, node: usize, visit: &mut impl FnMut(State)) {
        let mut try_step = |step: &dyn Fn(&mut State) -> Option<()>| {
            let mut state = *self;
            step(&mut state).inspect(|()| visit(state));
        };
        let own = self.nodes[node];
        if self.entry_count <= bounds.max_entry_count {
            for term in own.term + 1..=bounds.max_term {
                try_step(&|state| state.campaign(bounds, node, term));
            }
            if own.role == Role::Leader {
                for membership in self.list_proposals(bounds, node) {
                    try_step(&|state| state.propose(bounds, node, membership));
                }
            }
        }
        for peer in (0..bounds.node_count).filter(|peer| *peer != node) {
            try_step(&|state| state.grant_vote(bounds, node, peer));
            try_step(&|state| state.answer_for_former_id(bounds, node, peer));
            let Node { role: Role::Leader, term, .. } = self.nodes[peer] else { continue };
            for entry in (0..self.entry_count).filter(|entry| self.get_entry(*entry).term == term) {
                try_step(&|state| state.append(bounds, node, peer, entry));
            }
        }
        try_step(&|state| state.verify_disk(node));
    }

    fn visit_faults(&self, bounds: &Bounds, node: usize, visit: &mut impl FnMut(State)) {
        let own = self.nodes[node];
        if self.reboot_count < bounds.max_reboot_count {
            let mut state = State { reboot_count: self.reboot_count + 1, ..*self };
            state.reboot(bounds, node);
            visit(state);
        }
        let replaced = self.get_entry(self.find_last_committed()).membership.replaced[0];
        let is_faulty = |node: &&Node| node.is_rolled_back || node.wipe_bit & !replaced != 0;
        let faulty_count = self.nodes.iter().filter(is_faulty).count();
        if !is_faulty(&&own) && faulty_count == (bounds.node_count - 1) / 2 {
            return;
        }
        let rolled_back_count = self.nodes.iter().filter(|node| node.is_rolled_back).count();
        if self.rollback_count < bounds.max_rollback_count
            && (own.is_rolled_back || rolled_back_count < bounds.concurrent_rollback_count)
        {
            let images = self
                .list_entries(own.log)
                .flat_map(|log| (self.get_entry(log).term..=own.term).map(move |term| (term, log)));
            for (term, log) in images.filter(|image| *image != (own.term, own.log)) {
                let mut state = State { rollback_count: self.rollback_count + 1, ..*self };
                state.reboot(bounds, node);
                state.nodes[node] = Node { term, log, is_rolled_back: true, ..state.nodes[node] };
                visit(state);
            }
        }
        if self.wipe_count < bounds.max_wipe_count && own.wipe_bit == 0 {
            let mut state = State { wipe_count: self.wipe_count + 1, ..*self };
            state.step_down(node);
            let (answers, wipe_bit) = (state.nodes[node].answers, 1 << self.wipe_count);
            state.nodes[node] = Node { answers, term: 1, wipe_bit, ..Node::default() };
            visit(state);
        }
    }
}

/// Visits every reachable state, identified by a 64-bit hash, until one violates an invariant.
fn find_violation(bounds: Bounds) -> Option<&'static str> {
    let (mut visited, mut pending) = (HashSet::new(), VecDeque::from([State::new(&bounds)]));
    let mut has_failover = false;
    while let Some(state) = pending.pop_front() {
        if state.violation.is_some() {
            return state.violation;
        }
        let is_failover = state.get_entry(state.find_last_committed()).term > 1;
        has_failover |= is_failover && state.rollback_count + state.wipe_count > 0;
        let mut visit = |mut next: State| {
            next.nodes[..bounds.node_count].sort_unstable();
            if visited.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(next)) {
                pending.push_back(next);
            }
        };
        for node in 0..bounds.node_count {
            state.visit_protocol_steps(&bounds, node, &mut visit);
            state.visit_faults(&bounds, node, &mut visit);
        }
    }
    println!("{bounds:?}: {} states", visited.len());
    assert!(has_failover, "no later leader commits an entry after a disk fault");
    None
}

#[test]
fn three_voters_lose_no_entry() {
    assert_eq!(find_violation(Bounds { max_rollback_count: 2, ..THREE_VOTERS }), None);
    assert_eq!(find_violation(Bounds { max_term: 2, ..ONE_WIPE }), None);
}

#[test]
fn four_and_five_voters_lose_no_entry() {
    assert_eq!(find_violation(Bounds { node_count: 4, ..THREE_VOTERS }), None);
    assert_eq!(find_violation(TWO_ROLLBACKS), None);
    let strict = Bounds { tolerance: Tolerance::Minority, ..CONCURRENT_ROLLBACKS };
    assert_eq!(find_violation(strict), None);
}

#[test]
#[ignore = "visits millions of states"]
fn larger_bounds_lose_no_entry() {
    let reboot = Bounds { max_reboot_count: 1, max_rollback_count: 2, ..THREE_VOTERS };
    for bounds in [reboot, ONE_WIPE, Bounds { logs_retirement: false, ..ONE_WIPE }] {
        assert_eq!(find_violation(bounds), None);
    }
}

#[test]
#[ignore = "visits 37 million states, in about 15 minutes"]
fn two_wipes_lose_no_entry() {
    assert_eq!(find_violation(TWO_WIPES), None);
}

#[test]
fn clauses_are_necessary() {
    for (clause, bounds) in [
        (Clause::RestartIsUnverified, THREE_VOTERS),
        (Clause::OneVotePerTerm, THREE_VOTERS),
        (Clause::AcknowledgementsAreWeighted, THREE_VOTERS),
        (Clause::OnlyNewEntriesVerify, THREE_VOTERS),
        (Clause::LateStartDoesNotCount, TWO_ROLLBACKS),
    ] {
        let violation = find_violation(Bounds { omitted: Some(clause), ..bounds });
        assert!(violation.is_some(), "the protocol is safe without {clause:?}");
    }
}

/// The manual states this limit.
#[test]
fn majority_plus_one_does_not_tolerate_two_concurrent_rollbacks() {
    assert!(find_violation(CONCURRENT_ROLLBACKS).is_some());
}
