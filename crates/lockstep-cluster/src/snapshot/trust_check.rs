//! Refuses `cluster trust-disk` if the voters' logs end before every checkpoint of another shard.
//!
//! An index cannot return to an earlier batch, and the voters have no copy of another shard. Such a fork
//! would therefore lose the whole shard, and not only the tasks after the disk image.
//!
//! The history continues from the newest log of the running voters. So that voter makes the check, on
//! the task state after its whole log. The trusted disk may predate any shard, member, floor or version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lockstep_runtime::{Lane, Request};
use lockstep_tasks::{FIRST_SHARD, LogPosition, TaskState};
use lockstep_types::{ApiError, AppliedPosition, ErrorCode, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::replica::{
    DigestCheck, ReplicaContext, ReplicaState, Restore, join_member_names, verify_position,
};

/// The first cluster version in which every member answers [`DescribeCheckpoints`].
const TRUST_CHECK_VERSION: u32 = 5;
/// The timeout of [`CheckShardCheckpoints`] in lease periods. Each node waits one for silent members.
const CHECK_TIMEOUT_LEASE_COUNT: u32 = 4;

#[derive(Serialize, Deserialize)]
struct DescribeCheckpoints;

#[derive(Serialize, Deserialize)]
struct CheckpointDescription {
    last_log_position: Option<LogPosition>,
    /// Whether the node's task state has shards and [`TRUST_CHECK_VERSION`].
    requires_check: bool,
    /// By the node's own log.
    shard: Option<ShardId>,
    /// The next and the fallback checkpoint, each with the log entry that started its batch.
    checkpoints: Vec<(AppliedPosition, Option<LogPosition>)>,
}

impl Request for DescribeCheckpoints {
    type Response = CheckpointDescription;
    const SERVICE: &'static str = "snapshot.describe_checkpoints";
    const LANE: Lane = Lane::Control;
}

/// Only a voter that has answered [`DescribeCheckpoints`] gets it.
#[derive(Serialize, Deserialize)]
struct CheckShardCheckpoints {
    /// The node that the operator wants to trust.
    trusted_name: String,
}

impl Request for CheckShardCheckpoints {
    type Response = Result<(), ApiError>;
    const SERVICE: &'static str = "snapshot.check_shard_checkpoints";
    const LANE: Lane = Lane::Control;
}

/// Returns an upper bound if `state` has released the batch, and `None` if it has not started it.
fn find_start_index(state: &TaskState, position: AppliedPosition) -> Option<u64> {
    match state.get_replay_batch(position.batch_uid) {
        Some(batch) => Some(batch.log_index),
        None if state.last_started_batch_uid() < Some(position.batch_uid) => None,
        None => state.retention().floor_log_index,
    }
}

pub(crate) struct TrustCheck {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
}

impl TrustCheck {
    pub fn new(context: Arc<ReplicaContext>, state: Arc<ReplicaState>) -> Arc<Self> {
        let check = Arc::new(Self { context, state });
        check.context.register_service(&check, Self::handle_description_request);
        check.context.register_service(&check, Self::handle_check_request);
        check
    }

    async fn handle_description_request(
        self: Arc<Self>,
        _: DescribeCheckpoints,
    ) -> CheckpointDescription {
        let ReplicaContext { consensus, engine, .. } = &*self.context;
        let is_loading =
            self.state.get_progress().pending_restore == Some(Restore::FromLocalCheckpoint);
        let committed = engine.get_committed_checkpoint().map(|checkpoint| checkpoint.position);
        let fallback = engine.get_fallback_checkpoint().map(|checkpoint| checkpoint.position);
        let (requires_check, start_indexes) = consensus.read_state(|state| {
            // The node checkpoints each finished batch also without a leader, possibly during the request.
            let finished = state.last_finished_position();
            let newest = committed.into_iter().chain(finished).max_by_key(|it| it.batch_uid);
            let newest = newest.filter(|_| committed.is_some() || is_loading);
            let positions = newest.into_iter().chain(fallback);
            (
                state.is_sharded() && state.cluster_version() >= TRUST_CHECK_VERSION,
                Vec::from_iter(positions.map(|it| (it, find_start_index(state, it)))),
            )
        });
        let checkpoints = (start_indexes.into_iter())
            .map(|(it, index)| (it, index.and_then(|index| consensus.find_log_position(index))))
            .collect();
        let (last_log_position, shard) =
            (consensus.get_last_log_position(), self.context.get_own_shard());
        CheckpointDescription { last_log_position, requires_check, shard, checkpoints }
    }

    async fn handle_check_request(
        self: Arc<Self>,
        request: CheckShardCheckpoints,
    ) -> Result<(), ApiError> {
        self.check_on_newest_voter(&request).await
    }

    /// Members that do not answer prove nothing, so the operator's word decides for them.
    pub async fn check_shard_checkpoints(&self) -> Result<(), ApiError> {
        if self.context.consensus.get_quorum_status().is_verified {
            return Ok(());
        }
        let request = CheckShardCheckpoints { trusted_name: self.context.name.clone() };
        self.check_on_newest_voter(&request).await
    }

    async fn check_on_newest_voter(&self, request: &CheckShardCheckpoints) -> Result<(), ApiError> {
        let ReplicaContext { consensus, config, endpoint, .. } = &*self.context;
        let view = consensus.get_view();
        let replies = self.context.call_members(&DescribeCheckpoints, config.lease_duration).await;
        let descriptions = BTreeMap::from_iter(
            replies.into_iter().filter_map(|(id, reply)| Some((id, reply.ok()?))),
        );
        let own_log_position = consensus.get_last_log_position();
        let newer_voter = (descriptions.iter())
            .filter(|(id, it)| view.is_voter(**id) && it.last_log_position > own_log_position)
            .max_by_key(|(_, it)| it.last_log_position)
            .and_then(|(id, _)| view.members.get(id));
        let refuse = |code, cause| {
            let message =
                format!("The disk of `{}` was not trusted: {cause}", request.trusted_name);
            Err(ApiError::new(code, message))
        };
        if let Some(voter) = newer_voter {
            let timeout = config.lease_duration * CHECK_TIMEOUT_LEASE_COUNT;
            return endpoint.call(&voter.address, request, timeout).await.unwrap_or_else(|_| {
                let cause = format!("`{}` has a newer log, and did not answer.", voter.name);
                refuse(ErrorCode::ReplicaUnavailable, cause)
            });
        }
        if !descriptions.values().any(|description| description.requires_check) {
            return Ok(());
        }
        let state = consensus.compute_state_after_log();
        let lost_shard = (state.list_shards().filter(|shard| *shard != FIRST_SHARD))
            .map(|shard| (shard, self.list_unusable_holders(&state, shard, &descriptions)))
            .find(|(_, ids)| !ids.is_empty());
        let Some((shard, ids)) = lost_shard else { return Ok(()) };
        let cause = format!(
            "the indexes of shard {shard} on {} hold tasks that no running voter has, so the \
             cluster would lose that whole shard. Start the other voters and the other members of \
             that shard, or restore a backup. To give the shard up, stop its members first.",
            join_member_names(&view, &ids)
        );
        refuse(ErrorCode::BadRequest, cause)
    }

    /// Returns the nodes whose checkpoints of `shard` belong to a lost history, or none if one member's
    /// checkpoint continues `state`.
    fn list_unusable_holders(
        &self,
        state: &TaskState,
        shard: ShardId,
        descriptions: &BTreeMap<NodeId, CheckpointDescription>,
    ) -> BTreeSet<NodeId> {
        let (floor, member_ids) =
            (state.get_shard_floor(shard).unwrap_or(0), state.list_shard_node_ids(shard));
        let is_logged = |start: LogPosition| {
            self.context.consensus.find_log_position(start.index) == Some(start)
        };
        let mut holder_ids = BTreeSet::new();
        for (id, description) in descriptions {
            // A spare whose assignment is lost erases its index.
            let is_member = member_ids.contains(id);
            if !is_member && description.shard != Some(shard) {
                continue;
            }
            for &(position, start) in &description.checkpoints {
                let continues_log = match verify_position(state, position) {
                    _ if position.batch_uid < floor => continue,
                    DigestCheck::Matches => true,
                    DigestCheck::Unfinished => start.is_some_and(is_logged),
                    DigestCheck::Differs | DigestCheck::BelowFloor => false,
                };
                if is_member && continues_log {
                    return BTreeSet::new();
                }
                holder_ids.insert(*id);
            }
        }
        holder_ids
    }
}
