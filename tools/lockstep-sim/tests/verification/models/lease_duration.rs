//! Lease durations: three successive leaders and one holder, each with its own configured duration.
//! No leader may finish a batch while a lease of an earlier leader runs.

use super::{Protocol, Rules, check_protocol, require};

const LAST_TERM: u8 = 3;
const SHORT_TICKS: u8 = 1;
const LONG_TICKS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    GrantIsWithinLoggedDuration,
    HolderUsesGrantedDuration,
    NewLeaderWaitsLoggedDuration,
    DurationFallsAfterTheWait,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Tick,
    Elect { configured_ticks: u8 },
    LogDuration,
    Grant,
}

/// `wait_ticks` and the lease fields are remaining durations.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    term: u8,
    configured_ticks: u8,
    logged_ticks: u8,
    wait_ticks: u8,
    lease_ticks: u8,
    earlier_lease_ticks: u8,
}

impl Protocol for State {
    type Action = Action;
    type Rule = Rule;

    fn list_actions() -> Vec<Action> {
        let elections =
            [SHORT_TICKS, LONG_TICKS].map(|configured_ticks| Action::Elect { configured_ticks });
        [Action::Tick, Action::LogDuration, Action::Grant].into_iter().chain(elections).collect()
    }

    fn apply_action(&mut self, action: Action, rules: &Rules<Self>) -> Option<()> {
        let select = |rule, with_rule, without_rule| {
            if rules.contains(rule) { with_rule } else { without_rule }
        };
        match action {
            Action::Tick => {
                for ticks in
                    [&mut self.wait_ticks, &mut self.lease_ticks, &mut self.earlier_lease_ticks]
                {
                    *ticks = ticks.saturating_sub(1);
                }
            }
            Action::Elect { configured_ticks } => {
                require(self.term < LAST_TERM)?;
                (self.term, self.configured_ticks) = (self.term + 1, configured_ticks);
                self.wait_ticks =
                    select(Rule::NewLeaderWaitsLoggedDuration, self.logged_ticks, configured_ticks);
                self.earlier_lease_ticks =
                    self.earlier_lease_ticks.max(std::mem::take(&mut self.lease_ticks));
            }
            Action::LogDuration => {
                let may_change = self.configured_ticks > self.logged_ticks || self.wait_ticks == 0;
                rules.require_by(Rule::DurationFallsAfterTheWait, may_change)?;
                self.logged_ticks = self.configured_ticks;
            }
            Action::Grant => {
                require(self.term > 0)?;
                let max_ticks =
                    select(Rule::GrantIsWithinLoggedDuration, self.logged_ticks, u8::MAX);
                let granted_ticks = self.configured_ticks.min(max_ticks);
                self.lease_ticks =
                    select(Rule::HolderUsesGrantedDuration, granted_ticks, LONG_TICKS);
            }
        }
        Some(())
    }

    fn is_safe(&self) -> bool {
        self.earlier_lease_ticks <= self.wait_ticks
    }

    fn is_goal(&self) -> bool {
        (self.term, self.earlier_lease_ticks, self.lease_ticks)
            == (LAST_TERM, SHORT_TICKS, LONG_TICKS)
    }
}

#[test]
fn new_leader_outlasts_every_earlier_lease() {
    check_protocol::<State>();
}
