//! Looks up the alternatives of a query in every segment.

use itertools::Itertools;

use super::data_keys::expand_in_data_keys;
use super::searched_fields::expand_in_searched_fields;
use super::sources::SourceSet;
use crate::query::Alternative;

/// Adds the sources of `alternatives` to each of `sets`.
pub(crate) fn expand_alternatives(alternatives: &[Alternative], sets: &mut [SourceSet<'_>]) {
    expand_in_searched_fields(alternatives, sets, true);
    expand_in_data_keys(alternatives, sets);
}

/// Whether an expansion may read stored documents, of which the whole index may have too many.
pub(super) fn has_candidate_limits(sets: &[SourceSet<'_>]) -> bool {
    sets.first().is_some_and(|set| set.nested_scalars.patterns.is_some())
}

/// Like [`expand_alternatives`], but skips those whose [`crate::query::Coverage::neighbors`] occur nowhere.
/// The alternatives with neighbors are the last.
pub(super) fn expand_with_neighbors(alternatives: &[Alternative], sets: &mut [SourceSet<'_>]) {
    // Even a match that lacks its neighbors counts against the limits, and these must not depend on
    // which partition has the neighbors.
    if has_candidate_limits(sets) {
        return expand_alternatives(alternatives, sets);
    }
    let (independent, dependent) =
        alternatives.split_at(alternatives.partition_point(|it| it.coverage.neighbors == 0));
    expand_alternatives(independent, sets);
    let sources = sets.iter().flat_map(|set| &set.sources).map(|source| source.coverage.terms);
    let found_terms = sources.filter(|it| it.is_power_of_two()).fold(0, |all, terms| all | terms);
    let dependent = dependent.iter().filter(|it| it.coverage.neighbors & !found_terms == 0);
    let dependent = dependent.cloned().collect_vec();
    if !dependent.is_empty() {
        expand_alternatives(&dependent, sets);
    }
}
