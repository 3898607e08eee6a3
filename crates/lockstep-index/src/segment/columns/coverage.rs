//! The fields that have columns under an index's settings.

use crate::{RankingRule, Settings, get_top_level_name, is_path_within};

impl Settings {
    /// Whether the dotted `path` is filterable, facet-searchable, sortable, distinct or ranked by.
    pub fn has_column(&self, path: &str) -> bool {
        let features = self.get_filterable_features(path);
        features.is_some_and(|features| features.is_filterable() || features.facet_search)
            || self.distinct_attribute.as_deref() == Some(path)
            || self.is_sort_key(path)
    }

    /// Whether a search or a ranking rule can sort by the dotted `path`.
    pub(crate) fn is_sort_key(&self, path: &str) -> bool {
        self.is_sortable(path)
            || self.ranking_rules.iter().any(|rule| rule.attribute() == Some(path))
    }

    /// Iterates over the top-level fields that could have a column. `*` stands for all.
    pub(crate) fn iterate_column_names(&self) -> impl Iterator<Item = &str> {
        self.iterate_column_patterns()
            .map(|path| if path.contains('*') { "*" } else { get_top_level_name(path) })
    }

    /// Whether the value at the dotted `path` could be part of a column.
    pub(crate) fn may_overlap_columns(&self, path: &str) -> bool {
        self.iterate_column_patterns().any(|pattern| {
            pattern.contains('*') || is_path_within(path, pattern) || is_path_within(pattern, path)
        })
    }

    pub(crate) fn iterate_column_patterns(&self) -> impl Iterator<Item = &str> {
        let patterns = self.filterable_attributes.iter().flat_map(|rule| rule.patterns());
        let paths = patterns.chain(&self.sortable_attributes).chain(&self.distinct_attribute);
        paths
            .map(String::as_str)
            .chain(self.get_implied_filterable())
            .chain(self.ranking_rules.iter().filter_map(RankingRule::attribute))
    }

    /// Whether an attribute nested in the dotted `path` could have a column.
    pub(crate) fn may_have_nested_columns(&self, path: &str) -> bool {
        self.iterate_column_patterns().any(|pattern| {
            pattern.split_once('*').is_some_and(|(prefix, _)| path.starts_with(prefix))
                || is_path_within(path, pattern)
                || is_path_within(pattern, path)
        })
    }

    /// Whether the top-level field `name`, or one nested in it, could have a column.
    pub(crate) fn may_have_columns(&self, name: &str) -> bool {
        self.iterate_column_names().any(|other| other == "*" || other == name)
    }
}
