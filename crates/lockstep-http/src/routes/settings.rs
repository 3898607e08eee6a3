//! Index settings, as a whole and one at a time.

use lockstep_cluster::TaskRequest;
use lockstep_index::{SETTING_NAMES, Settings, SettingsPatch, Version};
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexOperation, RULES_INDEX_UID, TaskUid};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Value, json};

use crate::Api;
use crate::auth::{Access, Action};
use crate::config::MAX_SETTINGS_BODY_BYTES;
use crate::index_metadata::{MetadataLookup, has_queued_settings};
use crate::request::body::parse_json;
use crate::request::{ReadContext, ReadPlan, Request};
use crate::response::{ApiResult, serialize_json};
use crate::write::submit_request;

/// Returns the path, relative to the index, of the camelCase setting `name` or of all settings.
pub(super) fn build_settings_path(name: Option<&str>) -> String {
    name.map_or("/settings".to_owned(), |name| format!("/settings/{}", heck::AsKebabCase(name)))
}

pub(super) fn get_update_method(name: Option<&str>) -> &'static str {
    const PATCHED_NAMES: &[&str] =
        &["typoTolerance", "faceting", "pagination", "embedders", "chat", "wordPosition"];
    if name.is_none_or(|name| PATCHED_NAMES.contains(&name)) { "PATCH" } else { "PUT" }
}

/// Returns the schema of the setting `name`, or of all settings. In a patch, a setting may be `null`.
pub(super) fn build_settings_schema(
    generator: &mut SchemaGenerator,
    name: Option<&str>,
    is_patch: bool,
) -> Schema {
    let mut schema = Settings::json_schema(generator).to_value();
    for &name in SETTING_NAMES {
        let setting = &mut schema["properties"][name];
        if setting.is_null() {
            let default = Settings::default().get_setting(name);
            *setting = json!({"description": "Not supported.", "enum": [default]});
        }
        if is_patch {
            let reset = json!({"type": "null", "description": "Resets the setting."});
            *setting = json!({"anyOf": [setting, reset]});
        }
    }
    let schema = name.map_or(&schema, |name| &schema["properties"][name]);
    schema.clone().try_into().expect("every schema of a setting is an object")
}

/// Returns the setting that the route names, or `None` for the route of all settings.
fn find_setting_name(request: &Request) -> Option<&'static str> {
    let path = &request.route.path;
    SETTING_NAMES.iter().copied().find(|name| path.ends_with(&build_settings_path(Some(name))))
}

pub(super) fn parse_get_settings(_: &Request, _: &[u8]) -> ApiResult<ReadPlan> {
    ReadPlan::from_renderer(|ReadContext { version, request, .. }| {
        let settings = version.get_index(&request.index_uid)?.settings();
        Ok(find_setting_name(request)
            .map_or_else(|| settings.to_json(), |name| settings.get_setting(name)))
    })
}

async fn submit_patch(
    api: &Api,
    request: &mut Request,
    access: &Access,
    mut patch: SettingsPatch,
) -> ApiResult {
    let mut lookup = MetadataLookup::new(api, request, [&request.index_uid, RULES_INDEX_UID]);
    lookup.wait_for_task_state().await?;
    patch.restrict_to_version(api.node.read_state(|state| state.cluster_version()))?;
    let operation = IndexOperation::UpdateSettings {
        index_uid: request.index_uid.clone(),
        allow_index_creation: access.allows_action(Action::IndexesCreate),
    };
    let details = patch.to_json();
    let validation_error = match patch.check_list_lengths() {
        Ok(()) => {
            if changes_filters(&details) {
                lookup.require_acknowledged_rules().await?;
            }
            let index_uid = request.index_uid.as_str();
            let check = |version: &Version| check_patch(version, index_uid, (&patch, &details));
            lookup.find_validation_error(check).await?
        }
        Err(error) => Some(error),
    };
    let version = api.engine.get_version().unwrap_or_default();
    let first_unapplied_uid: TaskUid = version.position.map_or(0, |it| it.task_uid + 1);
    let version_attribute =
        read_settings(&version, &request.index_uid, |settings| settings.version_attribute.clone());
    let task = TaskRequest {
        changes_version_attribute: details.get("versionAttribute").is_some_and(|name| {
            name.as_str() != version_attribute.as_deref()
                || may_have_newer_settings(api, &request.index_uid)
        }),
        first_unapplied_task_uid: details.get("versionAttribute").map(|_| first_unapplied_uid),
        validation_error,
        ..TaskRequest::new(TaskOperation::Index(operation))
    };
    let payload = serialize_json(&details).into();
    submit_request(api, request, task, Some(payload), details).await
}

/// Applies `read` to the settings of an index, which are the defaults if it does not exist.
fn read_settings<T>(version: &Version, index_uid: &str, read: impl FnOnce(&Settings) -> T) -> T {
    match version.indexes.get(index_uid) {
        Some(index) => read(index.settings()),
        None => read(&Settings::default()),
    }
}

/// Whether the patch with the JSON `details` can change what filters select.
fn changes_filters(details: &Value) -> bool {
    ["filterableAttributes", "elementAttributes"].iter().any(|it| details.get(it).is_some())
}

/// Checks `patch` against the settings and search rules of `version`. `details` is its JSON.
fn check_patch(
    version: &Version,
    index_uid: &str,
    (patch, details): (&SettingsPatch, &Value),
) -> ApiResult<()> {
    read_settings(version, index_uid, |settings| patch.check_synonyms(settings))?;
    if !changes_filters(details) || version.get_search_rules().is_none() {
        return Ok(());
    }
    // The task reports a patch that does not apply.
    let Ok(new) = read_settings(version, index_uid, |old| patch.apply_to(old)) else {
        return Ok(());
    };
    version.check_hiding_settings((index_uid, &new), ErrorCode::InvalidSettingsFilterableAttributes)
}

/// Whether a write that precedes this request may change the settings that this node has published.
fn may_have_newer_settings(api: &Api, index_uid: &str) -> bool {
    !api.node.replica().leases.is_fresh()
        || api.node.read_state(|state| has_queued_settings(state, |uid| uid == index_uid))
}

pub(super) async fn update_settings(
    api: &Api,
    request: &mut Request,
    access: &Access,
) -> ApiResult {
    let value = parse_json(&request.body.read_json_text(MAX_SETTINGS_BODY_BYTES).await?)?;
    let patch = match find_setting_name(request) {
        Some(name) => {
            let mut patch = SettingsPatch::from_setting(name, value)?;
            // The route of that setting is a `PUT`.
            patch.complete_price_list_format()?;
            patch
        }
        None => SettingsPatch::from_json(value)?,
    };
    submit_patch(api, request, access, patch).await
}

pub(super) async fn reset_settings(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let patch = match find_setting_name(request) {
        Some(name) => SettingsPatch::from_setting(name, Value::Null)?,
        None => SettingsPatch::reset_all(),
    };
    submit_patch(api, request, access, patch).await
}
