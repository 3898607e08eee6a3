//! The actions of the search rules that apply to one query.

use std::sync::Arc;

use lockstep_index::filter::Filter;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pin {
    pub id: String,
    pub position: usize,
    pub rule_uid: Arc<str>,
}

/// An action with a weight above 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Scale {
    pub weight: f64,
    pub filter: Filter,
    pub max_hits: Option<usize>,
    pub rule_uid: Arc<str>,
}

/// Both lists are in order of precedence.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct QueryRules {
    /// Each document has at most one.
    pub pins: Vec<Pin>,
    pub scales: Vec<Scale>,
    /// Matches the documents that are not hidden, until the request's filter includes it.
    pub visible: Option<Filter>,
    /// Whether positions refer to the hits of a federation. The query then returns its pins first.
    pub is_federated: bool,
    /// Whether pins or weights were left out, because this node merges the hits of several shards.
    #[serde(skip)]
    pub omits_actions: bool,
}

impl super::SearchRequest {
    /// Returns the rules if they have a pin or a weight.
    pub(crate) fn get_ordering_rules(&self) -> Option<&QueryRules> {
        self.rules.as_deref().filter(|rules| rules.changes_order())
    }

    /// Whether the resolved request cannot apply some action exactly.
    pub(crate) fn has_degraded_rules(&self) -> bool {
        self.rules.as_ref().is_some_and(|rules| {
            rules.omits_actions
                || self.filter.as_ref().is_some_and(Filter::has_approximate_selection)
        })
    }
}

impl QueryRules {
    pub fn changes_order(&self) -> bool {
        !(self.pins.is_empty() && self.scales.is_empty())
    }
}

/// Owns the values that the execution of a request derives from it. A copy is empty.
#[derive(Debug)]
pub(crate) struct Arena<T>(std::sync::OnceLock<Box<(T, Self)>>);

impl<T> Default for Arena<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T> Clone for Arena<T> {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl<T> Arena<T> {
    pub fn allocate(&self, value: T) -> &T {
        let (mut arena, mut node) = (self, Box::new((value, Self::default())));
        loop {
            let result = arena.0.set(node);
            let (value, next) = &**arena.0.get().expect("the cell is set");
            match result {
                Ok(()) => return value,
                Err(returned) => (arena, node) = (next, returned),
            }
        }
    }
}
