//! Removes from responses the text that could quote an attribute which the credential excludes.

use lockstep_types::ApiError;
use serde_json::Value;

const REDACTED_TEXT: &str = "Hidden, because the API key has `excludeAttributes` or `priceLists`.";

/// Hides other clients' filters, metadata and error messages in a task, a batch or a page of them.
pub(crate) fn redact_tasks(json: &mut Value) {
    if let Some(Value::Array(results)) = json.get_mut("results") {
        return results.iter_mut().for_each(redact_tasks);
    }
    for pointer in ["/details/originalFilter", "/error/message", "/customMetadata"] {
        if let Some(text @ Value::String(_)) = json.pointer_mut(pointer) {
            *text = REDACTED_TEXT.into();
        }
    }
}

/// Removes the list of attribute names that ends an error about an attribute.
pub(crate) fn redact_error(error: &ApiError) -> Option<ApiError> {
    let (message, _) = error.message.split_once(" Available ")?;
    Some(ApiError::new(error.code, message))
}
