//! API key management.

use std::cmp::Reverse;
use std::num::NonZeroU32;

use hyper::StatusCode;
use lockstep_parameters::{Fields, Parameters, Rejection, parse_body};
use lockstep_search::{ExcludedAttributes, PriceLists};
use lockstep_tasks::{ApiKey, ApiKeyChange};
use lockstep_types::ErrorCode::*;
use lockstep_types::TimestampMicros;
use lockstep_types::encoding::encode_tagged;
use schemars::JsonSchema;
use serde::Serialize;
use uuid::Uuid;

use crate::Api;
use crate::auth::{
    Access, Action, derive_key_value, grants_index_action, is_valid_action_pattern,
    select_derivation_key,
};
use crate::barrier::{read_after_barrier, respond_after_barrier};
use crate::config::MAX_KEY_BODY_BYTES;
use crate::parameters::{Pagination, validate_index_uid};
use crate::request::Request;
use crate::response::{ApiResult, api_error, build_empty_response, build_json_response};
use crate::timestamp::{DateTimeText, format_timestamp, parse_timestamp};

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

#[derive(Serialize, JsonSchema)]
#[serde(rename = "Key", rename_all = "camelCase")]
pub(super) struct KeyObject {
    name: Option<String>,
    description: Option<String>,
    /// The bearer token. Empty in the response to an update by a key without `keys.get`.
    key: String,
    uid: String,
    actions: Vec<String>,
    indexes: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty", default)]
    exclude_attributes: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty", default)]
    price_lists: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none", default)]
    max_searches_per_second: Option<NonZeroU32>,
    expires_at: Option<DateTimeText>,
    created_at: DateTimeText,
    updated_at: DateTimeText,
}

#[derive(Default)]
pub(super) struct KeyCreation(ApiKey);

#[rustfmt::skip]
impl Parameters for KeyCreation {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        let key = &mut self.0;
        fields.add("description", &mut key.description, InvalidApiKeyDescription);
        fields.add("name", &mut key.name, InvalidApiKeyName);
        fields.add_with("uid", &mut key.uid, InvalidApiKeyUid, parse_uid)
            .describe("A UUID. The default is random.");
        fields.add("actions", &mut key.actions, InvalidApiKeyActions)
            .require(MissingApiKeyActions);
        fields.add("indexes", &mut key.indexes, InvalidApiKeyIndexes)
            .require(MissingApiKeyIndexes)
            .describe("Index uids, each with an optional trailing `*`.");
        fields.add_with("excludeAttributes", &mut key.exclude_attributes, InvalidApiKeyExcludeAttributes, check_exclusions)
            .describe("Patterns of attributes that the holder cannot read. A leading `!` includes again.");
        fields.add_with("priceLists", &mut key.price_lists, InvalidApiKeyPriceLists, check_price_lists)
            .describe("The price lists that apply to every search with the key and its tenant tokens.");
        fields.add_with("maxSearchesPerSecond", &mut key.max_searches_per_second, InvalidApiKeyMaxSearchesPerSecond, check_search_rate)
            .describe("The search requests per second that each node takes from the key and its tenant tokens.");
        fields.add_with("expiresAt", &mut key.expires_at, InvalidApiKeyExpiresAt, parse_expiry)
            .require(MissingApiKeyExpiresAt)
            .describe("An RFC 3339 date or date-time, or `null` for a key that does not expire.");
    }
}

/// An absent field is unchanged, and `null` clears a field.
#[derive(Default)]
pub(super) struct KeyUpdate {
    description: Option<Option<String>>,
    name: Option<Option<String>>,
}

impl Parameters for KeyUpdate {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add_some("description", &mut self.description, InvalidApiKeyDescription);
        fields.add_some("name", &mut self.name, InvalidApiKeyName);
        fields.add_immutable("uid", ImmutableApiKeyUid);
        fields.add_immutable("key", ImmutableApiKeyKey);
        fields.add_immutable("actions", ImmutableApiKeyActions);
        fields.add_immutable("indexes", ImmutableApiKeyIndexes);
        fields.add_immutable("excludeAttributes", ImmutableApiKeyExcludeAttributes);
        fields.add_immutable("priceLists", ImmutableApiKeyPriceLists);
        fields.add_immutable("maxSearchesPerSecond", ImmutableApiKeyMaxSearchesPerSecond);
        fields.add_immutable("expiresAt", ImmutableApiKeyExpiresAt);
        fields.add_immutable("createdAt", ImmutableApiKeyCreatedAt);
        fields.add_immutable("updatedAt", ImmutableApiKeyUpdatedAt);
    }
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
        exclude_attributes: key.exclude_attributes.clone(),
        price_lists: key.price_lists.clone(),
        max_searches_per_second: key.max_searches_per_second,
        expires_at: key.expires_at.map(format_expiry),
        created_at: format_timestamp(key.created_at),
        updated_at: format_timestamp(key.updated_at),
    }
}

/// Commits `change`, unless the sender's key is revoked first. Returns the resulting key.
async fn commit_change(
    api: &Api,
    access: &Access,
    change: ApiKeyChange,
) -> ApiResult<Option<KeyObject>> {
    let master_key = select_derivation_key(api).await?;
    let sender = access.credential.get_key_identity();
    let key =
        api.call_node(|node| async move { node.update_api_key(change, sender).await }).await?;
    Ok(key.map(|key| render_key(master_key, &key)))
}

/// Creates the default keys on first use. Until keys are listed, no client can know their values.
async fn ensure_default_keys(api: &Api, access: &Access) -> ApiResult<()> {
    if !api.node.read_state(|state| state.has_created_default_keys()) {
        let keys = DEFAULT_KEYS.map(|(name, description, actions)| ApiKey {
            uid: Uuid::new_v4().to_string(),
            name: Some(name.to_owned()),
            description: Some(description.to_owned()),
            actions: actions.iter().map(ToString::to_string).collect(),
            indexes: vec!["*".to_owned()],
            ..ApiKey::default()
        });
        commit_change(api, access, ApiKeyChange::CreateDefaults(keys.into())).await?;
    }
    Ok(())
}

fn find_key(api: &Api, uid_or_value: &str) -> ApiResult<ApiKey> {
    api.authenticator.get_master_key()?;
    let keyring = api.authenticator.load_keyring();
    let key = match Uuid::parse_str(uid_or_value) {
        Ok(uid) => keyring.find_by_uid(&uid.to_string()),
        Err(_) => keyring.find_by_value_hash(&blake3::hash(uid_or_value.as_bytes())),
    };
    key.map(|key| key.definition.clone())
        .ok_or_else(|| api_error!(ApiKeyNotFound, "API key `{uid_or_value}` not found."))
}

/// Resolves the key that a change targets, in the current state if a leader is reachable.
async fn resolve_key_uid(api: &Api, uid_or_value: &str) -> ApiResult<String> {
    Ok(read_after_barrier(api, || find_key(api, uid_or_value)).await.1?.uid)
}

pub(super) async fn list_keys(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let master_key = select_derivation_key(api).await?;
    let pagination = Pagination::parse(&request.query, InvalidApiKeyOffset, InvalidApiKeyLimit)?;
    ensure_default_keys(api, access).await?;
    respond_after_barrier(api, || {
        let mut keys: Vec<_> = api.authenticator.load_keyring().keys().cloned().collect();
        keys.sort_by_key(|key| Reverse(key.definition.created_at));
        Ok(pagination.render_page(&keys, |key| render_key(master_key, &key.definition)))
    })
    .await
}

pub(super) async fn get_key(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let master_key = select_derivation_key(api).await?;
    let uid_or_value = &request.resource_id;
    respond_after_barrier(api, || Ok(render_key(master_key, &find_key(api, uid_or_value)?))).await
}

/// Returns an empty string for `null`.
fn parse_uid(text: Option<String>) -> Result<String, Rejection> {
    let uid = text.map(|text| Uuid::parse_str(&text)).transpose();
    Ok(uid.map_err(|error| error.to_string())?.map(|uid| uid.to_string()).unwrap_or_default())
}

fn check_exclusions(patterns: Option<Vec<String>>) -> Result<Vec<String>, Rejection> {
    let patterns = patterns.unwrap_or_default();
    ExcludedAttributes::validate_patterns(&patterns)?;
    Ok(patterns)
}

fn check_price_lists(lists: Option<PriceLists>) -> Result<Vec<String>, Rejection> {
    Ok(lists.map(PriceLists::check_not_empty).transpose()?.unwrap_or_default().0)
}

fn check_search_rate(rate: Option<usize>) -> Result<Option<NonZeroU32>, Rejection> {
    let Some(rate) = rate else { return Ok(None) };
    let valid_rate = u32::try_from(rate).ok().and_then(NonZeroU32::new);
    Ok(Some(valid_rate.ok_or_else(|| format!("expected 1 to {}, but found {rate}.", u32::MAX))?))
}

fn parse_expiry(text: Option<String>) -> Result<Option<TimestampMicros>, Rejection> {
    let Some(text) = text else { return Ok(None) };
    let expiry = parse_timestamp(&text);
    Ok(Some(expiry.ok_or_else(|| format!("`{text}` is not an RFC 3339 date or date-time."))?))
}

fn validate_permissions(actions: &[String], indexes: &[String]) -> ApiResult<()> {
    for pattern in indexes.iter().filter(|pattern| *pattern != "*") {
        validate_index_uid(pattern.strip_suffix('*').unwrap_or(pattern)).map_err(|_| {
            api_error!(
                InvalidApiKeyIndexes,
                "Invalid value at `.indexes`: `{pattern}` is not an index uid with an optional \
                 trailing `*`."
            )
        })?;
    }
    let is_index_scoped = !indexes.is_empty() && indexes.iter().all(|pattern| pattern != "*");
    for action in actions {
        if !is_valid_action_pattern(action) {
            return Err(api_error!(
                InvalidApiKeyActions,
                "Unknown value `{action}` at `.actions`."
            ));
        }
        if is_index_scoped && !grants_index_action(action) {
            return Err(api_error!(
                IndexScopedApiKeyWithGlobalAction,
                "The global action `{action}` requires `\"indexes\": [\"*\"]`."
            ));
        }
    }
    Ok(())
}

pub(super) async fn create_key(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let KeyCreation(mut key) = parse_body(&request.body.read_json_text(MAX_KEY_BODY_BYTES).await?)?;
    if let Some(expiry) = key.expires_at.filter(|expiry| *expiry <= api.node.get_cluster_time()) {
        return Err(api_error!(
            InvalidApiKeyExpiresAt,
            "Invalid value at `.expiresAt`: `{}` is not in the future.",
            format_timestamp(expiry).0
        ));
    }
    validate_permissions(&key.actions, &key.indexes)?;
    if api.node.read_state(|state| state.cluster_version()) >= ApiKey::CREATION_KEY_VERSION {
        key.creation_key = request.build_creation_key(&encode_tagged(&key))?;
    }
    if key.uid.is_empty() {
        key.uid = Uuid::new_v4().to_string();
    }
    ensure_default_keys(api, access).await?;
    let key = commit_change(api, access, ApiKeyChange::Create(Box::new(key))).await?;
    Ok(build_json_response(StatusCode::CREATED, &key))
}

pub(super) async fn update_key(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let body = request.body.read_json_text(MAX_KEY_BODY_BYTES).await?;
    let KeyUpdate { name, description } = parse_body(&body)?;
    let uid = resolve_key_uid(api, &request.resource_id).await?;
    let mut key =
        commit_change(api, access, ApiKeyChange::Update { name, description, uid }).await?;
    if let Some(key) = key.as_mut().filter(|_| !access.allows_action(Action::KeysGet)) {
        key.key.clear();
    }
    Ok(build_json_response(StatusCode::OK, &key))
}

pub(super) async fn delete_key(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let uid = resolve_key_uid(api, &request.resource_id).await?;
    commit_change(api, access, ApiKeyChange::Delete { uid }).await?;
    Ok(build_empty_response(StatusCode::NO_CONTENT))
}
