//! The setting that declares arrays whose conditions hold for one element.

use std::collections::BTreeMap;

use itertools::Itertools;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::Settings;

const MAX_ARRAY_COUNT: usize = 16;
/// The limit of `queryFields`, and that of `ranges`, in one array.
const MAX_FIELD_COUNT: usize = 8;

/// The declaration of one top-level array. Its names are relative to an element.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
pub struct ElementAttribute {
    /// The fields whose values a query can name. The first is the most general, such as the make.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub query_fields: Vec<String>,
    /// By name, the two fields that bound an attribute with every integer between them.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub ranges: BTreeMap<String, [String; 2]>,
}

/// Returns the cause if `names` cannot be the arrays of `elementAttributes` or `matchedElements`.
pub fn validate_array_names<'a>(
    names: impl IntoIterator<Item = &'a String, IntoIter: ExactSizeIterator>,
) -> Result<(), String> {
    let mut names = names.into_iter();
    if names.len() > MAX_ARRAY_COUNT {
        return Err(format!("expected at most {MAX_ARRAY_COUNT} arrays"));
    }
    match names.find(|name| name.is_empty() || name.contains(['.', '*']) || name.starts_with('!')) {
        Some(name) => Err(format!("`{name:.200}` is not the name of one top-level attribute")),
        None => Ok(()),
    }
}

/// Returns the cause if `arrays` are no valid `elementAttributes`.
pub(super) fn validate_element_attributes(
    arrays: &BTreeMap<String, ElementAttribute>,
) -> Result<(), String> {
    validate_array_names(arrays.keys())?;
    for (array, ElementAttribute { query_fields, ranges }) in arrays {
        let names = query_fields.iter().chain(ranges.keys());
        let bounds = ranges.values().flatten();
        let is_invalid = |name: &&String| name.is_empty() || name.contains('*');
        if query_fields.len().max(ranges.len()) > MAX_FIELD_COUNT {
            return Err(format!(
                "`{array}` can have at most {MAX_FIELD_COUNT} `queryFields` and {MAX_FIELD_COUNT} `ranges`"
            ));
        } else if let Some(name) = names.clone().chain(bounds.clone()).find(is_invalid) {
            return Err(format!("`{name}` in `{array}` is not the name of one field"));
        } else if let Some(name) = names.duplicates().next() {
            return Err(format!(
                "`{name}` occurs twice in `queryFields` and `ranges` of `{array}`"
            ));
        } else if let Some(name) = bounds.into_iter().find(|name| ranges.contains_key(*name)) {
            return Err(format!("`{name}` in `{array}` is both a range and a bound of one"));
        }
    }
    Ok(())
}

impl Settings {
    /// If the dotted `path` is a range of `elementAttributes`, returns the paths of its bounds.
    pub fn find_range_bounds(&self, path: &str) -> Option<[String; 2]> {
        if self.element_attributes.is_empty() {
            return None;
        }
        let (array, name) = path.split_once('.')?;
        let bounds = self.element_attributes.get(array)?.ranges.get(name)?;
        Some(bounds.each_ref().map(|bound| format!("{array}.{bound}")))
    }
}
