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

/// Returns the conditions of the filter of a hiding action that the index can evaluate, and whether they
/// may match more than it does. An action that names the index hides every document that it could
/// select, and fails if that is any. One for all indexes must tolerate unrelated ones, so it hides those
/// that it certainly selects.
fn resolve_hiding(
    (rule_uid, scale, filter): (&str, &ActiveScale, &Filter),
    (index_uid, settings): (&str, &Settings),
    restrictions: &Restrictions,
) -> Result<(Option<Filter>, bool), ApiError> {
    let (rules, tenant) = (create_rules(settings, restrictions), restrictions.filter.as_ref());
    let action = (rule_uid, filter, &scale.ranges[..]);
    let check = || check_hiding_filter(action, (index_uid, None, settings), ERROR_CODE);
    let (evaluable, is_approximate) = match scale.index_uid.as_ref().map(|_| check()) {
        None => (rules.remove_unfilterable(filter), false),
        Some(Ok(())) => (Some(filter.clone()), false),
        Some(Err(error)) => match rules.widen_unfilterable(filter, &scale.ranges) {
            None if scale.ids.is_none() => return Err(error),
            widened => (widened, true),
        },
    };
    let Some(filter) = evaluable else { return Ok((None, is_approximate)) };
    match rules.resolve_action(tenant, &filter) {
        Ok(filter) => Ok((Some(filter), is_approximate)),
        // It has grown too large under settings or a token that the rule was not checked against.
        Err(_) => Ok((Some(rules.resolve_widened_action(tenant, &filter)?), true)),
    }
}

fn remove_negations<'a>(query: &'a str, index: &IndexView) -> Cow<'a, str> {
    if !query.contains('-') {
        return query.into();
    }
    let ranges = QueryText::parse(query, QueryOptions::from_index(index)).list_negated_ranges();
    let is_negated = |offset| ranges.iter().any(|range| range.contains(&offset));
    query.char_indices().map(|(offset, it)| if is_negated(offset) { ' ' } else { it }).collect()
}

/// Without `has_hits`, the order does not matter. Without `can_order`, only hiding applies.
fn select_actions(
    rules: &RuleSet,
    (index_uid, index): (&str, &IndexView),
    request: &SearchRequest,
    (has_hits, can_order): (bool, bool),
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
    let mut pins = Vec::from_iter(pins.unique_by(|pin| pin.id.clone()).take(MAX_PIN_COUNT));
    let (mut scales, mut hidden, mut is_approximate) = (Vec::new(), Vec::new(), false);
    for (rule, scale) in rules.iter().flat_map(|it| it.scales.iter().map(move |scale| (it, scale)))
    {
        let ActiveScale { weight, max_hits, .. } = *scale;
        let skips_weights = !has_hits || scales.len() == MAX_SCALE_COUNT;
        if !is_for_index(&scale.index_uid) || (weight > 0.0 && skips_weights) {
            continue;
        }
        let own = match &scale.filter {
            Some(filter) if weight == 0.0 => {
                let (filter, is_widened) = resolve_hiding(
                    (&rule.uid, scale, filter),
                    (index_uid, settings),
                    restrictions,
                )?;
                is_approximate |= is_widened;
                // If widening has left no condition, the ids alone decide.
                (filter.is_some() || !is_widened).then_some(filter)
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
    let omits_actions = !(can_order || pins.is_empty() && scales.is_empty());
    if omits_actions {
        (pins, scales) = Default::default();
    }
    let visible = (!hidden.is_empty()).then(|| {
        let pinned_ids = (!pins.is_empty()).then(|| IdSet::new(pins.iter().map(|pin| &pin.id)));
        let pinned = pinned_ids.map(|ids| Filter::from_ids(ids, primary_key));
        let hidden = Filter::unite_all(hidden).into_rule_selection(is_approximate);
        Filter::unite_all([hidden.negate()].into_iter().chain(pinned))
    });
    let rules = QueryRules { pins, scales, visible, is_federated: false, omits_actions };
    Ok(Some(rules)
        .filter(|rules| rules.changes_order() || rules.visible.is_some() || omits_actions))
}

impl ReadRequest {
    /// Adds the actions of the search rules of `version`. Call it once, after the restrictions.
    pub fn apply_search_rules(&mut self, version: &Version) -> Result<(), ApiError> {
        let Some(rule_set) = version.get_search_rules() else { return Ok(()) };
        let is_federated = matches!(self, Self::MultiSearch(request) if request.is_federated());
        let merges_shards = is_federated && self.list_shards(version).len() > 1;
        let apply_rules = |index_uid: &str, request: &mut SearchRequest, has_hits: bool| {
            let Some(index) = version.indexes.get(index_uid) else { return Ok(()) };
            let can_order = !merges_shards && index.list_read_shards().len() <= 1;
            let rules =
                select_actions(rule_set, (index_uid, index), request, (has_hits, can_order))?;
            request.rules = rules.map(|rules| Box::new(QueryRules { is_federated, ..rules }));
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

    /// Prepares the request for the nodes of cluster version 4. See [`Filter::inline_rule_selections`].
    pub fn inline_rule_selections(&mut self) {
        let inline_selections = |request: &mut SearchRequest| {
            if let Some(QueryRules { visible: Some(visible), omits_actions, .. }) =
                request.rules.as_deref_mut()
            {
                *omits_actions |= visible.has_approximate_selection();
                *visible = visible.inline_rule_selections();
            }
        };
        match self {
            Self::Search { request, .. } => inline_selections(request),
            Self::FacetSearch { request, .. } => inline_selections(&mut request.search),
            Self::MultiSearch(request) => {
                request.queries.iter_mut().for_each(|query| inline_selections(&mut query.request))
            }
            Self::Fetch { .. } | Self::Document { .. } => {}
        }
    }
}
