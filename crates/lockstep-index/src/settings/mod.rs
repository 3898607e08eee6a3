//! Index settings. The serde representation is the JSON of the settings routes.

mod attributes;
mod element_attributes;
mod locale;
mod patch;
mod price_list_format;
mod ranking_rule;

use std::collections::{BTreeMap, BTreeSet};

pub use attributes::*;
pub use element_attributes::{ElementAttribute, validate_array_names};
pub use locale::{Locale, LocalizedRule};
pub use patch::{SETTING_NAMES, SettingsPatch};
pub use price_list_format::PriceListFormat;
pub use ranking_rule::RankingRule;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{is_path_within, iterate_parent_paths, matches_attribute_pattern};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
pub struct Settings {
    /// `["*"]` displays every attribute.
    pub displayed_attributes: Vec<String>,
    /// In descending order of weight. `["*"]` searches every attribute with equal weight.
    pub searchable_attributes: Vec<String>,
    pub filterable_attributes: Vec<FilterableRule>,
    pub sortable_attributes: BTreeSet<String>,
    pub ranking_rules: Vec<RankingRule>,
    pub stop_words: BTreeSet<String>,
    pub non_separator_tokens: BTreeSet<String>,
    pub separator_tokens: BTreeSet<String>,
    pub dictionary: BTreeSet<String>,
    pub synonyms: BTreeMap<String, Vec<String>>,
    pub distinct_attribute: Option<String>,
    pub proximity_precision: ProximityPrecision,
    pub typo_tolerance: TypoTolerance,
    pub word_position: WordPosition,
    pub faceting: Faceting,
    pub pagination: Pagination,
    pub search_cutoff_ms: Option<u64>,
    pub facet_search: bool,
    pub prefix_search: PrefixSearch,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub part_number_attributes: Vec<String>,
    /// Never an empty list.
    pub localized_attributes: Option<Vec<LocalizedRule>>,
    /// The attribute whose number or time orders the writes to a document.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version_attribute: Option<String>,
    /// Makes the documents of this index the rows of price lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub price_list_format: Option<PriceListFormat>,
    /// The uid of the index whose lists apply to the searches of this one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub price_list_index: Option<String>,
    /// By name, the top-level arrays whose conditions in a filter hold for one element.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub element_attributes: BTreeMap<String, ElementAttribute>,
    /// Only the index `RULES_INDEX_UID` has them, and no patch sets them.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(skip)]
    pub search_rules: Option<std::sync::Arc<crate::search_rules::RuleSet>>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            displayed_attributes: vec!["*".to_owned()],
            searchable_attributes: vec!["*".to_owned()],
            filterable_attributes: Vec::new(),
            sortable_attributes: BTreeSet::new(),
            ranking_rules: RankingRule::DEFAULTS.to_vec(),
            stop_words: BTreeSet::new(),
            non_separator_tokens: BTreeSet::new(),
            separator_tokens: BTreeSet::new(),
            dictionary: BTreeSet::new(),
            synonyms: BTreeMap::new(),
            distinct_attribute: None,
            proximity_precision: ProximityPrecision::ByWord,
            typo_tolerance: TypoTolerance::default(),
            word_position: WordPosition::default(),
            faceting: Faceting::default(),
            pagination: Pagination::default(),
            search_cutoff_ms: None,
            facet_search: true,
            prefix_search: PrefixSearch::IndexingTime,
            part_number_attributes: Vec::new(),
            localized_attributes: None,
            version_attribute: None,
            price_list_format: None,
            price_list_index: None,
            element_attributes: BTreeMap::new(),
            search_rules: None,
        }
    }
}

impl Settings {
    /// The attribute names and patterns that the columns of a file are compared with.
    pub fn iterate_configured_attributes(&self) -> impl Iterator<Item = &String> {
        (self.filterable_attributes.iter().flat_map(|rule| rule.patterns()))
            .chain(&self.sortable_attributes)
            .chain(&self.searchable_attributes)
            .chain(&self.version_attribute)
    }

    /// The body of `GET /indexes/{uid}/settings`, with the empty defaults of unsupported settings.
    pub fn to_json(&self) -> Value {
        let mut json = serde_json::json!(self);
        json["embedders"] = serde_json::json!({});
        json
    }

    /// The encoding that the state digest covers: JSON with sorted keys, and without the values
    /// that equal their defaults. Adding a setting therefore changes no digest.
    pub fn encode_canonically(&self) -> Vec<u8> {
        let mut json = serde_json::json!(self);
        remove_defaults(&mut json, &serde_json::json!(Self::default()));
        json.sort_all_objects();
        json.to_string().into_bytes()
    }

    /// The value of one of `SETTING_NAMES`.
    pub fn get_setting(&self, name: &str) -> Value {
        match name {
            "partNumberAttributes" => serde_json::json!(self.part_number_attributes),
            "elementAttributes" => serde_json::json!(self.element_attributes),
            "foreignKeys" => serde_json::json!([]),
            "chat" => serde_json::json!({}),
            _ => self.to_json()[name].take(),
        }
    }

    /// The position of the searchable attribute that covers the dotted `path`: 0 is the heaviest.
    pub fn get_searchable_rank(&self, path: &str) -> Option<usize> {
        // The version changes with every write, and nobody searches for it.
        let is_version = self.version_attribute.as_deref() == Some(path);
        // The text of a price row would take more space than the row.
        let is_in_wildcard = !is_version && self.price_list_format.is_none();
        let covers_path = |attribute: &String| {
            attribute == "*" && is_in_wildcard || is_path_within(path, attribute)
        };
        self.searchable_attributes.iter().position(covers_path)
    }

    pub fn is_searchable(&self, path: &str) -> bool {
        self.get_searchable_rank(path).is_some()
    }

    pub fn is_part_number(&self, path: &str) -> bool {
        self.part_number_attributes.iter().any(|attribute| is_path_within(path, attribute))
    }

    /// The languages of the first rule of `localizedAttributes` that matches `path` or a parent.
    pub fn get_locales(&self, path: &str) -> &[Locale] {
        let matches_path = |pattern: &String| {
            let mut paths = iterate_parent_paths(path).chain([path]);
            paths.any(|path| matches_attribute_pattern(path, pattern))
        };
        let mut rules = self.localized_attributes.iter().flatten();
        let rule = rules.find(|rule| rule.attribute_patterns.iter().any(matches_path));
        rule.map_or(&[], |rule| &rule.locales)
    }

    pub fn is_sortable(&self, path: &str) -> bool {
        self.sortable_attributes.iter().any(|attribute| is_path_within(path, attribute))
    }

    /// The features of the first filterable rule that matches the dotted `path`.
    pub fn get_filterable_features(&self, path: &str) -> Option<FilterableFeatures> {
        match self.filterable_attributes.iter().find(|rule| rule.matches_path(path)) {
            Some(rule) => Some(rule.features()),
            None => {
                (self.get_implied_filterable() == Some(path)).then_some(FilterableFeatures::ALL)
            }
        }
    }
}

fn remove_defaults(json: &mut Value, defaults: &Value) {
    if let (Value::Object(fields), Value::Object(defaults)) = (json, defaults) {
        fields.retain(|name, value| defaults.get(name) != Some(value));
        for (name, value) in fields {
            remove_defaults(value, defaults.get(name).unwrap_or(&Value::Null));
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub enum ProximityPrecision {
    ByWord,
    ByAttribute,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub enum PrefixSearch {
    IndexingTime,
    Disabled,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
pub struct TypoTolerance {
    pub enabled: bool,
    pub min_word_size_for_typos: MinWordSizeForTypos,
    pub disable_on_words: BTreeSet<String>,
    pub disable_on_attributes: BTreeSet<String>,
    pub disable_on_numbers: bool,
}

impl Default for TypoTolerance {
    fn default() -> Self {
        Self {
            enabled: true,
            min_word_size_for_typos: MinWordSizeForTypos::default(),
            disable_on_words: BTreeSet::new(),
            disable_on_attributes: BTreeSet::new(),
            disable_on_numbers: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
pub struct MinWordSizeForTypos {
    pub one_typo: u8,
    pub two_typos: u8,
}

impl Default for MinWordSizeForTypos {
    fn default() -> Self {
        Self { one_typo: 5, two_typos: 9 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, expecting = "an object")]
pub struct WordPosition {
    pub enabled: bool,
}

impl Default for WordPosition {
    fn default() -> Self {
        Self { enabled: true }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub enum FacetOrder {
    Alpha,
    Count,
    /// Permits an approximate count order. The exact order is used.
    SampledCount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
pub struct Faceting {
    pub max_values_per_facet: usize,
    pub sort_facet_values_by: BTreeMap<String, FacetOrder>,
}

impl Default for Faceting {
    fn default() -> Self {
        let sort_facet_values_by = BTreeMap::from([("*".to_owned(), FacetOrder::Alpha)]);
        Self { max_values_per_facet: 100, sort_facet_values_by }
    }
}

impl Faceting {
    pub fn get_order(&self, facet_name: &str) -> FacetOrder {
        let orders = &self.sort_facet_values_by;
        orders.get(facet_name).or_else(|| orders.get("*")).copied().unwrap_or(FacetOrder::Alpha)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
pub struct Pagination {
    pub max_total_hits: usize,
}

impl Default for Pagination {
    fn default() -> Self {
        Self { max_total_hits: 1000 }
    }
}
