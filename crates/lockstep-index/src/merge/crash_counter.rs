//! Counts the processes that ended during a large merge. Every replica runs the same merges, so one
//! that exhausts memory would otherwise end them all, again after each restart.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::storage::FileStore;

/// Holds the crash count, plus one while a large merge runs.
const FILE_NAME: &str = "merge-attempts";

/// The delay after the second crash. It doubles with each further one.
const MIN_DELAY: Duration = Duration::from_secs(15);
const MAX_DELAY: Duration = Duration::from_secs(3600);

struct Counts {
    crash_count: u32,
    running_count: usize,
}

pub(super) struct CrashCounter {
    files: FileStore,
    path: PathBuf,
    start: Instant,
    counts: Mutex<Counts>,
}

impl CrashCounter {
    pub fn open(files: FileStore) -> Self {
        let path = files.directory().join(FILE_NAME);
        let text =
            files.disk().read_file(&path).ok().and_then(|bytes| String::from_utf8(bytes).ok());
        let crash_count = text.and_then(|text| text.parse().ok()).unwrap_or(0);
        if crash_count > 1 {
            tracing::warn!(
                crash_count,
                "processes ended during merges; delaying and splitting large merges"
            );
        }
        Self {
            files,
            path,
            start: Instant::now(),
            counts: Mutex::new(Counts { crash_count, running_count: 0 }),
        }
    }

    /// The crashes that count against merges. A single one is probably an unrelated kill.
    pub fn get_backoff_level(&self) -> u32 {
        self.counts.lock().crash_count.saturating_sub(1).min(16)
    }

    pub fn is_delaying(&self) -> bool {
        let level = self.get_backoff_level().checked_sub(1);
        level.is_some_and(|level| self.start.elapsed() < MAX_DELAY.min(MIN_DELAY * (1 << level)))
    }

    pub fn record_start(&self) {
        self.change_counts(|counts| counts.running_count += 1);
    }

    pub fn record_end(&self, is_installed: bool) {
        self.change_counts(|counts| {
            counts.running_count -= 1;
            counts.crash_count -= u32::from(is_installed).min(counts.crash_count);
        });
    }

    fn change_counts(&self, change: impl FnOnce(&mut Counts)) {
        let mut counts = self.counts.lock();
        change(&mut counts);
        let result = match counts.crash_count.saturating_add(u32::from(counts.running_count > 0)) {
            0 => self.files.disk().remove_file_if_present(&self.path),
            count => {
                self.files.disk().write_file_atomically(&self.path, count.to_string().as_bytes())
            }
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot record a merge attempt");
        }
    }
}
