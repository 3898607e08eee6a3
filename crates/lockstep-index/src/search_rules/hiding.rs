//! Keeps the actions of rules applicable. These checks precede the log, because a shard does not
//! see the outcomes of the other shards' tasks in its batch.

use lockstep_types::{ApiError, ErrorCode};

use super::definition::{RulePatch, SearchRule};
use crate::filter::{ElementRules, Filter};
use crate::{Settings, Version};

/// Lists the filters of the hiding actions of `rule`, with their `indexUid`.
fn list_hiding_filters(rule: &SearchRule) -> impl Iterator<Item = (Option<&str>, Filter)> {
    let actions = rule.actions.scale.iter().flatten();
    let actions = actions.filter(|action| rule.active && action.get_weight() == 0.0);
    actions.filter_map(|action| Some((action.index_uid.as_deref(), action.parse_filter().ok()??)))
}

/// Fails if the `new` settings of an index cannot evaluate a condition of the hiding `filter` of a
/// rule. With `old` settings, only if those could.
pub fn check_hiding_filter(
    (rule_uid, filter): (&str, &Filter),
    (index_uid, old, new): (&str, Option<&Settings>, &Settings),
    code: ErrorCode,
) -> Result<(), ApiError> {
    let path = ElementRules::new(new, code).find_unfilterable_path(filter, old);
    let Some(path) = path else { return Ok(()) };
    let message = format!(
        "Search rule `{rule_uid}` hides documents of index `{index_uid}` by a condition on \
         `{path:.200}`, which must be filterable there. Keep the attribute in \
         `filterableAttributes`, or first change or deactivate the rule."
    );
    Err(ApiError::new(code, message))
}

impl Version {
    /// Fails if a pin or weight of the active `rule` names a partitioned index.
    fn check_ordering_actions(&self, uid: &str, rule: &SearchRule) -> Result<(), ApiError> {
        let weights = rule.actions.scale.iter().flatten().filter(|it| it.get_weight() > 0.0);
        let pins = rule.actions.pin.iter().flatten();
        let mut index_uids = pins.map(|it| &it.index_uid).chain(weights.map(|it| &it.index_uid));
        let is_partitioned = |uid: &&String| {
            rule.active && self.indexes.get(*uid).is_some_and(|it| it.list_read_shards().len() > 1)
        };
        let Some(index_uid) = index_uids.find_map(|it| it.as_ref().filter(is_partitioned)) else {
            return Ok(());
        };
        let message = format!(
            "Search rule `{uid}` pins or weights documents of index `{index_uid}`, which is \
             partitioned over several shards. Only hiding is supported there."
        );
        Err(ApiError::new(ErrorCode::FeatureNotSupported, message))
    }

    /// Fails if the patched rule `uid` has an action that the index which it names cannot apply.
    pub fn check_rule_patch(&self, uid: &str, patch: &RulePatch) -> Result<(), ApiError> {
        let old = self.get_search_rules().and_then(|set| set.rules.get(uid));
        let rule = patch.clone().apply_to(old.map(|it| &**it), 0);
        self.check_ordering_actions(uid, &rule)?;
        list_hiding_filters(&rule).try_for_each(|(index_uid, filter)| {
            let Some((index_uid, index)) =
                index_uid.and_then(|it| Some((it, self.indexes.get(it)?)))
            else {
                return Ok(());
            };
            let code = ErrorCode::InvalidDynamicSearchRuleActions;
            check_hiding_filter((uid, &filter), (index_uid, None, index.settings()), code)
        })
    }

    /// Fails if the index `index_uid` could evaluate less of a hiding action under the `new` settings.
    /// Only the actions that name that index count, unless `includes_unnamed`.
    pub fn check_hiding_settings(
        &self,
        (index_uid, new): (&str, &Settings),
        includes_unnamed: bool,
        code: ErrorCode,
    ) -> Result<(), ApiError> {
        let Some((set, index)) = self.get_search_rules().zip(self.indexes.get(index_uid)) else {
            return Ok(());
        };
        let old = index.settings();
        if (&old.filterable_attributes, &old.element_attributes)
            == (&new.filterable_attributes, &new.element_attributes)
        {
            return Ok(());
        }
        for (uid, rule) in &set.rules {
            for (target, filter) in list_hiding_filters(rule) {
                if target.map_or(includes_unnamed, |it| it == index_uid) {
                    check_hiding_filter((uid, &filter), (index_uid, Some(old), new), code)?;
                }
            }
        }
        Ok(())
    }
}
