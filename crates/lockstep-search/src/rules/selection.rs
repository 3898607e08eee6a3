//! Finds the actions that apply to each query of a request.

use std::borrow::Cow;

use itertools::Itertools;
use lockstep_index::filter::{ElementRules, Filter, IdSet};
use lockstep_index::search_rules::{ActiveScale, RuleSet, check_hiding_filter};
use lockstep_index::{IndexView, Settings, Version};
use lockstep_types::{ApiError, ErrorCode};

use crate::elements::create_rules;
use crate::query::{QueryOptions, QueryText};
use crate::request::{Pin, QueryRules, Restrictions, Scale};
use crate::{ReadRequest, SearchRequest};

/// Beyond these, the actions of the lowest precedence are left out. Hiding has no limit.
const MAX_PIN_COUNT: usize = 100;
const MAX_SCALE_COUNT: usize = 10;

const ERROR_CODE: ErrorCode = ErrorCode::InvalidSearchFilter;

/// Returns the filter of a weight, unless the index cannot evaluate it or the order would reveal an
/// excluded attribute.
fn resolve_weight(
    filter: &Filter,
    settings: &Settings,
    restrictions: &Restrictions,
) -> Option<Filter> {
    let unrestricted = ElementRules::new(settings, ERROR_CODE).resolve_action(None, filter).ok()?;
    unrestricted.validate(settings, ERROR_CODE).ok()?;
    restrictions.excluded.check_filter(&unrestricted, ERROR_CODE).ok()?;
    if restrictions.hidden_arrays.is_empty() {
        return Some(unrestricted);
    }
    create_rules(settings, restrictions).resolve_action(restrictions.filter.as_ref(), filter).ok()
}

/// Returns the filter of a hiding action, or `None` if it selects nothing. An action for all indexes
/// uses the conditions that this one can evaluate, and one that names this index needs them all.
fn resolve_hiding(
    (rule_uid, filter, is_named): (&str, &Filter, bool),
    (index_uid, settings): (&str, &Settings),
    restrictions: &Restrictions,
) -> Result<Option<Filter>, ApiError> {
    let (rules, tenant) = (create_rules(settings, restrictions), restrictions.filter.as_ref());
    if is_named {
        check_hiding_filter((rule_uid, filter), (index_uid, None, settings), ERROR_CODE)?;
        return rules.resolve_action(tenant, filter).map(Some);
    }
    rules.remove_unfilterable(filter).map(|it| rules.resolve_action(tenant, &it)).transpose()
}

fn remove_negations<'a>(query: &'a str, index: &IndexView) -> Cow<'a, str> {
    if !query.contains('-') {
        return query.into();
    }
    let ranges = QueryText::parse(query, QueryOptions::from_index(index)).list_negated_ranges();
    let is_negated = |offset| ranges.iter().any(|range| range.contains(&offset));
    query.char_indices().map(|(offset, it)| if is_negated(offset) { ' ' } else { it }).collect()
}

fn select_actions(
    rules: &RuleSet,
    (index_uid, index): (&str, &IndexView),
    request: &SearchRequest,
) -> Result<Option<QueryRules>, ApiError> {
    let rules = rules.find_rules(&remove_negations(&request.query, index), request.filter.as_ref());
    let Some(primary_key) = index.primary_key().filter(|_| !rules.is_empty()) else {
        return Ok(None);
    };
    let (settings, restrictions) = (index.settings(), &request.restrictions);
    let is_for_index = |uid: &Option<String>| uid.as_ref().is_none_or(|uid| uid == index_uid);
    let pins = rules.iter().flat_map(|rule| {
        rule.pins.iter().filter(|pin| is_for_index(&pin.index_uid)).map(|pin| Pin {
            id: pin.id.clone(),
            position: pin.position as usize,
            rule_uid: rule.uid.clone(),
        })
    });
    let pins = Vec::from_iter(pins.unique_by(|pin| pin.id.clone()).take(MAX_PIN_COUNT));
    let (mut scales, mut hidden) = (Vec::new(), Vec::new());
    for (rule, scale) in rules.iter().flat_map(|it| it.scales.iter().map(move |scale| (it, scale)))
    {
        let ActiveScale { weight, max_hits, .. } = *scale;
        if !is_for_index(&scale.index_uid) || (weight > 0.0 && scales.len() == MAX_SCALE_COUNT) {
            continue;
        }
        let own = match &scale.filter {
            Some(filter) if weight == 0.0 => {
                let action = (&*rule.uid, filter, scale.index_uid.is_some());
                Some(resolve_hiding(action, (index_uid, settings), restrictions)?)
            }
            filter => filter.as_ref().map(|it| resolve_weight(it, settings, restrictions)),
        };
        let ids = scale.ids.clone().map(|ids| Some(Filter::from_ids(ids, primary_key)));
        let filters = ids.into_iter().chain(own).reduce(|ids, own| Some(ids?.intersect_with(own?)));
        let Some(filter) = filters.flatten() else { continue };
        if weight == 0.0 {
            hidden.push(filter);
        } else {
            scales.push(Scale { weight, filter, max_hits, rule_uid: rule.uid.clone() });
        }
    }
    let visible = (!hidden.is_empty()).then(|| {
        let pinned_ids = (!pins.is_empty()).then(|| IdSet::new(pins.iter().map(|pin| &pin.id)));
        let pinned = pinned_ids.map(|ids| Filter::from_ids(ids, primary_key));
        Filter::unite_all([Filter::unite_all(hidden).negate()].into_iter().chain(pinned))
    });
    let rules = QueryRules { pins, scales, visible, is_federated: false };
    Ok(Some(rules).filter(|rules| rules.changes_order() || rules.visible.is_some()))
}

impl ReadRequest {
    /// Adds the actions of the search rules of `version`. Call it once, after the restrictions.
    pub fn apply_search_rules(&mut self, version: &Version) -> Result<(), ApiError> {
        let Some(rule_set) = version.get_search_rules() else { return Ok(()) };
        let is_federated = matches!(self, Self::MultiSearch(request) if request.is_federated());
        let merges_shards = is_federated && self.list_shards(version).len() > 1;
        let apply_rules = |index_uid: &str, request: &mut SearchRequest, has_hits: bool| {
            let Some(index) = version.indexes.get(index_uid) else { return Ok(()) };
            let Some(mut rules) = select_actions(rule_set, (index_uid, index), request)? else {
                return Ok(());
            };
            rules.is_federated = is_federated;
            rules.scales.retain(|_| has_hits);
            let is_partitioned = index.get_placement().is_some_and(|it| it.list_shards().len() > 1);
            let uids = rules.pins.iter().map(|it| &it.rule_uid);
            if let Some(uid) = uids.chain(rules.scales.iter().map(|it| &it.rule_uid)).next()
                && (is_partitioned || merges_shards)
            {
                let message = format!(
                    "Search rule `{uid}` pins or weights documents of index `{index_uid}`, and this \
                     search merges the hits of several shards. Only hiding is supported there; give \
                     the action the `indexUid` of another index, or deactivate the rule."
                );
                return Err(ApiError::new(ErrorCode::FeatureNotSupported, message));
            }
            request.rules = Some(Box::new(rules));
            Ok(())
        };
        match self {
            Self::Search { index_uid, request } => apply_rules(index_uid, request, true),
            Self::FacetSearch { index_uid, request } => {
                apply_rules(index_uid, &mut request.search, false)
            }
            Self::MultiSearch(request) => (request.queries.iter_mut())
                .try_for_each(|query| apply_rules(&query.index_uid, &mut query.request, true)),
            Self::Fetch { .. } | Self::Document { .. } => Ok(()),
        }
    }
}
