//! The write queue: three conflicting writes, up to two leader changes, and submitters that may go
//! silent. Each write is sent once the previous one is listed or decided, so the only right order
//! of registration is 0, 1, 2. Any entry that a leader appends may be lost or fenced.
//!
//! The client of write 0 may also give up, and then sends write 1 while an attempt of write 0 is still
//! in transit. A client gives up only on an old write, so such an attempt arrives *late*.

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
    ConfirmLateWrites,
    ConfirmAdoptedWrites,
    ConfirmOnlyOnceListed,
    CheckClientBeforeConfirming,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    Queue(usize),
    Register { write: usize, preceding: Option<usize> },
    Close(usize),
}

/// What the submitter of write 0 knows, and says in each attempt.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Attempt {
    is_queued: bool,
    is_confirmed: bool,
}

/// What the leader requires of write 0.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Confirmation {
    #[default]
    Unneeded,
    Awaited,
    Refused,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    SendAttempt,
    /// Delivers the attempt of write 0 to whichever node leads then.
    DeliverAttempt {
        is_late: bool,
    },
    AnswerQueued,
    GiveUp,
    /// Sends and delivers one of the later writes.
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
    confirmation: Confirmation,
    leader_change_count: u8,
    /// The client and the submitter of write 0.
    has_given_up: bool,
    submitter: Attempt,
    attempt_in_transit: Option<Attempt>,
}

impl State {
    fn submit_write(&mut self, write: usize) -> Option<()> {
        require(!self.is_submitted[write] && !self.registered.contains(&write))?;
        require(self.appended.len() < 4)?;
        self.is_submitted[write] = true;
        if !self.order.contains(&write) {
            self.order.push(write);
            self.appended.push(Entry::Queue(write));
        }
        Some(())
    }

    fn send_attempt(&mut self, rules: &Rules<Self>) -> Option<()> {
        let Attempt { is_queued, is_confirmed } = &mut self.submitter;
        require(self.attempt_in_transit.is_none() && (*is_queued || !self.has_given_up))?;
        *is_confirmed |= (*is_queued || !rules.contains(Rule::ConfirmOnlyOnceListed))
            && !(self.has_given_up && rules.contains(Rule::CheckClientBeforeConfirming));
        self.attempt_in_transit = Some(self.submitter);
        Some(())
    }

    fn deliver_attempt(&mut self, is_late: bool, rules: &Rules<Self>) -> Option<()> {
        let attempt = self.attempt_in_transit.take()?;
        // The leader measures the delay only of a write that is not known as queued.
        require(if attempt.is_queued { !is_late } else { is_late || !self.has_given_up })?;
        let has_entry = self.order.contains(&0);
        if self.registered.contains(&0) || (attempt.is_queued && !has_entry) {
            return Some(());
        }
        if !self.is_submitted[0] {
            self.submit_write(0)?;
            let is_awaited = (is_late && rules.contains(Rule::ConfirmLateWrites))
                || (has_entry && rules.contains(Rule::ConfirmAdoptedWrites));
            self.confirmation =
                if is_awaited { Confirmation::Awaited } else { Confirmation::Unneeded };
        }
        if self.confirmation == Confirmation::Awaited && attempt.is_queued {
            self.confirmation =
                if attempt.is_confirmed { Confirmation::Unneeded } else { Confirmation::Refused };
        }
        Some(())
    }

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
        let mut actions =
            vec![Action::ChangeLeader, Action::SendAttempt, Action::AnswerQueued, Action::GiveUp];
        actions.extend([false, true].map(|is_late| Action::DeliverAttempt { is_late }));
        actions.extend([false, true].map(|is_payload_fenced| Action::Commit { is_payload_fenced }));
        for write in 0..WRITE_COUNT {
            actions
                .extend([Action::Submit, Action::Propose, Action::Close].map(|build| build(write)));
        }
        actions
    }

    fn apply_action(&mut self, action: Action, rules: &Rules<Self>) -> Option<()> {
        match action {
            Action::SendAttempt => self.send_attempt(rules)?,
            Action::DeliverAttempt { is_late } => self.deliver_attempt(is_late, rules)?,
            Action::AnswerQueued => {
                self.submitter.is_queued = self.queue.contains(&0).then_some(true)?
            }
            Action::GiveUp => self.has_given_up = true,
            Action::Submit(write) => {
                let has_position = |write: usize| {
                    self.queue.contains(&write)
                        || self.registered.contains(&write)
                        || self.closed[write]
                };
                require(write > 0 && (1..write).all(has_position))?;
                require(has_position(0) || self.has_given_up)?;
                self.submit_write(write)?;
            }
            Action::Propose(write) => {
                require(self.is_submitted[write] && !self.is_proposed(write))?;
                require(write > 0 || self.confirmation == Confirmation::Unneeded)?;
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
                (self.order, self.is_submitted, self.appended, self.confirmation) =
                    Default::default();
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
        self.registered.len() == WRITE_COUNT
            && self.has_given_up
            && self.leader_change_count == MAX_LEADER_CHANGE_COUNT
    }
}

#[test]
fn conflicting_writes_are_registered_in_order_and_closed_ones_never() {
    check_protocol::<State>();
}
