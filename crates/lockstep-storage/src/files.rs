//! The directory of index files: their registration, their removal and the space that they take.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use lockstep_runtime::{Disk, OpenMode, PageErrorCounter, PageErrorFlag};
use lockstep_types::{Digest, IndexFile, SharedBytes};
use parking_lot::Mutex;

use crate::content::{ReadMode, populate_page_tables};
use crate::modifications::Modifications;
use crate::names::{FILE_EXTENSION, parse_stored_name};
use crate::spare::{MIN_SPARE_BYTES, SpareFiles};
use crate::writer::FileWriter;
use crate::{StorageLimits, create_corruption_error};

const TEMPORARY_EXTENSION: &str = "tmp";

/// Work that can fail leaves this share of the disk free, up to a maximum.
const HEADROOM_DIVISOR: u64 = 50;
const MAX_HEADROOM_BYTES: u64 = 512 << 20;

/// A checkpoint leaves as much space to the log as it writes, up to this.
const MAX_CHECKPOINT_HEADROOM_BYTES: u64 = 4 << 20;

/// Spare files take at most as much space as the used files, and leave this share of the disk free,
/// up to a maximum.
const FREE_SPACE_DIVISOR: u64 = 10;
const MAX_FREE_SPACE_BYTES: u64 = 4 << 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Durability {
    Unsynced,
    /// The kernel may have marked pages as clean that it could not write, so another fsync alone
    /// would prove nothing.
    SyncFailed,
    Synced,
}

/// A complete, verified and memory-mapped file. It stays while this value or its bytes are shared.
pub struct StoredFile {
    pub id: IndexFile,
    map: SharedBytes,
    page_error: Arc<PageErrorFlag>,
    pub(crate) durability: Mutex<Durability>,
    /// Whether the last verification found other content, or a foreign write has followed it.
    pub(crate) is_damaged: AtomicBool,
}

impl StoredFile {
    /// Returns `None` if `range` exceeds the file.
    pub fn get_bytes(&self, range: Range<usize>) -> Option<Bytes> {
        struct Owner(SharedBytes);
        impl AsRef<[u8]> for Owner {
            fn as_ref(&self) -> &[u8] {
                (*self.0).as_ref()
            }
        }
        let bytes = Bytes::from_owner(Owner(self.map.clone()));
        bytes.get(range.clone()).is_some().then(|| bytes.slice(range))
    }

    /// A map with a page error keeps its zeros, even if the file passes a verification.
    fn is_intact(&self) -> bool {
        !self.is_damaged.load(Relaxed) && !self.page_error.is_set()
    }

    fn is_unused(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) == 1 && Arc::strong_count(&self.map) == 1
    }
}

struct Directory {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    /// Every complete file. `None` marks one from an earlier process that is not yet verified.
    files: Mutex<BTreeMap<Digest, Option<Arc<StoredFile>>>>,
    /// The files that an earlier process is known to have synced.
    synced_hashes: Mutex<BTreeSet<Digest>>,
    spares: Mutex<SpareFiles>,
    modifications: Modifications,
    page_errors: PageErrorCounter,
    next_temporary_number: AtomicU64,
    /// The sum of all `SpaceReservation`s.
    reserved_bytes: Arc<AtomicU64>,
}

/// Space that work with headroom leaves free, until this is dropped.
pub(crate) struct SpaceReservation {
    reserved_bytes: Arc<AtomicU64>,
    size_bytes: u64,
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        self.reserved_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

/// Clones share one directory.
#[derive(Clone)]
pub struct FileStore {
    directory: Arc<Directory>,
    pub limits: StorageLimits,
    keeps_headroom: bool,
    pub(crate) read_mode: ReadMode,
}

impl FileStore {
    pub fn open(disk: Arc<dyn Disk>, path: &Path, limits: StorageLimits) -> io::Result<Self> {
        disk.ensure_directory(path)?;
        let (mut files, mut spares, mut next_number) = (BTreeMap::new(), SpareFiles::default(), 0);
        for name in disk.list_directory(path)? {
            let file_path = path.join(&name);
            if let Some(hash) = parse_stored_name(&name) {
                files.insert(hash, None);
            } else if let Some((stem, TEMPORARY_EXTENSION)) = name.rsplit_once('.') {
                let size_bytes = disk.open_file(&file_path, OpenMode::Read)?.get_size()?;
                match stem.parse::<u64>() {
                    Ok(number) if size_bytes >= MIN_SPARE_BYTES => {
                        next_number = next_number.max(number + 1);
                        spares.add_file(file_path, size_bytes);
                    }
                    _ => disk.remove_file(&file_path)?,
                }
            }
        }
        let page_errors = PageErrorCounter::default();
        let directory = Directory {
            modifications: Modifications::new(disk.watch_writes(path)?, page_errors.clone()),
            page_errors,
            disk,
            path: path.to_owned(),
            files: Mutex::new(files),
            synced_hashes: Mutex::default(),
            spares: Mutex::new(spares),
            next_temporary_number: AtomicU64::new(next_number),
            reserved_bytes: Arc::default(),
        };
        Ok(Self {
            directory: Arc::new(directory),
            limits,
            keeps_headroom: false,
            read_mode: ReadMode::Cached,
        })
    }

    /// Opens a directory of the operating system, with the default limits.
    pub fn open_system(path: &Path) -> io::Result<Self> {
        Self::open(Arc::new(lockstep_runtime::system::SystemDisk), path, StorageLimits::default())
    }

    /// A handle for work that can be refused or repeated. Its writes fail with `StorageFull` while
    /// there is still space for the log, batches and checkpoints.
    pub fn with_headroom(&self) -> Self {
        Self { keeps_headroom: true, ..self.clone() }
    }

    /// A handle whose verifications do not displace the cached pages that searches use.
    pub fn without_caching(&self) -> Self {
        Self { read_mode: ReadMode::Uncached, ..self.clone() }
    }

    /// Renews the directory's watch. A deleted directory is written again from the maps of its
    /// files, and is reported as corruption, so that the caller maps the new files.
    pub fn restore_directory(&self) -> io::Result<()> {
        if self.disk().restore_directory(self.directory())? {
            *self.directory.spares.lock() = SpareFiles::default();
            let files = Vec::from_iter(self.directory.files.lock().values().flatten().cloned());
            for file in files {
                if let Err(error) = self.rewrite_from_map(&file) {
                    tracing::warn!(%error, hash = %file.id.hash, "cannot restore an index file");
                }
            }
            return Err(create_corruption_error("the index directory was deleted"));
        }
        self.modifications().renew_watch(self.directory())
    }

    /// A damaged map has another hash, so its copy replaces nothing.
    fn rewrite_from_map(&self, file: &StoredFile) -> io::Result<()> {
        file.is_damaged.store(true, Relaxed);
        let mut writer = FileWriter::create(self, file.id.size_bytes)?;
        writer.append_bytes((*file.map).as_ref())?;
        writer.finish().map(drop)
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.directory.disk
    }

    pub fn share_disk(&self) -> Arc<dyn Disk> {
        self.directory.disk.clone()
    }

    pub fn directory(&self) -> &Path {
        &self.directory.path
    }

    /// A value that derives from mapped bytes is valid only while this count is the one from before
    /// their files were opened.
    pub fn page_errors(&self) -> &PageErrorCounter {
        &self.directory.page_errors
    }

    pub(crate) fn modifications(&self) -> &Modifications {
        &self.directory.modifications
    }

    /// The mapped file `hash`, intact or not.
    pub(crate) fn find_file(&self, hash: Digest) -> Option<Arc<StoredFile>> {
        self.directory.files.lock().get(&hash)?.clone()
    }

    pub(crate) fn list_hashes(&self) -> Vec<Digest> {
        self.directory.files.lock().keys().copied().collect()
    }

    pub fn get_path(&self, hash: Digest) -> PathBuf {
        self.directory().join(format!("{hash}.{FILE_EXTENSION}"))
    }

    pub(crate) fn generate_temporary_path(&self) -> PathBuf {
        let number = self.directory.next_temporary_number.fetch_add(1, Relaxed);
        self.directory().join(format!("{number}.{TEMPORARY_EXTENSION}"))
    }

    /// The path of a spare file for about `expected_bytes`, or else an unused path. A file with another
    /// link, such as one of a forked history, is never overwritten.
    pub(crate) fn select_temporary_path(&self, expected_bytes: u64) -> PathBuf {
        let spare = self.directory.spares.lock().take_best_fit(expected_bytes);
        if let Some(path) = spare {
            if self.disk().has_other_link(&path).is_ok_and(|has_link| !has_link) {
                return path;
            }
            self.remove_unused_path(&path);
        }
        self.generate_temporary_path()
    }

    /// Keeps a file with a temporary name as a spare, or removes it.
    pub(crate) fn release_temporary_file(&self, path: PathBuf, size_bytes: u64) {
        if size_bytes >= MIN_SPARE_BYTES {
            self.directory.spares.lock().add_file(path, size_bytes);
        } else {
            self.remove_unused_path(&path);
        }
    }

    fn remove_unused_path(&self, path: &Path) {
        if let Err(error) = self.disk().remove_file_if_present(path) {
            tracing::warn!(?path, %error, "cannot delete an unused index file");
        }
    }

    /// Maps the verified file at `source_path` and moves it into the store, unless that has it intact.
    /// Also returns whether it was moved.
    pub(crate) fn register_file(
        &self,
        id: IndexFile,
        source_path: &Path,
    ) -> io::Result<(Arc<StoredFile>, bool)> {
        let page_error = self.page_errors().create_flag();
        let map = (self.disk().open_file(source_path, OpenMode::Read)?)
            .map_bytes_for_random_access(page_error.clone())?;
        populate_page_tables((*map).as_ref());
        let (path, mut durability) = (self.get_path(id.hash), Durability::Unsynced);
        let mut files = loop {
            let files = self.directory.files.lock();
            match files.get(&id.hash) {
                Some(Some(file)) if file.is_intact() => return Ok((file.clone(), false)),
                // A checkpoint may name the file that this one replaces.
                Some(_) if source_path != path && durability != Durability::Synced => drop(files),
                _ => break files,
            }
            self.disk().open_file(source_path, OpenMode::Read)?.sync_data()?;
            durability = Durability::Synced;
        };
        if source_path != path {
            self.disk().rename_file(source_path, &path)?;
        } else if !self.directory.synced_hashes.lock().contains(&id.hash) {
            // An earlier process wrote the file, and its fsync may have failed.
            durability = Durability::SyncFailed;
        }
        let file = StoredFile {
            id,
            map,
            page_error,
            durability: Mutex::new(durability),
            is_damaged: false.into(),
        };
        let file = Arc::new(file);
        files.insert(id.hash, Some(file.clone()));
        self.modifications().watch_file(&path);
        Ok((file, true))
    }

    /// The file `id`, if it is mapped and passed its last verification.
    pub fn find_intact_file(&self, id: IndexFile) -> Option<Arc<StoredFile>> {
        self.find_file(id.hash).filter(|file| file.is_intact())
    }

    /// Declares which of the files from earlier processes are durable. [`Self::sync_file`] writes
    /// the others again.
    pub fn set_synced_files(&self, files: &[IndexFile]) {
        *self.directory.synced_hashes.lock() = files.iter().map(|file| file.hash).collect();
    }

    /// Verifies and maps a file.
    pub fn open_file(&self, id: IndexFile) -> io::Result<Arc<StoredFile>> {
        if let Ok(file) = self.disk().open_file(&self.get_path(id.hash), OpenMode::Read) {
            file.load_huge_pages();
        }
        self.modifications().watch_file(&self.get_path(id.hash));
        self.verify_file(id, |_| {})?;
        let register = || Ok(self.register_file(id, &self.get_path(id.hash))?.0);
        self.find_intact_file(id).map_or_else(register, Ok)
    }

    /// Takes the files that are neither in use nor in `retained` out of the store. The returned
    /// function releases their space, which can take long and needs no lock.
    pub fn detach_unused_files(&self, retained: &BTreeSet<Digest>) -> impl FnOnce() + use<> {
        let mut files = self.directory.files.lock();
        let unused = files.extract_if(.., |hash, file| {
            !retained.contains(hash) && file.as_ref().is_none_or(StoredFile::is_unused)
        });
        let rename = |(hash, file): (Digest, Option<Arc<StoredFile>>)| {
            let path = self.generate_temporary_path();
            self.modifications().unwatch_file(&self.get_path(hash));
            match self.disk().rename_file(&self.get_path(hash), &path) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    // A rename can need space, and a removal does not.
                    self.remove_unused_path(&self.get_path(hash));
                    None
                }
                result => result.ok().map(|()| (path, file)),
            }
        };
        let (store, unused) = (self.clone(), Vec::from_iter(unused.filter_map(rename)));
        let used_bytes: u64 = files.values().flatten().map(|file| file.id.size_bytes).sum();
        move || {
            for (path, file) in unused {
                let intact = file.filter(|file| file.is_intact());
                store.release_temporary_file(path, intact.map_or(0, |file| file.id.size_bytes));
            }
            let missing_bytes = store.disk().get_space(store.directory()).map_or(0, |space| {
                (space.total_bytes / FREE_SPACE_DIVISOR)
                    .min(MAX_FREE_SPACE_BYTES)
                    .saturating_sub(space.available_bytes)
            });
            store.free_spare_files(missing_bytes, used_bytes);
        }
    }

    /// Frees `min_freed_bytes` if possible, and keeps at most `max_kept_bytes`.
    fn free_spare_files(&self, min_freed_bytes: u64, max_kept_bytes: u64) {
        let mut spares = self.directory.spares.lock();
        let max_bytes =
            spares.get_total_bytes().saturating_sub(min_freed_bytes).min(max_kept_bytes);
        let excess = spares.take_excess(max_bytes);
        drop(spares);
        excess.iter().for_each(|path| self.remove_unused_path(path));
    }

    /// The free bytes that this handle may allocate.
    fn get_allocatable_bytes(&self) -> io::Result<u64> {
        let space = self.disk().get_space(self.directory())?;
        let headroom_bytes = (space.total_bytes / HEADROOM_DIVISOR).min(MAX_HEADROOM_BYTES)
            + self.directory.reserved_bytes.load(Relaxed);
        Ok(space.available_bytes.saturating_sub(headroom_bytes * u64::from(self.keeps_headroom)))
    }

    /// The bytes that this handle can write, those of spare files included.
    pub fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(self.get_allocatable_bytes()? + self.directory.spares.lock().get_total_bytes())
    }

    pub(crate) fn reserve_space(&self, size_bytes: u64) -> SpaceReservation {
        self.directory.reserved_bytes.fetch_add(size_bytes, Relaxed);
        SpaceReservation { reserved_bytes: self.directory.reserved_bytes.clone(), size_bytes }
    }

    /// Whether a checkpoint can write `size_bytes` and leave the log the space to commit a deletion.
    pub(crate) fn has_space_for_checkpoint(&self, size_bytes: u64) -> io::Result<bool> {
        let required_bytes = size_bytes + size_bytes.min(MAX_CHECKPOINT_HEADROOM_BYTES);
        self.ensure_space(required_bytes)?;
        Ok(self.get_allocatable_bytes()? >= required_bytes)
    }

    /// Frees spare files until files can grow by `size_bytes`.
    pub fn ensure_space(&self, size_bytes: u64) -> io::Result<()> {
        let missing_bytes = size_bytes.saturating_sub(self.get_allocatable_bytes()?);
        if missing_bytes > 0 {
            self.free_spare_files(missing_bytes, u64::MAX);
            if self.keeps_headroom && self.get_allocatable_bytes()? < size_bytes {
                return Err(io::Error::new(
                    ErrorKind::StorageFull,
                    "the index has no disk space left",
                ));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{OnceLock, Weak};

    use lockstep_runtime::system::SystemDisk;
    use lockstep_runtime::{DiskFile, DiskSpace};

    use super::*;

    /// Asserts that no file is opened, and hence none is synced, under the lock of its store.
    #[derive(Default)]
    struct LockCheckingDisk(OnceLock<Weak<Directory>>);

    impl Disk for LockCheckingDisk {
        fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>> {
            let directory = self.0.get().and_then(Weak::upgrade);
            assert!(directory.is_none_or(|it| !it.files.is_locked()), "the store is locked");
            SystemDisk.open_file(path, mode)
        }

        fn create_directory(&self, path: &Path) -> io::Result<()> {
            SystemDisk.create_directory(path)
        }

        fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
            SystemDisk.list_directory(path)
        }

        fn sync_directory(&self, path: &Path) -> io::Result<()> {
            SystemDisk.sync_directory(path)
        }

        fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
            SystemDisk.rename_file(source, destination)
        }

        fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
            SystemDisk.link_file(source, destination)
        }

        fn remove_file(&self, path: &Path) -> io::Result<()> {
            SystemDisk.remove_file(path)
        }

        fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
            SystemDisk.get_space(path)
        }
    }

    fn write_file(store: &FileStore, byte: u8) -> Arc<StoredFile> {
        let mut writer = FileWriter::create(store, MIN_SPARE_BYTES).unwrap();
        writer.append_bytes(&vec![byte; MIN_SPARE_BYTES as usize]).unwrap();
        writer.finish().unwrap()
    }

    #[test]
    fn the_replacement_of_a_file_is_synced_without_the_lock_of_the_store() {
        let (directory, disk) = (tempfile::tempdir().unwrap(), Arc::<LockCheckingDisk>::default());
        let store = FileStore::open(disk.clone(), directory.path(), Default::default()).unwrap();
        disk.0.get_or_init(|| Arc::downgrade(&store.directory));
        let damaged_file = write_file(&store, 1);
        assert!(*damaged_file.durability.lock() == Durability::Unsynced);
        store.allow_replacement(damaged_file.id);
        assert!(*write_file(&store, 1).durability.lock() == Durability::Synced);
    }

    #[test]
    fn reuse_of_a_file_changes_no_other_link_and_is_no_modification() {
        let directory = tempfile::tempdir().unwrap();
        let store = FileStore::open_system(&directory.path().join("store")).unwrap();
        let link_path = directory.path().join("link");
        // Spare files take at most as much space as the used ones.
        let _used_file = write_file(&store, 0);
        for byte in 1..4 {
            let path = store.get_path(write_file(&store, byte).id.hash);
            if byte == 1 {
                std::fs::hard_link(path, &link_path).unwrap();
            }
            store.detach_unused_files(&BTreeSet::new())();
            store.check_unmodified().unwrap();
        }
        assert!(std::fs::read(link_path).unwrap().iter().all(|byte| *byte == 1));
    }
}
