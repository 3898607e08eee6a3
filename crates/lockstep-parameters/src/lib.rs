//! Reads typed requests from JSON bodies and query strings.
//!
//! A request type declares each of its parameters once, in [`Parameters::declare_fields`]. That
//! declaration drives parsing, the error code of each parameter, the refusal of unknown names, and
//! the JSON Schema in the OpenAPI document. `serde` cannot give each field its own error code.
//!
//! ```
//! use lockstep_parameters::{Fields, Parameters, parse_body};
//! use lockstep_types::ErrorCode;
//!
//! #[derive(Debug, Default)]
//! struct Page {
//!     limit: Option<usize>,
//! }
//!
//! impl Parameters for Page {
//!     fn declare_fields(&mut self, fields: &mut Fields<'_>) {
//!         fields.add("limit", &mut self.limit, ErrorCode::InvalidIndexLimit);
//!     }
//! }
//!
//! assert_eq!(parse_body::<Page>(br#"{"limit": 3}"#).unwrap().limit, Some(3));
//! let error = parse_body::<Page>(br#"{"limit": -3}"#).unwrap_err();
//! assert_eq!(error.code, ErrorCode::InvalidIndexLimit);
//! ```

mod fields;
mod json;
mod parameter;

use lockstep_types::{ApiError, ErrorCode};

pub use crate::fields::{Fields, Parameters, list_names};
use crate::json::UnambiguousValue;
pub use crate::parameter::{FromParameter, Members, Parameter, Rejection};

pub fn parse_body<T: FromParameter>(body: &[u8]) -> Result<T, ApiError> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    if body.is_empty() {
        return Err(ApiError::new(ErrorCode::MissingPayload, "A json payload is missing."));
    }
    let UnambiguousValue(value) = serde_json::from_slice(body).map_err(|error| {
        let message = format!("The json payload provided is malformed. `{error}`.");
        ApiError::new(ErrorCode::MalformedPayload, message)
    })?;
    T::read(Parameter::from_body(value))
}

/// Parses the decoded names and values of a query string. A list is separated by commas.
pub fn parse_query<T: Parameters>(pairs: &[(String, String)]) -> Result<T, ApiError> {
    let members = pairs.iter().map(|(name, value)| (name.clone(), value.as_str().into()));
    fields::read_members(members.collect(), None)
}
