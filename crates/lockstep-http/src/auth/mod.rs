//! Authentication with the master key, API keys and tenant tokens.

mod action;
mod keyring;
mod tenant_token;

use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use lockstep_cluster::Node;
use lockstep_search::{ExcludedAttributes, Restrictions};
use lockstep_tasks::matches_index_pattern;
use lockstep_types::{ApiError, ErrorCode};
use parking_lot::Mutex;

pub(crate) use action::{Action, grants_index_action, is_valid_action_pattern};
use keyring::Keyring;
pub(crate) use keyring::{DerivedKey, derive_key_value};
use tenant_token::{SearchRules, verify_tenant_token};

use crate::parameters::validate_index_uid;
use crate::response::{ApiResult, api_error};
use crate::timestamp::get_current_timestamp;

fn build_invalid_key_error() -> ApiError {
    api_error!(ErrorCode::InvalidApiKey, "The provided API key is invalid.")
}

/// What the sender of a request may do. The default is unrestricted.
#[derive(Default)]
pub(crate) struct Access {
    key: Option<Arc<DerivedKey>>,
    search_rules: Option<SearchRules>,
}

impl Access {
    /// Returns the key's index patterns, or `None` if it covers all indexes.
    pub(crate) fn get_index_scope(&self) -> Option<&[String]> {
        let patterns = &self.key.as_ref()?.definition.indexes;
        patterns.iter().all(|pattern| pattern != "*").then_some(patterns)
    }

    pub(crate) fn allows_action(&self, action: Action) -> bool {
        self.key.as_ref().is_none_or(|key| key.actions.contains(action))
            && !(action.is_global() && self.get_index_scope().is_some())
    }

    pub(crate) fn allows_index(&self, index_uid: &str) -> bool {
        let matches = |pattern: &String| matches_index_pattern(pattern, index_uid);
        self.get_index_scope().is_none_or(|patterns| patterns.iter().any(matches))
            && self.search_rules.as_ref().is_none_or(|rules| rules.allows_index(index_uid))
    }

    /// Validates and authorizes an index uid from a request body.
    pub(crate) fn check_body_index_uid(&self, index_uid: &str) -> ApiResult<()> {
        validate_index_uid(index_uid)?;
        self.check_index(index_uid)
    }

    fn check_index(&self, index_uid: &str) -> ApiResult<()> {
        if self.allows_index(index_uid) {
            return Ok(());
        }
        let credential = if self.search_rules.is_some() { "tenant token" } else { "API key" };
        Err(api_error!(
            ErrorCode::InvalidApiKey,
            "The provided {credential} cannot access the index `{index_uid}`."
        ))
    }

    /// Returns the attributes that the key excludes in all indexes.
    pub(crate) fn get_excluded_attributes(&self) -> ExcludedAttributes {
        ExcludedAttributes::default()
    }

    /// Returns what a search of `index_uid` may read.
    pub(crate) fn get_restrictions(&self, index_uid: &str) -> ApiResult<Restrictions> {
        let filter = self.search_rules.as_ref().and_then(|rules| rules.get_filter(index_uid));
        Restrictions::new(filter, self.get_excluded_attributes())
    }
}

pub(crate) struct Authenticator {
    master_key: Option<String>,
    /// `blake3::Hash` compares in constant time.
    master_key_hash: Option<blake3::Hash>,
    node: Arc<Node>,
    keyring: ArcSwap<Keyring>,
    rebuild_lock: Mutex<()>,
}

impl Authenticator {
    pub(crate) fn new(master_key: Option<String>, node: Arc<Node>) -> Self {
        Self {
            master_key_hash: master_key.as_ref().map(|key| blake3::hash(key.as_bytes())),
            master_key,
            node,
            keyring: ArcSwap::default(),
            rebuild_lock: Mutex::new(()),
        }
    }

    pub(crate) fn get_master_key(&self) -> ApiResult<&str> {
        self.master_key.as_deref().ok_or_else(|| {
            api_error!(
                ErrorCode::MissingMasterKey,
                "This node is running without a master key. API keys require `--master-key`."
            )
        })
    }

    /// Returns the keys of the local task state.
    pub(crate) fn load_keyring(&self) -> ApiResult<Guard<Arc<Keyring>>> {
        let keyring = self.keyring.load();
        if keyring.revision == self.node.get_api_key_revision() {
            return Ok(keyring);
        }
        let _guard = self.rebuild_lock.lock();
        let keyring = self.keyring.load();
        if keyring.revision != self.node.get_api_key_revision() {
            let (revision, definitions) = self.node.read_state(|state| {
                (state.api_key_revision(), state.api_keys().cloned().collect())
            });
            self.keyring.store(Arc::new(keyring.build_revision(
                self.get_master_key()?,
                revision,
                definitions,
            )));
        }
        Ok(self.keyring.load())
    }

    /// Whether the result of [`Self::authorize`] depends on the replicated keys.
    pub(crate) fn uses_replicated_key(&self, headers: &HeaderMap) -> bool {
        self.master_key_hash.is_some_and(|master_key_hash| {
            get_bearer_token(headers)
                .is_some_and(|token| blake3::hash(token.as_bytes()) != master_key_hash)
        })
    }

    /// Checks that the request's credential allows `action`, on `index_uid` if the path names one.
    pub(crate) fn authorize(
        &self,
        headers: &HeaderMap,
        action: Action,
        index_uid: Option<&str>,
    ) -> ApiResult<Access> {
        let Some(master_key_hash) = self.master_key_hash else { return Ok(Access::default()) };
        let token = get_bearer_token(headers).ok_or_else(|| {
            api_error!(
                ErrorCode::MissingAuthorizationHeader,
                "The Authorization header is missing. It must use the bearer authorization method."
            )
        })?;
        let token_hash = blake3::hash(token.as_bytes());
        if token_hash == master_key_hash {
            return Ok(Access::default());
        }
        let keyring = self.load_keyring()?;
        let now = get_current_timestamp();
        let (key, search_rules) = match keyring.find_by_value_hash(&token_hash) {
            Some(key) => (key.clone(), None),
            None if action == Action::Search => {
                verify_tenant_token(token, &keyring, now).map(|(key, rules)| (key, Some(rules)))?
            }
            None => return Err(build_invalid_key_error()),
        };
        let is_expired = key.definition.expires_at.is_some_and(|expires_at| now >= expires_at);
        let access = Access { key: Some(key), search_rules };
        if is_expired || !access.allows_action(action) {
            return Err(build_invalid_key_error());
        }
        index_uid.map_or(Ok(()), |index_uid| access.check_index(index_uid))?;
        Ok(access)
    }
}

fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) =
        str::from_utf8(headers.get(AUTHORIZATION)?.as_bytes()).ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| token.trim())
}
