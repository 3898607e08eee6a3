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
    scores: ScoreModel<'a>,
}

impl<'a> Ranking<'a> {
    /// The `_rankingScore` of `hit`, from 0 to 1.
    pub fn get_score(&self, hit: &RankedHit<'_>) -> f64 {
        self.scores.get_score(hit.cost)
    }

    /// The values by which `hit` compares with the hits of other searches, in order of precedence.
    pub fn get_rule_scores(&self, hit: &RankedHit<'a>) -> Vec<RuleScore<'a>> {
        self.scores.get_rule_scores(hit)
    }

    pub fn render_score_details(&self, hit: &RankedHit<'_>) -> serde_json::Value {
        self.scores.render_details(hit)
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
