//! The attributes that the `facets` parameter selects.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeSet;

use itertools::Itertools;
use lockstep_index::columns::{FieldView, list_column_paths};
use lockstep_index::filter::{WorkScale, describe_filterable_attributes};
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
        (restrictions.filter.is_none() && index.field_distribution().contains_key(path))
            || (index.segments().iter().zip(&*visible))
                .any(|(segment, documents)| FieldView::new(segment, path).exists_in(documents))
    };
    let mut add_path = |path| match !restrictions.excluded.contains(path) && paths.insert(path) {
        true => work.charge_units(scale.get_field_units()),
        false => Ok(()),
    };
    for pattern in patterns.iter().unique() {
        if is_wildcard(settings, pattern) {
            let filter_units = restrictions.filter.as_ref().map(|it| scale.get_filter_units(it));
            work.charge_units(scale.get_field_units() + filter_units.unwrap_or(0))?;
            let prefix = if pattern.starts_with('*') { "" } else { &pattern[..pattern.len() - 1] };
            let lists = index.segments().iter().map(|segment| list_column_paths(segment, prefix));
            for path in lists.kmerge().dedup() {
                work.check_cancellation()?;
                let is_selected = matches_attribute_pattern(path, pattern)
                    && is_filterable(settings, path)
                    && is_displayed(settings, path);
                if is_selected && is_visible(path) {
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
    settings.get_filterable_features(path).is_some_and(|features| features.is_filterable())
}

fn is_displayed(settings: &Settings, path: &str) -> bool {
    settings.displayed_attributes.iter().any(|name| name == "*" || is_path_within(path, name))
}
