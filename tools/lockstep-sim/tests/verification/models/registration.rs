//! Payload registration (I6) against orphan deletion (I7): three nodes, two terms, and one payload
//! id in each term. Writes, acknowledgements and proposals may be arbitrarily late.

use super::{Protocol, Rules, check_protocol, is_majority, require};

const NODES: [usize; 3] = [0, 1, 2];
/// A payload is identified by its term.
const TERM_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    RegisterAfterMajority,
    FenceByTerm,
    FenceByClosure,
    DeleteOnlyOrphans,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    NewTerm,
    Register(usize),
    Close(usize),
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Store { node: usize, payload: usize },
    Delete { node: usize, payload: usize },
    Commit(Entry),
    Apply { node: usize },
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    log: Vec<Entry>,
    applied_counts: [usize; NODES.len()],
    files: [[bool; NODES.len()]; TERM_COUNT],
    acknowledgements: [[bool; NODES.len()]; TERM_COUNT],
}

fn get_term(log: &[Entry]) -> usize {
    usize::from(log.contains(&Entry::NewTerm))
}

fn is_orphan(log: &[Entry], payload: usize) -> bool {
    !log.contains(&Entry::Register(payload))
        && (payload < get_term(log) || log.contains(&Entry::Close(payload)))
}

impl Protocol for State {
    type Action = Action;
    type Rule = Rule;

    fn list_actions() -> Vec<Action> {
        let mut actions = vec![Action::Commit(Entry::NewTerm)];
        actions.extend(NODES.map(|node| Action::Apply { node }));
        for payload in 0..TERM_COUNT {
            actions.extend([Entry::Register(payload), Entry::Close(payload)].map(Action::Commit));
            actions.extend(NODES.map(|node| Action::Store { node, payload }));
            actions.extend(NODES.map(|node| Action::Delete { node, payload }));
        }
        actions
    }

    fn apply_action(&mut self, action: Action, rules: &Rules<Self>) -> Option<()> {
        let log = &self.log;
        match action {
            Action::Store { node, payload } => {
                require(!is_orphan(&log[..self.applied_counts[node]], payload))?;
                self.files[payload][node] = true;
                self.acknowledgements[payload][node] = true;
            }
            Action::Delete { node, payload } => {
                let applied = &log[..self.applied_counts[node]];
                require(!applied.contains(&Entry::Register(payload)))?;
                rules.require_by(Rule::DeleteOnlyOrphans, is_orphan(applied, payload))?;
                self.files[payload][node] = false;
            }
            // An entry that the state machine rejects has no effect, and is left out of the log.
            Action::Commit(entry) => {
                require(!log.contains(&entry))?;
                if let Entry::Register(payload) = entry {
                    let is_stored =
                        is_majority(&NODES, |node| self.acknowledgements[payload][node]);
                    rules.require_by(Rule::RegisterAfterMajority, is_stored)?;
                    rules.require_by(Rule::FenceByTerm, payload == get_term(log))?;
                    rules
                        .require_by(Rule::FenceByClosure, !log.contains(&Entry::Close(payload)))?;
                }
                self.log.push(entry);
            }
            Action::Apply { node } => {
                require(self.applied_counts[node] < log.len())?;
                self.applied_counts[node] += 1;
            }
        }
        Some(())
    }

    /// Every registered payload is on a majority.
    fn is_safe(&self) -> bool {
        (0..TERM_COUNT)
            .filter(|payload| self.log.contains(&Entry::Register(*payload)))
            .all(|payload| is_majority(&NODES, |node| self.files[payload][node]))
    }

    /// F3: the first leader's copies are all reclaimed, and the retry is registered.
    fn is_goal(&self) -> bool {
        self.acknowledgements[0] == [true; 3]
            && self.files[0] == [false; 3]
            && self.log == [Entry::NewTerm, Entry::Register(1)]
    }
}

#[test]
fn registered_payloads_are_never_deleted_as_orphans() {
    check_protocol::<State>();
}
