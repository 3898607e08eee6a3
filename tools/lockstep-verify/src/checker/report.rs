//! The result of a check: violations, and counts that show what the history covered.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use crate::history::{Failure, History};

const DISPLAYED_VIOLATIONS_PER_CHECK: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// P1: an acknowledged task is in the final listing, as it was acknowledged.
    Durability,
    /// P1: a write produces at most one task, and every task comes from a write.
    ExactlyOnce,
    /// P1: a write sent after a task was observed gets a higher uid.
    RealTimeOrder,
    /// A write that `GET /cluster` listed as queued precedes conflicting writes that were sent later.
    QueueOrder,
    /// A write whose client had timed out is not registered after a later conflicting write.
    AbandonedWrite,
    /// P1: a task's status and deletion count equal the model's.
    TaskOutcome,
    /// A repeated idempotency key returns the original 202, or 422 for another request.
    Idempotency,
    /// P2: task and batch objects are equal on all nodes and never change once finished.
    ListingAgreement,
    /// P2: uids are consecutive, enqueue times monotonic and batches contiguous.
    ListingOrder,
    /// A task read that is not stale includes every earlier acknowledgement and finish report.
    ListingFreshness,
    /// P3: an answer equals the model's at exactly its `lastAppliedTaskUid`.
    Answer,
    /// P3: `lastAppliedTaskUid` is at least `minTaskUid`.
    MinTaskUid,
    /// P4: a write that got 4xx or 503 never becomes a task, other than one that
    /// failed with `shard_unavailable`.
    RefusedWrite,
    /// P4: a minority, of the voters or of a shard, acknowledges no new write.
    MinorityWrite,
    /// P4: an answer includes every task acknowledged `stalenessMs` before the request.
    StalenessBound,
    /// P5: an answer with `stale: false` includes every task that was reported as finished.
    StaleFlag,
    /// A node that reaches a lease holder gives no stale answer, except to a local read.
    NewestState,
    /// A connected majority makes progress, and a minority serves stale reads.
    Progress,
    /// While a shard is down, no request that needs only working members is refused for it.
    ShardIsolation,
    /// A shard that is down delays the writes to other shards once, for under 10 s.
    ShardDelay,
    /// All nodes end with the same digest.
    Convergence,
    /// Statuses, error codes, headers and `Lockstep-Read` follow the API.
    Contract,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub check: Check,
    pub description: String,
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    pub acknowledged_write_count: usize,
    pub answered_read_count: usize,
    pub stale_read_count: usize,
    /// Failed requests by kind and cause, such as `write 503 no_quorum`.
    pub failure_counts: BTreeMap<String, usize>,
    /// The longest interval between two consecutive acknowledgements.
    pub longest_write_gap: Duration,
    /// The longest time from sending a write to its 503 response.
    pub slowest_refusal: Duration,
    /// The longest time until an expectation of availability was met.
    pub longest_expectation: Duration,
    /// How long each outage of a shard delayed the writes to other shards.
    pub shard_delays: Vec<Duration>,
}

impl Report {
    pub(super) fn summarize(history: &History) -> Self {
        let mut report = Self::default();
        for write in &history.writes {
            report.acknowledged_write_count += usize::from(write.get_acknowledgement().is_some());
            for attempt in &write.attempts {
                report.count_failure("write", &attempt.result);
                if let Err(Failure::Status { status: 503, .. }) = attempt.result {
                    let duration = Duration::from_micros(attempt.received_at - attempt.sent_at);
                    report.slowest_refusal = report.slowest_refusal.max(duration);
                }
            }
        }
        let gaps = history.list_write_gaps().into_iter().map(|(_, duration)| duration);
        report.longest_write_gap = gaps.max().unwrap_or_default();
        let waits = history.expectations.iter().map(|interval| interval.end - interval.start);
        report.longest_expectation = Duration::from_micros(waits.max().unwrap_or_default());
        for read in &history.reads {
            report.count_failure("read", &read.exchange.result);
            if let Ok(response) = &read.exchange.result {
                report.answered_read_count += 1;
                report.stale_read_count += usize::from(response.is_stale);
            }
        }
        for exchange in &history.task_reads {
            report.count_failure("task read", &exchange.result);
        }
        report
    }

    fn count_failure<T>(&mut self, kind: &str, result: &Result<T, Failure>) {
        let cause = match result {
            Ok(_) => return,
            Err(Failure::NotConnected) => "not connected",
            Err(Failure::NoResponse) => "no response",
            Err(Failure::Malformed(_)) => "malformed",
            Err(Failure::Status { status, code, .. }) => &format!("{status} {code}"),
        };
        *self.failure_counts.entry(format!("{kind} {cause}")).or_default() += 1;
    }

    pub(super) fn add_violation(&mut self, check: Check, description: String) {
        self.violations.push(Violation { check, description });
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} violations, {} acknowledged writes, {} answered reads ({} stale), longest write \
             gap {:.2?}, slowest 503 {:.2?}, slowest recovery {:.2?}, failed requests {:?}",
            self.violations.len(),
            self.acknowledged_write_count,
            self.answered_read_count,
            self.stale_read_count,
            self.longest_write_gap,
            self.slowest_refusal,
            self.longest_expectation,
            self.failure_counts,
        )?;
        if !self.shard_delays.is_empty() {
            write!(formatter, ", delays by lost shards {:.2?}", self.shard_delays)?;
        }
        let mut descriptions_by_check = BTreeMap::<_, Vec<_>>::new();
        for violation in &self.violations {
            descriptions_by_check.entry(violation.check).or_default().push(&violation.description);
        }
        for (check, descriptions) in descriptions_by_check {
            write!(formatter, "\n{check:?}: {} violations", descriptions.len())?;
            for description in descriptions.iter().take(DISPLAYED_VIOLATIONS_PER_CHECK) {
                write!(formatter, "\n  {description}")?;
            }
        }
        Ok(())
    }
}
