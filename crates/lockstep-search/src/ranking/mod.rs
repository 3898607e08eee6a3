//! Ranking.
#![allow(dead_code, unused_variables)]

use croaring::Bitmap;
use lockstep_index::IndexView;
use lockstep_index::columns::{SortDirection, SortKey};
use lockstep_types::ApiError;

use crate::query::Matcher;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum MatchingStrategy {
    #[default]
    Last,
    All,
    Frequency,
}

#[derive(Clone, Debug)]
pub(crate) struct SortCriterion {
    pub field: String,
    pub descending: bool,
}

impl SortCriterion {
    pub fn get_direction(&self) -> SortDirection {
        if self.descending { SortDirection::Descending } else { SortDirection::Ascending }
    }
}

pub(crate) struct RankingRequest<'a> {
    pub query: &'a str,
    pub matching_strategy: MatchingStrategy,
    pub attributes_to_search_on: Option<&'a [String]>,
    pub filters: Option<&'a [Bitmap]>,
    pub sort: &'a [SortCriterion],
    pub distinct: Option<&'a str>,
    pub score_threshold: Option<f64>,
    pub offset: usize,
    pub limit: usize,
    pub max_total_hits: usize,
    pub exhaustive_total: bool,
    pub needs_candidates: bool,
}

pub(crate) struct RankedHit {
    pub segment: usize,
    pub ordinal: u32,
}

/// Consecutive relevancy rules form one `Relevance`.
pub(crate) enum RuleScore<'a> {
    Relevance(f64),
    Sort(SortKey<'a>),
}

pub(crate) struct Ranking<'a> {
    index: &'a IndexView,
    pub hits: Vec<RankedHit>,
    pub total_hits: usize,
    pub candidates: Option<Vec<Bitmap>>,
    pub degraded: bool,
}

impl<'a> Ranking<'a> {
    pub fn get_score(&self, hit: &RankedHit) -> f64 {
        todo!()
    }
    pub fn get_rule_scores(&self, hit: &RankedHit) -> Vec<RuleScore<'a>> {
        todo!()
    }
    pub fn render_score_details(&self, hit: &RankedHit) -> serde_json::Value {
        todo!()
    }
    pub fn create_matcher(&self) -> Matcher<'_> {
        todo!()
    }
}

pub(crate) fn rank_documents<'a>(
    index: &'a IndexView,
    request: &RankingRequest<'_>,
) -> Result<Ranking<'a>, ApiError> {
    todo!()
}
