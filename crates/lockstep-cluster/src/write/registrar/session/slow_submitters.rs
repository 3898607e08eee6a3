//! Limits how long the writes of a slow node delay conflicting writes of other nodes.
//!
//! A write holds its position while the leader waits for its submitter. Each submitter may delay
//! other writes in that way for [`MAX_TOTAL_DELAY`]. After that its overdue writes are refused
//! whenever another write waits for them.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_tasks::RequestId;
use lockstep_types::ApiError;
use tokio::time::{Instant, timeout};

use super::Session;
use super::jobs::JobResult;
use super::schedule::{DEAD_SUBMITTER_TIMEOUT, Wakeup};
use crate::write::messages::{
    build_overtaken_error, compute_max_store_duration, get_poll_interval,
};
use crate::write::registrar::Registrar;
use crate::write::registrar::entry::{Confirmation, Entry, WriteState};
use crate::write::registrar::order::Position;

/// A submitter's response is overdue after this time.
const MAX_RESPONSE_TIME: Duration = Duration::from_millis(200);
const MAX_TOTAL_DELAY: Duration = Duration::from_secs(1);
/// A submitter that has delayed no write for this long has its whole allowance again.
const DELAY_HISTORY_DURATION: Duration = Duration::from_secs(60);

/// The time that other writes have waited for the overdue writes of one submitter.
pub(super) struct SubmitterDelay {
    total: Duration,
    last_delayed_at: Instant,
}

/// By node name.
pub(super) type SubmitterDelays = BTreeMap<String, SubmitterDelay>;

impl Session<'_> {
    /// An inherited write conflicts with every later one until it is submitted again, so the new leader
    /// finds out at once which submitters it cannot reach. Those get a lease period, as under any leader.
    /// The previous leader gets less, because it was silent throughout the election.
    pub(super) fn start_probing_submitters(&mut self) {
        let Registrar { config, context, submitters: monitor, .. } = self.registrar;
        let mut submitters = BTreeMap::<String, Vec<RequestId>>::new();
        context.consensus.read_state(|state| {
            for write in state.queued_writes() {
                submitters.entry(write.submitter.clone()).or_default().push(write.request_id);
            }
        });
        for (name, request_ids) in submitters {
            let address = self.find_address(&name);
            let max_delay = match monitor.is_previous_leader(&name) {
                true => DEAD_SUBMITTER_TIMEOUT,
                false => config.replica.lease_duration,
            };
            self.jobs.start_job(async move {
                let probe = async { context.clock.read_process_id(&address?).await };
                let reply = timeout(DEAD_SUBMITTER_TIMEOUT, probe).await.ok().flatten();
                let request_ids = request_ids.into_iter().filter(|_| reply.is_none());
                JobResult::Unreachable(request_ids.map(|id| (id, max_delay)).collect())
            });
        }
    }

    pub(super) fn record_unreachable_writes(&mut self, writes: Vec<(RequestId, Duration)>) {
        for position in writes.iter().filter_map(|(id, _)| self.positions.get(id)) {
            self.order.wake_write(*position);
        }
        self.unreachable_writes.extend(writes);
    }

    pub(super) fn find_address(&self, name: &str) -> Option<String> {
        let view = self.registrar.context.consensus.get_view();
        view.members.values().rfind(|member| member.name == name).map(|it| it.address.clone())
    }

    /// Fails if another write waits for this one, which must therefore give up its position.
    pub(super) fn check_submitter_delay(
        &mut self,
        position: Position,
        wakeup: &mut Wakeup,
    ) -> Result<(), ApiError> {
        let (config, entry) = (&self.registrar.config, &self.entries[&position]);
        let submission = entry.get_submission();
        if !self.order.is_blocking(position) || submission.submitter == config.name {
            return Ok(());
        }
        let now = Instant::now();
        self.submitter_delays.retain(|_, it| now - it.last_delayed_at < DELAY_HISTORY_DURATION);
        let delay = self.submitter_delays.get(&submission.submitter);
        let is_slow = delay.is_some_and(|delay| delay.total >= MAX_TOTAL_DELAY);
        let Some(due_at) = find_response_time(entry, get_poll_interval(config), is_slow) else {
            return Ok(());
        };
        // A larger payload is more expensive to send again.
        let copied_at =
            entry.times.submitted_at + compute_max_store_duration(submission.get_payload_bytes());
        wakeup.add_time(now + config.raft.heartbeat_interval);
        if now < due_at.max(copied_at) + MAX_RESPONSE_TIME {
            return Ok(());
        }
        let delay = (self.submitter_delays.entry(submission.submitter.clone()))
            .or_insert(SubmitterDelay { total: Duration::ZERO, last_delayed_at: now });
        // A longer time between two passes is a pause of the leader, or a time without a delay.
        delay.total += (now - delay.last_delayed_at).min(config.raft.heartbeat_interval);
        delay.last_delayed_at = now;
        let cause = "the node that received it responds slowly to the leader, and a conflicting write \
                     was waiting for it";
        if is_slow { Err(build_overtaken_error(cause)) } else { Ok(()) }
    }
}

/// When a submitter without any latency would provide what `entry` needs from it next. Returns
/// `None` if it needs nothing.
fn find_response_time(entry: &Entry, poll_interval: Duration, is_slow: bool) -> Option<Instant> {
    let is_copying = entry.get_submission().has_staged_payload()
        && matches!(entry.state, WriteState::Storing(..));
    if let Confirmation::Requested(_, requested_at) = entry.confirmation {
        Some(requested_at)
    } else if is_copying && is_slow {
        Some(entry.times.submitted_at)
    } else {
        // The voters' disks can delay a copy too, so only a late heartbeat blames the submitter.
        let needs_heartbeats = is_copying || matches!(entry.state, WriteState::Reserved);
        needs_heartbeats.then(|| entry.times.last_attempt_at + poll_interval)
    }
}
