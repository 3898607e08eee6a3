//! The parameters of a search among the values of a facet.

use lockstep_parameters::{Fields, Parameters, parse_body};
use lockstep_types::ApiError;
use lockstep_types::ErrorCode::*;
use serde::{Deserialize, Serialize};

use super::{Freshness, Restrictions, SearchRequest};

/// Accepts every search parameter, because InstantSearch sends those of the current search.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
        parse_body(body)
    }

    /// See [`SearchRequest::apply_restrictions`].
    pub fn apply_restrictions(&mut self, restrictions: Restrictions) -> Result<(), ApiError> {
        restrictions.get_unreadable().check_path(&self.facet_name, InvalidFacetSearchFacetName)?;
        self.search.apply_restrictions(restrictions)
    }
}

#[rustfmt::skip]
impl Parameters for FacetSearchRequest {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add("facetName", &mut self.facet_name, InvalidFacetSearchFacetName)
            .require(MissingFacetSearchFacetName);
        fields.add("facetQuery", &mut self.facet_query, InvalidFacetSearchQuery);
        fields.add_with("exhaustiveFacetCount", &mut self.is_exhaustive, InvalidFacetSearchExhaustiveFacetCount,
            |is_exhaustive: Option<bool>| Ok(is_exhaustive == Some(true)));
        fields.add("indexUid", &mut String::new(), InvalidIndexUid)
            .describe("InstantSearch sends it. The path selects the index.");
        self.search.declare_fields(fields);
        self.freshness = self.search.freshness;
    }
}
