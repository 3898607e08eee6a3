//! Counts the processes that ended during a large merge. Every replica runs the same merges, so one
//! that exhausts memory would otherwise end them all, again after each restart.

use std::time::{Duration, Instant};

use lockstep_runtime::CrashRecord;
use serde::{Deserialize, Serialize};

use crate::storage::FileStore;

const FILE_NAME: &str = "merge-attempts";

/// The delay after the second crash. It doubles with each further one.
const MIN_DELAY: Duration = Duration::from_secs(15);
const MAX_DELAY: Duration = Duration::from_secs(3600);

#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Counts {
    /// The crash count, plus one while a large merge runs.
    attempt_count: u32,
    #[serde(skip)]
    running_count: usize,
}

impl Counts {
    fn get_crash_count(&self) -> u32 {
        self.attempt_count - u32::from(self.running_count > 0)
    }
}

pub(super) struct CrashCounter {
    start: Instant,
    record: CrashRecord<Counts>,
}

impl CrashCounter {
    pub fn open(files: &FileStore) -> Self {
        let record =
            CrashRecord::<Counts>::new(files.share_disk(), files.directory().join(FILE_NAME));
        if let crash_count @ 2.. = record.lock_counts().get_crash_count() {
            tracing::warn!(
                crash_count,
                "processes ended during merges; delaying and splitting large merges"
            );
        }
        Self { start: Instant::now(), record }
    }

    /// The crashes that count against merges. A single one is probably an unrelated kill.
    pub fn get_backoff_level(&self) -> u32 {
        self.record.lock_counts().get_crash_count().saturating_sub(1).min(16)
    }

    pub fn is_delaying(&self) -> bool {
        let level = self.get_backoff_level().checked_sub(1);
        level.is_some_and(|level| self.start.elapsed() < MAX_DELAY.min(MIN_DELAY * (1 << level)))
    }

    pub fn record_start(&self) {
        self.record.update_counts(|counts| {
            counts.attempt_count = counts.get_crash_count().saturating_add(1);
            counts.running_count += 1;
        });
        self.record.sync_counts();
    }

    /// The process is about to exit, which does not count against the running merges.
    pub fn record_shutdown(&self) {
        self.record
            .close(|counts| Counts { attempt_count: counts.get_crash_count(), running_count: 0 });
    }

    pub fn record_end(&self, is_installed: bool) {
        self.record.update_counts(|counts| {
            let crash_count = counts.get_crash_count().saturating_sub(is_installed.into());
            counts.running_count -= 1;
            counts.attempt_count = crash_count + u32::from(counts.running_count > 0);
        });
        self.record.sync_counts();
    }
}
