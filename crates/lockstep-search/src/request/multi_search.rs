//! The parameters of a multi-search.

use itertools::Itertools;
use lockstep_parameters::{Fields, Members, Parameters, Rejection, parse_body};
use lockstep_types::ApiError;
use lockstep_types::ErrorCode::*;
use serde::{Deserialize, Serialize};

use super::values::{check_length, check_names};
use super::{Freshness, Pagination, Restrictions, SearchRequest};

/// Most queries in one multi-search.
pub const MAX_QUERY_COUNT: usize = 1000;

/// Several searches that see one version, with separate or federated (merged) results.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MultiSearchRequest {
    /// The largest values given at the top level or in any query.
    pub freshness: Freshness,
    pub queries: Vec<IndexQuery>,
    /// Written to each result of a request that is not federated.
    pub request_uid: Option<String>,
    pub(crate) federation: Option<Federation>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IndexQuery {
    pub index_uid: String,
    pub request: SearchRequest,
    /// `None` without `federationOptions`.
    pub(crate) weight: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Federation {
    pub pagination: Pagination,
    pub distinct: Option<String>,
    pub facets_by_index: Vec<(String, Vec<String>)>,
    /// The `maxValuesPerFacet` of `mergeFacets`, or `None` to report facets by index.
    pub merged_facet_limit: Option<usize>,
}

impl MultiSearchRequest {
    pub fn is_federated(&self) -> bool {
        self.federation.is_some()
    }

    /// Returns the index uid and the request of each query.
    pub(crate) fn iterate_queries(&self) -> impl Iterator<Item = (&str, &SearchRequest)> {
        self.queries.iter().map(|query| (query.index_uid.as_str(), &query.request))
    }

    /// Calls `authorize_index` for every index that the request names, and applies its result.
    pub fn apply_restrictions(
        &mut self,
        mut authorize_index: impl FnMut(&str) -> Result<Restrictions, ApiError>,
    ) -> Result<(), ApiError> {
        let federation = self.federation.as_ref();
        for (index_uid, names) in federation.iter().flat_map(|it| &it.facets_by_index) {
            authorize_index(index_uid)?.get_unreadable().check_names(names, InvalidSearchFacets)?;
        }
        let distinct = federation.and_then(|federation| federation.distinct.as_deref());
        for (position, query) in self.queries.iter_mut().enumerate() {
            let result = authorize_index(&query.index_uid).and_then(|restrictions| {
                let excluded = &restrictions.excluded;
                distinct.map_or(Ok(()), |path| excluded.check_path(path, InvalidSearchDistinct))?;
                query.request.apply_restrictions(restrictions)
            });
            result.map_err(|ApiError { code, message }| {
                ApiError::new(code, format!("Inside `.queries[{position}]`: {message}"))
            })?;
        }
        Ok(())
    }

    pub fn from_json(body: &[u8]) -> Result<Self, ApiError> {
        let mut request: Self = parse_body(body)?;
        for (position, query) in request.queries.iter().enumerate() {
            query.check_federation(position, request.federation.as_ref())?;
            let (combined, other) = (&mut request.freshness, query.request.freshness);
            combined.min_task_uid = combined.min_task_uid.max(other.min_task_uid);
            combined.min_task_timeout_ms =
                combined.min_task_timeout_ms.max(other.min_task_timeout_ms);
        }
        if request.federation.is_some() {
            request.check_price_lists()?;
        }
        Ok(request)
    }

    /// A federation has each document once, and so needs one price for it.
    fn check_price_lists(&self) -> Result<(), ApiError> {
        let pairs = self.queries.iter().map(|it| (&it.index_uid, &it.request.price_lists));
        let Some(uid) = pairs.unique().map(|(uid, _)| uid).duplicates().next() else {
            return Ok(());
        };
        let message = format!(
            "Inside `.queries`: A federation needs the same `priceLists` in all queries of the index `{uid}`."
        );
        Err(ApiError::new(InvalidSearchPriceLists, message))
    }
}

impl IndexQuery {
    /// Rejects parameters that conflict with the presence or absence of `federation`.
    fn check_federation(
        &self,
        position: usize,
        federation: Option<&Federation>,
    ) -> Result<(), ApiError> {
        let (code, cause) = match federation {
            None if self.weight.is_some() => (
                InvalidMultiSearchFederationOptions,
                "Using `federationOptions` is not allowed in a non-federated search. Remove it, or \
                 add `federation` to the request.",
            ),
            Some(_) if self.request.pagination != Pagination::default() => (
                InvalidMultiSearchQueryPagination,
                "Using pagination options is not allowed in federated queries. Pass them in \
                 `federation` instead.",
            ),
            Some(_) if self.request.facets.as_ref().is_some_and(|names| !names.is_empty()) => (
                InvalidMultiSearchQueryFacets,
                "Using facet options is not allowed in federated queries. Pass them in \
                 `federation.facetsByIndex` instead.",
            ),
            Some(_) if self.request.facet_order.is_some() => (
                InvalidMultiSearchQueryFacets,
                "Using `sortFacetValuesBy` is not allowed in federated queries.",
            ),
            Some(_) if self.request.facet_ranges.is_some() => (
                InvalidMultiSearchQueryFacets,
                "Using `facetRanges` is not allowed in federated queries.",
            ),
            Some(_) if self.request.hits_per_group.is_some() => (
                InvalidSearchHitsPerGroup,
                "Using `hitsPerGroup` is not allowed in federated queries.",
            ),
            Some(Federation { distinct: Some(_), .. }) if self.request.distinct.is_some() => (
                InvalidMultiSearchDistinct,
                "Using `distinct` is not allowed together with `federation.distinct`.",
            ),
            _ => return Ok(()),
        };
        Err(ApiError::new(code, format!("Inside `.queries[{position}]`: {cause}")))
    }
}

impl Parameters for MultiSearchRequest {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        let check_count = |queries| check_length(queries, MAX_QUERY_COUNT);
        fields.add_with("queries", &mut self.queries, BadRequest, check_count).require(BadRequest);
        fields
            .add("federation", &mut self.federation, BadRequest)
            .describe("Merges the hits of all queries into one list.");
        self.freshness.declare_fields(fields);
    }
}

impl Parameters for IndexQuery {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add("indexUid", &mut self.index_uid, InvalidIndexUid).require(MissingIndexUid);
        let get_weight = |options: Option<FederationOptions>| {
            Ok(options.map(|options| options.weight.unwrap_or(1.0)))
        };
        fields.add_with("federationOptions", &mut self.weight, BadRequest, get_weight);
        self.request.declare_fields(fields);
    }
}

#[derive(Default)]
struct FederationOptions {
    weight: Option<f64>,
}

impl Parameters for FederationOptions {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        let cause = "the value of `weight` is invalid, expected a positive float (>= 0.0).";
        let check_weight =
            |weight| if weight >= 0.0 { Ok(Some(weight)) } else { Err(cause.into()) };
        fields.add_with("weight", &mut self.weight, InvalidMultiSearchWeight, check_weight);
        fields.add_unsupported(&["remote", "queryPosition"]);
    }
}

#[derive(Default)]
struct MergeFacets {
    max_values_per_facet: Option<usize>,
}

impl Parameters for MergeFacets {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        let code = InvalidMultiSearchMaxValuesPerFacet;
        fields.add("maxValuesPerFacet", &mut self.max_values_per_facet, code);
    }
}

#[rustfmt::skip]
impl Parameters for Federation {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        self.pagination.declare_fields(fields);
        fields.add("distinct", &mut self.distinct, InvalidSearchDistinct);
        fields.add_with("facetsByIndex", &mut self.facets_by_index, InvalidMultiSearchFacetsByIndex, list_facets);
        fields.add_with("mergeFacets", &mut self.merged_facet_limit, InvalidMultiSearchMergeFacets,
            |merge: Option<MergeFacets>| Ok(merge.map(|it| it.max_values_per_facet.unwrap_or(usize::MAX))));
        fields.add_unsupported(&["showPerformanceDetails", "personalize"]);
    }
}

fn list_facets(
    Members(members): Members<Option<Vec<String>>>,
) -> Result<Vec<(String, Vec<String>)>, Rejection> {
    let check_member = |(uid, names)| Ok(check_names(names)?.map(|names| (uid, names)));
    members.into_iter().filter_map(|member| check_member(member).transpose()).collect()
}
