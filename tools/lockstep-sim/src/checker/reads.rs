//! What a search on a node would return (P5, I3, I13 to I15).
//!
//! A paused node is checked too, as if it resumed and answered before handling anything else.

use std::sync::Arc;
use std::time::Duration;

use lockstep_cluster::Node;

use super::Checker;
use crate::engine::{ModelEngine, Version};
use crate::host::STEP_DURATION;

#[derive(Default)]
pub struct ReadObservation {
    version: Arc<Version>,
    pub serving_since: Option<Duration>,
    pub running_step_count: u64,
    /// The step at which the node had applied a digest that contradicts its version.
    contradiction_step: Option<u64>,
}

pub(super) fn check_search(
    checker: &mut Checker,
    node: &Node,
    engine: &ModelEngine,
    observation: &mut ReadObservation,
) {
    let Some(version) = engine.get_version() else { return };
    let Some(freshness) = node.replica().leases.get_freshness(version.position.as_ref()) else {
        observation.contradiction_step = None;
        return;
    };
    let (task_count, finished_count) = (version.records.len(), checker.history.finished_count);
    assert!(
        freshness.stale || task_count >= finished_count,
        "I13: a fresh search lacks finished task {task_count}"
    );
    if let Some(uid) =
        checker.last_created_key_uid.as_ref().filter(|_| node.replica().leases.is_fresh())
    {
        let has_key = node.read_state(|state| state.api_keys().any(|key| key.uid == *uid));
        assert!(has_key, "I13: a fresh node lacks an acknowledged API key change");
    }
    // Only the wall clock can measure the age of a task from before the node started.
    if let Some(time) = checker.writes.find_acknowledgement_time(task_count as u64)
        && (Some(time) > observation.serving_since || !checker.has_wall_clock_errors)
    {
        let (age, bound) = (checker.now - time, Duration::from_millis(freshness.staleness_ms));
        assert!(
            age <= bound + STEP_DURATION,
            "P4: a search with staleness {bound:?} lacks a task acknowledged {age:?} ago"
        );
    }
    // The expected records of finished tasks are final, so one check of them is enough.
    if !Arc::ptr_eq(&version, &observation.version)
        && check_records(checker, node, &version, freshness.stale, observation)
        && task_count <= finished_count
    {
        observation.version = version;
    }
}

/// Returns whether every record is the expected one. An injected divergence in a stale answer, or a
/// task that an operator has failed since, may be visible until the node can know about it.
fn check_records(
    checker: &Checker,
    node: &Node,
    version: &Version,
    is_stale: bool,
    observation: &mut ReadObservation,
) -> bool {
    let tasks = &checker.history.tasks;
    assert!(version.records.len() <= tasks.len(), "I3: a search shows an uncommitted task");
    let is_decided = version.records.len() <= checker.history.decided_count;
    assert!(is_decided, "503: a search shows a task that may still be aborted");
    let mut records = version.records.iter().zip(tasks).enumerate();
    let Some((uid, (record, task))) =
        records.find(|(_, (record, task))| **record != task.get_record())
    else {
        observation.contradiction_step = None;
        return true;
    };
    let is_injected = record.content.is_some_and(|hash| checker.injected_contents.contains(&hash));
    if is_injected {
        assert!(is_stale, "I15: a fresh search shows a wrong result of task {uid}");
    } else {
        assert!(task.is_superseded_record(*record), "I14: task {uid} has the wrong effect");
        let is_allowed = is_stale || uid >= checker.history.finished_count;
        assert!(is_allowed, "P5: a fresh search shows task {uid}, which finished as failed");
    }
    // The log holds digests only from the retention floor to the last finished batch.
    let is_known = node.read_state(|state| {
        let floor = state.retention().floor.map(|floor| floor.batch_uid);
        floor <= version.position.map(|position| position.batch_uid)
            && state.last_finished_position().is_some_and(|last| last.task_uid >= uid as u64)
    });
    let step = observation.running_step_count;
    observation.contradiction_step =
        is_known.then(|| observation.contradiction_step.unwrap_or(step));
    // A step can end between applying the entry and running the task that compares digests.
    assert!(
        observation.contradiction_step.is_none_or(|first_step| first_step == step),
        "I15: a replica answers although it disagrees with the logged digest of task {uid}"
    );
    false
}
