//! Health checks, cluster status and administration.

use std::time::Duration;

use hyper::StatusCode;
use lockstep_parameters::{Fields, Parameters};
use lockstep_types::{ErrorCode, ShardId, TaskUid};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::json;

use crate::Api;
use crate::auth::Access;
use crate::parameters::parse_integer;
use crate::read::build_unavailable_error;
use crate::request::Request;
use crate::response::{ApiResult, api_error, build_empty_response, respond_ok};

/// The Meilisearch release whose API this server implements. Clients test it for features.
const MEILISEARCH_API_VERSION: &str = "1.60.1";

#[derive(Serialize, JsonSchema)]
pub(super) struct Health {
    status: &'static str,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(super) struct StateDigest {
    last_applied_task_uid: Option<TaskUid>,
    digest: String,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
struct MemberVerification {
    name: String,
    shard: Option<ShardId>,
    last_applied_task_uid: Option<TaskUid>,
    digest: Option<String>,
    error: Option<String>,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
struct ShardVerification {
    id: ShardId,
    member_count: usize,
    verified_count: usize,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct Verification {
    /// Whether every shard has a member, and no member has an `error`.
    verified: bool,
    members: Vec<MemberVerification>,
    /// Empty until the first split.
    shards: Vec<ShardVerification>,
}

#[derive(Default)]
pub(super) struct LeaderTransfer {
    target: Option<String>,
}

impl Parameters for LeaderTransfer {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add("target", &mut self.target, ErrorCode::BadRequest);
    }
}

#[derive(Serialize, JsonSchema)]
pub(super) struct NewLeader {
    leader: String,
}

#[derive(Default)]
pub(super) struct TaskFailure {
    task_uid: TaskUid,
}

impl Parameters for TaskFailure {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        let code = ErrorCode::InvalidTaskUids;
        fields.add("taskUid", &mut self.task_uid, code).require(ErrorCode::BadRequest);
    }
}

pub(super) async fn check_health(api: &Api, _: &mut Request, _: &Access) -> ApiResult {
    if api.is_shutting_down() {
        return Err(api_error!(ErrorCode::ReplicaUnavailable, "This node is shutting down."));
    }
    api.node.replica().reads.check_health()?;
    respond_ok(&Health { status: "available" })
}

pub(super) async fn check_freshness(
    api: &Api,
    request: &mut Request,
    access: &Access,
) -> ApiResult {
    // Other parameters are ignored, because health checkers append their own.
    let mut parameters = request.head.uri.query().unwrap_or_default().split('&');
    let min_lease_ms = parameters.find_map(|parameter| parameter.strip_prefix("minLeaseMs="));
    let min_lease_ms = parse_integer(min_lease_ms.unwrap_or("0")).map_err(|cause| {
        api_error!(ErrorCode::BadRequest, "Invalid parameter `minLeaseMs`: {cause}")
    })?;
    if !api.node.replica().leases.stays_fresh_for(Duration::from_millis(min_lease_ms)) {
        return Err(api_error!(
            ErrorCode::ReplicaUnavailable,
            "This node has no usable read lease."
        ));
    }
    check_health(api, request, access).await
}

pub(super) async fn get_version(_: &Api, _: &mut Request, _: &Access) -> ApiResult {
    respond_ok(&json!({
        "commitSha": "unknown",
        "commitDate": "unknown",
        "pkgVersion": MEILISEARCH_API_VERSION,
        "lockstepVersion": env!("CARGO_PKG_VERSION"),
    }))
}

pub(super) async fn get_status(api: &Api, _: &mut Request, _: &Access) -> ApiResult {
    respond_ok(&api.call_node(|node| async move { node.get_cluster_status().await }).await)
}

pub(super) async fn get_digest(api: &Api, _: &mut Request, _: &Access) -> ApiResult {
    let position = api.engine.get_version().ok_or_else(build_unavailable_error)?.position;
    respond_ok(&StateDigest {
        last_applied_task_uid: position.map(|position| position.task_uid),
        digest: position.map(|position| position.digest).unwrap_or_default().to_string(),
    })
}

/// Each digest is compared with the log, so members without an `error` agree even when they report
/// different task uids.
pub(super) async fn verify_replicas(api: &Api, _: &mut Request, _: &Access) -> ApiResult {
    let (results, status) = api
        .call_node(|node| async move {
            (node.replica().scrubber.scrub_all_replicas().await, node.get_cluster_status().await)
        })
        .await;
    let members: Vec<_> = (status.members.iter())
        .map(|member| {
            let result = u64::from_str_radix(&member.id, 16).ok().and_then(|id| results.get(&id));
            let result = result.cloned().unwrap_or(Err("joined during verification".to_owned()));
            let position = result.as_ref().ok().copied().flatten();
            MemberVerification {
                name: member.name.clone(),
                shard: member.shard,
                last_applied_task_uid: position.map(|position| position.task_uid),
                digest: position.map(|position| position.digest.to_string()),
                error: result.err(),
            }
        })
        .collect();
    let shards = Vec::from_iter(status.node.shards.iter().map(|shard| {
        let members = members.iter().filter(|member| member.shard == Some(shard.id));
        let verified_count = members.clone().filter(|member| member.error.is_none()).count();
        ShardVerification { id: shard.id, member_count: members.count(), verified_count }
    }));
    let verified = !members.is_empty()
        && members.iter().all(|member| member.error.is_none())
        && shards.iter().all(|shard| shard.member_count > 0);
    respond_ok(&Verification { verified, members, shards })
}

pub(super) async fn remove_member(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let name = request.resource_id.clone();
    let key = request.credential.get_key_identity();
    api.call_node(|node| async move { node.remove_member_with_key(&name, key).await }).await?;
    Ok(build_empty_response(StatusCode::NO_CONTENT))
}

pub(super) async fn transfer_leadership(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let body: LeaderTransfer = request.read_parameters().await?;
    let key = request.credential.get_key_identity();
    let leader = api
        .call_node(|node| async move {
            node.transfer_leadership_with_key(body.target.as_deref(), key).await
        })
        .await?;
    respond_ok(&NewLeader { leader })
}

pub(super) async fn fail_task(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let body: TaskFailure = request.read_parameters().await?;
    let key = request.credential.get_key_identity();
    api.call_node(|node| async move { node.fail_task_with_key(body.task_uid, key).await }).await?;
    Ok(build_empty_response(StatusCode::NO_CONTENT))
}
