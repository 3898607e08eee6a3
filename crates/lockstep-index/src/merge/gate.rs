//! Holds the largest merges until the cluster lets this replica run them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lockstep_types::{Digest, IndexFile, MergeFiles, MergeProgress};
use parking_lot::Mutex;

/// A merge runs after this time, whatever the cluster does.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(600);

/// An entry is forgotten after this time.
const ENTRY_LIFETIME: Duration = Duration::from_secs(3600);

struct Entry {
    created_at: Instant,
    last_polled_at: Instant,
    progress: MergeProgress,
    /// The sections that other replicas have built.
    copied_files: MergeFiles,
}

#[derive(Default)]
pub(crate) struct MergeGate {
    /// `None` holds no merge.
    min_input_bytes: Mutex<Option<u64>>,
    entries: Mutex<BTreeMap<Digest, Entry>>,
}

impl MergeGate {
    /// Holds the merges of at least `min_input_bytes` from now on, and lists the held ones.
    pub fn list_held_merges(&self, min_input_bytes: u64) -> Vec<Digest> {
        *self.min_input_bytes.lock() = Some(min_input_bytes);
        let mut entries = self.entries.lock();
        // A merge that no worker asks for has been replaced by a later plan.
        entries.retain(|_, entry| match entry.progress {
            MergeProgress::Held => entry.last_polled_at.elapsed() < Duration::from_secs(5),
            _ => entry.created_at.elapsed() < ENTRY_LIFETIME,
        });
        let held = entries.iter().filter(|(_, entry)| entry.progress == MergeProgress::Held);
        held.map(|(id, _)| *id).collect()
    }

    pub fn is_open(&self, id: Digest, input_bytes: u64) -> bool {
        if self.min_input_bytes.lock().is_none_or(|min_bytes| input_bytes < min_bytes) {
            return true;
        }
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        let entry = entries.entry(id).or_insert(Entry {
            created_at: now,
            last_polled_at: now,
            progress: MergeProgress::Held,
            copied_files: MergeFiles::new(),
        });
        entry.last_polled_at = now;
        entry.progress != MergeProgress::Held || entry.created_at.elapsed() > MAX_HOLD_DURATION
    }

    pub fn get_progress(&self, id: Digest) -> Option<MergeProgress> {
        Some(self.entries.lock().get(&id)?.progress.clone())
    }

    pub fn set_progress(&self, id: Digest, progress: MergeProgress) {
        if let Some(entry) = self.entries.lock().get_mut(&id) {
            if progress != MergeProgress::Running {
                entry.copied_files.clear();
            }
            entry.progress = progress;
        }
    }

    pub fn get_copied_files(&self, id: Digest) -> MergeFiles {
        self.entries.lock().get(&id).map(|entry| entry.copied_files.clone()).unwrap_or_default()
    }

    pub fn set_copied_files(&self, id: Digest, files: MergeFiles) {
        if let Some(entry) = self.entries.lock().get_mut(&id) {
            entry.copied_files = files;
        }
    }

    pub fn list_copied_files(&self) -> Vec<IndexFile> {
        self.entries
            .lock()
            .values()
            .flat_map(|entry| entry.copied_files.values().copied())
            .collect()
    }
}
