//! Who sent a request, and what that sender may do.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;

use lockstep_index::Version;
use lockstep_search::{ExcludedAttributes, PriceAccess, PriceLists, Restrictions};
use lockstep_tasks::{ApiKeyIdentity, TaskFilter, matches_index_pattern};
use lockstep_types::{ErrorCode, TimestampMicros};

use super::Action;
use super::keyring::DerivedKey;
use super::tenant_token::SearchRules;
use crate::admission::{Sender, Usage};
use crate::parameters::validate_index_uid;
use crate::response::{ApiResult, api_error};

/// The key or tenant token of a request. The default is the master key.
#[derive(Clone, Default)]
pub(crate) struct Credential {
    pub(super) key: Option<Arc<DerivedKey>>,
    pub(super) token_hash: Option<u64>,
    /// The earlier of the key's and the token's.
    pub(super) expires_at: Option<TimestampMicros>,
    /// The revision of the keyring that held `key`.
    pub(super) revision: u64,
}

impl Credential {
    pub(crate) fn get_key_uid(&self) -> Option<&str> {
        self.key.as_ref().map(|key| key.definition.uid.as_str())
    }

    pub(crate) fn get_key_identity(&self) -> Option<ApiKeyIdentity> {
        let key = &self.key.as_ref()?.definition;
        Some(ApiKeyIdentity { uid: key.uid.clone(), created_at: key.created_at })
    }

    pub(crate) fn get_key_usage(&self) -> Option<&Arc<Usage>> {
        self.key.as_ref().map(|key| &key.usage)
    }

    pub(crate) fn get_sender(&self) -> Sender<'_> {
        Sender { key_usage: self.get_key_usage().map(Arc::as_ref), token_hash: self.token_hash }
    }
}

/// The default is unrestricted.
#[derive(Default)]
pub(crate) struct Access {
    pub credential: Credential,
    pub(super) search_rules: Option<SearchRules>,
    pub(super) token_search_rate: Option<NonZeroU32>,
}

impl Access {
    fn get_key(&self) -> Option<&DerivedKey> {
        self.credential.key.as_deref()
    }

    /// Returns the key's index patterns, or `None` if it covers all indexes.
    pub(crate) fn get_index_scope(&self) -> Option<&[String]> {
        self.get_key()?.index_scope.as_deref()
    }

    /// Returns the filter of the tasks that the key may see.
    pub(crate) fn build_task_filter(&self) -> TaskFilter {
        let authorized_index_patterns = self.get_index_scope().map(<[_]>::to_vec);
        TaskFilter { authorized_index_patterns, ..TaskFilter::default() }
    }

    pub(crate) fn allows_action(&self, action: Action) -> bool {
        self.get_key().is_none_or(|key| {
            key.actions.contains(action)
                && (!action.is_global() || self.get_index_scope().is_none())
                && (!key.hides_values() || action.respects_exclusions())
        })
    }

    pub(crate) fn allows_index(&self, index_uid: &str) -> bool {
        let matches = |pattern: &String| matches_index_pattern(pattern, index_uid);
        index_uid != lockstep_types::RULES_INDEX_UID
            && self.get_index_scope().is_none_or(|patterns| patterns.iter().any(matches))
            && self.search_rules.as_ref().is_none_or(|rules| rules.allows_index(index_uid))
    }

    /// Counts one search request toward `maxSearchesPerSecond` of the token and of the key.
    pub(crate) fn check_search_rate(&self) -> ApiResult<()> {
        let Some(key) = self.get_key() else { return Ok(()) };
        let hash_rules = || BuildHasherDefault::<DefaultHasher>::new().hash_one(&self.search_rules);
        let token_limit = self.token_search_rate.map(|rate| (Some(hash_rules()), rate));
        let key_limit = key.definition.max_searches_per_second.map(|rate| (None, rate));
        if token_limit.or(key_limit).is_none() {
            return Ok(());
        }
        let limits = token_limit.into_iter().chain(key_limit);
        key.usage.allowances.take_search(limits, Instant::now()).map_err(|(rules_hash, rate)| {
            let credential = if rules_hash.is_some() { "tenant token" } else { "API key" };
            api_error!(
                ErrorCode::TooManyRequests,
                "The {credential} has exceeded its `maxSearchesPerSecond` of {rate}."
            )
        })
    }

    /// Validates and authorizes an index uid from a request body.
    pub(crate) fn check_body_index_uid(&self, index_uid: &str) -> ApiResult<()> {
        validate_index_uid(index_uid)?;
        self.check_index(index_uid)
    }

    pub(super) fn check_index(&self, index_uid: &str) -> ApiResult<()> {
        if self.allows_index(index_uid) {
            return Ok(());
        }
        let credential = if self.search_rules.is_some() { "tenant token" } else { "API key" };
        Err(api_error!(
            ErrorCode::InvalidApiKey,
            "The provided {credential} cannot access the index `{index_uid}`."
        ))
    }

    /// Whether the key or the token excludes an attribute in any index, or the key the lists of others.
    pub(crate) fn has_exclusions(&self) -> bool {
        self.get_key().is_some_and(DerivedKey::hides_values)
            || self.search_rules.as_ref().is_some_and(SearchRules::has_exclusions)
    }

    /// Returns the attributes that the key excludes in all indexes.
    pub(crate) fn get_excluded_attributes(&self) -> ExcludedAttributes {
        self.get_key().map(|key| key.excluded.clone()).unwrap_or_default()
    }

    /// Returns what a search of `index_uid` may read.
    pub(crate) fn get_restrictions(&self, index_uid: &str) -> ApiResult<Restrictions> {
        let rules = self.search_rules.as_ref();
        let filter = rules.and_then(|rules| rules.find_filter(index_uid)?.1);
        let mut restrictions = Restrictions::new(filter, self.get_excluded_attributes())?;
        for patterns in rules.iter().flat_map(|rules| rules.iterate_index_exclusions(index_uid)) {
            restrictions.exclude_attributes(patterns);
        }
        for array in rules.iter().flat_map(|rules| rules.iterate_hidden_arrays(index_uid)) {
            restrictions.hide_elements(array);
        }
        restrictions.restrict_prices(self.get_price_access(index_uid));
        Ok(restrictions)
    }

    fn get_price_access(&self, index_uid: &str) -> PriceAccess {
        let Some(key) = self.get_key() else { return PriceAccess::default() };
        PriceAccess {
            key_lists: PriceLists(key.definition.price_lists.clone()),
            token_lists: self.search_rules.as_ref().map(|rules| rules.find_price_lists(index_uid)),
            key_indexes: (key.price_index_uids.as_ref().filter(|_| self.search_rules.is_none()))
                .or(key.index_scope.as_ref())
                .cloned(),
        }
    }

    /// Fails if `index_uid` is a price index in `version`, and the credential is that of one shop
    /// or of a browser.
    pub(crate) fn check_price_index(&self, version: &Version, index_uid: &str) -> ApiResult<()> {
        let index = self.get_key().and_then(|_| version.indexes.get(index_uid));
        match index {
            Some(index) => {
                self.get_price_access(index_uid).check_index(version, (index_uid, index))
            }
            None => Ok(()),
        }
    }

    /// Returns [`Self::get_restrictions`] as a function that parses each rule of the token once, so
    /// that the queries of a multi-search share its filter.
    pub(crate) fn memoize_restrictions(&self) -> impl FnMut(&str) -> ApiResult<Restrictions> {
        let mut results_by_rule = HashMap::new();
        move |index_uid| {
            let rule = self.search_rules.as_ref().and_then(|rules| rules.find_filter(index_uid));
            let entry = results_by_rule.entry(rule.map(|(pattern, _)| pattern));
            entry.or_insert_with(|| self.get_restrictions(index_uid)).clone()
        }
    }
}
