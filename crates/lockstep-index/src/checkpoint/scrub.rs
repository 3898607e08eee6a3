//! Verification of the published version against its checksums and its digest.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Checkpointer;
use super::manifest::list_sections;
use crate::Version;
use crate::storage::{FileStore, Section, StoredFile, create_corruption_error, is_corruption};
use crate::totals::Totals;

/// Bytes read between two sleeps.
const THROTTLE_STEP_BYTES: usize = 1 << 20;

/// Lists each file that holds or maps a section of `version` once.
fn list_files(version: &Version) -> Vec<Arc<StoredFile>> {
    let list_section_files = |section: &Arc<Section>| {
        [section.get_location().map(|location| location.file), section.mapped_file.clone()]
    };
    let sections = list_sections(version);
    let files = sections.iter().flat_map(list_section_files).flatten();
    let files = BTreeMap::from_iter(files.map(|file| ((file.id, Arc::as_ptr(&file)), file)));
    files.into_values().collect()
}

/// One pass over a version, at a limited rate.
pub(crate) struct Scrubber {
    files: FileStore,
    bytes_per_second: f64,
    step_start: Instant,
    step_bytes: usize,
}

impl Scrubber {
    pub fn new(files: FileStore, bytes_per_second: u64) -> Self {
        Self {
            files,
            bytes_per_second: bytes_per_second.max(1) as f64,
            step_start: Instant::now(),
            step_bytes: 0,
        }
    }

    fn throttle_reads(&mut self, byte_count: usize) {
        self.step_bytes += byte_count;
        if self.step_bytes >= THROTTLE_STEP_BYTES {
            let step_duration =
                Duration::from_secs_f64(self.step_bytes as f64 / self.bytes_per_second);
            let delay = step_duration.saturating_sub(self.step_start.elapsed());
            lockstep_cores::release_core(|| std::thread::sleep(delay));
            (self.step_start, self.step_bytes) = (Instant::now(), 0);
        }
    }

    /// Verifies every file of `version` and of the committed checkpoint, also after one has failed.
    pub fn verify_files(
        &mut self,
        checkpointer: &Checkpointer,
        version: &Version,
    ) -> io::Result<()> {
        // Both bindings keep their files from being deleted.
        let (store, committed) = (self.files.clone(), checkpointer.get_committed());
        let mut other_ids =
            BTreeSet::from_iter(committed.iter().flat_map(|checkpoint| &checkpoint.files));
        let mut errors = Vec::new();
        for file in &list_files(version) {
            other_ids.remove(&file.id);
            errors.extend(store.verify_mapped_file(file, |size| self.throttle_reads(size)).err());
        }
        for &id in other_ids {
            errors.extend(store.verify_file(id, |size| self.throttle_reads(size)).err());
        }
        errors.into_iter().max_by_key(is_corruption).map_or(Ok(()), Err)
    }

    /// Finds damage that the page cache hides from [`Self::verify_files`].
    pub fn repair_device_copies(&mut self, version: &Version) -> io::Result<()> {
        let store = self.files.clone();
        let mut files = list_files(version).into_iter();
        files.try_for_each(|file| store.repair_device_copy(&file, |size| self.throttle_reads(size)))
    }

    /// Recomputes each index's part of the digest from its documents.
    pub fn verify_documents(&mut self, version: &Version) -> io::Result<()> {
        for (uid, index) in &version.indexes {
            let primary_key = index.primary_key().unwrap_or_default();
            let totals = Totals::compute(index.segments(), primary_key, |length| {
                self.throttle_reads(length)
            });
            if totals != index.metadata.totals {
                return Err(create_corruption_error(format!(
                    "the documents of index `{uid}` do not match its digest"
                )));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lockstep_types::{AppliedPosition, EngineError, IndexEngine};

    use super::*;
    use crate::{Engine, IndexView};

    #[test]
    fn reads_take_at_least_as_long_as_the_rate_requires() {
        let directory = tempfile::tempdir().unwrap();
        let (files, start) = (FileStore::open_system(directory.path()).unwrap(), Instant::now());
        let mut scrubber = Scrubber::new(files, 40 << 20);
        scrubber.throttle_reads(1 << 19);
        assert_eq!(scrubber.step_bytes, 1 << 19);
        (1..8).for_each(|_| scrubber.throttle_reads(1 << 19));
        assert!(start.elapsed() >= Duration::from_millis(100));
    }

    #[test]
    fn documents_must_match_the_digest_although_every_file_is_intact() {
        let directory = tempfile::tempdir().unwrap();
        let engine = Engine::open(directory.path(), Default::default()).unwrap();
        let mut index = IndexView::create_empty(0, 0, 0);
        index.metadata.totals.hash_sum = 1;
        let indexes = [("parts".to_owned(), Arc::new(index))].into_iter().collect();
        let mut version = Version { indexes, ..Version::default() };
        version.position =
            Some(AppliedPosition { batch_uid: 0, task_uid: 0, digest: version.compute_digest() });
        engine.install_version(version).unwrap();
        engine.verify_files().unwrap();
        assert!(matches!(engine.scrub_state(), Err(EngineError::Corrupt(_))));
    }
}
