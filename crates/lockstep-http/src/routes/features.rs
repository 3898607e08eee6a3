//! Meilisearch's cluster-wide switches, whose values are fixed here.

use lockstep_types::ErrorCode;
use serde_json::{Map, Value};

use crate::Api;
use crate::auth::Access;
use crate::request::Request;
use crate::request::body::parse_json;
use crate::response::{ApiResult, api_error, respond_ok};

pub(super) const EXPERIMENTAL_FEATURES: &str = r#"{
  "metrics": true, "logsRoute": false, "editDocumentsByFunction": false, "containsFilter": true,
  "dynamicSearchRules": true, "network": true, "getTaskDocumentsRoute": true,
  "taskQueueCompactionRoute": false, "compositeEmbedders": false, "chatCompletions": false,
  "multimodal": false, "foreignKeys": false, "tasksStreamingRoute": true
}"#;

pub(super) const EMPTY_NETWORK: &str = r#"{"self":null,"leader":null,"remotes":{},"shards":{}}"#;

/// Accepts a patch only if each of its fields is `null` or equals the fixed value.
async fn check_unchanged(request: &mut Request, fixed_json: &str) -> ApiResult {
    let fixed: Value = parse_json(fixed_json.as_bytes())?;
    let patch: Map<String, Value> = request.body.read_json().await?;
    match patch.iter().find(|(name, value)| !value.is_null() && fixed[name] != **value) {
        None => respond_ok(&fixed),
        Some((name, _)) => Err(api_error!(
            ErrorCode::FeatureNotSupported,
            "Changing `{name}` in `{}` is not supported.",
            request.route.path
        )),
    }
}

pub(super) async fn update_features(_: &Api, request: &mut Request, _: &Access) -> ApiResult {
    check_unchanged(request, EXPERIMENTAL_FEATURES).await
}

pub(super) async fn update_network(_: &Api, request: &mut Request, _: &Access) -> ApiResult {
    check_unchanged(request, EMPTY_NETWORK).await
}
