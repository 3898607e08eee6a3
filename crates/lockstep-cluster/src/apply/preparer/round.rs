//! The leader's side of a preparation: it asks every member of the task's shards, and decides when to
//! stop waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_payload::UploadDescriptor;
use lockstep_types::{ApiError, ErrorCode, IndexOperation, NodeId, PayloadRef};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Preparation, PreparationFailure, PreparationPermit, PreparationReply, Preparer, TaskCost,
};
use crate::placement::{Participants, find_placement, wait_for_placement};
use crate::replica::join_member_names;

/// How often the wait is reconsidered, since a dead replica's lease expires without an event.
const HOLDER_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Once a majority has prepared a task, the other lease holders get this much longer, plus the
/// majority's time over `MINORITY_TIME_DIVISOR`. That covers the spread between equal machines.
const MIN_MINORITY_TIME: Duration = Duration::from_millis(20);
const MINORITY_TIME_DIVISOR: u32 = 4;

/// The replies so far. `None` stands for a member that did not answer.
type Replies = BTreeMap<NodeId, Option<PreparationReply>>;

/// What a majority of every voter set has replied.
#[derive(Debug, PartialEq, Eq)]
enum Majority {
    Impossible,
    Undecided,
    /// Some of it has skipped the task. Registering it now would make every later task wait for it.
    Able,
    Prepared,
}

fn find_majority(voter_sets: &[BTreeSet<NodeId>], replies: &Replies) -> Majority {
    use PreparationReply::{Prepared, Skipped};
    let has_majority = |includes: fn(Option<&Option<PreparationReply>>) -> bool| {
        voter_sets.iter().all(|voters| {
            voters.iter().filter(|id| includes(replies.get(id))).count() > voters.len() / 2
        })
    };
    if has_majority(|reply| matches!(reply, Some(Some(Prepared)))) {
        Majority::Prepared
    } else if has_majority(|reply| matches!(reply, Some(Some(Prepared | Skipped)))) {
        Majority::Able
    } else if has_majority(|reply| matches!(reply, None | Some(Some(Prepared | Skipped)))) {
        Majority::Undecided
    } else {
        Majority::Impossible
    }
}

/// Returns the failure that the client is told, given `replies` that leave no majority.
fn select_failure(
    voter_sets: &[BTreeSet<NodeId>],
    mut replies: Replies,
) -> Option<PreparationFailure> {
    replies.retain(|_, reply| reply.is_some());
    let is_definite = find_majority(voter_sets, &replies) == Majority::Impossible;
    match replies.into_values().flatten().filter_map(PreparationReply::into_failure).min()? {
        // The same payload can succeed once the unreachable voters have returned.
        PreparationFailure::Crashed if !is_definite => Some(PreparationFailure::Other(
            "some are unreachable, and others have repeatedly ended while indexing this payload"
                .into(),
        )),
        failure => Some(failure),
    }
}

impl Preparer {
    /// Has the replicas prepare a stored payload before its `RegisterTask` is proposed. Fails if no
    /// majority can, or one of its shards is suspended. A replica that is too far behind to try does not
    /// count against the write. The caller keeps the permit while it registers the task, so that every
    /// replica applies it before the next preparation of its queue.
    pub async fn prepare_on_replicas(
        &self,
        operation: &IndexOperation,
        (upload, payload): (&UploadDescriptor, PayloadRef),
        cost: TaskCost,
    ) -> Result<PreparationPermit, ApiError> {
        self.check_shards_are_available(operation)?;
        let mut placement = wait_for_placement(&self.context, operation).await;
        let permit = self.admit_preparation(operation, upload, payload).await;
        let deadline = Instant::now() + self.context.config.preparation_timeout;
        loop {
            let preceding_task_uid =
                self.context.consensus.read_state(|state| state.last_task_uid());
            let request = Preparation {
                operation: operation.clone(),
                payload,
                preceding_task_uid,
                cost,
                placement,
            };
            let Err(failure) = self.run_round(&request, deadline).await else { return Ok(permit) };
            self.check_shards_are_available(operation)?;
            match failure {
                // A deletion frees space, so it runs without a preparation that does not fit.
                Some(PreparationFailure::NoSpace) if is_deletion(operation) => return Ok(permit),
                Some(failure) => return Err(build_refusal(failure)),
                None if Instant::now() >= deadline => return Ok(permit),
                None => sleep(RETRY_DELAY).await,
            }
            placement = wait_for_placement(&self.context, operation).await;
        }
    }

    fn check_shards_are_available(&self, operation: &IndexOperation) -> Result<(), ApiError> {
        self.context.consensus.read_state(|state| state.check_shards_are_available(operation, None))
    }

    /// Fails once the replies leave no majority, a shard is suspended, or the placement changes.
    async fn run_round(
        &self,
        request: &Preparation,
        mut deadline: Instant,
    ) -> Result<(), Option<PreparationFailure>> {
        let (view, started_at) = (self.context.consensus.get_view(), Instant::now());
        let participants = (self.context.consensus)
            .read_state(|state| Participants::new(state, &view, &request.operation));
        let member_ids = &participants.member_ids;
        let call_timeout = self.context.config.preparation_timeout + HOLDER_CHECK_INTERVAL;
        let call_member = async |id: NodeId, delay: Option<Duration>| {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            let address = &view.members[&id].address;
            (id, self.context.endpoint.call(address, request, call_timeout).await.ok())
        };
        let mut calls =
            FuturesUnordered::from_iter(member_ids.iter().map(|id| call_member(*id, None)));
        let (mut replies, is_large) = (Replies::new(), request.cost == TaskCost::Large);
        loop {
            self.check_shards_are_available(&request.operation).map_err(|_| None)?;
            if find_placement(&self.context, &request.operation) != request.placement {
                return Err(None);
            }
            let mut holders = self.leases.list_other_holders();
            holders.extend(self.leases.is_fresh().then_some(view.node_id));
            let pending = BTreeSet::from_iter(
                member_ids.iter().filter(|id| holders.contains(id) && !replies.contains_key(id)),
            );
            // If no replica can apply tasks, a large one holds up none that could proceed.
            let is_any_prepared =
                replies.values().flatten().any(|it| *it == PreparationReply::Prepared);
            let required_sets = participants.list_required_sets(&holders);
            match find_majority(&required_sets, &replies) {
                Majority::Impossible => return Err(select_failure(&required_sets, replies)),
                Majority::Prepared if pending.is_empty() => return Ok(()),
                Majority::Able if pending.is_empty() && !(is_large && is_any_prepared) => {
                    return Ok(());
                }
                Majority::Prepared => {
                    let minority_time =
                        MIN_MINORITY_TIME + started_at.elapsed() / MINORITY_TIME_DIVISOR;
                    deadline = deadline.min(Instant::now() + minority_time);
                }
                Majority::Able | Majority::Undecided => {}
            }
            if Instant::now() >= deadline {
                let (members, elapsed) = (join_member_names(&view, pending), started_at.elapsed());
                if is_large {
                    tracing::info!(
                        members,
                        ?elapsed,
                        "registering a task that some members have not prepared"
                    );
                }
                return Ok(());
            }
            let check_time = deadline.min(Instant::now() + HOLDER_CHECK_INTERVAL);
            if let Ok(Some((id, reply))) = timeout_at(check_time, calls.next()).await {
                // A large task waits until a majority has caught up and prepared it.
                let is_required = participants.may_be_required(id);
                if reply == Some(PreparationReply::Skipped) && is_large && is_required {
                    calls.push(call_member(id, Some(RETRY_DELAY)));
                }
                replies.insert(id, reply);
            }
        }
    }
}

fn is_deletion(operation: &IndexOperation) -> bool {
    matches!(
        operation,
        IndexOperation::DeleteDocumentsById { .. } | IndexOperation::DeleteDocumentsByFilter { .. }
    )
}

fn build_refusal(failure: PreparationFailure) -> ApiError {
    let (code, cause) = match failure {
        PreparationFailure::NoSpace => {
            (ErrorCode::NoSpaceLeftOnDevice, "its result does not fit on their disks".to_owned())
        }
        PreparationFailure::Crashed => (
            ErrorCode::PayloadTooLarge,
            "they have repeatedly ended while indexing this payload, most likely for lack of \
             memory. Send it in smaller parts, or give the nodes more memory"
                .to_owned(),
        ),
        PreparationFailure::Other(cause) => (ErrorCode::NoQuorum, cause),
    };
    let message =
        format!("The write was not registered, because too few voters can prepare it: {cause}.");
    ApiError::new(code, message)
}

#[cfg(test)]
mod tests {
    use super::PreparationReply::{Prepared, Skipped};
    use super::*;

    #[test]
    fn crashes_of_a_minority_do_not_blame_the_payload() {
        let build_crash = || Some(PreparationReply::Failed(PreparationFailure::Crashed));
        for (third_reply, expected) in
            [(None, ErrorCode::NoQuorum), (build_crash(), ErrorCode::PayloadTooLarge)]
        {
            let replies =
                Replies::from_iter((1..).zip([Some(Prepared), build_crash(), third_reply]));
            let failure = select_failure(&[BTreeSet::from([1, 2, 3])], replies).unwrap();
            assert_eq!(build_refusal(failure).code, expected);
        }
    }

    #[test]
    fn a_replica_that_skips_a_task_neither_refuses_it_nor_hastens_its_registration() {
        for (replies, expected) in [
            (vec![Some(Prepared)], Majority::Undecided),
            (vec![Some(Prepared), Some(Skipped)], Majority::Able),
            (vec![Some(Prepared), Some(Skipped), None], Majority::Able),
            (vec![Some(Prepared), Some(Prepared)], Majority::Prepared),
            (vec![Some(Prepared), None, None], Majority::Impossible),
        ] {
            let replies = Replies::from_iter((1..).zip(replies));
            assert_eq!(find_majority(&[BTreeSet::from([1, 2, 3])], &replies), expected);
        }
    }
}
