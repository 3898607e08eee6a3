//! The write queue: three conflicting writes, up to two leader changes, and submitters that may go
//! silent. Each write is sent once the previous one is listed or decided, so the only right order
//! of registration is 0, 1, 2. Any entry that a leader appends may be lost or fenced.

use super::{Protocol, Rules, check_protocol, require};

const WRITE_COUNT: usize = 3;
const MAX_LEADER_CHANGE_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    WaitForPredecessors,
    AdoptLoggedQueue,
    RejectClosedWrites,
    FenceBehindQueuedPredecessor,
    ProposeOnlyOnceListed,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    Queue(usize),
    Register { write: usize, preceding: Option<usize> },
    Close(usize),
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Submit(usize),
    Propose(usize),
    Close(usize),
    /// Commits the oldest appended entry. A change of voters may have fenced its payload.
    Commit {
        is_payload_fenced: bool,
    },
    ChangeLeader,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    /// The replicated state.
    queue: Vec<usize>,
    closed: [bool; WRITE_COUNT],
    registered: Vec<usize>,
    /// The leader's state: its order, the writes that it has received, and its entries in flight.
    order: Vec<usize>,
    is_submitted: [bool; WRITE_COUNT],
    appended: Vec<Entry>,
    leader_change_count: u8,
}

impl State {
    fn is_proposed(&self, write: usize) -> bool {
        let is_match = |entry: &Entry| matches!(entry, Entry::Register { write: other, .. } if *other == write);
        self.appended.iter().any(is_match)
    }

    fn commit_entry(&mut self, entry: Entry, is_payload_fenced: bool, rules: &Rules<Self>) {
        let is_rejected =
            |write: usize| self.closed[write] && rules.contains(Rule::RejectClosedWrites);
        let decided_write = match entry {
            Entry::Queue(write) if !is_rejected(write) => {
                if !self.queue.contains(&write) {
                    self.queue.push(write);
                }
                return;
            }
            Entry::Queue(write) => write,
            Entry::Register { write, preceding } => {
                let is_out_of_order = rules.contains(Rule::FenceBehindQueuedPredecessor)
                    && preceding.is_some_and(|preceding| self.queue.contains(&preceding));
                if is_payload_fenced || is_out_of_order {
                    return;
                }
                if !is_rejected(write) && !self.registered.contains(&write) {
                    self.registered.push(write);
                }
                write
            }
            Entry::Close(write) => {
                self.closed[write] |= self.queue.contains(&write);
                write
            }
        };
        self.queue.retain(|write| *write != decided_write);
        self.order.retain(|write| *write != decided_write);
        self.is_submitted[decided_write] = false;
    }
}

impl Protocol for State {
    type Action = Action;
    type Rule = Rule;

    fn list_actions() -> Vec<Action> {
        let mut actions = vec![Action::ChangeLeader];
        actions.extend([false, true].map(|is_payload_fenced| Action::Commit { is_payload_fenced }));
        for write in 0..WRITE_COUNT {
            actions
                .extend([Action::Submit, Action::Propose, Action::Close].map(|build| build(write)));
        }
        actions
    }

    fn apply_action(&mut self, action: Action, rules: &Rules<Self>) -> Option<()> {
        match action {
            Action::Submit(write) => {
                let has_position = |write: usize| {
                    self.queue.contains(&write)
                        || self.registered.contains(&write)
                        || self.closed[write]
                };
                require((0..write).all(has_position) && !self.is_submitted[write])?;
                require(!self.registered.contains(&write) && self.appended.len() < 4)?;
                self.is_submitted[write] = true;
                if !self.order.contains(&write) {
                    self.order.push(write);
                    self.appended.push(Entry::Queue(write));
                }
            }
            Action::Propose(write) => {
                require(self.is_submitted[write] && !self.is_proposed(write))?;
                require(!self.appended.contains(&Entry::Close(write)))?;
                let is_listed = !self.appended.contains(&Entry::Queue(write));
                rules.require_by(Rule::ProposeOnlyOnceListed, is_listed)?;
                let mut earlier = self.order.iter().take_while(|other| **other != write);
                let is_first = earlier.all(|other| self.is_proposed(*other));
                rules.require_by(Rule::WaitForPredecessors, is_first)?;
                let preceding = self.appended.iter().rev().find_map(|entry| match entry {
                    Entry::Register { write, .. } => Some(*write),
                    _ => None,
                });
                self.appended.push(Entry::Register { write, preceding });
            }
            Action::Close(write) => {
                require(self.queue.contains(&write) && !self.is_proposed(write))?;
                require(!self.appended.contains(&Entry::Close(write)))?;
                self.appended.push(Entry::Close(write));
            }
            Action::Commit { is_payload_fenced } => {
                require(!self.appended.is_empty())?;
                let entry = self.appended.remove(0);
                self.commit_entry(entry, is_payload_fenced, rules);
            }
            Action::ChangeLeader => {
                require(self.leader_change_count < MAX_LEADER_CHANGE_COUNT)?;
                self.leader_change_count += 1;
                (self.order, self.is_submitted, self.appended) = Default::default();
                if rules.contains(Rule::AdoptLoggedQueue) {
                    self.order = self.queue.clone();
                }
            }
        }
        Some(())
    }

    fn is_safe(&self) -> bool {
        self.registered.is_sorted() && !self.registered.iter().any(|write| self.closed[*write])
    }

    fn is_goal(&self) -> bool {
        self.registered.len() == WRITE_COUNT && self.leader_change_count == MAX_LEADER_CHANGE_COUNT
    }
}

#[test]
fn conflicting_writes_are_registered_in_order_and_closed_ones_never() {
    check_protocol::<State>();
}
