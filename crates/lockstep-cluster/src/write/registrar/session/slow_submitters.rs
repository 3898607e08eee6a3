//! Limits how long the writes of a slow node delay conflicting writes of other nodes.
//!
//! A write holds its position while the leader waits for its submitter. Each submitter may delay
//! other writes in that way for [`MAX_TOTAL_DELAY`]. After that its overdue writes are refused
//! whenever another write waits for them.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::Session;
use crate::write::entry::{Entry, MIN_STORE_BYTES_PER_SECOND, Stage, Work};
use crate::write::messages::{Intent, get_poll_interval};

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
    /// Records that another write waits for the one at `offset`. Returns whether that one must give
    /// up its position.
    pub(super) fn record_waiter(&mut self, offset: usize) -> bool {
        let (config, Entry { work, .. }) = (&self.registrar.config, &self.entries[offset]);
        let Some(submission) = work.submission.as_ref().filter(|it| it.submitter != config.name)
        else {
            return false;
        };
        let now = Instant::now();
        self.submitter_delays.retain(|_, it| now - it.last_delayed_at < DELAY_HISTORY_DURATION);
        let delay = self.submitter_delays.get(&submission.submitter);
        let is_slow = delay.is_some_and(|delay| delay.total >= MAX_TOTAL_DELAY);
        let Some(due_at) = find_response_time(work, get_poll_interval(config), is_slow) else {
            return false;
        };
        // A larger payload is more expensive to send again.
        let size_bytes = submission.get_payload_bytes() as f64;
        let copied_at =
            work.submitted_at + Duration::from_secs_f64(size_bytes / MIN_STORE_BYTES_PER_SECOND);
        if now < due_at.max(copied_at) + MAX_RESPONSE_TIME {
            return false;
        }
        let delay = (self.submitter_delays.entry(submission.submitter.clone()))
            .or_insert(SubmitterDelay { total: Duration::ZERO, last_delayed_at: now });
        // A longer time between two passes is a pause of the leader, or a time without a delay.
        delay.total += (now - delay.last_delayed_at).min(config.raft.heartbeat_interval);
        delay.last_delayed_at = now;
        is_slow
    }
}

/// When a submitter without any latency would provide what `work` needs from it next. Returns
/// `None` if it needs nothing.
fn find_response_time(work: &Work, poll_interval: Duration, is_slow: bool) -> Option<Instant> {
    let upload = work.submission.as_ref()?.upload.as_ref();
    let is_copying = upload.is_some_and(|upload| upload.get_inline_content().is_none())
        && matches!(work.stage, Stage::Storing(..));
    if work.needs_confirmation || work.pending_confirmation.is_some() {
        work.confirmation_requested_at
    } else if is_copying && is_slow {
        Some(work.submitted_at)
    } else {
        // The voters' disks can delay a copy too, so only a late heartbeat blames the submitter.
        (is_copying || work.intent == Intent::Reserve).then(|| work.last_attempt_at + poll_interval)
    }
}
