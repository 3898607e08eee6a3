//! Read leases and holds: one replica that may restart once, two successive leaders, two batches, and
//! discrete time without drift. The deposed leader never learns that it was deposed.

use super::{Protocol, Rules, check_protocol, require};

const LEASE_TICKS: u8 = 2;
const BATCH_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    FinishWaitsForHolders,
    NewLeaderWaitsOneLease,
    ConfirmLeadership,
    MeasureFromRequest,
    GrantCarriesDecidedBatches,
    ReportsBelongToSessions,
    HoldCountsOnceAcknowledged,
    HoldOutlastsRenewals,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Tick,
    Publish,
    Restart,
    SendRequest,
    Confirm { term: usize },
    Grant,
    ReceiveGrant,
    ReceiveReport { session: usize },
    SendHold,
    ReceiveHold,
    Decide,
    Commit,
    Elect,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Request {
    #[default]
    None,
    Sent,
    Confirmed {
        term: usize,
    },
    Granted {
        required_count: u8,
    },
}

/// Arrays are indexed by session.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Leader {
    lease_ticks: [u8; 2],
    /// Batches that are reported as published or as held.
    reported_counts: [u8; 2],
    decided_count: u8,
}

/// Each `ticks` field is a remaining duration.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    term: usize,
    leaders: [Leader; 2],
    new_leader_ticks: u8,
    finished_count: u8,
    session: usize,
    published_counts: [u8; 2],
    request: Request,
    request_ticks: u8,
    lease_ticks: u8,
    required_count: u8,
}

impl State {
    fn is_fresh(&self) -> bool {
        self.lease_ticks > 0 && self.published_counts[self.session] >= self.required_count
    }
}

impl Protocol for State {
    type Action = Action;
    type Rule = Rule;

    fn list_actions() -> Vec<Action> {
        use Action::*;
        let mut actions = vec![
            Tick,
            Publish,
            Restart,
            SendRequest,
            Grant,
            ReceiveGrant,
            Decide,
            Commit,
            Elect,
            SendHold,
            ReceiveHold,
        ];
        actions.extend([0, 1].map(|term| Confirm { term }));
        actions.extend([0, 1].map(|session| ReceiveReport { session }));
        actions
    }

    fn apply_action(&mut self, action: Action, rules: &Rules<Self>) -> Option<()> {
        let leader = &mut self.leaders[self.term];
        match (action, self.request) {
            (Action::Tick, _) => {
                let timers =
                    [&mut self.new_leader_ticks, &mut self.request_ticks, &mut self.lease_ticks];
                let leases = self.leaders.iter_mut().flat_map(|leader| &mut leader.lease_ticks);
                leases.chain(timers).for_each(|ticks| *ticks = ticks.saturating_sub(1));
            }
            (Action::Publish, _) => {
                require(self.published_counts[self.session] < BATCH_COUNT)?;
                self.published_counts[self.session] += 1;
            }
            (Action::Restart, _) if self.session == 0 => {
                (self.session, self.lease_ticks, self.request) = (1, 0, Request::None);
                // A delayed report of the old session may carry its holds.
                self.published_counts[0] =
                    self.published_counts[0].max(std::mem::take(&mut self.required_count));
                self.request_ticks = 0;
            }
            (Action::SendRequest, _) => {
                (self.request, self.request_ticks) = (Request::Sent, LEASE_TICKS);
            }
            (Action::Confirm { term }, Request::Sent) => {
                require(term <= self.term)?;
                rules.require_by(Rule::ConfirmLeadership, term == self.term)?;
                self.request = Request::Confirmed { term };
            }
            (Action::Grant, Request::Confirmed { term }) => {
                self.leaders[term].lease_ticks[self.session] = LEASE_TICKS;
                let required_count = if rules.contains(Rule::GrantCarriesDecidedBatches) {
                    self.leaders[term].decided_count
                } else {
                    self.finished_count
                };
                self.request = Request::Granted { required_count };
            }
            (Action::ReceiveGrant, Request::Granted { required_count }) => {
                let held_count = if rules.contains(Rule::HoldOutlastsRenewals) {
                    self.required_count
                } else {
                    0
                };
                (self.request, self.required_count) =
                    (Request::None, required_count.max(held_count));
                let is_from_request = rules.contains(Rule::MeasureFromRequest);
                self.lease_ticks = if is_from_request { self.request_ticks } else { LEASE_TICKS };
            }
            (Action::ReceiveReport { session }, _) => {
                let is_separate = rules.contains(Rule::ReportsBelongToSessions);
                let owner = if is_separate { session } else { self.session };
                let held_count = if session == self.session { self.required_count } else { 0 };
                let count = self.published_counts[session].max(held_count);
                leader.reported_counts[owner] = leader.reported_counts[owner].max(count);
            }
            (Action::SendHold, _) if !rules.contains(Rule::HoldCountsOnceAcknowledged) => {
                leader.reported_counts[self.session] = BATCH_COUNT;
            }
            // A request of either leader can arrive at any time.
            (Action::ReceiveHold, _) if self.required_count < BATCH_COUNT => {
                self.required_count += 1
            }
            (Action::Decide, _) => {
                let has_reported = leader.reported_counts.map(|count| count > leader.decided_count);
                let is_blocked = (0..2).any(|i| leader.lease_ticks[i] > 0 && !has_reported[i]);
                require(leader.decided_count < BATCH_COUNT)?;
                rules.require_by(Rule::FinishWaitsForHolders, !is_blocked)?;
                rules.require_by(Rule::NewLeaderWaitsOneLease, self.new_leader_ticks == 0)?;
                leader.decided_count += 1;
            }
            (Action::Commit, _) => self.finished_count = leader.decided_count,
            (Action::Elect, _) if self.term == 0 => {
                (self.term, self.new_leader_ticks) = (1, LEASE_TICKS);
                self.leaders[1].decided_count = self.finished_count;
            }
            _ => return None,
        }
        // The deposed leader commits nothing, so only its grants matter.
        if self.term == 1 {
            self.leaders[0] =
                Leader { decided_count: self.leaders[0].decided_count, ..Leader::default() };
        }
        Some(())
    }

    /// P5: a fresh search includes every finished batch.
    fn is_safe(&self) -> bool {
        !self.is_fresh() || self.published_counts[self.session] >= self.finished_count
    }

    fn is_goal(&self) -> bool {
        self.is_fresh() && (self.term, self.session, self.finished_count) == (1, 1, BATCH_COUNT)
    }
}

#[test]
fn fresh_search_includes_every_finished_batch() {
    check_protocol::<State>();
}
