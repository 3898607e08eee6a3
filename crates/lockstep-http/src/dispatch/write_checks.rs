//! Refuses a write whose effect would differ from what its sender is entitled to expect.

use hyper::header::{IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE};
use lockstep_index::Version;
use lockstep_types::ErrorCode;

use crate::Api;
use crate::auth::{Access, Action};
use crate::index_metadata::MetadataLookup;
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

/// Checks the write of a key with exclusions against the index that the path names. The outcome of
/// a write to a price index shows whether the rows of other lists match it.
pub(super) async fn check_restricted_write(
    api: &Api,
    request: &mut Request,
    access: &Access,
) -> ApiResult<()> {
    let lookup = MetadataLookup::new(api, request, [&request.index_uid]);
    let version = lookup.fetch_permission_version().await?;
    refuse_excluded_attributes(&version, request, access)?;
    access.check_price_index(&version, &request.index_uid)
}

/// The outcome of a write with a version shows whether the stored version is higher, and that of a
/// write with ids whether they exist.
fn refuse_excluded_attributes(
    version: &Version,
    request: &Request,
    access: &Access,
) -> ApiResult<()> {
    let Request { route, index_uid, query, .. } = request;
    let (excluded, is_upload) =
        (access.get_excluded_attributes(), route.action == Some(Action::DocumentsAdd));
    let has_version = is_upload || query.get_text("version").is_some();
    let has_ids =
        is_upload || ["{documentId}", "/delete-batch"].iter().any(|it| route.path.ends_with(it));
    let Ok(index) = version.get_index(index_uid) else { return Ok(()) };
    let version_attribute = index.settings().version_attribute.as_deref().filter(|_| has_version);
    for (name, attribute) in [
        ("`versionAttribute`", version_attribute),
        ("primary key", index.primary_key().filter(|_| has_ids)),
    ] {
        if attribute.is_some_and(|it| excluded.contains(it)) {
            return Err(api_error!(
                ErrorCode::InvalidApiKey,
                "The provided API key excludes the {name} of the index `{index_uid}`, which the \
                 outcome of this write would reveal."
            ));
        }
    }
    Ok(())
}
