//! Applies `elementAttributes` and `matchedElements` to a request (docs/vehicles.md).
//!
//! A query is *resolved* once, when its index is known: `interpretation` takes the values of elements
//! from its text, and [`ElementRules`] joins all conditions on an array. The result is an ordinary
//! request with element conditions, which is also what a shard receives.

mod completions;
mod interpretation;
mod probes;
pub(crate) mod range_facets;
mod readings;
mod words;

use std::borrow::Cow;

use lockstep_index::filter::{ElementRules, Filter};
use lockstep_index::{Settings, get_top_level_name};
use lockstep_types::{ApiError, ErrorCode};

pub(crate) use self::interpretation::{Interpretation, interpret_query, may_interpret};
pub(crate) use self::probes::{Finding, Probe, run_probes};
use crate::request::{
    ExcludedAttributes, FetchRequest, MatchingStrategy, Restrictions, SearchRequest,
};

const ERROR_CODE: ErrorCode = ErrorCode::InvalidSearchFilter;

/// `false` proves that resolving `request` changes nothing.
#[inline]
pub(crate) fn may_use_elements(settings: &Settings, request: &SearchRequest) -> bool {
    !(settings.element_attributes.is_empty()
        && request.matched_elements.is_empty()
        && request.restrictions.hidden_arrays.is_empty())
}

pub(crate) fn create_rules<'a>(
    settings: &'a Settings,
    restrictions: &'a Restrictions,
) -> ElementRules<'a> {
    ElementRules {
        hidden_arrays: &restrictions.hidden_arrays,
        ..ElementRules::new(settings, ERROR_CODE)
    }
}

/// Returns the resolved `request`, or `None` if it is unchanged.
pub(crate) fn resolve_request(
    settings: &Settings,
    request: &SearchRequest,
    interpretation: Option<&Interpretation>,
) -> Result<Option<SearchRequest>, ApiError> {
    let (restrictions, rules) =
        (&request.restrictions, create_rules(settings, &request.restrictions));
    if interpretation.is_none()
        && request.matched_elements.is_empty()
        && restrictions.hidden_arrays.is_empty()
        && !request.filter.as_ref().is_some_and(|filter| rules.affects_filter(filter))
    {
        return Ok(None);
    }
    let (tenant, own) = (restrictions.filter.as_ref(), request.get_own_filter());
    check_range_bounds(settings, own.as_ref(), &restrictions.excluded, ERROR_CODE)?;
    check_range_bounds(settings, tenant, &restrictions.get_key_exclusions(), ERROR_CODE)?;
    let applied = interpretation.and_then(|it| it.filter.as_ref());
    let applied = applied.map(|it| Filter::parse(it, ERROR_CODE)).transpose()?;
    let requested = [own.as_ref(), applied.as_ref().and_then(Option::as_ref)];
    let mut resolved = request.clone();
    resolved.filter = rules.resolve_filters(tenant, &requested)?;
    resolved.restrictions.filter = rules.resolve_filters(tenant, &[])?;
    if interpretation.is_some_and(|it| it.requires_all_words) {
        resolved.matching_strategy = MatchingStrategy::All;
    }
    if let Some(Interpretation { text, filter: Some(filter), .. }) = interpretation {
        let query = std::mem::replace(&mut resolved.query, text.clone());
        resolved.interpreted = Some((query, filter.clone()));
    }

    let other_arrays = &request.matched_elements;
    let matching = match other_arrays.iter().all(|it| settings.element_attributes.contains_key(it))
    {
        true => resolved.filter.clone(),
        false => ElementRules { other_arrays, ..rules }.resolve_filters(tenant, &requested)?,
    };
    let hidden = restrictions.hidden_arrays.iter().filter(|it| !other_arrays.contains(it));
    let filters = (other_arrays.iter().map(|array| (array, &matching)))
        .chain(hidden.map(|array| (array, &resolved.restrictions.filter)));
    for (array, filter) in filters {
        let filter = filter.as_ref().filter(|filter| filter.selects_elements(array));
        resolved.hit_options.element_filters.extend(filter.map(|it| (array.clone(), it.clone())));
    }
    Ok(Some(resolved))
}

/// Returns the resolved `request`.
pub(crate) fn resolve_listing<'r>(
    settings: &Settings,
    request: &'r FetchRequest,
) -> Result<Cow<'r, FetchRequest>, ApiError> {
    let code = ErrorCode::InvalidDocumentFilter;
    let (filter, rules) = (request.filter.as_ref(), ElementRules::new(settings, code));
    if !filter.is_some_and(|filter| rules.affects_filter(filter)) {
        return Ok(Cow::Borrowed(request));
    }
    check_range_bounds(settings, filter, &request.excluded, code)?;
    let filter = rules.resolve_filters(None, &[filter])?;
    Ok(Cow::Owned(FetchRequest { filter, ..request.clone() }))
}

/// Refuses a `filter` that names a range with an `excluded` bound.
fn check_range_bounds(
    settings: &Settings,
    filter: Option<&Filter>,
    excluded: &ExcludedAttributes,
    code: ErrorCode,
) -> Result<(), ApiError> {
    let Some(filter) = filter.filter(|_| !excluded.is_empty()) else { return Ok(()) };
    filter.visit_paths(|path, _| {
        let mut bounds = settings.find_range_bounds(path).into_iter().flatten();
        bounds.try_for_each(|bound| excluded.check_path(&bound, code))
    })
}

/// Refuses to sort or group by `path` if it is a range, whose values no document stores.
pub(crate) fn check_not_range(
    settings: &Settings,
    path: &str,
    code: ErrorCode,
) -> Result<(), ApiError> {
    let Some([lower, upper]) = settings.find_range_bounds(path) else { return Ok(()) };
    let message = format!(
        "The range `{path}` of `elementAttributes` is only for filters and facets. Use `{lower}` or \
         `{upper}`."
    );
    Err(ApiError::new(code, message))
}

/// Refuses to group by `path` if the groups would show the values of hidden elements.
pub(crate) fn check_distinct_path(
    settings: &Settings,
    restrictions: &Restrictions,
    path: &str,
) -> Result<(), ApiError> {
    let (array, code) = (get_top_level_name(path), ErrorCode::InvalidSearchDistinct);
    if restrictions.hides_elements(path) {
        let message = format!(
            "`{path}` cannot be the distinct attribute, because `matchedElements` of the tenant \
             token hides some elements of `{array}`."
        );
        return Err(ApiError::new(code, message));
    }
    check_not_range(settings, path, code)
}
