//! Searches the string values of one facet by prefix, with typo tolerance.

use std::borrow::Cow;
use std::time::Instant;

use itertools::Itertools;
use lockstep_index::analysis::normalize_text;
use lockstep_index::columns::ColumnValue;
use lockstep_index::filter::WorkScale;
use lockstep_index::text::TypoAutomaton;
use lockstep_index::{Settings, TypoTolerance, Version, is_path_within};
use lockstep_types::{ApiError, ErrorCode, WorkContext};
use serde_json::json;

use crate::FacetSearchRequest;
use crate::facets::{Facet, FacetCounter, FacetRequest};
use crate::json::write_member;
use crate::plan::{QueryScope, RequestContext};
use crate::search::{finish_response, get_distinct_path, run_query};

/// Appends the response of a facet search to `output`.
pub fn execute_facet_search(
    version: &Version,
    index_uid: &str,
    request: &FacetSearchRequest,
    work: &WorkContext,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    let start_time = Instant::now();
    let index = version.get_index(index_uid)?;
    let (settings, path) = (index.settings(), request.facet_name.as_str());
    check_facet_searchable(settings, path)?;
    work.charge_units(WorkScale::new(index).get_field_units())?;
    let search = &request.search;
    let mut facets = [FacetRequest::new(index, path, search.facet_order, None)];
    facets[0].is_searched = true;
    let distinct = get_distinct_path(index, search, None);
    let scope =
        QueryScope { hit_range: 0..0, needs_exact_total: false, facets: Some(&facets), distinct };
    let result = run_query(&mut RequestContext::new(work), (index, index_uid), search, &scope)?;

    let matcher = &ValueMatcher::new(
        &settings.typo_tolerance,
        path,
        request.facet_query.as_deref().unwrap_or_default(),
    );
    let counter =
        FacetCounter::new(index, &result.matches, (search.filter.as_ref(), distinct), work);
    let accept = |value: ColumnValue| {
        !value.normalized.is_empty() && matcher.matches_value(&value.get_written_text())
    };
    let values = Facet::compute(&[counter], facets[0], Some(&accept))?.values;
    let hits: Vec<_> = values
        .iter()
        .map(|entry| json!({"value": entry.value.original, "count": entry.count}))
        .collect();

    output.push(b'{');
    write_member(output, "facetHits", &hits);
    write_member(output, "facetQuery", &request.facet_query);
    finish_response(start_time, result.is_degraded, output);
    Ok(())
}

fn check_facet_searchable(settings: &Settings, path: &str) -> Result<(), ApiError> {
    if !settings.facet_search {
        return Err(ApiError::new(
            ErrorCode::FacetSearchDisabled,
            "The facet search is disabled for this index",
        ));
    }
    if !settings.get_filterable_features(path).is_some_and(|features| features.facet_search) {
        let message = format!(
            "Attribute `{path}` is not facet-searchable. Add it to the `filterableAttributes` \
             setting, as a string or with `features.facetSearch` enabled."
        );
        return Err(ApiError::new(ErrorCode::InvalidFacetSearchFacetName, message));
    }
    Ok(())
}

enum ValueMatcher {
    All,
    Prefix(String),
    /// With the length of the query in bytes.
    Typos(Box<TypoAutomaton>, usize),
}

impl ValueMatcher {
    fn new(tolerance: &TypoTolerance, path: &str, query: &str) -> Self {
        let query = fold_text(query).into_owned();
        let is_tolerant = tolerance.enabled
            && !query.contains(char::is_numeric)
            && !tolerance
                .disable_on_attributes
                .iter()
                .any(|attribute| is_path_within(path, attribute))
            && !tolerance.disable_on_words.iter().any(|word| fold_text(word) == query);
        let sizes = &tolerance.min_word_size_for_typos;
        let length = query.chars().count();
        let max_typos =
            u8::from(length >= sizes.one_typo.into()) + u8::from(length >= sizes.two_typos.into());
        match (is_tolerant && max_typos > 0)
            .then(|| TypoAutomaton::new(&query, max_typos, true))
            .flatten()
        {
            Some(automaton) => Self::Typos(Box::new(automaton), query.len()),
            None if query.is_empty() => Self::All,
            None => Self::Prefix(query),
        }
    }

    fn matches_value(&self, value: &str) -> bool {
        match self {
            Self::All => true,
            Self::Prefix(prefix) => {
                match value.bytes().zip(prefix.bytes()).find(|(left, right)| left != right) {
                    // Folding cannot remove a difference at an ASCII byte.
                    Some((byte, _)) if byte.is_ascii_graphic() => false,
                    _ => fold_start(value, prefix.len()).starts_with(prefix),
                }
            }
            Self::Typos(automaton, query_bytes) => {
                automaton.count_typos(&fold_start(value, *query_bytes)).is_some()
            }
        }
    }
}

/// Folds enough of `text` to compare its start with a query of `query_bytes`. A value can have megabytes.
fn fold_start(text: &str, query_bytes: usize) -> Cow<'_, str> {
    // A matching start has at most two more characters than the query, each of up to four bytes.
    let min_bytes = 4 * (query_bytes + 16);
    let mut length = 2 * min_bytes;
    loop {
        let folded = fold_text(&text[..text.floor_char_boundary(length)]);
        if length >= text.len() || folded.len() >= min_bytes {
            return folded;
        }
        length *= 2;
    }
}

/// Removes case and accents, and keeps spaces.
fn fold_text(text: &str) -> Cow<'_, str> {
    if text.bytes().all(|byte| byte.is_ascii() && !byte.is_ascii_uppercase()) {
        return Cow::Borrowed(text);
    }
    text.split(' ').map(normalize_text).join(" ").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_start_of_a_long_value_is_folded() {
        for (start, expected) in
            [("Škoda".into(), "skoda"), (format!("s{}k", "\u{30c}".repeat(999)), "sk")]
        {
            let value: String = start + &"é".repeat(1_000_000);
            let folded = fold_start(&value, expected.len());
            assert!(folded.starts_with(expected) && folded.len() < 10_000, "{}", folded.len());
        }
    }
}
