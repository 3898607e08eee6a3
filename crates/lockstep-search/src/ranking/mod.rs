//! Finds the documents that match a text, and ranks them. docs/search.md has the rules.
//!
//! `plan` looks up the query's alternatives in every segment and decides which terms a match needs, and
//! `scan` intersects posting lists. A document's cost packs its penalties under all text rules, and is
//! a sum over criteria that are each a test of membership in such lists (`score`). `collect` reads the
//! lists in order of cost, until no other document can enter the page.
//!
//! A cost depends on the document, the query and the live documents, and ties follow the sequence
//! number, so answers do not depend on the segment layout.

mod collect;
mod plan;
mod scan;
mod score;
mod text_search;

use itertools::Itertools;
use lockstep_index::columns::SortKey;
use lockstep_index::{Settings, is_path_within, matches_attribute_pattern};
use lockstep_types::{ApiError, ErrorCode};
pub(crate) use plan::decisions::{Assumption, Decider, DecisionKey};
use score::rules::Cost;
pub use score::rules::PageRequest;
pub use score::scores::RuleScore;
use score::scores::ScoreModel;
use serde::{Deserialize, Serialize};
use serde_json::json;
pub use text_search::{TextRequest, TextSearch};

use crate::query::Query;
pub(crate) use crate::request::{MatchingStrategy, SortCriterion};

/// Ordered by rank within one search: smaller is earlier.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RankedHit<'a> {
    /// For each sort rule, the cost under the text rules before it, and the sort key.
    #[serde(borrow)]
    sort_keys: Vec<(Cost, SortKey<'a>)>,
    cost: Cost,
    /// Identifies the document in its index, on every replica and in all partitions.
    pub sequence: u64,
    #[serde(skip)]
    pub segment: usize,
    #[serde(skip)]
    pub ordinal: u32,
}

pub struct Ranking<'a> {
    pub hits: Vec<RankedHit<'a>>,
    /// At most `max_total_hits`.
    pub total_hits: usize,
    /// Part of the query was ignored because it exceeds the work budget.
    pub degraded: bool,
    /// What search rules have done to hits, by sequence.
    pub(crate) effects: std::collections::BTreeMap<u64, RuleEffect>,
    scores: ScoreModel<'a>,
}

pub(crate) enum RuleEffect {
    Pin {
        position: usize,
        rule_uid: std::sync::Arc<str>,
    },
    /// `weight` is the product of those in `actions`, which have the uid of their rule.
    Scale {
        weight: f64,
        actions: Vec<(std::sync::Arc<str>, f64)>,
    },
}

impl<'a> Ranking<'a> {
    /// The `_rankingScore` of `hit`, from 0 to 1 before the weights of search rules.
    pub fn get_score(&self, hit: &RankedHit<'_>) -> f64 {
        match self.effects.get(&hit.sequence) {
            None => self.scores.get_score(hit.cost),
            Some(RuleEffect::Pin { .. }) => 1.0,
            Some(RuleEffect::Scale { weight, .. }) => self.scores.get_score(hit.cost) * weight,
        }
    }

    /// The position at which a search rule has pinned `hit`, and the uid of that rule.
    pub fn get_pin(&self, hit: &RankedHit<'_>) -> Option<(usize, &str)> {
        match self.effects.get(&hit.sequence)? {
            RuleEffect::Pin { position, rule_uid } => Some((*position, rule_uid)),
            RuleEffect::Scale { .. } => None,
        }
    }

    /// The values by which `hit` compares with the hits of other searches, in order of precedence.
    pub fn get_rule_scores(&self, hit: &RankedHit<'a>) -> Vec<RuleScore<'a>> {
        let mut scores = self.get_unweighted_scores(hit);
        if let Some(RuleEffect::Scale { weight, .. }) = self.effects.get(&hit.sequence) {
            for score in &mut scores {
                if let RuleScore::Relevance(score) = score {
                    *score *= weight;
                }
            }
        }
        scores
    }

    /// Like [`Self::get_rule_scores`], before the weights of search rules.
    pub(crate) fn get_unweighted_scores(&self, hit: &RankedHit<'a>) -> Vec<RuleScore<'a>> {
        self.scores.get_rule_scores(hit)
    }

    pub fn render_score_details(&self, hit: &RankedHit<'_>) -> serde_json::Value {
        let mut details = self.scores.render_details(hit);
        match self.effects.get(&hit.sequence) {
            None => {}
            Some(RuleEffect::Pin { position, rule_uid }) => {
                details = json!({"pin": {"order": 0, "position": position, "ruleUid": rule_uid}})
            }
            Some(RuleEffect::Scale { weight, actions }) => {
                let actions = actions.iter().map(|(uid, it)| json!({"ruleUid": uid, "weight": it}));
                details["scale"] =
                    json!({"actions": Vec::from_iter(actions), "totalWeight": weight})
            }
        }
        details
    }

    pub fn get_query(&self) -> &Query {
        &self.scores.query
    }
}

fn check_searchable(settings: &Settings, patterns: &[String]) -> Result<(), ApiError> {
    let searchable = &settings.searchable_attributes;
    let is_valid = |pattern: &str| {
        pattern == "*"
            || settings.is_searchable(pattern)
            || searchable.iter().any(|attribute| {
                is_path_within(attribute, pattern) || matches_attribute_pattern(attribute, pattern)
            })
    };
    let Some(pattern) = patterns.iter().find(|pattern| !is_valid(pattern)) else { return Ok(()) };
    let (displayed, hidden): (Vec<_>, Vec<_>) =
        searchable.iter().partition(|path| is_displayed(settings, path));
    let hidden_note = if hidden.is_empty() { "" } else { ", <..hidden-attributes>" };
    let available = displayed.into_iter().sorted().join(", ");
    let message = format!(
        "Attribute `{pattern}` is not searchable. Available searchable attributes are: `{available}{hidden_note}`."
    );
    Err(ApiError::new(ErrorCode::InvalidSearchAttributesToSearchOn, message))
}

fn is_displayed(settings: &Settings, path: &str) -> bool {
    settings
        .displayed_attributes
        .iter()
        .any(|attribute| attribute == "*" || is_path_within(path, attribute))
}
