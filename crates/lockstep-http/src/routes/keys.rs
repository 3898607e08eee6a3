//! API key management.

use std::cmp::Reverse;

use hyper::StatusCode;
use lockstep_tasks::{ApiKey, ApiKeyChange};
use lockstep_types::{ErrorCode, TimestampMicros};
use schemars::JsonSchema;
use serde::Serialize;
use uuid::Uuid;

use super::tasks::respond_after_barrier;
use crate::Api;
use crate::auth::{Access, derive_key_value, grants_index_action, is_valid_action_pattern};
use crate::body::parse_json;
use crate::config::MAX_KEY_BODY_BYTES;
use crate::dispatch::Request;
use crate::parameters::{Fields, Pagination, validate_index_uid};
use crate::response::{ApiResult, api_error, build_empty_response, build_json_response};
use crate::timestamp::{DateTimeText, format_timestamp, get_current_timestamp, parse_timestamp};

const DEFAULT_KEYS: [(&str, &str, &[&str]); 3] = [
    (
        "Default Read-Only Admin API Key",
        "Reads everything except keys. Keep it secret.",
        &["*.get"],
    ),
    (
        "Default Admin API Key",
        "Use it for anything that is not a search operation. Caution! Do not expose it on a public \
         frontend",
        &["*"],
    ),
    ("Default Search API Key", "Use it to search from the frontend", &["search"]),
];

const IMMUTABLE_FIELDS: &[(&str, ErrorCode)] = &[
    ("uid", ErrorCode::ImmutableApiKeyUid),
    ("key", ErrorCode::ImmutableApiKeyKey),
    ("actions", ErrorCode::ImmutableApiKeyActions),
    ("indexes", ErrorCode::ImmutableApiKeyIndexes),
    ("expiresAt", ErrorCode::ImmutableApiKeyExpiresAt),
    ("createdAt", ErrorCode::ImmutableApiKeyCreatedAt),
    ("updatedAt", ErrorCode::ImmutableApiKeyUpdatedAt),
];

#[derive(Serialize, JsonSchema)]
#[serde(rename = "Key", rename_all = "camelCase")]
pub(super) struct KeyObject {
    name: Option<String>,
    description: Option<String>,
    /// The bearer token.
    key: String,
    uid: String,
    actions: Vec<String>,
    indexes: Vec<String>,
    expires_at: Option<DateTimeText>,
    created_at: DateTimeText,
    updated_at: DateTimeText,
}

#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(super) struct KeyCreation {
    description: Option<String>,
    name: Option<String>,
    uid: Option<Uuid>,
    actions: Vec<String>,
    /// Index uids, each with an optional trailing `*`.
    indexes: Vec<String>,
    /// An RFC 3339 date or date-time, or `null` for a key that does not expire.
    #[schemars(required, extend("type" = ["string", "null"]))]
    expires_at: Option<String>,
}

/// An absent field is unchanged, and `null` clears a field.
#[derive(JsonSchema)]
pub(super) struct KeyUpdate {
    description: Option<Option<String>>,
    name: Option<Option<String>>,
}

fn render_key(master_key: &str, key: &ApiKey) -> KeyObject {
    let format_expiry = |expiry| DateTimeText(format_timestamp(expiry).0.replace(".000000", ""));
    KeyObject {
        name: key.name.clone(),
        description: key.description.clone(),
        key: derive_key_value(master_key, &key.uid),
        uid: key.uid.clone(),
        actions: key.actions.clone(),
        indexes: key.indexes.clone(),
        expires_at: key.expires_at.map(format_expiry),
        created_at: format_timestamp(key.created_at),
        updated_at: format_timestamp(key.updated_at),
    }
}

/// Commits `change`, and answers with the resulting key if there is one.
async fn commit_change(api: &Api, change: ApiKeyChange, status: StatusCode) -> ApiResult {
    let master_key = api.authenticator.get_master_key()?;
    let key = api.call_node(|node| async move { node.update_api_key(change, None).await }).await?;
    Ok(key.map_or(build_empty_response(status), |key| {
        build_json_response(status, &render_key(master_key, &key))
    }))
}

/// Creates the default keys on first use. Until keys are listed, no client can know their values.
async fn ensure_default_keys(api: &Api) -> ApiResult<()> {
    if !api.node.read_state(|state| state.has_created_default_keys()) {
        let keys = DEFAULT_KEYS.map(|(name, description, actions)| ApiKey {
            uid: Uuid::new_v4().to_string(),
            name: Some(name.to_owned()),
            description: Some(description.to_owned()),
            actions: actions.iter().map(ToString::to_string).collect(),
            indexes: vec!["*".to_owned()],
            ..ApiKey::default()
        });
        commit_change(api, ApiKeyChange::CreateDefaults(keys.into()), StatusCode::OK).await?;
    }
    Ok(())
}

fn find_key(api: &Api, uid_or_value: &str) -> ApiResult<ApiKey> {
    api.authenticator.get_master_key()?;
    let keyring = api.authenticator.load_keyring()?;
    let key = match Uuid::parse_str(uid_or_value) {
        Ok(uid) => keyring.find_by_uid(&uid.to_string()),
        Err(_) => keyring.find_by_value_hash(&blake3::hash(uid_or_value.as_bytes())),
    };
    key.map(|key| key.definition.clone())
        .ok_or_else(|| api_error!(ErrorCode::ApiKeyNotFound, "API key `{uid_or_value}` not found."))
}

/// Resolves the key that a change targets, in the current state if a leader is reachable.
async fn resolve_key_uid(api: &Api, uid_or_value: &str) -> ApiResult<String> {
    api.pass_read_barrier().await;
    Ok(find_key(api, uid_or_value)?.uid)
}

pub(super) async fn list_keys(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let master_key = api.authenticator.get_master_key()?;
    let pagination = Pagination::parse(
        &request.query,
        ErrorCode::InvalidApiKeyOffset,
        ErrorCode::InvalidApiKeyLimit,
    )?;
    ensure_default_keys(api).await?;
    respond_after_barrier(api, || {
        let keyring = api.authenticator.load_keyring()?;
        let mut keys: Vec<_> = keyring.keys().map(|key| &key.definition).collect();
        keys.sort_by_key(|key| Reverse(key.created_at));
        Ok(pagination.render_page(&keys, |key| render_key(master_key, key)))
    })
    .await
}

pub(super) async fn get_key(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let master_key = api.authenticator.get_master_key()?;
    let uid_or_value = &request.resource_id;
    respond_after_barrier(api, || Ok(render_key(master_key, &find_key(api, uid_or_value)?))).await
}

fn parse_expiry(text: String) -> ApiResult<TimestampMicros> {
    parse_timestamp(&text).filter(|expiry| *expiry > get_current_timestamp()).ok_or_else(|| {
        api_error!(
            ErrorCode::InvalidApiKeyExpiresAt,
            "Invalid value at `.expiresAt`: `{text}` is not an RFC 3339 date or date-time in the \
             future."
        )
    })
}

fn validate_permissions(actions: &[String], indexes: &[String]) -> ApiResult<()> {
    for pattern in indexes.iter().filter(|pattern| *pattern != "*") {
        validate_index_uid(pattern.strip_suffix('*').unwrap_or(pattern)).map_err(|_| {
            api_error!(
                ErrorCode::InvalidApiKeyIndexes,
                "Invalid value at `.indexes`: `{pattern}` is not an index uid with an optional \
                 trailing `*`."
            )
        })?;
    }
    let is_index_scoped = !indexes.is_empty() && indexes.iter().all(|pattern| pattern != "*");
    for action in actions {
        if !is_valid_action_pattern(action) {
            return Err(api_error!(
                ErrorCode::InvalidApiKeyActions,
                "Unknown value `{action}` at `.actions`."
            ));
        }
        if is_index_scoped && !grants_index_action(action) {
            return Err(api_error!(
                ErrorCode::IndexScopedApiKeyWithGlobalAction,
                "The global action `{action}` requires `\"indexes\": [\"*\"]`."
            ));
        }
    }
    Ok(())
}

pub(super) async fn create_key(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let body = parse_json(&request.body.read_json_text(MAX_KEY_BODY_BYTES).await?)?;
    let mut fields = Fields::parse(body, &request.route.request_schema)?;
    let KeyCreation { description, name, uid, actions, indexes, expires_at } = KeyCreation {
        uid: fields.take_optional("uid", ErrorCode::InvalidApiKeyUid)?,
        name: fields.take_optional("name", ErrorCode::InvalidApiKeyName)?,
        description: fields.take_optional("description", ErrorCode::InvalidApiKeyDescription)?,
        actions: fields.take_required(
            "actions",
            ErrorCode::InvalidApiKeyActions,
            ErrorCode::MissingApiKeyActions,
        )?,
        indexes: fields.take_required(
            "indexes",
            ErrorCode::InvalidApiKeyIndexes,
            ErrorCode::MissingApiKeyIndexes,
        )?,
        expires_at: fields.take_required(
            "expiresAt",
            ErrorCode::InvalidApiKeyExpiresAt,
            ErrorCode::MissingApiKeyExpiresAt,
        )?,
    };
    validate_permissions(&actions, &indexes)?;
    let uid = uid.unwrap_or_else(Uuid::new_v4).to_string();
    let expires_at = expires_at.map(parse_expiry).transpose()?;
    let key = ApiKey { uid, name, description, actions, indexes, expires_at, ..ApiKey::default() };
    ensure_default_keys(api).await?;
    commit_change(api, ApiKeyChange::Create(Box::new(key)), StatusCode::CREATED).await
}

pub(super) async fn update_key(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let body = parse_json(&request.body.read_json_text(MAX_KEY_BODY_BYTES).await?)?;
    let mut fields = Fields::parse_update(body, &request.route.request_schema, IMMUTABLE_FIELDS)?;
    let KeyUpdate { name, description } = KeyUpdate {
        name: fields.take_if_present("name", ErrorCode::InvalidApiKeyName)?,
        description: fields.take_if_present("description", ErrorCode::InvalidApiKeyDescription)?,
    };
    let uid = resolve_key_uid(api, &request.resource_id).await?;
    commit_change(api, ApiKeyChange::Update { name, description, uid }, StatusCode::OK).await
}

pub(super) async fn delete_key(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let uid = resolve_key_uid(api, &request.resource_id).await?;
    commit_change(api, ApiKeyChange::Delete { uid }, StatusCode::NO_CONTENT).await
}
