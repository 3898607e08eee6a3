//! One search on a node without a lease, which may have just started or may pause. The majority may
//! be lost and return, and its lease holder may fail every forwarded search.
//!
//! The search is not stale while the holder could have answered, and is not refused merely because
//! the majority was lost (P4).

use super::{Protocol, Rules, check_protocol, require};

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    AskPeersBeforeAnsweringStale,
    PauseAgesPeerAnswers,
    WaitWhileNamesAreRecent,
    RefuseAfterNewNames,
    RetryBeforeRefusing,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    LoseMajority,
    /// The node is paused, or stopped, while the majority returns.
    RegainMajority,
    BreakHolder,
    ReceiveNames,
    AgeNames,
    ProbePeers,
    Forward,
    AnswerStale,
    Refuse,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Search {
    #[default]
    Pending,
    Failed,
    NamedAgain,
    FailedAgain,
    Fresh,
    Stale {
        was_avoidable: bool,
    },
    Refused,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    is_majority_lost: bool,
    is_holder_broken: bool,
    has_recent_names: bool,
    /// Whether the last round of probes found a fresh peer.
    probe_result: Option<bool>,
    search: Search,
    has_majority_returned_during_search: bool,
}

impl Protocol for State {
    type Action = Action;
    type Rule = Rule;

    fn list_actions() -> Vec<Action> {
        use Action::*;
        vec![
            LoseMajority,
            RegainMajority,
            BreakHolder,
            ReceiveNames,
            AgeNames,
            ProbePeers,
            Forward,
            AnswerStale,
            Refuse,
        ]
    }

    fn apply_action(&mut self, action: Action, rules: &Rules<Self>) -> Option<()> {
        use Search::*;
        require(matches!(self.search, Pending | Failed | NamedAgain | FailedAgain))?;
        let has_target = self.has_recent_names || self.probe_result == Some(true);
        let has_untried_target = has_target && matches!(self.search, Pending | NamedAgain);
        match action {
            // One search spans at most one outage.
            Action::LoseMajority if !self.has_majority_returned_during_search => {
                self.is_majority_lost = true
            }
            Action::RegainMajority if self.is_majority_lost => {
                self.is_majority_lost = false;
                self.has_majority_returned_during_search = self.search != Pending;
                self.probe_result.take_if(|_| rules.contains(Rule::PauseAgesPeerAnswers));
            }
            Action::BreakHolder => self.is_holder_broken = true,
            Action::ReceiveNames if !self.is_majority_lost => {
                self.has_recent_names = true;
                if self.search == Failed {
                    self.search = NamedAgain;
                }
            }
            // The leader's replies stop only with the majority.
            Action::AgeNames if self.is_majority_lost => self.has_recent_names = false,
            Action::ProbePeers => self.probe_result = Some(!self.is_majority_lost),
            Action::Forward if has_untried_target => {
                self.search = match self.search {
                    _ if !self.is_majority_lost && !self.is_holder_broken => Fresh,
                    Pending => Failed,
                    _ => FailedAgain,
                };
            }
            Action::AnswerStale if !has_untried_target => {
                rules
                    .require_by(Rule::AskPeersBeforeAnsweringStale, self.probe_result.is_some())?;
                rules.require_by(Rule::WaitWhileNamesAreRecent, !self.has_recent_names)?;
                let could_forward = !self.is_holder_broken && self.search == Pending;
                let was_avoidable =
                    !self.is_majority_lost && (could_forward || self.has_recent_names);
                self.search = Stale { was_avoidable };
            }
            Action::Refuse if self.has_recent_names && self.search != Pending => {
                rules.require_by(Rule::RefuseAfterNewNames, self.search != Failed)?;
                rules.require_by(Rule::RetryBeforeRefusing, self.search != NamedAgain)?;
                self.search = Refused;
            }
            _ => return None,
        }
        Some(())
    }

    fn is_safe(&self) -> bool {
        match self.search {
            Search::Stale { was_avoidable } => !was_avoidable,
            Search::Refused => self.is_holder_broken,
            _ => true,
        }
    }

    fn is_goal(&self) -> bool {
        self.search == Search::Fresh && self.has_majority_returned_during_search
    }
}

#[test]
fn search_is_stale_or_refused_only_when_it_must_be() {
    check_protocol::<State>();
}
