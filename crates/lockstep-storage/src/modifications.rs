//! Writes of other programs to the files of a store. Such a write changes the mapped bytes at once,
//! so a file counts as *modified* from then until it passes a verification.
//!
//! Caches, batches and merges may have read wrong bytes in between, even if the file is intact again.
//! So the end of a modification counts as a page error, which voids every state loaded before it.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use lockstep_runtime::{PageErrorCounter, WriteWatcher};
use lockstep_types::Digest;
use parking_lot::{Mutex, MutexGuard};

/// Identifies the last write to a file that was known before a verification began.
pub(crate) type WriteNumber = u64;

#[derive(Default)]
struct ModifiedFiles {
    last_writes: BTreeMap<Digest, WriteNumber>,
    write_count: WriteNumber,
    /// The files that this process is writing again with their own content.
    rewritten: Vec<Digest>,
    /// Whether the kernel has dropped events, so that any file may be modified.
    has_lost_events: bool,
}

pub(crate) struct Modifications {
    watcher: Option<Box<dyn WriteWatcher>>,
    files: Mutex<ModifiedFiles>,
    /// `false` only if no file is modified and no thread holds events that it has not recorded.
    needs_lock: AtomicBool,
    page_errors: PageErrorCounter,
}

impl Modifications {
    pub fn new(watcher: Option<Box<dyn WriteWatcher>>, page_errors: PageErrorCounter) -> Self {
        Self { watcher, files: Mutex::default(), needs_lock: AtomicBool::new(false), page_errors }
    }

    pub fn renew_watch(&self, directory: &Path) -> io::Result<()> {
        self.watcher.as_ref().map_or(Ok(()), |watcher| watcher.renew_watch(directory))
    }

    pub fn watch_file(&self, path: &Path) {
        self.watcher.iter().for_each(|watcher| watcher.watch_file(path));
        drop(self.lock_files());
    }

    /// Call it before the file at `path` is reused.
    pub fn unwatch_file(&self, path: &Path) {
        let _files = self.lock_files();
        self.watcher.iter().for_each(|watcher| watcher.unwatch_file(path));
    }

    /// Records every write that has completed.
    fn lock_files(&self) -> MutexGuard<'_, ModifiedFiles> {
        let mut files = self.files.lock();
        let Some(watcher) = &self.watcher else { return files };
        self.needs_lock.store(true, SeqCst);
        let names = watcher.take_file_names();
        files.has_lost_events |= names.is_none();
        for hash in names.iter().flatten().filter_map(|name| crate::names::parse_stored_name(name))
        {
            if !files.rewritten.contains(&hash) {
                files.record_write(hash);
            }
        }
        self.needs_lock.store(files.is_any_modified(), SeqCst);
        files
    }

    /// Costs one system call and no lock while nothing is written.
    pub fn is_any_modified(&self) -> bool {
        let has_events = self.watcher.as_ref().is_some_and(|watcher| watcher.has_events());
        (has_events || self.needs_lock.load(SeqCst)) && self.lock_files().is_any_modified()
    }

    /// `all_hashes` are the files of the store.
    pub fn list_modified_files(&self, all_hashes: &[Digest]) -> Vec<Digest> {
        let mut files = self.lock_files();
        if std::mem::take(&mut files.has_lost_events) {
            all_hashes.iter().for_each(|hash| files.record_write(*hash));
        }
        files.last_writes.keys().copied().collect()
    }

    pub fn get_last_write(&self, hash: Digest) -> Option<WriteNumber> {
        self.lock_files().last_writes.get(&hash).copied()
    }

    /// Turns the writes to a file up to `last_write` into a page error. A later one keeps it modified.
    pub fn clear_writes(&self, hash: Digest, last_write: Option<WriteNumber>) {
        let mut files = self.lock_files();
        if last_write.is_some() && files.last_writes.get(&hash).copied() == last_write {
            self.page_errors.increment_count();
            files.last_writes.remove(&hash);
        }
    }

    /// Runs `rewrite`, whose writes to the file `hash` do not modify it. It must close that file.
    pub fn ignore_writes<T>(&self, hash: Digest, rewrite: impl FnOnce() -> T) -> T {
        self.lock_files().rewritten.push(hash);
        let result = rewrite();
        self.lock_files().rewritten.retain(|other| *other != hash);
        result
    }
}

impl ModifiedFiles {
    fn record_write(&mut self, hash: Digest) {
        self.write_count += 1;
        self.last_writes.insert(hash, self.write_count);
    }

    fn is_any_modified(&self) -> bool {
        self.has_lost_events || !self.last_writes.is_empty()
    }
}
