//! Query strings, index uids and the pages of listings.

use std::str::FromStr;

use lockstep_parameters::{FromParameter, Parameter};
use lockstep_types::{ErrorCode, MAX_INDEX_UID_BYTES, is_valid_index_uid};
use schemars::JsonSchema;
use serde::Serialize;

use crate::response::{ApiResult, api_error};

pub(crate) const DEFAULT_PAGE_LIMIT: usize = 20;

/// Formats names as a comma-separated list in backticks.
pub(crate) fn format_names(names: &[impl AsRef<str>]) -> String {
    names.iter().map(|name| format!("`{}`", name.as_ref())).collect::<Vec<_>>().join(", ")
}

fn check_name(name: &str, accepted_names: &[impl AsRef<str>]) -> ApiResult<()> {
    if accepted_names.iter().any(|accepted_name| accepted_name.as_ref() == name) {
        return Ok(());
    }
    let expected = match accepted_names {
        [] => "none".to_owned(),
        names => format!("one of {}", format_names(names)),
    };
    Err(api_error!(ErrorCode::BadRequest, "Unknown parameter `{name}`: expected {expected}"))
}

pub(crate) fn validate_index_uid(uid: &str) -> ApiResult<()> {
    if is_valid_index_uid(uid) {
        return Ok(());
    }
    Err(api_error!(
        ErrorCode::InvalidIndexUid,
        "`{uid}` is not a valid index uid. Index uid can be an integer or a string containing only \
         alphanumeric characters, hyphens (-) and underscores (_), and can not be more than \
         {MAX_INDEX_UID_BYTES} bytes."
    ))
}

/// A decoded query string.
#[derive(Default)]
pub(crate) struct Query(Vec<(String, String)>);

impl Query {
    pub(crate) fn parse(query_string: &str, accepted_names: &[String]) -> ApiResult<Self> {
        let mut query = Self(Vec::new());
        for (name, value) in form_urlencoded::parse(query_string.as_bytes()).into_owned() {
            check_name(&name, accepted_names)?;
            if query.get_text(&name).is_some() {
                return Err(api_error!(ErrorCode::BadRequest, "Duplicate parameter `{name}`."));
            }
            query.0.push((name, value));
        }
        Ok(query)
    }

    pub(crate) fn pairs(&self) -> &[(String, String)] {
        &self.0
    }

    pub(crate) fn get_text(&self, name: &str) -> Option<&str> {
        self.0.iter().find(|(candidate, _)| candidate == name).map(|(_, value)| value.as_str())
    }

    pub(crate) fn read<T: FromParameter>(
        &self,
        name: &str,
        code: ErrorCode,
    ) -> ApiResult<Option<T>> {
        self.get_text(name).map(|text| T::read(Parameter::from_query(name, text, code))).transpose()
    }

    /// Parses a parameter with `parse`, whose error describes the invalid value.
    pub(crate) fn parse_with<T>(
        &self,
        name: &str,
        code: ErrorCode,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> ApiResult<Option<T>> {
        let parameter = self.get_text(name).map(|text| Parameter::from_query(name, text, code));
        parameter.map(|it| it.convert(|text: String| Ok(parse(&text)?))).transpose()
    }
}

/// Parses part of a path, of a header or of a list.
pub(crate) fn parse_integer<T: FromStr>(text: &str) -> Result<T, String> {
    text.parse().map_err(|_| format!("could not parse `{text}` as a positive integer"))
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "{T}Page")]
pub(crate) struct Page<T> {
    results: Vec<T>,
    offset: usize,
    limit: usize,
    total: usize,
}

/// The `offset` and `limit` of a listing.
pub(crate) struct Pagination {
    pub offset: Option<usize>,
    pub limit: Option<usize>,
}

impl Pagination {
    pub(crate) const PARAMETERS: &[&str] = &["offset", "limit"];

    pub(crate) fn parse(
        query: &Query,
        offset_code: ErrorCode,
        limit_code: ErrorCode,
    ) -> ApiResult<Self> {
        Ok(Self {
            offset: query.read("offset", offset_code)?,
            limit: query.read("limit", limit_code)?,
        })
    }

    pub(crate) fn render_page<T, R>(&self, items: &[T], render: impl Fn(&T) -> R) -> Page<R> {
        let (offset, limit) = (self.offset.unwrap_or(0), self.limit.unwrap_or(DEFAULT_PAGE_LIMIT));
        let results: Vec<_> = items.iter().skip(offset).take(limit).map(render).collect();
        Page { results, offset, limit, total: items.len() }
    }
}
