//! The steps of a search that read documents.
//!
//! Searches, facet searches and federations are written against [`Executor`], and do not know where
//! the documents are. `local_executor` reads them from a version, and `partial` asks shards.

use std::time::Instant;

use lockstep_index::columns::{ColumnValue, MatchSet};
use lockstep_types::{ApiError, WorkContext};
use serde::{Deserialize, Serialize};

use crate::facets::{FacetRequest, Facets};
use crate::index_matches::{FacetMember, IndexMatches};
use crate::plan::QueryScope;
use crate::query_set::BoundQuery;
use crate::ranking::{RankedHit, Ranking, RuleScore};

/// What the operator's log of slow and empty searches needs to know about one query.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SearchSummary {
    pub total_hits: usize,
    pub duration: std::time::Duration,
}

#[derive(Default)]
pub(crate) struct QueryHits<'a> {
    /// Those of the scope's range.
    pub hits: Vec<RankedHit<'a>>,
    /// At most `maxTotalHits`.
    pub total_hits: usize,
    pub is_degraded: bool,
    /// Scores and highlights `hits`, and has none itself. Only the local executor sets it.
    pub ranking: Option<Ranking<'a>>,
    /// For each segment, if the scope needs them. Only the local executor sets them.
    pub matches: Vec<MatchSet<'a>>,
    /// The documents that are matches only because a search rule pins them.
    pub unmatched_pins: Vec<RankedHit<'a>>,
}

/// The matches that share a value of the distinct attribute with one hit.
#[derive(Clone, Default)]
pub(crate) struct HitGroup<'a> {
    pub total_hits: usize,
    /// The first of them.
    pub hits: Vec<RankedHit<'a>>,
}

/// A hit of the response.
#[derive(Clone, Copy)]
pub(crate) struct PageHit<'a, 'h> {
    pub query: BoundQuery<'a>,
    pub result: &'h QueryHits<'a>,
    pub hit: &'h RankedHit<'a>,
}

pub(crate) trait Executor<'a> {
    fn get_work(&self) -> &'a WorkContext;

    /// The start of the `processingTimeMs` of a query that begins now.
    fn start_timer(&self) -> Instant {
        Instant::now()
    }

    /// Whether some result so far is an empty placeholder, because a shard has yet to answer. The
    /// request then runs on only to find out what else it needs, and runs again with the answers.
    fn has_placeholders(&self) -> bool {
        false
    }

    /// Appends the whole response of `query`, if one other node has all of its documents.
    fn delegate_search(
        &mut self,
        _query: BoundQuery<'a>,
        _output: &mut Vec<u8>,
    ) -> Result<Option<SearchSummary>, ApiError> {
        Ok(None)
    }

    /// See [`crate::facet_paths::resolve_facet_paths`].
    fn resolve_facet_paths(
        &mut self,
        query: BoundQuery<'a>,
        patterns: &'a [String],
    ) -> Result<Vec<&'a str>, ApiError>;

    /// Validates `query` against the settings of its index, and executes it.
    fn run_query(
        &mut self,
        query: BoundQuery<'a>,
        scope: &QueryScope<'a, '_>,
    ) -> Result<QueryHits<'a>, ApiError>;

    /// Returns the first `count` matches that have none of `values` at `path` and none of
    /// `sequences`. The hits can share values.
    fn rank_remaining(
        &mut self,
        query: BoundQuery<'a>,
        path_and_values: (&'a str, &[ColumnValue<'a>]),
        sequences: &[u64],
        count: usize,
    ) -> Result<Vec<RankedHit<'a>>, ApiError>;

    /// See [`crate::hit_groups::rank_groups`].
    fn rank_groups(
        &mut self,
        query: BoundQuery<'a>,
        path_and_groups: (&'a str, &[Vec<ColumnValue<'a>>]),
        count: usize,
    ) -> Result<Vec<HitGroup<'a>>, ApiError>;

    /// Returns the ascending values of `hit` at `path`, which is the distinct attribute of `query`.
    fn list_values(
        &self,
        query: BoundQuery<'a>,
        path: &str,
        hit: &RankedHit<'a>,
    ) -> Vec<ColumnValue<'a>>;

    /// Returns the `_rankingScore` of a hit of a federation, and its [`Ranking::get_rule_scores`].
    fn get_scores(&self, hit: PageHit<'a, '_>) -> (f64, Vec<RuleScore<'a>>);

    /// Appends `page` to an array. After each hit, calls `finish_hit` with its index in `page`.
    fn write_hits(
        &mut self,
        page: &[PageHit<'a, '_>],
        finish_hit: impl FnMut(usize, &mut Vec<u8>),
        output: &mut Vec<u8>,
    ) -> Result<(), ApiError>;

    /// Returns the number of hits among `matches`, up to `maxTotalHits`.
    fn count_hits(&mut self, matches: &IndexMatches<'a>) -> Result<usize, ApiError>;

    /// Returns the `facets` of all `members` together. With `shares_groups`, a value of the distinct
    /// attribute is one group in all of them.
    fn compute_facets(
        &mut self,
        members: &[FacetMember<'a, '_>],
        shares_groups: bool,
        facets: &[FacetRequest<'a>],
    ) -> Result<Facets<'a>, ApiError>;
}
