//! Refuses a write whose effect would differ from what its sender is entitled to expect.

use hyper::header::{IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE};
use lockstep_types::ErrorCode;

use crate::Api;
use crate::auth::{Access, Action};
use crate::read::build_unavailable_error;
use crate::request::Request;
use crate::response::{ApiResult, api_error};

/// No resource has an entity tag or a modification time, so no precondition can be checked.
pub(super) fn refuse_preconditions(request: &Request) -> ApiResult<()> {
    let names = [IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE];
    match names.iter().find(|name| request.head.headers.contains_key(*name)) {
        None => Ok(()),
        Some(name) => Err(api_error!(
            ErrorCode::FeatureNotSupported,
            "The header `{name}` is not supported, and nothing was changed. The setting \
             `versionAttribute` keeps an older write from replacing a newer one."
        )),
    }
}

/// The outcome of a write with a version shows whether the stored version is higher.
pub(super) fn refuse_excluded_version(
    api: &Api,
    request: &Request,
    access: &Access,
) -> ApiResult<()> {
    let has_version = request.route.action == Some(Action::DocumentsAdd)
        || request.query.get_text("version").is_some();
    if !has_version || !access.has_exclusions() {
        return Ok(());
    }
    let state = api.engine.get_version().ok_or_else(build_unavailable_error)?;
    let index = state.get_index(&request.index_uid).ok();
    match index.and_then(|index| index.settings().version_attribute.as_deref()) {
        Some(attribute) if access.get_excluded_attributes().contains(attribute) => Err(api_error!(
            ErrorCode::InvalidApiKey,
            "The provided API key excludes the `versionAttribute` of the index `{}`, which the \
             outcome of this write would reveal.",
            request.index_uid
        )),
        _ => Ok(()),
    }
}

/// The outcome of a write to a price index shows whether the rows of other lists match it.
pub(crate) fn refuse_price_index(api: &Api, index_uid: &str, access: &Access) -> ApiResult<()> {
    if !access.has_exclusions() {
        return Ok(());
    }
    let version = api.engine.get_version().ok_or_else(build_unavailable_error)?;
    access.check_price_index(&version, index_uid)
}
