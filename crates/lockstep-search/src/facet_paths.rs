//! The attributes that the `facets` parameter selects.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeSet;

use itertools::Itertools;
use lockstep_index::columns::list_column_paths;
use lockstep_index::filter::{Filter, WorkScale, describe_filterable_attributes};
use lockstep_index::{
    FilterableRule, IndexView, Settings, is_path_within, matches_attribute_pattern,
};
use lockstep_types::{ApiError, ErrorCode, WorkContext};

use crate::hits::may_have_path;
use crate::request::Restrictions;

/// Returns the ascending paths that `patterns` select, and charges `work` for counting them.
pub(crate) fn resolve_facet_paths<'a>(
    index: &'a IndexView,
    patterns: &'a [String],
    restrictions: &Restrictions,
    work: &WorkContext,
) -> Result<Vec<&'a str>, ApiError> {
    let (settings, scale, mut paths) = (index.settings(), WorkScale::new(index), BTreeSet::new());
    // A column outlives its last document until a merge, and a tenant must not learn the attributes
    // of others, so a wildcard selects only those of visible documents.
    let visible = LazyCell::new(|| {
        let segments = index.segments().iter();
        Vec::from_iter(segments.map(|segment| match &restrictions.filter {
            Some(filter) => Cow::Owned(filter.bind_cancelable(segment, work).evaluate()),
            None => Cow::Borrowed(segment.live()),
        }))
    });
    let is_visible = |path: &str| {
        let filter = restrictions.filter.as_ref().filter(|_| restrictions.hides_elements(path));
        (restrictions.filter.is_none() && index.field_distribution().contains_key(path))
            || (index.segments().iter().zip(&*visible))
                .any(|(segment, it)| Filter::open_field(filter, segment, path).exists_in(it))
    };
    let unreadable = restrictions.get_unreadable();
    let is_excluded = |path: &str| {
        let mut bounds = settings.find_range_bounds(path).into_iter().flatten();
        unreadable.contains(path) || bounds.any(|it| unreadable.contains(&it))
    };
    let mut add_path = |path| match !is_excluded(path) && paths.insert(path) {
        true => work.charge_units(scale.get_field_units()),
        false => Ok(()),
    };
    for pattern in patterns.iter().unique() {
        if is_wildcard(settings, pattern) {
            let filter_units = restrictions.filter.as_ref().map(|it| scale.get_filter_units(it));
            work.charge_units(scale.get_field_units() + filter_units.unwrap_or(0))?;
            let prefix = if pattern.starts_with('*') { "" } else { &pattern[..pattern.len() - 1] };
            let lists = index.segments().iter().map(|segment| list_column_paths(segment, prefix));
            for path in lists.kmerge().dedup().chain(index.iterate_range_paths()) {
                work.check_cancellation()?;
                let is_selected = matches_attribute_pattern(path, pattern)
                    && is_filterable(settings, path)
                    && is_displayed(settings, path);
                let has_values = || match settings.find_range_bounds(path) {
                    Some(bounds) => bounds.iter().any(|bound| is_visible(bound)),
                    None => is_visible(path),
                };
                if is_selected && has_values() {
                    add_path(path)?;
                }
            }
        } else if !is_filterable(settings, pattern) {
            // Meilisearch's message, which SDK tests match, has the plural here.
            let available = describe_filterable_attributes(settings).replacen(
                "attribute patterns",
                "attributes patterns",
                1,
            );
            let message = format!(
                "Invalid facet distribution: Pattern `{pattern}` is not filterable. {available}"
            );
            return Err(ApiError::new(ErrorCode::InvalidSearchFacets, message));
        } else if restrictions.filter.is_some() || may_have_path(index, pattern) {
            let code = ErrorCode::InvalidSearchFacets;
            let mut bounds = settings.find_range_bounds(pattern).into_iter().flatten();
            bounds.try_for_each(|bound| restrictions.excluded.check_path(&bound, code))?;
            add_path(pattern)?;
        }
    }
    Ok(paths.into_iter().collect())
}

/// Whether `pattern` is a wildcard that could select a filterable attribute.
pub(crate) fn is_wildcard(settings: &Settings, pattern: &str) -> bool {
    let overlaps_rule = |rule: &FilterableRule| {
        let overlaps =
            |other: &String| other.contains('*') || matches_attribute_pattern(other, pattern);
        rule.features().is_filterable()
            && (rule.matches_path(pattern) || rule.patterns().iter().any(overlaps))
    };
    (pattern.starts_with('*') || pattern.ends_with('*'))
        && (pattern == "*" || settings.filterable_attributes.iter().any(overlaps_rule))
}

pub(crate) fn is_filterable(settings: &Settings, path: &str) -> bool {
    match settings.find_range_bounds(path) {
        Some(bounds) => bounds.iter().all(|bound| is_filterable(settings, bound)),
        None => settings.get_filterable_features(path).is_some_and(|it| it.is_filterable()),
    }
}

fn is_displayed(settings: &Settings, path: &str) -> bool {
    settings.displayed_attributes.iter().any(|name| name == "*" || is_path_within(path, name))
}
