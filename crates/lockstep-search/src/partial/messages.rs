//! What a coordinator and a shard send each other.

use std::borrow::Cow;
use std::ops::Range;

use lockstep_index::columns::{ColumnValue, Number, SortKey, ValueCount};
use lockstep_types::versions::PARTIAL_SEARCH;
use lockstep_types::{ApiError, ErrorCode};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::elements::Probe;
use crate::executor::SearchSummary;
use crate::facets::FacetRequest;
use crate::ranking::{Assumption, DecisionKey, RankedHit, RuleScore};
use crate::read_request::ReadRequest;
use crate::request::{FetchRequest, Restrictions, SearchRequest};

pub(super) fn encode_message(message: &impl Serialize) -> Vec<u8> {
    encode_with_capacity(message, 256)
}

pub(super) fn encode_with_capacity(message: &impl Serialize, capacity: usize) -> Vec<u8> {
    postcard::to_extend(message, Vec::with_capacity(capacity))
        .expect("every sequence of a message has a known length")
}

pub(super) fn decode_message<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, ApiError> {
    postcard::from_bytes(bytes).map_err(create_protocol_error)
}

pub(super) fn create_protocol_error(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::Internal, format!("A message between shards is invalid: {cause}."))
}

/// The fields of a call have no names, so the format version precedes them.
pub(super) fn encode_call(call: &Call<'_>) -> Vec<u8> {
    encode_message(&(PARTIAL_SEARCH.current, call))
}

pub(super) fn decode_call(bytes: &[u8]) -> Result<Call<'_>, ApiError> {
    let (version, bytes) = postcard::take_from_bytes(bytes).map_err(create_protocol_error)?;
    PARTIAL_SEARCH.check_version(version).map_err(create_protocol_error)?;
    decode_message(bytes)
}

/// The reply to each is a `Result` with an [`ApiError`].
#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a call is never stored")]
pub(super) enum Call<'a> {
    /// The shard has all documents. The reply is a [`Response`].
    Whole(Cow<'a, ReadRequest>),
    /// The reply is [`Answers`].
    Questions {
        /// Those that `questions` name.
        queries: Vec<CalledQuery<'a>>,
        /// Each is an encoded [`Question`].
        #[serde(borrow)]
        questions: Vec<&'a Bytes>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct CalledQuery<'a> {
    pub position: usize,
    pub index_uid: &'a str,
    pub request: Cow<'a, SearchRequest>,
    /// The position of the request's first query with the same index and text.
    pub text_id: usize,
    pub known_outcomes: Vec<(DecisionKey, u64)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Response<'a> {
    pub summaries: Vec<SearchSummary>,
    #[serde(borrow)]
    pub json: &'a Bytes,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Answers<'a> {
    /// By text id. The answers hold only if these do.
    pub assumptions: Vec<(usize, Vec<Assumption>)>,
    /// One for each question.
    #[serde(borrow)]
    pub answers: Vec<Result<&'a Bytes, ApiError>>,
}

/// A `position` is that of a query in the request.
#[derive(Serialize, Deserialize)]
pub(super) enum Question<'a> {
    /// The [`Response`] of a query whose index is whole.
    Search { position: usize },
    /// The paths that `patterns` select in the shard's documents.
    FacetPaths { position: usize, patterns: Cow<'a, [String]> },
    /// [`PartialHits`].
    Hits(#[serde(borrow)] HitsQuestion<'a>),
    /// The JSON of each of `hits`.
    Render { position: usize, hits: Vec<RankedHit<'a>> },
    /// A [`PartialGroup`] for each of `groups`, which are values at `path`.
    Groups { position: usize, path: &'a str, groups: Cow<'a, [Vec<ColumnValue<'a>>]>, count: usize },
    /// [`PartialCount`].
    Count(CountQuestion<'a>),
    /// [`PartialFacets`].
    Facets(FacetsQuestion<'a>),
    /// For each pair of `values`, the documents that count for both in the only facet of `facets`.
    Overlaps { facets: FacetsQuestion<'a>, values: Vec<[ColumnValue<'a>; 2]> },
    /// A [`crate::elements::Finding`] for each of `probes`.
    Probes { index_uid: &'a str, restrictions: Box<Restrictions>, probes: Vec<Probe> },
    /// Those of `ids` that the shard has.
    ExistingIds { index_uid: &'a str, ids: Vec<&'a str> },
    /// [`PartialListing`], with the documents at the positions `window` of the shard's listing.
    Listing { index_uid: &'a str, request: Box<FetchRequest>, window: Range<usize>, renders: bool },
    /// The JSON of the documents that have `sequences`.
    Documents { index_uid: &'a str, request: Box<FetchRequest>, sequences: Vec<u64> },
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct HitsQuestion<'a> {
    pub position: usize,
    /// The number of hits, from the first.
    pub count: usize,
    /// The matches are counted up to this number.
    pub max_total_hits: usize,
    pub needs_exact_total: bool,
    /// The shard prepares the matches for these.
    #[serde(borrow)]
    pub facets: Option<Vec<FacetRequest<'a>>>,
    /// The hits have their values at this path.
    pub distinct: Option<&'a str>,
    pub selection: HitSelection<'a>,
    pub needs_scores: bool,
    /// The positions of the hits that are likely to be on the page. Duplicates under `distinct` do
    /// not count.
    pub rendered: Range<usize>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum HitSelection<'a> {
    Matches,
    /// The hits that `distinct` keeps among the shard's documents.
    Distinct,
    /// The matches that have none of `values` at `distinct` and none of `sequences`.
    Remaining {
        #[serde(borrow)]
        values: Vec<ColumnValue<'a>>,
        sequences: Vec<u64>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct PartialHits<'a> {
    #[serde(borrow)]
    pub hits: Vec<(RankedHit<'a>, HitDetails<'a>)>,
    pub total_hits: usize,
    pub is_degraded: bool,
    /// `false` proves that no match has several values at `distinct`.
    pub may_have_several_values: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct HitDetails<'a> {
    #[serde(borrow)]
    pub values: Vec<ColumnValue<'a>>,
    pub scores: Option<(f64, Vec<RuleScore<'a>>)>,
    pub json: Option<&'a Bytes>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PartialGroup<'a> {
    pub total_hits: usize,
    /// With the JSON of those that the shard has rendered.
    #[serde(borrow)]
    pub hits: Vec<(RankedHit<'a>, Option<&'a Bytes>)>,
}

/// The union of the matches of some queries of one index.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct MatchUnion<'a> {
    pub positions: Vec<usize>,
    pub distinct: Option<&'a str>,
    pub depends_on_elements: bool,
}

/// Counts up to `max_count` groups, without the documents that have one of `sequences` or a value
/// with one of `hashes`.
#[derive(Serialize, Deserialize)]
pub(super) struct CountQuestion<'a> {
    #[serde(borrow)]
    pub matches: MatchUnion<'a>,
    pub hashes: Vec<Hash>,
    pub sequences: Vec<u64>,
    pub max_count: usize,
}

/// The `hash_identity` of a value. Unlike an integer, it has a fixed length.
pub(super) type Hash = [u8; 16];

#[derive(Serialize, Deserialize)]
pub(super) struct PartialCount {
    /// The groups that no other shard can have.
    pub exclusive_count: usize,
    pub groups: Vec<Hash>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FacetsQuestion<'a> {
    #[serde(borrow)]
    pub matches: MatchUnion<'a>,
    pub facets: Vec<FacetRequest<'a>>,
    /// Whether a group can have documents that this question does not cover, so that counts do not
    /// add up.
    pub needs_groups: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum PartialFacets<'a> {
    Counts(#[serde(borrow)] Vec<PartialFacet<'a>>),
    Groups {
        /// The value of each group, by its id.
        hashes: Vec<Hash>,
        /// The ids from this one up are documents without a value.
        first_lone_group: u32,
        /// For each facet, its ascending values, each with a serialized bitmap of group ids.
        facets: Vec<Vec<(ColumnValue<'a>, Cow<'a, Bytes>)>>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct PartialFacet<'a> {
    /// Ascending. They include every spelling that can affect the merged facet.
    #[serde(borrow)]
    pub values: Vec<ValueCount<'a>>,
    pub bounds: Option<(Number, Number)>,
    /// `false` proves that nothing counts for two values.
    pub may_overlap: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PartialListing<'a> {
    pub total: usize,
    /// The documents from the cursor on.
    pub remaining_count: usize,
    /// The position of the first of `documents`. It precedes a window that is past the end.
    pub start: usize,
    #[serde(borrow)]
    pub documents: Vec<ListedDocument<'a>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ListedDocument<'a> {
    #[serde(borrow)]
    pub sort_keys: Vec<SortKey<'a>>,
    pub sequence: u64,
    pub json: Option<&'a Bytes>,
}
