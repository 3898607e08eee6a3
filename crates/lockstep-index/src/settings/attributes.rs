//! The rules of `filterableAttributes`.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{is_path_within, matches_attribute_pattern};

/// One element of `filterableAttributes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(
    untagged,
    deny_unknown_fields,
    rename_all_fields = "camelCase",
    expecting = "expected a string, or an object with `attributePatterns` and optional `features` \
                 (`facetSearch`, `filter.equality`, `filter.comparison`)"
)]
pub enum FilterableRule {
    /// An attribute and everything nested in it, with every feature.
    Field(String),
    Patterns {
        attribute_patterns: Vec<String>,
        #[serde(default)]
        features: FilterableFeatures,
    },
}

impl FilterableRule {
    pub fn matches_path(&self, path: &str) -> bool {
        match self {
            Self::Field(attribute) => is_path_within(path, attribute),
            Self::Patterns { attribute_patterns, .. } => {
                attribute_patterns.iter().any(|pattern| matches_attribute_pattern(path, pattern))
            }
        }
    }

    /// The attribute name or the patterns, as written.
    pub fn patterns(&self) -> &[String] {
        match self {
            Self::Field(attribute) => std::slice::from_ref(attribute),
            Self::Patterns { attribute_patterns, .. } => attribute_patterns,
        }
    }

    pub fn features(&self) -> FilterableFeatures {
        match self {
            Self::Field(_) => FilterableFeatures::ALL,
            Self::Patterns { features, .. } => *features,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
pub struct FilterableFeatures {
    pub facet_search: bool,
    pub filter: FilterFeatures,
}

impl FilterableFeatures {
    pub(super) const ALL: Self =
        Self { facet_search: true, filter: FilterFeatures { equality: true, comparison: true } };

    pub fn is_filterable(&self) -> bool {
        self.filter.equality || self.filter.comparison
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FilterFeatures {
    pub equality: bool,
    pub comparison: bool,
}

impl Default for FilterFeatures {
    fn default() -> Self {
        Self { equality: true, comparison: false }
    }
}
