//! What the questions of one call share.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use lockstep_index::{IndexView, Version};
use lockstep_types::{ApiError, ErrorCode, WorkContext};

use crate::index_matches::IndexMatches;
use crate::multi_search::share_rows;
use crate::partial::messages::{CalledQuery, MatchUnion, create_protocol_error};
use crate::plan::RequestContext;
use crate::query_set::{BoundQuery, QuerySet};
use crate::ranking::{Assumption, Decider};
use crate::response_size::check_response_bytes;

/// The budget for rendering hits that may not be on the page. Those beyond it wait for the next round.
pub(super) const RENDERING_UNITS: u64 = 20_000_000;
/// The most bytes of facet values, groups and sort keys that all partitions send in one round.
const MAX_TRANSFERRED_BYTES: usize = 64 << 20;
/// A long multi-search keeps only the latest matches.
const MAX_KEPT_MATCHES_COUNT: usize = 8;

pub(super) struct ShardState<'a> {
    version: &'a Version,
    queries: Vec<Result<BoundQuery<'a>, ApiError>>,
    /// In the order of `queries`, which is that of their positions.
    called: &'a [CalledQuery<'a>],
    pub context: RequestContext<'a>,
    /// It has [`RENDERING_UNITS`].
    pub rendering_context: RequestContext<'a>,
    /// By text id.
    deciders: BTreeMap<usize, Decider>,
    matches: VecDeque<(MatchUnion<'a>, Rc<IndexMatches<'a>>)>,
    /// An estimate for all partitions.
    transferred_bytes: usize,
    rendered_bytes: usize,
}

pub(super) fn count_partitions(index: &IndexView) -> usize {
    index.get_placement().filter(|it| !it.is_replicated()).map_or(1, |it| it.list_shards().len())
}

fn check_placement(index: &IndexView) -> Result<(), ApiError> {
    if index.is_foreign() {
        Err(create_protocol_error("the call is for another shard"))
    } else {
        Ok(())
    }
}

impl<'a> ShardState<'a> {
    pub fn new(
        (version, queries, called): (&'a Version, &'a QuerySet<'_>, &'a [CalledQuery<'a>]),
        work: &'a WorkContext,
        rendering_work: &'a WorkContext,
    ) -> Self {
        let mut context = RequestContext::new(work);
        share_rows(&mut context, queries);
        Self {
            version,
            queries: (0..called.len()).map(|number| queries.get_query(number)).collect(),
            called,
            context,
            rendering_context: RequestContext::new(rendering_work),
            deciders: BTreeMap::new(),
            matches: VecDeque::new(),
            transferred_bytes: 0,
            rendered_bytes: 0,
        }
    }

    pub fn get_index(&self, index_uid: &str) -> Result<&'a IndexView, ApiError> {
        let index = self.version.get_index(index_uid)?;
        check_placement(index).map(|()| &**index)
    }

    /// Returns the query at `position` of the request, and prepares `context` for its text.
    pub fn begin_query(&mut self, position: usize) -> Result<BoundQuery<'a>, ApiError> {
        let number = (self.called.binary_search_by_key(&position, |it| it.position))
            .map_err(|_| create_protocol_error(format!("the call lacks query {position}")))?;
        let (query, called) = (self.queries[number].clone()?, &self.called[number]);
        check_placement(query.index)?;
        let create_decider = || match count_partitions(query.index) {
            1 => Decider::default(),
            count => Decider::for_partition(count, called.known_outcomes.clone()),
        };
        self.context.decider =
            self.deciders.entry(called.text_id).or_insert_with(create_decider).clone();
        Ok(query)
    }

    /// Returns those of each text.
    pub fn into_assumptions(self) -> Vec<(usize, Vec<Assumption>)> {
        let planned = self.deciders.into_iter();
        planned
            .filter_map(|(text_id, decider)| Some((text_id, decider.take_assumptions()?)))
            .collect()
    }

    pub fn find_matches(&self, union: &MatchUnion<'_>) -> Option<Rc<IndexMatches<'a>>> {
        self.matches.iter().find(|(other, _)| other == union).map(|(_, matches)| matches.clone())
    }

    pub fn keep_matches(&mut self, union: MatchUnion<'a>, matches: Rc<IndexMatches<'a>>) {
        self.matches.truncate(MAX_KEPT_MATCHES_COUNT - 1);
        self.matches.push_front((union, matches));
    }

    /// Accounts for `bytes` of an answer about `index` that are not part of a response.
    pub fn add_transferred_bytes(
        &mut self,
        index: &IndexView,
        bytes: usize,
    ) -> Result<(), ApiError> {
        self.transferred_bytes += bytes * count_partitions(index);
        if self.transferred_bytes <= MAX_TRANSFERRED_BYTES {
            return Ok(());
        }
        let message = format!(
            "The request needs over {MAX_TRANSFERRED_BYTES} bytes of facet values, `distinct` groups \
             or sort keys from other shards. Narrow the filter, or request fewer facets or hits."
        );
        Err(ApiError::new(ErrorCode::BadRequest, message))
    }

    /// Accounts for `bytes` of an answer that are part of the response.
    pub fn add_rendered_bytes(&mut self, bytes: usize) -> Result<(), ApiError> {
        self.rendered_bytes += bytes;
        check_response_bytes(self.rendered_bytes)
    }
}
