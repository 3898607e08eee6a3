//! Decides when a lagging replica stops replaying and copies a newer checkpoint, and how much
//! assistance it requests (F2). Times are boot-clock readings.
//!
//! Replay continues only while the backlog reaches a new minimum in every period of
//! `replay_progress_timeout`, so it ends. Each transfer round either halves the download or
//! advances the [`CatchUpStage`], so a replica converges or reports that it cannot keep up.
//!
//! A replay is also given up once, if it has lasted as long as a copy would, and its rest would last
//! twice as long. Where the estimate of the copy holds, a replica takes at most three times as long as
//! by the faster way.

use std::time::Duration;

use crate::replica::{CatchUpStage, ReplicaConfig};

/// One replica throttles bulk writes for at most one part in this many of the time.
const THROTTLE_PERIOD_FACTOR: u32 = 30;

/// The assumed rate of a copy is the limit of a source, divided by this.
const COPY_RATE_DIVISOR: u64 = 8;

/// The work between the published version and the last finished batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backlog {
    pub batch_count: u64,
    /// `u64::MAX` while the local log lacks some of the batches.
    pub payload_bytes: u64,
}

#[derive(Debug)]
struct ReplayPace {
    started_at: Duration,
    /// The last observation, and whether the interval before it was too slow.
    observed_at: Duration,
    applied_batch_count: u64,
    was_slow: bool,
}

#[derive(Debug, Default)]
pub(super) struct CatchUpTracker {
    /// The smallest backlog of this round, and when it was reached.
    minimum: Option<(Backlog, Duration)>,
    pace: Option<ReplayPace>,
    previous_download_bytes: Option<u64>,
    stage: CatchUpStage,
    throttle_ends_at: Duration,
    /// Outlives a catch-up, so that a replica that is always too slow rarely throttles writes.
    next_throttle_allowed_at: Duration,
}

impl CatchUpTracker {
    pub fn get_stage(&self, now: Duration) -> CatchUpStage {
        match self.stage {
            CatchUpStage::BulkWritesThrottled if now >= self.throttle_ends_at => {
                CatchUpStage::CannotKeepUp
            }
            stage => stage,
        }
    }

    /// Records the backlog, and returns whether replay is still shrinking it.
    pub fn observe_backlog(
        &mut self,
        backlog: Backlog,
        config: &ReplicaConfig,
        now: Duration,
    ) -> bool {
        let (minimum, reached_at) = self.minimum.get_or_insert((backlog, now));
        // Either measure counts: a bulk task is one batch, and small tasks have few bytes.
        for (current, lowest) in [
            (backlog.batch_count, &mut minimum.batch_count),
            (backlog.payload_bytes, &mut minimum.payload_bytes),
        ] {
            if current < *lowest - *lowest / 32 {
                *lowest = current;
                *reached_at = now;
            }
        }
        now < *reached_at + config.replay_progress_timeout
    }

    /// Records the replay's progress, and returns whether a copy would end sooner. The copy is assumed
    /// to need all `checkpoint_bytes` of this replica's index, and the backlog's payloads on top.
    pub fn is_copy_faster(
        &mut self,
        (applied_batch_count, backlog): (u64, Backlog),
        checkpoint_bytes: u64,
        config: &ReplicaConfig,
        now: Duration,
    ) -> bool {
        let mut pace =
            ReplayPace { started_at: now, observed_at: now, applied_batch_count, was_slow: false };
        let payload_bytes =
            if backlog.payload_bytes == u64::MAX { 0 } else { backlog.payload_bytes };
        let copy_rate = (config.transfer_bytes_per_second / COPY_RATE_DIVISOR).max(1);
        let copy_seconds = config.transfer_overhead.as_secs_f64()
            + (checkpoint_bytes + payload_bytes) as f64 / copy_rate as f64;
        let is_faster = self.pace.take().is_some_and(|last| {
            let batch_count = applied_batch_count.saturating_sub(last.applied_batch_count);
            let seconds_per_batch = (now - last.observed_at).as_secs_f64() / batch_count as f64;
            pace.started_at = last.started_at;
            // Without any progress, `observe_backlog` decides.
            pace.was_slow = batch_count > 0
                && seconds_per_batch * backlog.batch_count as f64 > 2.0 * copy_seconds;
            // One slow interval may be a single bulk task.
            pace.was_slow && last.was_slow && (now - pace.started_at).as_secs_f64() >= copy_seconds
        });
        self.pace = Some(pace);
        is_faster && !self.has_completed_round()
    }

    pub fn has_completed_round(&self) -> bool {
        self.previous_download_bytes.is_some()
    }

    pub fn finish_catch_up(&mut self) {
        *self = Self { next_throttle_allowed_at: self.next_throttle_allowed_at, ..Self::default() };
    }

    /// Starts a new period of replay, after an attempt to transfer.
    pub fn restart_replay(&mut self) {
        (self.minimum, self.pace) = (None, None);
    }

    /// Records a completed transfer round that lacked `download_bytes`, and starts a new period of replay.
    pub fn complete_round(&mut self, download_bytes: u64, config: &ReplicaConfig, now: Duration) {
        self.restart_replay();
        let previous_bytes = self.previous_download_bytes.replace(download_bytes);
        if previous_bytes.is_none_or(|bytes| download_bytes < bytes.div_ceil(2)) {
            return;
        }
        match self.stage {
            CatchUpStage::Unassisted => self.stage = CatchUpStage::MergesDeferred,
            CatchUpStage::MergesDeferred if now < self.next_throttle_allowed_at => {
                self.stage = CatchUpStage::CannotKeepUp;
            }
            CatchUpStage::MergesDeferred => {
                self.next_throttle_allowed_at =
                    now + config.max_throttle_duration * THROTTLE_PERIOD_FACTOR;
                self.stage = CatchUpStage::BulkWritesThrottled;
                self.throttle_ends_at = now + config.max_throttle_duration;
            }
            CatchUpStage::BulkWritesThrottled | CatchUpStage::CannotKeepUp => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oscillating_backlog_is_not_progress() {
        let config = ReplicaConfig::default();
        let mut tracker = CatchUpTracker::default();
        let results = [(0, 100), (15, 50), (25, 80), (30, 60), (36, 50)].map(|(seconds, count)| {
            let backlog = Backlog { batch_count: count, payload_bytes: 1000 };
            tracker.observe_backlog(backlog, &config, Duration::from_secs(seconds))
        });
        assert_eq!(results, [true, true, true, true, false]);
    }

    #[test]
    fn duration_of_a_transfer_does_not_count_as_replay() {
        let (config, mut tracker) = (ReplicaConfig::default(), CatchUpTracker::default());
        let create_backlog = |batch_count| Backlog { batch_count, payload_bytes: u64::MAX };
        let installed_at = config.replay_progress_timeout * 2;
        assert!(tracker.observe_backlog(create_backlog(10), &config, Duration::ZERO));
        tracker.complete_round(1000, &config, installed_at);
        assert!(tracker.observe_backlog(create_backlog(500), &config, installed_at));
    }

    #[test]
    fn backlog_must_shrink_by_a_thirty_second_within_the_timeout() {
        let config = ReplicaConfig::default();
        let observe_counts = |tracker: &mut CatchUpTracker, batch_count| {
            [(Duration::ZERO, 320), (config.replay_progress_timeout, batch_count)].map(
                |(now, batch_count)| {
                    tracker.observe_backlog(Backlog { batch_count, payload_bytes: 0 }, &config, now)
                },
            )
        };
        let mut tracker = CatchUpTracker::default();
        assert_eq!(observe_counts(&mut tracker, 310), [true, false]);
        assert_eq!(observe_counts(&mut tracker, 309), [true, true]);
        tracker.restart_replay();
        let backlog = Backlog { batch_count: 999, payload_bytes: 0 };
        assert!(tracker.observe_backlog(backlog, &config, config.replay_progress_timeout * 9));
    }

    /// Replays 1,000 batches, of which `count_applied` gives the count at each of `seconds`. Returns the
    /// second at which a copy starts.
    fn find_copy_time(
        seconds: impl IntoIterator<Item = u64>,
        count_applied: impl Fn(u64) -> u64,
        checkpoint_bytes: u64,
    ) -> Option<u64> {
        let (config, mut tracker) = (ReplicaConfig::default(), CatchUpTracker::default());
        seconds.into_iter().find(|second| {
            let (applied_count, now) = (count_applied(*second), Duration::from_secs(*second));
            let backlog = Backlog { batch_count: 1000 - applied_count, payload_bytes: u64::MAX };
            tracker.is_copy_faster((applied_count, backlog), checkpoint_bytes, &config, now)
        })
    }

    #[test]
    fn catching_up_takes_at_most_three_times_as_long_as_the_faster_way() {
        for checkpoint_bytes in [0, 50 << 20, 1 << 30, 25 << 30] {
            let copy_seconds = 3 + checkpoint_bytes / (32 << 20);
            for replay_seconds in [1, 5, 10, 30, 100, 1000] {
                let count_applied = |second| 1000 * second / replay_seconds;
                let seconds = find_copy_time(0..replay_seconds, count_applied, checkpoint_bytes)
                    .map_or(replay_seconds, |second| second + copy_seconds);
                let case = format!("{checkpoint_bytes} bytes, a replay of {replay_seconds} s");
                assert!(
                    seconds <= replay_seconds.min(3 * copy_seconds + 2),
                    "{seconds} s for {case}"
                );
            }
        }
    }

    #[test]
    fn slow_bulk_task_before_many_small_ones_starts_no_copy() {
        let count_applied = |second: u64| second.checked_sub(15).map_or(0, |it| 1 + 300 * it);
        assert_eq!(find_copy_time([0, 15, 16, 17], count_applied, 0), None);
    }

    #[test]
    fn rounds_that_do_not_halve_escalate_for_a_bounded_time() {
        use CatchUpStage::*;
        let config = ReplicaConfig::default();
        let mut tracker = CatchUpTracker::default();
        assert!(!tracker.has_completed_round());
        let stages = [1000, 400, 300, 100, 90].map(|download_bytes| {
            tracker.complete_round(download_bytes, &config, Duration::ZERO);
            assert!(tracker.has_completed_round());
            tracker.get_stage(Duration::ZERO)
        });
        let expected =
            [Unassisted, Unassisted, MergesDeferred, MergesDeferred, BulkWritesThrottled];
        assert_eq!(stages, expected);
        assert_eq!(tracker.get_stage(config.max_throttle_duration), CannotKeepUp);

        for (seconds, expected) in [(1799, CannotKeepUp), (1800, BulkWritesThrottled)] {
            let now = Duration::from_secs(seconds);
            tracker.finish_catch_up();
            for download_bytes in [400, 200, 100] {
                tracker.complete_round(download_bytes, &config, now);
            }
            assert_eq!(tracker.get_stage(now), expected);
        }
    }
}
