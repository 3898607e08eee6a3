//! Settings together with everything derived from them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use crate::analysis::{SynonymMap, Tokenizer, TokenizerOptions, find_fallback_title};
use crate::migration::IndexLabel;
use crate::scalars::ScalarRules;
use crate::storage::Section;
use crate::{RankingRule, SETTING_NAMES, Settings, is_path_within, iterate_parent_paths};

pub(crate) struct Schema {
    pub settings: Settings,
    pub label: IndexLabel,
    pub tokenizer: Tokenizer,
    pub synonyms: SynonymMap,
    /// The settings as JSON.
    pub section: Arc<Section>,
    /// The hash of the canonical encoding of the settings, and of `label`.
    pub hash: blake3::Hash,
    /// The dotted paths of the ranges of `elementAttributes`.
    pub range_paths: Vec<String>,
    has_scalar_terms: bool,
}

impl Schema {
    pub fn new(settings: Settings, label: IndexLabel) -> Arc<Self> {
        let json = serde_json::to_vec(&settings).expect("settings have only string keys");
        Self::derive(settings, label, Section::from_heap(json))
    }

    /// Returns a schema with other settings and the same label.
    pub fn with_settings(&self, settings: Settings) -> Arc<Self> {
        Self::new(settings, self.label)
    }

    /// Skips the settings of later releases. They keep their defaults until the cluster version
    /// rises, after which this release no longer starts.
    pub fn open(section: Arc<Section>, label: IndexLabel) -> io::Result<Arc<Self>> {
        let mut fields: serde_json::Map<_, _> = serde_json::from_slice(&section.bytes)?;
        fields.retain(|name, _| SETTING_NAMES.contains(&name.as_str()) || name == "searchRules");
        Ok(Self::derive(serde_json::from_value(fields.into())?, label, section))
    }

    fn derive(settings: Settings, label: IndexLabel, section: Arc<Section>) -> Arc<Self> {
        let tokenizer = Tokenizer::new(&TokenizerOptions::from(&settings));
        let synonyms = SynonymMap::new(&tokenizer, &settings.synonyms);
        Arc::new(Self {
            range_paths: (settings.element_attributes.iter())
                .flat_map(|(array, it)| it.ranges.keys().map(move |name| format!("{array}.{name}")))
                .collect(),
            has_scalar_terms: ScalarRules::new(&settings, "").is_some(),
            hash: blake3::Hasher::new()
                .update(&label.0.to_le_bytes())
                .update(&settings.encode_canonically())
                .finalize(),
            settings,
            label,
            tokenizer,
            synonyms,
            section,
        })
    }

    /// Whether a change to the top-level field `name` can change the text or the price section,
    /// which no patch overlays.
    pub fn affects_text(&self, name: &str) -> bool {
        self.settings.is_searchable(name)
            || self.settings.price_list_format.as_ref().is_some_and(|it| it.reads_field(name))
            || self.settings.searchable_attributes.iter().any(|path| is_path_within(path, name))
    }

    /// Whether changing the top-level field `name` from the JSON `old_value`, if it had one, to
    /// `new_value` changes the text section.
    pub fn changes_text(
        &self,
        primary_key: &str,
        name: &str,
        old_value: Option<&str>,
        new_value: &str,
    ) -> bool {
        let (rules, values) = (
            ScalarRules { settings: &self.settings, primary_key },
            [old_value.unwrap_or("null"), new_value],
        );
        !(self.has_scalar_terms && rules.has_same_text(name, values)) && self.affects_text(name)
    }

    /// Whether both schemas build the same text sections.
    pub fn has_same_text(&self, other: &Self) -> bool {
        self.keeps_text(&other.settings)
    }

    /// Whether both schemas build the same column sections.
    pub fn has_same_columns(&self, other: &Self) -> bool {
        self.keeps_columns(&other.settings)
    }

    /// Whether a change to `new_settings` rebuilds a section.
    pub fn is_reindexed_by(&self, new_settings: &Settings) -> bool {
        !(self.keeps_text(new_settings) && self.keeps_columns(new_settings))
    }

    fn keeps_text(&self, new_settings: &Settings) -> bool {
        let [left, right] = [&self.settings, new_settings].map(|settings| {
            let attributes = [&settings.searchable_attributes, &settings.part_number_attributes];
            (
                attributes.map(BTreeSet::from_iter),
                list_ranked_attributes(settings),
                find_fallback_title(settings),
                &settings.localized_attributes,
                settings.version_attribute.as_ref().filter(|name| !settings.is_searchable(name)),
                TokenizerOptions::from(settings),
                &settings.price_list_format,
            )
        });
        left == right
    }

    fn keeps_columns(&self, new_settings: &Settings) -> bool {
        let [left, right] = [&self.settings, new_settings].map(|settings| {
            let rules = settings.ranking_rules.iter();
            (
                &settings.filterable_attributes,
                &settings.sortable_attributes,
                &settings.distinct_attribute,
                rules.filter_map(RankingRule::attribute).collect::<BTreeSet<_>>(),
                (settings.price_list_format.is_some(), settings.price_list_index.is_some()),
            )
        });
        left == right
    }

    /// Whether segments have a price section. It is rebuilt with the text or the columns.
    pub fn has_price_section(&self) -> bool {
        self.settings.price_list_format.is_some() || self.settings.price_list_index.is_some()
    }
}

/// Returns the searchable attributes that no earlier one contains. Only their names can make a title.
fn list_ranked_attributes(settings: &Settings) -> BTreeSet<&str> {
    let mut ranked = BTreeSet::new();
    for attribute in &settings.searchable_attributes {
        if !iterate_parent_paths(attribute).chain(["*"]).any(|path| ranked.contains(path)) {
            ranked.insert(attribute.as_str());
        }
    }
    ranked
}
