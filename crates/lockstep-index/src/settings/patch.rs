//! Validation and application of partial settings updates.

use std::collections::HashSet;

use lockstep_types::{ApiError, ErrorCode, is_valid_index_uid};
use serde_json::{Map, Value, json};

use super::element_attributes::validate_element_attributes;
use super::{FacetOrder, MinWordSizeForTypos, PriceListFormat, RankingRule, Settings};
use crate::limits::{MAX_ATTRIBUTE_LIST_LENGTH, MAX_SETTINGS_BYTES, MAX_WILDCARD_PATTERN_COUNT};
use crate::migration::TaskRules;
use crate::payload::parse_json_payload;

macro_rules! define_settings {
    ($($name:literal => $code:ident,)*) => {
        /// The camelCase name of every setting, unsupported ones included.
        pub const SETTING_NAMES: &[&str] = &[$($name),*];

        fn get_error_code(name: &str) -> Option<ErrorCode> {
            match name {
                $($name => Some(ErrorCode::$code),)*
                _ => None,
            }
        }
    };
}

define_settings! {
    "displayedAttributes" => InvalidSettingsDisplayedAttributes,
    "searchableAttributes" => InvalidSettingsSearchableAttributes,
    "filterableAttributes" => InvalidSettingsFilterableAttributes,
    "sortableAttributes" => InvalidSettingsSortableAttributes,
    "foreignKeys" => FeatureNotSupported,
    "rankingRules" => InvalidSettingsRankingRules,
    "stopWords" => InvalidSettingsStopWords,
    "nonSeparatorTokens" => InvalidSettingsNonSeparatorTokens,
    "separatorTokens" => InvalidSettingsSeparatorTokens,
    "dictionary" => InvalidSettingsDictionary,
    "synonyms" => InvalidSettingsSynonyms,
    "distinctAttribute" => InvalidSettingsDistinctAttribute,
    "proximityPrecision" => InvalidSettingsProximityPrecision,
    "typoTolerance" => InvalidSettingsTypoTolerance,
    "wordPosition" => InvalidSettingsWordPosition,
    "faceting" => InvalidSettingsFaceting,
    "pagination" => InvalidSettingsPagination,
    "embedders" => FeatureNotSupported,
    "searchCutoffMs" => InvalidSettingsSearchCutoffMs,
    "localizedAttributes" => InvalidSettingsLocalizedAttributes,
    "facetSearch" => InvalidSettingsFacetSearch,
    "prefixSearch" => InvalidSettingsPrefixSearch,
    "chat" => FeatureNotSupported,
    "partNumberAttributes" => InvalidSettingsPartNumberAttributes,
    "versionAttribute" => InvalidSettingsVersionAttribute,
    "priceListFormat" => InvalidSettingsPriceListFormat,
    "priceListIndex" => InvalidSettingsPriceListIndex,
    "elementAttributes" => InvalidSettingsElementAttributes,
}

/// The settings that version 1 lacks, each with the cluster version that introduced it.
const ADDED_SETTINGS: &[(&str, u32)] = &[
    ("versionAttribute", 2),
    ("priceListFormat", 4),
    ("priceListIndex", 4),
    ("elementAttributes", 4),
];

/// Objects whose fields are patched one by one. Every other value is replaced as a whole.
const MERGED_OBJECT_NAMES: [&str; 6] = [
    "typoTolerance",
    "minWordSizeForTypos",
    "wordPosition",
    "faceting",
    "pagination",
    "priceListFormat",
];

/// A validated partial update of `Settings`, in which `null` resets a value to its default.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SettingsPatch(Map<String, Value>);

impl SettingsPatch {
    /// Parses a request body or a task payload.
    pub fn parse(bytes: &[u8]) -> Result<Self, ApiError> {
        if bytes.len() > MAX_SETTINGS_BYTES {
            let message = format!("The settings exceed the limit of {MAX_SETTINGS_BYTES} bytes.");
            return Err(ApiError::new(ErrorCode::PayloadTooLarge, message));
        }
        Self::from_json(parse_json_payload(bytes)?)
    }

    pub fn from_json(json: Value) -> Result<Self, ApiError> {
        let Value::Object(mut fields) = json else {
            let message = "Invalid value type: expected an object of settings";
            return Err(ApiError::new(ErrorCode::BadRequest, message));
        };
        for (name, value) in &mut fields {
            let parsed = json!(parse_setting(name, value)?);
            if value.is_null() && parsed[name] == json!(["*"]) {
                *value = json!(["*"]);
            }
            copy_arrays(&parsed[name], value);
        }
        Ok(Self(fields))
    }

    /// The patch of a route for one setting, given by its camelCase name.
    pub fn from_setting(name: &str, value: Value) -> Result<Self, ApiError> {
        Self::from_json(json!({ name: value }))
    }

    /// The patch that resets every setting.
    pub fn reset_all() -> Self {
        Self(SETTING_NAMES.iter().map(|name| (name.to_string(), Value::Null)).collect())
    }

    /// Whether the patch gives `priceListFormat` a value.
    pub(crate) fn sets_price_list_format(&self) -> bool {
        self.0.get("priceListFormat").is_some_and(Value::is_object)
    }

    /// Makes the patch replace `priceListFormat` as a whole: the fields that it omits get their defaults.
    pub fn complete_price_list_format(&mut self) -> Result<(), ApiError> {
        if self.sets_price_list_format() {
            let format = &mut self.0["priceListFormat"];
            let code = ErrorCode::InvalidSettingsPriceListFormat;
            let settings = deserialize_settings(json!({"priceListFormat": format}), code)?;
            *format = json!(settings.price_list_format);
        }
        Ok(())
    }

    /// Parses the payload of a task that has `rules`.
    pub(crate) fn parse_with_rules(bytes: &[u8], rules: TaskRules) -> Result<Self, ApiError> {
        let mut patch = Self::parse(bytes)?;
        if !rules.merges_price_list_format() {
            patch.complete_price_list_format()?;
        }
        Ok(patch)
    }

    /// Makes the patch valid on every member of a cluster of `cluster_version`. Drops the resets of
    /// later settings, which still have their defaults, and refuses other values for them.
    pub fn restrict_to_version(&mut self, cluster_version: u32) -> Result<(), ApiError> {
        for (name, version) in
            ADDED_SETTINGS.iter().filter(|(_, version)| *version > cluster_version)
        {
            if self.0.shift_remove(*name).is_some_and(|value| !value.is_null()) {
                let message = format!(
                    "The setting `{name}` needs cluster version {version}, and the cluster has \
                     version {cluster_version}. Upgrade every node first."
                );
                return Err(ApiError::new(ErrorCode::FeatureNotEnabled, message));
            }
        }
        if !(TaskRules { engine_version: cluster_version }).merges_price_list_format() {
            self.complete_price_list_format()?;
        }
        Ok(())
    }

    /// Fails if a list of attributes exceeds its limits. Logged patches of earlier releases may.
    pub fn check_list_lengths(&self) -> Result<(), ApiError> {
        for (name, value) in &self.0 {
            let settings = parse_setting(name, value)?;
            let entries = match name.as_str() {
                "displayedAttributes" => settings.displayed_attributes,
                "searchableAttributes" => settings.searchable_attributes,
                "partNumberAttributes" => settings.part_number_attributes,
                "sortableAttributes" => Vec::from_iter(settings.sortable_attributes),
                "typoTolerance" => Vec::from_iter(settings.typo_tolerance.disable_on_attributes),
                "rankingRules" => (settings.ranking_rules.iter())
                    .filter_map(|rule| Some(rule.attribute()?.to_owned()))
                    .collect(),
                "filterableAttributes" => (settings.filterable_attributes.iter())
                    .flat_map(|rule| rule.patterns().to_vec())
                    .collect(),
                "localizedAttributes" => (settings.localized_attributes.into_iter().flatten())
                    .flat_map(|rule| rule.attribute_patterns)
                    .collect(),
                _ => continue,
            };
            let entry_count = entries.len().max(value.as_array().map_or(0, Vec::len));
            let wildcard_count = entries.iter().filter(|entry| entry.contains('*')).count();
            if entry_count > MAX_ATTRIBUTE_LIST_LENGTH
                || wildcard_count > MAX_WILDCARD_PATTERN_COUNT
            {
                let message = format!(
                    "Invalid value at `.{name}`: it lists {entry_count} attributes, {wildcard_count} \
                     with a wildcard. The limits are {MAX_ATTRIBUTE_LIST_LENGTH} and \
                     {MAX_WILDCARD_PATTERN_COUNT}. Name a parent attribute or a common pattern instead."
                );
                return Err(ApiError::new(
                    get_error_code(name).unwrap_or(ErrorCode::BadRequest),
                    message,
                ));
            }
        }
        Ok(())
    }

    /// The task's payload and its `details`: an equivalent patch in normal form.
    pub fn to_json(&self) -> Value {
        Value::Object(self.0.clone())
    }

    /// Returns `settings` with this patch applied. Fails if the combination is invalid.
    pub fn apply_to(&self, settings: &Settings) -> Result<Settings, ApiError> {
        let mut json = json!(settings);
        for (name, value) in &self.0 {
            if get_error_code(name) != Some(ErrorCode::FeatureNotSupported) {
                merge_value(&mut json, name, value);
            }
        }
        if self.sets_price_list_format() {
            // The fields that the patch omits may be absent, or conflict with its own.
            let format = json!({"priceListFormat": json["priceListFormat"]});
            let code = ErrorCode::InvalidSettingsPriceListFormat;
            validate_price_list_format(&deserialize_settings(format, code)?)?;
        }
        let mut settings = deserialize_settings(json, ErrorCode::BadRequest)?;
        validate_word_sizes(settings.typo_tolerance.min_word_size_for_typos)?;
        normalize_attributes(&mut settings.displayed_attributes);
        normalize_attributes(&mut settings.searchable_attributes);
        settings.localized_attributes.take_if(|rules| rules.is_empty());
        settings.faceting.sort_facet_values_by.entry("*".to_owned()).or_insert(FacetOrder::Alpha);
        Ok(settings)
    }
}

/// Merges `patch` into `target[name]`. A removed field is deserialized as its default.
fn merge_value(target: &mut Value, name: &str, patch: &Value) {
    let Value::Object(fields) = target else { return };
    match patch {
        Value::Null => drop(fields.remove(name)),
        Value::Object(patch_fields) if MERGED_OBJECT_NAMES.contains(&name) => {
            let child = fields.entry(name).or_insert_with(|| json!({}));
            patch_fields.iter().for_each(|(name, value)| merge_value(child, name, value));
        }
        _ => drop(fields.insert(name.to_owned(), patch.clone())),
    }
}

fn deserialize_settings(json: Value, code: ErrorCode) -> Result<Settings, ApiError> {
    serde_path_to_error::deserialize(json).map_err(|error| {
        ApiError::new(code, format!("Invalid value at `.{}`: {}", error.path(), error.inner()))
    })
}

fn normalize_attributes(attributes: &mut Vec<String>) {
    let has_wildcard = attributes.iter().any(|attribute| attribute == "*");
    let mut seen = HashSet::new();
    attributes.retain(|name| (!has_wildcard || name == "*") && seen.insert(name.clone()));
}

fn validate_word_sizes(sizes: MinWordSizeForTypos) -> Result<(), ApiError> {
    let MinWordSizeForTypos { one_typo, two_typos } = sizes;
    if one_typo <= two_typos {
        return Ok(());
    }
    let message = format!(
        "`minWordSizeForTypos` setting is invalid. `oneTypo` and `twoTypos` fields should be \
         between `0` and `255`, and `twoTypos` should be greater or equals to `oneTypo` but found \
         `oneTypo: {one_typo}` and twoTypos: {two_typos}`."
    );
    Err(ApiError::new(ErrorCode::InvalidSettingsTypoTolerance, message))
}

fn validate_price_list_format(settings: &Settings) -> Result<(), ApiError> {
    settings.price_list_format.iter().try_for_each(PriceListFormat::validate).map_err(|cause| {
        let message = format!("Invalid value at `.priceListFormat`: {cause}");
        ApiError::new(ErrorCode::InvalidSettingsPriceListFormat, message)
    })
}

/// Replaces each array in `target` by its counterpart in `source`.
fn copy_arrays(source: &Value, target: &mut Value) {
    match target {
        Value::Array(_) if source.is_array() => target.clone_from(source),
        Value::Object(fields) => {
            fields.iter_mut().for_each(|(name, value)| copy_arrays(&source[name], value))
        }
        _ => {}
    }
}

/// Validates one setting, and returns the default settings with it applied.
fn parse_setting(name: &str, value: &Value) -> Result<Settings, ApiError> {
    let code = get_error_code(name).ok_or_else(|| {
        let names = SETTING_NAMES.join("`, `");
        let message = format!("Unknown field `{name}`: expected one of `{names}`");
        ApiError::new(ErrorCode::BadRequest, message)
    })?;
    if code == ErrorCode::FeatureNotSupported {
        if [json!(null), json!([]), json!({})].contains(value) {
            return Ok(Settings::default());
        }
        return Err(ApiError::new(code, format!("The `{name}` setting is not supported.")));
    }
    let reject =
        |cause: &str| Err(ApiError::new(code, format!("Invalid value at `.{name}`: {cause}")));
    let word_sizes = &value["minWordSizeForTypos"];
    // serde would read an array as the fields of a struct, in order.
    let is_object = MERGED_OBJECT_NAMES.contains(&name);
    let declarations = value.as_object().filter(|_| name == "elementAttributes");
    if is_object && (value.is_array() || word_sizes.is_array())
        || declarations.is_some_and(|it| it.values().any(Value::is_array))
    {
        return reject("expected an object, but found an array");
    }

    let mut json = json!({});
    if name == "priceListFormat" {
        // A patch may omit the required field. `apply_to` checks the stored one.
        json[name] = json!({"attribute": "price"});
    }
    merge_value(&mut json, name, value);
    let settings = deserialize_settings(json, code)?;
    if word_sizes["oneTypo"].is_u64() && word_sizes["twoTypos"].is_u64() {
        validate_word_sizes(settings.typo_tolerance.min_word_size_for_typos)?;
    }
    if settings.pagination.max_total_hits == 0 {
        return reject("`maxTotalHits` must be greater than 0");
    }
    if settings.part_number_attributes.iter().any(|attribute| attribute == "*") {
        return reject("expected attribute names, but found the wildcard `*`");
    }
    if settings.version_attribute.as_ref().is_some_and(|name| name.is_empty() || name == "*") {
        return reject("expected the name of one attribute");
    }
    validate_price_list_format(&settings)?;
    if let Err(cause) = validate_element_attributes(&settings.element_attributes) {
        return reject(&cause);
    }
    if settings.price_list_index.as_ref().is_some_and(|uid| !is_valid_index_uid(uid)) {
        return reject("expected the uid of an index");
    }
    let has_rule = |rule| settings.ranking_rules.contains(&rule);
    if has_rule(RankingRule::Attribute)
        && (has_rule(RankingRule::AttributeRank) || has_rule(RankingRule::WordPosition))
    {
        return reject("`attribute` cannot be combined with `attributeRank` or `wordPosition`");
    }
    let filterable_patterns =
        settings.filterable_attributes.iter().flat_map(|rule| rule.patterns());
    match filterable_patterns
        .chain(&settings.sortable_attributes)
        .find(|attribute| matches!(attribute.as_str(), "_geo" | "_geojson"))
    {
        Some(attribute) => Err(ApiError::new(
            ErrorCode::FeatureNotSupported,
            format!("Geo search is not supported: remove `{attribute}` from `{name}`."),
        )),
        None => Ok(settings),
    }
}
