//! The parameters of document reads.

use lockstep_index::filter::Filter;
use lockstep_index::is_valid_document_id;
use lockstep_types::ErrorCode::*;
use lockstep_types::{ApiError, ErrorCode};
use serde_json::Value;

use super::parameter::{Parameter, visit_body, visit_query_pairs};
use super::{ExcludedAttributes, Freshness, Pagination};
use crate::ranking::SortCriterion;

/// A read of one document.
#[derive(Clone, Debug, Default)]
pub struct GetDocumentRequest {
    pub freshness: Freshness,
    pub(crate) fields: Option<Vec<String>>,
    pub excluded: ExcludedAttributes,
}

impl GetDocumentRequest {
    /// Parses the decoded pairs of a query string.
    pub fn from_query_pairs(pairs: &[(String, String)]) -> Result<Self, ApiError> {
        let mut request = FetchRequest::default();
        visit_query_pairs(pairs, |parameter| match parameter.name {
            "fields" | "retrieveVectors" => request.set_parameter(parameter),
            _ => request.freshness.set_parameter(parameter, "fields"),
        })?;
        Ok(Self { freshness: request.freshness, fields: request.fields, ..Self::default() })
    }
}

/// A read of a page of documents.
#[derive(Clone, Debug, Default)]
pub struct FetchRequest {
    pub freshness: Freshness,
    pub(crate) pagination: Pagination,
    pub(crate) fields: Option<Vec<String>>,
    pub(crate) ids: Option<Vec<String>>,
    pub(crate) filter: Option<Filter>,
    pub(crate) sort: Vec<SortCriterion>,
    pub(crate) excluded: ExcludedAttributes,
}

impl FetchRequest {
    pub fn from_json(body: &[u8]) -> Result<Self, ApiError> {
        let mut request = Self::default();
        visit_body(body, |parameter| request.set_parameter(parameter))?;
        Ok(request)
    }

    /// Parses the decoded pairs of a query string.
    pub fn from_query_pairs(pairs: &[(String, String)]) -> Result<Self, ApiError> {
        let mut request = Self::default();
        visit_query_pairs(pairs, |parameter| request.set_parameter(parameter))?;
        Ok(request)
    }

    /// Hides `excluded` in the results, and refuses parameters that name one of them.
    pub fn exclude_attributes(&mut self, excluded: ExcludedAttributes) -> Result<(), ApiError> {
        excluded.check_sort(&self.sort, InvalidDocumentSort)?;
        self.filter.iter().try_for_each(|it| excluded.check_filter(it, InvalidDocumentFilter))?;
        self.excluded = excluded;
        Ok(())
    }

    fn set_parameter(&mut self, parameter: Parameter<'_>) -> Result<(), ApiError> {
        match parameter.name {
            "offset" => {
                self.pagination.offset = Some(parameter.read_integer(InvalidDocumentOffset)?)
            }
            "limit" => self.pagination.limit = Some(parameter.read_integer(InvalidDocumentLimit)?),
            "fields" => {
                self.fields =
                    parameter.read_optional(InvalidDocumentFields, Parameter::read_strings)?
            }
            "ids" => self.ids = parameter.read_optional(InvalidDocumentIds, read_ids)?,
            "filter" => self.filter = parameter.read_filter(InvalidDocumentFilter)?,
            "sort" => self.sort = parameter.read_sort(InvalidDocumentSort)?,
            "retrieveVectors" => parameter.reject_if_enabled()?,
            _ => self.freshness.set_parameter(parameter, "offset limit fields ids filter sort")?,
        }
        Ok(())
    }
}

fn read_ids(parameter: Parameter<'_>, code: ErrorCode) -> Result<Vec<String>, ApiError> {
    let read_id = |(index, value): (usize, Value)| match value {
        Value::String(id) if is_valid_document_id(&id) => Ok(id),
        Value::Number(number) if !number.is_f64() => Ok(number.to_string()),
        _ => Err(ApiError::new(
            code,
            format!(
                "In `.ids[{index}]`: Document identifier `{:.600}` is invalid. Expected an integer, \
                 or a string of 1 to 511 bytes without control characters, `#`, `?`, `%` and the \
                 path segments `.` and `..`.",
                value.to_string()
            ),
        )),
    };
    parameter.read_array(code, usize::MAX)?.into_iter().enumerate().map(read_id).collect()
}
