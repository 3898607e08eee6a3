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
/// rule. With `old` settings, only if those could. The paths in `ranges` must be ranges.
pub fn check_hiding_filter(
    (rule_uid, filter, ranges): (&str, &Filter, &[String]),
    (index_uid, old, new): (&str, Option<&Settings>, &Settings),
    code: ErrorCode,
) -> Result<(), ApiError> {
    let path = ElementRules::new(new, code).find_unfilterable_path((filter, ranges), old);
    let Some(path) = path else { return Ok(()) };
    let message = format!(
        "Search rule `{rule_uid}` hides documents of index `{index_uid}` by a condition on \
         `{path:.200}`, which must be filterable there. Keep the attribute in \
         `filterableAttributes` and any such range in `elementAttributes`, or first \
         change or deactivate the rule."
    );
    Err(ApiError::new(code, message))
}

/// Fails if the hiding `filter` of a rule grows too large in an index with `settings`.
fn check_resolved_size(
    (rule_uid, filter): (&str, &Filter),
    (index_uid, settings): (&str, &Settings),
    code: ErrorCode,
) -> Result<(), ApiError> {
    let rules = ElementRules::new(settings, code);
    let resolved = rules.remove_unfilterable(filter).map(|it| rules.resolve_action(None, &it));
    let Some(Err(ApiError { message, .. })) = resolved else { return Ok(()) };
    Err(ApiError::new(code, format!("Search rule `{rule_uid}` in index `{index_uid}`: {message}")))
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

    fn apply_rule_patch(&self, uid: &str, patch: &RulePatch) -> SearchRule {
        let old = self.get_search_rules().and_then(|set| set.rules.get(uid));
        patch.clone().apply_to(old.map(|it| &**it), 0)
    }

    /// Fails if the patched rule `uid` has an action that an index cannot apply, and must.
    pub fn check_rule_patch(&self, uid: &str, patch: &RulePatch) -> Result<(), ApiError> {
        let (rule, code) =
            (self.apply_rule_patch(uid, patch), ErrorCode::InvalidDynamicSearchRuleActions);
        self.check_ordering_actions(uid, &rule)?;
        for (target, filter) in list_hiding_filters(&rule) {
            for (index_uid, index) in &self.indexes {
                let settings = index.settings();
                if target == Some(index_uid) {
                    let action = (uid, &filter, &rule.list_ranges(target)[..]);
                    check_hiding_filter(action, (index_uid, None, settings), code)?;
                }
                if target.is_none_or(|it| it == index_uid) {
                    check_resolved_size((uid, &filter), (index_uid, settings), code)?;
                }
            }
        }
        Ok(())
    }

    /// Adds to `patch` the ranges that the hiding actions of the rule `uid` read in the indexes that they
    /// name. It needs cluster version 5.
    pub fn record_ranges(&self, uid: &str, patch: &mut RulePatch) {
        for (target, filter) in list_hiding_filters(&self.apply_rule_patch(uid, patch)) {
            let Some((uid, index)) = target.and_then(|it| self.indexes.get_key_value(it)) else {
                continue;
            };
            let _ = filter.visit_paths(|path, _| {
                let bounds = index.settings().find_range_bounds(path);
                patch.ranges.extend(bounds.map(|_| (uid.clone(), path.to_owned())));
                Ok(())
            });
        }
    }

    /// Fails if the index `index_uid` could evaluate less of a hiding action under the `new` settings.
    pub fn check_hiding_settings(
        &self,
        (index_uid, new): (&str, &Settings),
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
            let filters = list_hiding_filters(rule);
            for (target, filter) in filters.filter(|it| it.0.is_none_or(|it| it == index_uid)) {
                let action = (&**uid, &filter, &rule.list_ranges(target)[..]);
                check_hiding_filter(action, (index_uid, Some(old), new), code)?;
                if check_resolved_size((uid, &filter), (index_uid, old), code).is_ok() {
                    check_resolved_size((uid, &filter), (index_uid, new), code)?;
                }
            }
        }
        Ok(())
    }
}
