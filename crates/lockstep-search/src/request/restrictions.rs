//! What an API key or a tenant token may read in one index.

use std::borrow::Cow;
use std::sync::Arc;

use lockstep_index::analysis::ANY_KEY_SUFFIX;
use lockstep_index::filter::Filter;
use lockstep_index::{Settings, get_top_level_name, matches_attribute_pattern};
use lockstep_types::{ApiError, ErrorCode};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::PriceAccess;
use super::values::SortCriterion;

/// No answer may depend on a document outside `filter`, on the value of an excluded attribute, or on a
/// hidden element. The default is unrestricted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restrictions {
    /// The tenant's filter alone. The `filter` of a restricted request includes it.
    pub(crate) filter: Option<Filter>,
    pub(crate) excluded: ExcludedAttributes,
    /// How many lists of `excluded` are the key's, which `filter` must not read.
    key_list_count: usize,
    pub(crate) prices: PriceAccess,
    /// The arrays in which only the elements that `filter` selects are visible.
    pub(crate) hidden_arrays: Vec<String>,
    /// `excluded` and `hidden_arrays`, if there are any of the latter.
    unsearched: Option<ExcludedAttributes>,
}

impl Restrictions {
    /// Combines a tenant token's `filter` with the attributes that its key excludes.
    ///
    /// Refuses a `filter` that is or contains an empty string or list. It was most likely built
    /// from an empty list of tenants, and ignoring it would show the documents of all of them.
    pub fn new(filter: Option<&Value>, excluded: ExcludedAttributes) -> Result<Self, ApiError> {
        let code = ErrorCode::InvalidSearchFilter;
        let Some(filter) = filter else { return Ok(Self { excluded, ..Self::default() }) };
        if Filter::has_empty_part(filter) {
            let message = "The filter of the tenant token is empty, or contains an empty string or \
                           list. Omit `filter` to allow every document.";
            return Err(ApiError::new(code, message));
        }
        let filter = Filter::from_json(filter, code)?;
        // The holder of a key can sign a token with any filter.
        filter.iter().try_for_each(|filter| excluded.check_filter(filter, code))?;
        Ok(Self { filter, key_list_count: excluded.0.len(), excluded, ..Self::default() })
    }

    /// Adds the token's own `excludeAttributes`, which its filter may name.
    pub fn exclude_attributes(&mut self, patterns: Arc<[String]>) {
        self.unsearched.iter_mut().for_each(|it| it.add_patterns(patterns.clone()));
        self.excluded.add_patterns(patterns);
    }

    /// Adds one of the token's `matchedElements`. The text index does not tell elements apart, so the
    /// text of a query matches none of them.
    pub fn hide_elements(&mut self, array: &str) {
        if !self.hides_elements(array) {
            self.hidden_arrays.push(array.to_owned());
            let unsearched = self.unsearched.get_or_insert_with(|| self.excluded.clone());
            unsearched.add_patterns([array.to_owned()].into());
        }
    }

    /// Whether `path` is or lies in an array with hidden elements.
    pub(crate) fn hides_elements(&self, path: &str) -> bool {
        self.hidden_arrays.iter().any(|array| array == get_top_level_name(path))
    }

    /// Returns the attributes whose values no facet, sorting or ranking rule may read. The values of a
    /// hidden array itself are its elements that are no objects, which no filter selects.
    #[inline]
    pub(crate) fn get_unreadable(&self) -> Cow<'_, ExcludedAttributes> {
        let mut unreadable = Cow::Borrowed(&self.excluded);
        for array in &self.hidden_arrays {
            unreadable.to_mut().add_patterns([array.clone(), format!("!{array}.*")].into());
        }
        unreadable
    }

    /// Returns the attributes whose text must not affect an answer.
    #[inline]
    pub(crate) fn get_unsearched(&self) -> &ExcludedAttributes {
        self.unsearched.as_ref().unwrap_or(&self.excluded)
    }

    pub(crate) fn get_key_exclusions(&self) -> ExcludedAttributes {
        ExcludedAttributes(self.excluded.0[..self.key_list_count].to_vec())
    }

    /// Sets the lists that apply, and those that a request may name. The tenant's filter keeps
    /// reading stored prices.
    pub fn restrict_prices(&mut self, prices: PriceAccess) {
        if prices.has_lists() {
            self.filter = self.filter.take().map(Filter::ignore_price_lists);
        }
        self.prices = prices;
    }

    /// Returns the request's own `filter` combined with the tenant's.
    pub(super) fn restrict_filter(
        &self,
        filter: Option<Filter>,
        code: ErrorCode,
    ) -> Result<Option<Filter>, ApiError> {
        filter.iter().try_for_each(|filter| self.excluded.check_filter(filter, code))?;
        Ok(self.filter.clone().into_iter().chain(filter).reduce(Filter::intersect_with))
    }
}

/// The `excludeAttributes` of a key and of its tenant token. An attribute is excluded if either
/// list excludes it, so a token cannot widen its key.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct ExcludedAttributes(Vec<Arc<[String]>>);

impl ExcludedAttributes {
    pub const MAX_PATTERN_COUNT: usize = 256;

    /// Returns the cause if `patterns` would exclude less than their author expects.
    pub fn validate_patterns(patterns: &[String]) -> Result<(), String> {
        if patterns.len() > Self::MAX_PATTERN_COUNT {
            return Err(format!("expected at most {} patterns", Self::MAX_PATTERN_COUNT));
        }
        for pattern in patterns {
            let name = pattern.strip_prefix('!').unwrap_or(pattern);
            let literal = name.strip_prefix('*').unwrap_or(name);
            let literal = literal.strip_suffix('*').unwrap_or(literal);
            if name.is_empty() || name.trim() != name || literal.contains('*') {
                return Err(format!(
                    "`{pattern}` is not an attribute name with an optional `*` at either end and \
                     an optional leading `!`"
                ));
            }
        }
        Ok(())
    }

    pub fn add_patterns(&mut self, patterns: Arc<[String]>) {
        if !patterns.is_empty() {
            self.0.push(patterns);
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the values at the dotted `path` are excluded. Of the patterns in one list that cover
    /// it, the most specific decides, and a tie excludes.
    #[inline]
    pub fn contains(&self, path: &str) -> bool {
        self.0.iter().any(|patterns| is_excluded_by(patterns, path))
    }

    /// Like [`Self::contains`] for a field of the text index, which may stand for many keys.
    pub(crate) fn contains_field(&self, name: &str) -> bool {
        self.contains(name)
            || name.strip_suffix(ANY_KEY_SUFFIX).is_some_and(|it| self.may_contain_nested(it))
    }

    /// Whether an attribute nested in `path` could be excluded, whatever the documents hold.
    pub fn may_contain_nested(&self, path: &str) -> bool {
        let mut exclusions = self.iterate_patterns().filter(|pattern| !pattern.starts_with('!'));
        exclusions.any(|pattern| may_match_nested(pattern, path))
    }

    /// Whether a `!` pattern could include an attribute nested in the excluded `path`.
    pub(crate) fn may_include_nested(&self, path: &str) -> bool {
        let mut inclusions = self.iterate_patterns().filter_map(|it| it.strip_prefix('!'));
        inclusions.any(|pattern| may_match_nested(pattern, path))
    }

    fn iterate_patterns(&self) -> impl Iterator<Item = &str> {
        self.0.iter().flat_map(|patterns| patterns.iter()).map(String::as_str)
    }

    pub fn check_path(&self, path: &str, code: ErrorCode) -> Result<(), ApiError> {
        if self.contains(path) { Err(create_exclusion_error(path, code)) } else { Ok(()) }
    }

    /// Also refuses `EXISTS`, `IS EMPTY` and negative element conditions on an object that may hold
    /// an excluded attribute, since they show whether it is empty.
    pub fn check_filter(&self, filter: &Filter, code: ErrorCode) -> Result<(), ApiError> {
        if self.is_empty() {
            return Ok(());
        }
        let mut negative_paths = filter.list_negative_element_paths().into_iter();
        if let Some(path) =
            negative_paths.find(|path| self.contains(path) || self.may_contain_nested(path))
        {
            let message = format!(
                "The element condition on `{path}` must require an attribute of the element, \
                 because `excludeAttributes` may exclude attributes inside it. Add a condition \
                 such as `price >= 0` with `AND`."
            );
            return Err(ApiError::new(code, message));
        }
        filter.visit_paths(|path, reads_nested| {
            if reads_nested && self.may_contain_nested(path) {
                let message = format!(
                    "`EXISTS` and `IS EMPTY` are not allowed for `{path}`, because \
                     `excludeAttributes` may exclude attributes inside it."
                );
                return Err(ApiError::new(code, message));
            }
            self.check_path(path, code)
        })
    }

    pub(super) fn check_sort(
        &self,
        criteria: &[SortCriterion],
        code: ErrorCode,
    ) -> Result<(), ApiError> {
        criteria.iter().try_for_each(|criterion| self.check_path(&criterion.field, code))
    }

    /// Checks the names among `patterns`. A wildcard selects only attributes that are not excluded.
    pub(super) fn check_names(&self, patterns: &[String], code: ErrorCode) -> Result<(), ApiError> {
        let mut names = patterns.iter().filter(|pattern| !pattern.contains('*'));
        names.try_for_each(|name| self.check_path(name, code))
    }

    /// Returns the index's `distinctAttribute`, unless it is excluded: the groups would show which
    /// values are equal.
    pub(crate) fn get_distinct_attribute<'a>(&self, settings: &'a Settings) -> Option<&'a str> {
        settings.distinct_attribute.as_deref().filter(|path| !self.contains(path))
    }
}

fn create_exclusion_error(path: &str, code: ErrorCode) -> ApiError {
    let message = format!(
        "Attribute `{path}` is excluded by `excludeAttributes` of the API key or tenant token, or \
         by the token's `matchedElements`."
    );
    ApiError::new(code, message)
}

fn may_match_nested(pattern: &str, path: &str) -> bool {
    pattern.starts_with('*')
        || pattern.strip_suffix('*').is_some_and(|prefix| path.starts_with(prefix))
        || pattern.strip_prefix(path).is_some_and(|suffix| suffix.starts_with('.'))
}

fn is_excluded_by(patterns: &[String], path: &str) -> bool {
    let matches = patterns.iter().filter_map(|pattern| {
        let name = pattern.strip_prefix('!').unwrap_or(pattern);
        let mut ends = path.match_indices('.').map(|(end, _)| end).chain([path.len()]);
        let end = ends.find(|&end| matches_attribute_pattern(&path[..end], name))?;
        let is_exclusion = name.len() == pattern.len();
        Some((end, !name.contains('*'), name.trim_matches('*').len(), is_exclusion))
    });
    matches.max().is_some_and(|(.., is_exclusion)| is_exclusion)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn create_exclusions(lists: &[&[&str]]) -> ExcludedAttributes {
        let mut excluded = ExcludedAttributes::default();
        for patterns in lists {
            excluded.add_patterns(patterns.iter().map(ToString::to_string).collect());
        }
        excluded
    }

    #[test]
    fn the_most_specific_pattern_decides_in_any_order() {
        let mut patterns = ["*.cost", "prices.*", "!prices.42", "margin"];
        for _ in 0..2 {
            let excluded = create_exclusions(&[&patterns]);
            for path in ["prices.7", "prices.420", "prices.7.net", "prices.42.cost", "margin.net"] {
                assert!(excluded.contains(path), "{path}");
            }
            for path in ["prices", "prices.42", "prices.42.net", "margins", "name"] {
                assert!(!excluded.contains(path), "{path}");
            }
            patterns.reverse();
        }
    }

    #[test]
    fn an_element_condition_cannot_show_that_an_excluded_attribute_exists() {
        let excluded = create_exclusions(&[&[
            "prices.*",
            "!prices.42",
            "offers.stock.cost",
            "bids",
            "!bids.ended",
        ]]);
        let code = ErrorCode::InvalidSearchFilter;
        for (text, is_allowed) in [
            ("prices.{42 NOT EXISTS}", false),
            ("a = 1 AND NOT prices.{42 != 5}", false),
            ("prices.{42 = 5 OR NOT 42 = 5}", false),
            ("offers.{shop = 1 AND stock.{count != 0}}", false),
            ("offers.{NOT stock.{count = 0}}", false),
            ("bids.{ended != true}", false),
            ("bids.{ended = false}", true),
            ("prices.{42 > 0 AND 42 != 5}", true),
            ("NOT prices.{42 = 5}", true),
            ("fits.{make != Ford}", true),
        ] {
            let filter = Filter::parse(text, code).unwrap().unwrap();
            assert_eq!(excluded.check_filter(&filter, code).is_ok(), is_allowed, "{text}");
        }
    }

    #[test]
    fn a_token_cannot_include_what_its_key_excludes() {
        assert!(create_exclusions(&[&["prices"], &["!prices.42"]]).contains("prices.42"));
    }

    #[test]
    fn every_ancestor_of_an_excluded_path_may_contain_it() {
        for pattern in ["a.b.c", "a.b.*", "a.b.c*", "*c", "*.b.c*"] {
            let excluded = create_exclusions(&[&[pattern]]);
            assert!(excluded.contains("a.b.c"), "{pattern}");
            assert!(excluded.may_contain_nested("a") && excluded.may_contain_nested("a.b"));
        }
        assert!(!create_exclusions(&[&["ab.c", "!a.b"]]).may_contain_nested("a"));
    }

    #[test]
    fn empty_tenant_filters_are_refused() {
        for filter in [json!(""), json!(" "), json!([]), json!([[]]), json!(["a = 1", [""]])] {
            assert!(Restrictions::new(Some(&filter), Default::default()).is_err(), "{filter}");
        }
    }
}
