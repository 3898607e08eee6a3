//! Decides whether `FailTask` could revert a task that fresh answers have included.
//!
//! A replica confirms an unfinished task only if a second one has applied it too, or if it is the
//! only voter. The leader asks every member what it has done with the task. The question *fences*
//! the task: the receiver then leaves its confirmation to the log. A majority of the voters has
//! stored every confirmation, so the answers reveal it even if those two replicas have forgotten it.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_runtime::{Lane, Request};
use lockstep_types::TaskUid;
use serde::{Deserialize, Serialize};

use crate::replica::ReplicaContext;

/// The wait for the members' answers to [`FenceTask`]. It is well below the write timeout.
const FENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// What one member has done with an unfinished task.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum TaskExposure {
    NeverApplied,
    /// It has applied the task, so a peer may have used its result as a confirmation.
    Unconfirmed,
    /// It does not answer, or one of its earlier processes may have confirmed the task.
    Unknown,
    /// It has stored that two replicas have applied the task.
    Reported,
    Confirmed,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FenceTask(pub TaskUid);

impl Request for FenceTask {
    type Response = TaskExposure;
    const SERVICE: &'static str = "replica.fence_task";
    const LANE: Lane = Lane::Control;
}

/// Fences `task_uid` on every member that answers. The error explains why it must not be failed.
pub(crate) async fn fence_task(context: &ReplicaContext, task_uid: TaskUid) -> Result<(), String> {
    let responses = context.call_members(&FenceTask(task_uid), FENCE_TIMEOUT).await;
    if responses.values().any(|response| matches!(response, Ok(TaskExposure::Confirmed))) {
        return Err("replicas have applied it, and searches already show it".into());
    }
    if responses.values().any(|response| matches!(response, Ok(TaskExposure::Reported))) {
        return Err("replicas have applied it, and searches may have shown it. If no replica can \
                    apply it again, run `lockstep cluster recover` first"
            .into());
    }
    let view = context.consensus.get_view();
    // A node that has lost its disk has two ids, and answers for both.
    let mut exposures = BTreeMap::new();
    // An idle spare has applied nothing under its id, and makes no attempt that would end its doubt.
    let is_idle = |id| context.consensus.read_state(|state| state.is_idle_spare(id)) == Some(true);
    for (id, member) in view.members.iter().filter(|(id, _)| !is_idle(**id)) {
        let exposure = exposures.entry(member.name.as_str()).or_insert(TaskExposure::Unknown);
        if let Some(Ok(response)) = responses.get(id) {
            *exposure = *response;
        }
    }
    exposures.retain(|_, exposure| *exposure != TaskExposure::NeverApplied);
    let has_single_voter = view.voter_sets.iter().any(|voters| voters.len() == 1);
    let includes_voter = |name| view.find_member_ids(name).iter().any(|id| view.is_voter(*id));
    let has_enough_results =
        exposures.len() >= 2 || (has_single_voter && exposures.keys().copied().any(includes_voter));
    exposures.retain(|_, exposure| *exposure == TaskExposure::Unknown);
    if exposures.is_empty() || !has_enough_results {
        return Ok(());
    }
    Err(format!(
        "searches may have shown it on `{}`, which did not answer or may have applied it before a \
         restart. Start the stopped members or remove them with `lockstep cluster remove`, and let \
         the others retry the task for {:?}",
        Vec::from_iter(exposures.into_keys()).join("`, `"),
        context.config.replay_progress_timeout
    ))
}
