//! The actions that routes require, and the action patterns that API keys hold.

use strum::IntoEnumIterator;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter, strum::IntoStaticStr)]
pub(crate) enum Action {
    #[strum(serialize = "search")]
    Search,
    #[strum(serialize = "documents.add")]
    DocumentsAdd,
    #[strum(serialize = "documents.get")]
    DocumentsGet,
    #[strum(serialize = "documents.delete")]
    DocumentsDelete,
    #[strum(serialize = "indexes.create")]
    IndexesCreate,
    #[strum(serialize = "indexes.get")]
    IndexesGet,
    #[strum(serialize = "indexes.update")]
    IndexesUpdate,
    #[strum(serialize = "indexes.delete")]
    IndexesDelete,
    #[strum(serialize = "indexes.swap")]
    IndexesSwap,
    #[strum(serialize = "indexes.compact")]
    IndexesCompact,
    #[strum(serialize = "fields.post")]
    FieldsPost,
    #[strum(serialize = "tasks.cancel")]
    TasksCancel,
    #[strum(serialize = "tasks.delete")]
    TasksDelete,
    #[strum(serialize = "tasks.get")]
    TasksGet,
    #[strum(serialize = "settings.get")]
    SettingsGet,
    #[strum(serialize = "settings.update")]
    SettingsUpdate,
    #[strum(serialize = "stats.get")]
    StatsGet,
    // This action and all later ones are global; see `is_global`.
    #[strum(serialize = "metrics.get")]
    MetricsGet,
    #[strum(serialize = "version")]
    Version,
    #[strum(serialize = "keys.create")]
    KeysCreate,
    #[strum(serialize = "keys.get")]
    KeysGet,
    #[strum(serialize = "keys.update")]
    KeysUpdate,
    #[strum(serialize = "keys.delete")]
    KeysDelete,
    #[strum(serialize = "cluster.get")]
    ClusterGet,
    #[strum(serialize = "cluster.update")]
    ClusterUpdate,
    #[strum(serialize = "dumps.create")]
    DumpsCreate,
    #[strum(serialize = "snapshots.create")]
    SnapshotsCreate,
    #[strum(serialize = "experimental.get")]
    ExperimentalGet,
    #[strum(serialize = "experimental.update")]
    ExperimentalUpdate,
    #[strum(serialize = "export")]
    Export,
    #[strum(serialize = "network.get")]
    NetworkGet,
    #[strum(serialize = "network.update")]
    NetworkUpdate,
    #[strum(serialize = "webhooks.get")]
    WebhooksGet,
    #[strum(serialize = "webhooks.create")]
    WebhooksCreate,
    #[strum(serialize = "webhooks.update")]
    WebhooksUpdate,
    #[strum(serialize = "webhooks.delete")]
    WebhooksDelete,
    #[strum(serialize = "dynamicSearchRules.get")]
    SearchRulesGet,
    #[strum(serialize = "dynamicSearchRules.update")]
    SearchRulesUpdate,
    #[strum(serialize = "dynamicSearchRules.delete")]
    SearchRulesDelete,
}

/// Meilisearch actions without a route here. Keys may hold them, so that existing key definitions
/// stay valid.
const UNUSED_ACTION_NAMES: &[&str] = &[
    "tasks.compact",
    "chatCompletions",
    "chats.get",
    "chats.delete",
    "chatsSettings.get",
    "chatsSettings.update",
    "dynamicSearchRules.create",
];

impl Action {
    pub(crate) fn as_str(self) -> &'static str {
        self.into()
    }

    /// Whether the action concerns the whole cluster, so that no index-scoped key can perform it.
    pub(crate) fn is_global(self) -> bool {
        self as u8 >= Self::MetricsGet as u8
    }

    /// Whether a key with `excludeAttributes` or `priceLists` may perform the action. The others could
    /// reveal a hidden value, for example through a new key, a backup or `versionAttribute`.
    pub(crate) fn respects_exclusions(self) -> bool {
        self == Self::Version || !(self.is_global() || self == Self::SettingsUpdate)
    }

    fn is_granted_by(self, pattern: &str) -> bool {
        match (pattern, self) {
            // Reading keys reveals their values, which would grant every action.
            ("*.get", Self::KeysGet) => false,
            ("*.get", Self::Search | Self::Version | Self::FieldsPost | Self::Export) => true,
            ("*.get", _) => self.as_str().ends_with(".get"),
            _ => matches_action_name(pattern, self.as_str()),
        }
    }
}

fn matches_action_name(pattern: &str, name: &str) -> bool {
    let matches_group = |group| name.split_once('.').is_some_and(|(prefix, _)| prefix == group);
    pattern == "*" || pattern == name || pattern.strip_suffix(".*").is_some_and(matches_group)
}

pub(crate) fn is_valid_action_pattern(pattern: &str) -> bool {
    Action::iter().any(|action| action.is_granted_by(pattern))
        || UNUSED_ACTION_NAMES.iter().any(|name| matches_action_name(pattern, name))
}

/// Whether `pattern` grants any action to an index-scoped key.
pub(crate) fn grants_index_action(pattern: &str) -> bool {
    pattern == "chatCompletions"
        || Action::iter().any(|action| !action.is_global() && action.is_granted_by(pattern))
}

#[derive(Clone, Copy)]
pub(super) struct ActionSet(u64);

impl ActionSet {
    pub(super) fn from_patterns(patterns: &[String]) -> Self {
        let granted_actions = Action::iter()
            .filter(|action| patterns.iter().any(|pattern| action.is_granted_by(pattern)));
        Self(granted_actions.map(|action| 1 << action as u8).sum())
    }

    pub(super) fn contains(self, action: Action) -> bool {
        self.0 & (1 << action as u8) != 0
    }

    pub(super) fn contains_only(self, action: Action) -> bool {
        self.0 == 1 << action as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_grant_only_their_actions() {
        for (pattern, granted, denied) in [
            ("documents.*", Action::DocumentsDelete, Action::Search),
            ("search", Action::Search, Action::DocumentsGet),
            ("*.get", Action::TasksGet, Action::KeysGet),
            ("*.get", Action::Search, Action::ClusterUpdate),
        ] {
            let actions = ActionSet::from_patterns(&[pattern.to_owned()]);
            assert!(actions.contains(granted) && !actions.contains(denied), "{pattern}");
        }
        for pattern in ["search.*", "doc*", "", ".*"] {
            assert!(!is_valid_action_pattern(pattern), "{pattern}");
        }
    }
}
