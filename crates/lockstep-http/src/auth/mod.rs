//! Authentication with the master key, API keys and tenant tokens.

mod access;
mod action;
mod keyring;
mod master_keys;
mod redaction;
mod tenant_token;

use std::sync::Arc;
use std::time::Duration;

use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use lockstep_cluster::Node;
use lockstep_types::{ApiError, ErrorCode};
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::runtime::Handle;
use tokio::sync::watch;

pub(crate) use self::access::{Access, Credential};
pub(crate) use self::action::{Action, grants_index_action, is_valid_action_pattern};
use self::keyring::Keyring;
pub(crate) use self::keyring::derive_key_value;
pub(crate) use self::master_keys::select_derivation_key;
use self::master_keys::{Agreement, LastAnswers};
pub(crate) use self::redaction::{redact_error, redact_tasks};
use self::tenant_token::TenantToken;
use crate::HttpConfig;
use crate::response::{ApiResult, api_error};

const KEY_VALUE_LENGTH: usize = 64;

fn build_invalid_key_error() -> ApiError {
    api_error!(ErrorCode::InvalidApiKey, "The provided API key is invalid.")
}

/// Without a master key, any web page that is open on this machine can reach the node. Only local
/// pages and the node's own get more than a public search key would allow.
fn check_origin(headers: &HeaderMap, action: Action) -> ApiResult<()> {
    let Some(origin) = headers.get(hyper::header::ORIGIN) else { return Ok(()) };
    let origin = hyper::Uri::try_from(origin.as_bytes()).unwrap_or_default();
    let host = origin.host().unwrap_or_default().trim_matches(['[', ']']);
    let address = host.parse::<std::net::IpAddr>().ok();
    let is_local = host == "localhost" || address.is_some_and(|address| address.is_loopback());
    // The owner of a name can make it resolve to this node, so only an address proves the origin.
    let is_own = address.is_some()
        && (origin.authority().zip(headers.get(hyper::header::HOST)))
            .is_some_and(|(authority, own_host)| authority.as_str() == own_host);
    if is_local || is_own || action == Action::Search {
        return Ok(());
    }
    Err(api_error!(
        ErrorCode::MissingMasterKey,
        "This node has no `--master-key`, so pages of a remote `Origin` may only search."
    ))
}

pub(crate) struct Authenticator {
    /// The master key, then the previous one. Empty if authentication is disabled.
    master_keys: Vec<String>,
    /// `blake3::Hash` compares in constant time.
    master_key_hashes: Vec<blake3::Hash>,
    agreement: watch::Receiver<Agreement>,
    last_answers: LastAnswers,
    node: Arc<Node>,
    keyring: RwLock<Keyring>,
}

impl Authenticator {
    pub(crate) fn start(config: &HttpConfig, node: Arc<Node>, cluster_runtime: &Handle) -> Self {
        let master_keys: Vec<_> =
            config.master_key.iter().chain(&config.previous_master_key).cloned().collect();
        let last_answers = LastAnswers::default();
        let authenticator = Self {
            master_key_hashes: master_keys.iter().map(|key| blake3::hash(key.as_bytes())).collect(),
            agreement: master_keys::start_comparison(
                &master_keys,
                &node,
                last_answers.clone(),
                cluster_runtime,
            ),
            last_answers,
            master_keys,
            node,
            keyring: RwLock::default(),
        };
        drop(authenticator.load_keyring());
        authenticator
    }

    pub(crate) fn get_master_key(&self) -> ApiResult<&str> {
        self.master_keys.first().map(String::as_str).ok_or_else(|| {
            api_error!(
                ErrorCode::MissingMasterKey,
                "This node is running without a master key. API keys require `--master-key`."
            )
        })
    }

    /// Fails if the voters have another master key.
    pub(crate) fn check_master_key(&self) -> ApiResult<()> {
        if *self.agreement.borrow() != Agreement::Mismatch {
            return Ok(());
        }
        let cause = if self.master_keys.is_empty() { "no" } else { "another" };
        Err(api_error!(
            ErrorCode::ReplicaUnavailable,
            "This node has {cause} `--master-key`, unlike its peers. Restart it with their key."
        ))
    }

    /// Returns whether this node has compared its master key with a voter's.
    pub(crate) async fn wait_for_comparison(&self, timeout: Duration) -> bool {
        let mut agreement = self.agreement.clone();
        let comparison = agreement.wait_for(|agreement| *agreement != Agreement::Unknown);
        matches!(tokio::time::timeout(timeout, comparison).await, Ok(Ok(_)))
    }

    /// Returns the keys of the local task state.
    pub(crate) fn load_keyring(&self) -> RwLockReadGuard<'_, Keyring> {
        let keyring = self.keyring.read();
        if keyring.revision == self.node.get_api_key_revision() {
            return keyring;
        }
        drop(keyring);
        let mut keyring = self.keyring.write();
        let changes = self.node.read_state(|state| keyring.find_changes(state));
        keyring.apply_changes(&self.master_keys, changes);
        RwLockWriteGuard::downgrade(keyring)
    }

    /// Whether the result of [`Self::authorize`] depends on the replicated keys.
    pub(crate) fn uses_replicated_key(&self, headers: &HeaderMap) -> bool {
        !self.master_keys.is_empty()
            && get_bearer_token(headers).is_some_and(|token| {
                !self.master_key_hashes.contains(&blake3::hash(token.as_bytes()))
            })
    }

    /// Checks that the request's credential allows `action`, on `index_uid` if the path names one.
    /// `has_passed_barrier` tells that the keys are current although the node holds no lease.
    pub(crate) fn authorize(
        &self,
        headers: &HeaderMap,
        action: Action,
        index_uid: Option<&str>,
        has_passed_barrier: bool,
    ) -> ApiResult<Access> {
        if self.master_keys.is_empty() {
            check_origin(headers, action)?;
            return Ok(Access::default());
        }
        let token = get_bearer_token(headers).ok_or_else(|| {
            api_error!(
                ErrorCode::MissingAuthorizationHeader,
                "The Authorization header is missing. It must use the bearer authorization method."
            )
        })?;
        let token_hash = blake3::hash(token.as_bytes());
        if self.master_key_hashes.contains(&token_hash) {
            return Ok(Access::default());
        }
        let access = if token.len() == KEY_VALUE_LENGTH && !token.contains('.') {
            self.find_key_access(&token_hash)
        } else if action == Action::Search {
            self.find_token_access(token, &token_hash)?
        } else {
            return Err(build_invalid_key_error());
        };
        let access = access
            .filter(|access| has_passed_barrier || !self.is_deleted_on_peer(&access.credential));
        let access = access.ok_or_else(|| self.build_unknown_key_error(has_passed_barrier))?;
        if self.is_expired(&access.credential) || !access.allows_action(action) {
            return Err(build_invalid_key_error());
        }
        index_uid.map_or(Ok(()), |index_uid| access.check_index(index_uid))?;
        Ok(access)
    }

    fn find_key_access(&self, value_hash: &blake3::Hash) -> Option<Access> {
        let keyring = self.load_keyring();
        let key = keyring.find_by_value_hash(value_hash)?.clone();
        let (expires_at, revision) = (key.definition.expires_at, keyring.revision);
        let credential = Credential { key: Some(key), token_hash: None, expires_at, revision };
        Some(Access { credential, ..Access::default() })
    }

    fn find_token_access(&self, text: &str, hash: &blake3::Hash) -> ApiResult<Option<Access>> {
        let token = TenantToken::decode(text)?;
        let keyring = self.load_keyring();
        let Some(key) = keyring.find_by_uid(&token.get_key_uid()).cloned() else { return Ok(None) };
        let revision = keyring.revision;
        drop(keyring);
        let token_search_rate = token.get_search_rate();
        let (search_rules, token_expiry) =
            token.verify(&key.values, self.node.get_cluster_time())?;
        let credential = Credential {
            token_hash: hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes),
            expires_at: key.definition.expires_at.into_iter().chain(token_expiry).min(),
            key: Some(key),
            revision,
        };
        Ok(Some(Access { credential, search_rules: Some(search_rules), token_search_rate }))
    }

    /// Clients retry a 503 on another node, but discard a key that gets 403.
    fn build_unknown_key_error(&self, has_passed_barrier: bool) -> ApiError {
        if (has_passed_barrier || self.node.replica().leases.is_fresh())
            && *self.agreement.borrow() == Agreement::Agreed
        {
            return build_invalid_key_error();
        }
        api_error!(
            ErrorCode::ReplicaUnavailable,
            "This node does not know the API key, and cannot confirm that its keys are current."
        )
    }

    /// Fails if `credential` has expired or been revoked since it was authorized.
    pub(crate) fn check_validity(&self, credential: &Credential) -> ApiResult<()> {
        let Some(key) = &credential.key else { return Ok(()) };
        let is_revoked = credential.revision != self.node.get_api_key_revision()
            && (self.load_keyring().find_by_uid(&key.definition.uid))
                .is_none_or(|current| current.definition.created_at != key.definition.created_at);
        if is_revoked || self.is_expired(credential) {
            Err(build_invalid_key_error())
        } else {
            Ok(())
        }
    }

    /// Fails if the index may hold documents that were written after the deletion of the key of
    /// `credential`, which the local log lacks. Load the index version first.
    pub(crate) fn check_peer_keys(&self, credential: &Credential) -> ApiResult<()> {
        if self.is_deleted_on_peer(credential) {
            return Err(self.build_unknown_key_error(false));
        }
        Ok(())
    }

    fn is_deleted_on_peer(&self, credential: &Credential) -> bool {
        credential.key.as_ref().is_some_and(|key| self.node.is_key_deleted_on_peer(&key.definition))
    }

    fn is_expired(&self, credential: &Credential) -> bool {
        credential.expires_at.is_some_and(|expires_at| self.node.get_cluster_time() >= expires_at)
    }
}

fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) =
        str::from_utf8(headers.get(AUTHORIZATION)?.as_bytes()).ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| token.trim())
}
