//! Changes of API keys, and their effect on requests in progress.

use lockstep_types::{ApiError, ErrorCode, TimestampMicros};

use crate::api_keys::KEY_IDENTITY_VERSION;
use crate::{ApiKey, ApiKeyChange, ApiKeyIdentity, IdempotencyKey, Reply, TaskState};

/// Covers the key changes that can commit while one of them is being retried.
const MAX_RECENT_REPLY_COUNT: usize = 256;

const MAX_CHANGED_UID_COUNT: usize = 256;

const CREATION_KEY_LIFETIME_MICROS: u64 = 24 * 3_600_000_000;

/// Returns the key that an earlier creation with `creation_key` has made, unless it is deleted.
fn find_original_key(
    state: &TaskState,
    creation_key: IdempotencyKey,
    now: TimestampMicros,
) -> Result<Option<&ApiKey>, ApiError> {
    let original = state.api_keys.values().find(|key| {
        key.creation_key.is_some_and(|other| other.key == creation_key.key)
            && now.saturating_sub(key.created_at) < CREATION_KEY_LIFETIME_MICROS
    });
    if original.is_some_and(|key| key.creation_key != Some(creation_key)) {
        let message = "The `Idempotency-Key` was already used to create a different API key.";
        return Err(ApiError::new(ErrorCode::IdempotencyKeyReused, message));
    }
    Ok(original)
}

fn build_deleted_key_error() -> ApiError {
    let message = "The provided API key was deleted before the request took effect.";
    ApiError::new(ErrorCode::InvalidApiKey, message)
}

impl TaskState {
    /// Fails if `key` was deleted, even if another key has its uid now.
    pub fn check_key_exists(&self, key: &ApiKeyIdentity) -> Result<(), ApiError> {
        match self.api_keys.get(&key.uid) {
            Some(current) if current.created_at == key.created_at => Ok(()),
            _ => Err(build_deleted_key_error()),
        }
    }
}

/// Makes a revocation apply to every request that has not yet taken effect.
pub(super) fn check_authorizing_key(
    state: &TaskState,
    uid: Option<&str>,
    key: Option<&ApiKeyIdentity>,
) -> Result<(), ApiError> {
    match key {
        Some(key) if state.cluster_version() >= KEY_IDENTITY_VERSION => state.check_key_exists(key),
        _ if uid.is_none_or(|uid| state.api_keys.contains_key(uid)) => Ok(()),
        _ => Err(build_deleted_key_error()),
    }
}

pub(super) fn update_api_key_once(
    state: &mut TaskState,
    request_id: u128,
    timestamp: TimestampMicros,
    change: ApiKeyChange,
    authorizing_key_uid: Option<String>,
    authorizing_key: Option<ApiKeyIdentity>,
) -> Reply {
    let replies = &state.header.recent_api_key_replies;
    if let Some((_, reply)) = replies.iter().find(|(id, _)| *id == request_id) {
        return reply.clone();
    }
    let reply =
        check_authorizing_key(state, authorizing_key_uid.as_deref(), authorizing_key.as_ref())
            .and_then(|()| update_api_key(state, timestamp, change))
            .unwrap_or_else(Reply::Rejected);
    let replies = &mut state.header.recent_api_key_replies;
    if replies.len() == MAX_RECENT_REPLY_COUNT {
        replies.pop_front();
    }
    replies.push_back((request_id, reply.clone()));
    reply
}

fn update_api_key(
    state: &mut TaskState,
    timestamp: TimestampMicros,
    change: ApiKeyChange,
) -> Result<Reply, ApiError> {
    let now = state.advance_timestamp(timestamp);
    let build_not_found =
        |uid: &str| ApiError::new(ErrorCode::ApiKeyNotFound, format!("API key `{uid}` not found."));
    state.header.api_key_revision += 1;
    if state.changed_api_key_uids.len() == MAX_CHANGED_UID_COUNT {
        state.changed_api_key_uids.pop_front();
    }
    state.changed_api_key_uids.push_back(match &change {
        ApiKeyChange::Create(key) => key.uid.clone(),
        ApiKeyChange::CreateDefaults(_) => String::new(),
        ApiKeyChange::Update { uid, .. } | ApiKeyChange::Delete { uid } => uid.clone(),
    });
    match change {
        ApiKeyChange::Create(mut key) => {
            if let Some(creation_key) = key.creation_key
                && let Some(original) = find_original_key(state, creation_key, now)?
            {
                return Ok(Reply::ApiKey(Box::new(original.clone())));
            }
            if state.api_keys.contains_key(&key.uid) {
                let message =
                    format!("`uid` field value `{}` is already an existing API key.", key.uid);
                return Err(ApiError::new(ErrorCode::ApiKeyAlreadyExists, message));
            }
            (key.created_at, key.updated_at) = (now, now);
            state.api_keys.insert(key.uid.clone(), (*key).clone());
            Ok(Reply::ApiKey(key))
        }
        ApiKeyChange::CreateDefaults(keys) => {
            if !std::mem::replace(&mut state.header.has_created_default_keys, true) {
                for key in keys {
                    update_api_key(state, now, ApiKeyChange::Create(Box::new(key)))?;
                }
            }
            Ok(Reply::Applied)
        }
        ApiKeyChange::Update { uid, name, description } => {
            let key = state.api_keys.get_mut(&uid).ok_or_else(|| build_not_found(&uid))?;
            if let Some(name) = name {
                key.name = name;
            }
            if let Some(description) = description {
                key.description = description;
            }
            key.updated_at = now;
            Ok(Reply::ApiKey(Box::new(key.clone())))
        }
        ApiKeyChange::Delete { uid } => {
            state.api_keys.remove(&uid).ok_or_else(|| build_not_found(&uid))?;
            Ok(Reply::Applied)
        }
    }
}
