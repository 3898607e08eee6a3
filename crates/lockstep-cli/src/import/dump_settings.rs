//! Reduces the settings of a Meilisearch dump to those that the cluster accepts.

use lockstep_index::{Settings, SettingsPatch};
use lockstep_types::ApiError;
use serde_json::{Map, Value, json};

/// Whether `value` configures nothing.
pub(super) fn is_unset(value: &Value) -> bool {
    match value {
        Value::Object(fields) => fields.values().all(is_unset),
        Value::Array(elements) => elements.is_empty(),
        _ => value.is_null() || *value == false || *value == "",
    }
}

/// Removes what is invalid: single entries of a setting if that suffices, or else all of it. Returns
/// the name and the cause of each removed part that configured something.
pub(super) fn remove_unsupported_settings(
    settings: &mut Map<String, Value>,
) -> Vec<(String, String)> {
    let (mut omissions, mut accepted) = (Vec::new(), Settings::default());
    // The other settings decide which synonyms are valid.
    let synonyms = settings.shift_remove_entry("synonyms");
    for (name, value) in std::mem::take(settings).into_iter().chain(synonyms) {
        let apply_value = |value: &Value| -> Result<Settings, ApiError> {
            let patch = SettingsPatch::from_setting(&name, value.clone())?;
            patch.check_synonyms(&accepted)?;
            patch.apply_to(&accepted)
        };
        let (mut reduced, mut removed_entries) = (value.clone(), Vec::new());
        let result = apply_value(&value).or_else(|error| {
            retain_entries(&name, &mut reduced, |entry| {
                let error = apply_value(&entry).err();
                let subject = format!("{:.100} in the setting `{name}`", entry.to_string());
                error.map(|error| removed_entries.push((subject, error.message))).is_none()
            });
            apply_value(&reduced).ok().filter(|_| !is_unset(&reduced)).ok_or(error)
        });
        match result {
            Ok(new_settings) => {
                accepted = new_settings;
                omissions.extend(removed_entries);
                settings.insert(name, reduced);
            }
            Err(_) if is_unset(&value) => {}
            Err(error) => omissions.push((format!("the setting `{name}`"), error.message)),
        }
    }
    omissions
}

/// Keeps the entries of a setting for which `is_valid` accepts a value with only that entry.
fn retain_entries(name: &str, value: &mut Value, mut is_valid: impl FnMut(Value) -> bool) {
    match value {
        Value::Array(elements) => elements.retain_mut(|element| {
            let mut rule = element.clone();
            let Some(Value::Array(patterns)) = element.get_mut("attributePatterns") else {
                return is_valid(json!([element]));
            };
            patterns.retain(|pattern| {
                rule["attributePatterns"] = json!([pattern]);
                is_valid(json!([rule]))
            });
            !patterns.is_empty()
        }),
        Value::Object(fields) => fields.retain(|key, field| match field {
            Value::Array(alternatives) if name == "synonyms" => {
                alternatives.retain(|alternative| is_valid(json!({ key: [alternative] })));
                !alternatives.is_empty()
            }
            _ => is_valid(json!({ key: field })),
        }),
        _ => {}
    }
}
