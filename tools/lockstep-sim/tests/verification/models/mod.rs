//! Each model takes Raft as given: one committed log, which nodes apply at their own pace. Its
//! test visits every reachable state, and then removes each rule of the protocol in turn to show
//! that the model finds a counterexample without it.

mod disk_trust;
mod leader_time;
mod lease;
mod lease_duration;
mod read_routing;
mod registration;
mod retention;
mod write_order;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::VariantArray;

/// A protocol, implemented by the type of its global state. `Default` is the initial state.
trait Protocol: Clone + Debug + Default + Hash + PartialEq + Send + Sync + 'static {
    type Action: Clone + Debug + PartialEq;
    type Rule: Copy + Debug + PartialEq + VariantArray + Send + Sync;

    /// Every action, enabled or not.
    fn list_actions() -> Vec<Self::Action>;

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&mut self, action: Self::Action, rules: &Rules<Self>) -> Option<()>;

    fn is_safe(&self) -> bool;

    /// A state that must be reachable, so that the model is not safe by doing nothing.
    fn is_goal(&self) -> bool;
}

struct Rules<P: Protocol> {
    omitted: Option<P::Rule>,
}

impl<P: Protocol> Rules<P> {
    fn contains(&self, rule: P::Rule) -> bool {
        self.omitted != Some(rule)
    }

    /// A precondition that holds only by `rule`.
    fn require_by(&self, rule: P::Rule, condition: bool) -> Option<()> {
        require(condition || !self.contains(rule))
    }
}

impl<P: Protocol> Model for Rules<P> {
    type State = P;
    type Action = P::Action;

    fn init_states(&self) -> Vec<P> {
        vec![P::default()]
    }

    fn actions(&self, _state: &P, actions: &mut Vec<P::Action>) {
        actions.extend(P::list_actions());
    }

    fn next_state(&self, state: &P, action: P::Action) -> Option<P> {
        let mut next = state.clone();
        next.apply_action(action, self).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, state: &P| state.is_safe()),
            Property::sometimes("goal", |_, state: &P| state.is_goal()),
        ]
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn is_majority(voters: &[usize], condition: impl Fn(usize) -> bool) -> bool {
    voters.iter().filter(|voter| condition(**voter)).count() > voters.len() / 2
}

fn check_protocol<P: Protocol>() {
    let explore = |omitted| {
        Rules::<P> { omitted }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
    };
    let checker = explore(None);
    checker.assert_properties();
    println!("{}: {} states", std::any::type_name::<P>(), checker.unique_state_count());
    for rule in P::Rule::VARIANTS {
        let path = explore(Some(*rule)).discovery("safe");
        let path = path.unwrap_or_else(|| panic!("the protocol is safe without {rule:?}"));
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
