//! The bounds of arrival times: a *write* is compared with a conflicting *task* that precedes it in the
//! log, and must be refused if it arrived in an earlier tick. There is one leader change.
//!
//! The leaders' clocks count true ticks, and a submitter's clock runs up to twice as fast, which stands
//! for the tolerated 10%. Messages take any time, and a write may wait in the kernel before it is read.

use super::{Protocol, Rules, check_protocol, require};

const MAX_TICK_COUNT: i8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    CompareBounds,
    CompareTerms,
    DiscountElapsedTime,
    DiscountAge,
    BoundArrivalAndNotRead,
    SendTimeOnlyAfterCommit,
    ExemptOnlyOneProcess,
    ExemptOnlyInArrivalOrder,
}

/// A term, and the ticks since its first commit.
type LeaderTime = (u8, i8);

#[derive(Clone, Debug, PartialEq)]
enum Action {
    /// The clock of each submitter advances by two ticks if it is fast.
    Tick {
        are_fast: [bool; 2],
    },
    /// A leader of the next term that commits nothing may send a heartbeat as well.
    SendHeartbeat {
        is_committed: bool,
    },
    DeliverHeartbeat,
    /// The write arrives at submitter 0.
    ReceiveWrite,
    ReadWrite,
    ReceiveTask {
        submitter: usize,
    },
    SendAttempt,
    DeliverAttempt,
    RegisterWrite,
    ChangeLeader,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Arrival {
    submitter: usize,
    true_time: i8,
    local_time: i8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    now: i8,
    clocks: [i8; 2],
    term: u8,
    term_started_at: i8,
    heartbeat_in_transit: Option<LeaderTime>,
    /// The last heartbeat of submitter 0, and its clock at the receipt.
    sample: (LeaderTime, i8),
    write: Option<Arrival>,
    earliest: LeaderTime,
    task: Option<Arrival>,
    /// The age that the task's attempt in transit states.
    attempt_age: Option<i8>,
    /// It is in the log, and outlasts its leader.
    latest: Option<LeaderTime>,
    is_registered: bool,
}

impl State {
    fn read_leader_time(&self) -> LeaderTime {
        (self.term, self.now - self.term_started_at)
    }

    fn build_arrival(&self, submitter: usize) -> Arrival {
        Arrival { submitter, true_time: self.now, local_time: self.clocks[submitter] }
    }

    fn bound_leader_time(&self, rules: &Rules<Self>) -> LeaderTime {
        let ((term, ticks), received_at) = self.sample;
        let divisor = if rules.contains(Rule::DiscountElapsedTime) { 2 } else { 1 };
        (term, ticks + (self.clocks[0] - received_at) / divisor)
    }

    /// `None` until both have reached the leader.
    fn may_task_be_later(&self, rules: &Rules<Self>) -> Option<bool> {
        let (task, write, latest) = (self.task?, self.write?, self.latest?);
        let is_exempt = (task.submitter == 0 || !rules.contains(Rule::ExemptOnlyOneProcess))
            && (task.local_time <= write.local_time
                || !rules.contains(Rule::ExemptOnlyInArrivalOrder));
        let is_later = match rules.contains(Rule::CompareTerms) {
            true => latest > self.earliest,
            false => latest.1 > self.earliest.1,
        };
        Some(is_later && !is_exempt)
    }
}

impl Protocol for State {
    type Action = Action;
    type Rule = Rule;

    fn list_actions() -> Vec<Action> {
        use Action::*;
        let mut actions = vec![DeliverHeartbeat, ReceiveWrite, ReadWrite, SendAttempt];
        actions.extend([DeliverAttempt, RegisterWrite, ChangeLeader]);
        for (submitter, flag) in [false, true].into_iter().enumerate() {
            actions.extend([false, true].map(|other| Tick { are_fast: [flag, other] }));
            actions.extend([SendHeartbeat { is_committed: flag }, ReceiveTask { submitter }]);
        }
        actions
    }

    fn apply_action(&mut self, action: Action, rules: &Rules<Self>) -> Option<()> {
        require(!self.is_registered)?;
        match action {
            Action::Tick { are_fast } => {
                require(self.now < MAX_TICK_COUNT)?;
                self.now += 1;
                for (clock, is_fast) in self.clocks.iter_mut().zip(are_fast) {
                    *clock += 1 + i8::from(is_fast);
                }
            }
            Action::SendHeartbeat { is_committed } => {
                require(self.write.is_none())?;
                rules.require_by(Rule::SendTimeOnlyAfterCommit, is_committed)?;
                let time = if is_committed { self.read_leader_time() } else { (self.term + 1, 0) };
                self.heartbeat_in_transit = Some(time);
            }
            Action::DeliverHeartbeat => {
                self.sample = (self.heartbeat_in_transit.take()?, self.clocks[0]);
            }
            Action::ReceiveWrite => {
                require(self.write.is_none())?;
                (self.write, self.heartbeat_in_transit) = (Some(self.build_arrival(0)), None);
                self.earliest = self.bound_leader_time(rules);
            }
            Action::ReadWrite => {
                require(self.write.is_some() && !rules.contains(Rule::BoundArrivalAndNotRead))?;
                self.earliest = self.bound_leader_time(rules);
            }
            Action::ReceiveTask { submitter } => {
                require(self.task.is_none())?;
                self.task = Some(self.build_arrival(submitter));
            }
            Action::SendAttempt => {
                let Arrival { submitter, local_time, .. } = self.task?;
                self.attempt_age = Some(self.clocks[submitter] - local_time);
            }
            Action::DeliverAttempt => {
                let (term, ticks) = self.read_leader_time();
                let divisor = if rules.contains(Rule::DiscountAge) { 2 } else { 1 };
                let time = (term, (ticks - self.attempt_age.take()? / divisor).max(0));
                self.latest = Some(self.latest.map_or(time, |latest| latest.min(time)));
            }
            Action::RegisterWrite => {
                rules.require_by(Rule::CompareBounds, !self.may_task_be_later(rules)?)?;
                self.is_registered = true;
            }
            Action::ChangeLeader => {
                require(self.term == 0)?;
                (self.term, self.term_started_at) = (1, self.now);
            }
        }
        Some(())
    }

    fn is_safe(&self) -> bool {
        let arrivals = self.task.zip(self.write).filter(|_| self.is_registered);
        arrivals.is_none_or(|(task, write)| task.true_time <= write.true_time)
    }

    /// The write follows a task of another submitter and of the previous leader.
    fn is_goal(&self) -> bool {
        self.is_registered
            && self.task.is_some_and(|task| task.submitter == 1)
            && self.latest.is_some_and(|(term, _)| term < self.earliest.0)
    }
}

#[test]
fn no_write_is_registered_after_one_that_arrived_later() {
    check_protocol::<State>();
}
