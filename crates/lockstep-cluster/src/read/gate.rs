//! The conditions that the version of one read must meet.

use std::time::Duration;

use lockstep_types::{ApiError, AppliedPosition, ErrorCode, TaskUid};
use tokio::time::Instant;

use super::MinTask;
use crate::lease::{Freshness, LeaseHolder};
use crate::replica::count_tasks;

pub enum VersionCheck {
    Accepted(Freshness),
    /// The version lacks `minTaskUid`, and `minTaskTimeoutMs` has passed.
    Refused(Freshness, ApiError),
    Unsuitable,
}

pub struct ReadGate<'a> {
    pub(super) leases: &'a LeaseHolder,
    pub(super) node_name: &'a str,
    /// `minTaskUid`, and the end of `minTaskTimeoutMs`.
    pub(super) min_task: Option<(TaskUid, Instant)>,
    /// Whether this node no longer waits for `minTaskUid`. Other shards get the rest of the timeout.
    pub(super) has_own_wait_ended: bool,
    /// The number of tasks that the forwarding node could have answered with itself.
    pub(super) min_task_count: u64,
    pub(super) allows_stale: bool,
    pub(super) has_waited: bool,
}

impl ReadGate<'_> {
    /// Whether the read has waited for a task. Such reads are released together, and are not a sign
    /// of overload.
    pub fn has_waited(&self) -> bool {
        self.has_waited
    }

    /// Load the version first, then call this with its position: a lease that is usable for that
    /// version now proves that it was fresh when the request arrived.
    pub fn check_version(&self, position: Option<AppliedPosition>) -> VersionCheck {
        let freshness = self.leases.get_freshness(position.as_ref());
        let Some(freshness) = freshness.filter(|freshness| self.allows_stale || !freshness.stale)
        else {
            return VersionCheck::Unsuitable;
        };
        if count_tasks(position) < self.min_task_count || self.is_waiting_for_task(position) {
            return VersionCheck::Unsuitable;
        }
        match self.check_min_task(position) {
            Ok(()) => VersionCheck::Accepted(freshness),
            Err(error) => VersionCheck::Refused(freshness, error),
        }
    }

    /// Whether the version at `position` lacks `minTaskUid`, and there is time left to wait for it.
    pub(super) fn is_waiting_for_task(&self, position: Option<AppliedPosition>) -> bool {
        self.min_task.is_some_and(|(uid, deadline)| {
            count_tasks(position) <= uid && Instant::now() < deadline && !self.has_own_wait_ended
        })
    }

    pub(super) fn get_remaining_min_task(&self) -> Option<MinTask> {
        self.min_task.map(|(uid, deadline)| MinTask { uid, timeout: deadline - Instant::now() })
    }

    pub(super) fn get_remaining_timeout(&self) -> Duration {
        self.get_remaining_min_task().map_or(Duration::ZERO, |min_task| min_task.timeout)
    }

    pub(super) fn check_min_task(&self, position: Option<AppliedPosition>) -> Result<(), ApiError> {
        let Some((uid, _)) = self.min_task.filter(|(uid, _)| count_tasks(position) <= *uid) else {
            return Ok(());
        };
        let applied =
            position.map_or("no task".into(), |at| format!("tasks up to {}", at.task_uid));
        let message = format!(
            "Task {uid} (`minTaskUid`) was not applied within `minTaskTimeoutMs`: node `{}` has \
             applied {applied}.",
            self.node_name
        );
        Err(ApiError::new(ErrorCode::MinTaskNotApplied, message))
    }
}
