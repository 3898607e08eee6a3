//! The parameters of a multi-search.

use lockstep_types::ApiError;
use lockstep_types::ErrorCode::*;

use super::parameter::{Parameter, visit_body};
use super::{Freshness, Pagination, Restrictions, SearchRequest};

/// Most queries in one multi-search.
pub const MAX_QUERY_COUNT: usize = 1000;

/// Several searches that see one version, with separate or federated (merged) results.
#[derive(Clone, Debug, Default)]
pub struct MultiSearchRequest {
    /// The largest values given at the top level or in any query.
    pub freshness: Freshness,
    pub queries: Vec<IndexQuery>,
    /// Written to each result of a request that is not federated.
    pub request_uid: Option<String>,
    pub(crate) federation: Option<Federation>,
}

#[derive(Clone, Debug)]
pub struct IndexQuery {
    pub index_uid: String,
    pub request: SearchRequest,
    /// `None` without `federationOptions`.
    pub(crate) weight: Option<f64>,
}

#[derive(Clone, Debug, Default)]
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

    /// Calls `authorize_index` for every index that the request names, and applies its result.
    pub fn apply_restrictions(
        &mut self,
        authorize_index: impl Fn(&str) -> Result<Restrictions, ApiError>,
    ) -> Result<(), ApiError> {
        let federation = self.federation.as_ref();
        for (index_uid, names) in federation.iter().flat_map(|it| &it.facets_by_index) {
            authorize_index(index_uid)?.excluded.check_names(names, InvalidSearchFacets)?;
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
        let mut request = Self::default();
        let mut queries = None;
        visit_body(body, |parameter| {
            match parameter.name {
                "queries" => queries = Some(parameter.read_array(BadRequest, MAX_QUERY_COUNT)?),
                "federation" if parameter.value.is_null() => {}
                "federation" => {
                    let federation = request.federation.insert(Federation::default());
                    parameter
                        .visit_members(BadRequest, |member| federation.set_parameter(member))?;
                }
                _ => request.freshness.set_parameter(parameter, "queries federation")?,
            }
            Ok(())
        })?;
        let queries =
            queries.ok_or_else(|| ApiError::new(BadRequest, "Missing field `queries`"))?;
        for (position, value) in queries.into_iter().enumerate() {
            let path = format!(".queries[{position}]");
            let query = IndexQuery::parse(&path, value)?;
            query.check_federation(&path, request.federation.as_ref())?;
            let (combined, other) = (&mut request.freshness, query.request.freshness);
            combined.min_task_uid = combined.min_task_uid.max(other.min_task_uid);
            combined.min_task_timeout_ms =
                combined.min_task_timeout_ms.max(other.min_task_timeout_ms);
            request.queries.push(query);
        }
        Ok(request)
    }
}

impl IndexQuery {
    fn parse(path: &str, value: serde_json::Value) -> Result<Self, ApiError> {
        let (mut index_uid, mut request, mut weight) = (None, SearchRequest::default(), None);
        Parameter::from_path(path, value).visit_members(BadRequest, |parameter| {
            match parameter.name {
                "indexUid" => index_uid = Some(parameter.read_string(InvalidIndexUid)?),
                "federationOptions" if parameter.value.is_null() => {}
                "federationOptions" => weight = Some(read_weight(parameter)?),
                _ => request.set_parameter(parameter)?,
            }
            Ok(())
        })?;
        let index_uid = index_uid.ok_or_else(|| {
            ApiError::new(MissingIndexUid, format!("Missing field `indexUid` inside `{path}`"))
        })?;
        Ok(Self { index_uid, request, weight })
    }

    /// Rejects parameters that conflict with the presence or absence of `federation`.
    fn check_federation(
        &self,
        path: &str,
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
            Some(Federation { distinct: Some(_), .. }) if self.request.distinct.is_some() => (
                InvalidMultiSearchDistinct,
                "Using `distinct` is not allowed together with `federation.distinct`.",
            ),
            _ => return Ok(()),
        };
        Err(ApiError::new(code, format!("Inside `{path}`: {cause}")))
    }
}

fn read_weight(options: Parameter<'_>) -> Result<f64, ApiError> {
    let mut weight = 1.0;
    options.visit_members(BadRequest, |parameter| match parameter.name {
        "weight" => {
            let cause = "the value of `weight` is invalid, expected a positive float (>= 0.0).";
            weight = parameter.read_float(InvalidMultiSearchWeight, f64::MAX, cause)?;
            Ok(())
        }
        "remote" | "queryPosition" => parameter.reject_if_enabled(),
        _ => Err(parameter.create_unknown_error("weight")),
    })?;
    Ok(weight)
}

impl Federation {
    fn set_parameter(&mut self, parameter: Parameter<'_>) -> Result<(), ApiError> {
        match parameter.name {
            "offset" | "limit" | "page" | "hitsPerPage" => self.pagination.set_parameter(parameter),
            "distinct" => {
                self.distinct =
                    parameter.read_optional(InvalidSearchDistinct, Parameter::read_string)?;
                Ok(())
            }
            "facetsByIndex" => parameter.visit_members(InvalidMultiSearchFacetsByIndex, |member| {
                let index_uid = member.name.to_owned();
                let names = member
                    .read_optional(InvalidMultiSearchFacetsByIndex, Parameter::read_strings)?;
                self.facets_by_index.extend(names.map(|names| (index_uid, names)));
                Ok(())
            }),
            "mergeFacets" if parameter.value.is_null() => Ok(()),
            "mergeFacets" => {
                let limit = self.merged_facet_limit.insert(usize::MAX);
                parameter.visit_members(InvalidMultiSearchMergeFacets, |member| {
                    if member.name != "maxValuesPerFacet" {
                        return Err(member.create_unknown_error("maxValuesPerFacet"));
                    }
                    let code = InvalidMultiSearchMaxValuesPerFacet;
                    *limit =
                        member.read_optional(code, Parameter::read_integer)?.unwrap_or(usize::MAX);
                    Ok(())
                })
            }
            "showPerformanceDetails" | "personalize" => parameter.reject_if_enabled(),
            _ => Err(parameter.create_unknown_error(
                "offset limit page hitsPerPage distinct facetsByIndex mergeFacets",
            )),
        }
    }
}
