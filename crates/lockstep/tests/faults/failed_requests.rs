//! The check that a planned restart has failed no request.

use anyhow::Result;
use lockstep_verify::history::{
    Acknowledgement, Exchange, Failure, History, Read, ReadRequest, Write,
};
use lockstep_verify::model::Operation;
use lockstep_verify::{Cluster, ClusterOptions, Workload};

use crate::create_options;
use crate::disaster_recovery::parse_number_after;

/// If the machine stalls a node for 25 ms, a later write can overtake one of that node, which must
/// then be refused.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OvertakenWrites {
    Allowed,
    Forbidden,
}

/// Starts a cluster whose requests no other test delays beyond their timeouts.
pub(crate) async fn start_exclusive_cluster() -> Result<Cluster> {
    Cluster::start(ClusterOptions { is_exclusive: true, ..create_options() }).await
}

pub(crate) async fn verify_no_request_failed(
    cluster: &mut Cluster,
    workload: Workload,
    overtaken_writes: OvertakenWrites,
) -> Result<()> {
    let recorder = workload.get_recorder();
    cluster.verify_workload(workload).await?;
    let history = recorder.lock_history();
    let (mut failures, mut overtaken_count) = (Vec::new(), 0);
    for write in &history.writes {
        for attempt in &write.attempts {
            if overtaken_writes == OvertakenWrites::Allowed
                && is_overtaken(&history, write, attempt)
            {
                overtaken_count += 1;
            } else {
                failures.extend(format_failure(&history, "write", attempt));
            }
        }
    }
    let write_count = history.writes.len();
    assert!(
        overtaken_count <= write_count / 20,
        "{overtaken_count} of {write_count} writes were overtaken"
    );
    failures.extend(history.reads.iter().filter_map(|Read { request, exchange }| {
        let ReadRequest { min_task_uid, is_local, .. } = request;
        let kind = format!("read (min_task_uid {min_task_uid:?}, is_local {is_local})");
        format_failure(&history, &kind, exchange)
    }));
    failures.extend(
        history.task_reads.iter().filter_map(|it| format_failure(&history, "task read", it)),
    );
    failures.sort();
    let first_failures = failures[..failures.len().min(5)].join("\n");
    assert!(failures.is_empty(), "{} requests failed, first:\n{first_failures}", failures.len());
    Ok(())
}

fn format_failure<T>(history: &History, kind: &str, exchange: &Exchange<T>) -> Option<String> {
    let Exchange { node, sent_at, received_at, result } = exchange;
    // A refused connection carries no request, so a load balancer uses another node.
    let failure = result.as_ref().err().filter(|failure| **failure != Failure::NotConnected)?;
    let (time, duration_ms) = (history.format_time(*sent_at), (received_at - sent_at) / 1000);
    Some(format!("{time} {kind} on {node}, after {duration_ms} ms: {failure:?}"))
}

fn list_indexes(write: &Write) -> [usize; 2] {
    match write.operation {
        Operation::Swap { other_index } => [write.index, other_index],
        _ => [write.index; 2],
    }
}

/// `None` if the write conflicts with every other one on its indexes.
fn get_ids(write: &Write) -> Option<&[u32]> {
    match &write.operation {
        Operation::Replace { ids }
        | Operation::UpdatePrices { ids }
        | Operation::UpdateThroughArray { ids }
        | Operation::Delete { ids } => Some(ids),
        _ => None,
    }
}

/// Whether `attempt` was refused for the task of a conflicting write that was sent after it, and before
/// that refusal.
fn is_overtaken(history: &History, write: &Write, attempt: &Exchange<Acknowledgement>) -> bool {
    let Err(Failure::Status { status: 409, message, .. }) = &attempt.result else { return false };
    let Ok(task_uid) = parse_number_after(message, "because task ") else { return false };
    history.writes.iter().any(|other| {
        other.get_acknowledgement().is_some_and(|(_, it)| it.task_uid == task_uid)
            && (attempt.sent_at + 1..attempt.received_at).contains(&other.attempts[0].sent_at)
            && list_indexes(other).iter().any(|index| list_indexes(write).contains(index))
            && (get_ids(write).zip(get_ids(other)))
                .is_none_or(|(left, right)| left.iter().any(|id| right.contains(id)))
    })
}
