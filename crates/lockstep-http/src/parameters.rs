//! Readers of query strings and JSON objects that refuse unknown names and give each parameter
//! its own error code.

use std::str::FromStr;

use lockstep_types::ErrorCode;
use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::response::{ApiResult, api_error};

pub(crate) const DEFAULT_PAGE_LIMIT: usize = 20;
const MAX_INDEX_UID_BYTES: usize = 400;

/// Formats names as a comma-separated list in backticks.
pub(crate) fn format_names(names: &[impl AsRef<str>]) -> String {
    names.iter().map(|name| format!("`{}`", name.as_ref())).collect::<Vec<_>>().join(", ")
}

fn check_name(kind: &str, name: &str, accepted_names: &[impl AsRef<str>]) -> ApiResult<()> {
    if accepted_names.iter().any(|accepted_name| accepted_name.as_ref() == name) {
        return Ok(());
    }
    let expected = match accepted_names {
        [] => "none".to_owned(),
        names => format!("one of {}", format_names(names)),
    };
    Err(api_error!(ErrorCode::BadRequest, "Unknown {kind} `{name}`: expected {expected}"))
}

pub(crate) fn validate_index_uid(uid: &str) -> ApiResult<()> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_';
    if (1..=MAX_INDEX_UID_BYTES).contains(&uid.len()) && uid.bytes().all(is_allowed) {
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
            check_name("parameter", &name, accepted_names)?;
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

    /// Parses a parameter with `parse`, whose error describes the invalid value.
    pub(crate) fn parse_with<T>(
        &self,
        name: &str,
        code: ErrorCode,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> ApiResult<Option<T>> {
        let result = self.get_text(name).map(parse).transpose();
        result.map_err(|cause| api_error!(code, "Invalid value in parameter `{name}`: {cause}"))
    }
}

pub(crate) fn parse_integer<T: FromStr>(text: &str) -> Result<T, String> {
    text.parse().map_err(|_| format!("could not parse `{text}` as a positive integer"))
}

pub(crate) fn parse_boolean(text: &str) -> Result<bool, String> {
    text.to_ascii_lowercase().parse().map_err(|_| {
        format!("could not parse `{text}` as a boolean, expected either `true` or `false`")
    })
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
            offset: query.parse_with("offset", offset_code, parse_integer)?,
            limit: query.parse_with("limit", limit_code, parse_integer)?,
        })
    }

    pub(crate) fn render_page<T, R>(&self, items: &[T], render: impl Fn(&T) -> R) -> Page<R> {
        let (offset, limit) = (self.offset.unwrap_or(0), self.limit.unwrap_or(DEFAULT_PAGE_LIMIT));
        let results: Vec<_> = items.iter().skip(offset).take(limit).map(render).collect();
        Page { results, offset, limit, total: items.len() }
    }
}

/// Returns the field names of an object schema.
pub(crate) fn list_field_names(schema: &Value) -> Vec<&str> {
    let properties = schema["properties"].as_object().into_iter().flatten();
    properties.map(|(name, _)| name.as_str()).collect()
}

/// The fields of a JSON object in a request body.
pub(crate) struct Fields(Map<String, Value>);

impl Fields {
    /// Refuses a field that `schema` does not declare.
    pub(crate) fn parse(value: Value, schema: &Value) -> ApiResult<Self> {
        let Value::Object(fields) = value else {
            return Err(api_error!(
                ErrorCode::BadRequest,
                "Invalid value type: expected an object."
            ));
        };
        let accepted_names = list_field_names(schema);
        fields.keys().try_for_each(|name| check_name("field", name, &accepted_names))?;
        Ok(Self(fields))
    }

    /// Like [`Self::parse`], with a specific error code for each field that cannot be updated.
    pub(crate) fn parse_update(
        value: Value,
        schema: &Value,
        immutable_fields: &[(&str, ErrorCode)],
    ) -> ApiResult<Self> {
        match immutable_fields.iter().find(|(name, _)| value.get(name).is_some()) {
            Some((name, code)) => {
                let expected = format_names(&list_field_names(schema));
                Err(api_error!(*code, "Immutable field `{name}`: expected one of {expected}"))
            }
            None => Self::parse(value, schema),
        }
    }

    /// Returns `None` only for an absent field; `null` is deserialized as a `T`.
    pub(crate) fn take_if_present<T: DeserializeOwned>(
        &mut self,
        name: &str,
        code: ErrorCode,
    ) -> ApiResult<Option<T>> {
        let result = self.0.remove(name).map(serde_json::from_value).transpose();
        result.map_err(|cause| api_error!(code, "Invalid value at `.{name}`: {cause}"))
    }

    /// Returns `None` for a field that is absent or `null`.
    pub(crate) fn take_optional<T: DeserializeOwned>(
        &mut self,
        name: &str,
        code: ErrorCode,
    ) -> ApiResult<Option<T>> {
        Ok(self.take_if_present::<Option<T>>(name, code)?.flatten())
    }

    pub(crate) fn take_required<T: DeserializeOwned>(
        &mut self,
        name: &str,
        invalid_code: ErrorCode,
        missing_code: ErrorCode,
    ) -> ApiResult<T> {
        self.take_if_present(name, invalid_code)?
            .ok_or_else(|| api_error!(missing_code, "Missing field `{name}`"))
    }
}
