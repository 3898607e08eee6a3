//! Raft with reboots, rolled-back disks, wiped disks and id replacement, under the production quorum
//! rule. Unlike the other models, this one does not take Raft as given.
//!
//! A node that is down or cut off is one that takes no step. Votes and acknowledgements are collected
//! one at a time and stay with their collector, so they can outlive the disk of their sender. Logs
//! are paths in one tree of entries. No node refers to another, so sorting removes symmetry.

mod search;

use lockstep_cluster::consensus::quorum::{Electorate, Reply, Tolerance};

const MAX_NODE_COUNT: usize = 5;
const MAX_ENTRY_COUNT: usize = 6;
const ELECTION_SLOT_COUNT: u8 = 2;
const ROUND_COUNT: usize = MAX_ENTRY_COUNT + ELECTION_SLOT_COUNT as usize;

/// A clause of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Clause {
    RestartIsUnverified,
    OneVotePerTerm,
    AcknowledgementsAreWeighted,
    OnlyNewEntriesVerify,
    LateStartDoesNotCount,
    LateWipeDoesNotCount,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    node_count: usize,
    max_term: u8,
    max_entry_count: u8,
    max_reboot_count: u8,
    max_rollback_count: u8,
    max_wipe_count: u8,
    concurrent_rollback_count: usize,
    tolerance: Tolerance,
    /// Without the entry that retires a wiped id, a search reaches joint configurations sooner.
    logs_retirement: bool,
    omitted: Option<Clause>,
}

impl Bounds {
    fn has(&self, clause: Clause) -> bool {
        self.omitted != Some(clause)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate(u8),
    Leader,
}

/// A [`Reply`] or its absence. A collector keeps the strongest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Answer {
    #[default]
    Silent,
    Replaced,
    Unverified,
    Verified,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    /// For each round, the answers for the node's first id and for its replacement.
    answers: [[Answer; 2]; ROUND_COUNT],
    term: u8,
    log: u8,
    role: Role,
    is_unverified: bool,
    is_rolled_back: bool,
    /// The entries from this one on were proposed after the node started.
    first_new_entry: u8,
    /// A bit for each election slot whose election began before the node started.
    earlier_elections: u8,
    /// 0, or the bit that stands for this node's second id in a `Membership`.
    wipe_bit: u8,
    led_term: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Membership {
    /// The replaced ids of the two voter sets. They differ in a joint configuration.
    replaced: [u8; 2],
    retired: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Entry {
    parent: u8,
    term: u8,
    /// The term in which the entry was committed.
    commit_term: Option<u8>,
    membership: Membership,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; MAX_NODE_COUNT],
    entries: [Entry; MAX_ENTRY_COUNT],
    /// For each open round, the wipe bits of the nodes that were empty before it began.
    wipes_before_round: [u8; ROUND_COUNT],
    entry_count: u8,
    reboot_count: u8,
    rollback_count: u8,
    wipe_count: u8,
    violation: Option<&'static str>,
}

fn get_entry_round(entry: u8) -> usize {
    (ELECTION_SLOT_COUNT + entry).into()
}

impl State {
    fn new(bounds: &Bounds) -> Self {
        let mut state = Self { entry_count: 1, ..Self::default() };
        state.entries[0] = Entry { term: 1, commit_term: Some(0), ..Entry::default() };
        state.nodes[..bounds.node_count].iter_mut().for_each(|node| node.term = 1);
        state.nodes[0].role = Role::Leader;
        state
    }

    fn get_entry(&self, entry: u8) -> &Entry {
        &self.entries[entry as usize]
    }

    /// Returns `log` and its ancestors, newest first.
    fn list_entries(&self, log: u8) -> impl Iterator<Item = u8> {
        std::iter::successors(Some(log), |entry| {
            (*entry > 0).then(|| self.get_entry(*entry).parent)
        })
    }

    fn contains_entry(&self, log: u8, entry: u8) -> bool {
        self.list_entries(log).any(|other| other == entry)
    }

    fn is_committed(&self, entry: u8) -> bool {
        self.get_entry(entry).commit_term.is_some()
    }

    fn find_last_committed(&self) -> u8 {
        (0..self.entry_count).rfind(|entry| self.is_committed(*entry)).unwrap()
    }

    fn has_newer_log(&self, node: usize, other: usize) -> bool {
        let get_log_id = |log| (self.get_entry(log).term, log);
        get_log_id(self.nodes[node].log) > get_log_id(self.nodes[other].log)
    }

    fn get_membership(&self, node: usize) -> Membership {
        self.get_entry(self.nodes[node].log).membership
    }

    fn is_voter(&self, node: usize) -> bool {
        self.nodes[node].wipe_bit & !self.get_membership(node).replaced[1] == 0
    }

    fn open_round(&mut self, round: usize) {
        self.wipes_before_round[round] = (1 << self.wipe_count) - 1;
    }

    fn clear_round(&mut self, round: usize) {
        self.wipes_before_round[round] = 0;
        for node in &mut self.nodes {
            node.answers[round] = Default::default();
            node.earlier_elections &= !(1u32 << round) as u8;
        }
    }

    fn record_grant(&mut self, bounds: &Bounds, node: usize, round: usize, is_unverified: bool) {
        let node = &mut self.nodes[node];
        let has_started_late = match (round as u8).checked_sub(ELECTION_SLOT_COUNT) {
            Some(entry) => entry < node.first_new_entry,
            None => node.earlier_elections >> round & 1 == 1,
        };
        if !(is_unverified && has_started_late && bounds.has(Clause::LateStartDoesNotCount)) {
            let answer = &mut node.answers[round][usize::from(node.wipe_bit != 0)];
            *answer =
                if is_unverified { Answer::Unverified } else { Answer::Verified }.max(*answer);
        }
    }

    fn step_down(&mut self, node: usize) {
        match std::mem::take(&mut self.nodes[node].role) {
            Role::Candidate(slot) => self.clear_round(slot.into()),
            Role::Leader => {
                for entry in 1..self.entry_count {
                    if self.get_entry(entry).term == self.nodes[node].term {
                        self.clear_round(get_entry_round(entry));
                    }
                }
            }
            Role::Follower => {}
        }
    }

    /// The node `index` has the id `2 * index`, and its replacement has the next one.
    fn has_quorum(&self, bounds: &Bounds, round: usize, collector: usize) -> bool {
        // This check only saves time.
        let grants =
            |node: &&Node| node.answers[round].iter().any(|answer| *answer > Answer::Replaced);
        if self.nodes.iter().filter(grants).count() <= bounds.node_count / 2 {
            return false;
        }
        let nodes = (0..).step_by(2).zip(&self.nodes[..bounds.node_count]);
        let mut log = self.list_entries(self.nodes[collector].log);
        let retired =
            self.get_entry(log.find(|e| self.is_committed(*e)).unwrap()).membership.retired;
        let list_voters = |replaced: u8| {
            nodes.clone().map(|(id, node)| id + u64::from(node.wipe_bit & replaced != 0)).collect()
        };
        let retired_nodes = nodes.clone().filter(|(_, node)| node.wipe_bit & retired != 0);
        let electorate = Electorate {
            voter_sets: self.get_membership(collector).replaced.map(list_voters).into(),
            retired_ids: retired_nodes.map(|(id, _)| id).collect(),
            has_pending_growth: false,
        };
        electorate.has_quorum(bounds.tolerance, |id| {
            match self.nodes[id as usize / 2].answers[round][id as usize % 2] {
                Answer::Silent => None,
                Answer::Replaced => Some(Reply::Replaced),
                Answer::Unverified => Some(Reply::Unverified),
                Answer::Verified => Some(Reply::Verified),
            }
        })
    }

    fn campaign(&mut self, bounds: &Bounds, node: usize, term: u8) -> Option<()> {
        self.is_voter(node).then(|| self.step_down(node))?;
        let is_free = |slot: &u8| self.nodes.iter().all(|node| node.role != Role::Candidate(*slot));
        let slot = (0..ELECTION_SLOT_COUNT).find(is_free)?;
        (self.nodes[node].term, self.nodes[node].role) = (term, Role::Candidate(slot));
        self.open_round(slot.into());
        self.record_grant(bounds, node, slot.into(), self.nodes[node].is_unverified);
        Some(())
    }

    fn grant_vote(&mut self, bounds: &Bounds, node: usize, candidate: usize) -> Option<()> {
        let Node { role: Role::Candidate(slot), term, led_term, .. } = self.nodes[candidate] else {
            return None;
        };
        let is_repeat = led_term == term && self.nodes[node].term == term;
        if (self.nodes[node].term >= term && !is_repeat) || self.has_newer_log(node, candidate) {
            return None;
        }
        self.step_down(node);
        self.nodes[node].term = term;
        self.record_grant(bounds, node, slot.into(), self.nodes[node].is_unverified);
        self.count_votes(bounds, candidate, slot.into())
    }

    fn count_votes(&mut self, bounds: &Bounds, candidate: usize, round: usize) -> Option<()> {
        if !self.has_quorum(bounds, round, candidate) {
            return Some(());
        }
        let term = self.nodes[candidate].term;
        if (0..self.entry_count).any(|entry| self.get_entry(entry).term == term) {
            self.violation = Some("two leaders in one term");
        }
        self.clear_round(round);
        self.nodes[candidate].role = Role::Leader;
        if !bounds.has(Clause::OneVotePerTerm) {
            self.nodes[candidate].led_term = term;
        }
        self.propose(bounds, candidate, self.get_membership(candidate))
    }

    /// A wiped machine answers a request for its former id, and changes no state of its own.
    fn answer_for_former_id(&mut self, bounds: &Bounds, node: usize, peer: usize) -> Option<()> {
        let wipe_bit = self.nodes[node].wipe_bit;
        if wipe_bit == 0 || (self.is_voter(node) && self.has_newer_log(node, peer)) {
            return None;
        }
        let record_answer = |state: &mut Self, round: usize| {
            let is_late = state.wipes_before_round[round] & wipe_bit == 0;
            if !(is_late && bounds.has(Clause::LateWipeDoesNotCount)) {
                let answer = &mut state.nodes[node].answers[round][0];
                *answer = Answer::Replaced.max(*answer);
            }
        };
        match self.nodes[peer].role {
            Role::Follower => return None,
            Role::Candidate(slot) => {
                record_answer(self, slot.into());
                return self.count_votes(bounds, peer, slot.into());
            }
            Role::Leader => self.acknowledge(bounds, peer, self.nodes[peer].log, record_answer),
        }
        Some(())
    }

    fn propose(&mut self, bounds: &Bounds, leader: usize, membership: Membership) -> Option<()> {
        let entry = Some(self.entry_count).filter(|entry| *entry <= bounds.max_entry_count)?;
        let Node { log: parent, term, .. } = self.nodes[leader];
        self.entries[entry as usize] = Entry { parent, term, membership, commit_term: None };
        self.entry_count += 1;
        self.open_round(get_entry_round(entry));
        self.append(bounds, leader, leader, entry)
    }

    fn append(&mut self, bounds: &Bounds, node: usize, leader: usize, last: u8) -> Option<()> {
        let term = Some(self.nodes[leader].term).filter(|term| *term >= self.nodes[node].term)?;
        if node != leader {
            self.step_down(node);
        }
        self.nodes[node].term = term;
        if !self.contains_entry(self.nodes[node].log, last) {
            self.nodes[node].log = last;
        }
        let is_unverified =
            self.nodes[node].is_unverified && bounds.has(Clause::AcknowledgementsAreWeighted);
        self.acknowledge(bounds, leader, last, |state, round| {
            state.record_grant(bounds, node, round, is_unverified);
        });
        Some(())
    }

    /// Records an answer in the round of each uncommitted entry of the leader's term through `entry`.
    fn acknowledge(
        &mut self,
        bounds: &Bounds,
        leader: usize,
        mut entry: u8,
        record_answer: impl Fn(&mut Self, usize),
    ) {
        while self.get_entry(entry).term == self.nodes[leader].term && !self.is_committed(entry) {
            record_answer(self, get_entry_round(entry));
            if self.has_quorum(bounds, get_entry_round(entry), leader) {
                self.commit_entry(entry);
            }
            entry = self.get_entry(entry).parent;
        }
    }

    fn commit_entry(&mut self, mut entry: u8) {
        if !self.contains_entry(entry, self.find_last_committed()) {
            self.violation = Some("a committed entry is lost");
        }
        let commit_term = Some(self.get_entry(entry).term);
        while !self.is_committed(entry) {
            self.entries[entry as usize].commit_term = commit_term;
            self.clear_round(get_entry_round(entry));
            entry = self.get_entry(entry).parent;
        }
    }

    /// A node learns of a commit only from a leader of the committing term or a later one.
    fn verify_disk(&mut self, node: usize) -> Option<()> {
        let Node { is_unverified, log, term, first_new_entry, .. } = self.nodes[node];
        let is_proof = |entry: u8| {
            entry >= first_new_entry && self.get_entry(entry).commit_term.is_some_and(|t| t <= term)
        };
        (is_unverified && self.list_entries(log).any(is_proof)).then_some(())?;
        let node = &mut self.nodes[node];
        (node.is_unverified, node.is_rolled_back) = (false, false);
        (node.first_new_entry, node.earlier_elections) = (0, 0);
        Some(())
    }

    fn reboot(&mut self, bounds: &Bounds, node: usize) {
        self.step_down(node);
        self.nodes[node].is_unverified = bounds.has(Clause::RestartIsUnverified);
        if bounds.has(Clause::OnlyNewEntriesVerify) {
            self.nodes[node].first_new_entry = self.entry_count;
            let get_slot_bit = |peer: &Node| match peer.role {
                Role::Candidate(slot) => 1 << slot,
                _ => 0,
            };
            self.nodes[node].earlier_elections = self.nodes.iter().map(get_slot_bit).sum();
        }
    }
}
