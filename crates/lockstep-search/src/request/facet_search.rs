//! The parameters of a search among the values of a facet.

use lockstep_types::ApiError;
use lockstep_types::ErrorCode::*;

use super::parameter::{Parameter, visit_body};
use super::{Freshness, Restrictions, SearchRequest};

/// Accepts every search parameter, because InstantSearch sends those of the current search.
#[derive(Clone, Debug, Default)]
pub struct FacetSearchRequest {
    pub freshness: Freshness,
    pub(crate) facet_name: String,
    pub(crate) facet_query: Option<String>,
    pub(crate) is_exhaustive: bool,
    /// Selects the documents whose values are counted.
    pub(crate) search: SearchRequest,
}

impl FacetSearchRequest {
    pub fn from_json(body: &[u8]) -> Result<Self, ApiError> {
        let mut request = Self::default();
        let mut facet_name = None;
        visit_body(body, |parameter| {
            match parameter.name {
                "facetName" => {
                    facet_name = Some(parameter.read_string(InvalidFacetSearchFacetName)?)
                }
                "facetQuery" => {
                    request.facet_query =
                        parameter.read_optional(InvalidFacetSearchQuery, Parameter::read_string)?
                }
                "exhaustiveFacetCount" => {
                    let code = InvalidFacetSearchExhaustiveFacetCount;
                    request.is_exhaustive =
                        parameter.read_optional(code, Parameter::read_boolean)?.unwrap_or(false);
                }
                "indexUid" => drop(parameter.read_string(InvalidIndexUid)?),
                _ => request.search.set_parameter(parameter)?,
            }
            Ok(())
        })?;
        request.facet_name = facet_name.ok_or_else(|| {
            ApiError::new(MissingFacetSearchFacetName, "Missing field `facetName`")
        })?;
        request.freshness = request.search.freshness;
        Ok(request)
    }

    /// See [`SearchRequest::apply_restrictions`].
    pub fn apply_restrictions(&mut self, restrictions: Restrictions) -> Result<(), ApiError> {
        restrictions.excluded.check_path(&self.facet_name, InvalidFacetSearchFacetName)?;
        self.search.apply_restrictions(restrictions)
    }
}
