//! The parameters of document reads.

use lockstep_index::filter::Filter;
use lockstep_index::is_valid_document_id;
use lockstep_parameters::{Fields, FromParameter, Parameter, Parameters, parse_body, parse_query};
use lockstep_types::ApiError;
use lockstep_types::ErrorCode::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::values::{SortCriterion, check_names, parse_filter, parse_sort};
use super::{ExcludedAttributes, Freshness, Pagination};

/// A read of one document.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GetDocumentRequest {
    pub freshness: Freshness,
    pub(crate) fields: Option<Vec<String>>,
    pub excluded: ExcludedAttributes,
}

impl GetDocumentRequest {
    /// Parses the decoded pairs of a query string.
    pub fn from_query_pairs(pairs: &[(String, String)]) -> Result<Self, ApiError> {
        parse_query(pairs)
    }
}

impl Parameters for GetDocumentRequest {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add_with("fields", &mut self.fields, InvalidDocumentFields, check_names);
        self.freshness.declare_fields(fields);
        fields.add_unsupported(&["retrieveVectors"]);
    }
}

/// A read of a page of documents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FetchRequest {
    pub freshness: Freshness,
    pub(crate) pagination: Pagination,
    pub(crate) after: Option<String>,
    pub(crate) fields: Option<Vec<String>>,
    pub(crate) ids: Option<Vec<String>>,
    /// The `ids` of a query string before they were split.
    pub(crate) ids_text: Option<String>,
    pub(crate) filter: Option<Filter>,
    pub(crate) sort: Vec<SortCriterion>,
    pub(crate) excluded: ExcludedAttributes,
}

impl FetchRequest {
    pub fn from_json(body: &[u8]) -> Result<Self, ApiError> {
        parse_body(body)
    }

    /// Parses the decoded pairs of a query string.
    pub fn from_query_pairs(pairs: &[(String, String)]) -> Result<Self, ApiError> {
        let ids_text = pairs.iter().rfind(|(name, _)| name == "ids").map(|(_, text)| text.clone());
        Ok(Self { ids_text, ..parse_query(pairs)? })
    }

    /// Hides `excluded` in the results, and refuses parameters that name one of them.
    pub fn exclude_attributes(&mut self, excluded: ExcludedAttributes) -> Result<(), ApiError> {
        excluded.check_sort(&self.sort, InvalidDocumentSort)?;
        self.filter.iter().try_for_each(|it| excluded.check_filter(it, InvalidDocumentFilter))?;
        self.excluded = excluded;
        Ok(())
    }
}

#[rustfmt::skip]
impl Parameters for FetchRequest {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add_some("offset", &mut self.pagination.offset, InvalidDocumentOffset);
        fields.add_some("limit", &mut self.pagination.limit, InvalidDocumentLimit);
        fields.add("after", &mut self.after, InvalidDocumentAfter);
        fields.add_with("fields", &mut self.fields, InvalidDocumentFields, check_names);
        fields.add_with("ids", &mut self.ids, InvalidDocumentIds, |ids: Option<Vec<DocumentId>>| {
            Ok(ids.map(|ids| ids.into_iter().map(|DocumentId(id)| id).collect()))
        });
        fields.add_with("filter", &mut self.filter, InvalidDocumentFilter, parse_filter(InvalidDocumentFilter));
        fields.add_with("sort", &mut self.sort, InvalidDocumentSort, parse_sort(InvalidDocumentSort));
        self.freshness.declare_fields(fields);
        fields.add_unsupported(&["retrieveVectors"]);
    }
}

pub struct DocumentId(String);

impl FromParameter for DocumentId {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        parameter.convert(|value| match value {
            Value::String(id) if is_valid_document_id(&id) => Ok(Self(id)),
            Value::Number(number) if !number.is_f64() => Ok(Self(number.to_string())),
            _ => Err(format!(
                "Document identifier `{:.600}` is invalid. Expected an integer, or a string of 1 \
                 to 511 bytes without control characters, `#`, `?`, `%` and the path segments `.` \
                 and `..`.",
                value.to_string()
            )
            .into()),
        })
    }

    fn build_schema() -> Value {
        json!({"type": ["integer", "string"]})
    }
}
