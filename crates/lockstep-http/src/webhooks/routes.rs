//! The `/webhooks` routes.

use std::collections::BTreeMap;

use hyper::StatusCode;
use lockstep_parameters::{Fields, Members, Parameters};
use lockstep_tasks::{FLAG_WEBHOOK_ID, Webhook, WebhookChange};
use lockstep_types::ErrorCode::*;
use schemars::JsonSchema;
use serde::Serialize;
use uuid::Uuid;

use super::{WebhookTarget, commit_change, select_sealing_key};
use crate::Api;
use crate::auth::Access;
use crate::barrier::{read_after_barrier, respond_after_barrier};
use crate::request::Request;
use crate::response::{ApiResult, api_error, build_empty_response, build_json_response};

#[derive(Serialize, JsonSchema)]
#[serde(rename = "Webhook", rename_all = "camelCase")]
pub(crate) struct WebhookObject {
    uuid: Uuid,
    is_editable: bool,
    url: String,
    /// The value of `Authorization` is masked.
    headers: BTreeMap<String, String>,
}

#[derive(Serialize, JsonSchema)]
pub(crate) struct WebhookList {
    results: Vec<WebhookObject>,
}

/// An absent field is unchanged, and `null` removes one header or all.
#[derive(Default)]
pub(crate) struct WebhookPatch {
    url: Option<String>,
    headers: Option<Option<Members<Option<String>>>>,
}

impl Parameters for WebhookPatch {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add_some("url", &mut self.url, InvalidWebhookUrl).describe("Required at creation.");
        fields.add_some("headers", &mut self.headers, InvalidWebhookHeaders);
        fields.add_immutable("uuid", ImmutableWebhookUuid);
        fields.add_immutable("isEditable", ImmutableWebhookIsEditable);
    }
}

impl WebhookPatch {
    fn apply_to(&self, old: Option<WebhookTarget>, api: &Api) -> ApiResult<WebhookTarget> {
        let (old_url, mut headers) =
            old.map_or_else(Default::default, |it| (Some(it.url), it.headers));
        let url = self.url.clone().or(old_url).ok_or_else(|| {
            let cause =
                "a new webhook needs it, and so does one that another master key has encrypted";
            api_error!(InvalidWebhookUrl, "Missing field `url`: {cause}.")
        })?;
        if let Some(None) = self.headers {
            headers.clear();
        }
        for (name, value) in self.headers.iter().flatten().flat_map(|members| &members.0) {
            headers.retain(|old_name, _| !old_name.eq_ignore_ascii_case(name));
            headers.extend(value.clone().map(|value| (name.clone(), value)));
        }
        let target = WebhookTarget { url, headers };
        target.validate(&api.config).map(|()| target)
    }
}

/// Shows at most a fifth of `secret`, after its scheme.
fn mask_secret(secret: &str) -> String {
    let scheme = ["Bearer ", "Basic "].into_iter().find(|scheme| secret.starts_with(scheme));
    let (scheme, secret) = secret.split_at(scheme.map_or(0, str::len));
    let (shown_count, mask) = match secret.chars().count() {
        ..10 => (0, "XXX"),
        10..20 => (2, "XXXX"),
        20..30 => (3, "XXXXX"),
        _ => (5, "XXXXXX"),
    };
    format!("{scheme}{secret:.shown_count$}{mask}...")
}

/// A webhook that cannot be decrypted shows its origin alone.
fn render_webhook(api: &Api, webhook: &Webhook) -> WebhookObject {
    let (url, mut headers) = match WebhookTarget::open(webhook, &api.config) {
        Some((target, _)) => (target.url, target.headers),
        None => (webhook.origin.clone(), BTreeMap::new()),
    };
    let secrets = headers.iter_mut().filter(|(name, _)| name.eq_ignore_ascii_case("authorization"));
    secrets.for_each(|(_, value)| *value = mask_secret(value));
    let (uuid, is_editable) = (Uuid::from_u128(webhook.id), webhook.id != FLAG_WEBHOOK_ID);
    WebhookObject { uuid, is_editable, url, headers }
}

fn parse_path_uuid(request: &Request) -> ApiResult<Uuid> {
    Uuid::parse_str(&request.resource_id)
        .map_err(|error| api_error!(InvalidWebhookUuid, "Invalid webhook uuid: {error}."))
}

fn find_webhook(api: &Api, uuid: Uuid) -> ApiResult<Webhook> {
    let webhook = api.node.read_state(|state| state.get_webhook(uuid.as_u128()).cloned());
    webhook.ok_or_else(|| api_error!(WebhookNotFound, "Webhook `{uuid}` not found."))
}

async fn find_editable_webhook(api: &Api, uuid: Uuid) -> ApiResult<Webhook> {
    let webhook = read_after_barrier(api, || find_webhook(api, uuid)).await.1?;
    if webhook.id == FLAG_WEBHOOK_ID {
        return Err(api_error!(
            ImmutableWebhook,
            "Only `--task-webhook-url` changes webhook `{uuid}`."
        ));
    }
    Ok(webhook)
}

pub(crate) async fn list_webhooks(api: &Api, _: &mut Request, _: &Access) -> ApiResult {
    respond_after_barrier(api, || {
        let webhooks = api.node.read_state(|state| Vec::from_iter(state.webhooks().cloned()));
        Ok(WebhookList { results: webhooks.iter().map(|it| render_webhook(api, it)).collect() })
    })
    .await
}

pub(crate) async fn get_webhook(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let uuid = parse_path_uuid(request)?;
    respond_after_barrier(api, || Ok(render_webhook(api, &find_webhook(api, uuid)?))).await
}

pub(crate) async fn create_webhook(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let target = request.read_parameters::<WebhookPatch>().await?.apply_to(None, api)?;
    if !api.pass_read_barrier().await {
        return Err(api_error!(NoQuorum, "No leader confirms this node's state. Retry."));
    }
    let next_task_uid = api.node.read_state(|state| state.next_unfinished_task_uid());
    // A repetition has the same uuid, and the creation of a webhook that exists changes nothing.
    let creation_key = request.build_creation_key(&[])?;
    let uuid = creation_key
        .map_or_else(Uuid::new_v4, |it| uuid::Builder::from_random_bytes(it.key).into_uuid());
    let webhook = target.seal(uuid.as_u128(), select_sealing_key(api).await)?;
    let object = render_webhook(api, &webhook);
    commit_change(api, access, WebhookChange::Create(Webhook { next_task_uid, ..webhook })).await?;
    if creation_key.is_some()
        && let Ok(stored) = read_after_barrier(api, || find_webhook(api, uuid)).await.1
        && WebhookTarget::open(&stored, &api.config).is_none_or(|(other, _)| other != target)
    {
        return Err(api_error!(
            IdempotencyKeyReused,
            "The `Idempotency-Key` was already used to create the different webhook `{uuid}`."
        ));
    }
    Ok(build_json_response(StatusCode::CREATED, &object))
}

pub(crate) async fn update_webhook(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let (uuid, patch) =
        (parse_path_uuid(request)?, request.read_parameters::<WebhookPatch>().await?);
    // Each conflict is the success of another change.
    loop {
        let old = find_editable_webhook(api, uuid).await?;
        let target = patch.apply_to(WebhookTarget::open(&old, &api.config).map(|it| it.0), api)?;
        let webhook = target.seal(old.id, select_sealing_key(api).await)?;
        let object = render_webhook(api, &webhook);
        let change = WebhookChange::Replace { webhook, old_revision: old.revision };
        if commit_change(api, access, change).await? {
            return Ok(build_json_response(StatusCode::OK, &object));
        }
    }
}

pub(crate) async fn delete_webhook(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let id = find_editable_webhook(api, parse_path_uuid(request)?).await?.id;
    commit_change(api, access, WebhookChange::Delete { id }).await?;
    Ok(build_empty_response(StatusCode::NO_CONTENT))
}
