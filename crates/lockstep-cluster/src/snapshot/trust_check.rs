//! Refuses `cluster trust-disk` if the voters' logs end before every checkpoint of another shard.
//!
//! An index cannot return to an earlier batch, and the voters have no copy of another shard. Such a fork
//! would therefore lose the whole shard, and not only the tasks after the disk image.

use std::sync::Arc;

use lockstep_runtime::{Lane, Request};
use lockstep_tasks::{FIRST_SHARD, TaskState};
use lockstep_types::{ApiError, AppliedPosition, ErrorCode, NodeId};
use serde::{Deserialize, Serialize};

use crate::replica::{
    DigestCheck, ReplicaContext, ReplicaState, Restore, join_member_names, verify_position,
};

/// The first cluster version in which every member answers [`DescribeCheckpoints`].
const TRUST_CHECK_VERSION: u32 = 5;

#[derive(Serialize, Deserialize)]
struct DescribeCheckpoints;

#[derive(Serialize, Deserialize)]
struct CheckpointDescription {
    last_log_index: Option<u64>,
    /// The next and the fallback checkpoint, each with the log index that started its batch.
    checkpoints: Vec<(AppliedPosition, u64)>,
}

impl Request for DescribeCheckpoints {
    type Response = CheckpointDescription;
    const SERVICE: &'static str = "snapshot.describe_checkpoints";
    const LANE: Lane = Lane::Control;
}

/// Estimates the index if `state` has no record of the batch. `last_log_index` is that of this node.
fn find_start_index(state: &TaskState, position: AppliedPosition, last_log_index: u64) -> u64 {
    match state.get_replay_batch(position.batch_uid) {
        Some(batch) => batch.log_index,
        None if state.last_started_batch_uid() < Some(position.batch_uid) => last_log_index + 1,
        None => state.retention().floor_log_index.unwrap_or(0),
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
        let last_log_index = consensus.get_log_status().last_index;
        let checkpoints = consensus.read_state(|state| {
            // The node checkpoints each finished batch also without a leader, possibly during the request.
            let finished = state.last_finished_position();
            let newest = committed.into_iter().chain(finished).max_by_key(|it| it.batch_uid);
            let newest = newest.filter(|_| committed.is_some() || is_loading);
            let positions = newest.into_iter().chain(fallback);
            positions
                .map(|it| (it, find_start_index(state, it, last_log_index.unwrap_or(0))))
                .collect()
        });
        CheckpointDescription { last_log_index, checkpoints }
    }

    /// Members that do not answer prove nothing, so the operator's word decides for them.
    pub async fn check_shard_checkpoints(&self) -> Result<(), ApiError> {
        let consensus = &self.context.consensus;
        let is_supported = consensus.read_state(|state| {
            state.is_sharded() && state.cluster_version() >= TRUST_CHECK_VERSION
        });
        if !is_supported || consensus.get_quorum_status().is_verified {
            return Ok(());
        }
        let timeout = self.context.config.lease_duration;
        let replies = self.context.call_members(&DescribeCheckpoints, timeout).await;
        let (view, get_reply) =
            (consensus.get_view(), |id: &NodeId| replies.get(id)?.as_ref().ok());
        let voter_replies = view.voter_sets.iter().flatten().filter_map(get_reply);
        let last_log_index = voter_replies.filter_map(|reply| reply.last_log_index).max();
        let lost_shard = consensus.read_state(|state| {
            state.list_shards().filter(|shard| *shard != FIRST_SHARD).find_map(|shard| {
                let floor = state.get_shard_floor(shard).unwrap_or(0);
                let mut ahead_ids = Vec::new();
                for id in state.list_shard_node_ids(shard) {
                    for &(position, index) in get_reply(&id).iter().flat_map(|it| &it.checkpoints) {
                        match verify_position(state, position) {
                            _ if position.batch_uid < floor => {}
                            DigestCheck::Matches => return None,
                            DigestCheck::Unfinished if Some(index) <= last_log_index => {
                                return None;
                            }
                            _ => ahead_ids.push(id),
                        }
                    }
                }
                (!ahead_ids.is_empty()).then_some((shard, ahead_ids))
            })
        });
        let Some((shard, ahead_ids)) = lost_shard else { return Ok(()) };
        let message = format!(
            "The disk of `{}` was not trusted: the indexes of shard {shard} on {} hold tasks that \
             no running voter has, so the cluster would lose that whole shard. Start the other \
             voters and the other members of that shard, or restore a backup. To give the shard \
             up, stop its members first.",
            self.context.name,
            join_member_names(&view, &ahead_ids)
        );
        Err(ApiError::new(ErrorCode::BadRequest, message))
    }
}
