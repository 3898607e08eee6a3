//! Checks a recorded history against every promise. It is a pure function of the history and
//! shares no code with the server.
//!
//! The final task listing gives the total order of writes, so no search over orders is needed.

mod availability;
mod listings;
mod ordering;
mod reads;
mod report;
mod routing;
mod shards;
#[cfg(test)]
mod tests;
mod writes;

pub(crate) use self::availability::find_missing_progress;
pub use self::report::{Check, Report, Violation};
use crate::client::is_task_finished;
use crate::history::{Exchange, History, Timestamp};

pub fn check_history(history: &History) -> Report {
    let mut report = Report::summarize(history);
    let Some(reference) = history.final_states.first() else {
        report.add_violation(Check::Convergence, "the history has no final state".to_owned());
        return report;
    };
    let acknowledgements = history.writes.iter().filter_map(|write| write.get_acknowledgement());
    let finish_reports = history.task_reads.iter().filter_map(|exchange| {
        let task =
            exchange.result.as_ref().ok()?.tasks.iter().find(|task| is_task_finished(task))?;
        Some((exchange.received_at, task["uid"].as_u64()?))
    });
    let mut checker = Checker {
        history,
        tasks: &reference.tasks,
        acknowledged: Timeline::new(acknowledgements.map(|(time, body)| (time, body.task_uid))),
        finished: Timeline::new(finish_reports),
        report,
    };
    listings::check_final_states(&mut checker, reference);
    listings::check_task_reads(&mut checker);
    let writes_by_uid = writes::check_writes(&mut checker);
    reads::check_reads(&mut checker, &writes_by_uid);
    ordering::check_write_order(&mut checker, &writes_by_uid);
    routing::check_read_routing(&mut checker);
    availability::check_availability(&mut checker);
    checker.report
}

/// What every check reads, and the report to which it adds.
struct Checker<'a> {
    history: &'a History,
    /// The final task listing, indexed by uid.
    tasks: &'a [serde_json::Value],
    acknowledged: Timeline,
    /// Tasks that any node reported as finished.
    finished: Timeline,
    report: Report,
}

impl Checker<'_> {
    fn reject_exchange<T>(&mut self, check: Check, exchange: &Exchange<T>, reason: String) {
        let time = self.history.format_time(exchange.sent_at);
        let duration_ms = exchange.received_at.saturating_sub(exchange.sent_at) / 1000;
        let request = format!("request to {} at {time} ({duration_ms} ms)", exchange.node);
        self.report.add_violation(check, format!("{request}: {reason}"));
    }
}

/// The highest task uid that clients had observed, as a function of time.
struct Timeline(Vec<(Timestamp, u64)>);

impl Timeline {
    fn new(observations: impl Iterator<Item = (Timestamp, u64)>) -> Self {
        let mut observations: Vec<_> = observations.collect();
        observations.sort_unstable();
        observations.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(observations)
    }

    fn get_highest_before(&self, time: Timestamp) -> Option<u64> {
        let count = self.0.partition_point(|&(observed_at, _)| observed_at < time);
        self.0[..count].last().map(|&(_, uid)| uid)
    }
}
